//! How quick a replica's machine is, so that the lead can leave one that is steadily slow.
//!
//! A machine whose host withholds its processor never stalls. It is a little late at every wake-up, and a request meets
//! a dozen of those at its leader. What tells it from a sound one is the time that a save takes, from the asking to the
//! receipt: that has three wake-ups in it as well as the disk, every replica does it for the same rounds, and it costs
//! nothing to measure.
//!
//! A leader has more to do than a follower, so it may be the leading that makes a replica slow. One that has given up the
//! lead therefore adds to its reports, for a while, what leading cost it: by how much its best as leader was slower than
//! it had been as follower. If that is much, its transferee gives way to it only by doing far worse at the same work, and the
//! lead does not go round and round. If it is little, the machine was to blame, and the replica may lead again as soon as
//! that has passed.

use crate::context::Context;

/// The average is over about this many saves.
const SAVES: u64 = 64;

/// A save counts for at most this many times [`Timing::starved_us`](crate::Timing), so that it takes a habit to move the
/// average, and not a hiccup.
const LONGEST_SAVE: u64 = 8;

#[derive(Clone, Debug, Default)]
pub(super) struct SaveTime {
    /// The average, times [`SAVES`].
    sum_us: u64,
    /// The average when it last followed, and how many saves it has made as leader since.
    as_follower_us: u64,
    saves_as_leader: u64,
    /// The least that leading added to that, and until when this is held against it.
    surcharge_us: u64,
    remembered_until_us: u64,
}

impl SaveTime {
    fn average_us(&self) -> u64 {
        self.sum_us / SAVES
    }

    pub fn on_saved(&mut self, took_us: u64, leads: bool, cx: &Context) {
        let Some(starved_us) = cx.timing.starved_us else { return };
        self.sum_us = self.sum_us - self.average_us() + took_us.min(LONGEST_SAVE * starved_us);
        if leads {
            self.saves_as_leader += 1;
            // At first the average is still partly that of a follower.
            let least_us = if self.saves_as_leader > 2 * SAVES { self.surcharge_us } else { u64::MAX };
            self.surcharge_us = least_us.min(self.average_us().saturating_sub(self.as_follower_us));
        } else {
            (self.as_follower_us, self.saves_as_leader) = (self.average_us(), 0);
        }
    }

    /// How long its saves take, as far as the choice of a leader goes.
    pub fn save_us(&self, cx: &Context) -> u64 {
        let remembers = cx.now_us < self.remembered_until_us;
        self.average_us() + if remembers { self.surcharge_us } else { 0 }
    }

    /// Whether a replica that reports `other_us` would make a far better leader than this one.
    pub fn is_far_behind(&self, other_us: u64, cx: &Context) -> bool {
        cx.timing.starved_us.is_some_and(|starved_us| self.average_us() > other_us + other_us.max(starved_us))
    }

    /// Whether one that reports `other_us` is about as quick as this one, or quicker.
    pub fn is_matched_by(&self, other_us: u64, cx: &Context) -> bool {
        let own_us = self.average_us();
        cx.timing.starved_us.is_none_or(|starved_us| other_us <= own_us + own_us / 2 + starved_us / 4)
    }

    pub fn give_up_lead(&mut self, cx: &Context) {
        self.remembered_until_us = cx.now_us + cx.timing.preferred_leader_us;
    }
}
