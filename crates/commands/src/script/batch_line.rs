//! A batch that neither a decider nor [shares](super::shares) can help waits in line, as when each sale has two hot legs or writes its seat on another shard.
//!
//! In its [turn](skein_data::script::Turn) it fetches what it depends on, runs again and commits. That takes as long as a single script's turn, and serves all members.
//! Like any turn, it only makes the batch likely to commit.

use std::collections::{BTreeMap, BTreeSet};

use skein_data::script::{RunKind, ScriptRun, decisive_keys};
use skein_data::{Key, SlotMap, Step};

use super::members::count;
use super::run::Run;
use super::{Attempt, Execution, Next, ScriptHost};

/// The first conflict shows that a key changes, and the second that a decider has not helped.
pub(super) const MAX_CONFLICTS: u32 = 2;

/// Fewer are served sooner one by one, unless single scripts wait in line too.
const MIN_MEMBERS: u32 = 16;

/// Where a batch's members are best served.
pub(super) enum Way {
    Together,
    InLine,
    OneByOne,
}

impl Execution {
    /// Takes a place in a line if the batch should.
    pub(super) fn choose_way(&mut self, run: &Run, host: &dyn ScriptHost) -> Way {
        if self.contention.is_in_line() {
            return Way::InLine;
        }
        let (slots, now_us) = (host.slot_map(), host.monotonic_us());
        let has_failed = self.conflicts >= MAX_CONFLICTS || self.needs_two_deciders(run, slots);
        let Some((hot, key)) = (host.hot_keys())
            .filter(|hot| {
                (has_failed || hot.batch_lines.has_any(now_us)) && run.writes() && !run.has_one_shard(slots)
            })
            .and_then(|hot| Some((hot, most_wanted(run, slots)?)))
            .filter(|(hot, key)| hot.batch_lines.is_due(key, has_failed, now_us))
        else {
            return Way::Together;
        };
        let singles_wait = self.program.scripts().any(|eval| hot.needs_turn(key, eval.sha1, now_us));
        if count(&run.steps) < MIN_MEMBERS && !singles_wait {
            return Way::OneByOne;
        }
        self.contention.join_line(key.clone(), self.began_monotonic_us, hot);
        Way::InLine
    }

    fn needs_two_deciders(&self, run: &Run, slots: &SlotMap) -> bool {
        let first = Step::by_member(&run.steps).take(1).flat_map(decisive_keys);
        let hot = first.filter(|key| self.contention.is_hot(key));
        BTreeSet::from_iter(hot.map(|key| slots.shard_of(key))).len() > 1
    }

    pub(super) fn go_on_in_line(
        &mut self,
        mut run: Run,
        unknown_keys: &BTreeSet<Key>,
        host: &dyn ScriptHost,
    ) -> Next {
        run.keep_to_one_clock(host.slot_map());
        // Its members make no runs of their own in line, which would show that.
        if let Some(first) = self.program.members().next().filter(|_| self.is_joint) {
            self.contention.keep_line_if_needed(&run, &first, host);
        }
        let (slots, has_turn) = (host.slot_map(), self.contention.has_turn());
        let requirements = self.unread_requirements(&run, slots);
        self.has_advanced = run.first_guess(unknown_keys).is_some();
        let is_last = has_turn && !self.has_advanced;
        let transaction = if is_last {
            self.members_sent = count(&run.steps);
            Some(self.transaction(run))
        } else {
            // It keeps its writes, for a read could pass the batch before it.
            let wanted = BTreeSet::from_iter(run.decisive_keys().chain(unknown_keys).cloned());
            run.steps.retain(|step| wanted.contains(&step.key));
            run.turn_into_fetch(requirements);
            run.ask_for(|_| true);
            run.into_fetch()
        };
        let Some(transaction) = transaction else { return self.give_up_batch() };
        // A joint batch keeps its turn until it is answered. The next is waiting already, and its small fetch would overtake these steps.
        let ends_turn = is_last && !self.is_joint;
        let turn = self.contention.turn_of_batch(is_last, ends_turn, self.forecast.run_us).map(Box::new);
        let script_run = Some(ScriptRun { kind: RunKind::First, turn, ..ScriptRun::default() });
        self.commit(Attempt { script_run, ..transaction.into() }, host)
    }
}

/// A key that many members read and write. Batches with much the same keys must choose the same.
///
/// A turn holds back the single sales that its shard decides. With two hot legs those would block the batch's fetch on the other.
/// The lowest shard decides them, so this is on the highest.
fn most_wanted<'a>(run: &'a Run, slots: &SlotMap) -> Option<&'a Key> {
    let (written, mut members) = (run.written_keys(), BTreeMap::<_, u32>::new());
    for key in Step::by_member(&run.steps).flat_map(|steps| BTreeSet::from_iter(decisive_keys(steps))) {
        *members.entry((slots.shard_of(key), key)).or_default() += u32::from(written.contains(key));
    }
    let most = *members.values().max()?;
    members.into_iter().rfind(|(_, count)| 3 * count >= most).map(|((_, key), _)| key)
}
