//! `skein backup`, `restore` and `export`.
//!
//! A backup is a **base** and the changes since it began. The base comes in [pieces](skein_format::PieceSource), each from whatever checkpoint
//! its replica had. So it shows no single moment, and a failover or a move costs only the piece that was on its way. The changes come
//! from [the feed's reader](skein_client::feed), in a serial order.
//!
//! To `replay` is to give each piece the changes that it lacks, up to some moment after the last piece. That leaves one record for each key,
//! which a restore stores and an export prints.
//!
//! | Writing | Stored | Reading |
//! | --- | --- | --- |
//! | `backup`, `base`, `tail`, `reporter` | `archive`, `finished`, `place` | `replay`, `restore`, `tokens`, `export`, `upkeep` |

mod archive;
mod backup;
mod base;
mod big_map;
mod export;
mod finished;
mod nodes;
mod openness;
mod place;
mod progress;
mod replay;
mod reporter;
mod restore;
mod run_id;
mod s3;
mod tail;
mod tokens;
mod transport;
mod upkeep;

pub use crate::archive::Span;
pub use crate::backup::Backup;
pub use crate::export::export;
pub use crate::place::Place;
pub use crate::progress::{Progress, Time};
pub use crate::restore::Restore;
