//! A write without a token takes effect soon or never, and yet a live client's bulk load is not refused.
//!
//! In each case a client leaves `SET name old` behind. Over three seconds later another sets `name` to `new`, which must stay.

use std::fs;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::os::fd::{AsFd, AsRawFd};
use std::process::Command;
use std::thread::{self, sleep};
use std::time::Duration;

use nix::libc;
use nix::poll::{PollFd, PollFlags, poll};
use skein_cluster::resp::Reply;
use skein_cluster::{Fault, LocalCluster, Spec};
use skein_trust::Channel;

use crate::harness::{Cluster, SKEIN, TIMEOUT, dated, ok, succeeds, text};
use crate::transactions::{is_installed, skip};

const GONE_FOR: Duration = Duration::from_millis(3_500);

fn start(delay_ms: u64, locked: bool) -> Cluster {
    Cluster::start_like(Spec { delay: Some(Duration::from_millis(delay_ms)), locked, ..Spec::default() }, 2)
}

/// With the strict rule, by which no acknowledgment counts.
fn start_behind_proxy(locked: bool) -> Cluster {
    let spec = Spec { delay: Some(Duration::from_millis(5)), locked, ..Spec::default() };
    Cluster::start_after(spec, 2, |local, _| {
        let path = local.dir().join("cluster.toml");
        fs::write(&path, format!("behind_proxy = true\n{}", fs::read_to_string(&path).unwrap())).unwrap();
        LocalCluster::open(local.dir()).unwrap().with_program(SKEIN)
    })
}

/// With 5 ms on each link these take over five seconds, and are answered one by one.
fn slow_reads() -> String {
    "DBSIZE\r\n".repeat(250)
}

/// Commands of 100 bytes each.
fn writes(key: &str, count: usize) -> String {
    format!("SET {key} {:v<1$}\r\n", "", 93 - key.len()).repeat(count)
}

/// A connection to `s0b` that has had an answer.
fn connect(cluster: &Cluster) -> Channel {
    let (address, user) = (&cluster.node("s0b").client, cluster.local.credentials());
    let mut channel = dial(cluster);
    let mut greeting = "SELECT 0\r\n".to_owned();
    if let Some(user) = user {
        channel = user.secure_blocking(&address.host, channel.tcp).unwrap();
        greeting = format!("AUTH {} {}\r\n", user.user(), user.password());
    }
    let mut reply = [0; 5];
    channel.write_all(greeting.as_bytes()).and_then(|()| channel.read_exact(&mut reply)).unwrap();
    assert_eq!(&reply, b"+OK\r\n");
    channel
}

fn dial(cluster: &Cluster) -> Channel {
    let tcp = TcpStream::connect(cluster.node("s0b").client.to_connect()).unwrap();
    tcp.set_read_timeout(Some(TIMEOUT)).unwrap();
    Channel { tcp, cipher: None }
}

/// How a client gives up.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Leaving {
    Closes,
    HalfCloses,
    /// It sends `close_notify`, and keeps its socket.
    ClosesTls,
    /// To the node it is like a proxy that has lost its client: it goes on taking the replies.
    StaysOpen,
    LosesLink,
    StopsReading,
}

/// The writes that clients have left behind.
struct Abandoned<'a> {
    cluster: &'a Cluster,
    keys: Vec<String>,
    clients: Vec<thread::JoinHandle<Option<Channel>>>,
}

impl<'a> Abandoned<'a> {
    fn new(cluster: &'a Cluster) -> Self {
        Self { cluster, keys: Vec::new(), clients: Vec::new() }
    }

    /// Sends `input`, with a key of its own in place of `KEY`, and leaves as soon as the kernel has taken it all.
    fn add(&mut self, name: &str, channel: Channel, input: &str, leaving: Leaving) {
        self.add_then(name, channel, input, |_| {}, leaving);
    }

    /// The same, with `more` sent behind the input.
    fn add_then(
        &mut self,
        name: &str,
        mut channel: Channel,
        input: &str,
        more: fn(&mut Channel),
        leaving: Leaving,
    ) {
        let key = self.cluster.key(0, &format!("{name}/{leaving:?}"));
        let input = input.replace("KEY", &key);
        self.keys.push(key);
        if matches!(leaving, Leaving::HalfCloses | Leaving::ClosesTls | Leaving::StaysOpen) {
            let mut replies = channel.tcp.try_clone().unwrap();
            thread::spawn(move || io::copy(&mut replies, &mut io::sink()));
        }
        self.clients.push(thread::spawn(move || {
            channel.write_all(input.as_bytes()).unwrap();
            more(&mut channel);
            match leaving {
                Leaving::Closes => return None,
                Leaving::HalfCloses => channel.tcp.shutdown(Shutdown::Write).unwrap(),
                Leaving::ClosesTls => channel.cipher.as_mut().unwrap().close(&mut channel.tcp).unwrap(),
                Leaving::LosesLink => drop_all_packets(&channel.tcp),
                Leaving::StaysOpen | Leaving::StopsReading => {}
            }
            Some(channel)
        }));
    }

    fn await_closes(&self) {
        while !self.clients.iter().all(thread::JoinHandle::is_finished) {
            sleep(Duration::from_millis(10));
        }
    }

    fn overwrite(&self) {
        sleep(GONE_FOR);
        for key in &self.keys {
            let old = self.cluster.ask("s0a", &[format!("GETSET {key} new")]);
            assert_eq!(old, Reply::Null, "{key} was not held up");
        }
    }

    fn assert_none_lands(self) {
        assert_eq!(self.landed(), [""; 0], "these have landed late");
    }

    /// The node gets at least as long as it needs for another such pipeline.
    fn landed(self) -> Vec<String> {
        pipeline(connect(self.cluster), &slow_reads());
        let _open: Vec<_> = self.clients.into_iter().map(|client| client.join().unwrap()).collect();
        let has_landed = |key: &&String| self.cluster.ask("s0a", &[format!("GET {key}")]) != text("new");
        self.keys.iter().filter(has_landed).cloned().collect()
    }
}

/// Asks for a higher TTL than any packet has. Unlike a filter, that needs no privilege.
#[allow(unsafe_code, reason = "no safe wrapper has IP_MINTTL")]
fn drop_all_packets(socket: &TcpStream) {
    let ttl: libc::c_int = 255;
    let (fd, length) = (socket.as_raw_fd(), size_of_val(&ttl) as libc::socklen_t);
    // SAFETY: the kernel only reads `length` bytes of `ttl`.
    let status =
        unsafe { libc::setsockopt(fd, libc::IPPROTO_IP, libc::IP_MINTTL, (&raw const ttl).cast(), length) };
    assert_eq!(status, 0);
}

/// Writes all of `input` before it reads, as many libraries do. Each command and each reply must be one line.
fn pipeline(mut channel: Channel, input: &str) -> Vec<String> {
    channel.write_all(input.as_bytes()).unwrap();
    BufReader::new(channel).lines().take(input.lines().count()).map_while(Result::ok).collect()
}

fn leavings(locked: bool) -> Vec<Leaving> {
    let plain = [Leaving::Closes, Leaving::HalfCloses, Leaving::LosesLink];
    plain.into_iter().chain(locked.then_some(Leaving::ClosesTls)).collect()
}

fn no_write_lands_after_a_pause(locked: bool) {
    let cluster = start(5, locked);
    let inputs = [
        ("alone", "SET KEY old\r\n".to_owned()),
        ("behind-reads", "GET other\r\nDBSIZE\r\nDBSIZE\r\nSET KEY old\r\n".to_owned()),
        ("script", "DBSIZE\r\nEVAL \"redis.call('SET', 'KEY', 'old')\" 0\r\n".to_owned()),
        ("block", "MULTI\r\nSET KEY old\r\nEXEC\r\n".to_owned()),
        ("async", "ASYNC 1\r\nSET KEY old\r\n".to_owned()),
        ("large", format!("MULTI\r\nSET KEY old\r\n{}EXEC\r\n", writes("other", 3_000))),
        ("behind-a-full-buffer", writes("other", 10_000) + "SET KEY old\r\n"),
    ];
    let leavings = [leavings(locked), vec![Leaving::StaysOpen]].concat();
    let cases = inputs.iter().flat_map(|input| leavings.iter().map(move |&leaving| (input, leaving)));
    let cases = Vec::from_iter(cases.map(|case| (case, connect(&cluster))));
    let mut abandoned = Abandoned::new(&cluster);
    cluster.fault(Fault::Pause, "s0b");
    for (((name, input), leaving), channel) in cases {
        abandoned.add(name, channel, input, leaving);
    }
    if !locked {
        abandoned.add("unaccepted", dial(&cluster), &inputs[1].1, Leaving::StaysOpen);
    }
    abandoned.overwrite();
    cluster.fault(Fault::Resume, "s0b");
    cluster.ask("s0b", &["DBSIZE"]);
    abandoned.assert_none_lands();
}

#[test]
fn no_write_lands_after_a_pause_of_its_node() {
    no_write_lands_after_a_pause(false);
}

#[test]
fn no_write_lands_after_a_pause_of_its_node_with_tls() {
    no_write_lands_after_a_pause(true);
}

#[test]
fn no_write_lands_behind_a_stuck_request() {
    let cluster = start(5, false);
    let (large, stuck) = (cluster.key(0, "large"), cluster.key(1, "stuck"));
    cluster.ask("s0a", &[format!("SETRANGE {large} 900000 v")]);
    let [_, followers @ ..] = cluster.replicas(1);
    let (open, mut full, mut abandoned) = (connect(&cluster), connect(&cluster), Abandoned::new(&cluster));
    full.write_all(format!("GET {large}\r\n").repeat(12).as_bytes()).unwrap();
    sleep(Duration::from_secs(1));
    // A write that its leader has proposed cannot be refused, so it waits for the majority.
    assert_eq!(cluster.ask("s0b", &[format!("SET {stuck} 1")]), ok());
    followers.iter().for_each(|id| cluster.fault(Fault::Pause, id));
    for (channel, leaving) in [(open, Leaving::StaysOpen), (full, Leaving::StopsReading)] {
        let input = format!("SET {stuck}{leaving:?} 2\r\nUNWATCH\r\nGET KEY\r\nUNWATCH\r\nSET KEY old\r\n");
        abandoned.add("stuck", channel, &input, leaving);
    }
    abandoned.overwrite();
    followers.iter().for_each(|id| cluster.fault(Fault::Resume, id));
    abandoned.assert_none_lands();
}

fn no_write_lands_behind_a_long_pipeline(locked: bool) {
    let cluster = start(5, locked);
    cluster.ask("s0a", &["SETRANGE large 900000 v"]);
    let (mut abandoned, input) = (Abandoned::new(&cluster), slow_reads() + "SET KEY old\r\n");
    // More than both kernels hold.
    let hiding_the_close = input.clone() + &format!("SCRIPT EXISTS {:a<50000}\r\n", "").repeat(300);
    for leaving in leavings(locked) {
        abandoned.add("short", connect(&cluster), &input, leaving);
        abandoned.add("long", connect(&cluster), &hiding_the_close, leaving);
    }
    abandoned.add("full", connect(&cluster), &("GET large\r\n".repeat(12) + &input), Leaving::StopsReading);
    if !locked {
        let announced = format!("PROXY TCP4 127.0.0.1 127.0.0.1 1 2\r\n{input}");
        abandoned.add("proxy", dial(&cluster), &announced, Leaving::Closes);
    }
    abandoned.overwrite();
    abandoned.assert_none_lands();
}

#[test]
#[ignore = "on a swamped machine the pipeline can end before the overwrite, so `.ci/run` runs it alone"]
fn no_write_lands_behind_a_long_pipeline_that_never_stalls() {
    no_write_lands_behind_a_long_pipeline(false);
}

#[test]
#[ignore = "on a swamped machine the pipeline can end before the overwrite, so `.ci/run` runs it alone"]
fn no_write_lands_behind_a_long_pipeline_that_never_stalls_with_tls() {
    no_write_lands_behind_a_long_pipeline(true);
}

/// More commands than a session takes. What follows them is only read ahead.
fn filling_a_session() -> String {
    "GET other\r\n".repeat(20_000)
}

/// A command of 32 KiB that costs next to nothing.
fn padding() -> String {
    format!("SCRIPT EXISTS {:a<32752}\r\n", "")
}

/// Sends until the node and both kernels take no more. That still leaves room for a close.
fn fill(channel: &mut Channel) {
    channel.write_all(padding().repeat(32 * 32).as_bytes()).unwrap();
    while poll(&mut [PollFd::new(channel.tcp.as_fd(), PollFlags::POLLOUT)], 1_500u16).unwrap() > 0 {
        channel.write_all(padding().as_bytes()).unwrap();
    }
}

/// A close that keeps the socket open.
fn quiet_close(locked: bool) -> Leaving {
    if locked { Leaving::ClosesTls } else { Leaving::HalfCloses }
}

fn no_write_lands_though_much_input_hides_the_close(locked: bool) {
    let (cluster, leaving) = (start(5, locked), quiet_close(locked));
    let (mut abandoned, input) =
        (Abandoned::new(&cluster), slow_reads() + "SET KEY old\r\n" + &filling_a_session());
    abandoned.add("seen", connect(&cluster), &(input.clone() + &padding().repeat(31 * 32)), leaving);
    abandoned.add_then("reset", connect(&cluster), &input, fill, Leaving::Closes);
    abandoned.await_closes();
    abandoned.overwrite();
    abandoned.assert_none_lands();
}

#[test]
fn no_write_lands_though_much_input_hides_the_half_close() {
    no_write_lands_though_much_input_hides_the_close(false);
}

#[test]
fn no_write_lands_though_much_input_hides_the_tls_close() {
    no_write_lands_though_much_input_hides_the_close(true);
}

/// Here the client has a reason to give up: no reply comes, since a shard has lost its majority.
fn no_write_lands_after_a_stall_however_far_the_close_is(locked: bool) {
    let (cluster, leaving) = (start(5, locked), quiet_close(locked));
    let (stuck, channel) = (cluster.key(1, "stuck"), connect(&cluster));
    let ([_, followers @ ..], mut abandoned) = (cluster.replicas(1), Abandoned::new(&cluster));
    assert_eq!(cluster.ask("s0b", &[format!("SET {stuck} 1")]), ok());
    followers.iter().for_each(|id| cluster.fault(Fault::Pause, id));
    let input = format!("SET {stuck} 2\r\nUNWATCH\r\nGET KEY\r\nUNWATCH\r\nSET KEY old\r\n");
    abandoned.add_then("hidden", channel, &(input + &filling_a_session()), fill, leaving);
    abandoned.await_closes();
    abandoned.overwrite();
    followers.iter().for_each(|id| cluster.fault(Fault::Resume, id));
    abandoned.assert_none_lands();
}

#[test]
fn no_write_lands_after_a_stall_however_far_the_half_close_is() {
    no_write_lands_after_a_stall_however_far_the_close_is(false);
}

#[test]
fn no_write_lands_after_a_stall_however_far_the_tls_close_is() {
    no_write_lands_after_a_stall_however_far_the_close_is(true);
}

/// The node sees no close, and all its replies are acknowledged. So these look like a live client's bulk loads.
fn no_write_lands_if_behind_proxy_is_set(locked: bool) {
    let cluster = start_behind_proxy(locked);
    let (mut abandoned, input) = (Abandoned::new(&cluster), slow_reads() + "SET KEY old\r\n");
    abandoned.add("proxy", connect(&cluster), &input, Leaving::StaysOpen);
    abandoned.add(
        "named",
        connect(&cluster),
        &format!("CLIENT SETNAME bulk-load\r\n{input}"),
        Leaving::StaysOpen,
    );
    if !locked {
        let announced = format!("PROXY TCP4 127.0.0.1 127.0.0.1 1 2\r\n{input}");
        abandoned.add("announced", dial(&cluster), &announced, Leaving::StaysOpen);
    }
    abandoned.add_then(
        "hidden",
        connect(&cluster),
        &(input + &filling_a_session()),
        fill,
        quiet_close(locked),
    );
    abandoned.await_closes();
    abandoned.overwrite();
    abandoned.assert_none_lands();
}

#[test]
fn no_write_lands_behind_a_proxy_that_the_config_tells_of() {
    no_write_lands_if_behind_proxy_is_set(false);
}

#[test]
fn no_write_lands_behind_a_proxy_that_the_config_tells_of_with_tls() {
    no_write_lands_if_behind_proxy_is_set(true);
}

/// The shard of database 1 has no majority, for longer than a write could wait without keepalives.
fn only_the_writes_of_clients_that_stay_outlast_an_outage(locked: bool) {
    let cluster = start(1, locked);
    let select = || {
        let mut channel = connect(&cluster);
        channel.write_all(b"SELECT 1\r\n").and_then(|()| channel.read_exact(&mut [0; 5])).unwrap();
        channel
    };
    let (mut staying, leaving) =
        (select(), Vec::from_iter(leavings(locked).into_iter().map(|how| (how, select()))));
    assert_eq!(pipeline(select(), "SET first 1\r\n"), ["+OK"]);
    let [_, followers @ ..] = cluster.replicas(1);
    followers.iter().for_each(|id| cluster.fault(Fault::Pause, id));
    // A read needs the majority too, so the writes behind it are not sent.
    staying.write_all(b"EXISTS first\r\nUNWATCH\r\nINCR stays\r\n").unwrap();
    let mut abandoned = Abandoned::new(&cluster);
    for (how, channel) in leaving {
        let input = "EXISTS first\r\nUNWATCH\r\nSET KEY old\r\n";
        abandoned.add_then("waiting", channel, input, |_| sleep(Duration::from_millis(2_500)), how);
    }
    abandoned.await_closes();
    sleep(GONE_FOR);
    followers.iter().for_each(|id| cluster.fault(Fault::Resume, id));
    let replies = Vec::from_iter(BufReader::new(staying).lines().take(3).map_while(Result::ok));
    assert_eq!(replies, [":1", "+OK", ":1"]);
    sleep(Duration::from_secs(1));
    assert_eq!(pipeline(select(), &format!("EXISTS {}\r\n", abandoned.keys.join(" "))), [":0"]);
}

#[test]
fn a_write_on_database_1_outlasts_an_outage_only_if_its_client_stays() {
    only_the_writes_of_clients_that_stay_outlast_an_outage(false);
}

#[test]
fn a_write_on_database_1_outlasts_an_outage_only_if_its_client_stays_with_tls() {
    only_the_writes_of_clients_that_stay_outlast_an_outage(true);
}

#[test]
fn an_idle_connection_and_a_slow_upload_are_not_refused() {
    let cluster = start(1, false);
    let (idle, mut slow) = (connect(&cluster), connect(&cluster));
    for piece in ["SET", " fare", " 1", "0"] {
        slow.write_all(piece.as_bytes()).unwrap();
        sleep(Duration::from_secs(1));
    }
    assert_eq!([pipeline(slow, "0\r\n"), pipeline(idle, "INCR fare\r\n")], [["+OK"], [":101"]]);
}

/// It is longer than what a node reads ahead, and its replies are longer than what the client's kernel takes.
#[test]
fn a_load_that_is_written_whole_before_any_reply_is_read_is_not_refused() {
    let (cluster, count) = (start(5, false), 600_000);
    let replies = pipeline(connect(&cluster), &writes("fare", count));
    assert_eq!((replies.len(), replies.iter().find(|reply| *reply != "+OK")), (count, None));
}

/// Each part takes more than two seconds, by the delay alone. The scripts need a round for each that they are merged with.
fn a_bulk_load_is_not_refused(delay_ms: u64, locked: bool) {
    if !is_installed("redis-cli", &["--version"]) {
        return skip("redis-cli", "redis-tools");
    }
    let (cluster, count) = (start(delay_ms, locked), 1_200 / delay_ms as usize);
    let each = |command: fn(usize) -> String| String::from_iter((0..count).map(command));
    let input = each(|n| format!("SET a{n} b{n}\r\nSET b{n} 1\r\n"))
        + &each(|n| format!("EVAL \"redis.call('INCR', redis.call('GET', 'a{n}'))\" 0\r\n"))
        + &each(|n| format!("RENAME b{n} c{n}\r\n"))
        + &writes("fare", 2_000 * count);
    let (path, address) = (cluster.scratch.path().join("load"), &cluster.node("s0b").client);
    fs::write(&path, &input).unwrap();
    let mut loader = Command::new("redis-cli");
    loader.args(["--pipe", "-h", &address.host, "-p", &address.port.to_string()]);
    if let Some(user) = cluster.local.credentials() {
        loader.args(["--user", user.user(), "--pass", user.password(), "--tls", "--cacert"]);
        loader.arg(cluster.local.dir().join("keys/ca.pem"));
    }
    let said = succeeds(loader.stdin(fs::File::open(path).unwrap()));
    assert!(said.contains(&format!("errors: 0, replies: {}", input.lines().count())), "{said:.2000}");
    assert_eq!(cluster.ask("s0a", &[format!("GET c{}", count - 1)]), text(2));
}

#[test]
fn a_bulk_load_on_slow_links_is_not_refused() {
    a_bulk_load_is_not_refused(40, false);
}

#[test]
fn a_bulk_load_on_slow_links_is_not_refused_with_tls() {
    a_bulk_load_is_not_refused(15, true);
}

#[test]
fn a_slow_script_gets_an_error_without_a_token_and_commits_with_one() {
    let cluster = start(15, false);
    let keys = Vec::from_iter((0..=150).map(|n| cluster.key(n % 2, &n.to_string())));
    let links = Vec::from_iter(keys.windows(2).map(|link| link.join(" ")));
    assert_eq!(cluster.ask("s0a", &[format!("MSET {}", links.join(" "))]), ok());
    let eval = |end: &str| {
        let script = "local key = KEYS[1] for _ = 1, 150 do key = redis.call('GET', key) end redis.call('SET', 'end', key)";
        format!("EVAL {} 1 {}", format!("{script} {end}").replace(' ', "\t"), keys[0])
    };
    for (end, expected) in [("", "ONCE token"), ("error('its-own')", "its-own")] {
        let reply = cluster.ask("s0a", &[eval(end)]);
        assert!(matches!(&reply, Reply::Error(why) if why.contains(expected)), "{reply:?}");
    }
    assert_eq!(cluster.ask("s0a", &["GET end"]), Reply::Null);
    cluster.ask("s0a", &["MULTI".into(), format!("ONCE {}", dated("slow")), eval(""), "EXEC".into()]);
    assert_eq!(cluster.ask("s0a", &["GET end"]), text(&keys[150]));
}
