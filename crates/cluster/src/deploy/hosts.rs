//! The list of machines.

use skein_config::{Address, FolderId, Zone, is_same_host};

use super::list;
use crate::Error;

/// A machine that is to run nodes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Host {
    /// The name or IP address by which clients and other nodes reach it.
    pub name: String,
    /// Its failure domain, if one was given.
    pub zone: Option<Zone>,
}

impl Host {
    /// Reads a file with lines of `HOST [ZONE]`.
    pub fn parse_list(file: &[u8]) -> Result<Vec<Self>, Error> {
        let mut hosts = Vec::<Self>::new();
        for row in list::rows(file)? {
            let (name, zone) = match &row.words[..] {
                [name] => (name, None),
                [name, zone] => (name, Some(zone)),
                _ => return Err(row.mistake("write a host, and then perhaps its zone, as one word")),
            };
            if zone.is_some_and(|zone| zone.parse::<FolderId>().is_ok()) {
                return Err(row.mistake("folder ids go in a file of their own, for --founders"));
            }
            let name = Self::parse_name(name)
                .ok_or_else(|| row.mistake("write a host's name or IP address, without a user or a port"))?;
            if hosts.iter().any(|known| is_same_host(&known.name, &name)) {
                return Err(
                    row.mistake("list each host once; ask for more shards to put several nodes on it")
                );
            }
            if hosts.first().is_some_and(|first| first.zone.is_some() != zone.is_some()) {
                return Err(row.mistake("give a zone for every host, or for none"));
            }
            let zone =
                zone.map(|zone| zone.parse()).transpose().map_err(|advice: &str| row.mistake(advice))?;
            hosts.push(Self { name, zone });
        }
        Ok(hosts)
    }

    /// A host's name or IP address, in lower case and without brackets.
    pub fn parse_name(text: &str) -> Option<String> {
        let address = format!("{text}:1").parse::<Address>().or_else(|_| format!("[{text}]:1").parse());
        Some(address.ok()?.host.to_ascii_lowercase())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_is_read_or_its_mistake_is_named() {
        let hosts = Host::parse_list(b"# ours\nDB1 East # old\n\n::1  west\n").unwrap();
        let hosts: Vec<_> =
            hosts.iter().map(|host| format!("{} {}", host.name, host.zone.as_ref().unwrap())).collect();
        assert_eq!(hosts, ["db1 east", "::1 west"]);
        for (text, advice) in [
            ("a\na", "once"),
            ("a\nA", "once"),
            ("db1.x.com\ndb1.x.com.", "once"),
            ("::1\n0:0::1", "once"),
            ("a x\nb z\u{fffd}rich", "UTF-8"),
            (&format!("a x\nb {}", FolderId(1)), "--founders"),
            ("a x\nb", "every host"),
            ("a\nb:6379", "or a port"),
            ("a\nb c d", "zone"),
        ] {
            let message = Host::parse_list(text.as_bytes()).unwrap_err().to_string();
            assert!(message.contains("line 2") && message.contains(advice), "{message}");
        }
    }
}
