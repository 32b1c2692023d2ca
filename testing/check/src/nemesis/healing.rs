//! Restarts nodes: those with an injected fault, and those that stopped by themselves.

use skein_cluster::{ClusterStatus, Config, Fault, SiteFault};

use super::state::{BadDisk, Nemesis};
use crate::fault_log::FaultKind;
use crate::operator::confirm_if_asked;
use crate::{Error, Violation};

impl Nemesis<'_> {
    /// Heals everything, as an operator would.
    pub fn heal_all(&mut self) -> Result<(), Error> {
        self.wake_predecessors(u64::MAX);
        self.heal_until(u64::MAX)
    }

    pub(super) fn heal_until(&mut self, due_us: u64) -> Result<(), Error> {
        while let Some(at) =
            self.faulty.iter().position(|(_, injected)| self.fault_log[*injected].until_us <= due_us)
        {
            let (place, injected) = self.faulty.swap_remove(at);
            self.fault_log[injected].until_us = self.clock.now_us();
            let remedy = match self.fault_log[injected].kind {
                FaultKind::Pause => Fault::Resume,
                FaultKind::Cut => Fault::Heal,
                FaultKind::Reboot | FaultKind::Blackout | FaultKind::SiteOff => Fault::Reboot,
                FaultKind::SiteCut => {
                    _ = self.cluster.site_fault(SiteFault::HealSites, "");
                    continue;
                }
                _ => Fault::Restart,
            };
            self.apply(remedy, place)?;
        }
        self.revive()
    }

    /// A shard has one bad disk at most. So while that is a lost one, no other is a copy, and the statement is true.
    pub fn confirm_beside_lost_disks(&self, status: &ClusterStatus) {
        status.shards.iter().for_each(|shard| confirm_if_asked(&self.cluster, shard, &[]));
    }

    /// Restarts nodes that have stopped by themselves. The one good reason is damage to the file that says
    /// whose data it is: a node may not discard what could be another's, so it asks an operator to.
    pub fn revive(&mut self) -> Result<(), Error> {
        for (place, node) in self.cluster.clone().config().nodes() {
            if self.is_faulty(place) || self.cluster.pid(&node.id).is_some() {
                continue;
            }
            let says_removed = || self.cluster.log_tail(&node.id).contains("has been removed");
            let is_unlisted =
                || Config::load(self.cluster.config_path()).is_ok_and(|it| it.find(&node.id).is_err());
            if self.is_being_removed(place.shard) && (says_removed() || is_unlisted()) {
                continue;
            }
            let log_tail = self.cluster.log_tail(&node.id);
            let damaged = self.bad_disks[usize::from(place.shard)] == Some(BadDisk::Damaged(place));
            if damaged
                && log_tail.lines().last().is_some_and(|line| line.contains("cannot use the data folder"))
            {
                self.treat_disk(place, FaultKind::Wipe)?;
            } else {
                let at_s = self.clock.now_us() as f64 / 1e6;
                let evidence = format!("{} stopped by itself at {at_s:.1} s, saying:\n{log_tail}", node.id);
                self.crashes.push(Violation::new("crash", evidence));
            }
            self.apply(Fault::Restart, place)?;
        }
        Ok(())
    }
}
