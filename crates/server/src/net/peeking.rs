//! Reading small messages without making TCP acknowledge them at once.
//!
//! Linux sends a bare ack whenever a read empties a socket that has had two segments since the last ack. On links between nodes that is
//! one packet in eight, although a message would soon have carried the ack. So a read only peeks, and the bytes stay in the kernel until
//! some more have gathered. `journal/bare-acks.md` has the measurements.

use std::io::{self, Read};

use mio::net::TcpStream;

/// Less than this stays in the kernel. That is far below any window, so the sender never has to wait for it to be taken.
const HELD_BYTES: usize = 3 << 10;

/// Nor do the bytes of more reads than this, since a tiny segment can take a page of the socket's memory.
const PEEKS_IN_A_ROW: u8 = 12;

#[derive(Default)]
pub(super) struct Peeking {
    pub is_on: bool,
    /// The first bytes in the kernel, which the caller has had already.
    seen_bytes: usize,
    peeks: u8,
}

/// What one read has found.
pub(super) struct Found {
    /// With none, the stream has ended.
    pub all_bytes: usize,
    /// These are at the start of the buffer.
    pub new_bytes: usize,
}

impl Peeking {
    /// Reads once. After `has_hung_up` it leaves nothing behind, so that the end of the stream shows.
    pub fn read(
        &mut self,
        mut stream: &TcpStream,
        buffer: &mut [u8],
        has_hung_up: bool,
    ) -> io::Result<Found> {
        let mut held_bytes = None;
        if self.is_on && !has_hung_up && self.peeks < PEEKS_IN_A_ROW && buffer.len() > HELD_BYTES {
            held_bytes = Some(stream.peek(&mut buffer[..HELD_BYTES])?).filter(|&count| count < HELD_BYTES);
        }
        let all_bytes = held_bytes.map_or_else(|| stream.read(buffer), Ok)?;
        let old_bytes = self.seen_bytes.min(all_bytes);
        if old_bytes > 0 {
            buffer.copy_within(old_bytes..all_bytes, 0);
        }
        let new_bytes = all_bytes - old_bytes;
        (self.seen_bytes, self.peeks) = match held_bytes {
            Some(_) => (self.seen_bytes + new_bytes, self.peeks + 1),
            // After a large message the next is likely to be large too, and a peek would be wasted.
            None if new_bytes >= HELD_BYTES => (self.seen_bytes - old_bytes, PEEKS_IN_A_ROW),
            None => (self.seen_bytes - old_bytes, 0),
        };
        Ok(Found { all_bytes, new_bytes })
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::time::Duration;

    use skein_trust::Channel;

    use super::*;
    use crate::net::socket::Socket;
    use crate::net::tcp_state;
    use crate::worker::Token;

    struct Pair {
        poll: mio::Poll,
        socket: Socket,
    }

    impl Pair {
        fn new() -> (std::net::TcpStream, Self) {
            let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
            let sender = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            sender.set_nodelay(true).unwrap();
            let (tcp, poll) = (listener.accept().unwrap().0, mio::Poll::new().unwrap());
            tcp.set_nonblocking(true).unwrap();
            let mut socket =
                Socket::new(Channel { tcp, cipher: None }, poll.registry(), Token::Peer(0), 0).unwrap();
            socket.spare_acks();
            (sender, Self { poll, socket })
        }

        /// Reads as a link does, only when the poller or the socket says that there is more, until it has so much or the stream ends.
        fn receive(&mut self, bytes: usize) -> Vec<u8> {
            let (mut got, mut buffer, mut events) =
                (Vec::new(), [0; 2 * HELD_BYTES], mio::Events::with_capacity(4));
            while got.len() < bytes {
                if !self.socket.readable {
                    self.poll.poll(&mut events, Some(Duration::from_secs(120))).unwrap();
                    assert!(!events.is_empty(), "input is overlooked");
                    events.iter().for_each(|event| self.socket.on_ready(event));
                }
                let Some(more) = self.socket.read(&mut buffer).unwrap() else { break };
                got.extend(more);
            }
            got
        }
    }

    #[test]
    fn messages_of_any_size_arrive_once_and_then_the_end_does() {
        let sizes = [
            1,
            1,
            40,
            HELD_BYTES - 43,
            1,
            5,
            HELD_BYTES,
            7,
            7,
            2 * HELD_BYTES - 7,
            3,
            3,
            2 * HELD_BYTES,
            9,
            9,
            30_000,
        ];
        for last in 0..=sizes.len() {
            let (mut sender, mut pair) = Pair::new();
            for (number, &size) in sizes[..last].iter().enumerate() {
                let message = Vec::from_iter((0..size).map(|at| (number + at % 251) as u8));
                sender.write_all(&message).unwrap();
                assert_eq!(pair.receive(size), message, "message {number}");
            }
            let farewell = &b"farewell"[..8 * (last % 2)];
            sender.write_all(farewell).unwrap();
            drop(sender);
            assert_eq!(pair.receive(usize::MAX), farewell);
        }
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn only_a_few_small_messages_stay_in_the_kernel() {
        let (mut sender, mut pair) = Pair::new();
        let held = Vec::from_iter((0..50).map(|_| {
            sender.write_all(b"x").unwrap();
            pair.receive(1);
            tcp_state::unread_bytes(&pair.socket).unwrap()
        }));
        assert!(held.iter().max().is_some_and(|most| (1..=PEEKS_IN_A_ROW.into()).contains(most)), "{held:?}");
    }
}
