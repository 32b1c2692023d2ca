//! The [`Term`] under which a replica leads or follows, by which clients confirm their own reads.

use super::Group;
use crate::context::Context;
use crate::{Ballot, Epochs, Origin, Term, Testimony};

/// The last term that was worked out, and from what.
#[derive(Clone, Debug, Default)]
pub(super) struct KnownTerm(Option<(Ingredients, Term)>);

type Ingredients = (Option<Origin>, Ballot, Epochs);

impl Group {
    /// That of the promised ballot.
    pub fn term(&mut self, cx: &Context) -> Term {
        let now @ (origin, ballot, epochs) = (self.hard.origin, self.hard.promised, self.hard.epochs);
        self.known_term.0.take_if(|(then, _)| *then != now);
        self.known_term.0.get_or_insert_with(|| (now, Term::new(cx.me.shard, origin, ballot, epochs))).1
    }

    /// Only a follower is a witness. A replica that is recovering may have forgotten a promise, and the leader counts already.
    pub fn testimony(&mut self, cx: &Context) -> Option<Testimony> {
        let is_witness = self.follows() && !self.is_outside_group(cx);
        is_witness.then(|| Testimony {
            term: self.term(cx),
            replica: cx.me.replica,
            replicas: cx.settings.replicas,
        })
    }
}
