//! Carries out a replica's effects as a server would, and models the disk work that they start.

use std::cell::LazyCell;

use skein_data::{MapStore, Space};
use skein_protocol::{Checkpoint, Delivery, Effect, Event, Index, NodeId, Save, SpoolJob};

use super::machine::{Process, StoreJob};
use super::{Device, Input, Local, Milestone, Topic, Trigger, World, trace};
use crate::check::{self, CheckResult, Invariant, ensure};
use crate::coverage::Observation;
use crate::disk::StoreImage;

impl World {
    pub(super) fn process(&mut self, node: NodeId) -> &mut Process {
        self.machine_mut(node).process.as_mut().expect("only a running node does anything")
    }

    /// Tells a running node whether its disk is [depleted](skein_protocol::Replica::set_depleted).
    pub fn deplete_disk(&mut self, node: NodeId, is_depleted: bool) {
        self.input(0, node, Input::Disk(skein_disk::Event::Depleted(is_depleted)));
    }

    pub(super) fn check_commit(&mut self, node: NodeId) -> CheckResult {
        let process = self.process(node);
        let commit = process.replica.borrow().status().commit_index;
        // With no save under way, the disk says which block that is.
        if process.awaits_receipt || std::mem::replace(&mut process.checked_commit, commit) == commit {
            return Ok(());
        }
        let shard = self.replicas_of(node.shard).map(|replica| self.machine(self.latest_machine(replica)));
        let shard = Vec::from_iter(shard);
        let committed = self.machine(node).disk.position(commit);
        // With a bad disk among them, there is no election before that replica has recovered.
        if shard.iter().any(|machine| machine.suspect) {
            return Ok(());
        }
        // A machine whose twin has taken over has no vote until it recovers, but the others can elect without it.
        let voters = shard.iter().filter(|machine| !machine.has_lost_to_duplicate);
        check::durability::check_committed(node, committed, shard.len(), voters.map(|machine| &machine.disk))
    }

    pub(super) fn carry_out(&mut self, node: NodeId, effect: Effect) -> CheckResult {
        self.check_sealing(node, &effect)?;
        let process_id = self.process_id(node);
        self.checkers
            .changes
            .iter_mut()
            .try_for_each(|changes| changes.on_effect(node, process_id, &effect))?;
        let effect = if self.has_real_storage() { self.give_real_disk(node, effect)? } else { Some(effect) };
        let Some(effect) = effect else { return Ok(()) };
        match effect {
            Effect::Send(to, message) => {
                self.checkers.genuineness.on_send(self.replica_on(node), to, &message)?;
                self.watch_twin(node, &message);
                self.paths.iter_mut().for_each(|paths| paths.on_send(&message));
                self.send(node, to, message);
            }
            Effect::CheckAlive { peer, asked_us } => self.check_alive(node, peer, asked_us),
            Effect::Save(save) => {
                self.begin_save(node, *save)?;
                self.stamp_save(node);
                self.start_device(node, Device::Log);
            }
            Effect::KeepSeal(replica, kept) => self.machine(node).memory.seal().keep(replica, kept),
            Effect::ClaimSeal(claim) => self.machine(node).memory.seal().set_claim(claim),
            Effect::Seal(epoch) => self.machine(node).memory.seal().set(epoch),
            Effect::Apply { index, deliveries, .. } => {
                self.give_store(node, StoreJob::Apply(index, deliveries))
            }
            Effect::Checkpoint(checkpoint) => self.give_store(node, StoreJob::Checkpoint(checkpoint)),
            Effect::FetchSnapshot { from, origin, beyond, goal, .. } => {
                self.trace(node, Topic::Group, || {
                    format!("asks {from:?} for a snapshot beyond {}", beyond.index)
                });
                let from = self.counterpart(node, from).unwrap_or(from);
                // What arrives is as old as the copying was long.
                let lender = &self.machine(from).disk;
                let offered = lender.store.clone().filter(|_| lender.log.hard.origin == origin);
                let offered = offered.filter(|(checkpoint, _)| checkpoint.is_wanted(beyond, &goal));
                self.process(node).snapshot_wanted = Some((from, offered));
                self.start_device(node, Device::SnapshotCopier);
            }
            Effect::Spool(job) => self.work_on_spool(node, job),
            Effect::FindDue { after, time, most } => {
                self.input(self.conditions.disk_us, node, Input::FindDue { after, time, most })
            }
            // It reads at once, so that its records are as old as they can be.
            Effect::Fetch(fetch) => {
                let (took_us, data) = (self.walk_us(), &self.process(node).store.data);
                let fetched = fetch.carry_out(|key| Some(data.get(key).cloned()));
                self.input(took_us, node, Input::Disk(skein_disk::Event::Fetched(fetched.into())))
            }
            Effect::Walk(leg) => {
                let took_us = self.walk_us();
                self.input(took_us, node, Input::Walk(leg))
            }
            Effect::Export(number, export) => {
                self.input(self.conditions.disk_us, node, Input::Export(number, export))
            }
            Effect::KeepKeySnapshots(ids) => {
                let snapshots = &mut self.process(node).key_snapshots;
                *snapshots = ids.into_iter().map(|id| (id, snapshots.remove(&id).flatten())).collect();
            }
            Effect::Reply(ticket, reply) => {
                self.witnessing.on_reply(ticket);
                self.answer(node, ticket, reply)?
            }
            Effect::ReplyUnconfirmed(ticket, answer, term) => {
                self.on_unconfirmed(node, ticket, answer, term)?
            }
            Effect::Report(event) => self.on_report(node, event)?,
        }
        Ok(())
    }

    /// Has a running node lose all that is in its spool, and returns whether there was anything.
    pub fn lose_spool(&mut self, node: NodeId) -> bool {
        !std::mem::take(&mut self.process(node).spool).is_empty()
    }

    fn work_on_spool(&mut self, node: NodeId, job: SpoolJob) {
        match job {
            SpoolJob::Append { after, blocks } => self.process(node).spool.push((after, blocks)),
            SpoolJob::Close => self.process(node).spool.clear(),
            SpoolJob::Read(read) => {
                if self.rng.percent(self.conditions.snapshot_failure_percent / 4) {
                    self.lose_spool(node);
                }
                let blocks = self.process(node).spool.iter().find_map(|(after, blocks)| {
                    let rest = blocks.get(read.after.index.checked_sub(*after)? as usize..)?;
                    (!rest.is_empty()).then(|| rest.to_vec())
                });
                self.trace(node, Topic::Disk, || format!("reads its spool after {}", read.after.index));
                let event = skein_disk::Event::Unspooled(read, blocks.unwrap_or_default());
                self.input(self.conditions.disk_us, node, Input::Disk(event));
            }
        }
    }

    fn on_report(&mut self, node: NodeId, event: Event) -> CheckResult {
        self.trace(node, Topic::of_event(&event), || trace::event(&event));
        if event == Event::Recovered {
            self.process(node).recovered = true;
            let (now_us, machine) = (self.now_us, self.machine_mut(node));
            (machine.last_recovered_us, machine.suspect, machine.is_copy) = (now_us, false, false);
            self.prevail(node);
        } else if event == Event::Promoted {
            self.reroute(node.shard, self.machine(node).percents_after_promotion);
        } else if let Event::Moved(result) = event {
            self.move_results.push(result);
        } else if let Event::Heard(heard) = &event {
            self.heard.push((node, heard.clone()));
        } else if let Event::Woken(waiters) = &event {
            self.woken.extend(waiters.iter().map(|&waiter| (node, waiter)));
        } else if event == Event::Superseded {
            self.schedule(self.conditions.delay_us, node, Local::Superseded);
        } else if let Event::DiskLoss(loss) = event {
            ensure!(
                self.machine(node).suspect || self.machine(node).has_duplicate,
                Invariant::Durability,
                "{node:?} has a sound disk, yet {loss}"
            );
        } else if let Event::Unanswerable(ticket) = event {
            let has_rival = self.replica_on(node) != node || self.machine(node).has_duplicate;
            let has_lost_shard = !self.process(node).replica.borrow().slot_map().roster().removed.is_empty();
            // The others may have removed its own shard, and forgotten its requests.
            let is_leaving = !self.latest_map().is_active(node.shard);
            ensure!(
                has_rival || has_lost_shard || is_leaving,
                Invariant::Liveness,
                "{node:?} hangs up on #{ticket}"
            );
        } else if let Event::Diverged(index) = event {
            ensure!(
                false,
                Invariant::Durability,
                "{node:?} has committed block {index}, which its shard lacks"
            );
        } else if let Event::LogRegression(regression) = event {
            let was_emptied = self.reinitialized.contains(&regression.shard);
            ensure!(was_emptied, Invariant::Durability, "{node:?} {regression}");
        }
        let true_wall_us = self.true_wall_us();
        self.checkers.verdicts.offers.on_event(node.shard, &event, true_wall_us);
        self.checkers.on_event(self.replica_on(node), &event)
    }

    pub(super) fn begin_save(&mut self, node: NodeId, save: Save) -> CheckResult {
        self.checkers.finality.on_blocks(self.replica_on(node), &save.blocks)?;
        let process = self.process(node);
        let status = process.replica.borrow().status();
        assert!(!std::mem::replace(&mut process.awaits_receipt, true), "two saves are under way");
        process.save = Some(save);
        check::memory::check_bounds(node, &status, &self.settings, &self.checkers.history.calls)
    }

    fn give_store(&mut self, node: NodeId, job: StoreJob) {
        self.process(node).store_jobs.push_back(job);
        self.start_device(node, Device::Applier);
    }

    fn start_device(&mut self, node: NodeId, device: Device) {
        if let (Device::Log, Some(noise)) = (device, &mut self.noise) {
            let took_us = noise.save_us(node, self.now_us);
            return self.schedule(took_us, node, Local::Done(device));
        }
        let slowness_us = self.machine(node).slowness_us;
        let Self { conditions, rng, .. } = self;
        let work_us = match device {
            Device::Log => slowness_us + conditions.work_us(conditions.straggling_saves_percent, rng),
            Device::Applier | Device::Checkpointer => {
                conditions.work_us(conditions.straggling_stores_percent, rng)
            }
            Device::SnapshotCopier => 2 * conditions.delay_us + conditions.work_us(50, rng),
        };
        self.schedule(work_us, node, Local::Done(device));
    }

    /// A device has finished the first thing that it was given.
    pub(super) fn on_done(&mut self, node: NodeId, device: Device) -> CheckResult {
        let stalled_until_us = self.machine(node).stalled_until_us[device as usize];
        if stalled_until_us > self.now_us {
            self.schedule(stalled_until_us - self.now_us, node, Local::Done(device));
            return Ok(());
        }
        let input = match device {
            Device::Log => self.finish_save(node),
            Device::Applier => self.finish_store_job(node)?,
            Device::Checkpointer => self.finish_checkpoint(node),
            Device::SnapshotCopier => self.finish_copying(node),
        };
        input.map_or(Ok(()), |input| self.deliver_input(node, input))
    }

    pub(super) fn finish_save(&mut self, node: NodeId) -> Option<Input> {
        let save = self.process(node).save.take()?;
        let machine = self.machine_mut(node);
        let (base, clock) = (machine.disk.log.base, machine.disk.log.hard.clock);
        machine.write(&save);
        machine.end_save();
        if save.base != base && !save.reset {
            self.coverage.observe(Observation::LogTrimmed);
        }
        if !save.blocks.is_empty() {
            self.triggers.push((node, Trigger::Milestone(Milestone::SavedBlocks)));
        } else if save.hard.clock > clock {
            self.triggers.push((node, Trigger::Milestone(Milestone::SavedClock)));
        }
        self.trace(node, Topic::Disk, || trace::save(&save));
        Some(Input::Saved(match &mut self.noise {
            Some(noise) => save.done().written_in(noise.machine(node).write_us),
            None => save.done(),
        }))
    }

    pub(super) fn apply_to_model(
        &mut self,
        node: NodeId,
        index: Index,
        deliveries: &[Delivery],
    ) -> CheckResult {
        let (number, true_wall_us) = (self.number(node), self.true_wall_us());
        let Some(process) = &mut self.machines[number].process else { return Ok(()) };
        let mut runs = crate::check::plain::PlainRuns::default();
        for (at, delivery) in deliveries.iter().enumerate() {
            let is_first =
                self.checkers.on_applied(node, process.store.deliveries, delivery, true_wall_us)?;
            self.paths.iter_mut().filter(|_| is_first).for_each(|paths| paths.on_delivery(delivery));
            crate::check::plain::check_certified(delivery, &process.store.data)?;
            let writes = self.checkers.verdicts.apply(node, delivery, &mut process.store)?;
            runs.check(&deliveries[at..], &writes, &process.store.data)?;
            self.checkers.lifetimes.on_stored(node.shard, delivery.proposed.window.time(), &writes);
            if is_first && self.storage.is_some() {
                crate::check::scratch::check(delivery, &process.store.data, &writes, index as usize)?;
            }
            if is_first {
                let mortal = writes
                    .iter()
                    .filter(|(_, record)| record.as_ref().is_some_and(|it| it.deadline_ms.is_some()));
                self.checkers.history.mortal.extend(mortal.map(|(key, _)| key.clone()));
                let asked = self.checkers.history.asked(delivery.id);
                let map = LazyCell::new(|| process.store.add_to(&self.founding));
                let served = process.store.data.keys().filter(|&key| map.shard_of(key) == node.shard);
                self.checkers.watches.on_delivery(delivery, asked, &writes, served)?;
                if let Some(changes) = &mut self.checkers.changes {
                    changes.on_delivery(node.shard, delivery, &writes, &process.store.data);
                }
            }
            process.store.write(writes);
            if is_first {
                crate::check::plain::check_contradiction(delivery, &process.store.data)?;
            }
            if let Some(snapshot) = process.key_snapshots.get_mut(&delivery.id) {
                *snapshot = Some(process.store.data.clone());
            }
        }
        process.applied = index;
        self.trace(node, Topic::Disk, || trace::applied(index, deliveries));
        Ok(())
    }

    /// Drops what a store may drop at a checkpoint, and returns what is left.
    pub(super) fn checkpoint_model(&mut self, node: NodeId, checkpoint: &Checkpoint) -> StoreImage {
        self.process(node).store.drop_old(Space::Deletion, checkpoint);
        if self.process(node).store.drop_old(Space::Token, checkpoint) {
            self.coverage.observe(Observation::TokenDropped);
        }
        if self.process(node).store.data.drop_orphans() {
            self.coverage.observe(Observation::PageDropped);
        }
        self.process(node).store.clone()
    }

    fn finish_store_job(&mut self, node: NodeId) -> CheckResult<Option<Input>> {
        let machine = self.machine_mut(node);
        let Some(process) = &mut machine.process else { return Ok(None) };
        match process.store_jobs.pop_front() {
            Some(StoreJob::Apply(index, deliveries)) => {
                self.apply_to_model(node, index, &deliveries)?;
                // The store runs on a thread of its own, so the replica may see it further along than reported.
                let lag_us =
                    self.conditions.work_us(self.conditions.straggling_stores_percent, &mut self.rng);
                self.input(lag_us, node, Input::Applied(index));
            }
            Some(StoreJob::Checkpoint(checkpoint)) => {
                let image = self.checkpoint_model(node, &checkpoint);
                self.process(node).unflushed.push_back((checkpoint, image));
                self.start_device(node, Device::Checkpointer);
            }
            Some(StoreJob::Install(checkpoint, image)) => {
                process.unflushed.clear();
                process.store = image.clone();
                machine.disk.store = Some((checkpoint.clone(), image));
                self.trace(node, Topic::Disk, || format!("installs a snapshot at {:?}", checkpoint.position));
                self.input(self.conditions.disk_us, node, Input::Snapshot(Some(checkpoint)));
            }
            None => {}
        }
        Ok(None)
    }

    fn finish_checkpoint(&mut self, node: NodeId) -> Option<Input> {
        let (checkpoint, image) = self.process(node).unflushed.pop_front()?;
        let position = checkpoint.position;
        self.machine_mut(node).disk.store = Some((checkpoint, image));
        self.trace(node, Topic::Disk, || format!("checkpoints at {position:?}"));
        Some(Input::Checkpointed(position.index))
    }

    fn finish_copying(&mut self, node: NodeId) -> Option<Input> {
        let (from, offered) = self.process(node).snapshot_wanted.take()?;
        let works = self.can_reach(node, from) && !self.rng.percent(self.conditions.snapshot_failure_percent);
        match offered.filter(|_| works) {
            Some((checkpoint, image)) => {
                self.give_store(node, StoreJob::Install(checkpoint, image));
                None
            }
            None => {
                self.coverage.observe(Observation::SnapshotFailed);
                self.trace(node, Topic::Disk, || "gets no snapshot".into());
                Some(Input::Snapshot(None))
            }
        }
    }
}
