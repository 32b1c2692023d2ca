//! How the end of a request gets back to its session.

use skein_commands::{ClientRow, RequestId, SlowScript};
use skein_data::Answer;
use skein_protocol::{Refusal, Ticket};

use super::joining::NO_CLIENT;
use super::{ClientId, Clients, Pending};
use crate::connection::QUIET_BYTES;
use crate::host::Host;
pub use crate::host::Reply;

/// An answer up to this size is encoded when it arrives. Larger ones wait for their connection's share of a turn.
const SMALL_ANSWER_BYTES: usize = 1 << 10;

/// If a client disconnects from a request that has waited this long, it is assumed to have timed out. Other clients are
/// then expected to time out too, for `TIMEOUT_MEMORY_US`.
const TIMEOUT_US: u64 = 200_000;
const TIMEOUT_MEMORY_US: u64 = 2_000_000;

/// How a session's request has ended.
pub enum Completion {
    /// It was answered or refused.
    Reply(Reply),
    /// See [`Host::run_slow`].
    SlowScriptRan(Box<SlowScript>),
    /// See [`Host::survey`].
    Surveyed(Vec<ClientRow>),
}

impl<H: Host> Clients<H> {
    /// Ends a request that was submitted to the replica.
    pub fn reply(&mut self, ticket: Ticket, reply: Reply, now_us: u64) {
        self.finish(ticket, Completion::Reply(reply), now_us);
    }

    /// Ends any request that has a ticket.
    pub fn finish(&mut self, ticket: Ticket, completion: Completion, now_us: u64) {
        let pending = self.tickets.remove(ticket as usize);
        let completion = match completion {
            Completion::Reply(reply) if pending.client == NO_CLIENT => {
                return self.joint.on_reply(ticket, reply);
            }
            other => other,
        };
        if matches!(completion, Completion::Reply(Err(Refusal::OutcomeLost)))
            && self.find(pending.client).is_some()
        {
            self.clients.remove(pending.client.0);
        }
        if let Completion::Reply(Err(refusal)) = completion
            && let Some(client) = self.find(pending.client)
        {
            if !pending.is_worth_resending(refusal, now_us) {
                client.session.patience.forget(pending.request_id);
            }
            if pending.request_id != RequestId::RENEWAL && !client.session.patience.covers(pending.request_id)
            {
                client.refused_us = Some(now_us);
            }
        }
        if matches!(completion, Completion::Reply(Err(Refusal::Overloaded))) {
            self.on_overloaded(&pending, now_us);
        }
        if matches!(&completion, Completion::Reply(reply) if !matches!(reply, Ok(Answer::Stale(_)))) {
            self.log_if_slow(&pending, now_us);
        }
        let Pending { client, request_id, arrived_us, is_tokenless_write, walk, time_lapse_us, .. } = pending;
        let wait_us = now_us.saturating_sub(arrived_us);
        if let Completion::Reply(reply) = &completion
            && request_id != RequestId::RENEWAL
        {
            self.count(reply, client, wait_us, now_us);
            if let Some(client) = self.find(client).filter(|_| is_tokenless_write) {
                let is_fruitless = |answer| client.session.is_fruitless(request_id, answer);
                client.tokenless.on_ended(reply.as_ref().map_or(true, is_fruitless), now_us);
            }
            if reply.is_err() && time_lapse_us.is_some_and(|at_us| now_us >= at_us) {
                self.find(client).into_iter().for_each(|client| client.session.on_lapsed(request_id));
            }
        }
        if let Some(mut walk) = walk {
            if let Completion::Reply(Ok(answer)) = &completion {
                walk.advance(answer);
            }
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
        self.traffic.latency.record(wait_us);
        if wait_us > TIMEOUT_US && self.find(id).is_none_or(|client| client.input_ended) {
            self.impatient_until_us = now_us + TIMEOUT_MEMORY_US;
        }
    }

    fn complete(&mut self, id: ClientId, request_id: RequestId, completion: Completion) {
        let Some(client) = self.clients.get_mut(id.0).filter(|client| client.serial == id.1) else { return };
        match completion {
            Completion::Surveyed(found) => client.session.surveyed(request_id, found, self.host.node()),
            Completion::Reply(Ok(answer)) if answer.size_bytes() > SMALL_ANSWER_BYTES => {
                client.answer_bytes += answer.size_bytes();
                client.answers.push_back((request_id, answer));
                client.is_busy |= client.answer_bytes >= QUIET_BYTES;
            }
            Completion::Reply(reply) => {
                match reply {
                    Err(Refusal::DiskFull(_)) => client.session.on_full_shard(request_id),
                    Err(Refusal::Late) if !client.session.patience.covers(request_id) => {
                        client.session.on_late(request_id)
                    }
                    _ => {}
                }
                client.session.complete(request_id, reply);
            }
            Completion::SlowScriptRan(script) => client.session.slow_script_ran(request_id, *script),
        }
        self.poll_soon(id.0);
        self.flush_soon(id.0);
    }
}
