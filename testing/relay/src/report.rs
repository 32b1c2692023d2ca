//! Turns every node's record into the report's tables.

use crate::plan::{OPENING, Plan};
use crate::record::{BOUND_MS, Figures, Record, Role, Usage, Waits};

/// One variant's figures at every node.
pub struct Summary<'a> {
    nodes: Vec<&'a Figures>,
    servers: usize,
}

impl<'a> Summary<'a> {
    pub fn new(plan: &Plan, records: &'a [Record], variant: usize) -> Self {
        let nodes = records.iter().map(|record| &record.variants[variant]).collect();
        Self { nodes, servers: plan.layout.servers() }
    }

    pub fn total(&self, count: impl Fn(&Figures) -> u64) -> u64 {
        self.nodes.iter().map(|figures| count(figures)).sum()
    }

    fn waits(&self, kind: fn(&Figures) -> &Waits) -> Waits {
        Waits::merged(self.nodes.iter().map(|figures| kind(figures)))
    }

    fn wait_row(&self) -> Vec<String> {
        let (all, cross_shard) = (self.waits(|node| &node.all), self.waits(|node| &node.cross_shard));
        let mut row = vec![self.total(|node| node.answered).to_string()];
        for waits in [&all, &cross_shard, &self.waits(|node| &node.at_busiest)] {
            row.extend([0.5, 0.99].map(|share| number(waits.quantile(share), 1)));
        }
        row.push(percent(cross_shard.over_bound(), cross_shard.count()));
        row
    }

    fn opening_row(&self) -> Vec<String> {
        let waits = self.waits(|node| &node.opening);
        let mut row = Vec::from([0.5, 0.99, 1.0].map(|share| number(waits.quantile(share), 1)));
        row.push(percent(waits.over_bound(), waits.count()));
        row
    }

    fn generator_row(&self) -> Vec<String> {
        let lateness = self.waits(|node| &node.lateness);
        let mut generators: Vec<(usize, &Waits)> =
            self.nodes.iter().map(|node| &node.cross_shard).enumerate().skip(self.servers).collect();
        generators.sort_by(|(_, a), (_, b)| {
            b.over_bound().cmp(&a.over_bound()).then(b.quantile(0.99).total_cmp(&a.quantile(0.99)))
        });
        let (worst, its_waits) = generators[0];
        vec![
            number(lateness.quantile(0.5), 1),
            number(lateness.quantile(0.99), 1),
            worst.to_string(),
            percent(its_waits.over_bound(), self.total(|node| node.cross_shard.over_bound())),
            number(Waits::merged(generators.iter().skip(2).map(|&(_, waits)| waits)).quantile(0.99), 1),
        ]
    }

    fn message_row(&self) -> Vec<String> {
        let each = |place: usize| {
            let messages = self.total(|node| node.between_shards[place]);
            number(messages as f64 / self.total(|node| node.attempts[place]) as f64, 2)
        };
        vec![each(1), each(2)]
    }

    fn machine_row(&self, role: Role) -> Vec<String> {
        let slices = || self.nodes.iter().flat_map(|node| &node.usage).filter(|usage| usage.role == role);
        let rate = |used: fn(&Usage) -> f64, decimals| {
            number(
                slices().map(used).sum::<f64>() / slices().map(|usage| usage.seconds).sum::<f64>(),
                decimals,
            )
        };
        vec![
            rate(|usage| usage.packets, 0),
            rate(|usage| usage.segments, 0),
            rate(|usage| usage.busy_seconds, 2),
            rate(|usage| usage.stolen_seconds, 2),
        ]
    }
}

pub fn render(plan: &Plan, records: &[Record]) -> String {
    let summaries: Vec<Summary> = (0..plan.names.len()).map(|at| Summary::new(plan, records, at)).collect();
    let section = |title: &str, columns: &str, row: &dyn Fn(&Summary) -> Vec<String>| {
        let mut rows = vec![format!("variant|{columns}").split('|').map(String::from).collect()];
        let named = plan.names.iter().zip(&summaries);
        rows.extend(named.map(|(name, summary)| [vec![name.clone()], row(summary)].concat()));
        format!("\n{title}\n{}", table(&rows))
    };
    let mut report = format!(
        "{} shards, {} generators, {} bookings a second, {:.1?} in slices of {:?}, seed {}. Changes of leader: {}.\n",
        plan.layout.shards,
        plan.layout.generators(),
        plan.rate,
        plan.duration(),
        plan.slice,
        plan.seed,
        records.iter().map(|record| record.handovers).sum::<u64>(),
    );
    report += &section(
        "Waits in ms: of all bookings, of the cross-shard ones, and of those at the busiest shard",
        &format!(
            "answered|median|p99|cross median|cross p99|busiest median|busiest p99|cross over {BOUND_MS}"
        ),
        &|summary| summary.wait_row(),
    );
    report += &section(
        &format!("Cross-shard waits in the first {OPENING:?}, after {:?} of idleness", plan.idle),
        &format!("median|p99|longest|over {BOUND_MS}"),
        &|summary| summary.opening_row(),
    );
    report += &section(
        "Generators: their lateness in ms, and the one with the most slow cross-shard bookings",
        "late median|late p99|worst node|its share|cross p99 without the worst two",
        &|summary| summary.generator_row(),
    );
    report += &section("Messages between shards for an attempt", "two shards|three", &|summary| {
        summary.message_row()
    });
    for (role, title) in [
        (Role::BusiestLeader, "The busiest shard's leader"),
        (Role::Leader, "Another leader, on average"),
        (Role::Follower, "A follower, on average"),
        (Role::Generator, "A generator, on average"),
    ] {
        let columns = "packets/s|TCP segments/s|busy cores|stolen cores";
        report += &section(title, columns, &|summary| summary.machine_row(role));
    }
    report
}

fn number(value: f64, decimals: usize) -> String {
    if value.is_nan() { "-".into() } else { format!("{value:.decimals$}") }
}

fn percent(part: u64, whole: u64) -> String {
    if whole == 0 { "-".into() } else { format!("{:.1}%", 100.0 * part as f64 / whole as f64) }
}

/// Aligns the first column to the left, and the others to the right.
fn table(rows: &[Vec<String>]) -> String {
    let mut text = String::new();
    for row in rows {
        for (column, cell) in row.iter().enumerate() {
            let width = rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
            text += &if column == 0 { format!("  {cell:<width$}") } else { format!("  {cell:>width$}") };
        }
        text.push('\n');
    }
    text
}
