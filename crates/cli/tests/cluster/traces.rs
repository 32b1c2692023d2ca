//! Sampled traces say where slow requests have waited.

use std::thread;
use std::time::Duration;

use skein_cluster::Spec;

use crate::harness::{Cluster, eventually};

#[test]
fn a_wait_for_a_distant_shard_is_charged_to_its_leader() {
    let cluster = Cluster::start_like(Spec { delay: Some(Duration::from_millis(15)), ..Spec::default() }, 2);
    let get = [format!("GET {}", cluster.key(1, "far"))];
    let traces = || {
        serde_json::from_str::<Vec<serde_json::Value>>(
            cluster.get("s0a", "/traces").1.lines().last().unwrap(),
        )
        .unwrap()
    };
    eventually("a read to be sampled", || {
        thread::scope(|scope| (0..32).for_each(|_| drop(scope.spawn(|| cluster.ask("s0a", &get)))));
        !traces().is_empty()
    });

    let trace = traces().remove(0);
    let last = trace["spans"].as_array().unwrap().last().unwrap();
    let (node, wait_us) = (last["node"].as_str().unwrap(), last["wait_us"].as_u64().unwrap());
    assert!(trace["kind"] == "Read" && node.starts_with("s1") && wait_us >= 4 * 15_000, "{trace:?}");
    assert!(
        cluster.metric("s0a", "skein_traced_requests_total", |labels| labels.contains(r#"slow="true""#)) > 0
    );
    assert!(cluster.get("s0a", "/metrics").1.contains(&format!(r#"awaited="{}""#, node)));
}
