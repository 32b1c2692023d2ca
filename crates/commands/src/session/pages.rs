//! The requests of a connection that take several pages of keys. See [`key_scan`](crate::key_scan).

use std::collections::{BTreeMap, VecDeque};

use skein_data::{Answer, Output, Walk};

use super::{Request, RequestId};
use crate::error::Error;
use crate::key_scan::KeyScan;

#[derive(Default)]
pub(super) struct Pages {
    to_request: VecDeque<(RequestId, Walk)>,
    /// The memory that each unfinished scan takes, and the sum.
    scan_bytes: BTreeMap<RequestId, usize>,
    pub total_bytes: usize,
}

impl Pages {
    /// Gives a scan the answer to its request. Returns whether it is ready to reply.
    pub fn on_answer(&mut self, id: RequestId, scan: &mut KeyScan, answer: &Result<Answer, Error>) -> bool {
        self.total_bytes -= self.scan_bytes.remove(&id).unwrap_or(0);
        let Ok(Answer::Committed(outputs)) = answer else { return true };
        let needs_more = matches!(&outputs[..], [(_, Output::Walked(page))] if scan.add_page(page));
        if needs_more {
            self.to_request.push_back((id, scan.walk().clone()));
            self.scan_bytes.insert(id, scan.size_bytes());
            self.total_bytes += scan.size_bytes();
        }
        !needs_more
    }

    pub fn poll(&mut self) -> Option<(RequestId, Request)> {
        self.to_request.pop_front().map(|(id, walk)| (id, Request::Run(walk.request().into())))
    }
}

pub(super) fn is_page(answer: &Result<Answer, Error>) -> bool {
    matches!(answer, Ok(Answer::Committed(outputs)) if matches!(outputs[..], [(_, Output::Walked(_))]))
}
