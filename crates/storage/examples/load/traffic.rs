//! The reads and writes that bookings cause on one replica.

use std::time::Instant;

use skein_data::{Answer, Blob, Key, Record, Timestamp, TokenRecord, Value, Version, Write};
use skein_format::{Checkpoint, Position};
use skein_storage::{Reader, Writer};

use crate::Outcome;

const TRAINS: usize = 100;
const ARCHIVE_RECORD_BYTES: u64 = 4 << 10;

pub struct Shard {
    reader: Reader,
    writer: Writer,
    riders: u64,
    archived: u64,
    sold: [u64; TRAINS],
    random: fastrand::Rng,
    start: Instant,
}

struct Booking {
    id: u64,
    /// Those that it reads.
    keys: [Key; 6],
    receipt: Key,
}

impl Shard {
    pub fn load(reader: Reader, writer: Writer, riders: u64, archive_bytes: u64) -> Outcome<Self> {
        let (archived, random) = (archive_bytes / ARCHIVE_RECORD_BYTES, fastrand::Rng::with_seed(1));
        let mut shard =
            Self { reader, writer, riders, archived, sold: [0; TRAINS], random, start: Instant::now() };
        for number in 0..archived {
            let value = shard.noise(ARCHIVE_RECORD_BYTES as usize);
            shard.writer.write(vec![set(archive_key(number), value, number)]);
            if number % 8000 == 7999 {
                shard.checkpoint();
            }
        }
        for rider in 0..riders {
            let account = |kind| set(Key::data(format!("{kind}:{{w{rider}}}")), "1000000", rider);
            shard.writer.write(vec![account("wallet"), account("points")]);
            if rider % 400_000 == 399_999 {
                shard.checkpoint();
            }
        }
        shard.writer.write((0..TRAINS).map(|t| set(Key::data(format!("fare:{{t{t}}}")), "120", 0)).collect());
        shard.checkpoint();
        Ok(shard)
    }

    /// Applies a few bookings, as a follower does.
    pub fn book(&mut self, count: u64) -> Outcome<()> {
        let bookings: Vec<_> = (0..count).map(|_| self.draw()).collect();
        let written = bookings.iter().map(|booking| &booking.receipt);
        self.reader.prefetch(bookings.iter().flat_map(|booking| &booking.keys), written);
        bookings.into_iter().try_for_each(|booking| self.apply(booking))
    }

    fn draw(&mut self) -> Booking {
        let train = (self.random.f64().powi(4) * TRAINS as f64) as usize;
        self.sold[train] += 1;
        let (departure, seat) = (self.sold[train] / 1000, self.sold[train] * 617 % 1000);
        let id = self.random.u64(..);
        let keys = [
            Key::data(format!("seat:{{t{train}}}:{departure}:{seat}")),
            Key::data(format!("sold:{{t{train}}}:{departure}")),
            Key::data(format!("wallet:{{w{}}}", self.random.u64(..self.riders))),
            Key::data(format!("points:{{w{}}}", self.random.u64(..self.riders))),
            Key::token(format!("{{t{train}}}:{id:x}")),
            Key::data(format!("fare:{{t{train}}}")),
        ];
        Booking { id, keys, receipt: Key::data(format!("booking:{{t{train}}}:{id:x}")) }
    }

    fn apply(&mut self, Booking { id, keys, receipt }: Booking) -> Outcome<()> {
        let now_ms = self.start.elapsed().as_millis() as u64;
        for (key, present) in
            keys.iter().zip([Some(false), None, Some(true), Some(true), Some(false), Some(true)])
        {
            let found = self.reader.get(key)?.is_some();
            assert!(present.is_none_or(|present| present == found), "{key:?}");
        }
        let [seat, sold, wallet, points, token, _] = keys;
        let answer = TokenRecord { fingerprint: Some(id.into()), answer: Answer::Committed(Vec::new()) };
        let answer = Record {
            value: Value::Token(answer.into()),
            version: Version::default(),
            deadline_ms: Some(now_ms),
        };
        let writes = vec![
            set(seat, id.to_le_bytes().repeat(2), now_ms),
            set(sold, "500", now_ms),
            set(wallet, "999880", now_ms),
            set(points, "12", now_ms),
            set(receipt, self.noise(200), now_ms),
            (token, Some(answer)),
        ];
        self.writer.write(writes);
        Ok(())
    }

    pub fn read_archive(&mut self) -> Outcome<()> {
        assert!(self.reader.get(&archive_key(self.random.u64(..self.archived)))?.is_some());
        Ok(())
    }

    pub fn checkpoint(&mut self) {
        // Here the log runs on its own, and must never be trimmed past the store.
        let position = Position { index: u64::MAX, ..Position::default() };
        self.writer.checkpoint(Checkpoint { position, ..Checkpoint::default() });
    }

    fn noise(&mut self, bytes: usize) -> Vec<u8> {
        let mut noise = vec![0; bytes];
        self.random.fill(&mut noise);
        noise
    }
}

fn archive_key(number: u64) -> Key {
    Key::data(format!("past:{{w{}}}:{}", number / 12, number % 12))
}

fn set(key: Key, value: impl Into<Blob>, counter: u64) -> Write {
    let version = Version { latest: Timestamp { counter, shard: 0 }, ..Version::default() };
    (key, Some(Record { value: Value::String(value.into()), version, deadline_ms: None }))
}
