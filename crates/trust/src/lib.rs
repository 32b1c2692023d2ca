//! TLS, certificates and users for a locked cluster.
//!
//! Each cluster has an [`Authority`] of its own, which is a folder on the operator's machine. It gives every node
//! its [`Keys`], and every user their [`Credentials`]:
//!
//! ```text
//! authority.key            signs nodes' certificates; stays with the operator
//! keys/ca.pem              the authority's certificate, which is public          ┐
//! keys/users.toml          each user's role, and the hash of their password      ├ a node's keys
//! keys/revoked.txt         the certificates that have been replaced              │
//! keys/node-ID.pem         one node's private key and certificate                ┘
//! keys/spare-HOST.pem      the key with which a spare waits to become a node
//! credentials/USER.toml    one user's name and password, the authority's certificate, and the revocations
//! crl.pem                  the revocations, for other clients
//! browser-ca.pem           the authority's certificate, limited to the cluster's hosts
//! ```
//!
//! Nodes prove who they are by certificate, to clients and to each other. Users prove it by password, inside TLS,
//! because every Redis client can do that. None of this is in the cluster's config, which may be shown to anybody.
//!
//! Handshakes are asynchronous, and give a [`Stream`]. Threads without a runtime use it as a [`Channel`].

mod authority;
mod channel;
mod credentials;
pub mod durably;
mod error;
mod expiry;
mod files;
mod identity;
mod key_files;
mod key_set;
mod keys;
mod revoked;
#[cfg(test)]
mod tests;
mod tls;
mod users;

pub use authority::Authority;
pub use channel::{Channel, TlsSession};
pub use credentials::Credentials;
pub use error::Error;
pub use expiry::Expiry;
pub use files::{lock as lock_folder, write as write_secret};
pub use identity::PeerIdentity;
pub use key_files::KeyFiles;
pub use keys::{Keys, Pass, Port};
pub use tls::{Stream, provider};
pub use users::{PasswordChange, Restrictions};
