//! The names that have subscribers at any node.

use std::collections::BTreeSet;

use skein_data::{Blob, Question, SLOTS};

use super::{Found, PAGE_BYTES, Query, decode, encode};
use crate::limits::PAUSE_OUTPUT_BYTES;
use crate::subscribers::Kind;

pub(crate) struct NameListing {
    kind: Kind,
    filter: Blob,
    /// The other nodes have no further name before this.
    next: Option<Blob>,
    pub names: BTreeSet<Blob>,
    name_bytes: usize,
}

impl NameListing {
    pub fn new(kind: Kind, filter: Blob) -> Self {
        Self { kind, filter, next: Some(Blob::default()), names: BTreeSet::new(), name_bytes: 0 }
    }

    pub fn size_bytes(&self) -> usize {
        self.name_bytes + 2 * size_of::<Blob>() * self.names.len()
    }

    /// If so, it is incomplete.
    pub fn is_too_large(&self) -> bool {
        self.name_bytes > PAUSE_OUTPUT_BYTES
    }

    pub fn add(&mut self, name: Blob) {
        let bytes = name.len();
        if !self.is_too_large() && self.names.insert(name) {
            self.name_bytes += bytes;
        }
    }

    /// As [`Tally::question`](super::Tally::question).
    pub fn question(&mut self) -> Option<Question> {
        let from = self.next.take().filter(|_| !self.is_too_large())?;
        Some(Question {
            slots: Vec::from_iter((self.kind != Kind::Pattern).then_some(0..=SLOTS - 1)),
            text: encode(&Query::Names { kind: self.kind, filter: self.filter.clone(), from }),
            answer_bytes: PAGE_BYTES as u32,
        })
    }

    pub fn on_answers(&mut self, answers: &[Blob]) {
        for Found { names, next, .. } in answers.iter().filter_map(decode) {
            names.into_iter().for_each(|name| self.add(name));
            self.next = self.next.take().into_iter().chain(next).min();
        }
    }
}
