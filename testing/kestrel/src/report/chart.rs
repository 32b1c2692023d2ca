//! Throughput and waits over the time of a run.

use skein_chart::{Chart, round_step};

use super::{count, wait};
use crate::{Bucket, Report};

/// The axis of waits ends here at the latest; longer ones, and requests with no answer, lie on its top edge.
const LONGEST_SHOWN_MS: f64 = 10_000.0;

pub(super) fn throughput(report: &Report) -> String {
    let per_s = |bookings: u64| bookings as f64 * 10.0;
    let offered = report.series.iter().map(|bucket| per_s(bucket.offered)).fold(1.0, f64::max);
    // Working off a backlog makes a tall, thin spike, which must not flatten everything else.
    let highest = report.series.iter().map(|bucket| per_s(bucket.committed)).fold(offered, f64::max);
    let step = round_step(highest.min(offered * 2.0) / 5.0);
    let steps = (highest.min(offered * 2.0) / step).ceil();
    let mut chart = with_events(report, |value| value / (step * steps));
    for value in (0..=steps as u32).map(|index| f64::from(index) * step) {
        chart.level("grid", value, &count(value as u64));
    }
    chart.area("committed", &points(report, |bucket| Some(per_s(bucket.committed))));
    chart.line("offered", &points(report, |bucket| Some(per_s(bucket.offered))));
    chart.line("committed", &points(report, |bucket| Some(per_s(bucket.committed))));
    if report.unanswered > 0 {
        chart.line("refused", &points(report, |bucket| Some(per_s(bucket.unanswered))));
    }
    chart.finish("Bookings offered and committed each second")
}

pub(super) fn waits(report: &Report) -> String {
    let p99s = report.series.iter().flat_map(|bucket| [bucket.bystander_p99_ms, bucket.affected_p99_ms]);
    let top = p99s.flatten().fold(100.0, f64::max).min(LONGEST_SHOWN_MS).log10().ceil();
    let mut chart = with_events(report, |ms: f64| ms.log10() / top);
    for ms in (0..=top as i32).map(|power| 10_f64.powi(power)) {
        chart.level("grid", ms, &wait(ms).replace(".00 ", " ").replace(".0 ", " "));
    }
    chart.level("bound", 50.0, "50 ms");
    chart.line("median", &points(report, |bucket| bucket.p50_ms));
    chart.line("affected", &points(report, |bucket| bucket.affected_p99_ms));
    chart.line("bystanders", &points(report, |bucket| bucket.bystander_p99_ms));
    chart.finish("Waits, on a logarithmic scale")
}

fn with_events<F: Fn(f64) -> f64>(report: &Report, scale: F) -> Chart<F> {
    let mut chart = Chart::new(report.duration_s, scale);
    for (index, event) in report.events.iter().enumerate() {
        // Neighbours' labels take turns on two rows, so that they do not run into each other.
        chart.event(event.at_s, event.until_s, index % 2 == 0 && report.events.len() > 1, &event.what);
    }
    chart
}

/// A point in the middle of each bucket that has a value.
fn points(report: &Report, value: impl Fn(&Bucket) -> Option<f64>) -> Vec<(f64, f64)> {
    report.series.iter().filter_map(|bucket| Some((bucket.at_s + 0.05, value(bucket)?))).collect()
}
