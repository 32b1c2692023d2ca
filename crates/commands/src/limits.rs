//! Limits on the memory and work of one connection. The limits on data are in [`skein_data::limits`].

use skein_data::limits::{MAX_STEPS, MAX_TRANSACTION_BYTES, MAX_VALUE_BYTES};

/// The longest inline command, as in Redis.
pub const MAX_INLINE_BYTES: usize = 64 << 10;
/// The most words in one request: enough for an `EXEC` that spends all of its steps on conditions.
pub const MAX_WORDS: usize = 3 * MAX_STEPS + 1;
/// The longest request on the wire: the largest transaction, and its framing.
pub const MAX_REQUEST_BYTES: usize = MAX_TRANSACTION_BYTES + 16 * MAX_WORDS;
/// The longest name that a client may give its connection.
pub const MAX_CLIENT_NAME_BYTES: usize = 1 << 10;

/// Whether a word of `length` bytes is too long at this index of a request, whose `name` has the index 0. Only the payload of
/// `RESTORE` may be longer than a value, for it holds a whole collection.
pub(crate) fn is_too_long<'a>(length: usize, index: usize, name: impl FnOnce() -> &'a [u8]) -> bool {
    length > MAX_VALUE_BYTES && !(index == 3 && name().eq_ignore_ascii_case(b"RESTORE"))
}

/// Before it has logged in, a connection is closed after this many commands.
pub const MAX_COMMANDS_BEFORE_LOGIN: usize = 32;
/// Before it has logged in, a connection is closed once an unfinished request is longer than this.
pub const MAX_REQUEST_BYTES_BEFORE_LOGIN: usize = 16 << 10;

/// Reading pauses while this many `ASYNC` units are running.
pub const MAX_ASYNC_UNITS: usize = 16 << 10;
/// Reading pauses while this many of them wait for the cluster's map, for they are all answered at once.
pub const MAX_ASYNC_MAPS: usize = 8;
/// Reading pauses while this many ordinary commands wait for their turn, or twice as many as a wide pipeline combines.
pub const MAX_WAITING_COMMANDS: usize = 1 << 10;
/// Reading pauses while the running and waiting commands take this much memory.
pub const MAX_PENDING_BYTES: usize = 32 << 20;
/// The most pipelined commands and blocks that share one transaction, unless the pipeline is wide.
pub const MAX_MERGED_COMMANDS: usize = 256;
/// The same for a **wide** pipeline: a long one, whose transactions have been going well.
pub const MAX_WINDOW_UNITS: usize = 8 << 10;
/// How many connections of a node may have a wide pipeline at once. Each can hold a few megabytes of waiting commands.
pub const MAX_WIDE_PIPELINES: usize = 4;
/// The most keys and values in a transaction that combines blocks, or that comes from a wide pipeline.
pub const MAX_COMBINED_BYTES: usize = 256 << 10;

/// Nothing new starts while this much output is unread. It is generous because many clients write a whole
/// pipeline before they read any of it, and would wait for ever once the node stops reading.
pub const PAUSE_OUTPUT_BYTES: usize = 32 << 20;
/// The connection is dropped when the replies to units already running take its unread output past this.
pub const MAX_UNREAD_OUTPUT_BYTES: usize = 128 << 20;

/// With less than this left of its budget, a connection runs only quick scripts. A longer script uses the budget up,
/// which moves the connection to the frontend's queue of busy ones. Otherwise thousands of connections could each take
/// a millisecond in the queue of quiet ones.
pub(crate) const AMPLE_BUDGET_BYTES: isize = 64 << 10;

/// The longest script.
pub const MAX_SCRIPT_BYTES: usize = 256 << 10;
/// The most steps of one run of a transaction's scripts. A step is about one instruction, and this is about half a second.
pub const MAX_SCRIPT_STEPS: u64 = 100_000_000;
/// A few Lua instructions are thousands of times slower than others, so a run is charged at least this many steps for each
/// microsecond of CPU time.
pub(crate) const STEPS_PER_US: u64 = 50;
/// The most memory of a script.
pub const MAX_SCRIPT_MEMORY_BYTES: usize = 32 << 20;
/// The most runs of one request. A script is run again for each round of keys that it must fetch from other shards.
pub const MAX_SCRIPT_RUNS: u32 = 1_024;
/// The most that it may fetch in all those rounds.
pub const MAX_SCRIPT_FETCH_BYTES: usize = 64 << 20;
/// A script that has lost conflicts for this long is refused.
pub const SCRIPT_RETRY_US: u64 = 1_000_000;
/// The most pipelined scripts that are merged into one transaction.
pub const MAX_MERGED_SCRIPTS: usize = 64;
/// Merged scripts that still need further rounds after this long are split, so that the first of them is answered soon.
pub(crate) const MERGED_SCRIPTS_US: u64 = 500_000;
/// A node forgets its oldest scripts once they take more than this.
pub const MAX_CACHED_SCRIPT_BYTES: usize = 16 << 20;
