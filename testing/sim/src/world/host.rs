//! What a real node does with its replica's effects, and the slow work that follows from them.

use skein_data::MapStore;
use skein_protocol::{Checkpoint, Delivery, Effect, Event, Index, NodeId, Save};

use super::machine::{Process, StoreJob};
use super::{Device, Input, Local, Moment, Step, Topic, World, narration};
use crate::check::{self, Verdict};
use crate::coverage::Sight;
use crate::disk::Image;

impl World {
    pub(super) fn process(&mut self, node: NodeId) -> &mut Process {
        self.machine_mut(node).process.as_mut().expect("only a running node does anything")
    }

    pub(super) fn check_commit(&mut self, node: NodeId) -> Verdict {
        let process = self.process(node);
        let commit = process.replica.borrow().status().commit_index;
        // With no save under way, the disk says which block that is.
        if process.awaits_receipt || std::mem::replace(&mut process.checked_commit, commit) == commit {
            return Ok(());
        }
        let first = self.number(NodeId { replica: 0, ..node });
        let shard = &self.machines[first..][..self.settings.replicas.into()];
        let committed = self.machine(node).disk.position(commit);
        // With a bad disk among them, there is no election before that replica has recovered.
        if shard.iter().any(|machine| machine.suspect) {
            return Ok(());
        }
        check::durability::check_committed(node, committed, shard.iter().map(|machine| &machine.disk))
    }

    pub(super) fn carry_out(&mut self, node: NodeId, effect: Effect) -> Verdict {
        let effect = if self.has_real_storage() { self.give_real_disk(node, effect)? } else { Some(effect) };
        let Some(effect) = effect else { return Ok(()) };
        match effect {
            Effect::Send(to, message) => {
                self.checkers.genuineness.on_send(self.replica_on(node), to, &message)?;
                self.send(node, to, message);
            }
            Effect::CheckAlive { peer, asked_us } => self.check_alive(node, peer, asked_us),
            Effect::Save(save) => {
                self.begin_save(node, save)?;
                self.set_to_work(node, Device::Log);
            }
            Effect::Apply { index, deliveries } => self.give_store(node, StoreJob::Apply(index, deliveries)),
            Effect::Checkpoint(checkpoint) => self.give_store(node, StoreJob::Checkpoint(checkpoint)),
            Effect::FetchSnapshot { from, origin, beyond, .. } => {
                self.narrate(node, Topic::Group, || format!("asks {from:?} for a snapshot beyond {beyond}"));
                // What arrives is as old as the copying was long.
                let lender = &self.machine(from).disk;
                let offered = lender.store.clone().filter(|_| lender.log.hard.origin == origin);
                let offered = offered.filter(|(checkpoint, _)| checkpoint.position.index > beyond);
                self.process(node).snapshot_wanted = Some((from, offered));
                self.set_to_work(node, Device::SnapshotCopier);
            }
            Effect::FindDue { now_ms, most } => {
                self.input(self.weather.disk_us, node, Input::FindDue { now_ms, most })
            }
            Effect::Walk(leg) => self.input(self.weather.disk_us, node, Input::Walk(leg)),
            Effect::Reply(ticket, reply) => self.answer(node, ticket, reply)?,
            Effect::Report(event) => {
                self.narrate(node, Topic::of_event(&event), || narration::event(&event));
                if event == Event::Recovered {
                    self.process(node).recovered = true;
                    self.machine_mut(node).last_recovered_us = self.now_us;
                } else if event == Event::Superseded {
                    self.schedule(self.weather.delay_us, node, Local::Superseded);
                }
                self.checkers.on_event(self.replica_on(node), &event)?;
            }
        }
        Ok(())
    }

    pub(super) fn begin_save(&mut self, node: NodeId, save: Save) -> Verdict {
        self.checkers.finality.on_blocks(self.replica_on(node), &save.blocks)?;
        let process = self.process(node);
        let status = process.replica.borrow().status();
        assert!(!std::mem::replace(&mut process.awaits_receipt, true), "two saves are under way");
        process.save = Some((save, process.recovered));
        check::memory::check_bounds(node, &status, &self.settings)
    }

    fn give_store(&mut self, node: NodeId, job: StoreJob) {
        self.process(node).store_jobs.push_back(job);
        self.set_to_work(node, Device::Applier);
    }

    fn set_to_work(&mut self, node: NodeId, device: Device) {
        let slowness_us = self.machine(node).slowness_us;
        let Self { weather, dice, .. } = self;
        let work_us = match device {
            Device::Log => slowness_us + weather.work_us(weather.straggling_saves_percent, dice),
            Device::Applier | Device::Checkpointer => {
                weather.work_us(weather.straggling_stores_percent, dice)
            }
            Device::SnapshotCopier => 2 * weather.delay_us + weather.work_us(50, dice),
        };
        self.schedule(work_us, node, Local::Done(device));
    }

    /// A device has finished the first thing that it was given.
    pub(super) fn on_done(&mut self, node: NodeId, device: Device) -> Verdict {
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
        input.map_or(Ok(()), |input| self.hand_in(node, input))
    }

    pub(super) fn finish_save(&mut self, node: NodeId) -> Option<Input> {
        let (save, recovered) = self.process(node).save.take()?;
        let machine = self.machine_mut(node);
        let (base, clock) = (machine.disk.log.base, machine.disk.log.hard.clock);
        machine.write(&save);
        machine.suspect &= !recovered;
        if save.base != base && !save.reset {
            self.coverage.see(Sight::LogTrimmed);
        }
        if !save.blocks.is_empty() {
            self.moments.push((node, Moment::Step(Step::SavedBlocks)));
        } else if save.hard.clock > clock {
            self.moments.push((node, Moment::Step(Step::SavedClock)));
        }
        self.narrate(node, Topic::Disk, || narration::save(&save));
        Some(Input::Saved(save.done()))
    }

    pub(super) fn apply_to_model(&mut self, node: NodeId, index: Index, deliveries: &[Delivery]) -> Verdict {
        let (number, true_wall_us) = (self.number(node), self.true_wall_us());
        let Some(process) = &mut self.machines[number].process else { return Ok(()) };
        for delivery in deliveries {
            self.checkers.on_applied(node, process.store.deliveries, delivery, true_wall_us)?;
            let writes = self.checkers.verdicts.apply(node, delivery, &process.store.data)?;
            self.checkers.lifetimes.on_stored(&writes);
            process.store.write(writes);
        }
        process.applied = index;
        self.narrate(node, Topic::Disk, || narration::applied(index, deliveries));
        Ok(())
    }

    /// Drops what a store may drop at a checkpoint, and returns what is left.
    pub(super) fn checkpoint_model(&mut self, node: NodeId, checkpoint: &Checkpoint) -> Image {
        if self.process(node).store.drop_old_tokens(checkpoint) {
            self.coverage.see(Sight::TokenDropped);
        }
        if self.process(node).store.data.drop_orphans() {
            self.coverage.see(Sight::PageDropped);
        }
        self.process(node).store.clone()
    }

    fn finish_store_job(&mut self, node: NodeId) -> Verdict<Option<Input>> {
        let machine = self.machine_mut(node);
        let Some(process) = &mut machine.process else { return Ok(None) };
        match process.store_jobs.pop_front() {
            Some(StoreJob::Apply(index, deliveries)) => {
                self.apply_to_model(node, index, &deliveries)?;
                // The store runs on a thread of its own, so the replica may see it further along than reported.
                let lag_us = self.weather.work_us(self.weather.straggling_stores_percent, &mut self.dice);
                self.input(lag_us, node, Input::Applied(index));
            }
            Some(StoreJob::Checkpoint(checkpoint)) => {
                let image = self.checkpoint_model(node, &checkpoint);
                self.process(node).unflushed.push_back((checkpoint, image));
                self.set_to_work(node, Device::Checkpointer);
            }
            Some(StoreJob::Install(checkpoint, image)) => {
                process.unflushed.clear();
                process.store = image.clone();
                machine.disk.store = Some((checkpoint.clone(), image));
                self.narrate(node, Topic::Disk, || {
                    format!("installs a snapshot at {:?}", checkpoint.position)
                });
                self.input(self.weather.disk_us, node, Input::Snapshot(Some(checkpoint)));
            }
            None => {}
        }
        Ok(None)
    }

    fn finish_checkpoint(&mut self, node: NodeId) -> Option<Input> {
        let (checkpoint, image) = self.process(node).unflushed.pop_front()?;
        let position = checkpoint.position;
        self.machine_mut(node).disk.store = Some((checkpoint, image));
        self.narrate(node, Topic::Disk, || format!("checkpoints at {position:?}"));
        Some(Input::Checkpointed(position.index))
    }

    fn finish_copying(&mut self, node: NodeId) -> Option<Input> {
        let (from, offered) = self.process(node).snapshot_wanted.take()?;
        let works = self.can_reach(node, from) && !self.dice.percent(self.weather.snapshot_failure_percent);
        match offered.filter(|_| works) {
            Some((checkpoint, image)) => {
                self.give_store(node, StoreJob::Install(checkpoint, image));
                None
            }
            None => {
                self.coverage.see(Sight::SnapshotFailed);
                self.narrate(node, Topic::Disk, || "gets no snapshot".into());
                Some(Input::Snapshot(None))
            }
        }
    }
}
