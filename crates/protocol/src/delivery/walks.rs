//! Chunks of walks over all keys, which the host reads on another thread. They take no lock.
//!
//! A chunk of the store shows every commit that was acknowledged before it arrived. This leader has delivered, voted on or
//! inherited each such transaction. So a chunk waits until those that write in its slots are delivered and applied, and until
//! a majority has confirmed the leadership. A chunk of a [snapshot](super::key_snapshots) waits only until that has been taken.
//!
//! A shard may have hundreds of small ranges. So a chunk goes on through the next ones, and its reply has a leg for each.

use skein_data::{KeySource, Level, Ownership, Rejection, SlotRange, Verdict, Walk, WalkResult, cursor_at};

use super::key_snapshots::Taken;
use super::slots::moved;
use super::{Env, KeySnapshots, Queues, Slots, Timekeeper};
use crate::context::Context;
use crate::{Effect, Index, Message, ScanChunk, TxnId};

/// Beyond this many waiting chunks, the delegate asks again or refuses.
const MAX_CHUNKS: usize = 64;

/// A chunk reads ahead until it has counted so many keys, or has so many bytes of names.
const COUNTED_AHEAD: u64 = 64 << 10;
const NAME_BYTES_AHEAD: usize = 256 << 10;

#[derive(Clone, Debug, Default)]
pub(crate) struct Walks {
    chunks: Vec<WaitingChunk>,
}

#[derive(Clone, Debug)]
struct WaitingChunk {
    id: TxnId,
    walk: Walk,
    arrived_us: u64,
    awaits: Awaited,
}

#[derive(Clone, Debug)]
enum Awaited {
    Store {
        read_round: u64,
        undelivered: Vec<TxnId>,
        /// The block that the store must have applied, once that is known.
        index: Option<Index>,
    },
    Snapshot(TxnId),
}

impl ScanChunk {
    /// Has `read_leg` read each range up to the cursor that it is given. Returns the legs, each with its first slot.
    pub fn read<E>(
        &self,
        mut read_leg: impl FnMut(&Walk, u64) -> Result<WalkResult, E>,
    ) -> Result<Vec<(u16, WalkResult)>, E> {
        let ahead = self.ahead.iter().map(|range| (cursor_at(range.first), cursor_at(range.last + 1)));
        let (mut legs, mut keys, mut name_bytes) = (Vec::new(), 0, 0);
        for (cursor, end) in [(self.walk.cursor, self.end)].into_iter().chain(ahead) {
            let (walk, end) = (Walk { cursor, ..self.walk.clone() }, end.min(self.walk.end));
            let leg = read_leg(&walk, end)?;
            let is_whole = leg.next == end;
            keys += leg.count + leg.due.len() as u64;
            name_bytes +=
                leg.keys.iter().map(|(name, _)| name).chain(&leg.due).map(|it| it.len()).sum::<usize>();
            // A part of a range would end a page of `SCAN` early.
            if is_whole || legs.is_empty() || walk.source != KeySource::Store {
                legs.push((walk.slot(), leg));
            }
            if !is_whole || keys >= self.enough_keys || name_bytes >= NAME_BYTES_AHEAD {
                break;
            }
        }
        Ok(legs)
    }
}

/// What the shard serves of a walk's slots after `last`.
fn ranges_ahead(walk: &Walk, last: u16, ownership: &Ownership, cx: &Context) -> Vec<SlotRange> {
    let end = *walk.slots().end();
    if last >= end || cx.settings.level < Level::DATABASES {
        return Vec::new();
    }
    let ranges = ownership.map().ranges_in(last + 1..=end).iter();
    ranges.filter_map(|range| ownership.served_from(range.first.max(last + 1))).collect()
}

impl Walks {
    pub fn has_waiting_chunks(&self) -> bool {
        !self.chunks.is_empty()
    }

    pub(super) fn ids(&self) -> impl Iterator<Item = TxnId> {
        self.chunks.iter().map(|chunk| chunk.id)
    }

    pub(super) fn on_walk(&mut self, id: TxnId, walk: Walk, queues: Queues, env: &mut Env) {
        if self.chunks.len() >= MAX_CHUNKS || self.chunks.iter().any(|chunk| chunk.id == id) {
            return;
        }
        let awaits = if let KeySource::Snapshot(sequence) = walk.source {
            Awaited::Snapshot(TxnId { sequence, ..id })
        } else {
            let (conflicts, slots) = (queues.conflicts, walk.slots());
            let voted = queues.open.iter().filter(|(_, open)| {
                conflicts.has_voted(open.lock) && conflicts.writes_in(open.lock, &slots, queues.overlay)
            });
            let undelivered = voted.map(|(id, _)| *id).collect();
            Awaited::Store { read_round: env.group.leader().read_index.request(), undelivered, index: None }
        };
        self.chunks.push(WaitingChunk { id, walk, arrived_us: env.cx.now_us, awaits });
    }

    pub(super) fn start_chunks(
        &mut self,
        applied: Index,
        queues: Queues,
        (snapshots, slots): (&KeySnapshots, &Slots),
        timekeeper: &mut Timekeeper,
        env: &mut Env,
    ) {
        if self.chunks.is_empty() {
            return;
        }
        let (confirmed, cx) = (env.group.leader().read_index.confirmed, &mut *env.cx);
        self.chunks.retain_mut(|WaitingChunk { id, walk, arrived_us, awaits }| {
            let ready = match awaits {
                Awaited::Store { read_round, undelivered, index } => {
                    undelivered.retain(|id| queues.open.contains_key(id));
                    let is_applied = undelivered.is_empty()
                        && *index.get_or_insert_with(|| queues.overlay.last_written()) <= applied;
                    (is_applied && *read_round <= confirmed)
                        .then(|| (timekeeper.window(cx).time(), None, &slots.ownership))
                }
                Awaited::Snapshot(taker) => {
                    let Some(snapshot) = snapshots.get(*taker) else {
                        env.group.send_as_leader(
                            id.delegate,
                            Message::ReadReply(*id, Verdict::No(Rejection::Conflict)),
                            cx,
                        );
                        return false;
                    };
                    let taken = snapshot.taken.as_ref().filter(|taken| taken.index <= applied);
                    taken.map(|Taken { earliest, latest_ms, ownership, .. }| {
                        (
                            skein_data::ShardTime { now_ms: *latest_ms, ..*earliest },
                            Some((*taker, earliest.now_ms)),
                            ownership,
                        )
                    })
                }
            };
            if let Some((time, snapshot, ownership)) = ready {
                let served = ownership.served_from(walk.slot()).filter(|_| !slots.lacks_moves);
                let Some(SlotRange { last, epoch, .. }) = served else {
                    cx.send(id.delegate, moved(*id, [walk.slot()].into_iter(), cx));
                    env.group.send_as_leader(id.delegate, Message::ReadReply(*id, Verdict::Moved), cx);
                    return false;
                };
                let (id, walk, end) = (*id, walk.clone(), cursor_at(last + 1).min(walk.end));
                // The other shards fill the rest of a page.
                let share = |wanted| u64::from(wanted) / ownership.map().active().count().max(1) as u64;
                let enough_keys = walk.names_wanted.map_or(COUNTED_AHEAD, share);
                let ahead = ranges_ahead(&walk, last, ownership, cx);
                cx.emit(Effect::Walk(ScanChunk { id, walk, end, epoch, ahead, enough_keys, time, snapshot }));
            }
            ready.is_none() && cx.now_us - *arrived_us < cx.timing.refuse_us
        });
    }
}
