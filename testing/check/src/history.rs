//! The history: what clients sent and received, and what each reply means.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Instant;

use serde::Serialize;
use skein_cluster::resp::Reply;

use crate::scripts::{self, ListScript};
use crate::workload::Intent;

/// Microseconds since a round began. No two readings are equal, so they order all that was recorded.
pub struct Clock {
    started: Instant,
    last_us: AtomicU64,
}

impl Clock {
    pub fn start() -> Self {
        Self { started: Instant::now(), last_us: 0.into() }
    }

    pub fn now_us(&self) -> u64 {
        self.last_us.fetch_max(self.started.elapsed().as_micros() as u64, SeqCst);
        self.last_us.fetch_add(1, SeqCst)
    }
}

/// One client operation, with all its attempts.
#[derive(Clone, Debug, Serialize)]
pub struct Operation {
    pub id: u64,
    pub client: usize,
    pub intent: Intent,
    pub exchanges: Vec<Exchange>,
}

/// Commands written to one node in one go, and the replies.
#[derive(Clone, Debug, Serialize)]
pub struct Exchange {
    pub node: String,
    /// Taken before the first byte was sent.
    pub began_us: u64,
    /// Taken after the last reply was read, or the client gave up on it.
    pub ended_us: u64,
    pub sent: Vec<String>,
    /// Shorter than `sent` if the connection broke or the client's patience ran out.
    pub got: Vec<Reply>,
}

/// What one exchange told the client.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Answer<'a> {
    /// Nothing: it may or may not take effect, now or later.
    Lost,
    /// `REFUSED`: this attempt never takes effect.
    Refused,
    /// A `WATCH` that was sent alone is in place.
    Watching,
    /// What a read or a script outside `MULTI` found, one reply for each key.
    Values(&'a [Reply]),
    /// `EXEC`'s replies, or `None` if it was `OUTCOME` that said so.
    Committed(Option<&'a [Reply]>),
    /// The condition at this position, of the block or else of its script's calls, was false.
    Declined(usize),
    /// A script undid its transaction with an error that shows these lists; see [`scripts::seen_in`].
    Raised(&'a str),
    /// `EXEC` answered null.
    Conflict,
    /// `OUTCOME` said that it did not commit.
    Aborted,
    /// A reply that these commands should never get.
    Unexpected(&'a Reply),
}

impl Answer<'_> {
    /// Whether it is a transaction's final outcome.
    pub fn is_verdict(self) -> bool {
        matches!(
            self,
            Self::Committed(_) | Self::Declined(_) | Self::Raised(_) | Self::Conflict | Self::Aborted
        )
    }
}

impl Exchange {
    /// The name of its last command, whose reply is the one that matters.
    pub fn verb(&self) -> &str {
        self.sent.last().and_then(|command| command.split(' ').next()).unwrap_or_default()
    }

    pub fn answer(&self) -> Answer<'_> {
        let Some((last, earlier)) = self.got.split_last().filter(|_| self.got.len() == self.sent.len())
        else {
            return Answer::Lost;
        };
        for (command, reply) in self.sent.iter().zip(earlier) {
            let watch = command.starts_with("WATCH");
            let expected = if watch || command == "MULTI" { "OK" } else { "QUEUED" };
            match reply {
                Reply::Status(status) if status == expected => {}
                _ if watch && reply.is_error("REFUSED") => return Answer::Refused,
                _ => return Answer::Unexpected(reply),
            }
        }
        let keys = self.sent[earlier.len()].split(' ').count() - 1;
        match (self.verb(), last) {
            _ if last.is_error("REFUSED") => Answer::Refused,
            ("WATCH", Reply::Status(status)) if status == "OK" => Answer::Watching,
            ("GET", Reply::Text(_) | Reply::Null) => Answer::Values(std::slice::from_ref(last)),
            ("MGET", Reply::Array(values)) if values.len() == keys => Answer::Values(values),
            ("HKEYS", Reply::Array(names)) => Answer::Values(names),
            ("EVAL" | "EVAL_RO", Reply::Array(values)) => Answer::Values(values),
            ("EXEC", Reply::Array(replies)) if replies.len() + 1 == earlier.len() => {
                Answer::Committed(Some(replies))
            }
            ("EXEC", Reply::Null) => Answer::Conflict,
            ("EXEC", Reply::Error(text)) if last.is_error("DECLINED") => {
                let rest = text.split_once(" in call").map_or(&text[..], |(_, call)| call);
                let position = rest.split(' ').nth(1).and_then(|position| position.parse().ok());
                position.map_or(Answer::Unexpected(last), Answer::Declined)
            }
            ("EVAL" | "EXEC", Reply::Error(text)) => {
                scripts::seen_in(text).map_or(Answer::Unexpected(last), Answer::Raised)
            }
            ("OUTCOME", Reply::Status(status)) if status == "COMMITTED" => Answer::Committed(None),
            ("OUTCOME", Reply::Status(status)) if status == "ABORTED" => Answer::Aborted,
            _ => Answer::Unexpected(last),
        }
    }
}

/// How an operation ended, as far as its client knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// It took effect, or as a plain read was answered, between its beginning and its end.
    Done,
    /// It was definitely not applied.
    Rejected,
    /// Every attempt was refused, or it got no further than reading.
    Dropped,
    /// An attempt is still unaccounted for.
    Unknown,
}

impl Operation {
    pub fn answers(&self) -> impl Iterator<Item = Answer<'_>> {
        self.exchanges.iter().map(Exchange::answer)
    }

    /// The first exchange that returned the final outcome.
    fn decisive(&self) -> Option<&Exchange> {
        let only_reads = matches!(
            self.intent,
            Intent::Read { .. } | Intent::Ledger { .. } | Intent::Look { .. } | Intent::ListFields { .. }
        );
        self.exchanges.iter().find(|exchange| match exchange.answer() {
            Answer::Values(_) => only_reads || self.is_bare_script(),
            answer => answer.is_verdict(),
        })
    }

    pub fn ending(&self) -> Ending {
        let may_land =
            |sent: &Exchange| matches!(sent.verb(), "EXEC" | "EVAL") && sent.answer() != Answer::Refused;
        match self.decisive().map(Exchange::answer) {
            Some(Answer::Values(_) | Answer::Committed(_)) => Ending::Done,
            Some(_) => Ending::Rejected,
            None if self.exchanges.iter().any(may_land) => Ending::Unknown,
            None => Ending::Dropped,
        }
    }

    pub fn is_bare_script(&self) -> bool {
        matches!(self.intent, Intent::Script(ListScript { has_token: false, .. }))
    }

    pub fn began_us(&self) -> u64 {
        self.exchanges.first().map_or(0, |exchange| exchange.began_us)
    }

    pub fn ended_us(&self) -> u64 {
        self.decisive().or(self.exchanges.last()).map_or(0, |exchange| exchange.ended_us)
    }

    /// What it read outside `MULTI`.
    pub fn values(&self) -> Option<&[Reply]> {
        self.answers()
            .find_map(|answer| if let Answer::Values(values) = answer { Some(values) } else { None })
    }

    /// The replies to the commands after `ONCE`, if it committed and any attempt heard them.
    pub fn results(&self) -> Option<&[Reply]> {
        self.answers()
            .find_map(|answer| if let Answer::Committed(got) = answer { got?.get(1..) } else { None })
    }
}
