//! What a candidate finds out about the time before it leads, in case the whole shard has been down.
//!
//! It needs a majority's [wall clocks](crate::time::clock_skew) for Unix deadlines, and a [keeper's count](crate::time::bridge) for
//! lifetimes. It asks along with its `Prepare`, and no answer waits for a disk, so the election normally takes no longer.
//! If some stay silent it leads without them, and keys can then only end late.

use skein_data::Level;

use super::Group;
use crate::context::Context;
use crate::time::bridge::keepers;
use crate::{Bridging, Message, NodeId, Routing};

fn lacks_wall_clocks(cx: &Context) -> bool {
    cx.peer_clocks.reached_us(cx.clocks()).count() + 1 < cx.settings.majority()
}

fn own_keepers(cx: &Context) -> Vec<NodeId> {
    keepers(cx.me.shard, &cx.settings.slots, cx.settings.replicas)
}

/// Has a leader leave its time with its keepers, if that is due.
pub(crate) fn leave_time(cx: &mut Context) {
    let time = cx.leaders_time();
    if cx.settings.level >= Level::FIXES && cx.bridge.take_renewal(time.ballot, cx.monotonic_us) {
        let note = Routing::Bridging(Bridging::Keep(cx.origin(), time));
        own_keepers(cx).into_iter().for_each(|keeper| cx.send(keeper, note.clone()));
    }
}

pub(super) fn begin_asking(group: &Group, cx: &mut Context) {
    let is_unsure = !cx.shard_clock.is_steady() && group.log.tail().index > 0;
    let asks = is_unsure && cx.settings.level >= Level::FIXES;
    cx.bridge.awaited = if asks { own_keepers(cx) } else { Vec::new() };
}

/// Asks those who have yet to answer.
pub(super) fn ask_time(cx: &mut Context) {
    if cx.settings.level >= Level::FIXES && lacks_wall_clocks(cx) {
        cx.peers().for_each(|peer| cx.send(peer, Message::Ping(cx.now_us)));
    }
    cx.bridge.awaited.clone().into_iter().for_each(|it| cx.send(it, Routing::Bridging(Bridging::Ask)));
}

/// Whether a candidate that has been asking since `since_us` should wait for more answers.
pub(super) fn awaits_time(since_us: u64, cx: &Context) -> bool {
    let lacks_any = !cx.bridge.awaited.is_empty() || lacks_wall_clocks(cx);
    let patience_us = cx.timing.election_us + cx.timing.retry_us;
    lacks_any && cx.settings.level >= Level::FIXES && cx.now_us - since_us < patience_us
}

pub(crate) fn receive(group: &Group, from: NodeId, message: Bridging, cx: &mut Context) {
    match message {
        Bridging::Keep(origin, time) => cx.bridge.keep(from.shard, origin, time, cx.monotonic_us),
        Bridging::Ask => {
            cx.send(from, Routing::Bridging(Bridging::Kept(cx.bridge.kept(from.shard, cx.monotonic_us))))
        }
        Bridging::Kept(kept) => {
            cx.bridge.awaited.retain(|&keeper| keeper != from);
            let is_candidate = group.leads_or_campaigns() && group.start().is_none();
            let Some((_, time)) = kept.filter(|(origin, _)| is_candidate && *origin == cx.origin()) else {
                return;
            };
            if group.log.history().has_leader(time.ballot) {
                cx.shard_clock.hear(Some(time), cx.monotonic_us);
            }
            // A keeper may have missed the last leader, whose count alone will do.
            if time.ballot == group.log.tail().ballot {
                cx.bridge.awaited.clear();
            }
        }
    }
}
