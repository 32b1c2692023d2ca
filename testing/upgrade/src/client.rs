//! A connection that takes commands in the workload's notation.

use std::collections::BTreeSet;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use skein_cluster::LocalCluster;
use skein_cluster::resp::{Connection, Reply};
use skein_upgrade::{Answered, Dump, all_keys};

pub const TIMEOUT: Duration = Duration::from_secs(60);

pub struct Client {
    pub connection: Connection,
    /// How the keys of each shard begin.
    prefixes: Vec<String>,
}

impl Client {
    pub fn new(cluster: &LocalCluster, node: &str, prefix: &str) -> Result<Self> {
        let slots = cluster.config().slot_map();
        let on = |shard| {
            (0..).map(|tag| format!("{{{tag}}}{prefix}:")).find(|key| slots.shard_of(key.as_bytes()) == shard)
        };
        let connection = Connection::open(&cluster.config().find(node)?.1.client, TIMEOUT)?;
        Ok(Self { connection, prefixes: (0..slots.shards()).filter_map(on).collect() })
    }

    /// Turns each `@N` into the beginning of a key on shard N.
    pub fn expand(&self, text: &str) -> String {
        let prefixes = self.prefixes.iter().enumerate();
        prefixes.fold(text.to_owned(), |text, (shard, prefix)| text.replace(&format!("@{shard}"), prefix))
    }

    /// Commands are separated by `; `, and words by spaces. In a script, `~` stands for white space.
    pub fn commands(&self, line: &str) -> Vec<String> {
        self.expand(line).replace('~', "\t").split("; ").map(str::to_owned).collect()
    }

    /// The arguments of `ONCE` for a token that is first sent now.
    pub fn token(&self, name: &str) -> Result<String> {
        Ok(format!("{} SENT {}", self.expand(name), SystemTime::UNIX_EPOCH.elapsed()?.as_millis()))
    }

    fn last_reply(&mut self, commands: &[String]) -> Result<Reply> {
        let started = Instant::now();
        loop {
            let reply = self.connection.pipeline(commands)?.pop().context("no commands")?;
            if !reply.is_error("REFUSED") {
                return Ok(reply);
            }
            ensure!(started.elapsed() < TIMEOUT, "{commands:?} got {reply:?}");
        }
    }

    /// The reply to the last command, which must be no error.
    pub fn ask(&mut self, line: &str) -> Result<Reply> {
        let reply = self.last_reply(&self.commands(line))?;
        ensure!(!matches!(reply, Reply::Error(_)), "{line:.200} got {reply:?}");
        Ok(reply)
    }

    /// Runs commands as a block under a token. The last may be an `EXEC` with conditions.
    pub fn once(&mut self, token: String, line: &str) -> Result<Answered> {
        let end = if line.contains("; EXEC") { "" } else { "; EXEC" };
        let commands = self.commands(&format!("MULTI; ONCE {token}; {line}{end}"));
        Ok(Answered { token, reply: self.last_reply(&commands)?, commands })
    }

    pub fn all_keys(&mut self) -> Result<BTreeSet<String>> {
        all_keys(|commands| self.last_reply(commands))
    }

    pub fn dump(&mut self, key: &str) -> Result<Dump> {
        let dump = Dump::of(key, |commands| self.last_reply(commands))?;
        ensure!(!dump.value.concat().contains(char::REPLACEMENT_CHARACTER), "{key} is not text");
        Ok(dump)
    }
}
