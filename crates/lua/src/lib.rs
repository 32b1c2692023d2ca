//! The Lua 5.1 environment of Redis scripts, as a sandbox.
//!
//! Each thread has one interpreter. Before every run its whole heap is overwritten with a snapshot that
//! was taken just after the script was compiled. So a run sees nothing of an earlier one, and its result
//! and its step count depend only on its [`Invocation`], its [`Budget`] and the replies of its [`Host`].
//! `journal/lua-sandbox.md` has the reasons and the measurements.

mod api;
mod json_settings;
mod library;
mod long_brackets;
mod meter;
mod number;
mod random;
mod resp;
mod run_state;
mod sandbox;
mod source;
#[allow(unsafe_code)]
mod vm;

pub use api::{Budget, Failure, Host, Invocation, Stop, sha1};
pub use meter::ignore_cpu_time;
pub use number::write_general;
pub use source::compile_steps;

/// Runs a script, and appends its return value to `reply` as RESP3. A failure appends nothing.
///
/// A hostile script can use up to 1 MiB of the thread's stack.
///
/// A script that *returns* an error, as in `return redis.error_reply('no')`, has not failed: the reply
/// then starts with `-`. Compiling is charged on every run, whether or not the script was cached.
pub fn run<W: AsRef<[u8]>>(
    invocation: &Invocation<W>,
    host: &mut dyn Host,
    budget: &mut Budget,
    reply: &mut Vec<u8>,
) -> Result<(), Failure> {
    let start = reply.len();
    sandbox::with(|sandbox| sandbox.run(invocation, host, budget, reply))
        .inspect_err(|_| reply.truncate(start))
}

/// Compiles a script without running it, for `SCRIPT LOAD`.
pub fn check(sha1: &[u8; 20], source: &[u8], budget: &mut Budget) -> Result<(), Failure> {
    sandbox::with(|sandbox| sandbox.check(sha1, source, budget))
}

/// Whether a `#!lua flags=no-writes` first line forbids writes. [`run`] and [`check`] validate that line.
pub fn is_read_only(source: &[u8]) -> bool {
    source::parse(source).is_ok_and(|source| source.is_read_only)
}
