//! The `string` library.

use std::ops::Range;

use super::pattern::{Capture, MAX_CAPTURES, Matcher, until_zero};
use super::support::{Library, Output, charge_argument, charge_arguments, return_bytes};
use crate::meter::steps_for_bytes;
use crate::vm::Function::{Metered, Native, Stock};
use crate::vm::{Raise, Result, Stack, Value};

pub const LIBRARY: Library = Library {
    name: "string",
    functions: &[
        ("byte", Native(byte)),
        ("char", Metered(charge_arguments)),
        ("find", Native(find)),
        ("format", Metered(charge_format)),
        ("gfind", Native(gmatch)),
        ("gmatch", Native(gmatch)),
        ("gsub", Native(gsub)),
        ("len", Stock),
        ("lower", Native(|stack| transform(stack, <[u8]>::make_ascii_lowercase))),
        ("match", Native(first_match)),
        ("rep", Native(rep)),
        ("reverse", Native(|stack| transform(stack, <[u8]>::reverse))),
        ("sub", Native(sub)),
        ("upper", Native(|stack| transform(stack, <[u8]>::make_ascii_uppercase))),
    ],
    constants: &[],
};

/// A position from 1, where a negative one counts from the end. Before the start is 0.
fn absolute(position: i64, text: &[u8]) -> usize {
    if position < 0 { position + text.len() as i64 + 1 } else { position }.max(0) as usize
}

fn slice(text: &[u8], first: i64, last: i64) -> &[u8] {
    text.get(absolute(first, text).max(1) - 1..absolute(last, text).min(text.len())).unwrap_or_default()
}

fn sub(stack: &mut Stack) -> Result<usize> {
    let text = stack.string_argument(1)?;
    return_bytes(stack, slice(text, stack.integer_argument(2, None)?, stack.integer_argument(3, Some(-1))?))
}

fn byte(stack: &mut Stack) -> Result<usize> {
    let (text, first) = (stack.string_argument(1)?, stack.integer_argument(2, Some(1))?);
    let bytes = slice(text, first, stack.integer_argument(3, Some(first))?);
    stack.reserve_results(bytes.len()).map_err(|_| "stack overflow (string slice too long)")?;
    stack.charge(bytes.len() as u64)?;
    bytes.iter().for_each(|&byte| stack.push_number(byte.into()));
    Ok(bytes.len())
}

fn transform(stack: &Stack, change: fn(&mut [u8])) -> Result<usize> {
    let mut output = Output::default();
    output.append(stack, stack.string_argument(1)?)?;
    change(&mut output.0);
    return_bytes(stack, &output.0)
}

fn rep(stack: &mut Stack) -> Result<usize> {
    let text = stack.string_argument(1)?;
    let times = (stack.integer_argument(2, None)? as i32).max(0) as usize;
    let bytes = text.len().saturating_mul(times);
    stack.check_memory(bytes)?;
    stack.charge(steps_for_bytes(bytes))?;
    return_bytes(stack, &text.repeat(if bytes == 0 { 0 } else { times }))
}

fn charge_format(stack: &mut Stack) -> Result<()> {
    for slot in 1..=stack.arguments() {
        charge_argument(stack, slot)?;
        // `%f` prints every digit of a large number, and a string may convert to one.
        stack.charge(match stack.argument(slot) {
            Value::Number(number) if number.abs() < 1e18 => 60,
            Value::String(text) if !text.iter().any(|byte| matches!(byte, b'e' | b'E' | b'p' | b'P')) => 60,
            _ => 200,
        })?;
    }
    Ok(())
}

/// The capture at `index`. A pattern without captures has the `whole` match as its first.
fn capture<'a>(matcher: &Matcher<'a>, index: usize, whole: &Range<usize>) -> Result<Value<'a>> {
    match matcher.captures.get(index) {
        Some(&Capture::Text { start, end }) => Ok(Value::String(&matcher.subject[start..end])),
        Some(&Capture::Position(at)) => Ok(Value::Number((at + 1) as f64)),
        Some(Capture::Open { .. }) => Err("unfinished capture".into()),
        None if index == 0 => Ok(Value::String(&matcher.subject[whole.clone()])),
        None => Err("invalid capture index".into()),
    }
}

/// Pushes the first `count` captures, for which there must be room, and returns `count`.
fn push_captures(stack: &Stack, matcher: &Matcher, count: usize, whole: &Range<usize>) -> Result<usize> {
    for index in 0..count {
        stack.push_value(capture(matcher, index, whole)?)?;
    }
    Ok(count)
}

/// Makes room for the captures that a pattern of this length can have.
fn reserve_captures(stack: &mut Stack, pattern_bytes: usize) -> Result<()> {
    stack.reserve((pattern_bytes / 2).min(MAX_CAPTURES))
}

/// The subject, the pattern and the starting offset of `find` and `match`.
fn search_arguments<'a>(stack: &mut Stack<'a>) -> Result<(&'a [u8], &'a [u8], usize)> {
    let (subject, pattern) = (stack.string_argument(1)?, stack.string_argument(2)?);
    let from = absolute(stack.integer_argument(3, Some(1))?, subject).saturating_sub(1).min(subject.len());
    reserve_captures(stack, pattern.len())?;
    Ok((subject, pattern, from))
}

fn no_match(stack: &Stack) -> Result<usize> {
    stack.push_nil();
    Ok(1)
}

fn find(stack: &mut Stack) -> Result<usize> {
    let (subject, pattern, from) = search_arguments(stack)?;
    let mut matcher = Matcher::new(stack.meter(), subject, pattern)?;
    let is_special = |byte| b"^$*+?.([%-".contains(byte);
    stack.charge(pattern.len() as u64 / 2)?;
    let found = if stack.argument(4).is_true() || !until_zero(pattern).iter().any(is_special) {
        let offset = memchr::memmem::find(&subject[from..], pattern);
        stack.charge(8 + 2 * steps_for_bytes(offset.unwrap_or(subject.len() - from)))?;
        offset.map(|offset| (from + offset, from + offset + pattern.len()))
    } else {
        let is_anchored = matcher.take_anchor();
        matcher.find(from, is_anchored)?
    };
    let Some((start, end)) = found else { return no_match(stack) };
    stack.push_number((start + 1) as f64);
    stack.push_number(end as f64);
    Ok(2 + push_captures(stack, &matcher, matcher.captures.len(), &(start..end))?)
}

fn first_match(stack: &mut Stack) -> Result<usize> {
    let (subject, pattern, from) = search_arguments(stack)?;
    let mut matcher = Matcher::new(stack.meter(), subject, pattern)?;
    let is_anchored = matcher.take_anchor();
    let Some((start, end)) = matcher.find(from, is_anchored)? else { return no_match(stack) };
    push_captures(stack, &matcher, matcher.captures.len().max(1), &(start..end))
}

/// Returns an iterator whose upvalue is the table `{subject, pattern, offset}`.
fn gmatch(stack: &mut Stack) -> Result<usize> {
    let state = stack.push_table(3, 0)?;
    for slot in 1..=2 {
        stack.string_argument(slot)?;
        stack.push_copy(slot);
        stack.set_item(state, slot as i32);
    }
    stack.push_number(0.0);
    stack.set_item(state, 3);
    stack.push_closure(&Native(next_match));
    Ok(1)
}

fn next_match(stack: &mut Stack) -> Result<usize> {
    stack.reserve(MAX_CAPTURES)?;
    let state = stack.push_upvalue();
    let [Value::String(subject), Value::String(pattern), Value::Number(from)] =
        [1, 2, 3].map(|position| stack.get(stack.push_item(state, position)))
    else {
        unreachable!("a script cannot reach an iterator's state")
    };
    let (count, next) = {
        let mut matcher = Matcher::new(stack.meter(), subject, pattern)?;
        let Some((start, end)) = matcher.find(from as usize, false)? else { return Ok(0) };
        (push_captures(stack, &matcher, matcher.captures.len().max(1), &(start..end))?, end.max(start + 1))
    };
    stack.push_number(next as f64);
    stack.set_item(state, 3);
    Ok(count)
}

fn gsub(stack: &mut Stack) -> Result<usize> {
    let (subject, pattern) = (stack.string_argument(1)?, stack.string_argument(2)?);
    let limit = stack.integer_argument(4, Some(subject.len() as i64 + 1))? as i32;
    let template = match stack.argument(3) {
        Value::String(_) | Value::Number(_) => Some(stack.string_argument(3)?),
        Value::Table | Value::Function => None,
        _ => return Err(Raise::Argument(3, "string/function/table expected".into())),
    };
    reserve_captures(stack, pattern.len())?;
    let mut matcher = Matcher::new(stack.meter(), subject, pattern)?;
    let is_anchored = matcher.take_anchor();
    let limit = if is_anchored { limit.min(1) } else { limit };
    let (mut output, mut copied, mut from, mut count) = (Output::default(), 0, 0, 0);
    while count < limit
        && let Some((start, end)) = matcher.find(from, is_anchored)?
    {
        output.append(stack, &subject[copied..start])?;
        match template {
            Some(template) => expand(stack, &matcher, &(start..end), template, &mut output)?,
            None => substitute(stack, &matcher, &(start..end), &mut output)?,
        }
        (copied, from, count) = (end, end.max(start + 1), count + 1);
    }
    output.append(stack, &subject[copied..])?;
    stack.push_bytes(&output.0)?;
    stack.push_number(count.into());
    Ok(2)
}

/// Appends `template` with each `%n` replaced by that capture.
fn expand(
    stack: &Stack,
    matcher: &Matcher,
    whole: &Range<usize>,
    mut template: &[u8],
    output: &mut Output,
) -> Result<()> {
    while let Some(escape) = memchr::memchr(b'%', template) {
        output.append(stack, &template[..escape])?;
        match template.get(escape + 1).copied().unwrap_or(0) {
            b'0' => output.append(stack, &matcher.subject[whole.clone()])?,
            digit @ b'1'..=b'9' => {
                _ = output.append_value(stack, capture(matcher, usize::from(digit - b'1'), whole)?)?
            }
            byte => output.append(stack, &[byte])?,
        }
        template = template.get(escape + 2..).unwrap_or_default();
    }
    output.append(stack, template)
}

/// Appends what the third argument, a table or a function, gives for the match.
fn substitute(stack: &mut Stack, matcher: &Matcher, whole: &Range<usize>, output: &mut Output) -> Result<()> {
    let result = stack.top() + 1;
    let captures = if stack.argument(3) == Value::Table {
        stack.push_index_function();
        stack.push_copy(3);
        1
    } else {
        stack.push_copy(3);
        matcher.captures.len().max(1)
    };
    push_captures(stack, matcher, captures, whole)?;
    stack.holding(output.0.len(), |stack| stack.call(result, Some(1), None))?;
    let value = stack.get(result);
    if !value.is_true() {
        output.append(stack, &matcher.subject[whole.clone()])?;
    } else if !output.append_value(stack, value)? {
        return Err(Raise::Message(format!("invalid replacement value (a {})", value.type_name())));
    }
    stack.pop();
    Ok(())
}
