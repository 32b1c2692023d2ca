//! A node's answers about its own subscribers.

use std::collections::VecDeque;

use skein_data::{Blob, Glob};

use super::{Found, NAME_BYTES, PAGE_BYTES, Query, decode, encode};
use crate::family::scan::pattern;
use crate::subscribers::{Kind, MATCH_BYTES, Search, Subscribers};

/// The most work that is spent on one page of names.
const PAGE_WORK_BYTES: usize = 256 << 10;

/// The questions of one round, on their way to being answered.
pub struct Answering {
    /// One that cannot be read gets an empty answer.
    queries: VecDeque<Option<Query>>,
    answers: Vec<Blob>,
    /// These two are for the first query.
    found: Found,
    search: Search,
}

impl Answering {
    /// For the texts of these [questions](skein_data::Question).
    pub fn new(texts: &[Blob]) -> Self {
        let (answers, found, search) = Default::default();
        Self { queries: texts.iter().map(decode).collect(), answers, found, search }
    }

    /// An answer to each, unless the budget runs out first. The next call then goes on.
    pub fn finish(&mut self, all: &Subscribers, budget_bytes: &mut isize) -> Option<Vec<Blob>> {
        let Self { queries, answers, found, search } = self;
        while let Some(query) = queries.front() {
            match query {
                _ if *budget_bytes <= 0 => return None,
                Some(Query::Counts { channels, with_patterns, excerpts }) => {
                    for &(ref name, is_sharded) in &channels[found.counts.len()..] {
                        let count = match with_patterns {
                            true => search.total(all, (name, is_sharded), budget_bytes)?,
                            false => all.count(Kind::of_channel(is_sharded), name) as u32,
                        };
                        *budget_bytes -= MATCH_BYTES as isize;
                        found.counts.push(count);
                    }
                    for (name, is_sharded) in channels.iter().take(*excerpts) {
                        *budget_bytes -= all.excerpt_work_bytes() as isize;
                        found.excerpts.push(all.excerpt((name, *is_sharded)));
                    }
                }
                Some(Query::Names { kind, filter, from }) if pattern(filter).is_ok() => {
                    *budget_bytes -= found.list(all, *kind, &Glob::new(filter), from) as isize
                }
                _ => {}
            }
            answers.push(encode(&std::mem::take(found)));
            queries.pop_front();
        }
        Some(std::mem::take(answers))
    }
}

impl Found {
    /// Returns the work that it took.
    fn list(&mut self, all: &Subscribers, kind: Kind, filter: &Glob, from: &Blob) -> usize {
        let (mut work_bytes, mut bytes) = (0, 0);
        self.next = all.find_name(kind, from, |name| {
            let is_full = bytes >= PAGE_BYTES || work_bytes >= PAGE_WORK_BYTES;
            work_bytes += MATCH_BYTES + name.len();
            if !is_full && filter.matches(name) {
                bytes += NAME_BYTES + name.len();
                self.names.push(name.clone());
            }
            is_full
        });
        work_bytes
    }
}
