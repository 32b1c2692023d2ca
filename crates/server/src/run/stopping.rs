//! Graceful shutdown.
//!
//! A leader first transfers its leadership, and keeps serving as a follower. Then the node closes each client
//! connection when it is idle. After a grace period it stops reading from the others, and closes them once they have
//! their replies. So every request that was read is answered, unless a shard is down.
//!
//! Every planned end closes its clients in this way: a signal, a restart, a replacement, and the removal of the node's shard. A node
//! that its peers have shut out, or that cannot trust its data, has no answers to give, and ends at once.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use futures_util::FutureExt;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

use super::ports::ClientPorts;
use crate::error::Error;
use crate::frontend::Closing;
use crate::monitoring::Observer;
use crate::replica_handle::Mail;

/// How long a leader keeps running after it starts the transfer, in addition to four round trips. It must vote for the
/// transferee, and Skein's own client needs half of this time to notice the new leader.
const HANDOVER: Duration = Duration::from_millis(100);

/// For how long a node of a leaving shard still takes clients, so that load balancers and clients can turn to others first.
const NOTICE: Duration = Duration::from_secs(2);

const DEPOSIT: Duration = Duration::from_secs(2);
const GRACE: Duration = Duration::from_secs(1);
const LAST_ANSWERS: Duration = Duration::from_secs(2);

/// A successor takes over after `drain_us`, and most of that is left for the last answers.
const GRACE_IF_REPLACED: Duration = Duration::from_millis(500);

/// Waits for a signal or a request to restart, and then ends the node. `accepting` is the task that accepts clients.
pub(super) async fn on_signal(node: Arc<Observer>, mut signals: [Signal; 2], mut accepting: JoinHandle<()>) {
    let leaving = async {
        tokio::select! {
            () = node.shutdown.shard_leaves.notified() => {}
            never = give_way_to_successors(&node, &mut accepting) => match never {},
        }
        tracing::info!("its shard is leaving the cluster, so it closes its client ports");
        node.shutdown.begin_draining();
        sleep(NOTICE).await;
        close_clients(&node, &accepting, GRACE).await;
        node.stats.has_closed_clients.store(true, Relaxed);
        std::future::pending().await
    };
    let result = tokio::select! {
        () = leaving => Ok(()),
        () = signalled(&mut signals) => Ok(()),
        () = node.shutdown.restart_asked.notified() => Err(Error::RestartAsked),
    };
    wind_down(&node, accepting).await;
    // A signal that has come meanwhile wins over a restart.
    let result = if signalled(&mut signals).now_or_never().is_some() { Ok(()) } else { result };
    if result.is_ok() && timeout(DEPOSIT, deposit_seal(&node)).await.is_err() {
        tracing::warn!("no peer has said that it keeps the seal, so the next start may need an operator");
    }
    node.shutdown.end(result);
}

/// Closes the clients whenever a successor is about to take over, and takes clients again if that does not happen.
async fn give_way_to_successors(node: &Arc<Observer>, accepting: &mut JoinHandle<()>) -> Infallible {
    loop {
        node.shutdown.wait_until_giving_way_is(true).await;
        tracing::info!("a successor is about to take over, so it closes its client ports");
        sleep(handover_time(node)).await;
        close_clients(node, accepting, GRACE_IF_REPLACED).await;
        node.stats.has_closed_clients.store(true, Relaxed);
        _ = (&mut *accepting).await;
        let ports = loop {
            let ports = ClientPorts::bind(node.membership.own(), true);
            node.shutdown.wait_until_giving_way_is(false).await;
            match ports {
                Ok(ports) => break ports,
                Err(error) => tracing::warn!("{error}"),
            }
            sleep(Duration::from_secs(1)).await;
        };
        tracing::info!("no successor is coming, so it takes clients again");
        node.stats.has_closed_clients.store(false, Relaxed);
        node.frontends.stop_closing();
        *accepting = tokio::spawn(ports.serve(node.clone()));
    }
}

/// The machine may be about to reboot, which would erase the seal.
async fn deposit_seal(node: &Observer) {
    loop {
        let (reply, progress) = oneshot::channel();
        node.event_loop.post(Mail::DepositSeal(reply));
        match progress.await {
            Ok(Poll::Pending) => sleep(Duration::from_millis(2)).await,
            Ok(Poll::Ready(Some(keeper))) => {
                return tracing::info!(keeper = %node.membership.config_of(keeper).id, "left its seal with a peer");
            }
            Ok(Poll::Ready(None)) | Err(_) => return,
        }
    }
}

pub(super) async fn signalled([terminate, interrupt]: &mut [Signal; 2]) {
    tokio::select! {
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
    }
}

/// Returns the signals that stop a node.
pub(super) fn catch_signals() -> std::io::Result<[Signal; 2]> {
    ignore_other_signals()?;
    Ok([signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?])
}

/// Log rotators send these, and by default each would kill the process without a word.
fn ignore_other_signals() -> std::io::Result<()> {
    for (kind, name) in [(SignalKind::user_defined1(), "SIGUSR1"), (SignalKind::user_defined2(), "SIGUSR2")] {
        let mut arrivals = signal(kind)?;
        tokio::spawn(async move {
            while arrivals.recv().await.is_some() {
                tracing::warn!(
                    "ignored {name}; restart the node to change its config, or send SIGTERM to stop it"
                );
            }
        });
    }
    Ok(())
}

/// Returns when the process may end.
async fn wind_down(node: &Observer, accepting: JoinHandle<()>) {
    tracing::info!("stopping");
    node.shutdown.begin_draining();
    let handover = handover_time(node);
    node.event_loop.post(Mail::Command(skein_protocol::Command::Leave));
    sleep(handover).await;
    close_clients(node, &accepting, GRACE).await;
}

/// For how long the node still accepts clients, because they may not have learned of the new leader before.
fn handover_time(node: &Observer) -> Duration {
    match node.stats.leads.load(Relaxed) && node.membership.config.replicas() > 1 {
        true => HANDOVER + Duration::from_micros(4 * node.stats.round_trip_us()),
        false => Duration::ZERO,
    }
}

async fn close_clients(node: &Observer, accepting: &JoinHandle<()>, grace: Duration) {
    accepting.abort();
    let connections = || node.frontends.connections();
    for (closing, timeout) in [(Closing::WhenIdle, grace), (Closing::WhenAnswered, LAST_ANSWERS)] {
        node.frontends.close(closing);
        let deadline = Instant::now() + timeout;
        while connections() > 0 && Instant::now() < deadline {
            sleep(Duration::from_millis(5)).await;
        }
    }
    if connections() > 0 {
        tracing::warn!(
            clients = connections(),
            "stopped without answering; they must resend, with their tokens"
        );
    }
}
