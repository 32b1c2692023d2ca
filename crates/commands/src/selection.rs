//! Which database the commands of a connection, or of a script, are meant for.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use skein_data::{Database, Level};

use crate::Args;
use crate::error::Error;
use crate::plan::integer;

/// The database with the number in `word`, if that level has it.
pub(crate) fn parse(word: &[u8], level: Level) -> Result<Database, Error> {
    let database = Database::new(integer(word)?).ok_or(Error::Invalid("DB index is out of range"))?;
    check_level(database, level).map(|()| database)
}

pub(crate) fn check_level(database: Database, level: Level) -> Result<(), Error> {
    if database.is_zero() { Ok(()) } else { Error::unless_active(Level::DATABASES, level) }
}

#[derive(Default)]
pub(crate) struct Selection {
    database: Database,
    /// A pipeline is sent before the error of its `SELECT` is read, so what follows that must not reach the former database.
    pub has_failed: bool,
    /// Set from a block's `SELECT` until that block has been answered.
    pending: Option<Pending>,
}

/// A block's `SELECT` lasts only if the block commits. So it is the writing of its reply that selects.
#[derive(Clone)]
pub(crate) struct Pending(Arc<AtomicU8>);

impl Pending {
    pub fn select(&self, database: Database) {
        self.0.store(database.number(), Relaxed);
    }
}

impl Selection {
    pub fn of(database: Database) -> Self {
        Self { database, ..Self::default() }
    }

    pub fn database(&self) -> Database {
        self.pending.as_ref().and_then(|it| Database::new(it.0.load(Relaxed))).unwrap_or(self.database)
    }

    pub fn select(&mut self, database: Database) {
        *self = Self::of(database);
    }

    /// Whether a `SELECT` with these arguments names the database that is selected.
    pub fn is_named_by(&self, args: Args) -> bool {
        matches!(args, [word] if parse(word, Level::NEWEST) == Ok(self.database()))
    }

    /// Takes note of a `SELECT` that has failed, for whatever reason.
    pub fn on_failed(&mut self, args: Args) {
        self.has_failed |= !self.is_named_by(args);
    }

    pub fn check(&self) -> Result<(), Error> {
        match self.has_failed {
            true => Err(Error::Invalid("nothing runs after a failed SELECT, until a SELECT succeeds")),
            false => Ok(()),
        }
    }

    /// What the reply to a `SELECT` of the open block is to select through.
    pub fn pending(&mut self) -> Pending {
        self.pending.get_or_insert_with(|| Pending(Arc::new(self.database.number().into()))).clone()
    }

    /// Whether a block may yet change the database.
    #[inline]
    pub fn is_pending(&self) -> bool {
        self.pending.is_some()
    }

    /// Call it once that block has been answered.
    pub fn settle(&mut self) {
        (self.database, self.pending) = (self.database(), None);
    }
}
