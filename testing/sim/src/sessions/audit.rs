//! Holds what the clients were told against the promises. It knows nothing of the nodes.
//!
//! Every write appends its own number to its keys. So the keys' last values show which writes were applied, and in what order.

use crate::check::{CheckResult, Invariant, ensure};

/// The figure in the manual.
const LATE_US: u64 = 2_000_000;

/// Stands for the length of a key that a write's reply does not show.
pub(super) const UNTOLD: usize = usize::MAX;

/// One command, block or script. Its number is its place in the history.
#[derive(Debug)]
pub(super) struct Operation {
    pub keys: Vec<usize>,
    pub writes: bool,
    pub sent_us: u64,
    pub outcome: Outcome,
    /// The operation before it in its pipeline.
    pub follows: Option<usize>,
    /// When its client gave up, unless it has a token.
    pub abandoned_us: Option<u64>,
}

#[derive(Debug)]
pub(super) enum Outcome {
    Unknown,
    NotApplied,
    /// With the number of writes that each of its keys had afterwards.
    Answered {
        at_us: u64,
        lengths: Vec<usize>,
    },
}

/// When a client counts as gone that a proxy has lost at `left_us`: once the replies, which that goes on taking, first pause or end.
pub(super) fn stalled_us(left_us: u64, replies_us: impl Iterator<Item = u64>) -> u64 {
    replies_us
        .fold(left_us, |last_us, at_us| if at_us < last_us + LATE_US { last_us.max(at_us) } else { last_us })
}

/// `logs` has the writes in each key's last value.
pub(super) fn check(history: &[Operation], logs: &[Vec<usize>]) -> CheckResult {
    check_outcomes(history, logs)?;
    check_order(history, logs)?;
    for log in logs {
        let mut latest = (0, 0);
        for &write in log {
            latest = latest.max((history[write].sent_us, write));
            let later_us = history[write].abandoned_us.map_or(0, |at_us| latest.0.saturating_sub(at_us));
            ensure!(
                later_us <= LATE_US,
                Invariant::AbandonedWrites,
                "operation {write} lands after {}, which was sent {later_us} us after it was given up",
                latest.1
            );
        }
    }
    Ok(())
}

/// A write is in all of its keys once or in none, and where its reply says.
fn check_outcomes(history: &[Operation], logs: &[Vec<usize>]) -> CheckResult {
    let mut places = vec![Vec::new(); history.len()];
    for (key, log) in logs.iter().enumerate() {
        log.iter().zip(1..).for_each(|(&write, length)| places[write].push((key, length)));
    }
    for (number, (operation, places)) in history.iter().zip(places).enumerate() {
        let (keys, found): (Vec<_>, Vec<usize>) = places.iter().copied().unzip();
        let is_true = match &operation.outcome {
            Outcome::Answered { lengths, .. } if operation.writes => {
                let is_as_told = |(found, told): (&usize, &usize)| found == told || *told == UNTOLD;
                keys == operation.keys
                    && found.len() == lengths.len()
                    && found.iter().zip(lengths).all(is_as_told)
            }
            Outcome::Answered { lengths, .. } => {
                lengths.len() == operation.keys.len()
                    && operation.keys.iter().zip(lengths).all(|(&key, &length)| length <= logs[key].len())
            }
            Outcome::Unknown => keys.is_empty() || keys == operation.keys,
            Outcome::NotApplied => keys.is_empty(),
        };
        ensure!(is_true, Invariant::DefiniteOutcomes, "operation {number} is at {places:?}: {operation:?}");
    }
    Ok(())
}

/// Each operation must have an instant before its reply, after its sending, and after those of all that it must follow.
fn check_order(history: &[Operation], logs: &[Vec<usize>]) -> CheckResult {
    let mut edges: Vec<_> =
        logs.iter().flat_map(|log| log.windows(2).map(|pair| (pair[0], pair[1]))).collect();
    for (number, operation) in history.iter().enumerate() {
        edges.extend(operation.follows.map(|earlier| (earlier, number)));
        if let (Outcome::Answered { lengths, .. }, false) = (&operation.outcome, operation.writes) {
            for (&key, &length) in operation.keys.iter().zip(lengths) {
                let (seen, unseen) = logs[key].split_at(length);
                edges.extend(seen.last().map(|&write| (write, number)));
                edges.extend(unseen.first().map(|&write| (number, write)));
            }
        }
    }
    let (mut successors, mut awaited) = (vec![Vec::new(); history.len()], vec![0; history.len()]);
    for (earlier, later) in edges {
        successors[earlier].push(later);
        awaited[later] += 1;
    }
    let mut instants_us = Vec::from_iter(history.iter().map(|operation| operation.sent_us));
    let mut ready = Vec::from_iter((0..history.len()).filter(|&number| awaited[number] == 0));
    while let Some(number) = ready.pop() {
        let operation = &history[number];
        ensure!(
            !matches!(operation.outcome, Outcome::Answered { at_us, .. } if at_us < instants_us[number]),
            Invariant::StrictSerializability,
            "operation {number} follows one that was sent after its reply: {operation:?}"
        );
        for &later in &successors[number] {
            instants_us[later] = instants_us[later].max(instants_us[number]);
            awaited[later] -= 1;
            ready.extend((awaited[later] == 0).then_some(later));
        }
    }
    let unplaced = awaited.iter().position(|&count| count > 0);
    ensure!(
        unplaced.is_none(),
        Invariant::StrictSerializability,
        "operation {unplaced:?} is in or behind a cycle"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND_US: u64 = 1_000_000;

    /// Two writes and then a read of one key, each answered long before the next is sent.
    fn verdict(change: impl FnOnce(&mut [Operation], &mut Vec<usize>)) -> Option<Invariant> {
        let mut history = [(0, 1), (10, 2), (20, 2)].map(|(second, length)| Operation {
            keys: vec![0],
            writes: second < 20,
            sent_us: second * SECOND_US,
            outcome: answered(second + 1, length),
            follows: None,
            abandoned_us: None,
        });
        let mut log = vec![0, 1];
        change(&mut history, &mut log);
        check(&history, &[log]).err().map(|violation| violation.invariant)
    }

    fn answered(second: u64, length: usize) -> Outcome {
        Outcome::Answered { at_us: second * SECOND_US, lengths: vec![length] }
    }

    #[test]
    fn a_proxy_excuses_its_lost_client_only_until_the_replies_pause() {
        let stalled_s = |replies_s: &[u64]| {
            stalled_us(5 * SECOND_US, replies_s.iter().map(|s| s * SECOND_US)) / SECOND_US
        };
        assert_eq!([stalled_s(&[1, 4]), stalled_s(&[4, 8, 9]), stalled_s(&[1, 6, 7, 9, 10])], [5, 5, 7]);
    }

    #[test]
    fn each_kind_of_anomaly_is_found() {
        let first_lands_last = |then: fn(&mut [Operation])| {
            verdict(|history, log| {
                (history[0].outcome, history[1].outcome, *log) =
                    (Outcome::Unknown, answered(11, 1), vec![1, 0]);
                then(history);
            })
        };
        let [outcomes, order] = [Invariant::DefiniteOutcomes, Invariant::StrictSerializability].map(Some);
        assert_eq!([verdict(|_, _| {}), first_lands_last(|_| {})], [None; 2]);
        assert_eq!(verdict(|_, log| log.truncate(1)), outcomes);
        assert_eq!(verdict(|_, log| log.push(0)), outcomes);
        assert_eq!(verdict(|history, _| history[1].outcome = Outcome::NotApplied), outcomes);
        assert_eq!(verdict(|history, _| history[2].outcome = answered(21, 1)), order);
        assert_eq!(first_lands_last(|history| history[1].follows = Some(0)), order);
        assert_eq!(
            first_lands_last(|history| history[0].abandoned_us = Some(1)),
            Some(Invariant::AbandonedWrites)
        );
    }
}
