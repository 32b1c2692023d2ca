//! Tells the refusals that a restart causes from those of a busy machine. `journal/levels.md` has the measurements.

use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Instant;

use skein_check::Load;
use skein_cluster::resp::{Connection, Reply};

use super::*;

/// A machine is busy if waking a thread and syncing a file has once taken this long.
const BUSY: Duration = Duration::from_millis(20);

/// The deadline that nodes give to clients who keep timing out.
const SHORT_DEADLINE: Duration = Duration::from_millis(150);

/// The fault check's contended load, and a thread that watches the machine meanwhile.
pub struct WatchedLoad {
    pub load: Load,
    is_patient: bool,
    end: Sender<()>,
    was_busy: JoinHandle<bool>,
}

impl WatchedLoad {
    pub fn start(cluster: &Cluster, is_patient: bool) -> Self {
        let ((end, ended), file) = (mpsc::channel(), tempfile::tempfile().unwrap());
        let was_busy = thread::spawn(move || {
            loop {
                let began = Instant::now();
                let is_over = ended.recv_timeout(Duration::from_millis(1)) != Err(RecvTimeoutError::Timeout);
                file.write_all_at(b"x", 0).and_then(|()| file.sync_data()).unwrap();
                if is_over || began.elapsed() >= BUSY {
                    return began.elapsed() >= BUSY;
                }
            }
        });
        let load = Load::start_with(cluster.local.config(), 1, is_patient);
        commit_on(&load);
        Self { load, is_patient, end, was_busy }
    }

    /// Checks the history and the refusals. Some come with no restart at all: of scripts that keep losing their conflicts, at the short
    /// deadline, and at any deadline if this load swamps a busy machine. None of those says that a node is catching up.
    #[track_caller]
    pub fn audit(self) {
        let (violations, mut refusals) = self.load.audit_with_refusals(TIMEOUT);
        drop(self.end);
        let was_busy = self.was_busy.join().unwrap();
        refusals.retain(|(waited, what)| {
            let has_timed_out = !self.is_patient && *waited >= SHORT_DEADLINE;
            what.contains("catching up") || !(was_busy || has_timed_out || what.contains("keep changing"))
        });
        assert!(violations.is_empty() && refusals.is_empty(), "{refusals:#?}\n{violations:#?}");
    }
}

/// Runs `work` under a light load, and excuses no refusal. Its clients go from node to node, and write and read the same keys on all
/// shards. On a machine that other tests swamp they miss their deadlines.
pub fn refuses_nobody(cluster: &Cluster, work: impl FnOnce() + Send) {
    let (config, is_over) = (cluster.local.config(), AtomicBool::new(false));
    let keys = Vec::from_iter(config.shard_ids().map(|shard| cluster.key(shard, "light")));
    let commands = [format!("MSET {} 1", keys.join(" 1 ")), format!("MGET {}", keys.join(" "))];
    let client = || {
        let mut replies = Vec::new();
        for (_, node) in
            std::iter::repeat_with(|| config.nodes()).flatten().take_while(|_| !is_over.load(Relaxed))
        {
            if let Ok(mut connection) = Connection::open(&node.client, TIMEOUT) {
                replies.extend(commands.iter().map_while(|command| connection.call(command).ok()));
            }
            thread::sleep(Duration::from_millis(2));
        }
        replies
    };
    thread::scope(|scope| {
        let clients = [(); 3].map(|()| scope.spawn(client));
        let worked = scope.spawn(work).join();
        is_over.store(true, Relaxed);
        worked.unwrap();
        for mut replies in clients.map(|client| client.join().unwrap()) {
            assert!(replies.contains(&ok()));
            replies.retain(|reply| matches!(reply, Reply::Error(_)));
            assert_eq!(replies, []);
        }
    });
}
