//! Pipelined commands share a transaction while one of their shards fails. The keys `b`, `c` and `a` lie on shards 0, 1 and 2.

use std::collections::BTreeMap;

use skein_data::slot_of;
use skein_protocol::MoveOrder;
use skein_sim::sessions::{Connection, FIRST_OUTAGE_SEED, Sessions};
use skein_sim::world::{Conditions, Device};

use crate::cluster::{TestCluster, TestResult, ensure, node, settings};

const LINK_MS: u64 = 4;
const FAILING: [&str; 3] = ["s2a", "s2b", "s2c"];
const KEYS: [&str; 4] = ["b", "a", "c", "{b}2"];

struct Stage {
    cluster: TestCluster,
    sessions: Sessions,
    client: Connection,
}

impl Stage {
    /// A client of `delegate` has sent an increment of each key, `ago_ms` ago. With tokens they form a batch.
    fn new(delegate: &str, has_tokens: bool, ago_ms: u64) -> TestResult<Self> {
        let mut stage = Self::sending(delegate, "", 0)?;
        stage.send_increments(has_tokens, ago_ms).map(|()| stage)
    }

    fn send_increments(&mut self, has_tokens: bool, ago_ms: u64) -> TestResult {
        let unit = |key: &str| match has_tokens {
            true => format!(
                "MULTI\r\nONCE {{{}}}{key} SENT 1000\r\nINCR {key}\r\nEXEC\r\n",
                key.trim_matches(['{', '}', '2'])
            ),
            false => format!("PING\r\nINCR {key}\r\n"),
        };
        self.sessions.send(self.client, &KEYS.map(unit).concat());
        self.run(ago_ms)
    }

    fn sending(delegate: &str, pipeline: &str, ago_ms: u64) -> TestResult<Self> {
        let (cluster, mut sessions) =
            (TestCluster::with_delay(settings(3), LINK_MS * 1_000)?, Sessions::default());
        let client = sessions.connect(&cluster.world, node(delegate)?);
        let mut stage = Self { cluster, sessions, client };
        stage.ask(delegate, "DEL a b c")?;
        stage.sessions.send(client, pipeline);
        stage.run(ago_ms).map(|()| stage)
    }

    fn run(&mut self, ms: u64) -> TestResult {
        Ok(self.sessions.run(&mut self.cluster.world, ms * 1_000)?)
    }

    fn pause(&mut self, names: &[&str], ms: u64) -> TestResult {
        names.iter().try_for_each(|name| node(name).map(|it| self.cluster.world.pause(it, ms * 1_000)))
    }

    fn cut(&mut self, from: &[&str], to: &[&str], ms: u64) -> TestResult {
        for (from, to) in from.iter().flat_map(|from| to.iter().map(move |to| (from, to))) {
            self.cluster.world.cut(node(from)?, node(to)?, ms * 1_000);
        }
        Ok(())
    }

    fn ask(&mut self, to: &str, command: &str) -> TestResult<String> {
        let connection = self.sessions.connect(&self.cluster.world, node(to)?);
        self.sessions.send(connection, &format!("{command}\r\n"));
        for _ in 0..4 {
            if self.sessions.replies(connection).is_empty() {
                self.run(20 * LINK_MS)?;
            }
        }
        Ok(self.sessions.replies(connection).first().map(|reply| reply.text.clone()).unwrap_or_default())
    }

    fn count(&mut self, key: &str) -> TestResult<String> {
        let count = self.ask("s1c", &format!("INCRBY {key} 0"))?;
        ensure(count.starts_with(':'), ("a healthy key is locked", key, &count)).map(|()| count)
    }

    /// Once all is well again, checks that each increment has run if and only if its reply says so. Returns the counts.
    fn settle(&mut self) -> TestResult<Vec<String>> {
        self.run(4_000)?;
        let replies = self.sessions.replies(self.client).iter().filter(|reply| !reply.text.starts_with('+'));
        let told = |text: &str| {
            if text.starts_with("-REFUSED") { ":0".to_owned() } else { text.replace("*2 +OK ", "") }
        };
        let told = Vec::from_iter(replies.map(|reply| told(&reply.text)));
        let counts = KEYS.iter().map(|key| self.count(key)).collect::<TestResult<Vec<_>>>()?;
        ensure(told == counts, (&told, &counts)).map(|()| counts)
    }
}

fn moments_ms() -> impl Iterator<Item = u64> {
    (0..11 * LINK_MS).step_by(LINK_MS as usize)
}

#[test]
fn a_failed_shard_locks_no_key_of_a_healthy_one() -> TestResult {
    // A leader without followers can still vote, unless it must log a date for a key with a TTL. Only then is anything withdrawn.
    let (all, followers) = (&FAILING[..], &FAILING[1..]);
    for (failing, delegate, has_tokens, has_ttl) in [
        (all, "s1b", false, false),
        (all, "s2b", true, false),
        (followers, "s0a", false, false),
        (followers, "s0a", false, true),
    ] {
        let (mut was_partial, mut has_withdrawn) = (false, false);
        for ago_ms in moments_ms() {
            let mut stage = Stage::sending(delegate, "", 0)?;
            if has_ttl {
                stage.ask(delegate, "SET a 0 EX 900")?;
            }
            stage.send_increments(has_tokens, ago_ms)?;
            stage.pause(failing, 2_000)?;
            stage.run(700)?;
            let meanwhile = [stage.count("b")?, stage.count("c")?];
            let counts = stage.settle()?;
            ensure(meanwhile[0] <= counts[0] && meanwhile[1] <= counts[2], (ago_ms, meanwhile, &counts))?;
            was_partial |= counts[..2] == [":0", ":1"];
            stage.cluster.run(0)?;
            has_withdrawn |= stage.cluster.lines.iter().any(|line| line.text.contains("healthy: [0"));
        }
        ensure(
            (was_partial, has_withdrawn) == (failing == all, failing == all || has_ttl),
            (delegate, has_ttl),
        )?;
    }
    Ok(())
}

#[test]
fn the_neighbours_of_a_write_to_a_leader_without_followers_go_through() -> TestResult {
    let mut stage = Stage::new("s1b", false, 0)?;
    stage.pause(&FAILING[1..], 10_000)?;
    stage.run(3_000)?;
    let replies = stage.sessions.replies(stage.client);
    ensure(replies.get(1).is_some_and(|reply| reply.text == ":1"), replies)
}

#[test]
fn a_withdrawal_outlives_its_leader_and_the_loss_of_its_notice() -> TestResult {
    let (both, delegate) = (&["s1b", "s2a"][..], &["s1b"][..]);
    let cuts = [(both, 800), (both, 3_000), (delegate, 800), (delegate, 4_500)];
    for (ago_ms, (deaf, deaf_ms)) in moments_ms().flat_map(|ago_ms| cuts.map(|cut| (ago_ms, cut))) {
        let mut stage = Stage::new("s1b", false, ago_ms)?;
        stage.pause(&FAILING, 2_000)?;
        stage.cut(&["s0a", "s0b", "s0c"], deaf, deaf_ms)?;
        stage.run(700)?;
        stage.cluster.world.crash(node("s0a")?, 0);
        stage.run(700)?;
        stage.count("b")?;
        stage.run(deaf_ms.saturating_sub(3_000))?;
        stage.settle()?;
    }
    Ok(())
}

#[test]
fn a_withdrawal_that_is_lost_with_its_leader_counts_for_nothing() -> TestResult {
    // After the shorter outage the successor has no cause to withdraw.
    for (ago_ms, (down_ms, cut_ms)) in
        moments_ms().flat_map(|ago_ms| [(ago_ms, (2_000, 450)), (ago_ms, (650, 350))])
    {
        let mut stage = Stage::new("s0a", false, ago_ms)?;
        stage.pause(&FAILING, down_ms)?;
        stage.run(cut_ms)?;
        let others = ["s0b", "s0c", "s1a", "s1b", "s1c"];
        stage.cut(&["s0a"], &others, 1_000)?;
        stage.cut(&others, &["s0a"], 1_000)?;
        stage.settle()?;
    }
    Ok(())
}

const ADD_TO_EACH: &str = "EVAL \"for _, key in ipairs(KEYS) do redis.call('INCR', key) end return 1\"";

/// Each has one reply that is no status, and adds 1 to each of the keys.
const UNITS: [fn(&[&str]) -> String; 3] = [
    |keys| format!("MULTI\r\n{}EXEC\r\n", increments(keys)),
    |keys| format!("MULTI\r\nONCE {} SENT 1000\r\n{}EXEC\r\n", keys[0], increments(keys)),
    |keys| format!("{ADD_TO_EACH} {} {}\r\n", keys.len(), keys.join(" ")),
];

fn increments(keys: &[&str]) -> String {
    keys.iter().map(|key| format!("INCR {key}\r\n")).collect()
}

/// The first three need no key that is in doubt. The fourth needs the failing shard, and the fifth one of its keys.
const MIXED: [&[&str]; 5] = [&["{b}1"], &["{b}2", "{c}2"], &["{c}3"], &["{c}4", "{a}4"], &["{b}5", "{c}4"]];

impl Stage {
    fn mixed(delegate: &str, unit: fn(&[&str]) -> String, ago_ms: u64) -> TestResult<Self> {
        Self::sending(delegate, &MIXED.map(unit).concat(), ago_ms)
    }

    fn count_all(&mut self, units: &[&[&str]]) -> TestResult<Vec<String>> {
        units.concat().iter().map(|key| self.count(key)).collect()
    }

    /// Checks that each unit has run on all its keys if its reply says so, and else on none. Returns which have.
    fn settle_mixed(&mut self) -> TestResult<Vec<bool>> {
        self.run(4_000)?;
        let replies = self.sessions.replies(self.client).iter().filter(|reply| !reply.text.starts_with('+'));
        let have_run = Vec::from_iter(replies.map(|reply| !reply.text.starts_with("-REFUSED")));
        let told = |key| {
            MIXED.iter().zip(&have_run).filter(|(keys, has_run)| **has_run && keys.contains(&key)).count()
        };
        let told = Vec::from_iter(MIXED.concat().into_iter().map(|key| format!(":{}", told(key))));
        let counts = self.count_all(&MIXED)?;
        ensure(have_run.len() == MIXED.len() && told == counts, (&have_run, counts)).map(|()| have_run)
    }
}

/// Fails a shard at each moment of each kind of pipeline, and `also` does more harm then.
fn neighbours_go_free(also: impl Fn(&mut Stage) -> TestResult) -> TestResult {
    for unit in UNITS {
        let mut was_partial = false;
        for ago_ms in moments_ms() {
            let mut stage = Stage::mixed("s1b", unit, ago_ms)?;
            stage.pause(&FAILING, 3_000)?;
            also(&mut stage)?;
            stage.run(1_000)?;
            stage.count_all(&MIXED[..3])?;
            was_partial |= stage.settle_mixed()? == [false, false, false, true, true];
        }
        ensure(was_partial, unit(&["k"]))?;
    }
    Ok(())
}

#[test]
fn nor_does_it_beside_a_script_or_a_write_of_several_shards() -> TestResult {
    neighbours_go_free(|_| Ok(()))
}

#[test]
fn nor_does_it_if_the_healthy_shard_changes_its_leader_after_a_withdrawal() -> TestResult {
    neighbours_go_free(|stage| {
        stage.run(700)?;
        node("s0a").map(|leader| stage.cluster.world.crash(leader, 0))
    })
}

/// The keys of the shard that fails over are in doubt then. The other healthy shard frees what needs it alone.
#[test]
fn a_successor_keeps_what_it_inherits_without_a_withdrawal() -> TestResult {
    for (unit, later_ms) in UNITS.into_iter().flat_map(|unit| [(unit, 0), (unit, 200)]) {
        let mut was_kept = false;
        for ago_ms in moments_ms() {
            let mut stage = Stage::mixed("s1b", unit, ago_ms)?;
            stage.pause(&FAILING, 3_000)?;
            stage.run(later_ms)?;
            stage.cluster.world.crash(node("s0a")?, 0);
            stage.run(1_000)?;
            stage.count_all(&MIXED[2..3])?;
            stage.count("{b}other")?;
            was_kept |= stage.settle_mixed()? == [true, true, false, true, true];
        }
        ensure(was_kept, (unit(&["k"]), later_ms))?;
    }
    Ok(())
}

/// The successor proposes the part anew, cannot hear the other shards' votes, and withdraws. The old leader does hear them.
#[test]
fn a_deposed_leader_does_not_say_that_it_keeps_a_proposal_that_is_lost() -> TestResult {
    let (followers, mut was_withdrawn) = (["s0b", "s0c"], false);
    let others = [FAILING, ["s1a", "s1b", "s1c"]].concat();
    for deaf_after_ms in (140..400).step_by(LINK_MS as usize) {
        let mut stage = Stage::sending("s1b", "", 0)?;
        stage.cut(&["s0a"], &followers, 2_000)?;
        stage.cut(&followers, &["s0a"], 2_000)?;
        stage.cut(&["s0a"], &others, 400)?;
        stage.send_increments(false, deaf_after_ms)?;
        stage.cut(&others, &followers, 2_000)?;
        was_withdrawn |= stage.settle()?[..2] == [":0", ":1"];
    }
    ensure(was_withdrawn, "the successor never withdrew")
}

/// The successor finds neither the delivery nor anybody who knows the outcome.
#[test]
fn a_kept_part_outlives_the_loss_of_its_delivery() -> TestResult {
    let mut was_answered = false;
    for ago_ms in moments_ms() {
        let mut stage = Stage::sending("s1b", "INCR b\r\nINCR a\r\n", ago_ms)?;
        stage.cut(&["s0a"], &["s0b", "s0c"], 1_000)?;
        stage.run(4 * LINK_MS)?;
        stage.pause(&FAILING, 2_000)?;
        stage.cluster.world.crash(node("s0a")?, 0);
        stage.run(LINK_MS)?;
        was_answered |= !stage.sessions.replies(stage.client).is_empty();
        stage.run(4_000)?;
        let (count, replies) = (stage.count("b")?, stage.sessions.replies(stage.client));
        ensure((replies[0].text == ":1") == (count == ":1"), (ago_ms, count, replies))?;
    }
    ensure(was_answered, "no round was answered before the failures")
}

/// No vote arrives, so the round is still open when the other shard fails. Only the leader that has proposed it then withdraws.
#[test]
fn a_successor_that_has_voted_again_does_not_withdraw() -> TestResult {
    for (fails_over, expected) in [(false, ":0"), (true, ":1")] {
        let (mut stage, links) = (Stage::sending("s1b", "", 0)?, Conditions::exact(LINK_MS * 1_000));
        stage.cluster.world.set_conditions(links.clone().losing("vote"));
        stage.sessions.send(stage.client, "INCR b\r\nINCR a\r\n");
        stage.run(8 * LINK_MS)?;
        if fails_over {
            stage.cluster.world.crash(node("s0a")?, 0);
        }
        stage.run(400)?;
        stage.pause(&FAILING, 2_000)?;
        stage.run(1_000)?;
        stage.cluster.run(0)?;
        let is_successors =
            |text: &str| ["s0b", "s0c"].iter().any(|it| text.contains(&format!("{it}: vote on s1b/1/1 ")));
        let has_voted_again = stage.cluster.lines.iter().any(|line| is_successors(&line.text));
        stage.cluster.world.set_conditions(links);
        stage.run(4_000)?;
        let count = stage.count("b")?;
        ensure(count == expected && has_voted_again == fails_over, (fails_over, count, has_voted_again))?;
    }
    Ok(())
}

#[test]
fn a_successor_repeats_the_vote_that_a_withdrawal_carries() -> TestResult {
    let mut was_repeated = false;
    for ago_ms in moments_ms() {
        let mut stage = Stage::new("s1b", false, ago_ms)?;
        stage.pause(&FAILING, 2_000)?;
        stage.cut(&["s0a"], &[FAILING, ["s1a", "s1b", "s1c"]].concat(), 2_000)?;
        stage.run(700)?;
        stage.cluster.world.crash(node("s0a")?, 0);
        let was_withdrawn = stage.settle()?[..2] == [":0", ":1"];
        stage.cluster.run(0)?;
        let is_successors = |text: &&str| {
            ["from s0b: vote on s1b/1/1 ", "from s0c: vote on s1b/1/1 "].iter().any(|it| text.starts_with(it))
        };
        for vote in stage.cluster.lines.iter().map(|line| &line.text[..]).filter(is_successors) {
            ensure(vote.ends_with("yes [1, 1]"), (ago_ms, vote))?;
            was_repeated |= was_withdrawn;
        }
    }
    ensure(was_repeated, "no successor voted on a withdrawn part")
}

#[test]
fn a_round_takes_five_message_delays() -> TestResult {
    let mut stage = Stage::sending("s1b", "", 0)?;
    let began_us = stage.cluster.world.now_us();
    stage.sessions.send(stage.client, "INCR b\r\nINCR a\r\nMSET {b}2 1 c 1\r\n");
    stage.run(100)?;
    let took_us = stage.sessions.replies(stage.client).get(2).map(|reply| reply.at_us - began_us);
    // The client's link takes one more.
    ensure(took_us.is_some_and(|us| us < 7_000 * LINK_MS), took_us)
}

/// One healthy shard withdraws, while the other learns the outcome and keeps its part.
#[test]
fn shards_that_differ_on_a_failure_agree_on_each_unit() -> TestResult {
    let (own, mut was_partial) = (["s0a", "s0b", "s0c"], false);
    for (unit, ago_ms) in UNITS.into_iter().flat_map(|unit| moments_ms().map(move |ago_ms| (unit, ago_ms))) {
        let mut stage = Stage::mixed("s1b", unit, ago_ms)?;
        stage.pause(&FAILING, 1_500)?;
        stage.run(400)?;
        stage.pause(&["s1a", "s1b", "s1c"], 1_200)?;
        stage.cut(&own, &["s1a", "s1b", "s1c"], 2_000)?;
        was_partial |= stage.settle_mixed()?[..2] == [false, true];
    }
    ensure(was_partial, "the shards never differed")
}

/// A leader goes on without its followers, and then its successor cannot learn what the other shard knows.
#[test]
fn a_vote_or_a_delivery_that_is_lost_with_its_leader_is_seen_by_nobody() -> TestResult {
    for ago_ms in moments_ms() {
        let mut stage = Stage::sending("s0a", "INCR b\r\nINCR a\r\n", ago_ms)?;
        let (leader, followers) = (node("s0a")?, [node("s0b")?, node("s0c")?]);
        followers.iter().for_each(|&follower| stage.cluster.world.stall(follower, Device::Log, 100_000));
        stage.run(2 * LINK_MS)?;
        let reader = stage.sessions.connect(&stage.cluster.world, leader);
        stage.sessions.send(reader, "GET b\r\n");
        stage.run(6 * LINK_MS)?;
        stage.pause(&FAILING, 3_000)?;
        for replica in [leader].into_iter().chain(followers) {
            stage.cluster.world.kill(replica, 0);
        }
        followers.iter().for_each(|&follower| stage.cluster.world.start(follower));
        stage.run(6_000)?;
        let count = stage.count("b")?;
        let seen = stage.sessions.replies(reader);
        ensure(count == ":1" || seen.iter().all(|reply| reply.text != "$1 1"), (ago_ms, seen))?;
    }
    Ok(())
}

#[test]
fn a_write_of_several_shards_is_never_withdrawn_in_part() -> TestResult {
    for ago_ms in moments_ms() {
        let mut stage = Stage::sending("s1b", "INCR b\r\nMSET a 1 c 1\r\n", ago_ms)?;
        stage.pause(&FAILING, 1_000)?;
        stage.run(2_500)?;
        ensure(stage.count("a")? == stage.count("c")?, ago_ms)?;
    }
    Ok(())
}

/// The batch ends before the second increment, which has read the write of a declined block.
#[test]
fn a_withdrawn_command_that_is_sent_again_gets_its_own_reply() -> TestResult {
    let pipeline = "MULTI\r\nREQUIRE a EXISTS\r\nINCR c\r\nEXEC\r\nINCR c\r\nINCR b\r\n";
    for ago_ms in moments_ms() {
        let mut stage = Stage::sending("s1b", pipeline, ago_ms)?;
        stage.pause(&FAILING, 1_000)?;
        stage.run(3_000)?;
        let (count, replies) = (stage.count("b")?, stage.sessions.replies(stage.client));
        ensure(replies.last().is_some_and(|reply| reply.text == count), (ago_ms, count, replies))?;
    }
    Ok(())
}

#[test]
fn no_session_run_with_outages_fails() {
    let seeds = FIRST_OUTAGE_SEED..FIRST_OUTAGE_SEED + 12;
    let summary = skein_sim::sweep(seeds, 4.try_into().unwrap(), skein_sim::run_sessions, |_| {});
    assert_eq!(summary.failures, []);
}

#[test]
fn a_crowd_of_short_pipelines_does_not_wait_out_its_deadline_at_hot_keys() -> TestResult {
    let (mut stage, delegate, mut waits_us) = (Stage::sending("s1b", "", 0)?, node("s1b")?, Vec::new());
    let mut clients =
        Vec::from_iter((0..100).map(|_| (stage.sessions.connect(&stage.cluster.world, delegate), 0, 0)));
    for step in 0..2_000 {
        let now_us = stage.cluster.world.now_us();
        for (client, sent, sent_us) in &mut clients {
            if stage.sessions.replies(*client).len() == *sent {
                waits_us.extend((step > 1_000).then_some(now_us - *sent_us));
                stage.sessions.send(*client, "INCR b\r\nINCR a\r\n");
                (*sent, *sent_us) = (*sent + 2, now_us);
            }
        }
        stage.run(2)?;
    }
    let mean_us = waits_us.iter().sum::<u64>() / waits_us.len() as u64;
    ensure(mean_us < 300_000, mean_us)
}

/// A leader that wakes takes in the word of a lost majority together with that of its successor.
#[test]
fn a_deposed_leader_withdraws_nothing() -> TestResult {
    for ago_ms in moments_ms() {
        let mut stage = Stage::new("s1b", false, ago_ms)?;
        stage.cluster.world.set_conditions(Conditions::exact(LINK_MS * 1_000).with_real_processors());
        stage.pause(&FAILING[1..], 900)?;
        stage.run(150)?;
        stage.cut(&["s0b", "s0c"], &["s2a"], 800)?;
        stage.pause(&["s0a"], 500)?;
        stage.settle()?;
    }
    Ok(())
}

#[test]
fn an_heir_ends_a_withdrawn_part_whose_outcome_it_learns_at_once() -> TestResult {
    for ago_ms in moments_ms() {
        let mut stage = Stage::new("s1b", false, ago_ms)?;
        let others = [FAILING, ["s1a", "s1b", "s1c"]].concat();
        stage.cut(&others, &["s0b", "s0c"], 700)?;
        stage.cut(&others, &["s0a"], 1_000)?;
        stage.run(700)?;
        let (world, old) = (&mut stage.cluster.world, node("s0a")?);
        world.transfer_leadership(old);
        while world.leader(0).is_none_or(|leader| leader == old) {
            world.run_until(world.now_us() + 500)?;
        }
        for name in ["s0a", "s0b", "s0c"] {
            stage.cluster.world.stall(node(name)?, Device::Log, 200_000);
        }
        stage.settle()?;
        let world = &stage.cluster.world;
        let open = world.leader(0).and_then(|leader| world.status(leader)).map(|it| it.open_transactions);
        ensure(open == Some(0), (ago_ms, open))?;
    }
    Ok(())
}

#[test]
fn no_round_of_contended_scripts_waits_for_a_resend() -> TestResult {
    let count = "EVAL \"return redis.call('SET', KEYS[1], (redis.call('GET', KEYS[1]) or 0) + 1)\" 1 b\r\n";
    let mut stage = Stage::sending("s1b", "", 0)?;
    for name in ["s0b", "s1b", "s2b"].repeat(10) {
        let client = stage.sessions.connect(&stage.cluster.world, node(name)?);
        let store = format!("EVAL \"return redis.call('SET', KEYS[1], 1)\" 1 {{a}}{name}\r\n");
        stage.sessions.send(client, &(count.to_owned() + &store));
        stage.run(if name == "s2b" { 1_000 } else { 0 })?;
    }
    stage.cluster.run(0)?;
    let fates = stage.cluster.lines.iter().filter(|line| line.text.contains("Fate("));
    let told_us = |shard: &str| {
        BTreeMap::from_iter(
            fates.clone().rev().filter_map(|line| Some((line.text.strip_prefix(shard)?, line.at_us))),
        )
    };
    let (decider, other) = (told_us("from s0a"), told_us("from s2a"));
    let lag_us =
        other.iter().filter_map(|(fate, &at_us)| Some(decider.get(fate)?.saturating_sub(at_us))).max();
    ensure(lag_us.is_some_and(|us| us < 3_000 * LINK_MS), lag_us)
}

fn many_scripts(count: usize) -> String {
    let script = |number| format!("EVAL \"return redis.call('SET', KEYS[1], 1)\" 1 {}\r\n", KEYS[number % 2]);
    (0..count).map(script).collect()
}

#[test]
fn a_long_pipeline_of_scripts_is_not_refused() -> TestResult {
    let stage = Stage::sending("s1b", &many_scripts(4_000), 3_000)?;
    let served = stage.sessions.replies(stage.client).iter().filter(|reply| reply.text == "+OK").count();
    ensure(served == 4_000, served)
}

#[test]
fn a_long_pipeline_of_scripts_locks_no_healthy_key() -> TestResult {
    for ago_ms in moments_ms() {
        let mut stage = Stage::sending("s1b", &many_scripts(2_000), 200 + ago_ms)?;
        stage.pause(&FAILING, 2_000)?;
        stage.run(1_000)?;
        stage.count("b")?;
    }
    Ok(())
}

fn pops_with_a_pause(ago_ms: u64) -> TestResult<Stage> {
    let pushes = ["b", "a"].map(|key| format!("RPUSH {key}{}\r\n", " x".repeat(30))).concat();
    let mut stage = Stage::sending("s1b", &(pushes + &"BLPOP b 0\r\nBLPOP a 0\r\n".repeat(30)), ago_ms)?;
    stage.pause(&FAILING, 1_000).map(|()| stage)
}

#[test]
fn a_pipelined_pop_outlasts_a_pause_of_another_shard() -> TestResult {
    for ago_ms in (28..128).step_by(LINK_MS as usize) {
        let mut stage = pops_with_a_pause(ago_ms)?;
        stage.run(4_000)?;
        let replies = stage.sessions.replies(stage.client);
        let popped =
            ["*2 $1 b", "*2 $1 a"].map(|key| replies.iter().filter(|it| it.text.starts_with(key)).count());
        ensure(replies.len() == 62 && popped == [30; 2], (ago_ms, popped, replies.last()))?;
        let left = [stage.ask("s1c", "LLEN b")?, stage.ask("s1c", "LLEN a")?];
        ensure(left == [":0"; 2], (ago_ms, left))?;
    }
    Ok(())
}

/// `f` lies on the shard of `b`, until it moves to the failing one.
#[test]
fn a_pipeline_that_a_move_has_split_locks_no_healthy_key() -> TestResult {
    for rounds in 0..60 {
        let (mut stage, slot) = (Stage::sending("s1b", "", 0)?, slot_of(b"f"));
        let order = MoveOrder { first: slot, last: slot, to: 2, bytes_per_s: u64::MAX };
        stage.cluster.world.move_slots(node("s0a")?, order);
        for _ in 0..rounds {
            stage.sessions.send(stage.client, "INCR b\r\nINCR f\r\n");
            stage.run(LINK_MS)?;
        }
        stage.pause(&FAILING, 2_000)?;
        stage.run(1_000)?;
        stage.count("b")?;
        stage.run(6_000)?;
        let replies = stage.sessions.replies(stage.client);
        ensure(replies.len() == 2 * rounds, (rounds, replies.len()))?;
        let served =
            |first| replies.iter().skip(first).step_by(2).filter(|it| it.text.starts_with(':')).count();
        let told = [0, 1].map(|first| format!(":{}", served(first)));
        ensure(told == [stage.count("b")?, stage.count("f")?], (rounds, &told))?;
    }
    Ok(())
}
