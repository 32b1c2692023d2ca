//! What a healer does about one shard in one round.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use skein_cluster::{
    ClusterStatus, Config, LocalCluster, NodeConfig, NodeId, NodeStatus, ShardStatus, Spare, Start,
    keys_of_successor,
};

use super::limits::Limits;
use super::notes::Notes;
use super::view::View;

/// However short `--after` is, a successor gets this long to start.
const TIME_TO_START: Duration = Duration::from_secs(15);

pub struct Round<'a> {
    pub view: &'a View,
    pub status: &'a ClusterStatus,
    /// See [`View::planned`].
    pub planned: Config,
    pub listed: &'a [Spare],
    pub ready: Vec<Spare>,
    pub dir: Option<&'a Path>,
    pub local: Option<&'a LocalCluster>,
    pub after: Duration,
    pub limits: &'a Limits,
    pub open_claims: usize,
}

impl Round<'_> {
    /// Returns how things stand, unless all is well. An error says why it waits.
    pub fn tend(&mut self, shard: &ShardStatus, notes: &Notes) -> anyhow::Result<Option<String>> {
        if let Some((place, server)) = shard.claimed() {
            let state = self.finish(shard, place, &server, notes);
            if state.is_err()
                && let Some(claim) = shard.needless_claim().filter(|_| self.has_died(place, &server))
            {
                let news = self.view.cluster.give_up_spare(self.dir, self.status, &claim)?;
                notes.event(&format!("shard {}: {news}", shard.id));
                return Ok(None);
            }
            return state
                .map(Some)
                .with_context(|| format!("{} at {} has yet to take its place", server.id, server.client));
        }
        let down = shard.down().filter(|_| !shard.is_leaving);
        let Some((replica, dead)) = down.max_by_key(|(_, node)| self.view.missed_for(&node.id) >= self.after)
        else {
            return Ok(None);
        };
        if self.view.missed_for(&dead.id) < self.after {
            return Ok(Some(format!("{} does not answer", dead.id)));
        }
        let place = NodeId { shard: shard.id, replica };
        let mut begin = || {
            self.limits.check(self.view, self.status, &self.planned, self.open_claims)?;
            self.check_others(shard, place)?;
            self.replace(place, self.after, notes)
        };
        let state = begin().with_context(|| format!("{} stays silent, and is not replaced yet", dead.id))?;
        self.open_claims += 1;
        Ok(Some(state))
    }

    /// Whether the spare that was to be `server` has long been gone. A local cluster has none, and lists a successor before it starts.
    fn has_died(&self, place: NodeId, server: &NodeConfig) -> bool {
        self.local.is_none()
            && self.planned.node(place) == server
            && self.view.missed_for(&server.id) >= self.after.max(TIME_TO_START)
            && self
                .view
                .cluster
                .probe_spares(std::slice::from_ref(&server.client))
                .is_ok_and(|it| it[0].is_err())
    }

    /// Carries on with an open claim, whoever has made it.
    fn finish(
        &mut self,
        shard: &ShardStatus,
        place: NodeId,
        server: &NodeConfig,
        notes: &Notes,
    ) -> anyhow::Result<String> {
        let live = &self.view.cluster.config;
        let has_started = live.node(place).generation >= server.generation;
        if has_started && self.status.node(place).role.is_some() {
            return Ok(catching_up(live.node(place)));
        }
        // The claim may be old. Until its successor starts, the old server can still come back with what the shard needs.
        self.check_others(shard, place)?;
        let is_listed =
            self.local.is_some() || self.listed.iter().any(|spare| spare.address() == server.client);
        let is_ours = is_listed && shard.succession().claim.is_some_and(|claim| claim.is_of_healer);
        let has_lost_spare = live.nodes().any(|(at, node)| at != place && node.client == server.client);
        if has_lost_spare || self.view.missed_for(&server.id) >= self.after.max(TIME_TO_START) {
            // Another spare sees it through even if the old server is back.
            let silent_for = if is_ours && !has_started { Duration::ZERO } else { self.after };
            let replaced = self
                .limits
                .check(self.view, self.status, &self.planned, 0)
                .and_then(|()| self.replace(place, silent_for, notes));
            if replaced.is_ok()
                || has_lost_spare
                || has_started
                || !is_ours
                || self.start(place, server).is_err()
            {
                return replaced;
            }
        } else if is_ours && !has_started {
            self.start(place, server)?;
        } else {
            bail!("it is replaced in turn if that lasts");
        }
        Ok(catching_up(server))
    }

    /// The leader checks this too before a claim, but not before its successor starts.
    fn check_others(&self, shard: &ShardStatus, place: NodeId) -> anyhow::Result<()> {
        let leader = shard.leader().and_then(|leader| leader.status.as_ref());
        let leader = leader.context("no leader of its shard answers; see `skein status`")?;
        let others_down = shard.down().filter(|&(replica, _)| replica != place.replica).count();
        for (replica, node) in (0..).zip(&shard.nodes) {
            let can_be_missed =
                others_down < shard.nodes.len() / 2 && self.view.missed_for(&node.id) >= self.after;
            let is_sound = |status: &NodeStatus| status.is_sound() && status.origin == leader.origin;
            ensure!(
                replica == place.replica || can_be_missed || node.status.as_ref().is_some_and(is_sound),
                "{} is not sound either; see `skein status`",
                node.id
            );
            if let Some(learner) = self.planned.learner(NodeId { replica, ..place }) {
                bail!("`skein replace` has added the learner {}; finish or cancel that", learner.id);
            }
        }
        Ok(())
    }

    /// Claims `place` for a spare, and starts that.
    fn replace(&mut self, place: NodeId, silent_for: Duration, notes: &Notes) -> anyhow::Result<String> {
        let spare = Spare::choose(&self.ready, &self.planned, place);
        let spare = spare.context(
            "no spare is ready that would keep its shard's servers in different zones and on different hosts",
        )?;
        let old = self.planned.node(place).clone();
        let claim = |server: &NodeConfig| {
            self.view.cluster.claim(self.status, place, server, Some(silent_for))?;
            notes.event(&format!(
                "shard {}: replacing {} by {} at {}",
                place.shard, old.id, server.id, server.client
            ));
            Ok(())
        };
        if let Some(local) = self.local {
            let started =
                local.start_successor(&old.id, spare.port, spare.host.zone.clone(), Start::InPlace, claim)?;
            self.planned.learn_successor(place, started.config().node(place));
        } else {
            let server = spare.successor_of(&old)?;
            claim(&server)?;
            self.planned.learn_successor(place, &server);
            self.start(place, &server)?;
        }
        Ok(catching_up(self.planned.node(place)))
    }

    fn start(&self, place: NodeId, server: &NodeConfig) -> anyhow::Result<()> {
        if let Some(local) = self.local {
            return Ok(local.start_claimed(place, server)?);
        }
        let keys = self.dir.map(|dir| keys_of_successor(dir, place, server)).transpose()?;
        Ok(self.view.cluster.assign_spare(place, server, keys.flatten())?)
    }
}

fn catching_up(server: &NodeConfig) -> String {
    format!("{} is catching up", server.id)
}
