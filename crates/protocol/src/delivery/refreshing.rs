//! A batch of scripts whose members contend with other requests on several shards. No one shard can [decide](super::deciding) it.
//!
//! Each such shard is sent its **share**: the scripts of the members that depend on it. When the batch's turn comes, its leader runs those
//! again, logs the new steps, and then votes as on any part.
//!
//! - A member is in one share at most, and takes its new steps only if those on all other shards stay the same. So whichever shards
//!   refresh their parts, each member is still one whole run of its scripts.
//! - It must also use the same keys in the same way, since the locks and a pipeline's spans rest on those.
//! - Nothing is voted on or delivered before the new steps have committed. Until then a successor may have the old ones.
//! - A share that reads lifetimes is run only once its [date](super::dating) is chosen, and counts from that. The date follows its steps in the log.
//!
//! The keys stay locked for that round of replication and for the votes. So this pays only for a batch with many members.

use std::collections::BTreeMap;
use std::sync::Arc;

use skein_data::{Part, Precision, ShardId, ShardTime, Step, View};

use super::flow::LOGGING_FACTOR;
use super::scripts::{NoRerun, Rerunning};
use super::{Entry, Env, Open, Scheduler, Stage};
use crate::replacing::{Earlier, Parts, Reliance, may_replace};
use crate::{Index, Mark, OtherParts, PreparedPart, TxnId};

/// Whether the scripts that have come with a part of `shard` are its share. A decider is not listed among its other parts.
pub(super) fn is_share(part: &PreparedPart, shard: ShardId) -> bool {
    part.is_batch() && part.others.iter().flat_map(|others| &others.parts).any(|(other, _)| *other == shard)
}

/// A share's part with the steps of a new run, if those differ and fit.
pub(super) type Fresh = Option<Arc<PreparedPart>>;

fn reads_lifetimes(part: &PreparedPart) -> bool {
    part.shows_time() >= Some(Precision::Seconds)
}

/// Takes the turn of a batch that has come with a share.
pub(super) fn refresh(scheduler: &mut Scheduler, id: TxnId, store: &impl View, env: &mut Env) {
    if reads_lifetimes(&scheduler.open[&id].part) {
        return scheduler.leave_to_vote(id);
    }
    let now_ms = scheduler.present_window(id, env.cx).now_ms;
    let Some(fresh) = run_share(scheduler, id, now_ms, store, env) else { return };
    scheduler.leave_to_vote(id);
    let Some(fresh) = fresh else { return };
    let index = amend(scheduler, id, fresh, env);
    env.group.hurry();
    scheduler.alarms.wake_on_commit(index, id);
    scheduler.open[&id].stage = Stage::Refreshed(index);
}

/// Runs a share that has waited for its date, if the transaction has one. `None` if that is throttled.
pub(super) fn run_at_date(
    scheduler: &mut Scheduler,
    id: TxnId,
    date_ms: u64,
    store: &impl View,
    env: &mut Env,
) -> Option<Fresh> {
    let part = &scheduler.open[&id].part;
    let has_waited = part.program().is_some() && is_share(part, env.cx.me.shard) && reads_lifetimes(part);
    if has_waited { run_share(scheduler, id, date_ms, store, env) } else { Some(None) }
}

fn run_share(
    scheduler: &mut Scheduler,
    id: TxnId,
    now_ms: u64,
    store: &impl View,
    env: &mut Env,
) -> Option<Fresh> {
    if scheduler.throttle.holds(id) {
        return None;
    }
    let Open { part, proposed, .. } = &scheduler.open[&id];
    let (old, time) = (part.clone(), ShardTime { now_ms, ..proposed.window.time() });
    let (program, others) =
        old.program().zip(old.others.as_ref()).expect("a share has scripts, and their steps on other shards");
    let new = match scheduler.runner().rerun(program, Rerunning::Last(time, &others.records), store, env) {
        Ok(parts) => parts,
        Err(NoRerun::Throttled) => {
            scheduler.throttle.defer(id, None, false, env.cx);
            return None;
        }
        Err(NoRerun::Impossible) => return Some(None),
    };
    let steps = refreshed((env.cx.me.shard, &old), others, &new);
    let fresh =
        (steps != old.steps).then(|| Arc::new(old.with_steps_of(Part { steps, token: None, ..**old })));
    Some(fresh.filter(|fresh| {
        scheduler.keys_to_take(id, fresh, env.cx).is_some_and(|keys| keys.is_empty())
            && !env.group.is_log_full(env.cx)
    }))
}

/// Logs the new steps. No vote may go out before the returned index has committed.
pub(super) fn amend(scheduler: &mut Scheduler, id: TxnId, fresh: Arc<PreparedPart>, env: &mut Env) -> Index {
    env.cx.mark(Mark::ScriptAmended);
    let packed = fresh.packed_whole();
    scheduler.throttle.charge(LOGGING_FACTOR * packed.len() as u64, env.cx);
    let open = &mut scheduler.open[&id];
    (open.part, open.proposed.part) = (fresh, packed.clone());
    env.log(Entry::Amend(id, packed))
}

/// The `old` steps of this shard's part, with the `new` ones of each member that may be replaced. `others` are the share's steps elsewhere.
fn refreshed((own, old): (ShardId, &Part), others: &OtherParts, new: &Parts) -> Vec<Step> {
    let before = Parts::from_iter(others.parts.iter().map(|(shard, packed)| (*shard, packed.unpack())));
    let [mut before, mut now] = [&before, new].map(|parts| {
        let mut by_member = BTreeMap::<_, Parts>::new();
        for (shard, part) in parts {
            for steps in Step::by_member(&part.steps) {
                by_member.entry(steps[0].member()).or_default().push((*shard, part_of(steps)));
            }
        }
        by_member
    });
    let members = Step::by_member(&old.steps).map(|steps| {
        let member = steps[0].member();
        let Some(new) = now.remove(&member) else { return steps.to_vec() };
        let old = before.remove(&member).into_iter().flatten().chain([(own, part_of(steps))]);
        let old = Vec::from_iter(old.map(|(shard, part)| (shard, PreparedPart::from(part))));
        let reliance = |shard| if shard == own { Reliance::Locks } else { Reliance::Steps };
        let old = Vec::from_iter(old.iter().map(|&(shard, ref part)| Earlier {
            shard,
            part,
            reliance: reliance(shard),
        }));
        may_replace(&old, new)
            .and_then(|mut it| it.parts.pop())
            .map_or_else(|| steps.to_vec(), |(_, part)| part.steps)
    });
    members.flatten().collect()
}

fn part_of(steps: &[Step]) -> Part {
    Part { steps: steps.to_vec(), ..Part::default() }
}
