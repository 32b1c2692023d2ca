//! Random schedules in which a shard goes back to a backup, and folders from before that turn up.

use std::collections::BTreeSet;

use skein_data::SlotMap;
use skein_protocol::{Event, History, NodeId, Settings};

use crate::unchecked::{Disk, UncheckedCluster, nodes};

const HOUR_US: u64 = 3_600_000_000;

struct Run {
    cluster: UncheckedCluster,
    rng: fastrand::Rng,
    all: Vec<NodeId>,
    /// The folders from before the restore, once the restored shard has acknowledged a write.
    abandoned: Vec<Disk>,
    /// The nodes that have been given an abandoned folder or an empty one, and have not recovered since.
    on_abandoned: BTreeSet<NodeId>,
    on_empty: BTreeSet<NodeId>,
    /// The longest log that a sound replica has known to be committed.
    committed: History,
}

impl Run {
    fn pick(&mut self) -> NodeId {
        self.all[self.rng.usize(..self.all.len())]
    }

    fn write(&mut self) -> bool {
        let node = self.pick();
        self.cluster.set(node, &[0], "value", 100)
    }

    /// Does what a service manager would, and checks that no sound replica has left the shard's history.
    fn check(&mut self) {
        for node in self.all.clone() {
            let events = self.cluster.events(node).to_vec();
            if events.contains(&Event::Recovered) {
                self.on_abandoned.remove(&node);
                self.on_empty.remove(&node);
            }
            assert!(!events.iter().any(|event| matches!(event, Event::Diverged(_))), "{node:?} gives up");
            let own = self.cluster.status(node).committed;
            if !self.on_abandoned.contains(&node) {
                let agrees = !own.contradicts(self.committed.end()) && !self.committed.contradicts(own.end());
                assert!(agrees, "{node:?} has committed {own:?}, and the shard {:?}", self.committed);
                if own.end().index > self.committed.end().index {
                    self.committed = own;
                }
            }
            if events.contains(&Event::Superseded) {
                self.cluster.restart(node);
            }
        }
    }

    fn run(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds.div_ceil(20) {
            self.cluster.run(milliseconds.min(20));
            self.check();
        }
    }

    fn confirm(&mut self) {
        if self.on_abandoned.is_empty() {
            self.cluster.confirm(&self.all);
        }
    }

    fn empty(&mut self, node: NodeId) {
        self.cluster.start_on(node, Disk::default());
        self.on_abandoned.remove(&node);
        self.on_empty.insert(node);
    }

    fn step(&mut self) {
        let node = self.pick();
        let bad = self.on_abandoned.iter().chain(&self.on_empty);
        let can_spare = bad.filter(|&&other| other != node).count() < self.all.len() / 2;
        match self.rng.u8(..16) {
            0..3 => (0..self.rng.u8(1..20)).for_each(|_| _ = self.write()),
            3 | 4 => self.cluster.isolated = [node].into(),
            5 => _ = self.cluster.isolated.insert(node),
            6 => self.cluster.isolated.clear(),
            7 => self.cluster.restart(node),
            8 => self.all.iter().for_each(|&node| self.cluster.restart(node)),
            9 => {
                for _ in 0..self.rng.u8(1..12) {
                    self.write();
                    self.all.iter().for_each(|&node| self.cluster.replica(node).request_checkpoint());
                }
            }
            10 if can_spare => self.empty(node),
            11 | 12 if can_spare && !self.abandoned.is_empty() => {
                self.cluster.start_on(node, self.abandoned[usize::from(node.replica)].clone());
                self.on_empty.remove(&node);
                self.on_abandoned.insert(node);
            }
            13 => self.confirm(),
            14 => self.cluster.failing_snapshots = self.rng.u32(1..4),
            _ => {}
        }
        let most = [3, 12, 200, 2_500][self.rng.usize(..4)];
        let milliseconds = self.rng.u64(1..=most);
        self.run(milliseconds);
    }

    fn play(&mut self) {
        (0..self.rng.u8(..3)).for_each(|_| self.step());
        self.serve();
        let backup: Vec<_> = self.all.iter().map(|&node| self.cluster.disk(node)).collect();
        self.cluster.wall_us += HOUR_US;
        self.all.iter().for_each(|&node| self.cluster.restart(node));
        (0..self.rng.u8(1..12)).for_each(|_| self.step());
        let abandoned = self.all.iter().map(|&node| self.cluster.disk(node)).collect();

        self.cluster.wall_us = if self.rng.bool() { 1_000_000 } else { 2 * HOUR_US };
        self.all.iter().zip(backup).for_each(|(&node, disk)| self.cluster.start_on(node, disk));
        (self.committed, self.on_empty) = Default::default();
        self.cluster.isolated.clear();
        while self.all.iter().any(|&node| !self.cluster.events(node).contains(&Event::Recovered)) {
            self.cluster.run(1);
        }
        self.cluster.isolated = (0..self.rng.usize(..=self.all.len() / 2)).map(|_| self.pick()).collect();
        assert!((0..500).any(|_| self.write()), "the restored shard does not serve");
        self.check();
        self.abandoned = abandoned;
        (0..self.rng.u8(1..25)).for_each(|_| self.step());

        self.on_abandoned.clone().into_iter().for_each(|node| self.empty(node));
        self.serve();
    }

    /// Ends the faults, after which all replicas must take part.
    fn serve(&mut self) {
        self.cluster.isolated.clear();
        for _ in 0..60 {
            self.confirm();
            self.run(500);
            if self.all.iter().all(|&node| self.cluster.set(node, &[0], "value", 100)) {
                return self.check();
            }
        }
        let waits = Vec::from_iter(self.all.iter().map(|&node| self.cluster.status(node).waiting));
        panic!("the shard does not serve: {waits:?}");
    }
}

#[test]
fn abandoned_folders_never_change_the_history() {
    for seed in 0..100 {
        println!("seed {seed}");
        let mut rng = fastrand::Rng::with_seed(seed);
        let all = nodes(0, if rng.bool() { "abc" } else { "abcde" });
        let mut settings = Settings::new(SlotMap::even(1), all.len() as u8);
        settings.timing.pace_us = 0;
        let (abandoned, on_abandoned, on_empty, committed) = Default::default();
        let cluster = UncheckedCluster::new(settings);
        Run { cluster, rng, all, abandoned, on_abandoned, on_empty, committed }.play();
    }
}
