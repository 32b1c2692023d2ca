//! A model of three shards that write, flush and move slots, while pieces are taken from them at random times.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use fastrand::Rng;
use skein_data::{
    Change, Handover, Key, ListOp, MapStore, Op, Part, Records, RowsBuilder, ShardId, Space, Step, Timestamp,
    Token, TokenUse, TokenWindow, Value, apply_alone, slot_of,
};
use skein_format::PieceSource;

use super::*;
use crate::archive::{RunId, Span};

const SHARDS: ShardId = 3;

/// One in each of the four ranges of slots.
const TAGS: [&str; 4] = ["b", "c", "d", "a"];
const RANGE_SLOTS: u16 = SLOTS / TAGS.len() as u16;

#[derive(Default)]
struct Model {
    /// Each shard's rows, and the length of its log.
    shards: [(Records, u64); SHARDS as usize],
    /// Each range's owner and epoch.
    ranges: [(ShardId, Timestamp); TAGS.len()],
    clock: u64,
    commits: BTreeMap<Timestamp, Parts>,
}

fn range_of(key: &Key) -> Option<usize> {
    key.moves_with().map(|slot| (slot / RANGE_SLOTS).into())
}

fn slots_of(range: usize) -> (u16, u16) {
    (range as u16 * RANGE_SLOTS, (range as u16 + 1) * RANGE_SLOTS - 1)
}

impl Model {
    fn tick(&mut self) -> Timestamp {
        self.clock += 1;
        Timestamp { counter: self.clock, shard: 0 }
    }

    fn log(&mut self, shard: ShardId, mut change: Change) {
        self.shards[usize::from(shard)].1 += 1;
        change.index = self.shards[usize::from(shard)].1;
        self.commits.entry(change.timestamp).or_default().push((shard, change));
    }

    fn deliver(&mut self, shard: ShardId, key: &Key, op: Op, token: Option<Token>, timestamp: Timestamp) {
        let part = Part { steps: vec![Step { position: 0, key: key.clone(), op }], token, ..Part::default() };
        let (store, window) = (&mut self.shards[usize::from(shard)].0, TokenWindow::default());
        let applied = apply_alone(&part, window, timestamp, store);
        let change = Change::of(&part, (window, timestamp), &[applied.verdict], &applied.writes, store);
        store.write(applied.writes);
        change.into_iter().for_each(|change| self.log(shard, change));
    }

    /// Moves the ranges in `span` that have the same owner as the first.
    fn flip(&mut self, span: RangeInclusive<usize>, to: ShardId, timestamp: Timestamp) {
        let (from, first, last) =
            (self.ranges[*span.start()].0, slots_of(*span.start()).0, slots_of(*span.end()).1);
        self.ranges[span.clone()]
            .iter_mut()
            .filter(|(owner, _)| *owner == from)
            .for_each(|it| *it = (to, timestamp));
        let is_moved = |key: &Key, _: &mut _| range_of(key).is_some_and(|range| span.contains(&range));
        let rows = Vec::from_iter(self.shards[usize::from(from)].0.extract_if(.., is_moved));
        self.shards[usize::from(to)].0.extend(rows);
        let mut change = Change::default();
        (change.timestamp, change.flip) = (timestamp, Some(Handover { first, last, from, to }));
        [from, to].into_iter().for_each(|shard| self.log(shard, change.clone()));
    }

    fn step(&mut self, rng: &mut Rng) {
        let (range, timestamp) = (rng.usize(..TAGS.len()), self.tick());
        let (owner, name) = (self.ranges[range].0, |name: &str| format!("{{{}}}{name}", TAGS[range]));
        let (key, list) = (Key::data(name(&rng.u8(..3).to_string())), Key::data(name("list")));
        let token = Token {
            key: Key::token(name(&self.clock.to_string())),
            sent_ms: None,
            purpose: TokenUse::Once { fingerprint: 0 },
        };
        match rng.u8(..12) {
            0 => self.deliver(owner, &Key::all(), Op::Flush, None, timestamp),
            1 => (0..SHARDS).for_each(|shard| self.deliver(shard, &Key::all(), Op::Flush, None, timestamp)),
            2 | 3 => {
                let last = if rng.bool() { range } else { TAGS.len() - 1 };
                self.flip(range..=last, (owner + rng.u16(1..SHARDS)) % SHARDS, timestamp)
            }
            4 => self.deliver(owner, if rng.bool() { &key } else { &list }, Op::Delete, None, timestamp),
            5 | 6 => {
                self.deliver(owner, &key, Op::Set(rng.u8(..).to_string().into()), Some(token), timestamp)
            }
            7 | 8 => {
                let elements = vec![vec![rng.u8(..); 500].into(); 40];
                let push = ListOp::Push { end: skein_data::End::Last, elements, creates: true };
                self.deliver(owner, &list, push.into(), None, timestamp);
            }
            // Adds pass each other.
            _ => [self.tick(), timestamp]
                .into_iter()
                .for_each(|at| self.deliver(owner, &key, Op::Add(rng.i64(1..99)), None, at)),
        }
    }

    fn values(&self) -> BTreeMap<Key, Value> {
        let rows =
            self.shards.iter().flat_map(|(store, _)| store).filter(|(key, _)| key.space != Space::Deletion);
        rows.map(|(key, record)| (key.clone(), record.value.clone())).collect()
    }

    async fn take_piece(&self, range: usize, run: RunId, place: &Place) -> Result<Piece> {
        let ((shard, epoch), (first, last)) = (self.ranges[range], slots_of(range));
        let (store, index) = &self.shards[usize::from(shard)];
        let source = PieceSource { shard, epoch, index: *index, ..PieceSource::default() };
        let rows = Vec::from_iter(store.iter().filter(|(key, _)| range_of(key) == Some(range)));
        let objects = rows.chunks(8);
        let piece = Piece { first, last, source, attempt: 0, objects: objects.len() as u32 };
        for (name, rows) in piece.names(run).zip(objects) {
            let mut builder = RowsBuilder::default();
            rows.iter().for_each(|(key, record)| builder.push(key, Some(record)));
            place.put(&name, &builder.finish()).await?;
        }
        Ok(piece)
    }
}

async fn check(seed: u64) -> Result<()> {
    let (mut model, rng, run) = (Model::default(), &mut Rng::with_seed(seed), RunId(seed));
    let (place, mut order, mut pieces) = (Place::in_memory(), Vec::from_iter(0..TAGS.len()), Vec::new());
    rng.shuffle(&mut order);
    let mut go_on = |model: &mut Model| (0..rng.u8(..12)).for_each(|_| model.step(rng));
    for range in order {
        go_on(&mut model);
        pieces.push(model.take_piece(range, run, &place).await?);
    }
    go_on(&mut model);
    let (last, expected) = (Timestamp { counter: model.clock, shard: 0 }, model.values());
    go_on(&mut model);
    pieces.sort_by_key(|piece| piece.first);
    place.put(&run.base(), &pieces).await?;
    let mut segment = Vec::new();
    model.commits.values().for_each(|parts| skein_format::encode(parts, &mut segment));
    place.put_encoded(&run.segment(0), segment).await?;

    let chain = Chain { links: vec![(run, 1)], ..Chain::default() };
    let replay = Replay::new(&place, &chain, Cut::At(last), &Progress::new(|_| {}, None)).await?;
    let mut found = Vec::new();
    for piece in pieces {
        let mut rows = PieceRows::new(replay.clone(), piece);
        while let Some(batch) = rows.next().await? {
            found.extend(batch);
        }
    }
    assert!(found.is_sorted_by_key(|(slot, key, _)| (*slot, key.space != Space::Data)), "seed {seed}");
    assert_eq!(found.len(), expected.len(), "seed {seed}");
    assert!(
        BTreeMap::from_iter(found.into_iter().map(|(_, key, record)| (key, record.value))) == expected,
        "seed {seed}"
    );
    Ok(())
}

#[tokio::test]
async fn any_pieces_and_the_changes_give_the_rows_of_a_later_moment() -> Result<()> {
    assert_eq!(TAGS.map(|tag| slot_of(tag.as_bytes()) / RANGE_SLOTS), [0, 1, 2, 3]);
    for seed in 0..500 {
        check(seed).await?;
    }
    Ok(())
}

/// Restores the first moment of a backup with this head. A transaction that is dated at that moment has set two keys, of which
/// the base has the first `in_base`. Returns how many are restored.
async fn keys_at_the_first_moment(head: u32, in_base: usize) -> Result<usize> {
    let (mut model, run, place) = (Model::default(), RunId(1), Place::in_memory());
    (model.clock, model.ranges[1].0) = (5_000_000, 1);
    let (mut pieces, timestamp) = (Vec::new(), model.tick());
    for range in in_base..TAGS.len() {
        pieces.push(model.take_piece(range, run, &place).await?);
    }
    for (shard, tag) in (0..2).zip(TAGS) {
        model.deliver(shard, &Key::data(tag), Op::Set("sold".into()), None, timestamp);
    }
    for range in 0..in_base {
        pieces.insert(range, model.take_piece(range, run, &place).await?);
    }
    let (mut parts, mut segment) = (model.commits[&timestamp].clone(), Vec::new());
    parts.iter_mut().for_each(|(_, change)| change.unix_ms = 5_000);
    skein_format::encode(&parts, &mut segment);
    let span = Span { from_ms: 5_000, to_ms: 5_000 };
    let chain = Chain { links: vec![(run, 1)], span, last: timestamp, ..Chain::default() };
    place.put(&run.base(), &pieces).await?;
    place.put_encoded(&run.segment(0), segment).await?;
    place.put(&run.head(head), &Some(&chain)).await?;

    let replay = Replay::new(&place, &chain, Cut::Until(5_000), &Progress::new(|_| {}, None)).await?;
    Ok(values_of(&replay).await?.len())
}

#[tokio::test]
async fn the_first_moment_of_a_version_1_backup_has_whole_transactions() -> Result<()> {
    assert_eq!(keys_at_the_first_moment(0, 1).await?, 2);
    Ok(())
}

#[tokio::test]
async fn the_first_moment_of_a_later_backup_has_nothing_that_may_have_been_sent_after_it() -> Result<()> {
    assert_eq!(keys_at_the_first_moment(1, 0).await?, 0);
    Ok(())
}

async fn values_of(replay: &Arc<Replay>) -> Result<BTreeMap<Key, Value>> {
    let mut values = BTreeMap::new();
    for &piece in &replay.pieces {
        let mut rows = PieceRows::new(replay.clone(), piece);
        while let Some(batch) = rows.next().await? {
            values.extend(batch.into_iter().map(|(_, key, record)| (key, record.value)));
        }
    }
    Ok(values)
}

#[tokio::test]
async fn a_moment_with_a_tail_is_found_again_after_the_chain_and_the_tail_have_grown() -> Result<()> {
    let (mut model, run, place) = (Model::default(), RunId(1), Place::in_memory());
    let (mut pieces, progress) = (Vec::new(), Progress::new(|_| {}, None));
    for range in 0..TAGS.len() {
        pieces.push(model.take_piece(range, run, &place).await?);
    }
    place.put(&run.base(), &pieces).await?;
    let mut moments = Vec::new();
    // The tail begins after the first transaction, and stays two ahead of the chain.
    let since = Timestamp { counter: 1, shard: 0 };
    for number in 0..8 {
        let timestamp = model.tick();
        model.deliver(0, &Key::data("b"), Op::Add(1), None, timestamp);
        let (mut parts, mut segment) = (model.commits[&timestamp].clone(), Vec::new());
        parts[0].1.name_shards(&[0]);
        skein_format::encode(&parts, &mut segment);
        place.put_encoded(&run.segment(number), segment).await?;
        if let Some(number) = number.checked_sub(1) {
            let segment = TailSegment { since, highest: timestamp, changes: parts, ..TailSegment::default() };
            place.put(&run.tail(number), &segment).await?;
        }
        let last = Timestamp { counter: timestamp.counter.saturating_sub(2).max(1), shard: 0 };
        let chain = Chain { links: vec![(run, last.counter as u32)], last, ..Chain::default() };
        let latest = Replay::new(&place, &chain, Cut::Beyond(last), &progress).await?;
        moments.push((latest.moment, model.values()));
        for (moment, values) in &moments {
            let (chain, cut) = Cut::find([&chain].into_iter(), *moment).expect("the moment is found");
            let again = Replay::new(&place, chain, cut, &progress).await?;
            assert_eq!((again.moment, &values_of(&again).await?), (*moment, values));
        }
    }
    let other = Chain { links: vec![(run, 1), (RunId(2), 0)], last: since, ..Chain::default() };
    assert!(Cut::find([&other].into_iter(), moments[7].0).is_none(), "another run has another tail");
    Ok(())
}
