//! What work costs a node's event loop.
//!
//! The prices are rough. They make a leader handle some tens of thousands of transactions a second, as a real one does,
//! and they make batches cheaper than single messages. The threads for clients, the log and the store are taken to have
//! cores of their own.

use std::fmt;

use skein_data::Map;
use skein_data::limits::CHEAP_COST_BYTES;
use skein_protocol::{Block, Effect, GroupMessage, Message, NodeId, TURN_REQUESTS};

const TURN_NS: u64 = 2_000;
/// A system call and the network stack, for each peer that a turn reads from or writes to.
const PACKET_NS: u64 = 4_000;
/// A message sent or received, or any other input or effect.
const ITEM_NS: u64 = 700;
/// Taking a client's request as its delegate.
const REQUEST_NS: u64 = 3_000;
/// Looking up and certifying a part or a read, as its leader.
const PART_NS: u64 = 5_000;
/// Encoding or decoding the log.
const LOG_BYTE_NS: u64 = 20;
/// Building and encoding a large answer to a read, if it consists of short elements.
const ANSWER_BYTE_NS: u64 = 16;
/// One of the [steps](skein_protocol::Replica::steps) that the protocol counts.
const STEP_NS: u64 = 40;

/// What a server reads from one socket in one turn.
const TURN_BYTES: usize = 256 << 10;
/// The size of a message, apart from the blocks of the log in it.
const MESSAGE_BYTES: usize = 128;

/// How fast the nodes are, and how much they take on in one turn.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Cpu {
    /// Work takes this many times as long as on a real server. With 0 it takes no time.
    pub slowdown: u64,
    pub turn_requests: usize,
    /// From each peer.
    pub turn_bytes: usize,
    /// The replica is told how long it has worked, as by a real server. Otherwise long turns count as stalls.
    pub reports_busy_time: bool,
}

impl Default for Cpu {
    fn default() -> Self {
        Self { slowdown: 0, turn_requests: TURN_REQUESTS, turn_bytes: TURN_BYTES, reports_busy_time: false }
    }
}

impl Cpu {
    /// A slower processor, whose full turns take as long as a real server's.
    pub fn scaled_down(by: usize) -> Self {
        Self {
            slowdown: by as u64,
            turn_requests: TURN_REQUESTS / by,
            turn_bytes: TURN_BYTES / by,
            ..Self::default()
        }
    }

    pub(super) fn duration_us(self, work: &Work) -> u64 {
        (work.ns() * self.slowdown).div_ceil(1_000)
    }
}

/// What one turn of an event loop has done.
#[derive(Clone, Debug, Default)]
pub(crate) struct Work {
    pub steps: u64,
    pub(super) requests: u64,
    pub(super) items: u64,
    parts: u64,
    log_bytes: u64,
    /// What its answers to reads have beyond the size that is cheap.
    answer_bytes: u64,
    /// With the bytes read from each.
    senders: Vec<(NodeId, usize)>,
    receivers: Vec<NodeId>,
}

impl Work {
    /// Counts a message, unless the turn has had its `most_bytes` from that peer.
    pub(super) fn try_receive(&mut self, from: NodeId, message: &Message, most_bytes: usize) -> bool {
        let blocks = match message {
            Message::Group(_, GroupMessage::Append(append)) => &append.blocks[..],
            Message::Group(_, GroupMessage::Blocks { blocks, .. }) => blocks,
            _ => &[],
        };
        let bytes = MESSAGE_BYTES + payload_bytes(blocks);
        match self.senders.iter_mut().find(|(sender, _)| *sender == from) {
            Some((_, read)) if *read >= most_bytes => return false,
            Some((_, read)) => *read += bytes,
            None => self.senders.push((from, bytes)),
        }
        self.parts += u64::from(matches!(message, Message::Request(request) if request.part().is_some()));
        true
    }

    pub(super) fn add_effect(&mut self, effect: &Effect) {
        self.items += 1;
        if let Effect::Send(_, Message::ReadReply(_, verdict)) = effect {
            self.answer_bytes += (verdict.size_bytes() as u64).saturating_sub(CHEAP_COST_BYTES);
        }
        match effect {
            Effect::Send(to, _) if !self.receivers.contains(to) => self.receivers.push(*to),
            Effect::Save(save) => self.log_bytes += payload_bytes(&save.blocks) as u64,
            Effect::Apply { deliveries, .. } => self.items += deliveries.len() as u64,
            _ => {}
        }
    }

    /// What it would take on a real server.
    pub fn ns(&self) -> u64 {
        TURN_NS
            + (self.senders.len() + self.receivers.len()) as u64 * PACKET_NS
            + self.items * ITEM_NS
            + self.requests * REQUEST_NS
            + self.parts * PART_NS
            + self.log_bytes * LOG_BYTE_NS
            + self.answer_bytes * ANSWER_BYTE_NS
            + self.steps * STEP_NS
    }
}

fn payload_bytes(blocks: &[Block]) -> usize {
    blocks.iter().map(|block| block.payload.len()).sum()
}

impl fmt::Display for Work {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { steps, requests, items, parts, log_bytes, .. } = self;
        write!(f, "{items} inputs and effects, {requests} requests, {parts} parts, ")?;
        write!(f, "{log_bytes} bytes of log, {steps} steps")
    }
}

/// What all event loops have done since the meter was last reset.
#[derive(Clone, Debug, Default)]
pub(crate) struct Meter {
    /// Their work, as it would be on real servers.
    pub work_ns: u64,
    /// The clients' requests that they took.
    pub requests: u64,
    /// How long the turns of each took.
    pub busy_us: Map<NodeId, u64>,
    /// The most messages that a turn left waiting.
    pub most_unread: usize,
    pub longest_turn: Option<Turn>,
}

#[derive(Clone, Debug)]
pub(crate) struct Turn {
    pub node: NodeId,
    pub began_us: u64,
    pub took_us: u64,
    pub work: Work,
}

impl Meter {
    pub(super) fn add(&mut self, turn: Turn) {
        self.work_ns += turn.work.ns();
        *self.busy_us.entry(turn.node).or_default() += turn.took_us;
        self.requests += turn.work.requests;
        if self.longest_turn.as_ref().is_none_or(|longest| turn.took_us > longest.took_us) {
            self.longest_turn = Some(turn);
        }
    }
}
