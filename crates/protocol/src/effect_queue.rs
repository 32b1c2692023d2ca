//! The effects that the host has yet to take. An [`Effect`] is hundreds of bytes, but the kinds that every request causes are small.

use std::collections::VecDeque;

use skein_data::Answer;

use crate::warming::pop_rewinding;
use crate::{Effect, Message, NodeId, Refusal, Term, Ticket};

#[derive(Clone, Debug, Default)]
pub(crate) struct EffectQueue(VecDeque<Queued>);

#[derive(Clone, Debug)]
enum Queued {
    Send(NodeId, Message),
    Reply(Ticket, Result<Answer, Refusal>),
    ReplyUnconfirmed(Ticket, Answer, Term),
    Other(Box<Effect>),
}

impl EffectQueue {
    #[inline(always)]
    pub fn push(&mut self, effect: Effect) {
        self.0.push_back(match effect {
            Effect::Send(to, message) => Queued::Send(to, message),
            Effect::Reply(ticket, answer) => Queued::Reply(ticket, answer),
            Effect::ReplyUnconfirmed(ticket, answer, term) => Queued::ReplyUnconfirmed(ticket, answer, term),
            other => Queued::Other(Box::new(other)),
        });
    }

    /// The messages among them, each with its receiver.
    pub fn sends(&self) -> impl Iterator<Item = (NodeId, &Message)> {
        self.0
            .iter()
            .filter_map(|it| if let Queued::Send(to, message) = it { Some((*to, message)) } else { None })
    }

    pub fn retain_sends(&mut self, mut keeps: impl FnMut(NodeId, &Message) -> bool) {
        self.0.retain(|it| if let Queued::Send(to, message) = it { keeps(*to, message) } else { true });
    }

    #[inline(always)]
    pub fn pop(&mut self) -> Option<Effect> {
        Some(match pop_rewinding(&mut self.0)? {
            Queued::Send(to, message) => Effect::Send(to, message),
            Queued::Reply(ticket, answer) => Effect::Reply(ticket, answer),
            Queued::ReplyUnconfirmed(ticket, answer, term) => Effect::ReplyUnconfirmed(ticket, answer, term),
            Queued::Other(effect) => *effect,
        })
    }
}
