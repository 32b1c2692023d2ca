//! Lets `[[` stand inside a long string or comment, as Redis's Lua does.
//!
//! The stock Lua 5.1 rejects that, by a switch in its header that a build cannot turn off. It does so only for brackets
//! without `=`, so those that hold a `[[` are given some before the source is compiled.

use std::borrow::Cow;

use memchr::memmem::find;

/// A source that means to the stock Lua what this one means to Redis, line for line.
pub fn widen(source: &[u8]) -> Cow<'_, [u8]> {
    let (mut widened, mut copied, mut at) = (Vec::new(), 0, 0);
    while let Some(rest @ [first, ..]) = source.get(at..) {
        at += match (rest, level(rest)) {
            (_, Some(level)) => {
                let inside = &rest[level + 2..];
                let end = find(inside, &bracket(b']', level));
                let text = &inside[..end.unwrap_or(inside.len())];
                let length = level + 2 + end.map_or(text.len(), |end| end + level + 2);
                if level == 0 && find(text, b"[[").is_some() {
                    let unused = 1 + text.split(|&byte| byte != b'=').map(<[u8]>::len).max().unwrap_or(0);
                    widened.extend([&source[copied..at], &bracket(b'[', unused), text].concat());
                    widened.extend(end.iter().flat_map(|_| bracket(b']', unused)));
                    copied = at + length;
                }
                length
            }
            ([b'-', b'-', comment @ ..], _) if level(comment).is_some() => 2,
            ([b'-', b'-', ..], _) => memchr::memchr2(b'\n', b'\r', rest).unwrap_or(rest.len()),
            ([b'"' | b'\'', ..], _) => {
                let mut end = 1;
                while let Some(byte) = rest.get(end).filter(|&byte| byte != first) {
                    end += 1 + usize::from(*byte == b'\\');
                }
                end + 1
            }
            _ => 1,
        };
    }
    if widened.is_empty() { source.into() } else { [&widened, &source[copied..]].concat().into() }
}

/// The number of `=` in the opening long bracket that `text` starts with, if it does.
fn level(text: &[u8]) -> Option<usize> {
    let rest = text.strip_prefix(b"[")?;
    let level = rest.iter().take_while(|&&byte| byte == b'=').count();
    (rest.get(level) == Some(&b'[')).then_some(level)
}

fn bracket(side: u8, level: usize) -> Vec<u8> {
    [&[side][..], &b"=".repeat(level), &[side]].concat()
}
