//! An operator makes an unsafe recovery from an old disk, so that two histories of a shard have the same transaction open.
//!
//! That loses commits, at which the simulator's checkers would stop. So these tests drive two replicas by hand.

use skein_data::{Op, Value};
use skein_protocol::Stored;

use crate::pair::Pair;

impl Pair {
    /// Returns two disks of the first shard. On the older, an append to both shards is open, and the second has voted on it.
    /// On the newer, so is a write that is ordered before it, and that changes its reply.
    fn new() -> (Self, [Stored; 2]) {
        let mut pair = Self::started();
        pair.held = Some(Vec::new());
        let disks = [(&[0, 1][..], Op::Append("append".into())), (&[0], Op::Set("set,".into()))].map(
            |(shards, op)| {
                pair.submit(shards, op);
                pair.run(3);
                pair.disk()
            },
        );
        (pair, disks)
    }
}

fn string(text: &'static str) -> Option<Value> {
    Some(Value::String(text.into()))
}

#[test]
fn a_disk_that_lacks_what_the_vote_rested_on_skips_its_part() {
    let (mut pair, [older, _]) = Pair::new();
    pair.decide();
    pair.restart(older, Some(2));
    assert_eq!(pair.settle(), (None, 1));
}

#[test]
fn the_real_disk_skips_a_part_on_which_the_recovered_one_voted_otherwise() {
    let (mut pair, [older, newer]) = Pair::new();
    pair.restart(older, Some(2));
    pair.decide();
    pair.restart(newer, None);
    assert_eq!(pair.settle(), (string("set,"), 1));
}

#[test]
fn unsafe_recovery_for_a_disk_that_lacks_nothing_skips_nothing() {
    let (mut pair, [_, newer]) = Pair::new();
    pair.decide();
    pair.restart(newer, Some(2));
    assert_eq!(pair.settle(), (string("set,append"), 0));
}
