//! A node's files of keys, as they were read at one time.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use ring::digest::{SHA256, digest};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoClientAuth, WebPkiClientVerifier};
use rustls::time_provider::TimeProvider;
use rustls::{ClientConfig, ServerConfig};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::revoked::Revoked;
use crate::users::Users;
use crate::{Error, Expiry, expiry, files, tls};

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

/// Where a server's keys are, and what they must be valid for.
pub(crate) struct Source {
    /// The first of them that exists counts.
    pub dirs: Vec<PathBuf>,
    /// The name of the file with its own key.
    pub file: String,
    pub names: Vec<String>,
}

pub(crate) struct KeySet {
    pub users: Users,
    pub for_users: TlsAcceptor,
    pub for_peers: TlsAcceptor,
    pub to_peers: TlsConnector,
    pub expiry: Option<Expiry>,
    pub digest: String,
    revoked: Revoked,
    peers: Arc<dyn ClientCertVerifier>,
}

impl KeySet {
    pub fn load(Source { dirs, file, names }: &Source) -> Result<Self, Error> {
        let dir = dirs.iter().find(|dir| dir.exists()).or(dirs.last()).expect("a folder is given");
        let (path, ca_path) = (dir.join(file), dir.join(files::CA));
        let (pem, ca) = (files::read_secret(&path)?, files::read(&ca_path)?);
        let roots = tls::roots(&ca, &ca_path)?;
        let key = PrivateKeyDer::from_pem_slice(pem.as_bytes()).map_err(files::malformed(&path, "a key"))?;
        let own = CertificateDer::from_pem_slice(pem.as_bytes())
            .map_err(files::malformed(&path, "a certificate"))?;
        let invalid = |cause| Error::InvalidCertificate { path: path.clone(), cause };

        let servers = WebPkiServerVerifier::builder_with_provider(roots.clone(), tls::provider()).build();
        let peers = WebPkiClientVerifier::builder_with_provider(roots, tls::provider()).build();
        let (servers, peers) = servers.ok().zip(peers.ok()).expect("there is an authority to trust");
        for name in names {
            let name = tls::server_name(name).map_err(|_| invalid(rustls::Error::UnsupportedNameType))?;
            servers.verify_server_cert(&own, &[], &name, &[], CHECKED_AT).map_err(invalid)?;
        }
        let (users, revoked) =
            (Users::load(&dir.join(files::USERS))?, Revoked::load(&dir.join(files::REVOKED))?);
        if revoked.has(&own) {
            return Err(Error::Revoked(path));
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
        let mut authorities = Vec::from_iter(expiry::read_each(&ca, |it| hex::encode(it.public_key().raw)));
        authorities.sort();
        let shared = [users.to_text(), revoked.to_text(), authorities.concat()].join("\n");
        Ok(Self {
            digest: hex::encode(&digest(&SHA256, shared.as_bytes()).as_ref()[..6]),
            for_users: acceptor(Arc::new(NoClientAuth)).map_err(invalid)?,
            for_peers: acceptor(peers.clone()).map_err(invalid)?,
            to_peers: tls::connector(dialler.map_err(invalid)?),
            expiry: [(ca, "the authority's certificate in its ca.pem"), (pem, "its own certificate")]
                .iter()
                .filter_map(|(pem, what)| Expiry::of(pem, what))
                .min(),
            users,
            revoked,
            peers,
        })
    }

    /// Whether one of the authorities has signed this peer's certificate, and it has not been revoked.
    pub fn trusts(&self, certificate: &CertificateDer) -> bool {
        !self.revoked.has(certificate) && self.peers.verify_client_cert(certificate, &[], CHECKED_AT).is_ok()
    }
}
