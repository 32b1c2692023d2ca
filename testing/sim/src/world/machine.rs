//! One node's machine: starts, crashes, pauses and disk swaps.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use skein_data::{MapStore, ShardId, SlotMap};
use skein_env::sim::{Fill, Hang};
use skein_protocol::{
    Admission, Checkpoint, Command, Delivery, Effect, Generation, Index, Mark, NodeId, Now, Origin, Receipt,
    Replica, Replicas, Save, Settings,
};

use super::cpu::Work;
use super::memory::Memory;
use super::storage::Runtime;
use super::{Device, Input, Topic, World};
use crate::coverage::Observation;
use crate::disk::{Disk, StoreImage};
use crate::volume::VolumeFault;

#[derive(Default)]
pub(crate) struct Machine {
    pub disk: Disk,
    pub process: Option<Box<Process>>,
    pub(super) memory: Memory,
    /// Only in a storage run.
    pub(super) runtime: Option<Runtime>,
    /// When its event loop last finished a turn, and when its replica last recovered.
    pub last_turn_us: u64,
    /// When its batching delay is over.
    pub rested_us: u64,
    /// The input that does not wait until then, and whether some has come.
    pub awaited: skein_protocol::Awaited,
    pub is_called: bool,
    pub last_recovered_us: u64,
    /// When its process last ended by itself.
    pub last_exit_us: u64,
    /// The disk may lack something that the replica has acked or promised. That ends when it has recovered.
    pub suspect: bool,
    /// That is because it is an old copy, so an operator must not confirm it.
    pub(super) is_copy: bool,
    /// Its real disk, while it runs on an empty folder in its place.
    pub(super) unmounted: Option<Disk>,
    /// Another machine has run as the same replica, so the peers may have seen that replica save more than this disk has.
    pub(super) has_duplicate: bool,
    /// That machine has recovered since this one did, so this disk is outdated once the other is gone.
    pub(super) has_lost_to_duplicate: bool,
    /// That machine has asked to fill its disk since this one recovered. A peer that saves its fence then counts this disk as lost.
    pub(super) has_filling_duplicate: bool,
    pub wall_offset_us: i64,
    /// The operator repeats this at every start, until the disk has its origin.
    pub(super) operator_command: Option<OperatorCommand>,
    pub(super) generation: Generation,
    /// The setting with which its last process started.
    pub(super) rollback_tolerance: u8,
    /// Set on a spare machine, while a server that has been replaced runs there.
    pub(super) predecessor: Option<Predecessor>,
    /// Its processes start as learners.
    pub(super) is_learner: bool,
    /// The traffic that its predecessor gets once it has taken over.
    pub(super) percents_after_promotion: [u64; 2],
    /// Changes at every start and crash, and is never reused on any machine.
    pub(super) process_id: u32,
    /// The share of its last messages that the last crash took with it.
    pub(super) unflushed_percent: u64,
    /// Every save takes this much longer than the conditions say.
    pub(super) slowness_us: u64,
    /// The steal that it reports. Its saves are then slow only by their waits for threads.
    pub(super) stolen_permille: Option<u16>,
    pub(super) paused_until_us: u64,
    /// Until then its event loop stands still, although its process runs.
    pub(super) busy_until_us: u64,
    pub(super) full_until_us: u64,
    pub(super) small_margin_bytes: Option<u64>,
    pub(super) stalled_until_us: [u64; 4],
}

/// `skein confirm-not-restored` asks a node again for this many `quorum_us`.
const CONFIRM_QUORUMS: u64 = 5;

/// An operator's command that starts a history of the shard.
#[derive(Clone, Copy, Debug)]
pub(super) enum OperatorCommand {
    Initialize(Origin),
    UnsafeRecover(Origin, Replicas),
}

impl OperatorCommand {
    pub fn give(self, replica: &mut Replica) {
        match self {
            Self::Initialize(origin) => _ = replica.initialize(origin),
            Self::UnsafeRecover(origin, left_out) => replica.unsafe_recover(origin, left_out),
        }
    }

    fn origin(self) -> Origin {
        let (Self::Initialize(origin) | Self::UnsafeRecover(origin, _)) = self;
        origin
    }
}

/// A server that has been replaced, and still runs.
#[derive(Clone, Copy)]
pub(super) struct Predecessor {
    pub replica: NodeId,
    /// How much of what is sent to the replica it gets: from its own shard, and from other shards and clients.
    pub percents: [u64; 2],
}

/// All that a crash destroys.
pub(crate) struct Process {
    /// In a storage run a thread has it while it works.
    pub(super) replica: Rc<RefCell<Replica>>,
    pub store: StoreImage,
    /// The replica's map after its last turn.
    pub(super) slots: SlotMap,
    /// Clients' requests that wait for a turn of the event loop.
    pub(super) admission: Rc<RefCell<Admission>>,
    /// Some have been queued since its last turn began.
    pub(super) has_new_requests: bool,
    /// The clocks as its next turn has read them, if that has been [preempted](World::preempt).
    pub(super) preempted: Option<Now>,
    pub(super) impatient_until_us: u64,
    pub(super) hot_keys: skein_commands::script::HotKeys,
    /// All else that does.
    pub(super) inputs: VecDeque<Input>,
    /// What the replica has been given in the turn that it works on, its steps before, and the true time at which that began.
    pub(super) work: Option<(Work, u64, u64)>,
    /// The effects of the turn that is under way.
    pub(super) turn: Option<Vec<Effect>>,
    /// The last block that the store has applied since the process started.
    pub(super) applied: Index,
    pub recovered: bool,
    /// Until then an operator repeats a confirmation that it has not taken yet.
    pub(super) confirm_until_us: u64,
    /// The save under way.
    pub(super) save: Option<Save>,
    /// The replica has asked for a save, and has not yet been handed the receipt.
    pub(super) awaits_receipt: bool,
    /// The snapshots of keys that the replica wants. Each is `None` until it has been taken.
    pub(super) key_snapshots: skein_data::Map<skein_protocol::TxnId, Option<skein_data::Records>>,
    /// The blocks of each append to the spool, with the index that they follow.
    pub(super) spool: Vec<(skein_protocol::Index, Vec<skein_protocol::Block>)>,
    pub(super) store_jobs: VecDeque<StoreJob>,
    pub(super) unflushed: VecDeque<(Checkpoint, StoreImage)>,
    pub(super) snapshot_wanted: Option<(NodeId, Option<(Checkpoint, StoreImage)>)>,
    /// When the replica wants to be woken.
    pub(super) alarm_us: u64,
    /// The earliest alarm in the event queue. Postponing an alarm is common, and queues nothing until this one fires.
    pub(super) scheduled_alarm_us: u64,
    /// The commit index that was last checked against the disks.
    pub(super) checked_commit: Index,
    pub(super) marks: [u64; Mark::ALL.len()],
}

pub(super) enum StoreJob {
    Apply(Index, Vec<Delivery>),
    Checkpoint(Checkpoint),
    Install(Checkpoint, StoreImage),
}

impl Machine {
    /// Until it has recovered for the first time, its disk is as empty as a wiped one.
    pub(super) fn new() -> Self {
        Self { suspect: true, ..Self::default() }
    }

    /// Whether the disk is lost, stale or damaged. A shard tolerates only a minority of those.
    pub fn has_bad_disk(&self) -> bool {
        self.suspect
            || self.has_lost_to_duplicate
            || self.has_filling_duplicate
            || self.disk.volume.as_ref().is_some_and(|volume| volume.is_damaged)
    }

    pub(super) fn write(&mut self, save: &Save) {
        self.disk.write(save);
        self.disk.stamp = self.memory.last_stamp;
        self.operator_command.take_if(|operator_command| save.hard.origin == Some(operator_command.origin()));
    }
}

impl World {
    pub(super) fn clocks(&self, node: NodeId) -> Now {
        let wall_us = self.true_wall_us().saturating_add_signed(self.machine(node).wall_offset_us);
        Now { monotonic_us: self.now_us, wall_us }
    }

    pub(super) fn new_process_id(&mut self) -> u32 {
        self.last_process_id += 1;
        self.last_process_id
    }

    /// Starts the node from its disk, unless it is running.
    pub fn start(&mut self, node: NodeId) {
        if self.machine(node).process.is_some()
            || self.machine(node).runtime.is_some()
            || self.removed == Some(node.shard)
        {
            return;
        }
        self.trace(node, Topic::Fault, || "starts".into());
        self.machine_mut(node).process_id = self.new_process_id();
        if let Some((_, hard)) = self.first_state(node) {
            let disk = &mut self.machine_mut(node).disk;
            let earlier = std::mem::replace(&mut disk.log.hard, hard);
            disk.founding_state =
                disk.founding_state.or(Some(earlier).filter(|it| it.complete && *it != hard));
        }
        if self.has_real_storage() { self.start_process(node) } else { self.start_replica(node) }
    }

    pub(super) fn start_replica(&mut self, node: NodeId) {
        let rollback_tolerance = self.rollback_tolerances[usize::from(node.shard)];
        self.machine_mut(node).rollback_tolerance = rollback_tolerance;
        let (me, &Machine { generation, is_learner, .. }) = (self.replica_on(node), self.machine(node));
        let mut hot_keys = skein_commands::script::HotKeys::default();
        hot_keys.prefers_lines = self.settings.order == skein_protocol::Order::Total;
        let mut settings = Settings {
            generation,
            rollback_tolerance,
            starts_as_learner: is_learner,
            slots: self.founding.clone(),
            // Only the new servers have a config that lists them.
            listed_shards: Vec::from_iter((0..=me.shard).filter(|_| me.shard >= self.founding.shards())),
            sealed_epoch: self.check_seal(node),
            kept_seals: self.machine(node).memory.seal().kept(),
            seal_claim: self.machine(node).memory.seal().claim(),
            ..self.settings.clone()
        };
        if self.has_real_storage() {
            // Servers stagger their checkpoints, so their tables differ.
            settings.limits.checkpoint_bytes -= self.rng.up_to(settings.limits.checkpoint_bytes / 2);
        }
        let (nonce, now) = (self.rng.any(), self.clocks(node));
        let admission = Admission::new(node.shard, self.conditions.cpu.turn_requests);
        let machine = self.machine_mut(node);
        machine.disk.folder = None;
        let (checkpoint, store) = machine.disk.store.clone().unzip();
        let mut replica =
            Replica::new(me, settings, machine.disk.log.clone(), checkpoint.as_ref(), nonce, now);
        machine.operator_command.into_iter().for_each(|operator_command| operator_command.give(&mut replica));
        machine.process = Some(Box::new(Process {
            slots: replica.slot_map().clone(),
            replica: Rc::new(RefCell::new(replica)),
            store: store.unwrap_or_default(),
            admission: Rc::new(admission.into()),
            preempted: None,
            has_new_requests: false,
            impatient_until_us: 0,
            hot_keys,
            inputs: VecDeque::new(),
            work: None,
            turn: None,
            applied: 0,
            recovered: false,
            confirm_until_us: 0,
            save: None,
            awaits_receipt: false,
            key_snapshots: Default::default(),
            spool: Vec::new(),
            store_jobs: VecDeque::new(),
            unflushed: VecDeque::new(),
            snapshot_wanted: None,
            alarm_us: 0,
            scheduled_alarm_us: u64::MAX,
            checked_commit: 0,
            marks: [0; _],
        }));
        self.set_alarm(node, self.now_us);
    }

    /// Cuts the node's power. What its disk was writing may or may not be there afterwards, and `unflushed_percent`
    /// of its messages that are still on their way are lost.
    pub fn crash(&mut self, node: NodeId, unflushed_percent: u64) {
        self.kill(node, unflushed_percent);
        self.machine_mut(node).memory.reboot();
    }

    /// The same, but only the process ends, so its seal stays.
    pub fn kill(&mut self, node: NodeId, unflushed_percent: u64) {
        let (number, process_id) = (self.number(node), self.new_process_id());
        if self.has_real_storage() {
            let save = self.machines[number].process.as_mut().and_then(|process| process.save.take());
            self.kill_process(node, save);
            self.machines[number].process_id = process_id;
        }
        let machine = &mut self.machines[number];
        let Some(mut process) = machine.process.take() else { return };
        (machine.process_id, machine.unflushed_percent) = (process_id, unflushed_percent);
        (machine.paused_until_us, machine.busy_until_us) = (0, 0);
        match process.save {
            Some(save) if self.rng.percent(30) => machine.write(&save),
            Some(_) => self.coverage.observe(Observation::SaveLost),
            None => {}
        }
        match process.unflushed.pop_front() {
            Some(saved) if self.rng.percent(30) => machine.disk.store = Some(saved),
            Some(_) => self.coverage.observe(Observation::CheckpointLost),
            None => {}
        }
        for _ in 0..self.checkers.history.hang_up(node) {
            self.coverage.observe(Observation::AnswerLost);
        }
        self.trace(node, Topic::Fault, || "crashes".into());
    }

    /// Cuts the node's power, and leaves it only the first blocks of its log. With none, its disk is as new.
    pub fn truncate_log(&mut self, node: NodeId, kept_blocks: usize) {
        self.crash(node, 0);
        let machine = self.machine_mut(node);
        (machine.suspect, machine.is_copy) = (true, kept_blocks > 0);
        match kept_blocks {
            0 => machine.disk = Disk::default(),
            _ => machine.disk.log.blocks.truncate(kept_blocks),
        }
    }

    /// A copy of the node's disk.
    pub fn disk(&self, node: NodeId) -> Disk {
        self.copy_disk(node)
    }

    /// Cuts the node's power, gives it another disk, and returns the one that it had.
    pub fn swap_disk(&mut self, node: NodeId, disk: Disk) -> Disk {
        self.crash(node, 0);
        self.trace(node, Topic::Fault, || format!("gets a disk that ends at {:?}", disk.tail()));
        let machine = self.machine_mut(node);
        (machine.suspect, machine.is_copy, machine.unmounted) = (true, disk.log.hard.complete, None);
        // Cloning drops the device's faults.
        std::mem::replace(&mut machine.disk, disk).clone()
    }

    /// Cuts the node's power, and gives it back the disk that it had before an empty one. That is no copy.
    pub fn return_disk(&mut self, node: NodeId, disk: Disk) {
        self.swap_disk(node, disk);
        self.machine_mut(node).is_copy = false;
    }

    /// Cuts the node's power, and gives it an empty folder in place of its volume.
    pub(crate) fn unmount(&mut self, node: NodeId) {
        let empty = self.empty_disk();
        let volume = self.swap_disk(node, empty);
        self.machine_mut(node).unmounted = Some(volume);
    }

    /// Gives it the volume back, unless it has had yet another disk since.
    pub(crate) fn mount(&mut self, node: NodeId) {
        if let Some(volume) = self.machine_mut(node).unmounted.take() {
            self.return_disk(node, volume);
        }
    }

    /// Freezes the node's process. What comes for it meanwhile waits.
    pub fn pause(&mut self, node: NodeId, for_us: u64) {
        let until_us = self.now_us + for_us;
        let machine = self.machine_mut(node);
        machine.paused_until_us = machine.paused_until_us.max(until_us);
        machine.runtime.iter().for_each(|runtime| runtime.pause_until(machine.paused_until_us));
    }

    /// Holds up the node's event loop alone, as one long turn does.
    pub fn keep_busy(&mut self, node: NodeId, for_us: u64) {
        self.machine_mut(node).busy_until_us = self.now_us + for_us;
    }

    /// The same, in a turn that has just gathered its input and read its clocks.
    pub fn preempt(&mut self, node: NodeId, for_us: u64) {
        self.process(node).preempted = Some(self.clocks(node));
        self.keep_busy(node, for_us);
    }

    /// Keeps one of the node's devices from finishing anything for a while.
    pub fn stall(&mut self, node: NodeId, device: Device, for_us: u64) {
        match device {
            _ if !self.has_real_storage() => {}
            Device::Log | Device::Checkpointer => {
                self.inject_volume_fault(node, VolumeFault::Hang(Hang::Writes), for_us)
            }
            Device::Applier => self.inject_volume_fault(node, VolumeFault::Hang(Hang::All), for_us),
            Device::SnapshotCopier => {}
        }
        let until_us = self.now_us + for_us;
        let stalled_until_us = &mut self.machine_mut(node).stalled_until_us[device as usize];
        *stalled_until_us = until_us.max(*stalled_until_us);
    }

    /// Gives the node a small disk, whose reserve has this margin. It has no effect with real storage.
    pub fn shrink_disk(&mut self, node: NodeId, margin_bytes: u64) {
        self.machine_mut(node).small_margin_bytes = Some(margin_bytes);
    }

    /// Leaves the node's disk only its reserve for a while.
    pub fn fill_disk(&mut self, node: NodeId, for_us: u64) {
        self.machine_mut(node).full_until_us = self.now_us + for_us;
        if self.has_real_storage() {
            self.inject_volume_fault(node, VolumeFault::Fill(Fill::Leaving(0)), for_us);
        }
    }

    /// Makes each of the node's saves take this much longer from now on.
    pub fn slow_down(&mut self, node: NodeId, by_us: u64) {
        self.machine_mut(node).slowness_us = by_us;
    }

    /// Has the node's machine report that its host withholds this share of its time.
    pub fn report_steal(&mut self, node: NodeId, permille: u16) {
        self.machine_mut(node).stolen_permille = Some(permille);
    }

    pub(super) fn add_steal(&mut self, node: NodeId, receipt: &mut Receipt) {
        if let Some(noise) = &mut self.noise {
            receipt.stolen_permille = Some(noise.machine(node).stolen_permille());
        } else if let Some(permille) = self.machine(node).stolen_permille {
            (receipt.stolen_permille, receipt.write_us) = (Some(permille), Some(0));
        }
    }

    /// Makes the node's wall clock wrong by this much.
    pub fn set_clock(&mut self, node: NodeId, offset_us: i64) {
        self.machine_mut(node).wall_offset_us = offset_us;
        self.checkers.tokens.on_clock_set(offset_us);
    }

    /// Asks the node to transfer leadership.
    pub fn transfer_leadership(&mut self, node: NodeId) {
        self.input(0, node, Input::HandOver);
    }

    /// Tells the node that it is about to be stopped.
    pub fn leave(&mut self, node: NodeId) {
        self.input(0, node, Input::Command(Command::Leave));
    }

    /// Has an operator tell the shard to go on without these replicas.
    pub fn unsafe_recover(&mut self, shard: ShardId, left_out: Replicas) {
        let operator_command = OperatorCommand::UnsafeRecover(self.rng.any(), left_out);
        self.replicas_of(shard)
            .filter(|node| !left_out.contains(node.replica))
            .for_each(|node| self.operator_command(node, operator_command));
    }

    /// Has an operator initialize the shard a second time, as if it were new.
    pub fn initialize_again(&mut self, shard: ShardId) {
        let operator_command = OperatorCommand::Initialize(self.rng.any());
        self.reinitialized.push(shard);
        self.replicas_of(shard).for_each(|node| self.operator_command(node, operator_command));
    }

    /// Has an operator tell every replica that is up that its disk is no old copy, whether or not that is true.
    pub fn confirm_not_restored(&mut self, shard: ShardId) {
        for node in self.replicas_of(shard) {
            let until_us = self.now_us + CONFIRM_QUORUMS * self.settings.timing.quorum_us;
            if let Some(process) = &mut self.machine_mut(node).process {
                process.confirm_until_us = until_us;
                self.input(0, node, Input::ConfirmNotRestored);
            }
        }
    }

    /// Makes that statement true, as the manual says: a node that is on a copy is stopped for it, and then started again.
    pub fn confirm_truthfully(&mut self, shard: ShardId) {
        let runs_on_copy =
            |&node: &NodeId| self.machine(node).is_copy && self.machine(node).process.is_some();
        let copies = Vec::from_iter(self.replicas_of(shard).filter(runs_on_copy));
        copies.iter().for_each(|&node| self.crash(node, 0));
        self.confirm_not_restored(shard);
        copies.into_iter().for_each(|node| self.start(node));
    }

    /// Whether a true statement could cover a process of the shard that is recovering, and that none covers now.
    pub(crate) fn can_confirm_more(&self, shard: ShardId) -> bool {
        let machines =
            self.replicas_of(shard).map(|node| self.machine(node)).filter(|machine| !machine.is_copy);
        machines
            .flat_map(|machine| &machine.process)
            .any(|process| !process.recovered && !process.replica.borrow().is_confirmed())
    }

    /// Changes the setting for the shard's processes that start from now on.
    pub fn set_rollback_tolerance(&mut self, shard: ShardId, tolerance: u8) {
        self.rollback_tolerances[usize::from(shard)] = tolerance;
    }

    /// Changes the setting for the processes that start from now on. The checkers go by the first one.
    pub fn set_keep_tokens(&mut self, keep_ms: u64) {
        self.settings.keep_tokens_ms = keep_ms;
    }

    /// The replicas whose disks may lack something, and do not show it.
    pub(crate) fn rolled_back_disks(&self, shard: ShardId) -> impl Iterator<Item = NodeId> {
        self.replicas_of(shard)
            .filter(|&node| self.machine(node).suspect && self.machine(node).disk.log.hard.complete)
    }

    /// Whether the smallest setting that is in force in the node's shard allows for its disk to be an old copy too.
    pub(crate) fn can_roll_back(&self, node: NodeId) -> bool {
        let running = self
            .replicas_of(node.shard)
            .map(|peer| self.machine(peer))
            .filter(|machine| machine.process.is_some());
        let configured = self.rollback_tolerances[usize::from(node.shard)];
        let tolerance = running.map(|machine| machine.rollback_tolerance).fold(configured, u8::min);
        self.rolled_back_disks(node.shard).filter(|&peer| peer != node).count() < tolerance.into()
    }

    fn operator_command(&mut self, node: NodeId, operator_command: OperatorCommand) {
        self.machine_mut(node).operator_command = Some(operator_command);
        self.input(0, node, Input::OperatorCommand);
    }

    /// How many entries the expiry index of the node's store has.
    pub fn stored_deadlines(&self, node: NodeId) -> usize {
        self.machine(node)
            .process
            .as_ref()
            .map_or(0, |process| process.store.data.due(skein_data::ShardTime::at(u64::MAX)).len())
    }

    /// Takes a key out of the node's modelled store, as a fault that no checksum shows would.
    pub fn lose_key(&mut self, node: NodeId, key: &skein_data::Key) {
        self.process(node).store.data.remove(key);
    }

    /// Has the node's store save a checkpoint now.
    pub fn request_checkpoint(&mut self, node: NodeId) {
        self.input(0, node, Input::RequestCheckpoint);
    }
}
