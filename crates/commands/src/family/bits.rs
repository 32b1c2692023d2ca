//! Strings as arrays of bits.

use skein_data::limits::MAX_VALUE_BYTES;
use skein_data::{BitField, BitRange, Blob, OnOverflow, Op, Output, StringOp, parse_integer};

use crate::Args;
use crate::error::Error;
use crate::plan::{Plan, integer, is};
use crate::procedure::Procedure;
use crate::reply::Shape;

type Planned = Result<Shape, Error>;

fn one(plan: &mut Plan, args: Args, op: StringOp) -> Planned {
    plan.push(args[0], op.into()).map(|()| Shape::First)
}

pub fn getbit(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, StringOp::GetField(single_bit(args[1])?))
}

pub fn setbit(plan: &mut Plan, args: Args) -> Planned {
    let field = single_bit(args[1])?;
    let bit = parse_integer(args[2]).filter(|bit| matches!(bit, 0 | 1));
    let bit = bit.ok_or(Error::Invalid("bit is not an integer or out of range"))?;
    one(plan, args, StringOp::SetField(field, bit, OnOverflow::Wrap))
}

fn single_bit(word: &[u8]) -> Result<BitField, Error> {
    Ok(BitField { offset: offset(word, 1)?, bits: 1, is_signed: false })
}

/// Reads an offset that counts in units of `unit_bits`.
fn offset(word: &[u8], unit_bits: u8) -> Result<u32, Error> {
    let offset = parse_integer(word).and_then(|units| units.checked_mul(unit_bits.into())?.try_into().ok());
    offset.ok_or(Error::Invalid("bit offset is not an integer or out of range"))
}

/// `BITCOUNT key [start end [BYTE | BIT]]`
pub fn bitcount(plan: &mut Plan, args: Args) -> Planned {
    if args.len() == 2 {
        return Err(Error::Syntax);
    }
    one(plan, args, StringOp::CountBits(range(&args[1..])?))
}

/// `BITPOS key bit [start [end [BYTE | BIT]]]`
pub fn bitpos(plan: &mut Plan, args: Args) -> Planned {
    match integer(args[1])? {
        bit @ (0 | 1) => one(plan, args, StringOp::FindBit(bit == 1, range(&args[2..])?)),
        _ => Err(Error::Invalid("The bit argument must be 1 or 0.")),
    }
}

fn range(words: Args) -> Result<BitRange, Error> {
    let counts_bits = match words.get(2..).unwrap_or_default() {
        [] => false,
        [unit] if is(unit, "BIT") || is(unit, "BYTE") => is(unit, "BIT"),
        _ => return Err(Error::Syntax),
    };
    let index = |at: usize| words.get(at).map(|word| integer(word)).transpose();
    Ok(BitRange { start: index(0)?.unwrap_or(0), end: index(1)?, counts_bits })
}

/// `BITOP AND | OR | XOR | NOT destination key...`. Shorter strings count as padded with zeros.
pub fn bitop(args: Args<'_>) -> Result<Procedure<'_>, Error> {
    let (operation, destination, sources) = (args[0], args[1], &args[2..]);
    let combine: fn(&mut Vec<u8>, &[u8]) = match &operation.to_ascii_lowercase()[..] {
        b"and" => |result, source| {
            result.truncate(source.len());
            result.iter_mut().zip(source).for_each(|(byte, other)| *byte &= other);
        },
        b"or" => |result, source| padded_zip(result, source).for_each(|(byte, other)| *byte |= other),
        b"xor" => |result, source| padded_zip(result, source).for_each(|(byte, other)| *byte ^= other),
        b"not" if sources.len() == 1 => |result, _| result.iter_mut().for_each(|byte| *byte = !*byte),
        b"not" => return Err(Error::Invalid("BITOP NOT must be called with a single source key.")),
        _ => return Err(Error::Syntax),
    };
    Ok(Procedure::new(Shape::First, move |data| {
        let mut read = |key| {
            Ok::<_, Error>(if let Output::String(value) = data.read(key, Op::Get)? {
                value
            } else {
                Blob::default()
            })
        };
        let mut result = read(sources[0])?.to_vec();
        let mut length = result.len();
        if is(operation, "NOT") {
            combine(&mut result, &[]);
        }
        for key in &sources[1..] {
            let source = read(key)?;
            combine(&mut result, &source);
            length = length.max(source.len());
        }
        result.resize(length, 0);
        data.write(destination, if length == 0 { Op::Delete } else { Op::Set(result.into()) })?;
        Ok(Output::Integer(length as i64))
    }))
}

fn padded_zip<'a>(result: &'a mut Vec<u8>, source: &'a [u8]) -> impl Iterator<Item = (&'a mut u8, &'a u8)> {
    result.resize(result.len().max(source.len()), 0);
    result.iter_mut().zip(source)
}

/// `BITFIELD key [GET type offset | SET type offset value | INCRBY type offset increment | OVERFLOW WRAP|SAT|FAIL]...`
pub fn bitfield(plan: &mut Plan, args: Args) -> Planned {
    push_all(plan, args[0], field_ops(&args[1..])?)
}

pub fn bitfield_ro(plan: &mut Plan, args: Args) -> Planned {
    let ops = field_ops(&args[1..])?;
    if ops.iter().any(|op| !matches!(op, StringOp::GetField(_))) {
        return Err(Error::Invalid("BITFIELD_RO only supports the GET subcommand"));
    }
    push_all(plan, args[0], ops)
}

fn push_all(plan: &mut Plan, key: &[u8], ops: Vec<StringOp>) -> Planned {
    if ops.is_empty() {
        // It still fails on a key of another type.
        return plan.push(key, Op::Length).map(|()| Shape::Written(b"*0\r\n"[..].into()));
    }
    ops.into_iter().try_for_each(|op| plan.push(key, op.into())).map(|()| Shape::Each)
}

fn field_ops(mut words: Args) -> Result<Vec<StringOp>, Error> {
    let (mut ops, mut on_overflow) = (Vec::new(), OnOverflow::Wrap);
    while let [action, rest @ ..] = words {
        words = match rest {
            [mode, rest @ ..] if is(action, "OVERFLOW") => {
                on_overflow = overflow_mode(mode)?;
                rest
            }
            [format, at, rest @ ..] if is(action, "GET") => {
                ops.push(StringOp::GetField(field(format, at)?));
                rest
            }
            [format, at, number, rest @ ..] if is(action, "SET") || is(action, "INCRBY") => {
                let op = if is(action, "SET") { StringOp::SetField } else { StringOp::IncrementField };
                ops.push(op(written_field(format, at)?, integer(number)?, on_overflow));
                rest
            }
            _ => return Err(Error::Syntax),
        };
    }
    Ok(ops)
}

fn overflow_mode(word: &[u8]) -> Result<OnOverflow, Error> {
    let modes = [("WRAP", OnOverflow::Wrap), ("SAT", OnOverflow::Saturate), ("FAIL", OnOverflow::Fail)];
    let mode = modes.into_iter().find_map(|(name, mode)| is(word, name).then_some(mode));
    mode.ok_or(Error::Invalid("Invalid OVERFLOW type specified"))
}

/// Reads a type such as `i16` or `u8`, and an offset, which after `#` counts in fields of that type.
fn field(format: &[u8], at: &[u8]) -> Result<BitField, Error> {
    let (is_signed, bits) = match format.split_first().map(|(sign, bits)| (sign, parse_integer(bits))) {
        Some((b'i', Some(bits @ 1..=64))) => (true, bits as u8),
        Some((b'u', Some(bits @ 1..=63))) => (false, bits as u8),
        _ => {
            return Err(Error::Invalid(
                "Invalid bitfield type. Use something like i16 u8. Note that u64 is not supported but i64 is.",
            ));
        }
    };
    let offset = at.strip_prefix(b"#").map_or_else(|| offset(at, 1), |index| offset(index, bits))?;
    Ok(BitField { offset, bits, is_signed })
}

/// The size is checked here, so that a script which catches the error does not keep the command's earlier writes.
fn written_field(format: &[u8], at: &[u8]) -> Result<BitField, Error> {
    let field = field(format, at)?;
    if field.end_byte() > MAX_VALUE_BYTES as u64 { Err(Error::ValueTooLarge) } else { Ok(field) }
}
