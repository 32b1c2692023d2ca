//! A table gives the same answers whatever it has in memory, and whichever release has written it.

use std::fs;

use skein_data::Space;
use tempfile::TempDir;

use super::*;
use crate::folder::OwnFolder;
use crate::label::OwnLabel;
use crate::store::encoding::SortPrefix;

const KEYS: usize = 2_000;

fn hash_of(name: &[u8]) -> u64 {
    encoding::key_hash(name, 0)
}

/// A table of some 200 blocks, and its keys in order.
fn table() -> (Arc<Table>, Vec<SortKey>, TempDir) {
    let folder = TempDir::new().unwrap();
    fs::write(folder.path().join("index"), "").unwrap();
    let own_folder = OwnFolder::open(folder.path(), "index").unwrap();
    let file_manager = FileManager::new(own_folder, OwnLabel::default(), u64::MAX / 2, 0).unwrap();
    let name = |number| format!("{{{}}}{number}", number % 150);
    let mut keys = Vec::from_iter((0..KEYS).map(|it| SortKey::of(Space::Data.into(), name(it).as_bytes())));
    keys.sort();
    let mut builder = Builder::new(file_manager.new_file(), 0).unwrap();
    keys.iter().for_each(|key| builder.add(key.prefix, hash_of(&key.name), &key.name, &key.name).unwrap());
    (builder.finish().unwrap(), keys, folder)
}

/// The same rows as release 0.3.0 writes them: with no filter, and no fences.
fn without_filter_and_fences(table: &Table) -> Arc<Table> {
    let mut bytes = fs::read(&table.file.path).unwrap();
    bytes.truncate(table.bucket_offset(table.metadata.buckets) as usize);
    let (list, mut parity) = (table.list().unwrap(), parity::Encoder::default());
    let list = BlockList::decode(&list.encode()[..4 * list.ends.len()], list.ends.len()).unwrap();
    parity.update(&bytes);
    let footer =
        footer::append(&mut bytes, 0, &list, &Default::default(), table.metadata.salt, &parity.finish());
    let file = table.file.file_manager.new_file();
    fs::write(&file.path, &bytes).unwrap();
    Table::open(file, TableMetadata { bytes: bytes.len() as u64, footer, ..table.metadata.clone() }).unwrap()
}

fn reads_in(table: &Table, work: impl FnOnce()) -> u64 {
    let before = table.file.file_manager.read_calls.load(Relaxed);
    work();
    table.file.file_manager.read_calls.load(Relaxed) - before
}

fn get(table: &Table, name: &[u8]) -> Result<Option<Vec<u8>>, Error> {
    LookupError::after_waiting(table.get(name, hash_of(name), ReadMode::Wait, &mut <[u8]>::to_vec))
}

#[test]
fn each_step_into_memory_spares_its_reads_and_changes_no_answer() {
    use Residence::{Filter, Index, List, OnDisk};
    let (new, keys, _folder) = table();
    for table in [without_filter_and_fences(&new), new] {
        for residence in
            [OnDisk, Filter, List, Index, List, Filter, Index, Filter, OnDisk, List, OnDisk, Index]
        {
            assert!(table.settle_at(residence));
            let find = |key: &SortKey| assert_eq!(get(&table, &key.name).unwrap().unwrap(), *key.name);
            let miss = |number| assert_eq!(get(&table, format!("absent {number}").as_bytes()).unwrap(), None);
            let reads = [
                reads_in(&table, || keys.iter().for_each(find)),
                reads_in(&table, || (0..KEYS).for_each(miss)),
            ];
            let expected = match residence {
                OnDisk => [3, 1],
                Filter => [3, 0],
                List => [2, 0],
                Index => [1, 0],
            };
            assert_eq!(reads.map(|reads| reads / KEYS as u64), expected, "{residence:?}");
            assert!(residence == OnDisk || reads[1] < KEYS as u64 / 40, "{residence:?}: {reads:?}");
        }
    }
}

#[test]
fn a_seek_finds_its_key_and_with_fences_in_one_read_or_two() {
    let (new, keys, _folder) = table();
    for (table, most_reads) in [(without_filter_and_fences(&new), 10), (new, 2)] {
        assert!(table.settle_at(Residence::List));
        for from in keys.iter().flat_map(|key| [key.prefix, SortPrefix(key.prefix.0 + 1)]) {
            let reads = reads_in(&table, || {
                let cursor = Cursor::at(vec![table.clone()], Space::Data.into(), from).unwrap();
                let expected = keys.iter().find(|key| key.prefix >= from).map(|key| &*key.name);
                assert_eq!(cursor.as_ref().map(Cursor::name), expected);
            });
            assert!(reads <= most_reads, "{reads}");
        }
    }
}

#[test]
fn a_wrong_place_in_a_list_that_is_not_in_memory_is_noticed_and_the_other_copy_serves() {
    for bit in 0..32 {
        let (table, keys, _folder) = table();
        assert!(table.settle_at(Residence::OnDisk));
        let mut bytes = fs::read(&table.file.path).unwrap();
        bytes[table.bytes() as usize + bit / 8] ^= 1 << (bit % 8);
        fs::write(&table.file.path, bytes).unwrap();
        assert!(matches!(get(&table, &keys[0].name), Err(Error::Damaged { .. })), "bit {bit}");
        assert!(table.diagnose(Space::Data.into(), |_| true).holes.is_empty());
        assert_eq!(get(&table, &keys[0].name).unwrap().unwrap(), *keys[0].name);
    }
}
