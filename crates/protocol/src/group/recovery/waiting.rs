//! Telling an operator what a recovery is waiting for.

use super::{Recovery, Stage};
use crate::context::Context;
use crate::group::{Group, Phase};
use crate::{NodeId, Shortfall, Waiting};

impl Group {
    /// What the replica is waiting for, if it is recovering.
    pub fn waiting(&self, cx: &Context) -> Option<Waiting> {
        let Phase::Recovering(recovery) = &self.phase else { return None };
        let source = recovery.answers.source(&self.hard, self.log.tail());
        Some(match (recovery.stage, source) {
            _ if self.awaiting_snapshot => Waiting::Snapshot,
            (Stage::Copy(_), Some(replica)) => Waiting::Log(NodeId { replica, ..cx.me }),
            (Stage::Copy(_), None) => Waiting::Peers(Vec::new(), Shortfall::Answers),
            (Stage::Probe, _) => self.obstacle(recovery, cx),
            _ => Waiting::Peers(recovery.awaited(cx), Shortfall::Answers),
        })
    }

    /// Why the answers to the first round are not enough.
    fn obstacle(&self, recovery: &Recovery, cx: &Context) -> Waiting {
        let (census, tolerance) = (self.census(recovery, cx), self.rollback_tolerance(cx));
        let silent_members = census.silent().without_all(census.excluded);
        let peers = silent_members.iter().map(|replica| NodeId { replica, ..cx.me }).collect();
        let is_foreign =
            |origin: Option<_>| origin.zip(self.hard.origin).is_some_and(|(its, own)| its != own);
        let foreign = recovery.answers.all().filter(|(_, peer)| is_foreign(peer.hard.origin));
        let foreign: Vec<_> = foreign.map(|(replica, _)| NodeId { replica, ..cx.me }).collect();
        let answered = usize::from(census.replicas) - census.silent().len();

        if census.is_sufficient(tolerance) || answered < census.majority() {
            Waiting::Peers(recovery.awaited(cx), Shortfall::Answers)
        } else if !silent_members.is_empty() && census.confirmed().is_sufficient(tolerance) {
            Waiting::Peers(peers, Shortfall::Confirmation)
        } else if !silent_members.is_empty() {
            Waiting::Peers(peers, Shortfall::Disks)
        } else if recovery.answers.origin(&self.hard).is_none() {
            Waiting::Initialization
        } else if !foreign.is_empty() {
            Waiting::Foreign(foreign)
        } else if census.complete() < census.majority() {
            Waiting::Operator
        } else {
            // Too few peers can save the fence.
            let unsaved = cx.peers().filter(|peer| !census.savers.contains(peer.replica));
            Waiting::Peers(unsaved.collect(), Shortfall::Answers)
        }
    }
}
