//! The port for operators and their tools.

mod auth;
mod dashboard;
mod metrics;
pub(crate) mod origin;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::routing::{get, post};
use skein_protocol::Status;
use tokio::net::TcpListener;

use crate::monitoring::{status, stuck};
use crate::node::Node;

type Shared = State<Arc<Node>>;

pub(crate) async fn serve(node: Arc<Node>, listener: TcpListener) {
    let router = dashboard::routes()
        .route("/status", get(async |State(node): Shared| Json(status::of(&node))))
        .route("/config", get(async |State(node): Shared| Json(node.membership.config())))
        .route("/health", get(health))
        .route("/metrics", get(metrics::serve))
        .route("/stuck", get(async |State(node): Shared| Json(stuck::list(&node).await)))
        .route("/hot", get(hot_keys))
        .route("/enroll", post(origin::enroll))
        .route("/initialize/{origin}", post(origin::initialize))
        .route("/reinitialize/{origin}", post(origin::reinitialize))
        .route("/unsafe-recover/{origin}", post(origin::unsafe_recover))
        .route("/fault/{fault}", post(fault))
        .with_state(node.clone());
    auth::serve(node, listener, router).await;
}

async fn health(State(node): Shared) -> impl IntoResponse {
    let stands_still = node.monitoring.report.lock().stays_stalled;
    let problem = match &node.monitoring.loop_stats.lock().status {
        _ if node.stopping.load(Relaxed) => "stopping".to_owned(),
        _ if stands_still => "its event loop stands still".to_owned(),
        None => "starting".to_owned(),
        Some(Status { stall: Some(stall), .. }) => stall.to_string(),
        Some(Status { waiting: Some(waiting), .. }) => node.explain(waiting),
        Some(_) => return (StatusCode::OK, "ok\n".to_owned()),
    };
    (StatusCode::SERVICE_UNAVAILABLE, problem + "\n")
}

async fn hot_keys(State(node): Shared) -> impl IntoResponse {
    Json(node.monitoring.key_samples.hottest(node.clock.monotonic_us()))
}

async fn fault(State(node): Shared, Path(fault): Path<String>) -> impl IntoResponse {
    if !node.config.fault_injection {
        return (StatusCode::FORBIDDEN, "fault injection is off in this cluster's config\n");
    }
    match fault.as_str() {
        "cut" | "cut-cross-shard" | "heal" => {
            node.cut.store(fault == "cut", Relaxed);
            node.cut_cross_shard.store(fault == "cut-cross-shard", Relaxed);
        }
        _ => return (StatusCode::NOT_FOUND, "the faults are `cut`, `cut-cross-shard` and `heal`\n"),
    }
    (StatusCode::OK, "ok\n")
}
