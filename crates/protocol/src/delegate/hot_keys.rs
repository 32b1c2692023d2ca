//! Congestion windows for hot keys.
//!
//! A leader [refuses](crate::delivery) what would wait too long at a key, but even a refused attempt costs log entries
//! and holds its other keys for a round trip. So when a leader warns of a key, the delegate gives it a **window** for
//! that [`Class`] of request, and requests beyond the window [wait](super::waiting). It halves with each warning and
//! grows with answers (AIMD). Below one request it becomes a pause between requests, so that any number of delegates
//! can share a key, and a key that is in doubt gets only an occasional probe.
//!
//! Scripts of several shards are optimistic: each one that commits makes the others on its keys stale. So a starved
//! script counts as a warning for the keys that it overwrites. A node sees too few scripts of any one key to learn its
//! share, so those on all such keys also have one window in common. A stale script keeps its slots for its next run,
//! whose records would be stale again after a wait.

use std::mem::{Discriminant, discriminant};

use skein_data::script::RunKind;
use skein_data::{Claim, Key, Map, Part, Space};

use super::Job;
use crate::context::Context;
use crate::{Contention, Mark};

const INITIAL_SIZE: f64 = 4.0;
const GROWTH_PER_ANSWER: f64 = 0.25;

/// A window of 1/n pauses for n − 1 times `patience_us` between requests.
const LEAST_SIZE: f64 = 0.2;

/// What has a window: a key, and one class of the requests for it.
pub(super) type KeyClass = (Key, Class);

/// Transactions of one shard take far less time at a key than others, and reads and adds less than writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Class {
    OneShard(Discriminant<Claim>),
    TwoShards(Discriminant<Claim>),
    /// Each holds so many keys that one of every kind from every delegate would be too many.
    Wide,
    /// Scripts of several shards.
    Script,
    /// Wide transactions and scripts, at a key that is in doubt. Whether that stops one depends on its claim.
    BehindDoubt(Discriminant<Claim>),
    /// Adds of [about](rounded) this amount, at a key that is in doubt. A credit or a smaller debit may pass what stops these.
    AddsBehindDoubt(i128),
    /// All those that have any window. The key is empty.
    AllScripts,
}

#[derive(Clone, Debug, Default)]
pub(super) struct HotKeys {
    windows: Map<KeyClass, KeyWindow>,
    /// The keys of those. Most requests have none, and this shows it without working out their classes.
    keys: Map<Key, ()>,
}

#[derive(Clone, Debug, Default)]
struct KeyWindow {
    size: f64,
    in_flight: u32,
    resume_us: u64,
    /// The slots that are kept for the next runs of stale scripts, and until when.
    reserved: u32,
    reserved_until_us: u64,
    /// Attempts with lower sequence numbers were sent before it last narrowed, so warnings about them are ignored.
    narrowed_before: u64,
    congested_us: u64,
    /// A leader's latest word, if that was of a transaction in doubt.
    doubt: Option<Doubt>,
}

#[derive(Clone, Copy, Debug)]
struct Doubt {
    heard_us: u64,
    /// For how long it had held the key by then.
    lasted_us: u64,
}

impl KeyWindow {
    fn has_room(&self, cx: &Context) -> bool {
        self.in_flight + self.reserved < (self.size as u32).max(1) && cx.now_us >= self.resume_us
    }

    fn admits(&self, job: &Job, cx: &Context) -> bool {
        let bypasses = job.is_urgent() || (job.is_rerun() && self.reserved > 0);
        self.has_room(cx) || (bypasses && self.doubt.is_none())
    }

    fn resize(&mut self, size: f64, cx: &Context) {
        self.size = size.max(LEAST_SIZE);
        self.resume_us = cx.now_us + (cx.timing.patience_us as f64 * (1.0 / self.size - 1.0)) as u64;
    }
}

impl Job {
    /// The class whose window a warning narrows: one of a transaction in doubt, or else of congestion.
    fn class(&self, claim: &Claim, is_doubt: bool) -> Class {
        match (self.parts.len(), self.run_kind) {
            _ if is_doubt && let Claim::Count(bounds) = claim => {
                Class::AddsBehindDoubt(rounded(bounds.down + bounds.up))
            }
            (1, None) => Class::OneShard(discriminant(claim)),
            (2, None) => Class::TwoShards(discriminant(claim)),
            _ if is_doubt => Class::BehindDoubt(discriminant(claim)),
            (_, None) => Class::Wide,
            (_, Some(_)) => Class::Script,
        }
    }

    fn key_classes(&self, part: &Part) -> impl Iterator<Item = KeyClass> {
        part.claims().into_iter().flat_map(|(key, claim)| {
            let (usual, behind_doubt) = (self.class(&claim, false), self.class(&claim, true));
            (behind_doubt != usual).then(|| (key.clone(), behind_doubt)).into_iter().chain([(key, usual)])
        })
    }
}

/// Keeps the first three binary digits. Each window sends probes, so there must be few.
fn rounded(amount: i128) -> i128 {
    let unit = 1 << amount.unsigned_abs().max(4).ilog2().saturating_sub(2);
    amount / unit * unit
}

fn all_scripts() -> KeyClass {
    (Key::data(""), Class::AllScripts)
}

impl HotKeys {
    /// The windows in which a request would count, or else one that has no room for it.
    pub fn admit(
        &self,
        job: &Job,
        has_queue: impl Fn(&KeyClass) -> bool,
        cx: &Context,
    ) -> Result<Vec<KeyClass>, KeyClass> {
        let is_hot =
            |part: &Part| part.flushes() || part.claimed_keys().any(|key| self.keys.contains_key(key));
        if self.windows.is_empty() || !job.parts.iter().any(|(_, part)| is_hot(part)) {
            return Ok(Vec::new());
        }
        let all = job.parts.iter().flat_map(|(_, part)| job.key_classes(part));
        let mut hot: Vec<_> = all.filter(|id| self.windows.contains_key(id)).collect();
        if job.run_kind.is_some() && !hot.is_empty() {
            hot.insert(0, all_scripts());
        }
        let shut = hot.iter().filter(|id| self.windows.get(id).is_some_and(|window| !window.admits(job, cx)));
        // Requests for the same keys must share a queue, or those in one could keep passing those in the other.
        let worst = shut.min_by_key(|id| (!self.is_lost(id, job, cx), !has_queue(id)));
        worst.cloned().map_or(Ok(hot), Err)
    }

    pub fn has_room(&self, id: &KeyClass, cx: &Context) -> bool {
        self.windows.get(id).is_none_or(|window| window.has_room(cx))
    }

    /// Whether a transaction in doubt has held the key for longer than a failover takes. Nobody tells a delegate that a
    /// doubt has ended, so only what it has heard since `job` arrived counts.
    pub fn is_lost(&self, id: &KeyClass, job: &Job, cx: &Context) -> bool {
        let doubt = self.windows.get(id).and_then(|window| window.doubt);
        doubt.is_some_and(|it| it.heard_us >= job.arrived_us && it.lasted_us > cx.timing.failover_us())
    }

    pub fn on_sent(&mut self, job: &Job, ids: &[KeyClass]) {
        for id in ids {
            let Some(window) = self.windows.get_mut(id) else { continue };
            window.in_flight += 1;
            window.reserved = window.reserved.saturating_sub(job.is_rerun().into());
        }
    }

    /// Frees an attempt's slot, or reserves it if it was stale. Only an attempt without a warning grows the window.
    pub fn on_ended(&mut self, id: &KeyClass, end: End, has_queue: bool, cx: &Context) {
        // The window may have been dropped since, and even made anew.
        let Some(window) = self.windows.get_mut(id) else { return };
        if end != End::Congested && window.doubt.take().is_some() {
            window.resize(1.0, cx);
        }
        if end == End::Stale {
            (window.reserved, window.reserved_until_us) =
                (window.reserved + 1, cx.now_us + cx.timing.patience_us);
        } else if end == End::Answered && (has_queue || !window.has_room(cx)) {
            window.resize(window.size + GROWTH_PER_ANSWER, cx);
        }
        window.in_flight = window.in_flight.saturating_sub(1);
    }

    /// Handles a leader's warning about `part` in the attempt `sequence`. `next` is the next attempt's number.
    pub fn on_warning(
        &mut self,
        job: &Job,
        part: &Part,
        warning: Contention,
        [sequence, next]: [u64; 2],
        cx: &mut Context,
    ) {
        let key = part.steps.get(warning.at as usize).map(|step| &step.key);
        let key = key.or(part.token.as_ref().map(|token| &token.key));
        let Some((key, claim)) = part.claims().into_iter().find(|(other, _)| Some(other) == key) else {
            return;
        };
        let window = self.congest((key, job.class(&claim, warning.stalled_us.is_some())), cx);
        if sequence >= window.narrowed_before {
            cx.mark(Mark::KeyWindowNarrowed);
            window.narrowed_before = next;
            window.doubt = warning.stalled_us.map(|lasted_us| Doubt { heard_us: cx.now_us, lasted_us });
            window.resize(
                if warning.stalled_us.is_some() { window.size.min(1.0) } else { window.size } / 2.0,
                cx,
            );
        }
    }

    /// Narrows the scripts' common window if `job` is a starved one, and gives windows to the keys that it overwrites.
    pub fn on_submitted(&mut self, job: &Job, cx: &mut Context) {
        if job.run_kind == Some(RunKind::Starved) {
            let claims = job.parts.iter().flat_map(|(_, part)| part.claims());
            for (key, _) in claims.filter(|(key, claim)| key.space == Space::Data && *claim == Claim::Write) {
                self.congest((key, Class::Script), cx);
            }
            cx.mark(Mark::KeyWindowNarrowed);
            let window = self.congest(all_scripts(), cx);
            window.resize(window.size / 2.0, cx);
        }
    }

    fn congest(&mut self, id: KeyClass, cx: &Context) -> &mut KeyWindow {
        self.keys.insert(id.0.clone(), ());
        let window =
            self.windows.entry(id).or_insert(KeyWindow { size: INITIAL_SIZE, ..KeyWindow::default() });
        window.congested_us = cx.now_us;
        window
    }

    /// Drops the windows of keys that have cooled. One with a queue stays, or all of that would go out at once.
    pub fn sweep(&mut self, has_queue: impl Fn(&KeyClass) -> bool, cx: &mut Context) {
        let count = self.windows.len();
        cx.count_steps(count);
        self.windows.retain(|id, window| {
            window.reserved *= u32::from(cx.now_us < window.reserved_until_us);
            cx.now_us - window.congested_us <= cx.timing.refuse_us || has_queue(id)
        });
        if self.windows.len() < count {
            self.keys = self.windows.keys().map(|(key, _)| (key.clone(), ())).collect();
        }
    }
}

/// How an attempt has ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum End {
    Answered,
    /// It was a script's, which will be run again.
    Stale,
    /// It was refused or given up, or a leader warned of it.
    Congested,
}
