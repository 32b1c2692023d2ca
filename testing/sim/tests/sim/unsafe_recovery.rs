//! An operator makes an unsafe recovery from an old disk, so that two histories of a shard have the same transaction open.
//!
//! That loses commits, at which the simulator's checkers would stop. So these tests drive two replicas by hand.

use skein_commands::script::rerun;
use skein_data::script::{ScriptRun, Source, give_endings_to_decider};
use skein_data::{Answer, Key, Op, Record, ShardTime, SlotMap, Step, Transaction, Value};
use skein_protocol::{Evidence, Message, NodeId, Outcome, Prepared, Settings, Stored};

use crate::pair::Pair;
use crate::unchecked::{UncheckedCluster, key};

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

/// Shards without any data.
struct Empty(SlotMap);

impl Source for Empty {
    fn lookup(&self, _: &Key) -> Option<Option<Record>> {
        Some(None)
    }

    fn slots(&self) -> &SlotMap {
        &self.0
    }

    fn time(&self, _: &Key) -> Option<ShardTime> {
        None
    }
}

/// The first run of a sale that shard 0 decides, with a leg on shard 1 and a payment on shard 2.
pub fn journey(slots: &SlotMap) -> Prepared {
    let source = "redis.call('ADD', KEYS[3], 1) return redis.call('INCRBY', KEYS[1], 1) + redis.call('INCRBY', KEYS[2], 1)";
    let keys = [0, 1, 2].map(|shard| key(slots, shard));
    let step = Step { position: 0, key: Key::data(""), op: skein_sim::eval(source, &keys, &[], true) };
    let program = Transaction { steps: vec![step], token: None };
    let mut steps = rerun(&program, &Empty(slots.clone()), 0, u64::MAX).steps.expect("it needs nothing else");
    give_endings_to_decider(&keys[0], slots, &mut steps);
    let mut request = Prepared::new(Transaction { steps, token: None }, slots);
    request.attach_program(program.into());
    request.set_script_run(Some(ScriptRun {
        for_decider: Some([(keys[1].clone(), None)].into()),
        ..ScriptRun::default()
    }));
    request
}

/// Only the second of two sales has new steps. Its outcome gets out, and then the decider loses both. Returns the lender.
fn lose_two_sales(lender_restarts: bool) -> (UncheckedCluster, NodeId) {
    let settings = Settings { run_scripts: Some(rerun), ..Settings::new(SlotMap::even(3), 1) };
    let (slots, mut cluster) = (settings.slots.clone(), UncheckedCluster::new(settings));
    let [decider, lender] = [0, 1].map(|shard| NodeId { shard, replica: 0 });
    cluster.run(3_000);
    assert!(cluster.ask(decider, &[0, 1, 2], Op::Delete, 100).is_some());
    cluster.run(3_000);
    let old = cluster.disk(decider);
    cluster.loses = |message| matches!(message, Message::Evidence(Evidence::Outcome(_, Outcome::Decided(it))) if it.revisions.is_empty());
    cluster.submit(decider, journey(&slots));
    cluster.run(1);
    let second = cluster.submit(decider, journey(&slots));
    assert!(matches!(cluster.answer(second, 20), Some(Answer::Committed(_))));
    cluster.run(2);
    cluster.loses = |_| false;
    if lender_restarts {
        cluster.restart(lender);
    }
    cluster.start_on(decider, old);
    cluster.replica(decider).unsafe_recover(2, Default::default());
    cluster.run(5_000);
    (cluster, lender)
}

#[test]
fn a_lender_holds_a_sale_whose_predecessor_its_decider_has_lost() {
    for lender_restarts in [false, true] {
        let (mut cluster, lender) = lose_two_sales(lender_restarts);
        assert_eq!(cluster.status(lender).held.len(), 1);
        assert_eq!(cluster.ask(lender, &[1], Op::Get, 5_000), None);
        force_held(&mut cluster, lender);
        assert!(cluster.status(lender).held.is_empty() && cluster.ask(lender, &[1], Op::Get, 100).is_some());
    }
}

#[test]
fn a_forced_recoverys_part_stays_held_through_restarts() {
    let (mut cluster, lender) = lose_two_sales(false);
    let held = cluster.status(lender).held;
    for _ in 0..3 {
        cluster.restart(lender);
        cluster.run(30_000);
        assert_eq!(cluster.status(lender).held, held);
    }
}

fn force_held(cluster: &mut UncheckedCluster, node: NodeId) {
    let names = Vec::from_iter(cluster.status(node).held.iter().map(|id| format!("{id:?}")));
    cluster.forces = true;
    cluster.restart(node);
    cluster.replica(node).force(names);
    cluster.run(5_000);
}

#[test]
fn a_forced_recoverys_held_part_is_forced_after_a_restart() {
    let (mut cluster, lender) = lose_two_sales(false);
    assert_eq!(cluster.status(lender).held.len(), 1);
    force_held(&mut cluster, lender);
    assert_eq!(cluster.forced, 1, "the held part is dropped");
}
