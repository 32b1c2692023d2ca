//! What a user needs to reach a locked cluster.

use std::path::Path;
use std::sync::Arc;
use std::{fmt, io, net};

use rustls::pki_types::CertificateDer;
use rustls::{ClientConfig, ClientConnection};
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::revoked::Revoked;
use crate::{Channel, Error, Expiry, Stream, TlsSession, files, identity, tls};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct CredentialsFile {
    pub user: String,
    pub password: String,
    /// The authority's certificate, as PEM, and [any revocations](Revoked::after).
    pub ca: String,
}

impl CredentialsFile {
    pub fn load(path: &Path) -> Result<Self, Error> {
        toml::from_str(&files::read_secret(path)?).map_err(files::malformed(path, "a user's credentials"))
    }

    pub fn save(&self, path: &Path) -> Result<(), Error> {
        files::write(path, &toml::to_string(self).expect("credentials can be written as TOML"))
    }
}

/// A user's name and password, and the CA certificate that verifies the cluster's nodes. Clones are cheap.
#[derive(Clone)]
pub struct Credentials {
    user: Arc<str>,
    password: Arc<str>,
    connector: TlsConnector,
    revoked: Arc<Revoked>,
    expiry: Option<Expiry>,
    /// A node is to refuse a restricted user, and not just leave out the keys that it may not read. Only a backup sets this.
    pub needs_all_keys: bool,
}

impl Credentials {
    /// Reads a file that `skein init` or `skein user` wrote.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, Error> {
        let path = path.as_ref();
        let CredentialsFile { user, password, ca } = CredentialsFile::load(path)?;
        let config = tls::tls13(ClientConfig::builder_with_provider(tls::provider()))
            .with_root_certificates(tls::roots(&ca, path)?)
            .with_no_client_auth();
        let revoked = Revoked::within(&ca, path)?.into();
        let expiry = Expiry::of(&ca, "the authority's certificate in your credentials");
        Ok(Self {
            user: user.into(),
            password: password.into(),
            connector: tls::connector(config),
            revoked,
            expiry,
            needs_all_keys: false,
        })
    }

    /// When their copy of the authority's certificate expires.
    pub fn expiry(&self) -> Option<Expiry> {
        self.expiry
    }

    /// The user's name.
    pub fn user(&self) -> &str {
        &self.user
    }

    /// The password, which must be sent only over a stream that these credentials have secured.
    pub fn password(&self) -> &str {
        &self.password
    }

    /// Encrypts a new connection, if the other end proves to be a node of the cluster on `host`.
    pub async fn secure(&self, host: &str, tcp: TcpStream) -> io::Result<Stream> {
        let stream = tls::connect(&self.connector, host, tcp).await?;
        self.check(identity::certificate(&stream)).map(|()| stream)
    }

    fn check(&self, shown: Option<&CertificateDer>) -> io::Result<()> {
        if shown.is_some_and(|shown| !self.revoked.has(shown)) {
            return Ok(());
        }
        let why = "its certificate has been revoked; if it is still a node, give it its latest key, and send it SIGHUP";
        Err(io::Error::new(io::ErrorKind::ConnectionRefused, why))
    }

    /// As [`secure`](Self::secure), for a blocking socket.
    pub fn secure_blocking(&self, host: &str, mut tcp: net::TcpStream) -> io::Result<Channel> {
        let config = self.connector.config().clone();
        let mut client = ClientConnection::new(config, tls::server_name(host)?).map_err(io::Error::other)?;
        while client.is_handshaking() {
            client.complete_io(&mut tcp)?;
        }
        self.check(client.peer_certificates().and_then(<[_]>::first))?;
        Ok(Channel { tcp, cipher: Some(TlsSession::new(client.into())) })
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Credentials").field("user", &self.user).finish_non_exhaustive()
    }
}
