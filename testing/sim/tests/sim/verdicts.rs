//! Votes are not logged, so a new leader must arrive at its predecessor's.

use skein_data::{Answer, Fault, Rejection};
use skein_sim::world::Line;

use crate::stage::{DELAY_US, Outcome, Stage, ensure, node, settings};

/// Only the delegate hears the first vote, and answers its client. An add then creates the counter, and the leader dies.
#[test]
fn a_new_leader_repeats_a_vote_at_the_cost_limit_although_an_add_has_passed() -> Outcome {
    let (counter, mut were_too_expensive) = (format!("{:0600}", 0), Vec::new());
    for max_cost_bytes in (1_000..4_000).step_by(500) {
        let mut settings = settings(2);
        settings.limits.max_cost_bytes = max_cost_bytes;
        let mut stage = Stage::new(settings)?;
        let ticket = stage.ask("s1b", &format!("require {counter} >= 0, add {counter} 1, set x1 sold"))?;
        stage.run(DELAY_US * 5 / 2)?;
        let [one, other] = [node("s0a")?, node("s1a")?];
        stage.world.cut(one, other, 20 * DELAY_US);
        stage.world.cut(other, one, 20 * DELAY_US);
        stage.run(3 * DELAY_US)?;
        let answer = stage.world.reply(ticket).cloned().ok_or("the first vote has not counted")?;
        stage.ask("s0a", &format!("add {counter} 1"))?;
        stage.run(5 * DELAY_US)?;
        stage.world.crash(one, 0);
        stage.run(1_000 * DELAY_US)?;
        let is_vote = |line: &&Line| {
            line.node == other && line.text.contains("vote") && line.text.starts_with("from s0")
        };
        ensure(
            stage.lines.iter().filter(is_vote).any(|line| !line.text.starts_with("from s0a")),
            "no second vote",
        )?;
        stage.world.check_history()?;
        were_too_expensive.push(matches!(
            answer,
            Ok(Answer::Rejected(Rejection::Failed { fault: Fault::TooExpensive, .. }))
        ));
    }
    ensure(were_too_expensive.contains(&true) && were_too_expensive.contains(&false), were_too_expensive)
}
