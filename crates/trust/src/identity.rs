//! Whom a node's certificate names.

use rustls::client::verify_server_name;
use rustls::pki_types::CertificateDer;
use rustls::server::ParsedCertificate;
use serde::{Deserialize, Serialize};
use skein_data::ShardId;

use crate::{Stream, tls};

/// No real host is under `.invalid`.
pub(crate) const DOMAIN: &str = "skein.invalid";

/// The identity under which the protocol counts a node's votes. A certificate is valid for one identity, so
/// whoever takes over one server cannot pose as a majority, nor as its successor once it has been replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerIdentity {
    /// Its shard.
    pub shard: ShardId,
    /// Its position among that shard's nodes.
    pub replica: u8,
    /// Which of the servers that have held that position in turn.
    pub generation: u64,
}

impl PeerIdentity {
    /// The DNS name that stands for it in a certificate.
    pub(crate) fn name(self) -> String {
        let Self { shard, replica, generation } = self;
        format!("generation-{generation}.replica-{replica}.shard-{shard}.{DOMAIN}")
    }

    /// Whether the other end of `stream` has shown this identity's certificate.
    pub fn is_held_by(self, stream: &Stream) -> bool {
        let certificate = certificate(stream).and_then(|shown| ParsedCertificate::try_from(shown).ok());
        let name = tls::server_name(&self.name()).expect("an identity's name is a valid one");
        certificate.is_some_and(|certificate| verify_server_name(&certificate, &name).is_ok())
    }
}

/// The certificate that the other end has shown, which the handshake has traced to the authority.
pub(crate) fn certificate(stream: &Stream) -> Option<&CertificateDer<'static>> {
    let Stream::Right(stream) = stream else { return None };
    stream.get_ref().1.peer_certificates()?.first()
}
