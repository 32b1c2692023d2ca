//! Tables and segments that somebody has moved into a node's folder.
//!
//! A start deletes the files that its log and its store do not list, because a crash leaves such files. A **stray** is one whose
//! label or [number](Label::table_number) shows that no crash of this node has left it. It may be the last copy of its data.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use crate::label::Label;
use crate::quarantine::{LOG, STORE};
use crate::{Error, files, log, store};

/// The note that lists the tables which 0.2.0 has numbered. The first start of a later release writes it.
pub(crate) const OLD_TABLES_NOTE: &str = "tables";

/// The strays in the data folder at `path`, whose log and store are not open. `old_tables` is the text of that note.
pub(crate) fn find(path: &Path, old_tables: Option<&str>) -> Result<Vec<PathBuf>, Error> {
    let (log, store) = (path.join(LOG), path.join(STORE));
    let Some(own) = log::label_in(&log) else { return Ok(Vec::new()) };
    // The list of segments may be from before the log had its origin.
    let origin = LazyCell::new(|| log::last_origin(&log));
    let (mut segments, mut tables) = (log::unlisted_in(&log)?, store::unlisted_in(&store)?);
    segments.retain(|(_, label)| !label.is_same_copy(&own));
    let old = old_tables.map(|text| BTreeSet::<u64>::from_iter(text.split(' ').flat_map(str::parse)));
    tables.retain(|(number, _, label)| {
        let may_be_old = || match &old {
            Some(old) => old.contains(number),
            // An unfinished table has no label, and a snapshot brings those of peers.
            None => label.as_ref().is_none_or(|label| label.is_peer_of(&own.with_origin(*origin))),
        };
        !(own.has_numbered(*number) || label.as_ref().is_some_and(|it| it.is_same_copy(&own)) || may_be_old())
    });
    Ok(segments
        .into_iter()
        .map(|(path, _)| path)
        .chain(tables.into_iter().map(|(_, path, _)| path))
        .collect())
}

/// The text of [`OLD_TABLES_NOTE`] for a folder without strays.
pub(crate) fn old_tables(path: &Path, own: &Label) -> Result<String, Error> {
    let old = files::numbers(&path.join(STORE))?.into_iter().filter(|&number| !own.has_numbered(number));
    Ok(old.map(|number| format!("{number} ")).collect())
}
