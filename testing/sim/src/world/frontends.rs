//! What a node's real [frontend](crate::sessions) needs of the world.

use std::ops::RangeInclusive;

use skein_commands::script::Attempt;
use skein_data::WaiterId;
use skein_frontend::WaitChange;
use skein_protocol::{Command, NodeId, Now, Prepared, Ticket};

use super::{Input, Topic, World, trace};
use crate::check::history::CallRole;

/// What a frontend tells its replica of its subscribers.
#[derive(Debug)]
pub(super) enum SubscriberInput {
    Listen(u64, Vec<RangeInclusive<u16>>),
    Count(Vec<(skein_data::Topic, u32)>, Option<(u64, Vec<RangeInclusive<u16>>)>),
    Stop,
}

impl SubscriberInput {
    pub fn give(self, replica: &mut skein_protocol::Replica) {
        match self {
            Self::Listen(client, slots) => replica.listen(client, slots),
            Self::Count(counts, waiting) => replica.count_subscribers(counts, waiting),
            Self::Stop => replica.stop_listening(),
        }
    }
}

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
        self.input(0, node, Input::Command(Command::Wait(change.0, change.1)));
    }

    pub(crate) fn check_shards(&mut self, node: NodeId) {
        self.checkers.genuineness.checking.insert(self.replica_on(node));
        self.input(0, node, Input::Command(Command::CheckShards));
    }

    pub(crate) fn failed_shards(&self, node: NodeId) -> Vec<skein_data::ShardId> {
        let replica =
            self.machine(node).process.as_ref().and_then(|process| process.replica.try_borrow().ok());
        replica.iter().flat_map(|replica| replica.failed_shards()).collect()
    }

    pub(crate) fn listen(&mut self, node: NodeId, client: u64, slots: Vec<RangeInclusive<u16>>) {
        self.checkers.genuineness.on_listen(self.replica_on(node), &slots);
        self.input(0, node, Input::Subscribers(SubscriberInput::Listen(client, slots)));
    }

    pub(crate) fn stop_listening(&mut self, node: NodeId) {
        self.input(0, node, Input::Subscribers(SubscriberInput::Stop));
    }

    pub(crate) fn count_subscribers(
        &mut self,
        node: NodeId,
        counts: Vec<(skein_data::Topic, u32)>,
        waiting: Option<(u64, Vec<RangeInclusive<u16>>)>,
    ) {
        self.input(0, node, Input::Subscribers(SubscriberInput::Count(counts, waiting)));
    }

    /// No node has a subscriber any longer, so from now on a message about channels is an error.
    pub fn forget_listeners(&mut self) {
        self.checkers.genuineness.forget_listeners();
    }

    /// Tells a running process that it is bound to level 4, in a cluster that was founded below that.
    pub fn bind(&mut self, node: NodeId) {
        self.process(node).replica.borrow_mut().command(Command::Risen);
    }

    /// Raises a running process's level, and gives it a turn.
    pub fn activate(&mut self, node: NodeId, level: skein_data::Level) {
        self.process(node).replica.borrow_mut().command(Command::Activate(level));
        self.count_subscribers(node, Vec::new(), None);
    }

    pub(crate) fn level(&self, node: NodeId) -> skein_data::Level {
        self.machine(node)
            .process
            .as_ref()
            .map_or(self.settings.level, |it| it.replica.borrow().settings().level)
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
        self.paths.iter_mut().for_each(|paths| paths.on_attempt(ticket, attempt));
        self.trace(node, Topic::Transaction, || trace::request(ticket, transaction));
        self.input(0, node, Input::Admitted);
        self.admit_prepared(node, ticket, request).then_some(ticket)
    }
}
