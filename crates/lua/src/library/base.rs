//! The global functions.

use super::open_named;
use super::support::{
    LUA_DIGITS, Library, Output, charge_argument, charge_arguments, push_proxied, require_writable,
};
use crate::vm::Function::{InPlace, Metered, Native, Stock};
use crate::vm::{Raise, Result, Slot, Stack, Value};

pub const LIBRARY: Library = Library {
    name: "_G",
    functions: &[
        ("assert", Stock),
        ("collectgarbage", Native(collect_garbage)),
        ("error", Metered(charge_arguments)),
        ("gcinfo", Stock),
        ("getmetatable", Stock),
        ("ipairs", Stock),
        ("next", Stock),
        ("pairs", Stock),
        ("pcall", InPlace(pcall)),
        ("rawequal", Stock),
        ("rawget", Native(rawget)),
        ("rawset", Metered(require_writable)),
        ("select", Metered(|stack| charge_argument(stack, 1))),
        ("setmetatable", Metered(require_writable)),
        ("tonumber", Metered(charge_arguments)),
        ("tostring", Native(tostring)),
        ("type", Stock),
        ("unpack", Native(unpack)),
        ("xpcall", Native(xpcall)),
    ],
    constants: &[("_VERSION", Value::String(b"Lua 5.1")), ("KEYS", Value::Nil), ("ARGV", Value::Nil)],
};

fn require_argument(stack: &Stack, slot: Slot) -> Result<()> {
    if slot > stack.arguments() { Err(Raise::Argument(slot, "value expected".into())) } else { Ok(()) }
}

fn collect_garbage(stack: &mut Stack) -> Result<usize> {
    let option = if stack.argument(1) == Value::Nil { b"collect" } else { stack.string_argument(1)? };
    match option {
        b"count" => stack.push_number(stack.heap_bytes() as f64 / 1024.0),
        b"collect" => stack.collect_garbage().map(|()| stack.push_number(0.0))?,
        b"step" => stack.collect_garbage().map(|()| stack.push_boolean(true))?,
        // The charge for an allocation pays for the collector only at its default pace.
        b"stop" | b"restart" => stack.push_number(0.0),
        b"setpause" | b"setstepmul" => stack.push_number(200.0),
        _ => return Err(Raise::Argument(1, "invalid option".into())),
    }
    Ok(1)
}

/// What building and raising an error takes.
const ERROR_STEPS: u64 = 100;

/// Calls the value in `function` with those above it. Replaces them by whether that succeeded, followed
/// by the results or the error. An aborted run is not caught.
fn protected_call(stack: &mut Stack, function: Slot) -> Result<bool> {
    stack.charge((stack.top() - function) as u64)?;
    stack.push_boolean(true);
    stack.insert(function);
    match stack.call(function + 1, None, None) {
        Err(Raise::Top) => {
            stack.charge(ERROR_STEPS)?;
            stack.push_boolean(false);
            stack.replace(function);
            Ok(false)
        }
        result => result.map(|()| true),
    }
}

fn pcall(stack: &mut Stack) -> Result<usize> {
    if stack.top() == 0 {
        return Err(Raise::Argument(1, "value expected".into()));
    }
    if !protected_call(stack, 1)? {
        // As in Redis 7, an error reply is caught as its text.
        let error = stack.top();
        if stack.get(error) == Value::Table {
            match stack.push_field(error, "err")? {
                Value::String(_) | Value::Number(_) => stack.replace(error),
                _ => stack.pop(),
            }
        }
    }
    Ok(stack.top())
}

/// Calls the handler after unwinding. Lua's own `xpcall` calls it where the error was raised, which may be
/// inside the hook, where no instructions are counted.
fn xpcall(stack: &mut Stack) -> Result<usize> {
    require_argument(stack, 2)?;
    stack.push_copy(1);
    if !protected_call(stack, stack.top())? {
        let error = stack.top();
        stack.push_copy(2);
        stack.push_copy(error);
        match stack.call(error + 1, Some(1), None) {
            Err(Raise::Top) => stack.push_bytes(b"error in error handling")?,
            result => result?,
        }
        stack.replace(error);
        stack.truncate(error);
    }
    Ok(stack.top() - stack.arguments())
}

/// Sees through a read-only proxy, since `rawget(_G, name)` is how a script tests for a global.
fn rawget(stack: &mut Stack) -> Result<usize> {
    let proxied = push_proxied(stack)?;
    require_argument(stack, 2)?;
    if let Some(table) = proxied
        && stack.push_field(table, "_G")? == Value::Table
    {
        stack.push_copy(2);
        if stack.look_up(table) == Value::Nil {
            open_named(stack, table, 2)?;
        }
    }
    stack.push_copy(2);
    stack.look_up(proxied.unwrap_or(1));
    Ok(1)
}

fn tostring(stack: &mut Stack) -> Result<usize> {
    require_argument(stack, 1)?;
    if let Some(metatable) = stack.push_metatable(1)
        && stack.push_field(metatable, "__tostring")? != Value::Nil
    {
        stack.push_copy(1);
        stack.call(metatable + 1, Some(1), None)?;
    } else {
        push_text(stack, 1)?;
    }
    Ok(1)
}

/// Pushes what `tostring` makes of a value that has no `__tostring`.
pub fn push_text(stack: &Stack, slot: Slot) -> Result<()> {
    match stack.get(slot) {
        Value::String(_) => stack.push_copy(slot),
        Value::Nil => stack.push_bytes(b"nil")?,
        Value::Boolean(value) => stack.push_bytes(if value { b"true" } else { b"false" })?,
        Value::Null => stack.push_bytes(b"userdata: (nil)")?,
        Value::Number(number) => {
            let mut text = Output::default();
            text.append_number(stack, number, LUA_DIGITS)?;
            stack.push_bytes(&text.0)?;
        }
        value @ (Value::Table | Value::Function) => {
            stack.charge(20)?;
            stack.push_bytes(format!("{}: {:#010x}", value.type_name(), stack.identity(slot)).as_bytes())?;
        }
    }
    Ok(())
}

fn unpack(stack: &mut Stack) -> Result<usize> {
    stack.table_argument(1)?;
    let first = stack.integer_argument(2, Some(1))? as i32;
    let last = stack.integer_argument(3, Some(stack.length(1) as i64))? as i32;
    let count = (i64::from(last) - i64::from(first) + 1).max(0) as usize;
    stack.reserve_results(count).map_err(|_| "too many results to unpack")?;
    stack.charge(count as u64)?;
    (first..=last).for_each(|position| _ = stack.push_item(1, position));
    Ok(count)
}
