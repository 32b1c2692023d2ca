//! What the user can choose, whatever the source.

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::time::Duration;

use skein_data::Database;
use skein_rdb::Unsupported;

/// How to import.
#[derive(Clone, Debug)]
pub struct Options {
    /// The one database of the source to take, and the one to put it in. With `None` each key keeps its database.
    pub database: Option<(u64, Database)>,
    /// What may be left out.
    pub skip: Vec<Skip>,
    /// What to do about a key that the cluster has with another value or lifetime.
    pub existing: Existing,
    /// The most strings and elements to write in a second. Each KiB of them counts as one more.
    pub rate: Option<NonZeroU64>,
    /// How long the source or a shard may fail to answer.
    pub timeout: Duration,
    /// Where the copy of the source is kept meanwhile.
    pub temp_dir: PathBuf,
}

impl Options {
    /// Where the keys of a database of the source go, unless they are left out.
    pub(crate) fn target_of(&self, source: u64) -> Option<Database> {
        self.database.map_or(Database::new(source), |(taken, target)| (source == taken).then_some(target))
    }
}

/// What to do about a key that the cluster has with another value or lifetime.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Existing {
    /// Name it, and write nothing.
    Fail,
    /// Leave it as it is.
    Keep,
    /// Overwrite it.
    Replace,
}

/// A kind of data to leave out. Skein can hold only the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Skip {
    /// The consumer groups of streams, but not their entries
    ConsumerGroups,
    /// Keys of modules' types, and what else modules have saved
    Modules,
    /// Keys of other types that Skein lacks
    OtherTypes,
    /// Sets in which a member has a lifetime of its own
    FieldLifetimes,
    /// Libraries of functions
    Functions,
    /// Keys whose name, value or any element is over Skein's limits
    TooLarge,
}

impl Skip {
    pub(crate) fn of(what: &Unsupported) -> Self {
        match what {
            Unsupported::Module(_) => Self::Modules,
            Unsupported::OtherType(_) => Self::OtherTypes,
            Unsupported::FieldLifetimes => Self::FieldLifetimes,
            Unsupported::Functions(_) => Self::Functions,
            Unsupported::KeyTooLarge | Unsupported::ValueTooLarge => Self::TooLarge,
        }
    }
}
