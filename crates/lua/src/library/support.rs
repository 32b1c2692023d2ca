//! What the libraries share: their declaration, argument charges, results and read-only proxies.

use crate::meter::steps_for_bytes;
use crate::number::write_general;
use crate::vm::{Function, Result, Slot, Stack, Value};

/// A table of functions and constants.
pub(super) struct Library {
    pub name: &'static str,
    pub functions: &'static [(&'static str, Function)],
    pub constants: &'static [(&'static str, Value<'static>)],
}

pub(super) fn fill(stack: &mut Stack, table: Slot, library: &Library) -> Result<()> {
    for (name, function) in library.functions {
        stack.push_library_function(library.name, name, function);
        set_field(stack, table, name)?;
    }
    for (name, value) in library.constants {
        stack.push_value(*value)?;
        set_field(stack, table, name)?;
    }
    Ok(())
}

/// Pops a value into `table[name]`.
pub(super) fn set_field(stack: &mut Stack, table: Slot, name: &str) -> Result<()> {
    stack.push_bytes(name.as_bytes())?;
    stack.insert(stack.top() - 1);
    stack.set(table)
}

pub(super) const READ_ONLY: &str = "Attempt to modify a readonly table";

/// If the first argument is a proxy, pushes the table behind it and returns its slot.
pub(super) fn push_proxied(stack: &mut Stack) -> Result<Option<Slot>> {
    stack.table_argument(1)?;
    let Some(metatable) = stack.push_metatable(1) else { return Ok(None) };
    if stack.push_field(metatable, "__metatable")? == Value::Null
        && stack.push_field(metatable, "__index")? == Value::Table
    {
        return Ok(Some(stack.top()));
    }
    stack.truncate(metatable - 1);
    Ok(None)
}

/// Fails unless the first argument is a table that may be changed.
pub(super) fn require_writable(stack: &mut Stack) -> Result<()> {
    push_proxied(stack)?.map_or(Ok(()), |_| Err(READ_ONLY.into()))
}

/// Charges for reading every argument, as a number if need be.
pub(super) fn charge_arguments(stack: &mut Stack) -> Result<()> {
    (1..=stack.arguments()).try_for_each(|slot| charge_argument(stack, slot))
}

pub(super) fn charge_argument(stack: &Stack, slot: Slot) -> Result<()> {
    match stack.argument(slot) {
        Value::String(text) => stack.charge(12 + 4 * steps_for_bytes(text.len())),
        _ => stack.charge(1),
    }
}

/// Returns one number from a library function.
pub(super) fn return_number(stack: &Stack, number: f64) -> Result<usize> {
    stack.push_number(number);
    Ok(1)
}

/// Returns one string from a library function.
pub(super) fn return_bytes(stack: &Stack, bytes: &[u8]) -> Result<usize> {
    stack.push_bytes(bytes).map(|()| 1)
}

/// A string being built, which is charged and limited as it grows.
#[derive(Default)]
pub(super) struct Output(pub Vec<u8>);

impl Output {
    /// Charges for `bytes` more, and returns the buffer to append them to.
    #[inline]
    pub(super) fn grow(&mut self, stack: &Stack, bytes: usize) -> Result<&mut Vec<u8>> {
        stack.check_memory(self.0.len().saturating_add(bytes))?;
        stack.charge(1 + steps_for_bytes(bytes))?;
        if self.0.capacity() == 0 {
            self.0.reserve(bytes.max(256));
        }
        Ok(&mut self.0)
    }

    #[inline]
    pub(super) fn append(&mut self, stack: &Stack, bytes: &[u8]) -> Result<()> {
        self.grow(stack, bytes.len()).map(|buffer| buffer.extend_from_slice(bytes))
    }

    pub(super) fn append_number(&mut self, stack: &Stack, number: f64, digits: usize) -> Result<()> {
        stack.charge(write_general(self.grow(stack, 0)?, number, digits))
    }

    /// Appends a string or number as `..` would, and returns false for any other value.
    pub(super) fn append_value(&mut self, stack: &Stack, value: Value) -> Result<bool> {
        match value {
            Value::String(text) => self.append(stack, text)?,
            Value::Number(number) => self.append_number(stack, number, LUA_DIGITS)?,
            _ => return Ok(false),
        }
        Ok(true)
    }
}

/// The precision with which Lua prints numbers.
pub(super) const LUA_DIGITS: usize = 14;

/// The number of entries and the highest key of a table whose keys are all positive integers.
pub(super) fn array_shape(stack: &mut Stack, table: Slot) -> Result<Option<(i32, i32)>> {
    let mut shape = Some((0, 0));
    stack.for_each(table, |stack, key, _| {
        shape = match stack.get(key) {
            Value::Number(key) if key >= 1.0 && key.fract() == 0.0 => {
                shape.map(|(count, highest)| (count + 1, (key as i32).max(highest)))
            }
            _ => None,
        };
        Ok(shape.is_some())
    })?;
    Ok(shape)
}
