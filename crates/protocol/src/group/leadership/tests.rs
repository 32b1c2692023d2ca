use skein_data::SlotMap;

use super::*;
use crate::{Ballot, Now, Settings};

const SECOND_US: u64 = 1_000_000;
const FIRST: NodeId = NodeId { shard: 0, replica: 0 };
const THIRD: NodeId = NodeId { shard: 0, replica: 2 };

/// The second replica, as the leader of one follower.
fn leading(node: NodeId, fitness: Fitness) -> (Leadership, Observation, Context) {
    let mut seen = Observation::default();
    seen.peers[usize::from(node.replica)] =
        Some(Peer { node, matched: 1, fitness, speed: Speed::default(), log_wait_us: 0 });
    let mut cx =
        Context::new(NodeId { replica: 1, ..node }, Settings::new(SlotMap::even(1), 3), Now::default());
    cx.timing = cx.timing.avoiding_slow_leaders();
    (Leadership::default(), seen, cx)
}

/// Is elected, and returns after how many seconds it gives way, and why.
fn serve(policy: &mut Leadership, seen: &Observation, cx: &mut Context) -> Option<(u64, TransferReason)> {
    policy.on_elected(cx);
    (0..3_000).find_map(|second| {
        cx.now_us += SECOND_US;
        if let Advice::Transfer(_, reason) = policy.advise(seen, cx)? { Some((second, reason)) } else { None }
    })
}

#[test]
fn each_trouble_has_its_reason_and_needs_a_follower_that_is_fit_enough() {
    use Fitness::*;
    for (reason, second, too_low, enough) in [
        (Leaving, 0, Unfit, Behind),
        (HungLog, 0, Unfit, Behind),
        (StuckStore, 0, Behind, Able),
        (ProcessStalls, 0, Able, Ready),
        (ClockSkew, 2, Able, Ready),
        (SlowMachine, 1, Able, Ready),
    ] {
        for (fitness, expected) in [(too_low, None), (enough, Some((second, reason)))] {
            let (mut policy, mut seen, mut cx) = leading(THIRD, fitness);
            assert_eq!(serve(&mut policy, &seen, &mut cx), None);
            match reason {
                Leaving => seen.own.is_leaving = true,
                HungLog => seen.own.log_wait_us = 2 * SECOND_US,
                StuckStore => seen.own.store_wait_us = 4 * SECOND_US,
                ProcessStalls => seen.own.stalls.debt_us = SECOND_US,
                ClockSkew => seen.has_wrong_clock = true,
                _ => (0..100).for_each(|_| policy.on_saved(5_000, true, &cx)),
            }
            assert_eq!(serve(&mut policy, &seen, &mut cx), expected);
        }
    }
    assert!(TransferReason::MARKS.iter().enumerate().all(|(at, &(reason, _))| reason as usize == at));
}

#[test]
fn the_wait_doubles_up_to_a_limit_until_a_quiet_time_resets_it() {
    let (mut policy, seen, mut cx) = leading(FIRST, Fitness::Ready);
    for wait_s in [30, 60, 120, 240, 480, 960, 1_920, 1_920] {
        assert_eq!(serve(&mut policy, &seen, &mut cx), Some((wait_s + 1, PreferredLeader)));
    }
    cx.now_us += WAITS_TO_RESET * 1_920 * SECOND_US;
    assert_eq!(serve(&mut policy, &seen, &mut cx), Some((31, PreferredLeader)));
}

#[test]
fn a_lasting_complaint_starts_a_cooldown_which_ends_when_the_complainant_answers() {
    let (mut policy, seen, mut cx) = leading(THIRD, Fitness::Ready);
    let by = NodeId { shard: 1, replica: 0 };
    for expected in [None, Some(Advice::Transfer(THIRD, Unreachable))] {
        let complaint = Complaint { ballot: Ballot::default(), by, since_us: 0 };
        assert_eq!(policy.on_complaint((THIRD, None), complaint, true, &cx), expected);
        cx.now_us += 4 * SECOND_US;
    }
    assert_eq!(policy.report(&seen.own, &cx).0, Fitness::Able);
    assert_eq!(policy.on_forwarding(&cx), (Some(by), Some(Advice::Ping(by))));
    policy.on_pong(by, &cx);
    assert_eq!(policy.report(&seen.own, &cx).0, Fitness::Ready);
}

#[test]
fn the_preferred_leader_waits_ten_minutes_if_each_node_has_its_own_host() {
    let (mut policy, seen, mut cx) = leading(FIRST, Fitness::Ready);
    cx.settings.shares_hosts = false;
    assert_eq!(serve(&mut policy, &seen, &mut cx), Some((601, PreferredLeader)));
}
