//! Reads keys as a stream, so that a line may be longer than memory.

use std::cell::Cell;
use std::fmt;
use std::io::{self, BufReader, Read};

use encoding_rs_io::DecodeReaderBytesBuilder;
use serde::de::{DeserializeSeed, Error, IgnoredAny, MapAccess, SeqAccess, Unexpected, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;
use skein_data::{StreamCounters, ValueType};
use skein_rdb::{Element, KeySink};

use super::groups::List;
use super::words::{Id, Number, Word, type_named};
use super::writer::Bound;

/// The most input without an element. The parser holds a whole string in memory, and a value that precedes its key or its type.
const MAX_HELD_BYTES: usize = 64 << 20;
/// It also holds a list of groups, consumers or pending entries that precedes the other fields of its object, as in no export.
const MAX_GROUPS_BYTES: usize = 1 << 30;

/// Gives `sink` the keys in some JSON lines. An error says at which line and column it is.
pub fn read(input: impl Read, sink: &mut impl KeySink) -> serde_json::Result<()> {
    let room_bytes = &Cell::new(MAX_HELD_BYTES);
    let text = DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(input);
    let mut parser = serde_json::Deserializer::from_reader(BufReader::new(Metered { text, room_bytes }));
    let mut keys = Keys { sink, database: 0, room_bytes, open_exports: 0 };
    loop {
        match parser.end() {
            Err(more) if more.is_syntax() => keys.deserialize(&mut parser)?,
            Ok(()) if keys.open_exports != 0 => {
                return Err(Error::custom(
                    r#"an export lacks its first or its last line, so it is incomplete. To import such a part, delete the field "export""#,
                ));
            }
            end => return end,
        }
    }
}

struct Metered<'a, R> {
    text: R,
    room_bytes: &'a Cell<usize>,
}

impl<R: Read> Read for Metered<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.room_bytes.get() == 0 {
            return Err(io::Error::other(
                r#"over 64 MiB in one string, or in a "value" before its "key" and "type"; or 1 GiB in a group whose fields are not in the order of an export"#,
            ));
        }
        self.text.read(buffer).inspect(|count| self.room_bytes.update(|bytes| bytes.saturating_sub(*count)))
    }
}

/// Reads one key, or an array of keys.
struct Keys<'a, S> {
    sink: &'a mut S,
    /// That of the key which is being read.
    database: u64,
    room_bytes: &'a Cell<usize>,
    /// The first lines of exports so far, less the last ones.
    open_exports: i64,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(field_identifier, rename_all = "snake_case")]
enum Field {
    Key,
    Type,
    Value,
    ExpiresAtMs,
    Export,
    Db,
}

impl<'de, S: KeySink> DeserializeSeed<'de> for &mut Keys<'_, S> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        self.room_bytes.set(MAX_HELD_BYTES);
        deserializer.deserialize_any(self)
    }
}

impl<'de, S: KeySink> Visitor<'de> for &mut Keys<'_, S> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(r#"an object with "key", "type" and "value""#)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut keys: A) -> Result<(), A::Error> {
        while keys.next_element_seed(&mut *self)?.is_some() {}
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<(), A::Error> {
        let (mut name, mut type_name, mut early_value, mut expires_at_ms) =
            (None, None::<String>, None, None);
        let mut seen = [false; 6];
        self.database = 0;
        while let Some(field) = fields.next_key::<Field>()? {
            match (field, &name, &type_name) {
                _ if std::mem::replace(&mut seen[field as usize], true) => {
                    return Err(Error::custom("a field is given twice"));
                }
                (Field::Key, ..) => name = Some(fields.next_value::<Word>()?),
                (Field::Type, ..) => type_name = Some(fields.next_value()?),
                (Field::Value, Some(name), Some(type_name)) => {
                    fields.next_value_seed(Value { keys: self, name, type_name })?;
                }
                (Field::Value, ..) => early_value = Some(fields.next_value::<Box<RawValue>>()?),
                (Field::Db, ..) => {
                    self.database = fields.next_value()?;
                    if seen[Field::Value as usize] && early_value.is_none() {
                        self.sink.correct_database(self.database).map_err(Error::custom)?;
                    }
                }
                (Field::ExpiresAtMs, ..) => expires_at_ms = plausible(fields.next_value()?)?,
                (Field::Export, ..) => match fields.next_value()? {
                    Bound::First => self.open_exports += 1,
                    Bound::Last => self.open_exports -= 1,
                },
            }
        }
        let name = &name.ok_or_else(|| Error::missing_field("key"))?;
        let type_name = &type_name.ok_or_else(|| Error::missing_field("type"))?;
        if let Some(text) = early_value {
            let read = Value { keys: self, name, type_name }.deserialize(&*text);
            read.map_err(|error| Error::custom(format_args!("{error} of the value, in the key that ends")))?;
        } else if !seen[Field::Value as usize] {
            return Err(Error::missing_field("value"));
        }
        self.sink.end_key(expires_at_ms).map_err(Error::custom)
    }
}

/// Rejects what must be a time in seconds or a mark for "never", since the key would be dropped as expired.
fn plausible<E: Error>(given: serde_json::Value) -> Result<Option<i64>, E> {
    // Tools that have only floats write a point after an integer.
    let whole = given.as_f64().filter(|time| time.fract() == 0.0).map(|time| time as i64);
    match given.as_i64().or(whole).or_else(|| given.as_str()?.parse().ok()) {
        None if given.is_null() => Ok(None),
        None | Some(..=0 | 1_000_000_000..10_000_000_000) => {
            Err(E::custom("expires_at_ms must be a Unix time in milliseconds, or null for no lifetime"))
        }
        time_ms => Ok(time_ms),
    }
}

/// Begins a key, and reads its value.
struct Value<'k, 'a, S> {
    keys: &'k mut Keys<'a, S>,
    name: &'k Word,
    type_name: &'k str,
}

impl<'de, S: KeySink> DeserializeSeed<'de> for Value<'_, '_, S> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        let Self { keys, name, type_name } = self;
        keys.sink.begin_key(keys.database, &name.0).map_err(Error::custom)?;
        match type_named(type_name) {
            Ok(ValueType::String) => keys.add(Element::String(Word::deserialize(deserializer)?.0)),
            Ok(ValueType::Stream) => deserializer.deserialize_map(Stream { keys }),
            Ok(value_type) => deserializer.deserialize_any(Collection { keys, value_type }),
            Err(what) => {
                IgnoredAny::deserialize(deserializer)?;
                keys.sink.unsupported(what).map_err(Error::custom)
            }
        }
    }
}

impl<S: KeySink> Keys<'_, S> {
    fn add<E: Error>(&mut self, element: Element) -> Result<(), E> {
        self.room_bytes.set(MAX_HELD_BYTES);
        self.sink.element(element).map_err(E::custom)
    }

    fn add_group_part(&mut self, part: Element) -> io::Result<()> {
        self.room_bytes.set(MAX_GROUPS_BYTES);
        self.sink.element(part)
    }

    fn add_all<E: Error>(&mut self, mut next: impl FnMut() -> Result<Option<Element>, E>) -> Result<(), E> {
        std::iter::from_fn(|| next().transpose()).try_for_each(|element| self.add(element?))
    }
}

struct Stream<'k, 'a, S> {
    keys: &'k mut Keys<'a, S>,
}

#[derive(Deserialize)]
#[serde(field_identifier, rename_all = "snake_case")]
enum StreamField {
    Entries,
    LastId,
    MaxDeletedId,
    EntriesAdded,
    Groups,
}

impl<'de, S: KeySink> Visitor<'de> for Stream<'_, '_, S> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(r#"an object with "entries""#)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<(), A::Error> {
        let (mut implied, mut last_id, mut entries_added) = (StreamCounters::default(), None, None);
        let (mut has_entries, mut early_groups) = (false, Vec::new());
        while let Some(field) = fields.next_key()? {
            match field {
                StreamField::Entries => {
                    has_entries = true;
                    fields.next_value_seed(Entries { keys: self.keys, implied: &mut implied })?
                }
                StreamField::LastId => last_id = Some(fields.next_value::<Id>()?.0),
                StreamField::MaxDeletedId => implied.max_deleted_id = fields.next_value::<Id>()?.0,
                StreamField::EntriesAdded => entries_added = fields.next_value()?,
                // The sink needs the entries first.
                StreamField::Groups if !has_entries => {
                    self.keys.room_bytes.set(MAX_GROUPS_BYTES);
                    early_groups.push(fields.next_value::<Box<RawValue>>()?);
                }
                StreamField::Groups => {
                    self.keys.room_bytes.set(MAX_GROUPS_BYTES);
                    fields.next_value_seed(List::of_groups(&mut |part| self.keys.add_group_part(part)))?;
                }
            }
        }
        for text in early_groups {
            let read = List::of_groups(&mut |part| self.keys.add_group_part(part)).deserialize(&*text);
            read.map_err(Error::custom)?;
        }
        let (last_id, entries_added) =
            (last_id.unwrap_or(implied.last_id), entries_added.unwrap_or(implied.entries_added));
        self.keys.add(Element::of_counters(StreamCounters { last_id, entries_added, ..implied }))
    }
}

/// Reads a stream's entries, and notes the counters that they imply.
struct Entries<'k, 'a, S> {
    keys: &'k mut Keys<'a, S>,
    implied: &'k mut StreamCounters,
}

impl<'de, S: KeySink> DeserializeSeed<'de> for Entries<'_, '_, S> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_seq(self)
    }
}

impl<'de, S: KeySink> Visitor<'de> for Entries<'_, '_, S> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an array of entries")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut array: A) -> Result<(), A::Error> {
        while let Some((Id(id), words)) = array.next_element::<(_, Vec<Word>)>()? {
            (self.implied.last_id, self.implied.entries_added) = (id, self.implied.entries_added + 1);
            self.keys.add(Element::Entry(id, words.into_iter().map(|word| word.0).collect()))?;
        }
        Ok(())
    }
}

struct Collection<'k, 'a, S> {
    keys: &'k mut Keys<'a, S>,
    value_type: ValueType,
}

/// A name, a value, and perhaps a deadline.
#[derive(Deserialize)]
struct ListedField(Word, Word, #[serde(default)] serde_json::Value);

fn field((name, value): (Word, Word)) -> Element {
    Element::Field(name.0, value.0)
}

fn scored((member, score): (Word, Number)) -> Element {
    Element::Scored(member.0, score.0)
}

impl<'de, S: KeySink> Visitor<'de> for Collection<'_, '_, S> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an array of the collection's elements")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut array: A) -> Result<(), A::Error> {
        self.keys.add_all(|| {
            Ok(match self.value_type {
                ValueType::Hash => match array.next_element()? {
                    Some(ListedField(name, value, time)) => {
                        Some(Element::of_field(name.0, value.0, plausible(time)?))
                    }
                    None => None,
                },
                ValueType::SortedSet => array.next_element()?.map(scored),
                ValueType::Set => array.next_element()?.map(|Word(member)| Element::Member(member)),
                ValueType::List => array.next_element()?.map(|Word(item)| Element::Item(item)),
                ValueType::String | ValueType::Stream => unreachable!("those have readers of their own"),
            })
        })
    }

    fn visit_map<A: MapAccess<'de>>(self, mut object: A) -> Result<(), A::Error> {
        match self.value_type {
            ValueType::Hash => self.keys.add_all(|| Ok(object.next_entry()?.map(field))),
            ValueType::SortedSet => self.keys.add_all(|| Ok(object.next_entry()?.map(scored))),
            _ => Err(Error::invalid_type(Unexpected::Map, &self)),
        }
    }
}
