//! Clients' connections: bytes to and from their [`Session`]s, and the requests and answers in them.

mod dropping;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use skein_commands::script::Attempt;
use skein_commands::{Request, RequestId, Session};
use skein_data::Answer;
use skein_protocol::{Prepared, Ticket};
use skein_trust::Channel;
use slab::Slab;

use super::connection::{Client, IN_TRANSIT_BYTES};
use super::eviction::Evictor;
use super::frontends::{self, Frontends};
use super::mail::{Closing, Completion, Reply};
use super::session_host::SessionHost;
use crate::clock;
use crate::net::delay::DelayLine;
use crate::net::preauth::MAX_UNAUTHENTICATED;
use crate::net::socket::{READ_BYTES, Socket};
use crate::replica_handle::Mail;
use crate::stats::ClientTraffic;
use crate::worker::{Mailbox, Progress, Token};

const MAX_CLIENTS: usize = 10_000;

/// Once this much work has been done for one of the two queues, its other connections wait for the next turn: the event
/// loop may share the thread. Work is counted in bytes, as a [session](Session::poll_request_within) does.
const TURN_BYTES: usize = 1 << 20;

/// The work for one connection at a time. One that needs more is **busy**, and queues apart, so that however many of those
/// there are, a client that asks for little is served at once.
const QUIET_BYTES: usize = 16 << 10;
const BUSY_BYTES: usize = 512 << 10;

/// An answer up to this size is written out as it comes. Larger ones wait for their connection's share of a turn.
const SMALL_ANSWER_BYTES: usize = 1 << 10;

/// The most replies with the cluster's map that are written in one turn.
const TURN_MAPS: usize = 64;

/// With more connections than this, less is read from each at a time, for it may lie unparsed until their next turn.
/// From a quiet one very little is, since all of them may turn out to be busy at once.
const CROWD: usize = 256;

/// A client that has hung up on a request which waited this long is taken to have timed out, and others are expected to
/// for this long.
const TIMEOUT_US: u64 = 200_000;
const TIMEOUT_MEMORY_US: u64 = 2_000_000;

/// A connection's key, and its socket's serial number.
type ClientId = (usize, u64);

pub(super) struct Clients {
    frontend: usize,
    host: Arc<SessionHost>,
    frontends: Arc<Frontends>,
    event_loop: Mailbox<Mail>,
    registry: mio::Registry,
    clients: Slab<Client>,
    /// The requests that the replica has, by its ticket, and when each came.
    tickets: Slab<Pending>,
    progress: Progress,
    /// Those that may have input to read or requests to make, quiet and busy; and those that may have output.
    to_poll: [VecDeque<usize>; 2],
    to_flush: Vec<usize>,
    /// Empty input is the end of the stream.
    delayed_input: DelayLine<(ClientId, Vec<u8>)>,
    delayed_output: DelayLine<(ClientId, Vec<u8>)>,
    /// Requests for the map. The first `ready_maps` can be answered, and the rest share the survey that is under way.
    map_requests: VecDeque<(ClientId, RequestId)>,
    ready_maps: usize,
    /// Until then clients are expected to time out.
    impatient_until_us: u64,
    evictor: Evictor,
    /// A client has grown while all together hold too much; and this frontend has none of those that hold the most.
    is_over_budget: bool,
    needs_other_frontends: bool,
    closing: Option<Closing>,
    buffer: Box<[u8]>,
    traffic: ClientTraffic,
}

struct Pending {
    client: ClientId,
    request_id: RequestId,
    arrived_us: u64,
    /// Kept so that its memory is freed by the thread that took it, and not by the event loop.
    _transaction: Option<Prepared>,
}

impl Clients {
    pub fn new(
        frontend: usize,
        host: Arc<SessionHost>,
        frontends: Arc<Frontends>,
        event_loop: Mailbox<Mail>,
        registry: mio::Registry,
    ) -> Self {
        Self {
            delayed_input: DelayLine::new(host.membership.config.delay),
            delayed_output: DelayLine::new(host.membership.config.delay),
            evictor: Evictor::new(MAX_UNAUTHENTICATED.div_ceil(frontends.count())),
            is_over_budget: false,
            needs_other_frontends: false,
            frontend,
            host,
            frontends,
            event_loop,
            registry,
            clients: Slab::new(),
            tickets: Slab::new(),
            progress: Progress::default(),
            to_poll: Default::default(),
            to_flush: Vec::new(),
            map_requests: VecDeque::new(),
            ready_maps: 0,
            impatient_until_us: 0,
            closing: None,
            buffer: vec![0; READ_BYTES].into(),
            traffic: ClientTraffic::default(),
        }
    }

    pub fn traffic(&self) -> ClientTraffic {
        ClientTraffic { connections: self.clients.len(), ..self.traffic }
    }

    pub fn take_progress(&mut self) -> Progress {
        std::mem::take(&mut self.progress)
    }

    pub fn adopt(&mut self, stream: Channel, serial: u64) {
        let key = self.clients.vacant_key();
        self.traffic.connections_opened += 1;
        let Ok(mut socket) = Socket::new(stream, &self.registry, Token::Client(key), serial) else { return };
        if self.frontends.connections() >= MAX_CLIENTS {
            return drop(socket.write(b"-ERR max number of clients reached\r\n"));
        }
        let session = if self.host.keys.is_some() { Session::locked(serial) } else { Session::new(serial) };
        let activity = self.evictor.track(session.awaits_login(), clock::monotonic_us());
        let (input_ended, polling, flushing) = (false, false, false);
        self.clients.insert(Client {
            socket,
            session,
            activity,
            reservation: self.frontends.memory.open(),
            answers: VecDeque::new(),
            answer_bytes: 0,
            delayed_input_bytes: 0,
            input_ended,
            polling,
            flushing,
            is_busy: false,
            _counted: self.frontends.connection_count.clone(),
        });
        self.poll_soon(key);
    }

    pub fn close(&mut self, closing: Closing) {
        self.closing = Some(closing);
        for key in self.clients.iter().map(|(key, _)| key).collect::<Vec<_>>() {
            if closing == Closing::WhenAnswered {
                self.clients[key].end_input();
            }
            self.poll_soon(key);
        }
    }

    pub fn on_ready(&mut self, key: usize, event: &mio::event::Event) {
        if let Some(client) = self.clients.get_mut(key) {
            client.socket.on_ready(event);
            self.poll_soon(key);
        }
    }

    fn find(&mut self, (key, serial): ClientId) -> Option<&mut Client> {
        self.clients.get_mut(key).filter(|client| client.socket.serial == serial)
    }

    fn poll_soon(&mut self, key: usize) {
        if !std::mem::replace(&mut self.clients[key].polling, true) {
            self.to_poll[usize::from(self.clients[key].is_busy)].push_back(key);
        }
    }

    fn flush_soon(&mut self, key: usize) {
        if !std::mem::replace(&mut self.clients[key].flushing, true) {
            self.to_flush.push(key);
        }
    }

    fn request_map(&mut self, id: ClientId, request_id: RequestId) {
        if self.map_requests.len() == self.ready_maps {
            self.event_loop.post(Mail::FindLeaders);
        }
        self.map_requests.push_back((id, request_id));
    }

    pub fn on_leaders_found(&mut self) {
        self.ready_maps = self.map_requests.len();
    }

    fn answer_map_requests(&mut self) {
        for _ in 0..self.ready_maps.min(TURN_MAPS) {
            let (id, request_id) =
                self.map_requests.pop_front().expect("those that were surveyed are still listed");
            let host = self.host.clone();
            self.ready_maps -= 1;
            if let Some(client) = self.find(id) {
                client.session.leaders_found(request_id, &*host);
                self.poll_soon(id.0);
            }
        }
    }

    /// Reads what has come in, and returns the requests in it. Each must in time get its [`Clients::reply`].
    pub fn receive(&mut self, now_us: u64) -> Vec<(Ticket, Attempt)> {
        let mut requests = Vec::new();
        self.answer_map_requests();
        while let Some((id, bytes)) = self.delayed_input.pop(now_us) {
            if let Some(client) = self.find(id) {
                client.delayed_input_bytes -= bytes.len();
                client.take_input(&bytes);
                self.poll_soon(id.0);
            }
        }
        for (queue, quantum_bytes) in [QUIET_BYTES, BUSY_BYTES].into_iter().enumerate() {
            let mut work_bytes = 0;
            for _ in 0..self.to_poll[queue].len() {
                let Some(key) = self.to_poll[queue].pop_front_if(|_| work_bytes < TURN_BYTES) else { break };
                work_bytes += self.serve(key, quantum_bytes, now_us, &mut requests);
            }
        }
        requests
    }

    /// Gives a connection its share of a turn, and returns the work that took.
    fn serve(
        &mut self,
        key: usize,
        quantum_bytes: usize,
        now_us: u64,
        requests: &mut Vec<(Ticket, Attempt)>,
    ) -> usize {
        if !self.clients.get_mut(key).is_some_and(|client| std::mem::take(&mut client.polling)) {
            return 0;
        }
        let Ok(read_bytes) = self.read(key, now_us) else {
            self.clients.remove(key);
            return 0;
        };
        let mut budget_bytes = quantum_bytes as isize;
        self.clients[key].write_answers(&mut budget_bytes);
        self.poll(key, now_us, &mut budget_bytes, requests);
        let work_bytes = read_bytes + (quantum_bytes as isize).abs_diff(budget_bytes);
        let client = &mut self.clients[key];
        client.is_busy = client.socket.readable || work_bytes.max(client.held_bytes()) >= QUIET_BYTES;
        if budget_bytes <= 0 {
            self.poll_soon(key);
        }
        self.flush_soon(key);
        self.observe(key, now_us);
        self.evict_due(now_us);
        work_bytes
    }

    fn read(&mut self, key: usize, now_us: u64) -> io::Result<usize> {
        let client = &mut self.clients[key];
        let read_bytes = match client.is_busy {
            _ if self.frontends.connections() <= CROWD => READ_BYTES,
            true => READ_BYTES / 4,
            false => QUIET_BYTES / 8,
        };
        if !client.wants_to_read() {
            return Ok(0);
        }
        let bytes = client.socket.read_up_to(read_bytes, &mut self.buffer)?;
        client.input_ended = bytes.is_none();
        let bytes = bytes.unwrap_or_default();
        match bytes {
            [] if !client.input_ended => {}
            bytes if self.delayed_input.is_off() => client.take_input(bytes),
            bytes => {
                client.delayed_input_bytes += bytes.len();
                self.delayed_input.push(((key, client.socket.serial), bytes.to_vec()), now_us);
            }
        }
        Ok(bytes.len())
    }

    fn poll(
        &mut self,
        key: usize,
        now_us: u64,
        budget_bytes: &mut isize,
        requests: &mut Vec<(Ticket, Attempt)>,
    ) {
        let id = (key, self.clients[key].socket.serial);
        while let Some((request_id, request)) =
            self.clients[key].session.poll_request_within(&*self.host, budget_bytes)
        {
            let mut ticket = || {
                self.progress.start();
                let pending = Pending { client: id, request_id, arrived_us: now_us, _transaction: None };
                frontends::ticket(self.frontend, self.tickets.insert(pending))
            };
            match request {
                Request::Run(attempt) => requests.push((ticket(), attempt)),
                Request::RunSlow(script) => self.frontends.run_slow(ticket(), script, &self.host),
                Request::FindLeaders => self.request_map(id, request_id),
            }
        }
    }

    /// Marks a request as sparse if it is all that its client waits for, and little, and as impatient if clients time out.
    pub fn classify(&mut self, ticket: Ticket, request: &mut Prepared, now_us: u64) {
        if now_us < self.impatient_until_us {
            request.mark_impatient();
        }
        let id = self.tickets[frontends::split_ticket(ticket).1].client;
        if let Some(client) = self.find(id).filter(|client| !client.is_busy && client.session.requests() == 1)
        {
            request.mark_sparse(!client.session.has_queued_commands());
        }
    }

    pub fn keep(&mut self, ticket: Ticket, transaction: Prepared) {
        self.tickets[frontends::split_ticket(ticket).1]._transaction = Some(transaction);
    }

    pub fn reply(&mut self, ticket: Ticket, reply: Reply, now_us: u64) {
        self.finish(ticket, Completion::Reply(reply), now_us);
    }

    pub fn finish(&mut self, ticket: Ticket, completion: Completion, now_us: u64) {
        let Pending { client, request_id, arrived_us, .. } =
            self.tickets.remove(frontends::split_ticket(ticket).1);
        let wait_us = now_us.saturating_sub(arrived_us);
        self.progress.finish(wait_us);
        if let Completion::Reply(reply) = &completion {
            self.count(reply, client, wait_us, now_us);
        }
        self.complete(client, request_id, completion);
    }

    fn count(&mut self, reply: &Reply, id: ClientId, wait_us: u64, now_us: u64) {
        match reply {
            Ok(Answer::Stale(_)) => self.traffic.stale_scripts += 1,
            Ok(_) => self.traffic.answered += 1,
            Err(_) => self.traffic.refused += 1,
        }
        self.traffic.latency.record(wait_us);
        if wait_us > TIMEOUT_US && self.find(id).is_none_or(|client| client.input_ended) {
            self.impatient_until_us = now_us + TIMEOUT_MEMORY_US;
        }
    }

    fn complete(&mut self, id: ClientId, request_id: RequestId, completion: Completion) {
        let Some(client) = self.find(id) else { return };
        match completion {
            Completion::Reply(Ok(answer)) if answer.size_bytes() > SMALL_ANSWER_BYTES => {
                client.answer_bytes += answer.size_bytes();
                client.answers.push_back((request_id, answer));
                client.is_busy |= client.answer_bytes >= QUIET_BYTES;
            }
            Completion::Reply(reply) => client.session.complete(request_id, reply),
            Completion::SlowScriptRan(script) => client.session.slow_script_ran(request_id, *script),
        }
        self.poll_soon(id.0);
        self.flush_soon(id.0);
    }

    /// Writes what has gathered, and returns when there is next something to do.
    pub fn flush(&mut self, now_us: u64) -> u64 {
        while let Some((id, bytes)) = self.delayed_output.pop(now_us) {
            let Some(client) = self.find(id) else { continue };
            client.socket.delayed_bytes -= bytes.len();
            match client.socket.write(&bytes) {
                Ok(()) => self.flush_soon(id.0),
                Err(_) => drop(self.clients.remove(id.0)),
            }
        }
        while let Some(key) = self.to_flush.pop() {
            if !self.clients.get_mut(key).is_some_and(|client| std::mem::take(&mut client.flushing)) {
                continue;
            }
            let written = self.write(key, now_us);
            self.observe(key, now_us);
            if written.is_err() || self.clients[key].is_done(self.closing.is_some()) {
                self.clients.remove(key);
            } else if self.clients[key].wants_to_read() {
                self.poll_soon(key);
            }
        }
        self.evict_due(now_us);
        let due_us = self.delayed_input.due_us().min(self.delayed_output.due_us()).min(self.evictor.due_us());
        if self.to_poll.iter().all(VecDeque::is_empty) && self.ready_maps == 0 { due_us } else { now_us }
    }

    fn write(&mut self, key: usize, now_us: u64) -> io::Result<()> {
        let Client { socket, session, .. } = &mut self.clients[key];
        socket.write(&[])?;
        let output = session.output();
        if output.is_empty() || session.output_can_wait() || socket.backlog_bytes() >= IN_TRANSIT_BYTES {
            return Ok(());
        }
        let (unread_bytes, output) = (output.len(), &output[..output.len().min(IN_TRANSIT_BYTES)]);
        if self.delayed_output.is_off() {
            socket.write(output)?;
        } else {
            socket.delayed_bytes += output.len();
            self.delayed_output.push(((key, socket.serial), output.to_vec()), now_us);
        }
        // The rest is written in a later turn, which also lets a session go on that was paused for its output.
        let has_more = unread_bytes > output.len();
        session.consume(output.len());
        if has_more {
            self.clients[key].is_busy = true;
            self.poll_soon(key);
        }
        Ok(())
    }
}
