//! A plain, blocking RESP2 connection to one node.
//!
//! It never routes, retries or reconnects, and shares no code with the server, so what it returns is exactly
//! what that node said. Tools and tests need that; applications want a real client.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use skein_config::Address;
use skein_trust::{Channel, Credentials};

/// One reply.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Reply {
    /// `+OK`, `+QUEUED` and the like.
    Status(String),
    /// An error, beginning with its code.
    Error(String),
    /// An integer.
    Integer(i64),
    /// A bulk string, read as text.
    Text(String),
    /// A null string or array.
    Null,
    /// An array.
    Array(Vec<Reply>),
}

impl Reply {
    /// Whether this is an error with the given code, such as `REFUSED`.
    pub fn is_error(&self, code: &str) -> bool {
        matches!(self, Self::Error(text) if text.split(' ').next() == Some(code))
    }

    fn read(from: &mut impl BufRead) -> io::Result<Self> {
        let mut line = String::new();
        from.read_line(&mut line)?;
        let line = line.strip_suffix("\r\n").ok_or(io::ErrorKind::UnexpectedEof)?;
        let invalid = || io::Error::new(io::ErrorKind::InvalidData, format!("not RESP: {line:?}"));
        let (kind, rest) = line.split_at_checked(1).ok_or_else(invalid)?;
        let length = || rest.parse::<u64>().map_err(|_| invalid());
        Ok(match kind {
            "+" => Self::Status(rest.to_owned()),
            "-" => Self::Error(rest.to_owned()),
            ":" => Self::Integer(rest.parse().map_err(|_| invalid())?),
            "$" | "*" if rest == "-1" => Self::Null,
            "*" => Self::Array((0..length()?).map(|_| Self::read(from)).collect::<Result<_, _>>()?),
            "$" => {
                let mut bytes = Vec::new();
                from.take(length()?).read_to_end(&mut bytes)?;
                let mut end = [0; 2];
                from.read_exact(&mut end)?;
                if &end != b"\r\n" {
                    return Err(invalid());
                }
                Self::Text(String::from_utf8_lossy(&bytes).into_owned())
            }
            _ => return Err(invalid()),
        })
    }
}

/// A connection. After any error, a timeout included, it is out of step and must be dropped.
pub struct Connection {
    stream: BufReader<Channel>,
}

impl Connection {
    /// Connects. `timeout` bounds this and each later wait for the node.
    pub fn open(address: &Address, timeout: Duration) -> io::Result<Self> {
        Self::open_as(address, None, timeout)
    }

    /// Connects, and with `credentials` does so over TLS and logs in. [`io::ErrorKind::PermissionDenied`] means
    /// that they are not good for this node.
    pub fn open_as(
        address: &Address,
        credentials: Option<&Credentials>,
        timeout: Duration,
    ) -> io::Result<Self> {
        let tcp = Self::dial(address, timeout)?;
        let Some(credentials) = credentials else { return Ok(Self::over(Channel { tcp, cipher: None })) };
        let denied = |why| io::Error::new(io::ErrorKind::PermissionDenied, why);
        let channel = credentials.secure_blocking(&address.host, tcp).map_err(|error| match error.kind() {
            io::ErrorKind::InvalidData => denied(format!(
                "TLS failed: {error}; use this cluster's credentials, and the address that its config gives"
            )),
            _ => error,
        });
        let mut connection = Self::over(channel?);
        match connection.call(&format!("AUTH {} {}", credentials.user(), credentials.password()))? {
            Reply::Error(why) => Err(denied(why)),
            _ => Ok(connection),
        }
    }

    /// Speaks RESP on a channel with a blocking socket.
    pub fn over(channel: Channel) -> Self {
        Self { stream: BufReader::new(channel) }
    }

    fn dial(address: &Address, timeout: Duration) -> io::Result<TcpStream> {
        let mut stream = Err(io::ErrorKind::AddrNotAvailable.into());
        for socket in address.to_connect().to_socket_addrs()? {
            stream = stream.or_else(|_: io::Error| TcpStream::connect_timeout(&socket, timeout));
        }
        let stream = stream?;
        stream.set_nodelay(true)?;
        stream.set_write_timeout(Some(timeout))?;
        stream.set_read_timeout(Some(timeout))?;
        Ok(stream)
    }

    /// Changes how long [`receive`](Self::receive) waits.
    pub fn set_timeout(&mut self, timeout: Duration) -> io::Result<()> {
        self.stream.get_ref().tcp.set_read_timeout(Some(timeout))
    }

    /// Sends commands in one write. Each is a line of words with single spaces between them.
    pub fn send(&mut self, commands: &[impl AsRef<str>]) -> io::Result<()> {
        let mut bytes = Vec::new();
        for command in commands {
            let words = command.as_ref().split(' ');
            write!(bytes, "*{}\r\n", words.clone().count())?;
            for word in words {
                write!(bytes, "${}\r\n{word}\r\n", word.len())?;
            }
        }
        self.send_bytes(&bytes)
    }

    /// Sends any bytes at all.
    pub fn send_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.stream.get_mut().write_all(bytes)
    }

    /// Waits for the next reply.
    pub fn receive(&mut self) -> io::Result<Reply> {
        Reply::read(&mut self.stream).map_err(|error| match error.kind() {
            io::ErrorKind::WouldBlock => io::ErrorKind::TimedOut.into(),
            _ => error,
        })
    }

    /// Sends one command and waits for its reply.
    pub fn call(&mut self, command: &str) -> io::Result<Reply> {
        self.send(&[command])?;
        self.receive()
    }

    /// Sends several commands and waits for a reply to each.
    pub fn pipeline(&mut self, commands: &[impl AsRef<str>]) -> io::Result<Vec<Reply>> {
        self.send(commands)?;
        commands.iter().map(|_| self.receive()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_is_read_whole_or_not_at_all() {
        let bytes = b"*5\r\n+OK\r\n-REFUSED later\r\n:-7\r\n$-1\r\n$4\r\na\r\nb\r\n";
        let expected = vec![
            Reply::Status("OK".into()),
            Reply::Error("REFUSED later".into()),
            Reply::Integer(-7),
            Reply::Null,
            Reply::Text("a\r\nb".into()),
        ];
        assert_eq!(Reply::read(&mut &bytes[..]).unwrap(), Reply::Array(expected));
        for cut in 0..bytes.len() {
            assert_eq!(Reply::read(&mut &bytes[..cut]).unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
        }
    }
}
