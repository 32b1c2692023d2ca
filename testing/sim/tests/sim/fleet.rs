//! Bookings on noisy machines. All times are simulated.

use skein_protocol::{Mark, PacketBudget};
use skein_sim::fleet::{Fleet, FleetFault, Hosts};

use crate::cluster::{TestResult, ensure};

const HOSTS: Hosts = Hosts { steal_percent: 7, sync_us: 200, tunnel_us: 0, generators: 0 };
const FLEET: Fleet = Fleet {
    shards: 6,
    rate: 1_500,
    duration_us: 3_000_000,
    hosts: HOSTS,
    has_witnesses: false,
    packet_budget: None,
    fault: None,
};

#[test]
fn steal_and_slow_syncs_each_lengthen_the_tail() -> TestResult {
    let p99_us = |steal_percent, sync_us| {
        let fleet =
            Fleet { hosts: Hosts { steal_percent, sync_us, ..HOSTS }, duration_us: 1_000_000, ..FLEET };
        fleet.run(0).map(|report| report.all.us(990))
    };
    let [quiet_us, stolen_us, slow_us] = [p99_us(0, 200)?, p99_us(15, 200)?, p99_us(0, 4_000)?];
    ensure(stolen_us.min(slow_us) > 3 * quiet_us / 2, [quiet_us, stolen_us, slow_us])
}

#[test]
fn every_shard_commits_within_a_second_of_the_loss_of_a_zone() -> TestResult {
    let report = Fleet { fault: Some(FleetFault::LostZone), ..FLEET }.run(0)?;
    ensure(report.commits_again_us < 1_000_000 && report.all.us(1_000) < 1_000_000, report.to_string())
}

#[test]
fn so_it_does_while_the_lost_followers_carry_packets() -> TestResult {
    let packet_budget = Some(PacketBudget { all: 0, urgent: 0 });
    let report = Fleet { fault: Some(FleetFault::LostZone), packet_budget, ..FLEET }.run(0)?;
    let is_quick = report.commits_again_us < 1_000_000 && report.all.us(1_000) < 1_000_000;
    ensure(is_quick && report.count(Mark::ParcelResent) > 0, report.to_string())
}

#[test]
fn followers_carry_packets_within_a_tenth_of_a_second_of_an_opening() -> TestResult {
    let (fault, packet_budget) =
        (Some(FleetFault::Opening), Some(PacketBudget { all: 2_500, urgent: u32::MAX }));
    let fleet = Fleet { shards: 12, rate: 30_000, duration_us: 100_000, fault, packet_budget, ..FLEET };
    let report = fleet.run(0)?;
    ensure(report.count(Mark::PatientParcel) > 100, (report.count(Mark::PatientParcel), report.to_string()))
}
