//! A connection after its handshake, for threads that do their own I/O.

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;

use tokio_rustls::TlsStream;

use crate::Stream;

/// A socket, and its TLS session if it has one. [`Read`] and [`Write`] are for a socket that blocks.
#[derive(Debug)]
pub struct Channel {
    /// The socket.
    pub tcp: TcpStream,
    /// The TLS session, on an encrypted connection.
    pub cipher: Option<TlsSession>,
}

impl Channel {
    /// Takes a flushed stream away from the runtime. Its socket stays non-blocking.
    pub fn detach(stream: Stream) -> io::Result<Self> {
        let (tcp, tls) = match stream {
            Stream::Left(tcp) => (tcp, None),
            Stream::Right(stream) => match *stream {
                TlsStream::Client(stream) => with_any_side(stream.into_inner()),
                TlsStream::Server(stream) => with_any_side(stream.into_inner()),
            },
        };
        Ok(Self { tcp: tcp.into_std()?, cipher: tls.map(TlsSession::new) })
    }
}

fn with_any_side<T>((tcp, tls): (T, impl Into<rustls::Connection>)) -> (T, Option<rustls::Connection>) {
    (tcp, Some(tls.into()))
}

impl Read for Channel {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(TlsSession(tls)) = &mut self.cipher else { return self.tcp.read(buffer) };
        loop {
            match tls.reader().read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => tls.read_tls(&mut self.tcp)?,
                result => return result,
            };
            tls.process_new_packets().map_err(invalid_data)?;
        }
    }
}

impl Write for Channel {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Some(cipher) = &mut self.cipher else { return self.tcp.write(bytes) };
        cipher.seal(bytes, &mut self.tcp).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Both directions of one TLS connection, without its socket.
#[derive(Debug)]
pub struct TlsSession(Box<rustls::Connection>);

impl TlsSession {
    /// More than a session can have left over from the handshake or from an unfinished record.
    pub const HEADROOM_BYTES: usize = 96 << 10;

    pub(crate) fn new(mut tls: rustls::Connection) -> Self {
        // The buffer cannot grow, because encrypted bytes are passed on at once.
        tls.set_buffer_limit(None);
        Self(Box::new(tls))
    }

    /// Encrypts `bytes` into `wire`, which must take them all.
    pub fn seal(&mut self, bytes: &[u8], wire: &mut impl Write) -> io::Result<()> {
        self.0.writer().write_all(bytes)?;
        while self.0.wants_write() {
            self.0.write_tls(wire)?;
        }
        Ok(())
    }

    /// Writes TLS's close_notify, which tells the other end that the stream was not truncated.
    pub fn close(&mut self, wire: &mut impl Write) -> io::Result<()> {
        self.0.send_close_notify();
        self.seal(&[], wire)
    }

    /// Decrypts what follows the first [`HEADROOM_BYTES`](Self::HEADROOM_BYTES) of `buffer`, into its start.
    /// Returns how many bytes that gave, and whether the other end has said that they are the last.
    pub fn open(&mut self, buffer: &mut [u8]) -> io::Result<(usize, bool)> {
        let (mut opened, mut fed) = (0, Self::HEADROOM_BYTES);
        loop {
            let state = self.0.process_new_packets().map_err(invalid_data)?;
            let end = opened + state.plaintext_bytes_to_read();
            assert!(end <= fed, "decrypted bytes never overtake the encrypted ones");
            self.0.reader().read_exact(&mut buffer[opened..end])?;
            opened = end;
            if state.peer_has_closed() || fed == buffer.len() {
                return Ok((opened, state.peer_has_closed()));
            }
            fed += self.0.read_tls(&mut &buffer[fed..])?;
        }
    }
}

fn invalid_data(error: rustls::Error) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, error)
}
