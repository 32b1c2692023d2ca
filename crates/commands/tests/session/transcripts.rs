//! Runs the conversations in `tests/transcripts`. After a deliberate change, regenerate them with
//! `UPDATE_GOLDENFILES=1 cargo test -p skein-commands`, and read the difference.
//!
//! `name: > COMMAND ; COMMAND` sends a pipeline of inline commands on the connection of that name, and shows
//! what comes back, with a space for each CRLF. The keys `b`, `c` and `a` lie on shards 0, 1 and 2.
//! Lines without `>` steer the database:
//!
//! - `down SHARD`, `up SHARD`: refuse, or stop refusing, what touches a shard;
//! - `clock NOW FLOOR`: set the shards' time, and the time from which tokens are kept;
//! - `lock`: new connections must log in, as the name of a role and with the password `secret`;
//! - `name: slots FIRST LAST`: the connection has come in at the port for cluster-mode clients;
//! - `trace`: from now on, show each transaction that leaves the session;
//! - `hold`: from now on, answer nothing until `name: release REQUEST`;
//! - `name: wake`: end the wait of a blocked command.

use std::collections::BTreeMap;
use std::error::Error;

use goldenscript::{Command, Context, Runner};
use skein_commands::{Request, RequestId, Session};
use skein_data::TokenWindow;

use crate::memory::Memory;

#[derive(Default)]
struct Stage {
    memory: Memory,
    sessions: BTreeMap<String, Session>,
    locked: bool,
    tracing: bool,
    holding: bool,
    held: BTreeMap<(String, RequestId), Request>,
    waits: BTreeMap<String, RequestId>,
}

impl Runner for Stage {
    type Command = Command;

    fn run(&mut self, command: &Command, context: &Context) -> Result<String, Box<dyn Error>> {
        let mut args = command.consume_args();
        let mut number = || Ok::<u64, Box<dyn Error>>(args.next_pos().ok_or("a number is missing")?.parse()?);
        let name = context.prefix.clone().unwrap_or_default();
        match command.name.as_str() {
            "down" => _ = self.memory.down.insert(number()?.try_into()?),
            "up" => _ = self.memory.down.remove(&number()?.try_into()?),
            "clock" => {
                let (now_ms, floor_ms) = (number()?, number()?);
                self.memory.window = TokenWindow {
                    now_ms,
                    token_clock_ms: now_ms,
                    floor_ms,
                    wall_floor_ms: floor_ms,
                    ..TokenWindow::default()
                }
            }
            "shard" => {
                let shard = number()?.try_into()?;
                self.sessions.entry(name).or_insert_with(|| Session::new(1)).show_only_shard(shard);
            }
            "lock" => self.locked = true,
            "trace" => self.tracing = true,
            "hold" => self.holding = true,
            "release" => {
                let id = RequestId(number()?);
                let request = self.held.remove(&(name.clone(), id)).ok_or("no such request is held")?;
                self.memory.answer(self.sessions.get_mut(&name).ok_or("no such connection")?, id, request);
                return Ok(self.converse(name, ""));
            }
            "wake" => {
                let id = self.waits.remove(&name).ok_or("it does not wait")?;
                self.sessions.get_mut(&name).ok_or("no such connection")?.end_wait(id, 0);
                return Ok(self.converse(name, ""));
            }
            pipeline => return Ok(self.converse(name, &(pipeline.replace(" ; ", "\r\n") + "\r\n"))),
        }
        Ok(String::new())
    }
}

impl Stage {
    fn converse(&mut self, name: String, input: &str) -> String {
        let open = if self.locked { Session::locked } else { Session::new };
        let session = self.sessions.entry(name.clone()).or_insert_with(|| open(1));
        session.receive(input.as_bytes());
        let mut lines = Vec::new();
        while let Some((id, request)) = session.poll_request(&self.memory) {
            if self.tracing {
                lines.push(format!("(request {}: {})", id.0, describe(&request)));
            }
            if let Request::Wait { .. } = request {
                self.waits.insert(name.clone(), id);
                lines.push("(blocked)".into());
            } else if self.holding {
                self.held.insert((name.clone(), id), request);
            } else {
                self.memory.answer(session, id, request);
            }
        }
        let output = String::from_utf8_lossy(session.output()).replace("\r\n", " ");
        lines.extend(output.lines().map(|line| line.trim_end().into()));
        session.consume(session.output().len());
        lines.extend(session.is_closing().then(|| "(closed)".into()));
        lines.retain(|line| !line.is_empty());
        lines.join("\n")
    }
}

fn describe(request: &Request) -> String {
    let transaction = match request {
        Request::Run(attempt) => &attempt.transaction,
        Request::RunSlow(_) => return "run a slow script".into(),
        Request::Listen(slots) => return format!("listen to {slots:?}"),
        Request::Count(slots) => return format!("count at {slots:?}"),
        Request::Wait { keys, .. } => return format!("wait for {keys:?}"),
        Request::Survey(survey) => return format!("{survey:?}"),
        Request::FindLeaders => return "find the leaders".into(),
    };
    let token = transaction.token.iter().map(|token| format!("{:?} {:?}", token.key, token.purpose));
    let steps = transaction.steps.iter().map(|step| format!("{:?} {:?}", step.key, step.op));
    token.chain(steps).collect::<Vec<_>>().join(", ")
}

macro_rules! transcripts {
    ($($name:ident),*) => {$(
        #[test]
        fn $name() {
            goldenscript::run(&mut Stage::default(), concat!("tests/transcripts/", stringify!($name))).unwrap();
        }
    )*};
}

transcripts!(
    blocking,
    hashes,
    inspect,
    scores,
    expiry,
    fields,
    hyperloglog,
    time,
    all_keys,
    sorting,
    streams,
    strings,
    transactions,
    watch,
    resends,
    noscript,
    lost_multi,
    select,
    requirements,
    outcomes,
    overdue,
    tokens,
    scripts,
    script_blocks,
    pipelining,
    out_of_order,
    connection,
    login,
    restricted,
    cluster,
    malformed
);
