//! Reads that their own client confirms, in two message delays instead of four.
//!
//! A leader usually asks its followers whether it still leads before it answers a read. A client can ask them itself, while its read is
//! on the way. The leader then answers at once and names its [`Term`], and each follower, as a **witness**, names the term that it
//! follows. The client may use the answer once the leader and the witnesses of that term are a majority.
//!
//! They all spoke after the read had begun, and promises are never taken back. So no later leader had been elected when it began. One may
//! have been by the time that the leader looked, so that answers early only if it would have found the same just before such an election:
//!
//! - Every write that it has seen is in a committed block, and so is the state of its slots. A majority has acked those blocks, and one
//!   of them did so before it helped to elect another. A deposed leader's other writes, which it learns from other shards, may be later.
//! - No key has a deadline, for a successor may have renewed it.
//!
//! So the read takes effect when the leader looks or just before that election, whichever is first. Both are within the read's span.

use skein_data::ShardId;
use skein_format::{Ballot, Epochs, MAX_REPLICAS, Origin};

/// Stands for one leadership of one shard. It is a hash of 63 bits, which fits Redis's integers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Term(pub u64);

/// A follower's word that it has promised no later leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Testimony {
    /// The term that it follows.
    pub term: Term,
    /// Its number within the shard.
    pub replica: u8,
    /// How many replicas the shard has.
    pub replicas: u8,
}

/// What a client has heard from one shard's witnesses.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Tally {
    questions: u64,
    /// The last question that each replica has answered. Two processes may take themselves to be the same replica.
    heard: [Option<(u64, Testimony)>; MAX_REPLICAS],
}

impl Term {
    /// It covers the epochs, so that a process whose messages the leader would ignore is no witness either.
    pub fn new(shard: ShardId, origin: Option<Origin>, ballot: Ballot, epochs: Epochs) -> Self {
        let mut bytes = Vec::new();
        skein_format::encode(&(shard, origin, ballot, epochs), &mut bytes);
        Self(xxhash_rust::xxh3::xxh3_64(&bytes) >> 1)
    }
}

impl Tally {
    /// The number of the first question that can confirm a read which begins now.
    pub fn next_question(&self) -> u64 {
        self.questions + 1
    }

    /// Numbers a question that is about to be sent, to any number of replicas.
    pub fn ask(&mut self) -> u64 {
        self.questions += 1;
        self.questions
    }

    /// Notes an answer to `question`.
    pub fn hear(&mut self, question: u64, testimony: Testimony) {
        if let Some(heard) = self.heard.get_mut(usize::from(testimony.replica))
            && heard.is_none_or(|(earlier, _)| earlier < question)
        {
            *heard = Some((question, testimony));
        }
    }

    /// Whether the answer of the leader of `term` holds, for a read that began before `question` was asked.
    pub fn confirms(&self, term: Term, question: u64) -> bool {
        let witnesses =
            self.heard.iter().flatten().filter(|(answered, it)| *answered >= question && it.term == term);
        witnesses.zip(1..).any(|((_, it), count)| count >= it.replicas / 2)
    }
}
