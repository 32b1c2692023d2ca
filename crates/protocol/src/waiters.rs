//! A node's blocked clients, as it keeps the leaders of their keys told of them.
//!
//! A leader [wakes](crate::delivery) a waiter when its key has something for it. That is only a hint: the client then runs an ordinary
//! transaction. Everything is said again to each new leader, after each move, and every [`RENEWAL_US`]. So a lost message costs only time.

use std::collections::BTreeMap;

use skein_data::{AwaitedKey, ShardId, SlotMap, WaiterId};

use crate::context::Context;
use crate::routing::Directory;
use crate::{Event, Request, Wait};

pub(crate) const RENEWAL_US: u64 = 1_000_000;

/// A message ends with the wait that takes it to this size.
const MESSAGE_BYTES: usize = 32 << 10;

#[derive(Clone, Debug, Default)]
pub(crate) struct Waiters {
    all: BTreeMap<WaiterId, Waiter>,
    /// The map by which the leaders were told.
    slots: Option<SlotMap>,
    renewal_us: u64,
    unsent: BTreeMap<ShardId, Vec<Wait>>,
}

#[derive(Clone, Debug)]
struct Waiter {
    keys: Vec<AwaitedKey>,
    /// It has been woken, and has not said what came of that.
    is_trying: bool,
}

impl Waiters {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn wake_us(&self) -> u64 {
        if self.is_empty() { u64::MAX } else { self.renewal_us }
    }

    /// See [`Replica::handle_wait`](crate::Replica::handle_wait).
    pub fn set(&mut self, waiter: WaiterId, keys: Vec<AwaitedKey>, cx: &Context) {
        let ended =
            self.all.remove(&waiter).into_iter().filter(|old| old.keys != keys).flat_map(|old| old.keys);
        let begun = keys.iter().map(|(key, want)| (key.clone(), Some(want.clone())));
        for (key, want) in ended.map(|(key, _)| (key, None)).chain(begun) {
            self.unsent.entry(cx.settings.slots.shard_of(&key)).or_default().push(Wait { waiter, key, want });
        }
        if !keys.is_empty() {
            self.all.insert(waiter, Waiter { keys, is_trying: false });
        }
    }

    pub fn on_ready(&mut self, mut woken: Vec<WaiterId>, cx: &mut Context) {
        woken.retain(|id| self.all.get_mut(id).is_some_and(|it| !std::mem::replace(&mut it.is_trying, true)));
        if !woken.is_empty() {
            cx.report(Event::Woken(woken));
        }
    }

    pub fn on_leader_found(&mut self, shard: ShardId, cx: &mut Context) {
        self.repeat(|owner| owner == shard, cx);
    }

    fn repeat(&mut self, is_due: impl Fn(ShardId) -> bool, cx: &mut Context) {
        for (&waiter, Waiter { keys, .. }) in self.all.iter().filter(|(_, waiter)| !waiter.is_trying) {
            cx.count_steps(keys.len());
            for (key, want) in keys {
                let shard = cx.settings.slots.shard_of(key);
                if is_due(shard) {
                    self.unsent.entry(shard).or_default().push(Wait {
                        waiter,
                        key: key.clone(),
                        want: Some(want.clone()),
                    });
                }
            }
        }
    }

    #[inline]
    pub fn advance(&mut self, directory: &mut Directory, cx: &mut Context) {
        if !self.is_empty() || !self.unsent.is_empty() {
            self.tell_leaders(directory, cx);
        }
    }

    fn tell_leaders(&mut self, directory: &mut Directory, cx: &mut Context) {
        if cx.now_us >= self.renewal_us || self.slots.as_ref() != Some(&cx.settings.slots) {
            (self.renewal_us, self.slots) = (cx.now_us + RENEWAL_US, Some(cx.settings.slots.clone()));
            self.repeat(|_| true, cx);
            // Only an empty request is always answered. It shows whether the leader has fallen silent.
            self.unsent.keys().for_each(|&shard| directory.ask(shard, Request::Await(Vec::new()), cx));
        }
        for (shard, waits) in std::mem::take(&mut self.unsent) {
            let mut bytes = 0;
            let fills_message = |wait: &Wait| {
                bytes = bytes % MESSAGE_BYTES + size_of::<Wait>() + wait.key.len();
                bytes >= MESSAGE_BYTES
            };
            for some in waits.split_inclusive(fills_message) {
                cx.send(directory.leader(shard), Request::Await(some.to_vec()));
            }
        }
    }
}
