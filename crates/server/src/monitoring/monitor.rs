//! The task that checks a node twice a second, and raises warnings.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use bytesize::ByteSize;
use skein_protocol::{Inspection, MAX_CLOCK_SKEW_US, NodeId, Stall};
use skein_storage::Quarantined;
use tokio::time::{sleep, timeout};

use super::files::FileWatch;
use super::observer::{MonitorReport, Observer};
use super::stuck;
use super::succession;
use crate::clock;
use crate::stats::ClientTraffic;
use skein_monitoring::traces::Trace;
use skein_monitoring::warnings::{LogEvent, Warning, WarningTracker};
use skein_monitoring::{Follower, Recent};

const ROUND: Duration = Duration::from_millis(500);

/// A transaction counts as stuck after this long, which is far longer than a failover takes.
const STUCK_US: u64 = 1_000_000;

/// A follower lags beyond this, which is several seconds of a busy shard's log.
const LAGGING_BLOCKS: u64 = 5_000;

/// A node that started on a rolled-back disk warns for this long.
const ROLLBACK_WARNING_US: u64 = 3_600_000_000;

/// Slower syncs use up most of a latency budget of 50 ms.
const SLOW_SAVE_US: u64 = 25_000;

/// Compaction needs room in proportion to the store.
const LEAST_FREE_BYTES: u64 = 1 << 30;
const LEAST_FREE_SHARE_OF_STORE: u64 = 4;

struct Monitor {
    node: Arc<Observer>,
    files: FileWatch,
    warnings: WarningTracker,
    successors: succession::Successors,
    /// The counts at the last round, and its time.
    last: (ClientTraffic, u64, u64),
    users: super::users::LastCounts,
}

pub(crate) async fn run(node: Arc<Observer>, files: FileWatch) {
    let last = (ClientTraffic::default(), 0, clock::monotonic_us());
    let mut monitor = Monitor {
        node: node.clone(),
        files,
        warnings: WarningTracker::default(),
        successors: Default::default(),
        last,
        users: Default::default(),
    };
    tokio::spawn(super::isolation::watch(node.clone()));
    tokio::spawn(super::lead::watch(node.clone()));
    let (mut inspection, mut closing) = (Inspection::default(), None::<tokio::task::JoinHandle<()>>);
    loop {
        let mut answer = stuck::inspect(&node, STUCK_US + 12 * node.stats.round_trip_us());
        inspection = loop {
            match timeout(ROUND, &mut answer).await {
                Ok(Ok(inspection)) => break inspection,
                Ok(Err(_)) => return,
                Err(_) => monitor.round(&inspection, true).await,
            }
        };
        monitor.round(&inspection, false).await;
        let has_claim = node.stats.leads.load(Relaxed) && succession::current(&node).claim.is_some();
        if has_claim && closing.as_ref().is_none_or(|task| task.is_finished()) {
            closing = Some(tokio::spawn(succession::close_if_done(node.clone())));
        }
        sleep(ROUND).await;
    }
}

impl Monitor {
    async fn round(&mut self, inspection: &Inspection, stalled: bool) {
        self.collect_traces();
        self.node.review_doubt();
        self.files.refresh().await;
        let follower = |lag: &skein_protocol::Lag| Follower {
            id: self.node.membership.config_of(lag.node).id,
            lag_blocks: lag.blocks,
            silent_us: lag.silent_us,
            is_unfit: lag.is_unfit,
        };
        let mut report = MonitorReport {
            followers: inspection.followers.iter().map(follower).collect(),
            recent: self.recent(),
            user_rates: self.users.rates(&self.node.stats.user_loads, clock::monotonic_us()),
            former_successors: self.successors.former(&self.node),
            has_leader: inspection.has_leader,
            stalled,
            stays_stalled: false,
            stuck_count: inspection.stuck_count as u64,
            oldest_stuck_us: inspection.stuck.first().map_or(0, |oldest| oldest.age_us),
            store_bytes: self.files.last.store_bytes,
            databases: self.files.last.databases,
            disk_free_bytes: self.files.last.free_bytes.unwrap_or(0),
            quarantined: self.files.last.quarantined.clone(),
            damaged_tables: self.files.last.damaged_tables,
            warnings: Vec::new(),
        };
        let mut present = of_shard(&self.node, &report);
        present.extend(of_machine(&self.node, &report));
        present.extend(of_disk(&self.node, &self.files, &report));
        let (lasting, events) = self.warnings.update(present, clock::monotonic_us());
        for event in events {
            match event {
                LogEvent::Raised(warning, text) => tracing::warn!(warning, "{text}"),
                LogEvent::Cleared(warning) => tracing::info!(warning, "cleared"),
            }
        }
        report.stays_stalled = lasting.iter().any(|warning| warning.kind == "stalled");
        report.warnings = lasting;
        self.publish_lag(&report.followers);
        *self.node.report.lock() = report;
    }

    fn collect_traces(&self) {
        let Observer { stats, membership, .. } = &*self.node;
        let (new, now_ms) = (std::mem::take(&mut *stats.new_traces.lock()), clock::unix_us() / 1_000);
        let config = membership.current();
        // Its shard may have been removed since.
        let name_of = |node: NodeId| {
            let found = config
                .shards
                .get(usize::from(node.shard))
                .and_then(|it| it.nodes.get(usize::from(node.replica)));
            found.map_or_else(|| format!("{node:?}"), |node| node.id.clone())
        };
        for trace in &new {
            stats.traces.lock().record(Trace::new(trace, name_of, now_ms));
        }
    }

    fn publish_lag(&self, followers: &[Follower]) {
        // A follower that has acked nothing to this leader may lack the whole log.
        let whole_log =
            self.node.stats.loop_stats.lock().status.as_ref().map_or(0, |status| status.commit_index);
        let lags = followers.iter().filter(|it| it.is_acking()).map(|it| it.lag_blocks.unwrap_or(whole_log));
        self.node.stats.follower_lag_blocks.store(lags.max().unwrap_or(0), Relaxed);
    }

    fn recent(&mut self) -> Recent {
        let (traffic, now_us) = (self.node.frontends.traffic(), clock::monotonic_us());
        let applied = self.node.disk.transactions_applied.load(Relaxed);
        let (earlier, applied_earlier, then_us) =
            std::mem::replace(&mut self.last, (traffic.clone(), applied, now_us));
        let per_s = |count: u64| count * 1_000_000 / (now_us - then_us).max(1);
        self.node.stats.commands_per_s.store(per_s(traffic.commands - earlier.commands), Relaxed);
        Recent {
            answered_per_s: per_s(traffic.answered - earlier.answered),
            refused_per_s: per_s(traffic.refused - earlier.refused),
            applied_per_s: per_s(applied - applied_earlier),
            latency: traffic.latency.since(&earlier.latency),
        }
    }
}

fn of_shard(node: &Observer, report: &MonitorReport) -> Vec<Warning> {
    let mut warnings = Vec::new();
    let mut note = |kind, text| warnings.push(Warning::new(kind, text));
    let (stage, config) = (node.stats.loop_stats.lock().shard_state.restore, &node.membership.config);
    let is_awaited = config.awaits_restore && node.membership.me.shard < config.founding_shards();
    if stage.is_closed() || (is_awaited && stage == skein_data::RestoreStage::Never) {
        note(
            "restoring",
            "serves no keys until `skein restore` has finished; if that was interrupted, run it again"
                .to_owned(),
        );
    }
    match node.stats.loop_stats.lock().status.as_ref().and_then(|status| status.waiting.as_ref()) {
        Some(waiting) => note("recovering", node.membership.explain(waiting)),
        _ if report.has_leader => {}
        _ => note("no_leader", "has no leader; check its network, and that most of its shard is up".into()),
    }
    let loss = node.stats.loop_stats.lock().status.as_ref().and_then(|status| status.disk_loss);
    if let Some(loss) = loss.filter(|loss| !loss.was_empty && clock::monotonic_us() < ROLLBACK_WARNING_US) {
        note(
            "disk_rolled_back",
            format!("{loss}; it copies the rest from its peers, but find out who restored it"),
        );
    }
    if let Some(regression) =
        node.stats.loop_stats.lock().status.as_ref().and_then(|status| status.regressions.first())
    {
        note("log_regressed", regression.to_string());
    }
    if let Some(id) = node.stats.loop_stats.lock().status.as_ref().and_then(|status| status.held.first()) {
        let advice = "its keys stay locked; see docs/verdict-mismatch.md";
        note("held", format!("holds transaction {id:?}, whose verdict its data contradicts; {advice}"));
    }
    let names = |is_bad: fn(&Follower) -> bool| {
        let bad = report.followers.iter().filter(|follower| is_bad(follower));
        bad.map(|follower| follower.id.as_str()).reduce(|_, _| "several followers")
    };
    if let Some(who) = names(|follower| !follower.is_acking()) {
        note(
            "follower_silent",
            format!("gets no acks from {who}; restart, reconnect or replace the nodes that are down"),
        );
    }
    if let Some(who) = names(|it| it.is_acking() && it.lag_blocks > Some(LAGGING_BLOCKS)) {
        note("follower_lags", format!("is far ahead of {who}; check the disk and the network there"));
    }
    if let Some(warning) = succession::warning(node).filter(|_| node.stats.leads.load(Relaxed)) {
        note("successor_awaited", warning);
    }
    if let Some(shard) = node.stats.isolated_from.lock().filter(|_| report.has_leader) {
        note(
            "isolated",
            format!("is not ready, since it alone cannot reach shard {shard}; check its network"),
        );
    }
    if report.stuck_count > 0 {
        let (count, oldest_s) = (report.stuck_count, report.oldest_stuck_us / 1_000_000);
        note(
            "stuck",
            format!(
                "has transactions stuck: {count}, the oldest for {oldest_s} s; `skein stuck` shows what they wait for"
            ),
        );
    }
    let Recent { answered_per_s, refused_per_s, .. } = report.recent;
    if refused_per_s > answered_per_s / 100 {
        let advice = "if all shards are available, it is overloaded: see `skein hot`";
        note("refusing", format!("refuses {refused_per_s} requests/s; {advice}"));
    }
    warnings
}

fn of_machine(node: &Observer, report: &MonitorReport) -> Vec<Warning> {
    let mut warnings = Vec::new();
    let mut note = |kind, text| warnings.push(Warning::new(kind, text));
    if report.stalled {
        note("stalled", "its event loop is stalled; check the machine's disk, memory and load".into());
    }
    if let Some(stall) = node.stats.loop_stats.lock().status.as_ref().and_then(|status| status.stall) {
        note(if stall == Stall::Log { "log_stalled" } else { "store_stalled" }, stall.to_string());
    }
    let skew_us = node.stats.loop_stats.lock().status.as_ref().and_then(|status| status.clock_skew_us);
    if let Some(skew_us) = skew_us.filter(|skew_us| skew_us.unsigned_abs() > MAX_CLOCK_SKEW_US) {
        let (skew_s, side) =
            (skew_us.unsigned_abs() as f64 / 1e6, if skew_us > 0 { "ahead of" } else { "behind" });
        note(
            "clock_skew",
            format!("has a clock that is {skew_s:.1} s {side} its peers'; check NTP on its shard's hosts"),
        );
    }
    if let Some(warning) = node.keys.as_ref().and_then(|keys| keys.expiry()?.warning(SystemTime::now())) {
        note("certificate_expires", format!("finds that {warning}"));
    }
    if let Some(error) = node.keys.as_ref().and_then(|keys| keys.reload_error()) {
        note("reload_failed", format!("keeps its former users and keys until a SIGHUP succeeds: {error}"));
    }
    if let Some(level) = node.membership.levels.unreadable() {
        let advice = "its peers turn it away until it runs their version";
        note("too_old", format!("is too old: its program cannot read level {level}; {advice}"));
    }
    if node.disk.forces_all.load(Relaxed) {
        let advice = "once its shard serves, take `all` out of its `force-apply` file, and restart it";
        note("verdicts_unchecked", format!("has the check for verdict mismatches turned off; {advice}"));
    }
    warnings
}

fn of_disk(node: &Observer, files: &FileWatch, report: &MonitorReport) -> Vec<Warning> {
    let mut warnings = Vec::new();
    let mut note = |kind, text| warnings.push(Warning::new(kind, text));
    let path = files.folder.display();
    if files.hangs() {
        note(
            "folder_hangs",
            format!("gets no answer from the file system at {path}; check its disk or volume"),
        );
    }
    if files.last.is_displaced {
        let what =
            "its own has been mounted over, moved or deleted; restart it once the right folder is there";
        note("folder_displaced", format!("does not run on the folder that is now at {path}, because {what}"));
    }
    // An idle node's last saves may be long past.
    let save_us = node.disk.save_us.load(Relaxed);
    if save_us > SLOW_SAVE_US && report.recent.applied_per_s > 0 {
        note("slow_disk", format!("takes {} ms to sync its log; give it a disk of its own", save_us / 1_000));
    }
    let least_free_bytes = LEAST_FREE_BYTES.max(report.store_bytes / LEAST_FREE_SHARE_OF_STORE);
    if node.disk.space.is_full.load(Relaxed) {
        let advice = "its shard refuses new data unless most replicas have room; delete keys or add space";
        note("disk_full", format!("has a full disk, and is using its reserve; {advice}"));
    } else if files.last.free_bytes.is_some_and(|bytes| bytes < least_free_bytes) {
        let free = ByteSize(report.disk_free_bytes);
        note(
            "disk_filling",
            format!("has only {free} of disk left; make room, or replace it with a larger server"),
        );
    }
    if report.damaged_tables > 0 {
        let ranges = node.disk.repair.stalled_ranges.load(Relaxed);
        let advice = match ranges {
            0 => {
                "it serves the rest, and repairs them from its peers; check that those are up, and check its disk"
            }
            _ => "it serves the rest; check its disk",
        };
        note("damaged_tables", format!("has damaged tables, {} of them; {advice}", report.damaged_tables));
        if ranges > 0 {
            let advice = "bring back any peer that is down, and wipe no replica while another is damaged";
            let what = format!("no peer supplies the damaged key ranges, {ranges} of them");
            note("repair_stalled", format!("cannot repair its tables: {what}; {advice}"));
        }
    }
    if !report.quarantined.is_empty() {
        let paths: Vec<_> = report.quarantined.iter().map(|copy| copy.path.to_string_lossy()).collect();
        let fate = if report.quarantined.iter().any(Quarantined::is_foreign) {
            "what ends in `.foreign` holds files that are not this node's, or commits that the shard lacks (its log says which), and stays until you delete it"
        } else if report.quarantined.iter().any(|copy| copy.is_kept) {
            "what ends in `.keep` may hold commits that the shard lacks, and stays until you delete it"
        } else {
            "it is deleted once the node has a verified copy from its peers"
        };
        note("quarantine", format!("has data in quarantine, in {}; {fate}", paths.join(" and ")));
    }
    warnings
}
