//! Walking over all keys, for `SCAN` and `DBSIZE`.
//!
//! A walk is no transaction and no snapshot. It goes from slot to slot, and so from shard to shard, in legs that are
//! each one bounded read of a store. Every key has a fixed place on the way, so one that exists from a walk's
//! beginning to its end is met exactly once.

use serde::{Deserialize, Serialize};

use crate::{Blob, Key, Kind, Op, Part, SLOTS, Step, Transaction};

/// A cursor's bits below its slot, whose meaning is up to the store. With these, a cursor fits in the 53 bits that
/// survive in clients whose numbers are floats.
pub const CURSOR_BITS_IN_SLOT: u32 = 39;

/// A walk that has found this much of names ends, however few they are.
const ENOUGH_NAME_BYTES: usize = 1 << 20;

/// The first cursor in `slot`, or with [`SLOTS`] the end of all walks.
pub const fn cursor_at(slot: u16) -> u64 {
    (slot as u64) << CURSOR_BITS_IN_SLOT
}

/// A walk, and how far it has come.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Walk {
    /// Where the next leg begins.
    pub cursor: u64,
    /// It ends with the leg that finds this many names. `None` names no key, and counts to the end.
    pub names_wanted: Option<u32>,
}

/// What some legs of a walk have found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Walked {
    /// Where the next leg would begin.
    pub next: u64,
    /// How many keys there were.
    pub count: u64,
    /// The keys, if their names were wanted.
    pub keys: Vec<(Blob, Kind)>,
}

impl Walk {
    /// The slot in which the next leg begins.
    pub fn slot(&self) -> u16 {
        (self.cursor >> CURSOR_BITS_IN_SLOT).min(u64::from(SLOTS) - 1) as u16
    }

    /// The request for this walk.
    pub fn request(self) -> Transaction {
        let step = Step { position: 0, key: Key::all(), op: Op::Walk(Box::new(self)) };
        Transaction { steps: vec![step], token: None }
    }

    /// What is left of it after it has found this much.
    pub fn after(&self, walked: &Walked) -> Option<Self> {
        let has_enough = self.names_wanted.is_some_and(|wanted| walked.count >= wanted.into())
            || walked.keys.iter().map(|(name, _)| name.len()).sum::<usize>() >= ENOUGH_NAME_BYTES;
        (walked.next < cursor_at(SLOTS) && !has_enough).then_some(Self { cursor: walked.next, ..*self })
    }
}

impl Walked {
    /// Takes in the next leg.
    pub fn extend(&mut self, leg: Self) {
        (self.next, self.count) = (leg.next, self.count + leg.count);
        self.keys.extend(leg.keys);
    }
}

impl Part {
    /// The walk, if the part is a leg of one.
    pub fn walk(&self) -> Option<&Walk> {
        if let [Step { op: Op::Walk(walk), .. }] = &self.steps[..] { Some(walk) } else { None }
    }
}
