//! A generation is written as a string of digits. It takes about 59 bits, and browsers and `jq` round numbers beyond 53.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serializer};
use skein_format::Generation;

pub(super) fn is_first(generation: &Generation) -> bool {
    *generation == 0
}

pub(super) fn serialize<S: Serializer>(generation: &Generation, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_str(generation)
}

pub(super) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Generation, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged)]
    enum Written {
        Digits(String),
        /// In configs and data folders of earlier versions.
        Number(Generation),
    }
    let generation = Written::deserialize(deserializer).ok().and_then(|written| match written {
        Written::Digits(digits) => digits.parse().ok(),
        Written::Number(number) => Some(number),
    });
    generation
        .ok_or_else(|| D::Error::custom("this is not a generation; leave it as `skein replace` wrote it"))
}
