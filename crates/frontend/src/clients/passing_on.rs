//! What happens to a request between its session and the replica.

use skein_commands::script::{Attempt, ScriptHost};
use skein_data::{ShardId, WriteDeadline};
use skein_protocol::{Prepared, Refusal, Ticket};

use super::{Clients, Pending, joining};
use crate::connection::QUIET_BYTES;
use crate::host::Host;

/// A first request that has waited this long is stuck, as behind a locked key, and no longer keeps new connections out.
const PERMIT_US: u64 = 1_000_000;

impl<H: Host> Clients<H> {
    /// Makes a session's transaction ready for the replica, or refuses it, or leaves it to a joint batch.
    pub(super) fn prepare(&mut self, ticket: Ticket, attempt: Attempt, now_us: u64) -> Option<Prepared> {
        self.host.observe(ticket, &attempt, now_us);
        let Attempt { transaction, program, script_run, lapse_us } = attempt;
        let turn = script_run.as_ref().and_then(|run| run.turn.clone());
        self.tickets[ticket as usize].time_lapse_us = lapse_us;
        let mut request = Prepared::new(transaction, self.host.node().slot_map());
        program.into_iter().for_each(|program| request.attach_program(program));
        request.set_script_run(script_run);
        self.classify(ticket, &mut request, now_us);
        // Whatever this attempt does, a script lines up in order to write. A joint batch may even do that for it.
        let Pending { client, request_id, .. } = self.tickets[ticket as usize];
        let lines_up = turn.as_ref().is_some_and(|turn| !turn.is_held);
        let is_tokenless = request.writes_without_token()
            || (lines_up
                && self
                    .find(client)
                    .is_some_and(|it| it.session.origin_of(request_id).has_tokenless_script()));
        if self.take_up(ticket, &mut request, is_tokenless, now_us).is_none() {
            self.find(client).into_iter().for_each(|client| client.session.patience.forget(request_id));
            self.reply(ticket, Err(Refusal::Late), now_us);
            return None;
        }
        let has_joined = turn.is_some_and(|turn| joining::join(self, ticket, &request, *turn));
        (!has_joined).then_some(request)
    }

    /// Marks a request as sparse if it is a quiet client's only one, as impatient if clients have been timing out, and as witnessed.
    fn classify(&mut self, ticket: Ticket, request: &mut Prepared, now_us: u64) {
        if now_us < self.impatient_until_us {
            request.mark_impatient();
        }
        let Pending { client: id, request_id, arrived_us, .. } = self.tickets[ticket as usize];
        request.set_age(request.sent_ms().map(|sent_ms| {
            let age_us = self.host.node().unix_us().saturating_sub(sent_ms.saturating_mul(1_000));
            age_us.saturating_sub(now_us.saturating_sub(arrived_us))
        }));
        if !request.writes() && self.find(id).is_some_and(|client| client.session.is_witnessed(request_id)) {
            request.mark_witnessed();
        }
        let client = self.clients.get(id.0).filter(|client| client.serial == id.1);
        // A unit that is withdrawn cannot be sent again, since later ones may have taken effect.
        let client = client.filter(|client| !client.session.patience.covers(request_id));
        request.mark_shared(|| client?.session.unit_starts(request_id));
        let Some(client) = self.find(id).filter(|client| client.session.requests() == 1) else { return };
        // A script's work is partly measured by the clock, so even one line of Lua can make its connection busy for a turn.
        // That is no flood: the work is done, and the replica gets only the steps.
        let is_small_script =
            request.is_script() && request.size_bytes() < QUIET_BYTES && !client.has_backlog();
        if !client.is_busy || is_small_script {
            request.mark_sparse(!client.session.has_queued_commands());
        }
    }

    /// Gives the request its deadlines. `None` if it is a write without a token that must not start.
    fn take_up(
        &mut self,
        ticket: Ticket,
        request: &mut Prepared,
        is_tokenless: bool,
        now_us: u64,
    ) -> Option<()> {
        let pending = &mut self.tickets[ticket as usize];
        let (key, serial) = pending.client;
        let mut client = self.clients.get_mut(key).filter(|client| client.serial == serial);
        if is_tokenless {
            let client = client.as_mut().filter(|client| client.tokenless.may_start())?;
            if client.session.is_blocking() && client.has_gone() {
                return None;
            }
            client.on_polled(self.polled_us);
            let stamp_us = match pending.stamp_us {
                Some(stamp_us) => client.stamp_to_start_us(stamp_us, now_us)?,
                None => pending.arrived_us,
            };
            let bytes = client.session.origin_of(pending.request_id).least_shared_write_bytes();
            let bytes = bytes.unwrap_or_else(|| request.written_bytes());
            request.set_write_deadline(Some(WriteDeadline::new(stamp_us, bytes)));
            client.tokenless.on_started();
            pending.is_tokenless_write = true;
        }
        if client.is_some_and(|client| std::mem::take(&mut client.is_new))
            && !needs_any(request, &self.failed_shards)
        {
            pending.permit = Some(self.host.permit());
        }
        request.set_guards_lapse(pending.guards_lapse_us.into_iter().chain(pending.time_lapse_us).min());
        pending.transaction = Some(request.clone());
        Some(())
    }

    /// A request has been refused for overload. Those for a failed shard can fill their quota on an idle node, and
    /// slow scripts, which have no transaction here, their threads.
    pub(super) fn on_overloaded(&mut self, pending: &Pending, now_us: u64) {
        if pending.transaction.as_ref().is_some_and(|request| !needs_any(request, &self.failed_shards)) {
            self.host.note_overload(now_us);
        }
        // Its resend counts too. Otherwise each refusal would let in one more client that is refused again and again.
        if let Some(client) = self.find(pending.client) {
            client.is_new |= pending.permit.is_some();
        }
    }

    /// Requests for a failed shard keep no new connections out. They would hold nearly all permits for as long as their
    /// clients keep coming back.
    pub fn on_failed(&mut self, shards: Vec<ShardId>) {
        for (_, Pending { permit, transaction, .. }) in &mut self.tickets {
            permit.take_if(|_| transaction.as_ref().is_some_and(|request| needs_any(request, &shards)));
        }
        self.failed_shards = shards;
    }

    pub(super) fn renew_watches(&mut self, now_us: u64) {
        let all = self.clients.iter_mut();
        let due = all.filter_map(|(key, client)| client.session.renew_watches(now_us).then_some(key));
        Vec::from_iter(due).into_iter().for_each(|key| self.poll_soon(key));
    }
}

impl Pending {
    pub(super) fn release_permit_if_stuck(&mut self, now_us: u64) {
        self.permit.take_if(|_| now_us > self.arrived_us + PERMIT_US);
    }
}

fn needs_any(request: &Prepared, shards: &[ShardId]) -> bool {
    request.shards().any(|shard| shards.contains(&shard))
}
