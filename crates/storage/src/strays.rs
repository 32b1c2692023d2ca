//! Tables and segments that somebody has moved into a node's folder.
//!
//! A start deletes the files that its log and its store do not list, because a crash leaves such files. A **stray** is one whose
//! label shows that no crash of this node has left it. It may be the last copy of its data.

use std::cell::LazyCell;
use std::path::{Path, PathBuf};

use crate::quarantine::{LOG, STORE};
use crate::{Error, log, store};

/// The strays in the data folder at `path`, whose log and store are not open.
pub(crate) fn find(path: &Path) -> Result<Vec<PathBuf>, Error> {
    let (log, store) = (path.join(LOG), path.join(STORE));
    let Some(own) = log::label_in(&log) else { return Ok(Vec::new()) };
    // The list of segments may be from before the log had its origin.
    let origin = LazyCell::new(|| log::last_origin(&log));
    let (mut segments, mut tables) = (log::unlisted_in(&log)?, store::unlisted_in(&store)?);
    segments.retain(|(_, label)| !label.is_same_copy(&own));
    // A snapshot brings the tables of peers.
    tables.retain(|(_, label)| !label.is_same_copy(&own) && !label.is_peer_of(&own.with_origin(*origin)));
    Ok(segments.into_iter().chain(tables).map(|(path, _)| path).collect())
}
