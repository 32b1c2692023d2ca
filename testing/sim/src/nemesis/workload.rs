//! What the clients ask for. The keys are few, so that nearly everything conflicts.

use skein_data::script::Eval;
use skein_data::{
    Answer, Blob, Condition, Database, Key, Op, Output, Precision, ShardId, Space, Step, Token, TokenUse,
    Transaction, Watched,
};
use skein_data::{Cost, Deadline, ExpireIf, ExpiryOp, HashOp, Walk};
use skein_protocol::{NodeId, Settings};

use super::Theme;
use super::collections::Collections;
use super::config::{KEEP_TOKENS_LONG_MS, LOW_COST_LIMIT_BYTES};
use super::scripts::{self, Scripts, Takes};
use crate::check::history::{Call, CallRole};
use crate::enum_with_all::enum_with_all;
use crate::rng::Rng;
use crate::world::World;

enum_with_all! {
    pub(super) enum Kind {
        /// Reads one shard, as a `GET` or a `WATCH` does.
        Read,
        ReadSeveral,
        /// Sets or deletes, without looking.
        Write,
        Append,
        /// Writes, if a key still has the version that an earlier read saw.
        Guarded,
        /// Adds to counters, and tests their bounds.
        Count,
        /// Any operation on any key.
        Mixed,
        /// An earlier request with its token, to whichever node.
        Resend,
        Outcome,
        /// Gives keys lifetimes, or takes them away.
        Limit,
        /// Works on a hash, or removes it.
        Fields,
        /// Reads one shard's whole hash.
        ReadFields,
        /// Removes all keys, now and then between other steps.
        Flush,
        Walk,
        /// Sets keys if none of them exists, and then looks at one or deletes it.
        Joint,
        /// A script that may write, now and then in a block with other steps or another script.
        Script,
        ReadScript,
        /// Several requests of one connection, each with its own answer.
        Batch,
        /// Changes lists, sets and sorted sets. This kind and those after it come only with their own theme.
        Elements,
        ReadElements,
        /// A procedure or a script that takes elements from one collection to another.
        Transfer,
        /// Creates a key or deletes it, so that watches often find it missing.
        Toggle,
        /// Reads what is left of lifetimes.
        ReadLeft,
        /// The same, and writes.
        WriteAndReadLeft,
    }
}

/// Most seeds keep to this many kinds, which give the protocol itself the most trouble.
const PLAIN_KINDS: usize = Kind::Limit as usize;
/// With names this long, a hash of four fields needs pages.
const FIELD_NAME_BYTES: usize = 210;

/// One shard's keys.
struct Keys {
    tag: String,
    strings: [Key; 2],
    counter: Key,
    hash: Key,
    collections: Collections,
}

pub(crate) struct Workload {
    shards: Vec<Keys>,
    /// The kinds to pick from.
    pub(super) mix: Vec<Kind>,
    /// The nodes that clients are connected to.
    delegates: Vec<NodeId>,
    /// Only the first so many shards are used. The others must hear nothing.
    used_shards: usize,
    used_strings: usize,
    /// The chance that a transaction touches any one shard besides its home.
    spread_percent: u64,
    /// The chance that reads and writes go to the counter.
    counter_percent: u64,
    token_percent: u64,
    /// What counters are set to: near zero, or near overflow.
    counter_base: i64,
    scripts: Scripts,
    theme: Theme,
    pub(super) database: Database,
    /// The same workload in [other databases](super::databases).
    pub(super) twins: Vec<Self>,
}

impl Workload {
    pub(super) fn draw(required: &[Kind], world: &World, rng: &mut Rng) -> Self {
        let nodes: Vec<_> = world.nodes().collect();
        let shards: Vec<_> = (0..world.settings.slots.shards())
            .map(|s| Keys::of(s, Database::ZERO, &world.settings))
            .collect();
        let drawn = Self {
            mix: draw_mix(rng),
            delegates: (0..rng.pick(&[1, 2, 4, 8])).map(|_| rng.pick(&nodes)).collect(),
            used_shards: shards.len() - usize::from(shards.len() > 2 && rng.percent(25)),
            shards,
            used_strings: rng.pick(&[1, 1, 2]),
            spread_percent: rng.pick(&[20, 50, 90]),
            counter_percent: rng.pick(&[0, 30, 100]),
            token_percent: rng.pick(&[0, 0, 30, 90]),
            counter_base: rng.pick(&[0, 0, 0, i64::MAX - 5, i64::MIN + 5]),
            scripts: Scripts::draw(rng),
            theme: Theme::Drawn,
            database: Database::ZERO,
            twins: Vec::new(),
        };
        if required.is_empty() {
            return drawn;
        }
        let counter_percent = if required.contains(&Kind::Count) { 100 } else { 0 };
        let used_shards = drawn.shards.len();
        Self {
            mix: required.to_vec(),
            used_shards,
            used_strings: 1,
            spread_percent: 60,
            counter_percent,
            ..drawn
        }
    }

    /// Makes it one in which most keys have lifetimes, and most requests give or read one.
    pub(super) fn favor_lifetimes(&mut self, rng: &mut Rng) {
        use Kind::*;
        self.theme = Theme::Lifetimes;
        self.mix = rng.mix(&Kind::ALL[..Elements as usize]);
        self.mix.extend(rng.mix(&[Batch, Script, ReadScript, Count, Append, Resend]).repeat(2));
        self.mix.extend([Limit, Limit, ReadLeft, WriteAndReadLeft].repeat(rng.pick(&[1, 2, 4])));
        self.scripts.favor_lifetimes(rng);
    }

    /// Makes it one in which most requests are scripts that read the first shard's keys, and write on another.
    pub(super) fn favor_contention(&mut self, rng: &mut Rng) {
        use Kind::*;
        self.theme = Theme::Contention;
        self.mix = rng.mix(&[Read, ReadSeveral, Write, Append, Guarded, Count, Resend, Outcome, Limit, Walk]);
        self.mix.extend([Script].repeat(self.mix.len() * rng.pick(&[1, 4])));
        self.used_strings = 2;
        self.scripts.favor_contention(rng);
    }

    /// The same workload, with the same names, in another database.
    pub(super) fn twin_in(&self, database: Database, settings: &Settings) -> Self {
        let shards =
            (0..self.shards.len() as ShardId).map(|shard| Keys::of(shard, database, settings)).collect();
        let (mix, delegates, scripts) = (self.mix.clone(), Vec::new(), self.scripts.clone());
        Self { shards, mix, delegates, scripts, database, twins: Vec::new(), ..*self }
    }

    pub(super) fn delegate(&self, rng: &mut Rng) -> NodeId {
        rng.pick(&self.delegates)
    }

    /// Gives the counters their first value, if that is not 0.
    pub(super) fn opening(&self) -> Option<Transaction> {
        let counters = self.shards[..self.used_shards].iter().map(|keys| keys.counter.clone());
        let steps = counters.map(|key| (key, Op::Set(self.counter_base.to_string().into())));
        (self.counter_base != 0).then(|| transaction(steps))
    }

    /// Gives each key a first value, with a lifetime.
    pub(super) fn opening_with_lifetimes(&self, world: &World, rng: &mut Rng) -> Transaction {
        let keys = self.shards[..self.used_shards]
            .iter()
            .flat_map(|keys| keys.strings.iter().chain([&keys.counter]));
        transaction(keys.map(|key| {
            let (value, deadline) =
                (self.counter_base.to_string().into(), Deadline::In(self.lifetime_ms(world, rng)));
            (key.clone(), ExpiryOp::Set { value, condition: None, deadline: Some(deadline) }.into())
        }))
    }

    /// From a few message delays to most of a run.
    fn lifetime_ms(&self, world: &World, rng: &mut Rng) -> u64 {
        let quarters: &[u64] = match self.theme {
            Theme::Drawn => &[1, 2, 4, 12],
            Theme::Lifetimes | Theme::Contention => &[1, 4, 12, 30, 30, 80],
        };
        (world.settings.timing.heartbeat_us * rng.pick(quarters)).div_ceil(4_000)
    }

    /// Reads every key, and writes on every shard.
    pub fn audit(&self) -> Transaction {
        transaction(self.shards.iter().flat_map(|keys| {
            let reads = keys.strings.iter().chain([&keys.counter]).map(|key| (key.clone(), Op::Get));
            let count = (Key::data(format!("audit{}", keys.tag)), Op::Add(1));
            reads.chain([(keys.hash.clone(), HashOp::Length.into()), count])
        }))
    }

    /// A request that any available shard must commit. It reads or increments a few keys, out of enough to fill several
    /// blocks of a table.
    pub fn probe(&self, shard: ShardId, writes: bool, rng: &mut Rng) -> Transaction {
        if writes && rng.percent(15) {
            return self.audit();
        }
        let key =
            |rng: &mut Rng| Key::data(format!("p{}{}", rng.up_to(24), self.shards[usize::from(shard)].tag));
        transaction((0..rng.pick(&[1, 3, 6])).map(|_| (key(rng), if writes { Op::Add(1) } else { Op::Get })))
    }

    /// A request of any of the run's kinds.
    pub fn any_request(&self, home: ShardId, world: &World, rng: &mut Rng) -> Transaction {
        self.request(rng.pick(&self.mix), home, world, rng)
    }

    /// Some shard whose keys requests can use, and the shard that owns those now.
    pub fn any_home(&self, world: &World, rng: &mut Rng) -> (ShardId, ShardId) {
        let home = rng.index(world.settings.slots.shards().into()) as ShardId;
        (home, world.latest_map().shard_of(&self.key_named(home, "")))
    }

    /// The shard's key of this name.
    pub fn key_named(&self, shard: ShardId, name: &str) -> Key {
        Key::data(format!("{name}{}", self.shards[usize::from(shard)].tag))
    }

    /// A request of this kind in its own database. It touches `home`, if the workload does.
    pub(super) fn own_request(&self, kind: Kind, home: ShardId, world: &World, rng: &mut Rng) -> Transaction {
        let calls = &world.checkers.history.calls;
        if kind == Kind::Batch {
            return self.batch(home, world, rng);
        }
        let members: Vec<_> = calls.iter().flat_map(Call::members).collect();
        let with_tokens: Vec<_> = calls
            .iter()
            .filter(|c| c.is_from_client())
            .map(|c| &c.transaction)
            .chain(&members)
            .filter(|t| t.token.is_some())
            .collect();
        if matches!(kind, Kind::Resend | Kind::Outcome) && !with_tokens.is_empty() && rng.percent(80) {
            return again(rng.pick(&with_tokens).clone(), kind, rng);
        }
        let home = usize::from(home) % self.used_shards;
        if kind == Kind::Walk {
            let walk = Walk::over(self.database, Some(u32::MAX));
            return if rng.percent(50) { walk.at_one_instant() } else { walk }.request();
        } else if kind == Kind::ReadFields {
            return transaction(
                [HashOp::All.into(), Op::Version].map(|op| (self.shards[home].hash.clone(), op)),
            );
        }
        let steps = match kind {
            Kind::Script | Kind::ReadScript => self.script_steps(kind, home, world, rng),
            // The reference model has no cost limit.
            Kind::Elements | Kind::ReadElements | Kind::Transfer
                if world.settings.limits.max_cost_bytes != LOW_COST_LIMIT_BYTES =>
            {
                self.collection_steps(kind, home, rng)
            }
            _ => self.plain_steps(kind, home, world, rng),
        };
        let mut request = super::collections::with_seeds(transaction(steps), world);
        let reads = matches!(kind, Kind::Read | Kind::ReadSeveral | Kind::ReadScript | Kind::ReadElements);
        // The checker can allow for the model's other time only where it has the steps, which an `OUTCOME` lacks.
        let may_have_token = !reads && !matches!(kind, Kind::ReadLeft | Kind::WriteAndReadLeft);
        if matches!(kind, Kind::Resend | Kind::Outcome) || (may_have_token && rng.percent(self.token_percent))
        {
            let shard = if rng.percent(80) { home } else { rng.index(self.used_shards) };
            // A token without `SENT` may rightly run again once it is forgotten.
            let dated = world.settings.keep_tokens_ms < KEEP_TOKENS_LONG_MS || rng.percent(30);
            request.token = Some(Token {
                key: Space::Token.of(self.database).key(format!(
                    "t{}{}",
                    calls.len(),
                    self.shards[shard].tag
                )),
                // Now and then in microseconds, by mistake.
                sent_ms: dated.then(|| world.true_wall_us() / if rng.percent(2) { 1 } else { 1_000 }),
                purpose: TokenUse::Once { fingerprint: 0 },
            });
        }
        request
    }

    fn batch(&self, home: ShardId, world: &World, rng: &mut Rng) -> Transaction {
        use Kind::*;
        let (mut members, length) = (Vec::new(), rng.pick(&[2, 3, 6]));
        let new_token = format!("t{}{{", world.checkers.history.calls.len());
        // Any other use of a counter would hide what goes wrong among adds and tests.
        let only_counts = rng.percent(40);
        while members.len() < length {
            let kind = rng
                .pick(&[Count, Count, Count, Guarded, Append, Write, Read, Mixed, Fields, Resend, Outcome]);
            let kind = if only_counts { Count } else { kind };
            let has_lifetimes = self.theme == Theme::Lifetimes;
            let kind = if has_lifetimes && rng.percent(40) {
                rng.pick(&[Limit, Limit, ReadLeft, WriteAndReadLeft])
            } else {
                kind
            };
            let mut member = self.own_request(kind, home + rng.pick(&[0, 0, 1]), world, rng);
            if let Some(token) =
                member.token.as_mut().filter(|token| token.key.name.starts_with(new_token.as_bytes()))
            {
                token.key.name = [format!("m{}", members.len()).as_bytes(), &token.key.name].concat().into();
            }
            // The checkers translate a script's answer, also in the reply to `OUTCOME`, only for a request of its own.
            let is_plain = world.checkers.history.role_of(&member) == CallRole::Plain;
            let fits = |step: &Step| match step.op {
                Op::Flush | Op::FlushDatabase | Op::Version => false,
                _ if step.shows_time() == Some(Precision::Millis) => {
                    usize::from(world.settings.slots.shard_of(&step.key))
                        == usize::from(home) % self.used_shards
                }
                Op::Expiry(_) => has_lifetimes,
                _ => true,
            };
            if is_plain && member.steps.iter().all(fits) {
                members.push(member);
            }
        }
        Transaction::batch(&members)
    }

    fn plain_steps(&self, kind: Kind, home: usize, world: &World, rng: &mut Rng) -> Vec<(Key, Op)> {
        let (calls, mut steps) = (&world.checkers.history.calls, Vec::new());
        for (shard, keys) in self.shards[..self.used_shards].iter().enumerate() {
            if shard == home || (kind != Kind::Read && rng.percent(self.spread_percent)) {
                for _ in 0..rng.pick(&[1, 1, 2]) {
                    let key = self.key(kind, keys, rng);
                    let left = |rng: &mut Rng| {
                        Op::from(if shard == home && rng.percent(60) {
                            ExpiryOp::Pttl
                        } else {
                            ExpiryOp::Ttl
                        })
                    };
                    let ops = match kind {
                        Kind::Limit => self.limit_ops(key == &keys.counter, world, rng),
                        Kind::ReadLeft if rng.percent(20) => vec![Op::Get],
                        Kind::ReadLeft => vec![left(rng)],
                        Kind::WriteAndReadLeft => {
                            let left = rng.percent(70).then(|| left(rng));
                            let ops = self.ops(Kind::Mixed, key, key == &keys.counter, calls, rng);
                            left.into_iter().chain(ops).collect()
                        }
                        Kind::Fields => field_ops(calls.len(), rng),
                        _ => self.ops(kind, key, key == &keys.counter, calls, rng),
                    };
                    steps.extend(ops.into_iter().map(|op| (key.clone(), op)));
                }
            }
        }
        if world.settings.limits.max_cost_bytes == LOW_COST_LIMIT_BYTES
            && !matches!(kind, Kind::Read | Kind::ReadSeveral | Kind::ReadLeft | Kind::Flush | Kind::Joint)
            && rng.percent(60)
        {
            let keys = &self.shards[rng.pick(&[home, home, 0])];
            // They must be alone on their shard, and a numbered database has only one.
            steps.retain(|(key, _)| self.database.is_zero() && !key.name.ends_with(keys.tag.as_bytes()));
            steps.extend(keys.near_the_cost_limit(calls.len(), rng));
        }
        if kind == Kind::Flush {
            steps.truncate(rng.pick(&[0, 0, 2]));
            steps.insert(rng.index(steps.len() + 1), (self.database.all_keys(), Op::Flush));
        }
        if kind == Kind::Joint {
            steps = jointly(steps, calls.len(), rng);
        }
        steps
    }

    fn collection_steps(&self, kind: Kind, home: usize, rng: &mut Rng) -> Vec<(Key, Op)> {
        let other = if rng.percent(self.spread_percent) { rng.index(self.used_shards) } else { home };
        let [own, other] = [home, other].map(|shard| &self.shards[shard].collections);
        match kind {
            Kind::ReadElements => vec![own.read(rng), other.read(rng)],
            Kind::Elements => vec![own.change(rng), other.change(rng)],
            _ if rng.percent(25) => {
                vec![own.change(rng), (self.database.key(""), own.transfer(other, rng)), other.read(rng)]
            }
            _ => vec![(self.database.key(""), own.transfer(other, rng))],
        }
    }

    fn script_steps(&self, kind: Kind, home: usize, world: &World, rng: &mut Rng) -> Vec<(Key, Op)> {
        let mut steps = vec![self.script(kind, home, world, rng)];
        while rng.percent(15) {
            let others = match (kind, rng.pick(&[Kind::Script, Kind::Guarded, Kind::Count, Kind::Mixed])) {
                (_, Kind::Script) => vec![self.script(kind, home, world, rng)],
                (Kind::ReadScript, _) => self.plain_steps(Kind::Read, home, world, rng),
                (_, other) => self.plain_steps(other, home, world, rng),
            };
            let at = rng.index(steps.len() + 1);
            // No request with a script comes near the cost limit.
            steps.splice(at..at, others.into_iter().filter(|(key, _)| key.name.len() < 100).take(4));
        }
        steps
    }

    fn script(&self, kind: Kind, home: usize, world: &World, rng: &mut Rng) -> (Key, Op) {
        let writes = kind == Kind::Script;
        let (takes, source) = rng.pick(if writes { &self.scripts.writers } else { &self.scripts.readers });
        // Scripts of one shard take turns at their leader in a way of their own.
        let spread_percent = if writes && rng.percent(60) { 0 } else { self.spread_percent };
        let mut keys = Vec::new();
        if takes == Takes::EventAndWallet {
            let event = if rng.percent(85) { 0 } else { home };
            let wallet = (event + 1 + rng.index(self.used_shards.max(2) - 1)) % self.used_shards;
            for Keys { strings, counter, .. } in [event, wallet].map(|shard| &self.shards[shard]) {
                keys.extend(strings.iter().chain([counter]).cloned());
            }
        }
        for (shard, own) in self.shards[..self.used_shards].iter().enumerate() {
            if shard == home || rng.percent(spread_percent) {
                match takes {
                    Takes::EventAndWallet => {}
                    Takes::Any => {
                        keys.extend((0..rng.pick(&[1, 1, 2])).map(|_| self.key(kind, own, rng).clone()))
                    }
                    Takes::All => {
                        keys.extend(own.strings.iter().chain([&own.counter]).cloned());
                        keys.rotate_left(rng.pick(&[0, 0, 1, 2]));
                    }
                    Takes::StringAndCounter => keys.extend([own.strings[0].clone(), own.counter.clone()]),
                    Takes::Hash => keys.push(own.hash.clone()),
                }
            }
        }
        let args = [
            format!("{};", world.checkers.history.calls.len()),
            rng.pick(&[-3, -2, -1, 1, 2, 3]).to_string(),
            (self.counter_base + (rng.up_to(8) as i64 - 4)).to_string(),
            self.lifetime_ms(world, rng).to_string(),
            rng.pick(&["a", "b", "c", "d", "e", "f", "g"]).repeat(FIELD_NAME_BYTES),
        ];
        let mut script = scripts::eval(source, &keys, &args, writes && rng.percent(70));
        let number = world.checkers.history.calls.len();
        if number % 7 == 3 && world.settings.level >= skein_data::Level::DATABASES {
            scripts::restrict(&mut script, number / 7);
        }
        (self.database.key(""), script)
    }

    fn key<'a>(&self, kind: Kind, keys: &'a Keys, rng: &mut Rng) -> &'a Key {
        if kind == Kind::Fields {
            return &keys.hash;
        }
        let counts = kind == Kind::Count || (kind != Kind::Append && rng.percent(self.counter_percent));
        if counts { &keys.counter } else { &keys.strings[rng.index(self.used_strings)] }
    }

    fn limit_ops(&self, counts: bool, world: &World, rng: &mut Rng) -> Vec<Op> {
        let value = if counts {
            self.counter_base.to_string()
        } else {
            format!("{};", world.checkers.history.calls.len())
        };
        let deadline = Deadline::In(self.lifetime_ms(world, rng));
        let set = |condition| ExpiryOp::Set { value: value.into(), condition, deadline: Some(deadline) };
        let op = match rng.up_to(7) {
            0 => ExpiryOp::Persist,
            1 | 2 => ExpiryOp::Limit(deadline, ExpireIf::default()),
            3 | 4 => set(Some(Condition::Absent)),
            _ => set(None),
        };
        vec![op.into()]
    }

    fn ops(&self, kind: Kind, key: &Key, counts: bool, calls: &[Call], rng: &mut Rng) -> Vec<Op> {
        let near_base = self.counter_base + (rng.up_to(8) as i64 - 4);
        let value = Blob::from(if counts { near_base.to_string() } else { format!("{};", calls.len()) });
        let add = Op::Add(rng.pick(&[-3, -2, -1, 1, 2, 3]));
        let bound = Op::Require(rng.pick(&[Condition::AtLeast, Condition::AtMost])(near_base));
        match (kind, rng.up_to(5)) {
            (Kind::Read | Kind::ReadSeveral, _) => vec![Op::Get, Op::Version],
            (Kind::Write, 0) | (Kind::Toggle, 0..=2) => vec![Op::Delete],
            (Kind::Toggle, _) if counts => vec![Op::Add(1)],
            (Kind::Write | Kind::Toggle, _) => vec![Op::Set(value)],
            (Kind::Append, _) => vec![Op::Append(value)],
            (Kind::Guarded, roll) => {
                let guard = Op::Guard(Condition::Unchanged(seen_version(key, calls, rng)));
                if roll < 2 { vec![guard] } else { vec![guard, Op::Set(value)] }
            }
            (Kind::Count, 0) => vec![bound],
            // A basket of two payments, or a test of what is left.
            (Kind::Count, 1) if calls.len() % 2 == 1 => vec![bound.clone(), add.clone(), bound, add],
            (Kind::Count, 2) if calls.len() % 2 == 1 => vec![add, bound],
            (Kind::Count, 1 | 2) => vec![bound, add],
            (Kind::Count, _) | (_, 0) => vec![add],
            (_, 1) => vec![Op::Increment(1)],
            (_, 2) => vec![Op::SetIf(Condition::Absent.into(), value)],
            (_, 3) if calls.len() % 4 == 1 => vec![Op::Set(value), Op::Require(Condition::Exists)],
            (_, 3) => vec![Op::Require(Condition::Absent), Op::Set(value)],
            (_, 4) => vec![Op::Get, Op::Set(value)],
            _ => vec![Op::Get],
        }
    }
}

impl Keys {
    fn of(shard: ShardId, database: Database, settings: &Settings) -> Self {
        let mut tags = ('a'..='z').map(|letter| format!("{{{letter}}}"));
        let tag = tags.find(|tag| settings.slots.shard_of(tag.as_bytes()) == shard);
        let tag = tag.expect("the letters cover a few shards");
        let key = |name| database.key(format!("{name}{shard}{tag}"));
        Self {
            strings: [key('x'), key('y')],
            counter: key('n'),
            hash: key('h'),
            collections: Collections::new(key),
            tag,
        }
    }

    /// An add to a counter that a few requests in a row share, and that the first of them creates. Half of the adds come with
    /// conditions that hold, and that cost a little more or less than the limit. The counter's name is long, so that it counts.
    fn near_the_cost_limit(&self, number: usize, rng: &mut Rng) -> Vec<(Key, Op)> {
        let [counter, absent] = [format!("{:0600}", number / 4), "z".into()]
            .map(|name| self.counter.database.key(name + &self.tag));
        let mut steps = vec![(counter.clone(), Op::Add(1))];
        if rng.percent(50) {
            let cost = |key| Cost::of(key, None).total_bytes();
            let most_reads = (LOW_COST_LIMIT_BYTES - cost(&counter)) / cost(&absent);
            let reads = (most_reads - rng.up_to(8)) as usize;
            steps.extend(std::iter::repeat_n((absent, Op::Require(Condition::Absent)), reads));
            steps.insert(rng.index(steps.len()), (counter, Op::Require(Condition::AtLeast(0))));
        }
        steps
    }
}

fn draw_mix(rng: &mut Rng) -> Vec<Kind> {
    use Kind::*;
    let theme: &[Kind] = match rng.up_to(22) {
        0 | 1 => &[Limit, Limit, Read],
        2 => &[Fields, Fields, ReadFields],
        3 => &[Flush, Write, Read],
        4 => &[Walk, Write],
        5 => &[Joint, Joint, Write],
        6 => &[Script, Script, ReadScript, Write],
        7 => &[Script, Script, ReadScript, Count, Append, Resend],
        8 => &[Script, Script, ReadScript, Limit, Fields],
        9 => &[Batch, Batch, Count, Resend],
        10 => &[Toggle, Toggle, Read, Guarded],
        21 => &[Elements, Elements, ReadElements],
        22 => &[Elements, Transfer, Transfer, ReadElements, Resend],
        _ => return rng.mix(&Kind::ALL[..PLAIN_KINDS]),
    };
    let mut mix = rng.mix(&Kind::ALL[..Elements as usize]);
    mix.extend(theme.repeat(rng.pick(&[2, 8])));
    mix
}

fn field_ops(number: usize, rng: &mut Rng) -> Vec<Op> {
    let field = Blob::from(vec![rng.pick(b"abcdefg"); FIELD_NAME_BYTES]);
    vec![match rng.up_to(19) {
        0 => Op::Delete,
        1 => ExpiryOp::Limit(Deadline::In(20), ExpireIf::default()).into(),
        2..=4 => HashOp::Delete(field).into(),
        5..=6 => HashOp::Get(field).into(),
        7..=12 => HashOp::Increment(field, 1).into(),
        // Large enough for an overflow record.
        19 => HashOp::Set(field, format!("{number:400}").into()).into(),
        _ => HashOp::Set(field, number.to_string().into()).into(),
    }]
}

/// Puts a command that sets all the keys of `steps`, or none, before a few of those.
fn jointly(mut steps: Vec<(Key, Op)>, number: usize, rng: &mut Rng) -> Vec<(Key, Op)> {
    let keys = Vec::from_iter(steps.iter().map(|(key, _)| key.clone()));
    let words = keys.iter().flat_map(|key| [key.name.clone(), number.to_string().into()]).collect();
    steps.truncate(rng.pick(&[0, 1]));
    steps.insert(0, (keys[0].database.key(""), Op::Eval(Box::new(Eval::procedure("msetnx", words, true)))));
    steps.extend(keys.into_iter().filter(|_| rng.percent(50)).map(|key| (key, Op::Delete)));
    steps
}

pub(crate) fn transaction(steps: impl IntoIterator<Item = (Key, Op)>) -> Transaction {
    let steps = steps.into_iter().zip(0..).map(|((key, op), position)| Step { position, key, op });
    Transaction { steps: steps.collect(), token: None }
}

/// Another use of an earlier request's token: a resend, now and then with other commands, or an `OUTCOME`.
fn again(mut request: Transaction, kind: Kind, rng: &mut Rng) -> Transaction {
    if let Some(token) = &mut request.token {
        if kind == Kind::Outcome {
            token.purpose = TokenUse::Outcome;
            request.steps.clear();
        } else if token.purpose != TokenUse::Outcome && rng.percent(5) {
            token.purpose = TokenUse::Once { fingerprint: 1 };
        } else if rng.percent(10) {
            scripts::forget_sources(&mut request);
        }
    }
    request
}

/// A version of `key` that some client has read, most likely the latest.
fn seen_version(key: &Key, calls: &[Call], rng: &mut Rng) -> Watched {
    let mut seen = calls.iter().rev().filter(|call| call.is_from_client()).filter_map(|call| {
        let Some(Ok(Answer::Committed(outputs))) = &call.reply else { return None };
        outputs.iter().find_map(|(position, output)| match output {
            Output::Version(version) if call.transaction.steps[*position as usize].key == *key => {
                Some(*version)
            }
            _ => None,
        })
    });
    seen.nth(rng.pick(&[0, 0, 0, 1])).unwrap_or(Watched::NEVER_WRITTEN)
}
