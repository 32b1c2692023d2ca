//! A node's TLS keys, with which it authenticates itself and its callers.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use rustls::client::danger::ServerCertVerifier;
use rustls::client::{WebPkiServerVerifier, verify_server_name};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoClientAuth, ParsedCertificate, WebPkiClientVerifier};
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, ServerConfig};
use skein_data::{Rights, ShardId};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::users::Users;
use crate::{Error, Expiry, Stream, files, tls};

/// The time at which a node checks certificates: 1976, which all that the authority issues cover. So a node whose wall clock
/// is wrong still reaches its peers.
const CHECKED_AT: UnixTime = UnixTime::since_unix_epoch(Duration::from_secs(189_302_400));

#[derive(Debug)]
struct FixedTime;

impl TimeProvider for FixedTime {
    fn current_time(&self) -> Option<UnixTime> {
        Some(CHECKED_AT)
    }
}

/// The identity under which the protocol counts a node's votes. A certificate is valid for one identity, so
/// whoever takes over one server cannot pose as a majority, nor as its successor once it has been replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerIdentity {
    /// Its shard.
    pub shard: ShardId,
    /// Its position among that shard's nodes.
    pub replica: u8,
    /// Which of the servers that have held that position in turn.
    pub generation: u64,
}

impl PeerIdentity {
    /// The DNS name that stands for it in a certificate. No real host is under `.invalid`.
    pub(crate) fn name(self) -> String {
        let Self { shard, replica, generation } = self;
        format!("generation-{generation}.replica-{replica}.shard-{shard}.skein.invalid")
    }

    /// Whether the other end of `stream` has shown this identity's certificate.
    pub fn is_held_by(self, stream: &Stream) -> bool {
        let certificate = certificate(stream).and_then(|shown| ParsedCertificate::try_from(shown).ok());
        let name = tls::server_name(&self.name()).expect("an identity's name is a valid one");
        certificate.is_some_and(|certificate| verify_server_name(&certificate, &name).is_ok())
    }
}

/// The certificate that the other end has shown, which the handshake has traced to the authority.
fn certificate(stream: &Stream) -> Option<&CertificateDer<'static>> {
    let Stream::Right(stream) = stream else { return None };
    stream.get_ref().1.peer_certificates()?.first()
}

/// The kind of caller that a port accepts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Port {
    /// Users, who send a password after the handshake.
    Users,
    /// Nodes, which must show a certificate.
    Peers,
}

/// One node's key and certificate, the authority's certificate, and the users.
pub struct Keys {
    users: Users,
    for_users: TlsAcceptor,
    for_peers: TlsAcceptor,
    to_peers: TlsConnector,
    expiry: Option<Expiry>,
}

impl Keys {
    /// Reads the keys of node `id`, and checks that
    /// they are valid for `identity` and for `hosts`.
    pub fn load(dir: &Path, id: &str, identity: PeerIdentity, hosts: &[&str]) -> Result<Self, Error> {
        let (path, ca_path) = (files::of_node(dir, id), dir.join(files::CA));
        let (pem, ca) = (files::read_secret(&path)?, files::read(&ca_path)?);
        let roots = tls::roots(&ca, &ca_path)?;
        let key = PrivateKeyDer::from_pem_slice(pem.as_bytes()).map_err(files::malformed(&path, "a key"))?;
        let own = CertificateDer::from_pem_slice(pem.as_bytes())
            .map_err(files::malformed(&path, "a certificate"))?;
        let invalid = |cause| Error::InvalidCertificate { path: path.clone(), cause };

        let servers = WebPkiServerVerifier::builder_with_provider(roots.clone(), tls::provider()).build();
        let peers = WebPkiClientVerifier::builder_with_provider(roots, tls::provider()).build();
        let (servers, peers) = servers.ok().zip(peers.ok()).expect("there is an authority to trust");
        for name in hosts.iter().chain([&identity.name().as_str()]) {
            let name = tls::server_name(name).map_err(|_| invalid(rustls::Error::UnsupportedNameType))?;
            servers.verify_server_cert(&own, &[], &name, &[], CHECKED_AT).map_err(invalid)?;
        }

        let acceptor = |callers: Arc<dyn ClientCertVerifier>| {
            let mut config =
                tls::tls13(ServerConfig::builder_with_details(tls::provider(), Arc::new(FixedTime)))
                    .with_client_cert_verifier(callers)
                    .with_single_cert(vec![own.clone()], key.clone_key())?;
            // Connections live long, and resuming one would skip the checks of a certificate.
            config.send_tls13_tickets = 0;
            config.ignore_client_order = true;
            Ok(TlsAcceptor::from(Arc::new(config)))
        };
        let dialler = tls::tls13(ClientConfig::builder_with_details(tls::provider(), Arc::new(FixedTime)))
            .with_webpki_verifier(servers)
            .with_client_auth_cert(vec![own.clone()], key.clone_key());
        Ok(Self {
            users: Users::load(&dir.join(files::USERS))?,
            for_users: acceptor(Arc::new(NoClientAuth)).map_err(invalid)?,
            for_peers: acceptor(peers).map_err(invalid)?,
            to_peers: tls::connector(dialler.map_err(invalid)?),
            expiry: [(ca, "the authority's certificate in its ca.pem"), (pem, "its own certificate")]
                .iter()
                .filter_map(|(pem, what)| Expiry::of(pem, what))
                .min(),
        })
    }

    /// When the node's certificate or the authority's expires, whichever is first.
    pub fn expiry(&self) -> Option<Expiry> {
        self.expiry
    }

    /// The user's role, if the password is right.
    pub fn authenticate(&self, user: &[u8], password: &[u8]) -> Option<Rights> {
        self.users.authenticate(user, password)
    }

    /// Runs the server's side of the handshake. Check the caller with [`PeerIdentity::is_held_by`].
    pub async fn accept(&self, port: Port, tcp: TcpStream) -> io::Result<Stream> {
        tcp.set_nodelay(true)?;
        let acceptor = if port == Port::Peers { &self.for_peers } else { &self.for_users };
        Ok(Stream::Right(Box::new(acceptor.accept(tcp).await?.into())))
    }

    /// Runs the client's side of the handshake, which fails unless the peer has `identity`.
    pub async fn dial(&self, identity: PeerIdentity, tcp: TcpStream) -> io::Result<Stream> {
        tls::connect(&self.to_peers, &identity.name(), tcp).await
    }
}

impl fmt::Debug for Keys {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Keys").finish_non_exhaustive()
    }
}
