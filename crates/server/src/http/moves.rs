//! The request with which an operator has a leader give slots to another shard.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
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
    replied.await.unwrap_or(Err(MoveError::NotLeader)).map(Json).map_err(|error| {
        (
            if error.is_passing() { StatusCode::SERVICE_UNAVAILABLE } else { StatusCode::CONFLICT },
            error.to_string(),
        )
    })
}
