//! A replica that lags hears of other processes and servers from a peer that has not recovered.

use skein_protocol::{Event, Settings, Waiting};

use super::{A, ALL, B, C, lag_beside_an_abandoned_folder, stopped, write};
use crate::cluster::settings;
use crate::unchecked::{Disk, UncheckedCluster};

#[test]
fn a_replica_that_starts_beside_both_histories_takes_no_epochs_from_either() {
    for (is_replaced, late) in [(false, A), (false, C), (true, A), (true, C)] {
        let mut cluster = lag_beside_an_abandoned_folder(is_replaced);
        cluster.restart(B);
        cluster.isolated.insert(late);
        cluster.run(200);
        cluster.isolated.clear();
        cluster.run(5_000);
        assert!(matches!(cluster.status(B).waiting, Some(Waiting::Diverged(_))));
        cluster.start_on(C, Disk::default());
        cluster.confirm(&[B]);
        cluster.run(8_000);
        assert_eq!(stopped(&cluster), []);
        assert_eq!(ALL.map(|node| cluster.reads(node, "sold")), [Some(true); 3]);
    }
}

/// Only `C` knows that `A` has a later process. `B` hears it first, and then perhaps the former process, which is still alive.
#[test]
fn no_answer_counts_without_its_epochs() {
    for hears_former in [false, true] {
        let [mut cluster, mut beyond_the_cut] = [(); 2].map(|()| {
            let mut cluster = UncheckedCluster::new(Settings { rollback_tolerance: 0, ..settings(1) });
            write(&mut cluster, A, "free", 1);
            cluster.run(1_500);
            cluster
        });
        beyond_the_cut.isolated.insert(B);
        beyond_the_cut.restart(A);
        write(&mut beyond_the_cut, C, "sold", 3);

        let (promised, later) =
            (cluster.disk(B).log.hard.promised, beyond_the_cut.disk(A).log.hard.epochs.of(A));
        cluster.isolated.insert(A);
        cluster.restart(B);
        cluster.run(900);
        cluster.start_on(C, beyond_the_cut.disk(C));
        cluster.run(50);
        cluster.isolated = if hears_former { [C].into() } else { [A].into() };
        cluster.run(500);
        let hard = cluster.disk(B).log.hard;
        assert!(hard.promised > promised && !cluster.events(C).contains(&Event::Recovered));
        assert_eq!(hard.epochs.of(A), later);
    }
}
