//! Sends one script over many connections, as fast as the nodes take it, and checks the form of what comes back.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::time::{Duration, Instant};
use std::{fmt, thread};

use skein_cluster::Address;

use super::report::FuzzReport;
use crate::Violation;

const CHUNK_BYTES: usize = 256 << 10;

pub(super) struct Flood {
    /// The connections go to these in turn.
    pub nodes: Vec<Address>,
    pub connections: usize,
    /// Whether they read their replies.
    pub reads: bool,
    /// Whether they start the script again at its end.
    pub repeats: bool,
}

impl fmt::Display for Flood {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let reading = if self.reads { "" } else { ", never reading," };
        write!(f, "on {} connections to {} nodes{reading}", self.connections, self.nodes.len())
    }
}

struct Sender {
    stream: TcpStream,
    sent_bytes: usize,
    replies: Replies,
}

impl Flood {
    pub fn run(&self, script: &[u8], deadline: Instant) -> FuzzReport {
        let connect = |address: &Address| {
            let stream = TcpStream::connect(address.to_connect()).ok()?;
            stream.set_nonblocking(true).ok()?;
            Some(Sender { stream, sent_bytes: 0, replies: Replies::default() })
        };
        let addresses = self.nodes.iter().cycle().take(if script.is_empty() { 0 } else { self.connections });
        let mut senders: Vec<_> = addresses.filter_map(connect).collect();
        let (mut report, mut buffer) = (FuzzReport::default(), vec![0; CHUNK_BYTES]);
        while !senders.is_empty() && Instant::now() < deadline {
            let moved_bytes = report.sent_bytes + report.received_bytes;
            // A node may drop a connection that makes it hold too much.
            senders.retain_mut(|sender| match self.pump(sender, script, &mut buffer, &mut report) {
                Ok(is_open) => is_open,
                Err(error) => matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted),
            });
            if report.sent_bytes + report.received_bytes == moved_bytes {
                thread::sleep(Duration::from_millis(1));
            }
        }
        report
    }

    /// Writes once and reads once. Returns whether the connection is still open.
    fn pump(
        &self,
        sender: &mut Sender,
        script: &[u8],
        buffer: &mut [u8],
        report: &mut FuzzReport,
    ) -> io::Result<bool> {
        let rest = &script[sender.sent_bytes..];
        if !rest.is_empty() {
            let count = match sender.stream.write(&rest[..rest.len().min(CHUNK_BYTES)]) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
                written => written?,
            };
            report.sent_bytes += count as u64;
            sender.sent_bytes += count;
            if count == rest.len() && self.repeats {
                sender.sent_bytes = 0;
            } else if count == rest.len() {
                sender.stream.shutdown(Shutdown::Write)?;
            }
        }
        if !self.reads {
            return Ok(true);
        }
        let count = sender.stream.read(buffer)?;
        report.received_bytes += count as u64;
        if let Err(line) = sender.replies.receive(&buffer[..count], report) {
            report.violations.push(Violation::new("malformed reply", line));
            return Ok(false);
        }
        Ok(count > 0)
    }
}

/// Follows a stream of RESP2 replies without keeping them.
#[derive(Default)]
struct Replies {
    line: Vec<u8>,
    /// What is left of a bulk string, and of the elements of the reply that it is in.
    bulk_bytes: usize,
    elements: usize,
    error: Option<String>,
}

impl Replies {
    /// Fails with the line that makes no sense.
    fn receive(&mut self, mut bytes: &[u8], report: &mut FuzzReport) -> Result<(), String> {
        let mut successes = 0;
        loop {
            let skipped = self.bulk_bytes.min(bytes.len());
            (self.bulk_bytes, bytes) = (self.bulk_bytes - skipped, &bytes[skipped..]);
            let Some(end) = bytes.iter().position(|&byte| byte == b'\n') else { break };
            self.line.extend(&bytes[..end]);
            bytes = &bytes[end + 1..];
            self.take_line()
                .ok_or_else(|| self.line.escape_ascii().take(200).map(char::from).collect::<String>())?;
            self.line.clear();
            match self.error.take_if(|_| self.elements == 0) {
                Some(error) => report.count_reply(Some(&error), 1),
                None => successes += u64::from(self.elements == 0),
            }
        }
        self.line.extend(bytes);
        report.count_reply(None, successes);
        Ok(())
    }

    fn take_line(&mut self) -> Option<()> {
        let (kind, text) = std::str::from_utf8(&self.line).ok()?.strip_suffix('\r')?.split_at_checked(1)?;
        self.elements = self.elements.saturating_sub(1);
        match kind {
            "+" => {}
            "$" | "*" if text == "-1" => {}
            ":" => _ = text.parse::<i64>().ok()?,
            "$" => self.bulk_bytes = text.parse::<usize>().ok()? + 2,
            "*" => self.elements += text.parse::<usize>().ok()?,
            "-" if !text.contains("Protocol error") && !text.contains("unknown command") => {
                self.error = Some(text.into())
            }
            _ => return None,
        }
        Some(())
    }
}
