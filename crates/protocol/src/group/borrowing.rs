//! Catching up without a leader.
//!
//! The most recent log wins an [election](super::election). Among five replicas, broken links may leave those that have it without a
//! majority, while one that reaches a majority lags. So a follower that has long been without a leader **borrows** the log of a peer
//! whose pre-vote shows a more recent one. Among three, the better of any two that are in touch can win, and nobody borrows.
//!
//! That log is a part of some leader's, so borrowing it is like getting that leader's appends late, but without acking them. It has
//! every block of the follower's own that a majority can ever ack, so none of those is overwritten. Elections and commits are counted as before.

use super::{Group, Phase};
use crate::context::Context;
use crate::{Block, Mark, NodeId, Position};

/// The fetch that a follower without a leader waits for.
#[derive(Clone, Copy, Debug)]
pub(super) struct Borrowing {
    pub nonce: u64,
    asked_us: u64,
}

impl Group {
    /// A pre-vote has shown where a peer's log ends.
    pub(super) fn borrow_if_stuck(&mut self, from: NodeId, tail: Position, cx: &mut Context) {
        let Phase::Follower(follower) = &self.phase else { return };
        let is_long_ago = |at_us| cx.now_us - at_us > cx.timing.quorum_us;
        if cx.settings.majority() > 2
            && tail > self.log.tail()
            && !follower.shuns_leader
            && follower.leaderless_since_us.is_some_and(is_long_ago)
            && follower.borrowing.is_none_or(|it| is_long_ago(it.asked_us))
            && !cx.peers().any(|peer| cx.is_arriving(peer))
        {
            cx.mark(Mark::LogBorrowed);
            self.borrow(from, self.committed(), cx);
        }
    }

    fn borrow(&mut self, from: NodeId, shared: Position, cx: &mut Context) {
        let Phase::Follower(follower) = &mut self.phase else { return };
        follower.borrowing =
            Some(Borrowing { nonce: self.boot_id.wrapping_sub(cx.now_us), asked_us: cx.now_us });
        self.fetch(from, shared, cx);
    }

    /// Takes these blocks of a peer's log, which ends at `tail`, and asks for the next.
    pub(super) fn on_borrowed(
        &mut self,
        (from, nonce): (NodeId, u64),
        after: Position,
        blocks: Vec<Block>,
        tail: Position,
        cx: &mut Context,
    ) {
        let is_wanted =
            matches!(&self.phase, Phase::Follower(it) if it.borrowing.is_some_and(|it| it.nonce == nonce));
        if !is_wanted || tail <= self.log.tail() || self.is_congested(cx) {
            return;
        }
        self.observe(tail.ballot, cx);
        let Some(matched) = self.splice(after, blocks, cx) else { return };
        if let Phase::Follower(follower) = &mut self.phase {
            follower.forget_match_after(after.index);
        }
        if matched < tail.index {
            self.borrow(from, self.log.position(matched.max(self.log.base().index)), cx);
        }
    }
}
