//! `CLUSTER`: the map of shards in the formats of Redis Cluster, with each leader as the master.
//!
//! A client that follows the map saves a hop. One that ignores it, or has an old one, is served all the same.

use std::fmt::Write;
use std::ops::RangeInclusive;

use skein_data::{SLOTS, ShardId, SlotMap, slot_of};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::{Context, Subcommands};
use crate::error::Error;
use crate::plan::is;
use crate::resp::Writer;
use crate::shares::{naming_every_share, share};
use crate::{Args, Member, NodeInfo};

const CLUSTER: Subcommands = Subcommands {
    parent: "CLUSTER",
    usages: &[
        ("cluster|slots", "[STANDALONE]"),
        ("cluster|shards", "[STANDALONE]"),
        ("cluster|nodes", ""),
        ("cluster|info", ""),
        ("cluster|myid", ""),
        ("cluster|myshare", ""),
        ("cluster|keyslot", "<key>"),
    ],
};

/// A request for the slot map. Its reply names leaders, so the node looks them up first.
#[derive(Clone, Copy)]
pub(crate) enum Topology {
    Slots,
    /// With the ordinary client ports, at which `SCAN` and the like cover all keys.
    StandaloneSlots,
    Shards,
    /// Likewise.
    StandaloneShards,
    Nodes,
}

pub fn cluster(Context { client, node, out, .. }: &mut Context, args: Args) -> Result<(), Error> {
    if let Some(topology) = Topology::parse("cluster", args) {
        topology.write(*node, out);
        return Ok(());
    }
    match (&args[0].to_ascii_lowercase()[..], &args[1..]) {
        (b"info", []) => out.verbatim(&info(*node)),
        (b"myid", []) => out.bulk(hex_id(node.id())),
        (b"myshare", []) => write_bounds(
            &client.visible_shard.map_or(vec![0..=SLOTS - 1], |shard| share(node.slot_map(), shard)),
            out,
        ),
        (b"keyslot", [key]) => out.integer(slot_of(key)),
        _ => return CLUSTER.fall_back(args[0], out),
    };
    Ok(())
}

impl Topology {
    pub fn parse(command: &str, args: Args) -> Option<Self> {
        let word = match (command, args) {
            ("cluster", [word]) => word,
            ("cluster", [word, option]) if is(word, "slots") && is(option, "standalone") => {
                return Some(Self::StandaloneSlots);
            }
            ("cluster", [word, option]) if is(word, "shards") && is(option, "standalone") => {
                return Some(Self::StandaloneShards);
            }
            _ => return None,
        };
        let queries = [("slots", Self::Slots), ("shards", Self::Shards), ("nodes", Self::Nodes)];
        queries.into_iter().find(|(name, _)| is(word, name)).map(|(_, topology)| topology)
    }

    pub fn write(self, node: &dyn NodeInfo, out: &mut Writer) {
        let map =
            if self.is_standalone() { node.slot_map().clone() } else { naming_every_share(node.slot_map()) };
        let members: Vec<_> = (0..map.shards()).map(|shard| self.members(node, shard)).collect();
        let shards = (0..).zip(&members);
        match self {
            Self::Nodes => {
                out.verbatim(
                    &shards
                        .map(|(shard, members)| node_lines(node, &map, shard, members))
                        .collect::<String>(),
                );
            }
            Self::Slots | Self::StandaloneSlots => {
                out.array(map.runs().count());
                map.runs().for_each(|(slots, shard)| write_slots(slots, &members[usize::from(shard)], out));
            }
            Self::Shards | Self::StandaloneShards => {
                // Skein's client takes a shard's position for its number.
                let shards =
                    shards.filter(|(_, it)| !it.is_empty() || matches!(self, Self::StandaloneShards));
                out.array(shards.clone().count());
                shards.for_each(|(shard, members)| write_shard(map.slots(shard).collect(), members, out));
            }
        }
    }

    fn is_standalone(self) -> bool {
        matches!(self, Self::StandaloneSlots | Self::StandaloneShards)
    }

    /// A shard's nodes, each with the `port` that this reply gives.
    fn members(self, node: &dyn NodeInfo, shard: ShardId) -> Vec<Member> {
        let mut members = node.members(shard);
        if !self.is_standalone() {
            members.iter_mut().for_each(|member| member.port = member.cluster_port.unwrap_or(member.port));
        }
        members
    }
}

fn write_slots(slots: RangeInclusive<u16>, members: &[Member], out: &mut Writer) {
    out.array(2 + members.len()).integer(*slots.start()).integer(*slots.end());
    for member in members {
        out.array(4).bulk(&member.host).integer(member.port).bulk(hex_id(&member.id)).map(0);
    }
}

fn write_bounds<'a, 'w>(slots: &[RangeInclusive<u16>], out: &'a mut Writer<'w>) -> &'a mut Writer<'w> {
    slots
        .iter()
        .fold(out.array(2 * slots.len()), |out, slots| out.integer(*slots.start()).integer(*slots.end()))
}

fn write_shard(slots: Vec<RangeInclusive<u16>>, members: &[Member], out: &mut Writer) {
    write_bounds(&slots, out.map(2).bulk("slots"));
    out.bulk("nodes").array(members.len());
    for (rank, member) in members.iter().enumerate() {
        out.map(7).bulk("id").bulk(hex_id(&member.id)).bulk("port").integer(member.port);
        out.bulk("ip").bulk(&member.host).bulk("endpoint").bulk(&member.host);
        out.bulk("role").bulk(if rank == 0 { "master" } else { "replica" });
        out.bulk("replication-offset").integer(0).bulk("health").bulk("online");
    }
}

fn node_lines(node: &dyn NodeInfo, map: &SlotMap, shard: ShardId, members: &[Member]) -> String {
    let spell = |slots: RangeInclusive<u16>| match slots.into_inner() {
        (first, last) if first == last => format!(" {first}"),
        (first, last) => format!(" {first}-{last}"),
    };
    let mut lines = String::new();
    for (rank, Member { id, host, port, .. }) in members.iter().enumerate() {
        let myself = if id == node.id() { "myself," } else { "" };
        let (role, slots) = match rank {
            0 => ("master -".into(), map.slots(shard).map(spell).collect()),
            _ => (format!("slave {}", hex_id(&members[0].id)), String::new()),
        };
        let epoch = u32::from(shard) + 1;
        writeln!(lines, "{} {host}:{port}@0 {myself}{role} 0 0 {epoch} connected{slots}", hex_id(id))
            .expect("a string takes any text");
    }
    lines
}

fn info(node: &dyn NodeInfo) -> String {
    let shards = node.slot_map().shards();
    let size = (0..shards).filter(|&shard| node.slot_map().slots(shard).next().is_some()).count();
    let nodes: usize = (0..shards).map(|shard| node.members(shard).len()).sum();
    format!(
        "cluster_state:ok\r\ncluster_slots_assigned:{SLOTS}\r\ncluster_slots_ok:{SLOTS}\r\n\
         cluster_slots_pfail:0\r\ncluster_slots_fail:0\r\ncluster_known_nodes:{nodes}\r\n\
         cluster_size:{size}\r\ncluster_current_epoch:{shards}\r\n"
    )
}

/// Clients expect a node's id to be 40 hex digits. Every node derives the same ones from its name.
fn hex_id(name: &str) -> String {
    format!("{:032x}{:08x}", xxh3_128(name.as_bytes()), xxh3_64(name.as_bytes()) >> 32)
}
