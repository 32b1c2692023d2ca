//! Three replicas replay one random history of real transactions, each on its own damaged store, and repair each other.
//!
//! Whatever a replica can read must be right, and whatever it can replay must give the history's writes.

use std::cell::Cell;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use fastrand::Rng;
use skein_data::{
    Contents, Deadline, End, ExpireIf, ExpiryOp, HashOp, Keep, ListOp, NewId, Op, Part, Scratch, Step,
    StreamOp, Timestamp, TokenWindow, Trim, Verdict, View, apply_alone, deletion_floor, replay,
};

use super::*;

const NAMES: u8 = 12;

fn name(number: u8) -> Key {
    Key::data(format!("{{{}}}{number}", number % 5))
}

/// A transaction, and what came of it.
struct Turn {
    part: Part,
    window: TokenWindow,
    timestamp: Timestamp,
    verdict: Verdict,
    writes: Vec<Write>,
}

/// The state at each sequence number, and the turn that follows it.
struct History {
    turns: Vec<Turn>,
    states: Vec<Model>,
}

fn any_steps(rng: &mut Rng, state: &Model, now_ms: u64) -> Vec<(Key, Op)> {
    let key = name(rng.u8(..NAMES));
    let record = state.get(&key);
    if let Some(due_ms) = record.and_then(|record| record.deadline_ms).filter(|&due_ms| due_ms <= now_ms) {
        return vec![(key, ExpiryOp::Expire(due_ms).into())];
    }
    let bytes = |rng: &mut Rng, size| skein_data::Blob::from(Vec::from_iter((0..size).map(|_| rng.u8(..))));
    // A key often gets the same deadline again.
    let deadline = Deadline::At((now_ms / 40 + rng.u64(1..3)) * 40);
    let ops: Vec<Op> = match (rng.u8(..16), record.map(|record| record.value.kind())) {
        (0, _) if rng.u8(..8) == 0 => return vec![(Key::all(), Op::Flush)],
        (0..=2, _) => vec![Op::Set(bytes(rng, 300))],
        (3, _) => vec![Op::Delete],
        (4..=5, _) => vec![ExpiryOp::Limit(deadline, ExpireIf::default()).into()],
        (6, _) => vec![if rng.bool() { ExpiryOp::Persist.into() } else { Op::Version }],
        (7, _) => {
            let list = Contents::List(Vec::from_iter((0..rng.u8(..30)).map(|_| bytes(rng, 300))));
            vec![list.into()]
        }
        (_, Some(skein_data::ValueType::String)) => vec![Op::Append(bytes(rng, 50))],
        (8..=11, Some(skein_data::ValueType::List)) => vec![ListOp::Pop(End::First, rng.u64(1..12)).into()],
        (_, Some(skein_data::ValueType::List)) => {
            let elements = Vec::from_iter((0..9).map(|_| bytes(rng, 300)));
            vec![ListOp::Push { end: End::Last, elements, creates: true }.into()]
        }
        (8..=9, None) | (_, Some(skein_data::ValueType::Stream)) => Vec::from_iter((0..9).map(|_| {
            let trim = Some(Trim { keep: Keep::Newest(rng.u64(..60)), lazy_limit: None });
            StreamOp::Add { id: NewId::Auto, words: vec![bytes(rng, 150); 2], creates: true, trim }.into()
        })),
        (kind, _) => Vec::from_iter((0..rng.u8(1..20)).map(|_| match vec![rng.u8(..24); 200].into() {
            field if kind < 10 => HashOp::Delete(field).into(),
            field => HashOp::Set(field, bytes(rng, 100)).into(),
        })),
    };
    ops.into_iter().map(|op| (key.clone(), op)).collect()
}

impl History {
    fn new(rng: &mut Rng) -> Self {
        let (mut turns, mut states) = (Vec::new(), vec![Model::new()]);
        for time in 1..150 {
            let mut state = states.last().unwrap().clone();
            let steps = (0..rng.u8(1..4)).flat_map(|_| any_steps(rng, &state, time));
            let steps = steps.zip(0..).map(|((key, op), position)| Step { position, key, op }).collect();
            let part = Part { steps, ..Part::default() };
            let window = TokenWindow { now_ms: time, period: time, ..TokenWindow::default() };
            let timestamp = Timestamp { counter: time, shard: 0 };
            let applied = apply_alone(&part, window, timestamp, &state);
            state.write(applied.writes.clone());
            states.push(state);
            turns.push(Turn { part, window, timestamp, verdict: applied.verdict, writes: applied.writes });
        }
        Self { turns, states }
    }

    /// Compares all that `get` can read with the state at `sequence`. A store may have stale pages and entries besides.
    fn check(&self, sequence: u64, floor: u64, get: impl Fn(&Key) -> Result<Option<Record>, Error>) {
        let state = &self.states[sequence as usize];
        let mut keys = vec![Key::all().deletion()];
        for key in (0..NAMES).map(name) {
            if let Some(Record { value, deadline_ms, .. }) = state.get(&key) {
                keys.extend(deadline_ms.map(|deadline_ms| Due { deadline_ms, key: key.clone() }.entry()));
                if let Some(collection) = value.collection() {
                    keys.extend(collection.page_keys(&key));
                }
            }
            keys.extend([key.deletion(), key]);
        }
        for key in keys {
            let counts = |record: &Record| key.space != Space::Deletion || record.deadline_ms >= Some(floor);
            match get(&key) {
                Err(Error::Damaged { .. }) => {}
                found => {
                    let expected = state.get(&key).cloned().filter(counts);
                    assert!(found.unwrap().filter(counts) == expected, "{key:?} is wrong at {sequence}");
                }
            }
        }
    }

    /// The peer cannot read the keys that are `lost`, besides those that are damaged.
    fn answer(&self, peer: &Reader, lost: &[Key], request: &[u8]) -> Vec<u8> {
        let backlog = &self.turns[peer.store.memtable.sequence() as usize..];
        peer.answer_repair_ahead(request, |wanted: Range<u64>| {
            let (mut scratch, store) =
                (Scratch::default(), Readable { reader: peer, lost, gave_up: Cell::default() });
            for turns in
                [&backlog[..wanted.start as usize], &backlog[wanted.start as usize..wanted.end as usize]]
            {
                scratch.mark();
                for Turn { part, window, timestamp, verdict, .. } in turns {
                    scratch.replay(
                        verdict,
                        std::slice::from_ref(verdict),
                        part,
                        *window,
                        *timestamp,
                        &store,
                    )?;
                }
            }
            Some(scratch)
        })
    }
}

struct Readable<'a> {
    reader: &'a Reader,
    lost: &'a [Key],
    gave_up: Cell<bool>,
}

impl View for Readable<'_> {
    fn get(&self, _: &Key) -> Option<Record> {
        unreachable!("a replay reads with `try_get`")
    }

    fn try_get(&self, key: &Key) -> Option<Option<Record>> {
        let found = self.reader.get(key).ok().filter(|_| !self.lost.contains(key));
        self.gave_up.update(|gave_up| gave_up || found.is_none());
        found
    }
}

/// A bit of a table. Holding the table keeps its file from being used again.
struct Flip(Arc<table::Table>, u64);

impl Flip {
    fn toggle(&self) {
        let file = fs::OpenOptions::new().read(true).write(true).open(&self.0.file.path);
        let (Ok(file), Ok(mut bytes)) = (file, fs::read(&self.0.file.path)) else { return };
        flip_beyond_parity(&mut bytes, self.1 as usize);
        file.write_all_at(&bytes, 0).unwrap();
    }
}

impl Rig {
    fn sequence(&self) -> u64 {
        self.reader.store.memtable.sequence()
    }

    /// Goes on as far as the damage allows.
    fn replay(&mut self, history: &History, most: usize) {
        for turn in history.turns.iter().skip(self.sequence() as usize).take(most) {
            let store = Readable { reader: &self.reader, lost: &[], gave_up: Cell::default() };
            let applied = replay(u64::MAX, &turn.verdict, &turn.part, turn.window, turn.timestamp, &store);
            let Some(applied) = applied.filter(|_| !store.gave_up.get()) else { break };
            assert!(applied.verdict == turn.verdict && applied.writes == turn.writes, "a replay differs");
            self.write_all(applied.writes);
        }
    }

    fn do_something(&mut self, history: &History, flips: &mut Vec<Flip>, rng: &mut Rng) {
        let manifest = self.reader.store.versions.manifest();
        let spaces = [Space::Data, Space::Data, Space::Page, Space::Deadline, Space::Deletion];
        let space = rng.choice(spaces).unwrap();
        let table = rng.choice(manifest.runs(space.into())).and_then(|run| rng.choice(&run.tables));
        match (rng.u8(..12), table) {
            (0..=5, _) => {
                self.replay(history, rng.usize(..12));
                if rng.u8(..4) > 0 {
                    self.checkpoint(10 * deletion_floor(self.sequence()));
                    self.settle();
                }
            }
            (6..=8, Some(table)) => {
                let flip = Flip(table.clone(), rng.u64(..table.bytes()));
                flip.toggle();
                flips.push(flip);
                drop(table.verify(|_| ()));
            }
            (9..=10, _) => self.reader.set_reclaiming(rng.bool()),
            (11, _) if !flips.is_empty() && rng.bool() => {
                flips.swap_remove(rng.usize(..flips.len())).toggle()
            }
            _ => {}
        }
    }

    fn check_against(&self, history: &History) {
        let manifest = self.reader.store.versions.manifest();
        let floor = deletion_floor(self.sequence());
        history.check(manifest.sequence, floor, |key| manifest.record(key, self.folder.path()));
        history.check(self.sequence(), floor, |key| self.reader.get(key));
    }
}

fn play(seed: u64) {
    let rng = &mut Rng::with_seed(seed);
    let history = History::new(rng);
    let mut rigs = Vec::from([0, 0, 1 << 20].map(Rig::new));
    let mut flips = [(); 3].map(|()| Vec::new());
    let lost_in_four = rng.u8(..5);
    for _ in 0..150 {
        // The first replica gets ahead.
        let at = rng.choice([0, 0, 0, 1, 2]).unwrap();
        match rng.u8(..40) {
            0 => {
                flips[at].clear();
                let rig = rigs.remove(at).reopen(|_| ()).unwrap();
                rigs.insert(at, rig);
            }
            1 => {
                let [rig, peer] = rigs.get_disjoint_mut([at, (at + 1) % 3]).unwrap();
                let manifest = peer.reader.store.versions.manifest();
                if manifest.sequence > rig.sequence()
                    && manifest.tables().all(|table| table.verify(|_| ()).is_ok())
                    && rig.reader.store.versions.manifest().tables().all(|table| table.verify(|_| ()).is_ok())
                {
                    rig.install_from(peer);
                }
            }
            2..28 => rigs[at].do_something(&history, &mut flips[at], rng),
            _ => {
                let (reader, first) = (rigs[at].reader.clone(), rng.usize(..2));
                let ask = |peer: usize, request: &[u8]| {
                    // All three go on between the answers.
                    if let busy @ ..3 = rng.usize(..12) {
                        rigs[busy].do_something(&history, &mut flips[busy], rng);
                    }
                    let peer = &rigs[(at + 1 + (first + peer) % 2) % 3].reader;
                    let lost = Vec::from_iter((0..NAMES).filter(|_| rng.u8(..4) < lost_in_four).map(name));
                    (rng.u8(..8) > 0).then(|| history.answer(peer, &lost, request))
                };
                reader.repair(2, ask).unwrap();
                rigs[at].check_against(&history);
            }
        }
    }
    rigs.iter().for_each(|rig| rig.check_against(&history));
}

#[test]
fn what_they_read_and_replay_is_right() {
    (0..12).for_each(play);
}
