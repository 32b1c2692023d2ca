//! Unions, intersections and differences of sets and of sorted sets.
//!
//! An intersection reads its smallest input, and looks up only those members in the others. A difference does the same with
//! its first input. So neither reads the whole of a huge set that it is given as a filter.

use std::collections::BTreeMap;

use skein_data::{Blob, Contents, Op, Output, Score, SetOp, SortedSetOp, ValueType};

use super::collections::{Parsed, at_least, float};
use crate::Args;
use crate::error::Error;
use crate::plan::{integer, is};
use crate::procedure::{Access, Procedure};
use crate::reply::Shape;

/// Members and their scores. A plain set's members have the score 1.
type Members = Vec<(Blob, f64)>;
/// The same, by member.
type Scores = BTreeMap<Blob, f64>;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Operation {
    Union,
    Intersection,
    Difference,
}

/// What a command does with the members.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome<'a> {
    Reply {
        with_scores: bool,
    },
    Store(&'a [u8]),
    /// Replies with their number, or with this if it is less and not 0.
    Count(u64),
}

const REPLY: Outcome = Outcome::Reply { with_scores: false };

struct Query<'a> {
    operation: Operation,
    /// The type of the result. A sorted set can be made from both types.
    result_type: ValueType,
    keys: Args<'a>,
    /// One for each key, or none.
    weights: Vec<f64>,
    aggregate: fn(f64, f64) -> f64,
    outcome: Outcome<'a>,
}

struct Input<'a> {
    key: &'a [u8],
    value_type: ValueType,
    /// If not, it may only have yet to be fetched, and be of any size. So it is read only where all of it would be needed.
    exists: bool,
    size_hint: u64,
    weight: f64,
}

/// Redis turns the NaN of `inf - inf` and `0 * inf` into 0.
fn or_zero(number: f64) -> f64 {
    if number.is_nan() { 0.0 } else { number }
}

fn sum(total: f64, score: f64) -> f64 {
    or_zero(total + score)
}

impl Input<'_> {
    fn read_all(&self, data: &mut Access) -> Result<Members, Error> {
        let all = data.read(self.key, Op::read_all(self.value_type))?;
        Ok(match self.value_type {
            ValueType::Set => all.elements().into_iter().map(|member| (member, 1.0)).collect(),
            _ => all.scored_members().into_iter().map(|(score, member)| (member, score.get())).collect(),
        })
    }

    /// The members that this input has in common with `members`, with the scores that they have here. The work is in
    /// proportion to what is read, and so to the cost.
    fn look_up(&self, members: &Scores, data: &mut Access) -> Result<Members, Error> {
        if !self.exists || members.is_empty() {
            return Ok(Members::new());
        }
        if self.size_hint <= members.len() as u64 {
            let all = self.read_all(data)?.into_iter();
            return Ok(all.filter(|(member, _)| members.contains_key(member)).collect());
        }
        let names = members.keys().cloned().collect();
        let found = match self.value_type {
            ValueType::Set => data.read(self.key, SetOp::Contains(names)),
            _ => data.read(self.key, SortedSetOp::Scores(names)),
        }?;
        let score = |at| match found.items().get(at) {
            Some(Output::Score(score)) => Some(score.get()),
            Some(Output::Integer(1)) => Some(1.0),
            _ => None,
        };
        Ok(members.keys().enumerate().filter_map(|(at, member)| Some((member.clone(), score(at)?))).collect())
    }
}

impl<'a> Query<'a> {
    fn new(operation: Operation, result_type: ValueType, keys: Args<'a>, outcome: Outcome<'a>) -> Self {
        Self { operation, result_type, keys, weights: Vec::new(), aggregate: sum, outcome }
    }

    fn parse_options(&mut self, mut options: Args) -> Result<(), Error> {
        let has_weights =
            self.operation != Operation::Difference && !matches!(self.outcome, Outcome::Count(_));
        while let [option, rest @ ..] = options {
            options = match (&mut self.outcome, rest) {
                _ if has_weights && is(option, "WEIGHTS") && rest.len() >= self.keys.len() => {
                    let (weights, rest) = rest.split_at(self.keys.len());
                    let weights = weights.iter().map(|weight| float(weight).map(Score::get));
                    self.weights = weights
                        .collect::<Option<_>>()
                        .ok_or(Error::Invalid("weight value is not a float"))?;
                    rest
                }
                (_, [name, rest @ ..]) if has_weights && is(option, "AGGREGATE") => {
                    self.aggregate = match name {
                        _ if is(name, "SUM") => sum,
                        _ if is(name, "MIN") => |least, score| if score < least { score } else { least },
                        _ if is(name, "MAX") => |most, score| if score > most { score } else { most },
                        _ => return Err(Error::Syntax),
                    };
                    rest
                }
                (Outcome::Reply { with_scores }, _) if is(option, "WITHSCORES") => {
                    *with_scores = true;
                    rest
                }
                (Outcome::Count(limit), [number, rest @ ..]) if is(option, "LIMIT") => {
                    *limit = at_least(0, number, "LIMIT can't be negative")?;
                    rest
                }
                _ => return Err(Error::Syntax),
            };
        }
        Ok(())
    }

    /// Checks the types of all keys first, as Redis does. That also fetches their headers in one round.
    fn inputs(&self, data: &mut Access) -> Result<Vec<Input<'a>>, Error> {
        let input = |(at, &key): (usize, &&'a [u8])| {
            let found = data.value_type(key)?;
            let value_type = found.unwrap_or(ValueType::Set);
            if value_type != ValueType::Set && value_type != self.result_type {
                return Err(Error::WrongType);
            }
            Ok(Input {
                key,
                value_type,
                exists: found.is_some(),
                size_hint: data.size_hint(key),
                weight: self.weights.get(at).copied().unwrap_or(1.0),
            })
        };
        self.keys.iter().enumerate().map(input).collect()
    }

    fn members(&self, data: &mut Access) -> Result<Scores, Error> {
        let mut inputs = self.inputs(data)?;
        if self.operation != Operation::Difference {
            // Redis combines the scores in this order too, which can change how their sum is rounded.
            inputs.sort_by_key(|input| input.size_hint);
        }
        if self.operation == Operation::Union {
            let mut union = BTreeMap::new();
            for input in inputs {
                for (member, score) in input.read_all(data)? {
                    let score = or_zero(input.weight * score);
                    union
                        .entry(member)
                        .and_modify(|total| *total = (self.aggregate)(*total, score))
                        .or_insert(score);
                }
            }
            return Ok(union);
        }
        if self.operation == Operation::Intersection && inputs.iter().any(|input| !input.exists) {
            return Ok(Scores::new());
        }
        let weighted = |(member, score): (Blob, f64)| (member, or_zero(inputs[0].weight * score));
        let mut members: Scores = inputs[0].read_all(data)?.into_iter().map(weighted).collect();
        for input in &inputs[1..] {
            let common = input.look_up(&members, data)?.into_iter();
            if self.operation == Operation::Difference {
                common.for_each(|(member, _)| _ = members.remove(&member));
            } else {
                let total = |member: &Blob, score| (self.aggregate)(members[member], input.weight * score);
                members = common.map(|(member, score)| (member.clone(), total(&member, score))).collect();
            }
        }
        Ok(members)
    }

    fn run(self, data: &mut Access) -> Result<Output, Error> {
        let scored = |(member, score)| (Score::new(score).unwrap_or_default(), member);
        let mut members: Vec<_> = self.members(data)?.into_iter().map(scored).collect();
        let (count, is_sorted) = (members.len() as u64, self.result_type == ValueType::SortedSet);
        match self.outcome {
            Outcome::Count(limit) => Ok(Output::count(if limit == 0 { count } else { count.min(limit) })),
            Outcome::Store(key) if is_sorted => {
                data.write(key, Contents::SortedSet(members)).map(|()| Output::count(count))
            }
            Outcome::Store(key) => data
                .write(key, Contents::Set(members.into_iter().map(|(_, member)| member).collect()))
                .map(|()| Output::count(count)),
            Outcome::Reply { with_scores } => {
                if is_sorted {
                    members.sort_unstable();
                }
                let items = |(score, member)| {
                    [Some(Output::String(member)), with_scores.then_some(Output::Score(score))]
                };
                Ok(Output::Array(members.into_iter().flat_map(items).flatten().collect()))
            }
        }
    }

    fn into_procedure(self) -> Procedure<'a> {
        let shape = match self.outcome {
            Outcome::Reply { .. } if self.result_type == ValueType::Set => Shape::Set,
            Outcome::Reply { with_scores: true } => Shape::Pairs,
            _ => Shape::First,
        };
        Procedure::new(shape, move |data| self.run(data))
    }
}

fn of_sets<'a>(operation: Operation, keys: Args<'a>, outcome: Outcome<'a>) -> Parsed<'a> {
    Ok(Query::new(operation, ValueType::Set, keys, outcome).into_procedure())
}

pub fn sunion(args: Args<'_>) -> Parsed<'_> {
    of_sets(Operation::Union, args, REPLY)
}

pub fn sinter(args: Args<'_>) -> Parsed<'_> {
    of_sets(Operation::Intersection, args, REPLY)
}

pub fn sdiff(args: Args<'_>) -> Parsed<'_> {
    of_sets(Operation::Difference, args, REPLY)
}

pub fn sunionstore(args: Args<'_>) -> Parsed<'_> {
    of_sets(Operation::Union, &args[1..], Outcome::Store(args[0]))
}

pub fn sinterstore(args: Args<'_>) -> Parsed<'_> {
    of_sets(Operation::Intersection, &args[1..], Outcome::Store(args[0]))
}

pub fn sdiffstore(args: Args<'_>) -> Parsed<'_> {
    of_sets(Operation::Difference, &args[1..], Outcome::Store(args[0]))
}

/// `SINTERCARD numkeys key [key ...] [LIMIT limit]`
pub fn sintercard(args: Args<'_>) -> Parsed<'_> {
    let count = at_least(1, args[0], "numkeys should be greater than 0")?;
    let too_many = Error::Invalid("Number of keys can't be greater than number of args");
    let (keys, options) = args[1..].split_at_checked(count as usize).ok_or(too_many)?;
    let mut query = Query::new(Operation::Intersection, ValueType::Set, keys, Outcome::Count(0));
    query.parse_options(options).map(|()| query.into_procedure())
}

/// `numkeys key [key ...] [WEIGHTS weight [weight ...]] [AGGREGATE SUM | MIN | MAX] [WITHSCORES] [LIMIT limit]`
fn of_sorted_sets<'a>(
    name: &'static str,
    operation: Operation,
    args: Args<'a>,
    outcome: Outcome<'a>,
) -> Parsed<'a> {
    let count @ 1.. = integer(args[0])? else { return Err(Error::NoInputKeys(name)) };
    let (keys, options) = args[1..].split_at_checked(count as usize).ok_or(Error::Syntax)?;
    let mut query = Query::new(operation, ValueType::SortedSet, keys, outcome);
    query.parse_options(options).map(|()| query.into_procedure())
}

pub fn zunion(args: Args<'_>) -> Parsed<'_> {
    of_sorted_sets("zunion", Operation::Union, args, REPLY)
}

pub fn zinter(args: Args<'_>) -> Parsed<'_> {
    of_sorted_sets("zinter", Operation::Intersection, args, REPLY)
}

pub fn zdiff(args: Args<'_>) -> Parsed<'_> {
    of_sorted_sets("zdiff", Operation::Difference, args, REPLY)
}

pub fn zintercard(args: Args<'_>) -> Parsed<'_> {
    of_sorted_sets("zintercard", Operation::Intersection, args, Outcome::Count(0))
}

pub fn zunionstore(args: Args<'_>) -> Parsed<'_> {
    of_sorted_sets("zunionstore", Operation::Union, &args[1..], Outcome::Store(args[0]))
}

pub fn zinterstore(args: Args<'_>) -> Parsed<'_> {
    of_sorted_sets("zinterstore", Operation::Intersection, &args[1..], Outcome::Store(args[0]))
}

pub fn zdiffstore(args: Args<'_>) -> Parsed<'_> {
    of_sorted_sets("zdiffstore", Operation::Difference, &args[1..], Outcome::Store(args[0]))
}
