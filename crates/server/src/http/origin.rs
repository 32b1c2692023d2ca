//! The requests with which an operator gets a shard to serve: bootstrap, confirming its disks, and unsafe recovery.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, RawQuery, State};
use axum::http::StatusCode;
use skein_protocol::{MAX_REPLICAS, Replicas};
use tokio::sync::oneshot;

use super::enroll::{self, NotEnrolled};
use crate::monitoring::Observer;
use crate::replica_handle::Mail;
use skein_monitoring::Origin;

const CONFIRM_TIMEOUT: Duration = Duration::from_secs(1);

/// The first phase of a new cluster's bootstrap. The query is the origin with which this attempt will begin the second.
pub(super) async fn enroll(
    State(node): State<Arc<Observer>>,
    RawQuery(query): RawQuery,
) -> Result<(), (StatusCode, String)> {
    let origin =
        query.map(|query| query.parse()).transpose().map_err(|why| (StatusCode::BAD_REQUEST, why))?;
    enroll::enroll(&node, origin).await.map_err(|why| match why {
        NotEnrolled::Initialized(id) => {
            tracing::warn!("refused a bootstrap, because {id} has been initialized already");
            (
                StatusCode::CONFLICT,
                format!("this cluster is not new, because {id} has been initialized already"),
            )
        }
        NotEnrolled::Unknown(why) => (StatusCode::SERVICE_UNAVAILABLE, why),
    })
}

/// The second phase: as [`reinitialize`], but only for a node that has been through the first.
/// The query is the origin with which that attempt began, if it is not the one to be given.
pub(super) async fn initialize(
    node: State<Arc<Observer>>,
    origin: Path<Origin>,
    RawQuery(query): RawQuery,
) -> Result<String, (StatusCode, &'static str)> {
    // An attempt that comes too late learns the origin of the one that has begun, and finishes that.
    let status = node.status();
    let origin = status.origin.filter(|_| status.complete && query.is_none()).map_or(origin, Path);
    let attempt = query.map_or(Ok(origin.0), |query| query.parse()).or(Err((StatusCode::BAD_REQUEST, "")))?;
    if !node.enrollment.is_enrolled() {
        return Err((
            StatusCode::CONFLICT,
            "its data folder was not enrolled in a new cluster, and may be in place of lost data",
        ));
    } else if !node.enrollment.is_for(attempt) {
        // The command then looks at all nodes again.
        return Err((StatusCode::SERVICE_UNAVAILABLE, "its data folder was enrolled by another bootstrap"));
    }
    reinitialize(node, origin).await
}

/// Gives an empty disk this origin, whatever it may once have held, and answers with the origin that the disk has then saved.
pub(super) async fn reinitialize(
    State(node): State<Arc<Observer>>,
    Path(origin): Path<Origin>,
) -> Result<String, (StatusCode, &'static str)> {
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
) -> Result<(), (StatusCode, &'static str)> {
    let query = query.unwrap_or_default();
    let (without, log_index) = query.split_once("&log=").unwrap_or((&query, "0"));
    let (left_out, log_index) =
        parse_left_out(without).zip(log_index.parse().ok()).ok_or((StatusCode::BAD_REQUEST, ""))?;
    if node.status().log_index < log_index {
        let why = "its log is shorter than a moment ago (is its volume not mounted?), so nothing was done";
        return Err((StatusCode::CONFLICT, why));
    }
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
