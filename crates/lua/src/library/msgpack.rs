//! The `cmsgpack` library.

use rmp::{Marker, encode};

use super::support::{Library, Output, array_shape, return_bytes};
use crate::number::truncate;
use crate::vm::Function::Native;
use crate::vm::{Raise, Result, Slot, Stack, Value};

pub const LIBRARY: Library = Library {
    name: "cmsgpack",
    functions: &[
        ("pack", Native(pack)),
        ("unpack", Native(|stack| unpack(stack, 0, 0))),
        ("unpack_one", Native(|stack| unpack(stack, 1, stack.integer_argument(2, Some(0))?))),
        ("unpack_limit", Native(unpack_limit)),
    ],
    constants: &[("_NAME", Value::String(b"cmsgpack")), ("_VERSION", Value::String(b"lua-cmsgpack 0.4.0"))],
};

/// A table nested deeper than this is packed as nil, as in Redis.
const MAX_PACK_DEPTH: usize = 16;
const MAX_UNPACK_DEPTH: usize = 1000;

fn pack(stack: &mut Stack) -> Result<usize> {
    if stack.arguments() == 0 {
        return Err(Raise::Argument(0, "MessagePack pack needs input.".into()));
    }
    let mut output = Output::default();
    (1..=stack.arguments()).try_for_each(|slot| pack_value(stack, slot, 0, &mut output))?;
    return_bytes(stack, &output.0)
}

/// Writing to a `Vec` cannot fail, so the encoder's results are ignored.
fn pack_value(stack: &mut Stack, slot: Slot, depth: usize, output: &mut Output) -> Result<()> {
    let out = output.grow(stack, 9)?;
    match stack.get(slot) {
        Value::Boolean(value) => _ = encode::write_bool(out, value),
        Value::Number(number) if truncate(number) as f64 == number => {
            _ = encode::write_sint(out, truncate(number))
        }
        Value::Number(number) if f64::from(number as f32) == number => {
            _ = encode::write_f32(out, number as f32)
        }
        Value::Number(number) => _ = encode::write_f64(out, number),
        Value::String(text) => {
            _ = encode::write_str_len(out, text.len() as u32);
            output.append(stack, text)?;
        }
        Value::Table if depth < MAX_PACK_DEPTH => pack_table(stack, slot, depth + 1, output)?,
        _ => _ = encode::write_nil(out),
    }
    Ok(())
}

fn pack_table(stack: &mut Stack, table: Slot, depth: usize, output: &mut Output) -> Result<()> {
    if let Some((count, highest)) = array_shape(stack, table)?
        && count == highest
    {
        _ = encode::write_array_len(&mut output.0, count as u32);
        for position in 1..=count {
            pack_value(stack, stack.push_item(table, position), depth, output)?;
            stack.pop();
        }
        return Ok(());
    }
    _ = encode::write_map_len(&mut output.0, stack.count_entries(table)?);
    stack.for_each(table, |stack, key, value| {
        pack_value(stack, key, depth, output)?;
        pack_value(stack, value, depth, output).map(|()| true)
    })
}

fn unpack_limit(stack: &mut Stack) -> Result<usize> {
    unpack(stack, stack.integer_argument(2, None)?, stack.integer_argument(3, Some(0))?)
}

/// Unpacks `limit` values from `offset`, and returns before them where it stopped, or -1 at the end.
/// With both zero, it returns just all the values.
fn unpack(stack: &mut Stack, limit: i64, offset: i64) -> Result<usize> {
    let data = stack.string_argument(1)?;
    let (length, shown_offset) = (data.len(), offset as i32);
    if limit < 0 || offset < 0 {
        return Err(Raise::Message(format!(
            "Invalid request to unpack with offset of {shown_offset} and limit of {length}."
        )));
    }
    let past_the_end =
        || Raise::Message(format!("Start offset {shown_offset} greater than input length {length}."));
    let mut rest = data.get(offset as usize..).ok_or_else(past_the_end)?;
    let is_whole = limit == 0 && offset == 0;
    let mut count = 0;
    while !rest.is_empty() && (is_whole || count < limit as usize) {
        unpack_value(stack, &mut rest, 0)?;
        count += 1;
    }
    if is_whole {
        return Ok(count);
    }
    stack.reserve_results(1)?;
    stack.push_number(if rest.is_empty() { -1.0 } else { (length - rest.len()) as f64 });
    stack.insert(stack.top() - count);
    Ok(count + 1)
}

fn take<'a>(rest: &mut &'a [u8], length: u64) -> Result<&'a [u8]> {
    rest.split_off(..length as usize).ok_or_else(|| "Missing bytes in input.".into())
}

/// Takes a big-endian integer.
fn take_integer(rest: &mut &[u8], bytes: u64) -> Result<u64> {
    Ok(take(rest, bytes)?.iter().fold(0, |bits, &byte| bits << 8 | u64::from(byte)))
}

fn unpack_value(stack: &mut Stack, rest: &mut &[u8], depth: usize) -> Result<()> {
    let reserved = if depth == 0 { stack.reserve_results(1) } else { stack.reserve(2) };
    if depth > MAX_UNPACK_DEPTH || reserved.is_err() {
        return Err(
            "stack overflow (too many return values at once; use unpack_one or unpack_limit instead.)".into(),
        );
    }
    stack.charge(4)?;
    let marker = Marker::from_u8(take_integer(rest, 1)? as u8);
    // The number or length that is in the marker or follows it.
    let bits = match marker {
        Marker::FixPos(bits) | Marker::FixStr(bits) | Marker::FixArray(bits) | Marker::FixMap(bits) => {
            bits.into()
        }
        Marker::U8 | Marker::I8 | Marker::Str8 => take_integer(rest, 1)?,
        Marker::U16 | Marker::I16 | Marker::Str16 | Marker::Array16 | Marker::Map16 => take_integer(rest, 2)?,
        Marker::U32 | Marker::I32 | Marker::F32 | Marker::Str32 | Marker::Array32 | Marker::Map32 => {
            take_integer(rest, 4)?
        }
        Marker::U64 | Marker::I64 | Marker::F64 => take_integer(rest, 8)?,
        _ => 0,
    };
    stack.push_value(match marker {
        Marker::Null => Value::Nil,
        Marker::True | Marker::False => Value::Boolean(marker == Marker::True),
        Marker::FixPos(_) | Marker::U8 | Marker::U16 | Marker::U32 => Value::Number(bits as f64),
        Marker::FixNeg(number) => Value::Number(number.into()),
        Marker::I8 => Value::Number((bits as i8).into()),
        Marker::I16 => Value::Number((bits as i16).into()),
        Marker::I32 => Value::Number((bits as i32).into()),
        // Redis reads the largest unsigned numbers as negative too.
        Marker::I64 | Marker::U64 => Value::Number(bits as i64 as f64),
        Marker::F32 => Value::Number(f32::from_bits(bits as u32).into()),
        Marker::F64 => Value::Number(f64::from_bits(bits)),
        Marker::FixStr(_) | Marker::Str8 | Marker::Str16 | Marker::Str32 => Value::String(take(rest, bits)?),
        Marker::FixArray(_) | Marker::Array16 | Marker::Array32 => {
            return unpack_table(stack, rest, bits, false, depth);
        }
        Marker::FixMap(_) | Marker::Map16 | Marker::Map32 => {
            return unpack_table(stack, rest, bits, true, depth);
        }
        _ => return Err("Bad data format in input.".into()),
    })
}

fn unpack_table(stack: &mut Stack, rest: &mut &[u8], count: u64, is_map: bool, depth: usize) -> Result<()> {
    stack.reserve(2)?;
    let table = stack.push_table(0, 0)?;
    for position in 1..=count {
        if is_map {
            stack.check_key_count(position as usize)?;
            unpack_value(stack, rest, depth + 1)?;
        } else {
            stack.push_number(position as f64);
        }
        unpack_value(stack, rest, depth + 1)?;
        stack.set(table)?;
    }
    Ok(())
}
