//! Votes are not logged, so a new leader must arrive at its predecessor's.

use skein_data::{Answer, Rejection, StepError};
use skein_sim::world::TraceLine;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

/// Only the delegate hears the first vote, and answers its client. An add then creates the counter, and the leader dies.
#[test]
fn a_new_leader_repeats_a_vote_at_the_cost_limit_although_an_add_has_passed() -> TestResult {
    let (counter, mut were_too_expensive) = (format!("{:0600}", 0), Vec::new());
    for max_cost_bytes in (1_000..4_000).step_by(500) {
        let mut settings = settings(2);
        settings.limits.max_cost_bytes = max_cost_bytes;
        let mut cluster = TestCluster::new(settings)?;
        let ticket = cluster.ask("s1b", &format!("require {counter} >= 0, add {counter} 1, set x1 sold"))?;
        cluster.run(DELAY_US * 5 / 2)?;
        let [one, other] = [node("s0a")?, node("s1a")?];
        cluster.world.cut(one, other, 20 * DELAY_US);
        cluster.world.cut(other, one, 20 * DELAY_US);
        cluster.run(3 * DELAY_US)?;
        let answer = cluster.world.reply(ticket).cloned().ok_or("the first vote has not counted")?;
        cluster.ask("s0a", &format!("add {counter} 1"))?;
        cluster.run(5 * DELAY_US)?;
        cluster.world.crash(one, 0);
        cluster.run(1_000 * DELAY_US)?;
        let is_vote = |line: &&TraceLine| {
            line.node == other && line.text.contains("vote") && line.text.starts_with("from s0")
        };
        ensure(
            cluster.lines.iter().filter(is_vote).any(|line| !line.text.starts_with("from s0a")),
            "no second vote",
        )?;
        cluster.world.check_history()?;
        were_too_expensive.push(matches!(
            answer,
            Ok(Answer::Rejected(Rejection::Failed { error: StepError::TooExpensive, .. }))
        ));
    }
    ensure(were_too_expensive.contains(&true) && were_too_expensive.contains(&false), were_too_expensive)
}
