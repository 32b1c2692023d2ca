//! Threads for the scripts that take more than about a millisecond.
//!
//! They run at a lower priority, and only while there is work. Each connection has one such run at a time.
//!
//! A run cannot be suspended. So each is first a **brief** one, of about 20 ms at most, and only a script that needs more
//! starts again as a **long** run. Long runs never take all the threads, so runaway scripts do not keep others out.
//!
//! Nor do they keep other long runs out. A run is a **suspect** if the last long run of its connection, or of its script, has used up
//! its steps. Suspects go last, and leave one thread for long runs to the others.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use skein_commands::SlowScript;
use skein_commands::script::ScriptHost;

use crate::clock::monotonic_us;

/// A long run may hold a script's whole memory limit and several copies of its reply, so their number follows the node's
/// memory.
const MEMORY_BYTES_PER_LONG_RUN: u64 = 128 << 20;
const LONG_RUNS: RangeInclusive<usize> = 2..=8;
/// The threads that long runs leave to brief ones.
const SPARE_THREADS: usize = 2;

/// Runs are refused while this many large results per long run have not been taken by their connections.
const PERMITS_PER_LONG_RUN: usize = 8;

/// The most runaway scripts that are remembered.
const MAX_RUNAWAYS: usize = 256;

/// A run is refused once it has waited this long for a thread, unless it is a long one that is next in line for one, and no suspect.
const MAX_BRIEF_WAIT_US: u64 = 700_000;
const MAX_LONG_WAIT_US: u64 = 100_000;

/// A thread waits this long for further work. A new one would have to build an interpreter, and compile the script again.
const LINGER: Duration = Duration::from_millis(250);

/// Receives the script after its run, or `None` if it was refused.
type Done = Box<dyn FnOnce(Option<Box<SlowScript>>) + Send>;

/// The node as the script's frontend knew it. An older map of slots would not do.
type Host = Arc<dyn ScriptHost + Send + Sync>;

pub(super) struct SlowScripts(Arc<Mutex<Pool>>);

struct Pool {
    queues: Queues<(Box<SlowScript>, Host, Done)>,
    runaways: Runaways,
    /// Each large result holds a clone until its connection has taken it.
    permits: Arc<()>,
    /// The threads that wait here do not count as running.
    idle: Arc<Condvar>,
}

/// The waiting runs, each with its time of arrival.
struct Queues<T> {
    long: VecDeque<(u64, T)>,
    suspects: VecDeque<(u64, T)>,
    brief: VecDeque<(u64, T)>,
    /// Brief runs of connections whose last run was long. They come last, so that many runaways delay nobody else.
    after_long: VecDeque<(u64, T)>,
    threads: usize,
    long_runs: usize,
    /// How many of those are of suspects.
    suspect_runs: usize,
    most_long_runs: usize,
}

/// What a thread is to do with a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Turn {
    Brief,
    Long,
    Suspect,
    Refuse,
}

impl<T> Queues<T> {
    fn new(most_long_runs: usize) -> Self {
        let (long, suspects, brief, after_long) = Default::default();
        Self { long, suspects, brief, after_long, threads: 0, long_runs: 0, suspect_runs: 0, most_long_runs }
    }

    fn most_threads(&self) -> usize {
        self.most_long_runs + SPARE_THREADS
    }

    fn next(&mut self, now_us: u64) -> Option<(Turn, T)> {
        // While threads are to spare, a run has waited only for the CPU, and refusing it would make room for nobody.
        let (is_saturated, is_long_saturated) =
            (self.threads >= self.most_threads(), self.long_runs + 1 >= self.most_long_runs);
        let overdue = |queue: &mut VecDeque<(u64, T)>, is_full: bool, wait_us| {
            queue.pop_front_if(|(arrived_us, _)| is_full && now_us > *arrived_us + wait_us)
        };
        let is_long_allowed = self.long_runs < self.most_long_runs;
        let is_suspect_allowed = is_long_allowed && self.suspect_runs + 1 < self.most_long_runs;
        let are_suspects_too_many = self.suspects.len() > usize::from(is_suspect_allowed);
        // The runs in progress may be runaways that nobody knows yet. So one for each thread waits until they end.
        let surplus = self.long.get(self.most_long_runs).filter(|_| is_long_saturated);
        let has_overdue_surplus =
            surplus.is_some_and(|(arrived_us, _)| now_us > arrived_us + MAX_LONG_WAIT_US);
        let refused = overdue(&mut self.brief, is_saturated, MAX_BRIEF_WAIT_US)
            .or_else(|| overdue(&mut self.after_long, is_saturated, MAX_BRIEF_WAIT_US))
            .or_else(|| overdue(&mut self.suspects, are_suspects_too_many, MAX_LONG_WAIT_US))
            .or_else(|| has_overdue_surplus.then(|| self.long.remove(self.most_long_runs))?);
        if let Some((_, run)) = refused {
            Some((Turn::Refuse, run))
        } else if let Some((_, run)) = self.long.pop_front_if(|_| is_long_allowed) {
            self.long_runs += 1;
            Some((Turn::Long, run))
        } else if let Some((_, run)) = self.suspects.pop_front_if(|_| is_suspect_allowed) {
            (self.long_runs, self.suspect_runs) = (self.long_runs + 1, self.suspect_runs + 1);
            Some((Turn::Suspect, run))
        } else {
            self.brief.pop_front().or_else(|| self.after_long.pop_front()).map(|(_, run)| (Turn::Brief, run))
        }
    }
}

impl Pool {
    fn queue_long_run(&mut self, run: (Box<SlowScript>, Host, Done)) {
        let is_suspect = run.0.ran_away() || self.runaways.0.contains(&run.0.digest());
        let queue = if is_suspect { &mut self.queues.suspects } else { &mut self.queues.long };
        queue.push_back((monotonic_us(), run));
    }
}

/// The digests of the scripts whose last long run has used up its steps, the latest first.
#[derive(Default)]
struct Runaways(VecDeque<[u8; 20]>);

impl Runaways {
    fn note(&mut self, digest: [u8; 20], ran_away: bool) {
        self.0.retain(|other| *other != digest);
        if ran_away {
            self.0.push_front(digest);
            self.0.truncate(MAX_RUNAWAYS);
        }
    }
}

impl SlowScripts {
    pub fn new(memory_bytes: u64) -> Self {
        let most_long_runs =
            ((memory_bytes / MEMORY_BYTES_PER_LONG_RUN) as usize).clamp(*LONG_RUNS.start(), *LONG_RUNS.end());
        let (runaways, permits, idle) = Default::default();
        let pool = Pool { queues: Queues::new(most_long_runs), runaways, permits, idle };
        Self(Arc::new(Mutex::new(pool)))
    }

    pub fn run(&self, script: Box<SlowScript>, host: Host, done: Done) {
        let mut pool = self.0.lock();
        if pool.queues.threads < pool.queues.most_threads() {
            let shared = self.0.clone();
            let spawn = || thread::Builder::new().name("script".into()).spawn(move || work(&shared));
            pool.queues.threads += usize::from(pool.idle.notify_one() || spawn().is_ok());
        }
        if pool.queues.threads == 0 {
            drop(pool);
            return done(None);
        }
        let Queues { brief, after_long, .. } = &mut pool.queues;
        let queue = if script.follows_long_run() { after_long } else { brief };
        queue.push_back((monotonic_us(), (script, host, done)));
    }
}

fn work(shared: &Mutex<Pool>) {
    lower_priority();
    loop {
        let mut pool = shared.lock();
        let Some((turn, (mut script, host, done))) = pool.queues.next(monotonic_us()) else {
            pool.queues.threads -= 1;
            if pool.idle.clone().wait_for(&mut pool, LINGER).timed_out() {
                return;
            }
            continue;
        };
        let permits = pool.permits.clone();
        let has_room = Arc::strong_count(&permits) <= PERMITS_PER_LONG_RUN * pool.queues.most_long_runs;
        drop(pool);
        let is_refused = turn == Turn::Refuse || !has_room;
        if matches!(turn, Turn::Long | Turn::Suspect) {
            if !is_refused {
                script.run(&*host);
                shared.lock().runaways.note(script.digest(), script.ran_away());
            }
            let queues = &mut shared.lock().queues;
            queues.long_runs -= 1;
            queues.suspect_runs -= usize::from(turn == Turn::Suspect);
        } else if !is_refused && !script.run_briefly(&*host) {
            shared.lock().queue_long_run((script, host, done));
            continue;
        }
        script.take_permit(&permits);
        done((!is_refused).then_some(script));
    }
}

/// Lets the node's other threads go first when cores are short. Only on Linux does a thread have a priority of its own.
pub(crate) fn lower_priority() {
    #[cfg(target_os = "linux")]
    {
        use rustix::process::{getpid, getpriority_process, setpriority_process};

        // Relative to the main thread, for this one may have inherited a lowered priority.
        let _ = getpriority_process(Some(getpid())).and_then(|nice| setpriority_process(None, nice + 10));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runaway_scripts_leave_threads_to_other_connections_which_go_first() {
        let mut queues = Queues::new(2);
        queues.long.extend([(0, "runaway"); 30]);
        queues.after_long.extend([(0, "next runaway"); 30]);
        queues.brief.push_back((1, "ordinary"));
        let turns: Vec<_> = (0..queues.most_threads()).filter_map(|_| queues.next(2)).collect();
        let (long, brief) = ((Turn::Long, "runaway"), |name| (Turn::Brief, name));
        assert_eq!(turns, [long, long, brief("ordinary"), brief("next runaway")]);
    }

    #[test]
    fn suspects_leave_a_thread_for_long_runs_and_go_last() {
        let mut queues = Queues::new(3);
        queues.suspects.extend([(0, "runaway"); 30]);
        assert_eq!(std::iter::from_fn(|| queues.next(1)).count(), 2);
        queues.long.extend([(1, "honest"); 2]);
        assert_eq!([queues.next(2), queues.next(2)], [Some((Turn::Long, "honest")), None]);
        (queues.long_runs, queues.suspect_runs) = (2, 1);
        assert_eq!(queues.next(3), Some((Turn::Long, "honest")));
    }

    #[test]
    fn one_long_run_may_wait_for_each_thread() {
        let mut queues = Queues { threads: 4, long_runs: 2, ..Queues::new(2) };
        queues.long.extend([(0, "first"), (0, "second"), (0, "third")]);
        assert_eq!(queues.next(MAX_LONG_WAIT_US), None);
        assert_eq!(queues.next(MAX_LONG_WAIT_US + 1), Some((Turn::Refuse, "third")));
        assert_eq!(queues.next(10_000_000), None);
    }

    #[test]
    fn a_script_is_a_runaway_until_a_long_run_of_it_ends_well() {
        let mut runaways = Runaways::default();
        [1, 2, 1].into_iter().for_each(|script| runaways.note([script; 20], true));
        runaways.note([2; 20], false);
        assert_eq!(runaways.0, [[1; 20]]);
    }

    #[test]
    fn a_long_run_outlasts_the_runaways_before_it() {
        let mut queues = Queues { threads: 2, long_runs: 1, ..Queues::new(2) };
        queues.long.push_back((0, "honest"));
        assert_eq!(queues.next(1_000_000), Some((Turn::Long, "honest")));
    }

    #[test]
    fn a_brief_run_may_wait_longer_than_a_long_one() {
        let mut queues = Queues { threads: 4, long_runs: 2, ..Queues::new(2) };
        queues.suspects.push_back((0, "long"));
        queues.brief.push_back((0, "brief"));
        queues.after_long.push_back((0, "late"));
        assert_eq!(queues.next(MAX_LONG_WAIT_US + 1), Some((Turn::Refuse, "long")));
        assert_eq!(queues.next(MAX_LONG_WAIT_US + 1), Some((Turn::Brief, "brief")));
        assert_eq!(queues.next(MAX_BRIEF_WAIT_US + 1), Some((Turn::Refuse, "late")));
    }

    #[test]
    fn no_run_is_refused_while_threads_are_to_spare() {
        let mut queues = Queues { threads: 2, ..Queues::new(2) };
        queues.long.push_back((0, "long"));
        queues.brief.push_back((0, "brief"));
        assert_eq!(queues.next(u64::MAX), Some((Turn::Long, "long")));
        assert_eq!(queues.next(u64::MAX), Some((Turn::Brief, "brief")));
    }
}
