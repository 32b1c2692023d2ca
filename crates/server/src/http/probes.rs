//! The checks for load balancers and service managers. None needs a password.
//!
//! Readiness depends only on the node, its network and its own shard. So a shard that is down takes only its own nodes out of a load
//! balancer, and the others keep serving the rest of the keys.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::extract::{Request, State};
use axum::http::{StatusCode, Uri};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use skein_protocol::Status;

use crate::monitoring::Observer;
use crate::stats::STILL_OPENING;

/// 200 while the node is ready for clients.
pub(super) const READINESS: &str = "/health";
/// 200 while the process runs, even if it is still loading its data.
pub(super) const LIVENESS: &str = "/live";
/// 200 if its shard would serve without it.
pub(super) const SAFE_TO_STOP: &str = "/safe-to-stop";

pub(super) fn is_probe(request: &Request) -> bool {
    request.method().is_safe() && [READINESS, LIVENESS, SAFE_TO_STOP].contains(&request.uri().path())
}

/// This query asks for 404 in place of 503, unless the node hangs and cannot disconnect its clients by itself. HAProxy then
/// sends the node no new connections, but does not take it for dead, and so does not hang up on writes that are in flight.
const DRAIN_QUERY: &str = "drain";

pub(super) async fn readiness(State(node): State<Arc<Observer>>, uri: Uri) -> (StatusCode, String) {
    let is_stalled = node.report.lock().stays_stalled;
    let problem = match &node.stats.loop_stats.lock().status {
        _ if node.shutdown.is_draining() => "stopping".to_owned(),
        _ if is_stalled => "its event loop is stalled".to_owned(),
        None => "starting".to_owned(),
        Some(Status { is_draining: true, .. }) => "it is being replaced".to_owned(),
        Some(Status { stall: Some(stall), .. }) => stall.to_string(),
        Some(Status { waiting: Some(waiting), .. }) => node.membership.explain(waiting),
        Some(Status { is_cut_off: true, .. }) => {
            "it has no leader: it is cut off, or its shard is down".to_owned()
        }
        Some(_) => match *node.stats.isolated_from.lock() {
            Some(shard) => format!("it cannot reach shard {shard}"),
            None => return (StatusCode::OK, "ok\n".to_owned()),
        },
    };
    let may_drain = uri.query() == Some(DRAIN_QUERY) && !is_stalled;
    (if may_drain { StatusCode::NOT_FOUND } else { StatusCode::SERVICE_UNAVAILABLE }, problem + "\n")
}

/// Holds back all other requests until the replica runs, because they describe it or act on it.
pub(super) async fn wait_for_replica(
    State(node): State<Arc<Observer>>,
    request: Request,
    next: Next,
) -> Response {
    while !is_probe(&request) && node.stats.loop_stats.lock().status.is_none() {
        if request.uri().path() == "/status" && node.stats.opens_slowly.load(Relaxed) {
            return (StatusCode::SERVICE_UNAVAILABLE, format!("it {STILL_OPENING}\n")).into_response();
        }
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
    next.run(request).await
}
