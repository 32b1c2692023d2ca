//! The payload of `DUMP` and `RESTORE`: a type code, a value, two bytes of version and eight of checksum.

use std::collections::BTreeMap;
use std::io;

use skein_data::limits::{ELEMENT_OVERHEAD_BYTES, MAX_TRANSACTION_BYTES};
use skein_data::{Blob, Contents, Fields};

use crate::decoder::{Decoder, Version};
use crate::element::{Element, GroupPart, StreamCheck, Unsupported, ValueSink};
use crate::input::{CRC, Input};
use crate::output::{put_number, put_string};
use crate::stream::put_stream;
use crate::value::{HASH, LIST, SET, SORTED_SET, STRING, TIMED_HASH};

/// That of Redis 5. A server takes payloads of its own version and of older ones, so every later Redis and Valkey takes these.
const WRITTEN_VERSION: u16 = 9;
/// That of Redis 7, the first that has all of a stream's counters.
const STREAM_VERSION: u16 = 10;
/// That of Redis 7.4, the first whose fields have deadlines. Valkey has another format for those.
const TIMED_HASH_VERSION: u16 = 12;

/// A whole value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Value {
    /// A string.
    String(Blob),
    /// A hash, a list, a set or a sorted set.
    Collection(Contents),
    /// A hash, and those of its fields that have deadlines, with their Unix times.
    TimedHash(Fields, Vec<(Blob, u64)>),
}

/// Why a payload has no value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PayloadError {
    /// Its version is unknown, or its checksum is wrong.
    Footer,
    /// Its checksum is right, but it breaks a rule of the format.
    Malformed,
    /// Skein cannot hold its value.
    Unsupported(Unsupported),
    /// Its value does not fit in a transaction.
    TooLarge,
    /// The caller would not pay for more work.
    Stopped,
}

/// The payload for a value, without compression.
pub fn encode(value: &Value) -> Vec<u8> {
    let mut out = Vec::new();
    match value {
        Value::String(string) => {
            out.push(STRING);
            put_string(&mut out, string);
        }
        Value::TimedHash(fields, deadlines) => {
            let deadlines = BTreeMap::from_iter(deadlines.iter().cloned());
            let earliest_ms = deadlines.values().copied().min().unwrap_or(0);
            out.push(TIMED_HASH);
            out.extend(earliest_ms.to_le_bytes());
            put_number(&mut out, fields.len() as u64);
            for (name, value) in fields {
                put_number(&mut out, deadlines.get(name).map_or(0, |ms| ms - earliest_ms + 1));
                put_string(&mut out, name);
                put_string(&mut out, value);
            }
            return seal(out, TIMED_HASH_VERSION);
        }
        Value::Collection(Contents::List(items)) => put_all(&mut out, LIST, items, put_string),
        Value::Collection(Contents::Stream(stream)) => {
            put_stream(&mut out, stream, &[]);
            return seal(out, STREAM_VERSION);
        }
        Value::Collection(Contents::StreamWithGroups(both)) => {
            put_stream(&mut out, &both.0, &both.1);
            return seal(out, STREAM_VERSION);
        }
        Value::Collection(Contents::Set(members)) => put_all(&mut out, SET, members, put_string),
        Value::Collection(Contents::Hash(fields)) => put_all(&mut out, HASH, fields, |out, (name, value)| {
            put_string(out, name);
            put_string(out, value);
        }),
        Value::Collection(Contents::SortedSet(members)) => {
            put_all(&mut out, SORTED_SET, members, |out, (score, member)| {
                put_string(out, member);
                out.extend(score.get().to_le_bytes());
            });
        }
    }
    seal(out, WRITTEN_VERSION)
}

/// Makes a payload of a type code and an encoded value, by appending the version and the checksum.
pub fn seal(mut body: Vec<u8>, version: u16) -> Vec<u8> {
    body.extend(version.to_le_bytes());
    body.extend(CRC.checksum(&body).to_le_bytes());
    body
}

fn put_all<T>(out: &mut Vec<u8>, code: u8, elements: &[T], put: impl Fn(&mut Vec<u8>, &T)) {
    out.push(code);
    put_number(out, elements.len() as u64);
    elements.iter().for_each(|element| put(out, element));
}

/// The value in a payload. It is within Skein's limits, and keeps the rules of [`Contents`]. Only a stream may be empty.
///
/// A short payload can stand for a large value. So before each piece of work, `pay` is told how many bytes that handles, and
/// may stop it by returning false.
pub fn decode(payload: &[u8], mut pay: impl FnMut(usize) -> bool) -> Result<Value, PayloadError> {
    if !pay(payload.len()) {
        return Err(PayloadError::Stopped);
    }
    let (body, version) = open(payload).ok_or(PayloadError::Footer)?;
    let mut collector =
        Collector { elements: Vec::new(), size_bytes: 0, pay, error: PayloadError::Malformed };
    let mut decoder = Decoder::new(Input::new(body), version, &mut collector);
    let result = decoder.input.byte().and_then(|code| decoder.value(code));
    if result.is_err() || decoder.input.offset != body.len() as u64 {
        return Err(collector.error);
    }
    assemble(collector.elements).ok_or(PayloadError::Malformed)
}

fn open(payload: &[u8]) -> Option<(&[u8], Version)> {
    let (summed, checksum) = payload.split_last_chunk()?;
    let (body, version) = summed.split_last_chunk()?;
    let version = Version::new(u16::from_le_bytes(*version)).ok()?;
    (CRC.checksum(summed) == u64::from_le_bytes(*checksum)).then_some((body, version))
}

/// `None` if there are no elements, two with the same name, or a stream's that do not fit together.
fn assemble(elements: Vec<Element>) -> Option<Value> {
    let mut names: Vec<_> = elements.iter().filter_map(Element::unique_name).collect();
    names.sort_unstable();
    let mut stream = StreamCheck::default();
    if names.windows(2).any(|pair| pair[0] == pair[1])
        || !elements.iter().all(|element| stream.admits(element))
    {
        return None;
    }
    let mut contents = match elements.first()? {
        Element::String(string) => return Some(Value::String(string.clone())),
        Element::Item(_) => Contents::List(Vec::new()),
        Element::Member(_) => Contents::Set(Vec::new()),
        Element::Scored(..) => Contents::SortedSet(Vec::new()),
        Element::Field(..) | Element::TimedField(..) => Contents::Hash(Vec::new()),
        Element::Entry(..) | Element::Group(..) | Element::Counters(_) => Contents::Stream(Box::default()),
    };
    let (mut groups, mut deadlines) = (Vec::new(), Vec::new());
    for element in elements {
        match (&mut contents, element) {
            (Contents::List(all), Element::Item(one)) | (Contents::Set(all), Element::Member(one)) => {
                all.push(one)
            }
            (Contents::SortedSet(all), Element::Scored(member, score)) => all.push((score, member)),
            (Contents::Hash(all), Element::Field(name, value)) => all.push((name, value)),
            (Contents::Hash(all), Element::TimedField(name, value, deadline_ms)) => {
                deadlines.push((name.clone(), deadline_ms.max(0) as u64));
                all.push((name, value));
            }
            (Contents::Stream(stream), Element::Entry(id, words)) => stream.entries.push((id, words)),
            (Contents::Stream(stream), Element::Counters(counters)) => stream.counters = counters,
            (Contents::Stream(_), Element::Group(name, part)) => part.add_to(name, &mut groups)?,
            _ => return None,
        }
    }
    Some(Value::Collection(match contents {
        Contents::Stream(stream) => Contents::stream(*stream, groups),
        Contents::Hash(fields) if !deadlines.is_empty() => return Some(Value::TimedHash(fields, deadlines)),
        other => other,
    }))
}

struct Collector<P> {
    elements: Vec<Element>,
    /// No more than what they count for in a transaction.
    size_bytes: usize,
    pay: P,
    /// What a failure of the decoder means.
    error: PayloadError,
}

impl<P> Collector<P> {
    fn stop(&mut self, error: PayloadError) -> io::Result<()> {
        self.error = error;
        Err(io::ErrorKind::Other.into())
    }
}

impl<P: FnMut(usize) -> bool> ValueSink for Collector<P> {
    fn element(&mut self, element: Element) -> io::Result<()> {
        let bytes = match &element {
            // It shares the names of its group and its consumer.
            Element::Group(_, part) if matches!(**part, GroupPart::Pending(..)) => ELEMENT_OVERHEAD_BYTES,
            _ => ELEMENT_OVERHEAD_BYTES * element.strings().count() + element.size_bytes(),
        };
        self.size_bytes += bytes;
        self.elements.push(element);
        if self.size_bytes > MAX_TRANSACTION_BYTES {
            self.stop(PayloadError::TooLarge)
        } else {
            self.allocating(bytes)
        }
    }

    fn unsupported(&mut self, what: Unsupported) -> io::Result<()> {
        self.stop(PayloadError::Unsupported(what))
    }

    fn allocating(&mut self, bytes: usize) -> io::Result<()> {
        if bytes > MAX_TRANSACTION_BYTES {
            self.stop(PayloadError::TooLarge)
        } else if (self.pay)(bytes) {
            Ok(())
        } else {
            self.stop(PayloadError::Stopped)
        }
    }
}
