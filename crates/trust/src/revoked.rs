//! `revoked.txt`: the certificates that later ones have replaced.
//!
//! A line has an identity and a Unix time, and revokes all that identity's certificates that end before then. All are issued
//! for the same span, so those are the earlier ones. Unlike a list of serial numbers, this covers files that have been lost.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::path::Path;

use x509_parser::prelude::{FromDer, GeneralName, X509Certificate};

use crate::{Error, PeerIdentity, files};

/// Begins the list in a user's credentials. It follows the authority's certificate there, where any reader of PEM passes over it.
const HEADING: &str = "# Certificates that end before these Unix times have been replaced.\n";

/// The subject of a spare's certificate. It has no identity, so its line names its host.
pub(crate) const SPARE: &str = "Skein spare";

#[derive(Default)]
pub(crate) struct Revoked(BTreeMap<String, i64>);

impl Revoked {
    /// The file need not exist.
    pub fn load(path: &Path) -> Result<Self, Error> {
        Self::parse(&files::read_if_any(path)?, path)
    }

    /// The authority's certificate, followed by the list.
    pub fn after(&self, ca: &str) -> String {
        if self.0.is_empty() { ca.to_owned() } else { format!("{}\n{}", ca.trim_end(), self.to_text()) }
    }

    /// Reads [that](Self::after), which came from the file `path`.
    pub fn within(ca: &str, path: &Path) -> Result<Self, Error> {
        Self::parse(ca.split_once(HEADING.trim_end()).map_or("", |(_, list)| list), path)
    }

    fn parse(text: &str, path: &Path) -> Result<Self, Error> {
        let lines = text.lines().map(str::trim).filter(|line| !line.is_empty() && !line.starts_with('#'));
        let entry = |line: &str| {
            let (name, end) = line.split_once(' ')?;
            Some((name.to_owned(), end.parse().ok()?))
        };
        let entries = lines.map(entry).collect::<Option<_>>();
        entries.map(Self).ok_or(()).map_err(files::malformed(path, "a list of revoked certificates"))
    }

    pub fn save(&self, path: &Path) -> Result<(), Error> {
        files::write(path, &self.to_text())
    }

    pub fn to_text(&self) -> String {
        let lines = String::from_iter(self.0.iter().map(|(name, end_s)| format!("{name} {end_s}\n")));
        format!("{HEADING}{lines}")
    }

    /// Revokes the certificates of `identity` that end before `end_s`.
    pub fn add(&mut self, identity: PeerIdentity, end_s: i64) {
        self.add_named(identity.name(), end_s);
    }

    fn add_named(&mut self, name: String, end_s: i64) {
        let least_s = self.0.entry(name).or_default();
        *least_s = end_s.max(*least_s);
    }

    /// Revokes every certificate of `identity`.
    pub fn add_all(&mut self, identity: PeerIdentity) {
        self.add(identity, i64::MAX);
    }

    /// Revokes the servers that have held the place of `identity` before it. That line has the place and a generation.
    pub fn add_predecessors(&mut self, identity: PeerIdentity) {
        let name = identity.name();
        let (generation, place) = split_name(&name).expect("it is an identity's");
        self.add_named(place.to_owned(), generation);
    }

    /// Revokes the certificates of the spares on `host` that end before `end_s`.
    pub fn add_spares(&mut self, host: &str, end_s: i64) {
        self.add_named(name_of_spares(host), end_s);
    }

    /// The earliest end of a valid certificate for those.
    pub fn least_end_of_spares(&self, host: &str) -> i64 {
        self.0.get(&name_of_spares(host)).copied().unwrap_or(0)
    }

    pub fn remove(&mut self, identity: PeerIdentity) {
        self.0.remove(&identity.name());
    }

    pub fn union(mut self, other: Self) -> Self {
        other.0.into_iter().for_each(|(name, end_s)| self.add_named(name, end_s));
        self
    }

    /// One that cannot be read counts as revoked.
    pub fn has(&self, der: &[u8]) -> bool {
        X509Certificate::from_der(der).ok().is_none_or(|(_, certificate)| self.covers(&certificate))
    }

    pub fn covers(&self, certificate: &X509Certificate) -> bool {
        let end_s = certificate.validity().not_after.timestamp();
        let is_spare = certificate.subject().to_string().ends_with(SPARE);
        let names = certificate.subject_alternative_name().ok().flatten();
        names.iter().flat_map(|names| &names.value.general_names).any(|name| {
            if is_spare {
                return host_in(name).is_none_or(|host| end_s < self.least_end_of_spares(&host));
            }
            let GeneralName::DNSName(name) = name else { return false };
            let is_below =
                |(number, name): (i64, &str)| self.0.get(name).is_some_and(|&least| number < least);
            is_below((end_s, name)) || split_name(name).is_some_and(is_below)
        })
    }
}

fn name_of_spares(host: &str) -> String {
    format!("spare@{}", host.parse().map_or_else(|_| host.to_ascii_lowercase(), |ip: IpAddr| ip.to_string()))
}

fn host_in(name: &GeneralName) -> Option<String> {
    match *name {
        GeneralName::DNSName(host) => Some(host.to_owned()),
        GeneralName::IPAddress(&[a, b, c, d]) => Some(IpAddr::from([a, b, c, d]).to_string()),
        GeneralName::IPAddress(bytes) => Some(IpAddr::from(<[u8; 16]>::try_from(bytes).ok()?).to_string()),
        _ => None,
    }
}

/// The generation and the place in an identity's name.
fn split_name(name: &str) -> Option<(i64, &str)> {
    let (generation, place) = name.strip_prefix("generation-")?.split_once('.')?;
    Some((generation.parse::<u64>().ok()?.try_into().unwrap_or(i64::MAX), place))
}
