//! A table's descriptor.
//!
//! A store may have more tables than its process may have open files. So a table keeps its file open only if [the budget](KeptFile)
//! allows, and otherwise opens it for each read, until another table has gone.

use std::io::ErrorKind;
use std::ops::Deref;

use skein_env::fs::{File, KeptFile};

use super::Table;
use crate::{Error, files};

pub(super) enum Handle<'a> {
    Kept(&'a File),
    Passing(File),
}

impl Deref for Handle<'_> {
    type Target = File;

    #[inline]
    fn deref(&self) -> &File {
        match self {
            Self::Kept(file) => file,
            Self::Passing(file) => file,
        }
    }
}

impl Table {
    #[inline]
    pub(super) fn handle(&self) -> Result<Handle<'_>, Error> {
        self.kept_file.get().map_or_else(|| self.reopen(), |file| Ok(Handle::Kept(file)))
    }

    /// If the name is another file's by now, its blocks fail their checksums, which are salted.
    #[cold]
    fn reopen(&self) -> Result<Handle<'_>, Error> {
        match files::open_for_random_reads(&self.file.path) {
            Ok(file) => Ok(self.keep(file)),
            Err(error) if error.kind() == ErrorKind::NotFound => Err(self.damaged("it is missing".into())),
            Err(source) => Err(Error::Io { path: self.file.path.clone(), source }),
        }
    }

    pub(super) fn keep(&self, file: File) -> Handle<'_> {
        KeptFile::new(file)
            .map_or_else(Handle::Passing, |kept| Handle::Kept(self.kept_file.get_or_init(|| kept)))
    }
}
