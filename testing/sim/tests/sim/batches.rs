//! The members of a batch have the effects that they would have one after the other.

use skein_data::{Answer, Claim, Key, Output, Token, TokenUse, Transaction};
use skein_protocol::Prepared;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

#[test]
fn two_members_with_one_token_run_once() -> TestResult {
    let mut cluster = TestCluster::new(settings(1))?;
    let token = Token { key: Key::token("t"), sent_ms: None, purpose: TokenUse::Once { fingerprint: 1 } };
    let member = cluster.transaction(Some(token), "append x0 a")?;
    cluster.world.submit(node("s0a")?, Transaction::batch([&member, &member]));
    cluster.run(100 * DELAY_US)?;
    let read = cluster.ask("s0a", "get x0")?;
    cluster.run(100 * DELAY_US)?;
    let once = Ok(Answer::Committed(vec![(0, Output::String("a".into()))]));
    ensure(cluster.world.reply(read) == Some(&once), cluster.world.reply(read))
}

/// Escrow takes a test to see the counter as it was before the batch, so it must not let other adds pass this one.
#[test]
fn a_counter_that_is_tested_after_an_earlier_members_add_is_claimed_whole() -> TestResult {
    let cluster = TestCluster::new(settings(1))?;
    let members =
        [cluster.transaction(None, "add n0 -2")?, cluster.transaction(None, "require n0 >= 2, add n0 -2")?];
    let request = Prepared::new(Transaction::batch(&members), &settings(1).slots);
    let claims = request.part(0).ok_or("no part")?.claims();
    ensure(matches!(claims[..], [(_, Claim::Write)]), claims)
}
