//! The sending end of a snapshot's connection.
//!
//! A receiver stops reading while its disk pauses, and a transfer that fails begins again from nothing. So a sender waits
//! without a time limit, and TCP finds a receiver that has died. But it holds a thread, and tables that compaction has replaced. So
//! one that is stuck gives up once its peer has asked again, or once its node says that it must.

use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use skein_data::Map;
use skein_protocol::NodeId;
use skein_trust::Channel;

/// For each peer, what its latest transfer points to.
#[derive(Default)]
pub(crate) struct Senders(Mutex<Map<NodeId, Arc<()>>>);

pub(crate) struct Sending<F> {
    channel: Channel,
    latest: Weak<()>,
    may_wait: F,
}

impl Senders {
    /// Takes a blocking connection. While it is stuck, it asks `may_wait` once in every `period`.
    pub fn start<F: Fn() -> bool>(
        &self,
        peer: NodeId,
        channel: Channel,
        period: Duration,
        may_wait: F,
    ) -> io::Result<Sending<F>> {
        // Linux applies it to a full receive window too.
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&channel.tcp).set_tcp_user_timeout(None)?;
        channel.tcp.set_write_timeout(Some(period))?;
        let token = Arc::new(());
        let latest = Arc::downgrade(&token);
        self.0.lock().insert(peer, token);
        Ok(Sending { channel, latest, may_wait })
    }
}

impl<F> Read for Sending<F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.channel.read(buffer)
    }
}

impl<F: Fn() -> bool> Write for Sending<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Self { channel: Channel { tcp, cipher }, latest, may_wait } = self;
        // Below TLS, whose writes cannot be repeated.
        let mut wire = Patient(tcp, || latest.strong_count() > 0 && may_wait());
        match cipher {
            Some(cipher) => cipher.seal(bytes, &mut wire).map(|()| bytes.len()),
            None => wire.write(bytes),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Repeats a write that has timed out, for as long as the function allows.
struct Patient<'a, F>(&'a TcpStream, F);

impl<F: Fn() -> bool> Patient<'_, F> {
    fn repeat(&self, write: impl Fn(&TcpStream) -> io::Result<usize>) -> io::Result<usize> {
        loop {
            match write(self.0) {
                Err(error) if error.kind() == ErrorKind::WouldBlock && self.1() => {}
                written => return written,
            }
        }
    }
}

impl<F: Fn() -> bool> Write for Patient<'_, F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.repeat(|mut tcp| tcp.write(bytes))
    }

    fn write_vectored(&mut self, slices: &[io::IoSlice]) -> io::Result<usize> {
        self.repeat(|mut tcp| tcp.write_vectored(slices))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::thread::{self, JoinHandle};

    use skein_trust::Stream;

    use super::*;
    use crate::net::connector::ready;

    /// More than the kernel buffers.
    const BYTES: usize = 64 << 20;

    /// Starts a transfer to replica `replica`, and returns its receiving end.
    async fn send(senders: &Senders, replica: u8, may_wait: bool) -> (TcpStream, JoinHandle<io::Result<()>>) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let tcp = tokio::net::TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let channel = ready(Stream::Left(tcp)).unwrap();
        channel.tcp.set_nonblocking(false).unwrap();
        let (peer, period) = (NodeId { shard: 0, replica }, Duration::from_millis(50));
        let mut sending = senders.start(peer, channel, period, move || may_wait).unwrap();
        (listener.accept().unwrap().0, thread::spawn(move || sending.write_all(&vec![0; BYTES])))
    }

    #[tokio::test]
    async fn a_sender_waits_for_a_receiver_that_pauses_unless_that_asks_again_or_the_node_objects() {
        let senders = Senders::default();
        let (_abandoned, earlier) = send(&senders, 1, true).await;
        let (mut receiver, latest) = send(&senders, 1, true).await;
        let (_other, unwanted) = send(&senders, 2, false).await;
        assert!(earlier.join().unwrap().is_err() && unwanted.join().unwrap().is_err());
        // Well beyond the timeout of a link.
        thread::sleep(Duration::from_secs(5));
        assert_eq!(io::copy(&mut receiver, &mut io::sink()).unwrap(), BYTES as u64);
        latest.join().unwrap().unwrap();
    }
}
