//! A [decider's](super::deciding) last run may leave other steps for the other shards, as when it writes the seat that it has drawn to the
//! rider's list. Those shards wait for the outcome anyway. So if the new steps [fit](skein_data::script::fits) their verdicts, the decision carries them as **revisions**.
//!
//! - A revised part is delivered in place of the proposed one, with no entry of its own. So followers, the feed and backups see only an ordinary part.
//! - Its keys are among those that its shard has locked, so no move or other transaction can come between.
//! - Nobody can conclude from the votes, since the decider casts none. Whoever learns the outcome learns the revisions, and every shard keeps
//!   both until all have [ended](super::forgetting) the transaction.

use std::sync::Arc;

use skein_data::script::run_on_lent;
use skein_data::{Part, ShardId, Sharing, Step, TokenWindow, View};

use super::scripts::{NoRerun, Rerunning};
use super::settled::{Settled, in_place_of};
use super::{Env, Open, Runner};
use crate::{OtherParts, Packed, PreparedPart, TxnId};

impl Open {
    /// Takes the part that its decision has for this shard.
    pub(super) fn revise(&mut self, part: &Packed) {
        if self.part.packed() != part {
            self.part = Arc::new(self.part.with_steps_of(part.unpack()));
            self.kept_run = None;
        }
    }
}

/// Whether every shard may still withdraw by the spans of the old run, if these `new` parts take its place.
fn keeps_spans((own, old): (ShardId, &PreparedPart), others: &OtherParts, new: &[(ShardId, Part)]) -> bool {
    let sharing = |part: &PreparedPart| part.sharing().cloned().unwrap_or_default();
    let mut all = Vec::from_iter(others.parts.iter().map(|(_, packed)| sharing(&packed.into())));
    all.insert(others.parts.partition_point(|(shard, _)| *shard < own), sharing(old));
    Sharing::hold_for(&all, &Vec::from_iter(new.iter().map(|(shard, part)| (*shard, part))))
}

impl Runner<'_> {
    /// This shard's part of a new run, and how the others then end, given what they have `said`.
    pub(super) fn rerun_last(
        &mut self,
        id: TxnId,
        said: &Settled,
        window: TokenWindow,
        store: &impl View,
        env: &mut Env,
    ) -> Result<(Arc<PreparedPart>, Settled), NoRerun> {
        let Open { part, stage, lock, .. } = &self.open[&id];
        let moment = (window, self.conflicts.floor(*lock));
        let (old, program) = (part.clone(), stage.script().cloned().expect("only a script is run again"));
        let others = old.others.as_ref().expect("a decider is told the other parts");
        let known = others.records.iter().filter(|(key, _)| !said.reads(&key.to_data()));
        let records = Vec::from_iter(said.lent_records.iter().chain(known).cloned());
        let mut parts = self.rerun(&program, Rerunning::Last(window.time(), &records), store, env)?;
        let own = parts.iter().position(|(shard, _)| *shard == env.cx.me.shard).ok_or(NoRerun::Impossible)?;
        if old.is_loose() && !keeps_spans((env.cx.me.shard, &old), others, &parts) {
            return Err(NoRerun::Impossible);
        }
        let (_, fresh) = parts.remove(own);
        let budget = env.cx.settings.limits.budget(u64::MAX);
        let run_lent = |old: &[Step], new| run_on_lent((old, new), &said.lent_records, moment, budget);
        let settled = match !said.has_lent_reads() && others.are(&parts) && !fresh.is_cross_shard_read {
            true => Some(said.clone()),
            false if program.may_be_revised() && !old.is_loose() => said.revised(others, parts, run_lent),
            false => None,
        };
        // Every shard logs them, and one with small disks has no room for more.
        let is_small = |settled: &Settled| {
            let bytes: usize = settled.revisions.iter().map(|(_, part)| part.len()).sum();
            bytes as u64 <= env.cx.settings.limits.cheap_bytes
        };
        let settled = settled.filter(is_small).ok_or(NoRerun::Impossible)?;
        Ok((Arc::new(in_place_of(&old, fresh)), settled))
    }
}
