//! A blocking connection to a source. It is no stock client's, since after `SYNC` the stream is no longer RESP.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::BytesMut;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use skein_client::{Command, Reply};

use super::url::Address;
use crate::replies::unexpected;

/// How often a server is asked while the import waits for it.
pub(super) const LOOK_EVERY: Duration = Duration::from_millis(100);

trait Stream: Read + Write {}

impl<S: Read + Write> Stream for S {}

/// What it takes to connect to any node of the source.
pub(super) struct Connector<'a> {
    pub tls: Option<Arc<ClientConfig>>,
    pub login: &'a [Vec<u8>],
    pub timeout: Duration,
}

/// Trusts the authorities in the file `ca`, or else the system's.
pub(super) fn tls_config(ca: Option<&Path>) -> Result<Arc<ClientConfig>> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(match ca {
        Some(path) => CertificateDer::pem_file_iter(path)
            .and_then(Iterator::collect)
            .with_context(|| format!("cannot read {}", path.display()))?,
        None => rustls_native_certs::load_native_certs().certs,
    });
    ensure!(!roots.is_empty(), "found no certificate of an authority; give a PEM file with --source-ca");
    let builder = ClientConfig::builder_with_provider(skein_trust::provider());
    Ok(builder
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth()
        .into())
}

impl Connector<'_> {
    pub fn connect(&self, address: &Address) -> Result<Connection> {
        let mut tcp = Err(io::ErrorKind::NotFound.into());
        for socket in (&*address.host, address.port).to_socket_addrs()? {
            tcp = tcp.or_else(|_: io::Error| TcpStream::connect_timeout(&socket, self.timeout));
        }
        let tcp = tcp?;
        tcp.set_nodelay(true)?;
        tcp.set_read_timeout(Some(self.timeout))?;
        tcp.set_write_timeout(Some(self.timeout))?;
        let stream: Box<dyn Stream> = match &self.tls {
            Some(config) => {
                let client = ClientConnection::new(config.clone(), address.host.clone().try_into()?)?;
                Box::new(StreamOwned::new(client, tcp))
            }
            None => Box::new(tcp),
        };
        let stream = BufReader::with_capacity(256 << 10, Timed(stream));
        let mut connection = Connection { stream, input: BytesMut::new() };
        if !self.login.is_empty() {
            connection.text(self.login.iter().fold(Command::new("AUTH"), Command::arg))?;
        }
        Ok(connection)
    }
}

/// Gives a read that has timed out an error that says so.
struct Timed(Box<dyn Stream>);

impl Read for Timed {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).map_err(|error| match error.kind() {
            io::ErrorKind::WouldBlock => {
                io::Error::new(io::ErrorKind::TimedOut, "it has not answered in time")
            }
            _ => error,
        })
    }
}

pub(super) struct Connection {
    stream: BufReader<Timed>,
    input: BytesMut,
}

impl Connection {
    pub fn send(&mut self, requests: &[u8]) -> io::Result<()> {
        let Timed(stream) = self.stream.get_mut();
        stream.write_all(requests).and_then(|()| stream.flush())
    }

    pub fn receive(&mut self) -> io::Result<Reply> {
        loop {
            let reply = Reply::take(&mut self.input);
            if let Some(reply) = reply.map_err(|_| io::Error::other("it does not speak Redis's protocol"))? {
                return Ok(reply);
            }
            let arrived = self.stream.fill_buf()?.len();
            if arrived == 0 {
                return Err(io::Error::other("it has closed the connection"));
            }
            self.input.extend_from_slice(self.stream.buffer());
            self.stream.consume(arrived);
        }
    }

    pub fn call(&mut self, command: &Command) -> io::Result<Reply> {
        self.send(&command.to_bytes()).and_then(|()| self.receive())
    }

    /// The reply to a command that gives text or `OK`.
    pub fn text(&mut self, command: Command) -> Result<String> {
        match self.call(&command)? {
            Reply::String(text) => Ok(String::from_utf8_lossy(&text).into_owned()),
            Reply::Ok => Ok(String::new()),
            other => Err(unexpected(other)),
        }
    }

    /// For how long a background save has run, if one is under way.
    pub fn age_of_save_s(&mut self) -> Result<Option<u64>> {
        let info = self.text(Command::new("INFO").arg("persistence"))?;
        Ok(info_field(&info, "rdb_current_bgsave_time_sec").and_then(|age| age.parse().ok()))
    }

    /// Asks for a snapshot as a replica would. Returns the RDB file, or else the server's reason for giving none.
    pub fn into_snapshot(mut self) -> Result<Result<impl Read, String>> {
        // These spare the server a file and the backlog of later writes, and let Valkey use its newest format. A server that
        // lacks one answers with an error, and does without.
        for [option, value] in [["capa", "eof"], ["rdb-only", "1"], ["version", "9.2.0"]] {
            self.call(&Command::new("REPLCONF").arg(option).arg(value))?;
        }
        self.send(&Command::new("SYNC").to_bytes())?;
        // It sends empty lines until the snapshot is ready, and then one that says how the transfer will end.
        loop {
            let mut line = String::new();
            self.stream.by_ref().take(4 << 10).read_line(&mut line)?;
            match line.split_at_checked(1) {
                Some(("\n", _)) => {}
                Some(("$", _)) => return Ok(Ok(self.stream)),
                Some(("-", reason)) => return Ok(Err(reason.trim_end().to_owned())),
                _ => bail!("it gave up on its snapshot; its log may say why. --scan needs none"),
            }
        }
    }
}

/// A field of the reply to `INFO`.
pub(super) fn info_field<'a>(info: &'a str, name: &str) -> Option<&'a str> {
    info.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'))
}
