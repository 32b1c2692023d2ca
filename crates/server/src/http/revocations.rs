//! The request by which `skein replace --cancel` shuts out its learner's key.

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use skein_protocol::NodeId;
use skein_trust::PeerIdentity;

use crate::monitoring::Observer;
use crate::net::{LinkTask, revocations};

pub(super) async fn serve(
    State(node): State<Arc<Observer>>,
    Path(identity): Path<PeerIdentity>,
) -> Result<(), (StatusCode, String)> {
    let Some(keys) = &node.keys else { return Ok(()) };
    if let Some((_, member)) =
        node.membership.current().nodes().find(|(place, it)| it.identity(*place) == identity)
    {
        return Err((StatusCode::CONFLICT, format!("{} is a member, and no learner", member.id)));
    }
    if keys.revoke(identity) {
        node.connector
            .links
            .post(LinkTask::Replaced(NodeId { shard: identity.shard, replica: identity.replica }));
    }
    let failed =
        |why: String| (StatusCode::INTERNAL_SERVER_ERROR, format!("cannot save the revocation: {why}"));
    let saved = tokio::task::spawn_blocking(move || revocations::save(&node.membership.dir, identity)).await;
    saved.map_err(|error| failed(error.to_string()))?.map_err(|error| failed(error.to_string()))
}
