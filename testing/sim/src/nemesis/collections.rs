//! Requests on lists, sets, sorted sets and streams. Their elements are long, so that a dozen of them need pages and a tree.

use skein_data::script::Eval;
use skein_data::{
    AddIf, Blob, Condition, Deadline, End, ExpireIf, ExpiryOp, HashOp, Keep, Key, Level, ListOp, NewId, Op,
    RangeQuery, Sample, Score, Search, SetOp, SortedSetOp, Span, StreamId, StreamOp, Transaction, Trim,
};

use super::scripts;
use crate::check::stream_ids::FUTURE_MS;
use crate::rng::Rng;
use crate::world::World;

/// Each takes a list and a sorted set of one shard, those of another, and the other's two streams. `ARGV` is an element and a score.
const SCRIPTS: &[&str] = &[
    "local first = redis.call('LPOP', KEYS[1])
     if first then redis.call('ZADD', KEYS[4], ARGV[2], first) end
     return {redis.call('RPUSH', KEYS[1], ARGV[1]), first and redis.call('ZRANK', KEYS[4], first)}",
    "for _, member in ipairs(redis.call('ZRANGE', KEYS[2], 0, 2)) do redis.call('RPUSH', KEYS[3], member) end
     return redis.call('ZADD', KEYS[2], ARGV[2], ARGV[1])",
    "redis.call('XADD', KEYS[5], '*', 'f', ARGV[1]) redis.call('XADD', KEYS[6], 'NOMKSTREAM', '*', 'f', ARGV[1])
     return redis.call('ZADD', KEYS[2], ARGV[2], ARGV[1])",
    "return redis.call('XADD', KEYS[5], '*', 'f', ARGV[1]) and redis.call('XADD', KEYS[6], 'NOMKSTREAM', '*', 'f', ARGV[1])",
];

/// One shard's collections.
pub(super) struct Collections {
    list: Key,
    set: Key,
    sorted_set: Key,
    hash: Key,
    /// Its ids come from the clock.
    stream: Key,
    /// Its ids are all of [`FUTURE_MS`].
    future_stream: Key,
}

/// One of a few dozen. Some are long enough for an overflow record in a tree, or in a table too.
fn element(rng: &mut Rng) -> Blob {
    let number = rng.index(40);
    format!("{number:0width$}", width = [600, 200, 120, 120, 120, 120, 120, 120][number % 8]).into()
}

fn elements(rng: &mut Rng) -> Vec<Blob> {
    (0..rng.pick(&[1, 3, 12])).map(|_| element(rng)).collect()
}

fn score(rng: &mut Rng) -> Score {
    Score::new(rng.up_to(5) as f64).expect("an integer is a number")
}

fn end(rng: &mut Rng) -> End {
    rng.pick(&[End::First, End::Last])
}

fn append(id: NewId, creates: bool, rng: &mut Rng) -> Op {
    let trim = Trim { keep: Keep::Newest(rng.up_to(9)), lazy_limit: rng.pick(&[None, Some(100)]) };
    StreamOp::Add {
        id,
        words: vec![element(rng), element(rng)],
        creates,
        trim: rng.percent(25).then_some(trim),
    }
    .into()
}

/// Gives a request seeds for its tables, at level 5. Some come from a node that has yet to activate that.
pub(super) fn with_seeds(mut request: Transaction, world: &World) -> Transaction {
    let number = world.checkers.history.calls.len() as u64;
    let has_seeds = world.settings.level >= Level::FIXES && !number.is_multiple_of(5);
    for step in &mut request.steps {
        step.op.offer_seed(|| has_seeds.then_some(number));
    }
    request
}

impl Collections {
    pub fn new(key: impl Fn(char) -> Key) -> Self {
        Self {
            list: key('l'),
            set: key('s'),
            sorted_set: key('o'),
            hash: key('h'),
            stream: key('e'),
            future_stream: key('f'),
        }
    }

    /// A step that reads one of them whole.
    pub fn read(&self, rng: &mut Rng) -> (Key, Op) {
        match rng.up_to(3) {
            0 => (self.list.clone(), ListOp::Range(0, -1).into()),
            1 => (self.set.clone(), SetOp::All.into()),
            2 => (rng.pick(&[&self.stream, &self.future_stream]).clone(), StreamOp::ALL.into()),
            _ => (self.sorted_set.clone(), SortedSetOp::Range(RangeQuery::ALL).into()),
        }
    }

    /// A step that most likely changes one of them.
    pub fn change(&self, rng: &mut Rng) -> (Key, Op) {
        let (list, set, sorted_set) = (&self.list, &self.set, &self.sorted_set);
        let (key, op) = match rng.up_to(33) {
            0..=3 => (list, ListOp::Push { end: end(rng), elements: elements(rng), creates: true }.into()),
            4 => (list, ListOp::Pop(end(rng), rng.pick(&[1, 7])).into()),
            5 => (list, ListOp::Insert { pivot: element(rng), after: true, element: element(rng) }.into()),
            6 => (list, ListOp::Remove(Search::new(element(rng), end(rng), 2)).into()),
            7 => (list, ListOp::Trim(1, 20).into()),
            8 => (list, ExpiryOp::Limit(Deadline::In(20), ExpireIf::default()).into()),
            9..=11 => (set, SetOp::Add(elements(rng)).into()),
            12 => (set, SetOp::Remove(elements(rng)).into()),
            13 | 14 => (
                set,
                SetOp::Pop(Sample { count: rng.pick(&[1, 4]), repeats: false, seed: rng.up_to(999) }).into(),
            ),
            15..=18 => {
                let members = elements(rng).into_iter().map(|member| (score(rng), member)).collect();
                (
                    sorted_set,
                    SortedSetOp::Add { members, only: AddIf::default(), counts_updates: true }.into(),
                )
            }
            19 => (sorted_set, SortedSetOp::Pop(end(rng), rng.pick(&[1, 5])).into()),
            20 => (sorted_set, SortedSetOp::RemoveSpan(Span::Indexes(2, 9)).into()),
            21 => (rng.pick(&[list, set, sorted_set, &self.stream, &self.future_stream]), Op::Delete),
            22 => (&self.hash, HashOp::Increment("count".into(), 1).into()),
            23..=26 => (&self.stream, append(NewId::Auto, true, rng)),
            27..=29 => (&self.future_stream, append(NewId::NextIn(FUTURE_MS), true, rng)),
            30 | 31 => (&self.future_stream, append(NewId::Auto, false, rng)),
            32 => {
                let ids = (0..3).map(|_| StreamId { ms: FUTURE_MS, sequence: rng.up_to(9) }).collect();
                (&self.future_stream, StreamOp::Delete(ids).into())
            }
            _ => {
                (&self.hash, Op::Require(Condition::Field(Box::new(("count".into(), Condition::AtMost(2))))))
            }
        };
        (key.clone(), op)
    }

    /// A procedure or a script that reads these collections and writes those of `to`.
    pub fn transfer(&self, to: &Self, rng: &mut Rng) -> Op {
        let (name, keys, more): (_, &[&Key], _) = match rng.up_to(9) {
            0 | 1 => ("rpoplpush", &[&self.list, &to.list], None),
            2 => ("smove", &[&self.set, &to.set], Some(element(rng))),
            3 => ("sinterstore", &[&to.set, &self.set, &to.set], None),
            4 => ("sinter", &[&self.set, &to.set], None),
            5 => ("rename", &[&self.sorted_set, &to.sorted_set], None),
            _ => {
                let keys =
                    [&self.list, &self.sorted_set, &to.list, &to.sorted_set, &to.stream, &to.future_stream]
                        .map(Key::clone);
                let args = [String::from_utf8_lossy(&element(rng)).into_owned(), rng.up_to(5).to_string()];
                return scripts::eval(rng.pick(SCRIPTS), &keys, &args, true);
            }
        };
        Op::Eval(Box::new(Eval::procedure(
            name,
            keys.iter().map(|key| key.name.clone()).chain(more).collect(),
            name != "sinter",
        )))
    }
}
