//! How a thread waits out the [batching delay](super::batching_delay), and what ends that early.
//!
//! A nap gathers a batch. Work that another thread or node has gathered already gains nothing by a second one, so whoever passes
//! it on [calls](Call) the thread. See `journal/stacked-waits.md`.

use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering::SeqCst};
use std::thread::{self, ThreadId};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec};
use skein_protocol::Awaited;

use crate::clock;

/// Why a thread should look at its mail before its nap is over.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Call {
    /// It has the output of another thread's turn. So it takes its own turns right after that thread's, and no more of them.
    Batch = 1,
    /// It has the answers that a round was awaited for.
    Answers = 2,
    /// It has a message of the node's own shard. This and the next count only if they are [`Awaited`].
    Shard = 4,
    /// A save has ended.
    Save = 8,
}

/// The calls that end the present nap are kept this many bits above those that have come.
const HEEDED_SHIFT: u8 = 4;

/// What a worker waits for, beside the calls that every thread heeds.
#[derive(Clone, Copy, Default)]
pub(crate) struct Awaits<'a> {
    pub awaited: Awaited,
    /// This is readable once the node's own shard has sent something.
    pub shard: Option<BorrowedFd<'a>>,
}

/// The naps of one thread.
pub(super) struct Nap {
    thread: ThreadId,
    /// The calls since its turn began, and during a nap those that it heeds.
    calls: AtomicU8,
    /// Without one, every nap lasts to its end.
    bell: Option<OwnedFd>,
    rung_us: AtomicU64,
}

impl Nap {
    /// For the calling thread.
    pub fn new() -> Self {
        Self { thread: thread::current().id(), calls: 0.into(), bell: make_bell(), rung_us: 0.into() }
    }

    /// Ends the nap that is under way, or else the next. Workers that share a thread have no naps between them, and do not count.
    pub fn call(&self, call: Call) {
        if thread::current().id() == self.thread {
            return;
        }
        let before = self.calls.fetch_or(call as u8, SeqCst);
        let heeded = before >> HEEDED_SHIFT;
        if let Some(bell) = self.bell.as_ref().filter(|_| heeded & call as u8 != 0 && heeded & before == 0) {
            self.rung_us.store(clock::monotonic_us(), SeqCst);
            // This fails only if it has been rung very often and not heard.
            let _ = rustix::io::write(bell, &1_u64.to_ne_bytes());
        }
    }

    /// A turn begins, which answers all calls so far. Returns whether one was for a [`Call::Batch`].
    pub fn begin_turn(&self) -> bool {
        self.calls.swap(0, SeqCst) & Call::Batch as u8 != 0
    }

    /// Sleeps until `end_us`, or until what it awaits has come. Returns when it was due to wake, if it has slept and that is known.
    pub fn take(&self, end_us: u64, Awaits { awaited, shard }: Awaits) -> Option<u64> {
        let left = || Duration::from_micros(end_us.saturating_sub(clock::monotonic_us()));
        let Some(bell) = &self.bell else {
            thread::sleep(left());
            return Some(end_us);
        };
        let heeded = [
            (Call::Batch, true),
            (Call::Answers, true),
            (Call::Shard, awaited.shard),
            (Call::Save, awaited.save),
        ]
        .into_iter()
        .fold(0, |heeded, (call, is_heeded)| heeded | if is_heeded { call as u8 } else { 0 });
        let shard = shard.filter(|_| awaited.shard);
        let mut polls = [bell.as_fd(), shard.unwrap_or(bell.as_fd())]
            .map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN));
        let polls = &mut polls[..1 + usize::from(shard.is_some())];

        let (mut calls, mut due_us) = (self.calls.fetch_or(heeded << HEEDED_SHIFT, SeqCst), None);
        // The bell may still be ringing for an earlier nap, which ended by itself just then.
        while calls & heeded == 0 {
            let ready = rustix::event::poll(polls, Timespec::try_from(left()).ok().as_ref());
            if polls[0].revents().is_empty() {
                due_us = (ready == Ok(0)).then_some(end_us);
                break;
            }
            let _ = rustix::io::read(bell, &mut [0; 8]);
            (calls, due_us) = (self.calls.load(SeqCst), Some(self.rung_us.load(SeqCst)));
        }
        self.calls.fetch_and((1 << HEEDED_SHIFT) - 1, SeqCst);
        due_us
    }
}

#[cfg(target_os = "linux")]
fn make_bell() -> Option<OwnedFd> {
    use rustix::event::{EventfdFlags, eventfd};

    eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK).ok()
}

/// Here a poll lasts whole milliseconds.
#[cfg(not(target_os = "linux"))]
fn make_bell() -> Option<OwnedFd> {
    None
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use std::io::Write;
    use std::os::unix::net::UnixStream;

    use super::*;

    const NOTHING: Awaited = Awaited { shard: false, save: false };

    /// Whether a nap has lasted to its end. If it should, it is a short one.
    fn lasts(nap: &Nap, should_last: bool, awaited: Awaited, shard: Option<BorrowedFd>) -> bool {
        let end_us = clock::monotonic_us() + if should_last { 2_000 } else { 60_000_000 };
        nap.take(end_us, Awaits { awaited, shard }) == Some(end_us)
    }

    #[test]
    fn a_call_ends_the_next_nap_if_it_is_heeded_and_no_turn_has_answered_it() {
        let (shard, save) = (Awaited { shard: true, ..NOTHING }, Awaited { save: true, ..NOTHING });
        for (call, awaited, should_last) in [
            (Call::Batch, NOTHING, false),
            (Call::Answers, NOTHING, false),
            (Call::Shard, shard, false),
            (Call::Shard, save, true),
            (Call::Save, save, false),
            (Call::Save, shard, true),
        ] {
            let nap = Nap::new();
            thread::scope(|scope| drop(scope.spawn(|| nap.call(call))));
            assert_eq!(lasts(&nap, should_last, awaited, None), should_last, "{call:?} {awaited:?}");
            assert_eq!(nap.begin_turn(), matches!(call, Call::Batch));
            assert!(lasts(&nap, true, awaited, None), "{call:?} {awaited:?}");
        }
    }

    #[test]
    fn a_call_ends_the_nap_that_is_under_way_and_no_later_one() {
        let nap = Nap::new();
        let is_napping = || nap.calls.load(SeqCst) >> HEEDED_SHIFT != 0;
        thread::scope(|scope| {
            scope.spawn(|| {
                while !is_napping() {
                    thread::yield_now();
                }
                nap.call(Call::Batch);
            });
            assert!(!lasts(&nap, false, NOTHING, None));
        });
        nap.begin_turn();
        rustix::io::write(nap.bell.as_ref().unwrap(), &1_u64.to_ne_bytes()).unwrap();
        let end_us = clock::monotonic_us() + 2_000;
        nap.take(end_us, Awaits::default());
        assert!(clock::monotonic_us() >= end_us);
    }

    #[test]
    fn a_thread_does_not_call_itself() {
        let nap = Nap::new();
        nap.call(Call::Batch);
        assert!(lasts(&nap, true, NOTHING, None) && !nap.begin_turn());
    }

    #[test]
    fn the_shard_ends_a_nap_only_while_it_is_awaited() {
        let (nap, (near, mut far)) = (Nap::new(), UnixStream::pair().unwrap());
        let awaited = Awaited { shard: true, ..NOTHING };
        assert!(lasts(&nap, true, awaited, Some(near.as_fd())));
        far.write_all(b"ack").unwrap();
        assert!(lasts(&nap, true, NOTHING, Some(near.as_fd())));
        assert!(!lasts(&nap, false, awaited, Some(near.as_fd())));
    }
}
