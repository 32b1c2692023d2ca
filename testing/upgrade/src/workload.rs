//! Commands that use every operation, one after another.

use std::thread::{self, sleep};
use std::time::Duration;

use anyhow::{Result, ensure};
use skein_cluster::LocalCluster;
use skein_cluster::resp::Reply;
use skein_data::Level;
use skein_upgrade::{Answered, Expected};

use crate::client::Client;

/// Blocks that test a key after writing it. Their outcomes are whatever the release makes them.
const TESTS_AFTER_WRITES: [&str; 5] = [
    "SET @0r1 x; REQUIRE @0r1 ABSENT; SET @1r1 x",
    "SET @0r2 x; REQUIRE @0r2 EXISTS; SET @1r2 x",
    "ADD @1r3 -5; REQUIRE @1r3 GE 0",
    "HSET @2r4 f 1; REQUIRE @2r4 FIELD f ABSENT",
    "EVAL redis.call('ADD',KEYS[1],-5)~redis.call('REQUIRE',KEYS[1],'GE',0) 1 @0r5",
];

/// Runs everything, on keys that have `prefix`.
pub fn run(cluster: &LocalCluster, prefix: &str, expected: &mut Expected) -> Result<()> {
    let client = &mut Client::new(cluster, "s2b", prefix)?;
    let has_databases = cluster.config().founding_level >= Level::DATABASES;
    if has_databases {
        // A flush asks for a checkpoint, so it comes before what is to stay in the logs.
        client.ask("SELECT 7; SET @0flushed 1; FLUSHDB; SET @0kept 1; SELECT 0")?;
    }
    blocks(client, "block", include_str!("blocks.txt"), expected)?;
    if !cluster.config().founding_level.is_first() {
        blocks(client, "group", include_str!("groups.txt"), expected)?;
    }
    if has_databases {
        databases(&mut Client::new(cluster, "s1a", &format!("{prefix}4"))?, expected)?;
    }
    large_values(client)?;
    blocks(client, "revision", include_str!("revisions.txt"), expected)?;
    for (number, line) in TESTS_AFTER_WRITES.iter().enumerate() {
        expected.answered.push(client.once(client.token(&format!("@0test{number}"))?, line)?);
    }
    client.ask("WATCH @0n @1gone @2none; MULTI; SET @0watched 1; EXEC")?;
    client.ask("MSETNX @0alone 1 @1alone 2; MGET @0s @1bigstring; DBSIZE")?;
    // One is found due by a command, and one by its leader.
    client.ask("SET @0brief 1 PX 5; SET @1brief 1 PX 5")?;
    sleep(Duration::from_millis(6));
    client.ask("MULTI; APPEND @0brief anew; ADD @2n 1; EXEC")?;
    let closed = client.token("@1closed")?;
    client.ask(&format!("OUTCOME {closed}"))?;
    expected.answered.push(client.once(closed, "SET @0never 1")?);
    client.once(client.expand("@1ancient SENT 1"), "SET @0never 1")?;
    let resent = client.token("@2resent")?;
    client.once(resent.clone(), "INCR @0resent")?;
    expected.answered.push(client.once(resent, "INCR @0resent")?);
    batches(client, expected)?;
    contend(cluster, prefix)?;
    sleep(Duration::from_secs(1));
    Ok(())
}

/// Changes the keys of an earlier [`run`].
pub fn revise(cluster: &LocalCluster, prefix: &str, expected: &mut Expected) -> Result<()> {
    blocks(&mut Client::new(cluster, "s1b", prefix)?, "again", include_str!("revisions.txt"), expected)
}

/// Notes every key that does not belong to a transfer.
pub fn record_keys(cluster: &LocalCluster, expected: &mut Expected) -> Result<()> {
    let mut client = Client::new(cluster, "s0a", "")?;
    for key in client.all_keys()? {
        if !expected.transfers.iter().any(|transfer| transfer.keys.contains(&key)) {
            expected.keys.insert(key.clone(), client.dump(&key)?);
        }
    }
    Ok(())
}

/// Sets keys that outlive the cluster by a few seconds.
pub fn set_expiring(cluster: &LocalCluster, expected: &mut Expected) -> Result<()> {
    let mut client = Client::new(cluster, "s0a", "expiring")?;
    client.ask("MULTI; SET @0s 1 EX 6; HSET @1h f 1; EXPIRE @1h 6; EXEC")?;
    expected.expiring = client.commands("@0s; @1h");
    Ok(())
}

fn blocks(client: &mut Client, name: &str, lines: &str, expected: &mut Expected) -> Result<()> {
    for (number, line) in lines.lines().filter(|line| !line.is_empty() && !line.starts_with('#')).enumerate()
    {
        let token = client.token(&format!("@{}{name}{number}", number % 3))?;
        let answered = client.once(token, line.trim_start_matches('!'))?;
        ensure!(matches!(answered.reply, Reply::Array(_)) != line.starts_with('!'), "{answered:?}");
        expected.answered.push(answered);
    }
    Ok(())
}

/// What level 4 has added, in several databases.
fn databases(client: &mut Client, expected: &mut Expected) -> Result<()> {
    client.ask("MULTI; SET @0counted 1; PUBSUB NUMSUB @1news; EXEC")?;
    client.ask("EVAL redis.call('SET',KEYS[1],redis.call('PUBLISH','news','sold')) 1 @0heard")?;
    for database in [0, 1, 9] {
        let (select, first) = (format!("SELECT {database}"), expected.answered.len());
        client.ask(&select)?;
        blocks(client, &format!("in{database}:"), include_str!("databases.txt"), expected)?;
        expected.answered[first..].iter_mut().for_each(|it| it.commands.insert(0, select.clone()));
        // A hash of many pages, in which every other field has a deadline.
        let names = Vec::from_iter((0..400).map(|number| format!("seat{number}")));
        client.ask(&format!("HSET @1train {} held", names.join(" held ")))?;
        let timed = Vec::from_iter(names.into_iter().step_by(2));
        client.ask(&format!("HEXPIRE @1train 3000000000 FIELDS {} {}", timed.len(), timed.join(" ")))?;
    }
    Ok(())
}

/// Collections of many pages, with some elements that are too large for a page.
fn large_values(client: &mut Client) -> Result<()> {
    let many = |element: fn(u32) -> String| Vec::from_iter((0..900).map(element)).join(" ");
    let (large, long_key) = ("large".repeat(900), "k".repeat(100));
    for command in [
        format!(
            "HSET @0bighash {} large1 {large} large2 {large} {large} name",
            many(|n| format!("f{n} v{n}"))
        ),
        format!("SADD @1bigset {} {large}", many(|n| format!("m{n}"))),
        format!("RPUSH @2biglist {0} {large} {0}", many(|n| format!("e{n}"))),
        format!("ZADD @0bigzset {} 700 {large}", many(|n| format!("{n}.5 m{n}"))),
        format!("RPUSH @2doomed {}", many(|n| format!("e{n}"))),
        format!("SET @1bigstring {}", large.repeat(4)),
        format!("HSET @2{long_key} a 1 b 2 c 3"),
    ] {
        client.ask(&command)?;
    }
    Ok(())
}

/// Pipelined blocks, which share transactions. The wallet runs out, so some are declined.
fn batches(client: &mut Client, expected: &mut Expected) -> Result<()> {
    client.ask("SET @0wallet 70")?;
    let mut sent = Vec::new();
    for number in 0..12 {
        let token = client.token(&format!("@{}member{number}", number % 3))?;
        let body = format!("ADD @0wallet -10; REQUIRE @0wallet GE 10; RPUSH @1bought {number}");
        sent.push((client.commands(&format!("MULTI; ONCE {token}; {body}; EXEC")), token));
    }
    let all = Vec::from_iter(sent.iter().flat_map(|(commands, _)| commands));
    let mut replies = client.connection.pipeline(&all)?.into_iter();
    for (commands, token) in sent {
        let reply = replies.nth(commands.len() - 1).expect("each command has a reply");
        ensure!(!reply.is_error("REFUSED"), "{commands:?} got {reply:?}");
        expected.answered.push(Answered { token, commands, reply });
    }
    client.ask("INCR @0merged; INCR @1merged; MSETNX @0merged 1 @2merged 1; INCR @0merged").map(drop)
}

/// Scripts that wait for a key behind transactions of two shards, so that their leader runs them again.
fn contend(cluster: &LocalCluster, prefix: &str) -> Result<()> {
    let script = "EVAL redis.call('SET',KEYS[1],(redis.call('GET',KEYS[1])or~0)+1) 1 @0hot";
    let block = "MULTI; INCR @0hot; INCR @1hot; EXEC";
    thread::scope(|scope| {
        let clients =
            [("s0a", script), ("s0b", script), ("s1a", block), ("s2a", block)].map(|(node, line)| {
                scope.spawn(move || {
                    let mut client = Client::new(cluster, node, prefix)?;
                    (0..20).try_for_each(|_| client.ask(line).map(drop))
                })
            });
        clients.into_iter().try_for_each(|client| client.join().expect("a client does not panic"))
    })
}
