//! The same among busy leaders, which send summaries and have their packets carried. A save takes up to half a delay.

use skein_protocol::{NodeId, PacketBudget, Settings};
use skein_sim::world::Conditions;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

/// What each leader is asked in every delay. `#` stands for a new number, `A` for its own shard, and `B` and `C` for the others.
const TRAFFIC: [&str; 4] =
    ["get #rA", "set #xA a", "set #yA a, set #yB a", "set #zA a, set #zB a, set #zC a"];

const ALL_CARRIED: PacketBudget = PacketBudget { all: 20, urgent: 20 };

fn start(settings: Settings) -> TestResult<TestCluster> {
    TestCluster::under(settings, Conditions::exact(DELAY_US).with_disk_latency(DELAY_US / 2))
}

/// The longest wait of each kind of request, if the leaders of so many shards give way one delay apart.
fn longest_waits_us(transfers: u16, packet_budget: Option<PacketBudget>) -> TestResult<[u64; 4]> {
    let mut settings = Settings { packet_budget, ..settings(3) };
    settings.timing.pace_us = DELAY_US;
    let (mut cluster, mut tickets) = (start(settings)?, Vec::new());
    for (number, at) in (-200..30).enumerate() {
        for own in 0..3 {
            let since = (own < transfers).then(|| at - i32::from(own));
            if since == Some(0) {
                cluster.world.transfer_leadership(NodeId { shard: own, replica: 0 });
                cluster.run(0)?;
            }
            // Clients hear of it after one delay, and reach the heir after another.
            let delegate = format!("s{own}{}", if since >= Some(2) { 'c' } else { 'a' });
            for (kind, text) in TRAFFIC.into_iter().enumerate() {
                let mut text = text.replace('#', &format!("k{number}n{own}"));
                for (name, shard) in ["A", "B", "C"].into_iter().zip(own..) {
                    text = text.replace(name, &(shard % 3).to_string());
                }
                let ticket = cluster.ask(&delegate, &text)?;
                tickets.extend((-20..20).contains(&at).then_some((kind, ticket)));
            }
        }
        cluster.run(DELAY_US)?;
    }
    cluster.run(200 * DELAY_US)?;
    let has_parcels = cluster.lines.iter().any(|line| line.text.contains("UrgentParcel"));
    ensure(has_parcels == packet_budget.is_some(), has_parcels)?;
    let mut longest_us = [0; 4];
    for (kind, ticket) in tickets {
        longest_us[kind] = longest_us[kind].max(cluster.committed_after_us(ticket)?);
    }
    Ok(longest_us)
}

#[test]
fn no_request_waits_for_a_timer() -> TestResult {
    for budget in [None, Some(ALL_CARRIED)] {
        let usual_us = longest_waits_us(0, budget)?;
        for transfers in [1, 2] {
            let found_us = longest_waits_us(transfers, budget)?;
            let is_quick = found_us.iter().zip(usual_us).all(|(&us, usual_us)| us <= usual_us + 8 * DELAY_US);
            ensure(is_quick, (budget, transfers, usual_us, found_us))?;
        }
    }
    Ok(())
}

/// News of the transfer makes `s2a` ask `s1a` about a part that has yet to come. The heir has proposed the transaction, and asks nobody.
#[test]
fn all_shards_hear_of_a_transaction_whose_part_a_query_has_overtaken() -> TestResult {
    for late in [3, 10] {
        let mut cluster = start(settings(4))?;
        cluster.call("s3a", "set w0 a, set w1 a, set w2 a")?;
        cluster.call("s2a", "set w0 a, set w1 a")?;
        cluster.world.lengthen(node("s3a")?, node("s1a")?, late * DELAY_US);
        let ticket = cluster.ask("s3a", "set x0 a, set x1 a, set x2 a")?;
        cluster.world.transfer_leadership(node("s0a")?);
        cluster.wait_for(ticket)?;
        let is_overtaken = cluster.lines.iter().any(|line| line.text.contains("AbandonedUnknown"));
        let took_us = cluster.committed_after_us(ticket)?;
        ensure(is_overtaken && took_us <= (late + 12) * DELAY_US, (late, is_overtaken, took_us))?;
    }
    Ok(())
}

/// The delegate has the heir's proposal before it has heard from the other shard, which tells the heir the outcome.
#[test]
fn an_heir_that_learns_an_outcome_before_it_has_voted_passes_that_on() -> TestResult {
    for after_us in (2..8).map(|halves| halves * DELAY_US / 2) {
        let mut cluster = start(settings(3))?;
        cluster.call("s2a", "set w0 a, set w1 a")?;
        for from in ["s1a", "s1b", "s1c"] {
            cluster.world.lengthen(node(from)?, node("s2a")?, 10 * DELAY_US);
        }
        let ticket = cluster.ask("s2a", "set x0 a, set x1 a")?;
        cluster.run(after_us)?;
        cluster.world.transfer_leadership(node("s0a")?);
        cluster.wait_for(ticket)?;
        let took_us = cluster.committed_after_us(ticket)?;
        ensure(took_us <= 25 * DELAY_US, (after_us, took_us))?;
    }
    Ok(())
}
