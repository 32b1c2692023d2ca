//! Resends of transactions and questions about their outcomes, racing each other until their tokens are too old.
//!
//! Each token's transaction adds 1 to a counter of its own. Some have a `SENT` that is about to be too old, or too far ahead.

use std::time::{Duration, Instant};
use std::{io, thread};

use fastrand::Rng;
use skein_cluster::resp::Reply;
use skein_cluster::{Address, Config};

use super::attack::addresses;
use super::client::Client;
use super::race::block;
use super::report::FuzzReport;
use super::timeouts::ATTACK_TIME;
use crate::workload::unix_ms;
use crate::{Violation, joined};

const TOKENS: usize = 200;
const CLIENTS: usize = 4;
/// A race does not wait for tokens that are kept for longer.
const LONGEST_KEEP: Duration = Duration::from_secs(10);
/// How far ahead a `SENT` may be.
const WEEK_MS: u64 = 7 * 24 * 3_600_000;

/// What the replies have said of one token's transaction.
#[derive(Clone, Copy, Default)]
struct Heard {
    committed: bool,
    aborted: bool,
}

struct Token {
    name: String,
    sent_ms: u64,
}

pub(super) fn run(config: &Config, rng: &mut Rng) -> io::Result<FuzzReport> {
    let (nodes, keep, run) = (addresses(config), config.keep_tokens.min(LONGEST_KEEP), fastrand::u64(..));
    let now_ms = unix_ms();
    let keep_ms = keep.as_millis() as u64;
    let token = |number| Token {
        name: format!("race:{run:x}:{number}"),
        sent_ms: match rng.u8(..4) {
            0 => now_ms,
            1 => now_ms + WEEK_MS + rng.u64(..2_000) - 1_000,
            _ => now_ms - keep_ms + rng.u64(..4_000) - 2_000,
        },
    };
    let tokens: Vec<_> = (0..TOKENS).map(token).collect();
    let deadline = Instant::now() + keep + ATTACK_TIME;
    let results = thread::scope(|scope| {
        let threads = [(); CLIENTS].map(|()| {
            let (node, rng, tokens) = (&nodes[rng.usize(..nodes.len())], rng.fork(), &tokens);
            scope.spawn(move || resend(node, tokens, deadline, rng))
        });
        threads.into_iter().map(|thread| joined(thread.join())).collect::<io::Result<Vec<_>>>()
    })?;

    let (mut client, mut report) = (Client::open(&nodes[0])?, FuzzReport::default());
    for (at, Token { name, sent_ms }) in tokens.iter().enumerate() {
        let committed = results.iter().any(|(heard, _)| heard[at].committed);
        let aborted = results.iter().any(|(heard, _)| heard[at].aborted);
        let count = client.ask(&[format!("GET count:{name}")])?;
        if count != if committed { Reply::Text("1".into()) } else { Reply::Null } || (committed && aborted) {
            let age_ms = now_ms as i64 - *sent_ms as i64;
            let why = format!(
                "{name}, sent {age_ms} ms before, counts {count:?}; committed: {committed}, aborted: {aborted}"
            );
            report.violations.push(Violation::new("token", why));
        }
    }
    report.attacks.push(format!("resends and OUTCOMEs of {TOKENS} tokens that are kept for {keep:?}"));
    results.into_iter().for_each(|(_, own)| report.add(own));
    Ok(report)
}

fn resend(
    node: &Address,
    tokens: &[Token],
    deadline: Instant,
    mut rng: Rng,
) -> io::Result<(Vec<Heard>, FuzzReport)> {
    let (mut client, mut heard) = (Client::open(node)?, vec![Heard::default(); tokens.len()]);
    while Instant::now() < deadline {
        let at = rng.usize(..tokens.len());
        let Token { name, sent_ms } = &tokens[at];
        let commands = match rng.u8(..4) {
            0 => vec![format!("OUTCOME {name} SENT {sent_ms}")],
            _ => block([format!("ONCE {name} SENT {sent_ms}"), format!("ADD count:{name} 1")]),
        };
        match client.ask(&commands)? {
            Reply::Error(_) => {}
            Reply::Null => heard[at].aborted = true,
            Reply::Status(outcome) if outcome == "ABORTED" => heard[at].aborted = true,
            _ => heard[at].committed = true,
        }
    }
    Ok((heard, client.report))
}
