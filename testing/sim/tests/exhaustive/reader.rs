//! A client that reads the doomed leader's key, and confirms that by a witness.

use skein_data::{Answer, Output};
use skein_protocol::{Tally, Term, Testimony};

use crate::facts::Facts;

/// The read begins with the first of its two steps, since a later beginning allows it least.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Reader {
    /// The length that some client had been told by then.
    least: Option<i64>,
    pub found: Option<(Term, i64)>,
    pub testimony: Option<Testimony>,
}

impl Reader {
    pub fn begin(&mut self, facts: &Facts) {
        self.least.get_or_insert(facts.lengths.iter().flatten().map(|lengths| lengths[1]).max().unwrap_or(0));
    }

    pub fn on_answer(&mut self, answer: &Answer, term: Term) {
        let Answer::Committed(outputs) = answer else { panic!("{answer:?} is left to witnesses") };
        self.found =
            Some((term, if let Output::String(value) = &outputs[0].1 { value.len() as i64 } else { 0 }));
    }

    pub fn has_found_too_little(&self) -> bool {
        self.found.is_some_and(|(_, length)| Some(length) < self.least)
    }

    pub fn is_confirmed(&self) -> bool {
        let mut tally = Tally::default();
        let question = tally.ask();
        self.testimony.into_iter().for_each(|testimony| tally.hear(question, testimony));
        self.found.is_some_and(|(term, _)| tally.confirms(term, question))
    }
}
