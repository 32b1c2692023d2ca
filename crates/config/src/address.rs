//! Where a node can be reached, and where it listens.

use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// `host:port`, where the host is a name or an IP address. A name is looked up again and again, so a
/// server may come back with another IP address.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Address {
    /// The name or IP address, without brackets.
    pub host: String,
    /// The TCP port.
    pub port: u16,
}

impl Address {
    /// A port of this machine that only this machine can reach.
    pub fn loopback(port: u16) -> Self {
        Self { host: Ipv4Addr::LOCALHOST.to_string(), port }
    }

    /// The address that the node binds, if its machine has that. A name may lead anywhere, by IPv4 or IPv6, and `[::]` stands for all.
    pub fn listen_on(&self) -> SocketAddr {
        let ip = match self.host.parse::<IpAddr>() {
            Ok(ip) => ip,
            Err(_) if self.host.eq_ignore_ascii_case("localhost") => Ipv4Addr::LOCALHOST.into(),
            Err(_) => Ipv6Addr::UNSPECIFIED.into(),
        };
        SocketAddr::new(ip, self.port)
    }

    /// The form that `TcpStream::connect` takes.
    pub fn to_connect(&self) -> (&str, u16) {
        (&self.host, self.port)
    }
}

/// Whether two names or IP addresses are spellings of one. A name may end with the dot of the root.
pub fn is_same_host(one: &str, other: &str) -> bool {
    match (one.parse::<IpAddr>(), other.parse::<IpAddr>()) {
        (Ok(one), Ok(other)) => one.to_canonical() == other.to_canonical(),
        _ => one.trim_end_matches('.').eq_ignore_ascii_case(other.trim_end_matches('.')),
    }
}

impl FromStr for Address {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let is_name = |host: &str| {
            !host.is_empty() && host.chars().all(|c| c.is_ascii_alphanumeric() || "._-".contains(c))
        };
        let address = match text.parse::<SocketAddr>() {
            Ok(socket) if socket.ip().is_unspecified() => {
                return Err(format!("nobody can connect to `{text}`; give the address that others use"));
            }
            Ok(socket) => Some(Self { host: socket.ip().to_string(), port: socket.port() }),
            Err(_) => text
                .rsplit_once(':')
                .filter(|(host, _)| is_name(host))
                .and_then(|(host, port)| Some(Self { host: host.to_owned(), port: port.parse().ok()? })),
        };
        address.filter(|address| address.port != 0).ok_or_else(|| {
            format!("`{text}` is not an address; write host:port, such as db1:6379 or 10.0.0.1:6379")
        })
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { host, port } = self;
        f.pad(&if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") })
    }
}

impl TryFrom<String> for Address {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<Address> for String {
    fn from(address: Address) -> Self {
        address.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_name_has_a_node_listen_on_every_interface() {
        for (text, bound) in [
            ("127.0.0.2:1", "127.0.0.2:1"),
            ("localhost:1", "127.0.0.1:1"),
            ("[::1]:1", "[::1]:1"),
            ("10.0.0.1:1", "10.0.0.1:1"),
            ("db-1.example:1", "[::]:1"),
            ("[2001:db8::1]:1", "[2001:db8::1]:1"),
        ] {
            let address: Address = text.parse().unwrap();
            assert_eq!(address.to_string(), text);
            assert_eq!(address.listen_on().to_string(), bound);
        }
    }

    #[test]
    fn what_nobody_could_connect_to_is_refused() {
        for text in ["db1", ":1", "db1:0", "db1:65536", "0.0.0.0:1", "::1:1", "http://db1:1"] {
            assert!(text.parse::<Address>().is_err(), "{text}");
        }
    }
}
