//! All the clients of one cluster, each on a thread of its own.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, PoisonError, RwLock};
use std::thread::{self, JoinHandle, sleep};
use std::time::{Duration, Instant};

use fastrand::Rng;
use skein_cluster::Config;

use crate::client::{Client, ClientContext};
use crate::history::{Answer, Clock, Operation};
use crate::workload::Workload;
use crate::{Violation, checker};

const ROAMING_CLIENTS: usize = 32;
const PINNED_CLIENTS_PER_NODE: usize = 2;
const FINAL_READERS: usize = 8;

/// Recorded traffic. A [`Round`](crate::Round) runs it under random faults; a test can bring its own.
pub struct Load {
    context: Arc<ClientContext>,
    rng: Rng,
    clients: Vec<JoinHandle<Vec<Operation>>>,
}

impl Load {
    /// Starts the clients, on a cluster that has not had such a load before.
    pub fn start(config: &Config, seed: u64) -> Self {
        Self::start_with(config, seed, false)
    }

    /// The same. Clients that are not patient give up after 200 ms or less, which has nodes refuse what waits for over 150 ms.
    pub fn start_with(config: &Config, seed: u64, is_patient: bool) -> Self {
        let context = ClientContext {
            config: RwLock::new(config.clone()),
            workload: Workload::new(config.slot_map()),
            clock: Arc::new(Clock::start()),
            commits: 0.into(),
            is_patient,
            winding_down: false.into(),
            over: false.into(),
        };
        let mut load = Self { context: Arc::new(context), rng: Rng::with_seed(seed), clients: Vec::new() };
        for _ in 0..ROAMING_CLIENTS {
            load.add_client(|client| client.run_on_any_node());
        }
        for (place, _) in config.nodes() {
            (0..PINNED_CLIENTS_PER_NODE)
                .for_each(|_| load.add_client(move |client| client.run_on_one_node(place)));
        }
        load
    }

    /// Has the clients use the servers that have replaced others.
    pub fn follow(&self, config: &Config) {
        self.context.config.write().unwrap_or_else(PoisonError::into_inner).clone_from(config);
    }

    /// How many transactions have been acknowledged so far.
    pub fn commits(&self) -> u64 {
        self.context.commits.load(Relaxed)
    }

    /// Lets the clients finish, reads everything back, and checks the history. The cluster must be serving.
    pub fn audit(self, timeout: Duration) -> Vec<Violation> {
        self.audit_with_refusals(timeout).0
    }

    /// The same, with each refusal's wait and description.
    pub fn audit_with_refusals(mut self, timeout: Duration) -> (Vec<Violation>, Vec<(Duration, String)>) {
        let deadline = Instant::now() + timeout;
        let finishes = |load: &Self| {
            while !load.is_idle() && Instant::now() < deadline {
                sleep(Duration::from_millis(10));
            }
            load.is_idle()
        };
        self.wind_down();
        let finished = finishes(&self) && {
            self.read_everything();
            finishes(&self)
        };
        let operations = self.stop();
        let mut violations = checker::check(&operations);
        if !finished {
            violations.push(Violation::new("stuck", format!("clients still waited after {timeout:?}")));
        }
        let exchanges = operations.iter().flat_map(|operation| &operation.exchanges);
        (
            violations,
            exchanges
                .filter(|it| it.answer() == Answer::Refused)
                .map(|it| (Duration::from_micros(it.ended_us - it.began_us), format!("{it:?}")))
                .collect(),
        )
    }

    pub(crate) fn clock(&self) -> Arc<Clock> {
        self.context.clock.clone()
    }

    /// Has the clients begin nothing new.
    pub(crate) fn wind_down(&self) {
        self.context.winding_down.store(true, Relaxed);
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.clients.iter().all(JoinHandle::is_finished)
    }

    /// Starts clients that read all that may have been written.
    pub(crate) fn read_everything(&mut self) {
        let reads = self.context.workload.read_everything();
        for share in reads.chunks(reads.len().div_ceil(FINAL_READERS)).map(<[_]>::to_vec) {
            self.add_client(move |client| client.read_until_answered(share.into_iter()));
        }
    }

    /// Stops the clients where they are, and returns their record.
    pub(crate) fn stop(&mut self) -> Vec<Operation> {
        self.wind_down();
        self.context.over.store(true, Relaxed);
        let mut operations: Vec<_> =
            self.clients.drain(..).flat_map(|client| crate::joined(client.join())).collect();
        operations.sort_by_key(|operation| operation.id);
        operations
    }

    fn add_client(&mut self, run: impl FnOnce(Client) -> Vec<Operation> + Send + 'static) {
        let (context, number, rng) = (self.context.clone(), self.clients.len(), self.rng.fork());
        self.clients.push(thread::spawn(move || run(Client::new(&context, number, rng))));
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.stop();
    }
}
