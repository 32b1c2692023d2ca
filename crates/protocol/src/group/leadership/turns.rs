//! Taking turns at elections, where disks are slow.
//!
//! A pre-vote needs no disk, so it does not show who can get a majority to save. Nor can a replica tell whether another would
//! need the slow disks that it waits for, since it sees only its own links. It finds out by giving up. But it is then the first to
//! know that there is no leader, and would be elected again. So it lets the others go first, and the one that gave up longest ago goes next.
//!
//! If its turn comes again, nobody has done better. It is then the **last resort**, and waits for any majority that is in touch.

use crate::Ballot;
use crate::context::Context;
use crate::group::timers::{SETTLING, Streak};

/// The head start of each replica that is ahead, in election timeouts. Followers wait for two while a leader's process answers.
const TURN_TIMEOUTS: u64 = 3;

#[derive(Clone, Debug, Default)]
pub(in crate::group) struct Turns {
    /// The round of the ballot that it last gave up, until the shard has settled.
    given_up: Option<u32>,
    /// When a majority began to grant its pre-votes, and when one last did.
    granted_us: Option<(u64, u64)>,
    served: Streak,
}

impl Turns {
    pub fn give_up(&mut self, ballot: Ballot) {
        *self = Self { given_up: Some(ballot.round), ..Self::default() };
    }

    pub fn is_last_resort(&self) -> bool {
        self.given_up.is_some()
    }

    /// A majority has granted its pre-vote, and has promised at most this ballot. Returns whether it may campaign.
    pub fn take_turn(&mut self, promised: Ballot, cx: &Context) -> bool {
        let Some(round) = self.given_up else { return true };
        let lasting = self.granted_us.filter(|(_, last_us)| cx.now_us - last_us <= cx.timing.quorum_us);
        let first_us = lasting.map_or(cx.now_us, |(first_us, _)| first_us);
        self.granted_us = Some((first_us, cx.now_us));
        let ahead = (round + u32::from(cx.settings.replicas) - 1).saturating_sub(promised.round);
        cx.now_us - first_us >= u64::from(ahead) * TURN_TIMEOUTS * cx.timing.election_us
    }

    /// Records whether the shard has a leader whose majority answers in time.
    pub fn watch(&mut self, is_served: bool, cx: &Context) {
        if self.served.update(is_served, cx) > SETTLING.us(cx) {
            self.given_up = None;
        }
    }
}
