//! Divides a batch's scripts among the shards that they depend on, each of which then runs its [share](Share) again.

use std::collections::{BTreeMap, BTreeSet};

use skein_data::script::{Share, decisive_keys, give_endings_to_decider};
use skein_data::{Key, Precision, ShardId, SlotMap, Step, Transaction};

use super::contention::drawn_key;
use super::run::Run;
use super::{Execution, ScriptHost};

/// A batch with shares holds its keys for a few message delays. Fewer members would be served sooner by a decider, or alone.
const MIN_MEMBERS: usize = 32;

/// The most that a share may have read on other shards.
const MAX_RECORD_BYTES: u64 = 32 << 10;

/// The members that depend on each shard, each with the key that makes it so.
pub(super) type Owners = BTreeMap<ShardId, BTreeMap<u32, Key>>;

impl Execution {
    /// Empty unless the run should have shares.
    pub(super) fn owners(&self, run: &Run, slots: &SlotMap) -> Owners {
        let mut owners = Owners::new();
        let has_hot_key = || run.decisive_keys().any(|key| self.contention.is_hot(key));
        // Only its leader knows the time that a shard will show.
        let reads_clocks = run.second_clock(slots).is_some();
        if run.writes() && (reads_clocks || self.expects_rivals || self.conflicts > 0 || has_hot_key()) {
            for steps in Step::by_member(&run.steps) {
                if let Some(key) = self.most_contended(steps) {
                    owners.entry(slots.shard_of(key)).or_default().insert(steps[0].member(), key.clone());
                }
            }
        }
        let is_worthwhile = owners.len() > 1
            && (reads_clocks || owners.values().map(BTreeMap::len).sum::<usize>() >= MIN_MEMBERS);
        if is_worthwhile { owners } else { Owners::new() }
    }

    /// The key of a member that is likeliest to change: one whose lifetime it reads, a hot one, or else one that it reads by writing, as with `INCR`.
    fn most_contended<'a>(&self, steps: &'a [Step]) -> Option<&'a Key> {
        let hot = decisive_keys(steps).find(|key| self.contention.is_hot(key));
        let timed = steps
            .iter()
            .filter(|step| step.shows_time() >= Some(Precision::Seconds))
            .max_by_key(|step| step.shows_time());
        timed
            .map(|step| &step.key)
            .or(hot)
            .or_else(|| drawn_key(steps))
            .or_else(|| decisive_keys(steps).next_back())
    }

    /// Gives each shard the replies of its members. One whose members have read too much elsewhere gets no share.
    pub(super) fn shares(&self, run: &mut Run, owners: Owners, host: &dyn ScriptHost) -> Vec<Share> {
        let slots = host.slot_map();
        let share = |(shard, members): (ShardId, BTreeMap<u32, Key>)| {
            let is_own = |step: &&Step| members.contains_key(&step.member());
            let own = Step::by_member(&run.steps).filter(|steps| is_own(&&steps[0]));
            let elsewhere =
                BTreeSet::from_iter(own.flat_map(decisive_keys).filter(|&key| slots.shard_of(key) != shard));
            let records = self.contention.records_of(elsewhere, MAX_RECORD_BYTES, &self.read_cache, host)?;
            // The leader's run does the same.
            for steps in run.steps.chunk_by_mut(|one, next| one.member() == next.member()) {
                let key = members.get(&steps[0].member()).filter(|_| !records.is_empty());
                key.into_iter().for_each(|key| give_endings_to_decider(key, slots, steps));
            }
            let steps = self.program.steps.iter().filter(is_own).cloned().collect();
            Some(Share { shard, program: Transaction { steps, token: None }.into(), records })
        };
        owners.into_iter().filter_map(share).collect()
    }
}
