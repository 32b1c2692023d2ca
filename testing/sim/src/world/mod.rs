//! A cluster of real replicas, with its simulated network, disks and clocks.
//!
//! The world is each replica's host: it carries out effects, after the delay that the [`Conditions`] give them, and shows
//! them to the checkers. It starts nothing by itself. The nemesis, or a directed test, submits requests and injects faults
//! between calls of [`World::step`].

mod changes;
mod cold;
mod conditions;
mod cpu;
mod founding;
mod frontends;
mod host;
mod learner;
mod machine;
mod memory;
mod moves;
mod network;
mod noise;
mod paths;
mod predecessor;
mod revert;
mod scripts;
mod seals;
mod storage;
mod trace;
mod trigger;
mod turns;
mod witnesses;

use skein_commands::script::Execution;
use skein_data::{Answer, Due, Export, Map, ShardId, Transaction, Walk};
use skein_format::FolderId;
use skein_protocol::{
    Index, Message, MoveError, MoveOrder, MoveReport, NodeId, Receipt, Refusal, Role, Routing, ScanChunk,
    Settings, Status, Ticket, TxnId,
};

pub use self::conditions::Conditions;
pub(crate) use self::cpu::{Cpu, Meter};
pub(crate) use self::machine::Machine;
use self::network::Link;
pub use self::noise::Hosts;
pub(crate) use self::noise::Noise;
pub(crate) use self::paths::{Path, Paths};
pub use self::revert::MachineImage;
use self::storage::{HostCall, Storage};
pub use self::trace::{Topic, TraceLine};
pub(crate) use self::trigger::{Milestone, Trigger};
use self::witnesses::{WitnessEvent, Witnessing};
use crate::check::history::CallRole;
use crate::check::{CheckResult, Checkers, Invariant, ensure, serializability};
use crate::coverage::Coverage;
use crate::event_queue::EventQueue;
use crate::rng::Rng;

/// A run that has this many events is in a livelock.
const MAX_EVENTS: u64 = 5_000_000;

/// A simulated cluster.
pub struct World {
    pub(crate) settings: Settings,
    pub(crate) conditions: Conditions,
    /// Only in a fleet run. It overrides the conditions' delays of messages and saves.
    pub(crate) noise: Option<Noise>,
    /// Only in a mixed run.
    pub(crate) paths: Option<Paths>,
    pub(crate) rng: Rng,
    pub(crate) machines: Vec<Machine>,
    pub(crate) checkers: Checkers,
    pub(crate) coverage: Coverage,
    /// What the last event triggered, because the nemesis to react to.
    pub(crate) triggers: Vec<(NodeId, Trigger)>,
    /// The requests that have just been answered or refused.
    pub(crate) answered: Vec<Ticket>,
    pub(crate) meter: Meter,
    pub(crate) events: u64,
    pub(crate) max_events: u64,
    /// What each shard's config says, which its processes read when they start.
    rollback_tolerances: Vec<u8>,
    /// The shards whose logs an operator has started anew.
    reinitialized: Vec<ShardId>,
    now_us: u64,
    /// Counts the starts and crashes of all machines.
    last_process_id: u32,
    /// The folder that the config names for each node.
    founders: Vec<FolderId>,
    /// The true Unix time at which the run began.
    epoch_us: u64,
    event_queue: EventQueue<Event>,
    /// The requests with scripts, between their runs.
    executions: Map<Ticket, Execution>,
    move_results: Vec<Result<MoveReport, MoveError>>,
    /// What frontends have yet to pass on to subscribers.
    heard: Vec<(NodeId, skein_protocol::Heard)>,
    /// The map with which replicas start. It lacks the shards that are to be added.
    pub(crate) founding: skein_data::SlotMap,
    /// The shard whose machines have been taken away.
    removed: Option<ShardId>,
    /// The blocked clients whose frontends have yet to hear that they are woken.
    woken: Vec<(NodeId, skein_data::WaiterId)>,
    /// Those of the attempts that are on their way to their replicas.
    script_runs: Map<Ticket, skein_data::script::ScriptRun>,
    /// Each chunk of a walk takes this much longer.
    walk_delay_us: u64,
    witnessing: Witnessing,
    links: Vec<Link>,
    lines: Option<Vec<TraceLine>>,
    /// Only in a storage run. It comes last, because the machines' processes belong to it.
    storage: Option<Storage>,
}

/// A modelled background thread. Each does one job at a time, and may stall while the others go on.
#[derive(Clone, Copy, Debug)]
pub enum Device {
    /// Saves the log.
    Log,
    /// Changes the store.
    Applier,
    /// Makes the store durable.
    Checkpointer,
    /// Copies a peer's store.
    SnapshotCopier,
}

enum Event {
    /// A message reaches its receiver's machine. `process_id` is the sender's at the time.
    Arrival {
        from: NodeId,
        process_id: u32,
        to: NodeId,
        message: Message,
    },
    /// An event within one machine. It is dropped if the process has died since.
    Local {
        node: NodeId,
        process_id: u32,
        what: Local,
    },
    /// A fault of some volume ends.
    VolumeFaultEnds,
    Witness(WitnessEvent),
}

enum Local {
    Done(Device),
    Input(Input),
    HostCall(HostCall),
    /// The service manager starts a process that has ended by itself.
    Start,
    /// The host acts on the news that its replica has a later process.
    Superseded,
}

/// An input to a node's event loop.
enum Input {
    Alarm,
    TurnOver,
    Request(Ticket, Transaction),
    RunScripts(Ticket),
    Subscribers(frontends::SubscriberInput),
    Message(NodeId, Message),
    /// Any other than a request, a message or a receipt, which the simulator looks at.
    Replica(skein_protocol::Input),
    Command(skein_protocol::Command),
    Saved(Receipt),
    Applied(Index),
    Checkpointed(Index),
    Snapshot(Option<skein_protocol::Checkpoint>),
    HandOver,
    DepositSeal,
    OperatorCommand,
    /// It only wakes the process, which is told at each input until it has taken the statement.
    ConfirmNotRestored,
    RequestCheckpoint,
    FindDue {
        after: Option<Due>,
        time: skein_data::ShardTime,
        most: usize,
    },
    Walk(ScanChunk),
    Move(MoveOrder),
    Resize(skein_data::RosterChange),
    Mark,
    Export(u64, Export),
    /// From real disk threads.
    Disk(skein_disk::Event),
    /// The disk threads have queued requests for admission.
    Admitted,
    Restore(Box<skein_data::Control>),
}

impl World {
    /// A new cluster, whose nodes all start on their formatted disks now, at the Unix time `epoch_us`.
    pub fn new(settings: Settings, conditions: Conditions, epoch_us: u64, seed: u64) -> Self {
        Self::build(settings, conditions, epoch_us, seed, None)
    }

    /// The same, with the real log and store on every node. A thread can have one such world at a time.
    pub fn with_storage(settings: Settings, conditions: Conditions, epoch_us: u64, seed: u64) -> Self {
        Self::build(settings, conditions, epoch_us, seed, Some(Storage::new(!seed)))
    }

    fn build(
        settings: Settings,
        conditions: Conditions,
        epoch_us: u64,
        seed: u64,
        storage: Option<Storage>,
    ) -> Self {
        skein_lua::ignore_cpu_time();
        // There are machines for all listed shards, and the checkers and the workloads count them all.
        let founding = settings.slots.clone();
        let slots = skein_data::SlotMap::even(founding.shards().max(settings.listed_shards.len() as u16));
        let shards = usize::from(slots.shards());
        let count = shards * usize::from(settings.replicas);
        let settings = Settings { trace: true, slots, ..settings };
        let mut world = Self {
            checkers: Checkers::new(&settings),
            rollback_tolerances: vec![settings.rollback_tolerance.min(settings.replicas / 2); shards],
            settings,
            conditions,
            noise: None,
            paths: None,
            rng: Rng::new(seed),
            machines: std::iter::repeat_with(Machine::new).take(count + shards).collect(),
            coverage: if storage.is_some() { Coverage::with_storage() } else { Coverage::default() },
            triggers: Vec::new(),
            answered: Vec::new(),
            meter: Meter::default(),
            events: 0,
            max_events: MAX_EVENTS,
            reinitialized: Vec::new(),
            founders: Vec::new(),
            now_us: 0,
            last_process_id: 0,
            epoch_us,
            event_queue: EventQueue::new(),
            executions: Map::default(),
            move_results: Vec::new(),
            founding,
            removed: None,
            woken: Vec::new(),
            heard: Vec::new(),
            script_runs: Map::default(),
            walk_delay_us: 0,
            witnessing: Witnessing::default(),
            links: vec![Link::default(); count * count],
            lines: None,
            storage,
        };
        world.checkers.verdicts.slots = world.founding.clone();
        world.checkers.history.has_moves = world.founding != world.settings.slots;
        world.checkers.genuineness.smaller =
            Some(world.founding.clone()).filter(|it| *it != world.settings.slots);
        world.init();
        world.nodes().for_each(|node| world.start(node));
        world
    }

    /// Changes how the network, the disks and the processors behave from now on.
    pub fn set_conditions(&mut self, conditions: Conditions) {
        self.conditions = conditions;
    }

    /// The time since the run began.
    pub fn now_us(&self) -> u64 {
        self.now_us
    }

    /// The Unix time by a clock that is right.
    pub(crate) fn true_wall_us(&self) -> u64 {
        self.epoch_us + self.now_us
    }

    /// All the cluster's nodes.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        let (replicas, removed) = (self.settings.replicas, self.removed);
        (0..self.settings.slots.shards())
            .filter(move |&shard| Some(shard) != removed)
            .flat_map(move |shard| (0..replicas).map(move |replica| NodeId { shard, replica }))
    }

    pub(crate) fn replicas_of(&self, shard: ShardId) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.settings.replicas).map(move |replica| NodeId { shard, replica })
    }

    fn number(&self, node: NodeId) -> usize {
        let (shard, replicas) = (usize::from(node.shard), usize::from(self.settings.replicas));
        match node == predecessor::spare(node.shard) {
            true => self.node_count() + shard,
            false => shard * replicas + usize::from(node.replica),
        }
    }

    fn node_count(&self) -> usize {
        usize::from(self.settings.slots.shards()) * usize::from(self.settings.replicas)
    }

    pub(crate) fn machine(&self, node: NodeId) -> &Machine {
        &self.machines[self.number(node)]
    }

    pub(crate) fn machine_mut(&mut self, node: NodeId) -> &mut Machine {
        let number = self.number(node);
        &mut self.machines[number]
    }

    /// `None` if the node is down.
    pub fn status(&self, node: NodeId) -> Option<Status> {
        let machine = self.machine(node);
        match machine.process.as_ref()?.replica.try_borrow() {
            Ok(replica) => Some(replica.status()),
            // Its turn waits for the disk.
            Err(_) => machine.runtime.as_ref()?.status(),
        }
    }

    /// Of the replicas that take themselves to lead the shard, the one with the highest ballot.
    pub fn leader(&self, shard: ShardId) -> Option<NodeId> {
        let leading = |node| self.status(node).filter(|status| status.role == Role::Leader);
        self.replicas_of(shard).filter_map(|node| Some((leading(node)?.ballot, node))).max().map(|(_, n)| n)
    }

    /// Has every node hear that the other shards' first replicas lead, and their time, though not their ballots. Its first
    /// writes then go out without verifying that, as they would under steady traffic.
    pub fn introduce_leaders(&mut self) {
        for leader in self.nodes().filter(|node| node.replica == 0) {
            let time =
                self.machine(leader).process.as_ref().and_then(|it| it.replica.try_borrow().ok()?.time());
            for node in self.nodes().filter(|node| node.shard != leader.shard) {
                if let Some((_, time)) = time {
                    self.input(0, node, Input::Message(leader, Message::Routing(Routing::ShardTime(time))));
                }
                self.input(
                    0,
                    node,
                    Input::Message(
                        leader,
                        Message::Routing(Routing::Leading(
                            Default::default(),
                            self.founders(leader.shard).origin().into(),
                        )),
                    ),
                );
            }
        }
    }

    /// A client sends a request to `node`. `None` if that is down.
    pub fn submit(&mut self, node: NodeId, transaction: Transaction) -> Option<Ticket> {
        self.submit_after(0, node, transaction)
    }

    fn submit_after(&mut self, transit_us: u64, node: NodeId, transaction: Transaction) -> Option<Ticket> {
        let node = self.recipient(node, true);
        self.machine(node).process.as_ref()?;
        let role = self.checkers.history.role_of(&transaction);
        let ticket = self.record_request(node, &transaction, role);
        self.trace(node, Topic::Client, || trace::request(ticket, &transaction));
        let is_plain = role == CallRole::Plain;
        self.input(
            transit_us,
            node,
            if is_plain { Input::Request(ticket, transaction) } else { Input::RunScripts(ticket) },
        );
        Some(ticket)
    }

    /// A client of `node` will not ask for this rest of a walk.
    pub fn stop_walk(&mut self, node: NodeId, rest: Walk) {
        self.input(0, node, Input::Command(skein_protocol::Command::WalkStopped(rest)));
    }

    fn record_request(&mut self, node: NodeId, transaction: &Transaction, role: CallRole) -> Ticket {
        let ticket = self.checkers.on_request(self.replica_on(node), transaction, role, self.true_wall_us());
        self.checkers.history.calls[ticket as usize].node = node;
        ticket
    }

    /// What the client has been told, if anything yet.
    pub fn reply(&self, ticket: Ticket) -> Option<&Result<Answer, Refusal>> {
        self.checkers.history.calls[ticket as usize].reply.as_ref()
    }

    /// The last attempt at a request, if there has been one.
    pub fn last_attempt(&self, ticket: Ticket) -> Option<TxnId> {
        self.checkers.history.last_attempt(ticket)
    }

    /// Runs the next event, if one is due by `until_us`. If none is, it moves the time there and returns false.
    pub fn step(&mut self, until_us: u64) -> CheckResult<bool> {
        self.triggers.clear();
        self.answered.clear();
        if let Some(at_us) = self.next_thread_us().filter(|&at_us| at_us <= until_us) {
            self.begin_event(at_us)?;
            self.run_thread();
            return Ok(true);
        }
        let Some((at_us, event)) = self.event_queue.pop_due(until_us) else {
            self.set_time(self.now_us.max(until_us));
            return Ok(false);
        };
        self.begin_event(at_us)?;
        match event {
            Event::Arrival { from, process_id, to, message } => self.arrive(from, process_id, to, message)?,
            Event::Local { node, process_id, what } => match (self.find_process(node, process_id), what) {
                (None, _) => {}
                (Some(node), Local::Done(device)) => self.on_done(node, device)?,
                (Some(node), Local::Input(input)) => self.deliver_input(node, input)?,
                (Some(node), Local::HostCall(call)) => self.answer_call(node, call)?,
                (Some(node), Local::Start) => self.start(node),
                (Some(node), Local::Superseded) => self.restart_superseded(node),
            },
            Event::Witness(event) => self.on_witness_event(event)?,
            Event::VolumeFaultEnds => self.expire_volume_faults(),
        }
        Ok(true)
    }

    fn begin_event(&mut self, at_us: u64) -> CheckResult {
        self.set_time(at_us);
        self.events += 1;
        ensure!(self.events < self.max_events, Invariant::Liveness, "the cluster is busy without end");
        Ok(())
    }

    fn set_time(&mut self, now_us: u64) {
        self.now_us = now_us;
        self.checkers.history.set_time(now_us);
        self.storage.iter().for_each(|storage| storage.set_time(now_us));
    }

    /// Runs all events up to `until_us`.
    pub fn run_until(&mut self, until_us: u64) -> CheckResult {
        while self.step(until_us)? {}
        Ok(())
    }

    /// Checks that what the clients have seen so far is strictly serializable.
    pub fn check_history(&self) -> CheckResult {
        serializability::check(&self.checkers.history, &self.checkers.verdicts)
    }

    fn schedule(&mut self, after_us: u64, node: NodeId, what: Local) {
        let process_id = self.machine(node).process_id;
        self.event_queue.add(self.now_us + after_us, Event::Local { node, process_id, what });
    }

    fn input(&mut self, after_us: u64, node: NodeId, input: Input) {
        self.schedule(after_us, node, Local::Input(input));
    }
}
