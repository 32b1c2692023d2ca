//! Finding a shard's leader by asking its replicas.
//!
//! One search serves every request of a route, and each replica has at most one question outstanding, so a
//! failover costs a few dozen tiny messages however many requests are waiting. The replicas are asked
//! independently: a paused one holds up nothing.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::Connection;
use crate::dialer::{Dialer, NodeStatus};

/// The leader named by the map is asked alone for this long, to spare the followers a connection.
const HEAD_START: Duration = Duration::from_millis(100);
/// After this long with no leader in sight any replica will do: it may reach a leader that we cannot.
const ANY_REPLICA_AFTER: Duration = Duration::from_millis(400);
/// After this long without an answer a replica is asked on a fresh connection.
pub(crate) const ASK_TIMEOUT: Duration = Duration::from_secs(2);
/// A new leader is found half of this late, on average.
const SHORTEST_PAUSE: Duration = Duration::from_millis(3);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

/// What a search is for.
#[derive(Clone, Debug)]
pub(crate) enum Goal {
    /// The route's first link.
    First,
    /// A link in place of one that was lost, to a leader of at least this ballot if there is one.
    Reconnect { ballot: u64 },
    /// A leader of at least this ballot, other than the replica that the route is still linked to.
    NewerLeader { linked: String, ballot: u64 },
}

impl Goal {
    fn is_met_by(&self, status: &NodeStatus, searched_for: Duration) -> bool {
        let is_acceptable = searched_for >= ANY_REPLICA_AFTER && !status.recovering;
        match *self {
            Self::First => status.leads || is_acceptable,
            Self::Reconnect { ballot } => status.leads && status.ballot >= ballot || is_acceptable,
            Self::NewerLeader { ballot, .. } => status.leads && status.ballot >= ballot,
        }
    }
}

/// The replica to use from now on, with the connection on which it answered.
#[derive(Debug)]
pub(crate) struct Found {
    pub status: NodeStatus,
    pub connection: Connection,
}

/// Lists of further nodes that a search should ask.
type Tips = (mpsc::Sender<Arc<[String]>>, mpsc::Receiver<Arc<[String]>>);

/// Asks until `goal` is met. Dropping the future ends the search and closes its connections.
pub(crate) async fn search(
    replicas: Arc<[String]>,
    dialer: Dialer,
    goal: Goal,
    (tip, mut tips): Tips,
) -> Found {
    if matches!(goal, Goal::First)
        && let Ok(Some((connection, status))) = timeout(HEAD_START, dialer.ask(&replicas[0], None)).await
        && status.leads
    {
        return Found { status, connection };
    }
    let mut asked = match &goal {
        Goal::NewerLeader { linked, .. } => vec![linked.clone()],
        _ => Vec::new(),
    };
    let (mut probes, mut listed) = (JoinSet::new(), replicas);
    loop {
        for address in listed.iter() {
            if !asked.contains(address) {
                asked.push(address.clone());
                probes.spawn(probe(address.clone(), dialer.clone(), goal.clone(), tip.clone()));
            }
        }
        // No result may ever arrive, if the shard has no other replica or the runtime is shutting down.
        listed = tokio::select! {
            Some(Ok(found)) = probes.join_next() => return found,
            Some(listed) = tips.recv() => listed,
        };
    }
}

/// Polls one replica, and reports the replicas that it knows of to `tip`.
async fn probe(address: String, dialer: Dialer, goal: Goal, tip: mpsc::Sender<Arc<[String]>>) -> Found {
    let began = Instant::now();
    let mut kept = None;
    loop {
        if let Ok(Some((connection, status))) = timeout(ASK_TIMEOUT, dialer.ask(&address, kept.take())).await
        {
            if goal.is_met_by(&status, began.elapsed()) {
                return Found { status, connection };
            }
            // If the channel is full, the list is sent again after the next answer.
            status.replicas.into_iter().for_each(|replicas| _ = tip.try_send(replicas));
            kept = Some(connection);
        }
        // The pause is at most a sixteenth of the outage so far, so polling slows down during a long one.
        sleep((began.elapsed() / 16).clamp(SHORTEST_PAUSE, LONGEST_PAUSE)).await;
    }
}
