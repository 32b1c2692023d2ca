//! Backups that are damaged, partial or foreign, and pruning.

use std::fs;
use std::path::Path;

use super::{Place, Running, export, is_in};
use crate::harness::{Cluster, eventually, fails_saying, ok, succeeds};

fn set_and_back_up(cluster: &Cluster, key: &str, place: &Place, options: &str) -> String {
    assert_eq!(cluster.ask("s0a", &[format!("SET {key} 1")]), ok());
    succeeds(&mut place.backup(cluster, options))
}

#[test]
fn any_file_that_is_changed_cut_lost_or_foreign_stops_a_restore_before_it_begins() {
    let (cluster, other) = (Cluster::start(2), Cluster::start(2));
    let (place, elsewhere) = (Place::folder(), Place::folder());
    for key in ["a", "b"] {
        set_and_back_up(&cluster, key, &place, "");
        set_and_back_up(&other, key, &elsewhere, "");
    }
    assert_eq!((place.files().len(), elsewhere.files().len()), (10, 10));
    for (file, foreign) in place.files().into_iter().zip(elsewhere.files()) {
        let sound = fs::read(&file).unwrap();
        let is_index = file.ends_with("index");
        if is_in(&file, "finished") || is_index {
            // These only show the loss of others, and each stands in for the other.
            let verify = || succeeds(&mut place.command("verify-backup --from"));
            let said = verify();
            fs::remove_file(&file).unwrap();
            assert_eq!(verify().lines().nth(1), said.lines().nth(1));
            fs::write(&file, &sound).unwrap();
            if !is_index {
                continue;
            }
        }
        let mut flipped = sound.clone();
        *flipped.last_mut().unwrap() ^= 1;
        for bytes in [
            Some(flipped),
            Some(sound[..sound.len() - 1].to_vec()),
            Some(Vec::new()),
            fs::read(foreign).ok(),
            None,
        ]
        .into_iter()
        .filter(|bytes| bytes.is_some() || !is_index)
        {
            bytes.map_or_else(|| fs::remove_file(&file), |bytes| fs::write(&file, bytes)).unwrap();
            place.restores_nothing("", &place.name);
            fails_saying(&mut place.command("verify-backup --from"), &place.name);
        }
        fs::write(&file, sound).unwrap();
    }
    fails_saying(&mut place.backup(&other, ""), "another cluster");

    let last_head = place.files().into_iter().rfind(|file| is_in(file, "heads")).unwrap();
    fs::remove_dir_all(last_head.ancestors().nth(2).unwrap()).unwrap();
    place.restores_nothing("", "is missing");
    assert!(set_and_back_up(&cluster, "c", &place, "").contains("cannot be incremental"));
    assert!(export(&place.restore(1, ""), "").keys().eq(["a", "b", "c"]));

    let unrelated = Place::folder();
    unrelated.restores_nothing("", "cannot open");
    fs::create_dir(&unrelated.name).unwrap();
    fs::write(Path::new(&unrelated.name).join("notes"), "").unwrap();
    unrelated.restores_nothing("", "holds no backup");
    fails_saying(&mut unrelated.backup(&cluster, ""), "neither empty nor a backup");
}

#[test]
fn an_interrupted_backup_counts_for_nothing_and_pruning_keeps_what_the_latest_needs() {
    let (cluster, place) = (Cluster::start(1), Place::folder());
    (0..20).for_each(|n| {
        assert_eq!(cluster.ask("s0a", &[format!("SET past:{n} {}", "x".repeat(1_000_000))]), ok())
    });
    let slow = Running(place.backup(&cluster, "--rate 1MB").spawn().unwrap());
    eventually("some rows", || place.files().iter().any(|file| file.parent().unwrap().ends_with("rows")));
    drop(slow);
    place.restores_nothing("", "no backup to it has finished");

    for (key, options) in [("a", ""), ("b", ""), ("c", "--full"), ("d", "")] {
        set_and_back_up(&cluster, key, &place, options);
    }
    let (files, prune) = (place.files(), |keep| place.command(&format!("prune-backup --keep {keep} --from")));
    succeeds(&mut prune("1h"));
    let needed = files.iter().rfind(|file| file.parent().unwrap().ends_with("rows")).unwrap();
    let sound = fs::read(needed).unwrap();
    fs::write(needed, "").unwrap();
    fails_saying(&mut prune("0s"), "nothing was deleted");
    assert_eq!(place.files(), files);

    fs::write(needed, sound).unwrap();
    assert!(succeeds(&mut prune("0s")).contains("Deleted 2"));
    assert_eq!(place.files().iter().filter(|file| file.ends_with("base")).count(), 1);
    assert_eq!(export(&place.restore(2, ""), "").len(), 24);
}

#[test]
fn no_backup_adds_to_one_that_cannot_be_restored() {
    let (cluster, place) = (Cluster::start(1), Place::folder());
    set_and_back_up(&cluster, "a", &place, "");
    fs::write(place.files().iter().find(|file| is_in(file, "rows")).unwrap(), "damaged").unwrap();
    assert!(set_and_back_up(&cluster, "b", &place, "").contains("cannot be incremental"));
    assert!(export(&place.restore(1, ""), "").keys().eq(["a", "b"]));
}
