//! Random transactions on three shards, of whose logs a tail has only the beginnings.

use std::collections::BTreeMap;

use fastrand::Rng;
use skein_data::{
    Blob, Change, Database, EditOp, Handover, Key, MapStore, Op, Part, Records, ShardId, Step, Timestamp,
    TokenWindow, apply_alone,
};

use super::sieve::Sieve;
use crate::archive::Parts;

const SHARDS: ShardId = 3;

/// The shard that a key is on at first, and its number there.
type Name = (ShardId, u8);

/// Keys with higher numbers are in their shard's [`cache`], which is flushed and moved.
const PLAIN_KEYS: u8 = 20;
/// Writing this flushes the cache.
const ALL: u8 = u8::MAX;

fn cache(shard: ShardId) -> Database {
    Database::ALL[usize::from(shard) + 1]
}

fn key((shard, number): Name) -> Key {
    match number {
        ALL => cache(shard).all_keys(),
        PLAIN_KEYS.. => cache(shard).key(format!("{shard}:{number}")),
        _ => Key::data(format!("{shard}:{number}")),
    }
}

#[derive(Default)]
struct Model {
    store: Records,
    logs: [Parts; SHARDS as usize],
    /// For each transaction, the last writer of each key that it has used, and the keys that it has written.
    uses: BTreeMap<u64, (Vec<u64>, Vec<Name>)>,
    writers: BTreeMap<Name, u64>,
    /// The shards of the caches that have moved.
    moved: BTreeMap<ShardId, ShardId>,
    lacks_reads: bool,
}

impl Model {
    fn owner(&self, (shard, number): Name) -> ShardId {
        self.moved.get(&shard).copied().filter(|_| number >= PLAIN_KEYS).unwrap_or(shard)
    }

    /// Moves the cache that was at first on `shard` to the next shard.
    fn flip(&mut self, shard: ShardId) {
        let (counter, from) = (self.uses.len() as u64 + 1, self.owner((shard, ALL)));
        let (to, slot, mut change) = ((from + 1) % SHARDS, cache(shard).slot().unwrap(), Change::default());
        (change.timestamp.counter, change.index) = (counter, counter);
        change.flip = Some(Handover { first: slot, last: slot, from, to });
        change.name_shards(&[from.min(to), from.max(to)]);
        [from, to].into_iter().for_each(|end| self.logs[usize::from(end)].push((end, change.clone())));
        self.moved.insert(shard, to);
        self.uses.insert(counter, Default::default());
    }

    /// Each key is written if it comes with true, and else read. Transactions are numbered from 1.
    fn run(&mut self, keys: &[(Name, bool)]) {
        let counter = self.uses.len() as u64 + 1;
        let (timestamp, window) = (Timestamp { counter, shard: 0 }, TokenWindow::default());
        let shards =
            Vec::from_iter((0..SHARDS).filter(|&it| keys.iter().any(|(name, _)| self.owner(*name) == it)));
        for &shard in &shards {
            let step = |(position, &(name, writes)): (u32, &(Name, bool))| {
                let op = match name.1 {
                    ALL => Op::FlushDatabase,
                    _ if writes => Op::Set(counter.to_string().into()),
                    _ => Op::Get,
                };
                Step { position, key: key(name), op }
            };
            let steps =
                (0..).zip(keys).filter(|(_, (name, _))| self.owner(*name) == shard).map(step).collect();
            let part = Part { steps, ..Part::default() };
            let applied = apply_alone(&part, window, timestamp, &self.store);
            let made =
                Change::of(&part, (window, timestamp), &[applied.verdict], &applied.writes, &self.store);
            self.store.write(applied.writes);
            let mut change = made.map_or(Change::receipt(timestamp, &shards), |mut change| {
                change.index = counter;
                change.name_shards(&shards);
                change
            });
            if !self.lacks_reads {
                change.note_reads(&part);
            }
            self.logs[usize::from(shard)].push((shard, change));
        }
        let last_flushes =
            keys.iter().filter(|(name, _)| name.1 >= PLAIN_KEYS).map(|(name, _)| (name.0, ALL));
        let used = keys.iter().map(|(name, _)| *name).chain(last_flushes);
        let sources = used.filter_map(|name| self.writers.get(&name).copied()).collect();
        let written = Vec::from_iter(keys.iter().filter(|(_, writes)| *writes).map(|(name, _)| *name));
        self.writers.extend(written.iter().map(|&name| (name, counter)));
        self.uses.insert(counter, (sources, written));
    }

    /// What is kept if the logs come in random pieces, in the order in which it is passed on.
    fn sift(&self, window: usize, rng: &mut Rng) -> Vec<Parts> {
        let (mut kept, mut logs) = (Vec::new(), self.logs.each_ref().map(|log| log.iter().cloned()));
        let keep = |parts: &Parts| {
            kept.push(parts.clone());
            Ok(())
        };
        let mut sieve = Sieve::new(Timestamp::default(), window, keep);
        while logs.iter().any(|log| log.len() > 0) {
            sieve.add(logs[rng.usize(..logs.len())].by_ref().take(rng.usize(..8)).collect()).unwrap();
        }
        sieve.finish().unwrap();
        kept
    }

    fn kept(&self, window: usize, rng: &mut Rng) -> Vec<u64> {
        self.sift(window, rng).iter().map(|parts| parts[0].1.timestamp.counter).collect()
    }
}

#[test]
fn what_has_read_or_overwritten_a_half_is_left_out_and_the_rest_is_kept() {
    for (lacks_reads, expected) in [(false, &[2, 5, 7][..]), (true, &[2])] {
        let (mut model, [seat, other, copy, fare]) =
            (Model { lacks_reads, ..Model::default() }, [0, 1, 2, 3].map(|number| (0, number)));
        let (far_copy, far, wallet) = ((1, 0), (1, 1), (2, 0));
        model.run(&[(seat, true), (wallet, true)]);
        model.run(&[(far, true)]);
        model.run(&[(seat, false), (far_copy, true)]);
        model.run(&[(far_copy, false), (copy, true)]);
        model.run(&[(other, true), (far, false)]);
        model.run(&[(wallet, false), (fare, true)]);
        model.run(&[(other, true)]);
        model.run(&[(seat, true)]);
        model.logs[2].clear();
        assert_eq!(model.kept(100, &mut Rng::with_seed(1)), expected);
    }
}

#[test]
fn all_that_is_kept_is_whole_and_has_seen_only_what_is_kept() {
    let (mut all_kept, mut all_left_out) = (0, 0);
    for seed in 0..400 {
        let mut rng = Rng::with_seed(seed);
        let mut model = Model { lacks_reads: seed % 5 == 0, ..Model::default() };
        for _ in 0..100 {
            let count = rng.usize(1..4);
            model.run(&Vec::from_iter((0..count).map(|_| ((rng.u16(..SHARDS), rng.u8(..20)), rng.bool()))));
        }
        let whole = Vec::from_iter(model.uses.iter().filter(|(_, it)| !it.1.is_empty()).map(|(at, _)| *at));
        assert_eq!(model.kept(100, &mut rng), whole);
        model.logs.iter_mut().for_each(|log| log.truncate(rng.usize(10..90)));
        let mut store = BTreeMap::<Blob, u64>::new();
        let kept = model.sift([2, 10, 100][seed as usize % 3], &mut rng);
        let numbers = Vec::from_iter(kept.iter().map(|parts| parts[0].1.timestamp.counter));
        for (parts, number) in kept.iter().zip(&numbers) {
            let (sources, written) = &model.uses[number];
            assert!(sources.iter().all(|source| numbers.contains(source)), "{seed}: {number} lacks a source");
            for edit in parts.iter().flat_map(|(_, change)| &change.edits) {
                assert!(matches!(edit.op, EditOp::Set { .. }));
                assert!(store.insert(edit.key.clone(), *number) <= Some(*number), "{seed}: out of order");
            }
            assert!(written.iter().all(|&name| store.get(&key(name).name) == Some(number)), "{seed}: a half");
        }
        (all_kept, all_left_out) = (all_kept + kept.len(), all_left_out + whole.len() - kept.len());
    }
    assert!(all_kept > 4_000 && all_left_out > 4_000, "{all_kept} and {all_left_out}");
}

#[test]
fn a_flush_matters_only_to_its_database() {
    let ([seat, other, page, flush], wallet) = ([0, 1, PLAIN_KEYS, ALL].map(|number| (0, number)), (2, 0));
    for (half, expected) in [(seat, &[2, 3, 4, 5][..]), (page, &[3]), (flush, &[3])] {
        let mut model = Model::default();
        model.run(&[(half, true), (wallet, true)]);
        model.run(&[(flush, true)]);
        model.run(&[(other, true)]);
        model.run(&[((0, PLAIN_KEYS + 1), false), ((1, 0), true)]);
        model.run(&[(page, true)]);
        model.logs[2].clear();
        assert_eq!(model.kept(100, &mut Rng::with_seed(1)), expected);
    }
}

#[test]
fn a_move_takes_only_the_omitted_keys_along() {
    for (lacks_reads, expected) in [(false, &[2, 3, 4, 7][..]), (true, &[2])] {
        let (mut model, [page, other_page]) =
            (Model { lacks_reads, ..Model::default() }, [0, 1].map(|more| (0, PLAIN_KEYS + more)));
        model.run(&[(page, true), ((2, 0), true)]);
        model.flip(0);
        model.run(&[((0, 1), true)]);
        model.run(&[(other_page, true)]);
        model.run(&[(page, false), ((1, 0), true)]);
        // Only its source records this one.
        model.flip(1);
        model.run(&[((1, 1), true)]);
        model.logs[2].clear();
        let mut kept = model.kept(100, &mut Rng::with_seed(1));
        kept.sort_unstable();
        assert_eq!(kept, expected);
    }
}

#[test]
fn beside_flushes_and_moves_all_that_is_kept_comes_after_what_it_has_seen() {
    let (mut all_kept, mut flips) = (0, 0);
    for seed in 0..1_000 {
        let mut rng = Rng::with_seed(seed);
        let mut model = Model { lacks_reads: seed % 5 == 0, ..Model::default() };
        for _ in 0..100 {
            match (rng.u8(..20), rng.u16(..SHARDS), rng.usize(1..4)) {
                (0, shard, _) => model.flip(shard),
                (1, shard, _) => model.run(&[((shard, ALL), true)]),
                (_, _, count) => {
                    let mut name = || ((rng.u16(..SHARDS), rng.u8(10..PLAIN_KEYS + 10)), rng.bool());
                    model.run(&Vec::from_iter((0..count).map(|_| name())))
                }
            }
        }
        model.logs.iter_mut().for_each(|log| log.truncate(rng.usize(10..90)));
        let (mut numbers, mut passed) = (Vec::new(), BTreeMap::new());
        let mut owners = BTreeMap::from_iter((0..SHARDS).map(|shard| (cache(shard).slot().unwrap(), shard)));
        for parts in model.sift([2, 10, 100][seed as usize % 3], &mut rng) {
            let Change { timestamp: Timestamp { counter: number, .. }, flip, .. } = parts[0].1;
            let (sources, written) = &model.uses[&number];
            assert!(sources.iter().all(|source| numbers.contains(source)), "{seed}: {number} lacks a source");
            for &(shard, key) in written.iter().filter(|name| name.1 >= PLAIN_KEYS) {
                let slot = cache(shard).slot().unwrap();
                assert!(
                    passed.get(&slot) <= Some(&number),
                    "{seed}: {number} comes after a later flush or flip"
                );
                passed.extend((key == ALL).then_some((slot, number)));
            }
            // A restore passes over a flip from a shard to which it has not seen the slots come.
            if let Some(flip) = flip.filter(|flip| owners[&flip.first] == flip.from) {
                owners.insert(flip.first, flip.to);
                passed.insert(flip.first, number);
                flips += 1;
            }
            numbers.push(number);
        }
        all_kept += numbers.len();
    }
    assert!(all_kept > 10_000 && flips > 1_000, "{all_kept} and {flips}");
}

#[test]
fn a_report_names_every_shard_that_has_fallen_silent() {
    let mut tally = super::sieve::Tally::default();
    (tally.kept, tally.kept_ms) = (1, 9_000);
    let report = tally.report(1_000, &[(0, 8_900), (1, 4_000), (2, 1_100)]).unwrap();
    let lacks = "lacks whatever shard 2 did over 0.1 s later, and whatever shard 1 did over 3.0 s later.";
    assert!(report.contains(lacks), "{report}");
}
