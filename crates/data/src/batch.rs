//! A **batch**: several transactions of one connection that are ordered, voted on and logged as one.
//!
//! Its **members** take effect in order and at one instant, and each has its own conditions, token and answer. So no other
//! client can see a later member without an earlier one, and a failover treats them like any other transaction.
//!
//! To the protocol a batch is a list of steps. Each step's position names its member, and a member's token is a step too.

use crate::expected::Expected;
use crate::limits::MAX_STEPS;
use crate::{Op, Part, Step, Token, Transaction};

/// A position in a batch has this bit set, then the member's index, then the step's position within the member.
const BATCH_FLAG: u32 = 1 << (2 * INDEX_BITS);
const INDEX_BITS: u32 = 14;
const INDEX_MASK: u32 = (1 << INDEX_BITS) - 1;
const _: () = assert!(MAX_STEPS <= 1 << INDEX_BITS);

impl Transaction {
    /// Makes a batch. No member may be empty, or have a script, a flush or a walk. Nor may it read a version for
    /// `WATCH`, because all members write under one timestamp. Their tokens count as steps.
    pub fn batch<'a>(members: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut steps = Vec::new();
        for (index, member) in (0..).zip(members) {
            let first = BATCH_FLAG | index << INDEX_BITS;
            steps.extend(
                member.steps.iter().map(|step| Step { position: first | step.position, ..step.clone() }),
            );
            steps.extend(member.token.iter().map(|Token { key, sent_ms, purpose }| Step {
                position: first,
                key: key.clone(),
                op: Op::Token(Box::new((*sent_ms, *purpose))),
            }));
        }
        Self { steps, token: None }
    }

    /// Whether it is a batch.
    pub fn is_batch(&self) -> bool {
        self.steps.first().is_some_and(Step::is_in_batch)
    }

    /// Whether it, or one of its members, writes and has no token. A second copy of it would be applied too.
    ///
    /// A script's fetch does not count. It has no token and may have steps that write, but is certain to be stale.
    pub fn writes_without_token(&self) -> bool {
        let is_token = |step: &Step| matches!(step.op, Op::Token(_));
        let mut members = self.steps.chunk_by(|one, next| one.member() == next.member());
        self.token.is_none()
            && members.any(|steps| steps.iter().any(|step| step.op.writes()) && !steps.iter().any(is_token))
            && !self.steps.iter().any(|step| matches!(step.op, Op::Expect(Expected::Unknown)))
    }
}

impl Step {
    #[inline]
    pub(crate) fn is_in_batch(&self) -> bool {
        self.position & BATCH_FLAG != 0
    }

    /// The first position of its member, if it is part of a batch.
    pub(crate) fn member_start(&self) -> u32 {
        self.position & !INDEX_MASK
    }

    /// The index of its member, if it is part of a batch.
    pub(crate) fn member(&self) -> u32 {
        self.position >> INDEX_BITS & INDEX_MASK
    }
}

impl Part {
    /// Whether it belongs to a batch.
    #[inline]
    pub fn is_batch(&self) -> bool {
        self.steps.first().is_some_and(Step::is_in_batch)
    }

    /// Whether applying it may save a token.
    #[inline]
    pub fn has_token(&self) -> bool {
        self.token.is_some()
            || (self.is_batch() && self.steps.iter().any(|step| matches!(step.op, Op::Token(_))))
    }

    /// The latest `SENT` of its tokens.
    #[inline]
    pub fn latest_sent_ms(&self) -> Option<u64> {
        if !self.is_batch() {
            return self.token.as_ref()?.sent_ms;
        }
        self.steps
            .iter()
            .filter_map(|step| if let Op::Token(token) = &step.op { token.0 } else { None })
            .max()
    }

    /// The members of a batch that use this shard, each with its index and as the part that it would have by itself.
    pub fn members(&self) -> impl Iterator<Item = (u32, Self)> {
        self.steps.chunk_by(|one, next| one.member() == next.member()).map(|steps| {
            let mut part = Self { output_quota_bytes: self.output_quota_bytes, ..Self::default() };
            part.steps.reserve_exact(steps.len());
            for Step { position, key, op } in steps {
                let key = key.clone();
                match op {
                    Op::Token(token) => part.token = Some(Token { key, sent_ms: token.0, purpose: token.1 }),
                    op => part.steps.push(Step { position: position & INDEX_MASK, key, op: op.clone() }),
                }
            }
            (steps[0].member(), part)
        })
    }
}
