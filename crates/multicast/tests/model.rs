//! A whole cluster in miniature: three shards of three replicas, where all transactions conflict.
//!
//! Messages are lost, repeated and reordered, and leaders are deposed without noticing. A vote lists what its leader had delivered,
//! so each decision shows whether its votes were cast on the right data.

use std::collections::{BTreeMap, BTreeSet};

use skein_data::{ShardId, Timestamp};
use skein_format::{Ballot, NodeId, QuorumAck, TxnId};
use skein_multicast::{Duty, Grant, Leader, Learned, Learner, Phase, Progress, Proposal, Step};

/// The destinations of each transaction.
const TRANSACTIONS: [&[ShardId]; 5] = [&[0, 1], &[1, 2], &[0, 2], &[0, 1], &[0, 1, 2]];

type Delivered = BTreeSet<TxnId>;

#[derive(Clone)]
enum Message {
    Part(TxnId),
    Append(ShardId, Disk),
    Ack(NodeId, QuorumAck),
    Proposal(TxnId, Proposal),
    Vote(TxnId, ShardId, Grant<()>, Delivered),
    Outcome(TxnId, Timestamp),
}

/// What a leader has a replica save. A leader's first block is `None`.
#[derive(Clone, Default)]
struct Disk {
    ballot: Ballot,
    log: Vec<Option<(TxnId, Timestamp)>>,
    clock: u64,
}

#[derive(Clone, Default)]
struct Replica {
    promised: Ballot,
    disk: Disk,
}

struct Node {
    shard: ShardId,
    leader: Leader,
    learner: Learner<Delivered, ()>,
    disk: Disk,
    open: BTreeMap<TxnId, Progress<(), ()>>,
    /// Where each open transaction stands in the one queue.
    locks: BTreeMap<TxnId, Timestamp>,
    delivered: Delivered,
}

#[derive(Default)]
struct Cluster {
    replicas: [[Replica; 3]; 3],
    /// All that have ever led.
    nodes: Vec<Node>,
    /// All that was ever sent. Anybody may receive any of it at any time.
    sent: Vec<Message>,
    decisions: BTreeMap<TxnId, (Timestamp, Vec<Delivered>)>,
}

fn destinations(id: TxnId) -> &'static [ShardId] {
    TRANSACTIONS[id.sequence as usize]
}

impl Node {
    fn open(&mut self, id: TxnId, progress: Progress<(), ()>, sent: &mut Vec<Message>) {
        self.locks.insert(id, progress.proposal().timestamp);
        self.save(progress.needed().clock, sent);
        sent.push(Message::Proposal(id, progress.proposal()));
        self.open.insert(id, progress);
    }

    fn save(&mut self, clock: u64, sent: &mut Vec<Message>) {
        self.disk.clock = self.disk.clock.max(clock);
        sent.push(Message::Append(self.shard, self.disk.clone()));
    }

    fn receive(&mut self, message: Message, wall_us: u64, sent: &mut Vec<Message>) {
        match message {
            Message::Part(id) if destinations(id).contains(&self.shard) => {
                if self.disk.log.iter().flatten().all(|(logged, _)| *logged != id) {
                    let timestamp = self.leader.next_timestamp(wall_us);
                    self.disk.log.push(Some((id, timestamp)));
                    self.open(id, self.leader.propose(timestamp, self.disk.log.len() as u64), sent);
                }
            }
            Message::Part(_) | Message::Append(..) => {}
            Message::Ack(from, saved) => _ = self.learner.hear_ack(from, saved),
            Message::Proposal(id, proposal) => {
                self.learner.hear_proposal(id, destinations(id).len(), proposal, 0)
            }
            Message::Vote(id, from, grant, vote) => self.learner.hear_vote(id, from, grant, vote, 0),
            Message::Outcome(id, timestamp) => self.learn(id, Phase::Decided(timestamp, ()), sent),
        }
    }

    fn learn(&mut self, id: TxnId, phase: Phase<()>, sent: &mut Vec<Message>) {
        let Some(progress) = self.open.get_mut(&id).filter(|progress| progress.is_undecided()) else {
            return;
        };
        match self.leader.learn(progress, phase) {
            Some(Duty::SaveClock(clock)) => self.save(clock, sent),
            Some(Duty::MoveLock(timestamp)) => _ = self.locks.insert(id, timestamp),
            None => {}
        }
    }

    fn step(&mut self, sent: &mut Vec<Message>) {
        self.open.retain(|&id, progress| {
            let is_first = |timestamp| self.locks.iter().all(|(&other, &at)| other == id || at > timestamp);
            match progress.next_step() {
                Step::Vote(timestamp) if is_first(timestamp) => {
                    self.leader.vote(progress, timestamp, ());
                    let grant = Grant { ballot: self.leader.ballot(), timestamp, note: () };
                    sent.push(Message::Vote(id, self.shard, grant, self.delivered.clone()));
                }
                Step::Deliver(timestamp, ()) if is_first(timestamp) => {
                    self.locks.remove(&id);
                    self.delivered.insert(id);
                }
                _ => {}
            }
            self.locks.contains_key(&id)
        });
    }
}

impl Cluster {
    /// Paxos's first phase, among all replicas of `shard` but one.
    fn elect(&mut self, shard: ShardId, absent: usize, reservation: u64) {
        let ballot = Ballot { round: self.nodes.len() as u32 + 1, ..Ballot::default() };
        let [one, other] = [1, 2].map(|step| {
            let voter = &mut self.replicas[usize::from(shard)][(absent + step) % 3];
            voter.promised = ballot;
            voter.disk.clone()
        });
        let clock = one.clock.max(other.clock);
        let mut log = std::cmp::max_by_key(one, other, |disk| (disk.ballot, disk.log.len())).log;
        log.push(None);
        let (leader, learner) = (Leader::new(shard, ballot, clock, reservation), Learner::new(shard, 3));
        let (open, locks, delivered) = Default::default();
        let disk = Disk { ballot, log: log.clone(), clock };
        let mut node = Node { shard, leader, learner, disk, open, locks, delivered };
        for &(id, timestamp) in log.iter().flatten() {
            node.open(id, node.leader.inherit(timestamp, log.len() as u64), &mut self.sent);
        }
        self.nodes.push(node);
    }

    /// Hands a message to one replica or leader.
    fn deliver(&mut self, message: Message, to: usize, wall_us: u64) {
        if let Message::Append(shard, new) = message {
            let Replica { promised, disk } = &mut self.replicas[usize::from(shard)][to % 3];
            let age = |disk: &Disk| (disk.ballot, disk.log.len());
            if new.ballot >= *promised && (age(&new), new.clock) > (age(disk), disk.clock) {
                (*promised, *disk) = (new.ballot, Disk { clock: new.clock.max(disk.clock), ..new });
                let saved =
                    QuorumAck { ballot: disk.ballot, index: disk.log.len() as u64, clock: disk.clock };
                self.sent.push(Message::Ack(NodeId { shard, replica: (to % 3) as u8 }, saved));
            }
            return;
        }
        let node = &mut self.nodes[to];
        node.receive(message, wall_us, &mut self.sent);
        while let Some((id, learned)) = node.learner.poll() {
            let phase = match learned {
                Learned::Tentative(timestamp) => Phase::Tentative(timestamp),
                Learned::Final(timestamp) => Phase::Final(timestamp),
                Learned::OwnIsLast => continue,
                Learned::LockedEverywhere(_) => unreachable!("no grant comes ahead of its vote"),
                Learned::Decided(timestamp, votes) => {
                    let decision = (timestamp, votes.to_vec());
                    assert_eq!(
                        *self.decisions.entry(id).or_insert(decision.clone()),
                        decision,
                        "learners disagree"
                    );
                    self.sent.push(Message::Outcome(id, timestamp));
                    Phase::Decided(timestamp, ())
                }
            };
            node.learn(id, phase, &mut self.sent);
        }
        node.step(&mut self.sent);
    }
}

#[test]
fn every_vote_that_counts_has_seen_exactly_the_earlier_transactions() {
    for seed in 0..2_000 {
        println!("seed {seed}");
        let (mut rng, mut cluster) = (fastrand::Rng::with_seed(seed), Cluster::default());
        let delegate = NodeId { shard: 0, replica: 0 };
        let id = |sequence| TxnId { delegate, origin: 0.into(), incarnation: 0, sequence };
        cluster.sent.extend((0..TRANSACTIONS.len() as u64).map(id).map(Message::Part));
        (0..3).for_each(|shard| cluster.elect(shard, 0, rng.u64(..10)));
        for _ in 0..2_000 {
            if rng.u32(..300) == 0 {
                cluster.elect(rng.u16(..3), rng.usize(..3), rng.u64(..10));
            }
            let oldest = if rng.u8(..4) == 0 { 0 } else { cluster.sent.len().saturating_sub(8) };
            let message = cluster.sent[rng.usize(oldest..cluster.sent.len())].clone();
            cluster.deliver(message, rng.usize(..cluster.nodes.len()), rng.u64(..50));
        }
        // The faults end, and everybody receives everything.
        for _ in TRANSACTIONS {
            let mut next = 0;
            while let Some(message) = cluster.sent.get(next).cloned() {
                (0..cluster.nodes.len()).for_each(|to| cluster.deliver(message.clone(), to, 0));
                next += 1;
            }
        }

        assert_eq!(cluster.decisions.len(), TRANSACTIONS.len(), "a transaction is never decided");
        for (&id, (timestamp, votes)) in &cluster.decisions {
            for (shard, seen) in destinations(id).iter().zip(votes) {
                let earlier = cluster.decisions.iter().filter(|(_, (other, _))| other < timestamp);
                let earlier =
                    earlier.map(|(&other, _)| other).filter(|&other| destinations(other).contains(shard));
                assert_eq!(*seen, earlier.collect(), "the vote of shard {shard} on {id:?}");
            }
        }
    }
}
