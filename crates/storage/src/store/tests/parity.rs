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
