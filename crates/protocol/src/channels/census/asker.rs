//! The questions of a node's own clients.

use std::collections::{BTreeMap, BTreeSet};

use skein_data::{Blob, Question, ShardId};

use super::{PATIENCE_US, REPEAT_US};
use crate::context::Context;
use crate::routing::Directory;
use crate::{Census, Counted, Event, Heard, NodeId};

#[derive(Clone, Debug, Default)]
pub(crate) struct Asker {
    /// They begin with the next turn, since an idle replica's time is stale.
    new: Vec<([u64; 2], Question)>,
    open: BTreeMap<u64, Open>,
    last_id: u64,
    due_us: u64,
}

#[derive(Clone, Debug)]
struct Open {
    request: [u64; 2],
    question: Question,
    since_us: u64,
    /// The shards that have yet to answer, and when each is next asked.
    awaited: BTreeMap<ShardId, u64>,
    answered: BTreeSet<ShardId>,
    /// A node that listens at several shards counts once.
    answers: BTreeMap<NodeId, Blob>,
}

impl Open {
    /// The shards without which there is no answer. A pattern's node listens at all that have slots.
    fn owners(&self, cx: &Context) -> BTreeSet<ShardId> {
        let map = &cx.settings.slots;
        match self.question.slots[..] {
            [] if map.slots(cx.me.shard).next().is_some() => [cx.me.shard].into(),
            [] => [map.ranges()[0].owner].into(),
            _ => self.question.owners(map).collect(),
        }
    }

    /// Returns whether it goes on.
    fn advance(&mut self, id: u64, directory: &mut Directory, cx: &mut Context) -> bool {
        let (owners, age_us) = (self.owners(cx), cx.now_us - self.since_us);
        owners.difference(&self.answered).for_each(|&shard| _ = self.awaited.entry(shard).or_default());
        let is_lost = |shard| {
            age_us > cx.timing.refuse_us + 2 * PATIENCE_US
                || (age_us > cx.timing.retry_us && directory.has_failed(shard, cx))
        };
        let lost = self.awaited.keys().copied().find(|&shard| owners.contains(&shard) && is_lost(shard));
        self.awaited.retain(|&shard, _| !is_lost(shard));
        if lost.is_some() || self.awaited.is_empty() {
            let answers = std::mem::take(&mut self.answers).into_values().collect();
            cx.report(Event::Heard(Heard::Counted(Box::new((self.request, lost.map_or(Ok(answers), Err))))));
            return false;
        }
        for (&shard, due_us) in &mut self.awaited {
            directory.need(shard, cx);
            if cx.now_us >= *due_us {
                *due_us = cx.now_us + REPEAT_US;
                directory.ask(shard, Census::Count(id, Box::new(self.question.clone())), cx);
            }
        }
        true
    }
}

impl Asker {
    pub fn ask(&mut self, request: [u64; 2], question: Question) {
        self.new.push((request, question));
    }

    pub fn wake_us(&self) -> u64 {
        if self.open.is_empty() { u64::MAX } else { self.due_us }
    }

    pub fn on_leader_found(&mut self, shard: ShardId) {
        self.open.values_mut().filter_map(|open| open.awaited.get_mut(&shard)).for_each(|due_us| *due_us = 0);
        self.due_us = 0;
    }

    pub fn on_counted(
        &mut self,
        from: ShardId,
        counted: Counted,
        directory: &mut Directory,
        cx: &mut Context,
    ) {
        let Counted { id, answers, shards } = counted;
        let Some(open) = self.open.get_mut(&id) else { return };
        open.awaited.remove(&from);
        open.answered.insert(from);
        open.answers.extend(answers.into_iter().filter(|(node, _)| *node != cx.me));
        for shard in shards {
            if shard < cx.settings.slots.shards() && !cx.is_removed(shard) && !open.answered.contains(&shard)
            {
                open.awaited.entry(shard).or_default();
            }
        }
        if !open.advance(id, directory, cx) {
            self.open.remove(&id);
        }
    }

    #[inline]
    pub fn advance(&mut self, directory: &mut Directory, cx: &mut Context) {
        if !self.new.is_empty() || cx.now_us >= self.wake_us() {
            self.work(directory, cx);
        }
    }

    fn work(&mut self, directory: &mut Directory, cx: &mut Context) {
        if cx.now_us >= self.due_us {
            self.due_us = cx.now_us + REPEAT_US / 4;
            cx.count_steps(self.open.len());
            self.open.retain(|&id, open| open.advance(id, directory, cx));
        }
        for (request, question) in std::mem::take(&mut self.new) {
            // With the time in it, no answer for an earlier process fits.
            self.last_id = (self.last_id + 1).max(cx.wall_us);
            let (awaited, answered, answers) = Default::default();
            let mut open = Open { request, question, since_us: cx.now_us, awaited, answered, answers };
            if open.advance(self.last_id, directory, cx) {
                self.open.insert(self.last_id, open);
            }
        }
    }
}
