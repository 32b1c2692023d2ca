//! Collects stuck transactions and hot keys from all nodes.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use skein_data::ShardId;
use skein_monitoring::{HotKey, StuckTransaction};

use super::RemoteCluster;
use crate::Error;

const TIMEOUT: Duration = Duration::from_secs(2);

/// The nodes' combined answers.
#[derive(Clone, Debug, Serialize)]
pub struct Answers<T> {
    /// The most notable first.
    pub found: Vec<T>,
    /// The nodes that did not answer.
    pub silent: Vec<String>,
}

/// A transaction, and a node at which it waits.
#[derive(Clone, Debug, Serialize)]
pub struct Stuck {
    /// That node.
    pub node: String,
    /// Its shard.
    pub shard: ShardId,
    /// The transaction, as that node reports it.
    #[serde(flatten)]
    pub transaction: StuckTransaction,
}

impl RemoteCluster {
    /// Each node's oldest transactions that have waited for long.
    pub fn stuck(&self) -> Result<Answers<Stuck>, Error> {
        let mut answers = self.query_all("/stuck", |node, shard, transaction| Stuck {
            node: node.to_owned(),
            shard,
            transaction,
        })?;
        answers.found.sort_by_key(|stuck| std::cmp::Reverse(stuck.transaction.age_us));
        Ok(answers)
    }

    /// The keys that clients have asked for most in the last seconds.
    pub fn hot_keys(&self) -> Result<Answers<HotKey>, Error> {
        let Answers { found, silent } = self.query_all("/hot", |_, _, key: HotKey| key)?;
        let mut keys = BTreeMap::<_, HotKey>::new();
        for more in found {
            let add = |sum: &mut HotKey| {
                sum.reads_per_s += more.reads_per_s;
                sum.writes_per_s += more.writes_per_s;
            };
            keys.entry(more.key.clone()).and_modify(add).or_insert(more);
        }
        let mut found: Vec<_> = keys.into_values().collect();
        found.sort_by(|a, b| (b.reads_per_s + b.writes_per_s).total_cmp(&(a.reads_per_s + a.writes_per_s)));
        Ok(Answers { found, silent })
    }

    /// Sends a request to every node. One refusal fails the whole query, because the others would refuse it too.
    pub(super) fn query_all<A: DeserializeOwned, T>(
        &self,
        path: &str,
        label: impl Fn(&str, ShardId, A) -> T,
    ) -> Result<Answers<T>, Error> {
        let [_, strangers] = self.own_nodes_and_strangers()?;
        let bodies = self.ask_all(path, TIMEOUT)?;
        let mut answers = Answers { found: Vec::new(), silent: Vec::new() };
        for ((place, node), body) in self.config.nodes().zip(bodies) {
            match body.map(|body| serde_json::from_slice::<Vec<A>>(&body)) {
                _ if strangers.contains(&node) => answers.silent.push(node.id.clone()),
                Ok(Ok(items)) => {
                    answers.found.extend(items.into_iter().map(|it| label(&node.id, place.shard, it)))
                }
                Err(refusal @ Error::Refused { .. }) => return Err(refusal),
                _ => answers.silent.push(node.id.clone()),
            }
        }
        Ok(answers)
    }
}
