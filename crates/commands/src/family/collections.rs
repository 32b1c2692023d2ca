//! What the commands on hashes, sets, sorted sets and lists have in common.

use skein_data::{Blob, End, Op, Output, Sample, Score};

use crate::Args;
use crate::error::Error;
use crate::plan::{Plan, integer, is, value};
use crate::procedure::Procedure;
use crate::reply::Shape;

pub(super) type Planned = Result<Shape, Error>;
pub(super) type Parsed<'a> = Result<Procedure<'a>, Error>;

/// Plans one step on the key that the first argument names.
pub(super) fn one(plan: &mut Plan, args: Args, op: impl Into<Op>, shape: Shape) -> Planned {
    plan.push(args[0], op.into()).map(|()| shape)
}

pub(super) fn values(words: Args) -> Vec<Blob> {
    words.iter().map(|word| value(word)).collect()
}

/// An integer that is at least `least`. Anything else gets the `complaint`.
pub(super) fn at_least(least: u64, word: &[u8], complaint: &'static str) -> Result<u64, Error> {
    let number = integer(word).ok().and_then(|number| u64::try_from(number).ok());
    number.filter(|&number| number >= least).ok_or(Error::Invalid(complaint))
}

/// The optional count after the key of `LPOP`, `SPOP` and the like.
pub(super) fn pop_count(args: Args) -> Result<Option<u64>, Error> {
    match args {
        [_] => Ok(None),
        [_, count] => at_least(0, count, "value is out of range, must be positive").map(Some),
        _ => Err(Error::Syntax),
    }
}

/// Parses `key [count [option]]`, as in `HRANDFIELD`. Returns the sample, whether the option is there, and the reply's shape.
pub(super) fn random(plan: &Plan, args: Args, option: Option<&str>) -> Result<(Sample, bool, Shape), Error> {
    let count = args.get(1).map(|count| integer(count)).transpose()?;
    let shape = match args {
        [_] => Shape::OnlyItem,
        [_, _] => Shape::First,
        [_, _, word] if option.is_some_and(|option| is(word, option)) => Shape::Pairs,
        _ => return Err(Error::Syntax),
    };
    let count = count.unwrap_or(1);
    Ok((
        Sample { count: count.unsigned_abs(), repeats: count < 0, seed: plan.random_seed() },
        args.len() == 3,
        shape,
    ))
}

/// Parses one of the two names for the ends of a list or a sorted set.
pub(super) fn end(word: &[u8], [first, last]: [&str; 2]) -> Result<End, Error> {
    match word {
        _ if is(word, first) => Ok(End::First),
        _ if is(word, last) => Ok(End::Last),
        _ => Err(Error::Syntax),
    }
}

/// A pop from the first of several keys that has elements.
pub(super) struct MultiPop<'a> {
    pub keys: Args<'a>,
    pub pop: Op,
    /// Puts the key together with what was popped.
    pub output: fn(Blob, Output) -> Output,
    pub shape: Shape,
}

impl<'a> MultiPop<'a> {
    /// `LMPOP` and `ZMPOP`: `numkeys key [key ...] end [COUNT count]`.
    pub fn parse(
        args: Args<'a>,
        ends: [&str; 2],
        pop: fn(End, u64) -> Op,
        shape: Shape,
    ) -> Result<Self, Error> {
        let count = at_least(1, args[0], "numkeys should be greater than 0")?;
        let Some((keys, [side, options @ ..])) = args[1..].split_at_checked(count as usize) else {
            return Err(Error::Syntax);
        };
        let side = end(side, ends)?;
        let count = match options {
            [] => 1,
            [option, count] if is(option, "COUNT") => at_least(1, count, "count should be greater than 0")?,
            _ => return Err(Error::Syntax),
        };
        let output = |key, popped| Output::Array(vec![Output::String(key), popped]);
        Ok(Self { keys, pop: pop(side, count), output, shape })
    }

    pub fn into_procedure(self) -> Procedure<'a> {
        let Self { keys, pop, output, shape } = self;
        Procedure::new(shape, move |data| {
            for key in keys {
                let popped = data.read(key, pop.clone())?;
                if !popped.items().is_empty() {
                    return Ok(output(value(key), popped));
                }
            }
            Ok(Output::Nil)
        })
    }
}

/// Parses a decimal number or an infinity.
pub(super) fn any_float(word: &[u8]) -> Option<Score> {
    Score::new(std::str::from_utf8(word).ok()?.parse().ok()?)
}

/// The same, but refuses a number that is too large or too small for a float, as Redis does with scores and weights.
pub(super) fn float(word: &[u8]) -> Option<Score> {
    let mantissa = word.split(|byte| byte.eq_ignore_ascii_case(&b'e')).next()?;
    let has_digits = mantissa.iter().any(|byte| (b'1'..=b'9').contains(byte));
    any_float(word).filter(|score| !has_digits || (score.get().is_finite() && score.get() != 0.0))
}
