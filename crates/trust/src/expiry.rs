//! When certificates expire. TLS here does not check an authority's dates, nor any between nodes, but most clients do.

use std::time::SystemTime;

use x509_parser::pem::Pem;
use x509_parser::prelude::X509Certificate;

const DAY_S: i64 = 24 * 3600;

/// Long enough to get a new `ca.pem` to every client.
const WARNING_DAYS: i64 = 90;

const ADVICE: &str = "renew all with `skein issue-cert --all`, and hand out the new files";

/// The end of a certificate's validity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Expiry {
    /// In Unix time.
    pub unix_s: i64,
    /// Which certificate it is, in words for an operator.
    what: &'static str,
}

/// Reads something from each of the certificates in `pem`.
pub(crate) fn read_each<T>(pem: &str, read: impl Fn(&X509Certificate) -> T) -> impl Iterator<Item = T> {
    let blocks = Pem::iter_from_buffer(pem.as_bytes()).flatten();
    blocks.filter_map(move |block| Some(read(&block.parse_x509().ok()?)))
}

impl Expiry {
    /// The first end among the certificates in `pem`.
    pub(crate) fn of(pem: &str, what: &'static str) -> Option<Self> {
        read_each(pem, |certificate| Self { unix_s: certificate.validity().not_after.timestamp(), what })
            .min()
    }

    /// What to tell an operator at the time `now`, if it has passed or is near.
    pub fn warning(self, now: SystemTime) -> Option<String> {
        let now_s = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
        let when = match (self.unix_s - now_s.cast_signed()).div_euclid(DAY_S) {
            ..0 => "has expired, so clients that check it cannot connect".to_owned(),
            0 => "expires within a day".to_owned(),
            days @ 1..WARNING_DAYS => format!("expires within {} days", days + 1),
            WARNING_DAYS.. => return None,
        };
        Some(format!("{} {when}; {ADVICE}", self.what))
    }
}
