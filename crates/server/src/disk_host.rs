//! Implements the [`Host`] interface that the [disk threads](skein_disk) call.

use std::io::{self, Read, Write};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use skein_disk::{DiskState, Event, Host, STREAM_TIMEOUT, Stream, Transfer};
use skein_protocol::{NodeId, Prepared, Refusal, Status, Ticket};
use skein_trust::{Channel, Pass};

use crate::clock;
use crate::error::Error;
use crate::frontend::Frontends;
use crate::net::connector::{Connector, Purpose, ready};
use crate::net::sending::Senders;
use crate::replica_handle::{Mail, ReplicaHandle};
use crate::shutdown::Shutdown;
use crate::stats::Stats;
use crate::steal_meter::StealMeter;
use crate::worker::Call;

pub(crate) struct DiskHost {
    pub connector: Arc<Connector>,
    pub replica: Arc<ReplicaHandle>,
    pub frontends: Arc<Frontends>,
    pub stats: Arc<Stats>,
    pub state: Arc<DiskState>,
    pub shutdown: Shutdown,
    pub senders: Senders,
    /// None if the whole cluster is on this machine.
    steal: Option<Mutex<StealMeter>>,
}

impl DiskHost {
    pub fn new(
        connector: Arc<Connector>,
        replica: Arc<ReplicaHandle>,
        frontends: Arc<Frontends>,
        stats: Arc<Stats>,
        shutdown: Shutdown,
    ) -> Self {
        let steal = (!connector.membership.config.one_machine).then(Mutex::default);
        let (state, senders) = Default::default();
        Self { connector, replica, frontends, stats, state, shutdown, senders, steal }
    }
}

impl Host for DiskHost {
    fn me(&self) -> NodeId {
        self.connector.membership.me
    }

    fn replicas(&self) -> u8 {
        self.connector.membership.config.replicas() as u8
    }

    fn name_of(&self, peer: NodeId) -> String {
        self.connector.membership.config_of(peer).id
    }

    fn now_us(&self) -> u64 {
        clock::monotonic_us()
    }

    fn state(&self) -> &DiskState {
        &self.state
    }

    fn status(&self) -> Option<Status> {
        self.stats.loop_stats.lock().status.clone()
    }

    fn leads(&self) -> bool {
        self.stats.leads.load(Relaxed)
    }

    fn post(&self, mut event: Event) {
        if let (Event::Saved(receipt), Some(steal)) = (&mut event, &self.steal) {
            receipt.stolen_permille = steal.lock().permille(clock::monotonic_us());
        }
        let is_receipt = matches!(event, Event::Saved(_));
        self.replica.mailbox.post(Mail::Disk(event));
        if is_receipt {
            self.replica.mailbox.call(Call::Save);
        }
    }

    fn admit(&self, requests: Vec<(Ticket, Prepared)>) {
        self.replica.admission.lock().push(requests, clock::monotonic_us());
        self.replica.mailbox.notify();
    }

    fn refuse(&self, ticket: Ticket, refusal: Refusal) {
        self.frontends.answer(vec![(ticket, Err(refusal))]);
    }

    fn end(&self, error: skein_storage::Error) {
        self.shutdown.end(Err(error.into()));
    }

    fn end_at_mismatch(&self, description: String) {
        self.shutdown.end(Err(Error::VerdictMismatch(description)));
    }

    fn dial(self: Arc<Self>, peer: NodeId, transfer: Transfer) -> io::Result<Box<dyn Stream>> {
        let purpose = match transfer {
            Transfer::Snapshot(origin) => Purpose::Snapshot(origin),
            Transfer::Repair(origin) => Purpose::Repair(origin),
            Transfer::Condition => Purpose::Condition,
        };
        self.connector.runtime.block_on(async {
            let stream = self.connector.open(peer, purpose).await?;
            self.blocking_stream(self.connector.pass(peer, &stream)?, ready(stream)?)
        })
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        self.connector.runtime.spawn_blocking(work);
    }
}

impl DiskHost {
    /// Turns a peer connection into the blocking stream that the disk threads use.
    pub fn blocking_stream(&self, pass: Pass, channel: Channel) -> io::Result<Box<dyn Stream>> {
        Ok(Box::new(PeerStream { connector: self.connector.clone(), pass, channel: blocking(channel)? }))
    }

    /// The same for [sending](crate::net::sending) a snapshot. A disk that is full cannot keep old tables for a peer that hangs.
    pub fn snapshot_stream(&self, peer: NodeId, pass: Pass, channel: Channel) -> io::Result<Box<dyn Stream>> {
        let state = self.state.clone();
        let may_wait = move || !state.space.is_full.load(Relaxed);
        let channel = self.senders.start(peer, blocking(channel)?, STREAM_TIMEOUT, may_wait)?;
        Ok(Box::new(PeerStream { connector: self.connector.clone(), pass, channel }))
    }
}

fn blocking(channel: Channel) -> io::Result<Channel> {
    channel.tcp.set_nonblocking(false)?;
    channel.tcp.set_read_timeout(Some(STREAM_TIMEOUT))?;
    channel.tcp.set_write_timeout(Some(STREAM_TIMEOUT))?;
    Ok(channel)
}

/// A blocking stream that fails when the peer falls silent, its key is revoked, or this node is cut off.
struct PeerStream<C> {
    connector: Arc<Connector>,
    pass: Pass,
    channel: C,
}

impl<C> PeerStream<C> {
    fn channel(&mut self) -> io::Result<&mut C> {
        self.pass.check()?;
        if self.connector.is_cut() {
            Err(io::ErrorKind::NetworkUnreachable.into())
        } else {
            Ok(&mut self.channel)
        }
    }
}

impl<C: Read> Read for PeerStream<C> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.channel()?.read(buffer)
    }
}

impl<C: Write> Write for PeerStream<C> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.channel()?.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
