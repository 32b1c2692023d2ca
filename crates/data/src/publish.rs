//! Messages on channels. A channel belongs to its slot's shard, and shares the lock of the key with its name.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Blob, Headcount, Op, Output, Part, Publish, Question, Step, Verdict};

/// A message of a transaction that has taken effect. This is a stored format.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Publication {
    /// The channel's name.
    pub channel: Blob,
    /// See [`Publish::is_sharded`].
    pub is_sharded: bool,
    /// What subscribers get.
    pub message: Blob,
}

impl Publication {
    /// Roughly the memory that it takes.
    pub fn size_bytes(&self) -> usize {
        size_of::<Self>() + self.channel.len() + self.message.len()
    }
}

impl Part {
    /// Whether it has a [`Publish`].
    pub fn publishes(&self) -> bool {
        self.steps.iter().any(|step| matches!(step.op, Op::Publish(_)))
    }

    /// For a [revision](crate::script::fits): the same part with the answers that a leader has written into the `proposed` one, unless it has
    /// them all. A decider does not know those.
    pub fn with_answers_of(&self, proposed: &Self) -> Option<Self> {
        let counts = BTreeMap::from_iter(proposed.steps.iter().filter_map(|step| {
            let Op::Publish(publish) = &step.op else { return None };
            Some((step.position, Output::Integer(publish.receivers.into())))
        }));
        let mut answered = None;
        for (at, step) in self.steps.iter().enumerate() {
            if let Some(count) = counts.get(&step.position)
                && Step::question(&self.steps[at..]).is_some()
                && let Some(op) = step.op.answered(Some(count.clone()))
            {
                answered.get_or_insert_with(|| self.clone()).steps[at].op = op;
            }
        }
        answered
    }

    /// What it publishes, if these are the verdicts of all its transaction's shards.
    #[inline]
    pub fn publications(&self, verdicts: &[Verdict]) -> Vec<Publication> {
        let has_no_output =
            |verdict: &Verdict| matches!(verdict, Verdict::Yes(outputs) if outputs.is_empty());
        if verdicts.iter().all(has_no_output) || !self.publishes() {
            return Vec::new();
        }
        let applied = match self.is_batch() {
            true => Verdict::by_member(verdicts).iter().map(|member| Verdict::are_applied(member)).collect(),
            false => vec![Verdict::are_applied(verdicts)],
        };
        let steps = self.steps.iter().filter(|step| {
            applied.get(if self.is_batch() { step.member() as usize } else { 0 }) == Some(&true)
        });
        Vec::from_iter(steps.filter_map(|step| {
            let Op::Publish(publish) = &step.op else { return None };
            let (channel, message) = (step.key.name.clone(), publish.message.clone());
            Some(Publication { channel, is_sharded: publish.is_sharded, message })
        }))
    }
}

impl From<Question> for Op {
    fn from(question: Question) -> Self {
        Self::Headcount(Box::new(Headcount { answer: Some(question.nobody()), question }))
    }
}

impl Step {
    /// What the first of these steps asks its leader. A script's `PUBLISH` asks nothing, because the script has had its reply.
    #[inline]
    pub fn question(steps: &[Self]) -> Option<Question> {
        match (&steps.first()?.op, steps.get(1).map(|next| &next.op)) {
            (_, Some(Op::Expect(_))) => None,
            (Op::Publish(publish), _) => Some(Question::Receivers { is_sharded: publish.is_sharded }),
            (Op::Headcount(headcount), _) => Some(headcount.question.clone()),
            _ => None,
        }
    }
}

impl Op {
    /// The same operation with the answer to its [question](Step::question), unless it has that already.
    ///
    /// A node at level 3 counts its own subscribers for a `PUBLISH`, and reports none. So that count is never lowered.
    pub fn answered(&self, answer: Option<Output>) -> Option<Self> {
        match (self, answer) {
            (Self::Publish(old), Some(Output::Integer(count))) if count > old.receivers.into() => {
                let receivers = count.try_into().unwrap_or(u32::MAX);
                Some(Self::Publish(Box::new(Publish { receivers, ..(**old).clone() })))
            }
            (Self::Headcount(old), answer) if answer != old.answer => {
                Some(Self::Headcount(Box::new(Headcount { question: old.question.clone(), answer })))
            }
            _ => None,
        }
    }
}
