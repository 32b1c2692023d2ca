//! Backups of a cluster that books seats while its leaders die and its slots move.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::thread;

use skein_check::unix_ms;
use skein_cluster::resp::{Connection, Reply};
use skein_cluster::{ClusterStatus, Fault};

use super::{Place, export};
use crate::harness::{Cluster, TIMEOUT, eventually, succeeds, text};

const RIDERS: usize = 8;
const WALLETS: usize = 7;

/// Sends each booking until it has an answer, and only then the next.
struct Rider<'a> {
    cluster: &'a Cluster,
    id: usize,
    sent: &'a str,
    connection: Option<Connection>,
}

impl Rider<'_> {
    fn booking(&self, number: usize) -> [String; 7] {
        let Self { id, sent, .. } = self;
        [
            "MULTI".to_owned(),
            format!("ONCE token:{id}:{number} SENT {sent}"),
            format!("SET booking:{id}:{number} 1"),
            format!("ADD wallet:{} -{}", number % WALLETS, number + 1),
            format!("ADD points:{id} 1"),
            format!("RPUSH log:{} {id}:{number:050}", number % 3),
            "EXEC".to_owned(),
        ]
    }

    fn book(&mut self, number: usize) {
        let (booking, Self { cluster, connection, .. }) = (self.booking(number), self);
        eventually("a booking", || {
            let open = || {
                Connection::open(&cluster.node(fastrand::choice(cluster.ids()).unwrap()).client, TIMEOUT).ok()
            };
            *connection = connection.take().or_else(open).and_then(|mut it| {
                matches!(it.pipeline(&booking).ok()?.pop(), Some(Reply::Array(_))).then_some(it)
            });
            connection.is_some()
        });
    }
}

/// Checks that each rider has its first bookings, whole and once, and no others. Returns how many.
fn audit(cluster: &Cluster) -> [usize; RIDERS] {
    let keys = export(cluster, "");
    let counts = std::array::from_fn(|id| {
        (0..).take_while(|number| keys.contains_key(&format!("booking:{id}:{number}"))).count()
    });
    assert_eq!(keys.keys().filter(|key| key.starts_with("booking")).count(), counts.iter().sum::<usize>());
    let booked = || (0..RIDERS).flat_map(|id| (0..counts[id]).map(move |number| (id, number)));
    for wallet in 0..WALLETS {
        let fares: usize =
            booked().filter(|(_, number)| number % WALLETS == wallet).map(|(_, number)| number + 1).sum();
        assert_eq!(cluster.ask("s0a", &[format!("GET wallet:{wallet}")]), text(format!("-{fares}")));
    }
    for (id, count) in counts.iter().enumerate() {
        assert_eq!(cluster.ask("s0a", &[format!("GET points:{id}")]), text(count));
    }
    let logs = (0..3).flat_map(|log| keys[&format!("log:{log}")]["value"].as_array().unwrap());
    let mut logged = Vec::from_iter(logs.map(|entry| entry.as_str().unwrap()));
    logged.sort();
    assert!(logged.into_iter().eq(booked().map(|(id, number)| format!("{id}:{number:050}"))));
    counts
}

/// Stops the other threads even if the test fails.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

/// Takes a backup for each of `sizes`, and restores it onto that many shards.
pub(super) fn survive_faults(place: &Place, sizes: &[(&str, u16)]) {
    let (cluster, sent) = (&Cluster::start(3), &unix_ms().to_string());
    let (is_over, rounds, answered) = &<(AtomicBool, AtomicUsize, [AtomicUsize; RIDERS])>::default();
    let counts = || answered.each_ref().map(|count| count.load(SeqCst));
    let going = || (0..).take_while(|_: &usize| !is_over.load(SeqCst));
    let restored = thread::scope(|scope| {
        let _stop = Stop(is_over);
        for (id, count) in answered.iter().enumerate() {
            let mut rider = Rider { cluster, id, sent, connection: None };
            scope.spawn(move || {
                going().for_each(|number| (rider.book(number), count.store(number + 1, SeqCst)).1)
            });
        }
        scope.spawn(|| {
            for round in going() {
                let (first, shard) = (round % 4 * 4_000, round as u16 % 3);
                cluster.move_slots(&format!("{first}-{}", first + 3_000), (shard + 1) % 3);
                let [leader, ..] = cluster.replicas(shard);
                cluster.fault(Fault::Kill, &leader);
                cluster.fault(Fault::Restart, &leader);
                cluster.wait_until(ClusterStatus::is_healthy);
                rounds.fetch_add(1, SeqCst);
            }
        });
        // With these the base takes some seconds, and so meets faults and moves.
        (0..60).for_each(|n| cluster.ask_any(&format!("SET past:{n} {}", "x".repeat(100_000))));
        Vec::from_iter(sizes.iter().map(|&(options, shards)| {
            let round = rounds.load(SeqCst);
            eventually("faults and bookings", || {
                rounds.load(SeqCst) > round && counts().iter().all(|&it| it > WALLETS)
            });
            let before = counts();
            succeeds(&mut place.backup(cluster, &format!("--rate 1MB {options}")));
            (before, counts(), place.restore(shards, ""))
        }))
    });
    assert_eq!(audit(cluster), counts());
    for (before, after, cluster) in &restored {
        let (found, now) = (audit(cluster), &unix_ms().to_string());
        assert!(
            (0..RIDERS).all(|id| (before[id]..=after[id] + 1).contains(&found[id])),
            "{before:?} {found:?} {after:?}"
        );
        thread::scope(|scope| {
            for (id, count) in found.into_iter().enumerate() {
                let [mut old, mut new] =
                    [sent, now].map(|sent| Rider { cluster, id, sent, connection: None });
                let kept = (0..count).step_by(count / 20 + 1).chain(count.saturating_sub(10)..count);
                scope.spawn(move || {
                    kept.for_each(|number| old.book(number));
                    for number in count..count + 10 {
                        let reply = cluster.ask("s0a", &old.booking(number));
                        assert!(reply.is_error("EXPIRED"), "{reply:?}");
                        new.book(number);
                    }
                });
            }
        });
        assert_eq!(audit(cluster), found.map(|count| count + 10));
    }
}

impl Cluster {
    /// Repeats a command at random nodes until it succeeds.
    fn ask_any(&self, command: &str) {
        eventually("an answer", || {
            let node = Connection::open(&self.node(fastrand::choice(self.ids()).unwrap()).client, TIMEOUT);
            node.and_then(|mut node| node.call(command)).is_ok_and(|reply| !matches!(reply, Reply::Error(_)))
        });
    }
}

#[test]
fn each_backup_passes_the_audit_of_its_moment_and_no_resend_charges_twice() {
    survive_faults(&Place::folder(), &[("", 2), ("", 4), ("--full", 1)]);
}
