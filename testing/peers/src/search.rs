//! The search for a system's highest rate that holds, and the table of what was found.

use std::time::Instant;

use anyhow::Context;
use skein_kestrel::{Report, count, wait};

/// By how much the rate rises or falls until one run has held and one has not.
const STRIDE: f64 = 1.3;

/// One system's runs.
pub struct Search {
    name: String,
    reports: Vec<Report>,
}

impl Search {
    /// Makes `runs` runs, or none if `first_rate` is 0, and prints a line for each.
    pub fn run(
        name: &str,
        first_rate: u32,
        runs: u32,
        run: impl Fn(u32) -> anyhow::Result<Report>,
    ) -> anyhow::Result<Self> {
        let mut search = Self { name: name.to_owned(), reports: Vec::new() };
        for _ in (0..runs).filter(|_| first_rate > 0) {
            let rate =
                next_rate(search.best().map(|best| best.rate), search.failed_at()).unwrap_or(first_rate);
            let began = Instant::now();
            let report = run(rate).with_context(|| format!("cannot run {name} at {rate} a second"))?;
            println!("{name}: {} ({} s)", describe(&report), began.elapsed().as_secs());
            for example in report.findings.violations.values().flat_map(|cases| &cases.examples) {
                println!("  {example}");
            }
            search.reports.push(report);
        }
        Ok(search)
    }

    pub fn is_clean(&self) -> bool {
        self.reports.iter().all(|report| report.findings.violations.is_empty())
    }

    fn best(&self) -> Option<&Report> {
        self.reports.iter().filter(|report| report.held).max_by_key(|report| report.rate)
    }

    fn failed_at(&self) -> Option<u32> {
        self.reports.iter().filter(|report| !report.held).map(|report| report.rate).min()
    }

    fn cells(&self) -> [String; 8] {
        let best = |cell: fn(&Report) -> String| self.best().map_or("-".into(), cell);
        [
            self.name.clone(),
            best(|best| count(best.committed_per_s as u64)),
            best(|best| wait(best.waits.p50_ms)),
            best(|best| wait(best.p99_ms)),
            best(|best| format!("{:.0} µs", best.server_cpu_us_per_booking)),
            best(|best| count(best.rate.into())),
            self.failed_at().map_or("-".into(), |rate| count(rate.into())),
            if self.is_clean() { "clean" } else { "FAILED" }.into(),
        ]
    }
}

/// From the highest rate that held and the lowest that did not.
fn next_rate(held: Option<u32>, failed: Option<u32>) -> Option<u32> {
    let rate = match (held.map(f64::from), failed.map(f64::from)) {
        (None, None) => return None,
        (Some(held), None) => held * STRIDE,
        (None, Some(failed)) => failed / STRIDE,
        (Some(held), Some(failed)) => (held * failed).sqrt(),
    };
    Some(((rate / 10.0).round() as u32).max(1) * 10)
}

fn describe(report: &Report) -> String {
    format!(
        "{} offered, {} booked, p50 {}, p99 {} (generator {}), {:.0} µs each, audit {}: {}",
        count(report.rate.into()),
        count(report.committed_per_s as u64),
        wait(report.waits.p50_ms),
        wait(report.p99_ms),
        wait(report.lateness.p99_ms),
        report.server_cpu_us_per_booking,
        report.audit,
        if report.held { "held" } else { "not held" },
    )
}

/// Each system's best run that held.
pub fn table(searches: &[Search]) -> String {
    let heading = ["", "booked/s", "p50", "p99", "CPU each", "held at", "not at", "audits"].map(String::from);
    let rows = searches.iter().filter(|search| !search.reports.is_empty()).map(Search::cells);
    let line = |[name, figures @ ..]: [String; 8]| {
        format!("{name:<26}{}\n", figures.map(|figure| format!("{figure:>10}")).concat())
    };
    std::iter::once(heading).chain(rows).map(line).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_search_closes_in_from_either_side() {
        for first_rate in [6_000, 10_000, 16_000] {
            let (mut held, mut failed) = (None, None);
            for _ in 0..6 {
                let rate = next_rate(held, failed).unwrap_or(first_rate);
                *(if rate <= 10_000 { &mut held } else { &mut failed }) = Some(rate);
            }
            assert!(held.unwrap() > 9_600 && failed.unwrap() < 10_400, "{held:?} {failed:?}");
        }
    }
}
