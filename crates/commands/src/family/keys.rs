//! Commands for keys of any type.

use skein_data::Op;

use crate::Args;
use crate::error::Error;
use crate::plan::Plan;
use crate::reply::Shape;

/// Does `op` to every one of `keys`.
pub(super) fn each(plan: &mut Plan, keys: Args, op: Op) -> Result<(), Error> {
    keys.iter().try_for_each(|key| plan.push(key, op.clone()))
}

pub fn del(plan: &mut Plan, args: Args) -> Result<Shape, Error> {
    each(plan, args, Op::Delete).map(|()| Shape::Sum)
}

pub fn exists(plan: &mut Plan, args: Args) -> Result<Shape, Error> {
    each(plan, args, Op::Exists).map(|()| Shape::Sum)
}

pub fn type_of(plan: &mut Plan, args: Args) -> Result<Shape, Error> {
    plan.push(args[0], Op::Exists).map(|()| Shape::Type)
}
