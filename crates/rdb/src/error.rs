//! Why the input could not be read.

use std::io;

pub(crate) type Result<T> = std::result::Result<T, Error>;

/// Why a file or a payload could not be read to its end.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The reader or the sink has failed.
    #[error(transparent)]
    Io(io::Error),
    /// The input ends too soon.
    #[error("it is truncated")]
    Truncated,
    /// The input breaks a rule of the format.
    #[error("it is corrupt: {0}")]
    Corrupt(&'static str),
    /// The input is not what was written.
    #[error("it is corrupt: its checksum is wrong")]
    Checksum,
    /// The version of the format is unknown.
    #[error("it has RDB version {0}, which this release of Skein does not know")]
    Version(u16),
    /// A value or a record has a type whose length cannot be told.
    #[error("it has the unknown type code {0}, so it is corrupt or not from a release of Redis or Valkey")]
    UnknownType(u8),
    /// The file holds part of the keys of a slot that another node still owned.
    #[error("it was saved while its node was taking over slots; save it again once the migration has ended")]
    SlotImport,
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        if error.kind() == io::ErrorKind::UnexpectedEof { Self::Truncated } else { Self::Io(error) }
    }
}

pub(crate) fn ensure(holds: bool, flaw: &'static str) -> Result<()> {
    if holds { Ok(()) } else { Err(Error::Corrupt(flaw)) }
}
