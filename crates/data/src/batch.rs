//! A **batch**: several transactions of one connection that are ordered, voted on and logged as one.
//!
//! Its **members** take effect in order and at one instant, and each has its own conditions, token and answer. So no other
//! client can see a later member without an earlier one, and a failover treats them like any other transaction.
//!
//! To the protocol a batch is a list of steps. Each step's position names its member, and a member's token is a step too.
//!
//! Members may have scripts. Such a batch is a program, and what its shards get is a batch of **runs**. That leaves more room for each
//! member's own positions, which must be those that it would have alone, because its token saves them. It needs level 4.

use crate::expected::Expected;
use crate::limits::{MAX_RUNS_IN_BATCH, MAX_STEPS};
use crate::{Op, Part, Space, Step, Token, Transaction};

/// A position in a batch has this bit set, then the member's index, then the step's position within the member.
const BATCH_FLAG: u32 = 1 << (2 * INDEX_BITS);
const INDEX_BITS: u32 = 14;
const _: () = assert!(MAX_STEPS <= 1 << INDEX_BITS);

/// In a batch of runs this bit is set too, and the position within a member has more bits.
const RUNS_FLAG: u32 = BATCH_FLAG << 1;
const RUN_BITS: u32 = 20;
const _: () = assert!((MAX_RUNS_IN_BATCH as u32) << RUN_BITS <= BATCH_FLAG);

impl Transaction {
    /// Makes a batch. No member may be empty, or have a flush or a walk. Nor may it read a version for
    /// `WATCH`, because all members write under one timestamp. Their tokens count as steps.
    pub fn batch<'a>(members: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut steps = Vec::new();
        for (index, member) in (0..).zip(members) {
            let first = BATCH_FLAG | index << INDEX_BITS;
            steps.extend(
                member.steps.iter().map(|step| Step { position: first | step.position, ..step.clone() }),
            );
            steps.extend(member.token.iter().map(|token| token.as_step(first)));
        }
        Self { steps, token: None }
    }

    /// Whether it can be a member of a batch of runs.
    pub fn fits_among_runs(&self) -> bool {
        self.steps.iter().all(|step| step.position < 1 << RUN_BITS && step.key.space != Space::All)
    }

    /// Its steps as that member of a batch of runs. It must [fit](Self::fits_among_runs).
    pub fn into_run(self, index: u32) -> impl Iterator<Item = Step> {
        let first = RUNS_FLAG | BATCH_FLAG | index << RUN_BITS;
        let token = self.token.map(|token| token.as_step(first));
        token
            .into_iter()
            .chain(self.steps.into_iter().map(move |step| Step { position: first | step.position, ..step }))
    }

    /// The members of a batch, each as it would be by itself.
    pub fn members(&self) -> impl Iterator<Item = Self> {
        Step::by_member(&self.steps).map(alone)
    }

    /// A batch of only the first members of this one.
    pub fn first_members(&self, count: u32) -> Self {
        let steps = self.steps.iter().take_while(|step| step.member() < count);
        Self { steps: steps.cloned().collect(), token: None }
    }

    /// Whether it is a batch.
    pub fn is_batch(&self) -> bool {
        self.steps.first().is_some_and(Step::is_in_batch)
    }

    /// Whether it, or one of its members, writes and has no token. A second copy of it would be applied too.
    ///
    /// A script's fetch does not count. It has no token and may have steps that write, but is certain to be stale. A batch is
    /// no fetch, for the members before a stale one take effect.
    pub fn writes_without_token(&self) -> bool {
        let is_token = |step: &Step| matches!(step.op, Op::Token(_));
        let mut members = Step::by_member(&self.steps);
        self.token.is_none()
            && members.any(|steps| steps.iter().any(|step| step.op.writes()) && !steps.iter().any(is_token))
            && (self.is_batch()
                || !self.steps.iter().any(|step| matches!(step.op, Op::Expect(Expected::Unknown))))
    }
}

/// The transaction of which a batch has made these steps.
fn alone(steps: &[Step]) -> Transaction {
    let mut member = Transaction { steps: Vec::with_capacity(steps.len()), token: None };
    for step @ Step { position, key, op } in steps {
        let key = key.clone();
        match op {
            Op::Token(token) => {
                member.token = Some(Token { key, sent_ms: token.0, purpose: token.1.clone() })
            }
            op => member.steps.push(Step { position: position - step.member_start(), key, op: op.clone() }),
        }
    }
    member
}

impl Token {
    fn as_step(&self, position: u32) -> Step {
        Step {
            position,
            key: self.key.clone(),
            op: Op::Token(Box::new((self.sent_ms, self.purpose.clone()))),
        }
    }
}

impl Step {
    #[inline]
    pub(crate) fn is_in_batch(&self) -> bool {
        self.position & BATCH_FLAG != 0
    }

    /// How many bits the position within its member has.
    fn own_bits(&self) -> u32 {
        if self.position & RUNS_FLAG == 0 { INDEX_BITS } else { RUN_BITS }
    }

    /// The first position of its member, if it is part of a batch.
    pub(crate) fn member_start(&self) -> u32 {
        self.position >> self.own_bits() << self.own_bits()
    }

    /// The index of its member, if it is part of a batch.
    pub fn member(&self) -> u32 {
        (self.position % BATCH_FLAG) >> self.own_bits()
    }

    /// The steps of each member of a batch.
    pub fn by_member(steps: &[Self]) -> impl Iterator<Item = &[Self]> {
        steps.chunk_by(|one, next| one.member() == next.member())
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
        Step::by_member(&self.steps).map(|steps| {
            (steps[0].member(), Self { output_quota_bytes: self.output_quota_bytes, ..alone(steps).into() })
        })
    }
}
