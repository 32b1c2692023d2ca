//! HyperLogLogs. Elements are hashed here, so only their [`Sketch`] is logged.

use skein_data::{Op, Output, Sketch, StringOp};

use super::collections::{Parsed, Planned, one};
use crate::Args;
use crate::error::Error;
use crate::plan::Plan;
use crate::procedure::{Access, Procedure};
use crate::reply::Shape;

/// `PFADD key [element ...]`
pub fn pfadd(plan: &mut Plan, args: Args) -> Planned {
    one(plan, args, StringOp::AddToSketch(Sketch::of(args[1..].iter().copied())), Shape::First)
}

/// Reading a string is charged enough to merge it too.
fn read_union(data: &mut Access, keys: Args) -> Result<Sketch, Error> {
    /// For one pass over all registers.
    const PASS_BYTES: u64 = 8 << 10;
    data.charge(PASS_BYTES)?;
    let mut keys = keys.iter();
    Sketch::union(|| {
        for key in keys.by_ref() {
            if let Output::String(string) = data.read(key, Op::Get)? {
                return Ok(Some(string));
            }
        }
        Ok(None)
    })
}

/// `PFCOUNT key [key ...]`
pub fn pfcount(args: Args<'_>) -> Parsed<'_> {
    let body = move |data: &mut Access| match args {
        [key] => data.read(key, StringOp::CountSketch),
        keys => Ok(Output::Integer(read_union(data, keys)?.count())),
    };
    let shortcut = |plan: &mut Plan, args: Args| {
        (args.len() == 1).then(|| one(plan, args, StringOp::CountSketch, Shape::First)).transpose()
    };
    Ok(Procedure { shortcut, ..Procedure::new(Shape::First, body) })
}

/// `PFMERGE destination [source ...]`
pub fn pfmerge(args: Args<'_>) -> Parsed<'_> {
    Ok(Procedure::new(Shape::Ok, move |data| {
        // The destination may be hot, so it is read only if its error could come first.
        let union =
            read_union(data, &args[1..]).or_else(|error| read_union(data, &args[..1]).and(Err(error)))?;
        data.append(args[0], StringOp::AddToSketch(union)).map(|()| Output::Nil)
    }))
}
