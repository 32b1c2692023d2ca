//! How much of the store is garbage, and which merge gets rid of it.
//!
//! Sizes do not tell. A run on top of another may be all new keys or all overwrites, and a few bytes of deletes can kill
//! gigabytes. So the store picks some rows at random, each byte on disk with the same chance, and looks whether they are
//! alive. That sees overwrites, deletes, expired tokens and orphaned pages alike, and data that only grows is never
//! rewritten for nothing.

use std::ops::Range;

use skein_data::Space;

use super::Store;
use super::encoding::ABSENT;
use super::layout::Layout;
use super::merge::Merge;
use super::run::Run;
use super::table::{OwnedRow, Table};
use crate::Error;

/// The estimate's standard error is then under 2% of the space's size.
const SAMPLES: u64 = if cfg!(test) { 64 } else { 512 };

/// How much garbage a space may hold: a share of its size, and some bytes besides.
#[derive(Clone, Copy)]
pub(super) struct Tolerance {
    one_part_in: u64,
    bytes: u64,
}

impl Tolerance {
    /// A quarter of what is alive. More gathers while the merge runs.
    pub const BUSY: Self = Self { one_part_in: 5, bytes: if cfg!(test) { 16 << 10 } else { 48 << 20 } };
    pub const IDLE: Self = Self { one_part_in: 20, bytes: if cfg!(test) { 1 << 10 } else { 1 << 20 } };
}

/// If the space has too much garbage, the fewest neighbouring runs whose merge frees two thirds of it.
pub(super) fn survey(
    store: &Store,
    layout: &Layout,
    space: Space,
    tolerance: Tolerance,
) -> Result<Option<Range<usize>>, Error> {
    let runs = layout.runs(space);
    let bytes: u64 = runs.iter().map(Run::bytes).sum();
    let allowed_bytes = tolerance.bytes + bytes / tolerance.one_part_in;
    if bytes <= allowed_bytes {
        return Ok(None);
    }
    // For each dead sample, the run that a merge must take in to free it.
    let (mut dead, step_bytes) = (Vec::new(), bytes.div_ceil(SAMPLES));
    let (mut rules, mut offset) = (Merge::new(layout, space, 0..runs.len()), fastrand::u64(..step_bytes));
    for (at, run) in runs.iter().enumerate() {
        for table in &run.tables {
            while offset < table.bytes() {
                let (key, value) = row_at(table, space, offset)?;
                if key.place < run.first
                    || layout.any_has(space, ..at, key.place, &key.name)?
                    || value != ABSENT && rules.is_dead(&key.name, &value, store)?
                {
                    dead.push(at);
                } else if value == ABSENT {
                    dead.push(if space == Space::Token { at } else { runs.len() - 1 });
                }
                offset += step_bytes;
            }
            offset -= table.bytes();
        }
    }
    dead.sort_unstable();
    // A token dies by itself, in the oldest runs. Any other row is killed by a newer one, which the merge must see.
    Ok((dead.len() as u64 * step_bytes > allowed_bytes).then(|| match space {
        Space::Token => dead[dead.len() / 3]..runs.len(),
        _ => 0..dead[dead.len() * 2 / 3] + 1,
    }))
}

/// A row of the block at about this offset, chosen by its size.
fn row_at(table: &Table, space: Space, offset: u64) -> Result<OwnedRow, Error> {
    let mut rows = table.rows(space, table.block_at(offset as f64 / table.bytes() as f64))?;
    let size = |(key, value): &OwnedRow| key.name.len() + value.len() + 1;
    let mut byte = Some(fastrand::usize(..rows.iter().map(size).sum::<usize>()));
    let at = rows.iter().position(|row| {
        byte = byte.and_then(|byte| byte.checked_sub(size(row)));
        byte.is_none()
    });
    Ok(rows.swap_remove(at.expect("the byte lies in some row")))
}
