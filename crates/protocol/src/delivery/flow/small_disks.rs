//! Keeping the writes that are under way within the margin of the disks' reserves.
//!
//! A node notices a full disk only after the fact. Until then the **margin** must hold what the leader lets through. On a small
//! disk that is less than one transaction may write, so the leader refuses those that do not fit, and spaces the other large
//! ones. Only a run shows what a part writes. A verdict must not depend on a disk, so the leader abandons the transaction in
//! place of its first vote.
//!
//! A shard also logs the verdicts of a transaction's other shards, and sees them only when it can no longer refuse. So its proposal
//! says that it has a small disk. The other leaders then cast a large vote only if the attempt has **announced** it. Otherwise
//! they abandon the attempt and tell the delegate the size, which the next attempt announces to all destinations.
//!
//! Verdicts stay in every checkpoint until their transaction is forgotten, which may take long. So the leader also counts the
//! large ones that the shard **keeps**, and lets more follow only as those go.
//!
//! A new leader cannot abandon what it has inherited. So a part is also run once before it is proposed, and those without a vote
//! must fit in the margin together. Large verdicts must be announced by then.
//! And a shard with small disks votes after those with large ones, since their new leaders cast
//! votes unannounced. It can then still abandon the attempt.
//!
//! Even a delete stores the key's name twice, in a tombstone and in a deletion record. Once a disk that the shard needs is **depleted**, those
//! that free little more than that wait until space has come back, so that there is always room to rewrite a table.
//!
//! No delivery waits for room. It would keep its locks, and through the transactions behind it those of other shards.

use skein_data::{Applied, Key, Record, ShardId, Timestamp, Verdict, View, run_within};

use super::slack::Ration;
use super::{Objection, PartCosts};
use crate::delivery::{Ends, Env, Intake, Open, Queues};
use crate::{Decision, Mark, Notice, PreparedPart, TxnId};

/// The pause after a whole margin has been used. A node looks at its disk more often than that.
const MARGIN_REST_US: u64 = 150_000;

/// The part of the margin, as a divisor, that recent replies may take before the next is let through. That one may take half, and a
/// checkpoint is written beside the last.
const KEPT_SHARE: u64 = 4;

/// On a depleted disk a delete goes ahead if it frees this many times what it stores.
const LEAST_YIELD: u64 = 16;

/// So do others, until they have stored this much.
const DEPLETED_BYTES: u64 = 256 << 10;

/// What a leader has lately used of a small margin.
#[derive(Clone, Debug, Default)]
pub(in crate::delivery) struct Room {
    recent: Vec<Kept>,
    /// What the large parts are expected to take that may have had no vote yet.
    set_aside: Vec<(TxnId, u64)>,
    ration: Ration,
    /// What such other deletes have stored since the disk became depleted.
    depleted_bytes: u64,
}

/// A large decision that this leader has logged lately, and that is not forgotten yet.
#[derive(Clone, Debug)]
struct Kept {
    id: TxnId,
    bytes: u64,
    /// Its delegate or another of its shards may be down, so nothing rests for it beyond this.
    until_us: u64,
}

impl Room {
    pub fn needs_sweeping(&self) -> bool {
        !self.recent.is_empty()
    }

    /// Notes a decision that is being logged.
    pub fn note_kept(&mut self, id: TxnId, decision: &Decision, env: &Env) {
        let bytes = decision.size_bytes();
        self.ration.note_logged(bytes);
        if bytes > env.cx.settings.limits.cheap_bytes
            && env.group.full_disks.small_margin_bytes(env.cx).is_some()
        {
            self.recent.push(Kept { id, bytes, until_us: env.cx.now_us + env.cx.timing.forget_us });
        }
    }

    /// Whether expensive work must rest until the latest large replies are forgotten.
    pub(super) fn keeps_many_replies(&self, env: &Env) -> bool {
        let kept_bytes: u64 = self.recent.iter().map(|kept| kept.bytes).sum();
        kept_bytes > 0
            && env
                .group
                .full_disks
                .small_margin_bytes(env.cx)
                .is_some_and(|bytes| kept_bytes > bytes / KEPT_SHARE)
    }

    /// Returns whether large replies should be forgotten soon.
    pub fn sweep(&mut self, ends: &Ends, env: &Env) -> bool {
        self.recent.retain(|&Kept { id, until_us, .. }| {
            env.cx.now_us < until_us && (ends.contains_key(&id) || env.txn_table.ended.get(id).is_some())
        });
        self.keeps_many_replies(env)
    }
}

impl Open {
    /// Whether it should see the other shards' votes before it casts its own.
    pub(in crate::delivery) fn fears_large_votes(&self, env: &Env) -> bool {
        logs_values(&self.part)
            && env.group.is_short_of_room(env.cx)
            && self.others().any(|shard| !env.directory.has_small_disk(shard, env.cx))
    }

    /// Whether the other shards have cast larger votes than this one is ready for.
    fn has_unannounced_votes(&self, id: TxnId, env: &Env) -> bool {
        let expected_bytes = u64::from(self.part.announced.others_bytes) + env.cx.settings.limits.cheap_bytes;
        logs_values(&self.part)
            && env.group.is_short_of_room(env.cx)
            && env.learner.others_votes_bytes(id) > expected_bytes
    }

    /// Objects if there is no room for the `bytes` that it would take, and it may still be abandoned.
    pub(in crate::delivery) fn lacks_room(&self, id: TxnId, bytes: u64, env: &Env) -> Option<Objection> {
        self.part.lacks_room(id, bytes, env).filter(|_| self.may_be_abandoned()).map(Objection::no_room)
    }

    /// The size of this verdict, if it is more than another shard's small disks expect. Unannounced verdicts are cheap in sum.
    fn unannounced_bytes(&self, verdict: &Verdict, env: &Env) -> Option<u32> {
        let meets_small_disk = self.others().any(|shard| env.directory.has_small_disk(shard, env.cx));
        meets_small_disk.then(|| unannounced_bytes(&self.part, &self.proposed.destinations, verdict, env))?
    }
}

/// Whether the votes on a part's transaction may carry values.
fn logs_values(part: &PreparedPart) -> bool {
    part.output_quota_bytes > Some(0) && !part.is_cross_shard_read
}

fn unannounced_bytes(
    part: &PreparedPart,
    destinations: &[ShardId],
    verdict: &Verdict,
    env: &Env,
) -> Option<u32> {
    let share_bytes =
        env.cx.settings.limits.cheap_bytes.checked_div(destinations.len().checked_sub(1)? as u64)?;
    let bytes = part.logged_bytes(verdict);
    (bytes > share_bytes.max(part.announced.own_bytes.into())).then_some(bytes as u32)
}

/// The pause that lets the replicas look at their disks, if those are small, before more expensive work follows these `bytes`.
#[inline]
pub(super) fn rest_us(bytes: u64, env: &Env) -> Option<u64> {
    let is_large = bytes > env.cx.settings.limits.cheap_bytes;
    let margin_bytes = is_large.then(|| env.group.full_disks.small_margin_bytes(env.cx))??;
    Some(MARGIN_REST_US * bytes.min(margin_bytes) / margin_bytes.max(1))
}

impl Queues<'_> {
    /// Objects to a vote on this run if there is no room for it, or if a small disk, here or on another shard, is not ready for the verdicts.
    pub(in crate::delivery) fn objection_to_vote(
        &self,
        id: TxnId,
        run: &Applied,
        env: &Env,
    ) -> Option<Objection> {
        let open = Some(&self.open[&id]).filter(|open| open.may_be_abandoned())?;
        let unannounced =
            || Some(Objection::no_room(Notice::LargeReply(id, open.unannounced_bytes(&run.verdict, env)?)));
        open.lacks_room(id, open.part.disk_bytes(run), env)
            .or_else(unannounced)
            .or_else(|| self.awaits_too_many_replies(id, env).then(|| Mark::AbandonedDiskFull.into()))
            .or_else(|| open.has_unannounced_votes(id, env).then(|| Mark::AbandonedDiskFull.into()))
    }

    /// Whether an inherited transaction that may still be abandoned, since it lacks its date, should be. A shard with small disks
    /// votes as soon as it hears of the lock, and so never sees the verdict in time.
    pub(in crate::delivery) fn objects_to_date(&self, id: TxnId, env: &Env) -> bool {
        let open = &self.open[&id];
        open.progress.is_inherited()
            && logs_values(&open.part)
            && open.others().any(|shard| env.directory.has_small_disk(shard, env.cx))
    }

    /// Whether the margin cannot hold the other shards' verdicts on this transaction, and on those with a vote out. A rest would
    /// not do, because all of them may come at once, however late.
    fn awaits_too_many_replies(&self, id: TxnId, env: &Env) -> bool {
        let awaited =
            self.open.iter().filter(|&(&other, open)| other == id || open.progress.vote().is_some());
        let awaited = awaited.map(|(_, open)| open.part.others_replies_bytes());
        self.open[&id].part.others_replies_bytes() > 0
            && env
                .group
                .full_disks
                .small_margin_bytes(env.cx)
                .is_some_and(|margin_bytes| awaited.sum::<u64>() > margin_bytes)
    }
}

impl Intake<'_> {
    /// Objects to a new part if its shard could not bear to inherit it. Returns false if finding that out must wait at the throttle.
    pub(super) fn set_room_aside(
        &mut self,
        id: TxnId,
        (part, destinations): (&PreparedPart, &[ShardId]),
        store: &impl View,
        env: &Env,
    ) -> Result<bool, Objection> {
        let logs_little = || part.is_allowed_when_full() || part.control().is_some();
        let is_short = env.group.is_short_of_room(env.cx);
        let meets_small_disk = logs_values(part)
            && destinations
                .iter()
                .any(|&shard| shard != env.cx.me.shard && env.directory.has_small_disk(shard, env.cx));
        let is_judged = (is_short || meets_small_disk) && !logs_little();
        let is_depleted = env.group.is_depleted(env.cx);
        if !is_depleted {
            self.throttle.room.depleted_bytes = 0;
        }
        let must_yield =
            is_depleted && part.is_allowed_when_full() && !part.flushes() && part.control().is_none();
        if !is_judged && !must_yield {
            return Ok(true);
        }
        let (limits, window) = (&env.cx.settings.limits, self.timekeeper.window(env.cx));
        let timestamp = Timestamp { counter: self.clock + 1, shard: env.cx.me.shard };
        let run = {
            let store = self.overlay.shortcut(part, store);
            run_within(
                limits.budget(self.throttle.allowance(env)),
                part,
                window,
                timestamp,
                &self.overlay.over(&store),
            )
        };
        let Some(run) = run else {
            self.throttle.charge_attempt(env.cx);
            return Ok(false);
        };
        self.throttle.charge(run.cost.total_bytes(), env.cx);
        if must_yield {
            return self.screen_yield(part, &run, store, env).map(|()| true);
        }
        let bytes = part.disk_bytes(&run);
        // A script that is run again may take far less than its stale run.
        if let Some(notice) = part.lacks_room(id, bytes, env).filter(|_| part.program().is_none()) {
            return Err(Objection::no_room(notice));
        }
        let set_aside = &mut self.throttle.room.set_aside;
        set_aside.retain(|(id, _)| self.open.get(id).is_some_and(Open::may_be_abandoned));
        // A small shard that this one has not heard of yet would not wait for its vote. So it risks only one such verdict.
        if (meets_small_disk || !set_aside.is_empty())
            && let Some(bytes) = unannounced_bytes(part, destinations, &run.verdict, env)
        {
            return Err(Objection::no_room(Notice::LargeReply(id, bytes)));
        }
        if env.group.must_stop_growth(env.cx) {
            self.throttle.room.ration.take(part, bytes, env)?;
        } else if is_short && bytes > limits.cheap_bytes {
            let taken_bytes: u64 = set_aside.iter().map(|(_, bytes)| bytes).sum();
            if taken_bytes > 0 && Some(taken_bytes + bytes) > env.group.full_disks.small_margin_bytes(env.cx)
            {
                return Err(Mark::AbandonedDiskFull.into());
            }
            set_aside.push((id, bytes));
        }
        Ok(true)
    }

    /// Objects to a delete that a depleted disk should not store now.
    fn screen_yield(
        &mut self,
        part: &PreparedPart,
        run: &Applied,
        store: &impl View,
        env: &Env,
    ) -> Result<(), Objection> {
        let (stored_bytes, data) = (run.written_bytes(), self.overlay.over(store));
        // The run has read only its header.
        let has_pages = |record: Record| {
            record.value.collection().is_some_and(|it| it.page_keys(&Key::all()).next().is_some())
        };
        if run.cost.bytes >= LEAST_YIELD * stored_bytes
            || !env.group.must_stop_growth(env.cx)
            || part.steps.iter().any(|step| data.get_if_cached(&step.key).flatten().is_some_and(has_pages))
        {
            return Ok(());
        }
        if self.throttle.room.depleted_bytes >= DEPLETED_BYTES {
            return Err(Mark::AbandonedDiskFull.into());
        }
        self.throttle.room.depleted_bytes += stored_bytes;
        Ok(())
    }
}
