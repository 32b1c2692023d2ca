//! Ranges of a collection's elements, and of slots.

use std::ops::{Bound, RangeBounds};

use skein_data::{Blob, Export, Exported, slot_of};

use super::*;

/// One is the beginning of another, and one ends in the last of all bytes.
const OWNERS: [&[u8]; 3] = [b"{a}", b"{a}b", b"{a}\xff"];

fn bound() -> impl Strategy<Value = Bound<[u8; 2]>> {
    let element = || (0..700_u16).prop_map(u16::to_be_bytes);
    prop_oneof![
        Just(Bound::Unbounded),
        element().prop_map(Bound::Included),
        element().prop_map(Bound::Excluded)
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(16))]

    /// A collection spans many tables.
    #[test]
    fn a_range_of_elements_is_that_of_a_sorted_map(rounds in prop::collection::vec(
        (prop::collection::vec((0..3_usize, 0..700_u16, any::<bool>()), 0..400), 0..20_u8, bound(), bound(), 0..300_usize),
        1..40,
    )) {
        let mut rig = Rig::new(0);
        for (timestamp, (writes, then, start, end, most)) in (1..).zip(rounds) {
            for (owner, element, is_set) in writes {
                rig.write(Key::element(OWNERS[owner], &element.to_be_bytes()), is_set.then(|| record(timestamp, 30)));
            }
            match then {
                0 => rig.write(Key::all(), None),
                1..12 => rig.checkpoint(0),
                12 => rig = rig.reopen(|_| ()).unwrap(),
                _ => {}
            }
            let range = (start.as_ref().map(|bytes| &bytes[..]), end.as_ref().map(|bytes| &bytes[..]));
            for owner in OWNERS {
                let all = rig.model.iter().map(|(key, record)| (Key::in_element_name(&key.name), record));
                let within = all.filter(|((own, element), _)| *own == owner && RangeBounds::<&[u8]>::contains(&range, element));
                let mut expected: Vec<_> = within.map(|((_, element), record)| (Blob::from(element), record.clone())).collect();
                for direction in [Direction::Ascending, Direction::Descending] {
                    prop_assert_eq!(rig.reader.elements(owner, range, direction, most).unwrap(), &expected[..most.min(expected.len())]);
                    expected.reverse();
                }
            }
        }
    }
}

#[test]
fn slots_move_to_another_store_with_all_that_they_own() {
    let (mut source, mut target) = (Rig::new(0), Rig::new(0));
    for name in (0..20).map(|number| format!("{{{number}}}owner")) {
        source.fill_hash(&name, 100);
        source.write(Key::element(name.as_bytes(), b"element"), Some(record(1, 9)));
        let owner = source.model[&Key::data(name.clone())].clone();
        source.write(Key::data(name.clone()), Some(Record { deadline_ms: Some(7), ..owner }));
        source.write(Key::data(name.clone()).deletion(), Some(record(1, 0)));
        source.write(Due { deadline_ms: 7, key: Key::data(name) }.entry(), Some(record(0, 0)));
    }
    source.fill(1);
    let slots = 4_000..=12_000;
    let is_moved = |key: &Key| key.moves_with().is_some_and(|slot| slots.contains(&slot));
    source.write(Key::token("{0}token"), Some(record(1, 9)));
    source.write(Key::all().deletion(), Some(record(1, 0)));
    source.checkpoint(0);
    let expected: Model = source.model.clone().into_iter().filter(|(key, _)| is_moved(key)).collect();
    let has = |space| expected.keys().any(|key| key.space == space);
    assert!(encoding::SPACES.into_iter().all(|space| has(space) == (space != Space::Deadline)));
    source.settle();

    // Each row comes once, whatever the size of the answers, although the checkpoints change meanwhile.
    let mut export = Export { slots: slots.clone(), after: None, enough_bytes: 1, has_records: true };
    let mut places = Vec::new();
    for turn in 0.. {
        export.enough_bytes = [1, 100, 3_000][turn % 3];
        let Exported { rows, last, last_flush } = source.reader.pin().export(&export).unwrap();
        assert_eq!(last_flush, Some(record(1, 0)));
        for (key, record) in rows.unpack() {
            places.push((key.moves_with(), key.space));
            target.write(key, record);
        }
        if turn % 16 == 0 {
            source.write(key(KEYS + 1), None);
            source.checkpoint(0);
        }
        export.after = last;
        if export.after.is_none() {
            break;
        }
    }
    assert!(target.model == expected && places.len() == expected.len() && places.is_sorted());
    let all = Export { slots: 0..=slot_of(b""), enough_bytes: usize::MAX, has_records: false, ..export };
    assert!(
        !source.reader.pin().export(&all).unwrap().rows.unpack().contains(&(Key::all().deletion(), None))
    );
    let names = source.reader.pin().export(&Export { slots: slots.clone(), ..all }).unwrap().rows.unpack();
    names.into_iter().for_each(|(key, record)| source.write(key, record));
    assert!(!source.model.keys().any(is_moved));
    [source, target].iter().for_each(Rig::check);
}

#[test]
fn a_linked_checkpoint_is_a_store_that_outlasts_its_source() {
    let (mut rig, copy) = (Rig::new(0), TempDir::new().unwrap());
    rig.fill(1);
    let pinned = rig.reader.pin();
    pinned.link_into(copy.path()).unwrap();
    let index = pinned.checkpoint().position.index;
    drop(pinned);
    (2..30).for_each(|timestamp| rig.fill(timestamp));
    let copy = Rig::open(copy, 0, rig.history.clone()).unwrap();
    assert_eq!(copy.durable, index);
    copy.check();
}
