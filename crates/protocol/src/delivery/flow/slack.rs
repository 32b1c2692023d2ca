//! What a full shard takes besides its [allow-list](skein_data::Part::is_allowed_when_full).
//!
//! A part that [adds no data](skein_data::Part::adds_no_data) still takes space for a while: its reply is logged, and it may
//! store a token, or a page again. So it is run, and proposed only if it is cheap and a **ration** for that second is not used up.
//! One that stores anything also needs **slack**: every full disk must lately have said that most of its reserve is left. The ration
//! bounds what is stored until such word runs out, so the rest of the reserve stays for deletes.

use super::Objection;
use crate::delivery::Env;
use crate::{Notice, PreparedPart};

/// The ration is this part of the margin, as a divisor.
const RATION_SHARE: u64 = 8;
const USUAL_RATION_BYTES: u64 = 8 << 20;

/// About what a part takes besides its contents.
const OVERHEAD_BYTES: u64 = 256;

#[derive(Clone, Debug, Default)]
pub(super) struct Ration {
    used_bytes: u64,
    renewal_us: u64,
}

/// Whether a full shard should run the part to see if it fits.
pub(super) fn may_fit(part: &PreparedPart, env: &Env) -> bool {
    let stores =
        part.program().is_some() || part.has_token() || part.steps.iter().any(|step| step.op.writes());
    part.adds_no_data() && (!stores || env.group.full_disks.have_slack(env.cx))
}

impl Ration {
    /// Charges for a part whose run takes `bytes`.
    pub fn take(&mut self, part: &PreparedPart, bytes: u64, env: &Env) -> Result<(), Objection> {
        if env.cx.now_us >= self.renewal_us {
            *self = Self { used_bytes: 0, renewal_us: env.cx.now_us + env.cx.timing.quorum_us };
        }
        // The run shows neither a script's next run nor the other shards' replies.
        let may_grow = part.program().is_some() || part.output_quota_bytes > Some(0);
        let bytes = OVERHEAD_BYTES + bytes + if may_grow { env.cx.settings.limits.cheap_bytes } else { 0 };
        let margin_bytes = env.group.full_disks.small_margin_bytes(env.cx);
        if self.used_bytes >= margin_bytes.map_or(USUAL_RATION_BYTES, |bytes| bytes / RATION_SHARE) {
            return Err(Objection::no_room(Notice::ShardFull));
        }
        self.used_bytes += bytes;
        Ok(())
    }

    /// Charges again for what a delivery has logged, since a pop may get a larger element than its first run saw.
    pub fn note_logged(&mut self, bytes: u64) {
        self.used_bytes += bytes.saturating_sub(OVERHEAD_BYTES);
    }
}
