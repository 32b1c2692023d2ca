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

/// A renewal pauses for [`RENEWAL_PAUSE_US`] after the waiter that takes it to this many keys.
const RENEWED_AT_ONCE: usize = 4_096;
const RENEWAL_PAUSE_US: u64 = 2_000;

#[derive(Clone, Debug, Default)]
pub(crate) struct Waiters {
    all: BTreeMap<WaiterId, Waiter>,
    /// The map by which the leaders were told.
    slots: Option<SlotMap>,
    renewal_us: u64,
    /// Where the renewal goes on then.
    renew_from: WaiterId,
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

    /// See [`Command::Wait`](crate::Command::Wait).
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
        self.repeat((0, usize::MAX), |owner| owner == shard, cx);
    }

    /// Returns the waiter before which it has stopped, if it has had `enough` keys.
    fn repeat(
        &mut self,
        (first, mut enough): (WaiterId, usize),
        is_due: impl Fn(ShardId) -> bool,
        cx: &mut Context,
    ) -> Option<WaiterId> {
        for (&waiter, Waiter { keys, .. }) in self.all.range(first..).filter(|(_, waiter)| !waiter.is_trying)
        {
            if enough == 0 {
                return Some(waiter);
            }
            enough = enough.saturating_sub(keys.len());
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
        None
    }

    #[inline]
    pub fn advance(&mut self, directory: &mut Directory, cx: &mut Context) {
        if !self.is_empty() || !self.unsent.is_empty() {
            self.tell_leaders(directory, cx);
        }
    }

    fn tell_leaders(&mut self, directory: &mut Directory, cx: &mut Context) {
        if self.slots.as_ref() != Some(&cx.settings.slots) {
            (self.renewal_us, self.renew_from, self.slots) = (0, 0, Some(cx.settings.slots.clone()));
        }
        if cx.now_us >= self.renewal_us {
            let rest = self.repeat((self.renew_from, RENEWED_AT_ONCE), |_| true, cx);
            self.renew_from = rest.unwrap_or(0);
            self.renewal_us = cx.now_us + if rest.is_some() { RENEWAL_PAUSE_US } else { RENEWAL_US };
            // Only an empty request is always answered. It shows whether the leader has fallen silent.
            self.unsent.keys().for_each(|&shard| directory.ask(shard, Request::Await(Vec::new()), cx));
        }
        for (shard, waits) in std::mem::take(&mut self.unsent) {
            let mut bytes = 0;
            let fills_message = |wait: &Wait| {
                bytes = bytes % MESSAGE_BYTES + size_of::<Wait>() + wait.key.name.len();
                bytes >= MESSAGE_BYTES
            };
            for some in waits.split_inclusive(fills_message) {
                cx.send(directory.leader(shard), Request::Await(some.to_vec()));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use skein_data::{Key, Want};

    use super::*;
    use crate::{NodeId, Now, Settings};

    #[test]
    fn a_renewal_names_every_waiter_and_only_some_in_each_turn() {
        let settings = Settings::new(SlotMap::even(1), 1);
        let mut cx = Context::new(NodeId { shard: 0, replica: 0 }, settings, Now::default());
        let (mut waiters, mut directory, mut steps) = (Waiters::default(), Directory::default(), Vec::new());
        (0..2 * RENEWED_AT_ONCE as u64 + 1)
            .for_each(|id| waiters.set(id, vec![(Key::data("k"), Want::Element)], &cx));
        while cx.now_us < RENEWAL_US {
            waiters.advance(&mut directory, &mut cx);
            steps.push(std::mem::take(&mut cx.steps) as usize);
            cx.now_us = waiters.wake_us();
        }
        assert_eq!(steps, [RENEWED_AT_ONCE, RENEWED_AT_ONCE, 1]);
    }
}
