//! The shards that a merge does not read, because by all that has come out they have no slots.
//!
//! If the shard that gave one of them slots has lost that flip, only the **bystander** itself can tell. So the merge passes no timestamp
//! until each bystander has shown that it changed nothing up to there. One may be down for long, and has recorded nothing while nobody read it.
//! So its log may have gaps, and if it is silent, only the transactions that name it wait for it.

use std::collections::BTreeMap;

use skein_data::{Change, EditOp, ShardId, Timestamp};

use crate::{Frame, Want};

#[derive(Clone, Debug, Default)]
pub(super) struct Bystanders(BTreeMap<ShardId, Bystander>);

#[derive(Clone, Debug)]
struct Bystander {
    /// Only later counters matter.
    since: u64,
    want: Want,
    /// When it first got slots or changed a key.
    first_change: Option<Timestamp>,
    is_silent: bool,
    /// The counter of the last transaction that has named it.
    named_at: u64,
}

impl Bystander {
    /// Whether more of its log could matter.
    fn is_open(&self) -> bool {
        self.want.above < self.first_change.map_or(u64::MAX, |first| first.counter)
    }

    fn is_awaited(&self) -> bool {
        self.is_open() && (!self.is_silent || self.want.above < self.named_at)
    }
}

impl Bystanders {
    /// Adds one, unless it has it.
    pub fn watch(&mut self, id: ShardId, since: u64) {
        let want = Want { above: since, after: 0 };
        self.0.entry(id).or_insert(Bystander {
            since,
            want,
            first_change: None,
            is_silent: false,
            named_at: 0,
        });
    }

    pub fn remove(&mut self, id: ShardId) {
        self.0.remove(&id);
    }

    pub fn wants(&self) -> impl Iterator<Item = (ShardId, Want)> {
        self.0.iter().filter(|(_, it)| it.is_open()).map(|(&id, it)| (id, it.want))
    }

    pub fn awaits(&self, id: ShardId) -> bool {
        self.0.get(&id).is_some_and(Bystander::is_awaited)
    }

    /// The largest counter that may come out.
    pub fn limit(&self) -> u64 {
        let limit = |it: &Bystander| {
            if it.is_awaited() { Some(it.want.above) } else { Some(it.first_change?.counter) }
        };
        self.0.values().filter_map(limit).min().unwrap_or(u64::MAX)
    }

    pub fn have_changed_by(&self, timestamp: Timestamp) -> bool {
        self.0.values().any(|it| it.first_change.is_some_and(|first| first <= timestamp))
    }

    /// Notes that a transaction with this counter names one. Returns whether that has yet to show its part.
    pub fn hold_for(&mut self, id: ShardId, counter: u64) -> bool {
        self.0.get_mut(&id).is_some_and(|it| {
            it.named_at = counter;
            it.is_open() && it.want.above < counter
        })
    }

    pub fn hear(&mut self, id: ShardId, sign: Sign) {
        let Some(it) = self.0.get_mut(&id) else { return };
        match sign {
            Sign::Frame(Frame { stretch, changes }) => {
                // A flush comes to the shards without slots too.
                let counts = |change: &Change| {
                    let has_written = change.edits.iter().any(|edit| edit.op != EditOp::Flush);
                    change.timestamp.counter > it.since
                        && (has_written || change.flip.is_some_and(|flip| flip.to == id))
                };
                let found = changes
                    .into_iter()
                    .filter(|(change, _)| counts(change))
                    .map(|(change, _)| change.timestamp);
                it.first_change = found.chain(it.first_change).min();
                it.is_silent &= stretch.resolved <= it.want.above;
                it.want = Want { above: it.want.above.max(stretch.resolved), after: stretch.to.index };
            }
            Sign::Silence => it.is_silent = true,
            Sign::End => it.want.above = u64::MAX,
        }
    }
}

/// What a reader learns of a shard that it does not [read](super::Merge::wants).
#[derive(Clone, Debug)]
pub enum Sign {
    /// The next frame that a replica has, whatever it lacks before that.
    Frame(Frame),
    /// It has resolved nothing for longer than a failover takes.
    Silence,
    /// It has been removed, and there is no more of its log.
    End,
}
