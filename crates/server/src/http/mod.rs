//! The HTTP port, for operators and their tools.

pub(crate) mod auth;
mod backup;
mod changes;
mod claims;
mod dashboard;
mod lead;
mod metrics;
mod moves;
mod origin;
mod probes;
mod revocations;
mod safe_to_stop;
mod traces;
mod turn;
mod upgrade;

use std::sync::Arc;

use axum::extract::{Path, RawQuery, State};
use axum::http::StatusCode;
use axum::middleware::{from_fn, from_fn_with_state};
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Extension, Json};
use skein_monitoring::NodeStatus;
use skein_protocol::Command;
use skein_trust::Keys;
use tokio::net::TcpListener;

use crate::clock;
use crate::monitoring::overview::Overview;
use crate::monitoring::{Observer, stuck};
use crate::net::connector::Partition;
use crate::replica_handle::Mail;
use crate::security::Security;

pub(crate) async fn serve(
    node: Arc<Observer>,
    security: Security,
    keys: Option<Arc<Keys>>,
    listener: TcpListener,
) {
    let router = dashboard::routes()
        .merge(changes::routes())
        .merge(backup::routes())
        .merge(upgrade::routes())
        .route("/status", get(status))
        .route("/config", get(async |State(node): State<Arc<Observer>>| Json(node.membership.current())))
        .route(probes::READINESS, get(probes::readiness))
        .route(probes::LIVENESS, get(async || "ok\n"))
        .route(probes::SAFE_TO_STOP, get(safe_to_stop::serve))
        .route("/metrics", get(metrics::serve))
        .route("/targets", get(targets))
        .route("/stuck", get(async |State(node): State<Arc<Observer>>| Json(stuck::list(&node).await)))
        .route("/traces", get(traces::serve))
        .route("/hot", get(hot_keys))
        .route("/reinitialize/{origin}", post(origin::reinitialize))
        .route("/confirm-not-restored", post(origin::confirm_not_restored))
        .route("/unsafe-recover/{origin}", post(origin::unsafe_recover))
        .route("/turn/{action}/{command}", post(turn::serve))
        .route("/move/{first}/{last}/{to}/{bytes_per_s}", post(moves::serve))
        .route("/slots/load", get(moves::loads))
        .route("/slots/bytes", post(moves::sizes))
        .route("/resize", post(moves::resize))
        .route("/claim", post(claims::open))
        .route("/claim/tell/{id}", post(claims::tell))
        .route("/claim/withdraw/{generation}", post(claims::withdraw))
        .route("/revoke/{shard}/{replica}/{generation}", post(revocations::serve))
        .route("/lead/{id}", post(lead::serve))
        .route("/promote/{id}", post(promote))
        .route("/fault/{fault}", post(fault))
        .layer(Extension(Arc::<turn::Turn>::default()))
        .layer(Extension(Arc::<safe_to_stop::LastCheck>::default()))
        .layer(Extension(Arc::<Overview>::default()))
        .layer(from_fn_with_state(node.clone(), probes::wait_for_replica))
        .with_state(node);
    let router = match security {
        Security::LoopbackOnly => router.layer(from_fn(auth::refuse_other_names)),
        Security::Locked(_) | Security::Insecure => router,
    };
    auth::serve(keys, listener, router).await;
}

/// Every node's HTTP address, for Prometheus's `http_sd_configs`.
async fn targets(State(node): State<Arc<Observer>>) -> impl IntoResponse {
    let targets = Vec::from_iter(node.membership.current().nodes().map(|(_, node)| node.http.clone()));
    Json(serde_json::json!([{ "targets": targets }]))
}

async fn hot_keys(State(node): State<Arc<Observer>>) -> impl IntoResponse {
    Json(node.stats.key_samples.hottest(clock::monotonic_us()))
}

/// The request names its learner, because one that was cancelled may still run at the address of the next.
async fn promote(State(node): State<Arc<Observer>>, Path(id): Path<String>) -> impl IntoResponse {
    let own = &node.membership.own().id;
    if id != *own {
        return (StatusCode::CONFLICT, format!("this is {own}, not {id}\n"));
    }
    node.event_loop.post(Mail::Command(Command::Promote));
    (StatusCode::OK, "ok\n".to_owned())
}

async fn fault(State(node): State<Arc<Observer>>, Path(fault): Path<String>) -> impl IntoResponse {
    if !node.membership.config.fault_injection {
        return (StatusCode::FORBIDDEN, "fault injection is off in this cluster's config\n");
    }
    let (sites, links) = (&node.membership.config.sites, &node.membership.site_links);
    let numbers = |list: &str| {
        Option::<Vec<_>>::from_iter(
            list.split(',').map(|it| it.parse().ok().filter(|it| (1..=sites.names.len()).contains(it))),
        )
    };
    match (fault.as_str(), fault.strip_prefix("cut-sites=").and_then(numbers)) {
        ("cut", _) => node.connector.inject(Partition::All),
        ("cut-cross-shard", _) => node.connector.inject(Partition::OtherShards),
        ("heal", _) => node.connector.inject(Partition::None),
        ("heal-sites", _) => links.heal(),
        (_, Some(numbers)) => numbers.into_iter().for_each(|site| links.cut(site)),
        _ => {
            return (
                StatusCode::NOT_FOUND,
                "the faults are `cut`, `cut-cross-shard` and `heal`, `cut-sites=1,2` and `heal-sites`\n",
            );
        }
    }
    (StatusCode::OK, "ok\n")
}

async fn status(State(node): State<Arc<Observer>>, RawQuery(query): RawQuery) -> Json<NodeStatus> {
    Json(match query.as_deref() {
        Some("brief") => node.status().brief(),
        Some("moves") => node.status_with_moves().await,
        Some("links") => node.status_with_links().await,
        _ => node.status(),
    })
}
