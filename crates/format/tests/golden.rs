//! The encodings of all that nodes store and send, which `golden/` pins. See `skein-golden` for how to update it.

use skein_data::{Key, Op, Part, Record, Step};
use skein_format::{Block, Checkpoint, Entry, HardState, Message, Outcome, PreparedPart, TxnTable};
use skein_golden::Formats;

#[test]
fn every_type_is_encoded_as_its_golden_file_says() {
    Formats::default()
        .with_synonyms_in("StepKey")
        .with_bytes_in("Packed", postcard::to_stdvec(&Part::default()).unwrap())
        .stored::<HardState>()
        .stored::<skein_format::Lineage>()
        .stored::<Block>()
        .stored::<Checkpoint>()
        .stored::<Record>()
        // These are stored as byte strings within the types above.
        .stored::<Entry>()
        .stored::<Part>()
        .stored::<TxnTable>()
        .stored::<Outcome>()
        // Backups hold these.
        .stored::<skein_data::Change>()
        .stored::<skein_format::PieceSource>()
        .sent::<Message>()
        .check("tests/golden");
}

#[test]
fn a_steps_key_is_written_as_a_name_or_in_full_or_not_at_all() {
    let long = Key::data(vec![b'l'; 64]);
    let keys = [Key::data("a"), Key::data("a"), Key::token("t"), long.clone(), long];
    let steps = (0..).zip(keys).map(|(position, key)| Step { position, key, op: Op::Get }).collect();
    let part = PreparedPart::from(Part { steps, ..Part::default() });
    let golden = [
        &b"\x05"[..],
        b"\0\0\x01a\x02",
        b"\x01\0\x01a\x02",
        b"\x02\x01\x01\x01t\x02",
        b"\x03\0\x40",
        &[b'l'; 64],
        b"\x02",
        b"\x04\x02\x02",
        b"\0\0\0",
    ];
    assert_eq!(postcard::to_stdvec(&*part).unwrap(), golden.concat());
    assert_eq!(part.packed().unpack(), *part);
}

#[test]
fn an_answer_in_a_recovery_carries_the_lineage() {
    let mut hard = HardState::default();
    hard.note_fill(1, 7, skein_format::Epoch { generation: 1, number: 2, tiebreak: 3 });
    let state = skein_format::PeerState {
        hard,
        tail: Default::default(),
        committed: Default::default(),
        is_contradicted: false,
        boot_id: 1,
        trust: skein_format::Trust::Recovered,
        displaced_epoch: None,
    };
    assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&state).unwrap()), Ok(state));
}

#[test]
fn what_names_a_key_without_its_space_keeps_its_database() {
    fn assert_kept<T: serde::Serialize + serde::de::DeserializeOwned + PartialEq + std::fmt::Debug>(
        value: T,
        part: &[u8],
    ) {
        let bytes = postcard::to_stdvec(&value).unwrap();
        assert!(bytes.windows(part.len()).any(|it| it == part), "{bytes:x?}");
        assert_eq!(postcard::from_bytes(&bytes), Ok(value));
    }
    let (database, seven) = (skein_data::Database::ALL[3], b"\x87\x80\x80\x80\x80\x80\x80\x80\x30");
    assert_kept(skein_data::Due { deadline_ms: 7, key: database.key("k") }, seven);
    assert_kept(skein_format::Wait { waiter: 7, key: database.key("k"), want: None }, seven);
    assert_kept(skein_data::Walk { end: 7, ..skein_data::Walk::over(database, None) }, seven);
    let mut change = skein_data::Change::default();
    change.edits.extend([database, database, Default::default()].map(|database| skein_data::Edit {
        member: 0,
        position: 0,
        database,
        key: "k".into(),
        op: skein_data::EditOp::Delete,
    }));
    // Release 0.3.0 knows the operations 0 to 3, and must fail here, or it would take the edits for those of database 0.
    assert_kept(change, b"\0\0\x013\x04\0\0\x01k\x02");
}

#[test]
fn a_decision_has_its_revisions_behind_its_verdicts() {
    let no_outputs = || skein_data::Verdict::Yes(Vec::new());
    let plain = || skein_format::Decision::new(Default::default(), [no_outputs(), no_outputs()].into());
    let part = PreparedPart::from(Part::default()).packed().clone();
    let revised = skein_format::Decision { revisions: [(3, part.clone()), (5, part)].into(), ..plain() };
    let golden = b"\0\0\x04\0\0\0\0\x0b\x03\x04\0\0\0\0\x0b\x05\x04\0\0\0\0\0";
    assert_eq!(postcard::to_stdvec(&revised).unwrap(), golden);
    assert_eq!(postcard::from_bytes(golden), Ok(revised));
    assert_eq!(postcard::to_stdvec(&plain()).unwrap(), b"\0\0\x02\0\0\0\0\0");
}
