//! Which nodes listen at this shard, and the questions that its leader puts to them.
//!
//! Questions travel in **rounds**, one at a time, so that a crowd of publishers costs a listener few messages.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use skein_data::{Blob, Question, ShardId, SlotMap, SlotRange};

use super::{ANNOUNCE_US, PATIENCE_US, REPEAT_US};
use crate::context::Context;
use crate::{Census, Counted, NodeId};

/// A node is forgotten when it has not said for this long that it listens. So is the former owner of a slot.
const MEMORY_US: u64 = 3_000_000;

/// A process that has run for this long has heard of every listener.
const STARTED_US: u64 = 2 * ANNOUNCE_US;

/// Questions of up to this [weight](Question::weight_bytes) have a lane of their own.
const LIGHT_BYTES: usize = 2 << 10;
/// A lane drops further questions, which their askers repeat.
const LANE_BYTES: usize = 4 << 20;
/// A round takes no further question from a lane once it has this much.
const ROUND_BYTES: usize = 64 << 10;

#[derive(Clone, Debug, Default)]
pub(crate) struct Relay {
    listeners: BTreeMap<NodeId, Known>,
    /// This process was its shard's first leader, so no node can have listened before it began.
    pub has_led_first: bool,
    lanes: [Lane; 2],
    /// The askers and ids of all questions in the lanes and in the round.
    held: BTreeSet<(NodeId, u64)>,
    round: Option<Round>,
    /// That of the last round, which is also about when it began.
    number: u64,
    due_us: u64,
    map: Option<SlotMap>,
    /// Slots with their former owners, where listeners may linger, and when this node heard of each move.
    moved: VecDeque<(u64, SlotRange)>,
}

#[derive(Clone, Copy, Debug, Default)]
struct Known {
    heard_us: u64,
    /// It has missed a round. No other waits for it, until it has answered an empty one in time.
    is_late: bool,
}

#[derive(Clone, Debug, Default)]
struct Lane {
    waiting: VecDeque<(NodeId, u64, Question)>,
    bytes: usize,
}

#[derive(Clone, Debug, Default)]
struct Round {
    questions: Vec<(NodeId, u64, Question)>,
    /// Theirs, in order and each once.
    texts: Vec<Blob>,
    awaited: BTreeSet<NodeId>,
    answers: Vec<(NodeId, Vec<Blob>)>,
    repeat_us: u64,
}

impl Relay {
    pub fn wake_us(&self) -> u64 {
        if self.held.is_empty() { u64::MAX } else { self.due_us }
    }

    pub fn on_listening(&mut self, from: NodeId, cx: &mut Context) {
        let known = self.listeners.entry(from).or_default();
        known.heard_us = cx.now_us;
        if known.is_late {
            cx.send(from, Census::Ask(cx.now_us, Vec::new()));
        }
    }

    /// The node has a new subscriber, which must count as soon as it has its reply.
    pub fn on_joining(&mut self, from: NodeId, cx: &Context) {
        self.listeners.insert(from, Known { heard_us: cx.now_us, is_late: false });
    }

    /// A node that takes no connection for a repeat either has stopped.
    pub fn on_unsent(&mut self, to: NodeId, cx: &Context) {
        if self.round.as_ref().is_some_and(|it| it.awaited.contains(&to))
            && cx.now_us >= self.number + REPEAT_US
        {
            self.leave_out(to);
        }
    }

    fn leave_out(&mut self, node: NodeId) {
        self.listeners.entry(node).and_modify(|known| known.is_late = true);
        self.round.iter_mut().for_each(|round| _ = round.awaited.remove(&node));
        self.due_us = 0;
    }

    pub fn on_question(&mut self, from: NodeId, id: u64, question: Question) {
        let lane = &mut self.lanes[usize::from(question.weight_bytes() > LIGHT_BYTES)];
        if lane.bytes < LANE_BYTES && self.held.insert((from, id)) {
            lane.bytes += question.weight_bytes();
            lane.waiting.push_back((from, id, question));
            self.due_us = 0;
        }
    }

    pub fn on_answers(&mut self, from: NodeId, number: u64, answers: Vec<Blob>, cx: &Context) {
        if cx.now_us.saturating_sub(number) < PATIENCE_US {
            self.listeners.entry(from).and_modify(|known| known.is_late = false);
        }
        if let Some(round) = &mut self.round
            && (number, answers.len()) == (self.number, round.texts.len())
            && round.awaited.remove(&from)
        {
            round.answers.push((from, answers));
            self.due_us = 0;
        }
    }

    #[inline]
    pub fn advance(&mut self, cx: &mut Context) {
        if self.map.as_ref() != Some(&cx.settings.slots) {
            self.note_moves(cx);
        }
        while cx.now_us >= self.wake_us() {
            self.work(cx);
        }
    }

    #[cold]
    fn note_moves(&mut self, cx: &Context) {
        self.moved.retain(|(at_us, _)| cx.now_us < at_us + MEMORY_US);
        for old in self.map.replace(cx.settings.slots.clone()).iter().flat_map(SlotMap::ranges) {
            let gone = cx.settings.slots.ranges_in(old.slots()).iter().filter(|new| new.owner != old.owner);
            self.moved.extend(gone.filter_map(|new| old.within(new.slots())).map(|range| (cx.now_us, range)));
        }
    }

    fn work(&mut self, cx: &mut Context) {
        let end_us = self.number + PATIENCE_US;
        match &mut self.round {
            None if cx.now_us < STARTED_US && !self.has_led_first => self.due_us = STARTED_US,
            None => self.begin_round(cx),
            Some(round) => match round.awaited.first() {
                None => self.end_round(cx),
                Some(&node) if cx.now_us >= end_us => self.leave_out(node),
                Some(_) if cx.now_us < round.repeat_us => self.due_us = round.repeat_us.min(end_us),
                Some(_) => {
                    round.repeat_us = cx.now_us + REPEAT_US;
                    for &node in &round.awaited {
                        cx.send(node, Census::Ask(self.number, round.texts.clone()));
                    }
                }
            },
        }
    }

    fn begin_round(&mut self, cx: &Context) {
        let mut round = Round::default();
        for lane in &mut self.lanes {
            let left_bytes = lane.bytes.saturating_sub(ROUND_BYTES);
            while let Some(next) = lane.waiting.pop_front_if(|_| lane.bytes > left_bytes) {
                lane.bytes -= next.2.weight_bytes();
                round.questions.push(next);
            }
        }
        round.texts.extend(BTreeSet::from_iter(round.questions.iter().map(|(.., it)| it.text.clone())));
        self.listeners.retain(|_, known| cx.now_us < known.heard_us + MEMORY_US);
        // An asker counts its own subscribers.
        let is_needed = |node: &NodeId| round.questions.iter().any(|(asker, ..)| asker != node);
        let prompt = self.listeners.iter().filter(|(_, known)| !known.is_late);
        round.awaited = prompt.map(|(&node, _)| node).filter(is_needed).collect();
        (self.round, self.number) = (Some(round), cx.now_us.max(self.number + 1));
    }

    fn end_round(&mut self, cx: &mut Context) {
        let Round { questions, texts, answers, .. } = self.round.take().unwrap_or_default();
        cx.count_steps(questions.len() * (1 + answers.len() + self.moved.len()));
        self.moved.retain(|(at_us, _)| cx.now_us < at_us + MEMORY_US);
        for (asker, id, question) in questions {
            self.held.remove(&(asker, id));
            let at = texts.partition_point(|text| *text < question.text);
            let answers = answers.iter().map(|(node, all)| (*node, all[at].clone())).collect();
            let shards = self.shards_for(&question, cx).into_iter().collect();
            cx.send(asker, Census::Counted(Box::new(Counted { id, answers, shards })));
        }
    }

    fn shards_for(&self, question: &Question, cx: &Context) -> BTreeSet<ShardId> {
        let is_meant = |range: &SlotRange| question.slots.iter().any(|it| range.within(it.clone()).is_some());
        let former = self.moved.iter().filter(|(_, range)| is_meant(range)).map(|(_, range)| range.owner);
        question.owners(&cx.settings.slots).chain(former).collect()
    }
}
