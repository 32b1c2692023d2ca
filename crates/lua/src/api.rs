//! The types that a caller passes in and gets back.

/// What a run may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Budget {
    /// Decremented by what a run uses. A step is about one VM instruction, or 5 to 10 ns of other work.
    ///
    /// A few instructions can take far longer than a step, such as comparing two long strings. So a run
    /// also ends with [`Failure::OutOfSteps`] once it has had 6 ms of CPU time plus 20 ns for each step,
    /// or if a table gets more keys than that time could rehash if all collided: 4,096 keys for 500,000
    /// steps, and 65,536 for 100 million. Array items do not count.
    pub steps: u64,
    /// The limit on the script's heap, including its code and garbage that is not yet collected.
    pub memory_bytes: usize,
    /// The run gets 0.1 ms of CPU time instead of the 6 ms. That is for a first try with few steps, which can be repeated
    /// with more.
    pub is_hurried: bool,
}

/// A script and its inputs.
#[derive(Debug)]
pub struct Invocation<'a, W: AsRef<[u8]>> {
    /// The [`sha1`] of `source`. It is the key of the compile cache, and names the script in errors.
    pub sha1: &'a [u8; 20],
    /// The script's text.
    pub source: &'a [u8],
    /// The script's `KEYS`.
    pub keys: &'a [W],
    /// The script's `ARGV`.
    pub args: &'a [W],
    /// Seeds `math.random`.
    pub random_seed: u64,
}

/// The host ends the run. No `pcall` can catch it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stop;

/// Runs a script's commands.
pub trait Host {
    /// Runs one command and appends its RESP reply (RESP3 if `resp3`, that is after `redis.setresp(3)`).
    /// An error reply is raised by `redis.call` and returned by `redis.pcall`. `words` is never empty.
    fn call(&mut self, words: &[&[u8]], resp3: bool, reply: &mut Vec<u8>) -> Result<(), Stop>;

    /// The same for a call that stands as a statement. The script cannot see its reply, unless that is an error.
    fn call_as_statement(&mut self, words: &[&[u8]], resp3: bool, reply: &mut Vec<u8>) -> Result<(), Stop> {
        self.call(words, resp3, reply)
    }

    /// Comes before each call. Calls from the same place in the script have the same `site`.
    fn set_site(&mut self, _site: usize) {}
}

/// Why a script returned nothing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Failure {
    /// The script did not compile, or raised an error. This is the text of the error reply as Redis 7
    /// words it, without the `-` and the CRLF. It has no line break, and is little over 4 KiB at most.
    Error(Vec<u8>),
    /// The budget's steps ran out.
    OutOfSteps,
    /// The budget's memory ran out.
    OutOfMemory,
    /// The host returned [`Stop`].
    Stopped,
}

/// The digest by which `EVALSHA` names a script.
pub fn sha1(source: &[u8]) -> [u8; 20] {
    sha1_smol::Sha1::from(source).digest().bytes()
}
