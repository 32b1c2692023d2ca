//! Reads one value, in any of its encodings.

use std::io::Read;
use std::rc::Rc;

use roaring::RoaringTreemap;
use skein_data::limits::MAX_VALUE_BYTES;
use skein_data::{Blob, Score, parse_integer};

use crate::decoder::Decoder;
use crate::decoder::Version::{Redis, Valkey};
use crate::element::{Element, Unsupported, ValueSink};
use crate::error::{Error, Result, ensure};
use crate::foreign;
use crate::packed::Packing::{Intset, Listpack, Ziplist, Zipmap};
use crate::packed::{Entries, MAX_PACKED_BYTES, Packing};

/// The type codes of the plain encodings, which are the ones that `DUMP` writes.
pub(crate) const STRING: u8 = 0;
pub(crate) const LIST: u8 = 1;
pub(crate) const SET: u8 = 2;
pub(crate) const HASH: u8 = 4;
pub(crate) const SORTED_SET: u8 = 5;
pub(crate) const TIMED_HASH: u8 = 24;

type Names = Rc<[Option<Blob>]>;

impl<R: Read, S: ValueSink> Decoder<'_, R, S> {
    /// Reads a value that has this type code.
    pub fn value(&mut self, code: u8) -> Result<()> {
        match (code, self.version) {
            (STRING, _) => self.word().and_then(|word| self.emit(word.map(Element::String))),
            (33, Redis(16..)) => self.bitmap(),

            (LIST, _) => self.each(|this| Ok(this.word()?.map(Element::Item))),
            (10, _) => self.packed(Ziplist, item),
            (14, _) => (0..self.input.number()?).try_for_each(|_| self.packed(Ziplist, item)),
            (18, _) => (0..self.input.number()?).try_for_each(|_| self.list_node()),

            (SET, _) => self.each(Self::member),
            (11, _) => self.packed(Intset, member),
            (20, _) => self.packed(Listpack, member),
            (34, Redis(16..)) => self.input.skip(8).and_then(|()| self.packed_with_deadlines(member)),
            (35, Redis(16..)) => self.input.skip(8).and_then(|()| self.each_after_deadline(1, Self::member)),

            (3, _) => self.each(|this| scored(this.word()?, this.decimal_score()?)),
            (SORTED_SET, _) => {
                self.each(|this| scored(this.word()?, f64::from_le_bytes(this.input.array()?)))
            }
            (12, _) => self.packed(Ziplist, packed_scored),
            (17, _) => self.packed(Listpack, packed_scored),

            (HASH, _) => self.each(Self::field),
            (9, _) => self.packed(Zipmap, field),
            (13, _) => self.packed(Ziplist, field),
            (16, _) => self.packed(Listpack, field),
            (22, Redis(12..)) => self.each_after_deadline(1, Self::field),
            (23, Redis(12..)) => self.packed_with_deadlines(field),
            // The same two, after the earliest deadline. In the first, the others count from that.
            (TIMED_HASH, Redis(12..)) => {
                let earliest_ms = i64::from_le_bytes(self.input.array()?);
                self.each_after_deadline(earliest_ms, Self::field)
            }
            (25, Redis(12..)) => self.input.skip(8).and_then(|()| self.packed_with_deadlines(field)),
            (22, Valkey(_)) => self.each(|this| {
                let (field, deadline) = (this.field()?, i64::from_le_bytes(this.input.array()?));
                this.with_deadline(field, Some(deadline).filter(|&ms| ms != -1))
            }),
            (29, Redis(15..)) => self.own_template().and_then(|names| self.packed_values(Some(names))),
            (30, Redis(15..)) => self.packed_values(None),
            (31, Redis(15..)) => self.own_template().and_then(|names| self.plain_values(&names)),
            (32, Redis(15..)) => {
                let id = self.input.number()?;
                self.plain_values(&self.template(Some(id))?)
            }

            (15 | 19 | 21, _) | (26 | 27, Redis(13..)) => self.stream(code),

            (7, _) => {
                let id = self.input.number()?;
                self.unsupported(foreign::module(id))?;
                foreign::skip_module_data(&mut self.input)
            }
            (28, Redis(14..)) => {
                self.unsupported(Unsupported::OtherType("array".into()))?;
                foreign::skip_array(&mut self.input)
            }
            (23, Valkey(81..)) => {
                self.unsupported(Unsupported::OtherType("pathhash".into()))?;
                foreign::skip_path_hash(&mut self.input)
            }
            _ => Err(Error::UnknownType(code)),
        }
    }

    /// Reads a count, and that many elements.
    fn each(&mut self, read: impl Fn(&mut Self) -> Result<Option<Element>>) -> Result<()> {
        (0..self.input.number()?).try_for_each(|_| read(self).and_then(|element| self.emit(element)))
    }

    /// Before each element is 0 for no deadline, 1 for `first_ms`, and so on.
    fn each_after_deadline(
        &mut self,
        first_ms: i64,
        read: fn(&mut Self) -> Result<Option<Element>>,
    ) -> Result<()> {
        self.each(|this| {
            let (later_ms, element) = (this.input.number()?.checked_sub(1), read(this)?);
            this.with_deadline(element, later_ms.map(|ms| first_ms.saturating_add_unsigned(ms)))
        })
    }

    /// A set keeps its encoding with deadlines after the last of them has gone, and can then be taken.
    fn with_deadline(
        &mut self,
        element: Option<Element>,
        deadline_ms: Option<i64>,
    ) -> Result<Option<Element>> {
        match element {
            Some(Element::Field(name, value)) => Ok(Some(Element::of_field(name, value, deadline_ms))),
            Some(_) if deadline_ms.is_some() => {
                self.unsupported(Unsupported::FieldLifetimes).map(|()| element)
            }
            _ => Ok(element),
        }
    }

    fn member(&mut self) -> Result<Option<Element>> {
        Ok(self.word()?.map(Element::Member))
    }

    fn field(&mut self) -> Result<Option<Element>> {
        Ok(named(self.word()?, self.word()?))
    }

    fn decimal_score(&mut self) -> Result<f64> {
        match self.input.byte()? {
            253 => Ok(f64::NAN),
            254 => Ok(f64::INFINITY),
            255 => Ok(f64::NEG_INFINITY),
            length => self.input.exactly(length.into()).map(|text| parse_score(&text)),
        }
    }

    fn list_node(&mut self) -> Result<()> {
        match self.input.number()? {
            1 => self.word().and_then(|word| self.emit(word.map(Element::Item))),
            2 => self.packed(Listpack, item),
            _ => Err(Error::Corrupt("a list has a node of an unknown kind")),
        }
    }

    /// Reads a string, and has `read` take all entries out of it.
    fn unpack(
        &mut self,
        packing: Packing,
        read: impl FnOnce(&mut Self, &mut Entries) -> Result<()>,
    ) -> Result<()> {
        let Some(bytes) = self.string(MAX_PACKED_BYTES)? else { return self.emit(None) };
        let mut entries = Entries::new(packing, &bytes)?;
        read(self, &mut entries)?;
        ensure(!entries.has_more()?, "a hash has more values than fields")
    }

    fn unpack_each(
        &mut self,
        packing: Packing,
        mut read_one: impl FnMut(&mut Self, &mut Entries) -> Result<()>,
    ) -> Result<()> {
        self.unpack(packing, |this, entries| {
            while entries.has_more()? {
                read_one(this, entries)?;
            }
            Ok(())
        })
    }

    fn packed(&mut self, packing: Packing, read: fn(&mut Entries) -> Result<Option<Element>>) -> Result<()> {
        self.unpack_each(packing, |this, entries| this.emit(read(entries)?))
    }

    fn packed_with_deadlines(&mut self, read: fn(&mut Entries) -> Result<Option<Element>>) -> Result<()> {
        self.unpack_each(Listpack, |this, entries| {
            let element = read(entries)?;
            let deadline_ms =
                parse_integer(&entries.entry()?).ok_or(Error::Corrupt("a deadline is no number"))?;
            let element = this.with_deadline(element, Some(deadline_ms).filter(|&ms| ms != 0))?;
            this.emit(element)
        })
    }

    /// Reads a count, and that many names of fields.
    pub fn names(&mut self) -> Result<Names> {
        let count = self.input.number()?;
        let name = |_| {
            self.sink.allocating(size_of::<Blob>())?;
            self.word()
        };
        (0..count).map(name).collect()
    }

    /// The field names that a payload carries in front of the values.
    fn own_template(&mut self) -> Result<Names> {
        let mut names = Vec::new();
        match self.input.number()? {
            0 => self.unpack_each(Listpack, |this, entries| {
                this.sink.allocating(size_of::<Blob>())?;
                entries.entry().map(|name| names.push(Some(name)))
            })?,
            1 => return self.names(),
            _ => return Err(Error::Corrupt("a hash has field names of an unknown kind")),
        }
        Ok(names.into())
    }

    fn template(&self, id: Option<u64>) -> Result<Names> {
        id.and_then(|id| self.templates.get(&id).cloned())
            .ok_or(Error::Corrupt("a hash has an unknown template"))
    }

    fn plain_values(&mut self, names: &Names) -> Result<()> {
        names.iter().try_for_each(|name| self.word().and_then(|value| self.emit(named(name.clone(), value))))
    }

    /// A template's id and then the values. The id counts only if the hash has no `names` of its own.
    fn packed_values(&mut self, names: Option<Names>) -> Result<()> {
        self.unpack(Listpack, |this, entries| {
            let id = parse_integer(&entries.entry()?).and_then(|id| id.try_into().ok());
            let names = names.map_or_else(|| this.template(id), Ok)?;
            names.iter().try_for_each(|name| this.emit(named(name.clone(), Some(entries.entry()?))))
        })
    }

    /// A string that is stored as its length and the positions of its set bits.
    fn bitmap(&mut self) -> Result<()> {
        const DAMAGED: Error = Error::Corrupt("a bitmap is damaged");
        let (length, stored) = (self.input.number()?, self.string(4 * MAX_VALUE_BYTES)?);
        let Some(stored) = stored.filter(|_| length <= MAX_VALUE_BYTES as u64) else {
            return self.emit(None);
        };
        // Each bit is set by itself.
        self.sink.allocating(8 * length as usize)?;
        let mut bytes = vec![0; length as usize];
        for bit in RoaringTreemap::deserialize_from(&stored[..]).or(Err(DAMAGED))? {
            *bytes.get_mut((bit / 8) as usize).ok_or(DAMAGED)? |= 0x80 >> (bit % 8);
        }
        self.emit(Some(Element::String(bytes.into())))
    }
}

fn item(entries: &mut Entries) -> Result<Option<Element>> {
    Ok(Some(Element::Item(entries.entry()?)))
}

fn member(entries: &mut Entries) -> Result<Option<Element>> {
    Ok(Some(Element::Member(entries.entry()?)))
}

fn field(entries: &mut Entries) -> Result<Option<Element>> {
    Ok(Some(Element::Field(entries.entry()?, entries.entry()?)))
}

fn packed_scored(entries: &mut Entries) -> Result<Option<Element>> {
    scored(Some(entries.entry()?), parse_score(&entries.entry()?))
}

fn named(name: Option<Blob>, value: Option<Blob>) -> Option<Element> {
    Some(Element::Field(name?, value?))
}

fn scored(member: Option<Blob>, score: f64) -> Result<Option<Element>> {
    let score = Score::new(score).ok_or(Error::Corrupt("a score is not a number"))?;
    Ok(member.map(|member| Element::Scored(member, score)))
}

fn parse_score(text: &[u8]) -> f64 {
    str::from_utf8(text).ok().and_then(|text| text.parse().ok()).unwrap_or(f64::NAN)
}
