//! A round as one web page: its faults above, and below them what clients felt.

use std::collections::BTreeMap;

use skein_chart::{Chart, STYLE, escape, round_step};
use skein_cluster::Config;

use crate::history::{Answer, Ending, Operation};
use crate::{FaultKind, InjectedFault, Stats, Violation};

const BUCKET_US: u64 = 200_000;
const VIOLATIONS_SHOWN: usize = 5;
/// The most nodes whose names fit on the axis.
const NAMED_LANES: usize = 16;

pub fn draw(
    config: &Config,
    operations: &[Operation],
    fault_log: &[InjectedFault],
    stats: &Stats,
    violations: &[Violation],
) -> String {
    let end_us = operations.iter().map(Operation::ended_us).fold(BUCKET_US, u64::max);
    let tiles = [
        (stats.faults.values().sum(), "faults"),
        (stats.committed, "commits"),
        (stats.reads, "reads"),
        (stats.resolved, "lost replies resolved"),
        (violations.len(), "violations"),
    ];
    let shown = violations.iter().take(VIOLATIONS_SHOWN);
    format!(
        include_str!("timeline.html"),
        style = STYLE,
        mood = if violations.is_empty() { "good" } else { "bad" },
        verdict = if violations.is_empty() { "Every promise held" } else { "A promise was broken" },
        violations =
            shown.map(|found| format!("<li>{}</li>", escape(&found.to_string()))).collect::<String>(),
        tiles = tiles.map(|(figure, label)| format!("<div><b>{figure}</b>{label}</div>")).concat(),
        harms =
            FaultKind::ALL.map(|kind| format!(r#"<span class="{kind:?}">{}</span>"#, kind.name())).concat(),
        faults = faults(config, fault_log, end_us),
        waits = waits(operations, end_us),
        answers = answers(operations, end_us),
    )
}

fn seconds(us: u64) -> f64 {
    us as f64 / 1e6
}

/// One lane for each node, the first on top.
fn faults(config: &Config, fault_log: &[InjectedFault], end_us: u64) -> String {
    let lanes = config.nodes().count();
    let mut chart = Chart::new(seconds(end_us), |lane| 1.0 - (lane + 0.5) / lanes as f64);
    for (index, (_, node)) in config.nodes().enumerate() {
        let lane = index as f64;
        if index % lanes.div_ceil(NAMED_LANES) == 0 {
            chart.level("grid", lane, &node.id);
        }
        for injected in fault_log.iter().filter(|injected| injected.node.split('-').next() == Some(&node.id))
        {
            let InjectedFault { node, kind, detail, .. } = injected;
            let (from_s, until_s) = (seconds(injected.from_us), seconds(injected.until_us));
            let tooltip = format!("{from_s:.3}–{until_s:.3} s: {}, {node} {detail}", kind.name());
            chart.bar(&format!("{kind:?}"), (from_s, lane + 0.35), (until_s, lane - 0.35), &tooltip);
        }
    }
    chart.finish("Each node's faults")
}

fn waits(operations: &[Operation], end_us: u64) -> String {
    let mut buckets = BTreeMap::<u64, Vec<u64>>::new();
    for operation in operations {
        if operation.ending() == Ending::Unknown || operation.answers().any(Answer::is_verdict) {
            let wait_us = operation.ended_us() - operation.began_us();
            buckets.entry(operation.began_us() / BUCKET_US).or_default().push(wait_us);
        }
    }
    buckets.values_mut().for_each(|waits| waits.sort_unstable());
    let levels = ["0.1 ms", "1 ms", "10 ms", "100 ms", "1 s", "10 s"];
    let mut chart = Chart::new(seconds(end_us), |us: f64| (us.log10() - 2.0) / 5.0);
    (2..).zip(levels).for_each(|(power, label)| chart.level("grid", 10_f64.powi(power), label));
    for (class, halves) in [("committed", 1), ("affected", 2)] {
        let point = |(bucket, waits): (&u64, &Vec<u64>)| {
            (seconds(bucket * BUCKET_US), waits[(waits.len() - 1) * halves / 2] as f64)
        };
        chart.line(class, &buckets.iter().map(point).collect::<Vec<_>>());
    }
    chart.finish("Waits, on a logarithmic scale")
}

fn answers(operations: &[Operation], end_us: u64) -> String {
    let empty: Vec<_> = (0..=end_us / BUCKET_US).map(|bucket| (seconds(bucket * BUCKET_US), 0.0)).collect();
    let (mut done, mut failed) = (empty.clone(), empty);
    for exchange in operations.iter().flat_map(|operation| &operation.exchanges) {
        let series =
            if matches!(exchange.answer(), Answer::Lost | Answer::Refused) { &mut failed } else { &mut done };
        series[(exchange.ended_us.min(end_us) / BUCKET_US) as usize].1 += 1.0 / seconds(BUCKET_US);
    }
    let highest = done.iter().chain(&failed).map(|(_, rate)| *rate).fold(1.0, f64::max);
    let step = round_step(highest / 5.0);
    let steps = (highest / step).ceil();
    let mut chart = Chart::new(seconds(end_us), |rate| rate / (step * steps));
    for rate in (0..=steps as u32).map(|index| f64::from(index) * step) {
        chart.level("grid", rate, &rate.to_string());
    }
    chart.area("committed", &done);
    chart.line("committed", &done);
    chart.line("refused", &failed);
    chart.finish("Answers each second")
}
