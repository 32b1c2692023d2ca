//! Conditions that the real stores must eventually meet once the faults have stopped.

use skein_data::{Database, Key, MapStore, Records, ShardId, Walk, WalkResult};
use skein_storage::{DataDir, Error, Reader};

use crate::check::{CheckResult, Invariant, Violation};
use crate::world::World;

/// Every real store holds what the model does, its damage is repaired, and its quarantine is cleared.
pub(crate) fn check_stores(world: &World) -> CheckResult {
    for node in world.nodes().filter(|_| world.has_real_storage()) {
        let model = world.machine(node).process.as_ref().map(|process| process.store.data.clone());
        let found =
            model.and_then(|model| world.inspect_storage(node, |reader, dir| find_flaw(reader, dir, model)));
        let flaw = match found {
            Some(Ok(None)) => continue,
            Some(Ok(Some(flaw))) => flaw,
            Some(Err(error)) => error.to_string(),
            None => "it is down".into(),
        };
        return Err(Violation { invariant: Invariant::Storage, evidence: format!("at {node:?}, {flaw}") });
    }
    Ok(())
}

/// Whether some real store of the shard lacks `key`. Its row cache does not count, where only these very polls would put the key.
pub(super) fn is_dropped(world: &World, shard: ShardId, key: &Key) -> bool {
    world.nodes().filter(|node| world.has_real_storage() && node.shard == shard).any(|node| {
        let key = key.clone();
        matches!(world.inspect_storage(node, move |reader, _| reader.get_uncached(&key)), Some(Ok(None)))
    })
}

/// Describes how the store differs from the model. It may also hold old tokens, pages and deadlines that it has yet to drop.
fn find_flaw(reader: &Reader, dir: &DataDir, mut model: Records) -> Result<Option<String>, Error> {
    model.drop_orphans();
    model.drop_stale_deadlines();
    for (key, expected) in &model {
        let found = reader.get(key)?;
        if found.as_ref() != Some(expected) {
            return Ok(Some(format!("the store has {found:?} under {key:?}, not {expected:?}")));
        }
    }
    for whole in Database::all().map(|database| Walk::over(database, Some(u32::MAX))) {
        let (end, mut walked) = (whole.end, WalkResult { next: whole.cursor, ..WalkResult::default() });
        while walked.next < end {
            walked.extend(reader.walk(
                &Walk { cursor: walked.next, ..whole.clone() },
                end,
                Default::default(),
            )?);
        }
        if walked.count != model.walk(&whole, end, Default::default()).count {
            return Ok(Some(format!("the store has keys that were deleted, among {:?}", walked.keys)));
        }
    }
    let copy = dir.quarantine().copies()?.into_iter().find(|copy| !copy.is_kept);
    reader.damage().pop().map_or(Ok(copy.map(|copy| format!("{} stays", copy.path.display()))), Err)
}
