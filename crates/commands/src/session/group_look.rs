//! How a blocked `XREADGROUP` finds out with a read whether anything is new to its group.

use skein_data::{Blob, GroupAction, Key, Op, Step, StreamOp};

/// The reads that stand for the steps of `take`, and fail where those would.
pub(super) fn reads(take: &[Step], group: &Blob) -> impl Iterator<Item = (Key, Op)> {
    take.iter().map(|Step { key, op, .. }| {
        let action = if op.writes() { GroupAction::Peek } else { GroupAction::Check };
        (key.clone(), StreamOp::on_group(group.clone(), action).into())
    })
}
