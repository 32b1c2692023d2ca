//! Whatever a cluster can hold goes through `skein export` and `skein import`, and is then recognized as the same.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use fastrand::Rng;
use serde_json::{Value, json};
use skein_client::Reply;
use skein_data::StreamOp;
use skein_data::limits::{MAX_COST_BYTES, MAX_KEY_BYTES, MAX_STEPS, MAX_STREAM_ENTRY_BYTES, MAX_VALUE_BYTES};

use super::import;
use super::store::{Store, command};
use crate::harness::{fails_saying, printed, skein, succeeds};

const LAST_ID: &str = "18446744073709551615-18446744073709551615";

impl Store {
    fn export(&self) -> PathBuf {
        let (output, path) = (
            skein(self.cluster.local.dir(), "export").output().unwrap(),
            self.cluster.scratch.path().join("export"),
        );
        assert!(output.status.success(), "{}", printed(&output));
        fs::write(&path, output.stdout).unwrap();
        path
    }

    /// Another cluster that has imported all of this one.
    #[track_caller]
    pub fn copy(&self) -> Self {
        let (copy, file) = (Self::start(), self.export());
        let expected = values(&file);
        assert!(
            succeeds(&mut import(&copy.cluster, &file)).contains(&format!("Imported {} key", expected.len()))
        );
        assert!(succeeds(&mut import(&copy.cluster, &file)).contains(&format!("had {} key", expected.len())));
        let found = values(&copy.export());
        assert_eq!(found.len(), expected.len());
        expected
            .iter()
            .for_each(|(key, value)| assert!(found[key] == *value, "{key:.50}: {:.300}", value.to_string()));
        copy
    }
}

/// Each key's value in an export, with counts cut off where a command can no longer set them.
fn values(export: &PathBuf) -> BTreeMap<String, Value> {
    let read = |line: &str| {
        let mut line: Value = serde_json::from_str(line).unwrap();
        let mut value = line["value"].take();
        match line["type"].as_str().unwrap() {
            "set" | "hash" => value.as_array_mut().unwrap().sort_by_cached_key(Value::to_string),
            "stream" => {
                value["entries_added"] = value["entries_added"].as_i64().unwrap_or(i64::MAX).into();
                for group in value["groups"].as_array_mut().into_iter().flatten() {
                    group["entries_read"] = group["entries_read"].as_i64().into();
                }
            }
            _ => {}
        }
        (line["key"].to_string(), value)
    };
    fs::read_to_string(export).unwrap().lines().map(read).collect()
}

/// Text, characters that JSON escapes, or any bytes.
fn bytes(rng: &mut Rng, length: usize) -> Vec<u8> {
    let range = rng.choice([b'a'..=b'z', 0..=b'"', 0..=u8::MAX]).unwrap();
    Vec::from_iter((0..length).map(|_| rng.u8(range.clone())))
}

fn up_to(rng: &mut Rng, limit: usize) -> Vec<u8> {
    let lengths = [0, rng.usize(..100), rng.usize(..limit), limit - 1, limit];
    let length = rng.choice(lengths).unwrap();
    bytes(rng, length)
}

/// Makes a key of each type that has something of the largest size. Returns each with the command for its length.
fn fill(store: &Store, rng: &mut Rng) -> [(&'static str, Vec<u8>); 6] {
    let keys = ["STRLEN", "LLEN", "SCARD", "ZCARD", "HLEN", "XLEN"].map(|name| {
        let length = rng.choice([20, MAX_KEY_BYTES]).unwrap();
        (name, bytes(rng, length))
    });
    let [string, list, set, sorted, hash, stream] = keys.each_ref().map(|(_, key)| &key[..]);
    let mut scores = ["inf", "-inf", "-0", "5e-324", "1.7976931348623157e308", "0.1"];
    rng.shuffle(&mut scores);
    for (number, score) in (1..=3).zip(scores) {
        let word = if number == 3 { bytes(rng, MAX_VALUE_BYTES) } else { up_to(rng, MAX_VALUE_BYTES) };
        store.run("SET", &[string, &word]);
        store.run("RPUSH", &[list, &word]);
        store.run("SADD", &[set, &word]);
        store.run("ZADD", &[sorted, score.as_bytes(), &word]);
        store.run("HSET", &[hash, &word, &word]);
        let rest = bytes(
            rng,
            word.len().min(MAX_STREAM_ENTRY_BYTES - StreamOp::entry_bytes(&[word[..].into(), "".into()])),
        );
        store.run(&format!("XADD ? {number}-0"), &[stream, &word, &rest]);
    }
    store.run(&format!("XADD ? {LAST_ID}"), &[&[stream][..], &[&b""[..]; 3 * MAX_STEPS - 2]].concat());
    for (length, id) in [(0, "0-0"), (9, "2-5"), (MAX_KEY_BYTES, LAST_ID)] {
        let (group, consumer, number) =
            (bytes(rng, length), up_to(rng, MAX_KEY_BYTES), rng.choice([0, i64::MAX]).unwrap());
        store.run(&format!("XGROUP CREATE ? ? {id} ENTRIESREAD {number}"), &[stream, &group]);
        store.run(
            &format!("XGROUP RESTORE ? ? ? SEEN {number} {id} {number} {number}"),
            &[stream, &group, &consumer],
        );
    }
    for (_, key) in &keys {
        if let Some(at_ms) = rng.choice([None, Some(4_102_444_800_000), Some(i64::MAX)]).unwrap() {
            store.run(&format!("PEXPIREAT ? {at_ms}"), &[key]);
        }
    }
    keys
}

#[test]
fn data_at_every_limit_is_exported_and_imported() {
    for seed in 0..std::env::var("SEEDS").map_or(2, |count| count.parse().unwrap()) {
        let source = Store::start();
        let keys = fill(&source, &mut Rng::with_seed(seed));
        source.run("SET", &[b"", b""]);
        let copy = source.copy();
        assert_eq!(copy.run("GET", &[b""]), Reply::String("".into()));
        for (length, key) in keys {
            assert_eq!(copy.run(length, &[&key]), source.run(length, &[&key]), "seed {seed}");
            let [Reply::Integer(one), Reply::Integer(other)] =
                [&source, &copy].map(|it| it.run("PEXPIRETIME", &[&key]))
            else {
                panic!()
            };
            assert!(one.abs_diff(other) < 60_000, "seed {seed}: {one} became {other}");
        }
    }
}

#[test]
fn a_stream_that_has_counted_too_far_or_has_the_id_zero_pending_is_imported_and_restored() {
    let source = Store::start();
    let commands = "XADD far 1-1 a b, XSETID far 1-1 ENTRIESADDED 9223372036854775807, XADD far 2-1 a b, XGROUP CREATE far g 1-1, \
        XREADGROUP GROUP g c STREAMS far >, XGROUP CREATE zero g 0 MKSTREAM, XGROUP RESTORE zero g c 0-0 1 1";
    commands.split(", ").for_each(|words| _ = source.run(words, &[]));
    let copy = source.copy();
    for key in ["far", "zero"] {
        let payload = source.run("DUMP", &[key.as_bytes()]).into_value().unwrap().unwrap();
        assert_eq!(copy.run(&format!("RESTORE {key} 0 ? REPLACE"), &[&payload]), Reply::Ok);
    }
    let said = succeeds(&mut import(&copy.cluster, format!("redis://{}", source.cluster.node("s0a").client)));
    assert!(said.contains("had 2 keys"), "{said}");
}

#[test]
fn streams_with_many_groups_or_the_longest_list_of_them_are_imported() {
    let source = Store::start();
    let create = |key: &str, width, n| command(&format!("XGROUP CREATE {key} {n:0width$} $ MKSTREAM"), &[]);
    source.run_all(100, (0..2_000).map(|n| create("many", 1, n)));
    source.run_all(5, (0..255).map(|n| create("long", MAX_KEY_BYTES, n)));
    // Each of these fits in one piece, and they must not all share a batch.
    (0..20).for_each(|key| source.run_all(20, (0..20).map(|n| create(&key.to_string(), MAX_KEY_BYTES, n))));
    let copy = source.copy();

    let groups = (0..256).map(|n| json!({"name": format!("{n:0MAX_KEY_BYTES$}"), "last_id": "0-0"}));
    let file = copy.cluster.scratch.path().join("longer");
    fs::write(
        &file,
        json!({"key": "longer", "type": "stream", "value": {"groups": Vec::from_iter(groups)}}).to_string(),
    )
    .unwrap();
    fails_saying(&mut import(&copy.cluster, &file), "--skip too-large");
    assert_eq!(copy.run("EXISTS longer", &[]), Reply::Integer(0));
}

#[test]
fn a_group_with_more_consumers_than_a_reply_can_list_is_compared_exactly() {
    let source = Store::start();
    let on_consumer = |verb, n| command(&format!("XGROUP {verb} jobs g {n:0MAX_KEY_BYTES$}"), &[]);
    source.run("XGROUP CREATE jobs g $ MKSTREAM", &[]);
    source.run_all(100, (0..2_100).map(|n| on_consumer("CREATECONSUMER", n)));
    let copy = source.copy();
    copy.run_all(2, [on_consumer("DELCONSUMER", 7), on_consumer("CREATECONSUMER", 9_999)].into_iter());
    let before = values(&copy.export());
    fails_saying(&mut import(&copy.cluster, source.export()), "another value");
    assert!(values(&copy.export()) == before);
}

#[test]
fn small_collections_replace_more_strings_than_one_transaction_may_read() {
    let (source, target) = (Store::start(), Store::start());
    for number in 0..2 * MAX_COST_BYTES as usize / MAX_VALUE_BYTES {
        source.run(&format!("HSET {{page}}{number} a b"), &[]);
        target.run(&format!("SET {{page}}{number} ?"), &[&vec![b'x'; MAX_VALUE_BYTES]]);
    }
    let file = source.export();
    let expected = values(&file);
    let said = succeeds(import(&target.cluster, &file).arg("--replace"));
    assert!(said.contains(&format!("Imported {} keys", expected.len())), "{said}");
    assert!(values(&target.export()) == expected);
}

#[test]
fn an_export_that_lacks_its_last_line_writes_nothing() {
    let store = Store::start();
    store.run("MSET a 1 b 2 c 3", &[]);
    let file = store.export();
    fs::write(&file, String::from_iter(fs::read_to_string(&file).unwrap().split_inclusive('\n').take(2)))
        .unwrap();
    store.run("DEL a b c", &[]);
    fails_saying(&mut import(&store.cluster, &file), "incomplete");
    assert_eq!(store.run("EXISTS a b c", &[]), Reply::Integer(0));
}

#[test]
fn an_export_that_is_cut_to_nothing_is_an_error() {
    let store = Store::start();
    assert!(succeeds(&mut import(&store.cluster, store.export())).contains("Imported 0 keys"));
    store.run("SET a 1", &[]);
    let file = store.export();
    fs::write(&file, "").unwrap();
    fails_saying(&mut import(&store.cluster, &file), "it is empty");
}

#[test]
fn a_scan_copies_more_consumers_than_a_reply_can_list() {
    let (source, copy) = (Store::start(), Store::start());
    source.run("XGROUP CREATE jobs g $ MKSTREAM", &[]);
    let create = |n| command(&format!("XGROUP CREATECONSUMER jobs g {n:0MAX_KEY_BYTES$}"), &[]);
    source.run_all(100, (0..2_100).rev().map(create));
    let mut scan = import(&copy.cluster, format!("redis://{}", source.cluster.node("s0a").client));
    succeeds(&mut scan);
    assert!(succeeds(&mut import(&copy.cluster, source.export())).contains("had 1 key"));
}
