//! The subscribers. Each must hear its channels' messages in the model's order, unless it is disconnected.

use std::collections::{BTreeMap, BTreeSet};

use super::crowd::Crowd;
use super::model::Channel;
use super::value::Value;
use crate::check::{CheckResult, Invariant, ensure};
use crate::rng::Rng;
use crate::sessions::faults::any_node;
use crate::world::World;

#[derive(Default)]
pub(super) struct Audience {
    /// The lines of those that stay, each with its channels.
    subscribers: Vec<(usize, Vec<Channel>)>,
    /// The line of one that comes and goes, and whether it is there.
    guest: Option<(usize, bool)>,
}

impl Audience {
    pub fn gather(names: &BTreeSet<String>, crowd: &mut Crowd, world: &World, rng: &mut Rng) -> Self {
        let connect = |crowd: &mut Crowd, rng: &mut Rng| crowd.connect(world, any_node(rng, world));
        let mut audience = Self::default();
        // Leaders then add the events of keys to their logs.
        if rng.percent(20) {
            let line = connect(crowd, rng);
            crowd.say(line, &["PSUBSCRIBE", "__keyevent@*"]);
        }
        if names.is_empty() {
            return audience;
        }
        for (command, publish) in
            [("SUBSCRIBE", "PUBLISH"), ("SSUBSCRIBE", "SPUBLISH"), ("SUBSCRIBE", "PUBLISH")]
        {
            let (line, percent) = (connect(crowd, rng), rng.pick(&[0, 50, 100, 100]));
            let own = Vec::from_iter(names.iter().filter(|_| rng.percent(percent)));
            own.iter().for_each(|name| crowd.say(line, &[command, name]));
            audience
                .subscribers
                .push((line, own.into_iter().map(|name| (publish.into(), name.clone())).collect()));
        }
        audience.guest = rng.percent(30).then(|| (connect(crowd, rng), false));
        audience
    }

    /// `None` if they vary.
    pub fn counts(&self) -> Option<BTreeMap<Channel, i64>> {
        let mut counts = BTreeMap::new();
        for channel in self.subscribers.iter().flat_map(|(_, channels)| channels) {
            *counts.entry(channel.clone()).or_default() += 1;
        }
        self.guest.is_none().then_some(counts)
    }

    pub fn let_guest_come_or_go(&mut self, crowd: &mut Crowd) {
        if let Some((line, is_there)) = &mut self.guest {
            crowd.say(*line, &[if *is_there { "PUNSUBSCRIBE" } else { "PSUBSCRIBE" }, "*:C:*"]);
            *is_there = !*is_there;
        }
    }

    pub fn check(&self, crowd: &Crowd, published: &[(Channel, String)], is_calm: bool) -> CheckResult {
        for (line, channels) in &self.subscribers {
            let heard = Vec::from_iter(crowd.replies(*line));
            for channel in channels {
                let sent = published.iter().filter(|it| it.0 == *channel).map(|it| &it.1[..]);
                let heard = heard.iter().map(Value::items).filter_map(|items| match items {
                    [kind, name, Value::Bulk(message)]
                        if kind.text().ends_with("message") && name.text() == channel.1 =>
                    {
                        Some(&message[..])
                    }
                    _ => None,
                });
                let (sent, heard) = (Vec::from_iter(sent), Vec::from_iter(heard));
                let is_right =
                    sent == heard || (!is_calm && crowd.has_ended(*line) && sent.starts_with(&heard));
                ensure!(
                    is_right,
                    Invariant::StrictSerializability,
                    "{channel:?} is sent {sent:?}, and hears {heard:?}"
                );
            }
        }
        Ok(())
    }
}
