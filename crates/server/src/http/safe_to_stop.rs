//! `GET /safe-to-stop`, for whatever stops, reboots or evicts nodes.

use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::State;
use axum::http::StatusCode;
use futures_util::future::join_all;
use skein_monitoring::spare::ShardWatch;
use skein_protocol::NodeId;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::clock;
use crate::monitoring::{Observer, overview};

/// For how long a peer may take to answer, and then to apply what its leader had applied.
const PATIENCE: Duration = Duration::from_millis(500);
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// The last answer, and when its check began. The request needs no password, so all that wait for one check share the next.
#[derive(Default)]
pub(super) struct LastCheck(Mutex<Option<(Instant, Result<(), String>)>>);

pub(super) async fn serve(
    State(node): State<Arc<Observer>>,
    Extension(last): Extension<Arc<LastCheck>>,
) -> (StatusCode, String) {
    let asked = Instant::now();
    let mut last = last.0.lock().await;
    let fresh = match last.clone() {
        Some(done) if done.0 >= asked => done,
        _ => {
            sleep(LOOK_EVERY).await;
            (Instant::now(), check(&node).await)
        }
    };
    match &last.insert(fresh).1 {
        Ok(()) => (StatusCode::OK, "ok\n".to_owned()),
        Err(why) => (StatusCode::SERVICE_UNAVAILABLE, format!("{why}\n")),
    }
}

async fn check(node: &Arc<Observer>) -> Result<(), String> {
    let (me, began, mut watch) = (node.membership.me, Instant::now(), ShardWatch::default());
    let mut links = Vec::from_iter((0..node.membership.config.replicas()).map(|_| None));
    loop {
        let asking = (0..).zip(&mut links).map(|(replica, link)| async move {
            let peer = NodeId { replica, ..me };
            let status = timeout(
                PATIENCE + Observer::LINK_TIMEOUT,
                overview::ask_for(overview::Question::WithLinks, node, peer, link),
            )
            .await;
            (node.membership.config_of(peer).id, status.ok().and_then(Result::ok))
        });
        watch.see(join_all(Vec::from_iter(asking)).await, clock::monotonic_us());
        let verdict = watch.can_spare(&node.membership.own().id);
        if verdict.is_ok() || began.elapsed() >= PATIENCE {
            return verdict;
        }
        sleep(LOOK_EVERY).await;
    }
}
