//! A logged verdict stands, whatever passes its transaction. If a replica's data contradicts one, the manual gives a way back.

use std::fs;
use std::sync::mpsc;
use std::thread::sleep;
use std::time::Duration;

use skein_cluster::resp::Reply;
use skein_cluster::{ClusterStatus, Fault, Spec};
use skein_data::limits::MAX_VALUE_BYTES;
use skein_data::{Key, Record, Value, Version, Write};
use skein_storage::{DataDir, Loaded, Reader};

use crate::harness::{Cluster, dated, eventually, ok, text};
use crate::limits::restart_all;

/// Long enough for a command to reach the leader between another's vote and its delivery.
const DELAY: Duration = Duration::from_millis(20);

/// Tests and adds to `counter`, and reads 31 large keys and `filler`.
fn large_block(counter: &str) -> Vec<String> {
    let first = ["MULTI".into(), format!("REQUIRE {counter} GE 0"), format!("ADD {counter} 1")];
    let reads = (0..31).map(|number| format!("EXISTS k{number}"));
    first.into_iter().chain(reads).chain(["EXISTS filler".into(), "EXEC".into()]).collect()
}

fn commits(reply: &Reply) -> bool {
    let is_too_expensive = matches!(reply, Reply::Error(text) if text.contains("too expensive"));
    assert!(is_too_expensive || matches!(reply, Reply::Array(_)), "{reply:?}");
    !is_too_expensive
}

#[test]
fn an_add_that_passes_a_block_at_the_cost_limit_does_not_change_its_verdict() {
    let cluster = Cluster::start_like(Spec { delay: Some(DELAY), ..Spec::default() }, 1);
    let [leader, follower, _] = cluster.replicas(0);
    let set = |key: &str, bytes| {
        assert_eq!(cluster.ask(&leader, &[format!("SET {key} {}", "x".repeat(bytes))]), ok());
    };
    let counter = |number: u32| format!("{number:04000}");
    (0..31).for_each(|number| set(&format!("k{number}"), MAX_VALUE_BYTES));

    // The largest filler with which the block commits, to within 1,000 bytes, on a counter that exists.
    assert_eq!(cluster.ask(&leader, &[format!("ADD {} 1", counter(0))]), ok());
    let (mut fits, mut too_large) = (0, MAX_VALUE_BYTES);
    while too_large - fits > 1_000 {
        let bytes = fits.midpoint(too_large);
        set("filler", bytes);
        let reply = cluster.ask(&leader, &large_block(&counter(0)));
        *if commits(&reply) { &mut fits } else { &mut too_large } = bytes;
    }

    let mut results = Vec::new();
    for (number, bytes) in (1..).zip([fits, too_large].repeat(4)) {
        set("filler", bytes);
        let reply = std::thread::scope(|scope| {
            let block = scope.spawn(|| cluster.ask(&follower, &large_block(&counter(number))));
            sleep(DELAY * (3 + number / 2) / 2);
            assert_eq!(cluster.ask(&leader, &[format!("ADD {} 1", counter(number))]), ok());
            block.join().unwrap()
        });
        results.push((number, bytes, commits(&reply)));
    }
    restart_all(&cluster);
    for (number, bytes, committed) in results {
        assert_eq!(committed, bytes == fits);
        let sum = cluster.ask(&follower, &[format!("GET {}", counter(number))]);
        assert_eq!(sum, text(1 + u8::from(committed)));
    }
}

const SHARD_0: [&str; 3] = ["s0a", "s0b", "s0c"];

/// Two sales of seats on shard 0, paid on shard 1, that are in the logs and in no checkpoint.
struct Sales {
    cluster: Cluster,
    seats: [String; 2],
    wallet: String,
}

impl Sales {
    fn new() -> Self {
        Self::on(Cluster::start(2))
    }

    fn on(cluster: Cluster) -> Self {
        let (seats, wallet) = (["seat1", "seat2"].map(|name| cluster.key(0, name)), cluster.key(1, "wallet"));
        let sales = Self { cluster, seats, wallet };
        sales.seats.iter().for_each(|seat| sales.sell(seat));
        // Once this has committed, so have the entries that log the sales' verdicts.
        assert_eq!(sales.cluster.ask("s0a", &[format!("PERSIST {}", sales.seats[1])]), Reply::Integer(0));
        sales
    }

    fn sell(&self, seat: &str) {
        let token = dated(seat);
        let block =
            format!("MULTI,ONCE {token},REQUIRE {seat} ABSENT,SET {seat} ann,ADD {} -1,EXEC", self.wallet);
        let reply = self.cluster.ask("s1a", &block.split(',').collect::<Vec<_>>());
        assert_eq!(reply, Reply::Array(vec![ok(); 4]));
    }

    /// Kills shard 0, and gives the seats to somebody else in these nodes' stores, with valid checksums.
    fn falsify(&self, ids: &[&str]) {
        let record =
            Record { value: Value::String("bob".into()), version: Version::default(), deadline_ms: None };
        let writes =
            Vec::from_iter(self.seats.iter().map(|seat| (Key::data(seat.clone()), Some(record.clone()))));
        self.edit_stores(ids, |_| writes.clone());
    }

    fn edit_stores(&self, ids: &[&str], writes: impl Fn(&Reader) -> Vec<Write>) {
        let local = &self.cluster.local;
        SHARD_0.iter().for_each(|id| self.cluster.fault(Fault::Kill, id));
        for id in ids {
            let dir = DataDir::open(&local.data_dir(id), &local.config().cluster.to_string(), 0, id).unwrap();
            let (report, reports) = mpsc::channel();
            let Loaded { mut writer, reader, checkpoint, .. } =
                dir.load(1 << 20, move |saved| drop(report.send(saved))).unwrap();
            writer.write(writes(&reader));
            writer.checkpoint(checkpoint);
            reports.recv().unwrap().unwrap();
        }
    }

    /// Restarts shard 0's nodes, as a supervisor would, until each of `ids` has stopped at the sale of `seat`. Returns the
    /// transaction that they name.
    fn run_until_stopped(&self, ids: &[&str], seat: &str) -> String {
        let cluster = &self.cluster;
        SHARD_0.iter().for_each(|id| cluster.fault(Fault::Kill, id));
        let earlier: Vec<_> = ids.iter().map(|id| cluster.log(id).len()).collect();
        let mut named = Vec::new();
        eventually("the nodes to stop", || {
            for id in SHARD_0.iter().filter(|id| cluster.local.pid(id).is_none()) {
                // It may have stopped again before this returns.
                drop(cluster.local.fault(Fault::Restart, id));
            }
            let name = |(id, &earlier): (&&str, &usize)| {
                let log = cluster.log(id);
                let is_it = |line: &&str| line.contains("It has stopped") && line.contains(seat);
                let line = log[earlier..].lines().find(is_it)?;
                assert!(
                    line.contains("which committed on shards [0, 1]") && !log.contains("panicked"),
                    "{log}"
                );
                Some(line.split_once("transaction ")?.1.split_once(',')?.0.to_owned())
            };
            named = ids.iter().zip(&earlier).filter_map(name).collect();
            named.len() == ids.len()
        });
        assert!(named.iter().all(|name| *name == named[0]), "{named:?}");
        named.remove(0)
    }

    fn force_apply(&self, words: &str) {
        for id in SHARD_0 {
            fs::write(self.cluster.local.data_dir(id).join("force-apply"), format!("{words}\n")).unwrap();
        }
    }

    fn rebuild(&self, id: &str) {
        self.cluster.fault(Fault::Kill, id);
        fs::write(self.cluster.local.data_dir(id).join("rebuild"), "").unwrap();
        self.cluster.fault(Fault::Restart, id);
        self.cluster.wait_until(ClusterStatus::is_healthy);
    }

    /// Every replica has both sales, whole and once.
    fn check(&self) {
        for id in SHARD_0 {
            self.cluster.make_leader(id);
            for seat in &self.seats {
                self.sell(seat);
                assert_eq!(self.cluster.ask(id, &[format!("GET {seat}")]), text("ann"));
            }
        }
        assert_eq!(self.cluster.ask("s1a", &[format!("GET {}", self.wallet)]), text(-2));
    }
}

#[test]
fn one_replica_that_stops_at_a_verdict_mismatch_is_rebuilt() {
    let sales = Sales::new();
    sales.falsify(&["s0c"]);
    sales.run_until_stopped(&["s0c"], &sales.seats[0]);
    sales.rebuild("s0c");
    sales.check();
}

#[test]
fn a_whole_shard_that_stops_at_verdict_mismatches_is_forced_past_them_one_by_one() {
    let (sales, mut named) = (Sales::new(), String::new());
    sales.falsify(&SHARD_0);
    sales.run_until_stopped(&SHARD_0, &sales.seats[0]);
    for seat in &sales.seats {
        named += &format!("{}\n", sales.run_until_stopped(&SHARD_0, seat));
        sales.force_apply(&named);
    }
    restart_all(&sales.cluster);
    sales.check();
}

#[test]
fn a_majority_that_stops_is_forced_past_all_mismatches_and_the_other_replica_is_rebuilt() {
    let sales = Sales::new();
    sales.falsify(&["s0a", "s0b"]);
    sales.run_until_stopped(&["s0a", "s0b"], &sales.seats[0]);
    sales.force_apply("all");
    restart_all(&sales.cluster);
    for id in ["s0a", "s0b"] {
        eventually("both sales to be reported", || sales.cluster.log(id).matches("forced past").count() == 2);
    }
    assert!(!sales.cluster.log("s0c").contains("forced past"));
    sales.rebuild("s0c");
    sales.check();
}

impl Sales {
    /// A hash on shard 0 whose pages are in every replica's checkpoint.
    fn save_hash(&self) -> String {
        let hash = self.cluster.key(0, "hash");
        let fields = String::from_iter((0..2_000).map(|at| format!(" field:{at} {at}")));
        assert_eq!(self.cluster.ask("s0a", &[format!("HSET {hash}{fields}")]), Reply::Integer(2_000));
        self.cluster.wait_until(|status| {
            status.shards[0]
                .nodes
                .iter()
                .all(|node| node.status.as_ref().is_some_and(|it| it.store_bytes > 4_000))
        });
        hash
    }

    /// Kills shard 0, and takes those pages away. Any step on the hash then trips an assertion.
    fn lose_pages(&self, hash: &str) {
        let key = Key::data(hash.to_owned());
        self.edit_stores(&SHARD_0, |store| {
            let header = store.get(&key).unwrap().unwrap().value;
            header.collection().unwrap().page_keys(&key).map(|page| (page, None)).collect()
        });
    }

    /// Restarts shard 0's nodes and skips what their panics name, until each has logged that it skipped a transaction.
    fn skip_what_panics(&self, provoke: impl Fn()) {
        let (cluster, mut written) = (&self.cluster, String::new());
        eventually("each replica to skip it", || {
            let logs = SHARD_0.map(|id| cluster.log(id));
            if !logs.iter().any(|log| log.contains("skipped transaction")) {
                provoke();
            }
            let lines = logs.iter().flat_map(|log| log.lines());
            let named = lines.filter_map(|line| line.strip_prefix("it was running transaction "));
            let words = String::from_iter(named.map(|id| format!("skip:{id}\n")));
            if words != written {
                self.force_apply(&words);
                SHARD_0.iter().for_each(|id| cluster.fault(Fault::Kill, id));
                written = words;
            }
            for id in SHARD_0.iter().filter(|id| cluster.local.pid(id).is_none()) {
                drop(cluster.local.fault(Fault::Restart, id));
            }
            logs.iter().all(|log| log.contains("skipped transaction"))
                && cluster.local.status().unwrap().is_healthy()
        });
    }
}

#[test]
fn a_committed_transaction_that_panics_at_each_replay_is_skipped() {
    let sales = Sales::new();
    let (cluster, hash, later) = (&sales.cluster, sales.save_hash(), sales.cluster.key(0, "later"));
    let block = ["MULTI".into(), format!("ONCE {}", dated(&hash)), format!("HSET {hash} a 1"), "EXEC".into()];
    let reply = cluster.ask("s1a", &block);
    assert_eq!(cluster.ask("s1a", &[format!("SET {later} kept")]), ok());
    sales.lose_pages(&hash);
    sales.skip_what_panics(|| ());
    assert_eq!(cluster.ask("s1a", &block), reply);
    assert_eq!(cluster.ask("s1a", &[format!("GET {later}")]), text("kept"));
    assert_eq!(cluster.ask("s1a", &[format!("DEL {hash}")]), Reply::Integer(1));
    sales.check();
}

#[test]
fn an_open_transaction_that_panics_at_each_leader_is_voted_down() {
    // The followers get the proposal well before the leader can vote.
    let sales = Sales::on(Cluster::start_like(Spec { delay: Some(DELAY), ..Spec::default() }, 2));
    let (cluster, hash) = (&sales.cluster, sales.save_hash());
    sales.lose_pages(&hash);
    let block =
        ["MULTI".into(), format!("HSET {hash} a 1"), format!("ADD {} -1", sales.wallet), "EXEC".into()];
    sales.skip_what_panics(|| {
        let status = cluster.local.status().unwrap();
        let is_idle = status.nodes().flat_map(|node| &node.status).all(|it| it.open_transactions == 0);
        let is_skipped = || SHARD_0.iter().any(|id| cluster.log(id).contains("skipped transaction"));
        if let Some(leader) = status.leader(0).filter(|_| status.is_healthy() && is_idle) {
            // The applier may be about to log it.
            sleep(Duration::from_secs(1));
            drop((!is_skipped()).then(|| cluster.connect(&leader.id).pipeline(&block)));
        }
    });
    // No replica can know that an earlier leader had not voted for it.
    assert!(SHARD_0.iter().all(|id| !cluster.log(id).contains("which did not commit")));
    sales.check();
}

impl Sales {
    /// A sale has been acknowledged, and shard 0 has died before its followers heard of the outcome. Their stores then lose the seat.
    /// `None` if they have heard after all, because this thread was held up.
    fn with_held_sale() -> Option<(Self, String)> {
        let cluster = Cluster::start_like(Spec { delay: Some(5 * DELAY), ..Spec::default() }, 2);
        let (seats, wallet) = (["seat1", "seat2"].map(|name| cluster.key(0, name)), cluster.key(1, "wallet"));
        let sales = Self { cluster, seats, wallet };
        let (cluster, [leader, one, other]) = (&sales.cluster, sales.cluster.replicas(0));
        sales.sell(&sales.seats[0]);
        cluster.fault(Fault::Kill, &leader);
        let sold =
            Record { value: Value::String("bob".into()), version: Version::default(), deadline_ms: None };
        sales.edit_stores(&SHARD_0, |_| vec![(Key::data(sales.seats[0].clone()), Some(sold.clone()))]);
        [&one, &other].into_iter().for_each(|id| drop(cluster.local.fault(Fault::Restart, id)));
        let logs = || cluster.log(&one) + &cluster.log(&other);
        eventually("the sale to be met", || {
            ["holds transaction", "It has stopped"].iter().any(|it| logs().contains(it))
        });
        let id = logs().split_once("holds transaction ")?.1.split([' ', ',']).next()?.to_owned();
        cluster.fault(Fault::Restart, &leader);
        Some((sales, id))
    }
}

#[test]
fn a_sale_that_a_new_leader_contradicts_is_held_until_it_is_forced() {
    let (sales, id) = (0..5).find_map(|_| Sales::with_held_sale()).expect("the shard has stopped each time");
    let (cluster, seat) = (&sales.cluster, &sales.seats[0]);
    let held = || SHARD_0.map(|id| cluster.metric(id, "skein_held_transactions", |_| true));
    eventually("the alert's metric", || held().contains(&1));
    assert_eq!(cluster.ask("s1a", &[format!("GET {}", sales.seats[1])]), Reply::Null);
    let refusal = cluster.connect("s1a").pipeline(&[format!("GET {seat}")]).unwrap();
    assert!(matches!(&refusal[..], [Reply::Error(text)] if text.starts_with("REFUSED")), "{refusal:?}");
    sales.force_apply(&id);
    restart_all(cluster);
    assert_eq!(cluster.ask("s1a", &[format!("GET {seat}")]), text("ann"));
    assert_eq!(cluster.ask("s1a", &[format!("GET {}", sales.wallet)]), text(-1));
    assert_eq!(held(), [0; 3]);
}
