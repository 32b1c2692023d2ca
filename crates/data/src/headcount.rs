//! Questions about subscribers. They are no data: a leader knows the answers, and writes them into the steps before it runs or logs those.

use serde::{Deserialize, Serialize};

use crate::{Blob, Output, SLOTS, slot_of};

/// What a client can subscribe to. The channels of a range of slots sort together, and the patterns come last.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Topic {
    /// The channel's slot, or [`SLOTS`] for a pattern.
    pub slot: u16,
    /// It is a shard channel.
    pub is_sharded: bool,
    /// The channel's name, or the pattern.
    pub name: Blob,
}

impl Topic {
    /// A channel.
    pub fn channel(name: Blob, is_sharded: bool) -> Self {
        Self { slot: slot_of(&name), is_sharded, name }
    }

    /// A pattern.
    pub fn pattern(name: Blob) -> Self {
        Self { slot: SLOTS, is_sharded: false, name }
    }

    /// What sorts before all of this slot.
    pub fn start_of(slot: u16) -> Self {
        Self { slot, is_sharded: false, name: Blob::default() }
    }

    /// Whether it is a pattern.
    pub fn is_pattern(&self) -> bool {
        self.slot == SLOTS
    }

    /// What it adds to the checksum of a table in which it has `count` subscribers. Nodes of all releases must agree on this.
    pub fn checksum(&self, count: u32) -> u64 {
        let seed = u64::from(count) << 32 | u64::from(self.slot) << 1 | u64::from(self.is_sharded);
        if count == 0 { 0 } else { xxhash_rust::xxh3::xxh3_64_with_seed(&self.name, seed) }
    }
}

/// What is asked about the channel that a step has for its key. This is a stored format: add variants only at the end.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Question {
    /// How many would get a message: its subscribers, and those of each pattern that matches.
    Receivers {
        /// It is a shard channel, which no pattern matches.
        is_sharded: bool,
    },
    /// How many have subscribed to it by name.
    Subscribers {
        /// It is a shard channel.
        is_sharded: bool,
    },
    /// How many different patterns there are. Every shard with slots knows that, so any key will do.
    Patterns,
    /// The channels that have subscribers. The key is [`Key::all`](crate::Key::all), and two shards may name the same while it moves.
    Channels {
        /// It asks for shard channels.
        is_sharded: bool,
        /// What their names must match.
        pattern: Blob,
    },
}

/// A step that outputs its own `answer`. It needs level 4.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Headcount {
    /// What is asked.
    pub question: Question,
    /// `None` if it is too large.
    pub answer: Option<Output>,
}

impl Question {
    /// The answer if nobody has subscribed to anything.
    pub fn nobody(&self) -> Output {
        if matches!(self, Self::Channels { .. }) { Output::Array(Vec::new()) } else { Output::Integer(0) }
    }
}
