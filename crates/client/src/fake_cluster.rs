//! A fake cluster, for testing clients.
//!
//! Its nodes have real sockets and real sessions, in front of one shared map in memory. There is no replication: the
//! test decides who leads and who is dead, and a hook decides the result of each transaction. So a test can drop
//! exactly one reply, or inject a bug that no real cluster should have.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Once};

use rustix::process::{Resource, getrlimit};
use skein_commands::script::{Attempt, ScriptCache, ScriptHost};
use skein_commands::{Member, NodeInfo, Request, Session, tell_of_lead};
use skein_data::{
    Answer, Key, MapStore, Part, Record, Rights, ShardId, SlotMap, Timestamp, TokenWindow, Transaction,
    apply, certify,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

/// The replicas of each shard. Node `n` is replica `n % REPLICAS` of shard `n / REPLICAS`.
pub const REPLICAS: usize = 3;

/// All the data of all shards.
#[derive(Default)]
pub struct Store {
    records: BTreeMap<Key, Record>,
    clock: u64,
}

impl Store {
    /// Runs a transaction as a correct cluster would.
    pub fn run(&mut self, transaction: &Transaction) -> Answer {
        let part = Part::from(transaction.clone());
        let verdicts = [certify(&part, TokenWindow::default(), &self.records)];
        self.clock += 1;
        let timestamp = Timestamp { counter: self.clock, shard: 0 };
        self.records.write(apply(&part, TokenWindow::default(), timestamp, &verdicts, &self.records).writes);
        Answer::of(&verdicts)
    }
}

/// What a node does after the hook has seen a transaction.
pub enum Response {
    /// Gives this answer.
    Answer(Answer),
    /// Gives the first answer under this term if the client has witnesses, and otherwise the second.
    Unconfirmed(u64, Answer, Answer),
    /// Says `REFUSED`.
    Refuse,
    /// Never answers this one.
    Withhold,
    /// Closes the connection.
    HangUp,
}

/// The state of a fake node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    /// It serves, and says that it leads under this ballot.
    Leading(u64),
    /// It serves.
    Following,
    /// It serves, and says that it has given way to this node.
    GivingWay(usize),
    /// It serves, and is a witness of this term.
    Testifying(u64),
    /// It leads under ballot 1, and a new connection may only read, as after a restart with another role for its user.
    ReadOnly,
    /// It keeps its connections and does nothing. What was sent to it runs when it wakes.
    Paused,
    /// It closes every connection.
    Dead,
}

type Hook = Box<dyn FnMut(usize, &mut Store, Transaction) -> Response + Send>;

/// A running fake cluster. It stops when it is dropped.
pub struct FakeCluster {
    shared: Arc<Shared>,
    health: watch::Sender<Vec<Health>>,
}

struct Shared {
    ports: Vec<u16>,
    accepted: Vec<AtomicUsize>,
    slots: SlotMap,
    state: Mutex<(Store, Hook)>,
}

impl FakeCluster {
    /// Starts `shards` shards, each led by its first replica. `hook` gets a node's number with each transaction.
    pub fn start(
        shards: usize,
        hook: impl FnMut(usize, &mut Store, Transaction) -> Response + Send + 'static,
    ) -> io::Result<Self> {
        grow_descriptor_table();
        let nodes = 0..shards * REPLICAS;
        let listeners = nodes.clone().map(|_| std::net::TcpListener::bind("127.0.0.1:0"));
        let listeners = listeners.collect::<io::Result<Vec<_>>>()?;
        let shared = Arc::new(Shared {
            ports: listeners
                .iter()
                .map(|listener| Ok(listener.local_addr()?.port()))
                .collect::<io::Result<_>>()?,
            accepted: nodes.clone().map(|_| AtomicUsize::new(0)).collect(),
            slots: SlotMap::even((listeners.len() / REPLICAS) as u16),
            state: Mutex::new((Store::default(), Box::new(hook))),
        });
        let at_first = |node| if node % REPLICAS == 0 { Health::Leading(1) } else { Health::Following };
        let (health, mut watcher) = watch::channel(nodes.map(at_first).collect());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        for (number, listener) in listeners.into_iter().enumerate() {
            runtime.spawn(
                Node { number, shared: shared.clone(), health: watcher.clone(), scripts: Arc::default() }
                    .listen(listener),
            );
        }
        std::thread::spawn(move || runtime.block_on(async { while watcher.changed().await.is_ok() {} }));
        Ok(Self { shared, health })
    }

    /// A node's client port.
    pub fn address(&self, node: usize) -> String {
        format!("127.0.0.1:{}", self.shared.ports[node])
    }

    /// Sets a node's state.
    pub fn set(&self, node: usize, health: Health) {
        self.health.send_modify(|nodes| nodes[node] = health);
    }

    /// How many connections a node has accepted.
    pub fn accepted(&self, node: usize) -> usize {
        self.shared.accepted[node].load(Relaxed)
    }
}

/// Linux doubles this table when it is full, and meanwhile no thread can open or accept a connection. The commands grow it
/// as they start, but a program of tests has no such place. So all its tests wait here for that, before their clocks run.
fn grow_descriptor_table() {
    const DESCRIPTORS: u64 = 16_384;
    static GROWN: Once = Once::new();
    GROWN.call_once(|| {
        let count = getrlimit(Resource::Nofile).current.map_or(DESCRIPTORS, |limit| limit.min(DESCRIPTORS));
        drop(rustix::io::fcntl_dupfd_cloexec(io::stderr(), count as i32 - 1));
    });
}

#[derive(Clone)]
struct Node {
    number: usize,
    shared: Arc<Shared>,
    health: watch::Receiver<Vec<Health>>,
    scripts: Arc<ScriptCache>,
}

impl Node {
    async fn listen(self, listener: std::net::TcpListener) -> io::Result<()> {
        listener.set_nonblocking(true)?;
        let listener = TcpListener::from_std(listener)?;
        loop {
            let (stream, _) = listener.accept().await?;
            self.shared.accepted[self.number].fetch_add(1, Relaxed);
            let (mut watched, node) = (self.clone(), self.clone());
            tokio::spawn(async move {
                tokio::select! {
                    biased;
                    () = watched.until(|health| health == Health::Dead) => {}
                    _ = node.serve(stream) => {}
                }
            });
        }
    }

    async fn until(&mut self, wanted: impl Fn(Health) -> bool) {
        self.health.wait_for(|nodes| wanted(nodes[self.number])).await.ok();
    }

    async fn serve(mut self, mut stream: TcpStream) -> io::Result<()> {
        stream.set_nodelay(true)?;
        let (mut session, mut input) = (Session::new(0), Vec::with_capacity(16 << 10));
        if self.health.borrow()[self.number] == Health::ReadOnly {
            session = Session::locked(0);
            session.receive(b"AUTH password\r\n");
            self.work(&mut session)?;
            session.consume(session.output().len());
        }
        let mut has_given_way = false;
        loop {
            tokio::select! {
                biased;
                () = self.until(|health| matches!(health, Health::GivingWay(_))), if !has_given_way => {
                    has_given_way = true;
                    tell_of_lead(&mut session, &self);
                }
                read = stream.read_buf(&mut input) => if read? == 0 {
                    return Ok(());
                }
            }
            self.until(|health| health != Health::Paused).await;
            session.receive(&std::mem::replace(&mut input, Vec::with_capacity(16 << 10)));
            while self.work(&mut session)? {
                session.consume(stream.write(session.output()).await?);
            }
        }
    }

    /// Runs the session's pending requests, and returns whether there is output to write.
    fn work(&self, session: &mut Session) -> io::Result<bool> {
        while let Some((ticket, request)) = session.poll_request(self) {
            let transaction = match request {
                Request::Run(Attempt { transaction, .. }) => transaction,
                Request::RunSlow(mut script) => {
                    script.run(self);
                    session.slow_script_ran(ticket, *script);
                    continue;
                }
                Request::Wait { .. } | Request::Listen(_) | Request::Count(_) | Request::Survey(_) => {
                    unreachable!("the client sends no such command")
                }
                Request::FindLeaders => {
                    session.leaders_found(ticket, self);
                    continue;
                }
            };
            let (store, hook) = &mut *self.shared.state.lock().expect("the hook has not panicked");
            match hook(self.number, store, transaction) {
                Response::Unconfirmed(term, answer, _) if session.is_witnessed(ticket) => {
                    session.leave_unconfirmed(ticket, term);
                    session.complete(ticket, Ok::<_, &str>(answer))
                }
                Response::Answer(answer) | Response::Unconfirmed(.., answer) => {
                    session.complete(ticket, Ok::<_, &str>(answer))
                }
                Response::Refuse => session.complete(ticket, Err("the test says so")),
                Response::Withhold => {}
                Response::HangUp => return Err(io::ErrorKind::ConnectionAborted.into()),
            }
        }
        Ok(!session.output().is_empty())
    }
}

impl ScriptHost for Node {
    fn slot_map(&self) -> &SlotMap {
        &self.shared.slots
    }

    fn monotonic_us(&self) -> u64 {
        0
    }

    fn unix_us(&self) -> u64 {
        0
    }
}

impl NodeInfo for Node {
    fn id(&self) -> &str {
        "fake-cluster"
    }

    fn role(&self) -> &str {
        if self.ballot() > 0 { "leader" } else { "follower" }
    }

    fn ballot(&self) -> u64 {
        match self.health.borrow()[self.number] {
            Health::Leading(ballot) => ballot,
            Health::ReadOnly => 1,
            _ => 0,
        }
    }

    fn testimony(&self) -> Option<[u64; 3]> {
        let Health::Testifying(term) = self.health.borrow()[self.number] else { return None };
        Some([term, (self.number % REPLICAS) as u64, REPLICAS as u64])
    }

    fn extra_info(&self) -> Vec<(&'static str, String)> {
        let has_witnesses = self.health.borrow().iter().any(|health| matches!(health, Health::Testifying(_)));
        let mut info = vec![("skein_wants_witnesses", u8::from(has_witnesses).to_string())];
        if let Health::GivingWay(heir) = self.health.borrow()[self.number] {
            info.push(("skein_leader", format!("127.0.0.1:{}", self.shared.ports[heir])));
        }
        info
    }

    fn authenticate(&self, _: &[u8], _: &[u8]) -> Option<skein_data::Permissions> {
        Some(Rights::ReadOnly.into())
    }

    fn http_address(&self) -> String {
        String::new()
    }

    fn scripts(&self) -> &ScriptCache {
        &self.scripts
    }

    fn members(&self, shard: ShardId) -> Vec<Member> {
        let ports = &self.shared.ports[usize::from(shard) * REPLICAS..][..REPLICAS];
        ports
            .iter()
            .map(|&port| Member { id: port.to_string(), host: "127.0.0.1".into(), port, cluster_port: None })
            .collect()
    }
}
