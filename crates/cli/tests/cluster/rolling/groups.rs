//! Consumer groups, which are what the second level adds.

use skein_cluster::resp::Reply;

use super::*;
use crate::harness::text;

#[test]
fn streams_work_on_mixed_nodes_and_groups_only_once_that_is_finalized() {
    let (mut cluster, old) = of_release(Level::FIRST, Spec::default(), 2);
    // Each release leads one shard, and follows in the other.
    ["s0a", "s1b"].into_iter().for_each(|id| cluster.fault(Fault::Restart, id));
    ["s0a", "s1a"].into_iter().for_each(|id| cluster.make_leader(id));
    let streams = [0, 1].map(|shard| cluster.key(shard, "stream"));
    for (node, id) in (1..).zip(cluster.ids()) {
        for (stream, other) in streams.iter().zip([1, 0].map(|shard| cluster.key(shard, "other"))) {
            for (command, reply) in [
                (format!("XADD {stream} {node}-1 job a"), text(format!("{node}-1"))),
                (format!("XADD {stream} MAXLEN 50 {node}-2 job b"), text(format!("{node}-2"))),
                (format!("XDEL {stream} {node}-1"), Reply::Integer(1)),
                (format!("COPY {stream} {other}"), Reply::Integer(1)),
                (format!("RENAME {other} {stream}"), ok()),
                (format!("XLEN {stream}"), Reply::Integer(node)),
            ] {
                assert_eq!(cluster.ask(id, &[&command]), reply, "{command} at {id}");
            }
            assert!(matches!(cluster.ask(id, &[format!("XINFO STREAM {stream}")]), Reply::Array(_)));
        }
    }
    let create = |stream: &str| format!("XGROUP CREATE {stream} workers 0");
    for stream in &streams {
        let script = format!("EVAL return(redis.call('XGROUP','CREATE',KEYS[1],'workers','0')) 1 {stream}");
        for commands in [vec![create(stream)], vec!["MULTI".into(), create(stream)], vec![script]] {
            let reply = cluster.ask("s0a", &commands);
            assert!(
                matches!(&reply, Reply::Error(why) if why.contains("skein upgrade --finalize")),
                "{reply:?}"
            );
        }
    }

    succeeds(cluster.tool("restart").arg("--binary").arg(old));
    streams.iter().for_each(|it| assert_eq!(cluster.ask("s0a", &[format!("XLEN {it}")]), Reply::Integer(6)));
    succeeds(&mut cluster.tool("restart"));
    succeeds(&mut cluster.tool("upgrade --finalize"));
    for stream in &streams {
        assert_eq!(cluster.ask("s1c", &[create(stream)]), ok());
        cluster.ask("s0b", &[format!("XREADGROUP GROUP workers ann STREAMS {stream} >")]);
    }

    // The config of these nodes still has the first level.
    cluster.resize("add-shard");
    succeeds(&mut cluster.tool("move --slots 0-16383 --to 2"));
    for stream in &streams {
        assert_eq!(cluster.ask("s2c", &[format!("XACK {stream} workers 1-2 6-2 7-2")]), Reply::Integer(2));
    }
    for id in cluster.ids() {
        let log = cluster.log(id);
        assert!(
            !["panicked", "damaged", "dropped a link"].iter().any(|word| log.contains(word)),
            "{id}: {log}"
        );
    }
}

#[test]
fn a_node_of_an_added_shard_does_not_deny_groups_before_it_has_heard_the_level() {
    let mut cluster = Cluster::start_like(Spec { level: Some(Level::FIRST), ..Spec::default() }, 1);
    succeeds(&mut cluster.tool("upgrade --finalize"));
    cluster.resize("add-shard");
    let (old, new) = (["s0a", "s0b", "s0c"], ["s1a", "s1b", "s1c"]);
    let start_empty = || {
        for fault in [Fault::Kill, Fault::Wipe, Fault::Restart] {
            new.into_iter().for_each(|id| cluster.fault(fault, id));
        }
        eventually("its port", || {
            std::net::TcpStream::connect(cluster.node("s1c").client.to_string()).is_ok()
        });
        cluster.connect("s1c")
    };
    let read = "XREADGROUP GROUP workers ann STREAMS jobs >";

    // It hears only nodes that are at the founding level too.
    old.into_iter().for_each(|id| cluster.fault(Fault::Pause, id));
    let reply = start_empty().call(read).unwrap();
    assert!(reply.is_error("REFUSED"), "{reply:?}");

    // Its first clients wait for a second.
    let began = std::time::Instant::now();
    let mut client = start_empty();
    let queuing = std::thread::spawn(move || client.pipeline(&["MULTI", read]).unwrap().pop().unwrap());
    old.into_iter().for_each(|id| cluster.fault(Fault::Resume, id));
    let reply = queuing.join().unwrap();
    let has_given_up = reply.is_error("REFUSED") && began.elapsed() > Duration::from_secs(1);
    assert!(!matches!(reply, Reply::Error(_)) || has_given_up, "{reply:?}");
}
