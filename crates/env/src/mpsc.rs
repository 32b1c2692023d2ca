//! Channels, as in [`std::sync::mpsc`].

use std::sync::Arc;
use std::sync::mpsc::{self as os, TryIter, TryRecvError};
pub use std::sync::mpsc::{RecvError, RecvTimeoutError, SendError, TrySendError};
use std::time::Duration;

use crate::sim;
use crate::sim::scheduler::{self, Key};
use crate::time::{self, Instant};

/// What a simulated receiver waits on. It is woken by every send, and by every sender's end.
#[derive(Clone, Default)]
struct Signal(Arc<u8>);

impl Signal {
    fn wake(&self) {
        scheduler::wake(Key::of(&*self.0));
    }
}

impl Drop for Signal {
    fn drop(&mut self) {
        self.wake();
    }
}

/// A channel without a bound.
pub fn channel<T>() -> (Sender<T>, Receiver<T>) {
    let ((sender, receiver), signal) = (os::channel(), Signal::default());
    (Sender(sender, signal.clone()), Receiver(receiver, signal))
}

/// A channel that holds at most `bound` items.
pub fn sync_channel<T>(bound: usize) -> (SyncSender<T>, Receiver<T>) {
    let ((sender, receiver), signal) = (os::sync_channel(bound), Signal::default());
    (SyncSender(sender, signal.clone()), Receiver(receiver, signal))
}

/// The sending end of a [`channel`].
pub struct Sender<T>(os::Sender<T>, Signal);

impl<T> Sender<T> {
    /// Fails if the receiver is gone.
    pub fn send(&self, item: T) -> Result<(), SendError<T>> {
        self.0.send(item).map(|()| self.1.wake())
    }
}

impl<T> Clone for Sender<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone(), self.1.clone())
    }
}

/// The sending end of a [`sync_channel`].
pub struct SyncSender<T>(os::SyncSender<T>, Signal);

impl<T> SyncSender<T> {
    /// Fails if the channel is full, or the receiver is gone.
    pub fn try_send(&self, item: T) -> Result<(), TrySendError<T>> {
        self.0.try_send(item).map(|()| self.1.wake())
    }
}

/// The receiving end of a channel.
pub struct Receiver<T>(os::Receiver<T>, Signal);

impl<T> Receiver<T> {
    /// Waits for an item. Fails once there is none, and no sender.
    pub fn recv(&self) -> Result<T, RecvError> {
        if sim::is_active() { self.recv_timeout(Duration::MAX).map_err(|_| RecvError) } else { self.0.recv() }
    }

    /// The same, for at most `timeout`.
    pub fn recv_timeout(&self, timeout: Duration) -> Result<T, RecvTimeoutError> {
        if !sim::is_active() {
            return self.0.recv_timeout(timeout);
        }
        let deadline = Instant::now().checked_add(timeout);
        loop {
            match self.0.try_recv() {
                Ok(item) => return Ok(item),
                Err(TryRecvError::Disconnected) => return Err(RecvTimeoutError::Disconnected),
                Err(TryRecvError::Empty) if scheduler::wait(Key::of(&*self.1.0), time::until(deadline)) => {}
                Err(TryRecvError::Empty) => return Err(RecvTimeoutError::Timeout),
            }
        }
    }

    /// All items, until there is no sender.
    pub fn iter(&self) -> impl Iterator<Item = T> {
        std::iter::from_fn(|| self.recv().ok())
    }

    /// The items that are there now.
    pub fn try_iter(&self) -> TryIter<'_, T> {
        self.0.try_iter()
    }
}
