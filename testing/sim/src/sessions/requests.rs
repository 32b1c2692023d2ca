//! What the clients of a session run send, and what the replies mean.

use super::Reply;
use super::audit::{Operation, Outcome};
use crate::check::{CheckResult, Invariant, ensure};
use crate::rng::Rng;

/// A write appends its number with this many digits.
const DIGITS: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    Append,
    Read,
    Block,
    ReadingBlock,
    BlockWithToken,
    /// It has a requirement that is never met.
    DeclinedBlock,
    /// `WATCH`, a read, and a block.
    WatchedBlock,
    Script,
    /// It needs a background thread.
    SlowScript,
    /// It writes, and then raises an error.
    FailingScript,
    /// A large request with a large reply, which fill the buffers.
    Padding,
}

impl Kind {
    pub const ANY: &[Self] = {
        use Kind::*;
        &[
            Append,
            Append,
            Append,
            Read,
            Read,
            Block,
            ReadingBlock,
            BlockWithToken,
            DeclinedBlock,
            WatchedBlock,
            Script,
            Script,
            SlowScript,
            FailingScript,
        ]
    };

    /// Those that are merged, those that form batches, and scripts.
    pub const SHARING: [&[Self]; 3] = {
        use Kind::*;
        [
            &[Append, Append, Read, Block, ReadingBlock],
            &[Append, Append, ReadingBlock, BlockWithToken, DeclinedBlock],
            &[Script],
        ]
    };
}

/// One [`Operation`], as its client sends it.
#[derive(Debug)]
pub(super) struct Request {
    pub number: usize,
    kind: Kind,
    /// It begins with a `SELECT`.
    selects: bool,
    /// How many replies it gets.
    pub replies: usize,
}

impl Request {
    /// Returns its text too, and leaves the `keys` that it uses, in order. With a `database` it names that first.
    pub fn draw(
        rng: &mut Rng,
        number: usize,
        keys: &mut Vec<usize>,
        (kinds, is_async, padding_percent): (&[Kind], bool, u64),
        database: Option<u8>,
        now_us: u64,
    ) -> (Self, String) {
        use Kind::*;
        let kind = match rng.pick(kinds) {
            _ if rng.percent(padding_percent) => Padding,
            WatchedBlock if is_async => Block,
            SlowScript if rng.percent(80) => Script,
            kind => kind,
        };
        keys.truncate(match kind {
            Padding => 0,
            Append | Read | WatchedBlock => 1,
            _ => usize::MAX,
        });
        keys.sort_unstable();
        keys.dedup();
        let each = |text: &dyn Fn(usize) -> String| String::from_iter(keys.iter().map(|&key| text(key)));
        let appends = each(&|key| format!("APPEND k{key} {number:0DIGITS$}\r\n"));
        let reads = each(&|key| format!("STRLEN k{key}\r\n"));
        let script = |before, after| {
            let calls = each(&|key| format!("redis.call('APPEND', 'k{key}', ARGV[1]),"));
            format!(
                "EVAL \"{before} local lengths = {{ {calls} }} {after} return lengths\" 0 {number:0DIGITS$}\r\n"
            )
        };
        let text = match kind {
            Append => appends,
            Read => reads,
            Block => format!("MULTI\r\n{appends}EXEC\r\n"),
            ReadingBlock => format!("MULTI\r\n{reads}EXEC\r\n"),
            BlockWithToken => format!("MULTI\r\nONCE {number} SENT {}\r\n{appends}EXEC\r\n", now_us / 1_000),
            DeclinedBlock => format!("MULTI\r\nREQUIRE nothing GE 1\r\n{appends}EXEC\r\n"),
            WatchedBlock => format!("WATCH k{}\r\n{reads}MULTI\r\n{appends}EXEC\r\n", keys[0]),
            Script => script("", ""),
            SlowScript => script("for _ = 1, 3e5 do end", ""),
            FailingScript => script("", "error('on purpose')"),
            Padding => format!("ECHO {}\r\n", "x".repeat(30_000)),
        };
        let text = match (is_async, database) {
            (true, Some(database)) => format!("ASYNC {number} DB {database}\r\n{text}"),
            (true, None) => format!("ASYNC {number}\r\n{text}"),
            (false, Some(database)) => format!("SELECT {database}\r\n{text}"),
            (false, None) => text,
        };
        let replies = if is_async { 1 } else { text.lines().count() };
        (Self { number, kind, selects: !is_async && database.is_some(), replies }, text)
    }

    pub fn writes(&self) -> bool {
        !matches!(self.kind, Kind::Read | Kind::ReadingBlock | Kind::Padding)
    }

    pub fn has_token(&self) -> bool {
        self.kind == Kind::BlockWithToken
    }

    /// What its last reply says. `None` if it must never get that.
    fn outcome(&self, text: &str, at_us: u64) -> Option<Outcome> {
        let has_failed = match self.kind {
            Kind::Padding => text.starts_with("$30000 "),
            _ if text.starts_with("-REFUSED") => true,
            Kind::DeclinedBlock => text.starts_with("-DECLINED") || is_watch_failure(text),
            Kind::FailingScript => text.contains("on purpose"),
            // A block that is refused leaves its watches to the next.
            Kind::Block | Kind::ReadingBlock | Kind::BlockWithToken | Kind::WatchedBlock
                if is_watch_failure(text) =>
            {
                true
            }
            _ => return Some(Outcome::Answered { at_us, lengths: lengths(text)? }),
        };
        has_failed.then_some(Outcome::NotApplied)
    }
}

fn is_watch_failure(text: &str) -> bool {
    text == "*-1" || text.starts_with("-EXECABORT")
}

/// Reads an integer, or an array of them, as counts of writes. `ONCE` adds an `OK`.
fn lengths(text: &str) -> Option<Vec<usize>> {
    let integers = text.split(' ').skip(usize::from(text.starts_with('*'))).filter(|&word| word != "+OK");
    integers.map(|word| Some(word.strip_prefix(':')?.parse::<usize>().ok()? / DIGITS)).collect()
}

/// Fills in the outcomes of one client's operations. If it `is_patient`, only those with a token may be refused.
pub(super) fn note_outcomes(
    requests: &[Request],
    (is_async, is_patient): (bool, bool),
    mut replies: &[Reply],
    history: &mut [Operation],
) -> CheckResult {
    let most = requests.iter().map(|request| request.replies).sum();
    ensure!(replies.len() <= most, Invariant::DefiniteOutcomes, "{:?} answers nothing", replies.last());
    for request in requests {
        let tag = if is_async { format!("*2 :{} ", request.number) } else { String::new() };
        let own = match is_async {
            true => replies.iter().find(|reply| reply.text.starts_with(&tag)).map(std::slice::from_ref),
            false => replies
                .split_off(..request.replies.min(replies.len()))
                .filter(|own| own.len() == request.replies),
        };
        let Some(own @ [.., last]) = own else {
            if matches!(request.kind, Kind::DeclinedBlock | Kind::FailingScript) {
                history[request.number].outcome = Outcome::NotApplied;
            }
            continue;
        };
        let own = &own[usize::from(request.selects)..];
        let is_refused = own.iter().any(|reply| reply.text.contains("-REFUSED"));
        ensure!(
            !is_refused || !is_patient || request.has_token(),
            Invariant::Liveness,
            "{request:?} gets {own:?}"
        );
        let outcome = request.outcome(&last.text[tag.len()..], last.at_us);
        ensure!(outcome.is_some(), Invariant::DefiniteOutcomes, "{request:?} gets {own:?}");
        if let (Kind::WatchedBlock, Some(Outcome::Answered { lengths: after, .. })) = (request.kind, &outcome)
        {
            let is_unchanged = lengths(&own[1].text).is_none_or(|before| *after == [before[0] + 1]);
            ensure!(own[0].text == "+OK" && is_unchanged, Invariant::Watches, "{request:?} gets {own:?}");
        }
        history[request.number].outcome = outcome.unwrap_or(Outcome::Unknown);
    }
    Ok(())
}

pub(super) fn read_all(keys: usize) -> String {
    format!("MGET{}\r\n", String::from_iter((0..keys).map(|key| format!(" k{key}"))))
}

/// The same for each of these databases, in one reply.
pub(super) fn read_all_in(databases: &[u8], keys: usize) -> String {
    let each = format!(
        "redis.call('SELECT', db) for key = 0, {} do all[#all + 1] = redis.call('GET', 'k' .. key) end",
        keys - 1
    );
    let numbers = String::from_iter(databases.iter().map(|number| format!(" {number}")));
    format!("EVAL \"local all = {{}} for _, db in ipairs(ARGV) do {each} end return all\" 0{numbers}\r\n")
}

/// The writes in each key, by the reply to [`read_all`]. `None` if that was refused.
pub(super) fn logs(text: &str) -> Option<Vec<Vec<usize>>> {
    let log = |bulk: &str| {
        let value = bulk.split(' ').nth(1).unwrap_or_default();
        (0..value.len()).step_by(DIGITS).map(|at| value.get(at..at + DIGITS)?.parse().ok()).collect()
    };
    text.strip_prefix('*')?.split('$').skip(1).map(log).collect()
}
