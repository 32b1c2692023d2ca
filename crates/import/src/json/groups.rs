//! Reads a stream's consumer groups. Their lists are passed on as they come, unless they precede the other fields of their objects.

use std::fmt;
use std::io;

use serde::de::{DeserializeSeed, Deserializer, Error, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;
use skein_data::{Blob, GroupPosition, PendingEntry};
use skein_rdb::{Element, GroupPart};

use super::words::{Id, Word};

type Sink<'a> = &'a mut dyn FnMut(Element) -> io::Result<()>;

/// Whose list it is.
#[derive(Clone)]
enum Owner {
    Stream,
    Group(Blob),
    Consumer { group: Blob, name: Blob },
}

/// A stream's groups, a group's consumers, or a consumer's pending entries.
pub(super) struct List<'a> {
    owner: Owner,
    sink: Sink<'a>,
}

impl<'a> List<'a> {
    pub fn of_groups(sink: Sink<'a>) -> Self {
        Self { owner: Owner::Stream, sink }
    }
}

impl<'de> DeserializeSeed<'de> for List<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_seq(self)
    }
}

impl<'de> Visitor<'de> for List<'_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an array")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut array: A) -> Result<(), A::Error> {
        let group = match &self.owner {
            Owner::Stream => None,
            Owner::Group(group) => Some(group),
            Owner::Consumer { group, name } => {
                while let Some((Id(id), delivered_ms, deliveries)) = array.next_element()? {
                    let part =
                        GroupPart::Pending(name.clone(), PendingEntry { id, delivered_ms, deliveries });
                    (self.sink)(Element::Group(group.clone(), part.into())).map_err(Error::custom)?;
                }
                return Ok(());
            }
        };
        while array.next_element_seed(Object { group, sink: &mut *self.sink })?.is_some() {}
        Ok(())
    }
}

/// A consumer of `group`, or else a group.
struct Object<'a> {
    group: Option<&'a Blob>,
    sink: Sink<'a>,
}

/// The last of each is its list.
const GROUP_FIELDS: &[&str] = &["name", "last_id", "entries_read", "consumers"];
const CONSUMER_FIELDS: &[&str] = &["name", "seen_at_ms", "pending"];

#[derive(Default)]
struct Fields {
    name: Option<Word>,
    last_id: Option<Id>,
    entries_read: Option<u64>,
    seen_ms: u64,
}

impl Object<'_> {
    /// Passes its first element on, and returns the reader of its list.
    fn begin<E: Error>(&mut self, fields: Fields) -> Result<List<'_>, E> {
        let Word(name) = fields.name.ok_or_else(|| E::missing_field("name"))?;
        let (group, part, owner) = match self.group {
            Some(group) => {
                let part = GroupPart::Consumer { name: name.clone(), seen_ms: fields.seen_ms };
                (group.clone(), part, Owner::Consumer { group: group.clone(), name })
            }
            None => {
                let Id(last_id) = fields.last_id.ok_or_else(|| E::missing_field("last_id"))?;
                // As in Redis, a count that has overflowed is unknown.
                let entries_read = fields.entries_read.filter(|&count| i64::try_from(count).is_ok());
                (
                    name.clone(),
                    GroupPart::Position(GroupPosition { last_id, entries_read }),
                    Owner::Group(name),
                )
            }
        };
        (self.sink)(Element::Group(group, part.into())).map_err(E::custom)?;
        Ok(List { owner, sink: &mut *self.sink })
    }
}

impl<'de> DeserializeSeed<'de> for Object<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_map(self)
    }
}

impl<'de> Visitor<'de> for Object<'_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(r#"an object with "name""#)
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut object: A) -> Result<(), A::Error> {
        let known = if self.group.is_some() { CONSUMER_FIELDS } else { GROUP_FIELDS };
        let (mut fields, mut seen, mut early_list, mut has_begun) =
            (Fields::default(), Vec::new(), None, false);
        while let Some(field) = object.next_key::<String>()? {
            match field.as_str() {
                unknown if !known.contains(&unknown) => return Err(Error::unknown_field(unknown, known)),
                _ if seen.contains(&field) => return Err(Error::custom("a field is given twice")),
                "name" => fields.name = Some(object.next_value()?),
                "last_id" => fields.last_id = Some(object.next_value()?),
                "entries_read" => fields.entries_read = object.next_value()?,
                "seen_at_ms" => fields.seen_ms = object.next_value()?,
                _ if seen.len() + 1 < known.len() => early_list = Some(object.next_value::<Box<RawValue>>()?),
                _ => {
                    has_begun = true;
                    object.next_value_seed(self.begin(std::mem::take(&mut fields))?)?;
                }
            }
            seen.push(field);
        }
        if has_begun {
            return Ok(());
        }
        let list = self.begin(fields)?;
        early_list.map_or(Ok(()), |text| list.deserialize(&*text).map_err(Error::custom))
    }
}
