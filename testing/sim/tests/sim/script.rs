//! Runs the scripts in `tests/transcripts`. After a change that is meant, `UPDATE_GOLDENFILES=1 cargo test`
//! writes them anew. That cannot paper over a broken promise, because the scripts state those with `expect`.
//!
//! Times are in message delays, from the moment at which the cluster was ready. A line that only repeats an earlier
//! one is left out.

use std::fmt::Write;

use goldenscript::{Context, Runner};
use skein_data::{Answer, Output};
use skein_protocol::{NodeId, Order};
use skein_sim::world::{Topic, TraceLine};

use crate::cluster::{DELAY_US, START_US, TestCluster, TestResult, node, settings};

#[derive(goldenscript::Command)]
pub enum Command {
    /// Starts a new cluster.
    Cluster {
        #[arg(key)]
        shards: u16,
        #[arg(key, optional)]
        total_order: bool,
        #[arg(key, optional)]
        no_reservation: bool,
    },
    /// Chooses what `run` tells of besides the clients: `steps`, `marks`, `elections`, or kinds of message.
    Show(#[arg(many, optional)] Vec<String>),
    /// Has `run` tell of these nodes only, or else of all.
    Follow(#[arg(many, optional)] Vec<String>),
    Ask(String, String),
    /// Sends a Lua script, with its keys.
    Eval(String, String, #[arg(many)] Vec<String>),
    Run(f64),
    Crash(String),
    Start(String),
    Pause(String, f64),
    /// Loses what the first node sends to the second.
    Cut(String, String, f64),
    /// Holds back what the first node sends to the second.
    Hold(String, String, f64),
    /// Cuts the node off from everybody, both ways.
    Isolate(String, f64),
    /// Tells every node that is connected with this one that the connection broke.
    Miss(String),
    /// Puts the node's wall clock ahead, or behind.
    Skew(String, f64),
    /// The request has committed, and took no longer than this.
    ExpectCommit(u64, f64),
    /// The request has read this string, or else nothing.
    ExpectRead(u64, #[arg(optional)] Option<String>),
    /// The request has no answer yet.
    ExpectWaiting(u64),
    /// The node leads, and there have been just so many elections since the cluster was ready.
    ExpectLeader(String, usize),
    /// No message from outside has come to the shard.
    ExpectUndisturbed(u16),
}

#[derive(Default)]
pub struct Script {
    cluster: Option<TestCluster>,
    shown: Vec<String>,
    followed: Vec<NodeId>,
}

fn us(delays: &f64) -> u64 {
    (delays * DELAY_US as f64) as u64
}

fn expect(holds: bool, what: impl FnOnce() -> String) -> TestResult {
    if holds { Ok(()) } else { Err(what().into()) }
}

impl Runner for Script {
    type Command = Command;

    fn run(&mut self, command: &Command, _: &Context) -> TestResult<String> {
        match command {
            &Command::Cluster { shards, total_order, no_reservation } => {
                self.end_script()?;
                let mut settings = settings(shards);
                settings.order = if total_order { Order::Total } else { Order::ConflictAware };
                settings.reservation_us *= u64::from(!no_reservation);
                self.cluster = Some(TestCluster::new(settings)?);
            }
            Command::Show(topics) => self.shown = topics.clone(),
            Command::Follow(names) => {
                self.followed = names.iter().map(|name| node(name)).collect::<TestResult<_>>()?
            }
            Command::Run(delays) => return self.tell(us(delays)),
            other => direct(other, self.cluster.as_mut().ok_or("start a cluster first")?)?,
        }
        Ok(String::new())
    }

    fn end_script(&mut self) -> TestResult {
        Ok(self.cluster.as_ref().map_or(Ok(()), |cluster| cluster.world.check_history())?)
    }
}

fn direct(command: &Command, cluster: &mut TestCluster) -> TestResult {
    let world = &mut cluster.world;
    match command {
        Command::Ask(delegate, text) => _ = cluster.ask(delegate, text)?,
        Command::Eval(delegate, source, keys) => _ = cluster.eval(delegate, source, keys)?,
        Command::Crash(name) => world.crash(node(name)?, 0),
        Command::Start(name) => world.start(node(name)?),
        Command::Pause(name, delays) => world.pause(node(name)?, us(delays)),
        Command::Cut(from, to, delays) => world.cut(node(from)?, node(to)?, us(delays)),
        Command::Hold(from, to, delays) => world.hold(node(from)?, node(to)?, us(delays)),
        Command::Skew(name, delays) => world.set_clock(node(name)?, (delays * DELAY_US as f64) as i64),
        Command::Isolate(name, delays) => {
            for other in world.nodes() {
                world.cut(node(name)?, other, us(delays));
                world.cut(other, node(name)?, us(delays));
            }
        }
        Command::Miss(name) => {
            let lost = node(name)?;
            world.nodes().for_each(|other| world.hint_lost(other, lost, DELAY_US));
        }
        Command::ExpectCommit(ticket, delays) => {
            let took_us = cluster.committed_after_us(*ticket)?;
            expect(took_us <= us(delays), || format!("#{ticket} took {took_us} us"))?;
        }
        Command::ExpectRead(ticket, value) => {
            let output = value.as_deref().map_or(Output::Nil, |value| Output::String(value.into()));
            let reply = world.reply(*ticket);
            let holds = reply == Some(&Ok(Answer::Committed(vec![(0, output)])));
            expect(holds, || format!("#{ticket} has got {reply:?}"))?;
        }
        Command::ExpectWaiting(ticket) => {
            expect(world.reply(*ticket).is_none(), || format!("#{ticket} has been answered"))?;
        }
        Command::ExpectLeader(name, expected) => {
            let leader = world.leader(node(name)?.shard);
            let elections = cluster.lines.iter().filter(|line| line.text.starts_with("is elected")).count();
            let holds = leader == Some(node(name)?) && elections == *expected;
            expect(holds, || format!("{leader:?} leads after {elections} elections"))?;
        }
        Command::ExpectUndisturbed(shard) => {
            let is_foreign = |line: &&TraceLine| {
                let is_message = matches!(line.topic, Topic::Message(_));
                is_message && line.node.shard == *shard && !line.text.contains(&format!("from s{shard}"))
            };
            let foreign = cluster.lines.iter().find(is_foreign);
            expect(foreign.is_none(), || format!("it has heard {foreign:?}"))?;
        }
        Command::Cluster { .. } | Command::Show(_) | Command::Follow(_) | Command::Run(_) => {}
    }
    Ok(())
}

impl Script {
    fn tell(&mut self, for_us: u64) -> TestResult<String> {
        let cluster = self.cluster.as_mut().ok_or("start a cluster first")?;
        let told = cluster.lines.len();
        cluster.run(for_us)?;
        let mut output = String::new();
        for (at, TraceLine { at_us, node, topic, text }) in cluster.lines.iter().enumerate().skip(told) {
            let name = match topic {
                Topic::Client | Topic::Fault => None,
                Topic::Group => Some("elections"),
                Topic::Transaction => Some("steps"),
                Topic::Mark => Some("marks"),
                Topic::Disk => Some("disk"),
                Topic::Message(kind) => Some(*kind),
            };
            let is_followed = self.followed.is_empty() || self.followed.contains(node);
            let is_repeat =
                || cluster.lines[..at].iter().any(|line| line.node == *node && line.text == *text);
            let is_shown = |name| self.shown.iter().any(|shown| shown == name);
            if name.is_none_or(|name| is_followed && is_shown(name) && !is_repeat()) {
                let delays = (at_us - START_US) as f64 / DELAY_US as f64;
                writeln!(output, "{delays:>4} {node:?} {}", without_tags(text))?;
            }
        }
        Ok(output)
    }
}

/// Drops the `{a}` that puts a key on its shard.
fn without_tags(text: &str) -> String {
    ('a'..='z').fold(text.to_owned(), |text, tag| text.replace(&format!("{{{tag}}}"), ""))
}

macro_rules! transcripts {
    ($($name:ident),*) => {$(
        #[test]
        fn $name() {
            goldenscript::run(&mut Script::default(), concat!("tests/transcripts/", stringify!($name))).unwrap();
        }
    )*};
}

transcripts!(
    imminent_writer,
    expiry,
    flush,
    status_query,
    commit,
    conflict,
    genuineness,
    leader_dies,
    convoy,
    letting_go,
    hot_reads,
    run_at_once,
    rejoin,
    scripts_in_turn,
    stale_scripts
);
