//! A [decider's](super::deciding) last run may leave other steps for the other shards, as when it writes the seat that it has drawn to the
//! rider's list. Those shards wait for the outcome anyway. So if the new steps [fit](crate::replacing) their verdicts, the decision carries them as **revisions**.
//!
//! - A revised part is delivered in place of the proposed one, with no entry of its own. So followers, the feed and backups see only an ordinary part.
//! - Its keys are among those that its shard has locked, so no move or other transaction can come between.
//! - Nobody can conclude from the votes, since the decider casts none. Whoever learns the outcome learns the revisions, and every shard keeps
//!   both until all have [ended](super::forgetting) the transaction.

use std::sync::Arc;

use skein_data::{TokenWindow, View};

use super::scripts::{NoRerun, Rerunning};
use super::settled::Settled;
use super::{Env, Open, Runner};
use crate::context::Context;
use crate::replacing::{Terms, in_place_of};
use crate::{Packed, PreparedPart, TxnId};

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
        let known = others.records.iter().filter(|(key, _)| !said.reads(&key.to_data()));
        let records = Vec::from_iter(said.lent_records.iter().chain(known).cloned());
        let parts = self.rerun(&program, Rerunning::Last(window.time(), &records), store, env)?;
        let terms = self.terms(id, said, window, env.cx);
        let (fresh, settled) =
            said.replaced((env.cx.me.shard, &old), parts, &terms).ok_or(NoRerun::Impossible)?;
        Ok((Arc::new(in_place_of(&old, fresh)), settled))
    }

    /// See [`Settled::without_lent_reads`].
    pub(super) fn drop_lent_reads(
        &self,
        id: TxnId,
        said: &Settled,
        window: TokenWindow,
        cx: &Context,
    ) -> Option<Settled> {
        said.without_lent_reads((cx.me.shard, &self.open[&id].part), &self.terms(id, said, window, cx))
    }

    fn terms<'a>(&'a self, id: TxnId, said: &'a Settled, window: TokenWindow, cx: &Context) -> Terms<'a> {
        let (Open { stage, lock, .. }, limits) = (&self.open[&id], &cx.settings.limits);
        Terms {
            program: stage.script().expect("only a script is decided last"),
            lent_records: &said.lent_records,
            moment: (window, self.conflicts.floor(*lock)),
            budget: limits.budget(u64::MAX),
            most_bytes: limits.cheap_bytes,
        }
    }
}
