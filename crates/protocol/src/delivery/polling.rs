//! What a leader's open transactions mean for the [polls](crate::channels) that it holds.

use super::{Env, Scheduler};
use crate::channels::Backlog;
use crate::context::Context;
use crate::{NodeId, Poll};

impl Scheduler {
    pub(super) fn on_poll(&mut self, from: NodeId, poll: Poll, cx: &Context) {
        let open = self.open.iter().take_while(|_| poll.check > Some(0));
        self.polls.hold(
            from,
            poll,
            open.filter(|(_, open)| open.part.publishes()).map(|(id, _)| *id).collect(),
            cx,
        );
    }

    #[inline]
    pub fn answer_polls(&mut self, backlog: &Backlog, env: &mut Env) {
        self.polls.answer(backlog, env.txn_table, |id| self.open.contains_key(id), env.cx);
    }
}
