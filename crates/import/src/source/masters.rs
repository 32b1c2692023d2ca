//! Finds the masters of a Redis Cluster, and makes sure that together they have each slot once.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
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
    slots: BTreeSet<u16>,
    is_migrating: bool,
}

/// Asks `seed` who the masters are, and each of them whether it agrees.
pub(super) fn find(connector: &Connector, seed: &Address) -> Result<Vec<Node>> {
    let mut masters = nodes(connector, seed)?;
    masters.retain(|node| !node.slots.is_empty());
    masters.sort_by_key(|master| master.slots.first().copied());
    for master in &masters {
        let address = &master.address;
        let seen = nodes(connector, address)
            .with_context(|| format!("it is a cluster, and its master {address} fails"))?;
        let own = seen.into_iter().find(|node| node.is_myself && node.id == master.id);
        let own =
            own.with_context(|| format!("it is a cluster, and {address} is not the master that it names"))?;
        ensure!(
            !own.is_migrating && own.slots == master.slots,
            "slots of {address} are moving; wait until that has ended"
        );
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
    let is_myself = flags.split(',').any(|flag| flag == "myself");
    let address = if is_myself { asked.clone() } else { Address::new(host, port.parse().ok()?) };
    let mut node =
        Node { id: (*id).to_owned(), address, is_myself, slots: BTreeSet::new(), is_migrating: false };
    for range in ranges {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        match range.starts_with('[') {
            true => node.is_migrating = true,
            false => node.slots.extend(first.parse::<u16>().ok()?..=last.parse().ok()?),
        }
    }
    Some(node)
}
