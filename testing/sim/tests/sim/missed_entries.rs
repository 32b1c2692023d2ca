//! A blocked reader gets the entries that are removed before it has read them, and no other reader does.

use skein_data::{Answer, Keep, NewId, Op, Step, StreamId, StreamOp, Transaction, Trim, Want};
use skein_protocol::Prepared;

use crate::cluster::settings;
use crate::unchecked::{UncheckedCluster, key, nodes};

fn add(trim: Option<Trim>) -> Op {
    StreamOp::Add { id: NewId::Auto, words: vec!["f".into(), "v".into()], creates: true, trim }.into()
}

const TRIM: Trim = Trim { keep: Keep::Newest(0), lazy_limit: None };

/// A client waits while an entry is added, and removed through `writer`. That takes under 100 ms.
fn after_removal(removal: Op, writer: &str) -> UncheckedCluster {
    let mut cluster = UncheckedCluster::new(settings(2));
    let awaited = (key(&settings(2).slots, 0).name, Want::EntryAfter(StreamId::MIN));
    cluster.replica(nodes(0, "b")[0]).handle_wait(1, vec![awaited]);
    cluster.run(10);
    for op in [add(None), removal] {
        assert!(matches!(cluster.ask(nodes(0, writer)[0], &[0], op, 40), Some(Answer::Committed(_))));
    }
    cluster.run(10);
    cluster
}

/// What a command finds that has been running for this long.
fn entries(cluster: &mut UncheckedCluster, within_ms: u64) -> usize {
    let (slots, missed) = (settings(2).slots, Op::missed([StreamId::MIN; 2], 9, within_ms * 1_000));
    let steps = [StreamOp::ALL.into(), missed].map(|op| Step { position: 0, key: key(&slots, 0), op }).into();
    let ticket = cluster.submit(nodes(0, "b")[0], Prepared::new(Transaction { steps, token: None }, &slots));
    let Some(Answer::Committed(outputs)) = cluster.answer(ticket, 1_000) else { panic!("no answer") };
    outputs[0].1.items().len()
}

#[test]
fn a_blocked_reader_gets_an_entry_that_is_removed_at_once() {
    for removal in [StreamOp::Trim(TRIM).into(), add(Some(TRIM)), Op::Delete, Op::Set("text".into())] {
        for writer in ["a", "c"] {
            assert_eq!(
                entries(&mut after_removal(removal.clone(), writer), 100),
                1,
                "{removal:?} at {writer}"
            );
        }
    }
}

#[test]
fn a_reader_that_came_after_the_removal_gets_nothing() {
    assert_eq!(entries(&mut after_removal(Op::Delete, "a"), 9), 0);
}

#[test]
#[should_panic(expected = "the reader has missed it")]
fn a_blocked_reader_gets_a_removed_entry_from_a_new_leader() {
    let mut cluster = after_removal(Op::Delete, "a");
    cluster.restart(nodes(0, "a")[0]);
    cluster.run(1_000);
    assert_eq!(entries(&mut cluster, 1_100), 1, "the reader has missed it");
}
