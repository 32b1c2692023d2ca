//! Streams through failovers and restarts, and where they differ from those of Redis 7.0.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use skein_check::unix_ms;
use skein_cluster::resp::Reply;
use skein_cluster::{ClusterStatus, Fault};
use skein_data::StreamId;

use crate::harness::{Cluster, dated, eventually, ok, text};

fn items(reply: &Reply) -> &[Reply] {
    if let Reply::Array(items) = reply { items } else { panic!("{reply:?} is no array") }
}

fn word(reply: &Reply) -> &str {
    if let Reply::Text(word) = reply { word } else { panic!("{reply:?} is no string") }
}

fn id(reply: &Reply) -> StreamId {
    StreamId::parse(word(reply).as_bytes(), 0).unwrap()
}

/// Adds the entries that have come since the last of those `seen`, each with its one value.
fn follow(cluster: &Cluster, stream: &str, seen: &mut Vec<(StreamId, String)>) {
    loop {
        let last = seen.last().map_or(StreamId::MIN, |(id, _)| *id);
        let reply = cluster.ask("s1a", &[format!("XREAD COUNT 500 STREAMS {stream} {last}")]);
        if reply == Reply::Null {
            return;
        }
        let entries = items(&items(&items(&reply)[0])[1]).iter().map(items);
        seen.extend(entries.map(|entry| (id(&entry[0]), word(&items(&entry[1])[1]).to_owned())));
    }
}

/// Appends `value` in one of four ways, and returns its id if that way tells it.
fn append(cluster: &Cluster, stream: &str, way: usize, value: &str) -> Option<StreamId> {
    let (other, call) =
        (cluster.key(1, value), format!("redis.call('XADD',KEYS[1],'MAXLEN','~',1e9,'*','v','{value}')"));
    let (plain, node) = (format!("XADD {stream} * v {value}"), ["s1a", "s1b", "s1c"][way % 3]);
    Some(id(&match way % 4 {
        0 => cluster.ask(node, &[plain]),
        1 => cluster.ask(node, &[format!("EVAL return({call}) 1 {stream}")]),
        2 => {
            let block =
                ["MULTI", &format!("ONCE {}", dated(value)), &plain, &format!("INCR {other}"), "EXEC"];
            let reply = cluster.ask(node, &block);
            assert_eq!(cluster.ask("s1a", &block), reply, "a resend gets the same id");
            items(&reply)[1].clone()
        }
        _ => {
            let script = format!("EVAL {call};return(redis.call('INCR',KEYS[2])) 2 {stream} {other}");
            assert_eq!(cluster.ask(node, &[script]), Reply::Integer(1));
            return None;
        }
    }))
}

/// Ends the clients, also if the test fails.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

#[test]
fn a_reader_gets_every_entry_once_with_the_id_that_its_writer_got_while_leaders_die() {
    let (cluster, began_ms) = (&Cluster::start(2), unix_ms());
    let (stream, is_over, counts) =
        (&cluster.key(0, "events"), &AtomicBool::new(false), &<[AtomicUsize; 12]>::default());
    let write = |writer: usize| {
        let values = (0..).take_while(|_| !is_over.load(Relaxed)).map(|number| format!("w{writer}.{number}"));
        let told = values.map(|value| (value.clone(), append(cluster, stream, writer, &value)));
        Vec::from_iter(told.inspect(|_| _ = counts[writer].fetch_add(1, Relaxed)))
    };
    let all_write_on = || {
        counts.iter().for_each(|count| count.store(0, Relaxed));
        eventually("every writer to go on", || counts.iter().all(|count| count.load(Relaxed) >= 20));
    };
    let mut seen = Vec::new();
    let told: BTreeMap<_, _> = std::thread::scope(|scope| {
        let stop = Stop(is_over);
        let writers = Vec::from_iter((0..counts.len()).map(|writer| scope.spawn(move || write(writer))));
        scope.spawn(|| {
            while !is_over.load(Relaxed) {
                follow(cluster, stream, &mut seen);
            }
        });
        for _ in 0..3 {
            all_write_on();
            let [leader, ..] = cluster.replicas(0);
            cluster.fault(Fault::Kill, &leader);
            all_write_on();
            cluster.fault(Fault::Restart, &leader);
            cluster.wait_until(ClusterStatus::is_healthy);
        }
        drop(stop);
        writers.into_iter().flat_map(|writer| writer.join().unwrap()).collect()
    });
    follow(cluster, stream, &mut seen);
    assert!(seen.is_sorted_by(|one, next| one.0 < next.0));
    assert!(
        seen[0].0.ms + 100 >= began_ms && seen.last().unwrap().0.ms <= unix_ms() + 100,
        "ids are Unix times"
    );
    let ids = BTreeMap::from_iter(seen.iter().map(|(id, value)| (value, *id)));
    assert!(seen.len() == told.len() && ids.keys().copied().eq(told.keys()), "each entry is read once");
    told.iter()
        .for_each(|(value, id)| assert!(id.is_none_or(|id| id == ids[value]), "{value} was told {id:?}"));
    for replica in cluster.replicas(0) {
        cluster.make_leader(&replica);
        let mut stored = Vec::new();
        follow(cluster, stream, &mut stored);
        assert!(stored == seen, "{replica} has other entries");
    }
}

#[test]
fn a_stream_is_copied_across_shards_and_its_entries_may_be_large_up_to_a_limit() {
    let cluster = Cluster::start(2);
    let ([stream, copy], value) = ([0, 1].map(|shard| cluster.key(shard, "k")), "v".repeat(1 << 20));
    let ask = |command: String| cluster.ask("s1b", &[command]);
    let script = "for\tn=1,3000\tdo\tredis.call('XADD',KEYS[1],'*','n',n)end";
    (0..5).for_each(|_| assert_eq!(ask(format!("EVAL {script} 1 {stream}")), Reply::Null));
    let large = ask(format!("XADD {stream} * a {value} b {}", &value[200..]));
    let all = ask(format!("XRANGE {stream} - +"));
    assert_eq!((items(&all).len(), &items(&items(&all)[15_000])[0]), (15_001, &large));
    assert_eq!(ask(format!("RENAME {stream} {copy}")), ok());
    assert!(ask(format!("XRANGE {copy} - +")) == all);
    assert_eq!(ask("KEYS *".into()), Reply::Array(vec![text(&copy)]));

    let fails = |command, why| {
        assert!(matches!(ask(command), Reply::Error(error) if error.starts_with(why)), "{why}")
    };
    fails(format!("XADD {copy} * a {value} b {value}"), "ERR stream entry is too large");
    (0..7).for_each(|_| _ = id(&ask(format!("XADD {copy} * a {value}"))));
    fails(format!("XRANGE {copy} - +"), "ERR reply is too large");
    fails(format!("RENAME {copy} {stream}"), "ERR the command would read or copy too much");
    assert_eq!(ask(format!("XTRIM {copy} MAXLEN 7")), Reply::Integer(15_001));
}

/// The ids in the reply to `XREADGROUP`, or in that to `XAUTOCLAIM`.
fn ids_in(reply: &Reply) -> Vec<StreamId> {
    let entries = match reply {
        Reply::Array(parts) if parts.len() == 3 => items(&parts[1]),
        Reply::Array(streams) => items(&items(&streams[0])[1]),
        _ => &[],
    };
    entries.iter().map(|entry| id(&items(entry)[0])).collect()
}

#[test]
fn a_group_gives_each_entry_to_one_consumer_and_loses_none_while_leaders_die_and_its_slot_moves() {
    let (cluster, is_over, worked) = (&Cluster::start(3), &AtomicBool::new(false), &AtomicUsize::new(0));
    let stream = &cluster.key(0, "jobs");
    assert_eq!(cluster.ask("s1a", &[format!("XGROUP CREATE {stream} g $ MKSTREAM")]), ok());
    let until_over = || (0..).take_while(|_| !is_over.load(Relaxed));
    let produce = |way| {
        Vec::from_iter(until_over().filter_map(|n: u32| append(cluster, stream, way, &format!("{way}.{n}"))))
    };
    // It acknowledges only half of its entries.
    let is_done = |id: &StreamId| (id.ms + id.sequence).is_multiple_of(2);
    let consume = |node| {
        let read = |_| {
            let ids = ids_in(
                &cluster
                    .ask(node, &[format!("XREADGROUP GROUP g {node} COUNT 3 BLOCK 200 STREAMS {stream} >")]),
            );
            for id in ids.iter().filter(|id| is_done(id)) {
                assert_eq!(cluster.ask(node, &[format!("XACK {stream} g {id}")]), Reply::Integer(1));
            }
            worked.fetch_add(ids.len(), Relaxed);
            ids
        };
        Vec::from_iter(until_over().flat_map(read))
    };
    let work_goes_on = || {
        worked.store(0, Relaxed);
        eventually("the consumers to go on", || worked.load(Relaxed) >= 100);
    };
    let [mut added, mut given] = std::thread::scope(|scope| {
        let stop = Stop(is_over);
        let producers = [0, 1, 2].map(|way| scope.spawn(move || produce(way)));
        let consumers = ["s1a", "s1b", "s1c"].map(|node| scope.spawn(move || consume(node)));
        for (owner, next) in [(0, 2), (2, 0)] {
            work_goes_on();
            let [leader, ..] = cluster.replicas(owner);
            cluster.fault(Fault::Kill, &leader);
            work_goes_on();
            cluster.fault(Fault::Restart, &leader);
            cluster.wait_until(ClusterStatus::is_healthy);
            cluster.move_slots(&format!("{0}-{0}", skein_data::slot_of(stream.as_bytes())), next);
        }
        work_goes_on();
        drop(stop);
        [producers, consumers].map(|threads| threads.map(|thread| thread.join().unwrap()).concat())
    });
    let rest = ids_in(&cluster.ask("s1a", &[format!("XREADGROUP GROUP g last NOACK STREAMS {stream} >")]));
    given.sort();
    let pending = ids_in(&cluster.ask("s1a", &[format!("XAUTOCLAIM {stream} g heir 0 0 COUNT 999999")]));
    assert!(pending.iter().eq(given.iter().filter(|id| !is_done(id))), "the others are pending");
    given.extend(rest);
    added.sort();
    assert!(given == added, "each entry is given once");
}
