//! One shard has two histories: it was initialized again, went back to copies of its disks, or had too many old ones.

use skein_protocol::NodeId;

use crate::cluster::settings;
use crate::unchecked::{UncheckedCluster, nodes};

const A: NodeId = NodeId { shard: 0, replica: 0 };

/// A node of the other shard.
const WITNESS: NodeId = NodeId { shard: 1, replica: 1 };

/// Both histories elect the same replica in the same round.
#[test]
fn the_acks_of_a_lost_history_do_not_count_for_the_new_one() {
    let mut cluster = UncheckedCluster::new(settings(2));
    (0..50).for_each(|_| assert!(cluster.set(WITNESS, &[0], "old", 1_000)));
    let old = cluster.status(A).ballot;
    cluster.initialize(0, 2);
    assert_eq!(cluster.status(A).ballot.number(), old.number());
    assert!((0..5).any(|_| cluster.set(WITNESS, &[0], "free", 1_000)));
    cluster.run(50);

    cluster.isolated.extend(nodes(0, "bc"));
    assert!(!cluster.set(WITNESS, &[0], "sold", 1_000), "only the leader has saved it");
}
