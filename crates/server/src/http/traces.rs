//! `GET /traces`, and the metrics that sum them up.

use std::fmt;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::IntoResponse;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType::Counter;
use prometheus_client::metrics::counter::ConstCounter;
use skein_monitoring::traces::Traces;

use crate::monitoring::Observer;

pub(super) async fn serve(State(node): State<Arc<Observer>>) -> impl IntoResponse {
    Json(node.stats.traces.lock().latest.clone())
}

pub(super) fn encode(encoder: &mut DescriptorEncoder, traces: &Traces) -> fmt::Result {
    let seconds = |&wait_us: &u64| ConstCounter::new(wait_us as f64 / 1e6);

    let help = "Requests that were traced, which is one in 64. A slow one took 25 ms or more.";
    let mut family = encoder.encode_descriptor("skein_traced_requests", help, None, Counter)?;
    for ((kind, is_slow), &count) in &traces.counts {
        let labels = [("kind", format!("{kind:?}")), ("slow", is_slow.to_string())];
        ConstCounter::new(count).encode(family.encode_family(&labels)?)?;
    }

    let help = "How long the traced requests have waited at each stage.";
    let mut family = encoder.encode_descriptor("skein_traced_wait_seconds", help, None, Counter)?;
    for ((kind, is_slow, stage), wait_us) in &traces.waits_us {
        let labels =
            [("kind", format!("{kind:?}")), ("slow", is_slow.to_string()), ("stage", format!("{stage:?}"))];
        seconds(wait_us).encode(family.encode_family(&labels)?)?;
    }

    let help = "How long the slow ones have waited for each node.";
    let mut family = encoder.encode_descriptor("skein_slow_wait_seconds", help, None, Counter)?;
    traces.slow_waits_us.iter().try_for_each(|(awaited, wait_us)| {
        seconds(wait_us).encode(family.encode_family(&[("awaited", awaited.as_str())])?)
    })
}
