//! Waiting for a learner, first to copy and then to take over.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use skein_cluster::{ClusterStatus, LearnerState, NodeId, NodeReport, RemoteCluster, Turn};

use super::checks::{check_peers, learner_state};
use super::{Args, load, status_of};

const POLL: Duration = Duration::from_millis(200);

/// An unchanged state is printed again this often, with the size of the copy.
const REPORT: Duration = Duration::from_secs(10);

/// An old server that is down for longer than a restart takes is replaced as a dead one.
const OLD_SERVER_TIMEOUT: Duration = Duration::from_secs(10);

/// The command fails if the learner has been unreachable, or could neither copy nor be promoted, for this long.
const LEARNER_TIMEOUT: Duration = Duration::from_secs(60);

const CLOSING_TIMEOUT: Duration = Duration::from_secs(10);

/// Prints the successor's state, and measures for how long it has made no progress.
struct Progress {
    state: String,
    printed: Instant,
    worked: Instant,
}

impl Progress {
    fn new() -> Self {
        Self { state: String::new(), printed: Instant::now(), worked: Instant::now() }
    }

    fn report(&mut self, successor: &NodeReport, advice: &str) -> anyhow::Result<()> {
        let (id, state) = (&successor.id, successor.problem.clone().unwrap_or_default());
        if state != self.state || self.printed.elapsed() > REPORT {
            let size = successor.status.as_ref().map_or(0, |status| status.store_bytes);
            say!("  {id}: {state} (store: {})", ByteSize(size));
            (self.state, self.printed) = (state, Instant::now());
        }
        let is_waiting =
            |state| matches!(state, LearnerState::NoAnswer | LearnerState::BadDisk | LearnerState::CaughtUp);
        if successor.status.as_ref().is_some_and(|status| !status.learner.is_some_and(is_waiting)) {
            self.worked = Instant::now();
        }
        ensure!(self.worked.elapsed() < LEARNER_TIMEOUT, "{id}: {}; {advice}", self.state);
        sleep(POLL);
        Ok(())
    }
}

/// Returns when learner `id` may be promoted: it has caught up, or the old server has died and the shard can do without it.
pub fn copy(args: &Args, place: NodeId, id: &str) -> anyhow::Result<()> {
    let (mut progress, mut old_was_up) = (Progress::new(), Instant::now());
    loop {
        let status = status_of(&load(args, place)?, place, ClusterStatus::TIMEOUT)?;
        let (shard, old) = (&status.shards[usize::from(place.shard)], status.node(place));
        let learner = shard.learners.iter().find(|learner| learner.id == id);
        let learner = learner.with_context(|| format!("another command has promoted or cancelled {id}"))?;
        let is_fit = learner.role.is_some() && learner_state(learner) != Some(LearnerState::BadDisk);
        let is_caught_up = learner_state(learner) == Some(LearnerState::CaughtUp);
        // The folder no longer lists a server whose learner it has promoted, and that may still be the leader. The caller's
        // checks deal with that case.
        let may_hide_leader = !args.force && shard.nodes.iter().any(|node| learner_state(node).is_some());
        if is_caught_up && old.is_active() && (shard.is_serving() || may_hide_leader) {
            return Ok(());
        } else if old.is_active() {
            old_was_up = Instant::now();
        } else if old_was_up.elapsed() > OLD_SERVER_TIMEOUT && is_fit {
            if args.no_promote {
                bail!("{} is down, so {id} cannot copy from it", old.id);
            } else if !args.force {
                check_peers(&status, place)?;
            }
            say!("{} is down or recovering, so {id} will copy the rest from the other replicas.", old.id);
            return Ok(());
        }
        let cause = if shard.is_serving() { "" } else { "that must wait until the shard serves, so " };
        progress.report(
            learner,
            &format!("{cause}see `skein status`, and then run the command again, or add --cancel"),
        )?;
    }
}

/// The status, once the leader has had a moment to close the claim of a successor that has just caught up.
pub fn settled_status(cluster: &RemoteCluster, place: NodeId) -> anyhow::Result<ClusterStatus> {
    let began = Instant::now();
    loop {
        let status = status_of(cluster, place, super::TIMEOUT)?;
        let claimed = status.shards[usize::from(place.shard)].claimed();
        let is_closing = claimed.is_some_and(|(at, new)| {
            status.node(at).is_active() && cluster.config.node(at).generation >= new.generation
        });
        if !is_closing || began.elapsed() > CLOSING_TIMEOUT {
            return Ok(status);
        }
        sleep(POLL);
    }
}

/// Lets the old server, which its shard has just agreed to replace, answer its last requests. One that cannot is not waited for long.
pub fn wait_for_last_answers(cluster: &RemoteCluster, checked: &ClusterStatus, place: NodeId) {
    // One that has stalled or recovers is not active, but serves clients all the same.
    let has_clients = |old: &NodeReport| {
        let status = old.status.as_ref().filter(|_| old.id == checked.node(place).id);
        status.is_some_and(|it| !it.has_closed_clients)
    };
    let began = Instant::now();
    while has_clients(checked.node(place))
        && began.elapsed() < CLOSING_TIMEOUT
        && let Ok(status) = status_of(cluster, place, super::TIMEOUT)
        && has_clients(status.node(place))
    {
        cluster.tell_of_claims(status.node(place), &status.shards[usize::from(place.shard)].succession());
        sleep(POLL);
    }
}

/// Returns once no other command has the shard's turn.
pub fn wait_for_turn(turn: &Turn, place: NodeId) {
    if !turn.try_take() {
        say!("Waiting for another `skein replace` in shard {}, or for its turn to lapse.", place.shard);
        while !turn.try_take() {
            sleep(POLL);
        }
    }
}

/// Tells the successor at `place` that it has been promoted, and returns once it is an active replica.
pub fn take_over(cluster: &RemoteCluster, place: NodeId, turn: &Turn) -> anyhow::Result<()> {
    let mut progress = Progress::new();
    loop {
        if !turn.keep() {
            wait_for_turn(turn, place);
        }
        // This is repeated, because a learner that restarts forgets it. A failure shows in the status.
        cluster.notify_promotion(cluster.config.node(place)).ok();
        let status = status_of(cluster, place, ClusterStatus::TIMEOUT)?;
        let successor = status.node(place);
        if successor.is_active() {
            say!(
                "{} at {} has taken over. The old server exits, and can never rejoin.",
                successor.id,
                successor.client
            );
            return Ok(());
        }
        progress.report(
            successor,
            "it has been promoted, so start it with the new cluster.toml, or replace it in turn",
        )?;
    }
}
