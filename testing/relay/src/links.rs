//! A node's TCP links, and its wait for the next event. All that a turn sends to one peer goes in one write.

use std::io::{ErrorKind, Read, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::time::{Duration, Instant};
use std::{io, mem, net};

use anyhow::{Context, Result};
use mio::net::TcpStream;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token, Waker};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};

use crate::leadership::Term;
use crate::message::Message;

/// The token of the timer and the waker. A link's token is its peer's number.
const WAKE: Token = Token(usize::MAX);
/// A frame is its whole length, the sender's term, the message and padding.
const LENGTH_BYTES: usize = 4;

pub struct Received {
    pub from: usize,
    pub term: Term,
    pub message: Message,
}

struct Link {
    stream: TcpStream,
    incoming: Vec<u8>,
    outgoing: Vec<u8>,
}

pub struct Links {
    poll: Poll,
    events: Events,
    /// The poll's own timeout is in whole milliseconds, which would lengthen the gap between rounds.
    timer: OwnedFd,
    timer_set_for: Option<Instant>,
    links: Vec<Option<Link>>,
    unflushed: Vec<usize>,
    received: Vec<Received>,
    scratch: Vec<u8>,
    /// The reads and writes that have carried bytes.
    pub packets: u64,
    /// The first peer whose link has closed.
    pub lost: Option<usize>,
}

impl Links {
    pub fn new() -> Result<Self> {
        let poll = Poll::new()?;
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        poll.registry().register(&mut SourceFd(&timer.as_raw_fd()), WAKE, Interest::READABLE)?;
        Ok(Self {
            poll,
            events: Events::with_capacity(1024),
            timer,
            timer_set_for: None,
            links: Vec::new(),
            unflushed: Vec::new(),
            received: Vec::new(),
            scratch: vec![0; 1 << 16],
            packets: 0,
            lost: None,
        })
    }

    pub fn waker(&self) -> io::Result<Waker> {
        Waker::new(self.poll.registry(), WAKE)
    }

    pub fn adopt(&mut self, streams: Vec<Option<net::TcpStream>>) -> Result<()> {
        self.links.resize_with(streams.len(), || None);
        for (peer, stream) in streams.into_iter().enumerate() {
            let Some(stream) = stream else { continue };
            stream.set_nonblocking(true)?;
            stream.set_nodelay(true)?;
            let mut stream = TcpStream::from_std(stream);
            self.poll.registry().register(
                &mut stream,
                Token(peer),
                Interest::READABLE | Interest::WRITABLE,
            )?;
            self.links[peer] = Some(Link { stream, incoming: Vec::new(), outgoing: Vec::new() });
        }
        Ok(())
    }

    /// Queues a message until the next `flush`. One to the node itself comes back from the next `wait`.
    pub fn send(&mut self, to: usize, term: Term, message: Message) -> Result<()> {
        let Some(Link { outgoing, .. }) = &mut self.links[to] else {
            self.received.push(Received { from: to, term, message });
            return Ok(());
        };
        let start = outgoing.len();
        if start == 0 {
            self.unflushed.push(to);
        }
        outgoing.extend([0; LENGTH_BYTES]);
        postcard::to_io(&(term, &message), &mut *outgoing)?;
        let length = message.size().max(outgoing.len() - start);
        outgoing.resize(start + length, 0);
        outgoing[start..][..LENGTH_BYTES].copy_from_slice(&u32::try_from(length)?.to_le_bytes());
        Ok(())
    }

    /// Writes what the sockets will take. A full one is tried again once it has room.
    pub fn flush(&mut self) {
        for peer in self.unflushed.drain(..) {
            let Some(link) = &mut self.links[peer] else { continue };
            while !link.outgoing.is_empty() {
                match link.stream.write(&link.outgoing) {
                    Ok(written) => {
                        link.outgoing.drain(..written);
                        self.packets += 1;
                    }
                    Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                    Err(_) => {
                        self.lost.get_or_insert(peer);
                        break;
                    }
                }
            }
        }
    }

    /// Waits for messages, the waker or `until`, whichever comes first.
    pub fn wait(&mut self, until: Instant) -> Result<Vec<Received>> {
        let left = until.saturating_duration_since(Instant::now());
        let is_due = left.is_zero() || !self.received.is_empty();
        if !is_due && self.timer_set_for.replace(until) != Some(until) {
            let once = Itimerspec { it_interval: Timespec::default(), it_value: left.try_into()? };
            timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)?;
        }
        match self.poll.poll(&mut self.events, is_due.then_some(Duration::ZERO)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            result => result?,
        }
        for event in &self.events {
            let peer = event.token().0;
            let Some(Some(link)) = self.links.get_mut(peer) else { continue };
            if event.is_writable() && !link.outgoing.is_empty() {
                self.unflushed.push(peer);
            }
            if event.is_read_closed() {
                self.lost.get_or_insert(peer);
            }
            while event.is_readable()
                && let Ok(length @ 1..) = link.stream.read(&mut self.scratch)
            {
                link.incoming.extend_from_slice(&self.scratch[..length]);
                self.packets += 1;
                if length < self.scratch.len() {
                    break;
                }
            }
            link.decode(peer, &mut self.received).with_context(|| format!("node {peer} sent a bad frame"))?;
        }
        Ok(mem::take(&mut self.received))
    }
}

impl Link {
    fn decode(&mut self, from: usize, received: &mut Vec<Received>) -> Result<()> {
        let mut rest = &self.incoming[..];
        while let Some(&length) = rest.first_chunk::<LENGTH_BYTES>()
            && let Some((frame, after)) = rest.split_at_checked(u32::from_le_bytes(length) as usize)
        {
            let (term, message) = postcard::from_bytes(frame.get(LENGTH_BYTES..).unwrap_or_default())?;
            received.push(Received { from, term, message });
            rest = after;
        }
        self.incoming.drain(..self.incoming.len() - rest.len());
        Ok(())
    }
}
