//! How a blocked `XREADGROUP` finds out with a read whether anything is new to its group.

use skein_data::{Blob, GroupAction, Op, Step, StreamOp};

/// The reads that stand for the steps of `take`, and fail where those would.
pub(super) fn reads<'a>(take: &'a [Step], group: &'a Blob) -> impl Iterator<Item = (&'a Blob, Op)> {
    take.iter().map(|Step { key, op, .. }| {
        let action = if op.writes() { GroupAction::Peek } else { GroupAction::Check };
        (&key.name, StreamOp::on_group(group.clone(), action).into())
    })
}
