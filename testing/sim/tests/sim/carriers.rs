//! Followers that carry the packets of a leader which is over its budget.

use std::collections::BTreeSet;

use skein_data::Level;
use skein_protocol::{NodeId, PacketBudget, Settings, Ticket};
use skein_sim::world::{Conditions, Topic};

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

/// A transaction of several shards begins this often, so that no two share a packet.
const GAP_US: u64 = 12 * DELAY_US;

/// The stage's leader `s0a` sends 167 packets a second, half of which are urgent.
const AMPLE: PacketBudget = PacketBudget { all: 400, urgent: 400 };
const PATIENT: PacketBudget = PacketBudget { all: 20, ..AMPLE };
const URGENT: PacketBudget = PacketBudget { all: 20, urgent: 20 };

const TWO_SHARDS: &str = "set #x0 a, set #x1 a";
const THREE_SHARDS: &str = "set #x0 a, set #x1 a, set #x2 a";

struct Stage {
    cluster: TestCluster,
    /// What `s0a` is asked again and again. Each time, `#` stands for a new number.
    text: &'static str,
    asked: u64,
}

impl Stage {
    fn new(budget: PacketBudget, text: &'static str) -> TestResult<Self> {
        Self::with(Settings { packet_budget: Some(budget), ..settings(3) }, text)
    }

    fn with(mut settings: Settings, text: &'static str) -> TestResult<Self> {
        settings.timing.pace_us = DELAY_US;
        let mut stage = Self { cluster: TestCluster::new(settings)?, text, asked: 0 };
        stage.run(60)?;
        stage.cluster.lines.clear();
        Ok(stage)
    }

    /// Asks so many times, and keeps all leaders busy with transactions of their own.
    fn run(&mut self, times: u64) -> TestResult<Vec<Ticket>> {
        let mut tickets = Vec::new();
        for _ in 0..times {
            self.asked += 1;
            tickets.push(self.cluster.ask("s0a", &self.text.replace('#', &format!("k{}", self.asked)))?);
            for _ in 0..GAP_US / DELAY_US {
                for (shard, n) in (0..3).flat_map(|shard| (0..3).map(move |n| (shard, n))) {
                    self.cluster.ask(&format!("s{shard}a"), &format!("set own{n}x{shard} a"))?;
                }
                self.cluster.run(DELAY_US)?;
            }
        }
        Ok(tickets)
    }

    /// Their waits in delays, the longest first.
    fn waits(&mut self, tickets: &[Ticket]) -> TestResult<Vec<u64>> {
        while tickets.iter().any(|&ticket| self.cluster.world.reply(ticket).is_none()) && self.asked < 400 {
            self.run(1)?;
        }
        let waits = tickets.iter().map(|&it| Ok(self.cluster.committed_after_us(it)?.div_ceil(DELAY_US)));
        let mut waits: Vec<_> = waits.collect::<TestResult<_>>()?;
        waits.sort_unstable_by(|a, b| b.cmp(a));
        Ok(waits)
    }

    /// For one transaction: how many packets reach leaders from other shards, and the longest wait.
    fn measure(&mut self) -> TestResult<(usize, u64)> {
        let tickets = self.run(20)?;
        let from_outside = self.cluster.lines.iter().filter(|line| {
            let sender = line.text.strip_prefix("from s");
            line.node.replica == 0 && sender.is_some_and(|it| !it.starts_with(&line.node.shard.to_string()))
        });
        let packets = BTreeSet::from_iter(from_outside.map(|line| (line.at_us, line.node, &line.text[..8])));
        Ok(((packets.len() + 10) / 20, self.waits(&tickets)?[0]))
    }

    fn has_marked(&self, mark: &str) -> bool {
        self.cluster.lines.iter().any(|line| line.topic == Topic::Mark && line.text.contains(mark))
    }

    fn has_parcels(&self) -> bool {
        self.cluster.lines.iter().any(|line| line.topic == Topic::Message("parcel"))
    }
}

#[test]
fn what_no_client_waits_for_is_carried_first_and_costs_no_client_a_delay() -> TestResult {
    for (text, usual, relieved) in [(TWO_SHARDS, 3, 2), (THREE_SHARDS, 10, 6)] {
        let found = [Stage::new(AMPLE, text)?.measure()?, Stage::new(PATIENT, text)?.measure()?];
        ensure(found == [(usual, found[0].1), (relieved, found[0].1)], found)?;
    }
    Ok(())
}

#[test]
fn a_leader_far_over_its_budget_gives_up_all_its_packets_for_a_few_delays() -> TestResult {
    let found = [Stage::new(AMPLE, TWO_SHARDS)?.measure()?, Stage::new(URGENT, TWO_SHARDS)?.measure()?];
    ensure(found[1].0 == 0 && found[1].1 <= found[0].1 + 6, found)
}

#[test]
fn once_it_is_quiet_again_a_commit_takes_three_delays() -> TestResult {
    let Stage { mut cluster, .. } = Stage::new(URGENT, TWO_SHARDS)?;
    cluster.run(1_500_000)?;
    let ticket = cluster.ask("s0a", "set x0 a, set x1 a")?;
    cluster.run(20 * DELAY_US)?;
    let wait_us = cluster.committed_after_us(ticket)?;
    ensure(wait_us <= 3 * DELAY_US, wait_us)
}

#[test]
fn nothing_is_carried_below_level_4() -> TestResult {
    let settings = Settings { packet_budget: Some(URGENT), level: Level::OLDEST, ..settings(3) };
    let mut stage = Stage::with(settings, TWO_SHARDS)?;
    stage.run(20)?;
    let is_new = |topic| matches!(topic, Topic::Message("parcel" | "carriers"));
    ensure(!stage.cluster.lines.iter().any(|line| is_new(line.topic)), ())
}

#[test]
fn a_carrier_that_stalls_or_dies_is_left_within_milliseconds() -> TestResult {
    // These are the carriers between the two shards, on either side.
    for (carrier, dies) in [("s0c", false), ("s1b", false), ("s0c", true), ("s1b", true)] {
        let mut stage = Stage::new(URGENT, TWO_SHARDS)?;
        let usual = stage.measure()?.1;
        match dies {
            true => stage.cluster.world.crash(node(carrier)?, 0),
            false => stage.cluster.world.pause(node(carrier)?, 20 * DELAY_US),
        }
        let tickets = stage.run(10)?;
        let waits = stage.waits(&tickets)?;
        let is_quick = waits[0] <= usual + 7 && waits[1] <= usual;
        ensure(is_quick && stage.has_marked("ParcelResent"), (carrier, dies, usual, waits))?;
        ensure(!stage.has_marked("StatusQueried"), (carrier, dies))?;
    }
    Ok(())
}

#[test]
fn a_carrier_that_is_cut_off_from_the_other_shard_delays_only_the_first_transactions() -> TestResult {
    for (from, to) in [("s0c", "s1b"), ("s1b", "s0c")] {
        let mut stage = Stage::new(URGENT, TWO_SHARDS)?;
        stage.cluster.world.cut(node(from)?, node(to)?, 10_000_000);
        let tickets = stage.run(40)?;
        let waits = stage.waits(&tickets)?;
        ensure(waits[0] < 80 && waits[6] <= 6 && stage.has_marked("WentDirect"), (from, waits))?;
    }
    Ok(())
}

#[test]
fn a_leader_that_is_only_late_keeps_its_carriers() -> TestResult {
    let mut stage = Stage::new(URGENT, THREE_SHARDS)?;
    stage.cluster.world.keep_busy(node("s2a")?, 90 * DELAY_US);
    let tickets = stage.run(12)?;
    stage.waits(&tickets)?;
    ensure(stage.has_marked("ParcelResent") && !stage.has_marked("WentDirect"), ())
}

#[test]
fn a_leader_at_whose_keys_others_wait_gets_its_votes_directly() -> TestResult {
    let mut stage = Stage::new(PATIENT, "append hot1 a, set #x0 a")?;
    for times in [30, 20] {
        stage.cluster.lines.clear();
        for _ in 0..times {
            stage.cluster.ask("s0a", "append hot1 b, set other0 a")?;
            stage.run(1)?;
        }
    }
    let mut parcels = stage.cluster.lines.iter().filter(|line| line.topic == Topic::Message("parcel"));
    ensure(!parcels.any(|line| line.text.contains("for s1a")), ())
}

#[test]
fn followers_at_another_site_carry_nothing() -> TestResult {
    let mut stage = Stage::new(URGENT, TWO_SHARDS)?;
    for from in stage.cluster.world.nodes() {
        for replica in (0..3).filter(|&replica| replica != from.replica) {
            stage.cluster.world.lengthen(from, NodeId { replica, ..from }, 4 * DELAY_US);
        }
    }
    // A leader finds out how far its followers are after each election.
    for shard in 0..3 {
        stage.cluster.world.transfer_leadership(NodeId { shard, replica: 0 });
    }
    stage.run(120)?;
    stage.cluster.lines.clear();
    stage.run(10)?;
    ensure(!stage.has_parcels(), ())
}

/// `s0b` stops, and `s0a` gets everything 70 delays late, as behind a queue. Returns whether each of the two is still given parcels.
fn carriers_of_a_late_leader(steal_permille: u16) -> TestResult<[bool; 2]> {
    let mut settings = Settings { packet_budget: Some(URGENT), ..settings(3) };
    settings.timing = settings.timing.avoiding_slow_leaders();
    let mut stage = Stage::with(settings, TWO_SHARDS)?;
    let (leader, followers) = (node("s0a")?, [node("s0b")?, node("s0c")?]);
    stage.cluster.world.pause(followers[0], 10_000_000);
    for from in stage.cluster.world.nodes().filter(|&from| from != leader) {
        stage.cluster.world.lengthen(from, leader, 70 * DELAY_US);
    }
    stage.cluster.world.report_steal(followers[1], steal_permille);
    stage.run(120)?;
    stage.cluster.lines.clear();
    stage.run(10)?;
    let is_given = |follower| {
        stage.cluster.lines.iter().any(|line| line.node == follower && line.topic == Topic::Message("parcel"))
    };
    Ok(followers.map(is_given))
}

#[test]
fn a_leader_that_gets_all_acks_late_keeps_its_only_carrier_unless_that_is_the_slow_one() -> TestResult {
    let found = [carriers_of_a_late_leader(0)?, carriers_of_a_late_leader(500)?];
    ensure(found == [[false, true], [false, false]], found)
}

#[test]
fn followers_that_stop_together_are_left_too() -> TestResult {
    let mut stage = Stage::new(URGENT, TWO_SHARDS)?;
    for follower in [node("s0b")?, node("s0c")?] {
        stage.cluster.world.pause(follower, 400 * DELAY_US);
    }
    stage.run(16)?;
    ensure(stage.has_marked("CarrierShunned"), ())
}

/// The simulator's own check of genuineness is the judge.
#[test]
fn a_delegates_followers_hear_nothing_of_transactions_that_do_not_touch_their_shard() -> TestResult {
    let mut stage = Stage::new(URGENT, TWO_SHARDS)?;
    stage.text = "append x1 a, append x2 a";
    stage.run(1)?;
    // The votes on the second come later than its proposals.
    stage.cluster.ask("s0a", stage.text)?;
    let tickets = stage.run(10)?;
    stage.waits(&tickets).map(drop)
}

#[test]
fn a_copy_that_the_host_gives_back_is_no_proof_that_the_part_never_left() -> TestResult {
    let mut stage = Stage::new(URGENT, TWO_SHARDS)?;
    stage.cluster.world.set_conditions(Conditions::exact(DELAY_US).giving_back());
    stage.cluster.world.cut(node("s0a")?, node("s1a")?, 30 * DELAY_US);
    stage.cluster.world.pause(node("s0c")?, 15 * DELAY_US);
    let first = stage.cluster.ask("s0a", "append once0 a, append once1 a")?;
    stage.run(20)?;
    stage.cluster.wait_for(first)?;
    let found = stage.cluster.call("s0a", "get once0, get once1")?;
    ensure(found == ["a", "a"].map(|it| skein_data::Output::String(it.into())), found)
}
