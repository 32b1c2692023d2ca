//! A script that is too slow for a frontend may cost more, and its leader gets the time for that.

use skein_data::{Level, Op, Step, Transaction};
use skein_protocol::{Settings, Ticket};

use crate::cluster::{TestCluster, TestResult, ensure, node, settings};

const MS: u64 = 1_000;
const VALUE_BYTES: usize = 100 << 10;

const SLOW_SUM: &str = "local sum = 0 for _ = 1, 1e6 do end
    for at = 2, #KEYS do sum = sum + redis.call('STRLEN', KEYS[at]) end
    redis.call('SET', KEYS[1], sum) return sum";

/// Two shards whose usual limit is ten values, and the keys for [`SLOW_SUM`] of fifteen on each.
fn filled() -> TestResult<(TestCluster, Vec<String>)> {
    let mut settings = Settings { timing: Default::default(), ..settings(2) };
    settings.limits.max_cost_bytes = 10 * VALUE_BYTES as u64;
    let mut cluster = TestCluster::new(settings)?;
    let names = Vec::from_iter((0..31).map(|number| format!("value{number}-{}", number % 2)));
    for name in &names[1..] {
        let step = Step { position: 0, key: cluster.key(name)?, op: Op::Set(vec![b'x'; VALUE_BYTES].into()) };
        let ticket = cluster.world.submit(node("s0a")?, Transaction { steps: vec![step], token: None });
        cluster.wait_for(ticket.ok_or("it is down")?)?;
    }
    cluster.run(6_000 * MS)?;
    Ok((cluster, names))
}

fn sum(cluster: &mut TestCluster, names: &[String]) -> TestResult<Ticket> {
    let ticket = cluster.eval("s1b", SLOW_SUM, names)?;
    cluster.run(1_000 * MS)?;
    Ok(ticket)
}

#[test]
fn a_large_script_may_cost_more_at_each_of_its_shards() -> TestResult {
    for (level, fits) in [(Level::FIXES, true), (Level::DATABASES, false)] {
        let (mut cluster, names) = filled()?;
        cluster.level = level;
        let ticket = sum(&mut cluster, &names)?;
        let is_right = cluster.number(ticket) == Some(30 * VALUE_BYTES as i64);
        ensure(is_right == fits, (level, cluster.world.reply(ticket)))?;
    }
    Ok(())
}

fn is_replaced_when_busy(cluster: &mut TestCluster) -> TestResult<bool> {
    cluster.world.keep_busy(node("s0a")?, 900 * MS);
    cluster.ask("s0b", "set x0 a")?;
    cluster.run(1_000 * MS)?;
    Ok(cluster.world.leader(0) != Some(node("s0a")?))
}

#[test]
fn its_leader_is_not_replaced_for_a_long_turn_until_such_scripts_have_stopped() -> TestResult {
    let (mut cluster, names) = filled()?;
    sum(&mut cluster, &names)?;
    ensure(!is_replaced_when_busy(&mut cluster)?, "an election")?;
    cluster.run(11_000 * MS)?;
    ensure(is_replaced_when_busy(&mut cluster)?, "no election")
}

#[test]
fn and_tells_its_followers_so_before_it_runs_the_first() -> TestResult {
    let (mut cluster, names) = filled()?;
    let own = Vec::from_iter(names.into_iter().step_by(2).take(2));
    let [first, second] = [sum(&mut cluster, &own)?, sum(&mut cluster, &own)?];
    let took_us = [cluster.committed_after_us(first)?, cluster.committed_after_us(second)?];
    ensure(took_us[0] > took_us[1] + 25 * MS && took_us[0] < took_us[1] + 45 * MS, took_us)
}
