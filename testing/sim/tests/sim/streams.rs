//! The ids of a stream's entries through failovers and wrong clocks, and scripts that append to one stream at once.

use skein_data::{Answer, NewId, Output, Step, StreamId, StreamOp, Transaction};
use skein_protocol::Ticket;

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, node, settings};

const HOUR_MS: u64 = 3_600_000;
const IGNORES_ID: &str = "redis.call('XADD', KEYS[1], '*', 'f', 'v') return redis.call('INCRBY', KEYS[2], 1)";
const USES_ID: &str =
    "return #redis.call('XADD', KEYS[1], '*', 'f', 'v') and redis.call('INCRBY', KEYS[2], 1)";

fn append() -> StreamOp {
    StreamOp::Add { id: NewId::Auto, words: vec!["f".into(), "v".into()], creates: true, trim: None }
}

impl TestCluster {
    /// Submits an operation on the stream `e0`, followed by the steps in `text`.
    fn ask_stream(&mut self, delegate: &str, op: StreamOp, text: &str) -> TestResult<Ticket> {
        let others = self.transaction(None, text)?.steps.into_iter();
        let first = Step { position: 0, key: self.key("e0")?, op: op.into() };
        let steps =
            [first].into_iter().chain(others.map(|step| Step { position: step.position + 1, ..step }));
        let transaction = Transaction { steps: steps.collect(), token: None };
        Ok(self.world.submit(node(delegate)?, transaction).ok_or("the delegate is down")?)
    }

    fn stream_ids(&mut self) -> TestResult<Vec<StreamId>> {
        let ticket = self.ask_stream("s1b", StreamOp::ALL, "")?;
        let id = |entry: &Output| StreamId::parse(entry.items()[0].string()?, 0);
        Ok(self.wait_for(ticket)?[0].items().iter().filter_map(id).collect())
    }

    /// Sets all clocks of shard 0, and lets its leader hear of the others.
    fn agree_on_time(&mut self, ahead_ms: u64) -> TestResult {
        self.set_clocks("s0a s0b s0c", ahead_ms)?;
        self.run(1_000 * DELAY_US)
    }

    fn set_clocks(&mut self, names: &str, ahead_ms: u64) -> TestResult {
        for name in names.split(' ') {
            self.world.set_clock(node(name)?, 1_000 * ahead_ms as i64);
        }
        Ok(())
    }
}

#[test]
fn ids_follow_the_shards_clock_and_do_not_go_back_with_it() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    for ahead_ms in [HOUR_MS, 0, 2 * HOUR_MS] {
        cluster.agree_on_time(ahead_ms)?;
        let ticket = cluster.ask_stream("s1b", append(), "")?;
        cluster.wait_for(ticket)?;
    }
    let ids = cluster.stream_ids()?;
    ensure(ids.iter().map(|id| (id.ms / HOUR_MS, id.sequence)).eq([(1, 0), (1, 1), (2, 0)]), ids)
}

/// The leader dies at each moment around its vote, which only the delegate hears.
#[test]
fn a_successor_gives_an_entry_the_id_that_its_client_was_told() -> TestResult {
    let mut told_before_crash = 0;
    for halves in 2..14 {
        let mut cluster = TestCluster::new(settings(2))?;
        cluster.set_clocks("s0a", HOUR_MS)?;
        let ticket = cluster.ask_stream("s1b", append(), "set x1 sold")?;
        let [leader, other] = [node("s0a")?, node("s1a")?];
        cluster.run(DELAY_US * halves.min(5) / 2)?;
        cluster.world.cut(leader, other, 20 * DELAY_US);
        cluster.world.cut(other, leader, 20 * DELAY_US);
        cluster.run(DELAY_US * halves.saturating_sub(5) / 2)?;
        told_before_crash += usize::from(cluster.outputs(ticket).is_some());
        cluster.world.crash(leader, 0);
        cluster.run(2_000 * DELAY_US)?;
        let stored = cluster.stream_ids()?.iter().map(|id| Output::String(id.to_string().into())).collect();
        ensure(cluster.outputs(ticket) == Some(stored), cluster.world.reply(ticket))?;
        cluster.world.check_history()?;
    }
    ensure(told_before_crash > 0, "no early answer")
}

/// Sends a script to every node and a plain append to the leader, twice in each message delay.
fn race(source: &str, counters_shard: u8) -> TestResult {
    let (mut cluster, mut tickets) = (TestCluster::new(settings(2))?, Vec::new());
    for round in 0..40 {
        for delegate in ["s0a", "s0b", "s0c", "s1a", "s1b", "s1c"] {
            let keys = ["e0".to_owned(), format!("n{round}{delegate}{counters_shard}")];
            tickets.push((cluster.world.now_us(), cluster.eval(delegate, source, &keys)?));
        }
        tickets.push((cluster.world.now_us(), cluster.ask_stream("s0a", append(), "")?));
        cluster.run(DELAY_US / 2)?;
    }
    for &(sent_us, ticket) in &tickets {
        cluster.world.run_until(sent_us + 25 * DELAY_US)?;
        let reply = cluster.world.reply(ticket);
        ensure(matches!(reply, Some(Ok(Answer::Committed(_)))), (ticket, reply))?;
    }
    let ids = cluster.stream_ids()?;
    ensure(ids.len() == tickets.len() && ids.is_sorted_by(|id, next| id < next), ids)
}

#[test]
fn scripts_of_one_shard_take_turns_at_a_hot_stream() -> TestResult {
    race(USES_ID, 0)
}

#[test]
fn scripts_of_two_shards_that_ignore_the_id_do_not_conflict() -> TestResult {
    race(IGNORES_ID, 1)
}

/// At level 4 a decider can also mend a run whose id is stale.
#[test]
fn a_script_on_a_node_with_a_wrong_clock_commits_with_the_shards_time() -> TestResult {
    [skein_data::Level::OLDEST, skein_data::Level::NEWEST]
        .into_iter()
        .try_for_each(commit_beside_a_wrong_clock)
}

fn commit_beside_a_wrong_clock(level: skein_data::Level) -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.level = level;
    cluster.agree_on_time(HOUR_MS)?;
    cluster.set_clocks("s1a", HOUR_MS)?;
    cluster.set_clocks("s1b", 2 * HOUR_MS)?;
    // The first commits its first run, which has guessed right that its counter is new. The others fetch the shard's time.
    for (source, counters_shard) in [(IGNORES_ID, 0), (IGNORES_ID, 1), (USES_ID, 1)] {
        for delegate in ["s1c", "s1b"] {
            let ticket =
                cluster.eval(delegate, source, &["e0".into(), format!("n{delegate}{counters_shard}")])?;
            cluster.wait_for(ticket)?;
        }
    }
    let ids = cluster.stream_ids()?;
    ensure(ids.iter().map(|id| id.ms / HOUR_MS).eq([1; 6]), ids)
}

/// Whether a script pins its node's time depends on what it has fetched, so this submits such steps itself.
#[test]
fn a_pinned_time_counts_only_near_the_shards() -> TestResult {
    let mut cluster = TestCluster::new(settings(2))?;
    cluster.agree_on_time(HOUR_MS)?;
    for pinned_ms in [1, HOUR_MS, 2 * HOUR_MS] {
        let (id, words) = (NewId::Pinned(pinned_ms), vec!["f".into(), "v".into()]);
        let ticket = cluster.ask_stream("s1b", StreamOp::Add { id, words, creates: true, trim: None }, "")?;
        cluster.wait_for(ticket)?;
    }
    let ids = cluster.stream_ids()?;
    ensure(ids.iter().map(|id| id.ms / HOUR_MS).eq([1; 3]), ids)
}
