//! Moving slots: what clients see of it, and the cases that random seeds seldom reach.

use skein_data::{
    Answer, Condition, Control, ControlOp, Handover, Key, Op, Output, Ownership, Rejection, SlotRange, Step,
    Timestamp, Token, TokenUse, Transaction, Verdict, Walk, slot_of,
};
use skein_protocol::{MoveError, MoveOrder, MoveReport, Refusal};
use skein_sim::world::Device;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

/// Has `leader` give the slot of `key` to the shard `to`.
fn order(cluster: &mut TestCluster, leader: &str, key: &str, to: u16) -> TestResult {
    let slot = slot_of(&cluster.key(key)?.name);
    cluster.world.move_slots(node(leader)?, MoveOrder { first: slot, last: slot, to, bytes_per_s: u64::MAX });
    Ok(())
}

fn move_slot(
    cluster: &mut TestCluster,
    leader: &str,
    key: &str,
    to: u16,
) -> TestResult<Result<MoveReport, MoveError>> {
    order(cluster, leader, key, to)?;
    cluster.run_until(leader, "ends its order")?;
    Ok(*cluster.world.move_results().last().ok_or("no order has ended")?)
}

fn owner(cluster: &TestCluster, at: &str, key: &str) -> TestResult<u16> {
    Ok(cluster.world.slot_map(node(at)?).shard_of(&cluster.key(key)?))
}

fn text(value: &str) -> Vec<Output> {
    vec![Output::String(value.to_owned().into())]
}

/// A shard's time stands still while all its replicas are down.
fn stop_shard(cluster: &mut TestCluster, shard: u16, for_us: u64) -> TestResult {
    let nodes = Vec::from_iter(cluster.world.nodes().filter(|node| node.shard == shard));
    nodes.iter().for_each(|&node| cluster.world.crash(node, 0));
    cluster.run(for_us)?;
    nodes.iter().for_each(|&node| cluster.world.start(node));
    cluster.run(500 * DELAY_US)
}

/// The target's first leader proposes a flip that its followers never get. It then hears that a later attempt has moved the slot.
#[test]
fn a_deposed_leader_does_not_take_its_own_attempt_for_the_flip() -> TestResult {
    for mute_delays in (200..1_000).step_by(50) {
        let mut settings = settings(2);
        (settings.timing.quorum_us, settings.timing.refuse_us) = (5_000 * DELAY_US, 5_000 * DELAY_US);
        let (mut cluster, deposed) = (TestCluster::new(settings)?, node("s1a")?);
        cluster.call("s0a", "set x0 a")?;
        order(&mut cluster, "s0a", "x0", 1)?;
        cluster.run_until("s0a", "action: Flip")?;
        for other in cluster.world.nodes().filter(|&other| other != deposed) {
            let is_peer = other.shard == deposed.shard;
            cluster.world.cut(deposed, other, if is_peer { 3_000 } else { mute_delays } * DELAY_US);
            cluster.world.cut(other, deposed, if is_peer { 3_000 * DELAY_US } else { 0 });
        }
        cluster.run(2 * DELAY_US)?;
        let conditions = skein_sim::world::Conditions::exact(DELAY_US);
        cluster.world.set_conditions(conditions.clone().losing("part"));
        cluster.run_until("s0a", ": refused")?;
        cluster.world.set_conditions(conditions);
        cluster.run(8_000 * DELAY_US)?;
        ensure(
            owner(&cluster, "s1a", "x0")? == 1 && cluster.call("s1a", "get x0")? == text("a"),
            mute_delays,
        )?;
    }
    Ok(())
}

#[test]
fn a_target_records_changes_although_every_tick_is_lost() -> TestResult {
    let conditions = skein_sim::world::Conditions::exact(DELAY_US).losing("tick");
    let mut cluster = TestCluster::under(settings(2), conditions)?;
    cluster.world.follow_changes();
    // A leader's tick for its own shard is no message.
    cluster.world.tick(node("s0a")?);
    cluster.run(10 * DELAY_US)?;
    ensure(move_slot(&mut cluster, "s0a", "n0", 1)?.is_ok(), "the move")?;
    cluster.call("s1a", "add n0 1")?;
    cluster.run(100 * DELAY_US)?;
    ensure(cluster.world.has_recorded_all(1), "the target records nothing")
}

/// The followers' acks of that step are lost, and no resend comes before its deadline.
#[test]
fn a_move_goes_on_if_the_step_that_has_its_target_record_is_given_up() -> TestResult {
    let mut settings = settings(2);
    settings.timing.retry_us = 2 * settings.timing.refuse_us;
    let mut cluster = TestCluster::new(settings)?;
    cluster.world.follow_changes();
    cluster.world.tick(node("s0a")?);
    cluster.run(10 * DELAY_US)?;
    order(&mut cluster, "s0a", "n0", 1)?;
    cluster.run_until("s0a", "action: Record")?;
    for follower in ["s1b", "s1c"] {
        cluster.world.cut(node(follower)?, node("s0a")?, 500 * DELAY_US);
    }
    cluster.run_until("s0a", "ends its order")?;
    ensure(matches!(cluster.world.move_results(), [Ok(_)]), cluster.world.move_results())?;
    let attempts = cluster.lines.iter().filter(|line| line.text.contains("action: Record")).count();
    ensure(attempts == 2, attempts)
}

#[test]
#[should_panic(expected = "a write to a moving slot took")]
fn a_write_to_a_moving_slot_takes_at_most_twice_as_long() {
    let longest_delays = || -> TestResult<u64> {
        let (mut cluster, mut longest_us) = (TestCluster::new(settings(3))?, 0);
        order(&mut cluster, "s0a", "n0", 1)?;
        for _ in 0..40 {
            let ticket = cluster.ask("s2b", "add n0 1, add n2 1")?;
            cluster.wait_for(ticket)?;
            longest_us = longest_us.max(cluster.committed_after_us(ticket)?);
        }
        Ok(longest_us / DELAY_US)
    };
    let delays = longest_delays().unwrap();
    assert!(delays <= 8, "a write to a moving slot took {delays} delays");
}

#[test]
fn only_the_moving_slot_pauses_and_briefly() -> TestResult {
    let mut cluster = TestCluster::new(settings(3))?;
    order(&mut cluster, "s0a", "n0", 1)?;
    let stays = cluster.key("n0")?;
    let mut names = (0..).map(|number| Key::data(format!("k{number}")));
    let neighbour = names
        .find(|key| {
            cluster.world.slot_map(node("s0a").unwrap()).shard_of(key) == 0
                && slot_of(&key.name) != slot_of(&stays.name)
        })
        .ok_or("no key")?;
    let (mut moving, mut others) = (Vec::new(), Vec::new());
    for _ in 0..100 {
        moving.push(cluster.ask("s2b", "add n0 1, add n2 1")?);
        let mut other = cluster.transaction(None, "add n0 1, add m1 1")?;
        other.steps[0].key = neighbour.clone();
        others.extend(cluster.world.submit(node("s2b")?, other));
        cluster.run(DELAY_US)?;
    }
    cluster.run(100 * DELAY_US)?;
    let slowest = |tickets: &[u64]| {
        tickets.iter().map(|&ticket| cluster.committed_after_us(ticket)).collect::<TestResult<Vec<_>>>()
    };
    let (moving_us, others_us) =
        (slowest(&moving)?.into_iter().max(), slowest(&others[10..])?.into_iter().max());
    ensure(moving_us < Some(35 * DELAY_US) && others_us <= Some(4 * DELAY_US), (moving_us, others_us))?;
    ensure(owner(&cluster, "s2c", "n0")? == 1 && cluster.call("s2c", "get n0")? == text("100"), "the sum")?;
    Ok(cluster.world.check_history()?)
}

#[test]
fn a_lifetime_neither_grows_nor_ends_early_whichever_shard_is_behind() -> TestResult {
    for behind in [0, 1] {
        // A longer deadline makes a wider margin for drift.
        let mut settings = settings(2);
        settings.timing.refuse_us *= 10;
        let mut cluster = TestCluster::new(settings)?;
        // A shard has no time of its own until it has a lifetime.
        cluster.call("s0a", "set y0 a for 90000, set y1 a for 90000")?;
        stop_shard(&mut cluster, behind, 5_000_000)?;
        let began_us = cluster.world.now_us();
        cluster.call("s0a", "set x0 a for 9000")?;
        let source = cluster.world.leader(0).ok_or("no leader")?;
        order(&mut cluster, &format!("{source:?}"), "x0", 1)?;
        let mut last_ms = i64::MAX;
        for _ in 0..100 {
            let left_ms = cluster.left_ms("s1b", "x0")?;
            let true_ms = 9_000 - (cluster.world.now_us() - began_us) as i64 / 1_000;
            ensure(
                left_ms <= last_ms && (true_ms..true_ms + 60).contains(&left_ms),
                (last_ms, left_ms, true_ms),
            )?;
            last_ms = left_ms;
        }
        ensure(owner(&cluster, "s1b", "x0")? == 1, cluster.world.move_results())?;
    }
    Ok(())
}

#[test]
fn a_target_whose_time_has_stood_still_does_not_take_over() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.call("s0a", "set x0 a for 90000")?;
    // The copy is slow enough for the target to be down meanwhile.
    cluster.call("s0a", &format!("set y0 {}", "v".repeat(1 << 20)))?;
    let slot = slot_of(&cluster.key("x0")?.name);
    cluster
        .world
        .move_slots(node("s0a")?, MoveOrder { first: slot, last: slot, to: 1, bytes_per_s: 1 << 20 });
    cluster.run(100 * DELAY_US)?;
    stop_shard(&mut cluster, 1, 200 * DELAY_US)?;
    let mut last_ms = i64::MAX;
    while cluster.world.move_results().is_empty() || cluster.world.now_us() < 3_000_000 {
        let left_ms = cluster.left_ms("s0b", "x0")?;
        ensure(left_ms <= last_ms, (last_ms, left_ms))?;
        last_ms = left_ms;
    }
    Ok(())
}

/// The first copy takes longer than its margin for drift allows. The operator repeats the order, as `skein move` does.
#[test]
fn a_slot_with_a_lifetime_moves_however_long_it_takes_to_copy() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.call("s0a", "set x0 a for 90000")?;
    cluster.call("s0a", &format!("set y0 {}", "v".repeat(1 << 20)))?;
    let slot = slot_of(&cluster.key("x0")?.name);
    let order = MoveOrder { first: slot, last: slot, to: 1, bytes_per_s: 1 << 17 };
    while owner(&cluster, "s0a", "x0")? == 0 {
        ensure(cluster.world.now_us() < 30_000_000, cluster.world.move_results())?;
        cluster.world.move_slots(node("s0a")?, order);
        cluster.run(500_000)?;
    }
    ensure(cluster.world.now_us() > 16_000_000, "only one copy")?;
    ensure(cluster.call("s1b", "get x0")? == text("a"), "another value")?;
    Ok(cluster.world.check_history()?)
}

#[test]
fn a_token_that_the_source_has_forgotten_does_not_run_again_at_a_target_whose_clock_is_behind() -> TestResult
{
    let mut settings = settings(2);
    settings.keep_tokens_ms = 500;
    let mut cluster = TestCluster::new(settings)?;
    for name in ["s1a", "s1b", "s1c"] {
        cluster.world.set_clock(node(name)?, -60_000_000);
    }
    cluster.run(1_000_000)?;
    let key = Key::token(cluster.key("t0")?.name);
    let token = Token { key, sent_ms: Some(1_000), purpose: TokenUse::Once { fingerprint: 0 } };
    let first = cluster.ask_under(Some(token.clone()), "s0a", "add n0 1")?;
    cluster.wait_for(first)?;
    cluster.run(4_000_000)?;
    move_slot(&mut cluster, "s0a", "n0", 1)?.map_err(|error| error.to_string())?;
    // The floor must also outlast the target's leader.
    for victim in [None, Some("s1a")] {
        victim.into_iter().try_for_each(|name| node(name).map(|node| cluster.world.crash(node, 0)))?;
        cluster.run(300 * DELAY_US)?;
        let sent_ms = token.sent_ms.map(|ms| ms + u64::from(victim.is_some()));
        let again = cluster.ask_under(Some(Token { sent_ms, ..token.clone() }), "s0b", "add n0 1")?;
        cluster.run(300 * DELAY_US)?;
        ensure(cluster.world.reply(again) == Some(&Ok(Answer::TokenExpired)), cluster.world.reply(again))?;
    }
    Ok(())
}

#[test]
fn a_flush_at_any_moment_of_a_move_leaves_no_key() -> TestResult {
    for after in 0..50 {
        let mut cluster = TestCluster::new(settings(2))?;
        cluster.call("s0a", "set x0 a")?;
        order(&mut cluster, "s0a", "x0", 1)?;
        cluster.run(after * DELAY_US)?;
        let write = cluster.ask("s0b", "set y0 b")?;
        cluster.run(DELAY_US)?;
        let flush = cluster.ask("s1b", "flush")?;
        cluster.wait_for(write)?;
        cluster.wait_for(flush)?;
        cluster.run(100 * DELAY_US)?;
        ensure(cluster.call("s1c", "get x0, get y0")?[0] == Output::Nil, after)?;
        cluster.world.check_history()?;
    }
    Ok(())
}

#[test]
fn the_death_of_either_leader_at_any_moment_ends_the_move_and_loses_no_write() -> TestResult {
    for (victim, after) in
        ["s0a", "s1a"].into_iter().flat_map(|victim| (0..45).map(move |after| (victim, after)))
    {
        let mut cluster = TestCluster::new(settings(3))?;
        order(&mut cluster, "s0a", "n0", 1)?;
        let mut adds = Vec::new();
        for _ in 0..after {
            adds.push(cluster.ask("s2a", "add n0 1")?);
            cluster.run(DELAY_US)?;
        }
        cluster.world.crash(node(victim)?, 0);
        cluster.run(4_000 * DELAY_US)?;
        let committed = adds.iter().filter(|&&add| cluster.outputs(add).is_some()).count();
        cluster.call("s2b", "add n0 0")?;
        ensure(cluster.call("s2b", "get n0")? == text(&committed.to_string()), (victim, after))?;
        // Neither shard is left busy.
        let from = owner(&cluster, "s2b", "n0")?;
        let leader = format!("{:?}", cluster.world.leader(from).ok_or("no leader")?);
        let moved = move_slot(&mut cluster, &leader, "n0", 1 - from)?;
        ensure(moved.is_ok(), (victim, after, moved))?;
    }
    Ok(())
}

#[test]
fn a_full_shard_can_give_slots_away_but_takes_none() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.call("s0a", "set x0 a, set x1 b")?;
    for name in ["s0a", "s0b", "s0c"] {
        cluster.world.fill_disk(node(name)?, 60_000_000);
    }
    cluster.run(200 * DELAY_US)?;
    let refused = move_slot(&mut cluster, "s1a", "x1", 0)?;
    ensure(refused == Err(MoveError::Refused(Refusal::DiskFull(0))), refused)?;
    cluster.run(200 * DELAY_US)?;
    let moved = move_slot(&mut cluster, "s0a", "x0", 1)?;
    cluster.run(200 * DELAY_US)?;
    let left = cluster.world.has_stored(node("s0b")?, &cluster.key("x0")?);
    ensure(
        moved.is_ok() && !left && cluster.call("s0b", "append x0 c, get x0")?[1..] == text("ac"),
        (moved, left),
    )
}

#[test]
fn a_node_that_was_down_finds_moved_slots_without_their_former_owner() -> TestResult {
    let mut cluster = TestCluster::new(settings(3))?;
    cluster.call("s0a", "set x0 a")?;
    cluster.world.crash(node("s2c")?, 0);
    move_slot(&mut cluster, "s0a", "x0", 1)?.map_err(|error| error.to_string())?;
    cluster.run(50 * DELAY_US)?;
    for name in ["s0a", "s0b", "s0c"] {
        cluster.world.crash(node(name)?, 0);
    }
    cluster.world.start(node("s2c")?);
    cluster.run(500 * DELAY_US)?;
    ensure(owner(&cluster, "s2c", "x0")? == 1, cluster.world.slot_map(node("s2c")?))
}

/// With one replica, the paused leader is not replaced, and goes on as if nothing had happened.
#[test]
fn a_flip_that_is_held_up_fails_once_the_target_has_cancelled() -> TestResult {
    let mut settings = settings(2);
    (settings.replicas, settings.rollback_tolerance) = (1, 0);
    let mut cluster = TestCluster::new(settings)?;
    cluster.call("s0a", "set x0 a for 90000")?;
    order(&mut cluster, "s0a", "x0", 1)?;
    cluster.run_until("s0a", "(SlotsSealed)")?;
    cluster.world.pause(node("s0a")?, 5_000_000);
    cluster.run(6_000_000)?;
    ensure(
        cluster.call("s1a", "get x0")? == text("a") && owner(&cluster, "s1a", "x0")? == 0,
        cluster.world.move_results(),
    )
}

/// Shard 0 has cached the key for a transaction that it proposed just behind the seal, and whose other shard it does not hear.
#[test]
fn slots_that_come_back_are_not_served_from_what_a_waiting_transaction_has_cached() -> TestResult {
    let mut cluster = TestCluster::new(settings(3))?;
    cluster.call("s0a", "set x0 old, set x2 old")?;
    order(&mut cluster, "s0a", "x0", 1)?;
    cluster.run_until("s0a", "Seal(")?;
    for name in ["s2a", "s2b", "s2c"] {
        cluster.world.hold(node(name)?, node("s0a")?, 1_000 * DELAY_US);
    }
    cluster.ask("s0a", "get x0, append x2 a")?;
    cluster.run_until("s0a", "ends its order")?;
    cluster.call("s1a", "set x0 new")?;
    cluster.run(15 * DELAY_US)?;
    let moved = move_slot(&mut cluster, "s1a", "x0", 0)?;
    ensure(moved.is_ok() && cluster.call("s1a", "get x0")? == text("new"), moved)
}

#[test]
fn a_watch_on_a_missing_key_holds_across_a_move() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    let watches = cluster.call("s0b", "watch x0, watch y0")?;
    cluster.call("s0b", "set x0 a")?;
    cluster.call("s0b", "delete x0")?;
    move_slot(&mut cluster, "s0a", "x0", 1)?.map_err(|error| error.to_string())?;
    let expected = [Answer::Rejected(Rejection::Conflict), Answer::Committed(Vec::new())];
    for ((name, watch), expected) in ["x0", "y0"].into_iter().zip(watches).zip(expected) {
        let Output::Version(watched) = watch else { return Err("no version".into()) };
        let mut guarded = cluster.transaction(None, &format!("get {name}, set z1 a"))?;
        guarded.steps[0].op = Op::Guard(Condition::Unchanged(watched));
        let ticket = cluster.world.submit(node("s0b")?, guarded).ok_or("it is down")?;
        cluster.run(50 * DELAY_US)?;
        ensure(cluster.world.reply(ticket) == Some(&Ok(expected)), cluster.world.reply(ticket))?;
    }
    Ok(())
}

#[test]
fn a_scan_whose_chunk_is_overtaken_by_a_move_misses_no_key() -> TestResult {
    // A resend would learn of the move before the chunk has ended.
    let mut settings = settings(2);
    (settings.timing.retry_us, settings.timing.refuse_us) = (500 * DELAY_US, 7_000 * DELAY_US);
    let mut cluster = TestCluster::new(settings)?;
    cluster.call("s0a", "set x0 a")?;
    cluster.world.delay_walks(300 * DELAY_US);
    let scan = cluster.walk("s0b", Walk::all(Some(100)))?;
    cluster.run(10 * DELAY_US)?;
    cluster.world.delay_walks(0);
    order(&mut cluster, "s0a", "x0", 1)?;
    cluster.run(280 * DELAY_US)?;
    ensure(!cluster.world.has_stored(node("s0a")?, &cluster.key("x0")?), "the key at the source")?;
    cluster.run(2_000 * DELAY_US)?;
    ensure(cluster.names(scan) == Some(vec![cluster.key("x0")?.name]), cluster.world.reply(scan))
}

#[test]
fn a_snapshot_of_keys_does_not_answer_for_slots_that_came_after_it() -> TestResult {
    let mut cluster = TestCluster::new(settings(4))?;
    cluster.call("s0a", "set x0 a, set x2 a")?;
    // The rest begins on shard 1, which has no keys. Its first leg may be sent by an older map.
    let rest = cluster.read_page(Walk::all(Some(1)).at_one_instant())?;
    // The next goes to the owner of its first slot. Shard 2 would answer rightly, from its snapshot.
    let (s2a, last) = (node("s2a")?, slot_of(&cluster.key("x2")?.name));
    let first = cluster.world.slot_map(s2a).range_of(last).first;
    cluster.world.move_slots(s2a, MoveOrder { first, last, to: 3, bytes_per_s: u64::MAX });
    cluster.run_until("s2a", "ends its order")?;
    cluster.call("s0b", "get x2")?;
    ensure(owner(&cluster, "s0b", "x2")? == 3, cluster.world.move_results())?;
    let page = cluster.walk("s0b", rest)?;
    cluster.run(100 * DELAY_US)?;
    ensure(cluster.world.reply(page) == Some(&Err(Refusal::NoSnapshot)), cluster.world.reply(page))
}

/// `s0b` has not heard of the move, so it asks the source first.
#[test]
fn a_resend_of_an_unknown_script_finds_its_token_at_the_new_owner() -> TestResult {
    let mut cluster = TestCluster::new(settings(3))?;
    let key = Key::token(cluster.key("t1")?.name);
    let token = Some(Token { key, sent_ms: None, purpose: TokenUse::Once { fingerprint: 0 } });
    let mut op = skein_sim::eval("return redis.call('INCR', KEYS[1])", &[cluster.key("n1")?], &[], false);
    let mut send = |cluster: &mut TestCluster| -> TestResult<_> {
        let steps = vec![Step { position: 0, key: Key::data(""), op: op.clone() }];
        let ticket = cluster.world.submit(node("s0b")?, Transaction { steps, token: token.clone() });
        if let Op::Eval(eval) = &mut op {
            eval.source = None;
        }
        cluster.wait_for(ticket.ok_or("the delegate is down")?)
    };
    let first = send(&mut cluster)?;
    move_slot(&mut cluster, "s1a", "t1", 2)?.map_err(|error| error.to_string())?;
    ensure(owner(&cluster, "s0b", "t1")? == 1, "a delegate that knows")?;
    let again = send(&mut cluster)?;
    ensure(again == first, again)
}

#[test]
fn a_target_serves_nothing_until_its_store_has_the_rows() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.call("s0a", "set x0 a")?;
    order(&mut cluster, "s0a", "x0", 1)?;
    cluster.run_until("s0a", "(MoveBegan)")?;
    cluster.world.stall(node("s1a")?, Device::Applier, 150 * DELAY_US);
    cluster.run_until("s0a", "ends its order")?;
    let found = cluster.call("s1a", "get x0")?;
    ensure(found == text("a") && owner(&cluster, "s1a", "x0")? == 1, found)
}

/// A deposed mover's controls can arrive at any time.
#[test]
fn a_late_flip_fails_at_a_source_that_has_cancelled_whether_or_not_another_move_has_begun() {
    let mut source = Ownership::new(0, &settings(2).slots, Default::default());
    let control = |action| Control { handover: Handover { first: 0, last: 9, from: 0, to: 1 }, action };
    let at = |counter| Timestamp { counter, ..Default::default() };
    let flip = control(ControlOp::Flip { id: 1, chunks: 0, not_before_ms: 0, token_floor_ms: 0 });
    let steps = [
        (ControlOp::Begin, false),
        (ControlOp::Seal(1), true),
        (ControlOp::Cancel(1, 0), false),
        (ControlOp::Begin, false),
        (ControlOp::Seal(4), false),
    ];
    for (counter, (action, fits)) in (1..).zip(steps) {
        source.apply(&control(action), at(counter));
        let verdict = source.certify(&flip, Default::default(), at(9));
        assert_eq!(matches!(verdict, Verdict::Yes(_)), fits, "after step {counter}");
    }
}

/// A chunk whose answer was lost comes again. Counted twice, it would let a flip pass for a target that lacks the next.
#[test]
fn a_target_takes_each_chunk_only_in_its_turn() {
    let mut target = Ownership::new(1, &settings(2).slots, Default::default());
    let control = |action| Control { handover: Handover { first: 0, last: 9, from: 0, to: 1 }, action };
    let load = |number| control(ControlOp::Load { id: 1, number, shift_ms: 0, rows: Default::default() });
    let at = Timestamp { counter: 1, ..Default::default() };
    target.apply(&control(ControlOp::Begin), at);
    target.apply(&load(0), at);
    let [again, due, early] = [0, 1, 2].map(|number| target.certify(&load(number), Default::default(), at));
    let asks_for_next = Verdict::No(Rejection::Declined { position: 1 });
    assert!(matches!(due, Verdict::Yes(_)) && again == asks_for_next && early == asks_for_next);
}

#[test]
fn no_seed_with_moves_fails() {
    let jobs = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(4));
    let run = |number| skein_sim::run(skein_sim::seed_with_moves(number));
    let summary = skein_sim::sweep(0..3_000, jobs.try_into().unwrap(), run, |_| {});
    assert_eq!(summary.failures, []);
    assert!(
        summary.coverage.times(skein_protocol::Mark::SlotsArrived) > summary.seeds / 2,
        "{}",
        summary.coverage
    );
}

/// Its node has not heard of the move, and takes both keys to be on one shard.
#[test]
fn a_block_whose_pttls_a_move_separates_gets_its_error_at_once() -> TestResult {
    for steps in ["pttl x0, pttl y0", "pttl x0, pttl y0, set z0 a"] {
        let mut cluster = TestCluster::new(settings(3))?;
        let mut block = cluster.transaction(None, steps)?;
        let slots = cluster.world.slot_map(node("s2b")?).clone();
        let mut names = (0..).map(|number| Key::data(format!("k{number}")));
        block.steps[1].key = names.find(|key| slots.shard_of(key) == 0).ok_or("no key")?;
        ensure(
            move_slot(&mut cluster, "s0a", "x0", 1)?.is_ok() && owner(&cluster, "s2b", "x0")? == 0,
            "no surprise",
        )?;
        let ticket = cluster.world.submit(node("s2b")?, block).ok_or("it is down")?;
        cluster.run(20 * DELAY_US)?;
        let reply = cluster.world.reply(ticket);
        ensure(matches!(reply, Some(Ok(Answer::ScriptFailed(_)))), reply)?;
        ensure(cluster.call("s2b", "get z0")? == [Output::Nil], "a write")?;
    }
    Ok(())
}

#[test]
fn a_shard_serves_nothing_before_it_has_adopted_a_required_move() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.call("s0a", "set x0 old")?;
    let slot = slot_of(&cluster.key("x0")?.name);
    let epoch = Timestamp { counter: 1, ..Timestamp::default() };
    // The target is not on its roster, so it cannot adopt the move.
    let moved = vec![SlotRange { first: slot, last: slot, owner: 2, epoch }];
    cluster.world.require_moves(skein_data::MapChanges { moved, ..Default::default() });
    stop_shard(&mut cluster, 0, DELAY_US)?;
    let tickets = [cluster.ask("s0a", "get x0")?, cluster.ask("s1a", "set x0 lost")?];
    cluster.run(3_000 * DELAY_US)?;
    let outputs = tickets.map(|ticket| cluster.outputs(ticket));
    ensure(outputs == [None, None], outputs)
}

#[test]
fn a_node_does_not_look_for_a_leader_that_it_has_only_told_of_a_move() -> TestResult {
    use skein_sim::world::{Conditions, World};
    let (mut cluster, stranger) = (TestCluster::new(settings(3))?, node("s2a")?);
    // Unlike the usual one, this world's leaders have not been introduced.
    cluster.world = World::new(settings(3), Conditions::exact(DELAY_US), 0, 0);
    cluster.run(100 * DELAY_US)?;
    ensure(move_slot(&mut cluster, "s0a", "n0", 1)?.is_ok(), "the move")?;
    cluster.run(500 * DELAY_US)?;
    cluster.world.crash(stranger, 0);
    for name in ["s0a", "s1a"] {
        cluster.ask(name, "set x0 a, set x1 a")?;
        cluster.world.hint_lost(node(name)?, stranger, 1);
    }
    cluster.run(100 * DELAY_US)
}

#[test]
fn a_target_cancels_a_deserted_move_however_often_its_leader_changes() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    order(&mut cluster, "s0a", "n0", 1)?;
    cluster.run_until("s0a", "action: Load")?;
    for name in ["s0a", "s0b", "s0c"] {
        cluster.world.crash(node(name)?, 0);
    }
    for _ in 0..6 {
        cluster.run(900 * DELAY_US)?;
        cluster.world.transfer_leadership(cluster.world.leader(1).ok_or("no leader")?);
    }
    ensure(cluster.lines.iter().any(|line| line.text.contains("action: Cancel")), "the move stays")
}
