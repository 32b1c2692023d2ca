//! Which keys each shard's cluster port shows in `SCAN` and the like.
//!
//! A cluster-mode client asks every master of its map, and may keep that map for ever, since no node answers `MOVED`. So a shard's
//! *share* does not follow its slots, and every map names every shard that has one. Then any map covers each key once.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use skein_data::{Blob, ShardId, SlotMap, SlotRange, Timestamp, slot_of};

/// The slots with which `shard` was founded, wherever they are now. The first active shard also has those of the shards that have left.
/// A map that still names one of those gets an error there.
pub(crate) fn share(map: &SlotMap, shard: ShardId) -> Vec<RangeInclusive<u16>> {
    let heir = |founder| Some(founder).filter(|&it| map.is_active(it)).or(map.active().next());
    map.founding()
        .runs()
        .filter(|&(_, founder)| heir(founder) == Some(shard))
        .map(|(slots, _)| slots)
        .collect()
}

/// Those of `names` that a script's `KEYS` shows. A client sends a script to the owner of its `declared` keys, so it sees their slots too.
/// `None` if that depends on the share of a shard that is leaving.
pub(crate) fn shown_to_script(
    mut names: Vec<Blob>,
    declared: &[Blob],
    visible_shard: Option<ShardId>,
    map: &SlotMap,
) -> Option<Vec<Blob>> {
    let Some(shard) = visible_shard else { return Some(names) };
    let (share, declared) = (share(map, shard), BTreeSet::from_iter(declared.iter().map(|key| slot_of(key))));
    if map.roster().is_closed(shard) && names.iter().any(|name| !declared.contains(&slot_of(name))) {
        return None;
    }
    let is_shown = |slot| declared.contains(&slot) || share.iter().any(|slots| slots.contains(&slot));
    names.retain(|name| is_shown(slot_of(name)));
    Some(names)
}

/// The map for cluster-mode clients. It cannot name a shard without slots, so one that has a share borrows a slot there.
pub(crate) fn naming_every_share(map: &SlotMap) -> SlotMap {
    let is_unnamed = |shard: &ShardId| map.slots(*shard).next().is_none() && !share(map, *shard).is_empty();
    map.active().filter(is_unnamed).fold(map.clone(), |map, owner| {
        let (lender, _) = map.runs().max_by_key(|(slots, _)| slots.len()).expect("every slot has an owner");
        let (slot, epoch) = (*lender.end(), Timestamp { counter: u64::MAX, shard: owner });
        map.with_all(&[SlotRange { first: slot, last: slot, owner, epoch }])
    })
}
