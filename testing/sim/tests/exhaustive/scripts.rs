//! The requests with scripts, and their runs at a delegate.

use skein_data::script::{ScriptRun, Snapshot, Source};
use skein_data::{Key, Record, ShardTime, SlotMap, Transaction, Value, Version};
use skein_protocol::{Mark, Prepared};

/// What a script does. Its first key is the decider's. If it writes both, its reply has their lengths as its digits.
#[derive(Clone, Copy, PartialEq)]
pub enum Script {
    /// It appends to that key, and a plain command to the other.
    OneKey,
    /// It also makes the other as long as the first.
    Copy,
    /// It appends to both.
    TwoLegs,
}

impl Script {
    pub fn source(self) -> &'static str {
        match self {
            Self::OneKey => "return redis.call('APPEND', KEYS[1], 'x')",
            Self::Copy => {
                "local n = redis.call('APPEND', KEYS[1], 'x') redis.call('SET', KEYS[2], ('x'):rep(n)) return 11 * n"
            }
            Self::TwoLegs => {
                "return 10 * redis.call('APPEND', KEYS[1], 'x') + redis.call('APPEND', KEYS[2], 'x')"
            }
        }
    }

    /// What some course with `count` such scripts must come to.
    pub fn mark(self, count: u64) -> Mark {
        match self {
            Self::OneKey => Mark::DecidedLast,
            Self::Copy | Self::TwoLegs if count == 1 => Mark::PartRevised,
            Self::Copy | Self::TwoLegs => Mark::ChainFollowed,
        }
    }
}

/// A wrong guess at first, and later what the last stale attempt has brought.
struct Known<'a> {
    slots: &'a SlotMap,
    snapshots: &'a [Snapshot],
}

impl Source for Known<'_> {
    fn lookup(&self, key: &Key) -> Option<Option<Record>> {
        let guess =
            Record { value: Value::String("guess".into()), version: Version::default(), deadline_ms: None };
        let found = self.snapshots.iter().flat_map(|it| &it.records).find(|(other, _)| other == key);
        Some(found.map_or(Some(guess), |(_, record)| record.clone()))
    }

    fn slots(&self) -> &SlotMap {
        self.slots
    }

    fn time(&self, _: &Key) -> Option<ShardTime> {
        None
    }
}

/// The attempt for `request`. Its script, if it has one, is run on `snapshots`.
pub fn attempt(request: &Transaction, snapshots: &[Snapshot], slots: &SlotMap) -> Prepared {
    if request.scripts().next().is_none() {
        return Prepared::new(request.clone(), slots);
    }
    let run = skein_commands::script::rerun(request, &Known { slots, snapshots }, 0, u64::MAX);
    let steps = run.steps.expect("the script is short");
    let mut attempt = Prepared::new(Transaction { steps, token: None }, slots);
    attempt.attach_program(request.clone().into());
    attempt.set_script_run(Some(ScriptRun { for_decider: Some(Box::default()), ..ScriptRun::default() }));
    attempt
}
