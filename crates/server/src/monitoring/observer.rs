//! What monitoring and the HTTP port can see of a node. Only tasks on the main thread hold it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use skein_config::Origin;
use skein_data::{ShardId, SlotMap};
use skein_disk::DiskState;
use skein_monitoring::warnings::Warning;
use skein_protocol::{Mark, NodeId, Stall, Waiting};
use skein_storage::{Census, Quarantined};
use skein_trust::Keys;
use tokio::time::timeout;

use crate::frontend::Frontends;
use crate::membership::Membership;
use crate::net::connector::{Connector, Purpose};
use crate::replica_handle::Mail;
use crate::shutdown::Shutdown;
use crate::stats::Stats;
use crate::worker::Mailbox;
use skein_monitoring::{Follower, NodeStatus, Recent, ShardList, StoreStatus};

pub(crate) struct Observer {
    pub membership: Arc<Membership>,
    pub connector: Arc<Connector>,
    pub event_loop: Mailbox<Mail>,
    pub frontends: Arc<Frontends>,
    pub stats: Arc<Stats>,
    pub disk: Arc<DiskState>,
    /// It is set once the store has been opened.
    pub store: std::sync::OnceLock<skein_storage::Reader>,
    pub shutdown: Shutdown,
    /// `None` unless it is locked.
    pub keys: Option<Arc<Keys>>,
    pub report: Mutex<MonitorReport>,
    pub readers: Arc<super::readers::Readers>,
}

/// The result of the monitor's last check.
#[derive(Clone, Debug, Default)]
pub(crate) struct MonitorReport {
    pub recent: Recent,
    pub user_rates: skein_monitoring::UserRates,
    pub followers: Vec<Follower>,
    pub former_successors: Vec<skein_config::NodeConfig>,
    pub has_leader: bool,
    /// The event loop has not answered for a whole round. The fields that come from it are then stale.
    pub stalled: bool,
    /// The stall has lasted for a second, so it is not just a long turn.
    pub stays_stalled: bool,
    pub stuck_count: u64,
    pub oldest_stuck_us: u64,
    pub store_bytes: u64,
    pub databases: skein_data::Databases,
    pub disk_free_bytes: u64,
    pub quarantined: Vec<Quarantined>,
    pub damaged_tables: u64,
    pub warnings: Vec<Warning>,
}

impl Observer {
    /// A peer that takes longer over a handshake counts as unreached.
    pub const LINK_TIMEOUT: Duration = Duration::from_millis(400);

    /// The latest [doubt](skein_protocol::Status::doubted_clock) of this process or an earlier one. `None` until the replica has recovered.
    pub fn review_doubt(&self) -> Option<u64> {
        let stats = self.stats.loop_stats.lock();
        let status = stats.status.as_ref()?;
        Some(self.readers.note_doubt(status.doubted_clock))
            .filter(|_| status.role != skein_protocol::Role::Recovering)
    }

    /// The node's current status, and then which peers it cannot connect to.
    pub async fn status_with_links(&self) -> NodeStatus {
        let (status, me) = (self.status(), self.membership.me);
        let replicas = (0..self.membership.config.replicas() as u8).map(|replica| NodeId { replica, ..me });
        let tries = replicas.filter(|&peer| peer != me).map(|peer| async move {
            (!self.reaches(peer).await).then(|| self.membership.config_of(peer).id)
        });
        NodeStatus {
            unreached: join_all(Vec::from_iter(tries)).await.into_iter().flatten().collect(),
            ..status
        }
    }

    async fn reaches(&self, other: NodeId) -> bool {
        self.membership.contains(other)
            && !self.connector.is_cut_from(other)
            && matches!(
                timeout(Self::LINK_TIMEOUT, self.connector.open(other, Purpose::Ping)).await,
                Ok(Ok(_))
            )
    }

    /// To how many servers of another shard it can connect.
    pub async fn count_reached(&self, shard: ShardId) -> usize {
        let replicas = 0..self.membership.config.replicas() as u8;
        let tries = Vec::from_iter(replicas.map(|replica| self.reaches(NodeId { shard, replica })));
        join_all(tries).await.into_iter().filter(|&is_reached| is_reached).count()
    }

    /// The node's current status, with all moves that are in its log.
    pub async fn status_with_moves(&self) -> NodeStatus {
        let (reply, unapplied) = tokio::sync::oneshot::channel();
        self.event_loop.post(Mail::UnappliedMoves(reply));
        let (unapplied, mut status) = (unapplied.await.unwrap_or_default(), self.status());
        status.moved_slots.extend(unapplied);
        status
    }

    /// `None` until the store has been opened.
    pub fn store_status(&self) -> Option<StoreStatus> {
        let census = self.store.get()?.census();
        let Census { keys, runs, unfiltered_runs, memory_bytes, read_calls, .. } = census;
        let Census { index_bytes_on_disk, filter_bytes_on_disk, .. } = census;
        Some(StoreStatus {
            keys,
            runs,
            unfiltered_runs,
            index_bytes_on_disk,
            filter_bytes_on_disk,
            memory_bytes,
            read_calls,
        })
    }

    /// The node's current status.
    pub fn status(&self) -> NodeStatus {
        let report = self.report.lock().clone();
        let status = NodeStatus {
            store_bytes: report.store_bytes,
            store: self.store_status(),
            databases: report.databases.iter().map(|it| it.number()).collect(),
            disk_free_bytes: report.disk_free_bytes,
            quarantined: report.quarantined.iter().map(|copy| copy.path.display().to_string()).collect(),
            damaged_tables: report.damaged_tables,
            repaired_tables: self.disk.repair.repaired_tables.load(Relaxed),
            recent: report.recent,
            user_rates: report.user_rates,
            slowest: self.stats.traces.lock().slowest(crate::clock::unix_us() / 1_000).cloned(),
            followers: report.followers,
            former_successors: report.former_successors,
            warnings: report.warnings,
            failed_shards: self.frontends.watch_failed().borrow().clone(),
            cluster: self.membership.config.cluster,
            id: self.membership.own().id.clone(),
            shard: self.membership.me.shard,
            version: crate::release::release().version.clone(),
            levels: self.membership.levels.get(),
            lead: self.membership.preference.get(),
            started_ms: self.membership.started_ms,
            settings: self.membership.settings.clone(),
            users: self.keys.as_ref().map(|keys| keys.users_digest()),
            save_us: self.disk.save_us.load(Relaxed),
            ..machine(&self.stats)
        };
        let loop_stats = self.stats.loop_stats.lock();
        let Some(replica) = &loop_stats.status else { return status };
        let confirmable = replica.waiting.iter().flat_map(Waiting::confirmable);
        NodeStatus {
            role: replica.role,
            moved_slots: loop_stats.slots.as_ref().map(SlotMap::moved).unwrap_or_default(),
            shards: loop_stats.slots.as_ref().map(ShardList::of).unwrap_or_default(),
            has_closed_clients: self.stats.has_closed_clients.load(Relaxed),
            remembered_transactions: replica.remembered_transactions as u64,
            moving: loop_stats.shard_state.moving,
            restore: loop_stats.shard_state.restore,
            succession: loop_stats.shard_state.succession.clone(),
            leftovers: loop_stats.shard_state.leftovers.clone(),
            waiting: replica.waiting.as_ref().map(|waiting| self.membership.explain(waiting)),
            learner: if let Some(Waiting::Learner(state)) = replica.waiting { Some(state) } else { None },
            is_stopping: replica.is_draining || self.shutdown.is_draining(),
            has_successor: replica.has_successor,
            stall: replica.stall.map(|stall| stall.to_string()),
            ballot: replica.ballot.number(),
            origin: replica.origin.map(Origin),
            former_origin: replica.former_origin.map(Origin),
            complete: replica.complete,
            confirmable: confirmable.map(|&node| self.membership.config_of(node).id).collect(),
            cannot_save: replica.stall == Some(Stall::Log),
            rollback_tolerance: replica.rollback_tolerance,
            disk_loss: replica.disk_loss,
            regressions: replica.regressions.clone(),
            log_ballot: replica.log_ballot.number(),
            log_index: replica.log_index,
            clock_skew_us: replica.clock_skew_us,
            applied_index: replica.applied_index,
            open_transactions: replica.open_transactions as u64,
            elections: loop_stats.marks[Mark::Campaigned as usize].1,
            handovers: [Mark::ReturnedLead, Mark::Starved, Mark::LeaderClockSkewed]
                .map(|mark| loop_stats.marks[mark as usize].1)
                .iter()
                .sum(),
            ..status
        }
    }
}

/// A status with only what the operating system knows.
fn machine(stats: &Stats) -> NodeStatus {
    let cpu = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    let (rss_bytes, memory_bytes) = stats.memory.read();
    NodeStatus {
        cpu_us: cpu.tv_sec as u64 * 1_000_000 + cpu.tv_nsec as u64 / 1_000,
        rss_bytes,
        cores: std::thread::available_parallelism().map_or(0, |cores| cores.get() as u64),
        memory_bytes,
        ..NodeStatus::default()
    }
}
