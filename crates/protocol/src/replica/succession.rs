//! Telling the heir and the other shards of a transfer of leadership. `group/succession.rs` has the steps.

use skein_data::ShardId;

use super::Replica;
use crate::{Ballot, Health, Mark, NodeId, Routing};

impl Replica {
    /// Sends what the group has to tell. The scheduler of a leader that has given way must not have been dropped yet.
    pub(super) fn announce_succession(&mut self) {
        let Self { cx, group, directory, scheduler, .. } = self;
        if let Some(heir) = group.succession.to_brief.take() {
            let partners =
                Vec::from_iter(directory.partners(cx).map(|shard| (shard, directory.ballot(shard))));
            if !partners.is_empty() {
                cx.send(heir, Health::StandBy(partners));
            }
        }
        if std::mem::take(&mut group.succession.is_news)
            && let Some((ballot, heir)) = group.handed_over()
        {
            let mut others = scheduler.as_ref().map(|old| old.waiting_nodes(cx.me)).unwrap_or_default();
            others.extend(directory.partners(cx).map(|shard| directory.leader(shard)));
            others.extend(cx.peers().filter(|peer| peer.replica != heir));
            others.into_iter().for_each(|node| cx.send(node, Routing::HandedOver(ballot, heir)));
            directory.hand_over(ballot, NodeId { replica: heir, ..cx.me }, cx);
        }
    }

    /// Its leader works with the leaders of these ballots. Asking them opens the links, and brings their origins and times.
    /// It needs nothing of them yet, so it expects no answer, and will not complain of one that it cannot reach.
    pub(super) fn on_stand_by(&mut self, partners: Vec<(ShardId, Ballot)>) {
        let Self { cx, directory, .. } = self;
        cx.mark(Mark::StoodBy);
        let known = Vec::from_iter(directory.partners(cx));
        for (shard, ballot) in partners {
            if cx.settings.slots.is_active(shard)
                && (!known.contains(&shard) || ballot > directory.ballot(shard))
            {
                directory.learn(shard, ballot);
                cx.send(directory.leader(shard), Routing::WhoLeads);
            }
        }
    }
}
