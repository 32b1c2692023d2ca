//! Ranges of a collection's elements, and of slots.

use std::ops::{Bound, ControlFlow, RangeBounds};

use skein_data::{Blob, slot_of};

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
        source.write(Due { deadline_ms: 7, name: name.into() }.entry(), Some(record(0, 0)));
    }
    source.fill(1);
    let (pinned, slots) = (source.reader.pin(), 4_000..=12_000);
    let is_moved = |key: &Key| {
        let name = match key.space {
            Space::Deadline => Due::in_entry(&key.name).1,
            Space::Element => Key::in_element_name(&key.name).0,
            Space::Deletion => Key::in_deletion_name(&key.name),
            _ => &key.name,
        };
        slots.contains(&slot_of(name))
    };
    let expected: Model = source.model.clone().into_iter().filter(|(key, _)| is_moved(key)).collect();
    assert!(encoding::SPACES.iter().all(|&space| expected.keys().any(|key| key.space == space)));
    (2..20).for_each(|timestamp| source.fill(timestamp));

    let exported = pinned.export_slots(slots.clone(), |key, record| {
        source.write(key.clone(), None);
        target.write(key, Some(record));
        ControlFlow::Continue(())
    });
    assert!(
        exported.unwrap().is_continue() && target.model == expected && !source.model.keys().any(is_moved)
    );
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
