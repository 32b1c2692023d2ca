//! Where connections wait until it is known whose they are.
//!
//! Anybody can open a connection and then say nothing. So a pre-auth queue has few slots, and when they are all taken the
//! guest who has sat longest is shown out. Turning newcomers away instead would let idle strangers shut the port.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use skein_trust::{Keys, Port, Stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout};

/// How long a connection has for each step towards showing whose it is: the TLS handshake, then the password.
pub(crate) const LOGIN_TIMEOUT: Duration = Duration::from_secs(10);

/// How many connections to one port may be at each of those steps.
pub(crate) const MAX_UNAUTHENTICATED: usize = 1024;

/// Nobody is shown out sooner, so a rush of honest clients waits in the kernel's queue and harms no one. It is short,
/// because behind idle strangers that queue moves only by one queue length in this time.
const GRACE: Duration = Duration::from_millis(250);

/// Once the kernel's queue has not been empty for this long, a connection in it that is already closed has timed out, and is
/// dropped unread. Running such requests would keep the queue long, so that the clients behind them timed out too.
const STANDING_QUEUE: Duration = Duration::from_millis(500);

#[cfg(target_os = "linux")]
const CLOSED: PollFlags = PollFlags::RDHUP;
#[cfg(not(target_os = "linux"))]
const CLOSED: PollFlags = PollFlags::HUP;

/// How the first record of TLS begins.
const TLS_HANDSHAKE: u8 = 0x16;

/// Runs `attend` for every connection to `listener`.
pub(crate) async fn serve<F>(listener: TcpListener, attend: impl Fn(TcpStream) -> F)
where
    F: Future<Output: Send> + Send + 'static,
{
    let mut pending = VecDeque::<(Instant, AbortHandle)>::new();
    let mut empty_at = Instant::now();
    loop {
        // Waking now and then is what tells an idle port from a process that stood still.
        let tcp = timeout(STANDING_QUEUE / 2, accept(&listener)).await;
        let is_stale = empty_at.elapsed() > STANDING_QUEUE;
        if !is_ready(&listener, PollFlags::IN) {
            empty_at = Instant::now();
        }
        let Some(tcp) = tcp.ok().filter(|tcp| !(is_stale && is_ready(tcp, CLOSED))) else { continue };
        while pending.len() >= MAX_UNAUTHENTICATED {
            pending.retain(|(_, task)| !task.is_finished());
            if pending.len() < MAX_UNAUTHENTICATED {
                break;
            }
            match pending.pop_front_if(|(since, _)| since.elapsed() >= GRACE) {
                Some((_, task)) => task.abort(),
                None => sleep(Duration::from_millis(1)).await,
            }
        }
        pending.push_back((Instant::now(), tokio::spawn(attend(tcp)).abort_handle()));
    }
}

fn is_ready(socket: &impl AsFd, flags: PollFlags) -> bool {
    poll(&mut [PollFd::new(socket, flags)], Some(&Timespec::default())).is_ok_and(|ready| ready > 0)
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

/// Encrypts the connection if the node is locked. A caller that does not speak TLS gets `rejection`, which is to say so
/// in a way that it can show to a person.
pub(crate) async fn secure(
    keys: Option<&Keys>,
    port: Port,
    mut tcp: TcpStream,
    rejection: &[u8],
) -> io::Result<Stream> {
    let Some(keys) = keys else { return Ok(Stream::Left(tcp)) };
    let handshake = async {
        let mut first = [0];
        tcp.peek(&mut first).await?;
        if first == [TLS_HANDSHAKE] {
            return keys.accept(port, tcp).await;
        }
        tcp.write_all(rejection).await?;
        tcp.shutdown().await?;
        // Closing with input unread would reset the connection, and the rejection might be lost.
        tokio::io::copy(&mut tcp.take(64 << 10), &mut tokio::io::sink()).await?;
        Err(io::Error::new(ErrorKind::InvalidData, "it does not speak TLS"))
    };
    timeout(LOGIN_TIMEOUT, handshake).await?
}
