//! Imports of files and of standard input.

use std::fs::{self, File};
use std::time::{Duration, Instant};

use skein_cluster::resp::Reply;

use super::{Contents, FILL, assert_has, contents, eval, filled_redis, import, words};
use crate::harness::{Cluster, fails_saying, ok, succeeds, text};
use crate::redis::Redis;

pub(super) fn fixture(name: &str) -> String {
    format!("{}/../rdb/tests/fixtures/{name}.rdb", env!("CARGO_MANIFEST_DIR"))
}

fn file(cluster: &Cluster, bytes: impl AsRef<[u8]>) -> std::path::PathBuf {
    let path = cluster.scratch.path().join("source");
    fs::write(&path, bytes).unwrap();
    path
}

#[test]
fn keys_that_exist_are_compared_and_then_named_kept_or_replaced() {
    let Some(redis) = filled_redis(&[], 12_000) else { return };
    let (cluster, rdb, source) = (Cluster::start(2), redis.save(), contents(redis.connect()));
    succeeds(&mut import(&cluster, &rdb));
    assert_has(cluster.connect("s0a"), &source);
    assert!(succeeds(&mut import(&cluster, &rdb)).contains(&format!("had {} keys already", source.len())));

    let changes = "APPEND string:2 x, PERSIST string:1, EXPIRE string:3 9999, EXPIRE set:1 9999, SET hash:2 x, RPOP list, \
        LSET list:2 1 x, SADD set x, SREM set:2 2, ZINCRBY zset 1 m11999, HSET hash f7 x, DEL string:4, \
        XSETID stream:2 999, XDEL stream:4 4-296, XADD stream * f 0";
    cluster.ask("s0a", &Vec::from_iter(changes.split(", ")));
    let mut changed = contents(cluster.connect("s0a"));
    fails_saying(
        &mut import(&cluster, &rdb),
        "nothing was written: another value or lifetime exists already in the cluster for 14 keys",
    );
    assert_has(cluster.connect("s0a"), &changed);

    assert!(succeeds(import(&cluster, &rdb).arg("--keep-existing")).contains("own value for 14 keys"));
    changed.insert("string:4".into(), source["string:4"].clone());
    assert_has(cluster.connect("s0a"), &changed);
    succeeds(import(&cluster, &rdb).arg("--replace"));
    assert_has(cluster.connect("s0a"), &source);
}

#[test]
fn a_file_of_valkey_is_imported_once() {
    let Some(valkey) = Redis::start_valkey(&[]) else { return };
    eval(&mut valkey.connect(), FILL, 2_000);
    valkey.connect().call("HEXPIRE hash 9000 FIELDS 2 f1 f2000").unwrap();
    let (cluster, rdb, source) = (Cluster::start(2), valkey.save(), contents(valkey.connect()));
    succeeds(&mut import(&cluster, &rdb));
    assert_has(cluster.connect("s0a"), &source);
    assert!(succeeds(&mut import(&cluster, &rdb)).contains(&format!("had {} keys already", source.len())));
}

#[test]
fn a_hash_is_compared_with_its_fields_deadlines_but_without_those_that_end_meanwhile() {
    let (cluster, copy) = (Cluster::start(1), Cluster::start(1));
    let source = format!("redis://{}", cluster.node("s0a").client);
    cluster.ask("s0a", &["HSET h sold ann", "HSETEX h EX 9000 FIELDS 1 held bob"]);
    succeeds(&mut import(&copy, &source));
    assert!(succeeds(&mut import(&copy, &source)).contains("had 1 key"));
    for change in ["HPERSIST h FIELDS 1 held", "HEXPIRE h 8000 FIELDS 1 held", "HEXPIRE h 9000 FIELDS 1 sold"]
    {
        copy.ask("s0a", &[change]);
        fails_saying(&mut import(&copy, &source), "another value or lifetime exists");
        succeeds(import(&copy, &source).arg("--replace"));
    }
    // The copy's clock may be so far ahead that the field has ended there.
    cluster.ask("s0a", &["HSETEX h PX 1900 FIELDS 1 brief cy"]);
    assert!(succeeds(&mut import(&copy, &source)).contains("had 1 key"));
}

/// See `journal/bugs/import-takes-its-own-keys-for-others.md`.
#[test]
fn an_import_can_be_run_again_after_an_outage() {
    let cluster = Cluster::start(1);
    let line =
        |key| format!(r#"{{"key":"{key}","type":"string","value":"ann","expires_at_ms":4102444800000}}"#);
    succeeds(&mut import(&cluster, file(&cluster, line("first"))));
    cluster.local.stop().unwrap();
    // Without its note a node cannot tell for how long it was down, as after a reboot.
    cluster.ids().iter().for_each(|id| _ = fs::remove_file(cluster.local.data_dir(id).join("time.note")));
    std::thread::sleep(Duration::from_secs(4));
    cluster.local.start().unwrap();
    succeeds(&mut import(&cluster, file(&cluster, ["first", "second"].map(line).join("\n"))));
}

#[test]
fn keys_and_elements_of_the_largest_sizes_are_imported() {
    const LARGEST: &str = "local key, most = string.rep('k', 4095), string.rep('v', 1048574)
        for i = 10, 19 do redis.call('RPUSH', 'list', most .. i) redis.call('HSET', 'hash', most .. i, most .. i) end
        for i = 10, 49 do redis.call('SET', '{one}' .. i, most .. i) end
        for i = 1, 3000 do redis.call('HSET', key .. 'h', i, i) redis.call('ZADD', key .. 'z', i, i) end";
    let Some(redis) = Redis::start_with(&[]) else { return };
    eval(&mut redis.connect(), LARGEST, 0);
    let (first, second) = (Cluster::start(1), Cluster::start(1));
    succeeds(&mut import(&first, redis.save()));
    succeeds(&mut import(&second, format!("redis://{}", first.node("s0a").client)));
    assert!(succeeds(&mut import(&second, redis.save())).contains("had 44 keys already"));
    assert!(second.ask("s0a", &["LINDEX list 9"]) == text("v".repeat(1_048_574) + "19"));
    assert_eq!(second.ask("s0a", &[format!("ZCARD {}z", "k".repeat(4_095))]), Reply::Integer(3_000));
}

#[test]
fn what_skein_cannot_hold_is_named_before_anything_is_written() {
    let (cluster, rdb) = (Cluster::start(1), fixture("redis-8.8-foreign"));
    let skips = ["--skip", "consumer-groups,modules,other-types,field-lifetimes,functions,too-large"];
    for name in ["test___dt", "array", "name=library", "large:element", "kkkk"] {
        fails_saying(&mut import(&cluster, &rdb), name);
    }
    fails_saying(import(&cluster, &rdb).args(["--db", "0", "--skip", "modules"]), "too-large");
    assert_has(cluster.connect("s0a"), &Contents::new());

    assert!(
        succeeds(import(&cluster, &rdb).args(skips).args(["--db", "0"])).contains("Skipped data of a module")
    );
    assert_eq!(
        Vec::from_iter(contents(cluster.connect("s0a")).keys()),
        [
            "fields:large",
            "fields:persisted",
            "fields:small",
            "members:large",
            "members:small",
            "plain",
            "stream"
        ]
    );
    assert!(
        succeeds(import(&cluster, &rdb).args(["--db", "3", "--skip", "functions"]))
            .contains("Imported 1 key.")
    );
    assert_eq!(cluster.ask("s0a", &["GET elsewhere"]), text(3));
    succeeds(import(&cluster, &rdb).args(skips));
    assert_eq!(cluster.ask("s0a", &["SELECT 3", "KEYS *"]), Reply::Array(vec![text("elsewhere")]));
}

#[test]
fn a_damaged_file_writes_nothing() {
    let (cluster, rdb) = (Cluster::start(1), fs::read(fixture("valkey-9.1")).unwrap());
    let mut changed = rdb.clone();
    changed[rdb.windows(5).position(|word| word == b"hello").unwrap()] = b'j';
    let after_a_key =
        |line: &str| format!("{}\n{line}", r#"{"key":"a","type":"string","value":"1"}"#).into_bytes();
    let cases = [
        (rdb[..rdb.len() - 1].to_vec(), "truncated"),
        (rdb[..3].to_vec(), "truncated"),
        (changed, "checksum"),
        ([&rdb[..], b"*1\r\n$8\r\nFLUSHALL\r\n"].concat(), "append-only"),
        (b"\x1f\x8b\x08".to_vec(), "compressed"),
        (b"key,value\n".to_vec(), "not an RDB file"),
        (after_a_key(r#"{"key":"b","type":"str"#), "line 2"),
        (after_a_key(r#"{"key":"a","type":"string","value":"2"}"#), r#"more than one value for 1 key: "a""#),
        (after_a_key(r#"{"key":"h","type":"hash","value":{"f":"1","f":"2"}}"#), "field twice at line 2"),
    ];
    for (bytes, advice) in cases {
        fails_saying(&mut import(&cluster, file(&cluster, bytes)), advice);
    }
    let missing = cluster.scratch.path().join("missing");
    fails_saying(&mut import(&cluster, &missing), "No such file");
    fails_saying(import(&cluster, fixture("valkey-9.1")).arg("--temp-dir").arg(missing), "--temp-dir");
    assert_has(cluster.connect("s0a"), &Contents::new());
}

#[test]
fn json_lines_come_from_standard_input() {
    const LINES: &str = r#"{"key": "wallet", "type": "string", "value": "380", "expires_at_ms": 4102444800000}
        {"key": "wallet", "type": "string", "value": "380", "expires_at_ms": 4102444800000}
        {"key": "gone", "type": "string", "value": "old", "expires_at_ms": 1600000000000}
        {"key": "bits", "type": "string", "value": {"base64": "/wA="}}
        {"key": "ranks", "type": "zset", "value": [["ann", "inf"], ["bob", 1.5]]}"#;
    let cluster = Cluster::start(1);
    assert_eq!(cluster.ask("s0a", &["SET gone new"]), ok());
    let said = succeeds(import(&cluster, "-").stdin(File::open(file(&cluster, LINES)).unwrap()));
    assert!(said.contains("Imported 3 keys.\nLeft out 1 key that had expired."), "{said}");
    let reads = "MULTI, MGET wallet gone, EXPIRETIME wallet, BITFIELD_RO bits GET u16 0, ZRANGE ranks 0 -1 WITHSCORES, EXEC";
    let found = words(cluster.ask("s0a", &Vec::from_iter(reads.split(", "))));
    assert_eq!(found.join(" "), "380 new 4102444800 65280 bob 1.5 ann inf");
}

#[test]
fn the_rate_limit_holds() {
    let cluster = Cluster::start(1);
    let lines: String =
        (0..300).map(|key| format!(r#"{{"key":{key},"type":"set","value":[1,2]}}"#)).collect();
    let began = Instant::now();
    succeeds(import(&cluster, file(&cluster, lines)).args(["--rate", "200"]));
    assert!(began.elapsed() >= Duration::from_millis(2_900));
    assert_eq!(cluster.ask("s0a", &["DBSIZE"]), Reply::Integer(300));
}
