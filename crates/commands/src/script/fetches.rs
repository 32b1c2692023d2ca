//! What a run that has guessed asks its shards for.

use std::collections::BTreeSet;

use skein_data::script::{Expected, ScriptRun, seen_keys};
use skein_data::{Key, Op, SlotMap, Step};

use super::run::Run;
use super::{Attempt, Execution, Next, ScriptHost};

impl Execution {
    /// For a run that ends where it lacks a list of keys. A search needs every shard, so it waits until no guess has led there, and no token answers.
    pub(super) fn prepare_search(
        &mut self,
        mut run: Run,
        unknown_keys: &BTreeSet<Key>,
        host: &dyn ScriptHost,
    ) -> Next {
        let probed = seen_keys(&run.steps).next().or(self.program.token.as_ref().map(|token| &token.key));
        let probed = probed.map(Key::to_data);
        if run.first_guess(unknown_keys).is_some() {
            run.ask_for(|key| unknown_keys.contains(key));
        } else if let Some(key) = probed.filter(|_| !self.read_cache.listings.has_probed) {
            self.read_cache.listings.has_probed = true;
            let stale = [Op::Exists, Op::Expect(Expected::Unknown)];
            run.steps.splice(..0, stale.map(|op| Step { position: 0, key: key.clone(), op }));
        } else {
            let request = self.read_cache.listings.search(&run.patterns.lacking).expect("it lacks a list");
            return Next::Commit(Attempt { script_run: Some(ScriptRun::default()), ..request.into() });
        }
        let attempt = self.attempt(run, unknown_keys, host);
        self.commit(attempt, host)
    }

    /// Has a run that has guessed also fetch what the next runs are likely to need.
    pub(super) fn fetch_ahead(&self, run: &mut Run) {
        let whole = |key| Some((Op::read_all(self.read_cache.better_fetched_whole(&key)?), key));
        run.fetch(run.missed_keys().into_iter().filter_map(whole));
        // A run that fails on a guess finds only one more key each time. The declared keys are likely to come next.
        if run.has_failed() {
            let unknown = self
                .program
                .steps
                .iter()
                .flat_map(Step::declared_keys)
                .filter(|key| !self.read_cache.has(key));
            run.fetch(unknown.map(|key| (Op::Exists, key)));
        }
    }

    /// Turns a run that must not be sent as it is into one that only fetches, and returns whether it has done so.
    ///
    /// All that follows a run's first guess may be wrong, even its choice of shards. If it wrote to a shard that has failed,
    /// it would wait for that, and keep its keys locked on the others. So a guess goes to several shards only as a read.
    pub(super) fn reduce_to_fetch(
        &mut self,
        run: &mut Run,
        first_guess: Option<&Key>,
        unknown_keys: &BTreeSet<Key>,
        slots: &SlotMap,
    ) -> bool {
        let (stuck_at, is_truncated) = (self.stuck_at.take(), self.read_cache.is_truncated);
        let must_narrow = stuck_at.is_some() || self.was_refused;
        let is_read = !run.writes() && self.program.token.is_none();
        let may_go_whole = (is_read && !must_narrow && !is_truncated) || run.has_one_shard(slots);
        self.was_narrowed = false;
        if stuck_at.is_none() && may_go_whole {
            return false;
        }
        let Some(first) = first_guess.or(stuck_at.as_ref()) else { return false };
        run.ask_for(|key| unknown_keys.contains(key));
        // Shards share the limit on an answer, and one that brings a key again replaces its pages. Nor can a read find the
        // pages that a write needs.
        let (written, mut readable) = (run.written_keys(), run.missed_keys());
        readable.retain(|key| !self.read_cache.has(key) || !(is_truncated || written.contains(key)));
        if !must_narrow && readable.contains(first) {
            run.reduce_to_reads(&readable);
            return true;
        }
        self.was_narrowed = run.narrow_to(first, slots);
        self.was_narrowed
    }
}
