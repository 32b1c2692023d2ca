//! Tests of a shard that has slots by a flip which their former owner has lost.

use skein_data::{Database, EditOp};

use super::*;

const TIMESTAMP: Timestamp = Timestamp { counter: 5, shard: 1 };

fn write(shards: &[ShardId]) -> Change {
    let mut change = Change::default();
    (change.timestamp, change.index) = (TIMESTAMP, 1);
    let (database, key) = (Database::ZERO, "wallet".into());
    change.edits.push(Edit { member: 0, position: 0, database, key, op: EditOp::Add(1) });
    change.name_shards(shards);
    change
}

/// Shards 0 and 1 have resolved 9, and have a write of these shards at 5. Shard 2 has no slots, for all that they know.
fn beside_a_bystander(shards: &[ShardId]) -> Merge {
    let mut merge = Merge::new(Cursor::new(1, &[0, 1].map(|shard| (shard, Default::default())), 0));
    merge.know(0..3);
    (0..2).for_each(|shard| merge.add(shard, frame_of(Some(write(shards)), 9)).unwrap());
    merge
}

fn frame_of(change: Option<Change>, counter: u64) -> Frame {
    let stretch = Stretch {
        to: Edge { index: 1, highest: counter },
        resolved: counter,
        has_slots: true,
        ..Stretch::default()
    };
    Frame { stretch, changes: change.into_iter().map(|change| (change, 1)).collect() }
}

fn pops(merge: &mut Merge) -> Result<bool, NewOrigin> {
    Ok(merge.pop()?.is_some())
}

#[test]
fn nothing_passes_the_first_write_of_a_shard_whose_slots_came_by_a_lost_move() {
    for (counter, results) in
        [(3, &[Err(NewOrigin)][..]), (7, &[Ok(true), Err(NewOrigin)]), (10, &[Ok(true), Ok(false)])]
    {
        let (mut merge, mut alone) = (beside_a_bystander(&[0, 1]), write(&[2]));
        assert_eq!((pops(&mut merge), merge.cursor().timestamp().counter), (Ok(false), 0));
        alone.timestamp.counter = counter;
        merge.hear(2, Sign::Frame(frame_of(Some(alone), 20)));
        results.iter().for_each(|result| assert_eq!(pops(&mut merge), *result));
        assert!(merge.cursor().timestamp().counter < counter);
    }
}

#[test]
fn a_flush_on_a_bystander_is_no_sign_of_a_lost_move() {
    let (mut merge, mut flush) = (beside_a_bystander(&[0, 1, 2]), write(&[0, 1, 2]));
    flush.edits[0].op = EditOp::Flush;
    merge.hear(2, Sign::Frame(frame_of(Some(flush), 9)));
    assert_eq!((pops(&mut merge), pops(&mut merge)), (Ok(true), Ok(false)));
}

#[test]
fn a_transaction_waits_for_a_silent_bystander_that_it_names() {
    let sent = |change| Sign::Frame(frame_of(Some(change), 9));
    let (half, receipt) = (write(&[0, 1, 2]), Change::receipt(TIMESTAMP, &[0, 1, 2]));
    for (sign, result) in [(sent(half), Err(NewOrigin)), (sent(receipt), Ok(true)), (Sign::End, Ok(true))] {
        let mut merge = beside_a_bystander(&[0, 1, 2]);
        merge.hear(2, Sign::Silence);
        assert_eq!((pops(&mut merge), pops(&mut merge), merge.awaits(2)), (Ok(false), Ok(false), true));
        merge.hear(2, sign);
        assert_eq!(pops(&mut merge), result);
    }
    let mut merge = beside_a_bystander(&[0, 1, 7]);
    merge.hear(2, Sign::End);
    assert_eq!((pops(&mut merge), merge.awaits(7)), (Ok(false), true), "the reader has not heard of it");
}

#[test]
fn other_transactions_pass_a_silent_bystander_which_is_checked_once_it_is_back() {
    let (mut merge, mut missed) = (beside_a_bystander(&[0, 1]), write(&[2]));
    merge.hear(2, Sign::Silence);
    assert_eq!(
        (pops(&mut merge), pops(&mut merge), merge.cursor().timestamp().counter),
        (Ok(true), Ok(false), 9)
    );
    missed.timestamp.counter = 3;
    merge.hear(2, Sign::Frame(frame_of(Some(missed), 20)));
    assert_eq!(pops(&mut merge), Err(NewOrigin));
}
