//! Who must wait for whom.
//!
//! Every undelivered transaction, and every read that has to wait, has a **place**: its claims, and a **floor**
//! below which its final stamp cannot lie. The floor is this shard's proposal until the final stamp is known.
//! (The largest proposal heard so far would not do: a new leader elsewhere can lower it.) A transaction may go
//! ahead at stamp S once no conflicting claim has a floor at or below S.
//!
//! Each key keeps its claims sorted by floor, and one that must wait is woken only by the claim that it waits
//! for. So the work for a transaction does not depend on how many others are stuck.

use std::collections::VecDeque;

use skein_data::planted::{Bug, planted};
use skein_data::{Claim, Key, Stamp, Swing, View};
use slab::Slab;

use super::counters::Reach;
use super::line::Line;
use super::overlay::{Overlay, RowId};
use crate::context::Context;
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
    /// It may have committed already, for all that this leader knows.
    exposed: bool,
    flushes: bool,
    blocker: Option<PlaceId>,
    waiters: Vec<PlaceId>,
}

/// All claims on one key.
#[derive(Clone, Debug, Default)]
struct Queue {
    readers: Line,
    counters: Line,
    writers: Line,
    /// Of all the counters together, once there have been two at a time.
    reach: Option<Box<Reach>>,
    exposed_writers: u32,
}

impl Queue {
    fn line(&mut self, claim: &Claim) -> &mut Line {
        match claim {
            Claim::Read => &mut self.readers,
            Claim::Count(_) => &mut self.counters,
            Claim::Write => &mut self.writers,
        }
    }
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
    woken: VecDeque<PlaceId>,
}

impl Conflicts {
    pub fn new(order: Order) -> Self {
        let everyone = (order == Order::Total).then(Line::default);
        Self {
            places: Slab::new(),
            queues: Vec::new(),
            everyone,
            flushes: Line::default(),
            woken: VecDeque::new(),
        }
    }

    pub fn enter(
        &mut self,
        holder: Holder,
        claims: Vec<(RowId, Claim)>,
        floor: Stamp,
        overlay: &mut Overlay,
    ) -> PlaceId {
        let id = self.places.vacant_key();
        for &(row, ref claim) in &claims {
            overlay.pin(row);
            if row >= self.queues.len() {
                self.queues.resize_with(row + 1, Queue::default);
            }
            let queue = &mut self.queues[row];
            if let Claim::Count(swing) = claim {
                if let (None, Some(first)) = (&queue.reach, queue.counters.places().next()) {
                    queue.reach = Some(Box::new([self.places[first].swing(row)].into_iter().collect()));
                }
                queue.reach.iter_mut().for_each(|reach| reach.add(swing));
            }
            queue.line(claim).insert((floor, id));
        }
        if let (Some(everyone), Holder::Transaction(_)) = (&mut self.everyone, holder) {
            everyone.insert((floor, id));
        }
        self.places.insert(Place {
            holder,
            claims,
            floor,
            exposed: false,
            flushes: false,
            blocker: None,
            waiters: Vec::new(),
        })
    }

    /// Makes a place that has just been entered conflict with every other.
    pub fn claim_everything(&mut self, id: PlaceId) {
        self.places[id].flushes = true;
        self.flushes.insert((self.places[id].floor, id));
    }

    pub fn leave(&mut self, id: PlaceId, overlay: &mut Overlay) {
        self.release_waiters(id);
        let place = self.places.remove(id);
        if place.flushes {
            self.flushes.remove((place.floor, id));
        }
        for (row, claim) in &place.claims {
            overlay.unpin(*row);
            let queue = &mut self.queues[*row];
            queue.line(claim).remove((place.floor, id));
            queue.exposed_writers -= u32::from(place.exposed && *claim != Claim::Read);
            if queue.counters.is_empty() {
                queue.reach = None;
            } else if let (Some(reach), Claim::Count(swing)) = (&mut queue.reach, claim) {
                reach.remove(swing);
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

    /// Notes that a transaction may commit without another word from this leader, so reads must wait for it.
    pub fn expose(&mut self, id: PlaceId) {
        let place = &mut self.places[id];
        if !std::mem::replace(&mut place.exposed, true) {
            for (row, _) in place.claims.iter().filter(|(_, claim)| *claim != Claim::Read) {
                self.queues[*row].exposed_writers += 1;
            }
        }
    }

    pub fn is_claimed(&self, row: RowId) -> bool {
        self.queues.get(row).is_some_and(|Queue { readers, counters, writers, .. }| {
            [readers, counters, writers].iter().any(|line| !line.is_empty())
        })
    }

    pub fn is_exposed(&self, id: PlaceId) -> bool {
        self.places[id].exposed
    }

    pub fn has_exposed_writer(&self, key: &Key, overlay: &Overlay) -> bool {
        overlay.find(key).and_then(|row| self.queues.get(row)).is_some_and(|queue| queue.exposed_writers > 0)
            || (self.flushes.places().any(|flush| self.is_exposed(flush)) && !planted(Bug::ReadIgnoresFlush))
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
        if std::mem::replace(&mut self.places[id].blocker, blocker) != blocker
            && let Some(blocker) = blocker
        {
            self.places[blocker].waiters.push(id);
            cx.mark(Mark::Waited);
        }
        blocker.is_none()
    }

    /// Waiting for the latest of those ahead makes a queue of n cost n wake-ups, not n².
    fn find_blocker(
        &self,
        id: PlaceId,
        stamp: Stamp,
        overlay: &Overlay,
        store: &impl View,
        cx: &mut Context,
    ) -> Option<PlaceId> {
        let place = &self.places[id];
        let counts = |other| !planted(Bug::WritersPassWaitingReads) || self.holder(other) != Holder::Reads;
        let ahead = |line: &Line| line.up_to(stamp).find(|&other| other != id && counts(other));
        if let (Some(everyone), Holder::Transaction(_)) = (&self.everyone, place.holder)
            && let Some(blocker) = ahead(everyone)
        {
            return Some(blocker);
        }
        if place.flushes && !planted(Bug::FlushDoesNotWait) {
            let earlier = self.places.iter().filter(|&(other, rival)| other != id && rival.floor <= stamp);
            return earlier.max_by_key(|(_, rival)| rival.floor).map(|(other, _)| other);
        }
        if let Some(flush) = ahead(&self.flushes).filter(|_| !planted(Bug::FlushIsNotWaitedFor)) {
            return Some(flush);
        }
        place.claims.iter().find_map(|&(row, ref claim)| {
            let queue = &self.queues[row];
            ahead(&queue.writers).or_else(|| match claim {
                Claim::Read => ahead(&queue.counters),
                Claim::Write => ahead(&queue.counters).or_else(|| ahead(&queue.readers)),
                Claim::Count(own) => ahead(&queue.readers).or_else(|| {
                    let blocker = ahead(&queue.counters)?;
                    let is_settled = |reach: &Reach| {
                        overlay.record(row, store).is_some_and(|record| reach.is_settled(record, own))
                    };
                    let earlier = || queue.counters.up_to(stamp).map(|other| self.places[other].swing(row));
                    // All counters together are known without looking at each, and nearly always suffice.
                    let passes = queue.reach.as_deref().is_some_and(is_settled)
                        || (earlier().nth(MAX_SUMMED_COUNTERS).is_none() && is_settled(&earlier().collect()));
                    cx.mark(if passes { Mark::CounterPassed } else { Mark::CounterWaited });
                    (!passes).then_some(blocker)
                }),
            })
        })
    }

    fn release_waiters(&mut self, id: PlaceId) {
        for waiter in std::mem::take(&mut self.places[id].waiters) {
            if let Some(place) = self.places.get_mut(waiter).filter(|place| place.blocker == Some(id)) {
                place.blocker = None;
                self.woken.push_back(waiter);
            }
        }
    }

    pub fn wake(&mut self, id: PlaceId) {
        self.woken.push_back(id);
    }

    /// The next place to be looked at again. Looking at one too often does no harm.
    pub fn poll_woken(&mut self) -> Option<(PlaceId, Holder)> {
        std::iter::from_fn(|| self.woken.pop_front()).find_map(|id| Some((id, self.places.get(id)?.holder)))
    }

    pub fn holder(&self, id: PlaceId) -> Holder {
        self.places[id].holder
    }

    pub fn waits_for(&self, id: PlaceId) -> Option<PlaceId> {
        self.places.get(id)?.blocker
    }

    pub fn has_waiters(&self, id: PlaceId) -> bool {
        !self.places[id].waiters.is_empty()
    }

    /// Every place that waits.
    pub fn waiters(&self) -> Vec<PlaceId> {
        self.places.iter().filter(|(_, place)| place.blocker.is_some()).map(|(id, _)| id).collect()
    }

    /// Whether one of the two is sure to have to wait for the other.
    pub fn collide(&self, a: PlaceId, b: PlaceId) -> bool {
        let collides = |(row, claim): &(RowId, Claim)| match (claim, self.places[b].claim(*row)) {
            (_, None) | (Claim::Read, Some(Claim::Read)) | (Claim::Count(_), Some(Claim::Count(_))) => false,
            (_, Some(_)) => true,
        };
        let either_flushes = self.places[a].flushes || self.places[b].flushes;
        self.everyone.is_some() || either_flushes || self.places[a].claims.iter().any(collides)
    }
}

impl Place {
    fn claim(&self, row: RowId) -> Option<&Claim> {
        self.claims.binary_search_by_key(&row, |(other, _)| *other).ok().map(|at| &self.claims[at].1)
    }

    fn swing(&self, row: RowId) -> &Swing {
        let Some(Claim::Count(swing)) = self.claim(row) else {
            unreachable!("only counters stand in that line")
        };
        swing
    }
}
