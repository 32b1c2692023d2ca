//! The sandbox against a real Redis, and against hostile scripts.

#![allow(clippy::unwrap_used)]

mod attacks;
mod contract;
mod like_redis;

use skein_lua::{Budget, Failure, Host, Invocation, Stop};

/// What a node grants a script on its event loop, and then on a worker thread.
const SMALL: Budget = Budget { steps: 100_000, memory_bytes: 1 << 20, is_hurried: false };
const LARGE: Budget = Budget { steps: 100_000_000, memory_bytes: 32 << 20, is_hurried: false };

/// Answers `STOP` by stopping the run, `RAW x` with x as it is, and anything else with `OK`.
#[derive(Default)]
struct FakeHost {
    calls: usize,
}

impl Host for FakeHost {
    fn call(&mut self, words: &[&[u8]], _: bool, reply: &mut Vec<u8>) -> Result<(), Stop> {
        self.calls += 1;
        reply.extend_from_slice(match words {
            [b"STOP"] => return Err(Stop),
            [b"RAW", raw] => raw,
            _ => b"+OK\r\n",
        });
        Ok(())
    }
}

fn run_on(host: &mut dyn Host, source: &str, args: &[&str], budget: &mut Budget) -> Result<Vec<u8>, Failure> {
    let (source, mut reply) = (source.as_bytes(), Vec::new());
    let invocation =
        Invocation { sha1: &skein_lua::sha1(source), source, keys: &["k"], args, random_seed: 1 };
    skein_lua::run(&invocation, host, budget, &mut reply).map(|()| reply)
}

/// The reply with spaces for its line breaks, or the failure.
fn outcome(source: &str, mut budget: Budget) -> String {
    match run_on(&mut FakeHost::default(), source, &[], &mut budget) {
        Ok(reply) => String::from_utf8_lossy(&reply).replace("\r\n", " ").trim_end().to_owned(),
        Err(Failure::Error(text)) => String::from_utf8_lossy(&text).into_owned(),
        Err(failure) => format!("{failure:?}"),
    }
}

/// The lines of a table of cases, without blank lines and comments.
fn cases(table: &str) -> impl Iterator<Item = &str> {
    table.lines().filter(|line| !line.is_empty() && !line.starts_with("--"))
}
