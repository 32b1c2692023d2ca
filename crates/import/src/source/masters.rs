//! Finds the masters of a Redis Cluster, and makes sure that together they have each slot once.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use skein_client::Command;
use skein_data::SLOTS;

use super::connection::Connector;
use super::url::Address;

/// A line of `CLUSTER NODES`.
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Node {
    id: String,
    pub address: Address,
    is_myself: bool,
    /// Most masters have lost touch with it. They note that before they elect its replica.
    has_failed: bool,
    slots: BTreeSet<u16>,
    is_migrating: bool,
}

impl Node {
    fn is_confirmed_by(&self, seen: &[Self]) -> bool {
        seen.iter().any(|it| it.id == self.id && it.slots == self.slots && !it.has_failed)
    }
}

/// Asks `seed` who the masters are, and each of them whether it agrees. One that has been failed over may not know it, but the others do.
pub(super) fn find(connector: &Connector, seed: &Address) -> Result<Vec<Node>> {
    let mut masters = nodes(connector, seed)?;
    masters.retain(|node| !node.slots.is_empty());
    masters.sort_by_key(|master| master.slots.first().copied());
    for master in &masters {
        let address = &master.address;
        let seen = nodes(connector, address)
            .with_context(|| format!("it is a cluster, and its master {address} fails"))?;
        let own = seen.iter().find(|node| node.is_myself && node.id == master.id);
        let own =
            own.with_context(|| format!("it is a cluster, and {address} is not the master that it names"))?;
        ensure!(
            !own.is_migrating && own.slots == master.slots,
            "slots of {address} are moving; wait until that has ended"
        );
        if let Some(Node { address: doubted, .. }) = masters.iter().find(|it| !it.is_confirmed_by(&seen)) {
            bail!(
                "it is a cluster, and {address} does not take {doubted} for the working master of its slots; wait until they agree"
            );
        }
    }
    let served = masters.iter().flat_map(|master| &master.slots).collect::<BTreeSet<_>>().len();
    ensure!(
        served == usize::from(SLOTS),
        "it is a cluster in which only {served} of {SLOTS} slots have a master"
    );
    Ok(masters)
}

fn nodes(connector: &Connector, asked: &Address) -> Result<Vec<Node>> {
    let text = connector.connect(asked)?.text(Command::new("CLUSTER").arg("NODES"))?;
    let node = |line| parse(line, asked, connector.tls.is_some()).context("its CLUSTER NODES is malformed");
    text.lines().map(node).collect()
}

/// `id ip:port@bus[,hostname] flags master sent received epoch link slots...`
fn parse(line: &str, asked: &Address, has_tls: bool) -> Option<Node> {
    let words: Vec<_> = line.split_whitespace().collect();
    let [id, place, flags, _, _, _, _, _, ranges @ ..] = &words[..] else { return None };
    let (ip, port) = place.split(['@', ',']).next()?.rsplit_once(':')?;
    // Certificates are mostly made out to names.
    let host = place.split(',').nth(1).filter(|name| has_tls && !name.is_empty()).unwrap_or(ip);
    let [is_myself, has_failed] = ["myself", "fail"].map(|name| flags.split(',').any(|flag| flag == name));
    let address = if is_myself { asked.clone() } else { Address::new(host, port.parse().ok()?) };
    let mut node = Node {
        id: (*id).to_owned(),
        address,
        is_myself,
        has_failed,
        slots: BTreeSet::new(),
        is_migrating: false,
    };
    for range in ranges {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        match range.starts_with('[') {
            true => node.is_migrating = true,
            false => node.slots.extend(first.parse::<u16>().ok()?..=last.parse().ok()?),
        }
    }
    Some(node)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_master_is_doubted_from_the_moment_that_its_replica_can_be_elected() {
        let node = |flags: &str, slots: &str| {
            let line = format!("a 127.0.0.1:1@2 {flags} - 0 0 1 connected {slots}");
            parse(&line, &Address::new("127.0.0.1", 1), false).unwrap()
        };
        let is_confirmed =
            |(flags, slots)| node("myself,master", "0-9").is_confirmed_by(&[node(flags, slots)]);
        let views = [("master", "0-9"), ("master,fail?", "0-9"), ("master,fail", "0-9"), ("master", "")];
        assert_eq!(views.map(is_confirmed), [true, true, false, false]);
    }
}
