//! The `redis` library.

use smallvec::SmallVec;

use super::support::Library;
use crate::Stop;
use crate::meter::{Abort, steps_for_bytes};
use crate::number::write_argument;
use crate::resp::{push_reply, push_tagged};
use crate::run_state::Buffers;
use crate::vm::Function::Native;
use crate::vm::{Raise, Result, Stack, Value};

/// What a command is taken to cost the host, apart from its bytes.
const COMMAND_STEPS: u64 = 50;

pub const LIBRARY: Library = Library {
    name: "redis",
    functions: &[
        ("call", Native(|stack| command(stack)?.then_some(1).ok_or(Raise::Top))),
        ("pcall", Native(|stack| command(stack).map(|_| 1))),
        ("error_reply", Native(error_reply)),
        ("status_reply", Native(status_reply)),
        ("sha1hex", Native(sha1hex)),
        ("log", Native(log)),
        ("setresp", Native(setresp)),
        ("set_repl", Native(set_repl)),
        ("replicate_commands", Native(|stack| answer(stack, true))),
        ("breakpoint", Native(|stack| answer(stack, false))),
        ("debug", Native(|_| Ok(0))),
    ],
    constants: &[
        ("LOG_DEBUG", Value::Number(0.0)),
        ("LOG_VERBOSE", Value::Number(1.0)),
        ("LOG_NOTICE", Value::Number(2.0)),
        ("LOG_WARNING", Value::Number(3.0)),
        ("REPL_NONE", Value::Number(0.0)),
        ("REPL_AOF", Value::Number(1.0)),
        ("REPL_SLAVE", Value::Number(2.0)),
        ("REPL_REPLICA", Value::Number(2.0)),
        ("REPL_ALL", Value::Number(3.0)),
        ("REDIS_VERSION", Value::String(b"7.0.0")),
        ("REDIS_VERSION_NUM", Value::Number(0x07_00_00 as f64)),
    ],
};

pub fn hex(digest: &[u8; 20]) -> String {
    let digits = digest.iter().flat_map(|byte| [byte >> 4, byte & 15]);
    digits.map(|digit| char::from(b"0123456789abcdef"[usize::from(digit)])).collect()
}

fn answer(stack: &Stack, value: bool) -> Result<usize> {
    stack.push_boolean(value);
    Ok(1)
}

fn push_error(stack: &mut Stack, message: &str) -> Result<()> {
    push_tagged(stack, "err", format!("ERR {message}").as_bytes())
}

/// Raises `message` as an error reply.
fn raise<T>(stack: &mut Stack, message: &str) -> Result<T> {
    push_error(stack, message).and(Err(Raise::Top))
}

/// Runs the command in the arguments, pushes its reply, and returns false if that is an error.
fn command(stack: &mut Stack) -> Result<bool> {
    if stack.arguments() == 0 {
        return push_error(stack, "Please specify at least one argument for this redis lib call")
            .map(|()| false);
    }
    let run_state = &mut *stack.run_state();
    let (host, Buffers { numbers, reply }) = run_state.host.as_mut().ok_or("no command can run here")?;
    numbers.clear();
    let mut words = SmallVec::<[&[u8]; 16]>::new();
    let mut number_positions = SmallVec::<[usize; 16]>::new();
    let mut bytes = 0;
    for slot in 1..=stack.arguments() {
        match stack.argument(slot) {
            Value::String(word) => {
                bytes += word.len();
                words.push(word);
            }
            Value::Number(number) => {
                stack.charge(write_argument(numbers, number))?;
                numbers.push(b' ');
                number_positions.push(words.len());
                words.push(b"");
            }
            _ => {
                return push_error(stack, "Lua redis lib command arguments must be strings or integers")
                    .map(|()| false);
            }
        }
    }
    for (&position, text) in number_positions.iter().zip(numbers.split(|&byte| byte == b' ')) {
        words[position] = text;
    }
    // One string can be passed many times, and the host may copy each.
    stack.check_memory(bytes)?;
    stack.charge(COMMAND_STEPS + 2 * words.len() as u64 + steps_for_bytes(bytes))?;
    reply.clear();
    host.set_site(stack.call_site());
    let (meter, is_statement) = (stack.meter(), stack.is_statement());
    meter
        .untimed(|| match is_statement {
            true => host.call_as_statement(&words, run_state.resp3, reply),
            false => host.call(&words, run_state.resp3, reply),
        })
        .map_err(|Stop| meter.abort(Abort::Stopped))?;
    stack.charge(steps_for_bytes(reply.len()))?;
    if is_statement && reply == b"+OK\r\n" {
        // Lua drops it unseen, and it would take a table.
        stack.push_nil();
    } else {
        push_reply(stack, reply, run_state.resp3)?;
    }
    Ok(!reply.starts_with(b"-"))
}

/// The only argument, if it is a string. Otherwise pushes an error.
fn only_string<'a>(stack: &mut Stack<'a>) -> Result<Option<&'a [u8]>> {
    match stack.argument(1) {
        Value::String(text) if stack.arguments() == 1 => Ok(Some(text)),
        _ => push_error(stack, "wrong number or type of arguments").map(|()| None),
    }
}

fn error_reply(stack: &mut Stack) -> Result<usize> {
    if let Some(text) = only_string(stack)? {
        stack.charge(20 + 2 * steps_for_bytes(text.len()))?;
        let text = super::pattern::until_zero(text.strip_prefix(b"-").unwrap_or(text));
        // The first of several words is the error's code.
        let (code, message) =
            memchr::memchr(b' ', text).map_or((&b"ERR "[..], text), |space| text.split_at(space + 1));
        let is_text = |byte: &u8| !b"\r\n".contains(byte);
        let start = message.iter().position(is_text).unwrap_or(0);
        let end = message.iter().rposition(is_text).map_or(0, |last| last + 1);
        push_tagged(stack, "err", &[code, &message[start..end]].concat())?;
    }
    Ok(1)
}

fn status_reply(stack: &mut Stack) -> Result<usize> {
    if let Some(text) = only_string(stack)? {
        push_tagged(stack, "ok", text)?;
    }
    Ok(1)
}

fn sha1hex(stack: &mut Stack) -> Result<usize> {
    if stack.arguments() != 1 {
        return raise(stack, "wrong number of arguments");
    }
    let text = if let Value::String(_) | Value::Number(_) = stack.argument(1) {
        stack.string_argument(1)?
    } else {
        b""
    };
    stack.charge(60 + 3 * steps_for_bytes(text.len()))?;
    stack.push_bytes(hex(&crate::sha1(text)).as_bytes())?;
    Ok(1)
}

/// Checks its arguments and logs nothing: a script may run many times, and must not fill the node's log.
fn log(stack: &mut Stack) -> Result<usize> {
    if stack.arguments() < 2 {
        return raise(stack, "redis.log() requires two arguments or more.");
    }
    match stack.integer_argument(1, None) {
        Ok(0..=3) => Ok(0),
        Ok(_) => raise(stack, "Invalid debug level."),
        Err(_) => raise(stack, "First argument must be a number (log level)."),
    }
}

fn setresp(stack: &mut Stack) -> Result<usize> {
    if stack.arguments() != 1 {
        return raise(stack, "redis.setresp() requires one argument.");
    }
    match stack.integer_argument(1, None) {
        Ok(version @ (2 | 3)) => stack.run_state().resp3 = version == 3,
        _ => return raise(stack, "RESP version must be 2 or 3."),
    }
    Ok(0)
}

/// Checks its argument and changes nothing: every write is replicated.
fn set_repl(stack: &mut Stack) -> Result<usize> {
    if stack.arguments() != 1 {
        return raise(stack, "redis.set_repl() requires two arguments.");
    }
    match stack.integer_argument(1, None).unwrap_or(0) {
        0..=3 => Ok(0),
        _ => raise(stack, "Invalid replication flags. Use REPL_AOF, REPL_REPLICA, REPL_ALL or REPL_NONE."),
    }
}
