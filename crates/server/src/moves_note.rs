//! Keeps the [required moves](skein_protocol::Settings::required_moves), since a node may restart before its log has them.

use skein_data::MapChanges;
use skein_storage::{DataDir, Error};

const NAME: &str = "moves";

pub(crate) fn read(dir: &DataDir) -> Result<MapChanges, Error> {
    Ok(dir.read_note(NAME)?.and_then(|text| serde_json::from_str(&text).ok()).unwrap_or_default())
}

pub(crate) fn write(dir: &DataDir, moves: &MapChanges) -> Result<(), Error> {
    dir.keep_note(NAME, &serde_json::to_string(moves).expect("a map can be encoded"))
}
