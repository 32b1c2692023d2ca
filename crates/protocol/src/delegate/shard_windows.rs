//! Congestion windows for shards: how much a delegate may have in flight at each.
//!
//! A node's own admission control notices only when that node is the bottleneck. Behind another shard, a disk or the
//! network, work would pile up until all of it is abandoned and retried. So each shard has a delay-based **window**,
//! and requests beyond it [wait](super::waiting):
//!
//! - It grows with each answer that took little longer than the quickest recent one.
//! - It halves when most answers take much longer, or none come.
//! - It is never far above recent use, so the backlog of an outage goes out in a slow start.
//! - Its **spare room**, which is all that [resends](super::resends) and the backlog of a failover get, halves with each answer that has met any queue.
//! - Under total order even one attempt from each node can be too many. Then the node **pauses** between attempts, and
//!   the window does not grow with answers.
//!
//! While this node leads and its log stands still, the attempts in flight are [written off](super::log_stalls).
//!
//! An attempt counts once for each of its shards, because a leader exchanges messages with all the others. One that
//! waits for a failed shard stops counting, or it would keep its other shards' windows shut. Bulky requests also have a
//! fixed window in bytes, because small requests and acks share their links.

use skein_data::ShardId;

use super::Job;
use super::quotas::Footprint;
use crate::context::Context;
use crate::routing::Directory;
use crate::{Mark, Order};

/// No bulky request is sent to a shard while this much of them is in flight there.
const BULK_BYTES: usize = 2 << 20;

/// This much keeps the fastest leader busy. More would only queue on the link and at the leader, in front of everybody.
const SATURATED_REQUESTS: usize = 2_048;
const SATURATED_BYTES: usize = 3 << 20;

/// A window may be this many times what has lately been used, or what the least window allows.
const HEADROOM: usize = 4;

/// The least window under total order. Transactions of several shards then take turns, a message delay each, so the usual
/// one from every delegate would be a queue that outlasts their deadline.
const LEAST_IN_TOTAL_ORDER: usize = 1;

fn least_size(cx: &Context) -> usize {
    match cx.settings.order {
        Order::ConflictAware => cx.settings.limits.least_window,
        Order::Total => LEAST_IN_TOTAL_ORDER,
    }
}

#[derive(Clone, Debug, Default)]
pub(super) struct ShardWindows {
    /// By shard. Only those that have been used lately have one.
    shards: Vec<Option<ShardWindow>>,
    review_us: u64,
    write_offs: u32,
}

#[derive(Clone, Debug, Default)]
struct ShardWindow {
    size: usize,
    in_flight: usize,
    /// What else is in flight, but has been [written off](super::log_stalls).
    written_off: usize,
    /// Requests that are late anyway may go while no more than this is in flight.
    spare: usize,
    small_bytes: usize,
    bulk_bytes: usize,
    /// The most that has lately been in flight.
    peak: usize,
    /// What an attempt takes that meets no queue. It creeps up, so as to follow a disk or a network that has slowed.
    base_us: Option<u64>,
    /// Attempts that were sent before then say nothing about the present size.
    sized_us: u64,
    /// What has happened since the last review.
    was_empty: bool,
    prompt: usize,
    late: usize,
    /// Some answer was late, even if it was sent before the last narrowing.
    was_slow: bool,
    /// The pause after each attempt of several shards, and when the last one ends. It is 0 except under total order.
    pause_us: u64,
    paused_until_us: u64,
}

/// How an attempt ended.
#[derive(Clone, Copy)]
pub(super) struct Sample {
    pub sent_us: u64,
    /// It went through the log. A read does not, so its time is no baseline for other requests.
    pub is_logged: bool,
    /// Its delay is that key's, which has a window of its own. It must not narrow the shard's for cold traffic.
    pub met_hot_key: bool,
}

impl ShardWindow {
    fn has_room(&self, cx: &Context) -> bool {
        self.in_flight < self.size && cx.now_us >= self.paused_until_us
    }

    /// The pause follows the time that attempts spend in the leaders' queues, so that they wait here instead. It begins only
    /// once one has been abandoned there, because a shard may just be slow. It is at most half of a request's deadline.
    fn pause(&mut self, took_us: u64, is_abandoned: bool, cx: &Context) {
        let (patience_us, failover_us) = (cx.timing.patience_us, cx.timing.failover_us());
        let is_late = took_us > failover_us / 2;
        // A quick refusal says nothing about the queue.
        let counts = if is_abandoned { is_late } else { self.pause_us > 0 };
        if counts {
            let queued_us = if is_late { took_us.saturating_sub(patience_us).min(failover_us) } else { 0 };
            let pause_us = self.pause_us.midpoint(queued_us);
            self.pause_us = if pause_us < patience_us / 4 { 0 } else { pause_us };
            self.paused_until_us = cx.now_us + self.pause_us;
        }
    }

    fn measure(&mut self, Sample { sent_us, is_logged, met_hot_key }: Sample, width: usize, cx: &Context) {
        let (timing, took_us) = (&cx.timing, cx.now_us - sent_us);
        if is_logged {
            self.base_us = Some(self.base_us.unwrap_or(2 * timing.retry_us).min(took_us));
        }
        let queued_us = took_us.saturating_sub(self.base_us.unwrap_or(0));
        self.spare = match queued_us < timing.patience_us {
            true => (self.spare + 1).min(self.in_flight + 2 * width),
            false => self.spare / 2,
        };
        let queued_us = if met_hot_key { 0 } else { queued_us };
        let may_grow = self.size < HEADROOM * self.peak && self.pause_us == 0;
        self.size += width * usize::from(queued_us < timing.patience_us && may_grow);
        if queued_us < 2 * timing.patience_us {
            self.prompt += 1;
        } else {
            self.late += usize::from(sent_us >= self.sized_us);
            self.was_slow = true;
        }
    }

    fn resize(&mut self, has_queue: bool, cx: &mut Context) {
        let least = least_size(cx);
        let stands_still = self.prompt + self.late == 0
            && !self.was_empty
            && cx.now_us - self.sized_us > 2 * cx.timing.retry_us;
        if (self.late > self.prompt || stands_still) && self.in_flight > least {
            (self.size, self.sized_us) = (least.max(self.size.min(self.in_flight) / 2), cx.now_us);
            cx.mark(Mark::Narrowed);
        } else if !self.was_slow && (self.prompt > 0 || self.was_empty) && !has_queue {
            self.size = (self.size + least).min(HEADROOM * least.max(self.peak));
        }
    }
}

impl ShardWindows {
    fn get(&self, shard: ShardId) -> Option<&ShardWindow> {
        self.shards.get(usize::from(shard))?.as_ref()
    }

    fn in_use(&mut self, shard: ShardId) -> &mut ShardWindow {
        self.shards[usize::from(shard)].as_mut().expect("an attempt in flight keeps its windows")
    }

    pub fn has_room(&self, shard: ShardId, cx: &Context) -> bool {
        self.get(shard).is_none_or(|window| window.has_room(cx))
    }

    pub fn has_spare_room(&self, shard: ShardId) -> bool {
        self.get(shard).is_none_or(|window| window.in_flight <= window.spare)
    }

    pub fn is_saturated(&self, shard: ShardId, queued: usize) -> bool {
        let is_full = |window: &ShardWindow| {
            window.in_flight + queued >= SATURATED_REQUESTS || window.small_bytes >= SATURATED_BYTES
        };
        self.get(shard).is_some_and(is_full)
    }

    pub fn has_room_for_bytes(&self, shard: ShardId, footprint: Footprint) -> bool {
        footprint.bulk_bytes() == 0 || self.get(shard).is_none_or(|window| window.bulk_bytes < BULK_BYTES)
    }

    pub fn is_narrowest(&self, shard: ShardId, cx: &Context) -> bool {
        self.get(shard).is_some_and(|window| window.size <= least_size(cx))
    }

    pub fn on_sent(&mut self, job: &mut Job, cx: &Context) {
        job.write_offs = self.write_offs;
        let footprint = job.footprint;
        for at in job.shards().map(usize::from) {
            if at >= self.shards.len() {
                self.shards.resize(at + 1, None);
            }
            let new = || ShardWindow {
                size: HEADROOM * least_size(cx),
                spare: least_size(cx),
                ..Default::default()
            };
            let window = self.shards[at].get_or_insert_with(new);
            window.was_empty |= window.in_flight == 0;
            window.in_flight += footprint.width;
            window.peak = window.peak.max(window.in_flight);
            window.small_bytes += footprint.small_bytes();
            window.bulk_bytes += footprint.bulk_bytes();
        }
    }

    /// An attempt that was refused, or given up, is no `sample`.
    pub fn on_ended(&mut self, job @ Job { footprint, .. }: &Job, sample: Option<Sample>, cx: &Context) {
        let counts = job.write_offs == self.write_offs;
        for shard in job.shards() {
            let window = self.in_use(shard);
            window.bulk_bytes -= footprint.bulk_bytes();
            if counts {
                window.in_flight -= footprint.width;
                window.small_bytes -= footprint.small_bytes();
                sample.into_iter().for_each(|sample| window.measure(sample, footprint.width, cx));
            } else {
                window.written_off -= footprint.width;
            }
        }
    }

    /// Stops counting all that is in flight, apart from the bytes of bulky requests.
    pub fn write_off(&mut self, cx: &mut Context) {
        cx.mark(Mark::WrittenOff);
        self.write_offs = self.write_offs.wrapping_add(1);
        for window in self.shards.iter_mut().flatten() {
            window.written_off += std::mem::take(&mut window.in_flight);
            (window.small_bytes, window.sized_us) = (0, cx.now_us);
        }
    }

    /// Under total order, pauses after an attempt that has just [ended](Self::on_ended), if it took turns with all others.
    pub fn pause_after(&mut self, job: &Job, sent_us: u64, is_abandoned: bool, cx: &Context) {
        if cx.settings.order == Order::Total && job.parts.len() > 1 {
            for shard in job.shards() {
                self.in_use(shard).pause(cx.now_us - sent_us, is_abandoned, cx);
            }
        }
    }

    pub fn review(&mut self, has_queue: impl Fn(ShardId) -> bool, directory: &Directory, cx: &mut Context) {
        if cx.now_us < self.review_us {
            return;
        }
        self.review_us = cx.now_us + cx.timing.retry_us;
        for (shard, slot) in (0..).zip(&mut self.shards) {
            let Some(window) = slot else { continue };
            if directory.suspected_us(shard, cx).is_some() {
                // A failover is no overload, and the answers that come after it are late for another reason.
                window.sized_us = cx.now_us;
            } else {
                window.resize(has_queue(shard), cx);
            }
            (window.was_empty, window.was_slow) = (window.in_flight == 0, false);
            (window.prompt, window.late) = (0, 0);
            window.peak = window.in_flight.max(window.peak - window.peak.div_ceil(16));
            window.base_us =
                window.base_us.map(|base_us| (base_us + base_us / 64).min(2 * cx.timing.retry_us));
            if window.peak + window.written_off == 0 && !has_queue(shard) {
                *slot = None;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use skein_data::SlotMap;

    use super::*;
    use crate::{NodeId, Now, Settings};

    #[test]
    fn a_pause_begins_only_with_a_late_refusal_and_is_short_and_ends() {
        let settings = Settings::new(SlotMap::even(2), 3);
        let cx = Context::new(NodeId { shard: 0, replica: 0 }, settings, Now::default());
        let mut window = ShardWindow::default();
        window.pause(60_000_000, false, &cx);
        window.pause(1_000, true, &cx);
        assert_eq!(window.pause_us, 0);
        (0..100).for_each(|_| window.pause(60_000_000, true, &cx));
        assert!((1..=cx.timing.refuse_us / 2).contains(&window.pause_us));
        (0..7).for_each(|_| window.pause(1_000, false, &cx));
        assert_eq!((window.pause_us, window.paused_until_us), (0, cx.now_us));
    }
}
