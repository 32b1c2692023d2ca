//! On databases 1 to 15, a request without a token is **patient**: after a refusal it is sent again, and its client hears nothing.
//!
//! A refused attempt has no effect, so that cannot double it. And all keys of such a database are on one shard, so the commands
//! that wait behind it could not have been served either. What is kept is the request as its client made it, so a script starts anew.
//!
//! The session knows nothing of its client's socket. Its frontend sets the pace, and says when waiting must end.

use std::collections::VecDeque;

use skein_data::{Database, Map};

use super::{Request, RequestId, shrink_if_sparse};

/// A session's patient requests.
#[derive(Default)]
pub struct Patience {
    /// A copy of each, with its size.
    kept: Map<RequestId, (Request, usize)>,
    pub(super) size_bytes: usize,
    /// Those that have been refused. The first `due` may be sent again.
    refused: VecDeque<RequestId>,
    due: usize,
    /// The database of the session's last request.
    database: Database,
    has_ended: bool,
}

impl Patience {
    /// Whether the session's commands, if it has any, may be patient.
    pub fn applies(&self) -> bool {
        !self.database.is_zero() || !self.kept.is_empty()
    }

    /// Whether a refusal of this request would be kept from its client, until [`resend_refused`](Self::resend_refused).
    pub fn covers(&self, id: RequestId) -> bool {
        !self.has_ended && self.kept.contains_key(&id)
    }

    /// Lets the requests go again that have been refused so far. If it returns true, the session must be polled.
    pub fn resend_refused(&mut self) -> bool {
        self.due = self.refused.len();
        self.due > 0
    }

    /// The request has ended, or the refusal that it is about to be completed with must go to its client.
    pub fn forget(&mut self, id: RequestId) {
        if !self.kept.is_empty() {
            self.size_bytes -= self.kept.remove(&id).map_or(0, |(_, bytes)| bytes);
            shrink_if_sparse(&mut self.kept);
        }
    }

    /// From now on every refusal goes to the client.
    pub fn end(&mut self) {
        self.has_ended = true;
    }

    /// Keeps a copy of a new request, if it is patient. Units with and without tokens that are refused together go on singly,
    /// and then each by its own rule.
    pub(super) fn on_request(
        &mut self,
        (id, request): &(RequestId, Request),
        database: Database,
        shares_with_token: impl FnOnce() -> bool,
    ) {
        self.database = database;
        let bytes = match request {
            _ if database.is_zero() => return,
            Request::Run(attempt) if attempt.transaction.token.is_some() || shares_with_token() => return,
            Request::Run(attempt) => attempt.transaction.size_bytes(),
            Request::Listen(slots) => size_of_val(&slots[..]),
            _ => return,
        };
        self.size_bytes += bytes;
        self.kept.insert(*id, (request.clone(), bytes));
    }

    /// A request goes on with another page of keys, so the earlier one must not be sent again.
    pub(super) fn on_next_page(&mut self, (id, request): &(RequestId, Request)) {
        self.kept.get_mut(id).into_iter().for_each(|(kept, _)| kept.clone_from(request));
    }

    /// Takes the refusal of a request. Returns false if its client must be told.
    pub(super) fn absorbs_refusal(&mut self, id: RequestId) -> bool {
        let is_patient = self.covers(id);
        self.refused.extend(is_patient.then_some(id));
        is_patient
    }

    /// The next request to send again, if there is any budget for the work.
    pub(super) fn take_due(&mut self, budget_bytes: &mut isize) -> Option<(RequestId, Request)> {
        let id = self.refused.pop_front_if(|_| self.due > 0 && *budget_bytes > 0)?;
        let (request, bytes) = &self.kept[&id];
        self.due -= 1;
        *budget_bytes -= *bytes as isize;
        Some((id, request.clone()))
    }
}
