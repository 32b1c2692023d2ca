//! The list of machines.

use std::collections::HashSet;

use skein_config::Address;

use crate::Error;

/// A machine that is to run nodes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Host {
    /// The name or IP address by which clients and other nodes reach it.
    pub name: String,
    /// Its failure domain: a rack, a building or a cloud's zone. Empty if none was given.
    pub zone: String,
}

impl Host {
    /// Reads lines of `HOST [ZONE]`. Blank lines, and whatever follows a `#`, are left out.
    pub fn parse_list(text: &str) -> Result<Vec<Self>, Error> {
        let (mut hosts, mut names) = (Vec::<Self>::new(), HashSet::new());
        for (line, text) in (1..).zip(text.lines()) {
            let bad = |advice| Error::HostList { line, advice };
            let words: Vec<_> = text.split_whitespace().take_while(|word| !word.starts_with('#')).collect();
            let (name, zone) = match words[..] {
                [] => continue,
                [name] => (name, ""),
                [name, zone] => (name, zone),
                _ => return Err(bad("write a host, and then perhaps its zone")),
            };
            let address = format!("{name}:1").parse::<Address>().or_else(|_| format!("[{name}]:1").parse());
            let name = address.map_err(|_| bad("write a host's name or IP address, without a port"))?.host;
            if !names.insert(name.clone()) {
                return Err(bad("list each host once; ask for more shards to put several nodes on it"));
            }
            if hosts.first().is_some_and(|first| first.zone.is_empty() != zone.is_empty()) {
                return Err(bad("give a zone for every host, or for none"));
            }
            hosts.push(Self { name, zone: zone.to_owned() });
        }
        Ok(hosts)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_is_read_or_its_mistake_is_named() {
        let hosts = Host::parse_list("# ours\ndb1 east # old\n\n::1  west\n").unwrap();
        let hosts: Vec<_> = hosts.iter().map(|host| (&*host.name, &*host.zone)).collect();
        assert_eq!(hosts, [("db1", "east"), ("::1", "west")]);
        for (text, advice) in [
            ("a\na", "once"),
            ("a x\nb", "every host"),
            ("a\nb:6379", "without a port"),
            ("a\nb c d", "zone"),
        ] {
            let message = Host::parse_list(text).unwrap_err().to_string();
            assert!(message.contains("line 2") && message.contains(advice), "{message}");
        }
    }
}
