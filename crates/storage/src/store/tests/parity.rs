//! Damage that a store mends without a peer.

use super::*;

#[test]
fn any_one_bad_page_of_a_table_is_mended_alone_and_no_horizon_moves() {
    let mut rig = Rig::new(0);
    rig.fill(1);
    rig.settle();
    let manifest = || rig.reader.store.versions.manifest();
    let horizon = manifest().horizon(Space::Data.into());
    for trial in 0..40 {
        let tables = Vec::from_iter(manifest().tables().cloned());
        let table = &tables[trial / 4 % tables.len()];
        let mut bytes = fs::read(&table.file.path).unwrap();
        let Some(page) = bytes.chunks_mut(4096).nth(trial % 4) else { continue };
        page.fill(0xee);
        fs::write(&table.file.path, bytes).unwrap();
        assert!(table.verify(|_| ()).is_err());
        assert_eq!(rig.reader.repair(0, |_, _| None).unwrap().finished.len(), 1, "trial {trial}");
        rig.check();
    }
    assert_eq!(manifest().horizon(Space::Data.into()), horizon);
    rig.reader.export(std::io::sink(), Default::default(), u64::MAX).unwrap();
}

#[test]
fn a_scrub_that_is_restarted_after_each_table_comes_to_them_all() {
    let (mut rig, mut scrubbed) = (Rig::new(0), Vec::new());
    (0..KEYS).for_each(|number| rig.write(key(number), Some(record(number.into(), 40))));
    rig.checkpoint(0);
    rig.settle();
    let mut numbers = Vec::from_iter(rig.reader.store.versions.manifest().tables().map(|it| it.file.number));
    numbers.sort_unstable();
    for _ in 0..=numbers.len() {
        rig = rig.reopen(|_| ()).unwrap();
        scrubbed.last().inspect(|&&position| rig.reader.resume_scrub(position));
        assert!(rig.reader.scrub(u64::MAX).is_some());
        scrubbed.push(rig.reader.scrub_position());
    }
    assert!(numbers.len() > 2 && scrubbed == [&numbers[..], &numbers[..1]].concat(), "{scrubbed:?}");
}
