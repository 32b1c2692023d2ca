//! Transactions over several shards, from stock clients and from many at once.

use std::io::Write;
use std::process::Command;
use std::sync::Barrier;
use std::thread;

use skein_cluster::resp::Reply;

use crate::harness::{Cluster, dated, eventually, ok, succeeds, text};

/// Whether `program` can be run with `arguments`. Only CI insists on it.
pub fn is_installed(program: &str, arguments: &[&str]) -> bool {
    Command::new(program).args(arguments).output().is_ok_and(|output| output.status.success())
}

pub fn skip(tool: &str, package: &str) {
    assert!(std::env::var("CI").as_deref() != Ok("true"), "CI must install {package}");
    // Straight to the terminal, past the capture of a passing test's output.
    let notice = format!("\nSKIPPED: the test of {tool}; install {package} to run it\n\n");
    std::io::stderr().write_all(notice.as_bytes()).unwrap();
}

/// Has `book` make one booking through each node, given its port and the seat, wallet and points keys.
fn books_through_every_node(book: impl Fn(&str, [&str; 3]) -> bool) {
    let cluster = Cluster::start(3);
    for id in cluster.ids() {
        let [seat, wallet, points] = [0, 1, 2].map(|shard| cluster.key(shard, &format!("{id}:{shard}")));
        assert_eq!(cluster.ask("s0a", &[format!("SET {wallet} 100")]), ok());
        eventually("the booking", || {
            book(&cluster.node(id).client.port.to_string(), [&seat, &wallet, &points])
        });
        let found = cluster.ask("s1b", &[format!("MGET {seat} {wallet} {points}")]);
        assert_eq!(found, Reply::Array(vec![text("ada"), text(70), text(3)]), "through {id}");
    }
}

#[test]
fn redis_cli_commits_over_three_shards_through_any_node() {
    if !is_installed("redis-cli", &["--version"]) {
        return skip("redis-cli", "redis-tools");
    }
    books_through_every_node(|port, [seat, wallet, points]| {
        let token = dated(seat);
        let typed = format!(
            "MULTI\nONCE {token}\nREQUIRE {seat} ABSENT\nREQUIRE {wallet} GE 30\n\
             SET {seat} ada\nDECRBY {wallet} 30\nADD {points} 3\nEXEC\n"
        );
        let shown =
            succeeds(Command::new("sh").args(["-c", r#"printf %s "$1" | redis-cli -p "$0""#, port, &typed]));
        let refused = shown.contains("REFUSED");
        assert!(refused || shown.ends_with("QUEUED\nOK\nOK\nOK\nOK\n70\nOK\n"), "{shown}");
        !refused
    });
}

/// Written as for Redis, with nothing of Skein's own.
const BOOKING_IN_PYTHON: &str = "
import sys, redis
port, seat, wallet, points = sys.argv[1:]

def book(pipe):
    assert pipe.get(seat) is None
    balance = int(pipe.get(wallet))
    pipe.multi()
    pipe.set(seat, 'ada').set(wallet, balance - 30).incrby(points, 3)

try:
    print(redis.Redis(host='127.0.0.1', port=int(port)).transaction(book, seat, wallet))
except redis.ResponseError as error:
    print('REFUSED' if str(error).startswith('REFUSED') else error)
";

#[test]
fn redis_py_commits_over_three_shards_through_any_node() {
    let mut pythons = ["python3", "/usr/bin/python3"].into_iter();
    let Some(python) = pythons.find(|python| is_installed(python, &["-c", "import redis"])) else {
        return skip("redis-py", "python3-redis");
    };
    books_through_every_node(|port, keys| {
        let shown = succeeds(Command::new(python).args(["-c", BOOKING_IN_PYTHON, port]).args(keys));
        assert!(["REFUSED", "[True, True, 3]"].contains(&shown.trim()), "{shown}");
        shown.trim() != "REFUSED"
    });
}

#[test]
fn of_a_hundred_riders_racing_for_a_seat_exactly_one_gets_it() {
    const RIDERS: usize = 100;
    let cluster = Cluster::start(3);
    let (ids, seat, start) = (cluster.ids(), cluster.key(0, "seat"), Barrier::new(RIDERS));
    let race = |rider: usize| {
        let block = [
            "MULTI".to_owned(),
            format!("REQUIRE {seat} ABSENT"),
            format!("SET {seat} {rider}"),
            format!("ADD paid:{rider} 30"),
            "EXEC".to_owned(),
        ];
        start.wait();
        cluster.ask(ids[rider % ids.len()], &block)
    };
    let answers: Vec<_> = thread::scope(|scope| {
        let riders: Vec<_> = (0..RIDERS).map(|rider| scope.spawn(move || race(rider))).collect();
        riders.into_iter().map(|rider| rider.join().unwrap()).collect()
    });

    let Reply::Text(winner) = cluster.ask("s2c", &[format!("GET {seat}")]) else {
        panic!("nobody got the seat")
    };
    for (rider, answer) in answers.iter().enumerate() {
        let paid = cluster.ask("s1a", &[format!("GET paid:{rider}")]);
        if rider.to_string() == winner {
            assert_eq!((answer, paid), (&Reply::Array(vec![ok(); 3]), text(30)));
        } else {
            assert!(answer.is_error("DECLINED") && paid == Reply::Null, "{rider}: {answer:?}, {paid:?}");
        }
    }
}
