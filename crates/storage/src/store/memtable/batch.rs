//! Reading and writing the keys of a [`PlainRun`] together.
//!
//! They are taken stripe by stripe. So each pass over the keys takes each lock once, and their cache misses overlap.

use std::sync::atomic::Ordering::Release;

use skein_data::{Key, PlainRun, Wanted};

use super::{Layers, Memtable, Miss, STRIPES, Stripe, hash_of, is_cached, stripe_of};
use crate::store::burst::Burst;
use crate::store::encoding;
use crate::store::rows::Hashed;

/// The place of a key or a write, and the key's hash.
type Item = (u32, u32);

/// Items, grouped by stripe and otherwise in order.
struct ByStripe {
    items: Vec<Item>,
    ends: [usize; STRIPES],
}

impl ByStripe {
    fn new(hashes: &[u64]) -> Self {
        let (mut ends, mut total) = ([0; STRIPES], 0);
        hashes.iter().for_each(|&hash| ends[stripe_of(hash)] += 1);
        for end in &mut ends {
            (*end, total) = (total, total + *end);
        }
        let mut items = vec![(0, 0); total];
        for (&hash, at) in hashes.iter().zip(0..) {
            let end = &mut ends[stripe_of(hash)];
            items[*end] = (at, hash as u32);
            *end += 1;
        }
        Self { items, ends }
    }

    /// The numbers of the stripes that have items, with those.
    fn iter(&self) -> impl Iterator<Item = (usize, &[Item])> {
        let starts = [0].into_iter().chain(self.ends);
        starts
            .zip(self.ends)
            .map(|(start, end)| &self.items[start..end])
            .enumerate()
            .filter(|it| !it.1.is_empty())
    }
}

impl Memtable {
    fn hashes(&self, keys: &[Key]) -> Vec<u64> {
        keys.iter().map(|key| hash_of(&self.hasher, key.section(), &key.name)).collect()
    }

    /// Shows `found` the wanted records that are in memory, and returns the other wanted keys. It prefetches what writing any key touches.
    pub fn get_many<'a>(
        &'a self,
        keys: &'a [Key],
        wanted: &mut Wanted,
        found: impl Fn(&mut Wanted, usize, &[u8]),
    ) -> Vec<(usize, Miss<'a>)> {
        let (by_stripe, mut misses) = (ByStripe::new(&self.hashes(keys)), Vec::with_capacity(keys.len()));
        let for_each = |visit: &mut dyn FnMut(&'a Stripe, &mut Layers, &[Item])| {
            for (number, items) in by_stripe.iter() {
                visit(&self.stripes[number], &mut self.stripes[number].0.lock(), items);
            }
        };
        Burst::of(|burst| {
            for_each(&mut |_, layers, items| {
                for &(at, hash) in items {
                    if is_cached(keys[at as usize].space) {
                        layers.cache.prefetch_index(hash, burst);
                    }
                    layers.active.prefetch_index(hash, burst);
                    if wanted.contains(at as usize) {
                        layers.frozen.iter().for_each(|rows| rows.prefetch_index(hash, burst));
                    }
                }
            });
        });
        Burst::of(|burst| {
            for_each(&mut |_, layers, items| {
                for &(at, hash) in items {
                    _ = is_cached(keys[at as usize].space) && layers.cache.prefetch_row(hash, burst);
                    layers.active.prefetch_row(hash, burst);
                }
            });
        });
        for_each(&mut |stripe, layers, items| {
            for &(at, hash) in items {
                let (at, key) = (at as usize, Hashed { key: &keys[at as usize], hash });
                if wanted.contains(at) && layers.get(key, |value| found(wanted, at, value)).is_none() {
                    misses.push((at, Miss { key, stripe, departures: layers.departures }));
                }
            }
        });
        misses
    }

    /// Puts the run's writes, as if each of its first `parts` were one write. Returns the memory that this took.
    pub fn put_many(&self, run: &PlainRun, parts: usize) -> usize {
        let (before, keys, writes) = (self.sequence(), run.keys(), run.writes());
        let (of_keys, mut bytes) = (self.hashes(keys), 0);
        let hashes: Vec<_> = writes.iter().map(|write| of_keys[write.key as usize]).collect();
        for (number, items) in ByStripe::new(&hashes).iter() {
            let layers = &mut *self.stripes[number].0.lock();
            for &(at, hash) in items {
                let write = &writes[at as usize];
                let key = Hashed { key: &keys[write.key as usize], hash };
                bytes += layers.put(key, before + 1 + u64::from(write.part), self.ring_bytes, |buffer| {
                    encoding::encode_header(write.header(), buffer);
                    write.encode_value(buffer);
                });
            }
        }
        self.sequence.0.store(before + parts as u64, Release);
        bytes
    }
}

#[cfg(test)]
mod tests {
    use skein_data::{Decided, Op, Part, Records, Space, Step, Timestamp, TokenWindow, Verdict};

    use super::*;

    /// A repair asks a peer for its rows as of any sequence number, and each replica cuts its runs where it happens to.
    #[test]
    fn a_run_leaves_the_rows_and_the_sequence_numbers_of_single_writes() {
        let encoded = |number: u64| {
            let ops =
                [("count".to_owned(), Op::Add(1)), (format!("key {}", number % 70), Op::Set("x".into()))];
            let steps = ops.map(|(name, op)| Step { position: 0, key: Key::data(name), op });
            postcard::to_stdvec(&Part { steps: steps[number as usize % 3..].into(), ..Part::default() })
                .unwrap()
        };
        let (parts, verdicts) = (Vec::from_iter((0..200).map(encoded)), [Verdict::Yes(Vec::new())]);
        let window = TokenWindow::default();
        let run = || {
            let mut run = PlainRun::with_capacity(0);
            for (part, counter) in parts.iter().zip(1..) {
                let (voted, timestamp) = (&verdicts[0], Timestamp { counter, shard: 0 });
                let decided =
                    Decided { voted, verdicts: &verdicts, window: &window, timestamp, is_certified: false };
                assert!(run.push(part, decided));
            }
            run
        };
        let (by_run, singly, mut whole, mut bytes) = (Memtable::new(0, 7), Memtable::new(0, 7), run(), 0);
        for writes in run().replay_on(&Records::new()) {
            bytes += writes.iter().map(|(key, record)| singly.put(key, record.as_ref())).sum::<usize>();
            singly.end_write();
        }
        whole.give(|keys, wanted| (0..keys.len()).for_each(|at| wanted.supply(at, None)));
        assert_eq!(whole.replay(), parts.len());
        assert_eq!((by_run.put_many(&whole, parts.len()), by_run.sequence()), (bytes, 207));
        for until in 7..=207 {
            let [one, other] = [&by_run, &singly].map(|memtable| {
                let mut rows = Vec::new();
                memtable.history(Space::Data.into(), [7, until], |row| {
                    rows.push((row.name.to_vec(), row.value.to_vec()))
                });
                rows.sort_by(|one, other| one.0.cmp(&other.0));
                rows
            });
            assert_eq!(one, other, "at {until}");
        }
    }
}
