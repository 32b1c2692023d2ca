//! Commands for keys of any type.

use skein_data::limits::MAX_STEPS;
use skein_data::{Database, Key, Level, Op};

use crate::Args;
use crate::error::Error;
use crate::plan::{Plan, is};
use crate::reply::Shape;

/// Does `op` to every one of `keys`.
pub(super) fn each(plan: &mut Plan, keys: Args, op: Op) -> Result<(), Error> {
    if plan.steps().is_empty() {
        plan.transaction.steps.reserve_exact(keys.len().min(MAX_STEPS));
    }
    keys.iter().try_for_each(|key| plan.push(key, op.clone()))
}

pub fn del(plan: &mut Plan, args: Args) -> Result<Shape, Error> {
    each(plan, args, Op::Delete).map(|()| Shape::Sum)
}

pub fn exists(plan: &mut Plan, args: Args) -> Result<Shape, Error> {
    each(plan, args, Op::Exists).map(|()| Shape::Sum)
}

pub fn type_of(plan: &mut Plan, args: Args) -> Result<Shape, Error> {
    plan.push(args[0], Op::Type).map(|()| Shape::Type)
}

/// `FLUSHALL [ASYNC | SYNC]`. Either way the keys are gone at once, and their space comes back soon after.
pub fn flushall(plan: &mut Plan, args: Args) -> Result<Shape, Error> {
    if has_databases(plan, args)? {
        for database in Database::numbered() {
            plan.push_key(database.all_keys(), Op::FlushDatabase)?;
            // The answer that its token has saved may be from a level at which this command had one step.
            if plan.transaction.token.is_some() {
                plan.share_position();
            }
        }
    }
    plan.push_key(Key::all(), Op::Flush).map(|()| Shape::Ok)
}

/// `FLUSHDB [ASYNC | SYNC]`
pub fn flushdb(plan: &mut Plan, args: Args) -> Result<Shape, Error> {
    let op = if has_databases(plan, args)? { Op::FlushDatabase } else { Op::Flush };
    plan.push_key(plan.database().all_keys(), op).map(|()| Shape::Ok)
}

/// Checks the arguments of a flush, and returns whether there are databases besides database 0.
fn has_databases(plan: &mut Plan, args: Args) -> Result<bool, Error> {
    if args.len() > 1 || args.iter().any(|mode| !is(mode, "ASYNC") && !is(mode, "SYNC")) {
        return Err(Error::Syntax);
    }
    plan.omits_databases |= plan.level < Level::DATABASES;
    Ok(plan.level >= Level::DATABASES)
}
