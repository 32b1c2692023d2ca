//! What a request does about keys that change between its runs and their commits.
//!
//! The shard with the [hottest](crate::heat) is its **decider**: its leader runs the script again once the others have voted or lent their keys.
//! This fails if the other shards' new steps do not [fit](skein_data::script::fits), or if the script is too slow for a leader. The request then waits for a [`Turn`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use skein_data::script::{Turn, decisive_keys, give_endings_to_decider, seen_keys};
use skein_data::{Cost, Key, SlotMap, Step, Transaction, Write};

use super::Execution;
use super::amounts::{Amounts, ask_for_amounts, hash_of};
use super::read_cache::ReadCache;
use super::run::Run;
use crate::heat::is_comparable;
use crate::hot_keys::{HotKeys, KeyRecords};
use crate::node::ScriptHost;

/// A request takes a turn once it has lost this many conflicts, or one at hot keys of several shards that lend nothing. Before, it may only have needed a decider.
const CONFLICTS_BEFORE_TURN: u32 = 2;

/// The same if its decider takes loans. That helps even a run which has guessed, unless it has gone to other shards than the next.
const CONFLICTS_DESPITE_LOANS: u32 = 3;

/// A line helps a crowd at the same keys. If a node's runs of a script lose at more keys than this, those in different lines would
/// only make each other stale. The delegate then limits how many run at once, and a turn is the last resort, after this many conflicts.
const MAX_KEYS_WITH_LINES: usize = 2;
const CONFLICTS_BEFORE_LAST_RESORT: u32 = 16;

/// A key is hot without having changed here if it has had so many attempts. A node need not fetch the keys of its own shard.
const HOT_ATTEMPTS: u32 = 4;

/// Larger scripts do not go to a decider that may never need them, and more records go to none.
const MAX_DECIDED_BYTES: u64 = 8 << 10;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Contention {
    /// The keys that have changed under this request.
    changed: BTreeSet<Key>,
    /// Those that its runs have taken from the node's [hot keys](crate::hot_keys).
    pub recalled: BTreeMap<Key, Arc<KeyRecords>>,
    /// As for the last attempt.
    turn: Option<Turn>,
    /// That attempt went without it.
    is_out_of_turn: bool,
    /// That attempt came in a turn, and should commit.
    should_commit: bool,
    /// How many such attempts have been stale.
    pub failed_turns: u32,
    has_had_turn: bool,
    /// Those of its last run in line.
    traces: Option<Traces>,
    /// Those of its last run after a conflict.
    amounts: Option<Amounts>,
}

/// What tells one run from another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Traces {
    /// The number of its writes to unread keys outside the shard of its turn, and their hashes with and without their open values.
    writes: usize,
    values: u64,
    shapes: u64,
    /// A hash of its reads of hot keys.
    hot_reads: u64,
}

impl Contention {
    pub(super) fn is_hot(&self, key: &Key) -> bool {
        self.changed.contains(key) || self.recalled.contains_key(key)
    }

    /// A key of the only shard on which `run` has seen hot keys. If it `may_borrow`, there may be several, and all nodes choose the lowest.
    /// A turn protects its own shard, and mostly the others too.
    fn decider<'a>(&self, run: &'a Run, may_borrow: bool, host: &dyn ScriptHost) -> Option<&'a Key> {
        let slots = host.slot_map();
        let turn_shard = self.turn.as_ref().map(|turn| slots.shard_of(&turn.key));
        let is_protected = |key: &Key| self.failed_turns > 0 && Some(slots.shard_of(key)) == turn_shard;
        let keys = || run.decisive_keys().filter(|key| !is_protected(key));
        let is_crowded =
            |key| host.hot_keys().is_some_and(|hot| hot.heat.is_crowded(key, host.monotonic_us()));
        let may_be_crowded = may_borrow && !run.reads_one_shard(slots);
        keys().find(|&key| self.is_hot(key) || (may_be_crowded && is_crowded(key)))?;
        let is_candidate = |key: &&Key| self.is_hot(key) || (may_borrow && heat(key, host) >= HOT_ATTEMPTS);
        let hot = hottest(keys().filter(is_candidate), host);
        let lowest = hot.iter().copied().min_by_key(|&key| slots.shard_of(key));
        lowest.filter(|_| may_borrow || are_on_one_shard(&hot, slots))
    }

    /// What the last run has used of `keys`, unless one was unknown or they have more than `most_bytes`.
    pub(super) fn records_of(
        &self,
        keys: BTreeSet<&Key>,
        most_bytes: u64,
        cache: &ReadCache,
        host: &dyn ScriptHost,
    ) -> Option<Box<[Write]>> {
        let (mut records, mut bytes) = (Vec::new(), 0);
        for key in keys {
            let first = records.len();
            match cache.records(key).or_else(|| self.recalled.get(key).map(|it| &**it)) {
                Some(known) => records.extend(known.all(key).map(|(key, it)| (key.clone(), it.clone()))),
                None => records.push((key.clone(), host.stored(key)?)),
            }
            bytes += records[first..].iter().map(|(key, it)| Cost::of(key, it.as_ref()).bytes).sum::<u64>();
            if bytes > most_bytes {
                return None;
            }
        }
        Some(records.into())
    }

    /// The turn that an attempt of `run` needs or has. It `is_whole` if it writes, and rests on no guess.
    pub fn turn(
        &mut self,
        run: &Run,
        is_whole: bool,
        (program, conflicts): (&Transaction, u32),
        [began_us, running_us]: [u64; 2],
        host: &dyn ScriptHost,
    ) -> Option<Turn> {
        let has_other_amounts =
            is_whole && may_borrow(program) && self.note_amounts(run, program, host).is_some();
        let must_wait = prefers_lines(host) && !run.has_one_shard(host.slot_map());
        let is_starved = !self.changed.is_empty()
            && (conflicts
                >= if may_borrow(program) { CONFLICTS_DESPITE_LOANS } else { CONFLICTS_BEFORE_TURN }
                || !(may_borrow(program)
                    || are_on_one_shard(&hottest(self.changed.iter(), host), host.slot_map())));
        if !self.changed.is_empty()
            && let Some(key) = run.decisive_keys().find(|key| self.changed.contains(key))
            && let Some((eval, hot)) = program.scripts().next().zip(host.hot_keys())
        {
            hot.note_loss(key, eval.sha1, host.monotonic_us());
        }
        // A line is cheap for a script that can wait for a joint batch, so that need not have seen the key change.
        let may_follow = may_borrow(program) && host.hot_keys().is_some_and(|hot| hot.has_lines(began_us));
        if self.turn.is_none()
            && (may_follow || !(self.changed.is_empty() && self.recalled.is_empty()))
            && run.writes()
        {
            let (eval, hot, now_us) = (program.scripts().next()?, host.hot_keys()?, host.monotonic_us());
            let key = if is_starved {
                let key = run
                    .decisive_keys()
                    .find(|key| self.changed.contains(key) || hot.recall(key, now_us).is_some())?;
                // One request's bad luck lines up only itself.
                if hot.heat.note_starved(key, now_us) {
                    hot.note_turn(key, eval.sha1, now_us);
                }
                key
            } else {
                let needs_turn = |key| must_wait || hot.needs_turn(key, eval.sha1, now_us);
                let follows = |key| may_follow && hot.needs_turn(key, eval.sha1, now_us);
                run.decisive_keys().find(|&key| (self.is_hot(key) && needs_turn(key)) || follows(key))?
            };
            if conflicts < CONFLICTS_BEFORE_LAST_RESORT
                && hot.keys_lost_at(eval.sha1, now_us) > MAX_KEYS_WITH_LINES
            {
                return None;
            }
            self.join_line(key.clone(), began_us, hot);
        }
        if !has_other_amounts {
            self.keep_line_if_needed(run, program, host);
        }
        let turn = self.turn.as_mut()?;
        // A fetch does not bring the keys that have changed meanwhile, so it would waste the turn. Only a second one waits.
        self.is_out_of_turn = !is_whole && !turn.is_held && !self.is_out_of_turn;
        if self.is_out_of_turn {
            return None;
        }
        self.should_commit = turn.is_held && is_whole;
        (turn.running_us, turn.is_ending) = (running_us, self.should_commit && self.failed_turns == 0);
        Some(turn.clone())
    }

    pub fn join_line(&mut self, key: Key, began_us: u64, hot: &HotKeys) {
        let request = hot.next_turn();
        self.turn = Some(Turn {
            key,
            request,
            began_us,
            running_us: 0,
            is_held: false,
            is_ending: false,
            joinable: None,
        });
    }

    pub fn is_in_line(&self) -> bool {
        self.turn.is_some()
    }

    pub fn has_turn(&self) -> bool {
        self.turn.as_ref().is_some_and(|turn| turn.is_held)
    }

    /// The turn for a batch's next attempt. If that `is_last`, it should commit.
    pub fn turn_of_batch(&mut self, is_last: bool, is_ending: bool, running_us: u64) -> Option<Turn> {
        let turn = self.turn.as_mut()?;
        (self.should_commit, turn.is_ending, turn.running_us) = (is_last, is_ending, running_us);
        Some(turn.clone())
    }

    /// Has the node's requests with this script [borrow](super::amounts), if only its amounts differ from the last run's.
    fn note_amounts(&mut self, run: &Run, program: &Transaction, host: &dyn ScriptHost) -> Option<()> {
        self.changed.first()?;
        let new = Amounts::of(run, |key| self.is_hot(key));
        let last = std::mem::replace(&mut self.amounts, new)?;
        let (hot, eval) = host
            .hot_keys()
            .zip(program.scripts().next())
            .filter(|_| new.is_some_and(|new| new.are_all_that_differs(last)))?;
        self.changed.iter().for_each(|key| hot.note_amounts(key, eval.sha1));
        Some(())
    }

    /// Counts the keys that `run` may contend for, and returns one with a crowd. A run that reads one shard has its decider anyway,
    /// and counts only the first key that it draws from until it knows of a hot one.
    pub fn note_attempt<'a>(&self, run: &'a Run, began_us: u64, host: &dyn ScriptHost) -> Option<&'a Key> {
        let (hot, slots) = (host.hot_keys()?, host.slot_map());
        let is_crowded = |key: &&Key| hot.heat.note_attempt(key, [began_us, host.monotonic_us()]);
        let matters = run.decisive_keys().any(|key| self.is_hot(key)) || !run.reads_one_shard(slots);
        if !matters {
            return drawn_key(&run.steps).filter(|_| !run.has_one_shard(slots)).filter(is_crowded);
        }
        let (read, written) = (BTreeSet::from_iter(run.decisive_keys()), run.written_keys());
        let contended = read.into_iter().filter(|key| written.contains(key) || self.is_hot(key));
        contended.filter(is_crowded).min()
    }

    /// A node soon lets a script try a decider again, unless its runs keep writing other things on other shards. Other values are no
    /// obstacle if they can be revised. They are if each run also asks for other fields of a hot key, whose pages no node then has.
    pub fn keep_line_if_needed(
        &mut self,
        run: &Run,
        program: &Transaction,
        host: &dyn ScriptHost,
    ) -> Option<()> {
        let (key, slots, read) =
            (&self.turn.as_ref()?.key, host.slot_map(), BTreeSet::from_iter(run.decisive_keys()));
        let is_elsewhere = |step: &&Step| {
            step.op.writes() && !read.contains(&step.key) && slots.shard_of(&step.key) != slots.shard_of(key)
        };
        let writes = || run.steps.iter().filter(is_elsewhere);
        let is_hot_read = |step: &&Step| step.op.uses_key() && !step.op.writes() && self.is_hot(&step.key);
        let new = Traces {
            writes: writes().count(),
            values: hash_of(writes()),
            shapes: hash_of(writes().map(|it| (&it.key, it.op.without_values().ok_or(&it.op)))),
            hot_reads: hash_of(run.steps.iter().filter(is_hot_read).map(|it| (&it.key, &it.op))),
        };
        let last = self.traces.replace(new)?;
        let would_fit =
            program.may_be_revised() && (new.shapes, new.hot_reads) == (last.shapes, last.hot_reads);
        // A run with fewer writes may only have ended early on a guess.
        if new.writes == last.writes && new.values != last.values && !would_fit {
            host.hot_keys()?.note_turn(key, program.scripts().next()?.sha1, host.monotonic_us());
        }
        Some(())
    }

    /// Takes a stale answer, in which these keys have changed. Returns whether the request has now had its first turn.
    pub fn on_stale(&mut self, changed: Vec<Key>) -> bool {
        self.changed.extend(changed);
        let Some(turn) = self.turn.as_mut().filter(|_| !self.is_out_of_turn) else { return false };
        self.failed_turns += u32::from(self.should_commit);
        // It may have lost its turn, and must then ask again.
        turn.is_held = !self.should_commit;
        !std::mem::replace(&mut self.has_had_turn, true)
    }

    /// Takes a stale answer without records. Returns whether that has sent the request back from a line.
    pub fn on_sent_back(&mut self) -> bool {
        self.turn.take().is_some()
    }

    /// A refusal ends a turn.
    pub fn on_refused(&mut self) {
        self.turn.iter_mut().for_each(|turn| turn.is_held = false);
    }

    /// The turn that must be given back, because the request ends without another attempt.
    pub fn give_back(&mut self) -> Option<Turn> {
        self.turn
            .take()
            .filter(|turn| turn.is_held || (self.should_commit && !turn.is_ending))
            .map(|turn| Turn { is_held: true, ..turn })
    }
}

/// The first key that is read by writing, as with `INCR`.
pub(super) fn drawn_key(steps: &[Step]) -> Option<&Key> {
    steps.windows(2).filter(|pair| pair[0].op.writes()).find_map(|pair| decisive_keys(&pair[1..]).next())
}

/// Whether its decider takes loans. The shared parts of merged scripts are not lent.
pub(super) fn may_borrow(program: &Transaction) -> bool {
    program.may_be_revised() && !program.scripts().any(|eval| eval.is_merged)
}

fn prefers_lines(host: &dyn ScriptHost) -> bool {
    host.hot_keys().is_some_and(|hot| hot.prefers_lines)
}

fn heat(key: &Key, host: &dyn ScriptHost) -> u32 {
    host.hot_keys().map_or(0, |hot| hot.heat.attempts(key, host.monotonic_us()))
}

/// Those of `keys` whose heat is comparable to the highest among them.
fn hottest<'a>(keys: impl Iterator<Item = &'a Key>, host: &dyn ScriptHost) -> Vec<&'a Key> {
    let counted = Vec::from_iter(keys.map(|key| (key, heat(key, host))));
    let highest = counted.iter().map(|(_, count)| *count).max().unwrap_or(0);
    counted.into_iter().filter(|(_, count)| is_comparable(*count, highest)).map(|(key, _)| key).collect()
}

fn are_on_one_shard(keys: &[&Key], slots: &SlotMap) -> bool {
    keys.windows(2).all(|pair| slots.shard_of(pair[0]) == slots.shard_of(pair[1]))
}

impl Execution {
    /// Chooses a shard that may decide last on a run of several, and gives it the replies. Returns the records that
    /// the run has used of the others.
    ///
    /// A run that `has_guessed` is sent so only if all its guesses are on a hot shard, where a fetch would be in vain.
    pub(super) fn for_decider(
        &self,
        run: &mut Run,
        has_guessed: bool,
        unknown_keys: &BTreeSet<Key>,
        host: &dyn ScriptHost,
    ) -> Option<Box<[Write]>> {
        let slots = host.slot_map();
        if !self.may_run_elsewhere(run)
            || prefers_lines(host)
            || !run.writes()
            || (self.program.token.is_none() && run.has_one_shard(slots))
        {
            return None;
        }
        // A decider has not helped, and would keep the other shards' keys locked for longer.
        if self.contention.is_in_line() && self.contention.failed_turns == 0 {
            return None;
        }
        let Some(key) = self.contention.decider(run, may_borrow(&self.program), host).cloned() else {
            let is_worthwhile = self.conflicts > 0 || self.program.size_bytes() <= MAX_DECIDED_BYTES as usize;
            return (!has_guessed && is_worthwhile && run.reads_one_shard(slots)).then(Box::default);
        };
        let shard = slots.shard_of(&key);
        let elsewhere: BTreeSet<_> = run
            .decisive_keys()
            .chain(seen_keys(&run.steps).filter(|key| self.read_cache.has(key)))
            .filter(|&key| slots.shard_of(key) != shard)
            .collect();
        let may_guess = !self.was_refused
            && (self.conflicts == 0
                || (may_borrow(&self.program) && self.conflicts < CONFLICTS_DESPITE_LOANS))
            && self.stuck_at.is_none()
            && !self.read_cache.is_truncated
            && !run.missed_keys().iter().chain(unknown_keys).any(|key| elsewhere.contains(key));
        if (has_guessed && !may_guess) || (run.has_failed() && (has_guessed || !elsewhere.is_empty())) {
            return None;
        }
        let mut records = self.contention.records_of(elsewhere, MAX_DECIDED_BYTES, &self.read_cache, host)?;
        let sha1 = self.program.scripts().next().map(|eval| eval.sha1).filter(|_| may_borrow(&self.program));
        if host.hot_keys().zip(sha1).is_some_and(|(hot, sha1)| hot.chooses_amounts(&key, sha1)) {
            // A decider waits for loans only if it has been told of some record. Theirs replace these.
            let asked = ask_for_amounts(run, |key| slots.shard_of(key) != shard);
            records = records.into_iter().chain(asked.into_iter().map(|key| (key, None))).collect();
        }
        give_endings_to_decider(&key, slots, &mut run.steps);
        Some(records)
    }
}
