//! A process that stops beside a dead peer leaves its seal with another, so its machine may reboot. Only one disk gets that back.

use skein_protocol::NodeId;
use skein_sim::Disk;
use skein_sim::world::Conditions;

use crate::cluster::{DELAY_US, TestResult, ensure};
use crate::seals::{A, B, C, ensure_waits, on_both_disks, restart_process};
use crate::shard::Shard;

impl Shard {
    /// Stops the process cleanly, and returns a copy of its disk.
    fn stop(&mut self, node: NodeId) -> TestResult<Disk> {
        self.0.world.deposit_seal(node);
        self.run(300)?;
        self.0.world.kill(node, 0);
        Ok(self.0.world.disk(node))
    }

    fn reboot(&mut self, node: NodeId) -> TestResult {
        self.0.world.crash(node, 0);
        self.0.world.start(node);
        self.run(900)
    }

    /// `a` leaves its seal with `b`, while `c` is cut off.
    fn deposit_with_b(&mut self) -> TestResult<Disk> {
        self.connect(&["ab"])?;
        let copy = self.stop(A)?;
        ensure(!self.0.world.has_seal(A), "a seal on both machines")?;
        Ok(copy)
    }

    /// `a` commits the write with `c` alone. Then `c` dies, and the copy turns up beside `b`.
    fn try_the_copy(&mut self, copy: Disk) -> TestResult {
        self.connect(&["ac"])?;
        self.run(2_000)?;
        self.write("s0c")?;
        self.kill("s0c")?;
        self.restart_from("s0a", copy)?;
        self.connect(&["abc"])?;
        ensure_waits(self, &["s0a"], "s0b")?;
        let reclaimed = self.0.lines.iter().filter(|line| line.text.contains("SealReclaimed")).count();
        ensure(reclaimed <= 1, "a seal that was returned twice")?;
        self.0.world.start(C);
        self.find_the_write()
    }
}

#[test]
fn beside_a_dead_peer_each_machine_reboots_in_turn() -> TestResult {
    on_both_disks(|mut shard| {
        shard.lose(&["s0c"])?;
        shard.write("s0a")?;
        for node in [A, B, B, A] {
            shard.stop(node)?;
            shard.reboot(node)?;
            shard.read_the_write("s0a")?;
        }
        Ok(())
    })
}

#[test]
fn so_it_does_if_its_only_peer_stalls_just_then() -> TestResult {
    for (node, peer) in [(A, B), (B, A)] {
        let mut shard = Shard::new(3)?;
        shard.lose(&["s0c"])?;
        shard.write("s0a")?;
        shard.0.world.pause(peer, 700 * DELAY_US);
        shard.0.world.deposit_seal(node);
        shard.run(700)?;
        shard.stop(node)?;
        shard.reboot(node)?;
        shard.read_the_write("s0a")?;
    }
    Ok(())
}

#[test]
fn so_it_does_among_five_beside_two_dead_peers() -> TestResult {
    let mut shard = Shard::new(5)?;
    shard.lose(&["s0d", "s0e"])?;
    shard.write("s0a")?;
    for node in [A, B, C] {
        shard.stop(node)?;
        shard.reboot(node)?;
        shard.read_the_write("s0c")?;
    }
    Ok(())
}

#[test]
fn while_all_peers_are_up_the_seal_stays_on_its_machine() -> TestResult {
    let mut shard = Shard::new(3)?;
    shard.write("s0a")?;
    shard.stop(A)?;
    ensure(shard.0.world.has_seal(A), "no seal")
}

#[test]
fn nor_does_it_leave_if_all_peers_answer_late() -> TestResult {
    let mut shard = Shard::new(3)?;
    shard.write("s0a")?;
    shard.0.world.pause(B, 500 * DELAY_US);
    shard.0.world.pause(C, 550 * DELAY_US);
    shard.0.world.deposit_seal(A);
    shard.run(550)?;
    shard.stop(A)?;
    ensure(shard.0.world.has_seal(A), "no seal")
}

#[test]
fn the_keepers_process_may_restart_and_the_network_may_come_up_late() -> TestResult {
    on_both_disks(|mut shard| {
        shard.write("s0a")?;
        shard.deposit_with_b()?;
        shard.stop(B)?;
        shard.0.world.start(B);
        shard.connect(&[])?;
        for _ in 0..2 {
            shard.reboot(A)?;
            shard.run(5_000)?;
        }
        shard.connect(&["ab"])?;
        shard.run(900)?;
        shard.read_the_write("s0a")
    })
}

#[test]
fn if_the_keeper_reboots_too_or_dies_an_operator_can_still_confirm() -> TestResult {
    for (links, absent) in [("ab", "s0c"), ("ac", "s0b")] {
        let mut shard = Shard::new(3)?;
        shard.write("s0a")?;
        shard.deposit_with_b()?;
        shard.connect(&[links])?;
        shard.reboot(B)?;
        shard.reboot(A)?;
        ensure(!shard.0.world.has_seal(A), "a seal from a keeper that has rebooted")?;
        shard.confirm_without(&[absent], "s0a")?;
        shard.read_the_write("s0a")?;
    }
    Ok(())
}

#[test]
fn an_exact_copy_does_not_get_the_seal_again() -> TestResult {
    let keeper_faults: [fn(&mut Shard); 2] = [|_| {}, |shard| restart_process(&mut shard.0.world, B)];
    keeper_faults.into_iter().try_for_each(|fault| {
        on_both_disks(|mut shard| {
            let copy = shard.deposit_with_b()?;
            shard.reboot(A)?;
            fault(&mut shard);
            shard.run(900)?;
            shard.try_the_copy(copy)
        })
    })
}

/// `a` is confirmed beside `c` while `b` keeps its seal, so that statement is false. It costs a write only if a copy from that very stop
/// reaches `b` before `a` or `c` does. Those two then see nothing but a planned reboot.
#[test]
fn a_seal_that_was_never_fetched_is_harmless_once_its_keeper_has_heard_a_peer() -> TestResult {
    let play = |links| {
        let mut shard = Shard::new(3)?;
        let copy = shard.deposit_with_b()?;
        shard.connect(&["ac"])?;
        shard.reboot(A)?;
        shard.confirm_without(&["s0b"], "s0a")?;
        shard.connect(&["ac", links])?;
        shard.run(900)?;
        shard.try_the_copy(copy)
    };
    ["ab", "bc"].into_iter().try_for_each(play)?;
    let unheard = play("b").map_err(|error| error.to_string());
    ensure(
        unheard.as_ref().is_err_and(|error| error.contains("Durability") || error.contains("is lost")),
        unheard,
    )
}

/// The keeper's answers are lost, so the seal is handed over again. Those messages come after it has been returned.
#[test]
fn a_late_message_does_not_deposit_it_again() -> TestResult {
    let mut shard = Shard::new(3)?;
    shard.connect(&["ab"])?;
    shard.0.world.deposit_seal(A);
    shard.0.run_until("s0a", "SealDeposited")?;
    shard.0.world.cut(B, A, 100 * DELAY_US);
    shard.0.world.lengthen(A, B, 700 * DELAY_US);
    shard.run(100)?;
    shard.0.world.lengthen(A, B, 0);
    let copy = shard.back_up("s0a")?;
    shard.reboot(A)?;
    let last = |text| shard.0.lines.iter().rposition(|line| line.text.contains(text));
    ensure(last("SealReclaimed").is_some_and(|at| Some(at) < last("Custody(Hand")), "no late message")?;
    shard.try_the_copy(copy)
}

#[test]
fn a_copy_from_an_earlier_stop_does_not_get_a_later_seal() -> TestResult {
    let mut shard = Shard::new(3)?;
    let copy = shard.deposit_with_b()?;
    shard.reboot(A)?;
    shard.write("s0a")?;
    let volume = shard.deposit_with_b()?;
    shard.restart_from("s0a", copy)?;
    shard.0.run_until("s0a", "Custody(Denied")?;
    ensure_waits(&mut shard, &["s0a"], "s0b")?;
    shard.restart_from("s0a", volume)?;
    shard.find_the_write()
}

/// `a` has been killed after the last save of a stop, but before it could hand its seal to `b`.
fn cut_a_stop_short() -> TestResult<Shard> {
    for after in 140..200 {
        let mut shard = Shard::new(3)?;
        shard.0.world.set_conditions(Conditions::exact(DELAY_US).with_disk_latency(3 * DELAY_US));
        shard.connect(&["ab"])?;
        shard.0.world.deposit_seal(A);
        shard.run(after)?;
        shard.0.world.pause(A, 100 * DELAY_US);
        shard.run(50)?;
        shard.0.world.kill(A, 0);
        if shard.0.world.names_a_deposit(A) && shard.0.world.has_seal(A) {
            return Ok(shard);
        }
    }
    Err("no kill came at that instant".into())
}

/// The keeper offers the same ticket for the next stop.
#[test]
fn a_copy_from_a_stop_that_was_cut_short_does_not_get_a_later_seal() -> TestResult {
    let mut shard = cut_a_stop_short()?;
    let copy = shard.back_up("s0a")?;
    shard.0.world.start(A);
    shard.connect(&["ac"])?;
    shard.run(2_000)?;
    shard.write("s0c")?;
    shard.kill("s0c")?;

    // `b` hears the question, but nothing of the write.
    shard.connect(&["ab"])?;
    shard.0.world.deposit_seal(A);
    shard.0.run(3 * DELAY_US / 2)?;
    shard.0.world.cut(A, B, 200 * DELAY_US);
    shard.stop(A)?;
    ensure(shard.0.lines.iter().any(|line| line.text.contains("Custody(Taken")), "no deposit")?;

    shard.restart_from("s0a", copy)?;
    ensure_waits(&mut shard, &["s0a"], "s0b")?;
    shard.0.world.start(C);
    shard.find_the_write()
}

#[test]
fn a_process_that_has_given_its_seal_away_acks_nothing() -> TestResult {
    let mut shard = Shard::new(3)?;
    shard.connect(&["ab"])?;
    shard.0.world.deposit_seal(A);
    shard.0.run_until("s0a", "SealDeposited")?;
    let write = shard.0.ask("s0b", "set x0 a")?;
    shard.run(3_000)?;
    ensure(shard.0.committed_after_us(write).is_err(), "a commit that a copy with the seal would lack")
}

#[test]
fn a_disk_that_has_lost_blocks_claims_nothing() -> TestResult {
    let mut shard = Shard::new(3)?;
    shard.write("s0a")?;
    shard.deposit_with_b()?;
    shard.0.world.truncate_log(A, 1);
    shard.reboot(A)?;
    ensure(!shard.0.lines.iter().any(|line| line.text.contains("Custody(Claim")), "a claim")?;
    shard.find_the_write()
}

/// The clone gets the seal, and commits the write with `c`. The first machine has not rebooted.
#[test]
fn a_clone_that_gets_the_seal_leaves_none_for_the_original() -> TestResult {
    let mut shard = Shard::new(3)?;
    shard.connect(&["ac"])?;
    shard.0.world.deposit_seal(A);
    shard.run(300)?;
    let clone = shard.back_up("s0a")?;
    shard.0.world.duplicate(A, [0, 0]);
    shard.restart_from("s0a", clone)?;
    shard.run(2_000)?;
    shard.write("s0c")?;
    shard.lose(&["s0a", "s0c"])?;
    shard.0.world.reroute(0, [100, 100]);
    shard.connect(&["abc"])?;
    // At first the process that made the deposit still runs.
    shard.run(2_000)?;
    shard.read_nothing_stale("s0b")?;
    shard.0.world.resume_spare(0);
    ensure_waits(&mut shard, &["s0z"], "s0b")
}

#[test]
fn the_process_may_be_killed_at_any_instant_of_its_stop_under_writes() -> TestResult {
    for after in 140..200 {
        let mut shard = Shard::new(3)?;
        shard.0.world.set_conditions(Conditions::exact(DELAY_US).with_disk_latency(3 * DELAY_US));
        shard.connect(&["ab"])?;
        shard.0.world.deposit_seal(A);
        for _ in 0..after {
            shard.0.ask("s0b", "add n0 1")?;
            shard.run(1)?;
        }
        shard.0.world.kill(A, 0);
        let copy = shard.back_up("s0a")?;
        shard.0.world.start(A);
        shard.run(900)?;
        ensure(!shard.is_recovering("s0a")?, after)?;
        shard.try_the_copy(copy)?;
        shard.0.world.check_history()?;
    }
    Ok(())
}

/// No machine reboots, so the shard must need nobody.
#[test]
fn the_keeper_may_be_killed_or_cut_off_at_any_instant_of_a_stop() -> TestResult {
    let faults: [fn(&mut Shard) -> TestResult; 2] = [
        |shard| shard.connect(&[]),
        |shard| {
            shard.0.world.kill(B, 0);
            Ok(())
        },
    ];
    for (after, fault) in (0..4).chain(145..160).flat_map(|after| faults.map(|fault| (after, fault))) {
        let mut shard = Shard::new(3)?;
        shard.connect(&["ab"])?;
        shard.0.world.deposit_seal(A);
        shard.run(after)?;
        fault(&mut shard)?;
        let copy = shard.stop(A)?;
        shard.connect(&["ab"])?;
        [A, B].into_iter().for_each(|node| restart_process(&mut shard.0.world, node));
        shard.run(900)?;
        ensure(!shard.is_recovering("s0a")?, after)?;
        shard.try_the_copy(copy)?;
    }
    Ok(())
}

#[test]
fn either_process_may_be_killed_while_the_seal_is_on_its_way_back() -> TestResult {
    [A, B].into_iter().try_for_each(|killed| {
        on_both_disks(|mut shard| {
            let copy = shard.deposit_with_b()?;
            shard.cut("b", "a")?;
            shard.reboot(A)?;
            restart_process(&mut shard.0.world, killed);
            shard.connect(&["ab"])?;
            shard.run(900)?;
            ensure(!shard.is_recovering("s0a")?, killed)?;
            shard.try_the_copy(copy)
        })
    })
}

/// For all that the keeper can tell, another machine still has the seal.
#[test]
fn a_disk_from_a_stop_that_was_cut_short_hands_nothing_over() -> TestResult {
    let mut shard = cut_a_stop_short()?;
    shard.reboot(A)?;
    ensure_waits(&mut shard, &["s0a"], "s0b")
}

#[test]
fn a_process_that_stops_before_it_has_recovered_does_not_become_a_follower() -> TestResult {
    let mut shard = Shard::new(3)?;
    shard.write("s0a")?;
    shard.connect(&["ab"])?;
    shard.0.world.lengthen(B, A, 100 * DELAY_US);
    restart_process(&mut shard.0.world, A);
    shard.0.world.deposit_seal(A);
    shard.0.run_until("s0a", "Custody(Offer")?;
    shard.cut("b", "a")?;
    shard.0.run_until("s0a", "SealDeposited")?;
    ensure(shard.is_recovering("s0a")?, "a follower that has not recovered")?;
    shard.0.world.lengthen(B, A, 0);
    shard.run(200)?;
    shard.connect(&["ab"])?;
    shard.reboot(A)?;
    shard.read_the_write("s0a")
}
