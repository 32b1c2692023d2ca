//! Streams and their consumer groups, through an upgrade.

use skein_cluster::resp::Reply;

use super::*;
use crate::harness::text;

#[test]
fn streams_and_groups_work_on_mixed_nodes_and_after_finalizing() {
    let (mut cluster, old) = of_previous_release(Spec::default(), 2);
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
    for stream in &streams {
        assert_eq!(cluster.ask("s0a", &[format!("XGROUP CREATE {stream} workers 0")]), ok());
    }

    succeeds(cluster.tool("restart").arg("--binary").arg(old));
    streams.iter().for_each(|it| assert_eq!(cluster.ask("s0a", &[format!("XLEN {it}")]), Reply::Integer(6)));
    succeeds(&mut cluster.tool("restart"));
    succeeds(&mut cluster.tool("upgrade --finalize"));
    for stream in &streams {
        cluster.ask("s0b", &[format!("XREADGROUP GROUP workers ann STREAMS {stream} >")]);
    }

    // The config of these nodes still has the previous level.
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
