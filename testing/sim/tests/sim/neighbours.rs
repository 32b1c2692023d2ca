//! Pipelined commands share a transaction while one of their shards fails. The keys `b`, `c` and `a` lie on shards 0, 1 and 2.

use skein_sim::sessions::{Connection, Sessions};

use crate::cluster::{TestCluster, TestResult, ensure, node, settings};

const LINK_MS: u64 = 4;
const FAILING: [&str; 3] = ["s2a", "s2b", "s2c"];
const KEYS: [&str; 4] = ["b", "a", "c", "{b}2"];

struct Stage {
    cluster: TestCluster,
    sessions: Sessions,
    client: Connection,
}

impl Stage {
    /// A client of `delegate` has sent an increment of each key, `ago_ms` ago. With tokens they form a batch.
    fn new(delegate: &str, has_tokens: bool, ago_ms: u64) -> TestResult<Self> {
        let unit = |key: &str| match has_tokens {
            true => format!(
                "MULTI\r\nONCE {{{}}}{key} SENT 1000\r\nINCR {key}\r\nEXEC\r\n",
                key.trim_matches(['{', '}', '2'])
            ),
            false => format!("PING\r\nINCR {key}\r\n"),
        };
        Self::sending(delegate, &KEYS.map(unit).concat(), ago_ms)
    }

    fn sending(delegate: &str, pipeline: &str, ago_ms: u64) -> TestResult<Self> {
        let (cluster, mut sessions) =
            (TestCluster::with_delay(settings(3), LINK_MS * 1_000)?, Sessions::default());
        let client = sessions.connect(&cluster.world, node(delegate)?);
        let mut stage = Self { cluster, sessions, client };
        stage.ask(delegate, "DEL a b c")?;
        stage.sessions.send(client, pipeline);
        stage.run(ago_ms).map(|()| stage)
    }

    fn run(&mut self, ms: u64) -> TestResult {
        Ok(self.sessions.run(&mut self.cluster.world, ms * 1_000)?)
    }

    fn pause(&mut self, names: &[&str], ms: u64) -> TestResult {
        names.iter().try_for_each(|name| node(name).map(|it| self.cluster.world.pause(it, ms * 1_000)))
    }

    fn cut(&mut self, from: &[&str], to: &[&str], ms: u64) -> TestResult {
        for (from, to) in from.iter().flat_map(|from| to.iter().map(move |to| (from, to))) {
            self.cluster.world.cut(node(from)?, node(to)?, ms * 1_000);
        }
        Ok(())
    }

    fn ask(&mut self, to: &str, command: &str) -> TestResult<String> {
        let connection = self.sessions.connect(&self.cluster.world, node(to)?);
        self.sessions.send(connection, &format!("{command}\r\n"));
        for _ in 0..4 {
            if self.sessions.replies(connection).is_empty() {
                self.run(20 * LINK_MS)?;
            }
        }
        Ok(self.sessions.replies(connection).first().map(|reply| reply.text.clone()).unwrap_or_default())
    }

    fn count(&mut self, key: &str) -> TestResult<String> {
        let count = self.ask("s1c", &format!("INCRBY {key} 0"))?;
        ensure(count.starts_with(':'), ("a healthy key is locked", key, &count)).map(|()| count)
    }

    /// Once all is well again, checks that each increment has run if and only if its reply says so. Returns the counts.
    fn settle(&mut self) -> TestResult<Vec<String>> {
        self.run(4_000)?;
        let replies = self.sessions.replies(self.client).iter().filter(|reply| !reply.text.starts_with('+'));
        let told = |text: &str| {
            if text.starts_with("-REFUSED") { ":0".to_owned() } else { text.replace("*2 +OK ", "") }
        };
        let told = Vec::from_iter(replies.map(|reply| told(&reply.text)));
        let counts = KEYS.iter().map(|key| self.count(key)).collect::<TestResult<Vec<_>>>()?;
        ensure(told == counts, (&told, &counts)).map(|()| counts)
    }
}

fn moments_ms() -> impl Iterator<Item = u64> {
    (0..7 * LINK_MS).step_by(LINK_MS as usize)
}

#[test]
fn a_failed_shard_locks_no_key_of_a_healthy_one() -> TestResult {
    for (failing, delegate, has_tokens) in
        [(&FAILING[..], "s1b", false), (&FAILING[..], "s2b", true), (&FAILING[1..], "s0a", false)]
    {
        let mut was_partial = false;
        for ago_ms in moments_ms() {
            let mut stage = Stage::new(delegate, has_tokens, ago_ms)?;
            stage.pause(failing, 2_000)?;
            stage.run(700)?;
            let meanwhile = [stage.count("b")?, stage.count("c")?];
            let counts = stage.settle()?;
            ensure(meanwhile[0] <= counts[0] && meanwhile[1] <= counts[2], (ago_ms, meanwhile, &counts))?;
            was_partial |= counts[..2] == [":0", ":1"];
        }
        ensure(was_partial == (failing.len() == 3), (failing, delegate))?;
    }
    Ok(())
}

#[test]
fn the_neighbours_of_a_write_to_a_leader_without_followers_go_through() -> TestResult {
    let mut stage = Stage::new("s1b", false, 0)?;
    stage.pause(&FAILING[1..], 10_000)?;
    stage.run(3_000)?;
    let replies = stage.sessions.replies(stage.client);
    ensure(replies.get(1).is_some_and(|reply| reply.text == ":1"), replies)
}

#[test]
fn a_withdrawal_outlives_its_leader_and_the_loss_of_its_notice() -> TestResult {
    for (ago_ms, deaf_ms) in moments_ms().flat_map(|ago_ms| [(ago_ms, 800), (ago_ms, 3_000)]) {
        let mut stage = Stage::new("s1b", false, ago_ms)?;
        stage.pause(&FAILING, 2_000)?;
        stage.cut(&["s0a", "s0b", "s0c"], &["s1b", "s2a"], deaf_ms)?;
        stage.run(700)?;
        stage.cluster.world.crash(node("s0a")?, 0);
        stage.run(700)?;
        stage.count("b")?;
        stage.settle()?;
    }
    Ok(())
}

#[test]
fn a_withdrawal_that_is_lost_with_its_leader_counts_for_nothing() -> TestResult {
    for ago_ms in moments_ms() {
        let mut stage = Stage::new("s0a", false, ago_ms)?;
        stage.pause(&FAILING, 2_000)?;
        stage.run(450)?;
        let others = ["s0b", "s0c", "s1a", "s1b", "s1c"];
        stage.cut(&["s0a"], &others, 1_000)?;
        stage.cut(&others, &["s0a"], 1_000)?;
        stage.settle()?;
    }
    Ok(())
}

/// An open bug: `journal/bugs/pipelined-neighbour-locks-a-healthy-key.md`.
#[test]
#[should_panic(expected = "a healthy key is locked")]
fn nor_does_it_beside_a_write_of_several_shards() {
    for ago_ms in moments_ms() {
        let mut stage = Stage::sending("s1b", "INCR b\r\nMSET a 1 c 1\r\n", ago_ms).unwrap();
        stage.pause(&FAILING, 2_000).and_then(|()| stage.run(1_000)).and_then(|()| stage.count("b")).unwrap();
    }
}

#[test]
fn a_write_of_several_shards_is_never_withdrawn_in_part() -> TestResult {
    for ago_ms in moments_ms() {
        let mut stage = Stage::sending("s1b", "INCR b\r\nMSET a 1 c 1\r\n", ago_ms)?;
        stage.pause(&FAILING, 1_000)?;
        stage.run(2_500)?;
        ensure(stage.count("a")? == stage.count("c")?, ago_ms)?;
    }
    Ok(())
}

/// Blocking pops share a transaction once their pipeline is 0.1 s behind.
#[test]
fn a_withdrawn_pop_is_refused_and_takes_nothing() -> TestResult {
    let mut was_partial = false;
    for ago_ms in (100..220).step_by(LINK_MS as usize) {
        let pushes = ["b", "a"].map(|key| format!("RPUSH {key}{}\r\n", " x".repeat(30))).concat();
        let mut stage =
            Stage::sending("s1b", &(pushes + &"BLPOP b 0\r\nCLIENT ID\r\nBLPOP a 0\r\n".repeat(30)), ago_ms)?;
        stage.pause(&FAILING, 1_000)?;
        stage.run(4_000)?;
        let replies = stage.sessions.replies(stage.client);
        ensure(replies.len() == 92, (ago_ms, replies))?;
        let popped =
            ["*2 $1 b", "*2 $1 a"].map(|key| replies.iter().filter(|it| it.text.starts_with(key)).count());
        let left = [stage.ask("s1c", "LLEN b")?, stage.ask("s1c", "LLEN a")?];
        ensure(left == popped.map(|count| format!(":{}", 30 - count)), (ago_ms, popped, &left))?;
        was_partial |= popped[0] < 30 && popped[1] == 30;
    }
    ensure(was_partial, "no pop was withdrawn")
}
