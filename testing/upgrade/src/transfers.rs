//! A steady load of transactions on shards 0 and 1 over slow links, so that at any moment some are in each phase of a commit.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use skein_cluster::resp::Reply;
use skein_cluster::{Fault, LocalCluster};
use skein_upgrade::{Answered, Expected, Transfer};

use crate::client::Client;

pub const DELAY: Duration = Duration::from_millis(60);

/// Two begin in each message delay, and the slowest kind of transaction takes about ten of those.
const ROUNDS: usize = 22;
const LIFETIME_MS: i64 = 2_000_000_000;

/// Each moves 7 from `$a` to `$b`, which start at 100. The keys of those named `dated-…` have lifetimes.
const KINDS: [(&str, &str); 12] = [
    ("plain", "REQUIRE $a GE 7; ADD $a -7; ADD $b 7"),
    ("tokenless", "DECRBY $a 7; INCRBY $b 7"),
    ("true-before-write", "ADD $a -7; ADD $b 7; REQUIRE $a GE 100; REQUIRE $b EQ 100"),
    ("true-after-write", "ADD $a -7; ADD $b 7; REQUIRE $b GE 107"),
    ("msetnx", "MSETNX $a 1 $b 2; DEL $a $b; MSETNX $a 93 $b 107"),
    (
        "script",
        "EVAL redis.call('SET',KEYS[1],redis.call('GET',KEYS[1])-7)~redis.call('ADD',KEYS[2],7) 2 $a $b",
    ),
    ("dated-alive", "DECRBY $a 7; INCRBY $b 7"),
    ("dated-given", "SET $a 93 PX 2000000000; PTTL $a; SET $b 107 PX 2000000000"),
    ("dated-blind", "SET $a 93 PX 2000000000; SET $b 107 PX 2000000000"),
    ("dated-one-pttl", "PTTL $b; DECRBY $a 7; INCRBY $b 7"),
    ("dated-two-ttls", "TTL $a; TTL $b; DECRBY $a 7; INCRBY $b 7"),
    ("dated-two-pttls", "PTTL $a; PTTL $b; DECRBY $a 7; INCRBY $b 7"),
];

#[derive(Clone, Copy, PartialEq)]
pub enum Ending {
    /// Other writes cause checkpoints meanwhile, and every transfer is answered.
    Checkpoints,
    /// All nodes are killed in the middle of it.
    Kill,
}

/// Each transfer, with its commands.
pub struct Load(Vec<(Transfer, Vec<String>)>);

/// The kind of the transfer that has this key.
pub fn kind_of(key: &str) -> &str {
    key.split(':').nth(1).unwrap_or_default()
}

impl Load {
    /// Sets the keys.
    pub fn prepare(cluster: &LocalCluster, prefix: &str) -> Result<Self> {
        let (mut client, mut all) = (Client::new(cluster, "s0a", prefix)?, Vec::new());
        for (round, (kind, body)) in (0..ROUNDS).flat_map(|round| KINDS.map(|kind| (round, kind))) {
            let keys = [0, 1].map(|shard| client.expand(&format!("@{shard}{kind}:{round}")));
            let left_ms = if kind.starts_with("dated") { LIFETIME_MS } else { -1 };
            let lifetime = if left_ms < 0 { String::new() } else { format!(" PX {left_ms}") };
            keys.iter().try_for_each(|key| client.ask(&format!("SET {key} 100{lifetime}")).map(drop))?;
            let token = (kind != "tokenless").then(|| client.token(&keys[round % 2])).transpose()?;
            let once = token.as_ref().map(|token| format!("ONCE {token}; ")).unwrap_or_default();
            let body = body.replace("$a", &keys[0]).replace("$b", &keys[1]);
            let (before, after) = (["100", "100"].map(Into::into), ["93", "107"].map(Into::into));
            let transfer = Transfer { keys, before, after, left_ms, token, commits: None };
            all.push((transfer, client.commands(&format!("MULTI; {once}{body}; EXEC"))));
        }
        Ok(Self(all))
    }

    pub fn run(self, cluster: &LocalCluster, ending: Ending, expected: &mut Expected) -> Result<()> {
        let status = cluster.status()?;
        let leader = |shard| status.leader(shard).map(|node| node.id.as_str()).context("no leader");
        let connect = || Client::new(cluster, leader(0)?, "filler");
        let mut clients = self.0.iter().map(|_| connect()).collect::<Result<Vec<_>>>()?;
        let mut fillers = Vec::new();
        // The delegate finds the leaders.
        connect()?.ask("DEL @0x @1x @2x")?;
        for (number, (client, (_, commands))) in clients.iter_mut().zip(&self.0).enumerate() {
            if number % KINDS.len() == 0 {
                sleep(DELAY / 2);
            }
            client.connection.send(commands)?;
            if ending == Ending::Checkpoints {
                let mut filler = connect()?;
                let line = format!("SET @{}{number} {}", number % 3, "x".repeat(7_000));
                filler.connection.send(&filler.commands(&line))?;
                fillers.push(filler);
            }
        }
        if ending == Ending::Kill {
            // Its last votes still count, so the delegate answers for transactions of which shard 1 never logs the end.
            signal(&[pid(cluster, leader(1)?)?], Signal::STOP)?;
            sleep(DELAY * 3 / 2);
            kill_all(cluster)?;
        }
        fillers.iter_mut().try_for_each(|filler| filler.connection.receive().map(drop))?;
        for (mut client, (mut transfer, commands)) in clients.into_iter().zip(self.0) {
            let replies: Result<Vec<_>, _> = commands.iter().map(|_| client.connection.receive()).collect();
            let reply = replies.ok().and_then(|mut replies| replies.pop());
            if let Some(reply) = reply.filter(|it| matches!(it, Reply::Array(_)) || it.is_error("DECLINED")) {
                transfer.commits = Some(matches!(reply, Reply::Array(_)));
                expected.answered.extend(transfer.token.clone().map(|token| Answered {
                    token,
                    commands,
                    reply,
                }));
            }
            expected.transfers.push(transfer);
        }
        Ok(())
    }
}

/// Kills all nodes at nearly one instant.
pub fn kill_all(cluster: &LocalCluster) -> Result<()> {
    let ids = || cluster.config().nodes().map(|(_, node)| node.id.as_str());
    signal(&ids().map(|id| pid(cluster, id)).collect::<Result<Vec<_>>>()?, Signal::KILL)?;
    // This waits until each is gone.
    Ok(ids().try_for_each(|id| cluster.fault(Fault::Kill, id))?)
}

fn pid(cluster: &LocalCluster, id: &str) -> Result<Pid> {
    cluster.pid(id).and_then(|pid| Pid::from_raw(pid as i32)).with_context(|| format!("{id} does not run"))
}

fn signal(pids: &[Pid], signal: Signal) -> Result<()> {
    Ok(pids.iter().try_for_each(|&pid| kill_process(pid, signal))?)
}
