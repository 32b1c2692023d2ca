//! The scripts of all a node's connections that wait for the next [joint batch](crate::script::JointBatch) of their line.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use skein_data::limits::MAX_RUNS_IN_BATCH;
use skein_data::script::MAX_WAIT_IN_LINE_US;
use skein_data::{Key, Transaction, WriteDeadline};

/// No more wait at one key. Further ones go alone, under their delegate's quotas.
const MAX_WAITING: usize = 4_096;

/// Clients that have just been answered are likely to be back at once. The next batch waits for them, for this long at most.
const GATHERING_US: u64 = 2_000;

/// A queue is searched for overdue scripts at most this often.
const SEARCH_US: u64 = 20_000;

/// One request, which has no attempt in flight.
#[derive(Clone, Debug)]
pub struct WaitingScript {
    /// Names it within its node.
    pub ticket: u64,
    /// The request as it came.
    pub program: Arc<Transaction>,
    /// When it began, on the monotonic clock.
    pub began_us: u64,
    /// Set unless it has a token.
    pub deadline: Option<WriteDeadline>,
    /// In how many batches it has been that answered nobody.
    pub failures: u8,
}

/// See the module.
#[derive(Debug, Default)]
pub struct WaitingScripts(Mutex<BTreeMap<Key, Queue>>);

#[derive(Debug, Default)]
struct Queue {
    scripts: VecDeque<WaitingScript>,
    /// The number of the last batch and when it left, until it ends.
    last: Option<(u64, u64)>,
    /// After that: how many are expected, and until when.
    gathering: (usize, u64),
    /// When to search it for overdue scripts.
    search_us: u64,
    expects_declines: bool,
}

/// The members of a batch that leaves.
#[derive(Debug)]
pub(crate) struct Departure {
    pub key: Key,
    pub number: u64,
    pub members: Vec<WaitingScript>,
    /// A member of the last one was declined.
    pub expects_declines: bool,
}

impl WaitingScript {
    /// How much longer it may wait.
    fn left_us(&self, now_us: u64) -> u64 {
        let in_line_us = (self.began_us + MAX_WAIT_IN_LINE_US).saturating_sub(now_us);
        self.deadline.map_or(in_line_us, |deadline| deadline.left_us(now_us).min(in_line_us))
    }
}

impl Queue {
    /// A batch waits for the last to end, so that members gather. But that may be stuck, and they must be answered or refused all the same.
    fn due_us(&self, patience_us: u64) -> u64 {
        match self.last {
            _ if self.scripts.is_empty() => u64::MAX,
            Some((_, left_us)) if self.scripts.len() < MAX_RUNS_IN_BATCH => left_us + patience_us,
            None if self.scripts.len() < self.gathering.0.min(MAX_RUNS_IN_BATCH) => self.gathering.1,
            _ => 0,
        }
    }
}

impl WaitingScripts {
    /// Returns false if there is no room.
    pub fn push(&self, key: &Key, script: WaitingScript) -> bool {
        let mut queues = self.0.lock();
        let Queue { scripts, .. } = queues.entry(key.clone()).or_default();
        (scripts.len() < MAX_WAITING).then(|| scripts.push_back(script)).is_some()
    }

    /// Takes out the scripts that may wait no longer. Returns their tickets, and when to call this again.
    pub fn take_overdue(&self, now_us: u64) -> (Vec<u64>, u64) {
        let (mut tickets, mut due_us) = (Vec::new(), u64::MAX);
        for queue in self.0.lock().values_mut().filter(|queue| !queue.scripts.is_empty()) {
            if now_us >= queue.search_us {
                tickets.extend(queue.scripts.iter().filter(|it| it.left_us(now_us) == 0).map(|it| it.ticket));
                queue.scripts.retain(|it| it.left_us(now_us) > 0);
                queue.search_us = now_us + SEARCH_US;
            }
            due_us = due_us.min(queue.search_us);
        }
        (tickets, due_us)
    }

    /// The next batch, or else when one is due.
    pub(crate) fn depart(
        &self,
        number: impl FnOnce() -> u64,
        patience_us: u64,
        now_us: u64,
    ) -> Result<Departure, u64> {
        let mut queues = self.0.lock();
        queues.retain(|_, it| it.last.is_some() || !it.scripts.is_empty() || now_us < it.gathering.1);
        let (key, queue) = queues.iter_mut().min_by_key(|(_, it)| it.due_us(patience_us)).ok_or(u64::MAX)?;
        if now_us < queue.due_us(patience_us) {
            return Err(queue.due_us(patience_us));
        }
        let (number, count) = (number(), queue.scripts.len().min(MAX_RUNS_IN_BATCH));
        queue.last = Some((number, now_us));
        let members = queue.scripts.drain(..count).collect();
        Ok(Departure { key: key.clone(), number, members, expects_declines: queue.expects_declines })
    }

    /// A batch has ended, and `answered` so many. The members that it still has are the first of the next.
    pub(crate) fn on_ended(&self, batch: Departure, answered: usize, now_us: u64) {
        let mut queues = self.0.lock();
        let queue = queues.entry(batch.key).or_default();
        batch.members.into_iter().rev().for_each(|script| queue.scripts.push_front(script));
        if let Some((_, left_us)) = queue.last.take_if(|(last, _)| *last == batch.number) {
            let wait_us = GATHERING_US.min(now_us.saturating_sub(left_us) / 2);
            queue.gathering = (queue.scripts.len() + answered, now_us + wait_us);
        }
        queue.expects_declines = batch.expects_declines;
    }
}
