//! What a node does about a session's subscriptions.

use std::fmt::Display;

use skein_data::{Blob, Publication};

use super::pipeline::Pipeline;
use super::watches::Watches;
use super::{Phase, RequestId, Session};
use crate::NodeInfo;
use crate::error::Error;
use crate::family::channels::{Change, Effect, write_message};
use crate::interpreter::Work;
use crate::resp::{Protocol, Writer};
use crate::subscribers::Subscriber;

/// A reply stops waiting for the leaders once the messages behind it are this large.
const HELD_BYTES: usize = 64 << 10;

impl Change {
    pub(super) fn enter(&self, node: &dyn NodeInfo) -> Subscriber {
        node.subscribers().cloned().unwrap_or_default().enter(self.client)
    }

    pub(super) fn remove_from(&self, subscriber: &mut Option<Subscriber>, watches: &mut Watches) {
        match self.effect {
            Effect::Add(_) | Effect::Confirm { .. } => {}
            Effect::Remove => subscriber.iter().for_each(|all| all.remove(self.kind, &self.names)),
            Effect::RemoveLast | Effect::Reset => subscriber.take().into_iter().for_each(Subscriber::leave),
        }
        if self.effect == Effect::Reset {
            *watches = Watches::default();
        }
    }
}

/// The reply to a change that has been made, with the messages that wait behind it, and their size.
fn held_reply(pipeline: &mut Pipeline) -> Option<(&mut Vec<u8>, &mut usize)> {
    let Work::Subscribe(change) = pipeline.first_work()? else { return None };
    let Effect::Confirm { held_bytes, .. } = &mut change.effect else { return None };
    (!change.reply.is_empty()).then_some((&mut change.reply, held_bytes))
}

impl Session {
    /// Ends a [`Request::Listen`](super::Request::Listen). The subscriptions begin here.
    pub fn on_listening(&mut self, id: RequestId) {
        self.finish_request(id, |_, output, pipeline| pipeline.go_on_subscribing(output));
    }

    /// Ends a [`Request::Count`](super::Request::Count). So a subscriber is counted only once it gets messages, and is told only once it is counted.
    pub fn on_counted(&mut self, id: RequestId, has_room: bool) {
        match self.pipeline.first_work() {
            Some(Work::Subscribe(change))
                if !has_room && matches!(change.effect, Effect::Confirm { has_added: true, .. }) =>
            {
                self.refuse_listening(id, "a shard of these channels has too many subscriptions")
            }
            _ => self.on_listening(id),
        }
    }

    /// Refuses one, and ends the connection, since the commands that follow were read as a subscriber's.
    pub fn refuse_listening(&mut self, id: RequestId, refusal: impl Display) {
        if self.patience.absorbs_refusal(id) {
            return;
        }
        self.finish_request(id, |_, output, pipeline| {
            Writer { bytes: output.tail(), protocol: Protocol::Resp2 }
                .error(&Error::Refused(refusal.to_string()));
            *pipeline = Pipeline::default();
        });
        if self.phase != Phase::Dropped {
            self.phase = Phase::Finishing;
        }
    }

    /// Whether it has changed its subscriptions, and has not told its client yet.
    pub fn holds_confirmation(&mut self) -> bool {
        held_reply(&mut self.pipeline).is_some()
    }

    /// Gives it a message of which it is a [receiver](crate::Search::receivers).
    pub fn deliver(&mut self, publication: &Publication, pattern: Option<&Blob>) {
        if self.phase == Phase::Dropped || !self.pipeline.may_hear(publication) {
            return;
        }
        let protocol = self.interpreter.protocol();
        if let Some((reply, held_bytes)) = held_reply(&mut self.pipeline) {
            if *held_bytes + publication.size_bytes() <= HELD_BYTES {
                let earlier_bytes = reply.len();
                write_message(publication, pattern, &mut Writer { bytes: reply, protocol });
                *held_bytes += reply.len() - earlier_bytes;
                return;
            }
            self.output.tail().append(reply);
        }
        write_message(publication, pattern, &mut Writer { bytes: self.output.tail(), protocol });
        self.has_answer = true;
    }
}
