//! The latest messages in a shard's committed log, and the flips between them.

use std::collections::VecDeque;

use skein_data::{Level, Publication, SlotRange};

use crate::context::Context;
use crate::{Bookmark, Index, Notice, Poll, Polled, Published, TxnTable};

const KEPT_BYTES: usize = 16 << 20;

/// An answer ends with the block that takes it to this size.
const ANSWER_BYTES: usize = 1 << 20;

#[derive(Clone, Debug)]
pub(crate) struct Backlog {
    blocks: VecDeque<Kept>,
    bytes: usize,
    /// It lacks nothing after this block.
    start: Index,
    /// The last block that may lack keyspace events.
    gap: Index,
}

#[derive(Clone, Debug)]
struct Kept {
    index: Index,
    messages: Vec<Publication>,
    /// Each message's slot and place, sorted. A node may poll for a thousand ranges.
    by_slot: Vec<(u16, u32)>,
    /// The slots that have come or gone.
    flips: Vec<SlotRange>,
}

impl Kept {
    fn new(index: Index, messages: Vec<Publication>, flips: Vec<SlotRange>) -> Self {
        let mut by_slot = Vec::from_iter(messages.iter().zip(0..).map(|(message, at)| (message.slot(), at)));
        by_slot.sort_unstable();
        Self { index, messages, by_slot, flips }
    }

    /// In the order of the log.
    fn messages_in(&self, range: SlotRange) -> impl Iterator<Item = &Publication> {
        let later = &self.by_slot[self.by_slot.partition_point(|&(slot, _)| slot < range.first)..];
        let own = later.iter().take_while(|&&(slot, _)| slot <= range.last);
        let mut places = Vec::from_iter(own.map(|&(_, at)| at as usize));
        places.sort_unstable();
        places.into_iter().map(|at| &self.messages[at])
    }

    fn size_bytes(&self) -> usize {
        size_of::<Self>() + self.messages.iter().map(Publication::size_bytes).sum::<usize>()
    }
}

/// The slots of `range` that `news` give to another shard.
fn departures(range: SlotRange, news: &[SlotRange]) -> Vec<SlotRange> {
    let later = news.iter().filter(|news| news.owner != range.owner && news.epoch > range.epoch);
    later.filter_map(|news| news.within(range.slots())).collect()
}

impl Backlog {
    pub fn new(start: Index) -> Self {
        Self { blocks: VecDeque::new(), bytes: 0, start, gap: 0 }
    }

    pub fn push(&mut self, index: Index, published: Published, flips: Vec<SlotRange>, cx: &Context) {
        let Published { messages, lacks_events } = published;
        if lacks_events && cx.settings.level >= Level::FIXES {
            self.gap = index;
        }
        if messages.is_empty() && flips.is_empty() {
            return;
        }
        while let Some(oldest) = self.blocks.pop_front_if(|_| self.bytes > KEPT_BYTES) {
            (self.start, self.bytes) = (oldest.index, self.bytes - oldest.size_bytes());
        }
        let kept = Kept::new(index, messages, flips);
        self.bytes += kept.size_bytes();
        self.blocks.push_back(kept);
    }

    /// The last block that has anything.
    pub fn latest(&self) -> Index {
        self.blocks.back().map_or(self.start, |kept| kept.index)
    }

    /// The answer to a recall. Only a leader knows where the shard is, and a replica that has not recovered may be of another history.
    pub fn recall(&self, poll: Poll, has_recovered: bool, table: &TxnTable, cx: &Context) -> Option<Notice> {
        let answer = has_recovered.then(|| self.answer(poll, poll.from, table, cx))?;
        (answer.next != poll.from).then(|| self.notice(Polled { is_current: false, ..answer }))
    }

    /// The block before the flip that has brought these slots.
    fn before_arrival(&self, range: SlotRange) -> Option<Index> {
        let arrival =
            self.blocks.iter().rfind(|kept| kept.flips.iter().any(|flip| flip.epoch == range.epoch));
        arrival.map(|kept| kept.index - 1)
    }

    /// The message that carries an answer. It tells of a gap even if the answer ends before that.
    pub fn notice(&self, answer: Polled) -> Notice {
        let had = match answer.poll.from {
            Bookmark::Now => None,
            Bookmark::Arrival => self.before_arrival(answer.poll.range),
            Bookmark::After(_, index) => Some(index),
        };
        match had.is_some_and(|index| index < self.gap) {
            true => Notice::PolledPastGap(Box::new(answer)),
            false => Notice::Polled(Box::new(answer)),
        }
    }

    /// What there is for `poll` after `from`. `table` must have absorbed just the blocks that this has been given.
    pub fn answer(&self, poll: Poll, from: Bookmark, table: &TxnTable, cx: &Context) -> Polled {
        let (range, moved) = (poll.range, &table.shard_state.moved);
        let end = Bookmark::After(cx.origin(), table.position.index);
        let mut answer =
            Polled { poll, messages: Some(Vec::new()), next: end, is_current: true, gone: Vec::new() };
        let after = match from {
            Bookmark::Now => return Polled { gone: departures(range, moved), ..answer },
            Bookmark::After(origin, index) if origin == cx.origin() && index > table.position.index => {
                return Polled { next: from, is_current: false, ..answer };
            }
            Bookmark::After(origin, index) => (origin == cx.origin() && index >= self.start).then_some(index),
            Bookmark::Arrival
                if !moved.iter().any(|it| it.epoch >= range.epoch && it.within(range.slots()).is_some()) =>
            {
                return Polled { next: from, is_current: false, ..answer };
            }
            Bookmark::Arrival => self.before_arrival(range),
        };
        let Some(after) = after else {
            return Polled { messages: None, next: Bookmark::Now, is_current: false, ..answer };
        };
        let (mut messages, mut bytes) = (Vec::new(), 0);
        for kept in self.blocks.range(self.blocks.partition_point(|kept| kept.index <= after)..) {
            messages
                .extend(kept.messages_in(range).inspect(|message| bytes += message.size_bytes()).cloned());
            answer.gone = departures(range, &kept.flips);
            if bytes >= ANSWER_BYTES || !answer.gone.is_empty() {
                (answer.next, answer.is_current) = (Bookmark::After(cx.origin(), kept.index), false);
                break;
            }
        }
        Polled { messages: Some(messages), ..answer }
    }
}
