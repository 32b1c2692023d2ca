//! The answers of one turn that their clients must [confirm](skein_protocol::Effect::ReplyUnconfirmed).

use skein_data::Answer;
use skein_frontend::Reply;
use skein_protocol::{Term, Ticket};

use super::frontends::Frontends;

/// By term, of which a turn has only one as a rule.
#[derive(Default)]
pub(crate) struct Unconfirmed(Vec<(Term, Vec<(Ticket, Reply)>)>);

impl Unconfirmed {
    pub fn push(&mut self, ticket: Ticket, answer: Answer, term: Term) {
        match self.0.last_mut() {
            Some((last, replies)) if *last == term => replies.push((ticket, Ok(answer))),
            _ => self.0.push((term, vec![(ticket, Ok(answer))])),
        }
    }

    pub fn pass_on(self, frontends: &Frontends) {
        self.0.into_iter().for_each(|(term, replies)| frontends.answer_under(Some(term), replies));
    }
}
