//! Numbered databases go through moves, the feed, backups, restores and exports.

use serde_json::json;
use skein_client::{Client, Database};
use skein_cluster::Fault;
use skein_cluster::resp::Reply;

use super::*;
use crate::feed::Lines;
use crate::harness::{dated, eventually, ok, skein, text};

fn ask_in(cluster: &Cluster, database: u8, commands: &[&str]) -> Reply {
    cluster.ask("s0b", &[&[&format!("SELECT {database}")[..]], commands].concat())
}

fn sorted_export(cluster: &Cluster) -> Vec<Value> {
    let parse = |line| {
        let mut line: Value = serde_json::from_str(line).unwrap();
        let fields = line.as_object_mut().unwrap();
        fields.remove("export");
        // A move shifts a deadline by some milliseconds.
        fields.entry("expires_at_ms").and_modify(|ms| *ms = json!("some"));
        line
    };
    let mut lines = Vec::from_iter(exported(cluster, "").lines().map(parse));
    lines.sort_by_key(|line| (line["db"].as_u64(), line["key"].to_string()));
    lines
}

#[test]
fn databases_outlast_moves_a_restart_and_a_restore_into_other_shards() {
    let (mut cluster, place) = (Cluster::start(2), Place::folder());
    let booking = ["MULTI", &dated("ONCE order"), "INCR n", "EXEC"];
    for database in 0..4 {
        let items = String::from_iter((0..1_500).map(|n| format!(" {database}-{n:050}")));
        ask_in(&cluster, database, &[&format!("RPUSH list{items}"), "SET hold x EX 9999", "SET old x"]);
        ask_in(&cluster, database, &booking);
    }
    let shows = |cluster: &Cluster, lines: &str| {
        let status = || printed(&skein(cluster.local.dir(), "status").output().unwrap());
        eventually("the databases' shards", || status().contains(lines));
    };
    shows(
        &cluster,
        "Database 1 is on shard 1.\nDatabase 2 is on shard 0.\nDatabase 3 is on shard 1.\nVersion",
    );
    let (following, mut feed) = (place.follow(&cluster), Lines::start(&cluster));

    assert_eq!(ask_in(&cluster, 0, &["FLUSHDB"]), ok());
    assert_eq!(feed.transaction(), json!([{"op": "flushdb"}]));
    ask_in(&cluster, 2, &["MULTI", "SET lost 2", "FLUSHDB", "SET new 2", "SELECT 0", "SET new 0", "EXEC"]);
    let set = json!({"db": 2, "key": "new", "op": "set", "value": "2"});
    assert_eq!(
        feed.transaction(),
        json!([{"db": 2, "op": "flushdb"}, set, {"key": "new", "op": "set", "value": "0"}])
    );

    cluster.resize("add-shard");
    cluster.move_slots(&Database::ALL[1].slot().unwrap().to_string(), 2);
    shows(&cluster, "Database 1 is on shard 2.");
    cluster.resize("rebalance");
    cluster.resize("remove-shard 1");
    assert_eq!(ask_in(&cluster, 1, &["DEL old"]), Reply::Integer(1));
    assert_eq!(feed.transaction(), json!([{"db": 1, "key": "old", "op": "del"}]));
    let expected = sorted_export(&cluster);
    let names = Vec::from_iter(
        expected.iter().map(|line| format!("{} {}", line["db"], line["key"].as_str().unwrap())),
    );
    assert_eq!(names, ["null new", "1 hold", "1 list", "1 n", "2 new", "3 hold", "3 list", "3 n", "3 old"]);

    // The backup's base has what was flushed, and its changes have the flushes.
    drop(following);
    succeeds(&mut place.backup(&cluster, ""));
    let restored = place.restore(3, "");
    ["s0a", "s0b", "s0c"].into_iter().for_each(|id| restored.fault(Fault::Restart, id));
    assert_eq!(sorted_export(&restored), expected);
    assert_eq!(ask_in(&restored, 3, &booking), Reply::Array(vec![ok(), Reply::Integer(1)]));
    assert_eq!(ask_in(&restored, 3, &["LINDEX list -1"]), text(format!("3-{:050}", 1_499)));

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let client = Client::connect([restored.node("s1a").client.to_string()])
            .await
            .unwrap()
            .with_retry_timeout(crate::harness::TIMEOUT);
        client.with_database(Database::ALL[2]).set("other", "2").await.unwrap();
        assert_eq!(
            client.with_database(Database::ALL[2]).mget(["new", "other"]).await.unwrap(),
            [Some("2".into()), Some("2".into())]
        );
        assert_eq!(client.mget(["new", "other"]).await.unwrap(), [Some("0".into()), None]);
    });

    assert_eq!(ask_in(&cluster, 3, &["FLUSHALL"]), ok());
    assert_eq!(feed.transaction(), json!([{"op": "flushall"}]));
    assert_eq!(exported(&cluster, ""), " ");
}
