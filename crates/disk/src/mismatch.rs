//! What a node does when its data contradicts a logged verdict: it stops, unless an operator has named the transaction.

use std::fs;
use std::io::{self, ErrorKind::NotFound};
use std::path::Path;

use skein_data::{Answer, Applied, Key, Part, Space, Verdict, Write};
use skein_protocol::{Delivery, VerdictMismatch};

/// The most keys that a message names.
const KEYS_NAMED: usize = 16;

/// The words in the file by which an operator names them.
#[derive(Default)]
pub struct ForceApply(Vec<String>);

impl ForceApply {
    /// In the data folder. It lists the transactions to apply in spite of a mismatch, or says `all`. One that follows `skip:`
    /// is not run at all.
    pub const FILE: &str = "force-apply";

    /// Reads that file, if there is one.
    pub fn read(path: &Path) -> io::Result<Self> {
        match fs::read_to_string(path) {
            Ok(text) => {
                tracing::warn!("will not stop at a verdict mismatch that {} names", path.display());
                Ok(Self::parse(&text))
            }
            Err(cause) if cause.kind() == NotFound => Ok(Self::default()),
            Err(cause) => Err(cause),
        }
    }

    /// An editor may have put a byte order mark first.
    fn parse(text: &str) -> Self {
        Self(text.replace('\u{feff}', " ").split_whitespace().map(String::from).collect())
    }

    pub(crate) fn words(&self) -> &[String] {
        &self.0
    }

    /// Whether it turns the check off.
    pub(crate) fn covers_all(&self) -> bool {
        self.0.iter().any(|word| word == "all")
    }

    /// The ids of the transactions that must not be run.
    pub(crate) fn skipped(&self) -> impl Iterator<Item = &str> {
        self.0.iter().filter_map(|word| word.strip_prefix("skip:"))
    }

    /// If this is one of them, all that it writes: its token, so that a resend does not run it again.
    #[inline]
    pub(crate) fn skip(&self, delivery: &Delivery, part: &Part) -> Option<Vec<Write>> {
        let Delivery { id, proposed, decision, .. } = delivery;
        self.skipped().find(|name| *name == format!("{id:?}"))?;
        // An earlier leader's vote for it is in no log.
        let name = name(delivery, "may have been acknowledged, but is rejected");
        tracing::error!("skipped {name}; its keys here are {}", keys_of(part));
        let mut applied = Applied::skipped(proposed.own_verdict(decision).clone());
        applied.settle(part, proposed.window, &decision.verdicts);
        Some(applied.writes)
    }

    /// The writes to make, or a description of the mismatch at which to stop.
    #[cold]
    pub(crate) fn resolve(
        &self,
        delivery: &Delivery,
        part: &Part,
        mismatch: VerdictMismatch,
    ) -> Result<Vec<Write>, String> {
        let (id, description) = (format!("{:?}", delivery.id), describe(delivery, part, &mismatch.found));
        if !self.covers_all() && !self.0.contains(&id) {
            return Err(description);
        }
        let keys_written = mismatch.forced_writes.iter().filter(|(key, _)| key.space == Space::Data);
        tracing::error!(keys_written = keys_written.count(), "forced past a verdict mismatch: {description}");
        Ok(mismatch.forced_writes)
    }
}

fn name(Delivery { id, proposed, decision, .. }: &Delivery, if_rejected: &str) -> String {
    let ended = match Answer::of(&decision.verdicts) {
        Answer::Committed(_) => "committed",
        Answer::Batch(_) => "is a batch",
        Answer::WithLayout(_) => "is a saved answer",
        _ => if_rejected,
    };
    format!("transaction {id:?}, which {ended} on shards {:?}", proposed.destinations)
}

/// Names keys, and no values.
fn describe(delivery: &Delivery, part: &Part, found: &Verdict) -> String {
    let found = match found {
        Verdict::Yes(_) | Verdict::SizesOnly(_) => "other replies".into(),
        Verdict::No(rejection) => format!("a rejection ({rejection:?})"),
        Verdict::DecidedByToken(_) => "a token that is used already".into(),
        Verdict::TokenTooOld => "a token that is too old".into(),
        Verdict::Due(_) => "a key that has expired".into(),
        Verdict::Revision(_) => "no verdict".into(),
        Verdict::Moved => "a key of another shard".into(),
        Verdict::Stale(_) => "other results than its script saw".into(),
        Verdict::ScriptFailed(_) => "a script's error".into(),
        Verdict::Batch(_) => "another result for one of its members".into(),
        Verdict::WrongGuess(_) => "another result of MSETNX".into(),
    };
    let (name, keys) = (name(delivery, "did not commit"), keys_of(part));
    format!("this shard voted yes on {name}, but this replica's data gives {found}; its keys here are {keys}")
}

fn keys_of(part: &Part) -> String {
    list_keys(part.claims().into_iter().map(|(key, _)| key))
}

/// Names the first of them, for the log.
pub fn list_keys(keys: impl IntoIterator<Item = Key>) -> String {
    let mut keys: Vec<_> = keys.into_iter().map(|key| format!("{key:?}")).collect();
    if keys.len() > KEYS_NAMED {
        keys[KEYS_NAMED] = format!("and {} more", keys.len() - KEYS_NAMED);
        keys.truncate(KEYS_NAMED + 1);
    }
    keys.join(", ")
}

#[test]
fn a_byte_order_mark_hides_no_word() {
    let file = ForceApply::parse("\u{feff}all\r\n\u{feff}skip:7 \r\n");
    assert!(file.covers_all() && file.skipped().eq(["7"]));
}
