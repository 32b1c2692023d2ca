//! How the reference model in [`serializability`](super::serializability) runs a request with scripts: as Redis would,
//! executing each command at once on the true state.
//!
//! It shares only the interpreter and the single operations with the product. It does not record steps or compare
//! expectations, which are what it is meant to check.

use std::collections::BTreeSet;

use skein_commands::limits::MAX_SCRIPT_MEMORY_BYTES;
use skein_data::script::{Cause, Eval, Recorder, ScriptFailure};
use skein_data::{
    AddIf, Database, End, InSlot, ListOp, NewId, RangeQuery, Score, SortedSetOp, Span, StreamOp,
};
use skein_data::{
    Answer, Blob, Condition, Deadline, ExpireIf, ExpiryOp, HashOp, Key, MapStore, Op, StepError,
};
use skein_data::{Glob, Space, Transaction, Value, Verdict, Version, Write};
use skein_data::{Output, Part, Record, Records, Rejection, Step, Timestamp, TokenRecord};
use skein_lua::{Budget, Failure, Host, Invocation, Stop};

use super::deletions::{Deletions, window};
use super::history::Call;
use super::procedures;
use super::stream_ids::without_timed_ids;

const TWO_CLOCKS: &str = "ERR PTTL can read only one shard in a block or script; use TTL or PEXPIRETIME, or put the keys on one \
    shard with hash tags";

/// What a request writes in `state`, if it gets its client's answer there. If all its shards have applied it, `applied` has
/// the steps from their logs, and those must leave the same data.
pub(super) fn writes(
    call: &Call,
    applied: Option<&[Step]>,
    deletions: &Deletions,
    state: &Records,
) -> Option<Vec<Write>> {
    let timestamp = call.decided.map(|decided| decided.timestamp).unwrap_or_default();
    let told = call.reply.as_ref().and_then(|reply| reply.as_ref().ok());
    let Transaction { steps, token } = &*deletions.as_modelled(call, &call.transaction, told, state);
    let is_told = |answer: &Answer| {
        call.reply.as_ref().is_none_or(|reply| {
            reply.as_ref().is_ok_and(|told| {
                let [told, answer] = [told, answer].map(|it| without_timed_ids(it.clone()));
                deletions.is_same_answer(call, &told, &answer)
            })
        })
    };
    let token_alone = Part::from(Transaction { steps: Vec::new(), token: token.clone() });
    let (answer, after) = match skein_data::certify(&token_alone, window(), state) {
        Verdict::DecidedByToken(answer) => return is_told(&answer).then(Vec::new),
        Verdict::No(rejection) => (Answer::Rejected(rejection), state.clone()),
        _ => match steps.iter().find(|step| matches!(&step.op, Op::Eval(eval) if eval.source.is_none())) {
            Some(step) => return is_told(&failure(step.position, Cause::NoSuchScript)).then(Vec::new),
            None => {
                Model { apart_from: apart_from(call, applied), ..Model::new(state, timestamp) }.run(steps)
            }
        },
    };
    let is_as_logged = applied.is_none_or(|steps| {
        let mut model = Model::new(state, timestamp);
        // A step that fails changes nothing, and a script may have caught that.
        steps.iter().for_each(|step| _ = model.step(&step.key, &step.op));
        model.state == after
    });
    let keys: BTreeSet<_> = state.keys().chain(after.keys()).collect();
    let changed = keys.into_iter().filter(|&key| state.get(key) != after.get(key));
    let saved = token.iter().map(|token| {
        let fingerprint = token.purpose.fingerprint();
        let value = Value::Token(Box::new(TokenRecord { fingerprint, answer: answer.clone() }));
        (token.key.clone(), Some(Record { value, version: Version::default(), deadline_ms: Some(0) }))
    });
    (is_as_logged && is_told(&answer))
        .then(|| changed.map(|key| (key.clone(), after.get(key).cloned())).chain(saved).collect())
}

/// The position from which a further slot counts as another shard. With moves, slots may have shared one until the request failed for that.
fn apart_from(call: &Call, applied: Option<&[Step]>) -> u32 {
    match &call.reply {
        _ if !call.may_meet_move => 0,
        Some(Ok(Answer::ScriptFailed(failure))) if failure.cause == Cause::Error(TWO_CLOCKS.into()) => {
            failure.position
        }
        None if applied.is_none() => 0,
        _ => u32::MAX,
    }
}

/// Whether `answer` names the first requirement that is false if the steps run one at a time, or rightly names none.
pub(super) fn declines_alike(steps: &[Step], answer: &Answer, state: &Records) -> bool {
    let is_decline = |answer: &Answer| matches!(answer, Answer::Rejected(Rejection::Declined { .. }));
    if !steps.iter().any(|step| matches!(step.op, Op::Require(_))) {
        return true;
    }
    // The model copies its state, which is too slow for a run with many keys.
    let needs_only_its_key = |step: &Step| match &step.op {
        Op::Require(condition) => !matches!(condition, Condition::Field(_) | Condition::Unchanged(_)),
        op => matches!(op, Op::Set(_) | Op::Add(_)),
    };
    let record = |step: &Step| Some((step.key.clone(), state.get(&step.key)?.clone()));
    let named = steps.iter().all(needs_only_its_key).then(|| steps.iter().filter_map(record).collect());
    let modelled = Model::new(named.as_ref().unwrap_or(state), Timestamp::default()).run(steps).0;
    modelled == *answer || !(is_decline(&modelled) || is_decline(answer))
}

fn may_write(step: &Step, key: &Key) -> bool {
    matches!(step.op, Op::Eval(_))
        || (step.op.flushes() && step.key.database == key.database)
        || (step.op.writes() && step.key == *key)
}

fn failure(position: u32, cause: Cause) -> Answer {
    Answer::ScriptFailed(Box::new(ScriptFailure { position, cause }))
}

struct Model<'a> {
    before: &'a Records,
    state: Records,
    timestamp: Timestamp,
    /// The request's step that is running, and which call of its script, if it is one.
    position: u32,
    call: Option<u32>,
    /// That of the step, and so of its script.
    database: Database,
    /// Each rejection, with the number of the script's call that caused it.
    rejections: Vec<(Rejection, Option<u32>)>,
    /// The slots of the keys whose `PTTL`s were asked for. All simulated keys of a shard are in one slot.
    pttl_slots: BTreeSet<u16>,
    apart_from: u32,
    /// What the keys that the script may write begin with, if its user is restricted.
    prefixes: Option<Vec<Blob>>,
    /// That of the script which is running.
    table_seed: Option<u64>,
    flushed: BTreeSet<Database>,
}

impl<'a> Model<'a> {
    fn new(before: &'a Records, timestamp: Timestamp) -> Self {
        Self {
            before,
            state: before.clone(),
            timestamp,
            position: 0,
            database: Database::ZERO,
            call: None,
            rejections: Vec::new(),
            pttl_slots: BTreeSet::new(),
            apart_from: 0,
            prefixes: None,
            table_seed: None,
            flushed: BTreeSet::new(),
        }
    }

    /// The answer, and the state afterwards.
    fn run(mut self, steps: &[Step]) -> (Answer, Records) {
        let (mut outputs, mut raised, mut skipped) = (Vec::new(), None, Vec::<&Step>::new());
        for step @ Step { position, key, op } in steps {
            (self.position, self.database, self.call) = (*position, key.database, None);
            let output = match op {
                Op::Require(_) if skipped.iter().any(|step| may_write(step, key)) => None,
                Op::Guard(_) | Op::Require(_) => self.step_or_reject(key, op),
                _ if raised.is_some() => {
                    skipped.push(step);
                    None
                }
                Op::Eval(eval) => {
                    let error = |text| raised = Some(failure(*position, Cause::Error(text)));
                    self.table_seed = eval.table_seed();
                    let output = self.evaluate(eval);
                    self.table_seed = None;
                    output.map_err(error).ok()
                }
                _ => self.step_or_reject(key, op),
            };
            outputs.extend(output.map(|output| (*position, output)));
        }
        let rank = |(rejection, call): &(Rejection, Option<u32>)| match *rejection {
            Rejection::Conflict => (0, 0, None),
            Rejection::Declined { position } => (1, position, *call),
            Rejection::Failed { position, .. } => (2, position, *call),
        };
        let rejected = self.rejections.into_iter().min_by_key(rank).map(|least| match least {
            (Rejection::Declined { position }, Some(call)) => {
                failure(position, Cause::Rejected(Rejection::Declined { position: call }))
            }
            (Rejection::Failed { position, error }, Some(call)) => {
                failure(position, Cause::Rejected(Rejection::Failed { position: call, error }))
            }
            (rejection, _) => Answer::Rejected(rejection),
        });
        match rejected.or(raised) {
            Some(answer) => (answer, self.before.clone()),
            None => (Answer::Committed(outputs), self.state),
        }
    }

    fn evaluate(&mut self, eval: &Eval) -> Result<Output, Blob> {
        let (keys, args) = eval.words.split_at(eval.keys);
        let source = eval.source.as_ref().expect("a request with an unknown script does not run");
        if eval.is_procedure {
            let run = |name: &Blob, op| {
                self.step_or_reject(&self.database.key(name.clone()), &op).unwrap_or(Output::Nil)
            };
            return procedures::evaluate(source, args, run);
        }
        let prefix = |pattern: &Blob| Blob::new(&pattern[..pattern.len() - 1]);
        self.prefixes = eval.rights.acl.as_ref().map(|acl| acl.keys.iter().map(prefix).collect());
        let invocation = Invocation { sha1: &eval.sha1, source, keys, args, random_seed: eval.public_seed() };
        let (mut budget, mut reply) = (
            Budget { steps: 10_000_000, memory_bytes: MAX_SCRIPT_MEMORY_BYTES, is_hurried: false },
            Vec::new(),
        );
        match skein_lua::run(&invocation, self, &mut budget, &mut reply) {
            Ok(()) => Ok(Output::String(reply.into())),
            Err(Failure::Error(text)) => Err(text.into()),
            Err(Failure::OutOfMemory) => Err(Blob::from(format!(
                "ERR script used too much memory: the limit is {MAX_SCRIPT_MEMORY_BYTES} bytes; nothing was applied"
            ))),
            Err(Failure::Stopped) if self.pttl_slots.len() > 1 && self.position >= self.apart_from => {
                Err(Blob::from(TWO_CLOCKS))
            }
            Err(Failure::Stopped) if eval.level >= skein_data::Level::FIXES => Err(Blob::from(format!(
                "ERR script is too expensive: the limit is a cost of {} bytes; split it",
                Recorder::MAX_LARGE_COST_BYTES
            ))),
            Err(Failure::Stopped) => Err(Blob::from(format!(
                "ERR script is too expensive: the limit is {} bytes of keys and values read and written; split it",
                Recorder::MAX_COST_BYTES
            ))),
            Err(Failure::OutOfSteps) => panic!("no simulated script runs that long"),
        }
    }

    /// Runs one operation as a transaction of its own.
    fn step(&mut self, key: &Key, op: &Op) -> Result<Option<Output>, Rejection> {
        let mut steps = vec![Step { position: self.position, key: key.clone(), op: op.clone() }];
        // A table that replaces another within the request keeps its seed.
        self.flushed.extend(op.flushes().then_some(key.database));
        let former = self.before.get(key).filter(|_| !self.flushed.contains(&key.database));
        let offered = self.table_seed.or(op.table_seed());
        steps[0].op.offer_seed(|| offered.and(former.and_then(Record::table_seed).unwrap_or(offered)));
        let looks_back = matches!(op, Op::Guard(_) | Op::Version);
        let view = if looks_back { self.before } else { &self.state };
        let part = Part::from(Transaction { steps, token: None });
        let applied = skein_data::apply_alone(&part, window(), self.timestamp, view);
        self.state.write(applied.writes);
        match applied.verdict {
            Verdict::Yes(mut outputs) => Ok(outputs.pop().map(|(_, output)| output)),
            Verdict::No(rejection) => Err(rejection),
            other => panic!("one operation gets {other:?}"),
        }
    }

    /// For an operation whose failure undoes the request, though a script is not told of it.
    fn step_or_reject(&mut self, key: &Key, op: &Op) -> Option<Output> {
        self.step(key, op).map_err(|rejection| self.rejections.push((rejection, self.call))).ok()?
    }
}

impl Host for Model<'_> {
    fn call(&mut self, words: &[&[u8]], _: bool, reply: &mut Vec<u8>) -> Result<(), Stop> {
        self.call = Some(self.call.map_or(0, |call| call + 1));
        if self.prefixes.as_ref().is_some_and(|prefixes| is_denied(words, prefixes)) {
            reply.extend_from_slice(b"-NOPERM No permissions to access a key\r\n");
            return Ok(());
        }
        // The only call with so many words is the one that is meant to be too expensive.
        if words.len() > 1_000 {
            return Err(Stop);
        }
        let words: Vec<_> =
            words.iter().map(|word| str::from_utf8(word).expect("scripts use text")).collect();
        if let ["PTTL", name] = words[..]
            && self.pttl_slots.insert(self.database.key(name).slot())
            && self.pttl_slots.len() > 1
            && self.position >= self.apart_from
        {
            return Err(Stop);
        }
        if let ["MSETNX", first, one, second, other] = words[..] {
            let is_free =
                [first, second].iter().all(|name| !self.state.contains_key(&self.database.key(*name)));
            for (name, value) in [(first, one), (second, other)].into_iter().filter(|_| is_free) {
                self.step_or_reject(&self.database.key(name), &Op::Set(value.into()));
            }
            reply.extend_from_slice(if is_free { b":1\r\n" } else { b":0\r\n" });
            return Ok(());
        }
        if let ["KEYS", pattern] = words[..] {
            let (glob, keys) = (Glob::new(pattern.as_bytes()), self.state.keys());
            let found =
                keys.filter(|key| key.section() == Space::Data.of(self.database) && glob.matches(&key.name));
            let names = BTreeSet::from_iter(found.map(|key| &key.name));
            let items = String::from_iter(names.iter().map(|name| bulk(name)));
            reply.extend_from_slice(format!("*{}\r\n{items}", names.len()).as_bytes());
            return Ok(());
        }
        for database in Database::numbered().filter(|_| words == ["FLUSHALL"]) {
            self.step_or_reject(&database.all_keys(), &Op::FlushDatabase);
        }
        let (key, op) = (words.get(1).map_or(Key::all(), |name| self.database.key(*name)), operation(&words));
        let text = match words[0] {
            "ADD" | "REQUIRE" | "FLUSHALL" => {
                self.step_or_reject(&key, &op);
                "+OK\r\n".into()
            }
            name => match (name, self.step(&key, &op)) {
                ("SET", Ok(Some(Output::Integer(0)))) | (_, Ok(Some(Output::Nil))) => "$-1\r\n".into(),
                ("TTL", Ok(Some(Output::Integer(ms @ 0..)))) => format!(":{}\r\n", ms / 1_000),
                ("SET", Ok(_)) => "+OK\r\n".into(),
                (_, Ok(Some(Output::Integer(n)))) => format!(":{n}\r\n"),
                (_, Ok(Some(Output::String(value)))) => bulk(&value),
                (_, Ok(Some(Output::Fields { fields, .. }))) => {
                    let pairs: String =
                        fields.iter().map(|(name, value)| bulk(name) + &bulk(value)).collect();
                    format!("*{}\r\n{pairs}", 2 * fields.len())
                }
                ("LPOP", Ok(Some(popped))) => bulk(&popped.elements()[0]),
                (_, Ok(Some(array @ Output::Array(_)))) => {
                    format!(
                        "*{}\r\n{}",
                        array.items().len(),
                        array.elements().iter().map(bulk).collect::<String>()
                    )
                }
                (_, Err(Rejection::Failed { error, .. })) => format!("-{}\r\n", message(error)),
                other => panic!("a simulated script gets {other:?}"),
            },
        };
        reply.extend_from_slice(text.as_bytes());
        Ok(())
    }
}

fn is_denied(words: &[&[u8]], prefixes: &[Blob]) -> bool {
    const READS: &str = "GET EXISTS REQUIRE PTTL TTL KEYS HGET HLEN HGETALL LRANGE ZRANK ZRANGE";
    let is_foreign = |name: &[u8]| !prefixes.iter().any(|prefix| name.starts_with(prefix));
    match *words {
        [b"FLUSHALL"] => true,
        [b"MSETNX", first, _, second, _] => is_foreign(first) || is_foreign(second),
        _ => !READS.split(' ').any(|read| read.as_bytes() == words[0]) && is_foreign(words[1]),
    }
}

/// The commands that simulated scripts use.
fn operation(words: &[&str]) -> Op {
    let number = |word: &str| word.parse::<i64>().expect("a simulated script sends sound numbers");
    let deadline = |word| Deadline::In(number(word) as u64);
    let set = |value: &str, condition, ms| {
        ExpiryOp::Set { value: value.into(), condition, deadline: Some(deadline(ms)) }.into()
    };
    match *words {
        ["GET", _] => Op::Get,
        ["EXISTS", _] => Op::Exists,
        ["SET", _, value] => Op::Set(value.into()),
        ["SET", _, value, "PX", ms] => set(value, None, ms),
        ["SET", _, value, "NX", "PX", ms] => set(value, Some(Condition::Absent), ms),
        ["DEL", _] => Op::Delete,
        ["APPEND", _, tail] => Op::Append(tail.into()),
        ["INCRBY", _, n] => Op::Increment(number(n)),
        ["ADD", _, n] => Op::Add(number(n)),
        ["REQUIRE", _, "GE", bound] => Op::Require(Condition::AtLeast(number(bound))),
        ["REQUIRE", _, "LE", bound] => Op::Require(Condition::AtMost(number(bound))),
        ["PTTL", _] => ExpiryOp::Pttl.into(),
        ["TTL", _] => ExpiryOp::Ttl.into(),
        ["PEXPIRE", _, ms] => ExpiryOp::Limit(deadline(ms), ExpireIf::default()).into(),
        ["HGET", _, field] => HashOp::Get(field.into()).into(),
        ["HSET", _, field, value] => HashOp::Set(field.into(), value.into()).into(),
        ["HINCRBY", _, field, n] => HashOp::Increment(field.into(), number(n)).into(),
        ["HDEL", _, field] => HashOp::Delete(field.into()).into(),
        ["HLEN", _] => HashOp::Length.into(),
        ["HGETALL", _] => HashOp::All.into(),
        ["LPOP", _] => ListOp::Pop(End::First, 1).into(),
        ["RPUSH", _, element] => {
            ListOp::Push { end: End::Last, elements: vec![element.into()], creates: true }.into()
        }
        ["ZADD", _, score, member] => {
            let members =
                Vec::from_iter(Score::new(number(score) as f64).map(|score| (score, member.into())));
            SortedSetOp::Add { members, only: AddIf::default(), counts_updates: false }.into()
        }
        ["ZRANK", _, member] => SortedSetOp::Rank(member.into(), End::First).into(),
        ["ZRANGE", _, start, stop] => {
            let span = Span::Indexes(number(start), number(stop));
            SortedSetOp::Range(RangeQuery { span, with_scores: false, ..RangeQuery::ALL }).into()
        }
        ["XADD", _, ref options @ .., "*", name, value] => {
            let (words, creates) = (vec![name.into(), value.into()], options != ["NOMKSTREAM"]);
            StreamOp::Add { id: NewId::Auto, words, creates, trim: None }.into()
        }
        ["FLUSHALL"] => Op::Flush,
        _ => panic!("the reference model does not know {words:?}"),
    }
}

fn bulk(value: &Blob) -> String {
    format!("${}\r\n{}\r\n", value.len(), String::from_utf8_lossy(value))
}

/// In Redis's words.
fn message(error: StepError) -> &'static str {
    match error {
        StepError::WrongType => "WRONGTYPE Operation against a key holding the wrong kind of value",
        StepError::NotAnInteger => "ERR value is not an integer or out of range",
        StepError::Overflow => "ERR increment or decrement would overflow",
        StepError::FieldNotAnInteger => "ERR hash value is not an integer",
        other => panic!("a simulated script meets {other:?}"),
    }
}
