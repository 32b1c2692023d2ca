//! Inline commands: one line of words, quoted as in `redis-cli`.

use std::ops::Range;

use crate::error::ProtocolError;

/// Appends the unquoted words of `line` to `text`, and their places there to `words`.
pub(super) fn split(
    mut line: &[u8],
    text: &mut Vec<u8>,
    words: &mut Vec<Range<usize>>,
) -> Result<(), ProtocolError> {
    loop {
        line = line.trim_ascii_start();
        if line.is_empty() {
            return Ok(());
        }
        let start = text.len();
        line = word(line, text)?;
        words.push(start..text.len());
    }
}

fn word<'a>(mut line: &'a [u8], text: &mut Vec<u8>) -> Result<&'a [u8], ProtocolError> {
    loop {
        match line {
            [quote @ (b'"' | b'\''), rest @ ..] => return quoted(*quote, rest, text),
            [byte, rest @ ..] if !byte.is_ascii_whitespace() => {
                text.push(*byte);
                line = rest;
            }
            _ => return Ok(line),
        }
    }
}

fn quoted<'a>(quote: u8, mut line: &'a [u8], text: &mut Vec<u8>) -> Result<&'a [u8], ProtocolError> {
    loop {
        let (byte, rest) = match (quote, line) {
            (b'"', [b'\\', escaped, rest @ ..]) => unescape(*escaped, rest),
            (b'\'', [b'\\', b'\'', rest @ ..]) => (b'\'', rest),
            (_, [byte, rest @ ..]) if *byte != quote => (*byte, rest),
            (_, [_, rest @ ..]) if rest.first().is_none_or(u8::is_ascii_whitespace) => return Ok(rest),
            _ => return Err(ProtocolError::Quotes),
        };
        text.push(byte);
        line = rest;
    }
}

fn unescape(escaped: u8, rest: &[u8]) -> (u8, &[u8]) {
    let digit = |at: usize| char::from(*rest.get(at)?).to_digit(16);
    match (escaped, digit(0), digit(1)) {
        (b'x', Some(high), Some(low)) => ((high * 16 + low) as u8, &rest[2..]),
        (b'n', ..) => (b'\n', rest),
        (b'r', ..) => (b'\r', rest),
        (b't', ..) => (b'\t', rest),
        (b'b', ..) => (0x08, rest),
        (b'a', ..) => (0x07, rest),
        _ => (escaped, rest),
    }
}
