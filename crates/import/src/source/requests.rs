//! Reads from one server, with replies fetched ahead in pipelines, and through the failovers of a Skein.

use std::collections::HashMap;
use std::io;
use std::time::{Duration, Instant};

use anyhow::Result;
use skein_client::{Command, Reply};

use super::connection::{Connection, Connector};
use super::url::Address;

/// A pipeline is written before its replies are read, so it must fit in the sockets' buffers.
const MAX_PIPELINE_BYTES: usize = 64 << 10;
/// Replies beyond this are dropped, and asked for again when they are needed.
const MAX_PREFETCHED_BYTES: usize = 32 << 20;

pub(super) struct Requests<'a> {
    connector: &'a Connector<'a>,
    address: &'a Address,
    pub database: u64,
    /// `None` after it has failed.
    connection: Option<Connection>,
    /// Only Skein's cursors and data are sure to outlive a connection.
    may_reconnect: bool,
    /// By request.
    prefetched: HashMap<Vec<u8>, Reply>,
    prefetched_bytes: usize,
}

fn connect(connector: &Connector, address: &Address, database: u64) -> Result<Connection> {
    let mut connection = connector.connect(address)?;
    if database != 0 {
        connection.text(Command::new("SELECT").arg(database.to_string()))?;
    }
    Ok(connection)
}

impl<'a> Requests<'a> {
    pub fn new(
        connector: &'a Connector,
        address: &'a Address,
        database: u64,
        may_reconnect: bool,
    ) -> Result<Self> {
        let connection = Some(connect(connector, address, database)?);
        Ok(Self {
            connector,
            address,
            database,
            connection,
            may_reconnect,
            prefetched: HashMap::new(),
            prefetched_bytes: 0,
        })
    }

    /// The reply that was fetched ahead, or else a new one.
    pub fn call(&mut self, command: Command) -> Result<Reply> {
        if let Some(reply) = self.prefetched.remove(&command.to_bytes()) {
            return Ok(reply);
        }
        let began = Instant::now();
        loop {
            let reply = self.exchange(|_, connection| connection.call(&command));
            if !reply.as_ref().map_or(self.may_reconnect, Reply::is_refusal)
                || began.elapsed() > self.connector.timeout
            {
                return reply;
            }
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    /// Whether the server has a command that needs arguments.
    pub fn knows(&mut self, command: &str) -> Result<bool> {
        Ok(
            !matches!(self.call(Command::new(command))?, Reply::Error(text) if text.contains("unknown command")),
        )
    }

    pub fn peek(&self, command: &Command) -> Option<Reply> {
        self.prefetched.get(&command.to_bytes()).cloned()
    }

    pub fn forget(&mut self) {
        self.prefetched.clear();
        self.prefetched_bytes = 0;
    }

    pub fn prefetch(&mut self, commands: impl IntoIterator<Item = Command>) -> Result<()> {
        let mut requests = commands.into_iter().map(|command| command.to_bytes()).peekable();
        while self.prefetched_bytes < MAX_PREFETCHED_BYTES
            && let Some(first) = requests.next()
        {
            let (mut bytes, mut pipeline) = (first.len(), vec![first]);
            while let Some(request) = requests.next_if(|request| bytes + request.len() <= MAX_PIPELINE_BYTES)
            {
                bytes += request.len();
                pipeline.push(request);
            }
            match self.exchange(|this, connection| this.keep_replies(connection, pipeline)) {
                Err(_) if self.may_reconnect => break,
                other => other?,
            }
        }
        Ok(())
    }

    fn keep_replies(&mut self, connection: &mut Connection, pipeline: Vec<Vec<u8>>) -> io::Result<()> {
        connection.send(&pipeline.concat())?;
        for request in pipeline {
            let reply = connection.receive()?;
            if self.prefetched_bytes < MAX_PREFETCHED_BYTES && !reply.is_refusal() {
                self.prefetched_bytes += size_bytes(&reply);
                self.prefetched.insert(request, reply);
            }
        }
        Ok(())
    }

    /// Connects if need be, and keeps the connection only if `talk` succeeds.
    fn exchange<T>(&mut self, talk: impl FnOnce(&mut Self, &mut Connection) -> io::Result<T>) -> Result<T> {
        let mut connection = self
            .connection
            .take()
            .map_or_else(|| connect(self.connector, self.address, self.database), Ok)?;
        let result = talk(self, &mut connection)?;
        self.connection = Some(connection);
        Ok(result)
    }
}

fn size_bytes(reply: &Reply) -> usize {
    size_of::<Reply>()
        + match reply {
            Reply::String(string) => string.len(),
            Reply::Array(items) => items.iter().map(size_bytes).sum(),
            _ => 0,
        }
}
