//! A [decider's](super::deciding) last run may leave other steps for the other shards, as when it writes the seat that it has drawn to the
//! rider's list. Those shards wait for the outcome anyway. So if the new steps [fit](fits) their verdicts, the decision carries them as **revisions**.
//!
//! - A revised part is delivered in place of the proposed one, with no entry of its own. So followers, the feed and backups see only an ordinary part.
//! - Its keys are among those that its shard has locked, so no move or other transaction can come between.
//! - Nobody can conclude from the votes, since the decider casts none. Whoever learns the outcome learns the revisions, and every shard keeps
//!   both until all have [ended](super::forgetting) the transaction.

use std::sync::Arc;

use skein_data::script::fits;
use skein_data::{Part, ShardId, Sharing, TokenWindow, Verdict, View};
use smallvec::SmallVec;

use super::scripts::{NoRerun, Rerunning};
use super::{Env, Open, Runner};
use crate::{OtherParts, Packed, PreparedPart, TxnId};

/// How a transaction ends on the shards other than its decider.
#[derive(Default)]
pub(super) struct Settled {
    /// In the order of the shards.
    pub verdicts: SmallVec<[Verdict; 2]>,
    pub revisions: Vec<(ShardId, Packed)>,
}

impl Settled {
    pub fn of(verdicts: SmallVec<[Verdict; 2]>) -> Self {
        Self { verdicts, ..Self::default() }
    }

    /// The same for the `new` parts of a later run, if they fit. That run may have ended before it came to some shard.
    fn revised(&self, others: &OtherParts, mut new: SmallVec<[(ShardId, Part); 2]>) -> Option<Self> {
        let mut revised = Self::of(self.verdicts.clone());
        for ((shard, packed), verdict) in others.parts.iter().zip(&self.verdicts) {
            let old = PreparedPart::decode(packed.clone()).ok()?;
            let part =
                new.iter().position(|(it, _)| it == shard).map(|at| new.remove(at).1).unwrap_or_default();
            if part.token != old.token {
                return None;
            }
            if part.steps != old.steps {
                let may_be_revised = old.may_be_revised() && part.may_be_revised() && !old.is_loose();
                (may_be_revised && fits(&old.steps, &part.steps, verdict, false)).then_some(())?;
                revised.revisions.push((*shard, in_place_of(&old, part).packed().clone()));
            }
        }
        new.is_empty().then_some(revised)
    }
}

/// A part of a later run. It stays one of a write with all the old shards, whatever is left of that.
fn in_place_of(old: &PreparedPart, Part { steps, token, .. }: Part) -> PreparedPart {
    let Part { output_quota_bytes, is_cross_shard_read, .. } = **old;
    old.with_steps_of(Part { steps, token, output_quota_bytes, is_cross_shard_read })
}

impl Open {
    /// Takes the part that its decision has for this shard.
    pub(super) fn revise(&mut self, part: &Packed) {
        if self.part.packed() != part {
            self.part = Arc::new(self.part.with_steps_of(part.unpack()));
            self.kept_run = None;
        }
    }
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
        let Open { part, stage, .. } = &self.open[&id];
        let (old, program) = (part.clone(), stage.script().cloned().expect("only a script is run again"));
        let others = old.others.as_ref().expect("a decider is told the other parts");
        let mut parts = self.rerun(&program, Rerunning::Last(window.time(), &others.records), store, env)?;
        let own = parts.iter().position(|(shard, _)| *shard == env.cx.me.shard).ok_or(NoRerun::Impossible)?;
        // The other shards rely on the spans of the old run.
        if let Some(sharing) = old.sharing().filter(|sharing| sharing.is_loose()) {
            let all = Vec::from_iter(parts.iter().map(|(shard, part)| (*shard, part)));
            if Sharing::of(&all, &Vec::from_iter(sharing.starts()))[own] != *sharing {
                return Err(NoRerun::Impossible);
            }
        }
        let (_, fresh) = parts.remove(own);
        let settled = match others.are(&parts) && !fresh.is_cross_shard_read {
            true => Some(Settled::of(said.verdicts.clone())),
            false if program.may_be_revised() && !old.is_loose() => said.revised(others, parts),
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
