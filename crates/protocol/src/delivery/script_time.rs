//! A script must take effect soon after the `TIME` that it has read.
//!
//! One part of such a transaction is [marked](skein_data::Op::ReadTime), and comes with a [`TimeLimit`]. Checking that at the proposal is
//! not enough, since the transaction may then wait for a lock or a failover. So the part is [dated](super::dating), and its leader checks
//! the limit again at that point, when all locks are held. The limit is not logged, so a new leader abandons the part unless it has a date.

use skein_data::script::{MAX_TIME_AGE_US, has_read_time};

use super::Open;
use super::late_writes::left_us;
use crate::context::Context;
use crate::{PreparedPart, TimeLimit};

impl Open {
    pub(super) fn has_read_time(&self) -> bool {
        has_read_time(&self.part.steps)
    }

    /// Whether its `TIME` is too old for it to take effect now.
    pub(super) fn has_lapsed(&self, cx: &Context) -> bool {
        let allows = |limit: TimeLimit| left_us(limit, cx) > 0;
        self.has_read_time() && !self.limit.is_some_and(allows)
    }
}

/// The limit of a part that has `arrived` with `limit`, and now has the `fresh` steps of this leader's run. Only that may have read `TIME`.
pub(super) fn limit_after_run(
    limit: Option<TimeLimit>,
    arrived: &PreparedPart,
    fresh: &PreparedPart,
    cx: &Context,
) -> Option<TimeLimit> {
    if !has_read_time(&fresh.steps) || has_read_time(&arrived.steps) {
        return limit;
    }
    let from_now = || TimeLimit::new(Some(cx.leaders_time()), MAX_TIME_AGE_US);
    Some(limit.map_or_else(from_now, |limit| limit.at_most(MAX_TIME_AGE_US)))
}
