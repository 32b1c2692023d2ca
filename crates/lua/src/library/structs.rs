//! The `struct` library, which packs values into binary strings.

use super::support::{Library, Output, return_bytes, return_number};
use crate::meter::steps_for_bytes;
use crate::number::truncate_unsigned;
use crate::vm::Function::Native;
use crate::vm::{Raise, Result, Stack};

pub const LIBRARY: Library = Library {
    name: "struct",
    functions: &[("pack", Native(pack)), ("unpack", Native(unpack)), ("size", Native(size))],
    constants: &[],
};

const MAX_INTEGER_BYTES: usize = 32;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Signed,
    Unsigned,
    Float,
    Padding,
    /// So many bytes. A size of 0 means a whole string, or when unpacking as many as the last number says.
    Bytes,
    ZeroTerminated,
    /// No field, but a setting for those that follow.
    Option(u8),
}

/// Reads a format string.
struct Format<'a> {
    rest: &'a [u8],
    is_big_endian: bool,
    alignment: usize,
}

impl<'a> Format<'a> {
    fn new(stack: &Stack<'a>) -> Result<Self> {
        let text = stack.string_argument(1)?;
        stack.charge(3 * text.len() as u64)?;
        Ok(Self { rest: super::pattern::until_zero(text), is_big_endian: false, alignment: 1 })
    }

    fn number(&mut self, default: usize) -> Result<usize> {
        let (digits, rest) =
            self.rest.split_at(self.rest.iter().take_while(|byte| byte.is_ascii_digit()).count());
        self.rest = rest;
        let number = digits
            .iter()
            .try_fold(0_i32, |sum, digit| sum.checked_mul(10)?.checked_add((digit - b'0').into()));
        Ok(if digits.is_empty() { default } else { number.ok_or("integral size overflow")? as usize })
    }

    /// The next field's kind, its size, and the padding that aligns it if it follows `offset`.
    fn next(&mut self, offset: usize) -> Result<Option<(Kind, usize, usize)>> {
        let Some(&option) = self.rest.split_off_first() else { return Ok(None) };
        let integer = if option.is_ascii_lowercase() { Kind::Signed } else { Kind::Unsigned };
        let (kind, size) = match option {
            b'b' | b'B' => (integer, 1),
            b'h' | b'H' => (integer, 2),
            b'l' | b'L' | b'T' => (integer, 8),
            b'i' | b'I' => match self.number(4)? {
                size @ ..=MAX_INTEGER_BYTES => (integer, size),
                size => {
                    return Err(Raise::Message(format!(
                        "integral size {size} is larger than limit of {MAX_INTEGER_BYTES}"
                    )));
                }
            },
            b'f' => (Kind::Float, 4),
            b'd' => (Kind::Float, 8),
            b'x' => (Kind::Padding, 1),
            b'c' => (Kind::Bytes, self.number(1)?),
            b's' => (Kind::ZeroTerminated, 0),
            _ => (Kind::Option(option), 0),
        };
        let alignment = if kind == Kind::Bytes { 1 } else { size.clamp(1, self.alignment) };
        Ok(Some((kind, size, (alignment - (offset & (alignment - 1))) & (alignment - 1))))
    }

    fn set_option(&mut self, option: u8) -> Result<()> {
        match option {
            b' ' => {}

            b'<' | b'>' => self.is_big_endian = option == b'>',
            b'!' => match self.number(8)? {
                alignment if alignment.is_power_of_two() => self.alignment = alignment,
                alignment => {
                    return Err(Raise::Message(format!("alignment {alignment} is not a power of 2")));
                }
            },
            _ => return Err(Raise::Argument(1, format!("invalid format option '{}'", char::from(option)))),
        }
        Ok(())
    }

    fn write(&self, bits: u64, size: usize, out: &mut Vec<u8>) {
        let start = out.len();
        out.extend(bits.to_le_bytes().into_iter().chain(std::iter::repeat(0)).take(size));
        if self.is_big_endian {
            out[start..].reverse();
        }
    }

    fn read(&self, kind: Kind, bytes: &[u8]) -> f64 {
        let append = |bits: u64, &byte| bits << 8 | u64::from(byte);
        let bits =
            if self.is_big_endian { bytes.iter().fold(0, append) } else { bytes.iter().rfold(0, append) };
        match (kind, bytes.len()) {
            (Kind::Float, 4) => f32::from_bits(bits as u32).into(),
            (Kind::Float, _) => f64::from_bits(bits),
            (Kind::Signed, size @ 1..8) => ((bits << (64 - 8 * size)) as i64 >> (64 - 8 * size)) as f64,
            (Kind::Signed, _) => bits as i64 as f64,
            _ => bits as f64,
        }
    }
}

fn pack(stack: &mut Stack) -> Result<usize> {
    let (mut format, mut output, mut slot) = (Format::new(stack)?, Output::default(), 1);
    while let Some((kind, size, padding)) = format.next(output.0.len())? {
        output.append(stack, &[0; MAX_INTEGER_BYTES][..padding])?;
        slot += usize::from(!matches!(kind, Kind::Padding | Kind::Option(_)));
        match kind {
            Kind::Option(option) => format.set_option(option)?,
            Kind::Padding => output.append(stack, &[0])?,
            _ if slot > stack.arguments() => {
                let expected =
                    if matches!(kind, Kind::Bytes | Kind::ZeroTerminated) { "string" } else { "number" };
                return Err(Raise::Argument(slot, format!("{expected} expected, got nil")));
            }
            Kind::Bytes | Kind::ZeroTerminated => {
                let text = stack.string_argument(slot)?;
                let field = if size == 0 { Some(text) } else { text.get(..size) };
                output.append(
                    stack,
                    field.ok_or_else(|| Raise::Argument(slot + 1, "string too short".into()))?,
                )?;
                output.0.extend((kind == Kind::ZeroTerminated).then_some(0));
            }
            Kind::Signed | Kind::Unsigned | Kind::Float => {
                let number = stack.number_argument(slot)?;
                let bits = match (kind, size) {
                    (Kind::Float, 4) => (number as f32).to_bits().into(),
                    (Kind::Float, _) => number.to_bits(),
                    _ => truncate_unsigned(number),
                };
                format.write(bits, size, output.grow(stack, size)?);
            }
        }
    }
    return_bytes(stack, &output.0)
}

fn unpack(stack: &mut Stack) -> Result<usize> {
    let (mut format, data) = (Format::new(stack)?, stack.string_argument(2)?);
    let offset = (stack.integer_argument(3, Some(1))? as usize).checked_sub(1);
    let mut offset = offset.ok_or_else(|| Raise::Argument(3, "offset must be 1 or greater".into()))?;
    let too_short = || Raise::Argument(2, "data string too short".into());
    while let Some((kind, mut size, padding)) = format.next(offset)? {
        offset = offset.saturating_add(padding);
        let rest = data.get(offset..).ok_or_else(too_short)?;
        stack.reserve_results(2).map_err(|_| "stack overflow (too many results)")?;
        if kind == Kind::ZeroTerminated {
            size = memchr::memchr(0, rest).ok_or("unfinished string in data")? + 1;
        } else if (kind, size) == (Kind::Bytes, 0) {
            let has_result = stack.top() > stack.arguments();
            let length = if has_result { stack.to_number(stack.top())? } else { None };
            size = truncate_unsigned(length.ok_or("format 'c0' needs a previous size")?) as usize;
            stack.pop();
        }
        let field = rest.get(..size).ok_or_else(too_short)?;
        stack.charge(steps_for_bytes(size))?;
        match kind {
            Kind::Option(option) => format.set_option(option)?,
            Kind::Padding => {}
            Kind::Bytes => stack.push_bytes(field)?,
            Kind::ZeroTerminated => stack.push_bytes(&field[..size - 1])?,
            Kind::Signed | Kind::Unsigned | Kind::Float => stack.push_number(format.read(kind, field)),
        }
        offset += size;
    }
    stack.push_number((offset as i64).wrapping_add(1) as f64);
    Ok(stack.top() - stack.arguments())
}

fn size(stack: &mut Stack) -> Result<usize> {
    let (mut format, mut total) = (Format::new(stack)?, 0);
    while let Some((kind, size, padding)) = format.next(total)? {
        match (kind, size) {
            (Kind::ZeroTerminated, _) => {
                return Err(Raise::Argument(1, "option 's' has no fixed size".into()));
            }
            (Kind::Bytes, 0) => return Err(Raise::Argument(1, "option 'c0' has no fixed size".into())),
            (Kind::Option(option), _) if !option.is_ascii_alphanumeric() => format.set_option(option)?,
            _ => total += padding + size,
        }
    }
    return_number(stack, total as f64)
}
