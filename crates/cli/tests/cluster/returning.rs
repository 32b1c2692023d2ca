//! A shard's real volumes come back just after others have stood in for them.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;

use skein_cluster::resp::{Connection, Reply};
use skein_cluster::{Fault, NodeStatus};

use crate::harness::{Cluster, eventually, skein, succeeds};

const LOST: [&str; 3] = ["s0a", "s0b", "s0c"];
const CLIENTS: usize = 48;
/// In nearly every round some transaction is caught between the two histories.
const ROUNDS: usize = 4;

/// The reply to each `INCR` is part of its shard's verdict, so empty disks vote otherwise than the real ones.
fn increments(cluster: &Cluster, client: usize) -> Vec<String> {
    let [one, other] = [0, 1].map(|shard| format!("INCR {}", cluster.key(shard, &format!("count{client}"))));
    vec!["MULTI".into(), one, other, "EXEC".into()]
}

/// Counts its commits until the node is gone.
fn increment_on(mut connection: Connection, commands: &[String], commits: &AtomicU64, stop: &AtomicBool) {
    while let (false, Ok(mut replies)) = (stop.load(Relaxed), connection.pipeline(commands)) {
        commits.fetch_add(matches!(replies.pop(), Some(Reply::Array(_))).into(), Relaxed);
    }
}

struct StopOnDrop<'a>(&'a AtomicBool);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

#[test]
fn no_replica_stops_when_the_real_volumes_follow_a_lost_shard_at_once() {
    for _ in 0..ROUNDS {
        let cluster = Cluster::start(2);
        let (ids, commits, stop) = (cluster.ids(), AtomicU64::new(0), AtomicBool::new(false));
        let commit_more = |count| {
            let goal = commits.load(Relaxed) + count;
            eventually("commits", || commits.load(Relaxed) >= goal);
        };
        thread::scope(|scope| {
            let _stop = StopOnDrop(&stop);
            for client in 0..CLIENTS {
                let (connection, commands) = (cluster.connect("s1b"), increments(&cluster, client));
                let (commits, stop) = (&commits, &stop);
                scope.spawn(move || increment_on(connection, &commands, commits, stop));
            }
            commit_more(2_000);
            LOST.into_iter().for_each(|id| cluster.fault(Fault::Pause, id));
            cluster.unmount(&LOST);
            cluster.wait_until_started();
            succeeds(&mut skein(cluster.local.dir(), "bootstrap --lost-shard 0 --accept-data-loss"));
            commit_more(CLIENTS as u64);
            // Before shard 1 has forgotten what it decided with those that stood in.
            [Fault::Pause, Fault::Kill]
                .into_iter()
                .for_each(|fault| ids.iter().for_each(|id| cluster.fault(fault, id)));
        });
        LOST.into_iter().for_each(|id| cluster.mount(id));
        ids[LOST.len()..].iter().for_each(|id| cluster.fault(Fault::Restart, id));

        let assert_all_run = || {
            ids.iter().for_each(|id| {
                assert!(cluster.local.pid(id).is_some(), "{id} has stopped: {}", cluster.log(id))
            })
        };
        cluster.wait_until(|status| {
            assert_all_run();
            let has_applied_all = |status: &NodeStatus| {
                status.open_transactions == 0 && status.applied_index == status.log_index
            };
            status.is_healthy()
                && status.nodes().all(|node| node.status.as_ref().is_some_and(has_applied_all))
        });
        for client in 0..CLIENTS {
            let Reply::Array(counts) = cluster.ask("s0a", &increments(&cluster, client)) else {
                panic!("no commit")
            };
            assert!(matches!(counts[0], Reply::Integer(2..)), "the real data is back: {counts:?}");
        }
        assert_all_run();
    }
}
