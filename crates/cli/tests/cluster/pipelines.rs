//! Blocks that are pipelined on one connection share transactions. Each must keep its own outcome, and all their order.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use skein_check::unix_ms;
use skein_cluster::Fault;
use skein_cluster::resp::{Connection, Reply};

use crate::harness::Cluster;

const SHARDS: u16 = 3;
/// Many blocks share each of these keys.
const LOGS: usize = 30;

struct Workload {
    logs: Vec<String>,
    missing: Vec<String>,
    sent_ms: u64,
}

impl Workload {
    fn logs_of(&self, block: usize) -> [&String; 2] {
        [&self.logs[block % LOGS], &self.logs[(block + 1) % LOGS]]
    }

    fn is_declined(block: usize) -> bool {
        block.is_multiple_of(7)
    }

    /// Appends its number to logs on two shards, unless the third declines it.
    fn commands(&self, block: usize) -> [String; 6] {
        let (test, [first, second]) =
            (if Self::is_declined(block) { "EXISTS" } else { "ABSENT" }, self.logs_of(block));
        [
            "MULTI".into(),
            format!("ONCE block-{block} SENT {}", self.sent_ms),
            format!("APPEND {first} {block},"),
            format!("REQUIRE {} {test}", self.missing[(block + 2) % 3]),
            format!("APPEND {second} {block},"),
            "EXEC".into(),
        ]
    }

    /// Sends blocks in one pipeline, and returns the reply to each `EXEC`.
    fn send(&self, connection: &mut Connection, blocks: &[usize]) -> Vec<Reply> {
        let commands: Vec<_> = blocks.iter().flat_map(|&block| self.commands(block)).collect();
        connection.pipeline(&commands).unwrap().into_iter().skip(5).step_by(6).collect()
    }

    /// All logs at one instant, unless the read is refused.
    fn read(&self, connection: &mut Connection) -> Option<Vec<Vec<usize>>> {
        let Reply::Array(logs) = connection.call(&format!("MGET {}", self.logs.join(" "))).unwrap() else {
            return None;
        };
        let parse = |log: &Reply| match log {
            Reply::Text(text) => text.split_terminator(',').map(|block| block.parse().unwrap()).collect(),
            _ => Vec::new(),
        };
        Some(logs.iter().map(parse).collect())
    }

    /// The logs after these blocks, in this order.
    fn after(&self, blocks: &[usize]) -> Vec<Vec<usize>> {
        let of = |log| blocks.iter().copied().filter(|&block| self.logs_of(block).contains(&log)).collect();
        self.logs.iter().map(of).collect()
    }
}

#[test]
fn pipelined_blocks_keep_their_outcomes_and_their_order_while_leaders_die() {
    let cluster = Cluster::start(SHARDS);
    let key = |name: &str, number: usize| cluster.key(number as u16 % SHARDS, &format!("{name}{number}"));
    let workload = Workload {
        sent_ms: unix_ms(),
        logs: (0..LOGS).map(|number| key("log", number)).collect(),
        missing: (0..3).map(|number| key("missing", number)).collect(),
    };
    let [_, delegate, observer] = cluster.replicas(0);
    let (load, is_done) = (cluster.load(), AtomicBool::new(false));
    let (mut writer, mut reader, mut replies) =
        (cluster.connect(&delegate), cluster.connect(&observer), Vec::new());
    let snapshots = thread::scope(|scope| {
        let faults = scope.spawn(|| {
            for (fault, undo, shard) in [(Fault::Kill, Fault::Restart, 1), (Fault::Pause, Fault::Resume, 2)] {
                let [leader, ..] = cluster.replicas(shard);
                cluster.fault(fault, &leader);
                cluster.wait_until(|status| status.leader(shard).is_some_and(|new| new.id != leader));
                cluster.fault(undo, &leader);
            }
        });
        let snapshots = scope.spawn(|| {
            let reads = std::iter::repeat_with(|| workload.read(&mut reader));
            reads.take_while(|_| !is_done.load(Relaxed)).flatten().take(2_000).collect::<BTreeSet<_>>()
        });
        while !faults.is_finished() || replies.len() < 2_000 {
            replies.extend(workload.send(&mut writer, &Vec::from_iter(replies.len()..replies.len() + 500)));
        }
        is_done.store(true, Relaxed);
        snapshots.join().unwrap()
    });

    let answered = Vec::from_iter((0..replies.len()).filter(|&block| !replies[block].is_error("REFUSED")));
    for &block in &answered {
        let is_right = match Workload::is_declined(block) {
            true => replies[block].is_error("DECLINED"),
            false => matches!(replies[block], Reply::Array(_)),
        };
        assert!(is_right, "block {block} got {:?}", replies[block]);
    }
    let committed = Vec::from_iter(answered.iter().copied().filter(|&block| !Workload::is_declined(block)));
    assert!(snapshots.len() > 1, "the observer saw no change");
    for snapshot in snapshots {
        let seen = snapshot.iter().map(Vec::len).sum::<usize>() / 2;
        assert!(
            snapshot == workload.after(&committed[..seen]),
            "a read saw no prefix of the pipeline: {snapshot:?}"
        );
    }
    // A resend gets the same answers, and changes nothing.
    cluster.audit(load);
    for (block, reply) in
        answered.iter().zip(workload.send(&mut writer, &answered[..1_000.min(answered.len())]))
    {
        assert!(reply == replies[*block] || reply.is_error("REFUSED"), "block {block} now gets {reply:?}");
    }
    let last = std::iter::repeat_with(|| workload.read(&mut reader)).flatten().next();
    assert!(last == Some(workload.after(&committed)), "the logs are not those of the blocks that committed");
}
