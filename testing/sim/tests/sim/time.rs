//! Lifetimes and tokens through long idleness, restarts, pauses and wrong clocks. Times here are in milliseconds.

use skein_data::{Answer, Key, Op, Output, Step, Token, TokenUse, Transaction};
use skein_protocol::{NodeId, Settings};

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

const DAY_MS: i64 = 86_400_000;
const KEEP_MS: u64 = 4_000;

struct Shard(TestCluster);

impl Shard {
    fn new() -> TestResult<Self> {
        Ok(Self(TestCluster::new(Settings { keep_tokens_ms: KEEP_MS, ..settings(1) })?))
    }

    fn now_ms(&self) -> u64 {
        self.0.world.now_us() / 1_000
    }

    fn run(&mut self, for_ms: u64) -> TestResult {
        self.0.run(for_ms * 1_000)
    }

    fn leader(&self) -> TestResult<NodeId> {
        Ok(self.0.world.leader(0).ok_or("nobody leads")?)
    }

    /// Stops these replicas for a while, and leaves them time to recover.
    fn restart(&mut self, names: &[&str], down_ms: u64) -> TestResult {
        let nodes = names.iter().map(|name| node(name)).collect::<TestResult<Vec<_>>>()?;
        nodes.iter().for_each(|&node| self.0.world.crash(node, 0));
        self.run(down_ms)?;
        nodes.iter().for_each(|&node| self.0.world.start(node));
        self.run(500)
    }

    fn set_clocks(&mut self, offset_ms: i64) {
        self.0.world.nodes().for_each(|node| self.0.world.set_clock(node, offset_ms * 1_000));
    }

    /// Sets a hold, and returns when it should end.
    fn hold(&mut self, for_ms: u64) -> TestResult<u64> {
        let end_ms = self.now_ms() + for_ms;
        let ticket = self.0.ask(&format!("{:?}", self.leader()?), &format!("set seat0 ann for {for_ms}"))?;
        self.run(10)?;
        self.0.committed_after_us(ticket).map(|_| end_ms)
    }

    /// The hold is there just before `end_ms`, and gone `slack_ms` after.
    fn expect_end(&mut self, end_ms: u64, slack_ms: u64) -> TestResult {
        for (at_ms, expected) in
            [(end_ms - 20, Output::String("ann".into())), (end_ms + slack_ms, Output::Nil)]
        {
            self.run(at_ms - self.now_ms())?;
            let ticket = self.0.ask(&format!("{:?}", self.leader()?), "get seat0")?;
            self.run(15)?;
            let reply = self.0.world.reply(ticket);
            ensure(reply == Some(&Ok(Answer::Committed(vec![(0, expected)]))), (at_ms, reply))?;
        }
        Ok(())
    }

    /// Counts once under a token, and returns the count, or `None` if the token has expired.
    fn once(&mut self, token: &str, sent_ms: Option<u64>) -> TestResult<Option<i64>> {
        let token =
            Token { key: Key::token(token.to_owned()), sent_ms, purpose: TokenUse::Once { fingerprint: 1 } };
        let steps = vec![Step { position: 0, key: Key::data("n"), op: Op::Increment(1) }];
        let ticket = self.0.world.submit(self.leader()?, Transaction { steps, token: Some(token) });
        self.run(10)?;
        match self.0.world.reply(ticket.ok_or("it is down")?) {
            Some(Ok(Answer::TokenExpired)) => Ok(None),
            Some(Ok(Answer::Committed(outputs))) => match outputs[..] {
                [(_, Output::Integer(count))] => Ok(Some(count)),
                _ => Err("no count".into()),
            },
            other => Err(format!("it has got {other:?}").into()),
        }
    }
}

#[test]
fn a_hold_ends_on_time_whatever_befalls_an_idle_shard() -> TestResult {
    let faults: [fn(&mut Shard) -> TestResult; 5] = [
        |shard| ["s0b", "s0c", "s0a"].iter().try_for_each(|name| shard.restart(&[name], 300)),
        |shard| shard.restart(&["s0a", "s0b"], 3_000),
        |shard| shard.restart(&["s0b", "s0c"], 3_000),
        |shard| {
            shard.0.world.nodes().for_each(|node| shard.0.world.pause(node, 3_000_000));
            Ok(())
        },
        |shard| {
            shard.set_clocks(DAY_MS);
            shard.restart(&["s0a"], 300)?;
            shard.set_clocks(-DAY_MS);
            Ok(())
        },
    ];
    for fault in faults {
        let mut shard = Shard::new()?;
        let end_ms = shard.hold(15_000)?;
        shard.run(9_500)?;
        fault(&mut shard)?;
        shard.expect_end(end_ms, 20)?;
    }
    Ok(())
}

#[test]
fn a_power_cut_adds_little_more_than_its_own_length() -> TestResult {
    let mut shard = Shard::new()?;
    let end_ms = shard.hold(15_000)?;
    shard.run(9_500)?;
    shard.restart(&["s0a", "s0b", "s0c"], 2_000)?;
    shard.expect_end(end_ms, 2_000 + 1_200)
}

/// The others restart and go on from the log, while s0c has counted all through their outage.
#[test]
fn a_replica_that_kept_counting_alone_ends_no_hold_early() -> TestResult {
    let mut shard = Shard::new()?;
    shard.hold(1)?;
    shard.run(100)?;
    let [a, b, c] = [node("s0a")?, node("s0b")?, node("s0c")?];
    for other in [a, b] {
        shard.0.world.cut(other, c, 20_000_000);
        shard.0.world.cut(c, other, 20_000_000);
    }
    shard.run(10_000)?;
    shard.restart(&["s0a", "s0b"], 5_000)?;
    shard.0.world.confirm_not_restored(0);
    shard.run(3_000)?;
    let end_ms = shard.hold(10_000)?;
    shard.run(2_000)?;
    // Only s0c keeps up with the leader, and so is the one to succeed it.
    let leader = shard.leader()?;
    shard.0.world.cut(leader, if leader == a { b } else { a }, 50_000);
    shard.once("nudge", None)?;
    shard.0.world.crash(leader, 0);
    shard.run(500)?;
    ensure(shard.leader()? == c, "that s0c never leads")?;
    shard.expect_end(end_ms, 50)
}

#[test]
fn wrong_clocks_shut_out_no_token_once_corrected() -> TestResult {
    for offset_ms in [DAY_MS, -DAY_MS] {
        let mut shard = Shard::new()?;
        shard.run(1_000)?;
        let (first_ms, kept_ms) = (shard.now_ms(), KEEP_MS - 100);
        ensure(shard.once("first", Some(first_ms))? == Some(1), "no commit")?;
        shard.set_clocks(offset_ms);
        ensure(shard.once("undated", None)? == Some(2), "no commit")?;
        shard.restart(&["s0a"], 300)?;
        shard.run(first_ms + kept_ms - shard.now_ms())?;
        let resent = [shard.once("first", Some(first_ms))?, shard.once("undated", None)?];
        ensure(resent == [Some(1), Some(2)], resent)?;

        shard.run(3 * KEEP_MS)?;
        shard.set_clocks(0);
        shard.run(600)?;
        let answers = [shard.once("new", Some(shard.now_ms() - 50))?, shard.once("first", Some(first_ms))?];
        ensure(answers == [Some(3), None], answers)?;
    }
    Ok(())
}

#[test]
fn clocks_that_jump_ahead_shut_out_no_new_token() -> TestResult {
    let mut shard = Shard::new()?;
    shard.set_clocks(DAY_MS);
    let sent_ms = shard.now_ms();
    assert_eq!(shard.once("first", Some(sent_ms))?, Some(1));
    shard.run(3 * KEEP_MS)?;
    let answers = [shard.once("new", Some(shard.now_ms()))?, shard.once("first", Some(sent_ms))?];
    ensure(answers == [Some(2), None], answers)
}

#[test]
fn a_forgotten_token_stays_expired_when_the_clocks_go_back() -> TestResult {
    let mut shard = Shard::new()?;
    let sent_ms = shard.now_ms();
    assert_eq!(shard.once("first", Some(sent_ms))?, Some(1));
    shard.run(2 * KEEP_MS)?;
    assert_eq!(shard.once("first", Some(sent_ms))?, None);
    shard.set_clocks(-2 * (KEEP_MS as i64));
    shard.restart(&["s0a"], 300)?;
    assert_eq!(shard.once("first", Some(sent_ms))?, None);
    Ok(())
}

/// The leader runs the transaction at once and logs later times after it, but no follower gets any of that for long.
#[test]
fn a_token_is_kept_from_when_its_entry_commits() -> TestResult {
    let mut shard = Shard::new()?;
    shard.run(1_000)?;
    let (leader, cut_ms) = (shard.leader()?, 3 * KEEP_MS / 2);
    let followers: Vec<_> = shard.0.world.nodes().filter(|&node| node != leader).collect();
    followers.iter().for_each(|&node| shard.0.world.crash(node, 0));
    let sent_ms = shard.now_ms();
    for (token, sent_ms) in [("first", None), ("later", Some(sent_ms))] {
        assert!(shard.once(token, sent_ms).is_err(), "it is answered without a majority");
    }
    shard.run(sent_ms + cut_ms - shard.now_ms())?;
    followers.iter().for_each(|&node| shard.0.world.start(node));
    shard.run(KEEP_MS - 500)?;
    assert_eq!(shard.once("other", None)?, Some(3), "the first two have not committed");
    assert_eq!(shard.once("first", None)?, Some(1));
    shard.run(KEEP_MS)?;
    assert_eq!(shard.once("later", Some(sent_ms))?, None, "it is never forgotten");
    Ok(())
}

/// A transaction that has waited for a key with a lifetime reads the time when its turn comes, which may sample the token clock.
#[test]
fn a_token_is_kept_from_its_commit_although_a_sample_was_due_at_its_turn() -> TestResult {
    const SAMPLE_MS: u64 = KEEP_MS / 16;
    const PAUSE_MS: u64 = 400;
    for early_ms in 0..6 {
        let mut settings = Settings { keep_tokens_ms: KEEP_MS, ..settings(1) };
        // So that only requests read the time.
        settings.timing.active_expiry_us = 60_000_000;
        let mut shard = Shard(TestCluster::new(settings)?);
        shard.run(1_400)?;
        let due_ms = shard.now_ms() + SAMPLE_MS;
        shard.hold(60_000)?;
        shard.run(due_ms - early_ms - shard.now_ms())?;
        shard.0.ask("s0b", "append busy0 a")?;
        shard.0.run(3 * DELAY_US / 2)?;
        let sent_ms = Some(shard.now_ms());
        let token = Token { key: Key::token("t"), sent_ms, purpose: TokenUse::Once { fingerprint: 1 } };
        let book = |shard: &mut Shard| {
            shard.0.ask_under(Some(token.clone()), "s0a", "append busy0 b, append seat0 b")
        };
        let first = book(&mut shard)?;
        shard.0.run(DELAY_US + DELAY_US / 4)?;
        for follower in ["s0b", "s0c"] {
            shard.0.world.pause(node(follower)?, PAUSE_MS * 1_000);
        }
        let answer = shard.0.wait_for(first)?;
        shard.run(KEEP_MS - PAUSE_MS / 2)?;
        let again = book(&mut shard)?;
        assert_eq!(shard.0.wait_for(again)?, answer);
    }
    Ok(())
}

/// An entry commits only after a power cut. The shard's time then starts from the log, and leaps as that is replayed.
#[test]
fn a_token_is_kept_from_when_its_entry_commits_after_a_power_cut() -> TestResult {
    let mut settings = Settings { keep_tokens_ms: KEEP_MS, ..settings(1) };
    settings.limits.block_bytes = 1;
    let mut shard = Shard(TestCluster::new(settings)?);
    let leader = shard.leader()?;
    shard.0.world.nodes().filter(|&node| node != leader).for_each(|node| shard.0.world.crash(node, 0));
    for token in ["first", "second", "third", "fourth"] {
        assert!(shard.once(token, None).is_err(), "it is answered without a majority");
        shard.run(280)?;
    }
    shard.0.world.crash(leader, 0);
    shard.0.world.nodes().for_each(|node| shard.0.world.start(node));
    shard.0.run_until("s0a", "has applied")?;
    shard.run(KEEP_MS - 100)?;
    assert_eq!(shard.once("first", None)?, Some(1));
    Ok(())
}

#[test]
fn tokens_are_kept_for_the_longest_time_that_any_replica_is_set_to() -> TestResult {
    let mut shard = Shard::new()?;
    let stale = shard.leader()?;
    let others: Vec<_> =
        shard.0.world.nodes().filter(|&node| node != stale).map(|it| format!("{it:?}")).collect();
    let set_others = |shard: &mut Shard, keep_ms| {
        shard.0.world.set_keep_tokens(keep_ms);
        others.iter().try_for_each(|name| shard.restart(&[name], 100))
    };
    let pass_time = |shard: &mut Shard, name: &str| -> TestResult {
        for number in 0..6 {
            shard.run(KEEP_MS / 2)?;
            shard.once(&format!("{name}{number}"), Some(shard.now_ms()))?;
        }
        ensure(shard.leader()? == stale, "another replica leads")
    };
    set_others(&mut shard, 100 * KEEP_MS)?;
    let sent_ms = shard.now_ms();
    assert_eq!(shard.once("first", Some(sent_ms))?, Some(1));
    pass_time(&mut shard, "raised")?;
    assert_eq!(shard.once("first", Some(sent_ms))?, Some(1));

    set_others(&mut shard, KEEP_MS)?;
    pass_time(&mut shard, "lowered")?;
    assert_eq!(shard.once("first", Some(sent_ms))?, None, "the setting cannot be lowered");
    Ok(())
}

/// A follower sends a steady leader little but acks.
#[test]
fn a_leader_learns_the_longer_time_of_a_replica_that_missed_its_election() -> TestResult {
    let settings = Settings { keep_tokens_ms: KEEP_MS, rollback_tolerance: 0, ..settings(1) };
    let (mut shard, absent) = (Shard(TestCluster::new(settings)?), node("s0c")?);
    shard.0.world.set_keep_tokens(100 * KEEP_MS);
    shard.restart(&["s0c"], 100)?;
    shard.0.world.set_keep_tokens(KEEP_MS);
    for other in ["s0a", "s0b"] {
        shard.0.world.cut(absent, node(other)?, 1_200_000);
    }
    shard.restart(&["s0a"], 0)?;
    shard.run(1_000)?;
    let sent_ms = shard.now_ms();
    assert_eq!(shard.once("first", Some(sent_ms))?, Some(1));
    for number in 0..6 {
        shard.run(KEEP_MS / 2)?;
        shard.once(&format!("later{number}"), Some(shard.now_ms()))?;
    }
    ensure(shard.leader()? == node("s0a")?, "another leader")?;
    assert_eq!(shard.once("first", Some(sent_ms))?, Some(1));
    Ok(())
}

/// Pings ride on the first five messages after a pause. Here those go to other shards and to the first followers.
#[test]
fn and_so_does_one_whose_periodic_load_keeps_its_pings_from_that_replica() -> TestResult {
    for (replicas, shards, last) in [(5, 3, "s0e"), (3, 5, "s0c")] {
        let settings =
            Settings { replicas, keep_tokens_ms: KEEP_MS, rollback_tolerance: 0, ..settings(shards) };
        let (mut shard, absent) = (Shard(TestCluster::new(settings)?), node(last)?);
        shard.0.world.set_keep_tokens(100 * KEEP_MS);
        shard.restart(&[last], 100)?;
        shard.0.world.set_keep_tokens(KEEP_MS);
        for replica in 0..absent.replica {
            shard.0.world.cut(absent, NodeId { shard: 0, replica }, 1_200_000);
        }
        shard.restart(&["s0a"], 0)?;
        let steps = Vec::from_iter((0..shards).map(|shard| format!("set x{shard} a"))).join(", ");
        let load = |shard: &mut Shard, for_ms: u64| {
            (0..for_ms / 10).try_for_each(|_| shard.0.ask("s0a", &steps).and_then(|_| shard.run(10)))
        };
        load(&mut shard, 1_000)?;
        let (key, sent_ms) = (Key::token(shard.0.key("order0")?.name), Some(shard.now_ms()));
        let token = Token { key, sent_ms, purpose: TokenUse::Once { fingerprint: 1 } };
        for _ in 0..2 {
            let ticket = shard.0.ask_under(Some(token.clone()), "s0a", "add n0 1")?;
            load(&mut shard, 3 * KEEP_MS / 2)?;
            shard.0.committed_after_us(ticket)?;
        }
        ensure(shard.leader()? == node("s0a")?, "another leader")?;
    }
    Ok(())
}

#[test]
fn a_read_of_expired_keys_leaves_none_locked_whenever_its_other_shard_dies() -> TestResult {
    let mut stages = Vec::new();
    for delays in 0..16 {
        let mut cluster = TestCluster::new(settings(2))?;
        let set = cluster.ask("s0b", "set x0 a for 30, set x1 a for 30")?;
        cluster.run_until("s0b", &format!("answers #{set}:"))?;
        cluster.run(29 * DELAY_US)?;
        let read = cluster.ask("s0b", "get x0, get x1")?;
        cluster.run(delays * DELAY_US)?;
        let has_met_them = cluster.lines.iter().any(|line| line.text.starts_with("(PostponedForExpiry)"));
        stages.push((has_met_them, cluster.world.reply(read).is_some()));
        for name in ["s1a", "s1b", "s1c"] {
            cluster.world.crash(node(name)?, 100);
        }
        cluster.run(1_000 * DELAY_US)?;
        let write = cluster.ask("s0a", "set x0 b")?;
        cluster.run(1_000 * DELAY_US)?;
        cluster.committed_after_us(write)?;
        ensure(cluster.world.leader(0) == Some(node("s0a")?), "an election")?;
    }
    // The shard has died before the read met the expired keys, while it expired them, and after its answer.
    stages.dedup();
    ensure(stages == [(false, false), (true, false), (true, true)], stages)
}

/// What `steps` see of a lifetime of 1,000 ms, which is given while their part for shard 1 is held back for `held_us`.
fn left_after_waiting(
    steps: &str,
    held_us: u64,
    meanwhile: impl Fn(&mut TestCluster) -> TestResult,
) -> TestResult<i64> {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.world.hold(node("s0b")?, node("s1a")?, held_us);
    let ticket = cluster.ask("s0b", steps)?;
    cluster.run(9 * DELAY_US)?;
    cluster.ask("s0a", "set seat0 ann for 1000")?;
    meanwhile(&mut cluster)?;
    cluster.run(3_000 * DELAY_US)?;
    match cluster.world.reply(ticket) {
        Some(Ok(Answer::Committed(outputs))) => match outputs[..] {
            [(0, Output::Integer(left_ms)), ..] => Ok(left_ms),
            _ => Err(format!("found {outputs:?}").into()),
        },
        other => Err(format!("found {other:?}").into()),
    }
}

#[test]
fn a_transaction_that_has_waited_sees_no_more_of_a_lifetime_than_was_given() -> TestResult {
    for steps in ["pttl seat0, get x1", "pttl seat0, set x1 a", "pttl seat0, append seat0 e, set x1 a"] {
        let left_ms = left_after_waiting(steps, 10 * DELAY_US, |_| Ok(()))?;
        ensure(left_ms == 997, (steps, left_ms))?;
    }
    Ok(())
}

#[test]
fn an_inherited_transaction_sees_no_more_of_a_lifetime_than_was_given() -> TestResult {
    let left_ms = left_after_waiting("pttl seat0, set x1 a", 20 * DELAY_US, |cluster| {
        cluster.run(4 * DELAY_US)?;
        cluster.world.crash(node("s0a")?, 0);
        Ok(())
    })?;
    ensure(left_ms == 839, left_ms)
}

/// The outputs of a block that has waited, and of one that it comes after, which has read the lifetime of `key` and set `mark0`.
fn outputs_of_overlapping_blocks(key: &str) -> TestResult<[Vec<Output>; 2]> {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.ask("s0a", "set seat0 ann for 1000, set berth0 ann for 1000")?;
    cluster.run(20 * DELAY_US)?;
    cluster.world.hold(node("s0b")?, node("s1a")?, 10 * DELAY_US);
    let later = cluster.ask("s0b", "pttl seat0, get mark0, get x1")?;
    cluster.run(9 * DELAY_US)?;
    let earlier = cluster.ask("s0a", &format!("pttl {key}, set mark0 a"))?;
    cluster.run(500 * DELAY_US)?;
    let outputs = |ticket| match cluster.world.reply(ticket) {
        Some(Ok(Answer::Committed(outputs))) => {
            Ok(outputs.iter().map(|(_, output)| output.clone()).collect())
        }
        other => Err(format!("{other:?}")),
    };
    Ok([outputs(later)?, outputs(earlier)?])
}

#[test]
fn a_block_sees_no_more_of_a_lifetime_than_one_that_it_comes_after() {
    assert_no_more_is_left_later(outputs_of_overlapping_blocks("seat0").unwrap());
}

#[test]
fn a_block_sees_no_more_of_a_lifetime_than_an_earlier_one_saw_of_another_key_with_that_deadline() {
    assert_no_more_is_left_later(outputs_of_overlapping_blocks("berth0").unwrap());
}

fn assert_no_more_is_left_later([later, earlier]: [Vec<Output>; 2]) {
    let ([Output::Integer(later_ms), Output::String(_), ..], [Output::Integer(earlier_ms), ..]) =
        (&later[..], &earlier[..])
    else {
        panic!("in another order: {later:?}, {earlier:?}")
    };
    assert!(later_ms <= earlier_ms, "more is left later: {earlier_ms}, then {later_ms}");
}
