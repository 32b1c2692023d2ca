//! Writes keys as lines.

use std::io::{self, Write};
use std::iter::Peekable;

use serde::{Deserialize, Serialize};
use serde_json::to_writer;
use skein_data::{StreamCounters, ValueType};
use skein_rdb::Element;

use super::groups::Group;
use super::words::{Id, Number, Word, type_name};

/// The field `export` of a line.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub(super) enum Bound {
    First,
    Last,
}

/// Writes a line for each key. If there are several it marks the first and the last, so that a reader can tell whether it has them all.
pub struct Export<W> {
    out: W,
    /// The last of them is not closed yet.
    lines: u64,
}

impl<W: Write> Export<W> {
    /// It must be [finished](Self::finish).
    pub fn new(out: W) -> Self {
        Self { out, lines: 0 }
    }

    /// Writes a key, one element at a time. It writes nothing if there are no elements.
    pub fn write_key(
        &mut self,
        name: &[u8],
        elements: impl IntoIterator<Item = Element>,
        expires_at_ms: Option<i64>,
    ) -> io::Result<()> {
        let mut elements = elements.into_iter().peekable();
        let Some(value_type) = elements.peek().map(Element::value_type) else { return Ok(()) };
        self.close_line((self.lines == 1).then_some(Bound::First))?;
        self.lines += 1;
        write_fields(&mut self.out, name, value_type, elements, expires_at_ms)
    }

    /// Ends the last line, and flushes.
    pub fn finish(mut self) -> io::Result<()> {
        self.close_line((self.lines > 1).then_some(Bound::Last))?;
        self.out.flush()
    }

    fn close_line(&mut self, bound: Option<Bound>) -> io::Result<()> {
        if let Some(bound) = bound {
            write!(self.out, r#","export":"#)?;
            to_writer(&mut self.out, &bound)?;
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

fn write_fields(
    mut out: impl Write,
    name: &[u8],
    value_type: ValueType,
    mut elements: Peekable<impl Iterator<Item = Element>>,
    expires_at_ms: Option<i64>,
) -> io::Result<()> {
    let [open, close] = match value_type {
        ValueType::String => ["", ""],
        ValueType::Stream => [r#"{"entries":["#, "}"],
        _ => ["[", "]"],
    };
    write!(out, r#"{{"key":"#)?;
    to_writer(&mut out, &Word(name.into()))?;
    write!(out, r#","type":"{}","value":{open}"#, type_name(value_type))?;
    let mut groups = Vec::new();
    while let Some(element) = elements.next() {
        match element {
            Element::String(word) | Element::Item(word) | Element::Member(word) => {
                to_writer(&mut out, &Word(word))
            }
            Element::Scored(member, score) => to_writer(&mut out, &(Word(member), Number(score))),
            Element::Field(name, value) => to_writer(&mut out, &(Word(name), Word(value))),
            Element::Entry(id, words) => {
                to_writer(&mut out, &(Id(id), Vec::from_iter(words.into_iter().map(Word))))
            }
            Element::Group(name, part) => {
                part.add_to(name, &mut groups)
                    .ok_or_else(|| io::Error::other("a group's parts are out of order"))?;
                continue;
            }
            Element::Counters(StreamCounters { last_id, max_deleted_id, entries_added }) => {
                write!(
                    out,
                    r#"],"last_id":"{last_id}","max_deleted_id":"{max_deleted_id}","entries_added":"#
                )?;
                to_writer(&mut out, &entries_added)?;
                if !groups.is_empty() {
                    write!(out, r#","groups":"#)?;
                    to_writer(&mut out, &Vec::from_iter(groups.drain(..).map(Group::from)))?;
                }
                Ok(())
            }
        }?;
        match elements.peek() {
            Some(Element::Group(..) | Element::Counters(_)) => {}
            Some(_) => write!(out, ",")?,
            None => write!(out, "{close}")?,
        }
    }
    if let Some(expires_at_ms) = expires_at_ms {
        write!(out, r#","expires_at_ms":{expires_at_ms}"#)?;
    }
    Ok(())
}
