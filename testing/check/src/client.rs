//! Clients that talk to arbitrary nodes, and write everything down.
//!
//! They are deliberately naive. They never look for a leader or avoid a failed node, and some time out within
//! milliseconds, so that resends race with the attempts that they replace.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, PoisonError, RwLock};
use std::thread::sleep;
use std::time::Duration;

use fastrand::Rng;
use skein_cluster::resp::{Connection, Reply};
use skein_cluster::{Config, NodeConfig, NodeId};

use crate::history::{Answer, Clock, Ending, Exchange, Operation};
use crate::workload::{Intent, Workload, unix_ms};

/// Outlasts any pause, so that what a node says on waking is heard.
const LONG_TIMEOUT: Duration = Duration::from_secs(4);
const RETRY_PAUSE: Duration = Duration::from_millis(10);
const SLOW_READ_MS: u64 = 40;
/// Leaves a fault time to end, and other clients time to write a watched key.
const SLOW_RESEND_MS: u64 = 400;

/// What the clients of one cluster share.
pub struct ClientContext {
    pub config: RwLock<Config>,
    pub workload: Workload,
    pub clock: Arc<Clock>,
    pub commits: AtomicU64,
    /// No client gives up before [`LONG_TIMEOUT`].
    pub is_patient: bool,
    /// Begin nothing new.
    pub winding_down: AtomicBool,
    /// Stop, even with an outcome unknown.
    pub over: AtomicBool,
}

impl ClientContext {
    fn config(&self) -> impl std::ops::Deref<Target = Config> {
        self.config.read().unwrap_or_else(PoisonError::into_inner)
    }

    fn holder(&self, place: NodeId) -> NodeConfig {
        self.config().node(place).clone()
    }
}

pub struct Client<'a> {
    context: &'a ClientContext,
    number: usize,
    rng: Rng,
    /// The one node that it talks to, if it does not run_on_any_node.
    post: Option<(NodeId, NodeConfig)>,
    connection: Option<(NodeConfig, Connection)>,
    operations: Vec<Operation>,
}

impl<'a> Client<'a> {
    pub fn new(context: &'a ClientContext, number: usize, rng: Rng) -> Self {
        Self { context, number, rng, post: None, connection: None, operations: Vec::new() }
    }

    /// Runs the whole workload, moving from node to node.
    pub fn run_on_any_node(mut self) -> Vec<Operation> {
        while !self.context.winding_down.load(Relaxed) {
            if self.rng.u8(..50) == 0 {
                self.connection = None;
            }
            let timeout = match self.rng.u8(..10) {
                0 => Duration::from_micros(self.rng.u64(100..5_000)),
                1 => LONG_TIMEOUT,
                _ => Duration::from_millis(200),
            };
            let intent = self.context.workload.draw(&mut self.rng);
            self.perform(intent, timeout);
            sleep(Duration::from_millis(self.rng.u64(..20)));
        }
        self.operations
    }

    /// Reads one node's own shard from that node, whatever happens to it. Other clients block on a node as soon as it is
    /// paused or partitioned. But a read is provably stale only if it was sent after a new leader committed something. So
    /// this client keeps sending reads, and sometimes waits for the node to return.
    pub fn run_on_one_node(mut self, place: NodeId) -> Vec<Operation> {
        self.post = Some((place, self.context.holder(place)));
        while !self.context.winding_down.load(Relaxed) {
            let timeout = if self.rng.u8(..4) == 0 { LONG_TIMEOUT } else { Duration::from_millis(100) };
            let intent = self.context.workload.draw_local_read(&mut self.rng, place.shard);
            self.perform(intent, timeout);
            if self.rng.u8(..4) == 0 {
                let script = self.context.workload.draw_local_script(&mut self.rng, place.shard);
                self.perform(script, timeout);
            }
            sleep(Duration::from_millis(self.rng.u64(..100)));
        }
        self.operations
    }

    /// Repeats each of these reads until it is answered.
    pub fn read_until_answered(mut self, reads: impl Iterator<Item = Intent>) -> Vec<Operation> {
        for read in reads {
            while !self.context.over.load(Relaxed) && self.perform(read.clone(), LONG_TIMEOUT) != Ending::Done
            {
                sleep(RETRY_PAUSE);
            }
        }
        self.operations
    }

    fn perform(&mut self, intent: Intent, timeout: Duration) -> Ending {
        let workload = &self.context.workload;
        let (id, reads) = (workload.next_id(), workload.reads(&intent));
        let mut operation = Operation { id, client: self.number, intent, exchanges: Vec::new() };
        if matches!(operation.intent, Intent::Take { .. }) {
            self.read_slowly(&mut operation, &reads, timeout);
        } else if !reads.is_empty() {
            self.exchange(&mut operation, &reads, timeout);
        }
        let seen = match operation.values() {
            Some([Reply::Text(first), ..]) => first,
            _ => "",
        };
        let has_read = reads.is_empty() || operation.values().is_some();
        let sent_ms = unix_ms();
        if let Some(block) = workload.block(id, &operation.intent, seen, sent_ms).filter(|_| has_read) {
            self.settle(&mut operation, &block, sent_ms, timeout);
            self.context.commits.fetch_add((operation.ending() == Ending::Done).into(), Relaxed);
        }
        // A watch that no block has used would guard the next operation.
        if operation.intent.watches() && operation.exchanges.last().is_some_and(|last| last.verb() == "GET") {
            self.connection = None;
        }
        let ending = operation.ending();
        if !operation.exchanges.is_empty() {
            self.operations.push(operation);
        }
        ending
    }

    /// Leaves other clients time to act after each command. It stops if the connection, and with it a `WATCH`, is gone.
    fn read_slowly(&mut self, operation: &mut Operation, reads: &[String], timeout: Duration) {
        for read in reads {
            self.exchange(operation, std::slice::from_ref(read), timeout);
            if self.connection.is_none() {
                return;
            }
            sleep(Duration::from_millis(self.rng.u64(..SLOW_READ_MS)));
        }
    }

    /// Sends a transaction, and goes on until its fate is known.
    fn settle(&mut self, operation: &mut Operation, block: &[String], sent_ms: u64, mut timeout: Duration) {
        let token = self.context.workload.token(operation.id, &operation.intent, sent_ms);
        let outcome = [format!("OUTCOME {token}")];
        // A `WATCH` ends with its connection, and without it a resend would run unguarded.
        let may_resend = !operation.intent.watches();
        self.exchange(operation, block, timeout);
        while !self.context.over.load(Relaxed) {
            let commands = match operation.ending() {
                Ending::Unknown if may_resend && self.rng.bool() => block,
                Ending::Unknown => &outcome,
                // The others walk away from a `REFUSED` with the token still open. If the attempt lands after
                // all, a later read shows it.
                Ending::Dropped if may_resend && self.rng.bool() => block,
                // After a refusal the watches still guard the same block, but not this client's next one.
                Ending::Dropped if self.connection.is_some() && self.rng.u8(..10) > 0 => {
                    sleep(Duration::from_millis(self.rng.u64(..SLOW_RESEND_MS)));
                    block
                }
                Ending::Dropped => break,
                // Asking another node once more must give the same answer, and change nothing.
                Ending::Done | Ending::Rejected if self.rng.u8(..10) == 0 => {
                    self.connection = None;
                    if self.rng.bool() { block } else { &outcome }
                }
                Ending::Done | Ending::Rejected => break,
            };
            timeout = (timeout * 2).clamp(Duration::from_millis(100), LONG_TIMEOUT);
            self.exchange(operation, commands, timeout);
        }
    }

    /// Records nothing if no node could be reached, as nothing was sent.
    fn exchange(&mut self, operation: &mut Operation, commands: &[String], timeout: Duration) {
        let Some((node, mut connection)) = self.connection.take().or_else(|| self.connect()) else {
            return sleep(RETRY_PAUSE);
        };
        let timeout = if self.context.is_patient { LONG_TIMEOUT } else { timeout };
        let began_us = self.context.clock.now_us();
        let got = match connection.set_timeout(timeout).and_then(|()| connection.send(commands)) {
            Ok(()) => commands.iter().map_while(|_| connection.receive().ok()).collect(),
            Err(_) => Vec::new(),
        };
        let ended_us = self.context.clock.now_us();
        let exchange = Exchange { node: node.id.clone(), began_us, ended_us, sent: commands.to_vec(), got };
        match exchange.answer() {
            Answer::Lost => {}
            Answer::Refused if exchange.verb() == "EXEC" && operation.intent.watches() => {
                self.connection = Some((node, connection));
            }
            Answer::Refused | Answer::Unexpected(_) => sleep(RETRY_PAUSE),
            _ => self.connection = Some((node, connection)),
        }
        operation.exchanges.push(exchange);
    }

    /// A pinned client stays with a replaced node for as long as that accepts connections.
    fn connect(&mut self) -> Option<(NodeConfig, Connection)> {
        let node = match &self.post {
            Some((_, node)) => node.clone(),
            None => {
                let config = self.context.config();
                let shard =
                    self.rng.choice(Vec::from_iter(config.shards.iter().filter(|shard| !shard.removed)))?;
                self.rng.choice(&shard.nodes)?.clone()
            }
        };
        let connection = Connection::open(&node.client, Duration::from_secs(1));
        if let (Err(_), Some((place, node))) = (&connection, &mut self.post) {
            *node = self.context.holder(*place);
        }
        Some((node, connection.ok()?))
    }
}
