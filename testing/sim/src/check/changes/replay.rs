//! Replaying all changes in the order of their timestamps gives what the stores hold, both by their rows and by their edits.

use std::collections::BTreeMap;

use skein_data::{Blob, Change, EditOp, Key, MapStore, Records, ShardId, Space, parse_integer};

use super::lists::Lists;
use crate::check::{CheckResult, Invariant, ensure};

pub(super) fn check(
    all: &[(ShardId, &Change)],
    stores: &[(ShardId, &Records)],
    token_floors_ms: &BTreeMap<ShardId, u64>,
    lists: &Lists,
) -> CheckResult {
    // A collection's commands need a server, so here it only has to exist.
    let (mut rows, mut keys) = (Records::new(), BTreeMap::<Key, Option<Blob>>::new());
    let (mut saved_tokens, mut last_savers) = (Vec::new(), BTreeMap::new());
    for parts in all.chunk_by(|one, next| one.1.timestamp == next.1.timestamp) {
        lists.check(parts[0].1.timestamp, &rows)?;
        for database in parts.iter().flat_map(|(_, change)| change.flushed().iter()) {
            rows.write(vec![(database.all_keys(), None)]);
            keys.retain(|key, _| key.database != database);
        }
        for (shard, change) in parts {
            for (key, row) in change.rows() {
                let record = row.after(rows.get(&key), change.timestamp);
                if let Some(token) = record.as_ref().filter(|_| key.space == Space::Token) {
                    saved_tokens.push((key.clone(), token.value.clone()));
                    last_savers.insert(key.clone(), *shard);
                }
                rows.write(vec![(key, record)]);
            }
            change.edits.iter().for_each(|edit| apply(&mut keys, edit.whole_key(), &edit.op));
        }
    }
    // A move neither copies nor drops a forgotten token, so another owner may have saved its name anew.
    let mut kept = Vec::new();
    for &(shard, store) in stores {
        let floor_ms = token_floors_ms.get(&shard).copied();
        let (forgotten, rest): (Records, Records) = store.clone().into_iter().partition(|(key, it)| {
            key.space == Space::Token && it.deadline_ms < floor_ms && last_savers.get(key) != Some(&shard)
        });
        for token in forgotten.into_iter().map(|(key, record)| (key, record.value)) {
            ensure!(saved_tokens.contains(&token), Invariant::Changes, "no row makes {token:?}");
        }
        kept.push(rest);
    }
    let stored = || kept.iter().flatten();
    for (key, record) in stored().filter(|(key, _)| matches!(key.space, Space::Data | Space::Token)) {
        let pages = record.value.collection().into_iter().flat_map(|collection| collection.page_keys(key));
        for key in pages.chain([key.clone()]) {
            // A move shifts deadlines.
            let show = |records: &Records| {
                records.get(&key).map(|it| (it.value.clone(), it.version, it.deadline_ms.is_some()))
            };
            let (replayed, held) = (show(&rows), kept.iter().find_map(show));
            ensure!(
                replayed == held,
                Invariant::Changes,
                "the rows make {key:?} {replayed:?}, but it is {held:?}"
            );
        }
    }
    let held = stored().filter(|(key, _)| key.space == Space::Data);
    let held = BTreeMap::from_iter(held.map(|(key, record)| (key.clone(), record.string().cloned())));
    let extra = rows.keys().find(|key| key.space == Space::Data && !held.contains_key(key));
    ensure!(extra.is_none(), Invariant::Changes, "the rows keep {extra:?}");
    ensure!(keys == held, Invariant::Changes, "the edits make {keys:?}, but there are {held:?}");
    Ok(())
}

fn apply(keys: &mut BTreeMap<Key, Option<Blob>>, key: Key, op: &EditOp) {
    let old = keys.remove(&key).flatten();
    let new = match op {
        EditOp::Set { value, .. } => Some(value.clone()),
        EditOp::Add(by) => {
            Some(old.and_then(|old| parse_integer(&old)).unwrap_or(0).wrapping_add(*by).to_string().into())
        }
        EditOp::Delete | EditOp::Flush => return,
        EditOp::Command { .. } => old,
    };
    keys.insert(key, new);
}
