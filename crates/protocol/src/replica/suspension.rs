//! What a replica does when its machine wakes from a suspension.
//!
//! The kernel measures a sleep by a wall clock, which may have been set meanwhile. So the sleep counts for the age of a request, where too
//! much only refuses it. It does not count for the shard's time, where too much would end lifetimes and tokens early.

use super::Replica;

impl Replica {
    /// The monotonic time of the next [`Replica::advance`] includes this much of the machine's sleep, in all.
    pub fn handle_suspended(&mut self, total_us: u64) {
        let Self { cx, group, directory, .. } = self;
        let slept_us = total_us - cx.shard_clock.skipped_us;
        if slept_us == 0 {
            return;
        }
        // Its count has stood still, so a write that has waited would look new. The next ballot goes on from the peers' counts.
        group.resign(cx);
        cx.shard_clock.step_down(cx.monotonic_us);
        cx.shard_clock.skip(slept_us);
        directory.skip_time(slept_us);
        // What these know was counted on through the sleep.
        (cx.peer_clocks, cx.bridge) = Default::default();
    }
}
