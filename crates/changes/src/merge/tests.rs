//! Transactions that one of their shards has lost, or only seems to have.

use skein_data::EditOp;
use skein_format::encode;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::*;
use crate::Head;

const TIMESTAMP: Timestamp = Timestamp { counter: 5, shard: 1 };

fn write(shards: &[ShardId]) -> Change {
    let mut change = Change::default();
    (change.timestamp, change.index) = (TIMESTAMP, 1);
    change.edits.push(Edit {
        member: 0,
        position: 0,
        database: Default::default(),
        key: "wallet".into(),
        op: EditOp::Add(1),
    });
    change.name_shards(shards);
    change
}

/// The block `index`, which resolves this counter, as it is written at level 3 or else before.
fn frame(index: Index, counter: u64, change: Option<Change>, is_old: bool) -> Frame {
    let (from, to) = (Edge { index: index - 1, highest: 0 }, Edge { index, highest: counter });
    let stretch = Stretch { from, to, resolved: counter, has_slots: true, ..Stretch::default() };
    let (stretch, mut body) = (Stretch { has_receipts: !is_old, ..stretch }, Vec::new());
    change.inspect(|change| encode(change, &mut body));
    let head = Head::encode(stretch, &body);
    Frame::take(&mut &[head, body].concat()[..]).unwrap()
}

/// The shards of the first commit, if shard 0 has `first` and shard 1 sends these frames.
fn read(first: Change, frames: impl IntoIterator<Item = Frame>) -> Result<Vec<ShardId>, NewOrigin> {
    let mut merge = Merge::new(Cursor::new(1, &[0, 1].map(|shard| (shard, Default::default())), 0));
    merge.add(0, frame(1, 9, Some(first), false))?;
    frames.into_iter().try_for_each(|frame| merge.add(1, frame))?;
    Ok(merge.pop()?.into_iter().flat_map(|commit| commit.parts).map(|(shard, _)| shard).collect())
}

#[test]
fn a_transaction_comes_out_only_if_each_of_its_shards_has_recorded_it() {
    let beside = |second| read(write(&[0, 1]), [frame(1, 9, second, false)]);
    assert_eq!(beside(Some(write(&[0, 1]))), Ok(vec![0, 1]));
    assert_eq!(beside(Some(Change::receipt(TIMESTAMP, &[0, 1]))), Ok(vec![0]));
    assert_eq!(beside(None), Err(NewOrigin));
    assert_eq!(beside(Some(write(&[1]))), Err(NewOrigin), "another has its timestamp");
}

#[test]
fn no_receipt_is_expected_in_a_frame_from_before_level_3() {
    let old_up_to = |counter| read(write(&[0, 1]), [frame(1, counter, None, true), frame(2, 9, None, false)]);
    assert_eq!([4, 5].map(old_up_to), [Err(NewOrigin), Ok(vec![0])]);
}

#[test]
fn receipts_alone_are_no_commit() {
    let receipt = || Change::receipt(TIMESTAMP, &[0, 1]);
    assert_eq!(read(receipt(), [frame(1, 9, Some(receipt()), false)]), Ok(vec![]));
}

#[test]
fn before_level_3_a_head_is_that_of_the_previous_release() {
    let mut head = Vec::new();
    encode(&(Stretch::default(), 0_u64, xxh3_64(&[])), &mut head);
    let whole = [&[head.len() as u8][..], &head, &xxh3_64_with_seed(&head, 1).to_le_bytes()].concat();
    assert_eq!(Head::encode(Stretch::default(), &[]), whole);
}
