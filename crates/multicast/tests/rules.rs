//! Each rule by itself, for one transaction of shards 0 and 1.

use skein_data::{ShardId, Timestamp};
use skein_format::{Ballot, NodeId, QuorumAck, TxnId};
use skein_multicast::Learned::{Decided, Final, LockedEverywhere, OwnIsLast, Tentative};
use skein_multicast::{Duty, Grant, Leader, Learned, Phase, Progress, Proposal, Step, majority_of};

type Learner = skein_multicast::Learner<char, u8>;

const LOW: Timestamp = Timestamp { counter: 5, shard: 0 };
const HIGH: Timestamp = Timestamp { counter: 9, shard: 1 };

fn id() -> TxnId {
    TxnId { delegate: NodeId { shard: 0, replica: 0 }, origin: 0.into(), incarnation: 0, sequence: 0 }
}

fn ballot(round: u32) -> Ballot {
    Ballot { round, ..Ballot::default() }
}

fn saved(round: u32, index: u64, clock: u64) -> QuorumAck {
    QuorumAck { ballot: ballot(round), index, clock }
}

fn grant(round: u32, timestamp: Timestamp, note: u8) -> Grant<u8> {
    Grant { ballot: ballot(round), timestamp, note }
}

fn learned(learner: &mut Learner) -> Vec<Learned<char, u8>> {
    std::iter::from_fn(|| learner.poll()).map(|(_, learned)| learned).collect()
}

/// It has both proposals, each in block 3 of ballot 1, and all acks of these shards.
fn learner(acked: &[ShardId]) -> Learner {
    let mut learner = Learner::new(0, 3);
    acked.iter().for_each(|&shard| _ = learner.hear_held(shard, saved(1, 3, 9)));
    for timestamp in [LOW, HIGH] {
        assert_eq!(learned(&mut learner), []);
        learner.hear_proposal(id(), 2, Proposal { ballot: ballot(1), index: 3, timestamp }, 10);
    }
    assert_eq!(learned(&mut learner)[0], Tentative(HIGH));
    learner
}

#[test]
fn a_timestamp_is_final_once_the_proposal_and_the_clock_are_saved_under_the_proposals_ballot() {
    for (held, is_final) in
        [(saved(1, 2, 9), false), (saved(1, 3, 8), false), (saved(2, 3, 9), false), (saved(1, 3, 9), true)]
    {
        let mut learner = learner(&[1]);
        learner.hear_held(0, held);
        assert_eq!(learned(&mut learner), Vec::from_iter(is_final.then_some(Final(HIGH))), "{held:?}");
    }
}

#[test]
fn a_majority_is_of_different_replicas_under_one_ballot() {
    let mut learner = Learner::new(0, 3);
    for (replica, round, index) in [(0, 1, 0), (0, 1, 0), (1, 2, 0), (2, 1, 0), (2, 2, 3)] {
        learner.hear_ack(NodeId { shard: 0, replica }, saved(round, 3, 9));
        assert_eq!(learner.held(0).index, index);
    }
    assert_eq!([1, 2, 3, 4, 5].map(|replicas| majority_of([5, 4, 3, 2, 1], replicas)), [5, 4, 4, 3, 3]);
}

#[test]
fn a_vote_counts_only_for_the_final_timestamp_and_the_proposals_ballot() {
    for (cast, counts) in [
        (grant(0, HIGH, 0), false),
        (grant(2, HIGH, 0), false),
        (grant(1, LOW, 0), false),
        (grant(1, HIGH, 0), true),
    ] {
        let mut learner = learner(&[0, 1]);
        learner.hear_vote(id(), 1, grant(1, HIGH, 0), 'b', 10);
        assert_eq!(learned(&mut learner), [OwnIsLast]);
        learner.hear_vote(id(), 0, cast, 'a', 10);
        let expected = if counts { Decided(HIGH, ['a', 'b'].into()) } else { OwnIsLast };
        assert_eq!(learned(&mut learner), [expected], "{cast:?}");
    }
}

#[test]
fn the_last_shard_is_shown_only_the_votes_that_count() {
    let shown = |learner: &Learner| {
        learner.others_votes(id(), HIGH).map(|it| Vec::from_iter(it.map(|said| said.vote.copied())))
    };
    let mut learner = learner(&[0]);
    learner.hear_vote(id(), 1, grant(1, LOW, 0), 'x', 10);
    learner.hear_grant(id(), 1, grant(1, HIGH, 0), (), 10);
    assert_eq!(shown(&learner), None);
    learner.hear_held(1, saved(1, 3, 9));
    assert_eq!(shown(&learner), Some(vec![None]));
    learner.hear_vote(id(), 1, grant(1, HIGH, 0), 'b', 10);
    assert_eq!(shown(&learner), Some(vec![Some('b')]));
}

#[test]
fn a_late_copy_of_an_earlier_vote_does_not_displace_the_one_that_counts() {
    let mut learner = learner(&[0, 1]);
    for (shard, timestamp, vote) in [(0, HIGH, 'a'), (0, LOW, 'x'), (1, HIGH, 'b')] {
        learner.hear_vote(id(), shard, grant(1, timestamp, 0), vote, 10);
    }
    assert_eq!(learned(&mut learner), [Decided(HIGH, ['a', 'b'].into())]);
}

#[test]
fn grants_count_as_votes_do_and_bring_the_other_shards_note() {
    let mut learner = learner(&[0, 1]);
    learner.hear_grant(id(), 0, grant(1, HIGH, 7), (), 10);
    learner.hear_grant(id(), 1, grant(0, HIGH, 1), (), 10);
    assert_eq!(learned(&mut learner), []);
    learner.hear_grant(id(), 1, grant(1, HIGH, 3), (), 10);
    learner.hear_vote(id(), 1, grant(1, HIGH, 2), 'b', 10);
    assert_eq!(learned(&mut learner), [LockedEverywhere(Some(3)), LockedEverywhere(Some(2))]);
}

#[test]
fn only_old_evidence_is_forgotten() {
    for (now_us, expected) in [(14, vec![Final(HIGH)]), (15, vec![])] {
        let mut learner = learner(&[1]);
        learner.forget_old(5, now_us);
        learner.hear_held(0, saved(1, 3, 9));
        assert_eq!(learned(&mut learner), expected);
    }
}

fn proposed(reservation: u64) -> (Leader, Progress<char, ()>) {
    let mut leader = Leader::new(0, ballot(1), 4, reservation);
    assert_eq!(leader.next_timestamp(0), LOW);
    let txn = leader.propose(LOW, 3);
    (leader, txn)
}

#[test]
fn a_leader_and_its_successors_propose_above_a_timestamp_that_it_may_vote_for() {
    for (reservation, duty) in [(3, Some(Duty::SaveClock(12))), (4, None)] {
        let (mut leader, mut txn) = proposed(reservation);
        assert_eq!(leader.learn(&mut txn, Phase::Tentative(HIGH)), duty);
        assert!(leader.next_timestamp(0) > HIGH && txn.needed().clock >= HIGH.counter);
    }
}

#[test]
fn a_leader_votes_again_if_the_timestamp_changes_and_never_leaves_a_final_one() {
    let (mut leader, mut txn) = proposed(100);
    assert_eq!(txn.next_step(), Step::Wait);
    assert_eq!(leader.learn(&mut txn, Phase::Tentative(HIGH)), None);
    leader.vote(&mut txn, HIGH, 'a');
    assert_eq!(txn.next_step(), Step::AwaitOutcome);
    assert_eq!(leader.learn(&mut txn, Phase::Final(LOW)), Some(Duty::MoveLock(LOW)));
    assert_eq!(leader.learn(&mut txn, Phase::Tentative(HIGH)), None);
    assert_eq!(txn.next_step(), Step::Vote(LOW));
}

#[test]
fn a_transaction_may_have_a_vote_once_it_is_voted_on_or_inherited() {
    let (mut leader, mut txn) = proposed(100);
    _ = leader.learn(&mut txn, Phase::Final(HIGH));
    assert!(txn.is_unvoted());
    leader.vote(&mut txn, HIGH, 'a');
    assert!(!txn.is_unvoted() && !leader.inherit::<char, ()>(LOW, 4).is_unvoted());
}
