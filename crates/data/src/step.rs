//! One operation on one key, and how a sequence of them is encoded.
//!
//! A command on a hash has a step for each field. Written out with each, a long key would turn a command of kilobytes into
//! megabytes on the links and in the log. So a run of steps on one long key names it once.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{Blob, Key, Op, Space};

/// One operation on one key.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Step {
    /// Names the step in outputs and rejections. Of several rejections, the lowest position is reported.
    pub position: u32,
    /// The key.
    pub key: Key,
    /// The operation.
    pub op: Op,
}

/// Shorter keys are always written out, except in steps that do not use their key, such as expectations.
pub(crate) const LONG_KEY_BYTES: usize = 64;

#[derive(Serialize, Deserialize)]
enum StepKey<N, K> {
    Data(N),
    Other(K),
    Repeated,
}

pub(crate) fn serialize<S: Serializer>(steps: &[Step], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(steps.iter().enumerate().map(|(at, Step { position, key, op })| {
        let key = match key.space {
            _ if (key.name.len() >= LONG_KEY_BYTES || !op.uses_key())
                && at > 0
                && steps[at - 1].key == *key =>
            {
                StepKey::Repeated
            }
            Space::Data if key.database.is_zero() => StepKey::Data(&key.name),
            _ => StepKey::Other(key),
        };
        (position, key, op)
    }))
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Step>, D::Error> {
    deserializer.deserialize_seq(Steps)
}

struct Steps;

impl<'de> de::Visitor<'de> for Steps {
    type Value = Vec<Step>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a sequence of steps")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut encoded: A) -> Result<Vec<Step>, A::Error> {
        let mut steps =
            Vec::<Step>::with_capacity(encoded.size_hint().unwrap_or(0).min(crate::limits::MAX_STEPS));
        while let Some((position, key, op)) = encoded.next_element::<(u32, StepKey<Blob, Key>, Op)>()? {
            let key = match key {
                StepKey::Data(name) => Key::data(name),
                StepKey::Other(key) => key,
                StepKey::Repeated => {
                    steps.last().ok_or_else(|| de::Error::custom("the first step repeats a key"))?.key.clone()
                }
            };
            steps.push(Step { position, key, op });
        }
        Ok(steps)
    }
}
