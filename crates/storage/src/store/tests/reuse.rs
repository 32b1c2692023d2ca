//! New tables are written over dead ones.

use std::collections::HashMap;

use super::*;

/// Rewrites the store until a file has held two tables.
fn until_reused(rig: &mut Rig) {
    let mut seen = HashMap::new();
    for timestamp in 1..1_000 {
        rig.fill(timestamp);
        rig.check();
        for table in rig.reader.store.versions.manifest().tables() {
            if *seen.entry(table.file.number).or_insert(table.metadata.checksum) != table.metadata.checksum {
                return;
            }
        }
    }
    panic!("no file was ever reused");
}

fn file_manager_of(folder: &Path) -> Arc<FileManager> {
    FileManager::new(manifest::open_folder(folder).unwrap(), OwnLabel::default(), 0, 0).unwrap()
}

#[test]
fn files_are_reused_and_none_is_left_over() {
    let mut rig = Rig::new(0);
    until_reused(&mut rig);
    let only_listed = |folder: &Path| {
        let before = paths(folder);
        drop(Manifest::load(&file_manager_of(folder), &Stored::default()).unwrap());
        assert_eq!(paths(folder), before);
    };
    rig.reopen(only_listed).unwrap().check();
}

#[test]
fn a_file_with_a_second_link_is_never_written_over() {
    let (mut rig, backup) = (Rig::new(0), TempDir::new().unwrap());
    rig.fill(0);
    let mut linked = Vec::new();
    for table in rig.reader.store.versions.manifest().tables() {
        let link = backup.path().join(table.file.path.file_name().unwrap());
        fs::hard_link(&table.file.path, &link).unwrap();
        linked.push((fs::read(&link).unwrap(), link));
    }
    until_reused(&mut rig);
    assert!(linked.iter().all(|(bytes, link)| fs::read(link).unwrap() == *bytes));
}

#[test]
fn a_spare_that_gains_a_link_is_passed_over() {
    let folder = TempDir::new().unwrap();
    create(folder.path(), Label::default()).unwrap();
    let file_manager = file_manager_of(folder.path());
    let (file, link) = (file_manager.new_file(), folder.path().join("backup"));
    let path = file.path.clone();
    fs::write(&path, "rows").unwrap();
    file.set_listed(true);
    file.set_listed(false);
    drop(file);
    // Files are seen to in order, so once this one is gone the other is a spare.
    let marker = file_manager.new_file();
    let marker_path = marker.path.clone();
    fs::write(&marker_path, "").unwrap();
    drop(marker);
    eventually("a removal", || !marker_path.exists());

    fs::hard_link(&path, &link).unwrap();
    assert_ne!(file_manager.file_for(4).path, path);
    drop(file_manager);
    assert_eq!(
        (paths(folder.path()), fs::read(&link).unwrap()),
        (vec![link, folder.path().join("manifest")], b"rows".to_vec())
    );
}

#[test]
fn a_table_that_is_held_is_never_written_over() {
    let mut rig = Rig::new(0);
    rig.fill(0);
    let manifest = rig.reader.store.versions.manifest();
    let contents = || manifest.tables().map(|table| fs::read(&table.file.path).unwrap()).collect::<Vec<_>>();
    let before = contents();
    until_reused(&mut rig);
    assert!(contents() == before);
}

#[test]
fn a_write_that_the_disk_lost_does_not_bring_back_the_table_before() {
    let mut rig = Rig::new(0);
    let mut before = Vec::new();
    for timestamp in [1, 2] {
        rig.write(key(1), Some(record(timestamp, 40)));
        rig.checkpoint(0);
        rig.settle();
        let path =
            rig.reader.store.versions.manifest().runs(Space::Data.into())[0].tables[0].file.path.clone();
        before.push((fs::read(&path).unwrap(), path));
    }
    // The two tables are alike in all but the value.
    let outcome = rig.reopen(|_| fs::write(&before[1].1, &before[0].0).unwrap());
    assert!(matches!(
        outcome.and_then(|rig| rig.try_check()),
        Err(Error::Corrupt { .. } | Error::Damaged { .. })
    ));
}

/// The order in which tables are released decides which file is reused next, and a seed must replay that.
#[test]
fn the_tables_that_a_snapshots_receiver_holds_are_released_in_a_fixed_order() {
    let mut rig = Rig::new(0);
    rig.fill(0);
    for _ in 0..64 {
        let released = Vec::from_iter(rig.reader.local_tables().0.into_keys());
        assert!(released.len() > 1 && released.is_sorted());
    }
}

#[test]
fn a_new_table_passes_over_the_names_of_files_that_were_moved_in() {
    let mut rig = Rig::new(1 << 20);
    // Other tests take numbers too.
    let numbers = (table::fresh_number()..).take(2_000).map(|serial| Label::default().table_number(serial));
    let paths =
        Vec::from_iter(numbers.map(|number| crate::files::numbered(rig.folder.path(), number, "table")));
    paths.iter().for_each(|path| fs::write(path, "rows").unwrap());
    rig.fill(1);
    paths.iter().for_each(|path| assert!(fs::read(path).unwrap() == b"rows", "{path:?} has changed"));
}
