//! Who must wait for whom.
//!
//! Every undelivered transaction, and every read that has to wait, has a **place**: its claims, and a **floor**
//! below which its final stamp cannot lie. The floor is this shard's proposal until the final stamp is known.
//! (The largest proposal heard so far would not do: a new leader elsewhere can lower it.) A transaction may go
//! ahead at stamp S once no conflicting claim has a floor at or below S.
//!
//! Each key keeps its claims sorted by floor, and one that must wait is woken only by the claim that it waits
//! for, or by an add that lets it pass. So the work for a transaction does not depend on how many others are stuck.

mod exposure;
mod obstacles;
mod queue;

use skein_data::planted::{Bug, planted};
use skein_data::{Claim, EscrowBounds, Map, ShardId, Stamp, View};
use slab::Slab;

use self::queue::Queue;
use super::counters::Escrow;
use super::line::Line;
use super::overlay::{Overlay, RowId};
use crate::context::Context;
use crate::lanes::Lanes;
use crate::{Mark, Order, TxnId};

/// Names a place. It is used again once the place is given up.
pub(super) type PlaceId = usize;

/// An add behind more counters than this does not look at each of them, for then a long line would cost its square.
const MAX_SUMMED_COUNTERS: usize = 256;

/// Whose place it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Holder {
    Transaction(TxnId),
    Reads,
}

#[derive(Clone, Debug)]
struct Place {
    holder: Holder,
    /// Sorted by row.
    claims: Vec<(RowId, Claim)>,
    floor: Stamp,
    /// It may have committed already, for all that this leader knows, at a stamp up to this clock.
    exposed_up_to: Option<u64>,
    flushes: bool,
    is_cross_shard: bool,
    is_sparse: bool,
    /// It is a script that never gets a vote, and one that has been delivered; see [`scripts`](super::scripts).
    is_script: bool,
    is_delivered: bool,
    /// Since when it has stood still, if it is [in doubt](super::shedding).
    in_doubt_since_us: Option<u64>,
    blocker: Option<Blocker>,
    waiters: Vec<PlaceId>,
}

/// What a place waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Blocker {
    place: PlaceId,
    /// `None` if they conflict whatever their keys.
    row: Option<RowId>,
}

#[derive(Clone, Debug)]
pub(super) struct Conflicts {
    places: Slab<Place>,
    /// One for each row of the overlay.
    queues: Vec<Queue>,
    /// Under total order, the one line in which all transactions stand.
    everyone: Option<Line>,
    /// Those that conflict with all others.
    flushes: Line,
    /// Places to be looked at again.
    woken: Lanes<PlaceId>,
    /// The counters at which an add has left or moved back, so that some of those that wait may now pass.
    changed_counters: Vec<RowId>,
    /// The places in doubt that claim each key.
    in_doubt: Map<RowId, Vec<PlaceId>>,
    /// The keys that may be congested, and for each the longest wait there, if that is too long.
    congested: Map<RowId, u64>,
}

impl Conflicts {
    pub fn new(order: Order) -> Self {
        let everyone = (order == Order::Total).then(Line::default);
        Self {
            places: Slab::new(),
            queues: Vec::new(),
            everyone,
            flushes: Line::default(),
            woken: Lanes::new(),
            changed_counters: Vec::new(),
            in_doubt: Map::default(),
            congested: Map::default(),
        }
    }

    pub fn enter(
        &mut self,
        holder: Holder,
        claims: Vec<(RowId, Claim)>,
        floor: Stamp,
        is_sparse: bool,
        overlay: &mut Overlay,
    ) -> PlaceId {
        let id = self.places.vacant_key();
        for &(row, ref claim) in &claims {
            overlay.pin(row);
            if row >= self.queues.len() {
                self.queues.resize_with(row + 1, Queue::default);
            }
            let queue = &mut self.queues[row];
            if let Claim::Count(bounds) = claim {
                if let (None, Some(first)) = (&queue.reach, queue.counters.places().next()) {
                    queue.reach.insert(Box::default()).add(self.places[first].bounds(row));
                }
                queue.reach.iter_mut().for_each(|reach| reach.add(bounds));
            }
            queue.line(claim).insert((floor, id));
            queue.waiting_reads += u32::from(holder == Holder::Reads);
        }
        if let (Some(everyone), Holder::Transaction(_)) = (&mut self.everyone, holder) {
            everyone.insert((floor, id));
        }
        self.places.insert(Place {
            holder,
            claims,
            floor,
            exposed_up_to: None,
            flushes: false,
            is_cross_shard: false,
            is_sparse,
            is_script: false,
            is_delivered: false,
            in_doubt_since_us: None,
            blocker: None,
            waiters: Vec::new(),
        })
    }

    /// Makes a place that has just been entered conflict with every other.
    pub fn claim_everything(&mut self, id: PlaceId) {
        self.places[id].flushes = true;
        self.flushes.insert((self.places[id].floor, id));
    }

    /// Lets a place that has just been entered pass the scripts that are delivered.
    pub fn note_script(&mut self, id: PlaceId) {
        self.places[id].is_script = true;
    }

    /// Makes a script's place one like any other, if that could go ahead too.
    pub fn may_pass_as_plain(
        &mut self,
        id: PlaceId,
        stamp: Stamp,
        overlay: &Overlay,
        store: &impl View,
        cx: &mut Context,
    ) -> bool {
        self.places[id].is_script = false;
        self.places[id].is_script = self.find_blocker(id, stamp, overlay, store, cx).is_some();
        !self.places[id].is_script
    }

    /// Swaps a script's place for one that only other scripts may pass. Not even an add may, for the counter that it would
    /// be judged by already shows the script's own.
    pub fn keep_for_delivered_script(&mut self, id: PlaceId, overlay: &mut Overlay) -> PlaceId {
        let Place { holder, ref claims, floor, is_sparse, .. } = self.places[id];
        let exclusive = |claim: &Claim| match claim {
            Claim::Count(_) if !planted(Bug::AddPassesDeliveredScript) => Claim::Write,
            other => other.clone(),
        };
        let claims = claims.iter().map(|(row, claim)| (*row, exclusive(claim))).collect();
        let kept = self.enter(holder, claims, floor, is_sparse, overlay);
        self.places[kept].is_delivered = true;
        self.leave(id, overlay);
        kept
    }

    pub fn leave(&mut self, id: PlaceId, overlay: &mut Overlay) {
        self.release_waiters(id);
        self.end_exposure(id);
        self.set_blocker(id, None);
        let place = self.places.remove(id);
        if place.flushes {
            self.flushes.remove((place.floor, id));
        }
        for (row, claim) in &place.claims {
            overlay.unpin(*row);
            let queue = &mut self.queues[*row];
            queue.line(claim).remove((place.floor, id));
            *queue.cross_shard.of(claim) -= u32::from(place.is_cross_shard);
            queue.waiting_reads -= u32::from(place.holder == Holder::Reads);
            if place.in_doubt_since_us.is_some() {
                let places = self.in_doubt.get_mut(row).expect("a place in doubt is listed at its keys");
                places.retain(|&other| other != id);
                if places.is_empty() {
                    self.in_doubt.remove(row);
                }
            }
            if queue.counters.is_empty() {
                queue.reach = None;
            } else if let (Some(reach), Claim::Count(bounds)) = (&mut queue.reach, claim) {
                reach.remove(bounds);
            }
        }
        if let (Some(everyone), Holder::Transaction(_)) = (&mut self.everyone, place.holder) {
            everyone.remove((place.floor, id));
        }
    }

    /// Moves a transaction to its final stamp, which may put it behind some that wait for it.
    pub fn settle(&mut self, id: PlaceId, stamp: Stamp) {
        let place = &mut self.places[id];
        let old = std::mem::replace(&mut place.floor, stamp);
        if old == stamp {
            return;
        }
        let reorder = |line: &mut Line| {
            line.remove((old, id));
            line.insert((stamp, id));
        };
        for (row, claim) in &place.claims {
            reorder(self.queues[*row].line(claim));
        }
        self.everyone.iter_mut().chain(place.flushes.then_some(&mut self.flushes)).for_each(reorder);
        self.release_waiters(id);
    }

    /// Who stands last among those that write a key.
    pub fn last_writer(&self, row: RowId) -> Option<Holder> {
        let last = Stamp { counter: u64::MAX, shard: ShardId::MAX };
        self.queues.get(row)?.writers.up_to(last).next().map(|id| self.holder(id))
    }

    pub fn has_flush(&self) -> bool {
        !self.flushes.is_empty()
    }

    pub fn is_claimed(&self, row: RowId) -> bool {
        self.queues.get(row).is_some_and(|Queue { readers, counters, writers, .. }| {
            [readers, counters, writers].iter().any(|line| !line.is_empty())
        })
    }

    /// Whether the place's holder may go ahead at `stamp`. If not, it is woken when that may have changed.
    pub fn may_pass(
        &mut self,
        id: PlaceId,
        stamp: Stamp,
        overlay: &Overlay,
        store: &impl View,
        cx: &mut Context,
    ) -> bool {
        let blocker = self.find_blocker(id, stamp, overlay, store, cx);
        if self.set_blocker(id, blocker) != blocker
            && let Some(blocker) = blocker
        {
            self.places[blocker.place].waiters.push(id);
            cx.mark(Mark::Waited);
        }
        blocker.is_none()
    }

    /// Returns the one that it had.
    #[inline]
    fn set_blocker(&mut self, id: PlaceId, blocker: Option<Blocker>) -> Option<Blocker> {
        let old = std::mem::replace(&mut self.places[id].blocker, blocker);
        old.and_then(|old| old.row).into_iter().for_each(|row| self.queues[row].waiting -= 1);
        blocker.and_then(|new| new.row).into_iter().for_each(|row| self.queues[row].waiting += 1);
        old
    }

    /// Waiting for the latest of those ahead makes a queue of n cost n wake-ups, not n².
    fn find_blocker(
        &self,
        id: PlaceId,
        stamp: Stamp,
        overlay: &Overlay,
        store: &impl View,
        cx: &mut Context,
    ) -> Option<Blocker> {
        let place = &self.places[id];
        cx.count_steps(place.claims.len());
        let anywhere = |place| Blocker { place, row: None };
        let counts = |other| !planted(Bug::WritersPassWaitingReads) || self.holder(other) != Holder::Reads;
        let passes = |other: PlaceId| place.is_script && self.places[other].is_delivered;
        let ahead =
            |line: &Line| line.up_to(stamp).find(|&other| other != id && counts(other) && !passes(other));
        if let (Some(everyone), Holder::Transaction(_)) = (&self.everyone, place.holder)
            && let Some(blocker) = ahead(everyone)
        {
            return Some(anywhere(blocker));
        }
        if place.flushes && !planted(Bug::FlushDoesNotWait) {
            let earlier = self.places.iter().filter(|&(other, rival)| other != id && rival.floor <= stamp);
            return earlier.max_by_key(|(_, rival)| rival.floor).map(|(other, _)| anywhere(other));
        }
        if let Some(flush) = ahead(&self.flushes).filter(|_| !planted(Bug::FlushIsNotWaitedFor)) {
            return Some(anywhere(flush));
        }
        place.claims.iter().find_map(|&(row, ref claim)| {
            let queue = &self.queues[row];
            let place = ahead(&queue.writers).or_else(|| match claim {
                Claim::Read => ahead(&queue.counters),
                Claim::Write => ahead(&queue.counters).or_else(|| ahead(&queue.readers)),
                Claim::Count(_) => ahead(&queue.readers).or_else(|| {
                    let blocker = ahead(&queue.counters)?;
                    let earlier = || queue.counters.up_to(stamp);
                    let passes = overlay.record(row, store).is_some_and(|record| {
                        let mut escrow = Escrow::new(record);
                        queue.is_clear(record)
                            || (earlier().nth(MAX_SUMMED_COUNTERS).is_none()
                                && earlier()
                                    .inspect(|_| cx.count_steps(1))
                                    .all(|other| escrow.admit(self.places[other].bounds(row))))
                    });
                    cx.mark(if passes { Mark::CounterPassed } else { Mark::CounterWaited });
                    (!passes).then_some(blocker)
                }),
            })?;
            Some(Blocker { place, row: Some(row) })
        })
    }

    fn release_waiters(&mut self, id: PlaceId) {
        for waiter in std::mem::take(&mut self.places[id].waiters) {
            if self.waits_for(waiter) == Some(id) {
                self.set_blocker(waiter, None);
                self.wake(waiter);
            }
        }
        for (row, claim) in &self.places[id].claims {
            if matches!(claim, Claim::Count(_))
                && self.queues[*row].waiting > 0
                && !planted(Bug::AddsWakeInTurn)
            {
                self.changed_counters.push(*row);
            }
        }
    }

    /// An add waits for the last one before it, but may pass as soon as enough of the others have gone.
    fn wake_settled_adds(&mut self, overlay: &Overlay, store: &impl View, cx: &mut Context) {
        self.changed_counters.sort_unstable();
        self.changed_counters.dedup();
        for row in std::mem::take(&mut self.changed_counters) {
            let queue = &self.queues[row];
            if queue.waiting == 0 || queue.counters.is_empty() {
                continue;
            }
            let Some(mut escrow) = overlay.record(row, store).map(Escrow::new) else { continue };
            let others = [&queue.readers, &queue.writers].into_iter().filter_map(|line| line.places().next());
            let barrier = others.map(|other| self.places[other].floor).min();
            for id in queue.counters.places().take(MAX_SUMMED_COUNTERS) {
                cx.count_steps(1);
                let place = &self.places[id];
                if barrier.is_some_and(|floor| floor <= place.floor) || !escrow.admit(place.bounds(row)) {
                    break;
                }
                if place.blocker.is_some_and(|blocker| blocker.row == Some(row)) {
                    self.woken.push(id, place.is_sparse);
                }
            }
        }
    }

    pub fn wake(&mut self, id: PlaceId) {
        self.woken.push(id, self.places[id].is_sparse);
    }

    /// The next place to be looked at again. Looking at one too often does no harm.
    pub fn poll_woken(
        &mut self,
        overlay: &Overlay,
        store: &impl View,
        cx: &mut Context,
    ) -> Option<(PlaceId, Holder)> {
        if self.woken.is_empty() && !self.changed_counters.is_empty() {
            self.wake_settled_adds(overlay, store, cx);
        }
        std::iter::from_fn(|| self.woken.pop()).find_map(|id| Some((id, self.places.get(id)?.holder)))
    }

    pub fn holder(&self, id: PlaceId) -> Holder {
        self.places[id].holder
    }

    pub fn waits_for(&self, id: PlaceId) -> Option<PlaceId> {
        Some(self.places.get(id)?.blocker?.place)
    }

    pub fn has_waiters(&self, id: PlaceId) -> bool {
        !self.places[id].waiters.is_empty()
    }

    /// Whether anybody waits for it, or at one of its keys.
    pub fn is_in_the_way(&self, id: PlaceId) -> bool {
        self.has_waiters(id) || self.claims(id).iter().any(|(row, _)| self.queues[*row].waiting > 0)
    }

    pub fn claims(&self, id: PlaceId) -> &[(RowId, Claim)] {
        &self.places[id].claims
    }

    /// Every place that waits at a key, and that key.
    pub fn waiters(&self) -> Vec<(PlaceId, RowId)> {
        self.places.iter().filter_map(|(id, place)| Some((id, place.blocker?.row?))).collect()
    }
}

impl Place {
    fn claim(&self, row: RowId) -> Option<&Claim> {
        self.claims.binary_search_by_key(&row, |(other, _)| *other).ok().map(|at| &self.claims[at].1)
    }

    fn bounds(&self, row: RowId) -> &EscrowBounds {
        let Some(Claim::Count(bounds)) = self.claim(row) else {
            unreachable!("only counters stand in that line")
        };
        bounds
    }
}
