//! `redis[s]://[[user]:password@]host[:port][/database]`

use std::fmt;

use anyhow::{Context, Result};
use percent_encoding::percent_decode_str;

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
        let url = url::Url::parse(text).ok().filter(|url| url.query().or(url.fragment()).is_none())?;
        let has_tls = match url.scheme() {
            "redis" | "valkey" => false,
            "rediss" | "valkeys" => true,
            _ => return None,
        };
        let decoded = |part| Vec::from_iter(percent_decode_str(part));
        let password = url.password().map_or(password.unwrap_or_default().into_bytes(), decoded);
        let database = match url.path().trim_start_matches('/') {
            "" => None,
            number => Some(number.parse().ok()?),
        };
        Some(Self {
            address: Address::new(url.host_str()?, url.port().unwrap_or(6379)),
            has_tls,
            // As for `redis-cli`, a single word is a password.
            login: [decoded(url.username()), password].into_iter().filter(|word| !word.is_empty()).collect(),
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
            ["http://h", "redis://", "redis://h:70000", "redis://h/x", "redis://h?db=1", "redis://:a/b@h"]
        {
            assert_eq!(parts(bad, None), None, "{bad}");
        }
    }
}
