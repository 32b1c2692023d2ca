//! Commands, and the slots of their keys.

use std::sync::LazyLock;

use skein_data::limits::MAX_STEPS;
use skein_data::{SLOTS, slot_of};
use smallvec::SmallVec;

use crate::encode::{put_length, put_word};
use crate::script::{Script, ScriptEncoding};

/// The most words that a node takes in a command.
const MAX_WORDS: usize = 3 * MAX_STEPS + 1;

/// One command. The client knows no command's grammar: you tell it which arguments are keys.
///
/// ```
/// # use skein_client::Command;
/// Command::new("SET").key("hold:{night-mail}:12").arg("ada").arg("EX").integer(600);
/// ```
#[derive(Clone, Debug)]
pub struct Command {
    pub(crate) words: usize,
    /// The script that it calls, which stands for its first two words.
    pub(crate) script: Option<Script>,
    /// The other words.
    pub(crate) encoded: Vec<u8>,
    pub(crate) key_slots: KeySlots,
}

impl Command {
    /// Starts the command `name`.
    pub fn new(name: &str) -> Self {
        let encoded = Vec::with_capacity(128);
        Self { words: 0, script: None, encoded, key_slots: KeySlots::default() }.arg(name)
    }

    pub(crate) fn calling(script: Script) -> Self {
        let encoded = Vec::with_capacity(512);
        Self { words: 2, script: Some(script), encoded, key_slots: KeySlots::default() }
    }

    /// Appends a key. The command goes to the leader of its first key.
    #[must_use]
    pub fn key(mut self, key: impl AsRef<[u8]>) -> Self {
        self.key_slots.touch(key.as_ref());
        self.arg(key)
    }

    /// Appends any other argument.
    #[must_use]
    pub fn arg(mut self, arg: impl AsRef<[u8]>) -> Self {
        self.words += 1;
        put_word(&mut self.encoded, arg.as_ref());
        self
    }

    /// Appends an integer.
    #[must_use]
    pub fn integer(self, integer: i64) -> Self {
        self.arg(itoa::Buffer::new().format(integer))
    }

    /// The same command with its script, if it calls one, in full. [`Connection::call`](crate::Connection::call) leaves
    /// it to you to send this after a `NOSCRIPT`.
    #[must_use]
    pub fn with_source(mut self) -> Self {
        if let Some(script) = self.script.take() {
            self.encoded = [script.head(ScriptEncoding::Source), &self.encoded].concat();
        }
        self
    }

    /// The command in RESP, for a connection of your own.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut output = Vec::new();
        self.encode(ScriptEncoding::Digest, &mut output);
        output
    }

    /// Why a [`Client`](crate::Client) must not send it. It could make the node close, misread or lock the connection that all
    /// requests share, and would be sent again on the next one.
    pub(crate) fn flaw(&self, is_in_block: bool) -> Option<&'static str> {
        let name = self.encoded.split(|&byte| byte == b'\n').nth(1).filter(|_| self.script.is_none());
        let is =
            |other: &str| name.is_some_and(|it| it.trim_ascii_end().eq_ignore_ascii_case(other.as_bytes()));
        if self.words > MAX_WORDS {
            Some("ERR the command has too many words")
        } else if ["MULTI", "EXEC", "DISCARD", "ONCE", "ASYNC", "POST", "Host:"].into_iter().any(is) {
            Some("ERR this command cannot be sent on a shared connection")
        } else if is("SELECT") && !self.encoded.eq_ignore_ascii_case(&Self::new("SELECT").integer(0).encoded)
        {
            Some("ERR SELECT would change a shared connection; use Client::with_database")
        } else {
            (!is_in_block && is("REQUIRE")).then_some("ERR REQUIRE can only be a step of a transaction")
        }
    }

    pub(crate) fn encode(&self, encoding: ScriptEncoding, output: &mut Vec<u8>) {
        let head = self.script.as_ref().map_or(&[][..], |script| script.head(encoding));
        output.reserve(head.len() + self.encoded.len() + 16);
        put_length(output, b'*', self.words);
        output.extend_from_slice(head);
        output.extend_from_slice(&self.encoded);
    }
}

impl Script {
    /// Starts a call whose first `keys` arguments are the script's `KEYS`, and whose others are its `ARGV`.
    ///
    /// Append every key with [`Command::key`], even one that goes in `ARGV`, so that retries are charged to its shard.
    pub fn call(&self, keys: usize) -> Command {
        Command::calling(self.clone()).integer(keys as i64)
    }
}

/// The slots of a request's keys.
#[derive(Clone, Debug, Default)]
pub(crate) struct KeySlots {
    /// The keys' slots, the first key's first.
    pub slots: SmallVec<[u16; 8]>,
}

impl KeySlots {
    pub fn touch(&mut self, key: &[u8]) {
        let slot = slot_of(key);
        if self.slots.last() != Some(&slot) {
            self.slots.push(slot);
        }
    }

    pub fn extend(&mut self, other: &Self) {
        self.slots.extend_from_slice(&other.slots);
    }

    /// A hash tag of the first key's slot. The key itself may not fit in braces.
    pub fn tag(&self) -> u32 {
        static TAGS: LazyLock<Vec<u32>> = LazyLock::new(|| {
            let (mut tags, mut lacking, mut tag) = (vec![0; SLOTS.into()], SLOTS, 0_u32);
            while lacking > 0 {
                tag += 1;
                let known = &mut tags[usize::from(slot_of(tag.to_string().as_bytes()))];
                if *known == 0 {
                    (*known, lacking) = (tag, lacking - 1);
                }
            }
            tags
        });
        TAGS[usize::from(self.slots.first().copied().unwrap_or(0))]
    }
}
