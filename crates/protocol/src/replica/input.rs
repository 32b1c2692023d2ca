//! What a host tells its replica between two turns.

use skein_data::{AwaitedKey, Level, MapChanges, Succession, WaiterId, Walk};

use super::Replica;
use crate::{FixedPace, Message, NodeId, Prepared, Receipt, Request, Tick, Ticket, TxnId};

/// Something that has happened. It waits for the next turn, so more of them give larger batches.
#[derive(Clone, Debug)]
pub enum Input {
    /// A client wants a transaction or a read done. Exactly one [`Effect::Reply`](crate::Effect::Reply) follows, in time.
    /// A host that serves clients puts their requests in its [`Admission`](crate::Admission) instead.
    Submit(Ticket, Prepared),
    /// A message has come from another node of this cluster.
    Message(NodeId, Message),
    /// The host returns a message that was never sent, and never will be. This is optional.
    Unsent(NodeId, Message),
    /// Part of a large message has come from another node, with the read that it [answers](Message::answered_read), if any.
    /// This is only a hint, without which a slow link looks like a broken one.
    Arriving(NodeId, Option<TxnId>),
    /// A connection with this peer broke or was refused. This is only a hint, which makes failover faster.
    PeerLost(NodeId),
    /// A client may be looking for this shard's leader. This is only a hint, which makes an idle shard's failover faster.
    LeaderNeeded,
    /// The process that an [`Effect::CheckAlive`](crate::Effect::CheckAlive) named has answered.
    Alive {
        /// As in that effect.
        asked_us: u64,
    },
    /// An [`Effect::Save`](crate::Effect::Save) is durable.
    Saved(Receipt),
}

/// A change that the replica makes at once, and that has no answer. Its effects come with the next turn.
#[derive(Clone, Debug)]
pub enum Command {
    /// This level is active.
    Activate(Level),
    /// The node [has risen](crate::Settings::has_risen), as a [turn](crate::take_turn) can find too.
    Risen,
    /// A client waits for these keys from now on, or for nothing. An [`Event::Woken`](crate::Event::Woken) says when it should try again.
    /// After that attempt the host must say this again, or the next waiter is woken late.
    Wait(WaiterId, Vec<AwaitedKey>),
    /// A client will not ask for this rest of a walk. This is only a hint, without which the walk's snapshots are kept for some seconds.
    WalkStopped(Walk),
    /// Ask each shard whose leader has not been heard lately. Those that stay silent then show in [`Replica::failed_shards`].
    CheckShards,
    /// Ask the shard's leader to log a tick. That shows in a later [`Stretch`](crate::Stretch), unless the request is lost.
    Tick(Tick),
    /// The shard has committed these claims. The replica then drains for a successor even if it cannot follow the log.
    Claims(Succession),
    /// Sets the [required moves](crate::Settings::required_moves). This must precede the operator's command.
    RequireMoves(MapChanges),
    /// The spool has these blocks for a [read](crate::SpoolJob::Read): the rest of those that were appended together, or none if they are lost.
    Unspooled(crate::SpoolRead, Vec<crate::Block>),
    /// Has a learner take its predecessor's place. This cannot be undone, and does nothing to any other replica.
    Promote,
    /// The node is about to stop. It transfers its leadership as soon as it can and never campaigns again, but otherwise serves as before.
    Leave,
    /// The host's thread has worked for about so many microseconds since the last turn began. That time does not count as a stall,
    /// since a follower would do the work no faster. This is optional.
    Busy(u64),
    /// A timer has woken the host's thread so many microseconds late. Without these there is no batching delay.
    Woken(u64),
    /// The [geography](crate::Settings::geography) has changed.
    Locate(crate::Geography),
    /// An experiment fixes the pace, or frees it again.
    FixPace(FixedPace),
    /// An experiment sets the [budget](crate::Settings::packet_budget).
    SetPacketBudget(Option<crate::PacketBudget>),
}

impl Replica {
    /// Queues `input` for the next turn.
    #[inline]
    pub fn handle(&mut self, input: Input) {
        self.inbox.push_back(input);
    }

    /// Carries out `command`.
    #[inline]
    pub fn command(&mut self, command: Command) {
        let cx = &mut self.cx;
        match command {
            Command::Activate(level) => {
                if std::mem::replace(&mut cx.settings.level, level) != level {
                    self.reporter.wake();
                }
            }
            Command::Risen => {
                cx.settings.has_risen = true;
                self.reporter.wake();
            }
            Command::Wait(waiter, keys) => self.waiters.set(waiter, keys, cx),
            Command::WalkStopped(walk) => self.delegate.leave_snapshots(&walk, walk.end, cx),
            Command::CheckShards => {
                for shard in Vec::from_iter(cx.settings.slots.active()) {
                    self.directory.verify(shard, cx);
                }
            }
            Command::Tick(tick) => {
                self.inbox.push_back(Input::LeaderNeeded);
                if let Some(replica) = self.group.known_leader().and_then(|ballot| ballot.owner) {
                    cx.send(NodeId { replica, ..cx.me }, Request::Tick(tick));
                }
            }
            Command::Claims(succession) => self.group.hear_of_claims(&succession, cx),
            Command::RequireMoves(moves) => {
                cx.settings.required_moves = moves;
                cx.learn_required_moves();
            }
            Command::Unspooled(read, blocks) => read.answer(blocks, &mut self.group, cx),
            Command::Promote => self.group.handover.promote(cx),
            Command::Leave => self.group.handover.is_stopping = true,
            Command::Busy(busy_us) => {
                cx.pacing.on_busy(busy_us, cx.now_us);
                if self.scheduler.is_some() {
                    self.stopwatch.excuse(busy_us);
                }
            }
            Command::Woken(late_us) => {
                cx.pacing.on_woken(late_us, cx.measurements.nearest_us(&cx.settings.timing))
            }
            Command::SetPacketBudget(budget) => cx.settings.packet_budget = budget,
            Command::Locate(geography) => cx.settings.geography = geography,
            Command::FixPace(fixed) => cx.pacing.fixed = fixed,
        }
    }
}
