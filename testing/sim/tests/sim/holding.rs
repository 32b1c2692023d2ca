//! A leader whose data contradicts a decided part's verdict neither drops the part nor stops its shard.
//!
//! The simulator's checkers would stop at the contradiction, so these clusters are driven by hand.

use std::sync::Arc;

use skein_commands::script::rerun;
use skein_data::{Answer, Key, Op, Output, SlotMap, Step, Transaction};
use skein_protocol::{
    Decision, Event, Evidence, Message, NodeId, Outcome, Prepared, PreparedPart, Settings, TransferReason,
    TxnId,
};

use crate::unchecked::{UncheckedCluster, nodes};
use crate::unsafe_recovery::journey;

const DECIDER: NodeId = NodeId { shard: 0, replica: 0 };
const LENDER: NodeId = NodeId { shard: 1, replica: 0 };

/// Stands for a bug in a decider: the lender's revised part gets an output that its verdict lacks.
fn spoil_revisions(message: &mut Message) {
    let Message::Evidence(Evidence::Outcome(_, Outcome::Decided(decision))) = message else { return };
    let mut revisions = decision.revisions.clone();
    for (_, packed) in revisions.iter_mut().filter(|(shard, _)| *shard == 1) {
        let mut part = packed.unpack();
        if part.steps.last().is_some_and(|step| step.op != Op::Exists) {
            part.steps.push(Step { op: Op::Exists, ..part.steps[part.steps.len() - 1].clone() });
            *packed = PreparedPart::from(part).packed().clone();
        }
    }
    *decision =
        Arc::new(Decision { revisions, ..Decision::new(decision.timestamp, decision.verdicts.clone()) });
}

fn sell(cluster: &mut UncheckedCluster) -> bool {
    let ticket = cluster.submit(DECIDER, journey(&SlotMap::even(3)));
    matches!(cluster.answer(ticket, 5_000), Some(Answer::Committed(_)))
}

fn events(cluster: &UncheckedCluster) -> impl Iterator<Item = &Event> {
    nodes(1, "abc").into_iter().flat_map(|node| cluster.events(node))
}

fn held(cluster: &mut UncheckedCluster) -> Vec<TxnId> {
    nodes(1, "abc").into_iter().flat_map(|node| cluster.status(node).held).collect()
}

/// Two sales are acknowledged, and the second has a contradicted part on the lender. Its leader may have `failed` before it heard of that.
fn contradicted(has_failed: bool) -> (UncheckedCluster, TxnId) {
    let settings = Settings { run_scripts: Some(rerun), ..Settings::new(SlotMap::even(3), 3) };
    let mut cluster = UncheckedCluster::new(settings);
    cluster.run(3_000);
    assert!(sell(&mut cluster) && cluster.replica(LENDER).leads());
    cluster.run(100);
    cluster.alters = spoil_revisions;
    if has_failed {
        cluster.loses = |message| matches!(message, Message::Evidence(Evidence::Outcome(..)));
    }
    assert!(sell(&mut cluster));
    if has_failed {
        assert_eq!(held(&mut cluster), []);
        cluster.restart(LENDER);
        cluster.loses = |_| false;
    }
    cluster.run(3_000);
    let [id] = held(&mut cluster)[..] else { panic!("nothing is held") };
    (cluster, id)
}

#[test]
fn a_contradicted_part_keeps_its_keys_until_an_operator_releases_it() {
    for has_failed in [false, true] {
        let (mut cluster, id) = contradicted(has_failed);
        assert!(!sell(&mut cluster), "a seat is sold twice");
        let read = cluster.submit(DECIDER, request(crate::unchecked::key(&SlotMap::even(3), 1), Op::Get));
        cluster.run(5_000);
        assert!(cluster.is_refused(read));
        let slots = SlotMap::even(3);
        let other = (0..).map(|it| Key::data(format!("other{it}"))).find(|key| slots.shard_of(key) == 1);
        let write = cluster.submit(DECIDER, request(other.unwrap(), Op::Increment(1)));
        assert_eq!(cluster.answer(write, 100), Some(Answer::Committed(vec![(0, Output::Integer(1))])));

        cluster.forces = true;
        for node in nodes(1, "abc") {
            cluster.restart(node);
            cluster.replica(node).force(vec![format!("{id:?}")]);
            cluster.run(3_000);
        }
        cluster.alters = |_| ();
        assert_eq!(held(&mut cluster), []);
        assert!(sell(&mut cluster));
        assert_eq!([DECIDER, LENDER].map(|node| cluster.reads(node, "3")), [Some(true); 2]);
    }
}

fn request(key: Key, op: Op) -> Prepared {
    Prepared::new(Transaction { steps: vec![Step { position: 0, key, op }], token: None }, &SlotMap::even(3))
}

#[test]
fn each_replica_gives_way_once_at_most() {
    let (mut cluster, id) = contradicted(false);
    cluster.run(60_000);
    let is_handover = |event: &&Event| matches!(event, Event::Transferred(_, TransferReason::Contradicted));
    let handovers = events(&cluster).filter(is_handover).count();
    assert!((1..=3).contains(&handovers), "{handovers}");
    assert_eq!(held(&mut cluster), [id]);
}

/// The store of a leader usually trusts what that has delivered.
#[test]
fn a_forced_leader_has_its_store_check_the_part() {
    let (mut cluster, _) = contradicted(false);
    cluster.forces = true;
    nodes(1, "abc").into_iter().for_each(|node| cluster.replica(node).force(vec!["all".into()]));
    nodes(1, "abc").into_iter().for_each(|node| _ = cluster.replica(node).transfer_leadership());
    cluster.run(3_000);
    assert_eq!((held(&mut cluster), cluster.forced), (vec![], 3));
}

/// A leader that has lost its followers may have been deposed, and then its data proves nothing.
#[test]
fn a_leader_without_a_majority_reports_nothing() {
    let settings = Settings { run_scripts: Some(rerun), ..Settings::new(SlotMap::even(3), 3) };
    let mut cluster = UncheckedCluster::new(settings);
    cluster.run(3_000);
    assert!(sell(&mut cluster));
    cluster.run(100);
    cluster.alters = spoil_revisions;
    assert!(sell(&mut cluster));
    cluster.isolated.extend(nodes(1, "bc"));
    let is_held = |cluster: &UncheckedCluster| events(cluster).any(|event| matches!(event, Event::Held(..)));
    cluster.run(3_000);
    assert!(!is_held(&cluster));
    cluster.isolated.clear();
    cluster.run(3_000);
    assert!(is_held(&cluster));
}
