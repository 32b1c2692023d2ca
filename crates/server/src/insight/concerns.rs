//! What is wrong with a node, and when to say so.
//!
//! A failover is routine, so nothing counts before it has lasted a while. Then it is logged once, again every minute,
//! and once more when it is over. Something that comes and goes is logged no more often than something that stays.

use std::collections::BTreeMap;

const LASTING_US: u64 = 1_000_000;
const REPEAT_US: u64 = 60_000_000;

/// One thing that is wrong at this moment.
pub(super) struct Concern {
    /// For filtering logs.
    pub kind: &'static str,
    /// What is wrong, and what to do.
    pub text: String,
}

/// A line for the log.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Remark {
    Wrong(&'static str, String),
    Over(&'static str),
}

#[derive(Default)]
pub(super) struct Concerns(BTreeMap<&'static str, Course>);

#[derive(Default)]
struct Course {
    since_us: Option<u64>,
    quiet_until_us: u64,
    /// The log's last word is that it is wrong.
    told: bool,
}

impl Concerns {
    /// Takes all that is wrong now, at most one of each kind. Returns what has lasted, and what to log.
    pub fn update(&mut self, mut present: Vec<Concern>, now_us: u64) -> (Vec<Concern>, Vec<Remark>) {
        let mut remarks = Vec::new();
        for (&kind, course) in &mut self.0 {
            if present.iter().all(|concern| concern.kind != kind) {
                course.since_us = None;
                remarks.extend(std::mem::take(&mut course.told).then_some(Remark::Over(kind)));
            }
        }
        present.retain(|Concern { kind, text }| {
            let course = self.0.entry(kind).or_default();
            let has_lasted = now_us - *course.since_us.get_or_insert(now_us) >= LASTING_US;
            if has_lasted && now_us >= course.quiet_until_us {
                (course.quiet_until_us, course.told) = (now_us + REPEAT_US, true);
                remarks.push(Remark::Wrong(kind, text.clone()));
            }
            has_lasted
        });
        (present, remarks)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds at which something is logged in 130 s, if the disk is slow whenever `is_wrong` says.
    fn logged_s(is_wrong: impl Fn(u64) -> bool) -> Vec<u64> {
        let mut concerns = Concerns::default();
        let speaks = |&at_s: &u64| {
            let present = is_wrong(at_s).then(|| Concern { kind: "slow_disk", text: String::new() });
            !concerns.update(present.into_iter().collect(), at_s * 1_000_000).1.is_empty()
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
