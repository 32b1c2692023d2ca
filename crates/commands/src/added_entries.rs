//! No blocked reader could get an entry that is added and removed in one transaction. So the units of a pipeline that do that are kept apart.

use std::collections::BTreeMap;

use skein_data::{CollectionOp, Keep, Key, NewId, Op, Step, StreamId, StreamOp};

const CLOCK_SLACK_MS: u64 = 1_000;

/// The streams that a transaction's units so far add to, each with the least id that its first new entry is likely to get, and with the number of entries.
#[derive(Default)]
pub(crate) struct AddedEntries(BTreeMap<Key, (StreamId, u64)>);

impl AddedEntries {
    /// Takes the next unit.
    pub fn note(&mut self, steps: &[Step], unix_us: impl Fn() -> u64) {
        for step in steps {
            let Some(&StreamOp::Add { id, .. }) = on_stream(&step.op) else { continue };
            let least_id = || match id {
                NewId::Exact(id) => id,
                NewId::NextIn(ms) | NewId::Pinned(ms) => StreamId { ms, sequence: 0 },
                NewId::Auto => {
                    StreamId { ms: (unix_us() / 1_000).saturating_sub(CLOCK_SLACK_MS), sequence: 0 }
                }
            };
            self.0.entry(step.key.clone()).or_insert_with(|| (least_id(), 0)).1 += 1;
        }
    }

    /// Whether a unit trims a stream, or deletes from one, after those so far have added to any, or removes what they have added.
    pub fn could_be_lost_to(&self, steps: &[Step], unix_us: impl Fn() -> u64) -> bool {
        let removes =
            |step: &Step| matches!(on_stream(&step.op), Some(StreamOp::Trim(_) | StreamOp::Delete(_)));
        let replaces = |step: &Step| match (on_stream(&step.op), self.0.get(&step.key)) {
            (Some(StreamOp::Add { trim: Some(trim), .. }), Some(&(first_id, added))) => match trim.keep {
                Keep::Newest(kept) => kept <= added,
                Keep::From(kept_id) => kept_id > first_id,
            },
            (_, Some(_)) => step.op.discards_value(unix_us() / 1_000),
            (_, None) => step.op.flushes(),
        };
        !self.0.is_empty() && steps.iter().any(|step| removes(step) || replaces(step))
    }
}

fn on_stream(op: &Op) -> Option<&StreamOp> {
    let Op::Collection(op) = op else { return None };
    if let CollectionOp::Stream(op) = &**op { Some(op) } else { None }
}
