//! The `table` library.

use super::support::{Library, Output, charge_arguments, require_writable, return_bytes, return_number};
use crate::meter::steps_for_bytes;
use crate::vm::Function::{Metered, Native, Stock};
use crate::vm::{Raise, Result, Stack, Value};

pub const LIBRARY: Library = Library {
    name: "table",
    functions: &[
        ("concat", Native(concat)),
        ("foreach", Metered(meter_callback)),
        ("foreachi", Metered(meter_callback)),
        ("getn", Stock),
        ("insert", Metered(meter_insert)),
        ("maxn", Native(maxn)),
        ("remove", Metered(meter_remove)),
        ("setn", Stock),
        ("sort", Metered(meter_sort)),
    ],
    constants: &[],
};

/// The length of the first argument. A table with a few well-placed keys can claim to have a billion.
fn length(stack: &Stack) -> Result<i32> {
    stack.table_argument(1)?;
    Ok(stack.length(1) as i32)
}

fn concat(stack: &mut Stack) -> Result<usize> {
    let separator = if stack.argument(2) == Value::Nil { b"" } else { stack.string_argument(2)? };
    let length = length(stack)?;
    let first = stack.integer_argument(3, Some(1))? as i32;
    let last = stack.integer_argument(4, Some(length.into()))? as i32;
    let mut output = Output::default();
    for position in first..=last {
        stack.charge(2)?;
        let item = stack.get(stack.push_item(1, position));
        if !output.append_value(stack, item)? {
            let kind = item.type_name();
            return Err(Raise::Message(format!(
                "invalid value ({kind}) at index {position} in table for 'concat'"
            )));
        }
        stack.pop();
        if position < last {
            output.append(stack, separator)?;
        }
    }
    return_bytes(stack, &output.0)
}

/// Charges for shifting the items from the position in the second argument to the end.
fn charge_shift(stack: &Stack, length: i32) -> Result<()> {
    let position = stack.integer_argument(2, None)? as i32;
    stack.charge(3 * (i64::from(length) - i64::from(position)).max(0) as u64)
}

fn meter_insert(stack: &mut Stack) -> Result<()> {
    require_writable(stack)?;
    if stack.arguments() == 3 { charge_shift(stack, length(stack)?) } else { Ok(()) }
}

fn meter_remove(stack: &mut Stack) -> Result<()> {
    let length = length(stack)?;
    if stack.integer_argument(2, Some(0))? as i32 > 0 { charge_shift(stack, length) } else { Ok(()) }
}

fn maxn(stack: &mut Stack) -> Result<usize> {
    stack.table_argument(1)?;
    let mut highest = 0.0_f64;
    stack.for_each(1, |stack, key, _| {
        if let Value::Number(key) = stack.get(key) {
            highest = highest.max(key);
        }
        Ok(true)
    })?;
    return_number(stack, highest)
}

/// Makes sure that each call of the second argument is charged. The hook sees only Lua functions.
fn meter_callback(stack: &mut Stack) -> Result<()> {
    if stack.argument(2) == Value::Function && !stack.is_lua_function(2) {
        stack.push_copy(2);
        stack.push_closure(&Native(forward));
        stack.replace_argument(2);
    }
    Ok(())
}

/// Calls its upvalue with its two arguments.
fn forward(stack: &mut Stack) -> Result<usize> {
    charge_arguments(stack)?;
    let function = stack.push_upvalue();
    (1..=stack.arguments().min(2)).for_each(|slot| stack.push_copy(slot));
    stack.call(function, Some(1), None).map(|()| 1)
}

/// Keeps Lua's own sort, so that equal items end up where they do in Redis. It is a quicksort that can be
/// made quadratic, so each comparison is charged.
fn meter_sort(stack: &mut Stack) -> Result<()> {
    stack.charge(4 * length(stack)? as u64)?;
    if stack.argument(2) != Value::Nil {
        return meter_callback(stack);
    }
    stack.push_less_than(&Metered(charge_comparison));
    if stack.arguments() > 1 {
        stack.replace_argument(2);
    }
    Ok(())
}

fn charge_comparison(stack: &mut Stack) -> Result<()> {
    let (Value::String(a), Value::String(b)) = (stack.argument(1), stack.argument(2)) else {
        return stack.charge(4);
    };
    let shorter = if a.len() < b.len() { a } else { b };
    // Lua calls `strcoll` anew after each zero byte.
    stack.charge(6 + steps_for_bytes(shorter.len()) + 2 * memchr::memchr_iter(0, shorter).count() as u64)
}
