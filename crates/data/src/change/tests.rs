//! What a change says of the keys and fields that have ended.

use super::{Change, EditOp};
use crate::{Blob, Contents, Deadline, Due, ExpiryOp, Key, MapStore, Op, Part, Records, Step};
use crate::{Timestamp, TokenWindow, apply_alone};

fn hold(lifetime_ms: u64) -> ExpiryOp {
    ExpiryOp::Set { value: "1".into(), condition: None, deadline: Some(Deadline::In(lifetime_ms)) }
}

/// Applies operations on one key. Names the edits as a reader sorts them, with a star for an expiry.
fn edits(records: &mut Records, now_ms: u64, ops: impl IntoIterator<Item = Op>) -> Vec<String> {
    let step = |(position, op)| Step { position, key: Key::data("k"), op };
    let part = Part { steps: (0..).zip(ops).map(step).collect(), ..Part::default() };
    let (window, timestamp) =
        (TokenWindow { now_ms, ..TokenWindow::default() }, Timestamp { counter: 1 + now_ms, shard: 0 });
    let applied = apply_alone(&part, window, timestamp, records);
    let change = Change::of(&part, (window, timestamp), &[applied.verdict], &applied.writes, records);
    records.write(applied.writes);
    let mut edits = change.unwrap_or_default().edits;
    edits.sort_by_key(|edit| (edit.member, edit.position));
    Vec::from_iter(edits.iter().map(|edit| {
        let words = match &edit.op {
            EditOp::Set { .. } => vec![Blob::from("set")],
            EditOp::Command { name, args } => [std::slice::from_ref(name), args].concat(),
            EditOp::Delete => vec![Blob::from("del")],
            other => panic!("{other:?}"),
        };
        let words = Vec::from_iter(words.iter().map(|word| String::from_utf8_lossy(word)));
        words.join(" ") + if edit.is_expiry() { "*" } else { "" }
    }))
}

#[test]
fn a_blind_write_first_records_the_expiry_of_what_it_replaces() {
    let set = || Op::Set("2".into());
    let list = Contents::List(vec!["a".into()]);
    for (ops, writes) in [
        (vec![set(), set()], &["set", "set"][..]),
        (vec![hold(5).into()], &["set"]),
        (vec![set(), Op::Delete], &["del"]),
        (vec![list.into()], &["del", "rpush a"]),
    ] {
        for (now_ms, expiry) in [(99, &[][..]), (100, &["del*"])] {
            let records = &mut Records::new();
            edits(records, 0, [hold(100).into()]);
            assert_eq!(edits(records, now_ms, ops.clone()), [expiry, writes].concat());
        }
    }
}

#[test]
fn the_last_fields_of_a_hash_are_named() {
    let (records, names) = (&mut Records::new(), Vec::from_iter((1_000..6_000).map(|it| it.to_string())));
    for some in names.chunks(500) {
        edits(records, 0, some.iter().map(|name| hold(100).on_field(name.clone().into())));
    }
    let expiry = Due::expire([Due { deadline_ms: 100, key: Key::data("k") }]);
    let ended = edits(records, 100, expiry.steps.into_iter().map(|step| step.op));
    assert_eq!(ended, [format!("hdel {}*", names.join(" ")), "del*".into()]);
}
