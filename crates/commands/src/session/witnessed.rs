//! `ASYNC id WITNESSED`: a read whose client asks the followers itself whether its node still leads.

use super::{RequestId, Session};

impl Session {
    /// Whether this request may be [left unconfirmed](Self::leave_unconfirmed).
    pub fn is_witnessed(&self, id: RequestId) -> bool {
        self.async_units.get(&id).is_some_and(|unit| unit.tag.is_witnessed)
    }

    /// Notes that such a request is about to be [completed](Self::complete) with an answer that needs witnesses of `term`.
    pub fn leave_unconfirmed(&mut self, id: RequestId, term: u64) {
        self.async_units.get_mut(&id).into_iter().for_each(|unit| unit.term = Some(term));
    }
}
