//! The requests of `skein restart` and `skein upgrade`.

use std::sync::Arc;

use axum::Router;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::routing::post;
use skein_data::Level;

use crate::monitoring::Observer;

type Failure = (StatusCode, String);

pub(super) fn routes() -> Router<Arc<Observer>> {
    Router::new().route("/level/{pass}/{level}", post(raise)).route("/restart/{started_ms}", post(restart))
}

#[derive(Clone, Copy, serde::Deserialize)]
#[serde(rename_all = "lowercase")]
enum Pass {
    Bind,
    Activate,
}

async fn raise(
    State(node): State<Arc<Observer>>,
    Path((pass, level)): Path<(Pass, Level)>,
) -> Result<(), Failure> {
    let own = node.membership.levels.get();
    let active = match pass {
        Pass::Bind if level <= own.newest => own.active,
        Pass::Activate if level <= own.bound => level,
        Pass::Bind => return Err((StatusCode::CONFLICT, format!("its program cannot read level {level}"))),
        Pass::Activate => return Err((StatusCode::CONFLICT, format!("it is not bound to level {level}"))),
    };
    let raised = node.connector.raise_levels(level, active).await;
    raised.map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, error.to_string()))
}

/// The request names the process, so that one which comes late or twice does not restart the next.
async fn restart(State(node): State<Arc<Observer>>, Path(started_ms): Path<u64>) {
    if started_ms == node.membership.started_ms {
        node.shutdown.restart_asked.notify_one();
    }
}
