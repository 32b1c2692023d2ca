//! `skein heal --balance`. The rules for what moves are tested without a cluster, in `skein-cluster`.

use std::fs::File;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use skein_cluster::ClusterStatus;

use super::Healer;
use crate::deployment::Server;
use crate::harness::{Cluster, TIMEOUT, fails_saying, skein};

fn balancer(cluster: &Cluster) -> Healer {
    let log = cluster.scratch.path().join(format!("healer-{}", fastrand::u64(..)));
    let mut command = skein(cluster.local.dir(), "heal --balance --balance-after 1s");
    Healer { process: Server(command.stderr(File::create(&log).unwrap()).spawn().unwrap()), log }
}

#[test]
fn two_healers_spread_hot_keys_although_one_is_killed_midway() {
    let cluster = Cluster::start(3);
    for (words, advice) in [("heal", "--spares"), ("heal --balance --balance-after 0s", "at least 1s")] {
        fails_saying(&mut skein(cluster.local.dir(), words), advice);
    }
    let (map, names) = (cluster.local.config().slot_map(), (0..).map(|at| format!("train{at}")));
    let keys = Vec::from_iter(names.filter(|key| map.shard_of(key.as_bytes()) == 0).take(12));
    let most_on_a_shard = |status: &ClusterStatus| {
        let slots = || keys.iter().map(|key| skein_data::slot_of(key.as_bytes()));
        let on = |ranges: &[[u16; 2]]| {
            slots().filter(|slot| ranges.iter().any(|[a, b]| (a..=b).contains(&slot))).count()
        };
        status.shards.iter().map(|shard| on(&shard.slots)).max().unwrap()
    };
    // Each request uses so many keys that they are hot on any machine.
    let (request, is_done) =
        (format!("MGET {}", vec![keys.join(" "); 300].join(" ")), AtomicBool::new(false));
    let (load, mut healers) = (cluster.load(), vec![balancer(&cluster), balancer(&cluster)]);
    let spread = thread::scope(|scope| {
        scope.spawn(|| {
            let mut connection = cluster.connect("s1b");
            while !is_done.load(Relaxed) {
                connection.call(&request).map(drop).unwrap_or_else(|_| connection = cluster.connect("s1b"));
            }
        });
        let spread =
            cluster.local.wait_until(TIMEOUT, |status| most_on_a_shard(status) < 12).and_then(|_| {
                healers.pop();
                cluster.local.wait_until(TIMEOUT, |status| most_on_a_shard(status) <= 8)
            });
        is_done.store(true, Relaxed);
        spread
    });
    spread.unwrap();
    drop(healers);
    cluster.audit(load);
}
