//! The port for operators and their tools.

mod dashboard;
mod gate;
pub(crate) mod overview;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::{get, post};
use prometheus_client::registry::Registry;
use skein_protocol::Mark;
use sysinfo::{MemoryRefreshKind, ProcessRefreshKind, ProcessesToUpdate, System};
use tokio::net::TcpListener;
use tokio::sync::oneshot;

use crate::insight::stuck;
use crate::mailbox::Mail;
use crate::metrics::Metrics;
use crate::node::Node;
use crate::{NodeStatus, Role};

type Shared = State<Arc<Node>>;

pub(crate) async fn serve(node: Arc<Node>, listener: TcpListener) {
    let router = dashboard::routes()
        .route("/status", get(async |State(node): Shared| Json(status(&node))))
        .route("/config", get(async |State(node): Shared| Json(node.roster.config())))
        .route("/health", get(health))
        .route("/metrics", get(metrics))
        .route("/stuck", get(async |State(node): Shared| Json(stuck::list(&node).await)))
        .route("/hot", get(hot_keys))
        .route("/vouch", post(vouch))
        .route("/fault/{fault}", post(fault))
        .with_state(node.clone());
    gate::serve(node, listener, router).await;
}

fn status(node: &Node) -> NodeStatus {
    let findings = node.findings.lock().clone();
    let mut status = NodeStatus {
        store_bytes: findings.store_bytes,
        disk_free_bytes: findings.disk_free_bytes,
        recent: findings.recent,
        followers: findings.followers,
        concerns: findings.concerns,
        cluster: node.config.cluster,
        id: node.own().id.clone(),
        shard: node.me.shard,
        save_us: node.save_us.load(Relaxed),
        ..machine()
    };
    let readings = node.readings.lock();
    let Some(replica) = &readings.status else { return status };
    if let skein_protocol::Role::Recovering(waiting) = &replica.role {
        status.waiting = Some(node.explain(waiting));
    }
    NodeStatus {
        role: Role::from(&replica.role),
        ballot: replica.ballot.number(),
        log_index: replica.log_index,
        applied_index: replica.applied_index,
        open_transactions: replica.open_transactions as u64,
        elections: readings.marks[Mark::Campaigned as usize].1,
        handovers: [Mark::ReturnedLead, Mark::Starved]
            .map(|mark| readings.marks[mark as usize].1)
            .iter()
            .sum(),
        ..status
    }
}

/// A status with only what the operating system knows.
fn machine() -> NodeStatus {
    let cpu = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    let (mut system, pid) = (System::new(), sysinfo::Pid::from_u32(std::process::id()));
    system.refresh_memory_specifics(MemoryRefreshKind::nothing().with_ram());
    let memory = ProcessRefreshKind::nothing().without_tasks().with_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, memory);
    NodeStatus {
        cpu_us: cpu.tv_sec as u64 * 1_000_000 + cpu.tv_nsec as u64 / 1_000,
        rss_bytes: system.process(pid).map_or(0, sysinfo::Process::memory),
        cores: std::thread::available_parallelism().map_or(0, |cores| cores.get() as u64),
        memory_bytes: system.total_memory(),
        ..NodeStatus::default()
    }
}

async fn health(State(node): Shared) -> impl IntoResponse {
    match node.readings.lock().status.as_ref().map(|status| &status.role) {
        _ if node.stopping.load(Relaxed) => (StatusCode::SERVICE_UNAVAILABLE, "stopping\n".to_owned()),
        None => (StatusCode::SERVICE_UNAVAILABLE, "starting\n".to_owned()),
        Some(skein_protocol::Role::Recovering(waiting)) => {
            (StatusCode::SERVICE_UNAVAILABLE, node.explain(waiting) + "\n")
        }
        Some(_) => (StatusCode::OK, "ok\n".to_owned()),
    }
}

async fn metrics(State(node): Shared) -> impl IntoResponse {
    let labels = [("shard", node.me.shard.to_string()), ("node", node.own().id.clone())];
    let labels = labels.into_iter().map(|(name, value)| (name.into(), value.into()));
    let (mut registry, mut text) = (Registry::with_labels(labels), String::new());
    registry.register_collector(Box::new(Metrics(node)));
    prometheus_client::encoding::text::encode(&mut text, &registry).expect("writing to a string cannot fail");
    ([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], text)
}

async fn hot_keys(State(node): Shared) -> impl IntoResponse {
    Json(node.key_samples.hottest(node.clock.monotonic_us()))
}

async fn vouch(State(node): Shared) -> impl IntoResponse {
    let (reply, recovering) = oneshot::channel();
    node.mailbox.post(Mail::Vouch(reply));
    if recovering.await != Ok(true) {
        return (StatusCode::CONFLICT, "this node is not recovering, so there is nothing to vouch for\n");
    }
    tracing::warn!("an operator has vouched for this disk; going on without the peers that do not answer");
    (StatusCode::OK, "ok\n")
}

async fn fault(State(node): Shared, Path(fault): Path<String>) -> impl IntoResponse {
    if !node.config.fault_injection {
        return (StatusCode::FORBIDDEN, "fault injection is off in this cluster's config\n");
    }
    match fault.as_str() {
        "cut" | "seclude" | "heal" => {
            node.cut.store(fault == "cut", Relaxed);
            node.secluded.store(fault == "seclude", Relaxed);
        }
        _ => return (StatusCode::NOT_FOUND, "the faults are `cut`, `seclude` and `heal`\n"),
    }
    (StatusCode::OK, "ok\n")
}
