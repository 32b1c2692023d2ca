//! Finds the names that a request's `KEYS` calls can return. [`Listing`] says how shards vouch for them.
//!
//! A pattern is held as a key, which also names its database.

use std::collections::{BTreeMap, BTreeSet};

use skein_data::limits::MAX_TRANSACTION_BYTES;
use skein_data::script::{Eval, Listing, Recorder};
use skein_data::{
    Acl, Answer, Blob, Glob, Key, Level, Op, Output, SLOTS, Step, Transaction, Walk, WalkResult, cursor_at,
};

use crate::error::Error;
use crate::filter::Filter;

/// A page is matched against all patterns at once, so it is smaller than that of a client's `KEYS`.
const KEYS_PER_PAGE: u32 = 4 << 10;

/// One walk serves no more patterns.
const PATTERNS_PER_WALK: usize = 256;

/// If a page covers less than this, a walk over all keys costs more than another search.
const SHORT_PAGE: u64 = cursor_at(SLOTS / 8);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Listings {
    /// For each pattern, the output of its watch and the names that have been found.
    found: BTreeMap<Key, (u64, BTreeSet<Blob>)>,
    pub size_bytes: usize,
    search: Option<Search>,
    /// Shards have been asked about the token, and about what a run has read on its way to `KEYS`.
    pub has_probed: bool,
    /// A search has failed that only a guess may have led to. So each is now for one pattern, and follows a probe.
    is_wary: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Search {
    /// They are of one database.
    patterns: Vec<Key>,
    /// `None` until they are watched.
    walk: Option<Walk>,
}

fn only_slot(pattern: &Key) -> Option<u16> {
    pattern
        .database
        .slot()
        .or_else(|| Filter { pattern: Some(pattern.name.clone()), ..Filter::default() }.only_slot())
}

/// The walk over what `patterns` can match from `cursor` on, if anything.
///
/// It skips slots only between pages. One page serves all tags of a small database, where a request for each would take longer.
fn walk_from(cursor: u64, patterns: &[Key]) -> Option<Walk> {
    let slots = patterns.iter().map(|pattern| only_slot(pattern).map_or((0, SLOTS), |slot| (slot, slot + 1)));
    let left =
        slots.map(|(first, end)| (cursor_at(first).max(cursor), cursor_at(end))).filter(|(at, end)| at < end);
    let (cursor, end) = left.reduce(|all, one| (all.0.min(one.0), all.1.max(one.1)))?;
    Some(Walk { cursor, end, ..Walk::over(patterns[0].database, Some(KEYS_PER_PAGE)) })
}

fn size_of_name(name: &[u8]) -> usize {
    size_of::<Blob>() + name.len()
}

fn step(position: u32, pattern: &Key, listing: Listing) -> Step {
    let key = only_slot(pattern).map_or_else(Key::all, |_| pattern.clone());
    Step { position, key, op: Op::Listing(listing.into()) }
}

impl Listings {
    /// The check of a pattern that has been searched for. A request that `lacks_room` for the keys' records does without them. Any other
    /// tests each name, so that it need not search again when a key goes.
    pub fn check(&self, pattern: &Key, lacks_room: bool) -> Option<Listing> {
        let (since, names) = self.found.get(pattern)?;
        let (pattern, since, names) = (pattern.name.clone(), *since, names.iter().cloned().collect());
        Some(match lacks_room {
            true => Listing::CheckBoth { pattern, since, names },
            false => Listing::Check { pattern, since, names },
        })
    }

    /// Begins to search for the patterns that a run has lacked, if there are any, and returns the first request. All but the first rest on a guess.
    pub fn search(&mut self, lacking: &[Key]) -> Option<Transaction> {
        let alike = lacking.iter().filter(|it| it.database == lacking[0].database);
        let patterns = Vec::from_iter(alike.take(if self.is_wary { 1 } else { usize::MAX }).cloned());
        self.has_probed &= !self.is_wary;
        self.search = (!patterns.is_empty()).then_some(Search { patterns, walk: None });
        self.request(None)
    }

    /// Takes the failure of any attempt, and returns whether that was of a search which the request may not need.
    pub fn retries_search(&mut self) -> bool {
        let Some(Search { patterns, .. }) = self.search.take() else { return false };
        let retries = !self.is_wary && patterns.iter().chain(self.found.keys()).any(|it| *it != patterns[0]);
        if retries {
            *self = Self { is_wary: true, ..Self::default() };
        }
        retries
    }

    /// What must be answered before the next run. If the names will be cut down to a share, which rests on how many shards this
    /// node knows to be closed, each page has its leader confirm that.
    pub fn request(&self, closed_shards: Option<u16>) -> Option<Transaction> {
        let Search { patterns, walk } = self.search.as_ref()?;
        let watch =
            |(pattern, position): (&Key, _)| step(position, pattern, Listing::Watch(pattern.name.clone()));
        let watches = || Transaction { steps: patterns.iter().zip(0..).map(watch).collect(), token: None };
        let confirming = |walk: Walk| match closed_shards {
            Some(closed_shards) => Walk { visible: Some([0..=SLOTS - 1].into()), closed_shards, ..walk },
            None => walk,
        };
        Some(walk.clone().map(confirming).map_or_else(watches, Walk::request))
    }

    /// Takes the answer to any attempt, and returns whether that was a part of a search. That finds only what the user of `program` may read.
    pub fn on_answer(&mut self, answer: &Answer, program: &Transaction) -> bool {
        match (answer, self.search.take()) {
            (Answer::Committed(outputs), Some(Search { mut patterns, walk })) => {
                let walk = match (outputs.first(), walk) {
                    (Some(&(_, Output::Integer(since))), _) => self.on_watched(&patterns, since as u64),
                    (Some((_, Output::Walked(page))), Some(walk)) => {
                        if page.next < walk.end && page.next < walk.cursor + SHORT_PAGE {
                            self.put_off_guesses(&mut patterns);
                        }
                        self.on_page(
                            &patterns,
                            page,
                            program.scripts().find_map(|it| it.rights.acl.as_deref()),
                        )
                    }
                    _ => unreachable!("a search has only watches and pages"),
                };
                self.search = (walk.is_some() || self.is_too_large()).then_some(Search { patterns, walk });
                if self.is_too_large() {
                    self.retries_search();
                }
                return true;
            }
            // A check has failed, or slots have moved.
            (Answer::Stale(snapshots), _) if snapshots.is_empty() => {
                *self = Self { has_probed: self.has_probed, is_wary: self.is_wary, ..Self::default() }
            }
            _ => {}
        }
        false
    }

    fn on_watched(&mut self, patterns: &[Key], since: u64) -> Option<Walk> {
        self.found.extend(patterns.iter().map(|pattern| (pattern.clone(), (since, BTreeSet::new()))));
        walk_from(0, patterns)
    }

    /// If the first pattern has a tag, leaves those without one to a later search, which the request may never need.
    fn put_off_guesses(&mut self, patterns: &mut Vec<Key>) {
        if only_slot(&patterns[0]).is_some() {
            for pattern in patterns.extract_if(.., |pattern| only_slot(pattern).is_none()) {
                let (_, names) = self.found.remove(&pattern).unwrap_or_default();
                self.size_bytes -= names.iter().map(|name| size_of_name(name)).sum::<usize>();
            }
        }
    }

    /// Returns the rest of the walk.
    fn on_page(&mut self, patterns: &[Key], page: &WalkResult, acl: Option<&Acl>) -> Option<Walk> {
        let names = page.keys.iter().map(|(name, _)| &name[..]);
        let sorted = BTreeSet::from_iter(names.filter(|name| acl.is_none_or(|acl| acl.allows(name, false))));
        for pattern in patterns {
            let (glob, prefix) = (Glob::new(&pattern.name), Glob::prefix(&pattern.name));
            let candidates = sorted.range(prefix..).take_while(|name| name.starts_with(prefix));
            for name in candidates.filter(|name| glob.matches(name)) {
                self.size_bytes += size_of_name(name);
                if self.is_too_large() {
                    return None;
                }
                self.found.entry(pattern.clone()).or_default().1.insert(Blob::new(name));
            }
        }
        walk_from(page.next, patterns)
    }

    /// Whether a search has been given up, since no transaction could hold its names. No run may follow.
    pub fn is_too_large(&self) -> bool {
        self.size_bytes > MAX_TRANSACTION_BYTES
    }
}

/// The patterns of one run.
#[derive(Default)]
pub(super) struct Patterns {
    /// Those whose checks are among its steps.
    checked: BTreeSet<Key>,
    /// The first that nobody has searched for, in the order of the calls. If there are any, the run must not commit.
    pub lacking: Vec<Key>,
    /// How many steps came before the first of those.
    pub lacking_at: Option<usize>,
}

impl Patterns {
    pub fn is_empty(&self) -> bool {
        self.checked.is_empty() && self.lacking.is_empty()
    }

    /// Runs a call of `KEYS`.
    pub fn keys(
        &mut self,
        pattern: Key,
        (eval, position): (&Eval, u32),
        recorder: &mut Recorder,
    ) -> Result<Vec<Blob>, Error> {
        let glob = Glob::new(&pattern.name);
        let mut work_bytes = size_of::<Glob>() / 16 + recorder.steps();
        let written = recorder.written_names(pattern.database).inspect(|name| work_bytes += name.len());
        let mut candidates = BTreeSet::from_iter(written.filter(|name| glob.matches(name)).cloned());
        let check = recorder.source().listing(&pattern);
        let mut names = Vec::new();
        match &check {
            Some(Listing::Check { names, .. }) => candidates.extend(names.iter().cloned()),
            Some(Listing::CheckBoth { .. }) if recorder.has_flushed(pattern.database) => {}
            Some(Listing::CheckBoth { names: found, .. }) => {
                work_bytes += found.iter().map(|name| size_of_name(name)).sum::<usize>();
                names.extend(found.iter().filter(|&name| !candidates.contains(name)).cloned());
            }
            _ if self.lacking.len() == PATTERNS_PER_WALK || self.lacking.contains(&pattern) => {}
            _ => self.lacking.push(pattern.clone()),
        }
        self.lacking_at = self.lacking_at.or(check.is_none().then(|| recorder.steps()));
        recorder.charge(work_bytes as u64)?;
        let acl = eval.rights.acl.clone().filter(|acl| eval.level >= Level::FIXES && !acl.allows_all(false));
        let check = check.filter(|_| self.checked.insert(pattern.clone()));
        let within = acl.filter(|_| check.is_some()).map(Listing::Within);
        let check = check.into_iter().chain(within).map(|it| step(position, &pattern, it));
        let tests = candidates.into_iter().map(|name| Step {
            position,
            key: pattern.database.key(name),
            op: Op::Exists,
        });
        for step in check.chain(tests) {
            let name = step.key.name.clone();
            if !recorder.has_room(std::slice::from_ref(&step)) {
                return Err(Error::TransactionTooLarge);
            } else if step.op != Op::Exists {
                recorder.keep(step)?;
            } else if recorder.observe(step)? == Some(Output::flag(true)) {
                names.push(name);
            }
        }
        names.sort();
        Ok(names)
    }
}
