//! A node's TLS keys, with which it authenticates itself and its callers. They can be read again while it runs.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::{fmt, io};

use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use skein_data::{Permissions, ShardId};
use tokio::net::TcpStream;
use tokio::sync::watch;

use crate::key_set::{KeySet, Source};
use crate::revoked::Revoked;
use crate::{Error, Expiry, PeerIdentity, Stream, files, identity, tls};

/// A peer's shard, and its position there.
type Place = (ShardId, u8);

/// The kind of caller that a port accepts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Port {
    /// Users, who send a password after the handshake.
    Users,
    /// Nodes, which must show a certificate.
    Peers,
}

/// Says whether the certificate that a peer has shown is still trusted. The default is for a connection without TLS.
#[derive(Clone, Debug, Default)]
pub struct Pass(Option<Weak<Place>>);

impl Pass {
    /// Fails once a reload has ended the trust.
    pub fn check(&self) -> io::Result<()> {
        if self.0.as_ref().is_some_and(|holder| holder.strong_count() == 0) {
            Err(distrusted())
        } else {
            Ok(())
        }
    }
}

fn distrusted() -> io::Error {
    let why = "its certificate has been revoked; give it its latest key, and send it SIGHUP";
    io::Error::new(io::ErrorKind::PermissionDenied, why)
}

/// One node's key and certificate, the authorities' certificates, and the users.
pub struct Keys {
    source: Source,
    current: watch::Sender<Arc<KeySet>>,
    /// The certificates that peers have shown and the current set trusts. It is locked while that set is exchanged.
    shown: Mutex<HashMap<CertificateDer<'static>, Arc<Place>>>,
    /// Those that no file need list. A reload keeps them.
    revoked: Mutex<Revoked>,
    reload_error: Mutex<Option<String>>,
}

impl Keys {
    /// Reads the keys of node `id`, and checks that
    /// they are valid for `identity` and for `hosts`.
    pub fn load(dir: &Path, id: &str, identity: PeerIdentity, hosts: &[&str]) -> Result<Self, Error> {
        Self::load_first(&[dir.to_owned()], id, identity, hosts)
    }

    /// The same from the first of `dirs` that exists, now and at each reload.
    pub fn load_first(
        dirs: &[PathBuf],
        id: &str,
        identity: PeerIdentity,
        hosts: &[&str],
    ) -> Result<Self, Error> {
        let names = hosts.iter().map(|&host| host.to_owned()).chain([identity.name()]).collect();
        Self::open(dirs, files::of_node(id), names)
    }

    /// The same for a node that has yet to fetch its config, and so knows nothing of itself but its id.
    pub fn load_unplaced(dirs: &[PathBuf], id: &str) -> Result<Self, Error> {
        Self::open(dirs, files::of_node(id), Vec::new())
    }

    /// Reads the keys of a spare on `host`. They give it no identity among the nodes.
    pub fn load_spare(dirs: &[PathBuf], host: &str) -> Result<Self, Error> {
        Self::open(dirs, files::of_spare(host), vec![host.to_owned()])
    }

    fn open(dirs: &[PathBuf], file: String, names: Vec<String>) -> Result<Self, Error> {
        // A node changes its working directory.
        let dirs = dirs.iter().map(|dir| std::path::absolute(dir).unwrap_or_else(|_| dir.clone())).collect();
        let source = Source { dirs, file, names };
        let current = watch::Sender::new(KeySet::load(&source)?.into());
        Ok(Self {
            source,
            current,
            shown: Mutex::default(),
            revoked: Mutex::default(),
            reload_error: Mutex::default(),
        })
    }

    /// Reads the files again, and returns the peers that have shown a certificate which is no longer trusted. If any
    /// file is unfit, nothing changes.
    pub fn reload(&self) -> Result<Vec<Place>, Error> {
        // A file that is being copied is empty at first.
        let loaded = KeySet::load(&self.source)
            .and_then(|set| if set.users.is_empty() { Err(Error::NoUsers) } else { Ok(set) });
        *self.reload_error.lock() = loaded.as_ref().err().map(Error::to_string);
        let (set, mut shown) = (loaded?, self.shown.lock());
        let gone =
            shown.extract_if(|certificate, _| !set.trusts(certificate)).map(|(_, peer)| *peer).collect();
        self.current.send_replace(set.into());
        Ok(gone)
    }

    /// Ends the trust in every certificate of `identity`. Returns whether a peer has shown one.
    pub fn revoke(&self, identity: PeerIdentity) -> bool {
        let (mut shown, mut revoked) = (self.shown.lock(), self.revoked.lock());
        revoked.add_all(identity);
        shown.extract_if(|certificate, _| revoked.has(certificate)).count() > 0
    }

    fn trusts(&self, certificate: &CertificateDer) -> bool {
        self.current().trusts(certificate) && !self.revoked.lock().has(certificate)
    }

    /// Why the last reload failed, if it did.
    pub fn reload_error(&self) -> Option<String> {
        self.reload_error.lock().clone()
    }

    /// Returns once `condition` holds. It is tried now and after each reload.
    pub async fn wait_until(&self, condition: impl Fn() -> bool) {
        let mut reloads = self.current.subscribe();
        while !condition() && reloads.changed().await.is_ok() {}
    }

    fn current(&self) -> Arc<KeySet> {
        self.current.borrow().clone()
    }

    /// A short hash of what should be the same on all nodes: the users, the authorities and the revocations.
    pub fn users_digest(&self) -> String {
        self.current().digest.clone()
    }

    /// When the node's certificate or an authority's expires, whichever is first.
    pub fn expiry(&self) -> Option<Expiry> {
        self.current().expiry
    }

    /// What the user may do, if the password is right.
    pub fn authenticate(&self, user: &[u8], password: &[u8]) -> Option<Permissions> {
        self.current().users.authenticate(user, password)
    }

    /// The same without a password.
    pub fn permissions_of(&self, user: &[u8]) -> Option<Permissions> {
        self.current().users.permissions_of(str::from_utf8(user).ok()?)
    }

    /// Runs the server's side of the handshake. Check a peer with [`PeerIdentity::is_held_by`] and [`admit`](Self::admit).
    pub async fn accept(&self, port: Port, tcp: TcpStream) -> io::Result<Stream> {
        tcp.set_nodelay(true)?;
        let set = self.current();
        let acceptor = if port == Port::Peers { &set.for_peers } else { &set.for_users };
        Ok(Stream::Right(Box::new(acceptor.accept(tcp).await?.into())))
    }

    /// Runs the client's side of the handshake, which fails unless the peer has `identity`.
    pub async fn dial(&self, identity: PeerIdentity, tcp: TcpStream) -> io::Result<Stream> {
        let stream = tls::connect(&self.current().to_peers, &identity.name(), tcp).await?;
        self.admit((identity.shard, identity.replica), &stream).map(|_| stream)
    }

    /// The same for whichever node runs on `host`.
    pub async fn dial_host(&self, host: &str, tcp: TcpStream) -> io::Result<Stream> {
        let stream = tls::connect(&self.current().to_peers, host, tcp).await?;
        self.check(&stream).map(|()| stream)
    }

    /// As [`admit`](Self::admit), for one short exchange with a server whose place is not known.
    pub fn check(&self, stream: &Stream) -> io::Result<()> {
        identity::certificate(stream).filter(|shown| self.trusts(shown)).map(drop).ok_or_else(distrusted)
    }

    /// Fails unless the certificate that `peer` has shown on `stream` is trusted at this moment.
    pub fn admit(&self, peer: Place, stream: &Stream) -> io::Result<Pass> {
        let (certificate, mut shown) =
            (identity::certificate(stream).ok_or_else(distrusted)?, self.shown.lock());
        if !shown.contains_key(certificate) && !self.trusts(certificate) {
            return Err(distrusted());
        }
        Ok(Pass(Some(Arc::downgrade(shown.entry(certificate.clone()).or_insert_with(|| peer.into())))))
    }
}

impl fmt::Debug for Keys {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Keys").finish_non_exhaustive()
    }
}
