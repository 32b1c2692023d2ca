//! Reads that Skein's client confirms itself.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::SeqCst};

use skein_client::{Client, Command, Reply};
use skein_cluster::{ClusterStatus, Fault};

use crate::harness::{Cluster, eventually};

#[derive(Default)]
struct Record {
    /// The highest count that anybody has been told.
    known: AtomicI64,
    stale_reads: AtomicU64,
}

async fn count(client: Client, record: Arc<Record>) {
    loop {
        if let Ok(Reply::Integer(count)) = client.write(Command::new("INCR").key("count")).await {
            record.known.fetch_max(count, SeqCst);
        }
        tokio::time::sleep(std::time::Duration::from_millis(5)).await;
    }
}

async fn read(client: Client, record: Arc<Record>) {
    loop {
        let least = record.known.load(SeqCst);
        if let Ok(value) = client.get("count").await {
            let count = value.map_or(0, |value| str::from_utf8(&value).unwrap().parse().unwrap());
            record.stale_reads.fetch_add(u64::from(count < least), SeqCst);
            record.known.fetch_max(count, SeqCst);
        }
    }
}

#[test]
fn witnessed_reads_never_go_back_while_leaders_are_cut_off_paused_and_killed() {
    let (cluster, runtime) = (Cluster::start(1), tokio::runtime::Runtime::new().unwrap());
    let connect = || runtime.block_on(Client::connect([cluster.node("s0a").client.to_string()])).unwrap();
    let record = Arc::new(Record::default());
    runtime.spawn(count(connect(), record.clone()));
    let readers = [(); 3].map(|()| runtime.spawn(read(connect(), record.clone())));
    let counts_on = || {
        let before = record.known.load(SeqCst);
        eventually("the count to rise", || record.known.load(SeqCst) > before + 20);
    };
    for (fault, end) in [
        (Fault::Cut, Fault::Heal),
        (Fault::Pause, Fault::Resume),
        (Fault::Kill, Fault::Restart),
        (Fault::Stop, Fault::Restart),
    ] {
        let witnessed = |id: &String| {
            cluster.metric(id, "skein_protocol_events_total", |labels| labels.contains("ReadLeftToWitnesses"))
        };
        let (before, mut leader) = (cluster.replicas(0).map(|id| (witnessed(&id), id)), None);
        eventually("reads to be left to witnesses", || {
            leader = before.iter().find(|(count, id)| witnessed(id) > count + 20).map(|(_, id)| id);
            leader.is_some()
        });
        cluster.fault(fault, leader.unwrap());
        counts_on();
        cluster.fault(end, leader.unwrap());
        cluster.wait_until(ClusterStatus::is_healthy);
        counts_on();
        assert_eq!(record.stale_reads.load(SeqCst), 0, "{fault:?}");
    }
    assert!(!readers.iter().any(|reader| reader.is_finished()));
}
