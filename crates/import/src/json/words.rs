//! The JSON for bytes, for a score, for a stream's id and for the name of a type, in both directions.

use std::fmt;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::de::{Error, MapAccess, Unexpected, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use skein_data::{Blob, Score, StreamId, ValueType};

/// As `TYPE` gives them.
const TYPE_NAMES: [(ValueType, &str); 6] = [
    (ValueType::String, "string"),
    (ValueType::List, "list"),
    (ValueType::Set, "set"),
    (ValueType::SortedSet, "zset"),
    (ValueType::Hash, "hash"),
    (ValueType::Stream, "stream"),
];

pub(super) fn type_name(value_type: ValueType) -> &'static str {
    TYPE_NAMES.iter().find(|(other, _)| *other == value_type).expect("every type has a name").1
}

/// The type that has this name, or else why Skein cannot hold it.
pub(crate) fn type_named(name: &str) -> Result<ValueType, skein_rdb::Unsupported> {
    match TYPE_NAMES.iter().find(|(_, other)| other.eq_ignore_ascii_case(name)) {
        Some((value_type, _)) => Ok(*value_type),
        None => Err(skein_rdb::Unsupported::OtherType(name.chars().take(40).collect())),
    }
}

pub(super) struct Word(pub Blob);

impl Serialize for Word {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        skein_client::feed::Text(&self.0).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Word {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(WordVisitor).map(Self)
    }
}

struct WordVisitor;

/// It takes no other numbers than integers, for their digits would not be kept as they were written.
impl<'de> Visitor<'de> for WordVisitor {
    type Value = Blob;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(r#"a string in quotes, or {"base64": "…"}"#)
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<Blob, E> {
        Ok(text.into())
    }

    fn visit_i64<E: Error>(self, integer: i64) -> Result<Blob, E> {
        Ok(integer.to_string().into())
    }

    fn visit_u64<E: Error>(self, integer: u64) -> Result<Blob, E> {
        Ok(integer.to_string().into())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Blob, A::Error> {
        match map.next_key::<String>()?.as_deref() {
            Some("base64") => {
                let bytes = STANDARD.decode(map.next_value::<String>()?);
                bytes.map(Blob::from).map_err(|error| Error::custom(format_args!("bad base64 ({error})")))
            }
            _ => Err(Error::invalid_type(Unexpected::Map, &self)),
        }
    }
}

pub(super) struct Id(pub StreamId);

impl Serialize for Id {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

impl<'de> Deserialize<'de> for Id {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let id = StreamId::parse(String::deserialize(deserializer)?.as_bytes(), 0);
        id.map(Self).ok_or_else(|| Error::custom(r#"a stream's id must be like "1700000000000-0""#))
    }
}

pub(super) struct Number(pub Score);

impl Serialize for Number {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let number = self.0.get();
        if number.is_finite() { serializer.serialize_f64(number) } else { serializer.collect_str(&number) }
    }
}

impl<'de> Deserialize<'de> for Number {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let value = serde_json::Value::deserialize(deserializer)?;
        let score = value.as_f64().or_else(|| value.as_str()?.parse().ok()).and_then(Score::new);
        score.map(Self).ok_or_else(|| Error::custom(r#"a score must be a number, "inf" or "-inf""#))
    }
}
