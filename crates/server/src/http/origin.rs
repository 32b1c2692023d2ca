//! The requests with which an operator gets a shard to serve: reinitializing it, confirming its disks, and unsafe recovery.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::{Path, RawQuery, State};
use axum::http::StatusCode;
use skein_config::Origin;
use skein_data::{MapChanges, SLOTS, SlotRange};
use skein_protocol::{Command, MAX_REPLICAS, Replicas};
use tokio::sync::oneshot;

use crate::monitoring::Observer;
use crate::moves_note;
use crate::replica_handle::Mail;

const CONFIRM_TIMEOUT: Duration = Duration::from_secs(1);

/// Saves the moves in the body of a forced start, and tells the replica of them.
async fn require_moves(node: &Observer, body: &[u8]) -> Result<(), (StatusCode, &'static str)> {
    if body.is_empty() {
        return Ok(());
    }
    let is_valid = |range: &SlotRange| range.first <= range.last && range.last < SLOTS;
    let moves = serde_json::from_slice(body).ok().filter(|map: &MapChanges| map.moved.iter().all(is_valid));
    let moves = moves.ok_or((StatusCode::BAD_REQUEST, "the body must list shards and ranges of slots"))?;
    let dir = node.membership.dir.clone();
    let Ok(Ok(moves)) =
        tokio::task::spawn_blocking(move || moves_note::write(&dir, &moves).map(|()| moves)).await
    else {
        return Err((
            StatusCode::SERVICE_UNAVAILABLE,
            "it cannot save which slots have moved (is its disk full?)",
        ));
    };
    node.event_loop.post(Mail::Command(Command::RequireMoves(moves)));
    Ok(())
}

/// Gives an empty disk this origin, whatever it may once have held, and answers with the origin that the disk has then saved.
pub(super) async fn reinitialize(
    State(node): State<Arc<Observer>>,
    Path(origin): Path<Origin>,
    moves: Bytes,
) -> Result<String, (StatusCode, &'static str)> {
    require_moves(&node, &moves).await?;
    let (reply, replied) = oneshot::channel();
    node.event_loop.post(Mail::Initialize(origin.0, reply));
    let busy = (
        StatusCode::SERVICE_UNAVAILABLE,
        "it is copying data of this shard from a peer; try again if that fails",
    );
    let origin = Origin(replied.await.ok().flatten().ok_or(busy)?);
    tracing::info!(%origin, "an operator has initialized this shard");
    Ok(origin.to_string())
}

/// The query `without=02` leaves out the first and the third replica. With `&log=17` the node refuses unless its log reaches that index.
pub(super) async fn unsafe_recover(
    State(node): State<Arc<Observer>>,
    Path(origin): Path<Origin>,
    RawQuery(query): RawQuery,
    moves: Bytes,
) -> Result<(), (StatusCode, &'static str)> {
    let query = query.unwrap_or_default();
    let (without, log_index) = query.split_once("&log=").unwrap_or((&query, "0"));
    let (left_out, log_index) =
        parse_left_out(without).zip(log_index.parse().ok()).ok_or((StatusCode::BAD_REQUEST, ""))?;
    if node.status().log_index < log_index {
        let why = "its log is shorter than a moment ago (is its volume not mounted?), so nothing was done";
        return Err((StatusCode::CONFLICT, why));
    }
    require_moves(&node, &moves).await?;
    node.event_loop.post(Mail::UnsafeRecover(origin.0, left_out));
    tracing::warn!(%origin, ?left_out, "an operator has started an unsafe recovery of this shard, which may lose commits");
    Ok(())
}

/// Answers with nothing if the replica has taken the statement, and otherwise with the reason.
pub(super) async fn confirm_not_restored(State(node): State<Arc<Observer>>) -> &'static str {
    let (reply, replied) = oneshot::channel();
    node.event_loop.post(Mail::ConfirmNotRestored(reply));
    match tokio::time::timeout(CONFIRM_TIMEOUT, replied).await {
        Ok(Ok(true)) => {
            tracing::warn!(
                "an operator has confirmed that its disk is no copy, and that no copy of it has run"
            );
            ""
        }
        Ok(Ok(false)) => "is not in touch with a majority of its shard's intact disks",
        Ok(Err(_)) | Err(_) => "is stalled",
    }
}

fn parse_left_out(query: &str) -> Option<Replicas> {
    let number = |digit: char| digit.to_digit(MAX_REPLICAS as u32).map(|replica| replica as u8);
    query.strip_prefix("without=")?.chars().map(number).collect()
}
