//! Measures how much the machine holds a cluster up, so that a verdict on speed can tell a slow Skein from a busy machine.
//!
//! Nothing here asks a node. So a node that sleeps, waits for a timer or computes for too long gets no excuse.

use std::collections::{HashMap, VecDeque};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex, PoisonError};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};
use std::{fmt, io};

use skein_cluster::LocalCluster;

const PAUSE: Duration = Duration::from_millis(5);

/// Waits for cores are summed over about a quarter of a second, which is so many samples.
const SAMPLES: usize = 10;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(25);

/// A third of the silence after which followers may elect another leader.
const CALM: Duration = Duration::from_millis(20);

/// The worst that the machine has done in some time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Hindrance {
    /// How late a sleeping thread woke.
    wake: Duration,
    /// How long a small write took to sync on the nodes' disk.
    sync: Duration,
    /// How much of a quarter of a second one thread waited for a core, or one virtual core for its host.
    core: Duration,
}

impl Hindrance {
    /// Whether the cluster has had free cores and a disk that keeps up.
    pub fn is_slight(self) -> bool {
        self.wake.max(self.sync).max(self.core) <= CALM
    }

    pub(crate) fn add(&mut self, Self { wake, sync, core }: Self) {
        *self = Self { wake: self.wake.max(wake), sync: self.sync.max(sync), core: self.core.max(core) };
    }
}

impl fmt::Display for Hindrance {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [wake, sync, core] = [self.wake, self.sync, self.core].map(|it| it.as_millis());
        write!(
            f,
            "the machine took up to {wake} ms to wake a thread, {sync} ms to sync and {core} ms to find a core"
        )
    }
}

/// Measures until it is dropped.
pub struct HindranceMeter(Vec<Arc<Mutex<Readings>>>);

#[derive(Default)]
struct Readings {
    worst: Hindrance,
    count: u64,
    error: Option<io::Error>,
}

impl HindranceMeter {
    /// Watches this process, and the nodes that run now.
    pub fn start(cluster: &LocalCluster) -> io::Result<Self> {
        let nodes = cluster.config().nodes().filter_map(|(_, node)| cluster.pid(&node.id));
        let pids = Vec::from_iter(nodes.chain([std::process::id()]));
        let file = File::create(cluster.dir().join("sync-control"))?;
        let mut samples = VecDeque::from([waits_for_cores(&pids)]);
        let wake = repeat(|| {
            let started = Instant::now();
            sleep(PAUSE);
            Ok(Hindrance { wake: started.elapsed().saturating_sub(PAUSE), ..Hindrance::default() })
        });
        let sync = repeat(move || {
            sleep(PAUSE);
            let started = Instant::now();
            file.write_all_at(&[1; 4096], 0).and_then(|()| file.sync_data())?;
            Ok(Hindrance { sync: started.elapsed(), ..Hindrance::default() })
        });
        let core = repeat(move || {
            sleep(SAMPLE_INTERVAL);
            let sample = waits_for_cores(&pids);
            let core = longest_between(&samples[0], &sample);
            samples.push_back(sample);
            samples.drain(..samples.len().saturating_sub(SAMPLES));
            Ok(Hindrance { core, ..Hindrance::default() })
        });
        Ok(Self(vec![wake, sync, core]))
    }

    /// The worst since the last call. It waits for the measurements under way, since those may be the longest.
    pub fn take(&self) -> io::Result<Hindrance> {
        let mut worst = Hindrance::default();
        for readings in &self.0 {
            let lock = || readings.lock().unwrap_or_else(PoisonError::into_inner);
            let count = lock().count;
            while lock().count == count {
                sleep(PAUSE);
            }
            lock().error.take().map_or(Ok(()), Err)?;
            worst.add(std::mem::take(&mut lock().worst));
        }
        Ok(worst)
    }
}

fn repeat(mut measure: impl FnMut() -> io::Result<Hindrance> + Send + 'static) -> Arc<Mutex<Readings>> {
    let readings = Arc::<Mutex<Readings>>::default();
    let wanted = Arc::downgrade(&readings);
    thread::spawn(move || {
        while let (result, Some(readings)) = (measure(), wanted.upgrade()) {
            let mut readings = readings.lock().unwrap_or_else(PoisonError::into_inner);
            readings.count += 1;
            match result {
                Ok(hindrance) => readings.worst.add(hindrance),
                Err(error) => readings.error = Some(error),
            }
        }
    });
    readings
}

/// How long each thread and each virtual core has been kept from running so far.
type Sample = HashMap<String, Duration>;

fn waits_for_cores(pids: &[u32]) -> Sample {
    let field = |line: &str, at| line.split_whitespace().nth(at)?.parse::<u64>().ok();
    let threads = pids.iter().flat_map(|pid| fs::read_dir(format!("/proc/{pid}/task"))).flatten().flatten();
    let mut sample = Sample::from_iter(threads.filter_map(|thread| {
        let waited_ns = field(&fs::read_to_string(thread.path().join("schedstat")).ok()?, 1)?;
        Some((thread.file_name().into_string().ok()?, Duration::from_nanos(waited_ns)))
    }));
    let stat = fs::read_to_string("/proc/stat").ok().filter(|_| !sample.is_empty()).unwrap_or_default();
    // The first line has the sum of all cores.
    let cores = stat.lines().skip(1).filter(|line| line.starts_with("cpu"));
    sample.extend(cores.filter_map(|line| {
        Some((line.split(' ').next()?.to_owned(), Duration::from_millis(10 * field(line, 8)?)))
    }));
    sample
}

/// If the kernel does not tell, a thread may have waited all the time.
fn longest_between(earlier: &Sample, later: &Sample) -> Duration {
    let waits =
        later.iter().map(|(name, sum)| sum.saturating_sub(earlier.get(name).copied().unwrap_or_default()));
    waits.max().unwrap_or(SAMPLE_INTERVAL * SAMPLES as u32)
}

#[test]
fn one_starved_thread_is_a_hindrance_and_so_is_a_silent_kernel() {
    let sample = |waits_ms: &[u64]| {
        Sample::from_iter(
            waits_ms.iter().zip(0..).map(|(&ms, id)| (format!("{id}"), Duration::from_millis(ms))),
        )
    };
    let is_slight = |later| {
        Hindrance { core: longest_between(&sample(&[900, 0]), &sample(later)), ..Hindrance::default() }
            .is_slight()
    };
    assert_eq!(
        [&[915, 15, 15][..], &[900, 30], &[900, 0, 30], &[]].map(is_slight),
        [true, false, false, false]
    );
}
