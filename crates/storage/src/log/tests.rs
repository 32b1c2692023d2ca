use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use proptest::prelude::*;
use skein_env::fs::{self, File};
use skein_env::sim::{Disk, Fill};
use skein_format::{Ballot, HardState, Position};
use tempfile::TempDir;

use skein_format::Block;

use super::*;
use crate::files::PAGE_BYTES;

/// A log beside a model of what it should hold.
struct Rig {
    log: Log,
    model: Stored,
    folder: TempDir,
}

fn position(index: u64) -> Position {
    Position { ballot: Ballot::default(), index }
}

impl Rig {
    fn new() -> Self {
        let folder = TempDir::new().unwrap();
        Log::create(folder.path(), &Label::default(), HardState::default()).unwrap();
        let (log, model) = Log::open(folder.path(), &Owner::default()).unwrap();
        assert_eq!(model, Stored::default());
        Self { log, model, folder }
    }

    fn last(&self) -> u64 {
        self.model.base.index + self.model.blocks.len() as u64
    }

    fn try_save(&mut self, base: u64, after: u64, sizes: &[usize], reset: bool) -> Result<(), Error> {
        let hard = HardState { clock: self.model.hard.clock + 1, ..HardState::default() };
        let ballot = Ballot { round: hard.clock as u32, owner: Some(0), ..Ballot::default() };
        // They do not compress, so a frame's size is known.
        let mut rng = fastrand::Rng::with_seed(hard.clock);
        let block = |&size| Block { ballot, payload: (0..size).map(|_| rng.u8(1..0xfe)).collect() };
        let save = Save::new(hard, position(base), position(after), sizes.iter().map(block).collect(), reset);
        self.log.save(&save)?;
        let old_base = if reset { base } else { self.model.base.index };
        let mut blocks = std::mem::take(&mut self.model.blocks);
        blocks.truncate((after - old_base) as usize);
        blocks.extend(save.blocks);
        self.model = Stored { hard, base: save.base, blocks: blocks.split_off((base - old_base) as usize) };
        Ok(())
    }

    fn append(&mut self, sizes: &[usize]) {
        self.try_save(self.model.base.index, self.last(), sizes, false).unwrap();
        self.log.pool.settle();
    }

    /// Closes the log, lets `harm` at its folder, and opens it again.
    fn reopen(self, harm: impl FnOnce(&Path)) -> Result<Self, Error> {
        drop(self.log);
        harm(self.folder.path());
        let (log, stored) = Log::open(self.folder.path(), &Owner::default())?;
        assert_eq!(stored, self.model);
        Ok(Self { log, ..self })
    }

    fn disk_bytes(&self) -> u64 {
        let sizes = fs::read_dir(self.folder.path()).unwrap().map(|entry| entry.unwrap().metadata());
        sizes.map(|metadata| metadata.map_or(0, |metadata| metadata.len())).sum()
    }
}

fn overwrite(folder: &Path, segment: u64, offset: usize, bytes: &[u8]) {
    let file = File::options().write(true).open(Segment::path(folder, segment)).unwrap();
    file.write_all_at(bytes, (segment::HEADER_BYTES + offset) as u64).unwrap();
}

fn frames_in(folder: &Path, segment: u64) -> Vec<u8> {
    Segment::read_file(&Segment::path(folder, segment)).unwrap().1
}

fn set_size(folder: &Path, segment: u64, bytes: u64) {
    let file = File::options().write(true).open(Segment::path(folder, segment)).unwrap();
    file.set_len(segment::HEADER_BYTES as u64 + bytes).unwrap();
}

fn is_corrupt(opened: Result<Rig, Error>) -> bool {
    matches!(opened, Err(Error::Corrupt { .. }))
}

#[derive(Clone, Debug)]
enum Step {
    Save { cut: u64, trim: u64, sizes: Vec<usize> },
    Reset { base: u64, sizes: Vec<usize> },
    Reopen,
}

fn step() -> impl Strategy<Value = Step> {
    let sizes = || prop::collection::vec(prop_oneof![3 => 0..200_usize, 1 => 0..300_000_usize], 0..4);
    let rarely = |most| prop_oneof![3 => Just(0), 1 => 0..most];
    prop_oneof![
        16 => (rarely(4_u64), rarely(10), sizes()).prop_map(|(cut, trim, sizes)| Step::Save { cut, trim, sizes }),
        1 => (0..50_u64, sizes()).prop_map(|(base, sizes)| Step::Reset { base, sizes }),
        3 => Just(Step::Reopen),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn a_reopened_log_holds_what_was_saved(steps in prop::collection::vec(step(), 0..80)) {
        let mut rig = Rig::new();
        for step in steps {
            match step {
                Step::Save { cut, trim, sizes } => {
                    let after = rig.last().saturating_sub(cut).max(rig.model.base.index);
                    let base = (rig.model.base.index + trim).min(after + sizes.len() as u64);
                    rig.try_save(base, after, &sizes, false).unwrap();
                }
                Step::Reset { base, sizes } => rig.try_save(base, base, &sizes, true).unwrap(),
                Step::Reopen => rig = rig.reopen(|_| ()).unwrap(),
            }
        }
        rig.reopen(|_| ()).unwrap();
    }
}

#[test]
fn a_torn_save_is_undone_whichever_of_its_pages_arrived() {
    for arrived in 0..0b111 {
        let mut rig = Rig::new();
        rig.append(&[100]);
        let (before, free) = (rig.model.clone(), frames_in(rig.folder.path(), 0).split_off(2 * PAGE_BYTES));
        rig.append(&[2 * PAGE_BYTES + 100]);
        rig.model = before;
        let tear = |folder: &Path| {
            for page in (0..3).filter(|page| arrived & (1 << page) == 0) {
                overwrite(folder, 0, (2 + page) * PAGE_BYTES, &free[page * PAGE_BYTES..][..PAGE_BYTES]);
            }
        };
        let mut rig = rig.reopen(tear).unwrap();
        rig.append(&[7]);
        rig.reopen(|_| ()).unwrap();
    }
}

#[test]
fn damage_before_the_tail_is_never_cut_off() {
    // Frame n is on page n. Offset 8 is in its header, and 120 in its body.
    for (page, offset) in [(1, 8), (1, 120), (2, 8), (2, 120)] {
        let mut rig = Rig::new();
        (0..3).for_each(|_| rig.append(&[100]));
        assert!(is_corrupt(rig.reopen(|folder| overwrite(folder, 0, page * PAGE_BYTES + offset, &[0xfe]))));
    }
}

#[test]
fn damage_before_a_torn_tail_is_noticed_too() {
    let mut rig = Rig::new();
    (0..3).for_each(|_| rig.append(&[100]));
    let harm =
        |folder: &Path| (2..=3).for_each(|page| overwrite(folder, 0, page * PAGE_BYTES + 120, &[0xfe]));
    assert!(is_corrupt(rig.reopen(harm)));
}

#[test]
fn a_save_that_is_torn_between_any_sectors_of_a_reused_segment_is_undone() {
    let mut rng = fastrand::Rng::with_seed(1);
    let mut rig = Rig::new();
    for _ in 0..100 {
        rig.try_save(rig.last(), rig.last(), &[rng.usize(..100_000)], false).unwrap();
        rig.log.pool.settle();
        let (model, before) = (rig.model.clone(), segments(rig.folder.path()));
        let save =
            Save::new(model.hard, model.base, position(rig.last()), vec![block_of(3 * PAGE_BYTES)], false);
        rig.log.save(&save).unwrap();
        let blank = sector::blank(&mut [0; 512], rig.log.salt).to_vec();
        let tear = |_: &Path| {
            for (path, old) in before {
                let mut new = fs::read(&path).unwrap();
                let changed = new.chunks_mut(512).zip(old.chunks(512).chain(std::iter::repeat(&blank[..])));
                let mut changed: Vec<_> = changed.filter(|(new, old)| new != old).take(3 * 8).collect();
                rng.shuffle(&mut changed);
                changed.into_iter().take(rng.usize(1..24)).for_each(|(new, old)| new.copy_from_slice(old));
                fs::write(path, new).unwrap();
            }
        };
        rig = rig.reopen(tear).unwrap();
    }
}

fn block_of(bytes: usize) -> Block {
    Block {
        ballot: Ballot::default(),
        payload: std::iter::repeat_with(|| fastrand::u8(..)).take(bytes).collect(),
    }
}

fn segments(folder: &Path) -> Vec<(PathBuf, Vec<u8>)> {
    let paths = files::numbers(folder).unwrap().into_iter().map(|number| Segment::path(folder, number));
    paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect()
}

#[test]
fn a_flipped_bit_in_the_last_save_is_not_taken_for_a_torn_write() {
    // After a large save the last frame begins a segment.
    for (earlier_bytes, segment, start) in [(100, 0, 2 * PAGE_BYTES), (244_000, 1, 0)] {
        for offset in [0, 8, 79, 120, 600, PAGE_BYTES, 2 * PAGE_BYTES + 50] {
            let mut rig = Rig::new();
            [earlier_bytes, 2 * PAGE_BYTES + 100].into_iter().for_each(|bytes| rig.append(&[bytes]));
            assert_eq!(rig.log.current.number(), segment);
            let flip = |folder: &Path| {
                let byte = Segment::read_file(&Segment::path(folder, segment)).unwrap().1[start + offset];
                overwrite(folder, segment, start + offset, &[byte ^ 1]);
            };
            assert!(is_corrupt(rig.reopen(flip)), "byte {offset} of segment {segment}");
        }
    }
}

#[test]
fn a_segment_that_is_cut_short_is_noticed() {
    let mut rig = Rig::new();
    (0..3).for_each(|_| rig.append(&[100]));
    let cut = |folder: &Path| {
        let file = File::options().write(true).open(Segment::path(folder, 0)).unwrap();
        file.set_len(3 * PAGE_BYTES as u64).unwrap();
    };
    assert!(is_corrupt(rig.reopen(cut)));
}

#[test]
fn zeros_in_the_last_saves_are_not_taken_for_a_torn_write() {
    // The last two frames take three pages each, from page 2 on.
    let [second_last, last, end] = [2, 5, 8].map(|page| page * PAGE_BYTES);
    for zeroed in [last..last + 512, last + 1024..last + 1536, last..end, second_last..256 << 10] {
        let mut rig = Rig::new();
        [100, 2 * PAGE_BYTES + 100, 2 * PAGE_BYTES + 100].into_iter().for_each(|bytes| rig.append(&[bytes]));
        assert!(is_corrupt(rig.reopen(|folder| overwrite(folder, 0, zeroed.start, &vec![0; zeroed.len()]))));
    }
}

#[test]
fn a_segment_that_has_grown_and_is_cut_short_is_noticed() {
    // After 100,000 bytes a spare is being made, by a job that saves the list too.
    for earlier_bytes in [100, 100_000] {
        let mut rig = Rig::new();
        rig.try_save(0, 0, &[earlier_bytes], false).unwrap();
        rig.append(&[600_000]);
        let rig = rig.reopen(|_| ()).unwrap();
        let (segment, end) = (rig.log.current.number(), rig.log.offset);
        assert!(is_corrupt(rig.reopen(|folder| set_size(folder, segment, end - PAGE_BYTES as u64))));
    }
}

#[test]
fn a_list_from_before_a_segment_grew_is_noticed() {
    let mut rig = Rig::new();
    let old = fs::read(rig.folder.path().join("segments")).unwrap();
    rig.append(&[600_000]);
    assert!(is_corrupt(rig.reopen(|folder| fs::write(folder.join("segments"), old).unwrap())));
}

#[test]
fn zeros_that_a_power_cut_leaves_in_an_extension_are_no_damage() {
    let mut rig = Rig::new();
    rig.append(&[600_000]);
    let end = rig.log.offset;
    assert_eq!(end, rig.log.current.bytes);
    let mut rig = rig.reopen(|folder| set_size(folder, 0, end + 100_000)).unwrap();
    rig.append(&[100]);
    rig.reopen(|_| ()).unwrap();
}

#[test]
fn a_save_that_found_no_room_to_extend_its_segment_can_be_repeated() {
    let (disk, blocks) = (Disk::new("/log", 0), vec![block_of(600_000)]);
    disk.mount();
    Log::create(disk.root(), &Label::default(), HardState::default()).unwrap();
    let (mut log, Stored { hard, base, .. }) = Log::open(disk.root(), &Owner::default()).unwrap();
    let save = Save::new(hard, base, base, blocks.clone(), false);
    // Page by page, so that once there is room for the extension and none for the list.
    let has_room = |&pages: &u64| {
        disk.set_fill(Some(Fill::Leaving(pages * PAGE_BYTES as u64)));
        log.save(&save).inspect_err(|error| assert!(matches!(error, Error::DiskFull { .. }))).is_ok()
    };
    assert!((0..100).find(has_room).is_some_and(|pages| pages > 0));
    drop(log);
    assert_eq!(Log::open(disk.root(), &Owner::default()).unwrap().1.blocks, blocks);
}

#[test]
fn a_damaged_log_names_no_block_as_committed_that_a_lost_frame_has_replaced() {
    let mut rig = Rig::new();
    let at = |round, index| Position { ballot: Ballot { round, ..Ballot::default() }, index };
    // Each frame takes a page. The fourth replaces the third's block.
    for (after, round, commit) in [(0, 1, 0), (1, 1, 1), (2, 1, 1), (2, 2, 2), (3, 2, 3)] {
        let hard = HardState { commit, ..HardState::default() };
        let block = Block { ballot: at(round, 0).ballot, payload: Default::default() };
        rig.log.save(&Save::new(hard, position(0), position(after), vec![block], false)).unwrap();
    }
    assert_eq!(last_committed(rig.folder.path()), Some(at(2, 3)));
    overwrite(rig.folder.path(), 0, 4 * PAGE_BYTES, &[0; PAGE_BYTES]);
    assert_eq!(last_committed(rig.folder.path()), Some(at(1, 1)));
}

#[test]
fn an_old_list_of_segments_is_noticed_and_no_segment_is_removed() {
    let mut rig = Rig::new();
    let list = rig.folder.path().join("segments");
    let old = fs::read(&list).unwrap();
    (0..6).for_each(|_| rig.append(&[100_000]));
    drop(rig.log);
    fs::write(list, old).unwrap();
    let before = segments(rig.folder.path());
    assert!(matches!(Log::open(rig.folder.path(), &Owner::default()), Err(Error::Corrupt { .. })));
    assert!(segments(rig.folder.path()) == before);
}

#[test]
fn the_loss_of_any_file_is_noticed() {
    for lost in 0..5 {
        let mut rig = Rig::new();
        (0..20).for_each(|_| rig.append(&[100_000]));
        let remove = |folder: &Path| {
            let mut paths: Vec<_> =
                fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect();
            paths.sort();
            assert_eq!(paths.len(), 5);
            fs::remove_file(&paths[lost]).unwrap();
        };
        assert!(is_corrupt(rig.reopen(remove)));
    }
}

#[test]
fn a_log_that_is_trimmed_stops_growing() {
    let mut rig = Rig::new();
    for _ in 0..400 {
        rig.try_save(rig.last().saturating_sub(4), rig.last(), &[50_000], false).unwrap();
        rig.log.pool.settle();
    }
    assert!(rig.disk_bytes() < 4 << 20);
    rig.reopen(|_| ()).unwrap();
}

/// Otherwise a save waits for all of it, since it cannot be filled in step with so little of the log.
#[test]
fn a_large_segment_is_begun_while_small_spares_are_left_unless_the_disk_is_full() {
    for is_full in [false, true] {
        let mut rig = Rig::new();
        let save = |rig: &mut Rig, base| {
            if is_full {
                rig.log.release_spares();
                rig.log.pool.settle();
            }
            rig.try_save(base, rig.last(), &[60_000], false).unwrap();
            let outlook = rig.log.pool.outlook();
            rig.log.pool.settle();
            outlook
        };
        while rig.log.current.bytes < 4 << 20 {
            save(&mut rig, 0);
        }
        // The first segment becomes a spare before a quarter of the last is used.
        let outlooks = Vec::from_iter((0..40).map(|_| save(&mut rig, 5)));
        assert!(outlooks.iter().all(|&(spares, _)| spares > 0), "{outlooks:?}");
        assert_eq!(rig.log.disk_bytes() > 8 << 20, !is_full);
    }
}

#[test]
fn saves_of_the_clock_alone_take_no_lasting_room() {
    let mut rig = Rig::new();
    rig.append(&[100]);
    (0..1100).for_each(|_| rig.append(&[]));
    assert!(rig.disk_bytes() < 4 << 20);
    rig.reopen(|_| ()).unwrap();
}

#[test]
fn a_log_that_was_once_long_gives_its_room_back() {
    let mut rig = Rig::new();
    (0..40).for_each(|_| rig.append(&[1 << 20]));
    for _ in 0..40 {
        rig.try_save(rig.last(), rig.last(), &[1 << 20], false).unwrap();
        rig.log.pool.settle();
    }
    assert!(rig.disk_bytes() < 34 << 20, "{}", rig.disk_bytes());
    rig.reopen(|_| ()).unwrap();
}

#[cfg(target_os = "linux")]
#[test]
fn a_save_that_found_the_disk_full_can_be_repeated() {
    let mut rig = Rig::new();
    let real = rig.log.current.divert(File::options().write(true).open("/dev/full").unwrap());
    assert!(matches!(rig.try_save(0, 0, &[100], false), Err(Error::DiskFull { .. })));
    rig.log.current.divert(real);
    rig.append(&[100]);
    rig.reopen(|_| ()).unwrap();
}

#[test]
fn any_other_failure_is_final() {
    let mut rig = Rig::new();
    let real = rig.log.current.divert(File::open("/dev/null").unwrap());
    assert!(matches!(rig.try_save(0, 0, &[100], false), Err(Error::Io { .. })));
    rig.log.current.divert(real);
    assert!(matches!(rig.try_save(0, 0, &[100], false), Err(Error::Io { .. })));
}

#[test]
fn two_torn_saves_do_not_add_up_to_the_first() {
    let mut rig = Rig::new();
    let (model, blocks) = (rig.model.clone(), vec![block_of(2 * PAGE_BYTES)]);
    let path = Segment::path(rig.folder.path(), 0);
    // The same blocks are saved twice. Only the first page arrives, and then all but that.
    for (clock, lost) in [(1, 2 * PAGE_BYTES..4 * PAGE_BYTES), (2, PAGE_BYTES..2 * PAGE_BYTES)] {
        let before = Segment::read_file(&path).unwrap().1;
        let hard = HardState { clock, ..model.hard };
        rig.log.save(&Save::new(hard, model.base, model.base, blocks.clone(), false)).unwrap();
        rig = rig.reopen(|folder| overwrite(folder, 0, lost.start, &before[lost])).unwrap();
    }
}

/// A log on a simulated disk, and what is free there.
fn log_on(disk: &Arc<Disk>) -> (Log, impl Fn() -> u64) {
    disk.mount();
    Log::create(disk.root(), &Label::default(), HardState::default()).unwrap();
    (Log::open(disk.root(), &Owner::default()).unwrap().0, || files::free_bytes(disk.root()).unwrap())
}

/// Saves one block after `after`, and waits for the pool.
fn save_block(log: &mut Log, [base, after]: [u64; 2], bytes: usize) -> Result<(), Error> {
    let mut rng = fastrand::Rng::with_seed(after);
    let block = Block { ballot: Ballot::default(), payload: (0..bytes).map(|_| rng.u8(..)).collect() };
    let saved =
        log.save(&Save::new(HardState::default(), position(base), position(after), vec![block], false));
    log.pool.settle();
    saved
}

#[test]
fn a_save_that_does_not_fit_leaves_the_free_space_to_others() {
    let disk = Disk::new("/unfit", 0);
    let (mut log, free_bytes) = log_on(&disk);
    disk.set_fill(Some(Fill::Leaving(400 << 10)));
    assert!(matches!(save_block(&mut log, [0, 0], 1 << 20), Err(Error::DiskFull { .. })));
    assert_eq!(free_bytes(), 400 << 10);
}

#[test]
fn a_log_that_is_kept_short_goes_on_in_less_room_than_its_next_segment_would_take() {
    let disk = Disk::new("/short", 0);
    let (mut log, free_bytes) = log_on(&disk);
    disk.set_fill(Some(Fill::Leaving(400 << 10)));
    (0..100).for_each(|index| save_block(&mut log, [index, index], 50_000).unwrap());
    assert!(free_bytes() > 100 << 10);
}

#[test]
fn spares_go_once_there_is_room_for_the_list_without_them() {
    let disk = Disk::new("/spares", 0);
    let (mut log, free_bytes) = log_on(&disk);
    (0..10).for_each(|index| save_block(&mut log, [0, index], 100_000).unwrap());
    save_block(&mut log, [10, 10], 1).unwrap();
    for left_bytes in [0, PAGE_BYTES as u64] {
        disk.set_fill(Some(Fill::Leaving(left_bytes)));
        log.release_spares();
        log.pool.settle();
    }
    assert!(free_bytes() > 256 << 10);
    drop(log);
    assert_eq!(Log::open(disk.root(), &Owner::default()).unwrap().1.base, position(10));
}

#[test]
fn a_spare_that_has_grown_huge_is_not_kept_on_a_full_disk() {
    let mut rig = Rig::new();
    rig.append(&[17 << 20]);
    rig.try_save(1, 1, &[100], false).unwrap();
    rig.log.release_spares();
    assert!(rig.reopen(|_| ()).unwrap().disk_bytes() < 2 << 20);
}

#[test]
fn a_file_that_does_not_fit_leaves_the_free_space_to_others() {
    let disk = Disk::new("/draft", 0);
    let (_log, free_bytes) = log_on(&disk);
    disk.set_fill(Some(Fill::Leaving(400 << 10)));
    assert!(matches!(files::replace(disk.root(), "large", &[1; 1 << 20]), Err(Error::DiskFull { .. })));
    assert_eq!(free_bytes(), 400 << 10);
}

/// Opens the log, and checks that a power cut then takes nothing that was found. Returns the number of its blocks.
fn durable_blocks(disk: &Arc<Disk>) -> usize {
    let open = || Log::open(disk.root(), &Owner::default()).unwrap().1.blocks.len();
    let found = open();
    while !disk.take_tally().contains_key("power cut") {
        disk.restart();
    }
    assert_eq!(open(), found, "it counted a block that was not on the disk");
    found
}

#[test]
fn a_start_whose_sync_finds_no_room_stops_and_the_next_counts_only_what_is_on_the_disk() {
    let disk = Disk::new("/copied", 0);
    let (mut log, path) = (log_on(&disk).0, Segment::path(disk.root(), 0));
    let [old, new] = [0, 1].map(|after| {
        save_block(&mut log, [0, after], 100).unwrap();
        disk.contents(&path).unwrap()
    });
    drop(log);
    // An operator copies a newer segment over an older one.
    let file = File::options().write(true).open(&path).unwrap();
    file.write_all_at(&old, 0).and_then(|()| file.sync_all()).unwrap();
    file.write_all_at(&new, 0).unwrap();

    disk.fail_next_sync(&path, io::ErrorKind::StorageFull).unwrap();
    let first_start = Log::open(disk.root(), &Owner::default()).map(drop);
    assert_eq!(durable_blocks(&disk), 1);
    assert!(matches!(first_start, Err(Error::Io { .. })), "{first_start:?}");
}

/// As on a file system without direct I/O.
#[test]
fn a_restart_does_not_count_a_save_whose_sync_failed() {
    let disk = Disk::new("/unsynced", 0);
    let mut log = log_on(&disk).0;
    save_block(&mut log, [0, 0], 100).unwrap();
    disk.fail_next_sync(&Segment::path(disk.root(), 0), io::ErrorKind::Other).unwrap();
    assert!(matches!(save_block(&mut log, [0, 1], 100), Err(Error::Io { .. })));
    drop(log);
    assert_eq!(durable_blocks(&disk), 1);
}

#[test]
fn a_save_whose_sync_finds_no_room_is_written_again() {
    let disk = Disk::new("/again", 0);
    let mut log = log_on(&disk).0;
    // The second has to extend the segment.
    for (after, bytes) in [(0, 100), (1, 1 << 20)] {
        disk.fail_next_sync(&Segment::path(disk.root(), 0), io::ErrorKind::StorageFull).unwrap();
        assert!(matches!(save_block(&mut log, [0, after], bytes), Err(Error::DiskFull { .. })));
        save_block(&mut log, [0, after], bytes).unwrap();
    }
    drop(log);
    assert_eq!(durable_blocks(&disk), 2);
}

#[test]
fn frames_and_the_list_of_segments_are_encoded_as_their_golden_files_say() {
    let formats = skein_golden::Formats::default().stored::<frame::Body>().stored::<pool::List>();
    formats.only_of_crate("storage").check("tests/golden/log");
}
