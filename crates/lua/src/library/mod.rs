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
mod string;
mod structs;
mod support;
mod table;

pub use self::base::push_text;
pub use self::redis::hex;
use self::support::{Library, READ_ONLY, fill, set_field};
use crate::vm::{Function, Raise, Result, Slot, Stack, Value};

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
