use skein_changes::Frame;
use skein_env::sim::{Disk, Fill};

use super::*;

/// Block `index`, which has the timestamp `10 * index` and is logged after as many seconds.
fn block(index: u64) -> Stretch {
    let edge = |index| Edge { index, highest: 10 * index };
    Stretch { from: edge(index - 1), to: edge(index), now_ms: 1_000 * index, ..Stretch::default() }
}

/// The blocks that a reader gets after this one.
fn read_all(log: &ChangeLog, mut after: u64) -> Result<Vec<u64>, Gap> {
    let mut blocks = Vec::new();
    while let Some(frame) = Frame::take(&mut &log.read(Want { above: 0, after })?[..]) {
        after = frame.stretch.to.index;
        blocks.push(after);
    }
    Ok(blocks)
}

#[test]
fn a_restart_writes_a_torn_end_again_and_a_snapshot_leaves_a_gap() {
    let folder = tempfile::tempdir().unwrap();
    let log = ChangeLog::open(folder.path().into());
    (1..=5).for_each(|index| _ = log.append(block(index), &[]));
    log.sync();
    let bytes = fs::read(log.path(0)).unwrap();
    fs::write(log.path(0), &bytes[..log.bytes() as usize - 3]).unwrap();

    let log = ChangeLog::open(folder.path().into());
    (4..=6).for_each(|index| _ = log.append(block(index), &[]));
    assert_eq!(read_all(&log, 0), Ok(vec![1, 2, 3, 4, 5, 6]));
    log.append(block(9), &[]);
    assert_eq!([read_all(&log, 5), read_all(&log, 8)], [Err(Gap), Ok(vec![9])]);
    assert!(
        log.read(Want { above: 80, after: 0 }).is_ok() && log.read(Want { above: 79, after: 0 }).is_err()
    );
}

#[test]
fn it_keeps_its_time_unless_it_lacks_room() {
    let folder = tempfile::tempdir().unwrap();
    let log = ChangeLog::open(folder.path().into());
    for index in 1..=200 {
        log.append(block(index), &[]);
        log.write();
        log.trim(60_000, u64::MAX);
    }
    assert_eq!(
        [read_all(&log, 139).map(|blocks| blocks.len()), read_all(&log, 130).map(|_| 0)],
        [Ok(61), Err(Gap)]
    );
    log.trim(60_000, log.bytes() / 2);
    assert_eq!([read_all(&log, 180).is_ok(), read_all(&log, 160).is_ok()], [true, false]);
    log.trim(60_000, 0);
    log.append(block(201), &[]);
    assert_eq!((read_all(&log, 200), fs::read_dir(folder.path()).unwrap().count()), (Err(Gap), 0));
}

#[test]
fn frames_wait_for_a_disk_that_is_briefly_full() {
    let disk = Disk::new("/waiting", 0);
    disk.mount();
    let log = ChangeLog::open(disk.root().join(FOLDER));
    log.set_least_room(8 << 20);
    let (mut all, mut rng) = (Vec::new(), fastrand::Rng::with_seed(1));
    log.inherit(7, 0, &Head::encode(block(1), &[])).unwrap();
    for index in 1..=40 {
        disk.set_fill(rng.bool().then(|| Fill::Leaving(rng.u64(..30_000))));
        let body = vec![index as u8; rng.usize(..60_000)];
        log.append(block(index), &body);
        all.push([Head::encode(block(index), &body), body].concat());
        log.write();
        log.trim(600_000, 0);
    }
    disk.set_fill(None);
    log.sync();
    let log = ChangeLog::open(disk.root().join(FOLDER));
    for (after, frame) in (0..).zip(all) {
        assert!(log.read(Want { above: 0, after }).is_ok_and(|read| read.starts_with(&frame)), "{after}");
    }
    assert!(log.inherited(7).is_some());
}

#[test]
fn inherited_files_may_overlap_in_any_order() {
    let folder = tempfile::tempdir().unwrap();
    let heir = ChangeLog::open(folder.path().into());
    for (number, blocks) in (0..).zip([1..=6, 2..=3, 6..=8]) {
        let frames = Vec::from_iter(blocks.flat_map(|index| Head::encode(block(index), &[])));
        heir.inherit(7, number, &frames).unwrap();
    }
    assert_eq!(read_all(&heir.inherited(7).unwrap(), 0), Ok(Vec::from_iter(1..=8)));
}

#[test]
fn an_inherited_log_ends_with_its_furthest_file() {
    let folder = tempfile::tempdir().unwrap();
    let heir = ChangeLog::open(folder.path().into());
    for (number, index) in (0..).zip([1, 2, 1]) {
        heir.inherit(7, number, &Head::encode(block(index), &[])).unwrap();
    }
    assert_eq!(heir.inherited(7).unwrap().reached().map(|last| last.to.index), Some(2));
}

#[test]
fn a_write_that_fails_is_a_gap() {
    let disk = Disk::new("/changes", 0);
    disk.mount();
    let log = ChangeLog::open(disk.root().join(FOLDER));
    log.append(block(1), &[]);
    disk.set_fill(Some(Fill::Leaving(0)));
    log.append(block(2), &vec![0; WAITING_BYTES]);
    log.write();
    disk.set_fill(None);
    log.append(block(3), &[]);
    assert_eq!([read_all(&log, 0), read_all(&log, 2)], [Err(Gap), Ok(vec![3])]);
}

#[test]
fn an_inherited_log_outlasts_a_restart_but_not_its_time() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [leaving, heir] = folders.each_ref().map(|folder| ChangeLog::open(folder.path().into()));
    (3..=4).for_each(|index| _ = leaving.append(block(index), &[]));
    let (number, contents) = leaving.file_from(0).unwrap();
    heir.inherit(7, number, &contents).unwrap();
    assert!(leaving.file_from(number + 1).is_none());

    let heir = ChangeLog::open(folders[1].path().into());
    heir.trim(600_000, u64::MAX);
    let log = heir.inherited(7).unwrap();
    assert_eq!([read_all(&log, 1), read_all(&log, 2)], [Err(Gap), Ok(vec![3, 4])]);
    heir.trim(0, u64::MAX);
    assert!(ChangeLog::open(folders[1].path().into()).inherited(7).is_none());
}

#[test]
fn frames_of_any_size_are_the_same_from_memory_and_from_files() {
    let folder = tempfile::tempdir().unwrap();
    let (log, mut rng, mut all) =
        (ChangeLog::open(folder.path().into()), fastrand::Rng::with_seed(1), Vec::new());
    for index in 1..=100 {
        let body = vec![index as u8; rng.choice([0, 4_000, 70_000, 1_300_000]).unwrap() + rng.usize(..200)];
        log.append(block(index), &body);
        all.push([Head::encode(block(index), &body), body].concat());
        if rng.bool() {
            log.write();
        }
    }
    let check = |log: &ChangeLog| {
        (0..100).for_each(|after| {
            let read = log.read(Want { above: 0, after: after as u64 }).unwrap();
            assert!(
                read.len() >= all[after].len()
                    && read.iter().eq(all[after..].iter().flatten().take(read.len()))
            );
        })
    };
    check(&log);
    log.sync();
    check(&ChangeLog::open(folder.path().into()));
}
