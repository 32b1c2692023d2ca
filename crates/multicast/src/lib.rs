//! Skein's atomic multicast. It gives each transaction one place in one order, and one outcome, and only the shards that the
//! transaction touches take part. It is Skeen's algorithm, merged with each shard's Paxos and with a vote.
//!
//! # Without failures
//!
//! The client's node, the **delegate**, sends the leader of each **destination** shard its part of the transaction.
//!
//! 1. Each leader **proposes** a timestamp above its logical clock, and sends it to the others and to the delegate. It
//!    queues for the part's locks at that timestamp.
//! 2. The largest proposal, S, is the transaction's place in the order. Each leader raises its clock to S.
//! 3. Once no conflicting transaction can come before S, a leader runs its part and **votes** with the result.
//! 4. Whoever has all the votes knows the outcome. Each leader **delivers** the transaction, and releases its locks.
//!
//! # When a leader dies
//!
//! Its successor might propose again, differently, or slip another transaction in below S. So S is only **tentative** until, in
//! every destination, a majority has acked both the proposal and a clock of at least S, under the proposal's ballot. Then it is
//! **final**: every later leader inherits the proposal, and starts above S.
//!
//! Those are the acks that Paxos needs anyway, because a leader has its replicas save a clock well beyond each proposal.
//! Nor does it wait for them before it votes. A vote **counts** if its S becomes final with a proposal of the voter's own ballot.
//! So the outcome is known after three message delays (δ), at the same moment as the final timestamp:
//!
//! ```text
//!        delegate     each destination's leader                    its followers
//! 0 δ    parts ─────▶
//! 1 δ                 propose a timestamp to the others, append it ───▶
//! 2 δ                 vote                                         save it with a clock past the timestamp, ack
//! 3 δ    the delegate and the leaders hold all acks and votes: final timestamp and outcome
//! ```
//!
//! Messages can be lost, and a new leader that learns an outcome from its predecessor's vote never votes itself. So a leader that has
//! waited too long asks the others, and each repeats what it has said, or tells the outcome.
//!
//! # Why a vote that counts is right
//!
//! It was cast on exactly the data that the transaction will be applied to, by three rules:
//!
//! 1. **Nothing new can come before S.** The leader raises its clock to S before it votes, so it proposes only above S
//!    from then on. So does every successor, because S is final only once a majority has saved a clock of at least S.
//! 2. **Everything before S has been delivered.** The leader votes only when no conflicting lock can have a final
//!    timestamp at or below S. A lock moves up from this shard's own proposal only when its timestamp is final, because
//!    a new leader of another shard can still lower a tentative one.
//! 3. **Nothing after S goes first.** The transaction keeps its lock until it is delivered or refused, and by rule 2
//!    every later transaction that conflicts waits for that.
//!
//! If the tentative timestamp changes, the old vote cannot count, and the leader votes again under the same rules. A leader
//! may **abandon** a transaction on which its shard has never voted. Once that is committed, it is **refused** everywhere.
//!
//! # The code
//!
//! A [`Leader`] proposes and votes, and keeps a [`Progress`] for each transaction. A [`Learner`], which leaders and delegates both
//! have, draws the conclusions. The caller brings the network, the replicated log and the table of locks, and gives votes their meaning.
//! `tests/model.rs` is a whole cluster in that way. Here is one transaction of two shards, as the leader of the first sees it:
//!
//! ```
//! # use skein_format::{Ballot, NodeId, TxnId};
//! # use skein_multicast::*;
//! # let delegate = NodeId { shard: 0, replica: 0 };
//! # let (id, ballot) = (TxnId { delegate, origin: 0.into(), incarnation: 0, sequence: 0 }, Ballot::default());
//! let mut learner: Learner<_, _> = Learner::new(0, 3);
//! let (mut leader, mut other) = (Leader::new(0, ballot, 10, 100), Leader::new(1, ballot, 20, 100));
//!
//! // They propose 11 and 21, each in block 1 of its log.
//! let (low, high) = (leader.next_timestamp(0), other.next_timestamp(0));
//! let (mut ours, theirs): (Progress<_, ()>, Progress<(), ()>) = (leader.propose(low, 1), other.propose(high, 1));
//! learner.hear_proposal(id, 2, ours.proposal(), 0);
//! learner.hear_proposal(id, 2, theirs.proposal(), 0);
//! assert_eq!(learner.poll(), Some((id, Learned::Tentative(high))));
//!
//! // Both vote, but nothing is final yet.
//! assert_eq!(leader.learn(&mut ours, Phase::Tentative(high)), None);
//! assert_eq!(ours.next_step(), Step::Vote(high));
//! leader.vote(&mut ours, high, "seat 12");
//! learner.hear_vote(id, 0, Grant { ballot, timestamp: high, note: () }, "seat 12", 0);
//! learner.hear_vote(id, 1, Grant { ballot, timestamp: high, note: () }, "paid", 0);
//! assert_eq!(learner.poll(), None);
//!
//! // Two of each shard's three replicas ack.
//! for replica in 0..2 {
//!     learner.hear_ack(NodeId { shard: 0, replica }, ours.needed());
//!     learner.hear_ack(NodeId { shard: 1, replica }, theirs.needed());
//! }
//! assert_eq!(learner.poll(), Some((id, Learned::Final(high))));
//! assert_eq!(learner.poll(), Some((id, Learned::Decided(high, ["seat 12", "paid"].into()))));
//! ```

mod leader;
mod learner;
mod quorum;
mod watermark;
mod witness;

pub use leader::{Duty, Leader, Phase, Progress, Step};
pub use learner::{Grant, Learned, Learner, Proposal, Said};
pub use quorum::majority_of;
pub use watermark::{Since, WriteHistory, shows_only_records};
pub use witness::{Tally, Term, Testimony};
