//! `redis[s]://[[user]:password@]host[:port][/database]`

use std::fmt;

use anyhow::{Context, Result};
use fluent_uri::Uri;
use fluent_uri::pct_enc::EStr;
use fluent_uri::pct_enc::encoder::Userinfo;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Address {
    pub host: String,
    pub port: u16,
}

impl Address {
    pub fn new(host: &str, port: u16) -> Self {
        Self { host: host.trim_matches(['[', ']']).to_owned(), port }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { host, port } = self;
        if host.contains(':') { write!(f, "[{host}]:{port}") } else { write!(f, "{host}:{port}") }
    }
}

pub(super) struct Url {
    pub address: Address,
    pub has_tls: bool,
    /// The arguments of `AUTH`: none, a password, or a user and a password.
    pub login: Vec<Vec<u8>>,
    pub database: Option<u64>,
}

impl Url {
    /// `password` counts if the URL has none. The error does not quote the URL, which may have one.
    pub fn parse(text: &str, password: Option<String>) -> Result<Self> {
        Self::parts(text, password).context(
            "a source's URL is redis://[[USER]:PASSWORD@]HOST[:PORT][/DB], or rediss://… for TLS. In a password, \
             write @ as %40, / as %2F, % as %25 and so on",
        )
    }

    fn parts(text: &str, password: Option<String>) -> Option<Self> {
        let uri = Uri::parse(text).ok().filter(|uri| !uri.has_query() && !uri.has_fragment())?;
        let has_tls = match &*uri.scheme().as_str().to_ascii_lowercase() {
            "redis" | "valkey" => false,
            "rediss" | "valkeys" => true,
            _ => return None,
        };
        let authority = uri.authority().filter(|authority| !authority.host().is_empty())?;
        let decoded = |part: &EStr<Userinfo>| part.decode().to_bytes().into_owned();
        let given = authority.userinfo().unwrap_or(EStr::EMPTY);
        // As for `redis-cli`, a single word is a password.
        let (first, second) = given.split_once(':').unwrap_or((given, EStr::EMPTY));
        let second =
            if second.is_empty() { password.unwrap_or_default().into_bytes() } else { decoded(second) };
        let database = match uri.path().as_str().trim_start_matches('/') {
            "" => None,
            number => Some(number.parse().ok()?),
        };
        Some(Self {
            address: Address::new(authority.host(), authority.port_to_u16().ok()?.unwrap_or(6379)),
            has_tls,
            login: [decoded(first), second].into_iter().filter(|word| !word.is_empty()).collect(),
            database,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parts(text: &str, password: Option<&str>) -> Option<String> {
        let Url { address, has_tls, login, database } = Url::parts(text, password.map(Into::into))?;
        Some(format!("{address} {has_tls} {} {database:?}", login.join(&b'|').escape_ascii()))
    }

    #[test]
    fn a_url_is_read_as_redis_cli_reads_it() {
        assert_eq!(parts("redis://h", None).unwrap(), "h:6379 false  None");
        assert_eq!(parts("rediss://u:p%40:w@[::1]:7/3", Some("x")).unwrap(), "[::1]:7 true u|p@:w Some(3)");
        assert_eq!(parts("valkey://:p@h/", None).unwrap(), "h:6379 false p None");
        assert_eq!(parts("redis://p@h", None).unwrap(), "h:6379 false p None");
        assert_eq!(parts("redis://u@h", Some("p")).unwrap(), "h:6379 false u|p None");
        for bad in
            ["http://h", "redis://", "redis://h:70000", "redis://h/x", "redis://h?db=1", "redis://a@b@h"]
        {
            assert_eq!(parts(bad, None), None, "{bad}");
        }
    }
}
