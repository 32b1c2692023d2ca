//! Which units of a pipeline's transaction can do without each other, and what is left once shards have withdrawn some.
//!
//! Units are **connected** if they use a key that one of them writes. Connected ones take effect together or not at all, and their
//! **span** is the set of all their shards. A unit that only reads counts as a separate one on each of its shards.
//!
//! A shard's **fate** is a list of shards: those that it took for healthy when it withdrew, or none if it has kept its whole part.
//! A unit is **dropped** if its span lies within the fate of each of the span's shards.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::record::PartialAnswer;
use crate::script::is_ending;
use crate::{Answer, Map, Op, Part, ShardId, Space, Step, Verdict};

type Shards = SmallVec<[ShardId; 4]>;

/// How the units of a pipeline, which are commands and blocks, share one part of a transaction of several shards.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sharing {
    /// The first position of each unit that has steps here, in order, and the index of its span. Empty unless it is loose.
    units: Vec<(u32, u32)>,
    spans: Vec<Shards>,
    /// The fates that are known. Only a part that has been withdrawn has any.
    pub fates: BTreeMap<ShardId, Shards>,
}

impl Sharing {
    /// One for each of a transaction's parts. Its units begin at the sorted positions `starts`, which a batch does not need.
    pub fn of(parts: &[(ShardId, &Part)], starts: &[u32]) -> Vec<Self> {
        let steps = || parts.iter().flat_map(|(_, part)| &part.steps);
        let members = parts[0].1.is_batch().then(|| BTreeSet::from_iter(steps().map(Step::member_start)));
        let starts = members.map_or_else(|| starts.to_vec(), Vec::from_iter);
        let unit_of = |step: &Step| starts.partition_point(|&start| start <= step.position).saturating_sub(1);
        let spans = spans_of_units(parts, starts.len(), unit_of);
        if steps().any(|step| step.key.space == Space::All)
            || spans.values().all(|span| span.len() == parts.len())
        {
            return vec![Self::default(); parts.len()];
        }
        let no_span = Shards::new();
        Vec::from_iter(parts.iter().map(|&(shard, part)| {
            let (mut sharing, mut indexes) = (Self::default(), BTreeMap::new());
            for unit in BTreeSet::from_iter(part.steps.iter().map(unit_of)) {
                let span = spans.get(&(unit, None)).or(spans.get(&(unit, Some(shard)))).unwrap_or(&no_span);
                let index = *indexes.entry(span).or_insert_with(|| {
                    sharing.spans.push(span.clone());
                    sharing.spans.len() as u32 - 1
                });
                sharing.units.push((starts[unit], index));
            }
            sharing
        }))
    }

    /// Where the units of a transaction begin, given the sharing of each part. Those of one that is not loose count as one.
    pub fn starts_of<'a>(all: impl IntoIterator<Item = &'a Self>) -> Vec<u32> {
        let starts = all.into_iter().flat_map(Self::starts);
        Vec::from_iter(BTreeSet::from_iter(starts.chain([0])))
    }

    /// Whether the `parts` of a later run have the spans that `all` shards were told, and by which any may have withdrawn already.
    ///
    /// One shard cannot tell by its own. A unit that only read and now writes joins its reads on other shards to that write.
    pub fn hold_for(all: &[Self], parts: &[(ShardId, &Part)]) -> bool {
        !all.iter().any(Self::is_loose) || Self::of(parts, &Self::starts_of(all)) == all
    }

    /// Whether some unit's span lacks one of the transaction's shards, so that it could be dropped if that fails.
    pub fn is_loose(&self) -> bool {
        !self.units.is_empty()
    }

    /// Where its units begin, if it is loose.
    pub fn starts(&self) -> impl Iterator<Item = u32> {
        self.units.iter().map(|&(start, _)| start)
    }

    /// Whether this step of its part is dropped. `None` if that depends on a fate which is not known.
    pub fn drops(&self, step: &Step) -> Option<bool> {
        let unit = self.units.partition_point(|&(start, _)| start <= step.position).saturating_sub(1);
        let span = &self.spans[self.units[unit].1 as usize];
        let fates = || span.iter().filter_map(|shard| self.fates.get(shard));
        match can_be_dropped(step) && fates().all(|fate| span.iter().all(|shard| fate.contains(shard))) {
            true => (fates().count() == span.len()).then_some(true),
            false => Some(false),
        }
    }
}

/// One shard carries the endings of all merged scripts. They lock nothing.
fn can_be_dropped(step: &Step) -> bool {
    !is_ending(step) || step.is_in_batch()
}

/// The span of each unit that uses a key. One that only reads is listed with each of its shards.
fn spans_of_units(
    parts: &[(ShardId, &Part)],
    units: usize,
    unit_of: impl Fn(&Step) -> usize,
) -> Map<(usize, Option<ShardId>), Shards> {
    let steps = parts.iter().flat_map(|(shard, part)| part.steps.iter().map(|step| (*shard, step)));
    let steps = steps.filter(|(_, step)| can_be_dropped(step));
    let mut writes = vec![false; units];
    steps.clone().for_each(|(_, step)| writes[unit_of(step)] |= step.op.writes());
    let (mut nodes, mut writers, mut uses) = (Map::default(), Map::default(), Vec::new());
    for (shard, step) in steps {
        let (unit, next) = (unit_of(step), nodes.len());
        let node = *nodes.entry((unit, (!writes[unit]).then_some(shard))).or_insert(next);
        writers.extend(step.op.writes().then_some((&step.key, node)));
        uses.push((shard, &step.key, node));
    }
    let mut parents = Vec::from_iter(0..nodes.len());
    for &(_, key, node) in &uses {
        if let Some(&writer) = writers.get(&key) {
            let own = root(&mut parents, node);
            parents[own] = root(&mut parents, writer);
        }
    }
    let mut spans = vec![Shards::new(); nodes.len()];
    for &(shard, _, node) in &uses {
        let span = &mut spans[root(&mut parents, node)];
        span.extend((span.last() != Some(&shard)).then_some(shard));
    }
    nodes.into_iter().map(|(unit, node)| (unit, spans[root(&mut parents, node)].clone())).collect()
}

/// The representative of a unit's set in a union-find forest.
fn root(parents: &mut [usize], mut unit: usize) -> usize {
    while parents[unit] != unit {
        parents[unit] = parents[parents[unit]];
        unit = parents[unit];
    }
    unit
}

impl Verdict {
    /// Whether this step of its part can take effect.
    pub fn allows(&self, step: &Step) -> bool {
        match self {
            Self::Batch(batch) => batch.end.is_none_or(|end| step.member() < end),
            verdict => matches!(verdict, Self::Yes(_)),
        }
    }

    /// What it says of the steps that are left of its part.
    pub fn on_rest(&self, rest: &Part) -> Self {
        let mut verdict = self.clone();
        match &mut verdict {
            _ if rest.steps.is_empty() => return Self::Yes(Vec::new()),
            Self::Yes(outputs) => {
                // That step shares the position of any other.
                let steps = rest.steps.iter().filter(|step| step.op != Op::ReadTime);
                let positions = BTreeSet::from_iter(steps.map(|step| step.position));
                outputs.retain(|(position, _)| positions.contains(position));
            }
            Self::Batch(batch) => {
                let members = BTreeSet::from_iter(rest.steps.iter().map(Step::member));
                batch.members.retain(|member| members.contains(&member.index));
                batch.end = None;
            }
            _ => {}
        }
        verdict
    }
}

impl Answer {
    /// What is left of it once some shard has withdrawn, without these steps. A shard that has not voted yes releases all its keys, even if none is dropped.
    pub fn without<'a>(self, dropped: impl Iterator<Item = &'a Step>) -> Self {
        let place = |step: &Step| if step.is_in_batch() { step.member() } else { step.position };
        let mut withdrawn = Vec::from_iter(dropped.map(place));
        withdrawn.sort_unstable();
        match self {
            Self::Committed(_) | Self::Batch(_) if withdrawn.is_empty() => self,
            Self::Committed(_) | Self::Batch(_) => {
                Self::Partial(Box::new(PartialAnswer { whole: self, withdrawn }))
            }
            // Nothing has taken effect, and the verdicts need not have been true at one instant.
            _ => Self::Stale(Box::default()),
        }
    }
}
