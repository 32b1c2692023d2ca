//! Sorted sets. Their unions, intersections and differences are in [`algebra`](super::algebra).

use skein_data::{AddIf, Boundary, Contents, End, Output, RangeQuery, Score, SortedSetOp, Span, ValueType};

use super::collections::{MultiPop, Parsed, Planned, any_float, float, one, pop_count, random, values};
use super::scan::ScanOptions;
use crate::Args;
use crate::error::Error;
use crate::plan::{Plan, integer, is, value};
use crate::procedure::Procedure;
use crate::reply::Shape;

/// What the two ends of a range are.
#[derive(Clone, Copy, PartialEq, Eq)]
enum By {
    Index,
    Score,
    Member,
}

impl By {
    fn span(self, min: &[u8], max: &[u8]) -> Result<Span, Error> {
        let (lower, upper, complaint) = match self {
            Self::Index => return Ok(Span::Indexes(integer(min)?, integer(max)?)),
            Self::Score => {
                (score_boundary(min, false), score_boundary(max, true), "min or max is not a float")
            }
            Self::Member => (
                member_boundary(min, false),
                member_boundary(max, true),
                "min or max not valid string range item",
            ),
        };
        let (lower, upper) = lower.zip(upper).ok_or(Error::Invalid(complaint))?;
        Ok(Span::Between(lower, upper))
    }
}

fn score_boundary(word: &[u8], is_upper: bool) -> Option<Boundary> {
    let (number, is_inclusive) = word.strip_prefix(b"(").map_or((word, true), |number| (number, false));
    // Redis takes no digits at all for 0, and skips white space before them.
    let score = if number.is_empty() { Score::default() } else { any_float(number.trim_ascii_start())? };
    Some(if is_inclusive == is_upper { Boundary::AboveScore(score) } else { Boundary::BelowScore(score) })
}

fn member_boundary(word: &[u8], is_upper: bool) -> Option<Boundary> {
    Some(match (word, is_upper) {
        (b"-", _) => Boundary::End(End::First),
        (b"+", _) => Boundary::End(End::Last),
        ([b'[', member @ ..], true) | ([b'(', member @ ..], false) => Boundary::AboveMember(value(member)),
        ([b'[' | b'(', member @ ..], _) => Boundary::BelowMember(value(member)),
        _ => return None,
    })
}

fn score(word: &[u8]) -> Result<Score, Error> {
    float(word).ok_or(Error::Invalid("value is not a valid float"))
}

/// Parses `start stop [BYSCORE | BYLEX] [REV] [LIMIT offset count] [WITHSCORES]`. The older commands have `by` and
/// `reverse` in their names, and then do not take those options.
fn range_query(args: Args, mut by: Option<By>, mut reverse: Option<bool>) -> Result<RangeQuery, Error> {
    let (mut options, mut with_scores, mut offset, mut limit) = (&args[2..], false, 0, -1);
    while let [option, rest @ ..] = options {
        options = rest;
        match rest {
            _ if is(option, "WITHSCORES") => with_scores = true,
            _ if is(option, "REV") && reverse.is_none() => reverse = Some(true),
            _ if is(option, "BYSCORE") && by.is_none() => by = Some(By::Score),
            _ if is(option, "BYLEX") && by.is_none() => by = Some(By::Member),
            [first, count, rest @ ..] if is(option, "LIMIT") => {
                (offset, limit, options) = (integer(first)?, integer(count)?, rest)
            }
            _ => return Err(Error::Syntax),
        }
    }
    let (by, reverse) = (by.unwrap_or(By::Index), reverse.unwrap_or(false));
    if by == By::Index && limit != -1 {
        return Err(Error::Invalid(
            "syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX",
        ));
    } else if by == By::Member && with_scores {
        return Err(Error::Invalid("syntax error, WITHSCORES not supported in combination with BYLEX"));
    }
    let span =
        if reverse && by != By::Index { by.span(args[1], args[0]) } else { by.span(args[0], args[1]) }?;
    // A negative offset skips everything, and a negative limit is none.
    let [offset, limit] =
        [if by == By::Index { 0 } else { offset }, limit].map(|n| u64::try_from(n).unwrap_or(u64::MAX));
    Ok(RangeQuery { span, reverse, offset, limit, with_scores })
}

fn range(plan: &mut Plan, args: Args, by: Option<By>, reverse: Option<bool>) -> Planned {
    let query = range_query(&args[1..], by, reverse)?;
    let shape = if query.with_scores { Shape::Pairs } else { Shape::First };
    one(plan, args, SortedSetOp::Range(query), shape)
}

pub fn zrange(plan: &mut Plan, args: Args) -> Planned {
    range(plan, args, None, None)
}

pub fn zrevrange(plan: &mut Plan, args: Args) -> Planned {
    range(plan, args, Some(By::Index), Some(true))
}

pub fn zrangebyscore(plan: &mut Plan, args: Args) -> Planned {
    range(plan, args, Some(By::Score), Some(false))
}

pub fn zrevrangebyscore(plan: &mut Plan, args: Args) -> Planned {
    range(plan, args, Some(By::Score), Some(true))
}

pub fn zrangebylex(plan: &mut Plan, args: Args) -> Planned {
    range(plan, args, Some(By::Member), Some(false))
}

pub fn zrevrangebylex(plan: &mut Plan, args: Args) -> Planned {
    range(plan, args, Some(By::Member), Some(true))
}

/// `ZRANGESTORE destination source min max [BYSCORE | BYLEX] [REV] [LIMIT offset count]`
pub fn zrangestore(args: Args<'_>) -> Parsed<'_> {
    if args[4..].iter().any(|option| is(option, "WITHSCORES")) {
        return Err(Error::Syntax);
    }
    let query = RangeQuery { with_scores: true, ..range_query(&args[2..], None, None)? };
    Ok(Procedure::new(Shape::First, move |data| {
        let members = data.read(args[1], SortedSetOp::Range(query))?.scored_members();
        let count = Output::count(members.len() as u64);
        data.write(args[0], Contents::SortedSet(members)).map(|()| count)
    }))
}

pub fn zcard(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, SortedSetOp::Count(Span::Indexes(0, -1)), Shape::First)
}

pub fn zcount(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, SortedSetOp::Count(By::Score.span(args[1], args[2])?), Shape::First)
}

pub fn zlexcount(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, SortedSetOp::Count(By::Member.span(args[1], args[2])?), Shape::First)
}

pub fn zscore(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, SortedSetOp::Scores(values(&args[1..])), Shape::OnlyItem)
}

pub fn zmscore(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, SortedSetOp::Scores(values(&args[1..])), Shape::First)
}

/// `key member [WITHSCORE]`
fn rank(plan: &mut Plan, args: Args, from: End, command: &'static str) -> Planned {
    plan.push(args[0], SortedSetOp::Rank(value(args[1]), from).into())?;
    match &args[2..] {
        [] => Ok(Shape::First),
        [option] if is(option, "WITHSCORE") => {
            Error::unless_active(skein_data::Level::DATABASES, plan.level)?;
            one(plan, args, SortedSetOp::Scores(values(&args[1..2])), Shape::RankAndScore)
        }
        [_] => Err(Error::Syntax),
        _ => Err(Error::Arity(command)),
    }
}

pub fn zrank(plan: &mut Plan, args: Args) -> Planned {
    rank(plan, args, End::First, "zrank")
}

pub fn zrevrank(plan: &mut Plan, args: Args) -> Planned {
    rank(plan, args, End::Last, "zrevrank")
}

/// `ZSCAN key cursor [MATCH pattern] [COUNT count]`
pub fn zscan(plan: &mut Plan, args: Args) -> Planned {
    let (cursor, count, shape) = ScanOptions::of_collection(args, ValueType::SortedSet)?;
    one(plan, args, SortedSetOp::Scan { cursor, count }, shape)
}

pub fn zrandmember(plan: &mut Plan, args: Args) -> Planned {
    let (sample, with_scores, shape) = random(plan, args, Some("WITHSCORES"))?;
    one(plan, args, SortedSetOp::Random { sample, with_scores }, shape)
}

/// `ZADD key [NX | XX] [GT | LT] [CH] [INCR] score member [score member ...]`
pub fn zadd(plan: &mut Plan, args: Args) -> Planned {
    const OPTIONS: [&str; 6] = ["NX", "XX", "GT", "LT", "CH", "INCR"];
    let count = args[1..].iter().take_while(|word| OPTIONS.iter().any(|option| is(word, option))).count();
    let (options, rest) = args[1..].split_at(count);
    let [nx, xx, gt, lt, ch, incr] = OPTIONS.map(|option| options.iter().any(|word| is(word, option)));
    let (pairs @ [[by, member], ..], []) = rest.as_chunks::<2>() else { return Err(Error::Syntax) };
    if nx && xx {
        return Err(Error::Invalid("XX and NX options at the same time are not compatible"));
    } else if (nx && (gt || lt)) || (gt && lt) {
        return Err(Error::Invalid("GT, LT, and/or NX options at the same time are not compatible"));
    } else if incr && pairs.len() > 1 {
        return Err(Error::Invalid("INCR option supports a single increment-element pair"));
    }
    let only = AddIf { exists: (nx || xx).then_some(xx), greater: (gt || lt).then_some(gt) };
    let op = if incr {
        SortedSetOp::Increment(value(member), score(by)?, only)
    } else {
        let members = pairs.iter().map(|[number, member]| Ok((score(number)?, value(member))));
        SortedSetOp::Add { members: members.collect::<Result<_, Error>>()?, only, counts_updates: ch }
    };
    one(plan, args, op, Shape::First)
}

pub fn zincrby(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, SortedSetOp::Increment(value(args[2]), score(args[1])?, AddIf::default()), Shape::First)
}

pub fn zrem(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, SortedSetOp::Remove(values(&args[1..])), Shape::First)
}

fn remove_range(plan: &mut Plan, args: Args, by: By) -> Planned {
    one(plan, args, SortedSetOp::RemoveSpan(by.span(args[1], args[2])?), Shape::First)
}

pub fn zremrangebyrank(plan: &mut Plan, args: Args) -> Planned {
    remove_range(plan, args, By::Index)
}

pub fn zremrangebyscore(plan: &mut Plan, args: Args) -> Planned {
    remove_range(plan, args, By::Score)
}

pub fn zremrangebylex(plan: &mut Plan, args: Args) -> Planned {
    remove_range(plan, args, By::Member)
}

fn pop(plan: &mut Plan, args: Args, end: End) -> Planned {
    let count = pop_count(args)?;
    one(plan, args, SortedSetOp::Pop(end, count.unwrap_or(1)), count.map_or(Shape::First, |_| Shape::Pairs))
}

pub fn zpopmin(plan: &mut Plan, args: Args) -> Planned {
    pop(plan, args, End::First)
}

pub fn zpopmax(plan: &mut Plan, args: Args) -> Planned {
    pop(plan, args, End::Last)
}

pub fn zmpop(args: Args<'_>) -> Parsed<'_> {
    multi_pop(args).map(MultiPop::into_procedure)
}

pub(super) fn multi_pop(args: Args<'_>) -> Result<MultiPop<'_>, Error> {
    MultiPop::parse(
        args,
        ["MIN", "MAX"],
        |end, count| SortedSetOp::Pop(end, count).into(),
        Shape::KeyAndPairs,
    )
}
