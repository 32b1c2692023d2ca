//! How a list of edits is encoded. As in Redis's append-only file, it begins in database 0, and a `SELECT` precedes each change of database.

use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serializer, de};

use super::{Edit, EditOp};
use crate::{Blob, Database, parse_integer};

const SELECT: &str = "select";

pub(super) fn serialize<S: Serializer>(edits: &[Edit], serializer: S) -> Result<S::Ok, S::Error> {
    let selects = |&(at, edit): &(usize, &Edit)| {
        edit.database != at.checked_sub(1).map_or(Database::ZERO, |before| edits[before].database)
    };
    let mut list =
        serializer.serialize_seq(Some(edits.len() + edits.iter().enumerate().filter(selects).count()))?;
    for entry @ (_, edit) in edits.iter().enumerate() {
        if selects(&entry) {
            let op = EditOp::command(SELECT, [edit.database.to_string().into()]);
            list.serialize_element(&Edit {
                member: 0,
                position: 0,
                database: edit.database,
                key: Blob::default(),
                op,
            })?;
        }
        list.serialize_element(edit)?;
    }
    list.end()
}

pub(super) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Edit>, D::Error> {
    let (mut edits, mut selected, mut is_valid) =
        (Vec::<Edit>::deserialize(deserializer)?, Database::ZERO, true);
    edits.retain_mut(|edit| match &edit.op {
        EditOp::Command { name, args } if **name == *SELECT.as_bytes() => {
            let database = args.first().and_then(|number| Database::new(parse_integer(number)?));
            (selected, is_valid) = (database.unwrap_or_default(), is_valid && database.is_some());
            false
        }
        _ => {
            edit.database = selected;
            true
        }
    });
    if is_valid { Ok(edits) } else { Err(de::Error::custom("no such database")) }
}
