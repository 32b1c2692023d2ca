//! The sequential model: one map, on which each of a unit's calls runs by itself and at once.
//!
//! It shares the single commands with the product. It has no Lua, recorded steps, blocks of several commands, pipelines or shards, which are
//! what it is meant to check. Its clock stands still.

use std::collections::BTreeMap;

use skein_commands::script::{ScriptCache, ScriptHost};
use skein_commands::{Member, NodeInfo, Request, Session};
use skein_data::{
    Answer, Due, Key, MapStore, Record, Records, RetryReason, ShardId, SlotMap, Timestamp, TokenWindow,
    Transaction, apply, certify,
};

use super::unit::{Call, Item, Unit, Use, When};
use super::value::{Expected, Leeway, Value, encode};

/// A lifetime up to this is **short**: it may end while the crowd runs. Any other lasts for days.
pub(super) const SHORT_MS: i64 = 1_000;

/// A channel, after the command that publishes there.
pub(super) type Channel = (String, String);

struct Store {
    records: Records,
    window: TokenWindow,
    transactions: u64,
    slots: SlotMap,
    scripts: ScriptCache,
}

pub(super) struct Model {
    store: Store,
    session: Session,
    /// The database that the clients have selected.
    home: u8,
    /// How many subscribers each channel has. `None` if that varies.
    pub audience: Option<BTreeMap<Channel, i64>>,
    pub messages: Vec<(Channel, String)>,
}

/// The variables of a script.
#[derive(Default)]
struct Locals {
    taken: i64,
    fed: i64,
}

impl Model {
    pub fn new(home: u8) -> Self {
        let (records, window, scripts) = Default::default();
        let store = Store { records, window, transactions: 0, slots: SlotMap::even(1), scripts };
        let mut model = Self { store, session: Session::new(0), home, audience: None, messages: Vec::new() };
        model.let_time_pass();
        model.select(home);
        model
    }

    /// Ends all that has a short lifetime.
    pub fn let_time_pass(&mut self) {
        self.store.window.now_ms += 2 * SHORT_MS as u64;
    }

    pub fn select(&mut self, database: u8) {
        self.ask(&["SELECT", &database.to_string()]);
    }

    pub fn ask(&mut self, words: &[impl AsRef<str>]) -> Value {
        self.session.receive(&encode(words));
        while let Some((id, request)) = self.session.poll_request(&self.store) {
            match request {
                Request::Run(attempt) => {
                    self.session.complete(id, Ok::<_, &str>(self.store.run(attempt.transaction)));
                }
                Request::RunSlow(mut script) => {
                    script.run(&self.store);
                    self.session.slow_script_ran(id, *script);
                }
                other => panic!("the model has no answer to {other:?}"),
            }
        }
        let reply = Value::take(&mut self.session.output());
        self.session.consume(self.session.output().len());
        reply
    }

    /// Runs a unit, and returns the replies to its items. If it fails or `is_trial`, it leaves no trace.
    pub fn run(&mut self, unit: &Unit, is_trial: bool) -> Result<Vec<Expected>, Value> {
        let before = (self.store.records.clone(), self.messages.len());
        let mut database = unit.shape.elsewhere.unwrap_or(self.home);
        let result = unit.shape.items.iter().enumerate().map(|(at, item)| {
            self.select(database);
            let told = unit.told().get(at).unwrap_or(&Value::Nil);
            match item {
                Item::Script(calls) => self.run_script(unit, calls, told.items()),
                Item::Command(call) => {
                    if call.words[0] == "SELECT" {
                        database = call.words[1].parse().expect("it is a number");
                    }
                    let (reply, leeway) = self.call(unit, call, &Locals::default(), Some(told));
                    if reply.is_error() { Err(reply) } else { Ok(Expected::One(reply, leeway)) }
                }
            }
        });
        let result: Result<Vec<_>, _> = result.collect();
        if is_trial || result.is_err() {
            self.store.records = before.0;
            self.messages.truncate(before.1);
        }
        self.select(self.home);
        result
    }

    fn run_script(&mut self, unit: &Unit, calls: &[Call], told: &[Value]) -> Result<Expected, Value> {
        let number = |number| Expected::One(Value::Integer(number), Leeway::None);
        let (mut locals, mut out) = (Locals::default(), vec![number(0)]);
        for call in calls {
            match call.when {
                When::Every(period) if locals.taken % period != 0 => continue,
                When::Fed if locals.fed == 0 => continue,
                _ => {}
            }
            let (reply, leeway) = self.call(unit, call, &locals, told.get(out.len()));
            match call.reply {
                Use::Caught => out.push(Expected::One(reply, leeway)),
                Use::CaughtAndDropped => {}
                _ if reply.is_error() => return Err(reply),
                Use::Dropped => {}
                Use::Returned => out.push(Expected::One(reply, leeway)),
                Use::Fed => locals.fed = size_of_reply(&reply).rem_euclid(3),
                Use::Taken => (locals.taken, out[0]) = (reply.number(), number(reply.number())),
                Use::Gate if (reply.number() + unit.number as i64) % 3 == 0 => {
                    out[0] = number(-1 - reply.number());
                    break;
                }
                Use::Gate => {}
            }
        }
        Ok(Expected::Array(out))
    }

    fn call(&mut self, unit: &Unit, call: &Call, locals: &Locals, told: Option<&Value>) -> (Value, Leeway) {
        let Locals { taken, fed } = *locals;
        let markers = [("<n>", taken), ("<m>", taken % 4), ("<k>", taken % 32), ("<h>", fed)];
        let fill = |word: &String| {
            let replace = |word: String, (marker, number): &(&str, i64)| match word.contains(marker) {
                true => word.replace(marker, &number.to_string()),
                false => word,
            };
            markers.iter().fold(unit.fill(word), replace)
        };
        let words = Vec::from_iter(call.words.iter().map(fill));
        if call.is_probe && told == Some(&Value::Integer(0)) {
            self.end_if_short(&words[1], words.get(2));
        }
        let name = &words[0][..];
        if let "PUBLISH" | "SPUBLISH" = name {
            let channel = (words[0].clone(), words[1].clone());
            let count = self.audience.as_ref().map(|counts| counts.get(&channel).copied().unwrap_or(0));
            self.messages.push((channel, words[2].clone()));
            let leeway = if count.is_some() { Leeway::None } else { Leeway::Contents };
            return (Value::Integer(count.unwrap_or(0)), leeway);
        }
        // Only a block can have a requirement, and nothing waits there.
        let needs_block = name == "REQUIRE" || words.iter().any(|word| word == "0.01");
        let reply = match name {
            "PUBSUB" => Value::Nil,
            _ if needs_block => {
                self.ask(&["MULTI"]);
                self.ask(&words);
                let reply = self.ask(&["EXEC"]);
                reply.items().first().unwrap_or(&reply).clone()
            }
            _ => self.ask(&words),
        };
        (reply, call.leeway)
    }

    /// A client has found this key or field gone. A hash goes with its last field.
    fn end_if_short(&mut self, key: &str, field: Option<&String>) {
        let is_short = |left: &Value| (0..=SHORT_MS).contains(&left.number());
        if field.is_none() && is_short(&self.ask(&["PTTL", key])) {
            self.ask(&["DEL", key]);
        }
        for name in ["a", "b"].into_iter().filter(|name| field.is_none_or(|field| field == name)) {
            if self.ask(&["HPTTL", key, "FIELDS", "1", name]).items().iter().any(is_short) {
                self.ask(&["HDEL", key, name]);
            }
        }
    }
}

/// As a script measures it. A status is a table without elements.
fn size_of_reply(reply: &Value) -> i64 {
    match reply {
        Value::Integer(number) => *number,
        Value::Bulk(text) => text.chars().count() as i64,
        _ => reply.items().len() as i64,
    }
}

impl Store {
    fn run(&mut self, transaction: Transaction) -> Answer {
        self.transactions += 1;
        let (_, part) = transaction.clone().split(&self.slots).swap_remove(0);
        if let Some(walk) = part.walk() {
            let walked = self.records.walk(walk, walk.end, self.window.time());
            return Answer::Committed(vec![(0, skein_data::Output::Walked(Box::new(walked)))]);
        }
        let timestamp = Timestamp { counter: self.transactions, shard: 0 };
        let verdicts = [certify(&part, self.window, &self.records)];
        self.records.write(apply(&part, self.window, timestamp, &verdicts, &self.records).writes);
        let answer = Answer::of(&verdicts);
        let Answer::Postponed(reason) = answer else { return answer };
        let RetryReason::Due(due) = *reason else { panic!("the model is told {reason:?}") };
        self.run(Due::expire(due));
        self.run(transaction)
    }
}

impl ScriptHost for Store {
    fn slot_map(&self) -> &SlotMap {
        &self.slots
    }

    fn unix_us(&self) -> u64 {
        self.window.now_ms * 1_000
    }

    fn monotonic_us(&self) -> u64 {
        self.unix_us()
    }

    fn stored(&self, key: &Key) -> Option<Option<Record>> {
        Some(self.records.get(key).cloned())
    }
}

impl NodeInfo for Store {
    fn id(&self) -> &str {
        "model"
    }

    fn role(&self) -> &str {
        "leader"
    }

    fn ballot(&self) -> u64 {
        0
    }

    fn http_address(&self) -> String {
        String::new()
    }

    fn scripts(&self) -> &ScriptCache {
        &self.scripts
    }

    fn members(&self, _: ShardId) -> Vec<Member> {
        Vec::new()
    }
}
