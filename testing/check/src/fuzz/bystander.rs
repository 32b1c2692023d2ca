//! Clients that have nothing to do with the attacks, and how long they wait.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};
use std::{fmt, io};

use skein_cluster::LocalCluster;
use skein_cluster::resp::{Connection, Reply};

use super::timeouts::PATIENCE;
use crate::Violation;

const PAUSE: Duration = Duration::from_millis(5);

/// How the bystanders fared.
#[derive(Clone, Debug, Default)]
pub struct Waits {
    /// Their requests that were answered.
    pub requests: u64,
    /// How often they were told `REFUSED`, and did.
    pub refusals: u64,
    /// The longest from first sending a request to its answer, and which request that was.
    pub longest: Duration,
    /// See [`longest`](Self::longest).
    pub slowest: String,
    /// The longest while `FLUSHALL` was being repeated. That writes their keys too, so they are no bystanders to it.
    pub longest_behind_flushes: Duration,
}

impl Waits {
    pub(super) fn add(&mut self, other: &Self) {
        self.requests += other.requests;
        self.refusals += other.refusals;
        if other.longest > self.longest {
            (self.longest, self.slowest) = (other.longest, other.slowest.clone());
        }
        self.longest_behind_flushes = self.longest_behind_flushes.max(other.longest_behind_flushes);
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { requests, refusals, slowest, .. } = self;
        let [longest, flushes] = [self.longest, self.longest_behind_flushes].map(|d| d.as_millis());
        write!(
            f,
            "bystanders had {requests} answers and {refusals} refusals, and waited up to {longest} ms ({slowest})"
        )?;
        if flushes > 0 {
            write!(f, " or {flushes} ms behind flushes")?;
        }
        Ok(())
    }
}

#[derive(Default)]
struct Shared {
    record: Mutex<(Waits, Vec<Violation>)>,
    /// Odd while flushes are being repeated.
    flood_epoch: AtomicU64,
    is_over: AtomicBool,
}

impl Shared {
    fn record(&self) -> MutexGuard<'_, (Waits, Vec<Violation>)> {
        self.record.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// They stop when this is dropped.
pub(super) struct Bystanders {
    shared: Arc<Shared>,
    /// How many times each has gone through all shards.
    laps: Vec<Arc<AtomicU64>>,
}

impl Bystanders {
    pub fn start(cluster: &LocalCluster) -> io::Result<Self> {
        let (shared, slots) = (Arc::<Shared>::default(), cluster.config().slot_map());
        let mut bystanders = Self { shared, laps: Vec::new() };
        for (_, node) in cluster.config().nodes() {
            let names = || (0_u32..).map(|number| format!("bystander:{}:{number}", node.id));
            let keys =
                (0..slots.shards()).map(|shard| names().find(|key| slots.shard_of(key.as_bytes()) == shard));
            let (keys, connection) = (keys.flatten().collect(), Connection::open(&node.client, PATIENCE)?);
            let mut bystander = Bystander { node: node.id.clone(), keys, connection, count: 0 };
            let laps = Arc::<AtomicU64>::default();
            bystanders.laps.push(laps.clone());
            bystanders.repeat(move |shared| bystander.lap(shared).map(|()| _ = laps.fetch_add(1, SeqCst)));
        }
        Ok(bystanders)
    }

    fn repeat(&self, mut step: impl FnMut(&Shared) -> io::Result<()> + Send + 'static) {
        let shared = self.shared.clone();
        thread::spawn(move || {
            while !shared.is_over.load(SeqCst) {
                if let Err(error) = step(&shared) {
                    return shared.record().1.push(Violation::new("bystander", error.to_string()));
                }
            }
        });
    }

    /// Runs something that floods the cluster with flushes.
    pub fn during_flushes<T>(&self, flood: impl FnOnce() -> T) -> T {
        self.shared.flood_epoch.fetch_add(1, SeqCst);
        let result = flood();
        self.shared.flood_epoch.fetch_add(1, SeqCst);
        result
    }

    /// Waits for the requests under way, and returns what has happened since the last call.
    pub fn take(&self) -> (Waits, Vec<Violation>) {
        let goals: Vec<_> = self.laps.iter().map(|laps| laps.load(SeqCst) + 1).collect();
        let is_behind = || self.laps.iter().zip(&goals).any(|(laps, &goal)| laps.load(SeqCst) < goal);
        while is_behind() && self.shared.record().1.is_empty() {
            sleep(PAUSE);
        }
        std::mem::take(&mut self.shared.record())
    }
}

impl Drop for Bystanders {
    fn drop(&mut self) {
        self.shared.is_over.store(true, SeqCst);
    }
}

struct Bystander {
    node: String,
    /// One on each shard.
    keys: Vec<String>,
    connection: Connection,
    count: u64,
}

impl Bystander {
    /// Writes each key and reads it back. Only a flush can have changed it, to nothing.
    fn lap(&mut self, shared: &Shared) -> io::Result<()> {
        self.count += 1;
        for key in self.keys.clone() {
            let written = self.ask(&format!("SET {key} {}", self.count), shared)?;
            let read = self.ask(&format!("GET {key}"), shared)?;
            if written != Reply::Status("OK".into())
                || ![Reply::Text(self.count.to_string()), Reply::Null].contains(&read)
            {
                return Err(io::Error::other(format!(
                    "setting {key} to {} gave {written:?}, then {read:?}",
                    self.count
                )));
            }
        }
        sleep(PAUSE);
        Ok(())
    }

    fn ask(&mut self, command: &str, shared: &Shared) -> io::Result<Reply> {
        let (started, epoch) = (Instant::now(), shared.flood_epoch.load(SeqCst));
        let mut waits = Waits { requests: 1, ..Waits::default() };
        let failed =
            |why: &dyn fmt::Debug| io::Error::other(format!("`{command}` at {}: {why:?}", self.node));
        let mut refusal = String::new();
        let reply = loop {
            match self.connection.call(command).map_err(|error| failed(&error))? {
                reply if started.elapsed() > PATIENCE => return Err(failed(&reply)),
                Reply::Error(error) if error.starts_with("REFUSED") => refusal = format!(", after {error}"),
                reply => break reply,
            }
            waits.refusals += 1;
            sleep(PAUSE);
        };
        if epoch % 2 == 1 || epoch != shared.flood_epoch.load(SeqCst) {
            waits.longest_behind_flushes = started.elapsed();
        } else {
            (waits.longest, waits.slowest) = (started.elapsed(), format!("{command}{refusal}"));
        }
        shared.record().0.add(&waits);
        Ok(reply)
    }
}
