use serde::{Deserialize, Serialize};

use super::*;

/// One version of a stored type, which has an enum hidden two levels down.
macro_rules! version {
    ({ $($variants:tt)* }, { $($fields:tt)* }) => {{
        #[derive(Serialize, Deserialize)]
        enum Op { $($variants)* }
        #[derive(Serialize, Deserialize)]
        struct Range { $($fields)* }
        #[derive(Serialize, Deserialize)]
        enum Entry { Empty, Steps(Vec<(Range, Option<Box<Op>>)>) }
        [|| Formats::default().stored::<Entry>(), || Formats::default().sent::<Entry>()] as [fn() -> Formats; 2]
    }};
}

const STORED: usize = 0;
const SENT: usize = 1;

/// Pins the first version. Returns whether `later` passes as it is, in an update, and after that.
fn passes(kind: usize, later: [fn() -> Formats; 2]) -> [bool; 3] {
    let folder = tempfile::tempdir().unwrap();
    let first = version!({ Get, Exists, Delete, Set { at: u32, to: u32 } }, { from: u64, to: u64 });
    assert!(first[kind]().compare(folder.path(), true).unwrap().is_empty());
    [false, true, false]
        .map(|may_update| later[kind]().compare(folder.path(), may_update).unwrap().is_empty())
}

#[test]
fn an_unchanged_type_passes() {
    let same = version!({ Get, Exists, Delete, Set { at: u32, to: u32 } }, { from: u64, to: u64 });
    assert_eq!(passes(STORED, same), [true; 3]);
}

#[test]
fn a_new_last_variant_fails_until_it_is_pinned() {
    let grown = version!({ Get, Exists, Delete, Set { at: u32, to: u32 }, Add(i64) }, { from: u64, to: u64 });
    assert_eq!(passes(STORED, grown), [false, true, true]);
}

#[test]
fn an_update_accepts_any_other_change_only_in_a_type_that_is_not_stored() {
    let changes = [
        version!({ Get, Delete, Exists, Set { at: u32, to: u32 } }, { from: u64, to: u64 }),
        version!({ Get, Add, Exists, Delete, Set { at: u32, to: u32 } }, { from: u64, to: u64 }),
        version!({ Get, Exists, Delete }, { from: u64, to: u64 }),
        version!({ Get, Exists, Delete, Set { to: u32, at: u32 } }, { from: u64, to: u64 }),
        version!({ Get, Exists, Delete, Set { at: u32, to: u32 } }, { to: u64, from: u64 }),
        version!({ Get, Exists, Delete, Set { at: u32, to: u32 } }, { from: u64, to: i64 }),
        version!({ Get, Exists, Delete, Set { at: u32, to: u32 } }, { from: u64, to: u64, by: u64 }),
    ];
    for changed in changes {
        assert_eq!(passes(STORED, changed), [false; 3]);
        assert_eq!(passes(SENT, changed), [false, true, true]);
    }
}

#[test]
fn a_stored_type_cannot_be_dropped_from_the_test() {
    assert_eq!(passes(STORED, [Formats::default; 2]), [false; 3]);
}

#[test]
#[should_panic(expected = "is not written as it is read")]
fn a_type_must_be_written_as_it_is_read() {
    #[derive(Serialize, Deserialize)]
    struct Lopsided(u8, #[serde(skip_serializing)] Option<()>);
    let _ = Lopsided(0, None).1;
    let _ = Formats::default().stored::<Lopsided>();
}
