//! Which writers the [reads](crate::delivery::reads) of one shard must wait for.
//!
//! A transaction is **exposed** from this shard's vote until its delivery: it may commit without another word from this leader.

use skein_data::planted::{Bug, planted};
use skein_data::{Claim, Key};

use super::{Conflicts, Holder, Place, PlaceId};
use crate::context::Context;
use crate::delivery::overlay::{Overlay, RowId};

impl Place {
    fn written_rows(&self) -> impl Iterator<Item = RowId> {
        self.claims.iter().filter(|(_, claim)| *claim != Claim::Read).map(|(row, _)| *row)
    }
}

impl Conflicts {
    /// Notes that a vote may be out for a stamp up to `clock`.
    pub fn expose(&mut self, id: PlaceId, clock: u64) {
        let place = &mut self.places[id];
        if place.exposed_up_to.is_none() {
            place.written_rows().for_each(|row| self.queues[row].exposed_writers += 1);
        }
        place.exposed_up_to = place.exposed_up_to.max(Some(clock));
    }

    /// Reads go ahead of everybody else when a key's last exposed writer leaves, for the next may be about to vote.
    pub(super) fn end_exposure(&mut self, id: PlaceId) {
        let place = &self.places[id];
        for row in place.written_rows().filter(|_| place.exposed_up_to.is_some()) {
            let queue = &mut self.queues[row];
            queue.exposed_writers -= 1;
            if queue.exposed_writers == 0 {
                let reads =
                    queue.readers.places().filter(|&other| self.places[other].holder == Holder::Reads);
                reads.take(queue.waiting_reads as usize).for_each(|reads| self.woken.push_front(reads));
            }
        }
    }

    pub fn is_exposed(&self, id: PlaceId) -> bool {
        self.places[id].exposed_up_to.is_some()
    }

    pub fn has_exposed_writer(&self, key: &Key, overlay: &Overlay) -> bool {
        overlay.find(key).and_then(|row| self.queues.get(row)).is_some_and(|queue| queue.exposed_writers > 0)
            || (self.flushes.places().any(|flush| self.is_exposed(flush)) && !planted(Bug::ReadIgnoresFlush))
    }

    /// The highest clock at which an exposed writer of these keys has voted or stands.
    pub fn highest_exposed(&self, rows: impl Iterator<Item = RowId>) -> Option<u64> {
        let queues = rows.filter_map(|row| self.queues.get(row));
        let writers = queues.flat_map(|queue| queue.counters.places().chain(queue.writers.places()));
        let places = writers.chain(self.flushes.places()).map(|id| &self.places[id]);
        places.filter_map(|place| Some(place.exposed_up_to?.max(place.floor.counter))).max()
    }

    /// Notes a read of `key`. If it must wait, the key's writers vote late for as long as reads keep coming.
    pub fn note_read(&mut self, key: &Key, overlay: &Overlay, cx: &Context) {
        if let Some(queue) = overlay.find(key).and_then(|row| self.queues.get_mut(row))
            && (queue.exposed_writers > 0 || cx.now_us < queue.late_votes_until_us)
        {
            queue.late_votes_until_us = cx.now_us + cx.timing.failover_us();
        }
    }

    pub fn votes_late(&self, id: PlaceId, now_us: u64) -> bool {
        self.places[id].written_rows().any(|row| now_us < self.queues[row].late_votes_until_us)
    }
}
