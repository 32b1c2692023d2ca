//! A pipeline's round stays open while its shard's leaders are of two releases.
//!
//! A leader of release 0.3.0 that inherits a part which is logged as loose abandons it, or withdraws from it if it has a logged vote.
//! So nothing may rest on a part while the log has it in that state.

use skein_data::{Op, Output, Part, Sharing, Step, Value, Verdict};
use skein_protocol::{Entry, Evidence, PreparedPart, Stored, encode};

use crate::pair::{Pair, key};

fn append() -> Op {
    Op::Append("append".into())
}

/// The first shard has saved its proposal, and has heard nothing from the second.
fn open_round() -> Pair {
    let mut pair = Pair::started();
    pair.held = Some(Vec::new());
    pair.submit_shared(&[0, 1], append(), Some(vec![0, 1]));
    pair.run(3);
    pair.told.clear();
    pair
}

/// The disk as release 0.3.0 would have written it.
fn in_old_format(mut disk: Stored, has_voted: bool) -> Stored {
    let parts = [0, 1].map(|shard| {
        let step = Step { position: shard.into(), key: key(shard), op: append() };
        Part { steps: vec![step], ..Part::default() }
    });
    let sharing = Sharing::of(&[(0, &parts[0]), (1, &parts[1])], &[0, 1]).remove(0);
    for block in &mut disk.blocks {
        let mut payload = Vec::new();
        for mut entry in Entry::all_in(block) {
            let mut vote = None;
            if let Entry::Propose(id, proposed) = &mut entry
                && let mut part = PreparedPart::from(&proposed.part)
                && part.sharing().is_some()
            {
                part.set_sharing(Some(sharing.clone()));
                proposed.part = part.packed().clone();
                vote =
                    has_voted.then(|| Entry::Vote(*id, Verdict::Yes(vec![(0, Output::Integer(6))]).into()));
            }
            [entry].iter().chain(&vote).for_each(|entry| encode(entry, &mut payload));
        }
        block.payload = payload.into();
    }
    assert!(is_at_an_old_leaders_mercy(&disk));
    disk
}

fn is_at_an_old_leaders_mercy(disk: &Stored) -> bool {
    let parts = disk.blocks.iter().flat_map(Entry::all_in).filter_map(|entry| match entry {
        Entry::Propose(_, proposed) => Some(PreparedPart::from(&proposed.part)),
        Entry::Amend(_, part) => Some(PreparedPart::from(&part)),
        _ => None,
    });
    parts.last().is_some_and(|part| part.is_loose() && part.sharing().is_some_and(|it| it.fates.is_empty()))
}

fn check_votes_are_safe(mut pair: Pair) {
    assert_eq!(pair.settle(), (Some(Value::String("append".into())), 0));
    let mut votes = pair.told.iter().filter(|(evidence, _)| matches!(evidence, Evidence::Vote(_))).peekable();
    assert!(votes.peek().is_some(), "it never voted");
    assert!(!votes.any(|(_, disk)| is_at_an_old_leaders_mercy(disk)), "an old leader could undo a vote");
}

#[test]
fn an_old_successor_can_undo_no_vote_on_a_new_proposal() {
    let mut pair = open_round();
    pair.decide();
    check_votes_are_safe(pair);
}

#[test]
fn an_old_successor_can_undo_no_vote_on_an_old_proposal() {
    for has_voted in [false, true] {
        let mut pair = open_round();
        pair.save_us = 20_000;
        pair.restart(in_old_format(pair.disk(), has_voted), None);
        check_votes_are_safe(pair);
    }
}
