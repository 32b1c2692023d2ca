//! The request of `skein lead`.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use skein_config::LeadPreference;

use crate::monitoring::Observer;

/// Succeeds once this preference or a later one is saved. The request names its node, since another may have the address by now.
pub(super) async fn serve(
    State(node): State<Arc<Observer>>,
    Path(id): Path<String>,
    Json(told): Json<LeadPreference>,
) -> Result<(), (StatusCode, String)> {
    let (membership, own) = (node.membership.clone(), &node.membership.own().id);
    if id != *own {
        return Err((StatusCode::CONFLICT, format!("this is {own}, not {id}")));
    }
    membership.preference.learn(told);
    let saved = tokio::task::spawn_blocking(move || membership.preference.save()).await;
    saved
        .unwrap_or_else(|error| Err(error.into()))
        .map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, error.to_string()))
}
