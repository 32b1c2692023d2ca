//! Chunks of walks over all keys, which the host reads on another thread. They take no lock.
//!
//! A chunk of the store shows every commit that was acknowledged before it arrived. This leader has delivered, voted on or
//! inherited each such transaction. So a chunk waits until those that write in its slots are delivered and applied, and until
//! a majority has confirmed the leadership. A chunk of a [snapshot](super::key_snapshots) waits only until that has been taken.

use skein_data::{KeySource, Rejection, SlotRange, Verdict, Walk, cursor_at};

use super::key_snapshots::Taken;
use super::slots::moved;
use super::{Env, KeySnapshots, Queues, Slots, Timekeeper};
use crate::{Effect, Index, Message, ScanChunk, TxnId};

/// Beyond this many waiting chunks, the delegate asks again or refuses.
const MAX_CHUNKS: usize = 64;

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
                        .then(|| (timekeeper.window(cx).now_ms, None, &slots.ownership))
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
                    taken.map(|Taken { earliest_ms, latest_ms, ownership, .. }| {
                        (*latest_ms, Some((*taker, *earliest_ms)), ownership)
                    })
                }
            };
            if let Some((now_ms, snapshot, ownership)) = ready {
                let served = ownership.served_from(walk.slot()).filter(|_| !slots.lacks_moves);
                let Some(SlotRange { last, epoch, .. }) = served else {
                    cx.send(id.delegate, moved(*id, [walk.slot()].into_iter(), cx));
                    env.group.send_as_leader(id.delegate, Message::ReadReply(*id, Verdict::Moved), cx);
                    return false;
                };
                let (id, walk, end) = (*id, walk.clone(), cursor_at(last + 1).min(walk.end));
                cx.emit(Effect::Walk(ScanChunk { id, walk, end, epoch, now_ms, snapshot }));
            }
            ready.is_none() && cx.now_us - *arrived_us < cx.timing.refuse_us
        });
    }
}
