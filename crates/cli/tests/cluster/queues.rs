//! Busy queues with blocked workers, through faults.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use skein_cluster::Fault;
use skein_cluster::resp::Reply;
use skein_data::slot_of;

use crate::harness::{Cluster, eventually, skein, succeeds};

const WORKERS: usize = 8;

/// Producers are at most this far ahead, so that workers block all the time.
const BACKLOG: usize = 4;

struct Queue {
    /// The job's name is appended.
    push: String,
    pop: String,
    pushed: AtomicUsize,
    popped: Mutex<Vec<usize>>,
}

/// Ends the threads, also if the test fails.
struct Stop<'a>(&'a AtomicBool, &'a Cluster);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
        _ = self.1.local.stop();
    }
}

fn job_in(reply: &Reply) -> Option<usize> {
    match reply {
        Reply::Text(text) => text.strip_prefix("job")?.parse().ok(),
        Reply::Array(items) => items.iter().find_map(job_in),
        _ => None,
    }
}

impl Queue {
    fn done(&self) -> usize {
        self.popped.lock().unwrap().len()
    }

    fn produce(&self, cluster: &Cluster, is_over: &AtomicBool) {
        let mut producer = cluster.connect("s2a");
        while !is_over.load(Relaxed) {
            let job = self.pushed.load(Relaxed);
            if job >= self.done() + BACKLOG {
                std::thread::sleep(std::time::Duration::from_millis(1));
            } else if matches!(producer.call(&format!("{} job{job}", self.push)), Ok(Reply::Integer(_))) {
                self.pushed.fetch_add(1, Relaxed);
            }
        }
    }

    fn work(&self, cluster: &Cluster, node: &str) {
        let mut worker = cluster.connect(node);
        while let Ok(reply) = worker.call(&self.pop) {
            let job = job_in(&reply).unwrap_or_else(|| panic!("{} got {reply:?}", self.pop));
            self.popped.lock().unwrap().push(job);
        }
    }
}

/// No client's own node fails, so no reply is lost. No pop has a timeout that could make up for a lost wake-up.
#[test]
fn each_job_is_popped_once_through_a_kill_a_pause_and_a_move() {
    let (cluster, is_over) = (&Cluster::start(3), &AtomicBool::new(false));
    let [plain, second, moved, scored] =
        ["plain", "second", "moved", "scored"].map(|name| cluster.key(0, name));
    let [first, taken] = ["first", "taken"].map(|name| cluster.key(1, name));
    let queues = [
        (format!("RPUSH {plain}"), format!("BLPOP {plain} 0")),
        (format!("LPUSH {second}"), format!("BRPOP {first} {second} 0")),
        (format!("RPUSH {moved}"), format!("BLMOVE {moved} {taken} LEFT RIGHT 0")),
        (format!("ZADD {scored} 1"), format!("BZPOPMIN {scored} 0")),
    ]
    .map(|(push, pop)| Queue { push, pop, pushed: 0.into(), popped: Mutex::default() });
    let go_on = || {
        let goals = queues.each_ref().map(|queue| queue.done() + 100);
        eventually("more jobs", || queues.iter().zip(goals).all(|(queue, goal)| queue.done() >= goal));
    };
    std::thread::scope(|scope| {
        let _stop = Stop(is_over, cluster);
        let producers = queues.each_ref().map(|queue| scope.spawn(|| queue.produce(cluster, is_over)));
        for (queue, at) in queues.iter().flat_map(|queue| (0..WORKERS).map(move |at| (queue, at))) {
            scope.spawn(move || queue.work(cluster, ["s2b", "s2c"][at % 2]));
        }
        for (fault, cure) in [(Fault::Kill, Fault::Restart), (Fault::Pause, Fault::Resume)] {
            go_on();
            let [leader, ..] = cluster.replicas(0);
            cluster.fault(fault, &leader);
            go_on();
            cluster.fault(cure, &leader);
        }
        let slot = slot_of(plain.as_bytes());
        cluster.wait_until(skein_cluster::ClusterStatus::is_healthy);
        succeeds(&mut skein(cluster.local.dir(), &format!("move --slots {slot}-{slot} --to 1")));
        go_on();
        is_over.store(true, Relaxed);
        producers.into_iter().for_each(|producer| producer.join().unwrap());
        eventually("the last jobs", || queues.iter().all(|queue| queue.done() >= queue.pushed.load(Relaxed)));
    });
    for Queue { pop, pushed, popped, .. } in queues {
        let (pushed, popped) = (pushed.into_inner(), popped.into_inner().unwrap());
        println!("{pushed} jobs by {pop}");
        assert_eq!((popped.len(), BTreeSet::from_iter(popped)), (pushed, (0..pushed).collect()), "{pop}");
    }
}
