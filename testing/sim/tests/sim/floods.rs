//! The limits of a timed `skein-lab fuzz`, in simulated time: in a flood no bystander waits over 250 ms, and no leader changes.

use skein_data::Answer;
use skein_protocol::Ticket;
use skein_sim::world::Conditions;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

const LONGEST_WAIT_US: u64 = 250_000;
const FLOOD_US: u64 = 2_000_000;
const NODES: [&str; 6] = ["s0a", "s0b", "s0c", "s1a", "s1b", "s1c"];

/// Writes a key of its own on each shard in turn, and reads it back. A refusal does not end its wait.
struct Bystander {
    delegate: &'static str,
    answers: usize,
    since_us: u64,
    ticket: Option<Ticket>,
}

impl Bystander {
    /// Returns how long its request has waited so far.
    fn go_on(&mut self, cluster: &mut TestCluster) -> TestResult<u64> {
        let waited_us = cluster.world.now_us() - self.since_us;
        match self.ticket.map(|ticket| cluster.world.reply(ticket)) {
            Some(None) => return Ok(waited_us),
            Some(Some(Ok(Answer::Committed(_)))) => {
                (self.answers, self.since_us) = (self.answers + 1, cluster.world.now_us())
            }
            _ => {}
        }
        let key = format!("{}x{}", self.delegate, self.answers / 2 % 2);
        let request =
            if self.answers.is_multiple_of(2) { format!("set {key} a") } else { format!("get {key}") };
        self.ticket = Some(cluster.ask(self.delegate, &request)?);
        Ok(waited_us)
    }
}

/// Each of `delegates` keeps four such requests under way. The keys `big0` and `big1` have a megabyte each.
fn flood(delegates: &[&str], request: &str) -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    for shard in 0..2 {
        cluster.ask("s0a", &format!("set big{shard} {}", "v".repeat(1_000_000)))?;
        cluster.run(100 * DELAY_US)?;
    }
    let conditions = Conditions::exact(DELAY_US).with_real_processors();
    let (request, began_us) = (cluster.transaction(None, request)?, cluster.world.now_us());
    let mut bystanders =
        NODES.map(|delegate| Bystander { delegate, answers: 0, since_us: began_us, ticket: None });
    let mut flooders = Vec::from_iter(delegates.repeat(4).into_iter().map(|delegate| (delegate, None)));
    let (mut longest_us, mut commits) = (0, 0);
    while cluster.world.now_us() < began_us + FLOOD_US {
        cluster.world.set_conditions(conditions.clone());
        for (delegate, ticket) in &mut flooders {
            let reply = ticket.map(|ticket| cluster.world.reply(ticket));
            commits += u64::from(matches!(reply, Some(Some(Ok(Answer::Committed(_))))));
            if reply != Some(None) {
                *ticket = cluster.world.submit(node(delegate)?, request.clone());
            }
        }
        cluster.run(5 * DELAY_US)?;
        cluster.world.set_conditions(conditions.clone().with_sparse_requests());
        for bystander in &mut bystanders {
            longest_us = longest_us.max(bystander.go_on(&mut cluster)?);
        }
        cluster.run(5 * DELAY_US)?;
    }
    let elections = cluster.lines.iter().filter(|line| line.text.starts_with("is elected")).count();
    assert!(longest_us <= LONGEST_WAIT_US, "a bystander waited {longest_us} µs");
    ensure(elections == 0 && commits >= 5, (elections, commits))
}

fn sets(count: usize, shards: usize) -> String {
    let value = "v".repeat(1_000_000);
    Vec::from_iter((0..count).map(|n| format!("set k{n}x{} {value}", n % shards))).join(", ")
}

/// Each answer takes the leader 128 ms, so a bystander must not wait behind two.
#[test]
fn a_flood_of_the_largest_reads_delays_nobody_for_long() -> TestResult {
    let request = ["get big0"; 8].join(", ");
    flood(&["s1b"], &request)?;
    flood(&NODES, &request)
}

#[test]
fn nor_does_one_of_large_reads_across_shards() -> TestResult {
    flood(&NODES, &["get big0, get big1"; 3].join(", "))
}

#[test]
fn nor_does_one_of_large_writes() -> TestResult {
    flood(&["s1b"], &sets(3, 1))?;
    flood(&NODES, &sets(1, 1))?;
    flood(&NODES, &sets(2, 2))
}

#[test]
fn nor_does_one_of_small_changes_to_a_large_value() -> TestResult {
    flood(&NODES, "append big0 a")
}

/// An open bug: `journal/bugs/floods-delay-other-clients.md`.
#[test]
#[should_panic(expected = "a bystander waited")]
fn nor_does_one_of_the_largest_writes() {
    flood(&NODES, &sets(8, 1)).unwrap()
}
