//! Transactions, the tokens that make them safe to resend, and how they end.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::SystemTime;

use skein_data::limits::MAX_KEY_BYTES;
use smallvec::SmallVec;

use crate::command::KeySlots;
use crate::encode::{put_command, put_length};
use crate::script::{Script, ScriptEncoding};
use crate::{Command, Error, Reply};

/// Steps that take effect together or not at all, on any shards. It goes to the leader of its first key.
#[derive(Clone, Debug)]
pub struct Transaction {
    steps: usize,
    /// The steps, without the first two words of each call of a script.
    encoded: Vec<u8>,
    /// The scripts, each with the place in `encoded` where those words belong.
    scripts: SmallVec<[(usize, Script); 1]>,
    pub(crate) key_slots: KeySlots,
    /// Why one of its commands must not be sent.
    pub(crate) flaw: Option<&'static str>,
}

impl Default for Transaction {
    fn default() -> Self {
        let encoded = Vec::with_capacity(768);
        Self { steps: 0, encoded, scripts: SmallVec::new(), key_slots: KeySlots::default(), flaw: None }
    }
}

impl Transaction {
    /// A transaction with no steps yet.
    pub fn new() -> Self {
        Self::default()
    }

    /// Declines unless `key` exists.
    #[must_use]
    pub fn require_exists(self, key: impl AsRef<[u8]>) -> Self {
        self.step(&[b"REQUIRE", key.as_ref(), b"EXISTS"])
    }

    /// Declines if `key` exists.
    #[must_use]
    pub fn require_absent(self, key: impl AsRef<[u8]>) -> Self {
        self.step(&[b"REQUIRE", key.as_ref(), b"ABSENT"])
    }

    /// Declines unless `key` holds `value`.
    #[must_use]
    pub fn require_equal(self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Self {
        self.step(&[b"REQUIRE", key.as_ref(), b"EQ", value.as_ref()])
    }

    /// Declines if `key` holds `value`.
    #[must_use]
    pub fn require_different(self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Self {
        self.step(&[b"REQUIRE", key.as_ref(), b"NE", value.as_ref()])
    }

    /// Declines if the counter `key` is below `least`. A missing key counts as 0.
    #[must_use]
    pub fn require_at_least(self, key: impl AsRef<[u8]>, least: i64) -> Self {
        self.step(&[b"REQUIRE", key.as_ref(), b"GE", itoa::Buffer::new().format(least).as_bytes()])
    }

    /// Declines if the counter `key` is above `most`. A missing key counts as 0.
    #[must_use]
    pub fn require_at_most(self, key: impl AsRef<[u8]>, most: i64) -> Self {
        self.step(&[b"REQUIRE", key.as_ref(), b"LE", itoa::Buffer::new().format(most).as_bytes()])
    }

    /// Stores `value` under `key`.
    #[must_use]
    pub fn set(self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Self {
        self.step(&[b"SET", key.as_ref(), value.as_ref()])
    }

    /// Adds to the counter `key` without looking at the sum, so that adds need not wait for one another.
    #[must_use]
    pub fn add(self, key: impl AsRef<[u8]>, amount: i64) -> Self {
        self.step(&[b"ADD", key.as_ref(), itoa::Buffer::new().format(amount).as_bytes()])
    }

    /// Any other command, or a call of a [`Script`], as one step.
    #[must_use]
    pub fn command(mut self, command: Command) -> Self {
        self.steps += 1;
        self.flaw = self.flaw.or(command.flaw(true));
        self.key_slots.extend(&command.key_slots);
        put_length(&mut self.encoded, b'*', command.words);
        self.scripts.extend(command.script.map(|script| (self.encoded.len(), script)));
        self.encoded.extend_from_slice(&command.encoded);
        self
    }

    /// The same transaction with its scripts in full.
    #[must_use]
    pub fn with_sources(self) -> Self {
        let mut encoded = Vec::new();
        self.encode_steps(ScriptEncoding::Source, &mut encoded);
        Self { encoded, scripts: SmallVec::new(), ..self }
    }

    /// Adds a command whose second word is its only key.
    fn step(mut self, words: &[&[u8]]) -> Self {
        self.steps += 1;
        self.key_slots.touch(words[1]);
        put_command(&mut self.encoded, words);
        self
    }

    /// How many replies the block gets without `ASYNC`: to `MULTI`, `ONCE`, each step and `EXEC`.
    pub(crate) fn replies(&self) -> usize {
        self.steps + 3
    }

    pub(crate) fn encode(&self, token: &Token, encoding: ScriptEncoding, output: &mut Vec<u8>) {
        output.reserve(self.encoded.len() + token.name.len() + 96 + 64 * self.scripts.len());
        put_command(output, &[b"MULTI"]);
        token.encode(b"ONCE", output);
        self.encode_steps(encoding, output);
        put_command(output, &[b"EXEC"]);
    }

    fn encode_steps(&self, encoding: ScriptEncoding, output: &mut Vec<u8>) {
        let mut copied = 0;
        for &(place, ref script) in &self.scripts {
            output.extend_from_slice(&self.encoded[copied..place]);
            output.extend_from_slice(script.head(encoding));
            copied = place;
        }
        output.extend_from_slice(&self.encoded[copied..]);
    }
}

/// Names one transaction, so that sending it again cannot apply it again.
///
/// [`Client::commit`](crate::Client::commit) makes one up. Make your own, and save it first, if you must
/// learn the outcome even after your own process has crashed.
///
/// A token and its clones know whether they may have been sent. If so, [`Client::commit_as`](crate::Client::commit_as)
/// waits for the outcome, since a refusal says nothing about the earlier attempt.
#[derive(Clone, Debug)]
pub struct Token {
    name: SmallVec<[u8; 64]>,
    sent_ms: u64,
    /// How many calls have begun to send it, and have not been [ended](Self::end_sole_call).
    calls: Arc<AtomicU64>,
}

impl PartialEq for Token {
    fn eq(&self, other: &Self) -> bool {
        (&self.name, self.sent_ms) == (&other.name, other.sent_ms)
    }
}

impl Eq for Token {}

impl Token {
    /// A token that is about to be sent for the first time. It is placed like a key, so give it the `{tag}`
    /// of a key in the transaction, or it involves one more shard.
    pub fn new(name: impl AsRef<[u8]>) -> Self {
        let since_epoch = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let sent_ms = since_epoch.as_millis() as u64;
        Self { name: SmallVec::from_slice(name.as_ref()), sent_ms, calls: Arc::default() }
    }

    /// A token that was saved as its [`name`](Self::name) and [`sent_ms`](Self::sent_ms), and may have been sent.
    pub fn restore(name: impl AsRef<[u8]>, sent_ms: u64) -> Self {
        Self { name: SmallVec::from_slice(name.as_ref()), sent_ms, calls: Arc::new(1.into()) }
    }

    /// Its name.
    pub fn name(&self) -> &[u8] {
        &self.name
    }

    /// When it was first sent, in Unix milliseconds.
    pub fn sent_ms(&self) -> u64 {
        self.sent_ms
    }

    /// Why no node would take it, not even to tell its outcome.
    pub(crate) fn flaw(&self) -> Option<&'static str> {
        if self.name.len() > MAX_KEY_BYTES {
            Some("ERR the token's name is too long")
        } else {
            i64::try_from(self.sent_ms).is_err().then_some("ERR the token's time is out of range")
        }
    }

    pub(crate) fn begin_call(&self) {
        self.calls.fetch_add(1, SeqCst);
    }

    /// Whether another call than the present one may have sent it, perhaps with other commands.
    pub(crate) fn has_other_calls(&self) -> bool {
        self.calls.load(SeqCst) > 1
    }

    /// Ends a call that has applied nothing, unless another call may have. Returns whether it did.
    pub(crate) fn end_sole_call(&self) -> bool {
        self.calls.compare_exchange(1, 0, SeqCst, SeqCst).is_ok()
    }

    pub(crate) fn encode(&self, command: &[u8], output: &mut Vec<u8>) {
        let mut digits = itoa::Buffer::new();
        put_command(output, &[command, &self.name, b"SENT", digits.format(self.sent_ms).as_bytes()]);
    }
}

/// How a transaction ended. Unless it committed, nothing was applied.
#[derive(Clone, Debug, PartialEq, Eq)]
#[must_use]
pub enum Outcome {
    /// It is saved. There is one reply for each step.
    Committed(Vec<Reply>),
    /// A requirement was false.
    Declined {
        /// The first false one's place among all the steps, from 0.
        step: usize,
    },
    /// The first false requirement was one that a script made.
    DeclinedInScript {
        /// The script's place among all the steps, from 0.
        step: usize,
        /// The requirement's place among the script's calls of `redis.call` and `redis.pcall`, from 0.
        call: usize,
    },
    /// A watched key changed, or the token had been [settled](crate::Client::settle).
    Conflict,
}

impl Outcome {
    /// Reads `EXEC`'s reply. The server counts `ONCE` as the first step; the caller does not.
    pub(crate) fn of(reply: Reply) -> Result<Self, Error> {
        match reply {
            Reply::Array(mut replies) if !replies.is_empty() => {
                replies.remove(0);
                Ok(Self::Committed(replies))
            }
            Reply::Nil => Ok(Self::Conflict),
            Reply::Error(ref text) if text.starts_with("DECLINED ") => {
                Self::of_decline(text).ok_or(Error::Unexpected(reply))
            }
            other => Err(Error::of(other)),
        }
    }

    /// Reads the `DECLINED` error of a block that begins with `ONCE`.
    pub fn of_decline(error: &str) -> Option<Self> {
        let (position, reason) = error.strip_prefix("DECLINED ")?.split_once(' ')?;
        let step = position.parse::<usize>().ok()?.checked_sub(1)?;
        Some(match reason.strip_prefix("the requirement in call ") {
            Some(rest) => Self::DeclinedInScript { step, call: rest.split(' ').next()?.parse().ok()? },
            None => Self::Declined { step },
        })
    }
}
