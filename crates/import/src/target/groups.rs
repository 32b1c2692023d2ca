//! Compares the consumer groups of a stream with those that the cluster has, whatever their times are.

use std::collections::{HashMap, HashSet};
use std::sync::LazyLock;

use anyhow::{Context, Result};
use skein_client::{Command, Script};
use skein_data::Blob;
use skein_rdb::{Element, GroupPart};

use super::cluster::{Cluster, is_over_a_limit};
use super::writes::pending;
use crate::group_replies::{
    GroupInfo, NAMES_PER_PAGE, ask_groups, ask_pending, ask_some_groups, groups, pending_entry,
};
use crate::replies::items;

/// Counts which of some consumers exist. No command looks up one, and the list of all can be too large for a reply. So this tries to create
/// them, and then raises an error, which undoes that.
static COUNT_CONSUMERS: LazyLock<Script> = LazyLock::new(|| {
    Script::new(
        "local found = 0
        for i = 1, #ARGV, 2 do found = found + 1 - redis.call('XGROUP', 'CREATECONSUMER', KEYS[1], ARGV[i], ARGV[i + 1]) end
        error({err = 'CONSUMERS ' .. found .. ' exist'})",
    )
});

async fn in_pages(cluster: &Cluster, key: &[u8]) -> Result<Vec<GroupInfo>> {
    let mut all = Vec::new();
    loop {
        match groups(cluster.read(ask_some_groups(key, all.len() as i64, NAMES_PER_PAGE)).await?)? {
            some if some.is_empty() => return Ok(all),
            some => all.extend(some),
        }
    }
}

/// The groups of a stream in the cluster.
pub(super) struct FoundGroups<'a> {
    cluster: &'a Cluster,
    key: &'a [u8],
    by_name: HashMap<Blob, GroupInfo>,
}

impl<'a> FoundGroups<'a> {
    pub async fn read(cluster: &'a Cluster, key: &'a [u8]) -> Result<Self> {
        let all = match cluster.read(ask_groups(key)).await {
            // Below level 3 there are no pages.
            Err(error) if error.downcast_ref().is_some_and(is_over_a_limit) => {
                in_pages(cluster, key).await.or(Err(error))?
            }
            reply => groups(reply?)?,
        };
        Ok(Self { cluster, key, by_name: all.into_iter().map(|group| (group.name.clone(), group)).collect() })
    }

    /// The number of their parts.
    pub fn size(&self) -> i64 {
        self.by_name.values().map(|group| 1 + group.consumers + group.pending).sum()
    }

    /// How many elements of a piece are among those parts.
    pub async fn count_matches(&self, piece: &[Element]) -> Result<usize> {
        let (mut count, mut consumers) = (0, Vec::new());
        for run in piece.chunk_by(|one, next| pending(one).is_some() && pending(next).is_some()) {
            let Element::Group(group, part) = &run[0] else { continue };
            let Some(found) = self.by_name.get(group) else { continue };
            match &**part {
                GroupPart::Position(position) => count += usize::from(found.position == *position),
                GroupPart::Consumer { name, .. } => consumers.extend([group, name]),
                GroupPart::Pending(consumer, first) => {
                    let command = ask_pending([self.key, group], first.id, run.len() as i64).arg(consumer);
                    let own = HashSet::<_>::from_iter(
                        run.iter().filter_map(pending).map(|it| (it.id, it.deliveries)),
                    );
                    for item in items(self.cluster.read(command).await?)? {
                        let (_, entry) = pending_entry(item, 0)?;
                        count += usize::from(own.contains(&(entry.id, entry.deliveries)));
                    }
                }
            }
        }
        Ok(count + if consumers.is_empty() { 0 } else { self.count_consumers(&consumers).await? })
    }

    /// `names` has each one's group and its own name.
    async fn count_consumers(&self, names: &[&Blob]) -> Result<usize> {
        let call = names.iter().fold(COUNT_CONSUMERS.call(1).key(self.key), Command::arg);
        let error = self.cluster.read(call).await.err().context("a script has not raised its error")?;
        let count = error
            .to_string()
            .split(' ')
            .skip_while(|&word| word != "CONSUMERS")
            .nth(1)
            .and_then(|it| it.parse().ok());
        count.ok_or(error)
    }
}
