//! What a leader keeps of a transaction from its proposal to its end.

use std::sync::Arc;

use skein_data::{Applied, Map, ShardId, Timestamp, Transaction, Verdict};
use skein_multicast::Phase;

use super::LockId;

use crate::context::Context;
use crate::time::Backoff;
use crate::{Dating, Decision, Index, Loan, Offer, Outcome, PreparedPart, Proposed, TimeLimit, TxnId, Vote};

pub(super) type Progress = skein_multicast::Progress<Vote, Arc<Decision>>;

#[derive(Clone, Debug)]
pub(super) struct Open {
    pub progress: Progress,
    /// What the log has.
    pub proposed: Proposed,
    pub part: Arc<PreparedPart>,
    pub lock: LockId,
    pub timers: Timers,
    pub stage: Stage,
    /// Its proposal has said that this leader may wait for the other shards' votes.
    pub votes_last: bool,
    /// It applies again if the proposal is lost before it is logged.
    pub limit: Option<TimeLimit>,
    /// The summary of acks is not sent to the other leaders until their proposals have arrived.
    pub withholds_summary: bool,
    /// The verdict with its outputs, if the vote has only their sizes.
    pub withheld: Option<Verdict>,
    pub kept_run: Option<KeptRun>,
    /// Present only if the time matters to some part of the transaction.
    pub dating: Option<Box<DatingRecord>>,
    /// This leader's last [offer](super::offers), and the timestamp that it was for.
    pub offer: Option<Box<(Timestamp, Offer)>>,
    /// This leader's last [loan](super::lending).
    pub loan: Option<Arc<Loan>>,
}

/// How a transaction gets its verdict once its turn has come. It is chosen with the proposal. A script may fall back to [`Vote`](Self::Vote),
/// which may lead to [`Granted`](Self::Granted).
#[derive(Clone, Debug, Default)]
pub(super) enum Stage {
    /// Its part is certified, and voted on.
    #[default]
    Vote,
    /// It has got its lock for this timestamp, and has said so in place of a vote, because it needs a [date](super::dating).
    Granted(Timestamp, Dating),
    /// It is this [script](super::scripts) of one shard, which is run again if it is stale.
    Rerun(Arc<Transaction>),
    /// It is this script of several shards. If that has rivals or is stale, this shard [decides](super::deciding) it last.
    MayDecide(Arc<Transaction>),
    /// That script was stale in its turn, and waits for the other shards' votes.
    DecideLast(Arc<Transaction>),
    /// It is a batch, and its share of scripts has been [run again](super::refreshing). It takes no step until the log up to this index has committed.
    Refreshed(Index),
    /// An earlier leader has [withdrawn](super::withdrawing) from it, and logged the vote.
    RepeatVote,
}

impl Stage {
    /// The request, if this leader may still run it again.
    #[inline]
    pub fn script(&self) -> Option<&Arc<Transaction>> {
        match self {
            Self::Rerun(script) | Self::MayDecide(script) | Self::DecideLast(script) => Some(script),
            Self::Vote | Self::Granted(..) | Self::Refreshed(_) | Self::RepeatVote => None,
        }
    }

    /// The timestamp for which it has got its lock ahead of its vote, and what this shard has said with that.
    #[inline]
    pub fn grant(&self) -> Option<(Timestamp, Dating)> {
        if let Self::Granted(timestamp, dating) = *self { Some((timestamp, dating)) } else { None }
    }
}

/// The run that a vote came from; see [`kept_run`](super::kept_run).
#[derive(Clone, Debug)]
pub(super) struct KeptRun {
    pub timestamp: Timestamp,
    pub now_ms: u64,
    pub run: Applied,
}

#[derive(Clone, Debug)]
pub(super) struct Timers {
    pub opened_us: u64,
    /// Its deadline counts from then: when it was opened, or another destination was last known to be receiving its part.
    pub counted_us: u64,
    /// When it was last voted on, or else opened.
    pub progress_us: u64,
    pub next_query: Backoff,
    pub fates_queried_us: u64,
    /// From this time of the monotonic clock, which counts pauses, it is [overdue](super::late_writes).
    pub overdue_us: u64,
}

/// How far the [dating](super::dating) of a transaction has come.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct DatingRecord {
    /// What the other shards have said, once it is locked everywhere.
    pub others: Option<Dating>,
    /// Its part reads fields with deadlines, and so may find one gone that has not been deleted.
    pub reads_fields: bool,
    /// The time that a script expects, if it held its locks on all shards no later. That will be its date.
    pub awaited_ms: Option<u64>,
    /// A time of the shard that is not after the moment at which it takes effect.
    pub earliest_ms: Option<u64>,
    /// One that is not before that moment.
    pub latest_ms: Option<u64>,
    /// The log up to this index contains its date, if it has one.
    pub index: Index,
}

/// The open transactions by their ids. Each has a box, so that the table stays small and recently freed memory is reused.
/// Beside it is the time at which it was opened.
#[derive(Clone, Debug, Default)]
pub(super) struct OpenTxns(Map<TxnId, (u64, Box<Open>)>);

impl OpenTxns {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn contains_key(&self, id: &TxnId) -> bool {
        self.0.contains_key(id)
    }

    #[inline]
    pub fn get(&self, id: &TxnId) -> Option<&Open> {
        self.0.get(id).map(|(_, open)| &**open)
    }

    #[inline]
    pub fn get_mut(&mut self, id: &TxnId) -> Option<&mut Open> {
        self.0.get_mut(id).map(|(_, open)| &mut **open)
    }

    pub fn insert(&mut self, id: TxnId, open: Box<Open>) {
        assert!(self.0.insert(id, (open.timers.opened_us, open)).is_none(), "{id:?} is proposed twice");
    }

    pub fn remove(&mut self, id: &TxnId) -> Option<Box<Open>> {
        self.0.remove(id).map(|(_, open)| open)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&TxnId, &Open)> {
        self.opened_before(u64::MAX)
    }

    /// It does not touch the others, which spares a sweep most of its cache misses.
    pub fn opened_before(&self, before_us: u64) -> impl Iterator<Item = (&TxnId, &Open)> {
        self.0
            .iter()
            .filter(move |(_, (opened_us, _))| *opened_us < before_us)
            .map(|(id, (_, open))| (id, &**open))
    }

    pub fn values(&self) -> impl Iterator<Item = &Open> {
        self.iter().map(|(_, open)| open)
    }

    pub fn into_all(self) -> impl Iterator<Item = (TxnId, Open)> {
        self.0.into_iter().map(|(id, (_, open))| (id, *open))
    }
}

impl std::ops::Index<&TxnId> for OpenTxns {
    type Output = Open;

    #[inline]
    fn index(&self, id: &TxnId) -> &Open {
        self.get(id).expect("the transaction is open")
    }
}

impl std::ops::IndexMut<&TxnId> for OpenTxns {
    #[inline]
    fn index_mut(&mut self, id: &TxnId) -> &mut Open {
        self.get_mut(id).expect("the transaction is open")
    }
}

impl Open {
    pub fn new(
        progress: Progress,
        proposed: Proposed,
        part: Arc<PreparedPart>,
        lock: LockId,
        cx: &Context,
    ) -> Box<Self> {
        let (now_us, next_query) = (cx.now_us, Backoff::new(cx.now_us, cx.timing.retry_us));
        let timers = Timers {
            opened_us: now_us,
            counted_us: now_us,
            progress_us: now_us,
            next_query,
            fates_queried_us: now_us,
            overdue_us: u64::MAX,
        };
        let (stage, limit, withholds_summary, withheld, dating) = Default::default();
        Box::new(Self {
            progress,
            proposed,
            part,
            lock,
            timers,
            stage,
            limit,
            withholds_summary,
            withheld,
            kept_run: None,
            dating,
            offer: None,
            loan: None,
            votes_last: false,
        })
    }

    /// The log up to this index contains the proposal.
    pub fn index(&self) -> Index {
        self.progress.proposal().index
    }

    /// Its other destinations.
    pub fn others(&self) -> impl Iterator<Item = ShardId> {
        self.proposed.destinations.iter().copied().filter(|&shard| shard != self.proposed.timestamp.shard)
    }

    pub fn outcome(&self) -> Option<Outcome> {
        match self.progress.phase() {
            Phase::Decided(_, decision) => Some(Outcome::Decided(decision.clone())),
            Phase::Refused => Some(Outcome::Refused),
            _ => None,
        }
    }

    pub fn dating(&self) -> DatingRecord {
        self.dating.as_deref().copied().unwrap_or_default()
    }

    pub fn dating_mut(&mut self) -> &mut DatingRecord {
        self.dating.get_or_insert_default()
    }
}
