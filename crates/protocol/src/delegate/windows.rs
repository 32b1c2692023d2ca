//! How much a delegate may have under way at each shard.
//!
//! A node's own door notices only when that node is the bottleneck. If another shard, a disk or the network is, work
//! piles up behind it until all of it is overdue, is abandoned and comes back as retries, and nothing ever finishes.
//! So each shard has a **window**, which works as TCP's does. It halves when not one attempt there has ended quickly for
//! a while, and grows again when some do. Single slow attempts say nothing: they may be waiting for a key, or for
//! another shard. Those that wait for a shard that has failed cease to count, or they would keep the windows of their
//! other shards shut for as long as it is down.
//!
//! Bulky requests also have a fixed window in bytes. They share the link to a leader with small requests and with acks,
//! which would otherwise wait behind them, or be dropped.

use std::collections::BTreeMap;

use skein_data::ShardId;

use super::room::Load;
use crate::context::Context;
use crate::multicast::Directory;

/// No bulky request is sent to a shard while this much of them is under way there.
const BULK_BYTES: usize = 2 << 20;

/// This much keeps the fastest leader busy. More would only queue on the link and at the leader, in front of everybody.
const SATURATED_REQUESTS: usize = 2_048;
const SATURATED_BYTES: usize = 3 << 20;

#[derive(Clone, Debug, Default)]
pub(super) struct Windows {
    /// Only the shards that have been used lately.
    shards: BTreeMap<ShardId, Window>,
    review_us: u64,
}

#[derive(Clone, Debug, Default)]
struct Window {
    under_way: usize,
    small_bytes: usize,
    bulk_bytes: usize,
    /// `None` while it is wide open.
    size: Option<usize>,
    /// What has happened since the last review.
    was_empty: bool,
    ended_quickly: bool,
}

fn quick_us(cx: &Context) -> u64 {
    2 * cx.settings.timing.retry_us
}

impl Windows {
    pub fn has_room(&self, shard: ShardId) -> bool {
        self.shards.get(&shard).is_none_or(|window| window.size.is_none_or(|size| window.under_way < size))
    }

    pub fn is_saturated(&self, shard: ShardId) -> bool {
        let is_full =
            |window: &Window| window.under_way >= SATURATED_REQUESTS || window.small_bytes >= SATURATED_BYTES;
        self.shards.get(&shard).is_some_and(is_full)
    }

    pub fn has_room_for_bulk(&self, shard: ShardId) -> bool {
        self.shards.get(&shard).is_none_or(|window| window.bulk_bytes < BULK_BYTES)
    }

    pub fn on_sent(&mut self, shard: ShardId, load: Load) {
        let window = self.shards.entry(shard).or_default();
        window.was_empty |= window.under_way == 0;
        window.under_way += 1;
        window.small_bytes += load.small_bytes();
        window.bulk_bytes += load.bulk_bytes();
    }

    pub fn on_ended(&mut self, shard: ShardId, load: Load, took_us: u64, cx: &Context) {
        let window = self.shards.get_mut(&shard).expect("an attempt under way keeps its windows");
        window.under_way -= 1;
        window.small_bytes -= load.small_bytes();
        window.bulk_bytes -= load.bulk_bytes();
        window.ended_quickly |= took_us < quick_us(cx);
    }

    pub fn review(&mut self, directory: &Directory, cx: &mut Context) {
        if cx.now_us < self.review_us {
            return;
        }
        self.review_us = cx.now_us + quick_us(cx);
        let (least, most) = (cx.settings.limits.least_window, cx.settings.limits.requests);
        self.shards.retain(|&shard, window| {
            let (was_empty, ended_quickly) =
                (std::mem::take(&mut window.was_empty), std::mem::take(&mut window.ended_quickly));
            if directory.doubted_us(shard, cx).is_some() {
                // A failover is no overload, and what is held meanwhile should all go at once afterwards.
            } else if ended_quickly || was_empty || window.under_way == 0 {
                window.size = window.size.map(|size| size + size / 2 + least).filter(|&size| size < most);
            } else if window.under_way > least {
                window.size = Some(
                    least.max(window.size.map_or(window.under_way, |size| size.min(window.under_way)) / 2),
                );
                cx.mark(crate::Mark::Narrowed);
            }
            window.under_way > 0 || window.size.is_some()
        });
    }
}
