//! The connections whose commands wait for a key, as `BLPOP` does.

use std::collections::BTreeSet;
use std::sync::mpsc;

use skein_commands::RequestId;
use skein_data::{AwaitedKey, Map, WaiterId};

use super::Clients;
use crate::host::Host;
use crate::open_wait::{OpenWait, WaitChange};

pub(super) struct Blocked {
    /// The key of each waiter's connection, and when it is due at the latest.
    sleepers: Map<WaiterId, (usize, u64)>,
    alarms: BTreeSet<(u64, WaiterId)>,
    changes: (mpsc::Sender<WaitChange>, mpsc::Receiver<WaitChange>),
}

impl Blocked {
    pub fn new() -> Self {
        Self { sleepers: Map::default(), alarms: BTreeSet::new(), changes: mpsc::channel() }
    }

    pub fn len(&self) -> usize {
        self.sleepers.len()
    }

    pub fn due_us(&self) -> u64 {
        self.alarms.first().map_or(u64::MAX, |&(due_us, _)| due_us)
    }

    pub fn first_overdue(&self, now_us: u64) -> Option<WaiterId> {
        self.alarms.first().filter(|(due_us, _)| *due_us <= now_us).map(|&(_, waiter)| waiter)
    }

    fn remove(&mut self, waiter: WaiterId) -> Option<usize> {
        let (key, until_us) = self.sleepers.remove(&waiter)?;
        self.alarms.remove(&(until_us, waiter));
        Some(key)
    }
}

impl<H: Host> Clients<H> {
    /// A key that this connection [waits for](Host::wait) may have something for it.
    pub fn on_woken(&mut self, waiter: WaiterId) {
        let Some(key) = self.blocked.remove(waiter) else { return };
        if let Some(wait) = self.find((key, waiter)).and_then(|client| client.wait.as_mut()) {
            wait.is_due = true;
            self.poll_soon(key);
        }
    }

    pub(super) fn begin_wait(
        &mut self,
        key: usize,
        request: RequestId,
        keys: Vec<AwaitedKey>,
        [now_us, until_us]: [u64; 2],
    ) {
        let (client, changes) = (&mut self.clients[key], &self.blocked.changes.0);
        let waiter = client.serial;
        let open = || {
            Box::new(OpenWait { waiter, request: None, is_due: false, since_us: 0, changes: changes.clone() })
        };
        let wait = client.wait.get_or_insert_with(open);
        (wait.request, wait.is_due, wait.since_us) = (Some(request), false, now_us);
        _ = changes.send((waiter, keys));
        self.blocked.sleepers.insert(waiter, (key, until_us));
        self.blocked.alarms.insert((until_us, waiter));
        self.end_wait_if_due(key);
    }

    /// Call it after reading from the socket, so that a client which has gone takes nothing.
    pub(super) fn end_wait_if_due(&mut self, key: usize) {
        let client = &mut self.clients[key];
        let is_unwanted = self.closing.is_some() || client.close_by_us.is_some();
        let has_gone = client.has_gone();
        let Some(wait) = &mut client.wait else { return };
        let Some(request) = wait.request.take_if(|_| wait.is_due || is_unwanted || has_gone) else { return };
        self.blocked.remove(client.serial);
        if is_unwanted && client.tokenless.could_be_repeated() {
            client.session.stop_blocking(request);
            client.session.complete(request, Err("this node is stopping, or is cut off"));
        } else if !is_unwanted && has_gone && !client.session.has_blocked() {
            // It may only have half closed, and wait for its replies.
            client.session.stop_blocking(request);
            client
                .session
                .complete(request, Err("a blocking command takes nothing once its client has closed"));
        } else if is_unwanted || has_gone {
            client.session.abandon_wait(request);
        } else {
            client.on_polled(self.polled_us);
            client.session.end_wait(request, client.open_us());
        }
    }

    pub(super) fn pass_on_waits(&mut self) {
        let changes = Vec::from_iter(self.blocked.changes.1.try_iter());
        for &(waiter, _) in &changes {
            if let Some(&(key, _)) = self.blocked.sleepers.get(&waiter)
                && self.find((key, waiter)).is_none_or(|client| client.wait.is_none())
            {
                self.blocked.remove(waiter);
            }
        }
        if !changes.is_empty() {
            self.host.wait(changes);
        }
    }
}
