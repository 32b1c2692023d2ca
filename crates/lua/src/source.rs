//! A script's text: its `#!lua` line, and what compiling it costs.

use crate::Failure;
use crate::resp::error_text;

/// A script with its `#!lua` line parsed.
pub struct Source<'a> {
    /// The Lua code. It keeps the first line's break, so that line numbers stay right.
    pub body: &'a [u8],
    pub is_read_only: bool,
}

pub fn parse(text: &[u8]) -> Result<Source<'_>, Failure> {
    let refuse =
        |why: &str, what: &[u8]| Failure::Error(error_text(&[b"ERR ", why.as_bytes(), what].concat()));
    if !text.starts_with(b"#!") {
        return Ok(Source { body: text, is_read_only: false });
    }
    let end = memchr::memchr(b'\n', text).ok_or_else(|| refuse("Invalid script shebang", b""))?;
    let mut words = text[..end].split(u8::is_ascii_whitespace).filter(|word| !word.is_empty());
    let engine = words.next().unwrap_or_default();
    if engine != b"#!lua" {
        return Err(refuse("Unexpected engine in script shebang: ", engine));
    }
    let mut is_read_only = false;
    for word in words {
        let flags =
            word.strip_prefix(b"flags=").ok_or_else(|| refuse("Unknown lua shebang option: ", word))?;
        for flag in flags.split(|&byte| byte == b',').filter(|_| !flags.is_empty()) {
            match flag {
                b"no-writes" => is_read_only = true,
                b"allow-oom" | b"allow-stale" | b"no-cluster" | b"allow-cross-slot-keys" => {}
                _ => return Err(refuse("Unexpected flag in script shebang: ", flag)),
            }
        }
    }
    Ok(Source { body: &text[end..], is_read_only })
}

/// The steps that compiling `body` takes.
///
/// The compiler appends each pending jump to a linked list by walking it, which is quadratic in the
/// length of a chain of `or`, `and`, `elseif` or `break`. This counts them as if all formed one chain.
pub fn compile_steps(body: &[u8]) -> u64 {
    let words = body.split(|byte| !byte.is_ascii_alphabetic());
    let jumps = words.filter(|word| matches!(*word, b"or" | b"and" | b"elseif" | b"break")).count() as u64;
    2 * body.len() as u64 + jumps.saturating_mul(jumps) / 8
}
