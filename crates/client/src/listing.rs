//! Asking a node for all shards and their servers.

use std::sync::Arc;

use skein_data::{SLOTS, ShardId};

use crate::{Command, Connection, Error, Reply};

/// A reply to `CLUSTER SHARDS`.
pub(crate) struct Listing {
    pub owners: Vec<ShardId>,
    /// A shard that has left has none.
    pub replicas: Vec<Arc<[String]>>,
}

impl Listing {
    pub async fn ask(connection: &mut Connection) -> Result<Self, Error> {
        let reply = connection.call(&[Command::new("CLUSTER").arg("SHARDS").arg("STANDALONE")]).await?;
        Self::parse(&reply).ok_or(Error::Unexpected(reply))
    }

    /// It must leave no slot out.
    fn parse(reply: &Reply) -> Option<Self> {
        let (mut owners, mut replicas) = (vec![None; SLOTS.into()], Vec::new());
        for (id, shard) in (0..SLOTS).zip(items(reply)?) {
            let nodes: Arc<[_]> =
                items(field(shard, "nodes")?)?.iter().map(parse_address).collect::<Option<_>>()?;
            for range in items(field(shard, "slots")?)?.chunks(2) {
                let &[Reply::Integer(first), Reply::Integer(last)] = range else { return None };
                owners
                    .get_mut(first.try_into().ok()?..=last.try_into().ok()?)?
                    .fill((!nodes.is_empty()).then_some(id));
            }
            replicas.push(nodes);
        }
        Some(Self { owners: owners.into_iter().collect::<Option<_>>()?, replicas })
    }

    pub fn servers(&self) -> impl Iterator<Item = &String> {
        self.replicas.iter().flat_map(|replicas| replicas.iter())
    }

    /// The nodes that stand in for those of a shard that has left. Any node serves any key.
    pub fn stand_ins(&self) -> &Arc<[String]> {
        &self.replicas[usize::from(self.owners[0])]
    }
}

fn items(reply: &Reply) -> Option<&[Reply]> {
    if let Reply::Array(items) = reply { Some(items) } else { None }
}

/// The value of `name` in a list of names and values.
fn field<'a>(pairs: &'a Reply, name: &str) -> Option<&'a Reply> {
    let is_named = |pair: &&[Reply]| matches!(&pair[0], Reply::String(found) if found == name);
    items(pairs)?.chunks_exact(2).find(is_named).map(|pair| &pair[1])
}

fn parse_address(node: &Reply) -> Option<String> {
    let (Reply::String(host), Reply::Integer(port)) = (field(node, "endpoint")?, field(node, "port")?) else {
        return None;
    };
    let host = str::from_utf8(host).ok()?.trim_matches(['[', ']']);
    Some(if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") })
}
