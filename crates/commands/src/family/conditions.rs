//! The three ways to make a transaction depend on the state before it.

use skein_data::{Condition, Database, Op, TokenUse};

use super::keys::each;
use super::strings::set_condition;
use crate::Args;
use crate::error::Error;
use crate::plan::{Plan, integer, is, value};
use crate::reply::{ReplyFormat, Shape};

const MAX_NAME_BYTES: usize = 64;

/// `REQUIRE key [FIELD field] test [ELSE name]`
pub fn require(plan: &mut Plan, args: Args) -> Result<Shape, Error> {
    let (condition, shape) = match (condition(&args[1..]), &args[1..]) {
        // Only now is it certain that `ELSE` is no field and no value.
        (Err(_), [words @ .., option, name]) if is(option, "ELSE") => {
            if name.is_empty() || name.len() > MAX_NAME_BYTES || !name.iter().all(u8::is_ascii_graphic) {
                return Err(Error::Invalid(
                    "the name after ELSE must be 1 to 64 printable characters without spaces",
                ));
            }
            (condition(words)?, Shape::NamedRequirement(Box::new(value(name))))
        }
        (condition, _) => (condition?, Shape::Ok),
    };
    plan.push(args[0], Op::Require(condition)).map(|()| shape)
}

/// `[FIELD field] test`
fn condition(words: Args) -> Result<Condition, Error> {
    Ok(match words {
        [option, field, words @ ..] if is(option, "FIELD") => {
            Condition::Field(Box::new((value(field), test(words)?)))
        }
        words => test(words)?,
    })
}

/// `EXISTS | ABSENT | EQ value | NE value | GE integer | LE integer`
fn test(words: Args) -> Result<Condition, Error> {
    Ok(match *words {
        [test] if is(test, "ABSENT") => Condition::Absent,
        [test] if is(test, "EXISTS") => Condition::Exists,
        [test, word] if is(test, "EQ") => Condition::Equals(value(word)),
        [test, word] if is(test, "NE") => Condition::Differs(value(word)),
        [test, word] if is(test, "GE") => Condition::AtLeast(integer(word)?),
        [test, word] if is(test, "LE") => Condition::AtMost(integer(word)?),
        _ => return Err(Error::Syntax),
    })
}

/// `EXEC [IFEQ key value | IFNE key value | NX key | XX key]...`
pub fn exec(plan: &mut Plan, mut args: Args) -> Result<(), Error> {
    while let [test, key, rest @ ..] = args {
        let (condition, rest) = set_condition(test, rest).ok_or(Error::Syntax)?;
        plan.push(key, Op::Guard(condition))?;
        args = rest;
    }
    if args.is_empty() { Ok(()) } else { Err(Error::Syntax) }
}

/// `OUTCOME token SENT unix-ms [WITHREPLY]`
pub fn outcome(database: Database, args: Args) -> Result<(Box<Plan>, ReplyFormat), Error> {
    let (args, shape) = match args {
        [token @ .., option] if token.len() > 1 && is(option, "WITHREPLY") => (token, Shape::OutcomeAndReply),
        _ => (args, Shape::Outcome),
    };
    let mut plan = Plan::boxed(database);
    plan.set_token(args, TokenUse::Outcome)?;
    Ok((plan, ReplyFormat::Command(shape)))
}

/// `WATCH` is a read of versions. No shard remembers it: the session turns them into guards at `EXEC`.
pub fn watch(database: Database, keys: Args) -> Result<(Box<Plan>, ReplyFormat), Error> {
    let mut plan = Plan::boxed(database);
    each(&mut plan, keys, Op::Version)?;
    let keys = plan.steps().iter().map(|step| step.key.clone()).collect();
    Ok((plan, ReplyFormat::Command(Shape::Watch(keys))))
}
