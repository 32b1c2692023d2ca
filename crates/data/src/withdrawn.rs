//! What is left of a pipeline's transaction if a shard has withdrawn its part.

use crate::record::PartialAnswer;
use crate::{Answer, Part, Step};

/// How the units of a pipeline, which are commands and blocks, share a transaction of several shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Sharing {
    /// Some unit that writes may need several shards, so all parts take effect or none.
    Tied,
    /// Each unit that writes has one shard. So a shard may **withdraw** its part, and the other parts still take effect.
    Loose,
}

impl Answer {
    /// What is left of it without these parts.
    pub fn without<'a>(self, parts: impl Iterator<Item = &'a Part>) -> Self {
        let place = match self {
            Self::Committed(_) => |step: &Step| step.position,
            Self::Batch(_) => Step::member,
            _ => return self,
        };
        let mut withdrawn = Vec::from_iter(parts.flat_map(|part| &part.steps).map(place));
        withdrawn.sort_unstable();
        match withdrawn.is_empty() {
            true => self,
            false => Self::Partial(Box::new(PartialAnswer { whole: self, withdrawn })),
        }
    }
}
