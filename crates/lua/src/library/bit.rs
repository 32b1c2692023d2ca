//! The `bit` library: operations on signed 32-bit integers.

use super::support::{Library, return_bytes, return_number};
use crate::vm::Function::Native;
use crate::vm::{Result, Slot, Stack};

pub const LIBRARY: Library = Library {
    name: "bit",
    functions: &[
        ("tobit", Native(|stack| unary(stack, |bits| bits))),
        ("bnot", Native(|stack| unary(stack, |bits| !bits))),
        ("bswap", Native(|stack| unary(stack, u32::swap_bytes))),
        ("band", Native(|stack| fold(stack, |a, b| a & b))),
        ("bor", Native(|stack| fold(stack, |a, b| a | b))),
        ("bxor", Native(|stack| fold(stack, |a, b| a ^ b))),
        ("lshift", Native(|stack| shift(stack, u32::wrapping_shl))),
        ("rshift", Native(|stack| shift(stack, u32::wrapping_shr))),
        ("arshift", Native(|stack| shift(stack, |bits, by| (bits as i32).wrapping_shr(by) as u32))),
        ("rol", Native(|stack| shift(stack, u32::rotate_left))),
        ("ror", Native(|stack| shift(stack, u32::rotate_right))),
        ("tohex", Native(tohex)),
    ],
    constants: &[],
};

/// An argument rounded to the nearest integer, modulo 2^32. The addition moves that to the low bits.
fn bits(stack: &Stack, slot: Slot) -> Result<u32> {
    stack.charge(1)?;
    Ok((stack.number_argument(slot)? + (3_u64 << 51) as f64).to_bits() as u32)
}

fn unary(stack: &Stack, operation: impl Fn(u32) -> u32) -> Result<usize> {
    return_number(stack, f64::from(operation(bits(stack, 1)?) as i32))
}

fn shift(stack: &Stack, operation: fn(u32, u32) -> u32) -> Result<usize> {
    let (value, by) = (bits(stack, 1)?, bits(stack, 2)?);
    return_number(stack, f64::from(operation(value, by) as i32))
}

fn fold(stack: &Stack, operation: fn(u32, u32) -> u32) -> Result<usize> {
    let mut result = bits(stack, 1)?;
    for slot in (2..=stack.arguments()).rev() {
        result = operation(result, bits(stack, slot)?);
    }
    return_number(stack, f64::from(result as i32))
}

fn tohex(stack: &mut Stack) -> Result<usize> {
    let value = bits(stack, 1)?;
    let digits = if stack.arguments() < 2 { 8 } else { bits(stack, 2)? as i32 };
    stack.charge(15)?;
    let text = if digits < 0 { format!("{value:08X}") } else { format!("{value:08x}") };
    return_bytes(stack, &text.as_bytes()[8 - digits.unsigned_abs().min(8) as usize..])
}
