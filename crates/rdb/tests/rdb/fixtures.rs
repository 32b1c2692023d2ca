//! The files in `tests/fixtures`.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use skein_data::{Blob, Score, StreamId};
use skein_rdb::Element::{self, Field, Item, Member, Scored};
use skein_rdb::{Error, GroupPart, KeySink, Unsupported, ValueSink, read_file};

const SERVERS: [&str; 6] = ["redis-2.8", "redis-6.2", "redis-7.0", "redis-8.8", "redis-8.12", "valkey-9.1"];

type Keys = BTreeMap<Blob, (Vec<Element>, Option<i64>)>;

#[derive(Default)]
struct Found {
    name: Blob,
    elements: Vec<Element>,
    keys: Keys,
    databases: BTreeSet<u64>,
    unsupported: BTreeMap<Blob, Unsupported>,
}

impl ValueSink for Found {
    fn element(&mut self, element: Element) -> io::Result<()> {
        self.elements.push(element);
        Ok(())
    }

    fn unsupported(&mut self, what: Unsupported) -> io::Result<()> {
        self.unsupported.insert(self.name.clone(), what);
        Ok(())
    }
}

impl KeySink for Found {
    fn begin_key(&mut self, database: u64, name: &[u8]) -> io::Result<()> {
        self.databases.insert(database);
        self.name = name.into();
        Ok(())
    }

    fn end_key(&mut self, expires_at_ms: Option<i64>) -> io::Result<()> {
        let elements = in_order(std::mem::take(&mut self.elements));
        self.keys.insert(self.name.clone(), (elements, expires_at_ms));
        Ok(())
    }

    fn unsupported_beside_keys(&mut self, what: Unsupported) {
        self.unsupported.insert("(file)".into(), what);
    }
}

fn in_order(mut elements: Vec<Element>) -> Vec<Element> {
    elements.sort_by_key(|element| element.unique_name().cloned());
    elements
}

fn fixture(name: &str) -> Vec<u8> {
    std::fs::read(format!("{}/tests/fixtures/{name}.rdb", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

fn read(bytes: &[u8]) -> Result<Found, Error> {
    let mut found = Found::default();
    read_file(bytes, &mut found).map(|()| found).map_err(|failure| failure.error)
}

fn string(value: impl Into<Blob>) -> Vec<Element> {
    vec![Element::String(value.into())]
}

/// What `fill.lua` writes.
fn expected() -> Keys {
    let integers = "0 12 13 127 128 -1 -129 4095 -4096 4096 32767 -32769 8388607 -8388609 2147483647 -2147483649 \
        9223372036854775807 -9223372036854775808";
    let lengths = [0, 63, 64, 125, 126, 253, 254, 4095, 4096, 16378, 16384];
    let words = |text: &str, kind: fn(Blob) -> Element| text.split(' ').map(Blob::from).map(kind).collect();
    let (xs, decimal) = (|length| Blob::from("x".repeat(length)), |n: usize| Blob::from(n.to_string()));
    let scored = |(member, score): (&str, f64)| Scored(member.into(), Score::new(score).unwrap());
    let few = [
        ("least", -f64::INFINITY),
        ("most", f64::INFINITY),
        ("tenth", 0.1),
        ("whole", -3.0),
        ("huge", 1e300),
    ];
    let many = (1..=70).map(|n| scored((&format!("m{n}"), f64::from(n) / 4.0)));
    let values = [
        ("string", string("hello")),
        ("empty", string("")),
        ("", string("nameless")),
        ("compressed", string("ab".repeat(20_000))),
        ("12345", string("007")),
        ("bits", string("\x40\x01\0")),
        ("list:integers", words(integers, Item)),
        ("list:lengths", lengths.map(xs).map(Item).into()),
        ("list:large", (1..=70).map(|n| Item(format!("e{}", n % 7).into())).collect()),
        ("set:16", words("1 -2", Member)),
        ("set:32", words("1 -70000", Member)),
        ("set:64", words(integers, Member)),
        ("set:small", words("a b 3", Member)),
        ("set:large", (1..=70).map(|n| Member(format!("m{n}").into())).collect()),
        ("hash:lengths", lengths.map(|length| Field(decimal(length), xs(length))).into()),
        ("hash:large", (1..=70).map(|n| Field(format!("f{n}").into(), decimal(n))).collect()),
        ("zset:small", few.map(scored).into()),
        ("zset:large", many.chain(few.map(scored)).collect()),
    ];
    let mut keys: Keys = values.map(|(name, elements)| (name.into(), (in_order(elements), None))).into();
    keys.extend(integers.split(' ').map(|n| (format!("integer:{n}").into(), (string(n), None))));
    keys.insert(Blob::new(b"\xff\0binary"), (string(&b"\0\xfe\r\n"[..]), None));
    keys.insert("expiring".into(), (string("soon"), Some(4_102_444_800_123)));
    keys.insert("hash:small".into(), (person("ann"), Some(4_102_444_800_456)));
    keys
}

fn person(name: &str) -> Vec<Element> {
    vec![Field("age".into(), "41".into()), Field("name".into(), name.into())]
}

#[test]
fn every_servers_file_has_the_keys_that_it_was_given() {
    for server in SERVERS {
        let (found, expected) = (read(&fixture(server)).unwrap(), expected());
        assert_eq!(found.unsupported, BTreeMap::new());
        assert_eq!(Vec::from_iter(found.keys.keys()), Vec::from_iter(expected.keys()), "{server}");
        expected.iter().for_each(|(name, value)| assert_eq!(found.keys[name], *value, "{server}: {name:?}"));
    }
}

#[test]
fn a_file_of_redis_2_4_has_zipmaps_and_deadlines_in_seconds() {
    let expected =
        [("hash", (person("annab"), None)), ("expiring", (string("soon"), Some(2_145_916_800_000)))];
    assert_eq!(
        read(&fixture("redis-2.4")).unwrap().keys,
        expected.map(|(name, key)| (name.into(), key)).into()
    );
}

#[test]
fn what_skein_cannot_hold_is_named_and_the_rest_is_read() {
    let all = [
        ("large:string", Unsupported::ValueTooLarge),
        ("large:element", Unsupported::ValueTooLarge),
        ("module", Unsupported::Module("test___dt".into())),
        ("(file)", Unsupported::Functions("#!lua name=library".into())),
        ("array", Unsupported::OtherType("array".into())),
        ("members:small", Unsupported::FieldLifetimes),
        ("members:large", Unsupported::FieldLifetimes),
    ];
    let counts = [("redis-6.2", 3), ("redis-7.0", 4), ("valkey-9.1", 4), ("redis-8.8", 5), ("redis-8.12", 7)];
    for (server, count) in counts {
        let found = read(&fixture(&format!("{server}-foreign"))).unwrap();
        let expected = all[..count].iter().map(|(name, what)| (Blob::from(*name), what.clone()));
        assert_eq!(found.unsupported, expected.collect(), "{server}");
        for (name, value) in [("fields:small", "2"), ("fields:large", "longer-than-eight")] {
            let timed = Element::TimedField("b".into(), value.into(), 4_102_444_800_000);
            let fields = found.keys.get(name.as_bytes()).map(|(fields, _)| fields);
            let is_read = fields.is_some_and(|it| {
                it.contains(&timed) && it.contains(&Element::Field("a".into(), "1".into()))
            });
            assert_eq!(is_read, server > "redis-8", "{server} {name}");
        }
        let entry =
            |ms, words: [&str; 2]| Element::Entry(StreamId { ms, sequence: 1 }, words.map(Blob::from).into());
        let stream = &found.keys[&b"stream"[..]].0;
        assert_eq!(stream[..2], [entry(1, ["a", "1"]), entry(2, ["b", "2"])]);
        assert!(
            !stream.contains(&entry(3, ["b", "3"])) && matches!(stream.last(), Some(Element::Counters(_)))
        );
        let described = |element: &Element| {
            let Element::Group(group, part) = element else { return None };
            Some(match &**part {
                GroupPart::Position(position) => {
                    assert!(
                        server != "redis-6.2"
                            || position.entries_read == (position.last_id.ms == 3).then_some(2)
                    );
                    format!("{} {}", group.escape_ascii(), position.last_id.ms.min(3))
                }
                GroupPart::Pending(name, entry) => format!("{} {}", name.escape_ascii(), entry.id),
                GroupPart::Consumer { .. } => return None,
            })
        };
        let groups = match server.starts_with("redis-8") {
            true => ["group 2", "consumer 2-1", "(released by XNACK) 1-1", "idle 3"],
            false => ["group 2", "consumer 1-1", "consumer 2-1", "idle 3"],
        };
        assert_eq!(Vec::from_iter(stream.iter().filter_map(described)), groups, "{server}");
        assert_eq!(found.databases, [0, 3].into());
        assert_eq!(found.keys[&b"plain"[..]].0, string("1"));
        assert_eq!(found.keys[&b"fields:persisted"[..]].0, [Field("a".into(), "1".into())]);
    }
}

#[test]
fn a_file_that_is_cut_anywhere_is_truncated() {
    for bytes in SERVERS.map(fixture) {
        for length in 0..bytes.len() {
            assert!(matches!(read(&bytes[..length]), Err(Error::Truncated)), "{length} bytes");
        }
    }
}

#[test]
fn a_change_to_any_byte_after_the_header_is_noticed() {
    for name in SERVERS.into_iter().chain(["redis-8.12-foreign"]) {
        let mut bytes = fixture(name);
        // Most of a foreign file is the same three bytes over and over, for its large values.
        let places: Vec<_> =
            (9..bytes.len()).filter(|&at| bytes[at - 5..=at] != bytes[at - 8..=at - 3]).collect();
        for at in places {
            bytes[at] ^= 1 << (at % 8);
            assert!(read(&bytes).is_err(), "{name}: byte {at}");
            bytes[at] ^= 1 << (at % 8);
        }
    }
}

#[test]
fn a_file_without_a_checksum_is_read_and_a_future_version_is_not() {
    let mut bytes = fixture("redis-7.0");
    *bytes.last_chunk_mut().unwrap() = [0; 8];
    assert!(read(&bytes).unwrap().keys == expected());
    bytes[..9].copy_from_slice(b"REDIS0018");
    assert!(matches!(read(&bytes), Err(Error::Version(18))));
}

/// A server with `rdbchecksum no` writes a checksum of 0, which is always right.
#[test]
fn no_damage_under_a_right_checksum_gives_a_panic() {
    let foreign = SERVERS[1..].iter().map(|name| fixture(&format!("{name}-foreign")));
    let files = Vec::from_iter(SERVERS.map(fixture).into_iter().chain(foreign));
    let mut accepted = 0;
    for seed in 0..std::env::var("SEEDS").map_or(2_000, |count| count.parse().unwrap()) {
        let rng = &mut fastrand::Rng::with_seed(seed);
        let mut file = rng.choice(&files).unwrap().clone();
        file.truncate(file.len() - 8);
        crate::mutate::mutate(&mut file, rng);
        file.extend([0; 8]);
        accepted += usize::from(read(&file).is_ok());
    }
    assert!(accepted > 20, "{accepted}");
}
