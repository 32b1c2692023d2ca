//! `revoked.txt`: the certificates that later ones have replaced.
//!
//! A line has an identity and a Unix time, and revokes all that identity's certificates that end before then. All are issued
//! for the same span, so those are the earlier ones. Unlike a list of serial numbers, this covers files that have been lost.

use std::collections::BTreeMap;
use std::path::Path;

use x509_parser::prelude::{FromDer, GeneralName, X509Certificate};

use crate::{Error, PeerIdentity, files};

#[derive(Default)]
pub(crate) struct Revoked(BTreeMap<String, i64>);

impl Revoked {
    /// The folder need not have the file.
    pub fn load(dir: &Path) -> Result<Self, Error> {
        let path = dir.join(files::REVOKED);
        let text = if path.exists() { files::read(&path)? } else { String::new() };
        let lines = text.lines().map(str::trim).filter(|line| !line.is_empty() && !line.starts_with('#'));
        let entry = |line: &str| {
            let (name, end) = line.split_once(' ')?;
            Some((name.to_owned(), end.parse().ok()?))
        };
        let entries = lines.map(entry).collect::<Option<_>>();
        entries.map(Self).ok_or(()).map_err(files::malformed(&path, "a list of revoked certificates"))
    }

    pub fn save(&self, dir: &Path) -> Result<(), Error> {
        files::write(&dir.join(files::REVOKED), &self.to_text())
    }

    pub fn to_text(&self) -> String {
        let lines = String::from_iter(self.0.iter().map(|(name, end_s)| format!("{name} {end_s}\n")));
        format!("# Certificates that end before these Unix times have been replaced.\n{lines}")
    }

    /// Revokes the certificates of `identity` that end before `end_s`.
    pub fn add(&mut self, identity: PeerIdentity, end_s: i64) {
        let least_s = self.0.entry(identity.name()).or_default();
        *least_s = end_s.max(*least_s);
    }

    /// One that cannot be read counts as revoked.
    pub fn has(&self, der: &[u8]) -> bool {
        let Ok((_, certificate)) = X509Certificate::from_der(der) else { return true };
        let end_s = certificate.validity().not_after.timestamp();
        let names = certificate.subject_alternative_name().ok().flatten();
        names.iter().flat_map(|names| &names.value.general_names).any(|name| {
            matches!(name, GeneralName::DNSName(name) if self.0.get(*name).is_some_and(|&least_s| end_s < least_s))
        })
    }
}
