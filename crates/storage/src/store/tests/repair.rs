//! Particular courses of a repair. The faulty disk tries the rest at random.

use std::os::unix::fs::FileExt;

use skein_data::{HashOp, Part, Scratch};

use super::*;

impl Rig {
    fn damage_newest(&self) {
        self.damage(Space::Data, 0);
    }

    /// Damages the first block of a run, and has that noticed.
    fn damage(&self, space: Space, run_at: usize) {
        let table = self.reader.store.versions.manifest().runs(space.into())[run_at].tables[0].clone();
        let mut bytes = fs::read(&table.file.path).unwrap();
        flip_beyond_parity(&mut bytes, 3);
        fs::write(&table.file.path, bytes).unwrap();
        assert!(table.verify(|_| ()).is_err());
    }

    fn repair_from(&self, peer: &Self) -> Repairs {
        self.reader.repair(1, |_, request| Some(peer.reader.answer_repair(request))).unwrap()
    }

    /// The peer's replay of one more write has these results.
    fn repair_from_replay(&self, peer: &Self, written: &[Write], unknown: &[Key]) -> Repairs {
        let replay = |wanted| {
            let mut scratch = Scratch::default();
            scratch.written.extend(written.iter().cloned());
            unknown.iter().for_each(|key| scratch.lose(key));
            (wanted == (0..1)).then_some(scratch)
        };
        self.reader.repair(1, |_, request| Some(peer.reader.answer_repair_ahead(request, replay))).unwrap()
    }

    /// Compacts one run and all older ones.
    fn compaction_from(&self, space: Space, run_at: usize) {
        let manifest = self.reader.store.versions.manifest();
        compaction::Compaction::new(&manifest, space.into(), run_at..manifest.runs(space.into()).len())
            .run(&self.reader.store)
            .unwrap();
    }

    fn change_some(&mut self, timestamp: u64) {
        (1..KEYS).step_by(40).for_each(|number| self.write(key(number), Some(record(timestamp, 300))));
    }
}

/// A replica with a large run, a small one on top of it, and a write that is not saved yet.
fn replica() -> Rig {
    replica_with(0)
}

fn replica_with(memory_bytes: u64) -> Rig {
    let mut rig = Rig::new(memory_bytes);
    rig.fill(1);
    rig.change_some(2);
    rig.checkpoint(0);
    rig.settle();
    rig.write(key(0), None);
    rig
}

#[test]
fn a_patch_from_after_the_checkpoint_serves_reads_and_stays_off_the_disk() {
    let (mut rig, mut peer) = (replica(), replica());
    rig.damage_newest();
    (3..9).for_each(|timestamp| peer.change_some(timestamp));
    let repairs = rig.repair_from(&peer);
    assert!(repairs.wants_checkpoint && repairs.finished.is_empty());
    rig.check();

    rig.checkpoint(0);
    rig.settle();
    assert_eq!(rig.repair_from(&peer).finished.len(), 1);
    rig.reopen(|_| ()).unwrap().check();
}

#[test]
fn any_one_bad_sector_of_a_table_is_repaired() {
    let peer = replica();
    let files = |rig: &Rig| -> Vec<_> {
        rig.reader.store.versions.manifest().tables().map(|table| table.file.path.clone()).collect()
    };
    for (table, path) in files(&peer).iter().enumerate() {
        for sector in 0..path.metadata().unwrap().len().div_ceil(4096) as usize {
            let rig = replica();
            let path = files(&rig).swap_remove(table);
            let spoil = |_: &Path| {
                let mut bytes = fs::read(&path).unwrap();
                bytes.iter_mut().skip(sector * 4096).take(4096).for_each(|byte| *byte = !*byte);
                fs::write(&path, bytes).unwrap();
            };
            let mut rig = rig.reopen(spoil).expect("one copy of the list of blocks is left");
            rig.write(key(0), None);
            while rig.reader.scrub(u64::MAX).is_some() {}
            rig.repair_from(&peer);
            rig.check();
        }
    }
}

#[test]
fn a_hole_in_a_small_run_is_filled_without_the_older_keys_in_its_range() {
    let (rig, peer) = (replica(), replica());
    rig.damage_newest();
    assert!((1..2_000).contains(&rig.repair_from(&peer).fetched_bytes));
    rig.check();
}

#[test]
fn a_peer_that_no_longer_has_the_old_values_says_so() {
    let (rig, mut peer) = (replica(), replica());
    rig.damage_newest();
    (3..12).for_each(|timestamp| peer.fill(timestamp));
    // The store's own compactions may leave the oldest run alone, or overtake this one.
    eventually("a compaction", || {
        peer.compaction_from(Space::Data, 0);
        peer.reader.store.versions.manifest().horizon(Space::Data.into())
            > rig.reader.store.memtable.sequence()
    });
    assert!(rig.repair_from(&peer).is_hopeless);
    assert!(matches!(rig.try_check(), Err(Error::Damaged { .. })));
}

#[test]
fn a_store_that_is_replaced_shows_the_old_data_until_it_is_opened_again() {
    let (mut rig, mut peer) = (replica(), Rig::new(0));
    let replace = |rig: &Rig, peer: &Rig| {
        let staged = rig.reader.stage(&peer.export()[..], Default::default()).unwrap();
        rig.reader.replace_at_next_start(&staged).unwrap()
    };
    peer.fill(3);
    assert!(!replace(&rig, &peer), "the log may no longer reach back to an older checkpoint");
    (4..7).for_each(|timestamp| peer.fill(timestamp));
    assert!(replace(&rig, &peer));
    rig.check();

    rig.checkpoint(0);
    assert!(matches!(rig.reports.recv_timeout(PATIENCE).unwrap(), Err(Error::Replaced)));
    (rig.history, rig.durable) = (peer.history, peer.durable);
    rig.reopen(|_| ()).unwrap().check();
}

/// A replica whose newest run a repair has filled with older keys, whose rows in the older run a purge has then dropped.
/// `meanwhile` sees it before that.
fn repaired_and_purged<T>(memory_bytes: u64, meanwhile: impl FnOnce(&Store) -> T) -> (Rig, T) {
    let (mut rig, peer) = (replica_with(memory_bytes), replica());
    rig.checkpoint(0);
    rig.settle();
    rig.write(key(0), None);
    let seen = meanwhile(&rig.reader.store);
    // The peer can then send only all keys of the range.
    let forget = |manifest: &mut Manifest| {
        manifest.forget_deletes(Space::Data.into(), manifest.sequence);
        true
    };
    peer.reader.store.versions.commit_edit(forget).unwrap();
    let table = rig.reader.store.versions.manifest().runs(Space::Data.into())[0].tables[0].clone();
    let intact = fs::read(&table.file.path).unwrap();
    rig.damage_newest();
    assert_eq!(rig.repair_from(&peer).finished.len(), 1);
    // Whoever still holds the old table finds it well again, as after a passing read error.
    fs::write(&table.file.path, intact).unwrap();
    let manifest = rig.reader.store.versions.manifest();
    for table in &manifest.runs(Space::Data.into())[1].tables {
        let purge = purge::Purge::new(&manifest, Space::Data.into(), table.file.number).unwrap();
        purge.carry_out(&rig.reader.store, u64::MAX).unwrap();
    }
    (rig, seen)
}

#[test]
fn older_keys_that_a_repair_has_brought_into_a_run_survive_its_next_repair() {
    let (rig, ()) = repaired_and_purged(0, |_| ());
    rig.damage_newest();
    assert_eq!(rig.repair_from(&replica()).finished.len(), 1);
    rig.check();
}

#[test]
fn they_are_found_there_through_its_filter() {
    let (rig, ()) = repaired_and_purged(1 << 20, |_| ());
    let manifest = rig.reader.store.versions.manifest();
    assert!(manifest.groups(Space::Data.into())[0].has_filter());
    for (key, value) in manifest.runs(Space::Data.into())[0].tables[0].rows(Space::Data.into(), 0).unwrap() {
        assert_eq!(manifest.value_bytes(Space::Data.into(), ..1, &key.name).unwrap(), Some(value.len()));
    }
    rig.check();
}

#[test]
fn a_compaction_that_began_before_a_repair_does_not_undo_it() {
    let (rig, compaction) = repaired_and_purged(0, |store| {
        compaction::Compaction::new(&store.versions.manifest(), Space::Data.into(), 0..1)
    });
    compaction.run(&rig.reader.store).unwrap();
    rig.check();
}

/// A replica with three runs of tokens, of which the first has died and been compacted away.
fn replica_with_old_tokens() -> Rig {
    let mut rig = Rig::new(0);
    for (timestamp, count) in [(1, 40), (2, 60), (3, 9)] {
        let token = |number| (Key::token(format!("{{{number}}}{timestamp}")), Some(record(timestamp, 40)));
        rig.write_all((0..count).map(token).collect());
        rig.checkpoint(timestamp.min(2));
    }
    rig.settle();
    rig.compaction_from(Space::Token, 2);
    rig
}

#[test]
fn holes_among_old_and_new_tokens_do_not_block_each_other() {
    let (a, b) = (replica_with_old_tokens(), replica_with_old_tokens());
    // The new run is one block, whose range takes in the old run's first.
    a.damage(Space::Token, 0);
    b.damage(Space::Token, 1);
    assert_eq!(b.repair_from(&a).missing_ranges, 1);
    assert_eq!(a.repair_from(&b).finished.len(), 1);
    assert_eq!(b.repair_from(&a).finished.len(), 1);
    for (key, record) in a.model.iter().filter(|(_, record)| record.deadline_ms >= Some(2)) {
        [&a, &b].iter().for_each(|rig| assert_eq!(rig.reader.get(key).unwrap().as_ref(), Some(record)));
    }
}

#[test]
fn a_peer_that_has_dropped_tokens_which_still_count_here_cannot_help() {
    let (rig, mut peer) = (replica_with_old_tokens(), replica_with_old_tokens());
    peer.write(key(1), None);
    peer.checkpoint(3);
    peer.settle();
    peer.compaction_from(Space::Token, 1);
    rig.damage(Space::Token, 1);
    assert!(rig.repair_from(&peer).is_hopeless);
}

#[test]
fn a_delete_that_peers_have_no_trace_of_does_not_come_undone() {
    let brief = Key::data("brief");
    let [rig, repaired, compacted] = [true, false, false].map(|saves_it| {
        let mut rig = Rig::new(0);
        rig.fill(1);
        rig.write(brief.clone(), Some(record(2, 1)));
        if saves_it {
            rig.checkpoint(0);
        }
        rig.write(brief.clone(), None);
        rig.checkpoint(0);
        rig.settle();
        rig
    });
    compacted.compaction_from(Space::Data, 0);
    for (rig, peer) in [(&repaired, &compacted), (&rig, &repaired)] {
        rig.damage_newest();
        assert_eq!(rig.repair_from(peer).finished.len(), 1);
        assert_eq!(rig.reader.get(&brief).unwrap(), None);
    }
}

/// Flips a bit in the first or the last block of the large run. A second call undoes that.
fn flip(rig: &Rig, is_last: bool) {
    let table = rig.reader.store.versions.manifest().runs(Space::Data.into())[1].tables[0].clone();
    let mut bytes = fs::read(&table.file.path).unwrap();
    // The footer begins with the ends of the blocks.
    let end = &bytes[table.bytes() as usize + 4 * if is_last { table.blocks().end - 1 } else { 0 }..][..4];
    let at = u32::from_le_bytes(end.try_into().unwrap()) as usize - 1;
    flip_beyond_parity(&mut bytes, at);
    fs::write(&table.file.path, bytes).unwrap();
    drop(table.verify(|_| ()));
}

#[test]
fn a_block_that_can_be_read_again_needs_no_peer() {
    let rig = replica();
    let alone = || rig.reader.repair(0, |_, _| None).unwrap();
    flip(&rig, false);
    let repairs = alone();
    assert_eq!((repairs.missing_ranges, repairs.is_hopeless), (1, false));
    flip(&rig, false);
    assert_eq!(alone().finished.len(), 1);
    assert!(rig.reader.damage().is_empty());
    rig.check();
}

#[test]
fn a_hole_keeps_its_patch_when_another_heals() {
    let (rig, peer) = (replica(), replica());
    [false, true].into_iter().for_each(|is_last| flip(&rig, is_last));
    let mut once = Some(&peer);
    let repairs = rig.reader.repair(1, |_, request| Some(once.take()?.reader.answer_repair(request)));
    assert_eq!(repairs.unwrap().missing_ranges, 1);
    flip(&rig, true);
    assert_eq!(rig.reader.repair(1, |_, _| None).unwrap().finished.len(), 1);
    rig.check();
}

#[test]
fn the_tables_of_a_snapshot_that_came_too_late_are_not_copied_again() {
    let (rig, mut peer) = (replica(), Rig::new(0));
    peer.fill(3);
    let overtaken = rig.reader.stage(&peer.export()[..], Default::default()).unwrap();
    assert!(!rig.reader.replace_at_next_start(&overtaken).unwrap());
    peer.checkpoint(0);
    peer.settle();

    let (mut local_tables, mut bytes) = (rig.reader.local_tables(), Vec::new());
    local_tables.extend(&overtaken);
    peer.reader.export(&mut bytes, local_tables.checksums(), u64::MAX).unwrap();
    assert!((bytes.len() as u64) < peer.reader.disk_bytes() / 2);
    let staged = rig.reader.stage(&bytes[..], local_tables).unwrap();
    staged.verify(Some(&overtaken)).unwrap();
    assert!(rig.reader.replace_at_next_start(&staged).unwrap());
    drop((overtaken, staged));
    Rig { history: peer.history, ..rig }.reopen(|_| ()).unwrap().check();
}

#[test]
fn a_table_that_cannot_be_read_when_it_is_opened_is_not_taken_for_corrupt() {
    let disk = skein_env::sim::Disk::new("/unreadable", 0);
    disk.mount();
    let folder = Path::new("/unreadable/store");
    skein_env::fs::create_dir_all(folder).unwrap();
    create(folder, Label::default()).unwrap();
    let file_manager =
        FileManager::new(manifest::open_folder(folder).unwrap(), OwnLabel::default(), 0, 0).unwrap();
    let mut writer = run::RunWriter::new(&file_manager, 0, 1);
    writer.add(Default::default(), b"seat", b"ada").unwrap();
    writer.finish_table().unwrap();
    let table = &writer.run.tables[0];
    let open = || table::Table::open(file_manager.listed_file(table.file.number), table.metadata.clone());

    disk.set_fault_rates(skein_env::sim::FaultRates { read_error: 1.0, ..Default::default() });
    assert!(matches!(open(), Err(Error::Io { .. })));
    disk.set_fault_rates(Default::default());
    assert!(open().is_ok());
}

#[test]
fn a_patch_from_a_replay_in_memory_leaves_out_no_key() {
    let [mut rig, peer] = [(); 2].map(|()| Rig::new(0)).map(|mut rig| {
        rig.fill(1);
        rig
    });
    let writes = [(key(1), Some(record(2, 40))), (key(3), None)];
    rig.write_all(writes.to_vec());
    rig.checkpoint(0);
    rig.settle();
    rig.damage_newest();
    assert_eq!(rig.repair_from_replay(&peer, &writes[..1], &[key(3)]).missing_ranges, 1);
    assert_eq!(rig.repair_from_replay(&peer, &writes, &[]).finished.len(), 1);
    rig.check();
}

/// Damages every block of a run, which makes one hole.
fn damage_all_of(rig: &Rig, run_at: usize) {
    let table = rig.reader.store.versions.manifest().runs(Space::Data.into())[run_at].tables[0].clone();
    let mut bytes = fs::read(&table.file.path).unwrap();
    let end = &bytes[table.bytes() as usize + 4 * (table.blocks().end - 1)..][..4];
    let end = u32::from_le_bytes(end.try_into().unwrap()) as usize;
    let parity = parity_counterpart(&bytes, 0).unwrap();
    bytes[parity..][..end].fill(0xee);
    bytes[..end].fill(0xee);
    fs::write(&table.file.path, bytes).unwrap();
    assert!(table.verify(|_| ()).is_err());
}

#[test]
fn a_hole_is_filled_from_peers_that_each_have_a_part_of_it() {
    for forgets_deletes in [[false, false], [false, true], [true, false]] {
        let (mut rig, peers) = (replica(), [replica(), replica()]);
        rig.checkpoint(0);
        rig.settle();
        damage_all_of(&rig, 1);
        for (peer, is_last) in peers.iter().zip([false, true]) {
            flip(peer, is_last);
            peer.reader.repair(0, |_, _| None).unwrap();
            let forget = |manifest: &mut Manifest| {
                manifest.forget_deletes(Space::Data.into(), manifest.sequence);
                true
            };
            if forgets_deletes[usize::from(is_last)] {
                peer.reader.store.versions.commit_edit(forget).unwrap();
            }
            assert_eq!(rig.repair_from(peer).missing_ranges, 1);
        }
        let repair = |from: [usize; 2]| {
            rig.reader.repair(2, |at, request| Some(peers[from[at]].reader.answer_repair(request))).unwrap()
        };
        assert_eq!(repair([0, 0]).missing_ranges, 1);
        assert!(matches!(rig.try_check(), Err(Error::Damaged { .. })));
        assert_eq!(repair([0, 1]).finished.len(), 1);
        rig.check();
    }
}

/// A replica that has saved each of these in a run of its own, and a peer that has not begun to apply them.
fn ahead_and_behind(runs: &[&[Write]]) -> [Rig; 2] {
    let [mut rig, peer] = [(); 2].map(|()| Rig::new(0)).map(|mut rig| {
        rig.fill(1);
        rig
    });
    for writes in runs {
        rig.write_all(writes.to_vec());
        rig.checkpoint(0);
    }
    rig.settle();
    [rig, peer]
}

#[test]
fn a_key_that_no_peer_knows_is_left_out_only_if_the_hole_is_not_needed_for_it() {
    let writes = Vec::from_iter((1..30).step_by(2).map(|number| (key(number), Some(record(2, 4)))));
    let [rig, peer] = ahead_and_behind(&[&writes, &[(key(1), None), (key(3), Some(record(3, 4)))]]);
    rig.damage(Space::Data, 1);
    assert_eq!(rig.repair_from_replay(&peer, &writes[3..], &[1, 3, 5].map(key)).missing_ranges, 1);
    // The run never had the others.
    let unknown = Vec::from_iter([1, 3].into_iter().chain((31..41).step_by(2)).map(key));
    assert_eq!(rig.repair_from_replay(&peer, &writes[2..], &unknown).finished.len(), 1);
    rig.check();
}

#[test]
fn a_patch_from_a_replay_with_a_flush_has_nothing_from_before_that() {
    let [mut rig, mut peer] = ahead_and_behind(&[]);
    let before = Vec::from_iter((1..KEYS).step_by(2).map(|number| (key(number), Some(record(2, 4)))));
    [&mut rig, &mut peer].into_iter().for_each(|rig| rig.write_all(before.clone()));
    let writes = Vec::from_iter([(Key::all(), None)].into_iter().chain(before[..10].iter().cloned()));
    rig.write_all(writes.clone());
    rig.checkpoint(0);
    rig.settle();
    rig.damage_newest();
    assert_eq!(rig.repair_from_replay(&peer, &writes, &[]).finished.len(), 1);
    rig.check();
}

#[test]
fn a_version_that_was_taken_from_a_newer_run_does_not_reach_a_peer_that_is_behind() {
    let writes = [(key(1), Some(record(2, 4))), (key(3), Some(record(2, 4)))];
    let [rig, peer] = ahead_and_behind(&[&writes, &[(key(1), Some(record(3, 4)))]]);
    rig.damage(Space::Data, 1);
    assert_eq!(rig.repair_from_replay(&peer, &writes[1..], &[key(1)]).finished.len(), 1);
    let [between, _] = ahead_and_behind(&[&writes]);
    between.damage_newest();
    assert!(between.repair_from(&rig).is_hopeless);
}

/// A peer that is stuck on a damaged token cannot save it.
#[test]
fn a_peer_that_has_applied_a_flush_and_not_saved_it_sends_a_patch() {
    let [mut rig, mut peer] = ahead_and_behind(&[]);
    [&mut rig, &mut peer].into_iter().for_each(|rig| rig.write(Key::all(), None));
    let writes = [(key(1), Some(record(2, 40)))];
    rig.write_all(writes.to_vec());
    rig.checkpoint(0);
    rig.settle();
    rig.damage_newest();
    assert_eq!(rig.repair_from_replay(&peer, &writes, &[]).missing_ranges, 0, "the hole has no patch");
    rig.check();
}

/// Each space gets one hole, which spans keys from before the flush. Tokens outlive it, and the others must not.
#[test]
fn that_patch_has_all_tokens_and_no_key_from_before_the_flush() {
    for saves_before in [[false, false], [true, true], [false, true], [true, false]] {
        let [mut rig, mut peer] = ahead_and_behind(&[]);
        let every = |step, timestamp| {
            Vec::from_iter((0..KEYS).step_by(step).map(|number| (key(number), Some(record(timestamp, 4)))))
        };
        for (rig, saves_before) in [&mut rig, &mut peer].into_iter().zip(saves_before) {
            rig.write_all(every(7, 2));
            if saves_before {
                rig.checkpoint(0);
                rig.settle();
            }
            rig.write_all(every(11, 3));
            rig.write_all([(Key::all(), None)].into_iter().chain(every(13, 4)).collect());
            rig.write_all(every(17, 5));
        }
        rig.checkpoint(0);
        rig.settle();
        peer.write_all(every(1, 6));
        [Space::Data, Space::Token].into_iter().for_each(|space| rig.damage(space, 0));
        assert_eq!(rig.repair_from(&peer).finished.len(), 2);
        rig.check();

        // A later flush has taken those rows away.
        peer.write(Key::all(), None);
        [Space::Data, Space::Token].into_iter().for_each(|space| rig.damage(space, 0));
        assert_eq!(rig.repair_from(&peer).missing_ranges, 2);
    }
}

#[test]
fn a_flush_also_hides_the_keys_that_wait_to_be_saved() {
    let memtable = Memtable::new(0, 0);
    for numbers in [[0, 1], [2, 3], [4, 5]] {
        if numbers == [2, 3] {
            memtable.remove_all([skein_data::Database::ZERO].into_iter().collect());
        }
        numbers.into_iter().for_each(|number| _ = memtable.put(&key(number), Some(&record(1, 4))));
        memtable.end_write();
        memtable.freeze();
    }
    let history = |space, until| {
        let mut rows = 0;
        memtable.history(space, [0, until], |_| rows += 1).map(|hides_runs| (rows, hides_runs))
    };
    assert_eq!(
        [1, 2, 3].map(|until| history(Space::Data.into(), until)),
        [None, Some((1, true)), Some((2, true))]
    );
    assert_eq!(
        [1, 2, 3].map(|until| history(Space::Token.into(), until)),
        [None, Some((2, false)), Some((3, false))]
    );
}

/// Otherwise a sound peer that is away could no longer fill the other hole.
#[test]
fn such_a_table_is_not_rewritten_while_another_hole_waits() {
    let writes = [(key(1), Some(record(2, 4))), (key(3), Some(record(2, 4)))];
    let [rig, peer] = ahead_and_behind(&[&writes, &[(key(1), None)]]);
    rig.damage(Space::Data, 1);
    assert_eq!(rig.reader.store.versions.manifest().runs(Space::Data.into()).len(), 3);
    rig.damage(Space::Data, 2);
    peer.damage(Space::Data, 0);
    let repairs = rig.repair_from_replay(&peer, &writes[1..], &[key(1)]);
    assert_eq!((repairs.missing_ranges, repairs.finished.len()), (1, 0));
    let [sound, _] = ahead_and_behind(&[]);
    assert_eq!(rig.repair_from(&sound).finished.len(), 2);
    rig.check();
}

#[test]
fn a_lost_entry_of_the_expiry_index_is_made_anew_from_its_key() {
    let entry = |number, deadline_ms| Due { deadline_ms, key: key(number) }.entry();
    let writes = [(key(1), Some(record(7, 4))), (entry(1, 7), Some(record(0, 8))), (entry(1, 6), None)];
    let [rig, peer] = ahead_and_behind(&[&writes]);
    rig.damage(Space::Deadline, 0);
    assert_eq!(rig.repair_from_replay(&peer, &[], &[key(1)]).finished.len(), 1);
    assert_eq!(rig.reader.get(&entry(1, 7)).unwrap(), Some(Due::entry_record()));
}

#[test]
fn the_pages_of_a_key_that_no_peer_knows_are_needed_only_while_it_uses_them() {
    let field = |number: u8| {
        let op = HashOp::Set(vec![number; 300].into(), "x".into()).into();
        skein_data::Step { position: number.into(), key: key(301), op }
    };
    let part = Part { steps: (0..20).map(field).collect(), ..Part::default() };
    let hash = skein_data::apply_alone(&part, Default::default(), Default::default(), &Model::new()).writes;
    let [mut rig, peer] = ahead_and_behind(&[&hash]);
    rig.damage(Space::Page, 0);
    assert_eq!(rig.repair_from_replay(&peer, &[], &[key(301)]).missing_ranges, 1);
    rig.write(key(301), None);
    rig.checkpoint(0);
    rig.settle();
    assert_eq!(rig.repair_from_replay(&peer, &[], &[key(301)]).finished.len(), 1);
}

/// Three replicas stand at different places in one history, and are damaged again and again. Those behind replay in memory, and
/// get some keys wrong, which they name. Whatever a replica reads must be right.
#[test]
fn patches_with_gaps_never_add_up_to_a_wrong_value() {
    for seed in 0..40 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let any_key = |rng: &mut fastrand::Rng| key(2 * rng.u16(..30) + 1);
        let history = Vec::from_iter((1..150).map(|time| {
            let write = |_| (any_key(&mut rng), (rng.u8(..4) > 0).then(|| record(time, rng.usize(..500))));
            Vec::from_iter(BTreeMap::from_iter((0..4).map(write)))
        }));
        let mut rigs = [0, 0, 1 << 20].map(Rig::new);
        for _ in 0..40 {
            let at = rng.usize(..3);
            let rig = &mut rigs[at];
            for writes in
                history.iter().skip(rig.reader.store.memtable.sequence() as usize).take(rng.usize(..9))
            {
                rig.write_all(writes.clone());
            }
            if rng.bool() {
                rig.checkpoint(0);
                rig.settle();
            }
            let (store, manifest) = (&rig.reader.store, rig.reader.store.versions.manifest());
            if let Some(run) = rng.choice(manifest.runs(Space::Data.into())).filter(|run| !run.is_damaged()) {
                let table = &run.tables[0];
                if rng.bool() {
                    let file = fs::OpenOptions::new().write(true).open(&table.file.path).unwrap();
                    file.write_all_at(b"damage", rng.u64(..table.bytes() - 6)).unwrap();
                    drop(table.verify(|_| ()));
                } else if rng.u8(..4) == 0 {
                    drop(
                        purge::Purge::new(&manifest, Space::Data.into(), table.file.number)
                            .unwrap()
                            .carry_out(store, u64::MAX),
                    );
                }
            }
            for (at, rig) in rigs.iter().enumerate() {
                let ask = |peer: usize, request: &[u8]| {
                    let peer = &rigs[(at + 1 + peer) % 3].reader;
                    let backlog = &history[peer.store.memtable.sequence() as usize..];
                    let replay = |wanted: std::ops::Range<u64>| {
                        let mut scratch = Scratch::default();
                        scratch.written.extend(backlog[wanted.start as usize..wanted.end as usize].concat());
                        for key in (1..60).step_by(2).map(key).filter(|_| rng.u8(..3) == 0) {
                            scratch.lose(&key);
                            scratch.written.insert(key, Some(record(0, 1)));
                        }
                        Some(scratch)
                    };
                    Some(peer.answer_repair_ahead(request, replay))
                };
                rig.reader.repair(2, ask).unwrap();
                for key in (1..60).step_by(2).map(key) {
                    // Not through the cache of rows.
                    let manifest = rig.reader.store.versions.manifest();
                    if let Ok(found) = manifest.record(&key, rig.folder.path()) {
                        assert_eq!(found.as_ref(), rig.history.last().unwrap().1.get(&key), "seed {seed}");
                    }
                    if let Ok(found) = rig.reader.get(&key) {
                        assert_eq!(found.as_ref(), rig.model.get(&key), "seed {seed}");
                    }
                }
            }
        }
    }
}
