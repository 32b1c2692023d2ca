//! `EVAL` and `SCRIPT`. A script is planned as one step, which [`script`](crate::script) later runs.

use skein_data::script::Eval;
use skein_data::{Blob, Op, Rights};
use skein_lua::{Budget, Failure};

use super::{Context, Subcommands};
use crate::error::Error;
use crate::limits::{MAX_SCRIPT_BYTES, STEPS_PER_US};
use crate::plan::{Plan, integer, is};
use crate::reply::Shape;
use crate::{Args, NodeInfo};

const SCRIPT: Subcommands = Subcommands {
    parent: "SCRIPT",
    usages: &[
        ("script|load", "<script>"),
        ("script|exists", "<sha1> [<sha1> ...]"),
        ("script|flush", "[ASYNC | SYNC]"),
        ("script|kill", ""),
    ],
};

/// What `SCRIPT LOAD` spends on looking for syntax errors. Those of a longer script show when it is called.
const CHECK_STEPS: u64 = 500_000;
const CHECK_MEMORY_BYTES: usize = 1 << 20;

/// One of the four commands that call a script.
#[derive(Clone, Copy)]
pub(crate) struct Call {
    pub by_sha1: bool,
    pub is_read_only: bool,
}

impl Call {
    /// Reads `script numkeys [key ...] [arg ...]`.
    pub fn parse(self, args: Args, role: Rights, node: &dyn NodeInfo) -> Result<Eval, Error> {
        let (words, cache) = (&args[2..], node.scripts());
        let keys =
            usize::try_from(integer(args[1])?).or(Err(Error::Invalid("Number of keys can't be negative")))?;
        if keys > words.len() {
            return Err(Error::Invalid("Number of keys can't be greater than number of args"));
        }
        let (sha1, cached) = if self.by_sha1 {
            let sha1 = parse_sha1(args[0]).ok_or(Error::NoSuchScript)?;
            (sha1, cache.get(&sha1))
        } else {
            let sha1 = sha1_of(args[0])?;
            (sha1, Some(cache.insert(sha1, args[0], false)?))
        };
        let has_written = cached.as_ref().is_some_and(|cached| cached.has_written);
        let source = cached.map(|cached| cached.source);
        let is_read_only = self.is_read_only || source.as_deref().is_some_and(skein_lua::is_read_only);
        let words = words.iter().map(|word| Blob::new(word)).collect();
        Ok(Eval {
            sha1,
            source,
            words,
            keys,
            seed: node.draw_secret(),
            rights: role.into(),
            is_read_only,
            is_merged: false,
            has_written,
            is_procedure: false,
            level: node.level(),
        })
    }
}

pub fn plan(plan: &mut Plan, eval: Eval) -> Result<Shape, Error> {
    plan.push_key(plan.database().key(Blob::default()), Op::Eval(Box::new(eval))).map(|()| Shape::Script)
}

pub fn script(Context { client, node, out, work_bytes }: &mut Context, args: Args) -> Result<(), Error> {
    let cache = node.scripts();
    match (&args[0].to_ascii_lowercase()[..], &args[1..]) {
        (b"load", [source]) => {
            let sha1 = sha1_of(source)?;
            let mut budget =
                Budget { steps: CHECK_STEPS, memory_bytes: CHECK_MEMORY_BYTES, is_hurried: false };
            let began_us = node.cpu_us();
            let checked = skein_lua::check(&sha1, source, &mut budget);
            let timed_steps = node.cpu_us().saturating_sub(began_us) * STEPS_PER_US;
            **work_bytes += Eval::work_bytes(timed_steps.max(CHECK_STEPS - budget.steps)) as usize;
            if let Err(Failure::Error(text)) = checked {
                return Err(Error::Script(String::from_utf8_lossy(&text).into_owned()));
            }
            cache.insert(sha1, source, true)?;
            out.bulk(sha1.map(|byte| format!("{byte:02x}")).concat());
        }
        (b"exists", sha1s @ [_, ..]) => {
            out.array(sha1s.len());
            for sha1 in sha1s {
                out.integer(u8::from(parse_sha1(sha1).is_some_and(|sha1| cache.get(&sha1).is_some())));
            }
        }
        (b"flush", modes @ ([] | [_])) => {
            if modes.iter().any(|mode| !is(mode, "ASYNC") && !is(mode, "SYNC")) {
                return Err(Error::Invalid("SCRIPT FLUSH only support SYNC|ASYNC option"));
            }
            client.login.permits_for_all("script|flush", Rights::ReadWrite)?;
            cache.clear();
            out.ok();
        }
        // A script stops at its limits and blocks no other client, so there is never one to kill.
        (b"kill", []) => return Err(Error::Script("NOTBUSY No scripts in execution right now.".into())),
        _ => return SCRIPT.fall_back(args[0], out),
    }
    Ok(())
}

/// `SCRIPT LOAD`, `FLUSH` and `EXISTS` use the cache as they are read, even in a block, since `EVALSHA` finds its script at that time.
pub fn acts_at_once(command: &str, args: Args) -> bool {
    command == "script"
        && args.first().is_some_and(|verb| ["LOAD", "FLUSH", "EXISTS"].iter().any(|it| is(verb, it)))
}

/// Whether a request may have the node compile for milliseconds.
pub fn may_compile_long(words: Args) -> bool {
    const QUICK_SOURCE_BYTES: usize = 2 << 10;
    matches!(words, [name, _, source] if source.len() > QUICK_SOURCE_BYTES && is(name, "SCRIPT"))
}

fn sha1_of(source: &[u8]) -> Result<[u8; 20], Error> {
    if source.len() > MAX_SCRIPT_BYTES { Err(Error::SourceTooLarge) } else { Ok(skein_lua::sha1(source)) }
}

fn parse_sha1(hex: &[u8]) -> Option<[u8; 20]> {
    let (pairs, []) = hex.as_chunks::<2>() else { return None };
    let digit = |digit: u8| char::from(digit).to_digit(16);
    let mut sha1 = [0; 20];
    for (byte, [high, low]) in sha1.iter_mut().zip(<&[_; 20]>::try_from(pairs).ok()?) {
        *byte = (digit(*high)? << 4 | digit(*low)?) as u8;
    }
    Some(sha1)
}
