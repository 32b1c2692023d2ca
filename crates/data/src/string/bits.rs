//! A string as an array of bits. Bit 0 is the most significant bit of the first byte.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// The range of `BITCOUNT` or `BITPOS`. Both ends are inclusive, and negative ones count from the end of the string.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BitRange {
    /// The first index.
    pub start: i64,
    /// The last index, if the client gave one.
    pub end: Option<i64>,
    /// The indexes count bits, and not bytes.
    pub counts_bits: bool,
}

/// An integer inside a string.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BitField {
    /// Its first bit.
    pub offset: u32,
    /// Its width: from 1 to 64 if it is signed, and to 63 if not.
    pub bits: u8,
    /// It is in two's complement.
    pub is_signed: bool,
}

/// What to do with a value that does not fit its [`BitField`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum OnOverflow {
    /// Keep its lowest bits.
    Wrap,
    /// Write the nearest value that fits.
    Saturate,
    /// Write nothing.
    Fail,
}

impl BitRange {
    pub(super) fn is_reversed(self) -> bool {
        self.start < 0 && self.end.is_some_and(|end| end < self.start)
    }

    /// The bits that it covers in a string of this length.
    pub(super) fn resolve(self, length_bytes: usize) -> Range<usize> {
        let unit_bits = if self.counts_bits { 1 } else { 8 };
        let units = super::resolve(self.start, self.end.unwrap_or(-1), 8 * length_bytes / unit_bits);
        units.start * unit_bits..units.end * unit_bits
    }
}

impl BitField {
    /// The length that a string needs to hold the field.
    pub fn end_byte(self) -> u64 {
        self.positions().end.div_ceil(8) as u64
    }

    fn positions(self) -> Range<usize> {
        self.offset as usize..self.offset as usize + usize::from(self.bits)
    }

    /// Bits beyond the end of the string are 0.
    pub(super) fn get(self, bytes: &[u8]) -> i64 {
        self.wrap(self.positions().fold(0, |value, at| value << 1 | i128::from(bit(bytes, at))))
    }

    /// Returns the old value, unless nothing is written.
    pub(super) fn set(self, bytes: &mut [u8], new: i64, on_overflow: OnOverflow) -> Option<i64> {
        // As in Redis, a negative value is too large for an unsigned field, and not too small.
        let new = if self.is_signed { new.into() } else { (new as u64).into() };
        let old = self.get(bytes);
        self.write(bytes, new, on_overflow).map(|_| old)
    }

    /// Returns the new value, unless nothing is written.
    pub(super) fn increment(self, bytes: &mut [u8], by: i64, on_overflow: OnOverflow) -> Option<i64> {
        self.write(bytes, i128::from(self.get(bytes)) + i128::from(by), on_overflow)
    }

    fn write(self, bytes: &mut [u8], value: i128, on_overflow: OnOverflow) -> Option<i64> {
        let nearest = value.clamp(self.least(), self.least() + (1 << self.bits) - 1);
        let value = match on_overflow {
            OnOverflow::Wrap => self.wrap(value),
            OnOverflow::Fail if nearest != value => return None,
            OnOverflow::Saturate | OnOverflow::Fail => nearest as i64,
        };
        for (shift, at) in self.positions().rev().enumerate() {
            let mask = 0x80 >> (at % 8);
            bytes[at / 8] = bytes[at / 8] & !mask | if value >> shift & 1 == 1 { mask } else { 0 };
        }
        Some(value)
    }

    fn least(self) -> i128 {
        if self.is_signed { -(1 << (self.bits - 1)) } else { 0 }
    }

    fn wrap(self, value: i128) -> i64 {
        ((value - self.least()).rem_euclid(1 << self.bits) + self.least()) as i64
    }
}

fn bit(bytes: &[u8], at: usize) -> bool {
    bytes.get(at / 8).is_some_and(|byte| byte & 0x80 >> (at % 8) != 0)
}

/// Splits a range into the bits before its first whole word, its whole words, and the bits after those.
fn split(bytes: &[u8], bits: Range<usize>) -> (Range<usize>, &[[u8; 8]], Range<usize>) {
    let start = bits.start.next_multiple_of(8).min(bits.end);
    let words = bytes[start / 8..bits.end / 8].as_chunks().0;
    (bits.start..start, words, start + 64 * words.len()..bits.end)
}

pub(super) fn count(bytes: &[u8], bits: Range<usize>) -> usize {
    let (head, words, tail) = split(bytes, bits);
    let in_words: usize = words.iter().map(|word| u64::from_ne_bytes(*word).count_ones() as usize).sum();
    in_words + head.chain(tail).filter(|&at| bit(bytes, at)).count()
}

pub(super) fn find(bytes: &[u8], wanted: bool, bits: Range<usize>) -> Option<usize> {
    let (head, words, tail) = split(bytes, bits);
    let without = [if wanted { 0 } else { u8::MAX }; 8];
    let rest = head.end + 64 * words.iter().take_while(|word| **word == without).count()..tail.end;
    head.chain(rest).find(|&at| bit(bytes, at) == wanted)
}
