//! Connects every pair of nodes before a run. A node dials those before it, and waits for those after it.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, ToSocketAddrs};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use socket2::{Domain, SockRef, Socket, Type};

const REDIAL: Duration = Duration::from_millis(100);

fn resolve(host: &str) -> io::Result<SocketAddr> {
    host.to_socket_addrs()?.next().ok_or(ErrorKind::NotFound.into())
}

pub fn listen(host: &str) -> Result<TcpListener> {
    let open = || -> io::Result<_> {
        let address = resolve(host)?;
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.bind(&address.into())?;
        // Every later node may dial before this one accepts.
        socket.listen(4096)?;
        Ok(socket.into())
    };
    open().with_context(|| format!("cannot listen on {host}"))
}

/// Returns a stream for each node but `me`.
pub fn to_all(
    me: usize,
    hosts: &[String],
    listener: &TcpListener,
    fingerprint: u64,
    deadline: Instant,
) -> Result<Vec<Option<TcpStream>>> {
    // A timeout of zero would mean none.
    let time_left = || deadline.saturating_duration_since(Instant::now()).max(Duration::from_millis(1));
    let mut streams: Vec<Option<TcpStream>> = hosts.iter().map(|_| None).collect();
    for (peer, host) in hosts[..me].iter().enumerate() {
        let mut stream = loop {
            match resolve(host).and_then(|address| TcpStream::connect_timeout(&address, time_left())) {
                Ok(stream) => break stream,
                Err(error) if error.kind() != ErrorKind::InvalidInput && Instant::now() < deadline => {
                    thread::sleep(REDIAL);
                }
                Err(error) => bail!("cannot reach node {peer} at {host}: {error}"),
            }
        };
        stream.write_all([fingerprint, me as u64].map(u64::to_le_bytes).as_flattened())?;
        streams[peer] = Some(stream);
    }
    loop {
        let missing: Vec<usize> = (me + 1..hosts.len()).filter(|&peer| streams[peer].is_none()).collect();
        if missing.is_empty() {
            return Ok(streams);
        }
        ensure!(Instant::now() < deadline, "nodes {missing:?} did not connect within --patience");
        SockRef::from(listener).set_read_timeout(Some(time_left()))?;
        let (mut stream, address) = match listener.accept() {
            Err(error) if error.kind() == ErrorKind::WouldBlock => continue,
            accepted => accepted.context("cannot accept a connection")?,
        };
        let mut hello = [[0; 8]; 2];
        if stream.read_exact(hello.as_flattened_mut()).is_err() {
            // Somebody was only checking that the port is open.
            continue;
        }
        let [theirs, peer] = hello.map(u64::from_le_bytes);
        ensure!(
            theirs == fingerprint,
            "the node at {address} has another plan, other options or other hosts"
        );
        ensure!(missing.contains(&(peer as usize)), "two nodes were started with --index {peer}");
        streams[peer as usize] = Some(stream);
    }
}
