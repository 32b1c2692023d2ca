//! The rules that bound a command's age, with real frontends. Each test names the rule that it needs.

use std::num::NonZeroUsize;

use skein_sim::sessions::{Connection, Leaving, Sessions};

use crate::cluster::{TestCluster, TestResult, ensure, node, settings};

const SECOND_US: u64 = 1_000_000;
const WRITE: &str = "SET fare old\r\n";

struct Stage {
    cluster: TestCluster,
    sessions: Sessions,
    /// To `s0b`. It has been idle for five seconds.
    client: Connection,
}

/// These take about 20 ms each, and are answered one by one.
fn slow_reads(count: usize) -> String {
    "GET other\r\nUNWATCH\r\n".repeat(count)
}

/// Commands of 50 kB, with short replies.
fn padding(count: usize) -> String {
    format!("SCRIPT EXISTS {}\r\n", "a".repeat(50_000)).repeat(count)
}

impl Stage {
    fn new() -> TestResult<Self> {
        let (cluster, mut sessions) = (TestCluster::with_delay(settings(1), 5_000)?, Sessions::default());
        let client = sessions.connect(&cluster.world, node("s0b")?);
        let mut stage = Self { cluster, sessions, client };
        stage.run(5 * SECOND_US).map(|()| stage)
    }

    fn paused(for_us: u64) -> TestResult<Self> {
        let mut stage = Self::new()?;
        stage.cluster.world.pause(node("s0b")?, for_us);
        Ok(stage)
    }

    fn run(&mut self, for_us: u64) -> TestResult {
        Ok(self.sessions.run(&mut self.cluster.world, for_us)?)
    }

    fn declared_proxy() -> TestResult<Self> {
        let mut stage = Self::new()?;
        stage.sessions.send(stage.client, "PROXY UNKNOWN\r\n");
        Ok(stage)
    }

    fn behind_proxy() -> TestResult<Self> {
        let mut stage = Self::new()?;
        stage.client = stage.sessions.connect_behind_proxy(&stage.cluster.world, node("s0b")?);
        stage.run(5 * SECOND_US).map(|()| stage)
    }

    /// The client sends `input`, and soon leaves. Another sets the fare `after_us` later, and that must stay.
    fn never_lands_after(mut self, after_us: u64, input: &str, leaving: Leaving) -> TestResult {
        self.sessions.send(self.client, input);
        self.run(SECOND_US / 10)?;
        self.sessions.leave(self.client, leaving);
        self.run(after_us)?;
        let other = self.sessions.connect(&self.cluster.world, node("s0a")?);
        for (command, wait_us) in [("GETSET fare new\r\n", 15 * SECOND_US), ("GET fare\r\n", SECOND_US)] {
            self.sessions.send(other, command);
            self.run(wait_us)?;
        }
        let replies = self.sessions.replies(other);
        ensure(replies.iter().map(|reply| &reply.text).eq(["$-1", "$3 new"]), (leaving, replies))
    }

    fn never_lands(self, input: &str, leaving: Leaving) -> TestResult {
        self.never_lands_after(2_200_000, input, leaving)
    }

    /// The client sends `input`, which takes over four seconds, and gets no error.
    fn never_refuses(mut self, input: &str) -> TestResult {
        let began_us = self.cluster.world.now_us();
        self.sessions.send(self.client, input);
        self.run(30 * SECOND_US)?;
        let replies = self.sessions.replies(self.client);
        let error = replies.iter().find(|reply| reply.text.starts_with('-'));
        let is_long = replies.last().is_some_and(|last| last.at_us > began_us + 4 * SECOND_US);
        ensure(
            error.is_none() && replies.len() == input.lines().count() && is_long,
            (error, replies.len(), is_long),
        )
    }
}

#[test]
fn no_seed_fails() {
    let jobs = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let summary = skein_sim::sweep(0..100, NonZeroUsize::new(jobs).unwrap(), skein_sim::run_sessions, |_| {});
    assert_eq!(summary.failures, []);
    assert!(summary.requests > 500 * summary.seeds, "only {} requests", summary.requests);
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..5 {
        let traced = std::thread::spawn(move || skein_sim::trace_sessions(seed, &mut Vec::new()).unwrap());
        assert_eq!(skein_sim::run_sessions(seed), traced.join().unwrap());
    }
}

#[test]
fn a_write_is_as_old_as_the_poll_before_its_arrival() -> TestResult {
    let script = "EVAL \"redis.call('SET', 'fare', 'old')\" 0\r\n";
    let inputs = [WRITE.into(), format!("ASYNC 1\r\n{WRITE}"), format!("{script}EVAL \"error()\" 0\r\n")];
    inputs.iter().try_for_each(|input| Stage::paused(4 * SECOND_US)?.never_lands(input, Leaving::LosesLink))
}

#[test]
fn a_new_connection_is_as_old_as_its_wait_to_be_accepted() -> TestResult {
    let mut stage = Stage::paused(4 * SECOND_US)?;
    stage.client = stage.sessions.connect(&stage.cluster.world, node("s0b")?);
    stage.never_lands(WRITE, Leaving::LosesLink)
}

#[test]
fn a_write_that_starts_late_has_less_time_to_reach_its_leader() -> TestResult {
    let mut stage = Stage::paused(1_700_000)?;
    stage.cluster.world.hold(node("s0b")?, node("s0a")?, 2_500_000);
    stage.never_lands(WRITE, Leaving::LosesLink)
}

#[test]
fn a_write_does_not_start_a_second_after_its_client_has_closed() -> TestResult {
    [Leaving::Closes, Leaving::HalfCloses, Leaving::ClosesTls]
        .into_iter()
        .try_for_each(|leaving| Stage::paused(1_300_000)?.never_lands_after(SECOND_US / 2, WRITE, leaving))
}

#[test]
fn input_that_a_pause_has_kept_at_the_sender_is_old() -> TestResult {
    Stage::paused(4 * SECOND_US)?.never_lands(&(padding(10) + WRITE), Leaving::StaysOpen)
}

#[test]
fn input_that_a_full_node_has_kept_at_a_proxy_is_old() -> TestResult {
    // The session is full for as long as the reads last, and takes a little more input after each.
    let filler = (slow_reads(1) + &"PING\r\n".repeat(100) + &padding(1)).repeat(250);
    let input = format!("{filler}{}{WRITE}", padding(700));
    Stage::behind_proxy()?.never_lands(&input, Leaving::StaysOpen)
}

#[test]
fn only_an_acknowledged_reply_renews_a_stamp() -> TestResult {
    Stage::new()?.never_lands(&(slow_reads(250) + WRITE), Leaving::LosesLink)?;
    // These fill the client's buffer once it has left.
    let large_replies = format!("ECHO {}\r\n", "a".repeat(50_000)).repeat(2);
    Stage::new()?
        .never_lands(&(slow_reads(20) + &large_replies + &slow_reads(250) + WRITE), Leaving::StopsReading)
}

#[test]
fn no_stamp_is_renewed_past_a_close_though_it_waits_behind_other_input() -> TestResult {
    for hiding in [String::new(), "PING\r\n".repeat(2_000) + &padding(100)] {
        for leaving in [Leaving::Closes, Leaving::HalfCloses, Leaving::ClosesTls] {
            Stage::new()?.never_lands(&(slow_reads(250) + WRITE + &hiding), leaving)?;
        }
    }
    Ok(())
}

#[test]
fn no_stamp_is_renewed_after_a_stall() -> TestResult {
    Stage::paused(4 * SECOND_US)?.never_lands(&(slow_reads(5) + WRITE), Leaving::StaysOpen)
}

#[test]
fn no_stamp_is_renewed_if_behind_proxy_is_set() -> TestResult {
    ["", "CLIENT SETNAME bulk-load\r\n", "PROXY UNKNOWN\r\n"].into_iter().try_for_each(|first| {
        Stage::behind_proxy()?.never_lands(&format!("{first}{}{WRITE}", slow_reads(250)), Leaving::StaysOpen)
    })
}

#[test]
fn a_proxy_that_passes_a_loss_on_leaves_no_write_behind() -> TestResult {
    Stage::declared_proxy()?.never_lands(&(slow_reads(250) + WRITE), Leaving::Closes)
}

#[test]
fn a_live_clients_long_burst_of_jobs_is_served() -> TestResult {
    let add_job = "EVAL \"redis.call('RPUSH', 'jobs', redis.call('XADD', 'events', '*', 'job', 1))\" 0\r\n";
    Stage::new()?.never_refuses(&add_job.repeat(20_000))
}

/// Sends a long pipeline and a write, and then a command in each of so many tenths of a second.
fn shared_connection(mut stage: Stage, tenths: usize) -> TestResult<Stage> {
    stage.sessions.send(stage.client, &(slow_reads(300) + WRITE));
    for _ in 0..tenths {
        stage.run(SECOND_US / 10)?;
        stage.sessions.send(stage.client, "GET other\r\n");
    }
    Ok(stage)
}

#[test]
fn a_write_waits_for_as_long_as_its_client_goes_on_sending() -> TestResult {
    for new in [Stage::new, Stage::behind_proxy] {
        let stage = shared_connection(new()?, 100)?;
        let reply = stage.sessions.replies(stage.client).get(600).map(|reply| &reply.text[..]);
        ensure(reply == Some("+OK"), reply)?;
    }
    shared_connection(Stage::new()?, 25)?.never_lands("", Leaving::LosesLink)?;
    shared_connection(Stage::behind_proxy()?, 25)?.never_lands("", Leaving::StaysOpen)
}

#[test]
fn a_long_pipeline_is_renewed() -> TestResult {
    [Stage::new, Stage::declared_proxy]
        .into_iter()
        .try_for_each(|new| new()?.never_refuses(&(slow_reads(1) + WRITE).repeat(500)))
}

/// More than a node reads ahead.
fn bulk_load() -> String {
    (slow_reads(3) + WRITE + &"PING\r\n".repeat(100) + &padding(2)).repeat(500)
}

#[test]
fn a_bulk_load_is_renewed_also_after_a_short_pause() -> TestResult {
    Stage::paused(1_500_000)?.never_refuses(&bulk_load())
}

#[test]
fn a_bulk_load_that_reads_no_reply_until_its_end_is_renewed() -> TestResult {
    let mut stage = Stage::new()?;
    stage.sessions.write_before_reading(stage.client);
    stage.never_refuses(&bulk_load())
}

#[test]
fn merged_scripts_do_not_stall_their_pipeline() -> TestResult {
    let mut stage = Stage::new()?;
    (stage.cluster, stage.sessions) = (TestCluster::with_delay(settings(2), 20_000)?, Sessions::default());
    stage.run(SECOND_US)?;
    stage.client = stage.sessions.connect(&stage.cluster.world, node("s0b")?);
    let each = |command: fn(usize) -> String| String::from_iter((0..64).map(command));
    // Without `UNWATCH` between them, all would form one batch, and be done in a moment.
    let (sets, renames) = (each(|n| format!("SET a{n} 1\r\n")), each(|n| format!("RENAME a{n} b{n}\r\n")));
    stage.never_refuses(&format!("{sets}UNWATCH\r\n{renames}"))
}
