//! `MEMORY USAGE` and `OBJECT ENCODING`, which tell how a key is stored.

use skein_data::{Inspect, Op};

use super::Subcommands;
use super::collections::{Planned, one};
use crate::Args;
use crate::error::Error;
use crate::plan::{Plan, integer, is};
use crate::reply::Shape;

const MEMORY: Subcommands =
    Subcommands { parent: "MEMORY", usages: &[("memory|usage", "<key> [SAMPLES <count>]")] };
const OBJECT: Subcommands = Subcommands { parent: "OBJECT", usages: &[("object|encoding", "<key>")] };

/// `SAMPLES` is checked, and changes nothing.
pub fn memory(plan: &mut Plan, args: Args) -> Planned {
    if !is(args[0], "USAGE") || args.len() < 2 {
        return MEMORY.plan_fall_back(args[0]);
    }
    for pair in args[2..].chunks(2) {
        if !matches!(*pair, [option, count] if is(option, "SAMPLES") && integer(count)? >= 0) {
            return Err(Error::Syntax);
        }
    }
    one(plan, &args[1..], Op::Inspect(Inspect::Size), Shape::First)
}

pub fn object(plan: &mut Plan, args: Args) -> Planned {
    match (&args[0].to_ascii_lowercase()[..], &args[1..]) {
        (b"encoding", key @ [_]) => one(plan, key, Op::Inspect(Inspect::Encoding), Shape::First),
        (b"freq" | b"idletime", _) => {
            Err(Error::Invalid("the use of keys is not tracked; `skein hot` lists the busiest"))
        }
        _ => OBJECT.plan_fall_back(args[0]),
    }
}
