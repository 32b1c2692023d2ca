//! Where connections wait until it is known whose they are.
//!
//! Anybody can open a connection and then say nothing. So a lobby has few seats, and when they are all taken the
//! guest who has sat longest is shown out. Turning newcomers away instead would let idle strangers shut the port.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use skein_trust::{Port, Stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep};

use crate::node::Node;

/// How long a connection has for each step towards showing whose it is: the TLS handshake, then the password.
pub(crate) const LOGIN_PATIENCE: Duration = Duration::from_secs(10);

/// How many connections to one port may be at each of those steps.
pub(crate) const MAX_STRANGERS: usize = 1024;

/// Nobody is shown out sooner, so a rush of honest clients waits in the kernel's queue and harms no one. It is short,
/// because behind idle strangers that queue moves only by one lobbyful in this time.
const GRACE: Duration = Duration::from_millis(250);

/// Behind this many others, a connection that is already closed has timed out, and is dropped unread. Running such
/// requests would keep the queue long, so that the clients behind them timed out too.
const LONG_QUEUE: usize = 128;

/// How the first record of TLS begins.
const TLS_HANDSHAKE: u8 = 0x16;

/// Runs `attend` for every connection to `listener`.
pub(crate) async fn host<F>(listener: TcpListener, attend: impl Fn(TcpStream) -> F)
where
    F: Future<Output: Send> + Send + 'static,
{
    let mut guests = VecDeque::<(Instant, AbortHandle)>::new();
    let mut in_a_row = 0;
    loop {
        let tcp = accept(&listener).await;
        let (has_more, has_hung_up) = inspect(&listener, &tcp);
        in_a_row = if has_more { in_a_row + 1 } else { 0 };
        if has_hung_up && in_a_row > LONG_QUEUE {
            continue;
        }
        while guests.len() >= MAX_STRANGERS {
            guests.retain(|(_, guest)| !guest.is_finished());
            if guests.len() < MAX_STRANGERS {
                break;
            }
            match guests.pop_front_if(|(since, _)| since.elapsed() >= GRACE) {
                Some((_, guest)) => guest.abort(),
                None => sleep(Duration::from_millis(1)).await,
            }
        }
        guests.push_back((Instant::now(), tokio::spawn(attend(tcp)).abort_handle()));
    }
}

/// Whether more connections wait to be accepted, and whether the client of this one has closed it.
fn inspect(listener: &TcpListener, tcp: &TcpStream) -> (bool, bool) {
    #[cfg(target_os = "linux")]
    const CLOSED: PollFlags = PollFlags::RDHUP;
    #[cfg(not(target_os = "linux"))]
    const CLOSED: PollFlags = PollFlags::HUP;

    let mut sockets = [PollFd::new(listener, PollFlags::IN), PollFd::new(tcp, CLOSED)];
    let _ = poll(&mut sockets, Some(&Timespec::default()));
    sockets.map(|socket| !socket.revents().is_empty()).into()
}

async fn accept(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => return stream,
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}; raise the limit on open files");
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

/// Encrypts the connection if the node is locked. A caller that does not speak TLS gets `rebuff`, which is to say so
/// in a way that it can show to a person.
pub(crate) async fn secure(node: &Node, port: Port, mut tcp: TcpStream, rebuff: &[u8]) -> io::Result<Stream> {
    let Some(keys) = &node.keys else { return Ok(Stream::Left(tcp)) };
    let handshake = async {
        let mut first = [0];
        tcp.peek(&mut first).await?;
        if first == [TLS_HANDSHAKE] {
            return keys.accept(port, tcp).await;
        }
        tcp.write_all(rebuff).await?;
        tcp.shutdown().await?;
        // Closing with input unread would reset the connection, and the rebuff might be lost.
        tokio::io::copy(&mut tcp.take(64 << 10), &mut tokio::io::sink()).await?;
        Err(io::Error::new(ErrorKind::InvalidData, "it does not speak TLS"))
    };
    tokio::time::timeout(LOGIN_PATIENCE, handshake).await?
}
