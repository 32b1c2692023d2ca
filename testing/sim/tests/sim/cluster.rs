//! A cluster without random faults for directed tests, and a short notation for its transactions.

use std::error::Error;

use skein_data::{
    Answer, Condition, Deadline, ExpiryOp, Key, Level, Op, Output, SlotMap, Step, Token, Transaction,
};
use skein_protocol::{NodeId, Settings, Ticket};
use skein_sim::world::{Conditions, TraceLine, World};

pub type TestResult<T = ()> = Result<T, Box<dyn Error>>;

/// One message delay, δ.
pub const DELAY_US: u64 = 1_000;

/// The cluster has settled down by then. Times in the tests count from here.
pub const START_US: u64 = 100 * DELAY_US;

pub struct TestCluster {
    pub world: World,
    slots: SlotMap,
    /// The trace since [`START_US`].
    pub lines: Vec<TraceLine>,
    /// The level that its scripts find active.
    pub level: Level,
    /// The token of its next script.
    pub script_token: Option<Token>,
}

/// The usual settings, but that a leader never waits to fill a block.
pub fn settings(shards: u16) -> Settings {
    let mut settings = Settings::new(SlotMap::even(shards), 3);
    settings.timing.pace_us = 0;
    settings.run_scripts = Some(skein_commands::script::rerun);
    settings
}

/// The same, but that every read of several shards goes through the log, as one of hot keys does.
pub fn logging_reads(shards: u16) -> Settings {
    let mut settings = settings(shards);
    settings.limits.optimistic_attempts = 0;
    settings
}

/// Returns an error that shows `found`, unless `is_right`.
pub fn ensure(is_right: bool, found: impl std::fmt::Debug) -> TestResult {
    if is_right { Ok(()) } else { Err(format!("found {found:?}").into()) }
}

/// Reads a name such as `s1b`. The shard's spare machine is `s1z`.
pub fn node(name: &str) -> TestResult<NodeId> {
    match name.as_bytes() {
        [b's', shard @ b'0'..=b'9', replica @ (b'a'..=b'e' | b'z')] => {
            Ok(NodeId { shard: (shard - b'0').into(), replica: replica - b'a' })
        }
        _ => Err(format!("{name} is no node").into()),
    }
}

impl TestCluster {
    pub fn new(settings: Settings) -> TestResult<Self> {
        Self::with_delay(settings, DELAY_US)
    }

    pub fn with_delay(settings: Settings, delay_us: u64) -> TestResult<Self> {
        Self::under(settings, Conditions::exact(delay_us))
    }

    pub fn under(settings: Settings, conditions: Conditions) -> TestResult<Self> {
        Self::start(settings.slots.clone(), World::new(settings, conditions, 0, 0))
    }

    /// A cluster whose nodes have the real log and store. `seed` decides the order in which their threads run.
    pub fn with_storage(settings: Settings, seed: u64) -> TestResult<Self> {
        Self::with_storage_under(settings, Conditions::exact(DELAY_US), seed)
    }

    pub fn with_storage_under(settings: Settings, conditions: Conditions, seed: u64) -> TestResult<Self> {
        Self::start(settings.slots.clone(), World::with_storage(settings, conditions, 0, seed))
    }

    fn start(slots: SlotMap, mut world: World) -> TestResult<Self> {
        world.run_until(START_US)?;
        world.introduce_leaders();
        world.run_until(START_US)?;
        world.take_trace();
        Ok(Self { world, slots, lines: Vec::new(), level: Level::NEWEST, script_token: None })
    }

    pub fn run(&mut self, for_us: u64) -> TestResult {
        self.world.run_until(self.world.now_us() + for_us)?;
        self.lines.extend(self.world.take_trace());
        Ok(())
    }

    /// Runs until `name` has done or heard something that contains `text`.
    pub fn run_until(&mut self, name: &str, text: &str) -> TestResult {
        let (node, seen) = (node(name)?, self.lines.len());
        for _ in 0..3_000 {
            self.run(DELAY_US)?;
            if self.lines[seen..].iter().any(|line| line.node == node && line.text.contains(text)) {
                return Ok(());
            }
        }
        Err(format!("{name} never gets to `{text}`").into())
    }

    /// Submits steps such as `require n0 >= 2, add n0 -2, set x1 a`. A key's last digit is its shard.
    pub fn ask(&mut self, delegate: &str, text: &str) -> TestResult<Ticket> {
        self.ask_under(None, delegate, text)
    }

    /// The same under a token, and perhaps without steps.
    pub fn ask_under(&mut self, token: Option<Token>, delegate: &str, text: &str) -> TestResult<Ticket> {
        let transaction = self.transaction(token, text)?;
        Ok(self.world.submit(node(delegate)?, transaction).ok_or("the delegate is down")?)
    }

    pub fn transaction(&self, token: Option<Token>, text: &str) -> TestResult<Transaction> {
        let steps = text.split_terminator(", ").zip(0..).map(|(step, position)| self.step(step, position));
        Ok(Transaction { steps: steps.collect::<TestResult<_>>()?, token })
    }

    fn step(&self, text: &str, position: u32) -> TestResult<Step> {
        let (name, op) = match text.split(' ').collect::<Vec<_>>()[..] {
            ["get", name] => (name, Op::Get),
            ["set", name, value] => (name, Op::Set(value.to_owned().into())),
            ["set", name, value, how @ ("for" | "until"), ms] => {
                let deadline = Some(if how == "for" { Deadline::In } else { Deadline::At }(ms.parse()?));
                (name, ExpiryOp::Set { value: value.into(), condition: None, deadline }.into())
            }
            ["set", name, value, "ending", ms] => {
                let deadline = Some(Deadline::Until(ms.parse()?));
                (name, ExpiryOp::Set { value: value.into(), condition: None, deadline }.into())
            }
            ["pttl", name] => (name, ExpiryOp::Pttl.into()),
            ["ttl", name] => (name, ExpiryOp::Ttl.into()),
            ["pexpiretime", name] => (name, ExpiryOp::ExpireTime.into()),
            ["watch", name] => (name, Op::Version),
            ["delete", name] => (name, Op::Delete),
            ["flush"] => return Ok(Step { position, key: Key::all(), op: Op::Flush }),
            ["append", name, value] => (name, Op::Append(value.to_owned().into())),
            ["add", name, n] => (name, Op::Add(n.parse()?)),
            ["require", name, ">=", n] => (name, Op::Require(Condition::AtLeast(n.parse()?))),
            ["require", name, "=", value] => (name, Op::Require(Condition::Equals(value.to_owned().into()))),
            _ => return Err(format!("`{text}` is no step").into()),
        };
        Ok(Step { position, key: self.key(name)?, op })
    }

    /// Submits a script with these keys.
    pub fn eval(&mut self, delegate: &str, source: &str, names: &[String]) -> TestResult<Ticket> {
        self.eval_before(delegate, source, names, "")
    }

    /// The same in a block, before the steps in `text`.
    pub fn eval_before(
        &mut self,
        delegate: &str,
        source: &str,
        names: &[String],
        text: &str,
    ) -> TestResult<Ticket> {
        let keys: Vec<_> = names.iter().map(|name| self.key(name)).collect::<TestResult<_>>()?;
        let mut step =
            Step { position: 0, key: Key::data(""), op: skein_sim::eval(source, &keys, &[], false) };
        if let Op::Eval(eval) = &mut step.op {
            eval.level = self.level;
        }
        let token = self.script_token.take();
        let mut transaction = self.transaction(token, text)?;
        transaction.steps.iter_mut().for_each(|step| step.position += 1);
        transaction.steps.insert(0, step);
        Ok(self.world.submit(node(delegate)?, transaction).ok_or("the delegate is down")?)
    }

    pub fn key(&self, name: &str) -> TestResult<Key> {
        let shard: u16 = name[name.len() - 1..].parse()?;
        let mut names = ('a'..='z').chain('à'..='\u{7ff}').map(|tag| format!("{name}{{{tag}}}"));
        let name = names.find(|name| self.slots.shard_of(name.as_bytes()) == shard).ok_or("no such shard")?;
        Ok(Key::data(name))
    }

    pub fn outputs(&self, ticket: Ticket) -> Option<Vec<Output>> {
        let Ok(Answer::Committed(outputs)) = self.world.reply(ticket)? else { return None };
        Some(outputs.iter().map(|(_, output)| output.clone()).collect())
    }

    /// The first output, which is a number or a script's reply with one.
    pub fn number(&self, ticket: Ticket) -> Option<i64> {
        match self.outputs(ticket)?.first()? {
            Output::Integer(number) => Some(*number),
            Output::String(reply) => str::from_utf8(reply).ok()?.strip_prefix(':')?.trim().parse().ok(),
            _ => None,
        }
    }

    pub fn wait_for(&mut self, ticket: Ticket) -> TestResult<Vec<Output>> {
        for _ in 0..3_000 {
            if self.world.reply(ticket).is_some() {
                break;
            }
            self.run(DELAY_US)?;
        }
        Ok(self.outputs(ticket).ok_or_else(|| format!("#{ticket} has got {:?}", self.world.reply(ticket)))?)
    }

    pub fn call(&mut self, delegate: &str, text: &str) -> TestResult<Vec<Output>> {
        let ticket = self.ask(delegate, text)?;
        self.wait_for(ticket)
    }

    /// What is left of a key's lifetime, read alone.
    pub fn left_ms(&mut self, delegate: &str, key: &str) -> TestResult<i64> {
        let read = self.ask(delegate, &format!("pttl {key}"))?;
        self.wait_for(read)?;
        Ok(self.number(read).ok_or("no lifetime")?)
    }

    /// The first line that begins with `text`, at `node` if one is given.
    fn find(&self, node: Option<NodeId>, text: &str) -> TestResult<&TraceLine> {
        let is_it =
            |line: &&TraceLine| node.is_none_or(|node| node == line.node) && line.text.starts_with(text);
        Ok(self.lines.iter().find(is_it).ok_or_else(|| format!("nobody {text}"))?)
    }

    /// How long after its asking a request was answered, which must have been with a commit.
    pub fn committed_after_us(&self, ticket: Ticket) -> TestResult<u64> {
        match self.world.reply(ticket) {
            Some(Ok(Answer::Committed(_))) => {}
            other => return Err(format!("#{ticket} has got {other:?}").into()),
        }
        Ok(self.find(None, &format!("answers #{ticket}:"))?.at_us - self.asked_us(ticket)?)
    }

    /// How long after its asking `leader` delivered a request's first attempt.
    pub fn delivered_after_us(&self, ticket: Ticket, leader: &str) -> TestResult<u64> {
        let multicast = format!("multicasts #{ticket} as ");
        let id = &self.find(None, &multicast)?.text[multicast.len()..];
        Ok(self.find(Some(node(leader)?), &format!("delivers {id} "))?.at_us - self.asked_us(ticket)?)
    }

    fn asked_us(&self, ticket: Ticket) -> TestResult<u64> {
        Ok(self.find(None, &format!("is asked #{ticket}:"))?.at_us)
    }
}
