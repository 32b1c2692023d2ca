//! One frontend's connections. It moves bytes between their sockets and sessions, and tracks their requests.

mod dropping;
mod lingering;
mod not_ready;
mod passing_on;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use skein_commands::script::Attempt;
use skein_commands::{Request, RequestId};
use skein_data::{Answer, Op, ShardId, Step};
use skein_protocol::{Prepared, Refusal, Ticket};
use slab::Slab;

use self::lingering::Lingering;
use super::connection::{Client, IN_TRANSIT_BYTES, QUIET_BYTES};
use super::eviction::Evictor;
use super::frontends::{self, Frontends};
use super::mail::{Closing, Completion, Reply};
use super::newcomers::{Newcomer, Permit};
use super::open_walk::OpenWalk;
use super::session_host::SessionHost;
use super::tokenless::{HELD_UP_US, PROBE, TokenlessWrites};
use crate::clock;
use crate::net::delay::DelayLine;
use crate::net::open_files;
use crate::net::socket::{READ_BYTES, Socket};
use crate::net::tcp_state;
use crate::replica_handle::Mail;
use crate::stats::ClientTraffic;
use crate::worker::{Mailbox, Token};

/// The work that one turn does for each [`Queue`], after which its other connections wait for the next turn. Work is
/// counted in bytes, as a [session](skein_commands::Session::poll_request_within) does.
const TURN_BYTES: usize = 128 << 10;

/// An answer up to this size is encoded when it arrives. Larger ones wait for their connection's share of a turn.
const SMALL_ANSWER_BYTES: usize = 1 << 10;

/// The most replies with the slot map that are encoded in one turn.
const TURN_MAPS: usize = 64;

/// With more connections than this, each read is smaller, because its bytes may stay unparsed until the connection's
/// next turn. Reads from quiet connections are smallest, since all of them may turn out to be busy at once.
const CROWD: usize = 256;

/// If a client disconnects from a request that has waited this long, it is assumed to have timed out. Other clients are
/// then expected to time out too, for `TIMEOUT_MEMORY_US`.
const TIMEOUT_US: u64 = 200_000;
const TIMEOUT_MEMORY_US: u64 = 2_000_000;

/// Connections wait for service in two queues. So however many are busy, a client that asks for little waits for at most
/// one turn's work, or for one large request.
#[derive(Clone, Copy)]
pub(super) enum Queue {
    Quiet,
    Busy,
}

/// A connection's key, and its socket's serial number.
type ClientId = (usize, u64);

pub(super) struct Clients {
    frontend: usize,
    host: Arc<SessionHost>,
    frontends: Arc<Frontends>,
    event_loop: Mailbox<Mail>,
    registry: mio::Registry,
    clients: Slab<Client>,
    /// The requests in flight, by ticket.
    tickets: Slab<Pending>,
    /// The connections that may have input or requests, for each [`Queue`].
    to_poll: [VecDeque<usize>; 2],
    to_flush: Vec<usize>,
    /// Empty input is the end of the stream.
    delayed_input: DelayLine<(ClientId, Vec<u8>)>,
    delayed_output: DelayLine<(ClientId, Vec<u8>)>,
    /// The connections that wait for a [probe](super::tokenless).
    probed: DelayLine<ClientId>,
    /// When [`Clients::note_time`] was last called.
    awake_us: Option<u64>,
    /// Requests for the slot map. The first `ready_maps` can be answered, and the rest wait for the leaders to be
    /// found.
    map_requests: VecDeque<(ClientId, RequestId)>,
    ready_maps: usize,
    /// Until then clients are expected to time out.
    impatient_until_us: u64,
    failed_shards: Vec<ShardId>,
    evictor: Evictor,
    /// A client has grown while the node is over its memory budget for clients.
    is_over_budget: bool,
    needs_other_frontends: bool,
    closing: Option<Closing>,
    lingering: Vec<Lingering>,
    buffer: Box<[u8]>,
    traffic: ClientTraffic,
}

struct Pending {
    client: ClientId,
    request_id: RequestId,
    arrived_us: u64,
    /// When its script first ran, unless this run is bound to fail.
    script_began_us: Option<u64>,
    guards_lapse_us: Option<u64>,
    is_tokenless_write: bool,
    /// Only a new connection's request holds one.
    permit: Option<Permit>,
    walk: Option<Box<OpenWalk>>,
    /// Also kept so that its memory is freed by the thread that allocated it, and not by the event loop.
    transaction: Option<Prepared>,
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
            probed: DelayLine::new(PROBE),
            awake_us: None,
            evictor: Evictor::new(open_files::shares().unauthenticated.div_ceil(frontends.count())),
            is_over_budget: false,
            needs_other_frontends: false,
            frontend,
            host,
            frontends,
            event_loop,
            registry,
            clients: Slab::new(),
            tickets: Slab::new(),
            to_poll: Default::default(),
            to_flush: Vec::new(),
            map_requests: VecDeque::new(),
            ready_maps: 0,
            impatient_until_us: 0,
            failed_shards: Vec::new(),
            closing: None,
            lingering: Vec::new(),
            buffer: vec![0; READ_BYTES].into(),
            traffic: ClientTraffic::default(),
        }
    }

    pub fn traffic(&self) -> ClientTraffic {
        ClientTraffic { connections: self.clients.len(), ..self.traffic }
    }

    pub fn adopt(&mut self, newcomer: Newcomer, permit: Permit) {
        let Newcomer { stream, serial, counted, .. } = newcomer;
        let key = self.clients.vacant_key();
        self.traffic.connections_opened += 1;
        let session = self.host.open_session(serial, stream.tcp.local_addr().ok());
        let Ok(socket) = Socket::new(stream, &self.registry, Token::Client(key), serial) else { return };
        let activity = self.evictor.track(session.awaits_login(), clock::monotonic_us());
        let (input_ended, polling, flushing) = (false, false, false);
        let mut tokenless = TokenlessWrites::default();
        tokenless.on_adopted(&socket);
        self.clients.insert(Client {
            socket,
            session,
            activity,
            reservation: self.frontends.memory.open(),
            answers: VecDeque::new(),
            answer_bytes: 0,
            walks: Vec::new(),
            delayed_input_bytes: 0,
            input_ended,
            polling,
            flushing,
            is_busy: false,
            refused_us: None,
            close_by_us: None,
            tokenless,
            permit: Some(permit),
            is_new: true,
            _counted: counted,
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

    /// Finds out whether the frontend has been stalled. So it must also be called a few times a second while that is idle.
    pub fn note_time(&mut self, now_us: u64) {
        if self.awake_us.replace(now_us).is_some_and(|awake_us| now_us >= awake_us + HELD_UP_US) {
            for (_, client) in &mut self.clients {
                if !client.is_idle() || tcp_state::unread_bytes(&client.socket) > 0 {
                    client.tokenless.on_held_up();
                }
            }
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

    /// Serves the connections in `queue`, and returns their requests. Each must eventually get its [`Clients::reply`].
    pub fn receive(&mut self, queue: Queue, now_us: u64) -> Vec<(Ticket, Attempt)> {
        let mut requests = Vec::new();
        self.answer_map_requests();
        while let Some((id, bytes)) = self.delayed_input.pop(now_us) {
            if let Some(client) = self.find(id) {
                client.delayed_input_bytes -= bytes.len();
                client.take_input(&bytes);
                self.poll_soon(id.0);
            }
        }
        while let Some(id) = self.probed.pop(now_us) {
            if self.find(id).is_some() {
                self.poll_soon(id.0);
            }
        }
        let (queue, quantum_bytes) = (queue as usize, [QUIET_BYTES, TURN_BYTES][queue as usize]);
        let mut work_bytes = 0;
        for _ in 0..self.to_poll[queue].len() {
            let Some(key) = self.to_poll[queue].pop_front_if(|_| work_bytes < TURN_BYTES) else { break };
            self.traffic.busy_turns += u64::from(queue == Queue::Busy as usize);
            work_bytes += self.serve(key, quantum_bytes, now_us, &mut requests);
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
        let client = &mut self.clients[key];
        client.write_answers(&mut budget_bytes);
        if client.tokenless.awaits_probe(client.has_reply()) {
            // No event tells of an acknowledgment.
            self.probed.push((key, client.socket.serial), now_us);
        } else {
            self.poll(key, now_us, &mut budget_bytes, requests);
        }
        let work_bytes = read_bytes + (quantum_bytes as isize).abs_diff(budget_bytes);
        let client = &mut self.clients[key];
        client.permit = None;
        client.is_busy = client.has_backlog() || work_bytes >= QUIET_BYTES;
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
        client.tokenless.watch(&client.socket, now_us);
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
        client.tokenless.on_read(now_us, bytes.len());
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
            let walk = self.open_walk(key, request_id, &request);
            let guards_lapse_us = self.clients[key].session.guards_lapse_us(request_id);
            // A runaway script must get its error however long it took. A refusal would have it sent again.
            let fails = matches!(&request, Request::Run(attempt) if attempt.is_bound_to_fail());
            let script_began_us = self.clients[key].session.script_began_us(request_id).filter(|_| !fails);
            let ticket = || {
                let pending = Pending {
                    client: id,
                    request_id,
                    arrived_us: now_us,
                    script_began_us,
                    guards_lapse_us,
                    is_tokenless_write: false,
                    permit: None,
                    walk,
                    transaction: None,
                };
                frontends::ticket(self.frontend, self.tickets.insert(pending))
            };
            match request {
                Request::Run(attempt) => requests.push((ticket(), attempt)),
                Request::RunSlow(script) => self.frontends.run_slow(ticket(), script, &self.host),
                Request::FindLeaders => self.request_map(id, request_id),
            }
        }
        // The session has had the pages of the others, and wants no more.
        let Client { walks, answers, .. } = &mut self.clients[key];
        walks.retain(|(walker, _)| answers.iter().any(|(answered, _)| answered == walker));
    }

    fn open_walk(&mut self, key: usize, request_id: RequestId, request: &Request) -> Option<Box<OpenWalk>> {
        let Request::Run(attempt) = request else { return None };
        let [Step { op: Op::Walk(walk), .. }] = &attempt.transaction.steps[..] else { return None };
        let (walk, walks) = ((**walk).clone(), &mut self.clients[key].walks);
        let Some(at) = walks.iter().position(|(walker, _)| *walker == request_id) else {
            return Some(Box::new(OpenWalk { walk, event_loop: self.event_loop.clone() }));
        };
        let (_, mut open) = walks.swap_remove(at);
        open.walk = walk;
        Some(open)
    }

    pub fn reply(&mut self, ticket: Ticket, reply: Reply, now_us: u64) {
        self.finish(ticket, Completion::Reply(reply), now_us);
    }

    pub fn finish(&mut self, ticket: Ticket, completion: Completion, now_us: u64) {
        let pending = self.tickets.remove(frontends::split_ticket(ticket).1);
        if matches!(completion, Completion::Reply(Err(Refusal::Overloaded))) {
            self.on_overloaded(&pending, now_us);
        }
        let Pending { client, request_id, arrived_us, is_tokenless_write, walk, .. } = pending;
        let wait_us = now_us.saturating_sub(arrived_us);
        if let Some(client) = self.find(client).filter(|client| client.session.has_queued_commands())
            && now_us >= client.session.merged_scripts_began_us(request_id).unwrap_or(arrived_us) + HELD_UP_US
        {
            client.tokenless.on_held_up();
        }
        if let Completion::Reply(reply) = &completion {
            self.count(reply, client, wait_us, now_us);
            if let Some(client) = self.find(client).filter(|_| is_tokenless_write) {
                client.tokenless.on_ended(reply.is_err(), now_us);
            }
        }
        if let Some(mut walk) = walk {
            walk.advance(&completion);
            if let Some(client) = self.find(client) {
                client.walks.push((request_id, walk));
            }
        }
        self.complete(client, request_id, completion);
    }

    fn count(&mut self, reply: &Reply, id: ClientId, wait_us: u64, now_us: u64) {
        match reply {
            Ok(Answer::Stale(_)) => self.traffic.stale_scripts += 1,
            Ok(_) => self.traffic.answered += 1,
            Err(_) => self.traffic.refused += 1,
        }
        if reply.is_err()
            && let Some(client) = self.find(id)
        {
            client.refused_us = Some(now_us);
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
            Completion::Reply(reply) => {
                if matches!(reply, Err(Refusal::DiskFull(_))) {
                    client.session.on_full_shard(request_id);
                }
                client.session.complete(request_id, reply);
            }
            Completion::SlowScriptRan(script) => client.session.slow_script_ran(request_id, *script),
        }
        self.poll_soon(id.0);
        self.flush_soon(id.0);
    }

    /// Writes the pending output, and returns when it next has work.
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
            if written.is_err() {
                self.clients.remove(key);
            } else if self.clients[key].is_done(self.closing.is_some()) {
                self.hang_up(key, now_us);
            } else if self.clients[key].wants_to_read() {
                self.poll_soon(key);
            } else if self.clients[key].is_idle() {
                self.clients[key].tokenless.on_idle(now_us);
            }
        }
        self.evict_due(now_us);
        let due_us = self.delayed_input.due_us().min(self.delayed_output.due_us()).min(self.evictor.due_us());
        let due_us = due_us.min(self.close_lingering(now_us)).min(self.probed.due_us());
        if self.to_poll.iter().all(VecDeque::is_empty) && self.ready_maps == 0 { due_us } else { now_us }
    }

    fn write(&mut self, key: usize, now_us: u64) -> io::Result<()> {
        let has_reply = self.clients[key].has_reply();
        let Client { socket, session, tokenless, .. } = &mut self.clients[key];
        tokenless.watch(socket, now_us);
        if has_reply && tokenless.on_reply(now_us) {
            self.probed.push((key, socket.serial), now_us);
        }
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
