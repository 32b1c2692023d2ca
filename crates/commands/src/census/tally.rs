//! How many subscribers some channels have at the other nodes.

use std::collections::{BTreeMap, BTreeSet};

use skein_data::{Blob, Question, SlotMap, slot_of};

use super::{ChannelId, Found, NAME_BYTES, PAGE_BYTES, Query, decode, encode};
use crate::subscribers::Excerpt;

pub(crate) struct Tally {
    unasked: BTreeSet<ChannelId>,
    /// Those of the last question.
    asked: Vec<ChannelId>,
    with_patterns: bool,
    pub counts: BTreeMap<ChannelId, u32>,
    /// For the first channels. One is `None` if the subscriptions near it are too many.
    pub excerpts: Vec<Option<Excerpt>>,
    pub size_bytes: usize,
}

impl Tally {
    pub fn new(channels: impl IntoIterator<Item = ChannelId>, with_patterns: bool) -> Self {
        let (unasked, (asked, counts, excerpts)) = (BTreeSet::from_iter(channels), Default::default());
        // The replica has a copy of the question.
        let size_bytes = unasked.iter().map(|(name, _)| 2 * (size_of::<ChannelId>() + name.len())).sum();
        Self { unasked, asked, with_patterns, counts, excerpts, size_bytes }
    }

    /// An excerpt holds only for the slots around its channel's, since other shards have other listeners.
    pub fn with_excerpts(mut self, most: usize, map: &SlotMap) -> Self {
        let empty = |(name, is_sharded): &ChannelId| {
            let slot = slot_of(name);
            let (slots, _) = map.runs().find(|(slots, _)| slots.contains(&slot))?;
            Some(Excerpt::empty(*is_sharded, slots))
        };
        self.excerpts = self.unasked.iter().take(most).map(empty).collect();
        self
    }

    /// What must be asked next, and [answered](Self::on_answers) before this is called again. `None` once all are counted.
    pub fn question(&mut self) -> Option<Question> {
        let mut bytes = 0;
        while bytes < PAGE_BYTES
            && let Some(channel) = self.unasked.pop_first()
        {
            bytes += NAME_BYTES + channel.0.len();
            self.asked.push(channel);
        }
        let excerpts = Vec::from_iter(self.excerpts.iter().skip(self.counts.len()).take(self.asked.len()));
        let slots = BTreeSet::from_iter(self.asked.iter().map(|(name, _)| slot_of(name)));
        let around = excerpts.iter().copied().flatten().map(|excerpt| excerpt.slots.clone());
        let (channels, with_patterns) = (self.asked.clone(), self.with_patterns);
        (!channels.is_empty()).then(|| Question {
            slots: slots.into_iter().map(|slot| slot..=slot).chain(around).collect(),
            answer_bytes: (channels.len() * size_of::<u32>() + excerpts.len() * Excerpt::MAX_BYTES) as u32,
            text: encode(&Query::Counts { channels, with_patterns, excerpts: excerpts.len() }),
        })
    }

    pub fn on_answers(&mut self, answers: &[Blob]) {
        let answers: Vec<Found> = answers.iter().filter_map(decode).collect();
        for (at, channel) in std::mem::take(&mut self.asked).into_iter().enumerate() {
            if let Some(sum) = self.excerpts.get_mut(self.counts.len()) {
                for found in &answers {
                    *sum = sum.take().and_then(|sum| sum.plus(found.excerpts.get(at)?.as_ref()?));
                }
            }
            let counts = answers.iter().filter_map(|found| found.counts.get(at).copied());
            self.counts.insert(channel, counts.fold(0, u32::saturating_add));
        }
    }
}
