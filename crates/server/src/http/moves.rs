//! The requests with which an operator measures slots, has a leader give them to another shard, or changes the list of shards.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use skein_config::Config;
use skein_data::RosterChange;
use skein_monitoring::SlotLoad;
use skein_protocol::{MoveError, MoveOrder, MoveReport};
use tokio::sync::oneshot;

use crate::monitoring::Observer;
use crate::replica_handle::Mail;

/// Answers once some of the slots have moved, or none will. The move goes on if the caller hangs up.
pub(super) async fn serve(
    State(node): State<Arc<Observer>>,
    Path(order): Path<MoveOrder>,
) -> Result<Json<MoveReport>, (StatusCode, String)> {
    let (reply, replied) = oneshot::channel();
    node.event_loop.post(Mail::Move(order, reply));
    replied.await.unwrap_or(Err(MoveError::NotLeader)).map(Json).map_err(explain)
}

/// Answers once the change has been proposed. The nodes' status shows whether it has committed.
pub(super) async fn resize(
    State(node): State<Arc<Observer>>,
    Json(change): Json<RosterChange>,
) -> Result<(), (StatusCode, String)> {
    let map = node.stats.loop_stats.lock().slots.clone();
    let roster = map.and_then(|map| map.roster_after(&change)).ok_or(explain(MoveError::OtherRoster))?;
    // Every node will run with this config, and a shard's entry cannot be taken back.
    let mut config = Config::clone(&node.membership.current());
    let is_valid = config.follow(&roster).and_then(|()| config.validate());
    is_valid.map_err(|error| (StatusCode::CONFLICT, error.to_string()))?;
    let (reply, replied) = oneshot::channel();
    node.event_loop.post(Mail::Resize(change, reply));
    replied.await.unwrap_or(Err(MoveError::NotLeader)).map_err(explain)
}

/// What this node's clients have asked of each slot lately.
pub(super) async fn loads(State(node): State<Arc<Observer>>) -> Json<Vec<SlotLoad>> {
    Json(node.stats.key_samples.by_slot(crate::clock::monotonic_us()))
}

/// The size of each slot in this node's store. That takes thousands of reads, so only an admin may ask.
pub(super) async fn sizes(State(node): State<Arc<Observer>>) -> Result<Json<Vec<u64>>, (StatusCode, String)> {
    let store = node.store.get().cloned().ok_or(explain(MoveError::NotLeader))?;
    let sizes =
        tokio::task::spawn_blocking(move || store.bytes_by_slot().map_err(|error| error.to_string())).await;
    sizes
        .unwrap_or_else(|error| Err(error.to_string()))
        .map(Json)
        .map_err(|why| (StatusCode::SERVICE_UNAVAILABLE, why))
}

fn explain(error: MoveError) -> (StatusCode, String) {
    (
        if error.is_passing() { StatusCode::SERVICE_UNAVAILABLE } else { StatusCode::CONFLICT },
        error.to_string(),
    )
}
