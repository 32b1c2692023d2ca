//! A database of three shards in one map, which runs each transaction the moment it is asked to.
//!
//! The fuzzer includes this file too.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;

use skein_commands::script::{Attempt, ScriptCache, ScriptHost};
use skein_commands::{
    ClientRow, Member, NodeInfo, Request, RequestId, Session, Subscribers, Survey, UserLoads,
};
use skein_data::limits::{
    MAX_KEY_BYTES, MAX_SCRIPT_OPERATIONS, MAX_STEPS, MAX_STEPS_WITH_REPEATS, MAX_TRANSACTION_BYTES,
};
use skein_data::{
    Acl, Answer, Database, Due, Key, Level, MapStore, Output, Permissions, Record, Records, RetryReason,
    Rights, ShardId, SlotMap, Space, Timestamp, TokenWindow, Transaction, Value, apply, certify,
};

#[derive(Default)]
pub struct Memory {
    pub records: Records,
    pub window: TokenWindow,
    /// How far its wall clock has been set back.
    pub wall_lag_ms: u64,
    /// Transactions that touch these shards are refused.
    pub down: BTreeSet<ShardId>,
    /// The map, once slots have moved.
    pub moved: Option<SlotMap>,
    /// How many shards the leaders know to be closed.
    pub closed_shards: u16,
    /// Its active level, unless that is the newest.
    pub level: Option<skein_data::Level>,
    pub doubts_level: bool,
    pub left_first_level_ms: Option<u64>,
    /// A page of a walk covers no more, as in a large database.
    pub slots_per_page: Option<u16>,
    pub transactions: u64,
    pub steps: usize,
    pub scripts: ScriptCache,
    /// What scripts are shown of the node's own store, if anything.
    pub guesses: Option<Records>,
    /// Its CPU clock goes on by this much whenever it is read.
    pub cpu_tick_us: u64,
    pub round_trip_us: u64,
    pub cpu_us: Cell<u64>,
    pub wide_pipelines: Arc<()>,
    pub subscribers: Subscribers,
    pub user_loads: UserLoads,
    /// The user with this role has been removed.
    pub removed: Option<Rights>,
    /// Every user's, unless it is `secret`.
    pub password: Option<&'static [u8]>,
    /// What `INFO` is told of database 0.
    pub counted_keys: u64,
    /// How many it has drawn. They are the same in every run.
    pub secrets: Cell<u64>,
    pub has_one_secret: bool,
    /// The lines of its audit trail.
    pub audited: std::cell::RefCell<Vec<(skein_commands::Deed, String)>>,
}

impl Memory {
    pub fn run(&mut self, transaction: Transaction) -> Result<Answer, &'static str> {
        self.run_with(transaction, &[])
    }

    fn run_with(&mut self, transaction: Transaction, quotas: &[u32]) -> Result<Answer, &'static str> {
        assert_within_limits(&transaction, self.level.unwrap_or(Level::NEWEST));
        self.transactions += 1;
        self.steps += transaction.steps.len();
        let mut parts = transaction.clone().split(self.slot_map());
        assert!(parts.iter().all(|(_, part)| part.check().is_ok()), "malformed: {transaction:?}");
        if parts.iter().any(|(shard, _)| self.down.contains(shard)) {
            return Err("a shard is unreachable");
        }
        if let Some(walk) = parts[0].1.walk() {
            if walk.visible.is_some() && self.closed_shards > walk.closed_shards {
                return Err("this node is catching up");
            }
            let end =
                self.slots_per_page.map_or(walk.end, |slots| skein_data::cursor_at(walk.slot() + slots));
            let walked = self.records.walk(walk, end.min(walk.end), self.window.time());
            return Ok(Answer::Committed(vec![(0, Output::Walked(Box::new(walked)))]));
        }
        for ((_, part), &output_quota_bytes) in parts.iter_mut().zip(quotas) {
            part.output_quota_bytes = Some(output_quota_bytes);
        }
        let timestamp = Timestamp { counter: self.transactions, shard: 0 };
        let verdicts: Vec<_> =
            parts.iter().map(|(_, part)| certify(part, self.window, &self.records)).collect();
        let writes = parts
            .iter()
            .flat_map(|(_, part)| apply(part, self.window, timestamp, &verdicts, &self.records).writes);
        let (flushes, rest): (Vec<_>, _) = writes.partition(|(key, _)| *key == Key::all());
        self.records.write([flushes, rest].concat());
        match Answer::of(&verdicts) {
            Answer::Postponed(retry_reason) => match *retry_reason {
                RetryReason::Due(due) => self.run(Due::expire(due)).and_then(|_| self.run(transaction)),
                RetryReason::Guesses(_) => panic!("no request has steps that guess"),
                RetryReason::Moved => panic!("no slot moves"),
                RetryReason::OutputQuotas(quotas) => self.run_with(transaction, &quotas),
            },
            answer => Ok(answer),
        }
    }

    pub fn answer(&mut self, session: &mut Session, id: RequestId, request: Request) {
        match request {
            Request::Run(Attempt { transaction, .. }) => session.complete(id, self.run(transaction)),
            Request::RunSlow(mut script) => {
                script.run(self);
                session.slow_script_ran(id, *script);
            }
            Request::Listen(_) | Request::Count(_) => session.on_listening(id),
            Request::Wait { .. } => session.abandon_wait(id),
            Request::Survey(survey) => {
                let own = ClientRow { session: session.row(), ..ClientRow::default() };
                let is_found = matches!(survey, Survey::Clients(filter) if filter.passes(&own));
                session.surveyed(id, Vec::from_iter(is_found.then_some(own)), self);
            }
            Request::FindLeaders => session.leaders_found(id, self),
        }
    }

    /// Answers requests until the session has no more.
    pub fn serve(&mut self, session: &mut Session) {
        while let Some((id, request)) = session.poll_request(self) {
            self.answer(session, id, request);
        }
    }
}

fn assert_within_limits(Transaction { steps, token }: &Transaction, level: Level) {
    assert!(token.is_some() || !steps.is_empty(), "an empty transaction left the session");
    let is_of_procedure = |position: u32| position.trailing_ones() >= 14 + 2 * (position >> 31);
    // A run that has reached the limit still says so, and whether it has read the time.
    let counted = steps
        .iter()
        .filter(|it| !matches!(it.op, skein_data::Op::Fail(_) | skein_data::Op::ReadTime))
        .filter(|it| !(is_of_procedure(it.position) && matches!(it.op, skein_data::Op::Expect(_))));
    assert!(steps.iter().all(|step| step.key.name.len() <= MAX_KEY_BYTES));
    let has_procedure = steps.iter().any(|step| is_of_procedure(step.position));
    let is_of_run = steps.iter().any(|step| !step.op.uses_key());
    if level >= Level::FIXES && is_of_run && !has_procedure {
        let keys =
            Vec::from_iter(steps.iter().filter(|step| step.op.uses_key()).map(|step| step.key.name.len()));
        let bytes =
            keys.iter().sum::<usize>() + steps.iter().map(|step| step.op.payload_bytes()).sum::<usize>();
        return assert!(keys.len() <= MAX_SCRIPT_OPERATIONS && bytes <= MAX_TRANSACTION_BYTES);
    }
    let bytes: usize = steps.iter().map(|step| step.key.name.len() + step.op.payload_bytes()).sum();
    assert!(bytes <= MAX_TRANSACTION_BYTES);
    if !is_of_run {
        let keys = steps.chunk_by(|step, next| step.key == next.key).count();
        return assert!(keys <= MAX_STEPS && steps.len() <= MAX_STEPS_WITH_REPEATS);
    }
    // A script's steps are bound by their cost instead.
    let cost_bytes =
        (steps.len() - steps.len().min(2)) as u64 * skein_data::limits::RECORD_COST_BYTES + bytes as u64;
    let is_affordable = !has_procedure && cost_bytes <= skein_data::script::Recorder::MAX_COST_BYTES;
    assert!(is_affordable || (steps.len() <= 2 * MAX_STEPS && counted.count() <= MAX_STEPS));
}

impl ScriptHost for Memory {
    fn slot_map(&self) -> &SlotMap {
        static SLOTS: std::sync::LazyLock<SlotMap> = std::sync::LazyLock::new(|| SlotMap::even(3));
        self.moved.as_ref().unwrap_or(&SLOTS)
    }

    fn stored(&self, key: &Key) -> Option<Option<Record>> {
        Some(self.guesses.as_ref()?.get(key).cloned())
    }

    fn subscribers(&self) -> Option<&Subscribers> {
        Some(&self.subscribers)
    }

    fn monotonic_us(&self) -> u64 {
        self.window.now_ms * 1_000
    }

    fn unix_us(&self) -> u64 {
        (self.window.now_ms - self.wall_lag_ms) * 1_000
    }

    fn round_trip_us(&self) -> u64 {
        self.round_trip_us
    }

    fn cpu_us(&self) -> u64 {
        self.cpu_us.replace(self.cpu_us.get() + self.cpu_tick_us)
    }
}

impl NodeInfo for Memory {
    fn id(&self) -> &str {
        "s1a"
    }

    fn role(&self) -> &str {
        "follower"
    }

    fn ballot(&self) -> u64 {
        7
    }

    fn level(&self) -> skein_data::Level {
        self.level.unwrap_or(skein_data::Level::NEWEST)
    }

    fn left_first_level_ms(&self) -> Option<u64> {
        self.left_first_level_ms
    }

    fn knows_level(&self) -> bool {
        !self.doubts_level
    }

    fn http_address(&self) -> String {
        "127.0.0.1:8010".into()
    }

    /// There is a user for each role, named after it.
    fn authenticate(&self, user: &[u8], password: &[u8]) -> Option<Permissions> {
        self.permissions_of(user).filter(|_| password == self.password.unwrap_or(b"secret"))
    }

    /// A name may go on with `/keys/read keys/channels/databases`, each with one pattern or number.
    fn permissions_of(&self, user: &[u8]) -> Option<Permissions> {
        let words = Vec::from_iter(str::from_utf8(user).ok()?.split('/'));
        let role =
            Rights::ALL.into_iter().find(|&role| role.name() == words[0] && self.removed != Some(role))?;
        let acl = (words.len() == 5).then(|| {
            let [keys, read_keys, channels] = [1, 2, 3].map(|at| vec![words[at].into()].into());
            let databases = Database::new(words[4].parse::<u8>().expect("a number")).into_iter().collect();
            Arc::new(Acl { keys, read_keys, channels, databases })
        });
        Some(Permissions { role, acl })
    }

    fn audit(&self, line: skein_commands::Audited) {
        self.audited.borrow_mut().push((line.deed, line.request.into()));
    }

    fn figures(&self) -> skein_commands::Figures {
        let count = skein_commands::KeyCount { keys: self.counted_keys, ..Default::default() };
        skein_commands::Figures { keys: vec![(0, Database::ZERO, count)], ..Default::default() }
    }

    fn draw_secret(&self) -> u64 {
        self.secrets.update(|drawn| drawn + u64::from(!self.has_one_secret));
        self.secrets.get().wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }

    fn user_loads(&self) -> Option<&UserLoads> {
        Some(&self.user_loads)
    }

    fn scripts(&self) -> &ScriptCache {
        &self.scripts
    }

    fn wide_pipelines(&self) -> Option<&Arc<()>> {
        Some(&self.wide_pipelines)
    }

    fn members(&self, shard: ShardId) -> Vec<Member> {
        let member = |(letter, offset)| Member {
            id: format!("s{shard}{letter}"),
            host: "127.0.0.1".into(),
            port: 7000 + 10 * shard + offset,
            cluster_port: (shard == 2).then_some(7100 + offset),
        };
        [('b', 1), ('a', 0)].map(member).into()
    }
}

/// Checks that `input`, arriving `chunk_bytes` at a time, gets the replies and has the effect that it has
/// when it trickles in, so that every command runs alone.
pub fn assert_arrival_does_not_matter(input: &[u8], chunk_bytes: usize, down: Option<ShardId>) {
    let [trickled, chunked] = [1, chunk_bytes].map(|chunk_bytes| converse(input, chunk_bytes, down));
    // `ASYNC` units may overtake, and a connection that is dropped loses whatever had not run.
    let tagged = trickled.0.windows(5).any(|bytes| bytes == b"*2\r\n:" || bytes == b">2\r\n:");
    if !tagged && !trickled.0.is_empty() {
        assert_eq!(trickled.0.escape_ascii().to_string(), chunked.0.escape_ascii().to_string());
        assert_eq!(trickled.1, chunked.1);
    }
}

fn converse(input: &[u8], chunk_bytes: usize, down: Option<ShardId>) -> (Vec<u8>, Vec<(Key, Value)>) {
    // A unit that runs again draws again, and the seed of a table is part of its record.
    let mut memory = Memory { down: down.into_iter().collect(), has_one_secret: true, ..Memory::default() };
    let mut session = Session::new(1);
    for chunk in input.chunks(chunk_bytes) {
        session.receive(chunk);
        memory.serve(&mut session);
    }
    session.end_input();
    memory.serve(&mut session);
    assert!(session.is_closing(), "the session hangs");
    // Nobody reads the deletion record of a key that exists again, and one transaction that does both writes none.
    let unread: Vec<_> =
        memory.records.keys().filter(|key| key.space == Space::Data).map(Key::deletion).collect();
    memory.records.retain(|key, _| !unread.contains(key));
    (session.output().into(), memory.records.into_iter().map(|(key, record)| (key, record.value)).collect())
}
