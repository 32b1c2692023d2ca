//! Payloads, above all bad ones with a right checksum.

use skein_data::limits::{MAX_TRANSACTION_BYTES, MAX_VALUE_BYTES};
use skein_data::{Blob, Contents, Score, StreamContents, StreamCounters, StreamId};
use skein_rdb::Unsupported;
use skein_rdb::payload::PayloadError::{self, Footer, Malformed, Stopped, TooLarge};
use skein_rdb::payload::{Value, decode, encode, seal};

fn open(body: &[u8]) -> Result<Value, PayloadError> {
    decode(&seal(body.to_vec(), 11), |_| true)
}

fn length(length: usize) -> Vec<u8> {
    [&[0x80][..], &(length as u32).to_be_bytes()].concat()
}

/// A compressed string of `head`, its last two bytes `132 * runs` times more, and `0xff`.
fn compressed(head: &[u8], runs: usize) -> Vec<u8> {
    let stored = [&[head.len() as u8 - 1], head, &b"\xe0\xff\x01".repeat(runs), b"\0\xff"].concat();
    [vec![0xc3], length(stored.len()), length(head.len() + 264 * runs + 1), stored].concat()
}

/// Each of these words is the name and the value of two entries.
fn stream(words: &[Blob]) -> Contents {
    let id = |ms| StreamId { ms, sequence: u64::MAX / ms };
    let entries = (1..).zip(words.iter().chain(words)).map(|(ms, word)| (id(ms), vec![word.clone(); 2]));
    let counters = StreamCounters { last_id: id(99), max_deleted_id: id(98), entries_added: 50 };
    Contents::Stream(Box::new(StreamContents { counters, entries: entries.collect() }))
}

#[test]
fn every_type_comes_back_as_it_went() {
    let words: Vec<Blob> = [0, 63, 64, 16_383, 16_384, MAX_VALUE_BYTES].map(|n| vec![0xfe; n].into()).into();
    let scores = [0.1, -0.0, f64::INFINITY, f64::MIN, 5e-324, 7.0].map(|n| Score::new(n).unwrap());
    let collections = [
        Contents::List([&words[..], &words].concat()),
        Contents::Set(words.clone()),
        stream(&words[..5]),
        stream(&[]),
        Contents::Hash(words.iter().cloned().zip(words.iter().rev().cloned()).collect()),
        Contents::SortedSet(scores.into_iter().zip(words.clone()).collect()),
    ];
    for value in words.into_iter().map(Value::String).chain(collections.map(Value::Collection)) {
        assert!(decode(&encode(&value), |_| true) == Ok(value));
    }
}

/// From `DUMP` of Redis 8.12.0, with `hash-min-template-entries 2` and `hash-max-listpack-value 8`.
const TEMPLATED: [(&[u8], [&str; 2]); 3] = [
    (
        b"\x1d\x00\r\r\x00\x00\x00\x02\x00\x81f\x02\x81g\x02\xff\x0e\x0e\x00\x00\x00\x03\x00\x00\x01\x01\x01\
        \x81x\x02\xff\x11\x00!;'E\x02\xd9\x83Z",
        ["g", "x"],
    ),
    (
        b"\x1f\x00\r\r\x00\x00\x00\x02\x00\x81f\x02\x81g\x02\xff\xc0\x01\rlonger-than-8\
        \x11\x00\xdcv%\xfd\x91\x15\x03\x1c",
        ["g", "longer-than-8"],
    ),
    (
        b"\x1f\x01\x02\x01f\rlonger-than-8\xc0\x01\x01x\x11\x00:\x02\xed\xc7\xbd\xb0\xc6\x14",
        ["longer-than-8", "x"],
    ),
];

#[test]
fn a_hash_may_bring_its_template() {
    for (payload, [name, value]) in TEMPLATED {
        let fields = vec![("f".into(), "1".into()), (name.into(), value.into())];
        assert_eq!(decode(payload, |_| true), Ok(Value::Collection(Contents::Hash(fields))));
    }
}

#[test]
fn the_footer_is_checked() {
    let mut wrong_sum = seal(b"\0\x01a".into(), 9);
    wrong_sum[2] = b'b';
    for payload in [vec![], vec![0; 9], vec![0; 20], seal(b"\0\x01a".into(), 18), wrong_sum] {
        assert_eq!(decode(&payload, |_| true), Err(Footer));
    }
}

#[test]
fn a_value_that_breaks_a_rule_is_malformed() {
    let bodies: [(&str, &[u8]); 14] = [
        ("nothing", b""),
        ("an unknown type", b"\x08\x01a"),
        ("bytes after the value", b"\0\x01ab"),
        ("an empty list", b"\x01\0"),
        ("a member twice", b"\x02\x02\x011\xc0\x01"),
        ("a field twice", b"\x04\x02\x01a\x01b\x01a\x01c"),
        ("a scored member twice", b"\x03\x02\x01a\x011\x01a\x012"),
        ("a score of NaN", b"\x05\x01\x01a\0\0\0\0\0\0\xf8\x7f"),
        ("2^64 - 1 elements", b"\x01\x81\xff\xff\xff\xff\xff\xff\xff\xff\x01a"),
        ("a string of 2^64 - 1 bytes", b"\0\x81\xff\xff\xff\xff\xff\xff\xff\xffa"),
        ("two bytes that inflate to 4 GiB", b"\x10\xc3\x02\x80\xff\xff\xff\xff\0a"),
        ("a reference before the start", b"\0\xc3\x02\x03\x20\x05"),
        ("a field without a value", b"\x10\x09\x09\0\0\0\x01\0\x01\x01\xff"),
        ("an intset with a wrong count", b"\x0b\x0a\x02\0\0\0\xff\xff\xff\xff\x01\0"),
    ];
    bodies.into_iter().for_each(|(what, body)| assert_eq!(open(body), Err(Malformed), "{what}"));
}

#[test]
fn a_stream_whose_parts_do_not_fit_together_is_malformed() {
    let flaws: [fn(&mut StreamContents); 4] = [
        |stream| stream.entries.reverse(),
        |stream| stream.entries[0].0 = StreamId::MIN,
        |stream| stream.entries[1].1.clear(),
        |stream| stream.counters.last_id = stream.entries[0].0,
    ];
    for flaw in flaws {
        let Contents::Stream(mut stream) = stream(&["a".into()]) else { unreachable!() };
        flaw(&mut stream);
        assert_eq!(decode(&encode(&Value::Collection(Contents::Stream(stream))), |_| true), Err(Malformed));
    }
}

#[test]
fn a_short_payload_for_a_huge_value_is_stopped() {
    let string = [vec![0], compressed(b"ab", 4_000)].concat();
    assert_eq!(open(&string), Err(PayloadError::Unsupported(Unsupported::ValueTooLarge)));

    // A list of ones. The first has too many elements, and the second's listpack is itself too long.
    for runs in [10_000, 100_000] {
        let header = [&(9 + 264 * runs as u32).to_le_bytes()[..], b"\xff\xff\x01\x01"].concat();
        let list = seal([vec![18, 1, 2], compressed(&header, runs)].concat(), 11);
        let mut work_bytes = 0;
        let count = |bytes| {
            work_bytes += bytes;
            true
        };
        assert_eq!(decode(&list, count), Err(TooLarge));
        assert!(work_bytes < 2 * MAX_TRANSACTION_BYTES);
        assert_eq!(decode(&list, |_| false), Err(Stopped));
    }
}

#[test]
fn no_damage_gives_a_panic_or_a_value_that_breaks_a_rule() {
    let packed: [&[u8]; 6] = [
        b"\x09\x0c\x02\x01a\x01\0b\x01c\x01\0d\xff",
        b"\x0b\x0c\x02\0\0\0\x02\0\0\0\x01\0\x02\0",
        b"\x0c\x10\x10\0\0\0\x0d\0\0\0\x02\0\0\x01a\x03\xf2\xff",
        b"\x11\x11\x11\0\0\0\x04\0\x81a\x02\x01\x01\x81b\x02\x02\x01\xff",
        b"\x12\x01\x02\xc3\x0d\x0d\x07\x0d\0\0\0\x03\0\x01\x01\x40\x01\0\xff",
        b"\x21\x01\x1e\x01\0\0\0\0\0\0\0\0\0\0\0\x3a\x30\0\0\x01\0\0\0\0\0\0\0\x10\0\0\0\x01\0",
    ];
    let stream = encode(&Value::Collection(stream(&["a".into(), "b".into()])));
    let payloads = TEMPLATED.into_iter().map(|(payload, _)| payload).chain([&stream[..]]);
    for body in packed.into_iter().chain(payloads.map(|payload| &payload[..payload.len() - 10])) {
        assert!(decode(&seal(body.into(), 17), |_| true).is_ok(), "{body:?}");
        let bytes = (0..body.len()).flat_map(|at| (0..=u8::MAX).map(move |byte| (at, byte)));
        let mutated =
            (0..std::env::var("SEEDS").map_or(10_000, |count| count.parse().unwrap())).map(|seed| {
                let mut changed = body.to_vec();
                crate::mutate::mutate(&mut changed, &mut fastrand::Rng::with_seed(seed));
                changed
            });
        for changed in bytes.map(|(at, byte)| [&body[..at], &[byte], &body[at + 1..]].concat()).chain(mutated)
        {
            if let Ok(value) = decode(&seal(changed, 17), |_| true) {
                assert_eq!(decode(&encode(&value), |_| true), Ok(value));
            }
        }
    }
}

/// Redis 8.8 to 8.10 and Valkey 9.1 want the size of such an entry in two bytes, and earlier releases in three. No bytes suit both.
#[test]
#[should_panic(expected = "Redis 8.8 rejects")]
fn a_stream_with_a_word_of_16378_bytes_suits_redis_8_8() {
    let payload = encode(&Value::Collection(stream(&[vec![b'v'; 16_378].into()])));
    assert!(
        payload.windows(4).any(|bytes| bytes == b"vv\x7f\xff"),
        "Redis 8.8 rejects the size in three bytes"
    );
}

#[test]
fn a_stream_is_restored_whatever_the_order_in_which_its_jobs_were_released() {
    let file = include_bytes!("../fixtures/redis-8.8-released.rdb");
    // A file has the key's name between its type and its value, and ends with a mark and a checksum.
    let at = file.windows(5).position(|it| it == b"\x04jobs").unwrap();
    let body = [&file[at - 1..at], &file[at + 5..file.len() - 9]].concat();
    let value = decode(&seal(body, 14), |_| true).unwrap();
    let Value::Collection(Contents::StreamWithGroups(stream)) = &value else { panic!("{value:?}") };
    let released = stream.1[0].consumers.iter().find(|it| it.name == skein_rdb::RELEASED.into()).unwrap();
    assert_eq!(Vec::from_iter(released.pending.iter().map(|entry| entry.id.ms)), [1, 2, 5]);
}
