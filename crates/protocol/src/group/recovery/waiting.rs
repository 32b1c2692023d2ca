//! Telling an operator what a recovery is waiting for.

use super::{Recovery, Stage};
use crate::context::Context;
use crate::group::{Group, Phase};
use crate::{NodeId, Replicas, Shortfall, Waiting};

impl Group {
    /// What the replica is waiting for, if it is recovering.
    pub fn waiting(&self, cx: &Context) -> Option<Waiting> {
        let Phase::Recovering(recovery) = &self.phase else { return None };
        let source = recovery.answers.source(&self.hard, self.log.tail());
        let is_copying = matches!(recovery.stage, Stage::Copy(_));
        let diverged = if is_copying { recovery.disagreeing } else { recovery.diverged(cx) };
        Some(match (recovery.stage, source) {
            _ if self.awaiting_snapshot => Waiting::Snapshot,
            _ if !diverged.is_empty() => {
                Waiting::Diverged(diverged.iter().map(|replica| NodeId { replica, ..cx.me }).collect())
            }
            (Stage::Copy(_), Some(replica)) => Waiting::Log(NodeId { replica, ..cx.me }),
            (Stage::Copy(_), None) => Waiting::Peers(Vec::new(), Shortfall::Answers),
            _ => self.obstacle(recovery, cx),
        })
    }

    /// Why the answers to this round are not enough.
    fn obstacle(&self, recovery: &Recovery, cx: &Context) -> Waiting {
        let (census, tolerance) = (self.census(recovery, cx), cx.settings.rollback_tolerance);
        let nodes = |replicas: Replicas| replicas.iter().map(|replica| NodeId { replica, ..cx.me }).collect();
        let is_foreign =
            |origin: Option<_>| origin.zip(self.hard.origin).is_some_and(|(its, own)| its != own);
        let foreign = recovery.answers.all().filter(|(_, peer)| is_foreign(peer.hard.origin));
        let foreign: Vec<_> = foreign.map(|(replica, _)| NodeId { replica, ..cx.me }).collect();
        let (silent, would_do) = (census.silent(), census.confirmed().is_sufficient(tolerance));

        if !foreign.is_empty() && recovery.answers.is_second_start(&self.hard, self.log.tail()) {
            Waiting::Foreign(foreign)
        } else if census.is_sufficient(tolerance) || silent.len() >= census.majority() {
            Waiting::Peers(recovery.awaited(cx), Shortfall::Answers)
        } else if !silent.is_empty() {
            Waiting::Peers(nodes(silent), if would_do { Shortfall::Confirmation } else { Shortfall::Disks })
        } else if would_do {
            // The tolerance alone is a minority, so some disk is lost.
            Waiting::Confirmation(nodes(census.lost()))
        } else if recovery.answers.origin(&self.hard).is_none() {
            Waiting::Initialization
        } else if !foreign.is_empty() {
            Waiting::Foreign(foreign)
        } else {
            Waiting::Operator(nodes(census.lost_or_old()))
        }
    }
}
