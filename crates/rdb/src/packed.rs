//! The four encodings that pack a small collection into one string.

use skein_data::Blob;

use crate::error::{Error, Result, ensure};

/// A packed collection is held in memory whole. With Redis's usual settings it has a few KiB.
pub(crate) const MAX_PACKED_BYTES: usize = 256 << 20;
const END: u8 = 0xff;
const DAMAGED: &str = "a packed collection is damaged";

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Packing {
    /// Hashes before Redis 2.6.
    Zipmap,
    /// Lists, hashes and sorted sets before Redis 7.
    Ziplist,
    /// Sets of integers.
    Intset,
    Listpack,
}

/// The strings in a packed collection, in order.
pub(crate) struct Entries<'a> {
    packing: Packing,
    rest: &'a [u8],
    /// How many are left, if the header says.
    left: Option<u64>,
    /// The width of an intset's integers.
    width: usize,
    /// The next entry of a zipmap is a value.
    is_value: bool,
}

impl<'a> Entries<'a> {
    pub fn new(packing: Packing, bytes: &'a [u8]) -> Result<Self> {
        let mut entries = Self { packing, rest: bytes, left: None, width: 0, is_value: false };
        entries.left = match packing {
            Packing::Zipmap => Some(entries.unsigned(1)?).filter(|&pairs| pairs < 254).map(|pairs| 2 * pairs),
            Packing::Intset => {
                entries.width = entries.unsigned(4)? as usize;
                ensure(matches!(entries.width, 2 | 4 | 8), DAMAGED)?;
                Some(entries.unsigned(4)?)
            }
            Packing::Ziplist | Packing::Listpack => {
                ensure(entries.unsigned(4)? == bytes.len() as u64, DAMAGED)?;
                let _offset_of_last = entries.take(if packing == Packing::Ziplist { 4 } else { 0 })?;
                Some(entries.unsigned(2)?).filter(|&count| count < u16::MAX.into())
            }
        };
        if packing != Packing::Intset {
            entries.rest = entries.rest.strip_suffix(&[END]).ok_or(Error::Corrupt(DAMAGED))?;
        }
        Ok(entries)
    }

    pub fn has_more(&self) -> Result<bool> {
        ensure(self.left.is_none_or(|left| (left == 0) == self.rest.is_empty()), DAMAGED)?;
        Ok(!self.rest.is_empty())
    }

    /// The next entry, which must exist.
    pub fn entry(&mut self) -> Result<Blob> {
        ensure(self.has_more()?, DAMAGED)?;
        self.left = self.left.map(|left| left - 1);
        match self.packing {
            Packing::Zipmap => self.zipmap_entry(),
            Packing::Ziplist => self.ziplist_entry(),
            Packing::Intset => self.integer(self.width),
            Packing::Listpack => self.listpack_entry(),
        }
    }

    fn zipmap_entry(&mut self) -> Result<Blob> {
        let length = self.short_or_long()?;
        let padding = self.unsigned(self.is_value.into())?;
        self.is_value = !self.is_value;
        let entry = self.string(length)?;
        self.take(padding as usize).map(|_| entry)
    }

    fn ziplist_entry(&mut self) -> Result<Blob> {
        let _length_of_previous = self.short_or_long()?;
        match self.unsigned(1)? {
            length @ 0..0x40 => self.string(length),
            high @ 0x40..0x80 => self.unsigned(1).and_then(|low| self.string((high & 0x3f) << 8 | low)),
            0x80 => self.unsigned(4).and_then(|length| self.string((length as u32).swap_bytes().into())),
            0xfe => self.integer(1),
            0xc0 => self.integer(2),
            0xf0 => self.integer(3),
            0xd0 => self.integer(4),
            0xe0 => self.integer(8),
            small @ 0xf1..=0xfd => Ok(decimal(small as i64 - 0xf1)),
            _ => Err(Error::Corrupt(DAMAGED)),
        }
    }

    fn listpack_entry(&mut self) -> Result<Blob> {
        let before = self.rest.len();
        let entry = match self.unsigned(1)? {
            small @ 0..0x80 => decimal(small as i64),
            length @ 0x80..0xc0 => self.string(length & 0x3f)?,
            high @ 0xc0..0xe0 => decimal(sign_extended((high & 0x1f) << 8 | self.unsigned(1)?, 13)),
            high @ 0xe0..0xf0 => self.unsigned(1).and_then(|low| self.string((high & 0x0f) << 8 | low))?,
            0xf0 => self.unsigned(4).and_then(|length| self.string(length))?,
            0xf1 => self.integer(2)?,
            0xf2 => self.integer(3)?,
            0xf3 => self.integer(4)?,
            0xf4 => self.integer(8)?,
            _ => return Err(Error::Corrupt(DAMAGED)),
        };
        // The entry's size follows, seven bits to a byte. Releases differ in how many bytes some sizes take.
        let (size, mut found) = ((before - self.rest.len()) as u64, self.unsigned(1)?);
        while found < size {
            let next = self.unsigned(1)?;
            ensure(next >= 0x80, DAMAGED)?;
            found = found << 7 | next & 0x7f;
        }
        ensure(found == size, DAMAGED).map(|()| entry)
    }

    /// A length in one byte, or else in four after a marker.
    fn short_or_long(&mut self) -> Result<u64> {
        match self.unsigned(1)? {
            short @ ..254 => Ok(short),
            254 => self.unsigned(4),
            _ => Err(Error::Corrupt(DAMAGED)),
        }
    }

    fn take(&mut self, count: usize) -> Result<&'a [u8]> {
        self.rest.split_off(..count).ok_or(Error::Corrupt(DAMAGED))
    }

    fn string(&mut self, length: u64) -> Result<Blob> {
        self.take(length as usize).map(Blob::new)
    }

    /// A little-endian number of `width` bytes.
    fn unsigned(&mut self, width: usize) -> Result<u64> {
        Ok(self.take(width)?.iter().rfold(0, |number, &byte| number << 8 | u64::from(byte)))
    }

    fn integer(&mut self, width: usize) -> Result<Blob> {
        self.unsigned(width).map(|number| decimal(sign_extended(number, 8 * width)))
    }
}

fn sign_extended(number: u64, bits: usize) -> i64 {
    (number << (64 - bits)) as i64 >> (64 - bits)
}

fn decimal(integer: i64) -> Blob {
    itoa::Buffer::new().format(integer).into()
}
