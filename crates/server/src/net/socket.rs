//! A non-blocking TCP stream that knows what the poller has said of it.

use std::io::{self, ErrorKind, Read, Write};

use bytes::{Buf, BytesMut};
use mio::Interest;

use super::Token;

/// The most that is read from one socket in one turn, so that none can starve the others.
pub(crate) const READ_BYTES: usize = 256 << 10;

pub(crate) struct Socket {
    stream: mio::net::TcpStream,
    /// Tells this socket from a later one that has the same key.
    pub serial: u64,
    pub readable: bool,
    /// The other side has closed, which a short read does not reveal and the poller will not say again.
    hung_up: bool,
    /// What the kernel would not take yet.
    unsent: BytesMut,
    /// Bytes for this socket that the injected delay still holds.
    pub delayed_bytes: usize,
}

impl Socket {
    pub fn new(
        stream: std::net::TcpStream,
        registry: &mio::Registry,
        token: Token,
        serial: u64,
    ) -> io::Result<Self> {
        let mut stream = mio::net::TcpStream::from_std(stream);
        stream.set_nodelay(true)?;
        registry.register(&mut stream, token.into(), Interest::READABLE | Interest::WRITABLE)?;
        Ok(Self { stream, serial, readable: true, hung_up: false, unsent: BytesMut::new(), delayed_bytes: 0 })
    }

    pub fn on_ready(&mut self, event: &mio::event::Event) {
        self.hung_up |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.hung_up;
    }

    /// Reads once. `None` is the end of the stream.
    pub fn read<'a>(&mut self, buffer: &'a mut [u8]) -> io::Result<Option<&'a [u8]>> {
        let count = match self.stream.read(buffer) {
            Ok(0) => return Ok(None),
            Ok(count) => count,
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(Some(&[])),
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            Err(error) => return Err(error),
        };
        // A short read has emptied the socket, which saves the call that would only say so.
        self.readable = count == buffer.len() || (self.hung_up && count > 0);
        Ok(Some(&buffer[..count]))
    }

    /// Writes what is left from before and then `bytes`, and keeps whatever the kernel does not take.
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        if self.unsent.is_empty() {
            let count = write_some(&mut self.stream, bytes)?;
            self.unsent.extend_from_slice(&bytes[count..]);
        } else {
            self.unsent.extend_from_slice(bytes);
            let count = write_some(&mut self.stream, &self.unsent)?;
            self.unsent.advance(count);
            if self.unsent.is_empty() {
                self.unsent = BytesMut::new();
            }
        }
        Ok(())
    }

    /// The bytes on their way out that the kernel does not have yet.
    pub fn backlog_bytes(&self) -> usize {
        self.unsent.len() + self.delayed_bytes
    }
}

fn write_some(stream: &mut mio::net::TcpStream, bytes: &[u8]) -> io::Result<usize> {
    let mut written = 0;
    while written < bytes.len() {
        match stream.write(&bytes[written..]) {
            Ok(count) => written += count,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) if error.kind() == ErrorKind::WouldBlock => break,
            Err(error) => return Err(error),
        }
    }
    Ok(written)
}
