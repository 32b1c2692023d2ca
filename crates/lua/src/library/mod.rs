//! The globals and libraries that a script sees.

mod base;
mod redis;

pub use self::base::push_text;
pub use self::redis::{Buffers, Session, hex};
use crate::vm::{Function, Raise, Result, Slot, Stack, Value};

/// A table of functions and constants.
struct Library {
    name: &'static str,
    functions: &'static [(&'static str, Function)],
    constants: &'static [(&'static str, Value<'static>)],
}

const LIBRARIES: &[Library] = &[redis::LIBRARY, STRING, TABLE, MATH];

macro_rules! stock { ($($name:literal)*) => { &[$(($name, Function::Stock)),*] } }
const STRING: Library = Library {
    name: "string",
    constants: &[],
    functions: stock!("byte" "char" "find" "format" "gmatch" "gsub" "len" "lower" "match" "rep" "reverse" "sub" "upper"),
};
const TABLE: Library =
    Library { name: "table", constants: &[], functions: stock!("concat" "insert" "remove" "sort" "getn") };
const MATH: Library = Library {
    name: "math",
    constants: &[("huge", Value::Number(f64::INFINITY))],
    functions: stock!("abs" "ceil" "floor" "max" "min" "fmod" "pow"),
};

/// Sets up the environment, and pushes the table that holds the globals.
///
/// Scripts see that table and the libraries only through read-only proxies. This is for compatibility
/// with Redis. Isolation does not depend on it, since every run starts from a snapshot.
pub fn install(stack: &mut Stack) -> Result<()> {
    stack.push_table(0, 64)?;
    let globals = stack.top();
    fill(stack, globals, &base::LIBRARY)?;
    stack.push_function("", "", &Function::Native(refuse_write));
    let refuse_write = stack.top();
    for library in LIBRARIES {
        let table = stack.push_table(0, (library.functions.len() + library.constants.len()) as u8)?;
        fill(stack, table, library)?;
        stack.push_bytes(library.name.as_bytes())?;
        push_proxy(stack, table, refuse_write)?;
        stack.set(globals)?;
        if library.name == "string" {
            stack.push_bytes(b"")?;
            let metatable = stack.push_table(0, 1)?;
            set_field(stack, metatable, "__index", table)?;
            stack.set_metatable(table + 1);
        }
        stack.truncate(refuse_write);
    }
    push_proxy(stack, globals, refuse_write)?;
    set_field(stack, globals, "_G", stack.top())?;
    stack.set_globals();

    let metatable = stack.push_table(0, 1)?;
    stack.push_bytes(b"__index")?;
    stack.push_function("", "", &Function::Native(refuse_undefined_global));
    stack.set(metatable)?;
    stack.set_metatable(globals);
    stack.truncate(globals);
    Ok(())
}

fn fill(stack: &mut Stack, table: Slot, library: &Library) -> Result<()> {
    for (name, function) in library.functions {
        stack.push_bytes(name.as_bytes())?;
        stack.push_function(library.name, name, function);
        stack.set(table)?;
    }
    for (name, value) in library.constants {
        stack.push_bytes(name.as_bytes())?;
        match *value {
            Value::Number(number) => stack.push_number(number),
            Value::String(text) => stack.push_bytes(text)?,
            Value::Null => stack.push_null(),
            _ => stack.push_boolean(value.is_true()),
        }
        stack.set(table)?;
    }
    Ok(())
}

fn set_field(stack: &mut Stack, table: Slot, name: &str, value: Slot) -> Result<()> {
    stack.push_bytes(name.as_bytes())?;
    stack.push_copy(value);
    stack.set(table)
}

/// Pushes an empty table that reads from `table` and refuses writes.
fn push_proxy(stack: &mut Stack, table: Slot, refuse_write: Slot) -> Result<()> {
    let proxy = stack.push_table(0, 0)?;
    let metatable = stack.push_table(0, 2)?;
    set_field(stack, metatable, "__index", table)?;
    set_field(stack, metatable, "__newindex", refuse_write)?;
    stack.set_metatable(proxy);
    Ok(())
}

fn refuse_write(_: &mut Stack) -> Result<usize> {
    Err("Attempt to modify a readonly table".into())
}

fn refuse_undefined_global(stack: &mut Stack) -> Result<usize> {
    let name = crate::resp::error_text(stack.string_argument(2)?);
    let name = String::from_utf8_lossy(&name);
    Err(Raise::Message(format!("Script attempted to access nonexistent global variable '{name}'")))
}
