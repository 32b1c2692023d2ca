//! A follower's word that the leader still leads, which halves the time of a read.
//!
//! A leader cannot know by itself that it has not been deposed, so it polls its followers before it answers a read. That
//! is a second round trip. But the client can ask a follower itself, while its read is on the way. It tells the leader
//! so, naming the ballot, and the leader then leaves out the poll. **Such an answer is fresh only if the witness names
//! the same ballot, in reply to a question that was put after the read began.** Otherwise it is thrown away.
//!
//! One question serves all the reads that began before it was written. Nothing depends on a witness: while there is
//! none, or it is slow, reads go the ordinary way.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use skein_data::ShardId;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{sleep, timeout};

use crate::link::Link;
use crate::search::{Found, ask};
use crate::{Command, Credentials, Map, Reply};

/// With five replicas it would take two witnesses, and a sole replica has nobody to poll.
const REPLICAS: usize = 3;
/// The most reads that wait to be put to the witness, and the most questions that it may leave open.
const MAX_WAITING: usize = 1 << 12;
/// A read waits for the witness at least this long after the leader has answered, or else as long again as that took.
const LEAST_GRACE: Duration = Duration::from_millis(5);
/// A witness that leaves a question open for this long is given up.
const GIVE_UP_AFTER: Duration = Duration::from_secs(1);
/// Between two candidates. It doubles while none will do.
const FIRST_PAUSE: Duration = Duration::from_millis(25);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// The callers' end. The task ends when this is dropped.
#[derive(Debug)]
pub(crate) struct Witness {
    callers: mpsc::Sender<Caller>,
    /// The ballot that it named last, or 0 while it is not to be asked.
    ballot: Arc<AtomicU64>,
}

/// Gets the ballot that the witness names.
type Caller = oneshot::Sender<u64>;

/// One read's share in a question.
pub(crate) struct Question<'a> {
    witness: &'a Witness,
    expected: u64,
    asked_at: Instant,
    answer: oneshot::Receiver<u64>,
}

impl Witness {
    pub fn spawn(shard: ShardId, map: &Map) -> Self {
        let ((callers, arrivals), ballot) = (mpsc::channel(MAX_WAITING), Arc::<AtomicU64>::default());
        let mut question = Vec::new();
        Command::new("WITNESS").integer(shard.into()).encode(&mut question);
        if map.replicas(shard).len() == REPLICAS {
            let examiner = Examiner { question, arrivals, ballot: ballot.clone() };
            tokio::spawn(examiner.run(map.replicas(shard).clone(), map.credentials().cloned()));
        }
        Self { callers, ballot }
    }

    /// Puts the question, unless there is no witness at present.
    pub fn ask(&self) -> Option<Question<'_>> {
        let expected = Some(self.ballot.load(Relaxed)).filter(|&ballot| ballot != 0)?;
        let (caller, answer) = oneshot::channel();
        self.callers.try_send(caller).ok()?;
        Some(Question { witness: self, expected, asked_at: Instant::now(), answer })
    }
}

impl Question<'_> {
    /// What the witness is expected to say.
    pub fn ballot(&self) -> u64 {
        self.expected
    }

    /// Whether it has said that, or does so soon.
    pub async fn stands(self) -> bool {
        let answer = timeout(self.asked_at.elapsed().max(LEAST_GRACE), self.answer).await;
        if answer.is_err() {
            // Until it next speaks.
            self.witness.ballot.store(0, Relaxed);
        }
        answer == Ok(Ok(self.expected))
    }
}

struct Examiner {
    question: Vec<u8>,
    arrivals: mpsc::Receiver<Caller>,
    ballot: Arc<AtomicU64>,
}

impl Examiner {
    /// Tries the replicas in turn, and keeps to one for as long as it follows a leader.
    async fn run(mut self, mut replicas: Arc<[String]>, credentials: Option<Credentials>) {
        let mut pause = FIRST_PAUSE;
        // The map names the leader first. Clients spread over the others.
        for turn in fastrand::usize(1..REPLICAS).. {
            let asked = ask(&replicas[turn % replicas.len()], credentials.as_ref(), None);
            if let Ok(Some((connection, mut standing))) = timeout(GIVE_UP_AFTER, asked).await {
                replicas = standing.replicas.take().unwrap_or(replicas);
                self.examine(Link::new(Found { standing, connection }, Instant::now())).await;
            }
            let has_served = self.ballot.swap(0, Relaxed) != 0;
            pause = if has_served { FIRST_PAUSE } else { LONGEST_PAUSE.min(2 * pause) };
            while self.arrivals.try_recv().is_ok() {}
            if self.arrivals.is_closed() {
                return;
            }
            sleep(pause).await;
        }
    }

    /// Returns when this replica is of no more use. A `WITNESS` is answered at once, so the answers come in order.
    async fn examine(&mut self, mut link: Link) -> Option<()> {
        let mut open = VecDeque::from([Vec::new()]);
        link.queue(0, None, &self.question);
        let (mut checks, mut is_overdue) = (tokio::time::interval(GIVE_UP_AFTER), false);
        checks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            let mut callers = Vec::new();
            tokio::select! {
                count = self.arrivals.recv_many(&mut callers, MAX_WAITING) => {
                    (count > 0 && open.len() < MAX_WAITING).then_some(())?;
                    link.queue(0, None, &self.question);
                    open.push_back(callers);
                }
                transferred = link.transfer() => {
                    transferred.ok()?;
                    while let Some((_, reply)) = link.next_reply().ok()? {
                        let Reply::Integer(ballot @ 1..) = reply else { return None };
                        self.ballot.store(ballot as u64, Relaxed);
                        open.pop_front()?.into_iter().for_each(|caller| _ = caller.send(ballot as u64));
                        is_overdue = false;
                    }
                }
                _ = checks.tick(), if !open.is_empty() => (!std::mem::replace(&mut is_overdue, true)).then_some(())?,
            }
        }
    }
}
