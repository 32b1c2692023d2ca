//! The requests with which an operator starts a history of the shard.

use std::fmt;
use std::str::FromStr;

use axum::extract::{Path, RawQuery, State};
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use skein_protocol::{MAX_REPLICAS, Replicas};
use tokio::sync::oneshot;

use super::Shared;
use crate::mail::Mail;
use crate::node::enrollment::{self, NotEnrolled};

/// Names one history of a shard. It is written in hexadecimal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Origin(pub(crate) skein_protocol::Origin);

impl Origin {
    /// One that no history has.
    pub fn random() -> Self {
        Self(fastrand::u64(..))
    }
}

impl fmt::Display for Origin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for Origin {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        u64::from_str_radix(text, 16).map(Self).map_err(|_| format!("`{text}` is not an origin"))
    }
}

impl TryFrom<String> for Origin {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Origin> for String {
    fn from(origin: Origin) -> Self {
        origin.to_string()
    }
}

/// The first phase of a new cluster's bootstrap.
pub(super) async fn enroll(State(node): Shared) -> Result<(), (StatusCode, String)> {
    enrollment::enroll(&node).await.map_err(|why| match why {
        NotEnrolled::Initialized(id) => {
            tracing::warn!("refused a bootstrap, because {id} has been initialized already");
            (StatusCode::CONFLICT, format!("this cluster is not new, for {id} has been initialized already"))
        }
        NotEnrolled::Unknown(why) => (StatusCode::SERVICE_UNAVAILABLE, why),
    })
}

/// The second phase: as [`reinitialize`], but only for a node that has been through the first.
pub(super) async fn initialize(
    node: Shared,
    origin: Path<Origin>,
) -> Result<String, (StatusCode, &'static str)> {
    if !node.enrollment.is_enrolled() {
        return Err((
            StatusCode::CONFLICT,
            "its data folder was not enrolled in a new cluster, and may stand for lost data",
        ));
    }
    reinitialize(node, origin).await
}

/// Gives an empty disk this origin, whatever it may once have held, and answers with the origin that the disk now has.
pub(super) async fn reinitialize(
    State(node): Shared,
    Path(origin): Path<Origin>,
) -> Result<String, (StatusCode, &'static str)> {
    let (reply, replied) = oneshot::channel();
    node.mailbox.post(Mail::Initialize(origin.0, reply));
    let busy = (
        StatusCode::SERVICE_UNAVAILABLE,
        "it is copying data of this shard from a peer; try again if that fails",
    );
    let origin = Origin(replied.await.ok().flatten().ok_or(busy)?);
    tracing::info!(%origin, "an operator has initialized this shard");
    Ok(origin.to_string())
}

/// The query `without=02` leaves out the first and the third replica.
pub(super) async fn unsafe_recover(
    State(node): Shared,
    Path(origin): Path<Origin>,
    RawQuery(query): RawQuery,
) -> StatusCode {
    let number = |digit: char| digit.to_digit(MAX_REPLICAS as u32).map(|replica| replica as u8);
    let left_out = query.and_then(|query| query.strip_prefix("without=")?.chars().map(number).collect());
    let Some::<Replicas>(left_out) = left_out else { return StatusCode::BAD_REQUEST };
    node.mailbox.post(Mail::UnsafeRecover(origin.0, left_out));
    tracing::warn!(%origin, ?left_out, "an operator has started an unsafe recovery of this shard, which may lose commits");
    StatusCode::OK
}
