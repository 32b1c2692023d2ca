//! A non-blocking TCP stream, with or without TLS, that remembers its readiness for an edge-triggered poller.

use std::io::{self, ErrorKind, Write};
use std::net::Shutdown;
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};

use bytes::{Buf, BufMut, BytesMut};
use mio::Interest;
use skein_trust::{Channel, TlsSession};

use super::peeking::{Found, Peeking};
use crate::worker::Token;

pub(crate) struct Socket {
    stream: mio::net::TcpStream,
    cipher: Option<TlsSession>,
    peeking: Peeking,
    /// Distinguishes this socket from a later one that reuses its slab key.
    pub serial: u64,
    pub readable: bool,
    /// The other side has closed, by TCP or by TLS. A short read does not reveal that, and the poller reports it only once.
    pub hung_up: bool,
    /// Output that did not fit into the kernel's buffer.
    unsent: BytesMut,
    /// How much has been sent from the allocation that `unsent` is in, and that it still keeps.
    drained_bytes: usize,
    /// The total bytes read from the kernel.
    pub received_bytes: u64,
    /// The total bytes written to the kernel.
    pub sent_bytes: u64,
    /// Bytes for this socket that the injected delay still holds.
    pub delayed_bytes: usize,
    /// The number of the site that the other side plays, or 0.
    pub site: usize,
}

impl Socket {
    /// The other side's, and its own.
    pub fn addresses(&self) -> Option<(SocketAddr, SocketAddr)> {
        self.stream.peer_addr().ok().zip(self.stream.local_addr().ok())
    }

    pub fn new(
        Channel { tcp, cipher }: Channel,
        registry: &mio::Registry,
        token: Token,
        serial: u64,
    ) -> io::Result<Self> {
        let mut stream = mio::net::TcpStream::from_std(tcp);
        stream.set_nodelay(true)?;
        registry.register(&mut stream, token.into(), Interest::READABLE | Interest::WRITABLE)?;
        let unsent = BytesMut::new();
        Ok(Self {
            stream,
            cipher,
            peeking: Peeking::default(),
            serial,
            readable: true,
            hung_up: false,
            unsent,
            drained_bytes: 0,
            received_bytes: 0,
            sent_bytes: 0,
            delayed_bytes: 0,
            site: 0,
        })
    }

    /// Has it [peek](super::peeking). That is not for clients, for a close then resets the connection, which can destroy the last replies.
    pub fn spare_acks(&mut self) {
        self.peeking.is_on = cfg!(target_os = "linux");
    }

    pub fn move_to(&mut self, from: &mio::Registry, to: &mio::Registry, token: Token) -> io::Result<()> {
        from.deregister(&mut self.stream)?;
        to.register(&mut self.stream, token.into(), Interest::READABLE | Interest::WRITABLE)
    }

    pub fn on_ready(&mut self, event: &mio::event::Event) {
        self.hung_up |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.hung_up;
    }

    /// The start of a buffer that a read keeps free, to decrypt into.
    pub fn headroom_bytes(&self) -> usize {
        if self.cipher.is_some() { TlsSession::HEADROOM_BYTES } else { 0 }
    }

    /// Reads once. `None` is the end of the stream.
    pub fn read<'a>(&mut self, buffer: &'a mut [u8]) -> io::Result<Option<&'a [u8]>> {
        let start = self.headroom_bytes();
        let found = self.peeking.read(&self.stream, &mut buffer[start..], self.hung_up);
        let (end, all_bytes, mut ended) = match found {
            Ok(Found { all_bytes, new_bytes }) => (start + new_bytes, all_bytes, all_bytes == 0),
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(Some(&[])),
            Err(error) if error.kind() == ErrorKind::WouldBlock => (start, 0, false),
            Err(error) => return Err(error),
        };
        self.received_bytes += (end - start) as u64;
        // A short read means that the socket is empty, which saves a second system call.
        let more = start + all_bytes == buffer.len() || (self.hung_up && all_bytes > 0);
        let mut count = end;
        if let Some(cipher) = &mut self.cipher {
            let closed;
            (count, closed) = cipher.open(&mut buffer[..end])?;
            ended |= closed;
        }
        self.hung_up |= ended;
        self.readable = more || ended;
        Ok((count > 0 || !ended).then_some(&buffer[..count]))
    }

    /// Writes the buffered output and then `bytes`, and buffers whatever does not fit.
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        let capacity = self.unsent.capacity();
        match &mut self.cipher {
            None if self.unsent.is_empty() => {
                let count = write_some(&mut self.stream, bytes)?;
                self.sent_bytes += count as u64;
                self.unsent.extend_from_slice(&bytes[count..]);
                return Ok(());
            }
            None => self.unsent.extend_from_slice(bytes),
            Some(_) if bytes.is_empty() => {}
            Some(cipher) => cipher.seal(bytes, &mut (&mut self.unsent).writer())?,
        }
        // Making room moves the bytes to the start of an allocation.
        if self.unsent.capacity() != capacity {
            self.drained_bytes = 0;
        }
        let count = write_some(&mut self.stream, &self.unsent)?;
        self.sent_bytes += count as u64;
        self.unsent.advance(count);
        self.drained_bytes += count;
        if self.unsent.is_empty() {
            (self.unsent, self.drained_bytes) = (BytesMut::new(), 0);
        }
        Ok(())
    }

    /// The bytes on their way out that the kernel does not have yet.
    pub fn backlog_bytes(&self) -> usize {
        self.unsent.len() + self.delayed_bytes
    }

    /// Ends the output, and the poller's events. The input is left unread.
    pub fn shut_down(&mut self, registry: &mio::Registry) -> io::Result<()> {
        if let Some(mut cipher) = self.cipher.take() {
            let _ = cipher.close(&mut self.stream);
        }
        registry.deregister(&mut self.stream)?;
        self.stream.shutdown(Shutdown::Write)
    }

    /// The room that its buffer has beside the backlog.
    pub fn spare_bytes(&self) -> usize {
        self.drained_bytes + self.unsent.capacity() - self.unsent.len()
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.stream.as_fd()
    }
}

impl Drop for Socket {
    /// Sends TLS's `close_notify`, without which clients report a truncation attack. A failure is harmless.
    fn drop(&mut self) {
        if let Some(cipher) = self.cipher.as_mut().filter(|_| self.unsent.is_empty()) {
            let _ = cipher.close(&mut self.stream);
        }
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
