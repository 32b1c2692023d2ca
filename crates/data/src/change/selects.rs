//! How a list of edits is encoded. As in Redis's append-only file, it begins in database 0, and a **select** precedes each change of database.
//!
//! A select is written as an [`EditOp::Flush`] with the database's number for a key, where a real flush has none. Release 0.3.0 cannot decode
//! that operation, so its readers stop there. They would pass over a command, and take the edits behind it for those of database 0.

use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serializer, de};

use super::{Edit, EditOp};
use crate::{Database, parse_integer};

pub(super) fn serialize<S: Serializer>(edits: &[Edit], serializer: S) -> Result<S::Ok, S::Error> {
    let selects = |&(at, edit): &(usize, &Edit)| {
        edit.database != at.checked_sub(1).map_or(Database::ZERO, |before| edits[before].database)
    };
    let mut list =
        serializer.serialize_seq(Some(edits.len() + edits.iter().enumerate().filter(selects).count()))?;
    for entry @ (_, edit) in edits.iter().enumerate() {
        if selects(&entry) {
            list.serialize_element(&Edit {
                member: 0,
                position: 0,
                database: edit.database,
                key: edit.database.to_string().into(),
                op: EditOp::Flush,
            })?;
        }
        list.serialize_element(edit)?;
    }
    list.end()
}

pub(super) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Edit>, D::Error> {
    let (mut edits, mut selected, mut is_valid) =
        (Vec::<Edit>::deserialize(deserializer)?, Database::ZERO, true);
    edits.retain_mut(|edit| match (edit.op == EditOp::Flush).then(|| parse_integer(&edit.key)).flatten() {
        Some(number) => {
            let database = Database::new(number);
            (selected, is_valid) = (database.unwrap_or_default(), is_valid && database.is_some());
            false
        }
        None => {
            edit.database = selected;
            true
        }
    });
    if is_valid { Ok(edits) } else { Err(de::Error::custom("no such database")) }
}
