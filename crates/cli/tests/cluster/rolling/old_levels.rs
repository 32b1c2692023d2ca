//! This program meets a cluster that 0.3.0 runs and has never finalized. No stand-in can do that, so these need `SKEIN_OLDEST`.

use super::*;
use crate::harness::text;

/// One shard with a key, and the program that runs it. Its faults start the new one.
fn unfinalized(level: u16) -> Option<(Cluster, PathBuf)> {
    let Some(old) = real_program(Level::OLDEST) else {
        eprintln!("skipped, since SKEIN_OLDEST is not set");
        return None;
    };
    let spec = Spec { level: Some(Level(level)), ..Spec::default() };
    let mut cluster = Cluster::start_after(spec, 1, |local, _| local.with_program(&old));
    cluster.local = cluster.local.clone().with_program(SKEIN);
    assert_eq!(cluster.ask("s0a", &["SET seat ada"]), ok());
    Some((cluster, old))
}

#[test]
fn a_new_node_leaves_a_running_cluster_and_its_own_folder_as_they_were() {
    let Some((cluster, old)) = unfinalized(2) else { return };
    fails_saying(&mut cluster.tool("restart"), "upgrade to 0.3.0 and run `skein upgrade --finalize` first");
    let identity = cluster.identity("s0c");
    for (refusals, is_empty) in [(1, false), (2, true)] {
        cluster.fault(Fault::Kill, "s0c");
        if is_empty {
            cluster.fault(Fault::Wipe, "s0c");
        }
        cluster.local.fault(Fault::Restart, "s0c").ok();
        eventually("it to give up", || {
            cluster.log("s0c").matches("is running at level 2").count() == refusals
        });
        assert_eq!(cluster.identity("s0c"), identity);

        cluster.local.clone().with_program(&old).fault(Fault::Restart, "s0c").unwrap();
        cluster.wait_until(ClusterStatus::is_healthy);
        assert_eq!(cluster.of_each(|it| it.levels.bound), [Level(2); 3]);
        assert_eq!(cluster.ask("s0c", &["GET seat"]), text("ada"));
    }
}

#[test]
fn after_a_stop_it_runs_at_level_3_and_can_go_back_to_the_release_of_that_level() {
    let Some((cluster, old)) = unfinalized(1) else { return };
    cluster.local.stop().unwrap();
    cluster.local.start().unwrap();
    cluster.wait_until(ClusterStatus::is_healthy);
    assert_eq!(
        cluster.of_each(|it| (it.levels.active, it.levels.newest)),
        [(Level::OLDEST, Level::NEWEST); 3]
    );
    assert_eq!(cluster.ask("s0b", &["XGROUP CREATE jobs workers 0 MKSTREAM"]), ok());

    // Its config still names level 1.
    [Fault::Kill, Fault::Wipe, Fault::Restart].into_iter().for_each(|fault| cluster.fault(fault, "s0c"));
    cluster.wait_until(ClusterStatus::is_healthy);
    succeeds(cluster.tool("restart").arg("--binary").arg(old));
    assert_eq!(
        cluster.of_each(|it| (it.levels.active, it.levels.newest)),
        [(Level::OLDEST, Level::OLDEST); 3]
    );
    assert_eq!(cluster.ask("s0c", &["GET seat"]), text("ada"));
}
