//! Keeps the [preference](crate::preference) for leaders up to date, and tells the replica what follows from it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use skein_data::Level;
use skein_protocol::{Command, Geography, NodeId};
use tokio::time::{sleep, timeout};

use super::observer::Observer;
use super::overview;
use crate::replica_handle::Mail;

const INTERVAL: Duration = Duration::from_millis(500);

pub(super) async fn watch(node: Arc<Observer>) {
    let (membership, mut told, mut inputs) = (&node.membership, Geography::default(), None);
    let mut asked_under = None;
    loop {
        let (config, preference) = (membership.current(), membership.preference.get());
        let is_active = membership.levels.get().active >= Level::DATABASES;
        if is_active
            && inputs.as_ref().is_none_or(|(old, known)| !Arc::ptr_eq(old, &config) || *known != preference)
        {
            let geography = membership.preference.geography(&config);
            if std::mem::replace(&mut told, geography) != told {
                node.event_loop.post(Mail::Command(Command::Locate(told.clone())));
            }
            inputs = Some((config, preference));
        }
        let ballot = node.stats.loop_stats.lock().status.as_ref().map(|status| status.ballot);
        let is_due = asked_under.is_none() || (node.stats.leads.load(Relaxed) && asked_under != Some(ballot));
        if is_active && is_due && !membership.is_learner() && ask_peers(&node).await {
            asked_under = Some(ballot);
        } else {
            sleep(INTERVAL).await;
        }
    }
}

/// Returns whether a majority has answered. An added shard begins with the preference of the oldest.
async fn ask_peers(node: &Arc<Observer>) -> bool {
    let (membership, config) = (&node.membership, node.membership.current());
    let ask = async |shard| {
        let asks = (0..config.replicas() as u8).map(|replica| async move {
            timeout(overview::TIMEOUT, overview::ask(node, NodeId { shard, replica }, &mut None))
                .await
                .ok()?
                .ok()
        });
        let answers = Vec::from_iter(join_all(asks).await.into_iter().flatten().map(|status| status.lead));
        let has_majority = answers.len() > config.replicas() / 2;
        if answers.into_iter().max().is_some_and(|latest| membership.preference.learn(latest)) {
            let membership = membership.clone();
            // Without the note it only has to ask again after a restart.
            tokio::task::spawn_blocking(move || membership.preference.save());
        }
        has_majority
    };
    let has_majority = ask(membership.me.shard).await;
    let is_new = membership.me.shard >= config.founding_shards() && membership.preference.get().version == 0;
    if let Some(oldest) = config.shard_ids().next().filter(|_| has_majority && is_new) {
        ask(oldest).await;
    }
    has_majority
}
