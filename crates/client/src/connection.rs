//! A plain connection, used the way a stock Redis client uses one.

use std::io;

use bytes::BytesMut;
use skein_trust::{Credentials, Stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::{Command, Error, Outcome, Reply, Token, Transaction};

const READ_BYTES: usize = 4 << 10;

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

impl Connection {
    /// Connects to the node whose client port is `address`.
    pub async fn open(address: &str) -> Result<Self, Error> {
        Self::open_as(address, None).await
    }

    /// Connects, and with `credentials` does so over TLS and logs in.
    pub async fn open_as(address: &str, credentials: Option<&Credentials>) -> Result<Self, Error> {
        let connect = async {
            let tcp = TcpStream::connect(address).await?;
            tcp.set_nodelay(true)?;
            let Some(credentials) = credentials else { return Ok(Stream::Left(tcp)) };
            let host = address.rsplit_once(':').map_or(address, |(host, _)| host);
            credentials.secure(host.trim_matches(['[', ']']), tcp).await
        };
        let stream =
            connect.await.map_err(|source| Error::Connection { address: address.to_owned(), source })?;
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
        commands.iter().for_each(|command| command.encode(&mut output));
        let mut last = Reply::Nil;
        for reply in self.exchange(&output, commands.len()).await? {
            if matches!(reply, Reply::Error(_)) {
                return Err(Error::of(reply));
            }
            last = reply;
        }
        Ok(last)
    }

    /// Sends `transaction` once, guarded by whatever this connection watches.
    pub async fn commit(&mut self, transaction: &Transaction, token: &Token) -> Result<Outcome, Error> {
        let mut output = Vec::new();
        transaction.encode(token, &mut output);
        let mut replies = self.exchange(&output, transaction.replies()).await?;
        Outcome::of(replies.pop().expect("a block has at least three replies"))
    }

    pub(crate) fn into_stream(self) -> Stream {
        self.stream
    }

    async fn exchange(&mut self, output: &[u8], count: usize) -> Result<Vec<Reply>, Error> {
        let exchange = async {
            self.stream.write_all(output).await?;
            self.stream.flush().await?;
            let mut replies = Vec::with_capacity(count);
            while replies.len() < count {
                if let Some(reply) = Reply::take(&mut self.input)? {
                    replies.push(reply);
                    continue;
                }
                self.input.reserve(READ_BYTES);
                if self.stream.read_buf(&mut self.input).await? == 0 {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
            }
            Ok(replies)
        };
        exchange.await.map_err(|source| Error::Connection { address: self.address.clone(), source })
    }
}
