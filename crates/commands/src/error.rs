//! Every error reply. Where Redis has the same error, the text is Redis's.

use skein_data::limits::{
    MAX_COST_BYTES, MAX_KEY_BYTES, MAX_OUTPUT_BYTES, MAX_STEPS, MAX_STREAM_ENTRY_BYTES,
    MAX_TRANSACTION_BYTES, MAX_VALUE_BYTES,
};
use skein_data::script::Recorder;
use skein_data::{Level, Rights, StepError};

use crate::limits::{MAX_CLIENT_NAME_BYTES, MAX_REQUEST_BYTES, MAX_WORDS};
use crate::limits::{MAX_SCRIPT_BYTES, MAX_SCRIPT_MEMORY_BYTES, MAX_SCRIPT_STEPS};

/// An error reply. Its first word is its code.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Error {
    #[error("ERR Protocol error: {0}")]
    Protocol(#[from] ProtocolError),
    #[error("ERR unknown command '{name}', with args beginning with: {args}")]
    UnknownCommand { name: String, args: String },
    #[error("ERR Unknown Redis command called from script: '{0}'")]
    UnknownCall(String),
    #[error("ERR unknown subcommand '{name}'. Try {parent} HELP.")]
    UnknownSubcommand { parent: &'static str, name: String },
    #[error("ERR unknown subcommand or wrong number of arguments for '{name}'. Try {parent} HELP.")]
    SubcommandSyntax { parent: &'static str, name: String },
    #[error("ERR wrong number of arguments for '{0}' command")]
    Arity(&'static str),
    #[error("ERR syntax error")]
    Syntax,
    #[error("ERR value is not an integer or out of range")]
    NotAnInteger,
    #[error("ERR increment or decrement would overflow")]
    Overflow,
    #[error("ERR invalid expire time in '{0}' command")]
    ExpireTime(&'static str),
    #[error("ERR Unsupported option {0}")]
    UnsupportedOption(String),
    #[error("WRONGTYPE Operation against a key holding the wrong kind of value")]
    WrongType,
    #[error("WRONGTYPE Key is not a valid HyperLogLog string value.")]
    NoHyperLogLog,
    #[error("INVALIDOBJ Corrupted HLL object detected")]
    CorruptHyperLogLog,
    #[error("BUSYKEY Target key name already exists.")]
    KeyExists,
    #[error("BUSYGROUP Consumer Group name already exists")]
    GroupExists,
    #[error("NOGROUP {0}")]
    NoGroup(String),
    #[error("ERR Unrecognized XCLAIM option '{0}'")]
    UnknownClaimOption(String),
    #[error("ERR Bad data format: Skein cannot hold {0}")]
    UnsupportedPayload(String),
    #[error("NOPROTO unsupported protocol version")]
    NoSuchProtocol,
    #[error("ERR Syntax error in HELLO option '{0}'")]
    HelloOption(String),
    #[error("ERR {0} can not be used {1}")]
    Misplaced(String, &'static str),
    #[error("ERR nothing runs after ONCE or REQUIRE outside MULTI, until EXEC, DISCARD or RESET")]
    MultiMissing,
    #[error("NOAUTH Authentication required.")]
    NoAuth,
    #[error("WRONGPASS invalid username-password pair or user is disabled.")]
    WrongPassword,
    #[error(
        "NOPERM this user has no permissions to run the '{command}' command; that takes the {needed} role"
    )]
    NoPermission { command: &'static str, needed: Rights },
    #[error(
        "NOPERM this user has no permissions to run the '{0}' command; that takes a user without restrictions"
    )]
    Restricted(&'static str),
    /// With its name, which only `ACL DRYRUN` tells.
    #[error("NOPERM No permissions to access a {0}")]
    Denied(Denied, String),
    #[error(
        "ERR this needs level {needed}, and the cluster is at level {active}; once all its nodes run this version, \
         run `skein upgrade --finalize`"
    )]
    LevelNotActive { needed: Level, active: Level },
    /// An error that is specific to one command.
    #[error("ERR {0}")]
    Invalid(&'static str),

    #[error("ERR key is too large: the limit is {MAX_KEY_BYTES} bytes")]
    KeyTooLarge,
    #[error("ERR value is too large: the limit is {MAX_VALUE_BYTES} bytes")]
    ValueTooLarge,
    #[error("ERR stream entry is too large: the limit is {MAX_STREAM_ENTRY_BYTES} bytes")]
    StreamEntryTooLarge,
    #[error("ERR group or consumer name is too large: the limit is {MAX_KEY_BYTES} bytes")]
    GroupNameTooLarge,
    #[error("ERR client name is too large: the limit is {MAX_CLIENT_NAME_BYTES} bytes")]
    NameTooLarge,
    #[error("ERR Unknown client type '{0}'")]
    UnknownClientType(String),
    #[error("UNBLOCKED client unblocked via CLIENT UNBLOCK")]
    Unblocked,
    #[error("ERR request is too large: the limits are {MAX_WORDS} words and {MAX_REQUEST_BYTES} bytes")]
    RequestTooLarge,
    #[error(
        "ERR transaction is too large: the limits are {MAX_STEPS} operations and {MAX_TRANSACTION_BYTES} \
         bytes, watched keys included; split it"
    )]
    TransactionTooLarge,
    #[error(
        "ERR transaction is too large: the limit is {} operations, with each field of a hash; split it",
        skein_data::limits::MAX_STEPS_WITH_REPEATS
    )]
    TooManyRepeats,
    #[error(
        "ERR transaction is too large: a script may have {MAX_STEPS} keys, {MAX_TRANSACTION_BYTES} bytes of keys and \
         values, and {} bytes with {} more for each operation; split it",
        skein_data::script::Recorder::MAX_COST_BYTES,
        skein_data::limits::RECORD_COST_BYTES
    )]
    ScriptHasTooManySteps,
    #[error(
        "ERR transaction is too large: a script may have {} operations, and {MAX_TRANSACTION_BYTES} bytes of \
         keys and values; split it",
        skein_data::limits::MAX_SCRIPT_OPERATIONS
    )]
    ScriptHasTooManyOperations,
    #[error(
        "ERR reply is too large: the limit is {MAX_OUTPUT_BYTES} bytes; read fewer keys at once, or use HSCAN"
    )]
    OutputTooLarge,
    #[error("ERR reply is too large: the limit is {MAX_OUTPUT_BYTES} bytes; use SCAN")]
    TooManyKeys,
    #[error("CLUSTERDOWN this node's shard is being removed; fetch the slot map again")]
    ShardLeaves,
    #[error(
        "ERR transaction is too expensive: the limit is {MAX_COST_BYTES} bytes of keys and values read and written \
         on one shard; split it"
    )]
    TooExpensive,
    #[error("ERR too many of the hash's field names collide; use another name")]
    FieldsCollide,
    #[error("ERR the collection is full")]
    CollectionFull,
    #[error("ERR at least 1 input key is needed for '{0}' command")]
    NoInputKeys(&'static str),
    #[error(
        "ERR the command would read or copy too much: the limits are {MAX_STEPS} operations and {MAX_OUTPUT_BYTES} \
         bytes; nothing was applied"
    )]
    ProcedureTooLarge,
    #[error("{}", skein_data::PTTL_OF_TWO_SHARDS)]
    PttlOfTwoShards,

    #[error("NOSCRIPT No matching script. Please use EVAL.")]
    NoSuchScript,
    /// An error in a script's own words, with its code.
    #[error("{0}")]
    Script(String),
    #[error("ERR script is too large: the limit is {MAX_SCRIPT_BYTES} bytes")]
    SourceTooLarge,
    #[error("ERR script ran for too long: the limit is {MAX_SCRIPT_STEPS} steps; nothing was applied")]
    ScriptTooLong,
    #[error(
        "ERR script used too much memory: the limit is {MAX_SCRIPT_MEMORY_BYTES} bytes; nothing was applied"
    )]
    ScriptTooLarge,
    #[error(
        "ERR script is too expensive: the limit is {} bytes of keys and values read and written; split it",
        Recorder::MAX_COST_BYTES
    )]
    ScriptTooExpensive,
    #[error(
        "ERR script is too expensive: the limit is a cost of {} bytes; split it",
        Recorder::MAX_LARGE_COST_BYTES
    )]
    LargeScriptTooExpensive,
    #[error("ERR script reads too much, or in too many rounds; declare its keys, or split it")]
    ScriptReadsTooMuch,
    #[error("ERR call {call} of the script failed: {}", cause.to_string().trim_start_matches("ERR "))]
    InCall { call: u32, cause: Box<Error> },
    #[error("DECLINED {index} the requirement in call {call} of the script is not met; nothing was applied")]
    DeclinedInCall { index: usize, call: u32 },

    #[error("EXECABORT Transaction discarded because of previous errors.")]
    AbortedEarlier,
    #[error("EXECABORT Transaction discarded because of: {}", .0.to_string().trim_start_matches("ERR "))]
    Aborted(Box<Error>),
    #[error("ERR command {index} failed: {}", cause.to_string().trim_start_matches("ERR "))]
    InCommand { index: usize, cause: Box<Error> },
    #[error("DECLINED {0} the requirement is not met; nothing was applied")]
    Declined(usize),
    #[error("DECLINED {index} {name} (the requirement is not met; nothing was applied)")]
    DeclinedByName { index: usize, name: String },
    #[error("ERR the reply was not saved with this token; send the block again to get it")]
    ReplyNotSaved,
    #[error("DECLINED a requirement is not met; nothing was applied")]
    DeclinedSomewhere,
    #[error("REFUSED {0}")]
    Refused(String),
    #[error("ERR this token was used for other commands; give each transaction a token of its own")]
    TokenMisused,
    #[error("ERR a token needs SENT and the Unix time in milliseconds at which it was first sent")]
    SentMissing,
    #[error("EXPIRED the token is too old to tell whether it was used; read the data to find out")]
    TokenExpired,
    #[error(
        "ERR SENT is more than a week in the future; give a Unix time in milliseconds, and check the clocks of \
         client and server"
    )]
    SentInFuture,
    #[error(
        "ERR Can't execute '{0}': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context"
    )]
    Subscribed(&'static str),
}

/// What a restricted user has been denied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Denied {
    #[error("key")]
    Key,
    #[error("channel")]
    Channel,
    #[error("database")]
    Database,
}

/// Input after which requests and replies can no longer be matched, so that the connection must end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum ProtocolError {
    #[error("invalid multibulk length")]
    ArrayLength,
    #[error("invalid bulk length")]
    BulkLength,
    #[error("expected '$', got '{}'", .0.escape_ascii())]
    NotBulk(u8),
    #[error("expected CRLF after a bulk string")]
    BulkEnd,
    #[error("too big inline request")]
    InlineTooLong,
    #[error("too much was sent before AUTH")]
    Unauthenticated,
    #[error("unbalanced quotes in request")]
    Quotes,
    #[error(
        "ASYNC takes an id from 0 to 2^63-1 and a DB from 0 to 15, and comes before a command or a whole MULTI block"
    )]
    Async,
}

impl Error {
    /// The gate in front of all that a level adds.
    pub fn unless_active(needed: Level, active: Level) -> Result<(), Self> {
        if needed <= active { Ok(()) } else { Err(Self::LevelNotActive { needed, active }) }
    }

    pub fn level_is_unknown() -> Self {
        Self::Refused(
            "this node has not heard the cluster's level yet, or an upgrade is being finalized; try again"
                .into(),
        )
    }

    /// The reply to an `EXEC` that this error has aborted.
    pub fn aborts(self) -> Self {
        Self::Aborted(Box::new(self))
    }

    /// Attributes the error to the queued command at `index`.
    pub fn in_command(self, index: usize) -> Self {
        Self::InCommand { index, cause: Box::new(self) }
    }

    pub fn unknown_command(name: &[u8], args: crate::Args) -> Self {
        let mut listed = String::new();
        for arg in args {
            let Some(room @ 1..) = QUOTED_BYTES.checked_sub(listed.len()) else { break };
            listed += &format!("'{}' ", quote(&arg[..arg.len().min(room)]));
        }
        Self::UnknownCommand { name: quote(name), args: listed }
    }
}

impl From<StepError> for Error {
    fn from(error: StepError) -> Self {
        match error {
            StepError::WrongType => Self::WrongType,
            StepError::NotAnInteger => Self::NotAnInteger,
            StepError::FieldNotAnInteger => Self::Invalid("hash value is not an integer"),
            StepError::NoHyperLogLog => Self::NoHyperLogLog,
            StepError::CorruptHyperLogLog => Self::CorruptHyperLogLog,
            StepError::NotAFloat => Self::Invalid("value is not a valid float"),
            StepError::NotFinite => Self::Invalid("increment would produce NaN or Infinity"),
            StepError::Overflow => Self::Overflow,
            StepError::ValueTooLarge => Self::ValueTooLarge,
            StepError::OutputTooLarge => Self::OutputTooLarge,
            StepError::TooExpensive => Self::TooExpensive,
            StepError::FieldsCollide => Self::FieldsCollide,
            StepError::CollectionFull => Self::CollectionFull,
            StepError::ScoreIsNan => Self::Invalid("resulting score is not a number (NaN)"),
            StepError::FieldNotAFloat => Self::Invalid("hash value is not a float"),
            StepError::IncrementNotFinite => Self::Invalid("value is NaN or Infinity"),
            StepError::WatchTooOld => {
                Self::Invalid("a missing key was watched for too long; start again from WATCH")
            }
            StepError::NoSuchKey => Self::Invalid("no such key"),
            StepError::IndexOutOfRange => Self::Invalid("index out of range"),
            StepError::StreamIdNotNew => {
                Self::Invalid("The ID specified in XADD is equal or smaller than the target stream top item")
            }
            StepError::StreamIdsExhausted => {
                Self::Invalid("The stream has exhausted the last possible ID, unable to add more items")
            }
            StepError::LastIdBelowEntry => {
                Self::Invalid("The ID specified in XSETID is smaller than the target stream top item")
            }
            StepError::LastIdBelowDeleted => {
                Self::Invalid("The ID specified in XSETID is smaller than current max_deleted_entry_id")
            }
            StepError::TooFewEntriesAdded => Self::Invalid(
                "The entries_added specified in XSETID is smaller than the target stream length",
            ),
            StepError::NoSuchGroup => Self::NoGroup("No such key or consumer group".into()),
            StepError::GroupExists => Self::GroupExists,
            StepError::PageUnknown => Self::ScriptReadsTooMuch,
        }
    }
}

const QUOTED_BYTES: usize = 128;

/// The prefix of an argument that an error may quote.
pub(crate) fn quote(word: &[u8]) -> String {
    String::from_utf8_lossy(&word[..word.len().min(QUOTED_BYTES)]).into_owned()
}
