//! Debounces and rate-limits a node's warnings.
//!
//! A failover is routine, so a warning is raised only after it has lasted a second. It is then logged every minute,
//! and once more when it clears. A warning that flaps is logged no more often than one that persists.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

const MIN_DURATION_US: u64 = 1_000_000;
const REPEAT_US: u64 = 60_000_000;

/// A problem that a node has at this moment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Warning {
    /// A stable name, for filtering logs.
    pub kind: String,
    /// What is wrong, and what to do.
    pub text: String,
    /// Whether its cause is often another node or shard, so that other warnings should be read first.
    pub is_symptom: bool,
}

impl Warning {
    /// A warning of this kind.
    pub fn new(kind: &str, text: String) -> Self {
        Self {
            kind: kind.to_owned(),
            text,
            is_symptom: ["stuck", "refusing", "follower_silent"].contains(&kind),
        }
    }
}

/// A line for the log.
#[derive(Debug, PartialEq, Eq)]
pub enum LogEvent {
    /// The warning of this kind is present, with this text.
    Raised(String, String),
    /// The warning of this kind has gone.
    Cleared(String),
}

/// Remembers since when each kind of warning has been present, and when it was logged.
#[derive(Default)]
pub struct WarningTracker(BTreeMap<String, WarningState>);

#[derive(Default)]
struct WarningState {
    since_us: Option<u64>,
    quiet_until_us: u64,
    /// It has been logged as raised, and not yet as cleared.
    is_logged: bool,
}

impl WarningTracker {
    /// Takes the present warnings, at most one of each kind. Returns those that have lasted, and what to log.
    pub fn update(&mut self, mut present: Vec<Warning>, now_us: u64) -> (Vec<Warning>, Vec<LogEvent>) {
        let mut events = Vec::new();
        for (kind, state) in &mut self.0 {
            if present.iter().all(|warning| warning.kind != *kind) {
                state.since_us = None;
                events
                    .extend(std::mem::take(&mut state.is_logged).then_some(LogEvent::Cleared(kind.clone())));
            }
        }
        present.retain(|Warning { kind, text, .. }| {
            let state = self.0.entry(kind.clone()).or_default();
            let has_lasted = now_us - *state.since_us.get_or_insert(now_us) >= MIN_DURATION_US;
            if has_lasted && now_us >= state.quiet_until_us {
                (state.quiet_until_us, state.is_logged) = (now_us + REPEAT_US, true);
                events.push(LogEvent::Raised(kind.clone(), text.clone()));
            }
            has_lasted
        });
        (present, events)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds at which something is logged in 130 s, if the disk is slow whenever `is_wrong` says.
    fn logged_s(is_wrong: impl Fn(u64) -> bool) -> Vec<u64> {
        let mut warnings = WarningTracker::default();
        let speaks = |&at_s: &u64| {
            let present = is_wrong(at_s).then(|| Warning::new("slow_disk", String::new()));
            !warnings.update(present.into_iter().collect(), at_s * 1_000_000).1.is_empty()
        };
        (0..130).filter(speaks).collect()
    }

    #[test]
    fn only_what_lasts_is_logged_and_at_most_once_a_minute() {
        assert!(logged_s(|at_s| at_s % 2 == 0).is_empty());
        assert_eq!(logged_s(|at_s| at_s < 70), [1, 61, 70]);
        assert_eq!(logged_s(|at_s| at_s % 4 < 2), [1, 2, 61, 62, 121, 122]);
    }
}
