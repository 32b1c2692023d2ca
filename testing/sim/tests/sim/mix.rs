//! Some of the mixed runs that CI sweeps. Each test has those that would have caught one bug, and its mutant keeps it so.

use skein_sim::{run_mix, trace_mix};

use crate::cluster::TestResult;

fn pass(mut seeds: impl Iterator<Item = u64>) -> TestResult {
    let failure = seeds.find_map(|seed| Some(format!("seed {seed} breaks {}", run_mix(seed).violation?)));
    failure.map_or(Ok(()), |failure| Err(failure.into()))
}

#[test]
fn every_sale_may_publish() -> TestResult {
    pass(0..8)
}

#[test]
fn every_sale_may_flush_a_database() -> TestResult {
    pass(24..32)
}

#[test]
fn sales_that_may_be_sold_out_outlast_their_shards_faults() -> TestResult {
    pass((4..176).step_by(8))
}

#[test]
fn a_mixed_run_replays_exactly() {
    crate::seeds::assert_replays(8..10, run_mix, trace_mix);
}
