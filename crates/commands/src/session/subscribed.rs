//! What a node does about a session's subscriptions.

use std::fmt::Display;

use skein_data::{Blob, Publication};

use super::pipeline::Pipeline;
use super::watches::Watches;
use super::{Phase, RequestId, Session};
use crate::error::Error;
use crate::family::channels::{Change, Effect, write_message};
use crate::resp::{Protocol, Writer};
use crate::subscribers::Subscriber;

impl Change {
    pub(super) fn remove_from(&self, subscriber: &mut Option<Subscriber>, watches: &mut Watches) {
        match self.effect {
            Effect::Add => {}
            Effect::Remove => subscriber.iter().for_each(|all| all.remove(self.kind, &self.names)),
            Effect::RemoveLast => *subscriber = None,
            Effect::Reset => (*subscriber, *watches) = Default::default(),
        }
    }
}

impl Session {
    /// Ends a [`Request::Listen`](super::Request::Listen). The subscriptions begin here.
    pub fn on_listening(&mut self, id: RequestId) {
        self.finish_request(id, |_, output, pipeline| pipeline.finish_subscribing(output));
    }

    /// Refuses one, and ends the connection, since the commands that follow were read as a subscriber's.
    pub fn refuse_listening(&mut self, id: RequestId, refusal: impl Display) {
        self.finish_request(id, |_, output, pipeline| {
            Writer { bytes: output.tail(), protocol: Protocol::Resp2 }
                .error(&Error::Refused(refusal.to_string()));
            *pipeline = Pipeline::default();
        });
        if self.phase != Phase::Dropped {
            self.phase = Phase::Finishing;
        }
    }

    /// Gives it a message of which it is a [receiver](crate::Search::receivers).
    pub fn deliver(&mut self, publication: &Publication, pattern: Option<&Blob>) {
        if self.phase != Phase::Dropped {
            write_message(
                publication,
                pattern,
                &mut Writer { bytes: self.output.tail(), protocol: self.interpreter.protocol() },
            );
            self.has_answer = true;
        }
    }
}
