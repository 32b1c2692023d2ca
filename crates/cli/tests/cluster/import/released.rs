//! Pending entries that `XNACK` has released belong to no consumer. Only Redis 8.8 has that command, so these tests use its file, and its replies.

use std::io::{BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};

use super::files::fixture;
use super::{import, words};
use crate::harness::{Cluster, fails_saying, succeeds};

/// Each one's id, consumer and idle time, as Redis lists those of the fixture.
const PENDING: [(&str, &str, i64); 5] =
    [("1-1", "", -1), ("2-1", "", -1), ("3-1", "w", 9), ("4-1", "", 9), ("5-1", skein_rdb::RELEASED, 9)];

fn assert_has_all_jobs(cluster: &Cluster) {
    let pending = words(cluster.ask("s0a", &["XPENDING jobs g - + 10"]));
    let found = Vec::from_iter(pending.chunks(4).map(|row| (&*row[0], &*row[1])));
    assert_eq!(
        found,
        PENDING.map(|(id, name, idle)| (id, if idle < 0 { skein_rdb::RELEASED } else { name }))
    );
    // As in Redis, they count as idle for ever.
    assert_eq!(
        words(cluster.ask("s0a", &["XAUTOCLAIM jobs g next 999999999999 0 JUSTID"])),
        ["0-0", "1-1", "2-1"]
    );
}

fn string(text: &str) -> String {
    format!("${}\r\n{text}\r\n", text.len())
}

fn integer(number: i64) -> String {
    format!(":{number}\r\n")
}

fn array(items: impl IntoIterator<Item = String>) -> String {
    let items = Vec::from_iter(items);
    format!("*{}\r\n{}", items.len(), items.concat())
}

fn map<const N: usize>(fields: [(&str, String); N]) -> String {
    array(fields.into_iter().flat_map(|(name, value)| [string(name), value]))
}

fn reply(command: &[&str], pending: i64) -> String {
    let listed =
        |&(id, name, idle): &(&str, &str, i64)| array([string(id), string(name), integer(idle), integer(1)]);
    match command {
        ["INFO", ..] => {
            string("redis_version:8.8.0\r\nrole:master\r\nmaster_replid:0\r\nmaster_repl_offset:0\r\n")
        }
        ["SCAN", ..] => array([string("0"), array([string("jobs")])]),
        ["TYPE", _] => "+stream\r\n".into(),
        ["PTTL", _] => integer(-1),
        ["XRANGE", ..] => array(PENDING.map(|(id, ..)| array([string(id), map([("a", string("b"))])]))),
        ["XINFO", "STREAM", _] => map([("length", integer(5)), ("last-generated-id", string("5-1"))]),
        ["XINFO", "GROUPS", _] => array([map([
            ("name", string("g")),
            ("consumers", integer(3)),
            ("pending", integer(pending)),
            ("last-delivered-id", string("5-1")),
        ])]),
        ["XINFO", "CONSUMERS", ..] => {
            array(PENDING[2..].iter().map(|(_, name, _)| map([("name", string(name)), ("idle", integer(9))])))
        }
        ["XPENDING", _, _, _, _, _] => array(PENDING.iter().map(listed)),
        ["XPENDING", .., name] => array(PENDING[2..].iter().filter(|it| it.1 == *name).map(listed)),
        _ => "-ERR unknown command\r\n".into(),
    }
}

/// A server that has the fixture's stream, and says that so many of its entries are `pending`.
fn server(pending: i64) -> SocketAddr {
    let serve = move |mut client: TcpStream| {
        let mut lines = BufReader::new(client.try_clone().unwrap()).lines().map_while(Result::ok);
        while let Some(count) = lines.next() {
            let words = Vec::from_iter((0..count[1..].parse().unwrap()).filter_map(|_: usize| lines.nth(1)));
            _ = client
                .write_all(reply(&Vec::from_iter(words.iter().map(String::as_str)), pending).as_bytes());
        }
    };
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        listener.incoming().flatten().for_each(|it| drop(std::thread::spawn(move || serve(it))))
    });
    address
}

#[test]
fn a_file_is_imported_whatever_the_order_in_which_its_jobs_were_released() {
    let cluster = Cluster::start(1);
    succeeds(&mut import(&cluster, fixture("redis-8.8-released")));
    assert_has_all_jobs(&cluster);
}

#[test]
fn a_scan_copies_every_pending_job_or_nothing() {
    let cluster = Cluster::start(1);
    let scan = |pending| import(&cluster, format!("redis://{}", server(pending)));
    fails_saying(scan(6).arg("--scan"), "has 6 pending entries, and lists 5");
    succeeds(scan(5).arg("--scan"));
    assert_has_all_jobs(&cluster);
}
