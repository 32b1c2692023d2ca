//! The state of one reading, and the strings that everything is made of.

use std::collections::HashMap;
use std::io::Read;
use std::rc::Rc;

use skein_data::Blob;
use skein_data::limits::MAX_VALUE_BYTES;

use crate::element::{Element, Unsupported, ValueSink};
use crate::error::{Error, Result, ensure};
use crate::input::{Input, Prefix};

/// Three bytes of LZF stand for 264 at most.
const MAX_LZF_RATIO: u64 = 88;

/// A version of the format. Up to 11 it is common to both. After that the same type code can mean different things.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Version {
    Redis(u16),
    Valkey(u16),
}

impl Version {
    pub fn new(number: u16) -> Result<Self> {
        match number {
            1..=17 => Ok(Self::Redis(number)),
            80..=81 => Ok(Self::Valkey(number)),
            _ => Err(Error::Version(number)),
        }
    }
}

pub(crate) struct Decoder<'s, R, S> {
    pub input: Input<R>,
    pub version: Version,
    pub sink: &'s mut S,
    /// The lists of field names that the hashes of a file share, by their ids.
    pub templates: HashMap<u64, Rc<[Option<Blob>]>>,
}

impl<'s, R: Read, S: ValueSink> Decoder<'s, R, S> {
    pub fn new(input: Input<R>, version: Version, sink: &'s mut S) -> Self {
        Self { input, version, sink, templates: HashMap::new() }
    }

    /// Reads a string, or passes over it and returns `None` if it is longer than `max_bytes`.
    pub fn string(&mut self, max_bytes: usize) -> Result<Option<Vec<u8>>> {
        let (compressed, length) = match self.input.prefix()? {
            Prefix::Integer(integer) => return Ok(Some(integer.to_string().into_bytes())),
            Prefix::Length(length) => (None, length),
            Prefix::Compressed => (Some(self.input.number()?), self.input.number()?),
        };
        let is_possible = |stored: u64| length / MAX_LZF_RATIO <= stored && stored / 2 <= length;
        ensure(compressed.is_none_or(is_possible), "a compressed string has an impossible length")?;
        if length > max_bytes as u64 {
            return self.input.skip(compressed.unwrap_or(length)).map(|()| None);
        }
        self.sink.allocating(length as usize)?;
        let Some(stored) = compressed else { return self.input.exactly(length).map(Some) };
        match lzf::decompress(&self.input.exactly(stored)?, length as usize) {
            Ok(bytes) if bytes.len() as u64 == length => Ok(Some(bytes)),
            _ => Err(Error::Corrupt("a compressed string is damaged")),
        }
    }

    /// Reads a string of an element. `None` if it is too long for Skein.
    pub fn word(&mut self) -> Result<Option<Blob>> {
        Ok(self.string(MAX_VALUE_BYTES)?.map(Blob::from))
    }

    /// Gives the sink an element. `None` stands for one that was too long to read.
    pub fn emit(&mut self, element: Option<Element>) -> Result<()> {
        match element.filter(Element::fits) {
            Some(element) => Ok(self.sink.element(element)?),
            None => self.unsupported(Unsupported::ValueTooLarge),
        }
    }

    pub fn unsupported(&mut self, what: Unsupported) -> Result<()> {
        Ok(self.sink.unsupported(what)?)
    }
}
