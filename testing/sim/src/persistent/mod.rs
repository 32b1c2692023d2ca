//! The second half of a storage run: a minority of one shard's disks fail and stay failed, and the shard must keep serving.
//!
//! The cluster is idle and the network has no faults. A [`PersistentFault`] is injected, and clients write, read or do
//! nothing for a while. Then comes a [`FollowUp`], such as the restart of a healthy replica. Every request to a healthy node
//! must be answered in time, unless `docs/promises.md` allows the shard to wait ([`allowed_waits`]). An operator then ends
//! the wait, and the request must be answered after all.

mod allowed_waits;

use std::collections::BTreeMap;

use skein_data::{Answer, ShardId, Transaction};
use skein_env::sim::{Fill, Hang};
use skein_protocol::NodeId;

use crate::check::{CheckResult, Invariant, Violation, ensure};
use crate::coverage::StorageOutcome;
use crate::fault::{FollowUp, PersistentFault};
use crate::nemesis::Nemesis;
use crate::rng::Rng;
use crate::volume::VolumeFault;
use crate::world::{Topic, World};

/// What the disk threads' own timers may add to an outage. A transfer from a hung peer takes 5 s to fail.
const TRANSFERS_US: u64 = 10_000_000;
/// What damage may add: a repair is tried for 5 s before the store is replaced, which takes a restart.
const REPAIRS_US: u64 = 10_000_000;

/// A fault or an outage that lasts this many `quorum_us` is a long one. With the usual timers that is 10 s.
const LONG_QUORUMS: u64 = 10;
/// One request may need a statement, then a dead peer, and then a statement about that one.
const MOST_WAITS: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Traffic {
    None,
    Reads,
    Writes,
}

struct PersistentPhase<'a> {
    world: &'a mut World,
    nemesis: &'a Nemesis,
    rng: Rng,
    shard: ShardId,
    /// The workload's keys of this shard lie on that one.
    home: ShardId,
    /// The replicas with bad disks.
    victims: Vec<NodeId>,
    /// A replica with a healthy disk that has been killed, and stays down.
    dead: Option<NodeId>,
    /// When each replica was killed, and when the victims' disks began to hang.
    killed_us: BTreeMap<NodeId, u64>,
    hung_us: Option<u64>,
    /// The shard has needed an operator.
    has_waited: bool,
}

/// Runs the phase on one shard, and then clears the fault.
pub(crate) fn play(world: &mut World, nemesis: &Nemesis) -> CheckResult {
    let mut rng = Rng::new(world.rng.any());
    let (home, shard) = nemesis.workload.any_home(world, &mut rng);
    let victims = choose_victims(world, shard, &mut rng);
    if victims.is_empty() {
        return Ok(());
    }
    let (fault, follow_up) = (rng.pick(PersistentFault::ALL), rng.pick(FollowUp::ALL));
    let traffic = rng.pick(&[Traffic::None, Traffic::Reads, Traffic::Writes, Traffic::Writes]);
    let plan = format!("{fault:?} at {victims:?}, traffic {traffic:?}, then {follow_up:?}");
    world.trace(victims[0], Topic::Fault, || format!("PERSISTENT {plan}"));
    let mut phase = PersistentPhase {
        world,
        nemesis,
        rng,
        shard,
        home,
        victims,
        dead: None,
        killed_us: BTreeMap::new(),
        hung_us: None,
        has_waited: false,
    };
    phase.play(fault, traffic, follow_up).map_err(|violation| Violation {
        evidence: format!("under {plan}, {}", violation.evidence),
        ..violation
    })?;
    let PersistentPhase { world, victims, dead, .. } = phase;
    victims.into_iter().for_each(|victim| world.clear_volume_faults(victim));
    dead.into_iter().for_each(|node| world.start(node));
    Ok(())
}

/// Chooses a minority of the replicas. Disks that the nemesis has damaged come first, since they may have damage that is not
/// yet found.
fn choose_victims(world: &World, shard: ShardId, rng: &mut Rng) -> Vec<NodeId> {
    let replicas: Vec<_> = world.replicas_of(shard).collect();
    let mut victims: Vec<_> =
        world.replicas_of(shard).filter(|&node| world.machine(node).has_bad_disk()).collect();
    for _ in victims.len()..replicas.len() / 2 {
        let victim = world.leader(shard).filter(|_| rng.percent(50)).unwrap_or(rng.pick(&replicas));
        victims.extend(Some(victim).filter(|victim| !victims.contains(victim)));
    }
    victims
}

impl PersistentPhase<'_> {
    fn play(&mut self, fault: PersistentFault, traffic: Traffic, follow_up: FollowUp) -> CheckResult {
        self.world.coverage.count(fault, 1);
        self.world.coverage.count(follow_up, 1);
        let quorum_us = self.world.settings.timing.quorum_us;

        // So that there are tables to damage.
        self.serve(Traffic::Writes, quorum_us)?;
        self.inject(fault)?;
        let for_us = self.rng.pick(&[0, quorum_us, 4 * quorum_us, 4_000_000, self.long_us() + quorum_us]);
        self.serve(traffic, for_us)?;
        self.follow_up(follow_up)?;
        let for_us = self.rng.pick(&[quorum_us, 4 * quorum_us]);
        self.serve(Traffic::Writes, for_us)?;
        self.serve(Traffic::Reads, 0)?;
        self.world.coverage.count(StorageOutcome::ServedThroughout, (!self.has_waited).into());
        self.check_stalls()
    }

    /// A replica whose disk has hung for long must report a stall, unless its event loop hangs too.
    fn check_stalls(&self) -> CheckResult {
        let (now_us, quorum_us) = (self.world.now_us(), self.world.settings.timing.quorum_us);
        let has_hung_long = self.hung_us.is_some_and(|at_us| at_us + 6 * quorum_us < now_us);
        for &victim in self.victims.iter().filter(|_| has_hung_long) {
            let is_awake = self.world.machine(victim).last_turn_us + quorum_us > now_us;
            let is_silent =
                is_awake && self.world.status(victim).is_some_and(|status| status.stall.is_none());
            ensure!(!is_silent, Invariant::Availability, "{victim:?} reports no stall: {}", self.describe());
        }
        Ok(())
    }

    fn long_us(&self) -> u64 {
        LONG_QUORUMS * self.world.settings.timing.quorum_us
    }

    /// The longest that a client may have to retry.
    fn patience_us(&self) -> u64 {
        let is_damaged = self.victims.iter().any(|&victim| self.world.machine(victim).has_bad_disk());
        let repairs_us = if is_damaged { REPAIRS_US } else { 0 };
        10 * self.world.settings.timing.quorum_us + TRANSFERS_US + repairs_us
    }

    fn inject(&mut self, fault: PersistentFault) -> CheckResult {
        let volume_fault = match fault {
            PersistentFault::Full => VolumeFault::Fill(Fill::Leaving(0)),
            PersistentFault::ContinuouslyFull => VolumeFault::Fill(Fill::Greedy),
            PersistentFault::HungWrites => VolumeFault::Hang(Hang::Writes),
            PersistentFault::HungAll => VolumeFault::Hang(Hang::All),
            _ => return self.inject_damage(fault),
        };
        self.hung_us = matches!(volume_fault, VolumeFault::Hang(_)).then_some(self.world.now_us());
        self.victims
            .iter()
            .for_each(|&victim| self.world.inject_volume_fault(victim, volume_fault, u64::MAX));
        Ok(())
    }

    fn inject_damage(&mut self, fault: PersistentFault) -> CheckResult {
        let crashed = match fault {
            PersistentFault::Damage => Vec::new(),
            PersistentFault::PowerCutAndDamage => self.world.replicas_of(self.shard).collect(),
            _ => self.victims.clone(),
        };
        if fault == PersistentFault::DamageWithPeerDead {
            self.kill_for_good();
            self.serve(Traffic::Writes, self.long_us())?;
        }
        if !crashed.is_empty() && self.rng.percent(50) {
            self.diverge_checkpoints()?;
        }
        crashed.iter().for_each(|&node| self.kill(node));
        if matches!(
            fault,
            PersistentFault::CrashAndDamage
                | PersistentFault::DamageAndFull
                | PersistentFault::DamageBeforePeerDies
        ) {
            // Their peers move on meanwhile, and may no longer have what a repair needs.
            for _ in 0..self.rng.pick(&[0, 1, 3]) {
                self.serve(Traffic::Writes, self.world.settings.timing.quorum_us)?;
            }
        }
        for &victim in &self.victims {
            (0..self.rng.pick(&[1, 2, 6])).for_each(|_| self.world.damage(victim));
        }
        if fault == PersistentFault::DamageAndFull {
            let volume_fault = VolumeFault::Fill(self.rng.pick(&[Fill::Leaving(0), Fill::Greedy]));
            self.victims
                .iter()
                .for_each(|&victim| self.world.inject_volume_fault(victim, volume_fault, u64::MAX));
        }
        let started_us = self.world.now_us();
        crashed.iter().for_each(|&node| self.world.start(node));
        if fault == PersistentFault::DamageBeforePeerDies {
            // Until they have recovered, the peer's death leaves no majority.
            while self.victims.iter().any(|&victim| self.world.machine(victim).last_recovered_us < started_us)
            {
                let is_in_time = self.world.now_us() < started_us + self.patience_us();
                ensure!(
                    is_in_time,
                    Invariant::Availability,
                    "a damaged replica stays out: {}",
                    self.describe()
                );
                self.world.run_until(self.world.now_us() + 4 * self.nemesis.tick_us)?;
            }
            self.serve(Traffic::Writes, 0)?;
            self.kill_for_good();
        }
        Ok(())
    }

    /// Makes the victims checkpoint between two writes of the same keys, and their peers after the second. The victims'
    /// replay must then read versions that no peer still has, so damage to those cannot be repaired.
    fn diverge_checkpoints(&mut self) -> CheckResult {
        let request = self.nemesis.workload.probe(self.home, true, &mut self.rng);
        for are_victims in [true, false] {
            self.submit_until_done(&request)?;
            self.world.run_until(self.world.now_us() + self.world.settings.timing.election_us)?;
            for node in
                self.world.replicas_of(self.shard).filter(|node| self.victims.contains(node) == are_victims)
            {
                self.world.request_checkpoint(node);
            }
            self.world.run_until(self.world.now_us() + 10 * self.nemesis.tick_us)?;
        }
        Ok(())
    }

    fn follow_up(&mut self, follow_up: FollowUp) -> CheckResult {
        let leader = self.world.leader(self.shard);
        let restarted = match follow_up {
            FollowUp::Nothing => return Ok(()),
            FollowUp::HandOver => {
                leader.inspect(|&leader| self.world.transfer_leadership(leader));
                return Ok(());
            }
            FollowUp::RestartSound => vec![self.sound_replica()],
            FollowUp::RestartLeader => vec![leader.unwrap_or(self.victims[0])],
            FollowUp::RestartVictim => vec![self.victims[0]],
            FollowUp::RestartBoth => {
                self.follow_up(FollowUp::RestartVictim)?;
                let for_us = self.rng.pick(&[0, 1]) * self.long_us();
                self.serve(Traffic::Reads, for_us)?;
                vec![self.sound_replica()]
            }
            FollowUp::RestartShard => {
                self.world.replicas_of(self.shard).filter(|&node| self.dead != Some(node)).collect()
            }
        };
        restarted.iter().for_each(|&node| self.kill(node));
        let down_us = self.rng.pick(&[0, 10, 60]) * self.nemesis.tick_us;
        self.world.run_until(self.world.now_us() + down_us)?;
        restarted.iter().for_each(|&node| self.world.start(node));
        Ok(())
    }

    fn kill_for_good(&mut self) {
        let node = self.sound_replica();
        self.dead = Some(node);
        self.kill(node);
    }

    fn kill(&mut self, node: NodeId) {
        self.killed_us.insert(node, self.killed_since_recovery_us(node).unwrap_or(self.world.now_us()));
        self.world.crash(node, 0);
        self.world.nodes().for_each(|other| self.world.hint_lost(other, node, self.nemesis.tick_us));
    }

    fn is_sound(&self, node: NodeId) -> bool {
        !self.victims.contains(&node) && self.dead != Some(node) && !self.world.machine(node).has_bad_disk()
    }

    fn sound_replica(&mut self) -> NodeId {
        let is_up = |node: &NodeId| !self.victims.contains(node) && self.dead != Some(*node);
        let sound = Vec::from_iter(self.world.replicas_of(self.shard).filter(is_up));
        self.rng.pick(&sound)
    }

    /// Makes requests one after another, for at least this long. Each must succeed in time.
    fn serve(&mut self, traffic: Traffic, for_us: u64) -> CheckResult {
        let (until_us, requests) = (self.world.now_us() + for_us, self.rng.pick(&[3, 8, 20]));
        loop {
            if traffic != Traffic::None {
                let request =
                    self.nemesis.workload.probe(self.home, traffic == Traffic::Writes, &mut self.rng);
                self.submit_until_done(&request)?;
            }
            if self.world.now_us() >= until_us {
                return Ok(());
            }
            self.world.run_until(self.world.now_us() + for_us / requests)?;
        }
    }

    fn submit_until_done(&mut self, request: &Transaction) -> CheckResult {
        let (mut began_us, retry_us) = (self.world.now_us(), self.world.settings.timing.retry_us);
        let (mut patience_us, mut waits) = (0, 0);
        let mut ticket = None;
        loop {
            if ticket.is_none() {
                let delegates = Vec::from_iter(self.world.nodes().filter(|&node| self.is_sound(node)));
                ticket = self.world.submit(self.rng.pick(&delegates), request.clone());
            }
            let waited_us = self.world.now_us() - began_us;
            self.world
                .run_until(self.world.now_us() + (waited_us / 8).clamp(self.nemesis.tick_us, 8 * retry_us))?;
            let reply = ticket.and_then(|ticket| self.world.reply(ticket)).cloned();
            if matches!(reply, Some(Ok(Answer::Committed(_)))) {
                return Ok(());
            }
            ticket = ticket.filter(|_| reply.is_none());
            patience_us = self.patience_us().max(patience_us);
            if waited_us >= patience_us {
                let wait = self.allowed_wait().filter(|_| waits < MOST_WAITS);
                ensure!(
                    wait.is_some(),
                    Invariant::Availability,
                    "shard {} does not serve for {} s: {}",
                    self.shard,
                    waited_us / 1_000_000,
                    self.describe()
                );
                wait.into_iter().for_each(|wait| self.end_wait(wait));
                (began_us, waits) = (self.world.now_us(), waits + 1);
            }
        }
    }

    fn describe(&self) -> String {
        let describe = |node| match self.world.status(node) {
            None => format!("{node:?} is down"),
            Some(status) => {
                let waiting = status.waiting.map(|waiting| format!(" ({waiting:?})")).unwrap_or_default();
                let (role, applied, log) = (status.role, status.applied_index, status.log_index);
                let stall =
                    status.stall.map(|stall| format!(" with a stalled {stall:?}")).unwrap_or_default();
                format!("{node:?} is {role}{waiting}{stall} and has applied {applied} of {log}")
            }
        };
        Vec::from_iter(self.world.replicas_of(self.shard).map(describe)).join("; ")
    }
}
