//! Chunks of walks over all keys (`SCAN`, `KEYS`), which the host reads from the store on another thread.
//!
//! A chunk is not a snapshot, but it shows every commit that was acknowledged before it arrived. This leader has
//! delivered, voted on or inherited each such transaction. So a chunk waits until those are delivered and applied, and
//! until a majority has confirmed the leadership. It takes no lock.

use skein_data::{Walk, cursor_at};

use super::{Env, Scheduler};
use crate::{Effect, Index, ScanChunk, TxnId};

/// Beyond this many waiting chunks, the delegate asks again or refuses.
const MAX_CHUNKS: usize = 64;

#[derive(Clone, Debug)]
pub(super) struct WaitingChunk {
    id: TxnId,
    walk: Walk,
    arrived_us: u64,
    read_round: u64,
    undelivered: Vec<TxnId>,
    /// The block that the store must have applied, once that is known.
    index: Option<Index>,
}

impl Scheduler {
    pub fn has_waiting_chunks(&self) -> bool {
        !self.chunks.is_empty()
    }

    pub(super) fn on_walk(&mut self, id: TxnId, walk: Walk, env: &mut Env) {
        if self.chunks.len() < MAX_CHUNKS && self.chunks.iter().all(|chunk| chunk.id != id) {
            let voted = self.open.iter().filter(|(_, open)| self.conflicts.has_voted(open.lock));
            let undelivered = voted.map(|(id, _)| *id).collect();
            let (arrived_us, read_round) = (env.cx.now_us, env.group.request_read_round());
            self.chunks.push(WaitingChunk { id, walk, arrived_us, read_round, undelivered, index: None });
        }
    }

    pub(super) fn start_chunks(&mut self, applied: Index, env: &mut Env) {
        if self.chunks.is_empty() {
            return;
        }
        let (confirmed, cx) = (env.group.confirmed_read_round(), &mut *env.cx);
        let end = cursor_at(cx.settings.slots.slots(cx.me.shard).end() + 1);
        self.chunks.retain_mut(|chunk| {
            chunk.undelivered.retain(|id| self.open.contains_key(id));
            let is_applied = chunk.undelivered.is_empty()
                && *chunk.index.get_or_insert_with(|| self.overlay.last_written()) <= applied;
            let is_ready = is_applied && chunk.read_round <= confirmed;
            if is_ready {
                let (now_ms, end) = (self.timekeeper.window(cx).now_ms, end.min(chunk.walk.end));
                cx.emit(Effect::Walk(ScanChunk { id: chunk.id, walk: chunk.walk.clone(), end, now_ms }));
            }
            !is_ready && cx.now_us - chunk.arrived_us < cx.timing.refuse_us
        });
    }
}
