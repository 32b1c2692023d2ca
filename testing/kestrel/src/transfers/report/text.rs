//! A report for the terminal, in full or as one line.

use std::fmt::{self, Write};

use super::isolation::GroupResults;
use super::{Report, Second};
use crate::format::count;
use crate::results::{Waits, wait};

fn after(ms: Option<f64>) -> String {
    ms.map_or("never".into(), |ms| format!("{:.1} s", ms / 1e3))
}

fn percent(share: f64) -> String {
    // Rounded down, so that a miss never reads as 99%.
    format!("{:.1}%", (1e3 * share).floor() / 10.0)
}

fn spread(waits: &Waits) -> String {
    match waits.count {
        0 => "none".into(),
        all => format!("p50 {}, p99 {}, of {}", wait(waits.p50_ms), wait(waits.p99_ms), count(all)),
    }
}

fn fared(GroupResults { within_bound, waits }: &GroupResults) -> String {
    format!("{} within 50 ms; {}", percent(*within_bound), spread(waits))
}

fn row(f: &mut fmt::Formatter<'_>, cells: [&str; 14]) -> fmt::Result {
    let widths = [3, 8, 8, 9, 9, 8, 8, 8, 8, 8, 9, 9, 7, 8];
    cells.iter().zip(widths).try_for_each(|(cell, width)| write!(f, "{cell:>width$} "))?;
    writeln!(f)
}

fn timeline(f: &mut fmt::Formatter<'_>, seconds: &[Second]) -> fmt::Result {
    let headings = "s,arrived,in 50 ms,p50,p99,answered,given up,refusals,timeouts,errors,elections,no leader,open,gen late";
    let mut headings = headings.split(',');
    row(f, std::array::from_fn(|_| headings.next().unwrap_or_default()))?;
    for it in seconds {
        let cells = [
            it.at_s.to_string(),
            count(it.waits.count),
            percent(it.within_bound as f64 / it.waits.count.max(1) as f64),
            wait(it.waits.p50_ms),
            wait(it.waits.p99_ms),
            count(it.answered),
            count(it.given_up),
            count(it.refusals),
            count(it.timeouts),
            count(it.connection_errors),
            count(it.elections),
            it.leaderless.to_string(),
            count(it.open_transactions),
            wait(it.lateness_p99_ms),
        ];
        row(f, cells.each_ref().map(String::as_str))?;
    }
    writeln!(f)
}

impl Report {
    /// The main figures and the verdict.
    pub fn one_line(&self) -> String {
        let fault = self.plan.fault.map_or("no fault".into(), |fault| fault.to_string());
        let rate = count(self.plan.rate.into());
        let mut line = format!("{rate:>7}/s  {fault:<23}  p99 {:>7}", wait(self.before.p99_ms));
        let mut add = |figure: String| _ = write!(line, "  {figure}");
        if self.plan.workload.scripts {
            add("as scripts".into());
        }
        if let Some(recovery) = &self.recovery {
            add(format!("back {:>5}", after(recovery.p99_back_after_ms)));
        }
        add(format!("elections {:<2}", self.elections));
        if let Some(it) = &self.isolation {
            let [free, all] =
                [&it.bystanders, &it.not_on_failed_shard].map(|some| percent(some.within_bound));
            let refusals =
                if it.first_tries.count == 0 { "none".into() } else { wait(it.first_tries.p99_ms) };
            add(format!("bystanders {free} ({all})  refusals {refusals}"));
        }
        if let Some(share) = self.overload.as_ref().and_then(|overload| overload.share_of_capacity) {
            add(format!("useful {} of capacity", percent(share)));
        }
        if self.generator.bottleneck.is_some() {
            add(format!("generator late {}", wait(self.generator.lateness_p99_ms)));
        }
        add(self.verdict());
        line
    }

    fn verdict(&self) -> String {
        match (self.held, self.checked.findings.violations.is_empty()) {
            (true, _) => "held".into(),
            (_, true) => format!("MISSED: {}", self.shortfalls.join(", ")),
            _ => format!("AUDIT FAILED: {}", self.audit),
        }
    }

    fn fault_figures(&self) -> Vec<(&'static str, String)> {
        let mut figures = Vec::new();
        if let (Some(fault), Some(it)) = (self.plan.fault, &self.recovery) {
            let [back, first, serving] =
                [it.p99_back_after_ms, it.p99_first_back_after_ms, it.serving_after_ms].map(after);
            figures.push(("Fault", format!("{fault}, from {:.2} s to {:.2} s", it.began_s, it.ended_s)));
            figures.push(("p99 back after", format!("{back} for good, {first} for the first time")));
            figures.push(("All commit after", serving));
        }
        if let Some(it) = &self.isolation {
            figures.extend([
                ("Bystanders", fared(&it.bystanders)),
                ("  with those in doubt", fared(&it.not_on_failed_shard)),
                ("  accounts in doubt", it.accounts_in_doubt.to_string()),
                ("Failure known after", wait(it.known_after_ms)),
                ("  then first tries held", spread(&it.first_tries)),
                ("  and resends", spread(&it.resends)),
            ]);
        }
        if let Some(it) = &self.overload {
            let [offered, sent, useful, least] =
                [it.offered_per_s, it.sent_per_s, it.useful_per_s, it.least_useful_per_s]
                    .map(|rate| count(rate as u64));
            let share =
                it.share_of_capacity.map_or(String::new(), |it| format!(" ({} of capacity)", percent(it)));
            let rates = format!("{useful} a second{share}, and {least} in the worst second");
            figures.push(("Offered", format!("{offered} a second, of which {sent} got a connection")));
            figures.extend([("Useful answers", rates), ("  their waits", spread(&it.answered))]);
        }
        figures
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        timeline(f, &self.timeline)?;
        let Self { plan, checked, generator, .. } = self;
        let capacity =
            plan.capacity.map_or(String::new(), |it| format!(", of a capacity of {}", count(it.into())));
        let [all, committed, declined, conflicts, given_up, shed] =
            [self.requests, self.committed, self.declined, self.conflicts, self.given_up, self.shed]
                .map(count);
        let ends = format!("{committed} committed, {declined} declined, {conflicts} conflicts");
        let mut figures = vec![
            ("Workload", plan.workload.to_string()),
            ("Rate", format!("{} a second{capacity}", count(plan.rate.into()))),
            ("Requests", format!("{all}: {ends}, {given_up} given up, {shed} shed from a full backlog")),
            ("Without a fault", spread(&self.before)),
        ];
        figures.extend(self.fault_figures());
        let (drivers, late, busy) =
            (generator.drivers, wait(generator.lateness_p99_ms), percent(generator.busiest_driver));
        let [keys, settled, compared, reads, exact] = [
            checked.findings.keys_checked,
            checked.tokens_settled,
            checked.tokens_compared,
            checked.reads_bounded,
            checked.reads_exact,
        ]
        .map(count);
        let tokens = format!("{settled} tokens settled, {compared} compared");
        figures.extend([
            ("Elections", format!("{}, and {} new ballots", self.elections, self.new_ballots)),
            ("Generator", format!("{drivers} drivers, at worst {busy} busy and {late} late at p99")),
            ("Audit", format!("{}: {keys} accounts, {tokens}, {reads} reads ({exact} exactly)", self.audit)),
        ]);
        figures.extend(generator.bottleneck.iter().map(|why| ("GENERATOR LIMITED", why.clone())));
        let examples = checked.findings.violations.values().flat_map(|cases| &cases.examples);
        figures.extend(examples.map(|example| ("", example.clone())));
        figures.push(("Verdict", self.verdict()));
        figures.iter().try_for_each(|(name, figure)| writeln!(f, "{name:<24}{figure}"))
    }
}
