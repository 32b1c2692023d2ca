//! Size limits. The frontend rejects larger requests, so the layers below it need not check.

/// The latest deadline of a hash's field, and its longest lifetime, as in Redis.
pub const MAX_FIELD_TIME_MS: u64 = (1 << 46) - 1;

/// The longest key, token, or name of a consumer or its group.
pub const MAX_KEY_BYTES: usize = 4 << 10;
/// The longest value.
pub const MAX_VALUE_BYTES: usize = 1 << 20;
/// The largest entry of a stream, with the overhead of each name and value.
pub const MAX_STREAM_ENTRY_BYTES: usize = 2 * MAX_VALUE_BYTES;
/// The most operations in one transaction, watched keys included.
pub const MAX_STEPS: usize = 10_000;
/// The same without scripts, if the operations that directly follow one on the same key are left out of that count. A key takes
/// a leader far longer than a further step on it, such as one more field of an `HSET`.
pub const MAX_STEPS_WITH_REPEATS: usize = 50_000;
/// The most operations of a script, from level 5 on. The checks of their results do not count. A leader runs them all in one
/// turn, which must stay under 250 ms. No vote depends on this; see `journal/large-scripts.md`.
pub const MAX_SCRIPT_OPERATIONS: usize = 70_000;
/// The most bytes of keys and values in one transaction.
pub const MAX_TRANSACTION_BYTES: usize = 8 << 20;
/// The most bytes of keys and values that a part may have while its shard's disks are full.
pub const MAX_PART_WHEN_FULL_BYTES: usize = 512 << 10;
/// The most bytes of values that a transaction may read.
pub const MAX_OUTPUT_BYTES: usize = 8 << 20;
/// What each field of a hash counts for besides its name and its value.
pub const FIELD_OVERHEAD_BYTES: usize = 48;
/// What each element in a step or in an array output counts for besides its own bytes.
pub const ELEMENT_OVERHEAD_BYTES: usize = 32;
/// The most that a transaction may [cost](crate::Cost) on one shard. Only running it shows that, so it is the one limit
/// besides the outputs' that shards check.
pub const MAX_COST_BYTES: u64 = 32 << 20;
pub(crate) const MAX_SCRIPT_COST_BYTES: u64 = MAX_COST_BYTES / 2;
/// A shard runs no further member of a batch once the earlier ones have cost this much.
pub const MAX_BATCH_COST_BYTES: u64 = 2 << 20;
/// The most members of a batch that has scripts.
pub const MAX_RUNS_IN_BATCH: usize = 256;
/// What reading or writing a record costs besides its key and its value.
pub const RECORD_COST_BYTES: u64 = 256;
/// Work up to this cost is cheap enough to do on any thread at any time, and a record up to this size is *small*.
pub const CHEAP_COST_BYTES: u64 = 16 << 10;
/// The length of the longest 64-bit integer in decimal.
pub(crate) const MAX_INTEGER_BYTES: usize = 20;
