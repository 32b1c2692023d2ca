//! How other threads reach one that waits on a poller.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, mpsc};

use crate::net::Token;

/// The senders' end.
pub(crate) struct Mailbox<M> {
    sender: mpsc::Sender<M>,
    bell: Arc<Bell>,
}

/// The owner's end.
pub(crate) struct Inbox<M> {
    receiver: mpsc::Receiver<M>,
    bell: Arc<Bell>,
}

/// Says that a mailbox has news. It takes a system call only if the owner is asleep, which a busy one seldom is.
struct Bell {
    rung: AtomicBool,
    sleeper: Arc<Sleeper>,
}

/// A thread that waits on a poller, and may own several mailboxes.
pub(crate) struct Sleeper {
    asleep: AtomicBool,
    waker: mio::Waker,
}

impl Sleeper {
    pub fn new(poll: &mio::Poll) -> io::Result<Arc<Self>> {
        let waker = mio::Waker::new(poll.registry(), Token::Mailbox.into())?;
        Ok(Arc::new(Self { asleep: false.into(), waker }))
    }

    /// Calls `sleep`, and tells it whether there is news already. Any that comes later wakes the poller.
    pub fn sleep<T>(&self, has_news: impl FnOnce() -> bool, sleep: impl FnOnce(bool) -> T) -> T {
        // A sender rings and then looks here; the owner writes here and then listens. So one of them sees the other.
        self.asleep.store(true, SeqCst);
        let woken = sleep(has_news());
        self.asleep.store(false, SeqCst);
        woken
    }
}

impl<M> Mailbox<M> {
    pub fn new(sleeper: &Arc<Sleeper>) -> (Self, Inbox<M>) {
        let bell = Arc::new(Bell { rung: false.into(), sleeper: sleeper.clone() });
        let (sender, receiver) = mpsc::channel();
        (Self { sender, bell: bell.clone() }, Inbox { receiver, bell })
    }

    /// Mail to a thread that has ended is dropped.
    pub fn post(&self, mail: M) {
        if self.sender.send(mail).is_ok() {
            self.ring();
        }
    }

    /// Has the owner take another turn.
    pub fn ring(&self) {
        let Bell { rung, sleeper } = &*self.bell;
        rung.store(true, SeqCst);
        if sleeper.asleep.load(SeqCst) && sleeper.asleep.swap(false, SeqCst) {
            // This fails only once the poller is gone.
            let _ = sleeper.waker.wake();
        }
    }
}

impl<M> Inbox<M> {
    /// Whether the bell has rung since the mail was last taken.
    pub fn has_news(&self) -> bool {
        self.bell.rung.load(SeqCst)
    }

    pub fn take(&self) -> Vec<M> {
        self.bell.rung.swap(false, SeqCst);
        self.receiver.try_iter().collect()
    }
}
