//! Lifetimes and tokens through restarts of idle shards, crashes and wrong clocks.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use skein_check::unix_ms;
use skein_cluster::resp::Reply;
use skein_cluster::{ClusterStatus, Fault, Spec};

use crate::harness::{Cluster, dated, eventually, ok, preloading, skein, succeeds};

const DAY_S: i64 = 86_400;
const LIFETIME_MS: u64 = 600_000;

/// Long enough for a shard that forgot it to be found out, even on a busy machine.
const IDLE: Duration = Duration::from_secs(6);
const SLACK: Duration = Duration::from_secs(3);

/// A key with a long lifetime, and the span in which it was set.
struct Hold(Instant, Instant);

impl Hold {
    fn set(cluster: &Cluster) -> Self {
        let before = Instant::now();
        assert_eq!(cluster.ask("s0a", &[format!("SET hold ann PX {LIFETIME_MS}")]), ok());
        Self(before, Instant::now())
    }

    /// It has aged by no more than the time that has passed, and by no less than that minus `outage`.
    #[track_caller]
    fn check(&self, cluster: &Cluster, outage: Duration) {
        let least = self.1.elapsed().saturating_sub(outage + SLACK);
        let Reply::Integer(left_ms) = cluster.ask("s0b", &["PTTL hold"]) else { panic!() };
        let aged = Duration::from_millis(LIFETIME_MS - u64::try_from(left_ms).unwrap());
        let most = self.0.elapsed() + Duration::from_millis(1);
        assert!((least..=most).contains(&aged), "it has aged by {aged:?}, not {least:?} to {most:?}");
    }
}

fn restart_in_turn(cluster: &Cluster) {
    let [leader, one, other] = cluster.replicas(0);
    for id in [one, other, leader] {
        cluster.fault(Fault::Stop, &id);
        cluster.fault(Fault::Restart, &id);
        cluster.wait_until(ClusterStatus::is_healthy);
    }
}

/// Returns for how long the shard was down at most.
fn crash_all(cluster: &Cluster) -> Duration {
    let began = Instant::now();
    cluster.ids().into_iter().for_each(|id| cluster.fault(Fault::Kill, id));
    cluster.local.start().unwrap();
    began.elapsed()
}

#[test]
fn a_lifetime_runs_on_through_restarts_of_an_idle_shard() {
    let cluster = Cluster::start(1);
    let hold = Hold::set(&cluster);
    sleep(IDLE);
    restart_in_turn(&cluster);
    hold.check(&cluster, Duration::ZERO);
    sleep(IDLE);
    let outage = crash_all(&cluster);
    hold.check(&cluster, outage);
}

#[test]
fn a_lifetime_runs_on_while_every_replica_is_down() {
    let cluster = Cluster::start(1);
    let hold = Hold::set(&cluster);
    let has_note = |id: &&str| cluster.local.data_dir(id).join("time.note").exists();
    eventually("the time to be noted", || cluster.ids().iter().all(has_note));
    cluster.ids().into_iter().for_each(|id| cluster.fault(Fault::Kill, id));
    sleep(IDLE);
    cluster.local.start().unwrap();
    hold.check(&cluster, Duration::ZERO);
}

/// Kills these nodes for a while. Without its note none can tell for how long, as after a reboot.
fn cut_power(cluster: &Cluster, ids: &[&str]) {
    ids.iter().for_each(|id| cluster.fault(Fault::Kill, id));
    ids.iter().for_each(|id| _ = std::fs::remove_file(cluster.local.data_dir(id).join("time.note")));
    sleep(IDLE);
    cluster.local.start().unwrap();
}

#[test]
fn a_unix_deadline_passes_in_a_power_cut() {
    let cluster = Cluster::start(1);
    let (soon_ms, late_ms) = (unix_ms() + 4_000, unix_ms() + LIFETIME_MS);
    for (key, at_ms) in [("login", soon_ms), ("listed", soon_ms), ("pass", late_ms)] {
        assert_eq!(cluster.ask("s0a", &[format!("SET {key} ann PXAT {at_ms}")]), ok());
    }
    cut_power(&cluster, &cluster.ids());
    assert_eq!(cluster.ask("s0b", &["EXISTS login"]), Reply::Integer(0));
    assert_eq!(cluster.ask("s0b", &["DBSIZE"]), Reply::Integer(1));
    assert_eq!(cluster.ask("s0b", &["PEXPIRETIME pass"]), Reply::Integer(late_ms as i64));
}

#[test]
fn a_key_that_a_walk_has_left_out_stays_gone_after_a_crash() {
    let cluster = Cluster::start(1);
    let nothing = Reply::Array(vec![Reply::Text("0".into()), Reply::Array(Vec::new())]);
    for (walk, empty) in [("SCAN 0", nothing), ("DBSIZE", Reply::Integer(0))].iter().cycle().take(6) {
        assert_eq!(cluster.ask("s0a", &["SET hold ann PX 1700"]), ok());
        eventually("the key to be left out", || cluster.ask("s0a", &[walk]) == *empty);
        crash_all(&cluster);
        assert_eq!(cluster.ask("s0a", &["PERSIST hold"]), Reply::Integer(0), "after {walk}");
    }
}

#[test]
fn a_walk_counts_right_while_thousands_of_keys_are_due() {
    let cluster = Cluster::start(2);
    let set = |n| format!("SET key:{n} v{}", if n % 10 == 0 { "" } else { " PX 1" });
    let block: Vec<_> =
        ["MULTI".into()].into_iter().chain((0..5_000).map(set)).chain(["EXEC".into()]).collect();
    assert!(matches!(cluster.ask("s0a", &block), Reply::Array(_)));
    sleep(Duration::from_millis(2));
    assert_eq!(cluster.ask("s1b", &["DBSIZE"]), Reply::Integer(500));
}

fn set_clocks(scratch: &Path, offset_s: i64) {
    let file = File::options().create(true).write(true).truncate(false).open(scratch.join("offset")).unwrap();
    file.write_all_at(&offset_s.to_ne_bytes(), 0).unwrap();
}

/// One shard, whose nodes' wall clocks are all wrong from their first start.
fn start_with_wrong_clocks(keep_tokens: Duration, offset_s: i64) -> Cluster {
    Cluster::start_after(Spec { keep_tokens: Some(keep_tokens), ..Spec::default() }, 1, |local, scratch| {
        set_clocks(scratch, offset_s);
        local.with_program(preloading("wrong_clock.c", "CLOCK_OFFSET_FILE", &scratch.join("offset"), scratch))
    })
}

/// A token from a client whose clock is wrong by this much.
fn dated_wrongly(token: &str, offset_s: i64) -> String {
    format!("{token} SENT {}", unix_ms().saturating_add_signed(offset_s * 1_000))
}

/// Counts once under a token, and returns the count, or `None` if the token has expired.
fn once(cluster: &Cluster, token: &str) -> Option<i64> {
    match cluster.ask("s0b", &["MULTI", &format!("ONCE {token}"), "INCR n", "EXEC"]) {
        Reply::Array(replies) => match replies[..] {
            [_, Reply::Integer(count)] => Some(count),
            _ => panic!("{replies:?}"),
        },
        reply => {
            assert!(reply.is_error("EXPIRED"), "{reply:?}");
            None
        }
    }
}

#[test]
fn a_shard_that_began_a_day_ahead_takes_new_tokens_once_its_clocks_are_corrected() {
    let cluster = start_with_wrong_clocks(Duration::from_secs(3_600), DAY_S);
    let ahead = dated_wrongly("ahead", DAY_S);
    assert_eq!(once(&cluster, &ahead), Some(1));
    assert_eq!(once(&cluster, &format!("early SENT {}", unix_ms())), None, "the clocks are not wrong");
    let hold = Hold::set(&cluster);

    set_clocks(cluster.scratch.path(), 0);
    let right = dated("right");
    assert_eq!(once(&cluster, &right), Some(2));
    for offset_s in [2 * DAY_S, -DAY_S, 0] {
        set_clocks(cluster.scratch.path(), offset_s);
        restart_in_turn(&cluster);
        assert_eq!([once(&cluster, &ahead), once(&cluster, &right)], [Some(1), Some(2)]);
        hold.check(&cluster, Duration::ZERO);
    }
    assert_eq!(once(&cluster, &format!("late SENT {}", unix_ms())), Some(3));
    assert_eq!(cluster.ask("s0c", &[format!("SET k v PXAT {}", unix_ms() + 600_000)]), ok());
    assert!(matches!(cluster.ask("s0c", &["TTL k"]), Reply::Integer(480..=600)));
}

#[test]
fn a_shard_that_began_a_day_behind_forgets_its_tokens_in_time_and_runs_no_resend_twice() {
    let cluster = start_with_wrong_clocks(Duration::from_secs(1), -DAY_S);
    let right = dated("right");
    let behind = dated_wrongly("behind", 600 - DAY_S);
    assert_eq!([once(&cluster, &behind), once(&cluster, &right)], [Some(1), Some(2)]);
    set_clocks(cluster.scratch.path(), 0);
    eventually("the token to be forgotten", || {
        cluster.ask("s0a", &[format!("OUTCOME other{0} SENT {0}", unix_ms())]);
        once(&cluster, &right).inspect(|&count| assert_eq!(count, 2)).is_none()
    });
    assert_eq!(once(&cluster, &behind), None);
    assert_eq!(once(&cluster, &dated_wrongly("behind", 600)), Some(3), "the token is still kept");
    set_clocks(cluster.scratch.path(), -DAY_S);
    crash_all(&cluster);
    assert_eq!(once(&cluster, &right), None);
}

#[test]
fn a_token_outlives_a_transaction_that_was_in_doubt_for_longer_than_tokens_are_kept() {
    const KEEP: Duration = Duration::from_secs(5);
    let cluster = Cluster::start_like(Spec { keep_tokens: Some(KEEP), ..Spec::default() }, 2);
    // On a slow machine an attempt may be refused before the votes, or its token may rightly be gone by the resend.
    let is_conclusive = |attempt| {
        let ([leader, ..], [_, followers @ ..]) = (cluster.replicas(0), cluster.replicas(1));
        let [token, here, there] = [(0, "token"), (0, "here"), (1, "there")]
            .map(|(shard, name)| cluster.key(shard, &format!("{name}{attempt}")));
        assert_eq!(cluster.ask(&leader, &[format!("MSET {here} 0 {there} 0")]), ok());

        // Shard 1's leader still proposes and votes, but gets no acks.
        let mut connection = cluster.connect(&leader);
        followers.iter().for_each(|id| cluster.fault(Fault::Pause, id));
        let once = format!("ONCE {}", dated(token));
        let block = ["MULTI", &once, &format!("INCR {here}"), &format!("INCR {there}"), "EXEC"];
        connection.send(&block).unwrap();
        sleep(KEEP * 3 / 2);
        let resumed = Instant::now();
        followers.iter().for_each(|id| cluster.fault(Fault::Resume, id));
        let first = block.map(|_| connection.receive().unwrap()).into_iter().last().unwrap();
        let second = cluster.ask(&leader, &block);
        let has_run = !first.is_error("REFUSED") && !first.is_error("EXPIRED");
        let is_conclusive = has_run && resumed.elapsed() < KEEP;
        assert!(!is_conclusive || first == second, "{first:?}, and then {second:?}");
        is_conclusive
    };
    assert!((0..10).any(is_conclusive), "no transaction was left in doubt");
}

#[test]
fn a_sent_far_in_the_future_is_an_error_and_saves_no_token() {
    let cluster = start_with_wrong_clocks(Duration::from_secs(3_600), 0);
    let in_microseconds = format!("t SENT {}", unix_ms() * 1_000);
    let once_then = format!("ONCE {in_microseconds}");
    for commands in [&["MULTI", &once_then, "INCR n", "EXEC"][..], &[&format!("OUTCOME {in_microseconds}")]] {
        let reply = cluster.ask("s0b", commands);
        assert!(matches!(&reply, Reply::Error(text) if text.starts_with("ERR SENT")), "{reply:?}");
    }
    let right = dated("t");
    assert_eq!(once(&cluster, &right), Some(1));
    // No clock can turn the saved answer into an error.
    set_clocks(cluster.scratch.path(), -365 * DAY_S);
    assert_eq!(once(&cluster, &right), Some(1));
}

#[test]
fn a_leader_whose_clock_is_two_hours_ahead_says_so_and_gives_up_the_lead() {
    let cluster = Cluster::start(1);
    let scratch = cluster.scratch.path();
    set_clocks(scratch, 0);
    let program = preloading("wrong_clock.c", "CLOCK_OFFSET_FILE", &scratch.join("offset"), scratch);
    cluster.local.clone().with_program(program).fault(Fault::Restart, "s0a").unwrap();
    cluster.make_leader("s0a");

    set_clocks(scratch, 7_200);
    cluster.wait_until(|status| status.leader(0).is_some_and(|leader| leader.id != "s0a"));
    assert_eq!(once(&cluster, &format!("fresh SENT {}", unix_ms())), Some(1));
    assert!(
        cluster.metric("s0a", "skein_protocol_events_total", |kind| kind.contains("LeaderClockSkewed")) > 0
    );
    eventually("a line in the log", || cluster.log("s0a").contains("warning=\"clock_skew\""));
    let blamed = || {
        let status = succeeds(&mut skein(cluster.local.dir(), "status"));
        cluster
            .ids()
            .into_iter()
            .filter(|id| status.contains(&format!("! {id} has a clock")))
            .collect::<Vec<_>>()
    };
    eventually("the status to blame it alone", || blamed() == ["s0a"]);
    let metrics = cluster.local.remote().metrics(cluster.node("s0a")).unwrap();
    let sample = metrics.lines().find(|line| line.starts_with("skein_clock_skew_seconds")).unwrap();
    assert_eq!(sample.rsplit_once(' ').unwrap().1.parse::<f64>().unwrap().round(), 7_200.0);

    set_clocks(scratch, 0);
    eventually("the warning to clear", || blamed().is_empty());
}
