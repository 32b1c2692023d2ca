//! Charts over the time of a run, as inline SVG. The page's style sheet colours them by class.

use super::{count, wait};
use crate::{Bucket, Report};

const WIDTH: f64 = 1000.0;
const HEIGHT: f64 = 290.0;
const LEFT: f64 = 62.0;
const RIGHT: f64 = WIDTH - 14.0;
const TOP: f64 = 34.0;
const BOTTOM: f64 = HEIGHT - 28.0;
/// The axis of waits ends here at the latest; longer ones, and requests with no answer, lie on its top edge.
const LONGEST_SHOWN_MS: f64 = 10_000.0;

pub(super) fn throughput(report: &Report) -> String {
    let per_s = |bookings: u64| bookings as f64 * 10.0;
    let offered = report.series.iter().map(|bucket| per_s(bucket.offered)).fold(1.0, f64::max);
    // Working off a backlog makes a tall, thin spike, which must not flatten everything else.
    let highest = report.series.iter().map(|bucket| per_s(bucket.committed)).fold(offered, f64::max);
    let step = round_step(highest.min(offered * 2.0) / 5.0);
    let steps = (highest.min(offered * 2.0) / step).ceil();
    let mut chart = Chart::new(report, |value| value / (step * steps));
    for value in (0..=steps as u32).map(|index| f64::from(index) * step) {
        chart.level("grid", value, &count(value as u64));
    }
    chart.area("committed", |bucket| per_s(bucket.committed));
    chart.line("offered", |bucket| Some(per_s(bucket.offered)));
    chart.line("committed", |bucket| Some(per_s(bucket.committed)));
    if report.unanswered > 0 {
        chart.line("refused", |bucket| Some(per_s(bucket.unanswered)));
    }
    chart.finish("Bookings offered and committed each second")
}

pub(super) fn waits(report: &Report) -> String {
    let p99s = report.series.iter().flat_map(|bucket| [bucket.bystander_p99_ms, bucket.affected_p99_ms]);
    let top = p99s.flatten().fold(100.0, f64::max).min(LONGEST_SHOWN_MS).log10().ceil();
    let mut chart = Chart::new(report, |ms: f64| ms.log10() / top);
    for ms in (0..=top as i32).map(|power| 10_f64.powi(power)) {
        chart.level("grid", ms, &wait(ms).replace(".00 ", " ").replace(".0 ", " "));
    }
    chart.level("bound", 50.0, "50 ms");
    chart.line("median", |bucket| bucket.p50_ms);
    chart.line("affected", |bucket| bucket.affected_p99_ms);
    chart.line("bystanders", |bucket| bucket.bystander_p99_ms);
    chart.finish("Waits, on a logarithmic scale")
}

/// The least of 1, 2, 5, 10, 20… that is at least `rough`.
fn round_step(rough: f64) -> f64 {
    let power = 10_f64.powf(rough.max(1.0).log10().floor());
    [1.0, 2.0, 5.0].into_iter().map(|digit| digit * power).find(|&step| step >= rough).unwrap_or(10.0 * power)
}

struct Chart<'a, F> {
    report: &'a Report,
    /// Where a value lies between the bottom (0) and the top (1).
    scale: F,
    svg: String,
}

impl<'a, F: Fn(f64) -> f64> Chart<'a, F> {
    fn new(report: &'a Report, scale: F) -> Self {
        let mut chart = Self { report, scale, svg: String::new() };
        chart.mark_time();
        chart.mark_events();
        chart
    }

    fn x(&self, at_s: f64) -> f64 {
        LEFT + (RIGHT - LEFT) * (at_s / self.report.duration_s).min(1.0)
    }

    fn y(&self, value: f64) -> f64 {
        BOTTOM - (BOTTOM - TOP) * (self.scale)(value).clamp(0.0, 1.0)
    }

    fn mark_time(&mut self) {
        let step = round_step(self.report.duration_s / 12.0);
        for at_s in (0..=(self.report.duration_s / step) as u32).map(|index| f64::from(index) * step) {
            let (x, y) = (self.x(at_s), BOTTOM + 20.0);
            self.svg += &format!(r#"<text x="{x:.1}" y="{y}" text-anchor="middle">{at_s} s</text>"#);
        }
    }

    fn mark_events(&mut self) {
        for (index, event) in self.report.events.iter().enumerate() {
            let (x, height) = (self.x(event.at_s), BOTTOM - TOP);
            let width = self.x(event.until_s) - x;
            // Neighbours' labels take turns on two rows, so that they do not run into each other.
            let flag = if index % 2 == 0 && self.report.events.len() > 1 { 2.0 } else { 17.0 };
            self.svg += &format!(
                r#"<g class="event"><rect x="{x:.1}" y="{TOP}" width="{width:.1}" height="{height}"/>
                <path d="M{x:.1} {flag}V{BOTTOM}"/><text x="{:.1}" y="{}">{}</text></g>"#,
                x + 6.0,
                flag + 10.0,
                super::page::escape(&event.what),
            );
        }
    }

    fn level(&mut self, class: &str, value: f64, label: &str) {
        let (x, y) = (LEFT - 8.0, self.y(value));
        self.svg += &format!(
            r#"<g class="{class}"><path d="M{LEFT} {y:.1}H{RIGHT}"/>
            <text x="{x}" y="{:.1}" text-anchor="end">{label}</text></g>"#,
            y + 4.0,
        );
    }

    fn points(&self, value: impl Fn(&Bucket) -> Option<f64>) -> String {
        let point = |bucket| Some(format!("{:.1},{:.1} ", self.x(middle_s(bucket)), self.y(value(bucket)?)));
        self.report.series.iter().filter_map(point).collect()
    }

    fn line(&mut self, class: &str, value: impl Fn(&Bucket) -> Option<f64>) {
        self.svg += &format!(r#"<polyline class="{class}" points="{}"/>"#, self.points(value));
    }

    fn area(&mut self, class: &str, value: impl Fn(&Bucket) -> f64) {
        let [left, right] = [self.report.series.first(), self.report.series.last()]
            .map(|bucket| self.x(bucket.map_or(0.0, middle_s)));
        let points = format!("{left:.1},{BOTTOM} {}{right:.1},{BOTTOM}", self.points(|at| Some(value(at))));
        self.svg += &format!(r#"<polygon class="{class}" points="{points}"/>"#);
    }

    fn finish(self, title: &str) -> String {
        format!(r#"<svg viewBox="0 0 {WIDTH} {HEIGHT}" role="img" aria-label="{title}">{}</svg>"#, self.svg)
    }
}

fn middle_s(bucket: &Bucket) -> f64 {
    bucket.at_s + 0.05
}
