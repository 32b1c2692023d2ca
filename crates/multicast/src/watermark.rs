//! **Optimistic reads** of several shards, which need no timestamp, no lock and no log.
//!
//! A leader counts its deliveries, and tells delegates that count now and then, as a [`Watermark`]. A delegate sends each part of a
//! read with the last watermark that it had from that shard when the attempt began. The leader answers as it would a read of its shard
//! alone, but only if no writer of its keys has a vote out, and none has been delivered since that watermark.
//!
//! A write takes effect between this shard's vote and its delivery. So each write that the leader has seen took effect before the
//! watermark, and each other will after the leader has looked. The attempt began between those two. That holds on every shard, so all answers
//! show the moment at which the attempt began. No clocks are compared.
//!
//! - A majority confirms the leadership after the leader has looked, so no successor had voted or delivered by then.
//! - A watermark counts only with the leadership that gave it, since no other knows what came after it.
//! - A key that is found alive was alive at that earlier moment too. A `TTL` or `PTTL` is taken at the watermark's time, and must still be true when
//!   the leader looks.

use skein_data::{Map, Part, Precision, Space, Step};
use skein_format::Watermark;

use crate::Term;

/// A history forgets its older half when the newer one has this many keys.
const HALF_KEYS: usize = 14_000;

/// When a leader last wrote each key. It is kept only while reads ask, so that other work does not pay for it.
///
/// It knows keys by their hashes. Two keys with one hash can only fail a read needlessly.
#[derive(Clone, Debug, Default)]
pub struct WriteHistory {
    deliveries: u64,
    /// It has every write of a later delivery than this.
    complete_after: u64,
    /// The last delivery of each key, with the newer half first. `None` while no read asks.
    halves: Option<[Map<u32, u64>; 2]>,
    /// The newer half has every write of a later delivery than this.
    halved_at: u64,
    /// A read has asked since then.
    is_wanted: bool,
}

/// The deliveries that a read must not have seen: all from some point on.
#[derive(Clone, Copy, Debug)]
pub struct Since(u64);

/// Whether a part may be read so: its verdict shows only the records that it looks up, and the time no more closely than with this `precision`.
pub fn shows_only_records(part: &Part, precision: Precision) -> bool {
    let shows_more = |step: &Step| step.key.space == Space::All || step.op.traits().shows_shard;
    // A script could count other lifetimes from the time in its verdict.
    let closest = if part.has_expectations() { None } else { Some(precision) };
    !part.steps.iter().any(shows_more) && part.shows_time() <= closest && !part.has_seen_lifetime()
}

impl WriteHistory {
    /// Notes a delivery that writes the keys with these `hashes`.
    #[inline]
    pub fn on_delivered(&mut self, hashes: impl Iterator<Item = u32>) {
        self.deliveries += 1;
        let Some([newer, older]) = &mut self.halves else { return self.complete_after = self.deliveries };
        hashes.for_each(|hash| _ = newer.insert(hash, self.deliveries));
        if newer.len() >= HALF_KEYS {
            std::mem::swap(newer, older);
            newer.clear();
            self.complete_after = self.complete_after.max(self.halved_at);
            self.halved_at = self.deliveries;
            if !std::mem::take(&mut self.is_wanted) {
                (self.halves, self.complete_after) = (None, self.deliveries);
            }
        }
    }

    /// Notes that any key may have changed, as by a flush or with slots that arrive.
    pub fn on_any_changed(&mut self) {
        self.deliveries += 1;
        self.complete_after = self.deliveries;
    }

    /// The present watermark of the leader of `term`.
    pub fn watermark(&self, term: Term, time_ms: u64) -> Watermark {
        Watermark { term: term.0, deliveries: self.deliveries, time_ms }
    }

    /// Takes up a read that has come with `watermark`. It fails at once unless all writes since then are known.
    pub fn admit(&mut self, watermark: Watermark, term: Term) -> Option<Since> {
        self.is_wanted = true;
        self.halves.get_or_insert_default();
        let is_known = watermark.term == term.0 && watermark.deliveries >= self.complete_after;
        is_known.then_some(Since(watermark.deliveries))
    }

    /// Whether the key with this `hash` may have been written since a read's watermark. No delivery may follow its admission.
    pub fn has_written(&self, hash: u32, Since(since): Since) -> bool {
        let last = || self.halves.iter().flatten().find_map(|half| half.get(&hash));
        since < self.deliveries && last().is_some_and(|&last| last > since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_write_is_missed_however_long_ago_the_last_read_was() {
        let (mut history, term, mut rng) = (WriteHistory::default(), Term(7), fastrand::Rng::with_seed(1));
        let (mut written, mut watermarks) = (Map::default(), vec![history.watermark(term, 0)]);
        let (mut clean, mut unknown) = (0, 0);
        for _ in 0..2_000 {
            let count = if rng.u8(..50) == 0 { 3 * HALF_KEYS / 10 } else { rng.usize(..100) };
            for _ in 0..count {
                let hashes = [(); 10].map(|()| rng.u32(..200_000));
                history.on_delivered(hashes.into_iter());
                written.extend(hashes.map(|hash| (hash, history.deliveries)));
            }
            watermarks.push(history.watermark(term, 0));
            let watermark = watermarks[watermarks.len().saturating_sub(rng.usize(1..60))];
            let Some(since) = history.admit(watermark, term) else {
                unknown += 1;
                continue;
            };
            for hash in (0..100).map(|_| rng.u32(..200_000)) {
                let is_written = written.get(&hash).is_some_and(|&last| last > watermark.deliveries);
                assert_eq!(history.has_written(hash, since), is_written);
                clean += u32::from(!is_written);
            }
        }
        assert!(clean > 10_000 && unknown > 100, "{clean} clean, {unknown} unknown");
    }

    #[test]
    fn it_takes_no_memory_once_reads_have_stopped() {
        let mut history = WriteHistory::default();
        history.admit(Watermark::default(), Term(7));
        (0..2 * HALF_KEYS as u32).for_each(|hash| history.on_delivered([hash].into_iter()));
        assert!(history.halves.is_none());
    }
}
