//! The node as its [disk threads](skein_disk) see it.

use std::io::{self, Read, Write};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use skein_disk::{DiskState, Event, Host, STREAM_TIMEOUT, Stream, Transfer};
use skein_protocol::{NodeId, Prepared, Refusal, Status, Ticket};
use skein_trust::Channel;

use super::Node;
use crate::mail::Mail;
use crate::net::handshake::{self, Purpose};

impl Host for Node {
    fn me(&self) -> NodeId {
        self.me
    }

    fn replicas(&self) -> u8 {
        self.config.replicas() as u8
    }

    fn name_of(&self, peer: NodeId) -> String {
        self.config_of(peer).id
    }

    fn now_us(&self) -> u64 {
        self.clock.monotonic_us()
    }

    fn state(&self) -> &DiskState {
        &self.disk
    }

    fn status(&self) -> Option<Status> {
        self.monitoring.loop_stats.lock().status.clone()
    }

    fn leads(&self) -> bool {
        self.leads.load(Relaxed)
    }

    fn post(&self, event: Event) {
        self.mailbox.post(Mail::Disk(event));
    }

    fn admit(&self, requests: Vec<(Ticket, Prepared)>) {
        self.admission.lock().push(requests, self.clock.monotonic_us());
        self.mailbox.notify();
    }

    fn refuse(&self, ticket: Ticket, refusal: Refusal) {
        self.frontends.answer(vec![(ticket, Err(refusal))]);
    }

    fn end(&self, error: skein_storage::Error) {
        Node::end(self, Err(error.into()));
    }

    fn end_at_mismatch(&self, description: String) {
        Node::end(self, Err(crate::Error::VerdictMismatch(description)));
    }

    fn dial(self: Arc<Self>, peer: NodeId, transfer: Transfer) -> io::Result<Box<dyn Stream>> {
        let purpose = match transfer {
            Transfer::Snapshot(origin) => Purpose::Snapshot(origin),
            Transfer::Repair(origin) => Purpose::Repair(origin),
        };
        let channel = self.runtime.block_on(handshake::dial(&self, peer, purpose))?;
        self.blocking_stream(channel)
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        self.runtime.spawn_blocking(work);
    }
}

impl Node {
    /// Makes a connection with a peer fit for the disk threads.
    pub fn blocking_stream(self: Arc<Self>, channel: Channel) -> io::Result<Box<dyn Stream>> {
        channel.tcp.set_nonblocking(false)?;
        channel.tcp.set_read_timeout(Some(STREAM_TIMEOUT))?;
        channel.tcp.set_write_timeout(Some(STREAM_TIMEOUT))?;
        Ok(Box::new(PeerStream { node: self, channel }))
    }
}

/// A blocking stream that fails when the peer falls silent or this node is cut off.
struct PeerStream {
    node: Arc<Node>,
    channel: Channel,
}

impl PeerStream {
    fn channel(&mut self) -> io::Result<&mut Channel> {
        if self.node.is_cut() { Err(io::ErrorKind::NetworkUnreachable.into()) } else { Ok(&mut self.channel) }
    }
}

impl Read for PeerStream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.channel()?.read(buffer)
    }
}

impl Write for PeerStream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.channel()?.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
