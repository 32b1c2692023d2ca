//! The pre-auth queue: accepted connections that have not authenticated yet.
//!
//! Anybody can open a connection and then send nothing. So the queue is bounded, and when it is full its oldest
//! connection is dropped. Rejecting new connections instead would let idle ones block the port.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::sync::Once;
use std::time::Duration;

pub(crate) use skein_frontend::LOGIN_TIMEOUT;
use skein_trust::{Keys, Port, Stream};
use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout};

use super::overload::Overload;
use super::{local_users, open_files, tcp_state};
use crate::clock;

/// The length of the kernel's accept queue.
pub(crate) const BACKLOG: u32 = 1024;

/// Its length while connections are held back. It is served oldest first, so it must be crossed well within a client's
/// timeout. The kernel ignores further attempts to connect, which costs the node nothing, and the clients repeat them.
const SHORT_BACKLOG: u32 = 32;

/// No connection is dropped before this age, so a burst of real clients just waits in the kernel's accept queue. It is
/// short because behind idle connections only one queueful is accepted in each such period.
const GRACE: Duration = Duration::from_millis(250);

/// If the accept queue has not been empty for this long, a connection that is already closed has timed out, and is
/// dropped unread. Running such requests would keep the queue long, so that the clients behind them timed out too.
const STANDING_QUEUE: Duration = Duration::from_millis(500);

/// How often a port that nobody connects to looks whether the process has been paused. A client port looks as often as a
/// busy one, since it must prove how old a connection is.
const IDLE_WAIT: Duration = Duration::from_secs(2);

/// The first byte of a TLS handshake record.
const TLS_HANDSHAKE: u8 = 0x16;

/// The longest header of the PROXY protocol's version 1.
const PROXY_HEADER_BYTES: usize = 107;

/// Bounds how long each connection has waited in an accept queue.
struct QueueAges {
    /// The next connection arrived after this.
    since_us: u64,
    /// A time before each of the last accepts, since the queue was empty.
    accepts_us: VecDeque<u64>,
}

impl QueueAges {
    /// The kernel may overfill a queue a little.
    const LONGEST_QUEUE: usize = BACKLOG as usize * 5 / 4;

    /// The queue was empty at `since_us` or later.
    fn new(since_us: u64) -> Self {
        Self { since_us, accepts_us: VecDeque::new() }
    }

    /// Returns a time before the arrival of a connection that was accepted after `before_us`.
    fn on_accepted(&mut self, before_us: u64) -> u64 {
        self.accepts_us.push_back(before_us);
        // A busy port's queue may never be empty. But there was no room for this connection a whole queue ago.
        if self.accepts_us.len() > Self::LONGEST_QUEUE {
            self.since_us = self.accepts_us.pop_front().unwrap_or(self.since_us);
        }
        self.since_us
    }
}

/// Runs `attend` for every connection to `listener`, with a monotonic time before its arrival.
///
/// A client port has an `overload`, and accepts nothing while connections are parked. Merely to accept and close those of a crowd that
/// keeps timing out can take the whole processor, and more so with TLS.
pub(crate) async fn serve<F>(
    listener: TcpListener,
    overload: Option<&Overload>,
    attend: impl Fn(TcpStream, u64) -> F,
) where
    F: Future<Output: Send> + Send + 'static,
{
    let mut pending = VecDeque::<(Instant, AbortHandle)>::new();
    let (mut empty_at, mut accepted_at) = (Instant::now(), Instant::now());
    let (shares, out_of_files) = (open_files::shares(), Once::new());
    let (mut is_short, mut has_held_back) = (false, false);
    let empty_us = || Some(clock::monotonic_us()).filter(|_| !tcp_state::has_waiting(&listener));
    let mut ages = QueueAges::new(empty_us().unwrap_or(0));
    loop {
        if let Some(overload) = overload {
            has_held_back |= hold_back(&listener, overload, &mut is_short).await;
        }
        // The timeout tells a paused process from an idle port, so that only a pause or a real backlog counts as stale.
        // It grows while the port is unused. The queue is taken to be empty until shortly before it ends.
        let longest_wait = if overload.is_some() { STANDING_QUEUE / 2 } else { IDLE_WAIT };
        let wait = (accepted_at.elapsed() / 8).clamp(STANDING_QUEUE / 2, longest_wait);
        let assumed_empty_until = empty_at + wait - STANDING_QUEUE / 2;
        let before_us = clock::monotonic_us();
        let tcp = timeout(wait, accept(&listener)).await.map(|tcp| (tcp, ages.on_accepted(before_us)));
        empty_at = assumed_empty_until.min(Instant::now());
        if tcp.is_ok() {
            accepted_at = Instant::now();
        }
        let is_stale = empty_at.elapsed() > STANDING_QUEUE;
        // A queue that stands because it was held back shows no overload, or one could keep itself going.
        let watcher = overload.filter(|_| !has_held_back);
        if let Some(empty_us) = empty_us() {
            (empty_at, has_held_back, ages) = (Instant::now(), false, QueueAges::new(empty_us));
        }
        let Ok((tcp, opened_us)) = tcp else { continue };
        if is_stale && tcp_state::is_closed(&tcp) {
            // The first refusal would come only after the whole crowd behind it had been let in.
            watcher.inspect(|overload| overload.note(clock::monotonic_us()));
            continue;
        }
        if shares.is_spare(&tcp) {
            out_of_files
                .call_once(|| tracing::warn!("turns connections away; raise the limit on open files"));
            pending.retain(|(_, task)| !task.is_finished());
            pending.pop_front().into_iter().for_each(|(_, oldest)| oldest.abort());
            continue;
        }
        while pending.len() >= shares.unauthenticated {
            pending.retain(|(_, task)| !task.is_finished());
            if pending.len() < shares.unauthenticated {
                break;
            }
            match pending.pop_front_if(|(since, _)| since.elapsed() >= GRACE) {
                Some((_, task)) => task.abort(),
                None => sleep(Duration::from_millis(1)).await,
            }
        }
        pending.push_back((Instant::now(), tokio::spawn(attend(tcp, opened_us)).abort_handle()));
    }
}

/// Waits while connections are parked, and returns whether any were. From then until the overload is over, the accept queue is short.
async fn hold_back(listener: &TcpListener, overload: &Overload, is_short: &mut bool) -> bool {
    let mut set_short = |wanted: bool| {
        if std::mem::replace(is_short, wanted) != wanted {
            let _ = SockRef::from(listener).listen(if wanted { SHORT_BACKLOG } else { BACKLOG } as i32);
        }
    };
    let has_parked = overload.has_parked();
    if has_parked {
        set_short(true);
        overload.wait_until_none_is_parked().await;
    }
    if !overload.lasts(clock::monotonic_us()) {
        set_short(false);
    }
    has_parked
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

/// Reads the header by which a proxy announces itself before a TLS handshake, and returns whether there was one.
///
/// Anybody may send it. Its addresses are ignored, and it changes nothing.
pub(crate) async fn skip_proxy_header(tcp: &mut TcpStream) -> io::Result<bool> {
    const START: &[u8] = b"PROXY ";
    let (mut header, mut taken) = ([0; PROXY_HEADER_BYTES], 0);
    let read = async {
        loop {
            // Nothing behind the header may be read, and anything else is left to the handshake.
            let seen = taken + tcp.peek(&mut header[taken..]).await?;
            if seen == taken || !START.starts_with(&header[..seen.min(START.len())]) {
                return Ok(false);
            }
            let end = header[..seen].iter().position(|&byte| byte == b'\n');
            taken += tcp.read_exact(&mut header[taken..end.map_or(seen, |at| at + 1)]).await?;
            if end.is_some() || taken == PROXY_HEADER_BYTES {
                return Ok(end.is_some());
            }
        }
    };
    timeout(LOGIN_TIMEOUT, read).await?
}

/// Why a caller is turned away before it has said anything.
pub(crate) enum Rejection {
    NotTls,
    OtherUser,
}

/// What [`Rejection::OtherUser`] means, in any protocol.
pub(crate) const OTHER_USER: &str =
    "this node admits only root and the user who runs it; see --locked and --all-local-users of `skein up`";

/// Runs the TLS handshake if the node has keys, and otherwise checks [who calls](local_users). `explain` gives the error message
/// in the port's own protocol.
pub(crate) async fn secure(
    keys: Option<&Keys>,
    port: Port,
    mut tcp: TcpStream,
    explain: fn(Rejection) -> Vec<u8>,
) -> io::Result<Stream> {
    let handshake = async {
        let mut first = [0];
        let rejection = match keys {
            None if local_users::admits(&tcp) => return Ok(Stream::Left(tcp)),
            None => Rejection::OtherUser,
            Some(keys) if tcp.peek(&mut first).await? == 1 && first == [TLS_HANDSHAKE] => {
                return keys.accept(port, tcp).await;
            }
            Some(_) => Rejection::NotTls,
        };
        tcp.write_all(&explain(rejection)).await?;
        tcp.shutdown().await?;
        // Closing with input unread would reset the connection, and the rejection might be lost.
        tokio::io::copy(&mut tcp.take(64 << 10), &mut tokio::io::sink()).await?;
        Err(io::Error::new(ErrorKind::InvalidData, "it does not speak TLS, or is another user's"))
    };
    timeout(LOGIN_TIMEOUT, handshake).await?
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use std::net::{SocketAddr, TcpStream};
    use std::pin::pin;

    use tokio::sync::mpsc;

    use super::*;

    fn listen() -> (TcpListener, SocketAddr) {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = socket.local_addr().unwrap();
        (socket.listen(BACKLOG).unwrap(), address)
    }

    #[tokio::test]
    async fn a_proxys_header_may_come_in_any_pieces_and_nothing_else_is_read() {
        let ((listener, address), input) = (listen(), b"PROXY TCP4 10.0.0.1 10.0.0.2 50000 6379\r\n\x16");
        for (start, split) in (1..input.len()).map(|split| (0, split)).chain([(input.len() - 1, input.len())])
        {
            let mut client = tokio::net::TcpStream::connect(address).await.unwrap();
            let (mut tcp, _) = listener.accept().await.unwrap();
            client.set_nodelay(true).unwrap();
            client.write_all(&input[start..split]).await.unwrap();
            let rest = async {
                sleep(Duration::from_millis(5)).await;
                client.write_all(&input[split..]).await.unwrap();
            };
            let (is_proxied, ()) = tokio::join!(skip_proxy_header(&mut tcp), rest);
            assert_eq!((is_proxied.unwrap(), tcp.read_u8().await.unwrap()), (start == 0, TLS_HANDSHAKE));
        }
    }

    #[test]
    fn a_connection_is_as_old_as_the_last_empty_queue_or_the_accept_that_made_room_for_it() {
        let mut ages = QueueAges::new(7);
        let opened_us: Vec<_> = (100..2_100).map(|now_us| ages.on_accepted(now_us)).collect();
        assert!(opened_us[..=BACKLOG as usize].iter().all(|&at_us| at_us == 7));
        assert_eq!(opened_us[1_999], 2_099 - QueueAges::LONGEST_QUEUE as u64);
    }

    /// Connects until the accept queue is full, or 100 times.
    fn fill(address: SocketAddr) -> Vec<TcpStream> {
        (0..100).map_while(|_| TcpStream::connect_timeout(&address, Duration::from_secs(2)).ok()).collect()
    }

    #[tokio::test]
    async fn while_connections_are_parked_none_is_accepted_and_few_wait_in_the_kernel() {
        let ((listener, address), overload) = (listen(), Overload::default());
        let (sender, mut accepted) = mpsc::unbounded_channel();
        let mut port = pin!(serve(listener, Some(&overload), |tcp, _| std::future::ready(sender.send(tcp))));
        overload.set_has_parked(true);
        let _ = timeout(Duration::from_millis(10), &mut port).await;
        let waiting = fill(address);
        assert!(waiting.len() < 2 * SHORT_BACKLOG as usize, "{} wait", waiting.len());
        let _ = timeout(Duration::from_millis(10), &mut port).await;
        assert!(accepted.is_empty());

        overload.set_has_parked(false);
        for _ in &waiting {
            tokio::select! { () = &mut port => {}, _ = accepted.recv() => {} }
        }
        assert_eq!(fill(address).len(), 100, "after the overload the queue is long again");
    }

    #[tokio::test]
    async fn a_connection_that_times_out_in_the_accept_queue_is_a_sign_of_overload_unless_it_was_held_back() {
        let ((listener, address), overload) = (listen(), Overload::default());
        let (sender, mut accepted) = mpsc::unbounded_channel();
        let mut port = pin!(serve(listener, Some(&overload), |tcp, _| std::future::ready(sender.send(tcp))));
        for is_held_back in [true, false] {
            overload.set_has_parked(is_held_back);
            let _ = timeout(Duration::ZERO, &mut port).await;
            drop(TcpStream::connect(address).unwrap());
            let _open = TcpStream::connect(address).unwrap();
            // As if the process were paused.
            std::thread::sleep(2 * STANDING_QUEUE);
            overload.set_has_parked(false);
            let resumed_us = clock::monotonic_us();
            tokio::select! { () = &mut port => {}, _ = accepted.recv() => {} }
            assert_eq!(overload.lasts(resumed_us), !is_held_back);
        }
    }
}
