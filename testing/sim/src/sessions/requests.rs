//! What the clients of a session run send, and what the replies mean.

use super::Reply;
use super::audit::{Operation, Outcome, UNTOLD};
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
    /// A script under a token.
    ScriptWithToken,
    /// The same, but it reads only `k0`, which is hot, and only writes its other key.
    Sale,
    /// A sale at any of the first four keys.
    SpreadSale,
    /// A sale that is sent twice.
    RepeatedSale,
    /// A sale with a requirement that a [`Gate`](Self::Gate) makes true or false.
    GatedSale,
    Gate,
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

    /// Those whose scripts form batches.
    pub const SELLING: [&[Self]; 7] = {
        use Kind::*;
        [
            &[Sale],
            &[Sale, Sale, Sale, GatedSale, GatedSale, GatedSale, Gate],
            &[SpreadSale],
            &[
                SpreadSale, SpreadSale, SpreadSale, SpreadSale, SpreadSale, SpreadSale, GatedSale, Gate,
                Append, Read,
            ],
            &[ScriptWithToken],
            &[Script, Append, Read, ScriptWithToken, BlockWithToken],
            &[
                Sale,
                Sale,
                Sale,
                RepeatedSale,
                ScriptWithToken,
                FailingScript,
                DeclinedBlock,
                SlowScript,
                WatchedBlock,
                Read,
            ],
        ]
    };

    fn is_sale(self) -> bool {
        matches!(self, Self::Sale | Self::SpreadSale | Self::RepeatedSale | Self::GatedSale)
    }
}

/// One [`Operation`], as its client sends it.
#[derive(Debug)]
pub(super) struct Request {
    pub number: usize,
    kind: Kind,
    /// It begins with a `SELECT`.
    selects: bool,
    /// How many of its keys its reply leaves out.
    untold_keys: usize,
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
            RepeatedSale if is_async => Sale,
            SlowScript if rng.percent(80) => Script,
            kind => kind,
        };
        if kind.is_sale() {
            keys[0] = if kind == SpreadSale { rng.index(4).min(keys[1]) } else { 0 };
        }
        keys.truncate(match kind {
            Padding | Gate => 0,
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
        let once = |commands: String| {
            format!("MULTI\r\nONCE {number} SENT {}\r\n{commands}EXEC\r\n", now_us / 1_000)
        };
        let sale = |requirement| {
            let others = keys[1..].iter().map(|key| format!("redis.call('APPEND', 'k{key}', ARGV[1])"));
            let calls = format!(
                "local length = redis.call('APPEND', 'k{}', ARGV[1]) {requirement} {}",
                keys[0],
                String::from_iter(others)
            );
            once(format!("EVAL \"{calls} return length\" 0 {number:0DIGITS$}\r\n"))
        };
        let text = match kind {
            Append => appends,
            Read => reads,
            Block => format!("MULTI\r\n{appends}EXEC\r\n"),
            ReadingBlock => format!("MULTI\r\n{reads}EXEC\r\n"),
            BlockWithToken => once(appends),
            DeclinedBlock => format!("MULTI\r\nREQUIRE nothing GE 1\r\n{appends}EXEC\r\n"),
            WatchedBlock => format!("WATCH k{}\r\n{reads}MULTI\r\n{appends}EXEC\r\n", keys[0]),
            Script => script("", ""),
            SlowScript => script("for _ = 1, 3e5 do end", ""),
            FailingScript => script("", "error('on purpose')"),
            ScriptWithToken => once(script("", "")),
            Sale | SpreadSale => sale(""),
            RepeatedSale => sale("").repeat(2),
            GatedSale => sale("redis.call('REQUIRE', 'gate', 'ABSENT', 'ELSE', 'closed')"),
            Gate => rng.pick(&["SET gate closed\r\n", "DEL gate\r\n"]).into(),
            Padding => format!("ECHO {}\r\n", "x".repeat(30_000)),
        };
        let text = match (is_async, database) {
            (true, Some(database)) => format!("ASYNC {number} DB {database}\r\n{text}"),
            (true, None) => format!("ASYNC {number}\r\n{text}"),
            (false, Some(database)) => format!("SELECT {database}\r\n{text}"),
            (false, None) => text,
        };
        let replies = if is_async { 1 } else { text.lines().count() };
        let untold_keys = if kind.is_sale() { keys.len() - 1 } else { 0 };
        (Self { number, kind, selects: !is_async && database.is_some(), untold_keys, replies }, text)
    }

    pub fn writes(&self) -> bool {
        !matches!(self.kind, Kind::Read | Kind::ReadingBlock | Kind::Padding | Kind::Gate)
    }

    pub fn has_token(&self) -> bool {
        matches!(self.kind, Kind::BlockWithToken | Kind::ScriptWithToken) || self.kind.is_sale()
    }

    /// What its last reply says. `None` if it must never get that.
    fn outcome(&self, text: &str, at_us: u64) -> Option<Outcome> {
        let has_failed = match self.kind {
            Kind::Padding => text.starts_with("$30000 "),
            _ if text.starts_with("-REFUSED") => true,
            Kind::Gate => !text.starts_with('-'),
            Kind::GatedSale if text.starts_with("-DECLINED 1 closed ") => true,
            Kind::DeclinedBlock => text.starts_with("-DECLINED") || is_watch_failure(text),
            Kind::FailingScript => text.contains("on purpose"),
            // A block that is refused leaves its watches to the next.
            Kind::Block | Kind::ReadingBlock | Kind::BlockWithToken | Kind::WatchedBlock
                if is_watch_failure(text) =>
            {
                true
            }
            _ if self.has_token() && is_watch_failure(text) && !text.contains("requirement") => true,
            _ => {
                let lengths = [lengths(text)?, vec![UNTOLD; self.untold_keys]].concat();
                return Some(Outcome::Answered { at_us, lengths });
            }
        };
        has_failed.then_some(Outcome::NotApplied)
    }
}

fn is_watch_failure(text: &str) -> bool {
    text == "*-1" || text.starts_with("-EXECABORT")
}

/// Reads an integer, or an array of them, as counts of writes. `ONCE` adds an `OK`, and a script in a block an array.
fn lengths(text: &str) -> Option<Vec<usize>> {
    let integers =
        text.split(' ').filter(|&word| word != "+OK" && word.strip_prefix('*').is_none_or(|it| it == "-1"));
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
        let mut last = last;
        if request.kind == Kind::RepeatedSale {
            // The watches of an earlier block guard only the first copy that is not refused.
            let first = &own[own.len() / 2 - 1];
            let is_answer =
                |reply: &Reply| !reply.text.starts_with("-REFUSED") && !is_watch_failure(&reply.text);
            let agree = first.text == last.text || !is_answer(first) || last.text.starts_with("-REFUSED");
            ensure!(agree, Invariant::DefiniteOutcomes, "{request:?} gets {own:?}");
            last = if is_answer(first) { first } else { last };
        }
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
