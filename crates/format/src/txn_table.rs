//! The transaction table: which transactions the committed log leaves open, and how the others ended. Every replica
//! keeps the same table, and passes the deliveries in the log to its store.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize, Serializer};
use skein_data::{Map, ShardId, ShardState, TokenWindow, deletion_floor};

use crate::{
    Ballot, Checkpoint, Decision, Delivery, Destinations, Edge, Ended, EndedTxns, Entry, History, Horizon,
    Issuer, Outcome, Position, Proposed, Published, TimeReading, TokenHistory, TxnId, encode,
};

/// About what the transaction table keeps of a transaction besides its part.
const ENTRY_BYTES: usize = 64;

/// The transactions of the committed log that a shard still remembers. It is stored in every [`Checkpoint`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TxnTable {
    /// The transaction table reflects the log up to here.
    pub position: Position,
    /// Those that are proposed, and have not ended.
    #[serde(serialize_with = "serialize_in_order")]
    pub open: Map<TxnId, Proposed>,
    /// Those that have ended, and are not yet forgotten.
    pub ended: EndedTxns,
    horizons: BTreeMap<Issuer, Horizon>,
    /// The last times logged, and under which ballot.
    pub window: TokenWindow,
    window_ballot: Option<Ballot>,
    /// A hint for the next leader. It may differ between replicas.
    pub token_history: TokenHistory,
    /// The largest counter of any timestamp in the log.
    pub highest: u64,
    /// Which slots the shard has. In a checkpoint it follows the rest, unless it is the default.
    #[serde(skip)]
    pub shard_state: Arc<ShardState>,
    /// Changes are recorded until the shard's time is this. In a checkpoint it comes next, unless it has passed.
    #[serde(skip)]
    pub records_until_ms: u64,
    /// The decisions of the open transactions that a leader has [held](Entry::Hold). In a checkpoint they come last, if there are any.
    #[serde(skip)]
    pub held: BTreeMap<TxnId, Arc<Decision>>,
    /// The last nonce of a tick. No checkpoint has it.
    #[serde(skip)]
    pub nonce: u64,
}

fn in_order(open: &Map<TxnId, Proposed>) -> BTreeMap<TxnId, &Proposed> {
    open.iter().map(|(&id, proposed)| (id, proposed)).collect()
}

fn serialize_in_order<S: Serializer>(open: &Map<TxnId, Proposed>, serializer: S) -> Result<S::Ok, S::Error> {
    in_order(open).serialize(serializer)
}

impl TxnTable {
    /// The open transactions, in the order of their ids.
    pub fn open_in_order(&self) -> BTreeMap<TxnId, &Proposed> {
        in_order(&self.open)
    }

    /// The table that `checkpoint` holds.
    pub fn from_checkpoint(checkpoint: &Checkpoint) -> Self {
        let decoded = postcard::take_from_bytes(&checkpoint.txn_table).and_then(|(table, rest)| match rest {
            [] => Ok(table),
            _ => {
                let (shard_state, rest) = postcard::take_from_bytes(rest)?;
                let (records_until_ms, rest) =
                    if rest.is_empty() { (0, rest) } else { postcard::take_from_bytes(rest)? };
                let held = if rest.is_empty() { BTreeMap::new() } else { postcard::from_bytes(rest)? };
                Ok(Self { shard_state, records_until_ms, held, ..table })
            }
        });
        decoded.expect("a checksummed checkpoint holds a txn_table")
    }

    /// A checkpoint at the table's position in `log`.
    pub fn checkpoint(&self, log: &History) -> Checkpoint {
        let floors = self.open.values().map(|proposed| proposed.window.floor_ms);
        // Open parts can be megabytes, which a growing buffer would copy again and again.
        let open_bytes: usize = self.open.values().map(|proposed| proposed.part.len() + ENTRY_BYTES).sum();
        let mut buffer = Vec::with_capacity(open_bytes + ENTRY_BYTES * self.ended.len());
        encode(self, &mut buffer);
        let holds = !self.held.is_empty();
        if *self.shard_state != ShardState::default() || self.records() || holds {
            encode(&self.shard_state, &mut buffer);
        }
        if self.records() || holds {
            encode(&self.records_until_ms, &mut buffer);
        }
        if holds {
            encode(&self.held, &mut buffer);
        }
        Checkpoint {
            position: self.position,
            history: log.up_to(self.position.index),
            txn_table: buffer.into(),
            token_floor_ms: floors.fold(self.window.floor_ms, u64::min),
            deletion_floor: deletion_floor(self.oldest_period()),
        }
    }

    /// No transaction that the table has yet to deliver has a lower [period](TokenWindow::period).
    pub fn oldest_period(&self) -> u64 {
        self.open.values().map(|proposed| proposed.window.period).fold(self.window.period, u64::min)
    }

    /// Whether the shard's replicas record its changes.
    #[inline]
    pub fn records(&self) -> bool {
        self.window.now_ms < self.records_until_ms
    }

    /// The end of what it has absorbed.
    #[inline]
    pub fn edge(&self) -> Edge {
        Edge { index: self.position.index, highest: self.highest }
    }

    /// Every later delivery has a larger counter. A final timestamp is never below this shard's proposal, and that is either
    /// open, or will be above all that the log has so far.
    pub fn resolved(&self) -> u64 {
        self.open.values().map(|proposed| proposed.timestamp.counter - 1).fold(self.highest, u64::min)
    }

    /// The last time logged.
    pub fn time(&self) -> Option<TimeReading> {
        self.window_ballot.map(|ballot| TimeReading { ballot, time_us: self.window.now_ms * 1_000 })
    }

    /// Whether the transaction's delegate is done with it. If so, it will never be proposed from now on.
    pub fn is_released(&self, id: TxnId) -> bool {
        self.horizons.get(&id.issuer()).is_some_and(|horizon| horizon.covers(id))
            || self.shard_state.roster.is_removed(id.delegate.shard)
    }

    /// Applies the log's next block to the table, and collects its deliveries, skipped parts and messages.
    pub fn absorb(
        &mut self,
        position: Position,
        entries: impl Iterator<Item = Entry>,
        deliveries: &mut Vec<Delivery>,
        skipped: &mut Vec<(TxnId, Destinations)>,
        published: &mut Published,
    ) {
        assert_eq!(position.index, self.position.index + 1, "blocks are applied in order, without gaps");
        self.position = position;
        // A transaction that ran at once is delivered by the very next entry, so it is not inserted into `open`.
        let mut latest: Option<(TxnId, Proposed)> = None;
        let (mut fate, mut is_announced) = (None, false);
        for entry in entries {
            let stays_open =
                |(id, _): &mut (TxnId, _)| !matches!(&entry, Entry::Deliver { id: other, .. } if other == id);
            if let Some((id, proposed)) = latest.take_if(stays_open) {
                self.open.insert(id, proposed);
            }
            is_announced |= matches!(entry, Entry::Announced(_));
            match entry {
                Entry::Propose(id, proposed) => {
                    self.highest = self.highest.max(proposed.timestamp.counter);
                    (self.window, self.window_ballot) = (proposed.window, Some(position.ballot));
                    assert!(!self.open.contains_key(&id), "{id:?} was proposed twice");
                    latest = Some((id, proposed));
                }
                Entry::Deliver { id, decision, cost_bytes, token_delay_ms } => {
                    let proposed =
                        latest.take().map(|(_, proposed)| proposed).or_else(|| self.open.remove(&id));
                    let mut proposed = proposed.expect("only what was proposed is delivered");
                    if let Some(part) = proposed.revised_part(&decision) {
                        proposed.part = part;
                    }
                    proposed.window.token_clock_ms += token_delay_ms;
                    self.window.token_clock_ms =
                        self.window.token_clock_ms.max(proposed.window.token_clock_ms);
                    self.end_decided(id, &mut proposed, decision.clone(), fate.take());
                    published.lacks_events |= !std::mem::take(&mut is_announced);
                    let (index, is_certified) = (position.index, false);
                    deliveries.push(Delivery { id, index, proposed, decision, cost_bytes, is_certified });
                }
                Entry::Amend(id, part) => {
                    self.open.get_mut(&id).expect("only what is open is amended").part = part;
                }
                Entry::Date(id, now_ms) => self.date(id, now_ms),
                Entry::Skip(id, decision) => {
                    let mut proposed = self.open.remove(&id).expect("only what was proposed is skipped");
                    self.end_decided(id, &mut proposed, decision, fate.take());
                    skipped.push((id, proposed.destinations));
                }
                Entry::Vote(id, verdict) => {
                    let part = &mut self.open.get_mut(&id).expect("only what is open gets a vote").part;
                    *part = part.with_vote(&verdict);
                }
                Entry::Hold(id, decision) => _ = self.held.insert(id, decision),
                Entry::Withdrawn(healthy) => fate = Some(healthy),
                Entry::Published(all) | Entry::Announced(all) => published.messages.extend(all),
                Entry::Slots(state) => self.shard_state = state,
                Entry::Tick { clock, window, records_until_ms, nonce } => {
                    self.highest = self.highest.max(clock);
                    (self.window_ballot, self.window) = (Some(position.ballot), window);
                    self.records_until_ms = self.records_until_ms.max(records_until_ms);
                    self.nonce = if nonce == 0 { self.nonce } else { nonce };
                }
                Entry::Abandon(id) => {
                    self.open.remove(&id);
                    self.end(id, &Outcome::Refused, &[], 0);
                }
                Entry::Forget { horizons, ended_everywhere, window } => {
                    (self.window, self.window_ballot) = (window, Some(position.ballot));
                    self.forget(horizons, &ended_everywhere);
                }
            }
        }
        self.open.extend(latest);
        self.held.retain(|id, _| self.open.contains_key(id));
    }

    fn date(&mut self, id: TxnId, now_ms: u64) {
        self.open.get_mut(&id).expect("only what is open is dated").date(now_ms);
        // A time that was held may be earlier than the last one logged.
        self.window.now_ms = self.window.now_ms.max(now_ms);
        self.window_ballot = Some(self.position.ballot);
    }

    fn end_decided(
        &mut self,
        id: TxnId,
        proposed: &mut Proposed,
        decision: Arc<Decision>,
        fate: Option<Destinations>,
    ) {
        self.highest = self.highest.max(decision.timestamp.counter);
        let own = proposed.timestamp.shard;
        let Some(fate) = fate else {
            return self.end(id, &Outcome::Decided(decision), &proposed.destinations, own);
        };
        proposed.narrow_verdict(&decision);
        let others = proposed.destinations.iter().copied().filter(|&other| other != own);
        self.ended.insert_withdrawn(id, &Outcome::Decided(decision), &fate, others);
    }

    fn end(&mut self, id: TxnId, outcome: &Outcome, destinations: &[ShardId], own: ShardId) {
        // Its delegate's horizon may have been logged first, and need not be followed by another.
        if destinations.len() > 1 || !self.is_released(id) {
            self.ended.insert(id, outcome, destinations.iter().copied().filter(|&other| other != own));
        }
    }

    fn forget(&mut self, horizons: Vec<Horizon>, ended_everywhere: &[TxnId]) {
        for horizon in horizons {
            let kept = self.horizons.entry(horizon.next.issuer());
            kept.and_modify(|old| *old = old.union(&horizon)).or_insert(horizon);
        }
        ended_everywhere.iter().for_each(|&id| self.ended.clear_others(id));
        self.ended.retain(|first| {
            let horizon = self.horizons.get(&first.issuer());
            let is_gone = self.shard_state.roster.is_removed(first.delegate.shard);
            move |id, ended: Ended| {
                let released = is_gone || horizon.is_some_and(|horizon| horizon.covers(id));
                !(released && ended.is_ended_everywhere())
            }
        });
    }
}
