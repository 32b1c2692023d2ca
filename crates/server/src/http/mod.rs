//! The port for operators and their tools.

mod auth;
mod dashboard;
mod enroll;
mod metrics;
mod origin;

use std::sync::Arc;

use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Extension, Json};
use skein_protocol::Status;
use skein_trust::Keys;
use tokio::net::TcpListener;

use crate::clock;
use crate::monitoring::overview::Overview;
use crate::monitoring::{Observer, stuck};
use crate::net::connector::Partition;

pub(crate) async fn serve(node: Arc<Observer>, keys: Option<Arc<Keys>>, listener: TcpListener) {
    let router = dashboard::routes()
        .route("/status", get(async |State(node): State<Arc<Observer>>| Json(node.status())))
        .route("/config", get(async |State(node): State<Arc<Observer>>| Json(node.membership.current())))
        .route("/health", get(health))
        .route("/metrics", get(metrics::serve))
        .route("/stuck", get(async |State(node): State<Arc<Observer>>| Json(stuck::list(&node).await)))
        .route("/hot", get(hot_keys))
        .route("/enroll", post(origin::enroll))
        .route("/initialize/{origin}", post(origin::initialize))
        .route("/reinitialize/{origin}", post(origin::reinitialize))
        .route("/unsafe-recover/{origin}", post(origin::unsafe_recover))
        .route("/fault/{fault}", post(fault))
        .layer(Extension(Arc::<Overview>::default()))
        .with_state(node);
    auth::serve(keys, listener, router).await;
}

async fn health(State(node): State<Arc<Observer>>) -> impl IntoResponse {
    let stands_still = node.report.lock().stays_stalled;
    let problem = match &node.stats.loop_stats.lock().status {
        _ if node.shutdown.is_draining() => "stopping".to_owned(),
        _ if stands_still => "its event loop stands still".to_owned(),
        None => "starting".to_owned(),
        Some(Status { stall: Some(stall), .. }) => stall.to_string(),
        Some(Status { waiting: Some(waiting), .. }) => node.membership.explain(waiting),
        Some(_) => return (StatusCode::OK, "ok\n".to_owned()),
    };
    (StatusCode::SERVICE_UNAVAILABLE, problem + "\n")
}

async fn hot_keys(State(node): State<Arc<Observer>>) -> impl IntoResponse {
    Json(node.stats.key_samples.hottest(clock::monotonic_us()))
}

async fn fault(State(node): State<Arc<Observer>>, Path(fault): Path<String>) -> impl IntoResponse {
    if !node.membership.config.fault_injection {
        return (StatusCode::FORBIDDEN, "fault injection is off in this cluster's config\n");
    }
    node.connector.inject(match fault.as_str() {
        "cut" => Partition::All,
        "cut-cross-shard" => Partition::OtherShards,
        "heal" => Partition::None,
        _ => return (StatusCode::NOT_FOUND, "the faults are `cut`, `cut-cross-shard` and `heal`\n"),
    });
    (StatusCode::OK, "ok\n")
}
