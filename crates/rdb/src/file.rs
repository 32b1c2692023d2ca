//! Reads a whole RDB file: its header, its records and its checksum.

use std::io::{self, Read};

use skein_data::limits::MAX_VALUE_BYTES;

use crate::decoder::Version::{Redis, Valkey};
use crate::decoder::{Decoder, Version};
use crate::element::{Unsupported, ValueSink};
use crate::error::{Error, Result};
use crate::foreign;
use crate::input::Input;

/// The length of a file's header: `REDIS` or `VALKEY`, and the version in decimal.
pub const MAGIC_BYTES: usize = 9;
const MAGICS: [&[u8]; 2] = [b"REDIS", b"VALKEY"];

/// Takes keys as they are read. Each value comes between the beginning and the end of its key.
pub trait KeySink: ValueSink {
    /// A key begins. Its name may be over Skein's limit.
    fn begin_key(&mut self, database: u64, name: &[u8]) -> io::Result<()>;

    /// The key that has begun turns out to be of another database. No RDB file does that.
    fn correct_database(&mut self, _database: u64) -> io::Result<()> {
        Err(io::Error::other("a key's database must come before its value"))
    }

    /// The key is complete. Its deadline is a Unix time, and may have passed.
    fn end_key(&mut self, expires_at_ms: Option<i64>) -> io::Result<()>;

    /// Skein cannot hold something that is not a key's value.
    fn unsupported_beside_keys(&mut self, what: Unsupported);
}

/// Why a file could not be read, and where that showed.
#[derive(Debug, thiserror::Error)]
#[error("{error} (at byte {offset})")]
pub struct FileError {
    /// What is wrong.
    pub error: Error,
    /// How many bytes had been read.
    pub offset: u64,
}

/// Whether a file that begins with these bytes is meant to be an RDB file. It may end within its header.
pub fn has_magic(start: &[u8]) -> bool {
    !start.is_empty() && MAGICS.iter().any(|magic| start.starts_with(magic) || magic.starts_with(start))
}

/// Reads one RDB file from a buffered reader, and no byte beyond it.
///
/// The checksum comes last, so nothing that the sink has been given can be trusted before this has returned.
pub fn read_file(reader: impl Read, sink: &mut impl KeySink) -> std::result::Result<(), FileError> {
    let mut input = Input::new(reader);
    let version = read_header(&mut input).map_err(|error| FileError { error, offset: input.offset })?;
    let mut decoder = Decoder::new(input, version, sink);
    decoder.records().map_err(|error| FileError { error, offset: decoder.input.offset })
}

fn read_header(input: &mut Input<impl Read>) -> Result<Version> {
    let header = input.array::<MAGIC_BYTES>()?;
    let digits = MAGICS.iter().find_map(|magic| header.strip_prefix(*magic));
    let number = digits.and_then(|digits| str::from_utf8(digits).ok()?.parse().ok());
    Version::new(number.ok_or(Error::Corrupt("it lacks the header of an RDB file"))?)
}

impl<R: Read, S: KeySink> Decoder<'_, R, S> {
    fn records(&mut self) -> Result<()> {
        const NO_EVICTION: u8 = 241;
        const HASH_TEMPLATE: u8 = 242;
        const KEY_METADATA: u8 = 243;
        const SLOT_IMPORT: u8 = 243;
        const SLOT_SIZES: u8 = 244;
        const FUNCTIONS: u8 = 245;
        const MODULE_DATA: u8 = 247;
        const IDLE_TIME: u8 = 248;
        const FREQUENCY: u8 = 249;
        const AUXILIARY: u8 = 250;
        const TABLE_SIZES: u8 = 251;
        const DEADLINE_MS: u8 = 252;
        const DEADLINE_S: u8 = 253;
        const DATABASE: u8 = 254;
        const END: u8 = 255;

        let (mut database, mut expires_at_ms) = (0, None);
        loop {
            match (self.input.byte()?, self.version) {
                (END, Redis(..5)) => return Ok(()),
                (END, _) => return self.check_sum(),
                (DATABASE, _) => database = self.input.number()?,
                (DEADLINE_S, _) => {
                    expires_at_ms = Some(1_000 * i64::from(i32::from_le_bytes(self.input.array()?)))
                }
                (DEADLINE_MS, _) => expires_at_ms = Some(i64::from_le_bytes(self.input.array()?)),
                (TABLE_SIZES, _) => self.input.skip_numbers(2)?,
                (SLOT_SIZES, _) => self.input.skip_numbers(3)?,
                (AUXILIARY, _) => foreign::skip_pair(&mut self.input)?,
                (FREQUENCY, _) => self.input.skip(1)?,
                (IDLE_TIME, _) => self.input.skip_numbers(1)?,
                (NO_EVICTION, Redis(16..)) => {}
                (FUNCTIONS, _) => {
                    let source = self.string(MAX_VALUE_BYTES)?.unwrap_or_default();
                    let first_line = source.into_iter().take_while(|&byte| byte != b'\n').take(80);
                    self.sink.unsupported_beside_keys(Unsupported::Functions(
                        first_line.map(char::from).collect(),
                    ));
                }
                (MODULE_DATA, _) => {
                    self.sink.unsupported_beside_keys(foreign::module(self.input.number()?));
                    foreign::skip_module_data(&mut self.input)?;
                }
                (KEY_METADATA, Redis(13..)) => {
                    self.sink.unsupported_beside_keys(Unsupported::Module("metadata on keys".into()));
                    self.input
                        .skip_each(|class| class.skip(4).and_then(|()| foreign::skip_module_data(class)))?;
                }
                (HASH_TEMPLATE, Redis(15..)) => {
                    let (id, names) = (self.input.number()?, self.names()?);
                    self.templates.insert(id, names);
                }
                (SLOT_IMPORT, Valkey(_)) => return Err(Error::SlotImport),
                (code, _) => self.key(code, database, expires_at_ms.take())?,
            }
        }
    }

    fn key(&mut self, code: u8, database: u64, expires_at_ms: Option<i64>) -> Result<()> {
        let name = self.string(MAX_VALUE_BYTES)?;
        self.sink.begin_key(database, name.as_deref().unwrap_or(b"(a name of over 1 MiB)"))?;
        if name.is_none() {
            self.unsupported(Unsupported::KeyTooLarge)?;
        }
        self.value(code)?;
        Ok(self.sink.end_key(expires_at_ms)?)
    }

    fn check_sum(&mut self) -> Result<()> {
        let computed = self.input.checksum();
        // A server with `rdbchecksum no` writes 0.
        if [0, computed].contains(&u64::from_le_bytes(self.input.array()?)) {
            Ok(())
        } else {
            Err(Error::Checksum)
        }
    }
}
