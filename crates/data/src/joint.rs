//! Setting several keys if none of them exists, in a transaction that commits either way: `MSETNX` inside `MULTI`.
//!
//! That makes one shard's writes depend on another's keys, and shards exchange only verdicts. So the steps carry a
//! **guess**, of a kind that each shard can check alone: either that no key exists, or that one particular key does.
//! A shard that finds the guess wrong says what it found instead. The attempt then changes nothing, and the delegate
//! makes the next with the better guess. A part that is the whole transaction needs none.

use serde::{Deserialize, Serialize};

use crate::draft::Draft;
use crate::guess::Guess;
use crate::planted::{Bug, planted};
use crate::{Blob, Fault, Key, Op, Output, Part, Value, View};

/// One step of such a command.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct JointOp {
    guess: Guess,
    deed: Deed,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Deed {
    /// Looks at the key that has this number. No output.
    Look(u32),
    /// Outputs 1 if it has set the key, else 0.
    Set(Blob),
}

impl JointOp {
    /// The steps that set all of `pairs` or none. No other command of the transaction may have the same number.
    pub fn steps<K: Clone>(command: u32, pairs: &[(K, Blob)]) -> impl Iterator<Item = (K, Op)> {
        let op = move |deed| Op::Joint(Box::new(Self { guess: Guess { command, taken: None }, deed }));
        let looks =
            pairs.iter().zip(0..).map(move |((key, _), number)| (key.clone(), op(Deed::Look(number))));
        looks.chain(pairs.iter().map(move |(key, value)| (key.clone(), op(Deed::Set(value.clone())))))
    }

    /// The value that it may write.
    pub(crate) fn value(&self) -> Option<&Blob> {
        if let Deed::Set(value) = &self.deed { Some(value) } else { None }
    }
}

impl Part {
    /// Takes on better guesses, which are sorted.
    pub fn correct(&mut self, guesses: &[Guess]) {
        for step in &mut self.steps {
            if let Op::Joint(op) = &mut step.op
                && let Ok(at) = guesses.binary_search_by_key(&op.guess.command, |guess| guess.command)
            {
                op.guess = guesses[at];
            }
        }
    }
}

impl<V: View> Draft<'_, V> {
    #[cold]
    pub(crate) fn joint_step(
        &mut self,
        key: &Key,
        &JointOp { guess, ref deed }: &JointOp,
    ) -> Result<Option<Output>, Fault> {
        let correction = self.findings.correction(guess.command);
        Ok(match *deed {
            Deed::Look(number) => {
                let is_checked = match guess.taken {
                    None => correction.is_none(),
                    Some(taken) => taken == number && !planted(Bug::SecondGuessUnchecked),
                };
                if is_checked {
                    let taken = self.get(key)?.map(|_| number);
                    self.findings
                        .corrections
                        .extend((taken != guess.taken).then_some(Guess { taken, ..guess }));
                }
                None
            }
            Deed::Set(ref value) => {
                let sets = correction.unwrap_or(guess).taken.is_none();
                if sets {
                    self.overwrite(key, Value::String(value.clone()), None);
                }
                Some(Output::Integer(sets.into()))
            }
        })
    }
}
