//! Lua's patterns, matched by backtracking with every step charged and the depth limited.

use smallvec::SmallVec;

use crate::meter::{Meter, steps_for_bytes};
use crate::vm::Result;

pub const MAX_CAPTURES: usize = 32;
/// Each capture and each repeated item that has matched so far takes a level of recursion.
const MAX_DEPTH: usize = 400;

#[derive(Clone, Copy)]
pub enum Capture {
    Open { start: usize },
    Text { start: usize, end: usize },
    Position(usize),
}

pub struct Matcher<'a> {
    meter: &'a Meter,
    pub subject: &'a [u8],
    pattern: &'a [u8],
    /// Those of the last match.
    pub captures: SmallVec<[Capture; 4]>,
}

/// Lua 5.1 treats a pattern as a C string, which ends at a zero byte.
pub fn until_zero(pattern: &[u8]) -> &[u8] {
    &pattern[..memchr::memchr(0, pattern).unwrap_or(pattern.len())]
}

impl<'a> Matcher<'a> {
    pub fn new(meter: &'a Meter, subject: &'a [u8], pattern: &'a [u8]) -> Result<Self> {
        meter.charge(4 + steps_for_bytes(pattern.len()))?;
        Ok(Self { meter, subject, pattern: until_zero(pattern), captures: SmallVec::new() })
    }

    /// Removes a leading `^` from the pattern, and returns whether there was one.
    pub fn take_anchor(&mut self) -> bool {
        self.pattern.strip_prefix(b"^").map(|rest| self.pattern = rest).is_some()
    }

    /// The start and end of the first match that starts at `from`, or after it unless `is_anchored`.
    pub fn find(&mut self, from: usize, is_anchored: bool) -> Result<Option<(usize, usize)>> {
        for start in (from..=self.subject.len()).take(if is_anchored { 1 } else { usize::MAX }) {
            self.captures.clear();
            if let Some(end) = self.matches(start, self.pattern, 0)? {
                return Ok(Some((start, end)));
            }
        }
        Ok(None)
    }

    /// Where a match of `pattern` that starts at `at` ends. A failure leaves the captures as they were.
    fn matches(&mut self, mut at: usize, mut pattern: &[u8], depth: usize) -> Result<Option<usize>> {
        if depth > MAX_DEPTH {
            return Err("pattern too complex".into());
        }
        loop {
            self.meter.charge(2)?;
            let (next, rest) = match pattern {
                [] => return Ok(Some(at)),
                [b'$'] => return Ok((at == self.subject.len()).then_some(at)),
                [b'(', b')', rest @ ..] => return self.open(Capture::Position(at), at, rest, depth),
                [b'(', rest @ ..] => return self.open(Capture::Open { start: at }, at, rest, depth),
                [b')', rest @ ..] => return self.close(at, rest, depth),
                [b'%', b'b', open, close, rest @ ..] => (self.balanced(at, *open, *close)?, rest),
                [b'%', b'b', ..] => return Err("unbalanced pattern".into()),
                [b'%', b'f', rest @ ..] => self.frontier(at, rest)?,
                [b'%', digit @ b'0'..=b'9', rest @ ..] => (self.back_reference(at, *digit)?, rest),
                _ => match self.split_item(pattern)? {
                    (item, [b'*', rest @ ..]) => return self.longest(at, item, 0, usize::MAX, rest, depth),
                    (item, [b'+', rest @ ..]) => return self.longest(at, item, 1, usize::MAX, rest, depth),
                    (item, [b'-', rest @ ..]) => return self.shortest(at, item, rest, depth),
                    (item, [b'?', rest @ ..]) if self.accepts(item, at)? => {
                        return self.longest(at, item, 0, 1, rest, depth);
                    }
                    (_, [b'?', rest @ ..]) => (Some(at), rest),
                    (item, rest) => (self.accepts(item, at)?.then_some(at + 1), rest),
                },
            };
            let Some(next) = next else { return Ok(None) };
            (at, pattern) = (next, rest);
        }
    }

    /// Splits off the first item that matches one byte: a literal, a `.`, a `%` class or a set.
    fn split_item<'p>(&self, pattern: &'p [u8]) -> Result<(&'p [u8], &'p [u8])> {
        let length = match pattern {
            [b'%'] => return Err("malformed pattern (ends with '%')".into()),
            [b'%', ..] => 2,
            [b'[', ..] => {
                // A set's first member may be a `]`.
                let mut end = if pattern.get(1) == Some(&b'^') { 2 } else { 1 };
                loop {
                    end += if pattern.get(end) == Some(&b'%') { 2 } else { 1 };
                    match pattern.get(end) {
                        Some(b']') | None => break,
                        Some(_) => {}
                    }
                }
                self.meter.charge(end as u64 / 4)?;
                end + 1
            }
            _ => 1,
        };
        pattern.split_at_checked(length).ok_or_else(|| "malformed pattern (missing ']')".into())
    }

    #[inline]
    fn accepts(&self, item: &[u8], at: usize) -> Result<bool> {
        self.meter.charge(1 + item.len() as u64 / 4)?;
        Ok(self.subject.get(at).is_some_and(|&byte| item_contains(item, byte)))
    }

    /// Matches `item` from `least` to `most` times, trying the most first, and then `rest`.
    fn longest(
        &mut self,
        at: usize,
        item: &[u8],
        least: usize,
        most: usize,
        rest: &[u8],
        depth: usize,
    ) -> Result<Option<usize>> {
        let mut count = 0;
        while count < most && self.accepts(item, at + count)? {
            count += 1;
        }
        for count in (least..=count).rev() {
            if let Some(end) = self.matches(at + count, rest, depth + 1)? {
                return Ok(Some(end));
            }
        }
        Ok(None)
    }

    fn shortest(&mut self, mut at: usize, item: &[u8], rest: &[u8], depth: usize) -> Result<Option<usize>> {
        loop {
            let end = self.matches(at, rest, depth + 1)?;
            if end.is_some() || !self.accepts(item, at)? {
                return Ok(end);
            }
            at += 1;
        }
    }

    fn open(&mut self, capture: Capture, at: usize, rest: &[u8], depth: usize) -> Result<Option<usize>> {
        if self.captures.len() == MAX_CAPTURES {
            return Err("too many captures".into());
        }
        self.captures.push(capture);
        let end = self.matches(at, rest, depth + 1)?;
        if end.is_none() {
            self.captures.pop();
        }
        Ok(end)
    }

    fn close(&mut self, at: usize, rest: &[u8], depth: usize) -> Result<Option<usize>> {
        let innermost = self.captures.iter().enumerate().rev().find_map(|(index, capture)| match *capture {
            Capture::Open { start } => Some((index, start)),
            _ => None,
        });
        let (index, start) = innermost.ok_or("invalid pattern capture")?;
        self.captures[index] = Capture::Text { start, end: at };
        let end = self.matches(at, rest, depth + 1)?;
        if end.is_none() {
            self.captures[index] = Capture::Open { start };
        }
        Ok(end)
    }

    fn balanced(&self, at: usize, open: u8, close: u8) -> Result<Option<usize>> {
        let Some(inside) = self.subject[at..].strip_prefix(&[open]) else { return Ok(None) };
        let mut unclosed = 1_usize;
        let length = inside.iter().position(|&byte| {
            unclosed = if byte == close { unclosed - 1 } else { unclosed + usize::from(byte == open) };
            unclosed == 0
        });
        self.meter.charge(length.unwrap_or(inside.len()) as u64 / 4)?;
        Ok(length.map(|length| at + length + 2))
    }

    fn frontier<'p>(&self, at: usize, pattern: &'p [u8]) -> Result<(Option<usize>, &'p [u8])> {
        if !pattern.starts_with(b"[") {
            return Err("missing '[' after '%f' in pattern".into());
        }
        let (set, rest) = self.split_item(pattern)?;
        self.meter.charge(set.len() as u64 / 2)?;
        let is_in_set = |at| item_contains(set, self.subject.get(at).copied().unwrap_or(0));
        Ok(((!is_in_set(at.wrapping_sub(1)) && is_in_set(at)).then_some(at), rest))
    }

    fn back_reference(&self, at: usize, digit: u8) -> Result<Option<usize>> {
        match self.captures.get(usize::from(digit.wrapping_sub(b'1'))) {
            Some(&Capture::Text { start, end }) => {
                self.meter.charge(steps_for_bytes(end - start))?;
                Ok(self.subject[at..].starts_with(&self.subject[start..end]).then_some(at + end - start))
            }
            Some(Capture::Position(_)) => Ok(None),
            Some(Capture::Open { .. }) | None => Err("invalid capture index".into()),
        }
    }
}

#[inline]
fn item_contains(item: &[u8], byte: u8) -> bool {
    match item {
        [b'.'] => true,
        [b'%', class] => class_contains(*class, byte),
        [b'[', b'^', .., _] => !set_contains(&item[2..], byte),
        [b'[', .., _] => set_contains(&item[1..], byte),
        _ => item == [byte],
    }
}

/// `members` includes the closing bracket.
fn set_contains(mut members: &[u8], byte: u8) -> bool {
    loop {
        let (is_found, length) = match *members {
            [] | [_] => return false,
            [b'%', class, ..] => (class_contains(class, byte), 2),
            [low, b'-', high, _, ..] => ((low..=high).contains(&byte), 3),
            [member, ..] => (member == byte, 1),
        };
        if is_found {
            return true;
        }
        members = &members[length..];
    }
}

fn class_contains(class: u8, byte: u8) -> bool {
    let is_member = match class.to_ascii_lowercase() {
        b'a' => byte.is_ascii_alphabetic(),
        b'c' => byte.is_ascii_control(),
        b'd' => byte.is_ascii_digit(),
        b'l' => byte.is_ascii_lowercase(),
        b'p' => byte.is_ascii_punctuation(),
        b's' => matches!(byte, b' ' | b'\t'..=b'\r'),
        b'u' => byte.is_ascii_uppercase(),
        b'w' => byte.is_ascii_alphanumeric(),
        b'x' => byte.is_ascii_hexdigit(),
        b'z' => byte == 0,
        _ => return class == byte,
    };
    is_member != class.is_ascii_uppercase()
}
