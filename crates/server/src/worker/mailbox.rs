//! Channels that wake a thread which waits on a poller.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, mpsc};

use parking_lot::Mutex;

use super::nap::{Call, Nap};
use super::token::Token;

/// The senders' end.
pub(crate) struct Mailbox<M> {
    sender: mpsc::Sender<M>,
    notifier: Arc<Notifier>,
}

/// The owner's end.
pub(crate) struct Inbox<M> {
    receiver: mpsc::Receiver<M>,
    notifier: Arc<Notifier>,
}

/// Signals that a mailbox has mail. That takes a system call only if the owner is asleep, which a busy one seldom is.
struct Notifier {
    notified: AtomicBool,
    parker: Arc<Parker>,
}

/// A thread that waits on a poller, and may own several mailboxes.
pub(crate) struct Parker {
    asleep: AtomicBool,
    waker: mio::Waker,
    /// That of the thread which serves the poller now.
    nap: Mutex<Option<Arc<Nap>>>,
}

impl Parker {
    pub fn new(poll: &mio::Poll) -> io::Result<Arc<Self>> {
        let waker = mio::Waker::new(poll.registry(), Token::Mailbox.into())?;
        Ok(Arc::new(Self { asleep: false.into(), waker, nap: Mutex::default() }))
    }

    pub(super) fn set_nap(&self, nap: Arc<Nap>) {
        *self.nap.lock() = Some(nap);
    }

    /// While it is set, mail wakes the poller. The owner must set it first, then look for mail, and only then sleep.
    pub fn set_asleep(&self, is_asleep: bool) {
        // A sender sets `notified` and then reads `asleep`, and the owner does the reverse. So at least one of them
        // sees the other's write.
        self.asleep.store(is_asleep, SeqCst);
    }
}

impl<M> Clone for Mailbox<M> {
    fn clone(&self) -> Self {
        Self { sender: self.sender.clone(), notifier: self.notifier.clone() }
    }
}

impl<M> Mailbox<M> {
    pub fn new(parker: &Arc<Parker>) -> (Self, Inbox<M>) {
        let notifier = Arc::new(Notifier { notified: false.into(), parker: parker.clone() });
        let (sender, receiver) = mpsc::channel();
        (Self { sender, notifier: notifier.clone() }, Inbox { receiver, notifier })
    }

    /// Mail to a thread that has ended is dropped.
    pub fn post(&self, mail: M) {
        if self.sender.send(mail).is_ok() {
            self.notify();
        }
    }

    /// If the owner has mail, it does not let that wait for the end of its nap.
    pub fn call(&self, call: Call) {
        let Notifier { notified, parker } = &*self.notifier;
        if notified.load(SeqCst) {
            parker.nap.lock().iter().for_each(|nap| nap.call(call));
        }
    }

    /// Has the owner take another turn.
    pub fn notify(&self) {
        let Notifier { notified, parker } = &*self.notifier;
        notified.store(true, SeqCst);
        if parker.asleep.load(SeqCst) && parker.asleep.swap(false, SeqCst) {
            // This fails only once the poller is gone.
            let _ = parker.waker.wake();
        }
    }
}

impl<M> Inbox<M> {
    /// Whether there has been a notification since the last [`take`](Self::take).
    pub fn has_mail(&self) -> bool {
        self.notifier.notified.load(SeqCst)
    }

    pub fn take(&self) -> Vec<M> {
        self.notifier.notified.swap(false, SeqCst);
        self.receiver.try_iter().collect()
    }
}
