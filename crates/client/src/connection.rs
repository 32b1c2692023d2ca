//! A plain connection, used the way a stock Redis client uses one.

use std::io;
use std::net::IpAddr;
use std::sync::OnceLock;

use bytes::{Buf, BytesMut};
use skein_trust::{Credentials, Stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};

use crate::script::ScriptEncoding;
use crate::{Command, Error, Outcome, Reply, Token, Transaction};

const READ_BYTES: usize = 4 << 10;
const QUEUED: &[u8] = b"+QUEUED\r\n";

/// One connection to one node, with one exchange at a time and no failover. `WATCH` needs one, because the
/// server keeps its state by connection.
///
/// After an [`Error::Connection`], or a call that was dropped midway, throw the connection away and learn
/// what became of a transaction from [`Client::settle`](crate::Client::settle).
#[derive(Debug)]
pub struct Connection {
    address: String,
    stream: Stream,
    input: BytesMut,
}

static SOURCE: OnceLock<IpAddr> = OnceLock::new();

/// Makes all later connections of this process come from `source`. That is how a benchmark
/// tells a cluster of `skein up --sites` where it is. Only the first call counts.
pub fn connect_from(source: IpAddr) {
    _ = SOURCE.set(source);
}

async fn dial(address: &str) -> io::Result<TcpStream> {
    let Some(&source) = SOURCE.get() else { return TcpStream::connect(address).await };
    let socket = if source.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.bind((source, 0).into())?;
    let mut found = tokio::net::lookup_host(address).await?.filter(|it| it.is_ipv4() == source.is_ipv4());
    socket.connect(found.next().ok_or(io::ErrorKind::AddrNotAvailable)?).await
}

/// Connects to any port of a node, and with `credentials` does so over TLS.
pub(crate) async fn connect(address: &str, credentials: Option<&Credentials>) -> io::Result<Stream> {
    let tcp = dial(address).await?;
    tcp.set_nodelay(true)?;
    let Some(credentials) = credentials else { return Ok(Stream::Left(tcp)) };
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
    credentials.secure(host.trim_matches(['[', ']']), tcp).await
}

impl Connection {
    /// Connects to the node whose client port is `address`.
    pub async fn open(address: &str) -> Result<Self, Error> {
        Self::open_as(address, None).await
    }

    /// Connects, and with `credentials` does so over TLS and logs in.
    pub async fn open_as(address: &str, credentials: Option<&Credentials>) -> Result<Self, Error> {
        let stream = connect(address, credentials)
            .await
            .map_err(|source| Error::Connection { address: address.to_owned(), source })?;
        let mut connection = Self { address: address.to_owned(), stream, input: BytesMut::new() };
        if let Some(credentials) = credentials {
            connection
                .call(&[Command::new("AUTH").arg(credentials.user()).arg(credentials.password())])
                .await?;
        }
        Ok(connection)
    }

    /// The node at the other end.
    pub fn address(&self) -> &str {
        &self.address
    }

    /// Sends `commands` in one write and returns the last one's reply, or else the first error among them.
    pub async fn call(&mut self, commands: &[Command]) -> Result<Reply, Error> {
        let mut output = Vec::new();
        commands.iter().for_each(|command| command.encode(ScriptEncoding::Digest, &mut output));
        let first_error = |earlier, later| if matches!(earlier, Reply::Error(_)) { earlier } else { later };
        match self.exchange(&output, commands.len(), first_error).await? {
            error @ Reply::Error(_) => Err(Error::of(error)),
            last => Ok(last),
        }
    }

    /// Sends `transaction` once, guarded by whatever this connection watches.
    ///
    /// After an error that [`is_no_script`](Error::is_no_script), send it [`with_sources`](Transaction::with_sources).
    /// After that or [`Error::Refused`], the watches still guard the same transaction. A refusal or a rejection speaks only
    /// of this attempt.
    pub async fn commit(&mut self, transaction: &Transaction, token: &Token) -> Result<Outcome, Error> {
        let mut output = Vec::new();
        transaction.encode(token, ScriptEncoding::Digest, &mut output);
        token.begin_call();
        Outcome::of(self.end_block(&output, transaction, token).await?)
    }

    /// The same for a pipeline of transactions, which take effect in order. If the connection fails, all their outcomes are unknown.
    pub async fn commit_all(
        &mut self,
        blocks: &[(Transaction, Token)],
    ) -> Result<Vec<Result<Outcome, Error>>, Error> {
        let (mut output, mut outcomes) = (Vec::new(), Vec::new());
        for (transaction, token) in blocks {
            transaction.encode(token, ScriptEncoding::Digest, &mut output);
            token.begin_call();
        }
        for (transaction, token) in blocks {
            outcomes
                .push(Outcome::of(self.end_block(&std::mem::take(&mut output), transaction, token).await?));
        }
        Ok(outcomes)
    }

    /// Sends `output`, and returns the reply to the transaction's `EXEC`.
    async fn end_block(
        &mut self,
        output: &[u8],
        transaction: &Transaction,
        token: &Token,
    ) -> Result<Reply, Error> {
        // Whatever is wrong with a queued command, `EXEC` says so too.
        let reply = self.exchange(output, transaction.replies(), |_, later| later).await?;
        if reply.is_refusal() || reply.is_no_script() {
            token.end_sole_call();
        }
        Ok(reply)
    }

    pub(crate) fn into_stream(self) -> Stream {
        self.stream
    }

    /// Sends `output`, reads `count` replies, and returns the one that `choose` is left with.
    async fn exchange(
        &mut self,
        output: &[u8],
        mut count: usize,
        choose: impl Fn(Reply, Reply) -> Reply,
    ) -> Result<Reply, Error> {
        let exchange = async {
            self.stream.write_all(output).await?;
            self.stream.flush().await?;
            let mut chosen = Reply::Nil;
            while count > 0 {
                // Most of a block's replies are this one, and it is never the one wanted.
                if count > 1 && self.input.starts_with(QUEUED) {
                    self.input.advance(QUEUED.len());
                    count -= 1;
                    continue;
                }
                if let Some(reply) = Reply::take(&mut self.input)? {
                    (chosen, count) = (choose(chosen, reply), count - 1);
                    continue;
                }
                self.input.reserve(READ_BYTES);
                if self.stream.read_buf(&mut self.input).await? == 0 {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
            }
            Ok(chosen)
        };
        exchange.await.map_err(|source| Error::Connection { address: self.address.clone(), source })
    }
}
