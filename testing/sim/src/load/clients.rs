//! Open-loop clients. Requests arrive at random, however the cluster fares. After a refusal, a broken connection or a
//! timeout, a client sends the same token to another node.
//!
//! Only the members of a [crowd](super::scenario::LoadFault::Crowd) are closed-loop.

use std::collections::BTreeMap;

use skein_data::{Answer, Condition, Key, Op, Output, ShardId, SlotMap, Token, TokenUse, Transaction};
use skein_protocol::{NodeId, Ticket};

use super::scenario::{Hot, SECOND, Scenario, Skew, Workload};
use crate::check::CheckResult;
use crate::event_queue::EventQueue;
use crate::nemesis::{eval, transaction};
use crate::rng::Rng;
use crate::world::World;

const READ_AND_OVERWRITE: &str = "local balances = {}
    for i = 1, #KEYS do balances[i] = redis.call('GET', KEYS[i]) or 0 end
    for i = 1, #KEYS do redis.call('SET', KEYS[i], balances[i] + ARGV[i]) end";

pub(super) struct Clients {
    workload: Workload,
    nodes: Vec<NodeId>,
    /// Each account stores its balance minus the opening balance, so that none needs to be created.
    accounts: Vec<Key>,
    /// One on shard 0, and one on shard 1.
    hot_keys: [Key; 2],
    hot_traffic: Option<HotTraffic>,
    /// The cumulative weights of the accounts.
    weights: Vec<u64>,
    rng: Rng,
    event_queue: EventQueue<Timer>,
    /// Requests a second.
    pub rate: u64,
    /// In the order of their arrival.
    pub requests: Vec<Request>,
    pub tries: BTreeMap<Ticket, Try>,
    /// The requests that are neither answered nor given up.
    pub backlog: usize,
    max_backlog: usize,
    pub answers: u64,
    pub refusals: u64,
}

#[derive(Clone, Copy)]
enum HotTraffic {
    /// Open loop, at this rate.
    Open(Hot, u64),
    Closed(Hot),
}

/// One copy of a request.
pub(super) struct Try {
    pub request: usize,
    node: NodeId,
    pub writes: bool,
    pub sent_us: u64,
    /// When its node replied, even if the client had stopped waiting.
    pub replied_us: Option<u64>,
}

pub(super) struct Request {
    pub arrived_us: u64,
    /// `None` forever if it was shed or given up.
    pub answered_us: Option<u64>,
    /// The account `n` is on shard `n % shards`.
    pub accounts: Vec<usize>,
    pub is_hot: bool,
    /// The clients had too many others to work on, and never sent it.
    pub is_shed: bool,
    pub first_node: NodeId,
    /// What is sent, until it is answered.
    transaction: Transaction,
    /// Whether `transaction` is the read that begins an optimistic transfer.
    writes_next: bool,
    /// When its token was first sent.
    token_sent_us: Option<u64>,
    node: NodeId,
    /// The try whose answer the client waits for.
    awaited: Option<Ticket>,
}

enum Timer {
    Arrival,
    HotArrival,
    Timeout(Ticket),
    Resend(usize),
}

impl Request {
    fn new(transaction: Transaction, node: NodeId, arrived_us: u64) -> Self {
        Self {
            arrived_us,
            answered_us: None,
            accounts: Vec::new(),
            is_hot: false,
            is_shed: false,
            first_node: node,
            transaction,
            writes_next: false,
            token_sent_us: None,
            node,
            awaited: None,
        }
    }

    /// `u64::MAX` if it was never answered.
    pub fn wait_us(&self) -> u64 {
        self.answered_us.map_or(u64::MAX, |at_us| at_us - self.arrived_us)
    }
}

impl Clients {
    pub fn new(scenario: &Scenario, rate: u64, world: &World, seed: u64) -> Self {
        let (workload, slots) = (scenario.workload.clone(), world.settings.slots.clone());
        let account = |number: usize| key_on(scenario.shard_of(number), &number.to_string(), &slots);
        let weight = |rank: u64| match workload.skew {
            Skew::Even => 1,
            Skew::SquareRoot => (1_000_000_000_000 / rank).isqrt(),
            Skew::Zipf => 1_000_000 / rank,
        };
        let mut total = 0;
        let weights = (1..=workload.accounts as u64).map(weight).map(|weight| {
            total += weight;
            total
        });
        let mut event_queue = EventQueue::new();
        event_queue.add(world.now_us(), Timer::Arrival);
        Self {
            nodes: world.nodes().collect(),
            accounts: (0..workload.accounts).map(account).collect(),
            hot_keys: [0, 1].map(|shard| key_on(shard, "hot", &slots)),
            hot_traffic: None,
            weights: weights.collect(),
            workload,
            rng: Rng::new(seed),
            event_queue,
            rate,
            requests: Vec::new(),
            tries: BTreeMap::new(),
            backlog: 0,
            max_backlog: scenario.client_backlog(),
            answers: 0,
            refusals: 0,
        }
    }

    /// Runs the cluster and its clients up to `until_us`.
    pub fn run_until(&mut self, until_us: u64, world: &mut World) -> CheckResult {
        loop {
            let next_us = self.event_queue.next_us().unwrap_or(until_us).min(until_us);
            if world.step(next_us)? {
                for at in 0..world.answered.len() {
                    self.on_reply(world.answered[at], world);
                }
                continue;
            }
            match self.event_queue.pop_due(next_us) {
                Some((_, Timer::Arrival)) => self.arrive(world),
                Some((_, Timer::HotArrival)) => self.arrive_hot(world),
                Some((_, Timer::Timeout(ticket))) => {
                    self.close(ticket).into_iter().for_each(|number| self.resend(number, world))
                }
                Some((_, Timer::Resend(number))) => self.resend(number, world),
                None => return Ok(()),
            }
        }
    }

    /// The node's connections break.
    pub fn on_crash(&mut self, node: NodeId, now_us: u64) {
        for number in 0..self.requests.len() {
            let request = &mut self.requests[number];
            if request.node == node && request.awaited.take().is_some() {
                self.back_off(number, now_us);
            }
        }
    }

    pub fn start_hot_traffic(&mut self, hot: Hot, rate: u64, now_us: u64) {
        self.hot_traffic = Some(HotTraffic::Open(hot, rate));
        self.event_queue.add(now_us, Timer::HotArrival);
    }

    pub fn start_crowd(&mut self, hot: Hot, clients: usize, world: &mut World) {
        self.hot_traffic = Some(HotTraffic::Closed(hot));
        for _ in 0..clients {
            let node = self.first_node(0);
            self.ask_hot(hot, node, world);
        }
    }

    pub fn stop_hot_traffic(&mut self) {
        self.hot_traffic = None;
    }

    fn plan_arrival(&mut self, timer: Timer, rate: u64, now_us: u64) {
        // A geometric distribution stands in for the exponential one, because it needs no floating point.
        let tenths =
            1 + std::iter::repeat_with(|| self.rng.percent(90)).take_while(|&more| more).count() as u64;
        self.event_queue.add(now_us + (tenths * SECOND / 10 + rate / 2) / rate, timer);
    }

    fn first_node(&mut self, shard: ShardId) -> NodeId {
        if self.workload.to_leader { NodeId { shard, replica: 0 } } else { self.rng.pick(&self.nodes) }
    }

    fn arrive_hot(&mut self, world: &mut World) {
        let Some(HotTraffic::Open(hot, rate)) = self.hot_traffic else { return };
        self.plan_arrival(Timer::HotArrival, rate, world.now_us());
        let node = self.first_node(0);
        self.ask_hot(hot, node, world);
    }

    fn ask_hot(&mut self, hot: Hot, node: NodeId, world: &mut World) {
        let (number, [first, second]) = (self.requests.len(), self.hot_keys.clone());
        let steps = match hot {
            Hot::Pair => [first, second].map(|key| (key, Op::Set(number.to_string().into()))),
            Hot::Counter => {
                let shards = self.nodes.last().expect("a cluster has nodes").shard;
                let shard = 1 + self.rng.index(shards.into()) as ShardId;
                let wallet = key_on(shard, &format!("wallet{number}"), &world.settings.slots);
                [(first, Op::Increment(1)), (wallet, Op::Add(-1))]
            }
        };
        let request = Request::new(once(number, steps.into()), node, world.now_us());
        self.begin(Request { is_hot: true, ..request }, world);
    }

    fn arrive(&mut self, world: &mut World) {
        if self.rate == 0 {
            return;
        }
        self.plan_arrival(Timer::Arrival, self.rate, world.now_us());
        let (number, accounts) = (self.requests.len(), self.draw_accounts());
        let reads = self.rng.percent(self.workload.reads_percent);
        let writes_next = !reads && self.rng.percent(self.workload.optimistic_percent);
        let shard = world.settings.slots.shard_of(&self.accounts[accounts[0]]);
        let node = self.first_node(shard);
        let transaction =
            if reads || writes_next { self.read(&accounts) } else { self.transfer(number, &accounts) };
        self.begin(
            Request { accounts, writes_next, ..Request::new(transaction, node, world.now_us()) },
            world,
        );
    }

    fn begin(&mut self, request: Request, world: &mut World) {
        // Hot requests leave room for the others, as if they had their own pool of connections.
        let has_room =
            self.backlog < if request.is_hot { self.max_backlog * 3 / 4 } else { self.max_backlog };
        self.requests.push(Request { is_shed: !has_room, ..request });
        if has_room {
            self.backlog += 1;
            self.send(self.requests.len() - 1, world);
        }
    }

    fn draw_accounts(&mut self) -> Vec<usize> {
        let mut accounts = Vec::new();
        while accounts.len() < self.workload.width {
            let point = self.rng.up_to(self.weights[self.weights.len() - 1] - 1);
            let account = self.weights.partition_point(|&weight| weight <= point);
            accounts.extend((!accounts.contains(&account)).then_some(account));
        }
        accounts
    }

    fn read(&self, accounts: &[usize]) -> Transaction {
        let keys = accounts.iter().map(|&account| &self.accounts[account]);
        transaction(keys.flat_map(|key| [Op::Get, Op::Version].map(|op| (key.clone(), op))))
    }

    /// What a transfer adds to each of its accounts. The first half pay.
    fn draw_changes(&mut self) -> Vec<i64> {
        let (width, amount) = (self.workload.width, 1 + self.rng.up_to(9) as i64);
        let mut changes: Vec<_> =
            (0..width).map(|at| if at < width / 2 { -amount } else { amount }).collect();
        changes[0] -= changes.iter().sum::<i64>();
        changes
    }

    fn transfer(&mut self, number: usize, accounts: &[usize]) -> Transaction {
        if self.workload.uses_scripts {
            let keys: Vec<_> = accounts.iter().map(|&account| self.accounts[account].clone()).collect();
            let changes: Vec<_> = self.draw_changes().iter().map(i64::to_string).collect();
            let mut op = eval(READ_AND_OVERWRITE, &keys, &changes, true);
            if let Op::Eval(eval) = &mut op {
                eval.level = self.workload.level;
            }
            return once(number, vec![(keys[0].clone(), op)]);
        }
        let mut steps = Vec::new();
        for (&account, change) in accounts.iter().zip(self.draw_changes()) {
            let covered = Op::Require(Condition::AtLeast(-change - self.workload.balance));
            let ops = (change < 0).then_some(covered).into_iter().chain([Op::Add(change)]);
            steps.extend(ops.map(|op| (self.accounts[account].clone(), op)));
        }
        once(number, steps)
    }

    /// The second half of an optimistic transfer, unless the read has shown that a payer is short.
    fn overwrite(&mut self, number: usize, read: &[(u32, Output)]) -> Option<Transaction> {
        let (mut steps, changes) = (Vec::new(), self.draw_changes());
        for ((&account, outputs), change) in
            self.requests[number].accounts.iter().zip(read.chunks(2)).zip(changes)
        {
            let (value, version) = match outputs {
                [(_, Output::String(text)), (_, Output::Version(version))] => {
                    (String::from_utf8_lossy(text).parse().expect("an account holds a number"), *version)
                }
                [_, (_, Output::Version(version))] => (0, *version),
                _ => unreachable!("a read outputs a value and a version for each account"),
            };
            if self.workload.balance + value + change < 0 {
                return None;
            }
            let ops =
                [Op::Guard(Condition::Unchanged(version)), Op::Set((value + change).to_string().into())];
            steps.extend(ops.map(|op| (self.accounts[account].clone(), op)));
        }
        Some(once(number, steps))
    }

    fn send(&mut self, number: usize, world: &mut World) {
        let request = &mut self.requests[number];
        request.awaited = world.submit(request.node, request.transaction.clone());
        let Some(ticket) = request.awaited else { return self.back_off(number, world.now_us()) };
        let writes = request.transaction.writes();
        world.checkers.history.calls[ticket as usize].first_sent_us =
            writes.then(|| *request.token_sent_us.get_or_insert(world.now_us()));
        self.tries.insert(
            ticket,
            Try { request: number, node: request.node, writes, sent_us: world.now_us(), replied_us: None },
        );
        if !(request.is_hot && matches!(self.hot_traffic, Some(HotTraffic::Closed(_)))) {
            self.event_queue.add(world.now_us() + self.workload.timeout_us, Timer::Timeout(ticket));
        }
    }

    /// Stops waiting for a try. Returns its request, if the client was still waiting.
    fn close(&mut self, ticket: Ticket) -> Option<usize> {
        let number = self.tries[&ticket].request;
        self.requests[number].awaited.take_if(|awaited| *awaited == ticket).map(|_| number)
    }

    fn on_reply(&mut self, ticket: Ticket, world: &mut World) {
        self.tries.get_mut(&ticket).expect("only a try is answered").replied_us = Some(world.now_us());
        let Some(number) = self.close(ticket) else {
            return world.note_timeout(self.tries[&ticket].node);
        };
        let next = match (world.reply(ticket), self.requests[number].writes_next) {
            (Some(Ok(Answer::Committed(read))), true) => self.overwrite(number, read),
            (Some(Ok(_)), _) => None,
            _ => {
                self.refusals += 1;
                return self.back_off(number, world.now_us());
            }
        };
        let request = &mut self.requests[number];
        if let Some(write) = next {
            (request.transaction, request.writes_next) = (write, false);
            return self.send(number, world);
        }
        (request.answered_us, request.transaction) = (Some(world.now_us()), Transaction::default());
        (self.backlog, self.answers) = (self.backlog - 1, self.answers + 1);
        self.ask_again_in_crowd(number, world);
    }

    /// If the request that has just ended was one of a crowd's, its client sends the next.
    fn ask_again_in_crowd(&mut self, ended: usize, world: &mut World) {
        let Request { is_hot, first_node, .. } = self.requests[ended];
        if let (true, Some(HotTraffic::Closed(hot))) = (is_hot, self.hot_traffic) {
            self.ask_hot(hot, first_node, world);
        }
    }

    fn back_off(&mut self, number: usize, now_us: u64) {
        let backoff_us = self.workload.backoff_us;
        self.event_queue.add(now_us + backoff_us + self.rng.up_to(4 * backoff_us), Timer::Resend(number));
    }

    fn resend(&mut self, number: usize, world: &mut World) {
        let request = &mut self.requests[number];
        if self.workload.give_up_us.is_some_and(|after_us| world.now_us() - request.arrived_us >= after_us) {
            self.backlog -= 1;
            return self.ask_again_in_crowd(number, world);
        }
        let last = request.node;
        while request.node == last {
            request.node = self.rng.pick(&self.nodes);
        }
        self.send(number, world);
    }
}

pub(crate) fn key_on(shard: ShardId, name: &str, slots: &SlotMap) -> Key {
    let mut names = (0..).map(|salt| format!("{{{name}.{salt}}}"));
    Key::data(names.find(|name| slots.shard_of(name.as_bytes()) == shard).expect("names never end"))
}

/// A transaction with a token, which lives with its first key.
pub(crate) fn once(number: usize, steps: Vec<(Key, Op)>) -> Transaction {
    let key = Key::token(format!("{}{number}", String::from_utf8_lossy(&steps[0].0.name)));
    let token = Token { key, sent_ms: None, purpose: TokenUse::Once { fingerprint: 0 } };
    Transaction { token: Some(token), ..transaction(steps) }
}
