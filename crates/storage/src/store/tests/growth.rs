//! Stores that are written directly.

use std::ops::Range;

use super::*;

const FLUSHES: usize = 100;
const KEYS_IN_FLUSH: usize = 20;
const MEMORY_BYTES: u64 = 1 << 20;

/// Each key comes with its slot.
struct Numbers(Vec<(u16, String)>);

impl Numbers {
    fn new() -> Self {
        let names = (0..FLUSHES * KEYS_IN_FLUSH).map(|number| format!("{{{}}}{number}", number % 7));
        Self(names.map(|name| (skein_data::slot_of(name.as_bytes()), name)).collect())
    }
}

impl Growth for Numbers {
    type Row = usize;

    fn flushes(&self) -> Vec<FlushSize> {
        vec![FlushSize { keys: KEYS_IN_FLUSH as u64, bytes: 1_000 }; FLUSHES]
    }

    fn rows(&self, flushes: Range<usize>, slot: u16) -> impl Iterator<Item = usize> {
        (flushes.start * KEYS_IN_FLUSH..flushes.end * KEYS_IN_FLUSH).filter(move |&row| self.0[row].0 == slot)
    }

    fn name(&self, row: usize) -> impl AsRef<[u8]> {
        &self.0[row].1
    }

    fn value(&self, row: usize) -> Value {
        record(row as u64, 40).value
    }
}

fn grow_in(folder: &Path, upbringing: Upbringing) -> Result<(), Error> {
    grow(folder, (OwnLabel::default(), &Stored::default()), MEMORY_BYTES, Numbers::new(), upbringing)
}

#[test]
fn a_grown_store_has_every_row_in_runs_that_need_no_compaction() {
    for head_start in [0, 5] {
        let upbringing = Upbringing { head_start, is_overdue: false };
        let mut rig = Rig::new(MEMORY_BYTES).reopen(|folder| grow_in(folder, upbringing).unwrap()).unwrap();
        let (census, numbers) = (rig.reader.census(), Numbers::new());
        assert_eq!(census.keys, numbers.0.len() as u64);
        assert!((2..10).contains(&census.unfiltered_runs) && census.runs < 16, "{census:?}");
        rig.fill(1);
        rig.check();
        for (row, (_, name)) in numbers.0.iter().enumerate() {
            let key = Key::data(name.clone());
            let expected = rig.model.get(&key).map_or_else(|| numbers.value(row), |it| it.value.clone());
            assert_eq!(rig.reader.get(&key).unwrap().map(|it| it.value), Some(expected), "{name}");
        }
    }
}

#[test]
fn a_store_with_tables_is_left_as_it_is() {
    let mut rig = Rig::new(MEMORY_BYTES);
    rig.fill(1);
    let refuses = |folder: &Path| {
        assert!(matches!(grow_in(folder, Upbringing::default()), Err(Error::Refused { .. })));
    };
    rig.reopen(refuses).unwrap().check();
}
