//! The one way in which Skein uses TLS: version 1.3, trusting the cluster's authority and no other.

use std::io;
use std::path::Path;
use std::sync::Arc;

use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{
    CipherSuite, ClientConfig, ConfigBuilder, ConfigSide, RootCertStore, WantsVerifier, WantsVersions,
};
use tokio::net::TcpStream;
use tokio_rustls::{TlsConnector, TlsStream};
use tokio_util::either::Either;

use crate::{Error, files};

/// A connection, plain or encrypted. What is written to it may be held back until it is flushed.
pub type Stream = Either<TcpStream, Box<TlsStream<TcpStream>>>;

/// The ciphers and key exchanges that Skein uses.
pub fn provider() -> Arc<CryptoProvider> {
    #[allow(
        deprecated,
        reason = "ring has no post-quantum key exchange, but needs only a C compiler to build"
    )]
    let mut provider = ring::default_provider();
    // As strong as the P-256 keys are, and the cheapest. The default, P-384, costs over a millisecond a handshake.
    provider.kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1];
    provider.cipher_suites.sort_by_key(|suite| suite.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
}

pub(crate) fn tls13<Side: ConfigSide>(
    builder: ConfigBuilder<Side, WantsVersions>,
) -> ConfigBuilder<Side, WantsVerifier> {
    builder.with_protocol_versions(&[&rustls::version::TLS13]).expect("ring supports TLS 1.3")
}

/// Trusts the certificates in `pem`, which came from the file `path`.
pub(crate) fn roots(pem: &str, path: &Path) -> Result<Arc<RootCertStore>, Error> {
    let mut roots = RootCertStore::empty();
    let certificates: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(pem.as_bytes()).collect();
    let (_, unreadable) = roots.add_parsable_certificates(certificates.unwrap_or_default());
    if roots.is_empty() || unreadable > 0 {
        Err(files::malformed(path, "an authority's certificate")(()))
    } else {
        Ok(roots.into())
    }
}

pub(crate) fn connector(mut config: ClientConfig) -> TlsConnector {
    config.resumption = Resumption::disabled();
    Arc::new(config).into()
}

pub(crate) async fn connect(connector: &TlsConnector, name: &str, tcp: TcpStream) -> io::Result<Stream> {
    tcp.set_nodelay(true)?;
    let stream = connector.connect(server_name(name)?, tcp).await?;
    Ok(Stream::Right(Box::new(stream.into())))
}

pub(crate) fn server_name(name: &str) -> io::Result<ServerName<'static>> {
    ServerName::try_from(name.to_owned()).map_err(|error| io::Error::new(io::ErrorKind::InvalidInput, error))
}
