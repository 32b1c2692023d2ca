//! A leader that hands over tells the nodes whose clients only wait, although they have sent it nothing that it must answer.

use skein_sim::sessions::Sessions;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

/// `waiting` is sent to a node of a third shard. Shard 0, which has `b`, then changes leaders, and its own client sends `news`.
fn check_hears_at_once(waiting: &str, news: &str) -> TestResult {
    for waited_ms in (100..1_100).step_by(130) {
        let (mut cluster, mut sessions) = (TestCluster::new(settings(3))?, Sessions::default());
        let [listener, writer] = [node("s2b")?, node("s0c")?].map(|it| sessions.connect(&cluster.world, it));
        sessions.send(listener, waiting);
        sessions.run(&mut cluster.world, waited_ms * DELAY_US)?;
        cluster.world.transfer_leadership(node("s0a")?);
        sessions.run(&mut cluster.world, 10 * DELAY_US)?;
        sessions.send(writer, news);
        sessions.run(&mut cluster.world, 30 * DELAY_US)?;
        let has_heard = sessions.replies(listener).iter().any(|reply| reply.text.contains("news"));
        ensure(has_heard, ("it has not heard", waiting, waited_ms))?;
    }
    Ok(())
}

#[test]
fn a_blocked_client_gets_an_element_from_the_heir_at_once() -> TestResult {
    check_hears_at_once("BLPOP b 0\r\n", "RPUSH b news\r\n")
}

#[test]
fn a_subscriber_gets_a_message_from_the_heir_at_once() -> TestResult {
    check_hears_at_once("SUBSCRIBE b\r\n", "PUBLISH b news\r\n")
}
