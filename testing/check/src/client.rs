//! Clients that talk to arbitrary nodes, and write everything down.
//!
//! They have none of a real client's good sense. They never look for a leader or avoid a sick node, and some
//! give up on a reply within milliseconds, so that resends race with the attempts that they replace.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, PoisonError, RwLock};
use std::thread::sleep;
use std::time::Duration;

use fastrand::Rng;
use skein_cluster::resp::{Connection, Reply};
use skein_cluster::{Config, NodeConfig, NodeId};

use crate::record::{Answer, Clock, Ending, Exchange, Operation};
use crate::workload::{Intent, Workload};

/// Outlasts any pause, so that what a node says on waking is heard.
const LONG_PATIENCE: Duration = Duration::from_secs(4);
const RETRY_PAUSE: Duration = Duration::from_millis(10);

/// What the clients of one cluster share.
pub struct Stage {
    pub config: RwLock<Config>,
    pub workload: Workload,
    pub clock: Arc<Clock>,
    pub commits: AtomicU64,
    /// Begin nothing new.
    pub winding_down: AtomicBool,
    /// Stop, even with an outcome unknown.
    pub over: AtomicBool,
}

impl Stage {
    fn config(&self) -> impl std::ops::Deref<Target = Config> {
        self.config.read().unwrap_or_else(PoisonError::into_inner)
    }

    fn holder(&self, place: NodeId) -> NodeConfig {
        self.config().node(place).clone()
    }
}

pub struct Client<'a> {
    stage: &'a Stage,
    number: usize,
    rng: Rng,
    /// The one node that it talks to, if it does not roam.
    post: Option<(NodeId, NodeConfig)>,
    connection: Option<(NodeConfig, Connection)>,
    operations: Vec<Operation>,
}

impl<'a> Client<'a> {
    pub fn new(stage: &'a Stage, number: usize, rng: Rng) -> Self {
        Self { stage, number, rng, post: None, connection: None, operations: Vec::new() }
    }

    /// Runs the whole workload, moving from node to node.
    pub fn roam(mut self) -> Vec<Operation> {
        while !self.stage.winding_down.load(Relaxed) {
            if self.rng.u8(..50) == 0 {
                self.connection = None;
            }
            let patience = match self.rng.u8(..10) {
                0 => Duration::from_micros(self.rng.u64(100..5_000)),
                1 => LONG_PATIENCE,
                _ => Duration::from_millis(200),
            };
            let intent = self.stage.workload.draw(&mut self.rng);
            self.perform(intent, patience);
            sleep(Duration::from_millis(self.rng.u64(..20)));
        }
        self.operations
    }

    /// Reads one node's own shard from it, whatever befalls it. Roaming clients get stuck on a node as soon
    /// as it is paused or cut off. But a read can be provably stale only if it is sent later, when a new leader
    /// has committed something; so this one asks again and again, and at times waits for the node to return.
    pub fn witness(mut self, place: NodeId) -> Vec<Operation> {
        self.post = Some((place, self.stage.holder(place)));
        while !self.stage.winding_down.load(Relaxed) {
            let patience = if self.rng.u8(..4) == 0 { LONG_PATIENCE } else { Duration::from_millis(100) };
            let intent = self.stage.workload.draw_local_read(&mut self.rng, place.shard);
            self.perform(intent, patience);
            if self.rng.u8(..4) == 0 {
                let script = self.stage.workload.draw_local_script(&mut self.rng, place.shard);
                self.perform(script, patience);
            }
            sleep(Duration::from_millis(self.rng.u64(..100)));
        }
        self.operations
    }

    /// Repeats each of these reads until it is answered.
    pub fn insist(mut self, reads: impl Iterator<Item = Intent>) -> Vec<Operation> {
        for read in reads {
            while !self.stage.over.load(Relaxed) && self.perform(read.clone(), LONG_PATIENCE) != Ending::Done
            {
                sleep(RETRY_PAUSE);
            }
        }
        self.operations
    }

    fn perform(&mut self, intent: Intent, patience: Duration) -> Ending {
        let workload = &self.stage.workload;
        let (id, reads) = (workload.next_id(), workload.reads(&intent));
        let mut operation = Operation { id, client: self.number, intent, exchanges: Vec::new() };
        if !reads.is_empty() {
            self.exchange(&mut operation, &reads, patience);
        }
        let seen = match operation.values() {
            Some([Reply::Text(first), ..]) => first,
            _ => "",
        };
        let has_read = reads.is_empty() || operation.values().is_some();
        if let Some(block) = workload.block(id, &operation.intent, seen).filter(|_| has_read) {
            self.settle(&mut operation, &block, patience);
            self.stage.commits.fetch_add((operation.ending() == Ending::Done).into(), Relaxed);
        }
        let ending = operation.ending();
        if !operation.exchanges.is_empty() {
            self.operations.push(operation);
        }
        ending
    }

    /// Sends a transaction, and goes on until its fate is known.
    fn settle(&mut self, operation: &mut Operation, block: &[String], mut patience: Duration) {
        let outcome = [format!("OUTCOME {}", self.stage.workload.token(operation.id, &operation.intent))];
        // A `WATCH` ends with its connection or its `EXEC`, and without it a resend would run unguarded.
        let may_resend = !matches!(operation.intent, Intent::Rewrite { .. });
        self.exchange(operation, block, patience);
        while !self.stage.over.load(Relaxed) {
            let commands = match operation.ending() {
                Ending::Unknown if may_resend && self.rng.bool() => block,
                Ending::Unknown => &outcome,
                // The others walk away from a `TRYAGAIN` with the token still open. If the attempt lands after
                // all, a later read shows it.
                Ending::Dropped if may_resend && self.rng.bool() => block,
                Ending::Dropped => break,
                // Asking another node once more must give the same answer, and change nothing.
                Ending::Done | Ending::Rejected if self.rng.u8(..10) == 0 => {
                    self.connection = None;
                    if self.rng.bool() { block } else { &outcome }
                }
                Ending::Done | Ending::Rejected => break,
            };
            patience = (patience * 2).clamp(Duration::from_millis(100), LONG_PATIENCE);
            self.exchange(operation, commands, patience);
        }
    }

    /// Records nothing if no node could be reached, as nothing was sent.
    fn exchange(&mut self, operation: &mut Operation, commands: &[String], patience: Duration) {
        let Some((node, mut connection)) = self.connection.take().or_else(|| self.connect()) else {
            return sleep(RETRY_PAUSE);
        };
        let began_us = self.stage.clock.now_us();
        let got = match connection.set_timeout(patience).and_then(|()| connection.send(commands)) {
            Ok(()) => commands.iter().map_while(|_| connection.receive().ok()).collect(),
            Err(_) => Vec::new(),
        };
        let ended_us = self.stage.clock.now_us();
        let exchange = Exchange { node: node.id.clone(), began_us, ended_us, sent: commands.to_vec(), got };
        match exchange.answer() {
            Answer::Lost => {}
            Answer::Refused | Answer::Unexpected(_) => sleep(RETRY_PAUSE),
            _ => self.connection = Some((node, connection)),
        }
        operation.exchanges.push(exchange);
    }

    /// A witness stays with a node that has been replaced for as long as that takes connections.
    fn connect(&mut self) -> Option<(NodeConfig, Connection)> {
        let node = match &self.post {
            Some((_, node)) => node.clone(),
            None => {
                let config = self.stage.config();
                let shard = self.rng.choice(&config.shards)?;
                self.rng.choice(&shard.nodes)?.clone()
            }
        };
        let connection = Connection::open(&node.client, Duration::from_secs(1));
        if let (Err(_), Some((place, node))) = (&connection, &mut self.post) {
            *node = self.stage.holder(*place);
        }
        Some((node, connection.ok()?))
    }
}
