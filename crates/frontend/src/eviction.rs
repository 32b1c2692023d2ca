//! Decides which client connections to drop, to protect the others.
//!
//! A session bounds the memory of one connection, [`memory`](crate::memory) bounds the total, and this module bounds
//! the time for which it is held. Dropping a connection is always safe: the client sees a network fault, and resolves
//! its requests with their tokens.

use std::cmp::Reverse;
use std::time::Duration;

/// The time limit for each step of authentication: the TLS handshake, then the password.
pub const LOGIN_TIMEOUT: Duration = Duration::from_secs(10);

const LOGIN_US: u64 = LOGIN_TIMEOUT.as_micros() as u64;

/// How long a client may read nothing once the kernel's buffers are full.
const STALL_US: u64 = 60_000_000;

const ROUND_US: u64 = 1_000_000;

/// The history of one connection that eviction depends on.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Activity {
    /// When it connected or logged out, if it has not logged in since.
    unauthenticated_since_us: Option<u64>,
    /// When it last read some of its backlog, or began to have one. `None` if it has no backlog.
    progress_us: Option<u64>,
    sent_bytes: u64,
}

/// The current state of a connection.
pub(crate) struct Observation {
    pub sent_bytes: u64,
    pub has_backlog: bool,
    pub awaits_login: bool,
}

/// Why a connection is dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum EvictionReason {
    NoLogin,
    Stalled,
    OverMemory,
}

pub(crate) struct Evictor {
    max_unauthenticated: usize,
    /// This may still count connections that have closed. Each round counts afresh.
    unauthenticated: usize,
    round_us: u64,
}

impl Evictor {
    pub fn new(max_unauthenticated: usize) -> Self {
        Self { max_unauthenticated, unauthenticated: 0, round_us: 0 }
    }

    pub fn track(&mut self, awaits_login: bool, now_us: u64) -> Activity {
        self.unauthenticated += usize::from(awaits_login);
        Activity {
            unauthenticated_since_us: awaits_login.then_some(now_us),
            progress_us: None,
            sent_bytes: 0,
        }
    }

    /// Must be called after anything that may have changed a connection.
    pub fn observe(&mut self, activity: &mut Activity, now: &Observation, now_us: u64) {
        if now.awaits_login && activity.unauthenticated_since_us.is_none() {
            activity.unauthenticated_since_us = Some(now_us);
            self.unauthenticated += 1;
        } else if !now.awaits_login && activity.unauthenticated_since_us.take().is_some() {
            self.unauthenticated -= 1;
        }
        let stalled_us = activity.progress_us.filter(|_| activity.sent_bytes == now.sent_bytes);
        activity.progress_us = now.has_backlog.then(|| stalled_us.unwrap_or(now_us));
        activity.sent_bytes = now.sent_bytes;
    }

    /// When to make the next round.
    pub fn due_us(&self) -> u64 {
        if self.unauthenticated > self.max_unauthenticated { 0 } else { self.round_us }
    }

    /// Looks at every connection, and returns those that must now be dropped.
    pub fn round(&mut self, mut all: Vec<(usize, Activity)>, now_us: u64) -> Vec<(usize, EvictionReason)> {
        self.round_us = now_us + ROUND_US;
        let mut dropped = Vec::new();
        let mut drop_if = |all: &mut Vec<(usize, Activity)>,
                           reason,
                           applies: &mut dyn FnMut(&Activity) -> bool| {
            dropped
                .extend(all.extract_if(.., |(_, activity)| applies(activity)).map(|(key, _)| (key, reason)));
        };
        let is_past =
            |since_us: Option<u64>, span_us| since_us.is_some_and(|since_us| now_us >= since_us + span_us);
        drop_if(&mut all, EvictionReason::Stalled, &mut |activity| is_past(activity.progress_us, STALL_US));

        // Drop a quarter when over the limit, so that not every new connection triggers another round.
        let room = if self.unauthenticated > self.max_unauthenticated {
            self.max_unauthenticated * 3 / 4
        } else {
            self.max_unauthenticated
        };
        self.unauthenticated = 0;
        all.sort_unstable_by_key(|(_, activity)| Reverse(activity.unauthenticated_since_us));
        drop_if(
            &mut all,
            EvictionReason::NoLogin,
            &mut |&Activity { unauthenticated_since_us: since_us, .. }| {
                let goes =
                    since_us.is_some() && (self.unauthenticated == room || is_past(since_us, LOGIN_US));
                self.unauthenticated += usize::from(since_us.is_some() && !goes);
                goes
            },
        );
        dropped
    }
}

impl EvictionReason {
    pub fn log(self) {
        match self {
            // Anybody could fill the log with these.
            Self::NoLogin => tracing::debug!("dropped a connection that did not log in"),
            Self::Stalled => tracing::warn!("dropped a client that has stopped reading its replies"),
            Self::OverMemory => tracing::warn!(
                "dropped the client that held the most, as all together hold too much; have clients send less at \
                 once, or raise `memory`"
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_UNAUTHENTICATED: usize = 1_024;
    const IDLE: Observation = Observation { sent_bytes: 0, has_backlog: false, awaits_login: false };

    fn round(evictor: &mut Evictor, all: &[Activity], now_us: u64) -> Vec<(usize, EvictionReason)> {
        evictor.round(all.iter().copied().enumerate().collect(), now_us)
    }

    #[test]
    fn a_client_may_be_idle_or_slow_but_not_stop_reading() {
        let mut evictor = Evictor::new(MAX_UNAUTHENTICATED);
        let mut all = [(); 3].map(|()| evictor.track(false, 0));
        for now_us in [0, STALL_US - 1] {
            let [idle, slow, stalled] = &mut all;
            evictor.observe(idle, &IDLE, now_us);
            evictor.observe(slow, &Observation { has_backlog: true, sent_bytes: now_us, ..IDLE }, now_us);
            evictor.observe(stalled, &Observation { has_backlog: true, ..IDLE }, now_us);
            assert_eq!(round(&mut evictor, &all, now_us), []);
        }
        assert_eq!(round(&mut evictor, &all, STALL_US), [(2, EvictionReason::Stalled)]);
    }

    #[test]
    fn a_client_that_has_logged_out_must_log_in_again_in_time() {
        let mut evictor = Evictor::new(MAX_UNAUTHENTICATED);
        let mut all = [evictor.track(true, 0)];
        evictor.observe(&mut all[0], &IDLE, 1);
        evictor.observe(&mut all[0], &Observation { awaits_login: true, ..IDLE }, 2);
        assert_eq!(round(&mut evictor, &all, 1 + LOGIN_US), []);
        assert_eq!(round(&mut evictor, &all, 2 + LOGIN_US), [(0, EvictionReason::NoLogin)]);
    }

    #[test]
    fn the_oldest_strangers_make_room_and_the_rest_go_in_time() {
        let mut evictor = Evictor::new(MAX_UNAUTHENTICATED);
        let mut all: Vec<_> =
            (0..MAX_UNAUTHENTICATED as u64 + 2).map(|now_us| evictor.track(true, now_us)).collect();
        evictor.observe(&mut all[0], &IDLE, 0);
        let dropped = round(&mut evictor, &all, 2000);
        assert!(dropped.iter().map(|(key, _)| *key).rev().eq(1..MAX_UNAUTHENTICATED / 4 + 2));
        assert_eq!(evictor.due_us(), 2000 + ROUND_US);
        assert_eq!(round(&mut evictor, &all, 2000 + LOGIN_US).len(), all.len() - 1);
    }
}
