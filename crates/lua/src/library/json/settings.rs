//! Finds the settings of the copy of `cjson` whose function is running.

use std::cell::RefMut;

use crate::json_settings::Settings;
use crate::vm::{Raise, Result, Stack, Value};

/// A copy's functions have its number as their upvalue. Those of `cjson` itself have none.
pub fn own_settings<'a>(stack: &mut Stack<'a>) -> RefMut<'a, Settings> {
    let copy =
        if let Value::Number(copy) = stack.get(stack.push_upvalue()) { Some(copy as usize) } else { None };
    stack.pop();
    RefMut::map(stack.run_state(), |run| copy.map_or(&mut run.json, |copy| &mut run.json_copies[copy]))
}

/// The settings for a call that must have one argument.
pub fn settings(stack: &mut Stack) -> Result<Settings> {
    if stack.arguments() != 1 {
        return Err(Raise::Argument(1, "expected 1 argument".into()));
    }
    Ok(*own_settings(stack))
}
