//! Every planted bug is caught. Otherwise a million seeds that pass would say little.

use std::sync::Mutex;

use skein_data::planted::{Bug, plant};

use crate::cluster::TestResult;
use crate::script::Script;
use crate::{
    backlogs, complaints, detection, exclusion, failover, fairness, five, initialization, lagging_replicas,
    load, packets, rolling, slow_leaders, timers,
};

/// Ten times what the most elusive bug takes on average, so that a change which merely reshuffles the seeds does not
/// lose it.
const MAX_SEEDS: u64 = 50_000;

/// The script for a bug that the seeds cannot be counted on to catch, mostly because it only costs time.
fn script_for(bug: Bug) -> Option<&'static str> {
    match bug {
        Bug::CampaignWithoutPreVote => Some(include_str!("../transcripts/rejoin")),
        Bug::ReadSeesUnheldWrite => Some(include_str!("../transcripts/run_at_once")),
        Bug::NeverLetsGo => Some(include_str!("../transcripts/letting_go")),
        Bug::WaitersStayInTheWay => Some(include_str!("../transcripts/convoy")),
        Bug::ReadsNeverYield | Bug::WritersPassWaitingReads => Some(include_str!("../transcripts/hot_reads")),
        Bug::ReadIgnoresDeadlines | Bug::ExpiryIgnoresRenewal => Some(include_str!("../transcripts/expiry")),
        Bug::DeliveredScriptFreesKeys | Bug::AddPassesDeliveredScript | Bug::AmendmentExceedsClaims => {
            Some(include_str!("../transcripts/scripts_in_turn"))
        }
        Bug::StaleRunIsRejected | Bug::StaleRunsErrorCounts | Bug::SnapshotsMix => {
            Some(include_str!("../transcripts/stale_scripts"))
        }
        Bug::ReadIgnoresFlush => Some(include_str!("../transcripts/flush")),
        _ => None,
    }
}

/// The play for a bug that shows only over minutes, or after more well-timed faults than a plot can arrange.
fn play_for(bug: Bug) -> Option<fn() -> TestResult> {
    match bug {
        Bug::RestartTrustsRecoveringPeers => Some(five::two_lose_their_disks_while_the_last_witness_is_away),
        Bug::RestartIgnoresClocks => Some(failover::a_clock_is_acked_and_then_lost_with_its_disk),
        Bug::ReadIndexIgnoresPromise => {
            Some(failover::a_deposed_leader_asks_its_old_follower_for_a_read_index)
        }
        Bug::StandbyAwaitsItsBatch => Some(rolling::a_shards_nodes_restart_in_turn),
        Bug::WritesToUnverifiedLeader => Some(crate::refusing::a_shard_has_long_had_no_majority),
        Bug::FullShardGrows => Some(crate::full_disks::a_shard_grows_only_while_a_majority_has_room),
        Bug::FullShardOutrunsStore => {
            Some(crate::full_disks::a_full_shard_logs_deletes_no_faster_than_its_store_saves_them)
        }
        Bug::TimeOnlyFromLog | Bug::TimeFollowsJumps => {
            Some(crate::time::a_hold_ends_on_time_whatever_befalls_an_idle_shard)
        }
        Bug::TimeIgnoresBallots => Some(crate::time::a_replica_that_kept_counting_alone_ends_no_hold_early),
        Bug::IdleTimeIsNotLogged => Some(crate::time::a_power_cut_adds_little_more_than_its_own_length),
        Bug::TokenClockFollowsLeader => Some(crate::time::wrong_clocks_shut_out_no_token_once_corrected),
        Bug::RestartWithoutFence => Some(five::an_ack_is_forgotten_while_its_leader_is_out_of_reach),
        Bug::PromisesUnconfirmed => Some(five::a_promise_is_forgotten_on_its_way),
        Bug::FenceUnconfirmed => Some(five::a_fence_is_forgotten_by_one_peer_after_another),
        Bug::OneRouteTakesAllRoom => Some(fairness::a_crowd_for_a_stalled_shard_leaves_room),
        Bug::WindowShutsOutItsOwnShard => {
            Some(fairness::a_crowd_that_shuts_a_sound_shards_window_leaves_it_its_own_work)
        }
        Bug::ReturnsLeadToStarved => {
            Some(slow_leaders::the_lead_leaves_a_slow_machine_until_that_is_quick_again)
        }
        Bug::ForgetsBeingStarved => {
            Some(slow_leaders::the_lead_does_not_go_round_if_leading_is_what_makes_a_replica_slow)
        }
        Bug::AddsWakeInTurn => Some(backlogs::an_add_passes_as_soon_as_it_may),
        Bug::QueuesGrowWithoutBound => Some(backlogs::a_burst_on_one_key_leaves_a_short_queue_at_its_leader),
        Bug::DelegateIgnoresHotKeys => Some(backlogs::only_probes_go_to_a_key_in_doubt),
        Bug::WindowsStartWideOpen => Some(backlogs::a_burst_for_one_shard_goes_out_in_a_slow_start),
        Bug::DeposedLeaderAnswersRead => Some(backlogs::a_deposed_leader_hears_the_outcome_of_a_read),
        Bug::VotedReadsStayInDoubt | Bug::ReadConcludesFromVotes => {
            Some(backlogs::a_read_of_several_shards_gives_way_to_writers)
        }
        Bug::StatusQueriesAreNotRationed | Bug::ResendsAreNotRationed => {
            Some(load::many_late_transactions_cause_few_questions)
        }
        Bug::WindowsNeverNarrow => Some(load::a_shard_that_has_slowed_is_sent_less),
        Bug::OriginsMix => Some(initialization::the_real_disks_come_back_after_a_second_initialization),
        Bug::ExcludedOnPromise => Some(exclusion::an_exclusion_is_never_established),
        Bug::ReadmissionUnsaved => Some(exclusion::a_readmitted_replica_commits_with_one_peer),
        Bug::ExcludedReplicaAcks => Some(exclusion::an_excluded_replica_meets_only_the_leader),
        Bug::ExcludedReplicaElects => Some(exclusion::an_excluded_replica_meets_only_a_candidate),
        Bug::SnapshotSourceHandsOver => {
            Some(lagging_replicas::a_slow_leader_stays_while_its_snapshot_is_copied)
        }
        Bug::SummaryStaysWithheld => Some(packets::two_busy_leaders_commit_with_three_packets),
        Bug::VoteWaitsForPastSummary => Some(packets::a_vote_that_comes_after_the_summary_goes_at_once),
        Bug::ComplaintsGoUnheard | Bug::QuerierGetsOnlyAcks => {
            Some(complaints::a_leader_is_cut_off_from_other_shards)
        }
        Bug::ComplainerNeverBlamesItself => Some(complaints::a_delegate_is_cut_off_from_every_leader),
        Bug::ComplainsRightAfterACut => {
            Some(complaints::a_delegate_gets_through_to_the_followers_first_after_a_partition)
        }
        Bug::FirstComplaintOusts => Some(complaints::a_busy_machine_stalls_them_all_in_turn),
        Bug::OustedLeaderHasNoCooldown => Some(complaints::every_replica_is_out_of_somebodys_reach),
        Bug::TimersIgnoreRoundTrips | Bug::LeastRoundTripIsKept => {
            Some(timers::nobody_loses_patience_on_a_slow_network)
        }
        Bug::BusyLeaderCountsAsDead => Some(detection::a_leader_whose_process_answers_gets_longer),
        Bug::NoiseIsIgnored => Some(detection::a_noisy_machine_gets_a_slower_failover_and_not_more_elections),
        Bug::OutageCountsAsNoise => Some(detection::a_shard_commits_again_within_100_ms),
        Bug::TimersIgnoreSyncs => Some(timers::nobody_loses_patience_with_slow_disks),
        Bug::OutliersCountInFull => Some(timers::one_sync_that_hangs_does_not_slow_the_timers),
        _ => None,
    }
}

/// Says what caught the bug, if anything.
fn hunt(bug: Bug) -> Option<String> {
    plant(Some(bug));
    if let Some(script) = script_for(bug) {
        return goldenscript::generate(&mut Script::default(), script)
            .err()
            .map(|error| format!("script: {error}"));
    }
    if let Some(play) = play_for(bug) {
        return play().err().map(|error| format!("play: {error}"));
    }
    let (seed, violation) = (0..MAX_SEEDS).find_map(|seed| Some((seed, skein_sim::run(seed).violation?)))?;
    plant(None);
    assert_eq!(skein_sim::run(seed).violation, None, "seed {seed} fails without any planted bug");
    Some(format!("seed {seed}: {:?}", violation.invariant))
}

#[test]
fn every_planted_bug_is_caught() {
    let (bugs, missed) = (Mutex::new(Bug::ALL.iter()), Mutex::new(Vec::new()));
    let next = || bugs.lock().unwrap().next();
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8)) {
            scope.spawn(|| {
                for &bug in std::iter::from_fn(next) {
                    match hunt(bug) {
                        Some(how) => println!("{bug:?} is caught by {how}"),
                        None => missed.lock().unwrap().push(bug),
                    }
                }
            });
        }
    });
    assert_eq!(missed.into_inner().unwrap(), []);
}
