//! Choosing each step of a plan. Shards are named by their ranks here.

use std::ops::Range;

/// The data and the load of some slots, as parts of what an average shard has.
pub(super) type Shares = [f64; 2];
pub(super) const DATA: usize = 0;
pub(super) const LOAD: usize = 1;

/// No step is taken between shards that differ by less than this.
const LEAST_GAP: f64 = 0.05;

/// Apart from its data, a move costs as much as copying this.
const MOVE_BYTES: f64 = 4e6;

/// A step that splits no range is preferred by this factor, since every range makes the map larger.
const EDGE_BONUS: f64 = 1.1;

/// A plan has at most this many steps for each shard.
const MOST_STEPS: usize = 32;

pub(super) struct Planner {
    /// Each slot's shard.
    pub owners: Vec<usize>,
    /// What each shard has.
    pub totals: Vec<Shares>,
    /// For each slot, and for their end, what all the slots before it have.
    before: Vec<Shares>,
    /// [`MOVE_BYTES`], in shares.
    move_cost: f64,
}

impl Planner {
    pub fn new(slots: impl Iterator<Item = (usize, Shares)>, shards: usize, mean_bytes: f64) -> Self {
        let (mut owners, mut totals, mut before) = (Vec::new(), vec![[0.0; 2]; shards], vec![[0.0; 2]]);
        for (owner, shares) in slots {
            before.push([DATA, LOAD].map(|kind| before[owners.len()][kind] + shares[kind]));
            totals[owner] = [DATA, LOAD].map(|kind| totals[owner][kind] + shares[kind]);
            owners.push(owner);
        }
        Self { owners, totals, before, move_cost: (MOVE_BYTES / mean_bytes).clamp(0.002, 0.2) }
    }

    /// The data goes first, since it is measured well, and takes much of the load along. Loads within `noise` count as equal.
    pub fn even_out(&mut self, noise: f64) {
        for _ in 0..MOST_STEPS * self.totals.len() {
            let Some((slots, to)) =
                self.next_step(DATA, LEAST_GAP).or_else(|| self.next_step(LOAD, LEAST_GAP + noise))
            else {
                return;
            };
            self.give(slots, to);
        }
    }

    /// Fills the lightest other shards to one level.
    pub fn drain(&mut self, shard: usize) {
        let weight = |shares: Shares| shares[DATA] + shares[LOAD];
        let mut others = Vec::from_iter((0..self.totals.len()).filter(|&other| other != shard));
        others.sort_by(|&a, &b| weight(self.totals[a]).total_cmp(&weight(self.totals[b])));
        let mut sum = weight(self.totals[shard]);
        let levels = others.iter().zip(1..).map(|(&other, count)| {
            sum += weight(self.totals[other]);
            sum / f64::from(count)
        });
        let level = levels.fold(f64::MAX, f64::min);
        others.retain(|&other| weight(self.totals[other]) <= level);
        let mut at = 0;
        for slot in self.runs(shard).into_iter().flatten() {
            let half = weight(self.shares(&(slot..slot + 1))) / 2.0;
            at += usize::from(weight(self.totals[others[at]]) + half > level && at + 1 < others.len());
            self.give(slot..slot + 1, others[at]);
        }
    }

    fn shares(&self, slots: &Range<usize>) -> Shares {
        [DATA, LOAD].map(|kind| self.before[slots.end][kind] - self.before[slots.start][kind])
    }

    fn give(&mut self, slots: Range<usize>, to: usize) {
        let (from, shares) = (self.owners[slots.start], self.shares(&slots));
        for kind in [DATA, LOAD] {
            self.totals[from][kind] -= shares[kind];
            self.totals[to][kind] += shares[kind];
        }
        self.owners[slots].fill(to);
    }

    fn runs(&self, shard: usize) -> Vec<Range<usize>> {
        let mut end = 0;
        let runs = self.owners.chunk_by(|a, b| a == b).filter_map(|run| {
            end += run.len();
            (run[0] == shard).then_some(end - run.len()..end)
        });
        runs.collect()
    }

    /// A step from the shard with the most of this kind that has one, to that with the least.
    fn next_step(&self, kind: usize, least_gap: f64) -> Option<(Range<usize>, usize)> {
        let has = |shard: usize| self.totals[shard][kind];
        let mut order = Vec::from_iter(0..self.totals.len());
        order.sort_by(|&a, &b| has(a).total_cmp(&has(b)));
        let (below, above) = order.split_at(order.partition_point(|&shard| has(shard) < 1.0));
        let pairs = above.iter().rev().flat_map(|&from| below.iter().map(move |&to| (from, to)));
        let mut pairs = pairs.filter(|&(from, to)| has(from) - has(to) > least_gap);
        pairs.find_map(|(from, to)| Some((self.best_slots(from, to, kind)?, to)))
    }

    /// The slots whose move gains the most for its cost, if any gains enough.
    fn best_slots(&self, from: usize, to: usize, kind: usize) -> Option<Range<usize>> {
        let (source, target) = (self.totals[from], self.totals[to]);
        let wanted = (source[kind] - 1.0).min(1.0 - target[kind]);
        // A few slots may have much of the load, and little data.
        let amounts = if kind == LOAD { &[wanted, wanted / 4.0, 0.0][..] } else { &[wanted] };
        // Hundreds of crumbs would each gain a little. But one new shard needs only a small part of each of many others.
        let least = LEAST_GAP.min(1.0 / self.totals.len() as f64) / 4.0;
        let mut best = (0.0, None);
        for run in self.runs(from) {
            for (start, amount) in run.clone().flat_map(|start| amounts.iter().map(move |it| (start, it))) {
                let limit = self.before[start][kind] + amount;
                let end = start + self.before[start + 1..=run.end].partition_point(|it| it[kind] <= limit);
                for slots in [start..end, start..run.end.min(end + 1)] {
                    let moved = self.shares(&slots);
                    let gain: f64 =
                        [DATA, LOAD].map(|it| moved[it] * (source[it] - target[it] - moved[it])).iter().sum();
                    let bonus =
                        if slots.start == run.start || slots.end == run.end { EDGE_BONUS } else { 1.0 };
                    let worth = bonus * gain / if kind == LOAD { moved[DATA] + self.move_cost } else { 1.0 };
                    if moved[kind] >= least
                        && gain > (moved[DATA] + moved[LOAD]) * LEAST_GAP / 4.0
                        && worth > best.0
                    {
                        best = (worth, Some(slots));
                    }
                }
            }
        }
        best.1
    }
}
