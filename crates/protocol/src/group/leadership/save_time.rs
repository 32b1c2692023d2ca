//! Measuring how fast a replica's machine is, so that the leadership can leave one that is persistently slow.
//!
//! A machine that suffers CPU steal never stalls. It is a little late at every wake-up, and a request needs a dozen
//! wake-ups at its leader. The duration of a save reveals this: it includes three wake-ups as well as the disk, every
//! replica saves the same rounds, and measuring it costs nothing. Where the host reports the [steal](super::steal) itself, that counts too.
//!
//! What a save waits for the event loop's [own work and naps](crate::time::pacing::Pacing::own_wait_us) does not count, since any
//! successor would have those too.
//!
//! A leader also has more work on other threads, so leading may still be what makes a replica slow. A replica that has given up
//! the leadership therefore adds a **surcharge** to the save times that it reports in its cooldown: how much slower its
//! best time as leader was than its time as follower. A large surcharge keeps the leadership from moving in circles.
//! A small one shows that the machine was the cause, and lets the replica lead again as soon as that has passed.
//!
//! One burst of writes, such as a bulk load, can give the best machine a large surcharge. So the first one counts only as far as leading
//! slows the present leader too.

use crate::context::Context;

/// The average is over about this many saves.
const SAVES: u64 = 64;

/// A second average, over this many, shows a sudden change.
const RECENT_SAVES: u64 = 8;

/// A save counts for at most this many times [`Timing::starved_us`](crate::Timing), so that one outlier barely moves
/// the average. Steal comes on top, or the worst hosts would look no worse than middling ones.
const LONGEST_SAVE: u64 = 8;

/// What a follower reports of its machine.
#[derive(Clone, Copy, Debug, Default)]
pub(in crate::group) struct Speed {
    pub save_us: u32,
    /// A surcharge that is not part of that, because it has been earned only once.
    pub surcharge_us: u32,
}

#[derive(Clone, Debug, Default)]
pub(super) struct SaveTime {
    /// The average, times [`SAVES`].
    sum_us: u64,
    recent_us: u64,
    /// The average when it last followed, and how many saves it has made as leader since.
    as_follower_us: u64,
    saves_as_leader: u64,
    /// The least that leading added to that average.
    surcharge_us: u64,
}

impl SaveTime {
    fn average_us(&self) -> u64 {
        self.sum_us / SAVES
    }

    /// Of `took_us`, `stolen_us` stands for the machine's steal.
    pub fn on_saved(&mut self, took_us: u64, stolen_us: u64, leads: bool, cx: &Context) {
        let Some(starved_us) = cx.timing.starved_us else { return };
        let took_us = took_us.min(LONGEST_SAVE * starved_us + stolen_us);
        self.sum_us = self.sum_us - self.average_us() + took_us;
        self.recent_us = ((RECENT_SAVES - 1) * self.recent_us + took_us) / RECENT_SAVES;
        if leads {
            self.saves_as_leader += 1;
            self.surcharge_us = if self.saves_as_leader > 4 * SAVES {
                self.surcharge_us.min(self.average_us().saturating_sub(self.as_follower_us))
            } else {
                // At first the average is still partly that of a follower, so this takes one over fewer saves.
                (7 * self.surcharge_us + took_us.saturating_sub(self.as_follower_us)) / 8
            };
        } else {
            (self.as_follower_us, self.saves_as_leader) = (self.average_us(), 0);
        }
    }

    /// How long its saves take, as far as the choice of a leader goes.
    pub fn speed(&self, has_surcharge: bool, has_recurred: bool) -> Speed {
        let surcharge_us = if has_surcharge { self.surcharge_us as u32 } else { 0 };
        let proven_us = if has_recurred { surcharge_us } else { 0 };
        Speed {
            save_us: self.average_us().max(self.recent_us) as u32 + proven_us,
            surcharge_us: surcharge_us - proven_us,
        }
    }

    /// How long a follower's saves would take if it led in place of this one.
    pub fn expected_of(&self, other: Speed) -> u64 {
        u64::from(other.save_us) + self.surcharge_us.min(other.surcharge_us.into())
    }

    /// Whether it has been slower throughout its term than it was as a follower.
    pub fn is_slowed_by_leading(&self, cx: &Context) -> bool {
        cx.timing.starved_us.is_some_and(|starved_us| self.surcharge_us > starved_us)
    }

    /// How much worse a leader this one has lately been than a replica that reports `other_us`, in percent. It is zero at twice
    /// that time, which leading alone can explain, and grows with the square.
    pub fn harm_percent(&self, other_us: u64, cx: &Context) -> Option<i64> {
        let fair_us = other_us.saturating_add(other_us.max(cx.timing.starved_us?));
        Some((100 * self.recent_us / fair_us).pow(2) as i64 / 100 - 100)
    }

    /// Whether the `other` is about as quick as this one, or quicker, even with all its surcharge.
    pub fn is_matched_by(&self, other: Speed, cx: &Context) -> bool {
        let (own_us, other_us) =
            (self.average_us(), u64::from(other.save_us) + u64::from(other.surcharge_us));
        cx.timing.starved_us.is_none_or(|starved_us| other_us <= own_us + own_us / 2 + starved_us / 4)
    }
}
