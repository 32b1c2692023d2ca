//! A plain client for the races: one request at a time, sent again until it is answered.

use std::io;
use std::thread::sleep;
use std::time::{Duration, Instant};

use skein_cluster::Address;
use skein_cluster::resp::{Connection, Reply};

use super::report::FuzzReport;
use super::timeouts::PATIENCE;

pub(super) struct Client {
    connection: Connection,
    /// What it has sent, and the replies that it got.
    pub report: FuzzReport,
}

impl Client {
    pub fn open(node: &Address) -> io::Result<Self> {
        Ok(Self { connection: Connection::open(node, PATIENCE)?, report: FuzzReport::default() })
    }

    /// Sends a command or a block until it is not refused, and returns the last reply.
    pub fn ask(&mut self, commands: &[impl AsRef<str>]) -> io::Result<Reply> {
        let started = Instant::now();
        loop {
            let reply = self.connection.pipeline(commands)?.pop().unwrap_or(Reply::Null);
            self.report.sent_bytes +=
                commands.iter().map(|command| command.as_ref().len() as u64).sum::<u64>();
            self.report.count_reply(if let Reply::Error(error) = &reply { Some(error) } else { None }, 1);
            if !reply.is_error("REFUSED") {
                return Ok(reply);
            } else if started.elapsed() > PATIENCE {
                return Err(io::Error::other(format!("a request is refused for ever: {reply:?}")));
            }
            sleep(Duration::from_millis(5));
        }
    }
}
