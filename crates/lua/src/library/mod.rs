//! The globals and libraries that a script sees.
//!
//! Scripts see the table of globals and the libraries only through read-only proxies. That is for
//! compatibility with Redis. Isolation does not depend on it, since every run starts from a snapshot.

mod base;
mod bit;
mod json;
mod math;
mod msgpack;
mod pattern;
mod redis;
mod run_state;
mod string;
mod structs;
mod table;

pub use self::base::push_text;
pub use self::redis::hex;
pub use self::run_state::{Buffers, RunState};
use crate::meter::steps_for_bytes;
use crate::number::write_general;
use crate::vm::{Function, Raise, Result, Slot, Stack, Value};

/// A table of functions and constants.
struct Library {
    name: &'static str,
    functions: &'static [(&'static str, Function)],
    constants: &'static [(&'static str, Value<'static>)],
}

/// Restoring a snapshot takes time for each byte. So a script's snapshot holds only those of these that its
/// source mentions. Any other is opened when the script first reads that global.
const OPTIONAL_LIBRARIES: &[Library] =
    &[table::LIBRARY, math::LIBRARY, bit::LIBRARY, structs::LIBRARY, json::LIBRARY, msgpack::LIBRARY];

/// Sets up the environment, and pushes the table that holds the globals.
pub fn install(stack: &mut Stack) -> Result<()> {
    let globals = stack.push_table(0, 32)?;
    fill(stack, globals, &base::LIBRARY)?;
    open(stack, globals, &redis::LIBRARY)?;
    open(stack, globals, &string::LIBRARY)?;

    stack.push_bytes(b"")?;
    let metatable = stack.push_table(0, 2)?;
    stack.push_field(globals, "string")?;
    set_field(stack, metatable, "__index")?;
    push_proxy(stack, metatable)?;
    set_field(stack, metatable, "__metatable")?;
    stack.set_metatable(globals + 1);
    stack.pop();

    let metatable = stack.push_table(0, 1)?;
    stack.push_function(&Function::Native(missing_global));
    set_field(stack, metatable, "__index")?;
    stack.set_metatable(globals);

    push_proxy(stack, globals)?;
    stack.push_copy(stack.top());
    set_field(stack, globals, "_G")?;
    stack.set_globals();
    Ok(())
}

/// Opens the optional libraries that `source` mentions.
pub fn open_mentioned(stack: &mut Stack, globals: Slot, source: &[u8]) -> Result<()> {
    let is_mentioned = |library: &&Library| memchr::memmem::find(source, library.name.as_bytes()).is_some();
    OPTIONAL_LIBRARIES.iter().filter(is_mentioned).try_for_each(|library| open(stack, globals, library))
}

/// Opens the optional library that the argument `name` names, if any, and returns whether there is one.
fn open_named(stack: &mut Stack, globals: Slot, name: Slot) -> Result<bool> {
    let name = stack.argument(name);
    let library = OPTIONAL_LIBRARIES.iter().find(|library| name == Value::String(library.name.as_bytes()));
    library.map_or(Ok(false), |library| open(stack, globals, library).map(|()| true))
}

fn open(stack: &mut Stack, globals: Slot, library: &Library) -> Result<()> {
    let table = stack.push_table(0, (library.functions.len() + library.constants.len()) as u8)?;
    fill(stack, table, library)?;
    push_proxy(stack, table)?;
    set_field(stack, globals, library.name)?;
    stack.pop();
    Ok(())
}

fn fill(stack: &mut Stack, table: Slot, library: &Library) -> Result<()> {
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
fn set_field(stack: &mut Stack, table: Slot, name: &str) -> Result<()> {
    stack.push_bytes(name.as_bytes())?;
    stack.insert(stack.top() - 1);
    stack.set(table)
}

/// Pushes an empty table that reads from `table` and refuses writes.
fn push_proxy(stack: &mut Stack, table: Slot) -> Result<()> {
    let proxy = stack.push_table(0, 0)?;
    let metatable = stack.push_table(0, 3)?;
    stack.push_copy(table);
    set_field(stack, metatable, "__index")?;
    stack.push_function(&Function::Native(|_| Err(READ_ONLY.into())));
    set_field(stack, metatable, "__newindex")?;
    stack.push_null();
    set_field(stack, metatable, "__metatable")?;
    stack.set_metatable(proxy);
    Ok(())
}

const READ_ONLY: &str = "Attempt to modify a readonly table";

/// If the first argument is a proxy, pushes the table behind it and returns its slot.
fn push_proxied(stack: &mut Stack) -> Result<Option<Slot>> {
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
fn require_writable(stack: &mut Stack) -> Result<()> {
    push_proxied(stack)?.map_or(Ok(()), |_| Err(READ_ONLY.into()))
}

fn missing_global(stack: &mut Stack) -> Result<usize> {
    if open_named(stack, 1, 2)? {
        stack.push_copy(2);
        stack.look_up(1);
        return Ok(1);
    }
    let name = crate::resp::error_text(stack.string_argument(2)?);
    let name = String::from_utf8_lossy(&name);
    Err(Raise::Message(format!("Script attempted to access nonexistent global variable '{name}'")))
}

/// Charges for reading every argument, as a number if need be.
fn charge_arguments(stack: &mut Stack) -> Result<()> {
    (1..=stack.arguments()).try_for_each(|slot| charge_argument(stack, slot))
}

fn charge_argument(stack: &Stack, slot: Slot) -> Result<()> {
    match stack.argument(slot) {
        Value::String(text) => stack.charge(12 + 4 * steps_for_bytes(text.len())),
        _ => stack.charge(1),
    }
}

/// Returns one number from a library function.
fn return_number(stack: &Stack, number: f64) -> Result<usize> {
    stack.push_number(number);
    Ok(1)
}

/// Returns one string from a library function.
fn return_bytes(stack: &Stack, bytes: &[u8]) -> Result<usize> {
    stack.push_bytes(bytes).map(|()| 1)
}

/// A string being built, which is charged and limited as it grows.
#[derive(Default)]
struct Output(Vec<u8>);

impl Output {
    /// Charges for `bytes` more, and returns the buffer to append them to.
    #[inline]
    fn grow(&mut self, stack: &Stack, bytes: usize) -> Result<&mut Vec<u8>> {
        stack.check_memory(self.0.len().saturating_add(bytes))?;
        stack.charge(1 + steps_for_bytes(bytes))?;
        if self.0.capacity() == 0 {
            self.0.reserve(bytes.max(256));
        }
        Ok(&mut self.0)
    }

    #[inline]
    fn append(&mut self, stack: &Stack, bytes: &[u8]) -> Result<()> {
        self.grow(stack, bytes.len()).map(|buffer| buffer.extend_from_slice(bytes))
    }

    fn append_number(&mut self, stack: &Stack, number: f64, digits: usize) -> Result<()> {
        stack.charge(write_general(self.grow(stack, 0)?, number, digits))
    }

    /// Appends a string or number as `..` would, and returns false for any other value.
    fn append_value(&mut self, stack: &Stack, value: Value) -> Result<bool> {
        match value {
            Value::String(text) => self.append(stack, text)?,
            Value::Number(number) => self.append_number(stack, number, LUA_DIGITS)?,
            _ => return Ok(false),
        }
        Ok(true)
    }
}

/// The precision with which Lua prints numbers.
const LUA_DIGITS: usize = 14;

/// The number of entries and the highest key of a table whose keys are all positive integers.
fn array_shape(stack: &mut Stack, table: Slot) -> Result<Option<(i32, i32)>> {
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
