//! What a node's real [frontend](crate::sessions) needs of the world.

use skein_commands::script::Attempt;
use skein_data::WaiterId;
use skein_frontend::WaitChange;
use skein_protocol::{NodeId, Now, Prepared, Ticket};

use super::{Input, Topic, World, trace};
use crate::check::history::CallRole;

impl World {
    /// It changes at every start and crash.
    pub(crate) fn process_id(&self, node: NodeId) -> u32 {
        self.machine(node).process_id
    }

    /// `None` while the node's process is paused.
    pub(crate) fn clocks_if_awake(&self, node: NodeId) -> Option<Now> {
        (self.machine(node).paused_until_us <= self.now_us).then(|| self.clocks(node))
    }

    pub(crate) fn wait(&mut self, node: NodeId, change: WaitChange) {
        self.input(0, node, Input::Wait(change));
    }

    pub(crate) fn listen(&mut self, node: NodeId, client: u64, slots: Vec<std::ops::RangeInclusive<u16>>) {
        self.checkers.genuineness.on_listen(self.replica_on(node), &slots);
        self.input(0, node, Input::Listen(client, slots));
    }

    pub(crate) fn take_heard(&mut self, node: NodeId) -> Vec<skein_protocol::Heard> {
        self.heard.extract_if(.., |(at, _)| *at == node).map(|(_, heard)| heard).collect()
    }

    pub(crate) fn take_woken(&mut self, node: NodeId) -> Vec<WaiterId> {
        self.woken.extract_if(.., |(at, _)| *at == node).map(|(_, waiter)| waiter).collect()
    }

    /// Submits the `request` that a frontend has made of `attempt`. `None` if there is no room for it.
    ///
    /// Only the session knows which attempts belong to one script, so each is recorded as a script of its own.
    /// [`World::check_history`] cannot judge those, but all other checkers do.
    pub(crate) fn submit_prepared(
        &mut self,
        node: NodeId,
        attempt: &Attempt,
        request: Prepared,
    ) -> Option<Ticket> {
        let Attempt { transaction, program, script_run, lapse_us } = attempt;
        let mut role = CallRole::Plain;
        if script_run.is_some() {
            let script =
                self.record_request(node, program.as_deref().unwrap_or(transaction), CallRole::Script);
            self.checkers.history.calls[script as usize].hung_up = true;
            role = CallRole::Attempt { request: script, has_program: program.is_some(), lapse_us: *lapse_us };
        }
        let ticket = self.record_request(node, transaction, role);
        self.trace(node, Topic::Transaction, || trace::request(ticket, transaction));
        self.input(0, node, Input::Admitted);
        self.admit_prepared(node, ticket, request).then_some(ticket)
    }
}
