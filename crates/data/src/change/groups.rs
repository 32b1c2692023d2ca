//! The Redis commands that repeat what a step has done to a consumer group. Redis tells its own replicas with the same ones.

use super::EditOp;
use crate::collection::GroupEvent;
use crate::{Blob, GroupContents, GroupPosition, PendingEntry};

/// The most ids in one command.
pub(super) const MAX_IDS: usize = 10_000;

/// The only command in the feed that Redis lacks.
pub(super) const RESTORE: &str = "xgroup restore";

pub(super) fn group_edits(group: &Blob, event: GroupEvent) -> Vec<EditOp> {
    let command = |name, consumer: Option<&Blob>, words: Vec<String>| {
        let names = [group].into_iter().chain(consumer).cloned();
        EditOp::command(name, names.chain(words.into_iter().map(Blob::from)))
    };
    let at = |name, GroupPosition { last_id, entries_read }, option| {
        let words = format!(
            "{last_id} ENTRIESREAD {} {option}",
            entries_read.and_then(|count| i64::try_from(count).ok()).unwrap_or(-1)
        );
        vec![command(name, None, words.split_whitespace().map(str::to_owned).collect())]
    };
    match event {
        GroupEvent::Created(position) => at("xgroup create", position, "MKSTREAM"),
        GroupEvent::Moved(position) => at("xgroup setid", position, ""),
        GroupEvent::Destroyed => vec![command("xgroup destroy", None, Vec::new())],
        GroupEvent::ConsumerAdded(name) => vec![command("xgroup createconsumer", Some(&name), Vec::new())],
        GroupEvent::ConsumerRemoved(name) => vec![command("xgroup delconsumer", Some(&name), Vec::new())],
        GroupEvent::Released(ids) => Vec::from_iter(
            ids.chunks(MAX_IDS)
                .map(|ids| command("xack", None, ids.iter().map(ToString::to_string).collect())),
        ),
        GroupEvent::Assigned(consumer, entries) => {
            let claim = |alike: &[PendingEntry]| {
                let PendingEntry { delivered_ms, deliveries, .. } = alike[0];
                let ids = alike.iter().map(|entry| entry.id.to_string());
                let options = format!("TIME {delivered_ms} RETRYCOUNT {deliveries} FORCE JUSTID");
                let words =
                    ["0".to_owned()].into_iter().chain(ids).chain(options.split(' ').map(str::to_owned));
                command("xclaim", Some(&consumer), words.collect())
            };
            let are_alike =
                |one: &PendingEntry, next: &PendingEntry| PendingEntry { id: next.id, ..*one } == *next;
            entries.chunk_by(are_alike).flat_map(|alike| alike.chunks(MAX_IDS)).map(claim).collect()
        }
    }
}

/// Skein's own commands that make these entries pending, whether or not the stream has them.
pub(super) fn restore_edits(group: &Blob, consumer: &Blob, entries: &[PendingEntry]) -> Vec<EditOp> {
    let restore = |entries: &[PendingEntry]| {
        let words = entries
            .iter()
            .flat_map(|it| [it.id.to_string(), it.delivered_ms.to_string(), it.deliveries.to_string()]);
        EditOp::command(RESTORE, [group, consumer].into_iter().cloned().chain(words.map(Blob::from)))
    };
    entries.chunks(MAX_IDS / 3).map(restore).collect()
}

/// The commands that make this group.
pub(super) fn contents_edits(group: &GroupContents) -> impl Iterator<Item = EditOp> {
    let consumers = group.consumers.iter().flat_map(|it| {
        [
            GroupEvent::ConsumerAdded(it.name.clone()),
            GroupEvent::Assigned(it.name.clone(), it.pending.clone()),
        ]
    });
    [GroupEvent::Created(group.position)]
        .into_iter()
        .chain(consumers)
        .flat_map(|event| group_edits(&group.name, event))
}
