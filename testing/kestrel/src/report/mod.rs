//! A [`Report`] in words. The terminal and the web page say the same things, which are worded here.

mod chart;
mod page;

use std::fmt;

use clap::ValueEnum;
use skein_cluster::Order;

use crate::format::{bytes, count};
use crate::results::wait;
use crate::{EventReport, Report, StoreReport, Waits};

fn p99(waits: &Waits) -> String {
    if waits.count == 0 { "–".into() } else { wait(waits.p99_ms) }
}

fn spread(waits: &Waits) -> String {
    let [median, p99, p999, longest] = [waits.p50_ms, waits.p99_ms, waits.p999_ms, waits.max_ms].map(wait);
    format!("median {median}, p99 {p99}, p99.9 {p999}, longest {longest}")
}

fn plural(number: u64, noun: &str) -> String {
    format!("{} {noun}{}", count(number), if number == 1 { "" } else { "s" })
}

fn option_name(value: impl ValueEnum) -> String {
    value.to_possible_value().map(|value| value.get_name().to_owned()).unwrap_or_default()
}

impl Report {
    fn verdict(&self) -> String {
        let held = match (self.held, self.findings.violations.is_empty()) {
            (true, _) => "held",
            (false, true) => "did not hold",
            (false, false) => "failed its audit",
        };
        let bookings = if self.client.is_script() { "bookings as scripts" } else { "bookings" };
        format!("{} {bookings} a second for {} s: {held}", count(self.rate.into()), self.duration_s)
    }

    /// What was measured, as labels and sentences.
    fn results(&self) -> Vec<(&'static str, String)> {
        let [offered, booked, declined, unanswered, restarts] =
            [self.offered, self.booked, self.declined, self.unanswered, self.restarts].map(count);
        let (server_us, generator_us) = (self.server_cpu_us_per_booking, self.generator_cpu_us_per_booking);
        let [per_s, per_core] =
            [self.committed_per_s, self.committed_per_s_per_core].map(|n| count(n as u64));
        let mut rows = vec![
            ("committed", format!("{per_s} a second, {per_core} for each core")),
            ("offered", format!("{offered}: {booked} booked, {declined} declined, {unanswered} unanswered")),
            ("began again", restarts),
        ];
        let waits = [
            ("all waits", &self.waits),
            ("cross-shard", &self.cross_shard_waits),
            ("counter reads", &self.counter_read_waits),
            ("archive reads", &self.archive_read_waits),
        ];
        rows.extend(
            waits.into_iter().filter(|(_, waits)| waits.count > 0).map(|(label, w)| (label, spread(w))),
        );
        if self.minutes.len() > 1 {
            let each = |minutes: &[Waits]| Vec::from_iter(minutes.iter().map(p99)).join(", ");
            rows.push(("p99 by minute", each(&self.minutes)));
            rows.extend(
                (self.cross_shard_waits.count > 0)
                    .then(|| ("  cross-shard", each(&self.cross_shard_minutes))),
            );
        }
        let busiest = self.stores.iter().filter(|store| store.shard == self.busiest_shard);
        rows.extend(busiest.map(|store| ("busiest store", store.summary())));
        let (threads, late) = (plural(self.generator_threads as u64, "thread"), wait(self.lateness.p99_ms));
        rows.extend([
            (
                "servers",
                format!("{server_us:.0} µs of CPU for each booking, {}", plural(self.elections, "election")),
            ),
            (
                "generator",
                format!("{generator_us:.1} µs of CPU for each booking on {threads}, p99 {late} late"),
            ),
        ]);
        rows
    }

    /// What it was measured on.
    fn conditions(&self) -> Vec<(&'static str, String)> {
        let setup = &self.setup;
        let order = if setup.delivery == Order::Total { "total order" } else { "conflict-aware" };
        let (machines, cores) = (plural(setup.machines as u64, "machine"), plural(setup.cores, "core"));
        let (memory, used) = (bytes(setup.memory_bytes), bytes(setup.peak_rss_bytes));
        let archive = if setup.archive_bytes == 0 { "no".into() } else { bytes(setup.archive_bytes) };
        let (traffic, client) = (option_name(self.traffic), option_name(self.client));
        let history =
            setup.history_bytes.map_or(String::new(), |size| format!(", {} of history", bytes(size)));
        let tokens =
            if setup.tokens_s == 0.0 { String::new() } else { format!(", {} s of tokens", setup.tokens_s) };
        let cache = setup
            .cache_bytes
            .map_or(String::new(), |size| format!(", and {} of cache for each", bytes(size)));
        let data_bytes = setup.archive_bytes + setup.history_bytes.unwrap_or(0);
        let full_size = setup.shards >= 60 && setup.riders >= 40_000_000 && data_bytes >= 2_000_000_000_000;
        let scale = if full_size { "that of the target" } else { "smaller than the target" };
        vec![
            ("scale", format!("{scale} (60 shards, 40 million riders, 2 TB)")),
            ("cluster", format!("{} × {} (shards × replicas), {order}", setup.shards, setup.replicas)),
            ("hardware", format!("{machines}, {cores}, {memory} of memory ({used} used by nodes{cache})")),
            (
                "delays",
                format!("{} ms added to each link, {:.2} ms for a sync", setup.delay_ms, setup.sync_ms),
            ),
            ("data", format!("{} riders, {archive} archive{history}{tokens}", count(setup.riders.into()))),
            ("traffic", format!("{traffic}, {client} client, seed {}", self.seed)),
        ]
    }
}

impl StoreReport {
    fn summary(&self) -> String {
        let Self { node, status, read_calls_per_booking: reads, .. } = self;
        let (keys, runs) = (plural(status.keys, "key"), plural(status.runs, "run"));
        let [size, index] = [self.bytes, status.index_bytes_on_disk].map(bytes);
        format!(
            "{node}: {reads:.1} read calls a booking; {size}, {keys}, {runs} ({} that share no filter), {index} of index on disk",
            status.unfiltered_runs
        )
    }
}

impl EventReport {
    /// How the cluster came through, apart from the waits.
    fn recovery(&self) -> String {
        let per_s = count(self.committed_per_s as u64);
        let mut text = match (self.commits_again_ms, self.recovered_ms) {
            (Some(again), _) => {
                format!("commits again after {}, longest stall {}", wait(again), wait(self.longest_stall_ms))
            }
            (None, Some(back)) => format!("{per_s} commits a second, back under 50 ms after {}", wait(back)),
            (None, None) => format!("{per_s} commits a second, and no recovery"),
        };
        if self.refusals.count > 0 {
            text += &format!(", {} refused (p99 after {})", count(self.refusals.count), p99(&self.refusals));
        }
        text
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (label, text) in self.conditions().into_iter().chain(self.results()) {
            writeln!(f, "  {label:<14} {text}")?;
        }
        for event in &self.events {
            let [bystanders, affected, everyone] =
                [&event.bystanders, &event.affected, &event.everyone].map(p99);
            writeln!(f, "  {:<14} {}: {}", format!("at {:.1} s", event.at_s), event.what, event.recovery())?;
            writeln!(
                f,
                "  {:<14} p99 of bystanders {bystanders}, affected {affected}, everyone {everyone}",
                ""
            )?;
        }
        writeln!(f, "  {:<14} {}", "audit", self.audit)?;
        for example in self.findings.violations.values().flat_map(|cases| &cases.examples) {
            writeln!(f, "  {:<14} {example}", "")?;
        }
        writeln!(f, "\n{}.", self.verdict())?;
        self.shortfalls.iter().try_for_each(|shortfall| writeln!(f, "  - {shortfall}"))
    }
}
