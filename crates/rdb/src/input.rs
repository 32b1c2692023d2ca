//! The bytes of a file or a payload: numbers, lengths and the checksum.

use std::io::{self, Read};

use crc::{CRC_64_REDIS, Crc, Digest, Table};

use crate::error::{Error, Result};

pub(crate) static CRC: Crc<u64, Table<16>> = Crc::<u64, Table<16>>::new(&CRC_64_REDIS);

/// What stands in front of a string.
pub(crate) enum Prefix {
    Length(u64),
    /// The string is this number in decimal.
    Integer(i64),
    Compressed,
}

/// Reads no byte beyond those that it is asked for.
pub(crate) struct Input<R> {
    reader: R,
    crc: Digest<'static, u64, Table<16>>,
    pub offset: u64,
}

impl<R: Read> Read for Input<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.reader.read(buffer)?;
        self.crc.update(&buffer[..count]);
        self.offset += count as u64;
        Ok(count)
    }
}

impl<R: Read> Input<R> {
    pub fn new(reader: R) -> Self {
        Self { reader, crc: CRC.digest(), offset: 0 }
    }

    /// Of all bytes so far.
    pub fn checksum(&self) -> u64 {
        self.crc.clone().finalize()
    }

    pub fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let mut bytes = [0; N];
        self.read_exact(&mut bytes)?;
        Ok(bytes)
    }

    pub fn byte(&mut self) -> Result<u8> {
        self.array().map(|[byte]| byte)
    }

    /// Memory grows with the bytes that are there, and not with `count`.
    pub fn exactly(&mut self, count: u64) -> Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(count.min(64 << 10) as usize);
        self.take(count).read_to_end(&mut bytes)?;
        if bytes.len() as u64 == count { Ok(bytes) } else { Err(Error::Truncated) }
    }

    pub fn skip(&mut self, count: u64) -> Result<()> {
        if io::copy(&mut self.take(count), &mut io::sink())? == count {
            Ok(())
        } else {
            Err(Error::Truncated)
        }
    }

    pub fn prefix(&mut self) -> Result<Prefix> {
        Ok(match self.byte()? {
            first @ 0..0x40 => Prefix::Length(first.into()),
            first @ 0x40..0x80 => Prefix::Length(u16::from_be_bytes([first & 0x3f, self.byte()?]).into()),
            0x80 => Prefix::Length(u32::from_be_bytes(self.array()?).into()),
            0x81 => Prefix::Length(u64::from_be_bytes(self.array()?)),
            0xc0 => Prefix::Integer(i8::from_le_bytes(self.array()?).into()),
            0xc1 => Prefix::Integer(i16::from_le_bytes(self.array()?).into()),
            0xc2 => Prefix::Integer(i32::from_le_bytes(self.array()?).into()),
            0xc3 => Prefix::Compressed,
            _ => return Err(Error::Corrupt("a length has an unknown encoding")),
        })
    }

    /// A length, a count or any other unsigned number.
    pub fn number(&mut self) -> Result<u64> {
        match self.prefix()? {
            Prefix::Length(number) => Ok(number),
            _ => Err(Error::Corrupt("a string stands in place of a length")),
        }
    }

    pub fn skip_numbers(&mut self, count: u64) -> Result<()> {
        (0..count).try_for_each(|_| self.number().map(drop))
    }

    pub fn skip_string(&mut self) -> Result<()> {
        match self.prefix()? {
            Prefix::Length(length) => self.skip(length),
            Prefix::Integer(_) => Ok(()),
            Prefix::Compressed => {
                let (stored, _length) = (self.number()?, self.number()?);
                self.skip(stored)
            }
        }
    }

    /// Reads a count, and calls `skip_one` that often.
    pub fn skip_each(&mut self, mut skip_one: impl FnMut(&mut Self) -> Result<()>) -> Result<()> {
        (0..self.number()?).try_for_each(|_| skip_one(self))
    }
}
