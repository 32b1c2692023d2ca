//! Writes keys as lines.

use std::io::{self, Write};

use serde::{Deserialize, Serialize};
use serde_json::to_writer;
use skein_data::{Blob, Database, StreamCounters, ValueType};
use skein_rdb::{Element, GroupPart};

use super::words::{Id, Number, Word, type_name};

/// The field `export` of a line.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Bound {
    First,
    Last,
}

/// Writes a line for each key. If there are several it marks the first and the last, so that a reader can tell whether it has them all.
/// If there is none it writes a space, since no bytes at all are what a failed export leaves.
pub struct Export<W> {
    out: W,
    /// That of the keys which are begun next.
    pub database: Database,
    /// The last of them is not closed yet.
    lines: u64,
    /// What closes the value that is being written, and then each list that is open in it.
    closers: Vec<&'static str>,
    /// The innermost of those has no element yet.
    is_first: bool,
    /// The second of them is a stream's list of groups.
    is_in_groups: bool,
}

impl<W: Write> Export<W> {
    /// It must be [finished](Self::finish).
    pub fn new(out: W) -> Self {
        Self {
            out,
            database: Database::ZERO,
            lines: 0,
            closers: Vec::new(),
            is_first: true,
            is_in_groups: false,
        }
    }

    /// Writes a whole key, or nothing if there are no elements.
    pub fn write_key(
        &mut self,
        name: &[u8],
        elements: impl IntoIterator<Item = Element>,
        expires_at_ms: Option<i64>,
    ) -> io::Result<()> {
        elements.into_iter().try_for_each(|element| self.element(name, element))?;
        self.end_key(expires_at_ms)
    }

    /// Writes the next element of the key `name`. A stream's counters may come before its groups, or after them.
    pub fn element(&mut self, name: &[u8], element: Element) -> io::Result<()> {
        if self.closers.is_empty() {
            self.begin_key(name, element.value_type())?;
        }
        match element {
            Element::String(word) | Element::Item(word) | Element::Member(word) => {
                self.item(1, "", Word(word))
            }
            Element::Scored(member, score) => self.item(1, "", (Word(member), Number(score))),
            Element::Field(name, value) => self.item(1, "", (Word(name), Word(value))),
            Element::TimedField(name, value, time_ms) => self.item(1, "", (Word(name), Word(value), time_ms)),
            Element::Entry(id, words) => {
                self.item(2, "", (Id(id), Vec::from_iter(words.into_iter().map(Word))))
            }
            Element::Group(name, part) => self.group_part(name, *part),
            Element::Counters(StreamCounters { last_id, max_deleted_id, entries_added }) => {
                self.close_to(1)?;
                self.put(r#","last_id":"#, Id(last_id))?;
                self.put(r#","max_deleted_id":"#, Id(max_deleted_id))?;
                self.put(r#","entries_added":"#, entries_added)
            }
        }
    }

    /// Follows a key's last [element](Self::element).
    pub fn end_key(&mut self, expires_at_ms: Option<i64>) -> io::Result<()> {
        let expires_at_ms = expires_at_ms.filter(|_| !self.closers.is_empty());
        self.close_to(0)?;
        expires_at_ms.map_or(Ok(()), |time_ms| self.put(r#","expires_at_ms":"#, time_ms))
    }

    /// Ends the last line, and flushes.
    pub fn finish(mut self) -> io::Result<()> {
        if self.lines == 0 {
            write!(self.out, " ")?;
        }
        self.close_line((self.lines > 1).then_some(Bound::Last))?;
        self.out.flush()
    }

    fn begin_key(&mut self, name: &[u8], value_type: ValueType) -> io::Result<()> {
        self.close_line((self.lines == 1).then_some(Bound::First))?;
        self.lines += 1;
        write!(self.out, "{{")?;
        if !self.database.is_zero() {
            write!(self.out, r#""db":{},"#, self.database)?;
        }
        self.put(r#""key":"#, Word(name.into()))?;
        write!(self.out, r#","type":"{}","value":"#, type_name(value_type))?;
        match value_type {
            ValueType::String => self.open("", ""),
            ValueType::Stream => self.open("{", "}").and_then(|()| self.open(r#""entries":["#, "]")),
            _ => self.open("[", "]"),
        }
    }

    fn group_part(&mut self, group: Blob, part: GroupPart) -> io::Result<()> {
        match part {
            GroupPart::Position(position) => {
                if !self.is_in_groups {
                    self.close_to(1)?;
                    self.open(r#","groups":["#, "]")?;
                    self.is_in_groups = true;
                }
                self.item(2, r#"{"name":"#, Word(group))?;
                self.put(r#","last_id":"#, Id(position.last_id))?;
                self.put(r#","entries_read":"#, position.entries_read)?;
                self.open(r#","consumers":["#, "]}")
            }
            GroupPart::Consumer { name, seen_ms } => {
                self.item(3, r#"{"name":"#, Word(name))?;
                self.put(r#","seen_at_ms":"#, seen_ms)?;
                self.open(r#","pending":["#, "]}")
            }
            GroupPart::Pending(_, entry) => {
                self.item(4, "", (Id(entry.id), entry.delivered_ms, entry.deliveries))
            }
        }
    }

    fn put(&mut self, before: &str, value: impl Serialize) -> io::Result<()> {
        self.out.write_all(before.as_bytes())?;
        Ok(to_writer(&mut self.out, &value)?)
    }

    /// Begins the next item of the list at this depth.
    fn item(&mut self, depth: usize, before: &str, value: impl Serialize) -> io::Result<()> {
        if self.closers.len() < depth {
            return Err(io::Error::other("a stream's elements are out of order"));
        }
        self.close_to(depth)?;
        if !std::mem::take(&mut self.is_first) {
            self.out.write_all(b",")?;
        }
        self.put(before, value)
    }

    fn open(&mut self, opener: &str, closer: &'static str) -> io::Result<()> {
        self.closers.push(closer);
        self.is_first = true;
        self.out.write_all(opener.as_bytes())
    }

    fn close_to(&mut self, depth: usize) -> io::Result<()> {
        self.is_in_groups &= depth >= 2;
        self.is_first &= depth == self.closers.len();
        self.closers.drain(depth..).rev().try_for_each(|closer| self.out.write_all(closer.as_bytes()))
    }

    fn close_line(&mut self, bound: Option<Bound>) -> io::Result<()> {
        if let Some(bound) = bound {
            self.put(r#","export":"#, bound)?;
        }
        if self.lines > 0 { writeln!(self.out, "}}") } else { Ok(()) }
    }
}

/// Writes an export of one key, which is a line without a mark.
pub fn write_key(
    out: impl Write,
    name: &[u8],
    elements: impl IntoIterator<Item = Element>,
    expires_at_ms: Option<i64>,
) -> io::Result<()> {
    let mut export = Export::new(out);
    export.write_key(name, elements, expires_at_ms).and_then(|()| export.finish())
}
