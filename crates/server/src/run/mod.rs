//! Starting and stopping a node.

mod first_start;
mod joining;
mod old_levels;
mod ports;
mod reload;
mod spare;
mod stopping;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use skein_config::{Config, RESTARTING_FILE};
use skein_disk::{Disk, DiskState, ForceApply, Host};
use skein_protocol::{Replica, Settings};
use skein_storage::{DataDir, Loaded, Reader};
use skein_trust::Keys;

pub use self::joining::join;
use self::ports::Listeners;
pub use self::spare::Spare;
use crate::disk_host::DiskHost;
use crate::error::Error;
use crate::event_loop::{self, EventLoop, Inboxes};
use crate::folder::DataFolder;
use crate::frontend::{self, Frontend, FrontendMail, Frontends, SessionHost};
use crate::key_counts::KeyCounts;
use crate::membership::Membership;
use crate::monitoring::files::FileWatch;
use crate::monitoring::readers::Readers;
use crate::monitoring::{Observer, monitor};
use crate::net::connector::Connector;
use crate::net::{Links, Peers};
use crate::replica_handle::ReplicaHandle;
use crate::seals::Seals;
use crate::security::Security;
use crate::settings::settings;
use crate::shutdown::Shutdown;
use crate::stats::Stats;
use crate::time_note::{self, TimeNote};
use crate::worker::{Inbox, Poller, Spawner, Worker};
use crate::{clock, http};

/// For reads that wait for the disk, and snapshots. They are started as needed.
const BLOCKING_THREADS: usize = 32;

/// Runs the node `id` on the folder `data`, until it gets SIGTERM or SIGINT or cannot go on. The process must end
/// when this returns: the node's threads stop where they are, as in a crash, which it is built to survive.
///
/// It makes `data` the process's working directory. `config` was read from `config_path`.
pub fn run(
    mut config: Config,
    config_path: &Path,
    id: &str,
    data: &Path,
    security: Security,
    seals: Seals,
) -> Result<(), Error> {
    let (seals, displaced) = (seals.checked()?, spare::take_place(&mut config, config_path, id));
    let unconfirmed = spare::places(&config, config_path);
    // The setting is this machine's alone, and earlier releases could not read a config that has it.
    if !std::mem::take(&mut config.all_local_users) && matches!(security, Security::LoopbackOnly) {
        crate::net::local_users::shut_out_others().map_err(Error::CallersUnknown)?;
    }
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .max_blocking_threads(BLOCKING_THREADS)
        .build()?;
    let result = runtime.block_on(serve(config, id, data, security, seals, displaced, unconfirmed));
    // Threads that still run would panic if they found it shut down.
    std::mem::forget(runtime);
    result
}

async fn serve(
    config: Config,
    id: &str,
    data: &Path,
    security: Security,
    seals: Seals,
    displaced: Option<skein_config::NodeConfig>,
    unconfirmed: Vec<skein_protocol::NodeId>,
) -> Result<(), Error> {
    let ((me, own), hangups) = (config.find(id)?, reload::catch_hangups()?);
    let keys = security.keys(&config, me, own)?.map(Arc::new);
    let is_rolling = take_restarting_file(data);
    let (folder, dir) = DataFolder::enter(data, &config, me, own)?;
    let mut signals = stopping::catch_signals()?;

    // The handles through which the threads will reach each other.
    let pollers = Pollers::new(config.io_threads)?;
    let ((mailbox, inbox), (link_mailbox, link_inbox)) =
        (pollers.event_loop.mailbox(), pollers.event_loop.mailbox());
    let (frontend_mailboxes, frontend_inboxes) = pollers.of_frontends().iter().map(Poller::mailbox).unzip();
    let frontends = Arc::new(Frontends::new(frontend_mailboxes, config.memory.as_u64()));
    let membership = Arc::new(Membership::load(me, own.clone(), config.clone(), dir.clone()));
    membership.withhold_until_told(unconfirmed);
    keys.iter().try_for_each(|keys| crate::net::revocations::recall(&dir, keys))?;
    let ((shutdown, mut ended), stats) = (Shutdown::new(), Arc::<Stats>::default());
    let connector = Arc::new(Connector::new(
        membership.clone(),
        keys.clone(),
        link_mailbox,
        stats.clone(),
        shutdown.clone(),
    ));
    let replica = Arc::new(ReplicaHandle::new(me.shard, mailbox.clone()));
    let host = Arc::new(DiskHost::new(connector.clone(), replica, frontends, stats, shutdown.clone()));

    let is_checked = ports::try_check_not_running(&connector).await?;
    let Listeners { clients, peers, http } = Listeners::open(membership.own(), is_rolling)?;
    folder.check_place(&membership, &dir).and_then(|()| membership.check_not_replaced())?;
    old_levels::leave(&connector, &seals).await?;

    let observer = Arc::new(Observer {
        membership: membership.clone(),
        connector: connector.clone(),
        event_loop: mailbox,
        frontends: host.frontends.clone(),
        stats: host.stats.clone(),
        disk: host.state.clone(),
        shutdown,
        keys: keys.clone(),
        store: Default::default(),
        report: Default::default(),
        readers: Readers::start(&dir, config.keep_changes),
    });
    host.state.keep_changes_ms.store(config.keep_changes.as_millis() as u64, Relaxed);
    tokio::spawn(reload::on_hangups(observer.clone(), hangups));
    displaced.into_iter().for_each(|old| first_start::hide_until_wanted(observer.clone(), old));
    // Loading can take long, and a liveness probe must be answered meanwhile.
    tokio::spawn(http::serve(observer.clone(), security, keys.clone(), http));

    let (replica, disk, reader) = tokio::select! {
        biased;
        opened = check_and_open(is_checked, &host, &dir, &folder, seals) => opened?,
        never = clients.refuse_if_slow(&observer) => match never {},
        () = stopping::signalled(&mut signals) => return Ok(()),
    };
    let inboxes = (Inboxes { replica: inbox, links: link_inbox }, frontend_inboxes);
    let (time_note, store) = (TimeNote::start(dir.clone()), observer.store.get_or_init(|| reader));
    let readers = (store.clone(), KeyCounts::new(connector.clone(), host.stats.clone(), store.clone()));
    start_threads(&host, (replica, time_note), disk, readers.clone(), keys, pollers, inboxes)?;

    let accepting = tokio::spawn(clients.serve(observer.clone()));
    tokio::spawn(monitor::run(observer.clone(), FileWatch::start(store.clone(), folder, dir.quarantine())?));
    tokio::spawn(ports::accept_peers(peers, host, readers, observer.clone()));
    connector.join();
    tokio::spawn(stopping::on_signal(observer.clone(), signals, accepting));
    let result = ended.recv().await.unwrap_or(Ok(()));
    off_main_thread(move || mark_for_next_start(&dir, &observer.disk, result)).await?
}

/// Returns whether there was one. The folder has not been checked yet, so a file that holds anything is somebody else's.
fn take_restarting_file(data: &Path) -> bool {
    let path = data.join(RESTARTING_FILE);
    path.symlink_metadata().is_ok_and(|file| file.len() == 0) && std::fs::remove_file(path).is_ok()
}

/// Has the next start set the data aside, or keep clients out at first, if the node has ended for a reason that calls for it.
fn mark_for_next_start(dir: &DataDir, disk: &DiskState, result: Result<(), Error>) -> Result<(), Error> {
    if result.as_ref().is_err_and(Error::needs_restart) {
        disk.seal.get().inspect(|seal| seal.set(None));
    }
    match &result {
        Err(Error::Diverged(_)) => dir.mark_foreign()?,
        Err(error) if error.is_damage() => dir.mark_damaged()?,
        // It restarts without the file too, as it must on a full disk.
        Err(Error::RestartAsked) => drop(std::fs::write(RESTARTING_FILE, "")),
        _ => {}
    }
    result
}

/// For file calls, which may hang. They get a thread of their own, since those of the pool may all be halted.
async fn off_main_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> std::io::Result<T> {
    let (reply, result) = tokio::sync::oneshot::channel();
    std::thread::Builder::new().name("data-folder".into()).spawn(move || drop(reply.send(work())))?;
    result.await.map_err(std::io::Error::other)
}

async fn check_and_open(
    is_checked: bool,
    host: &Arc<DiskHost>,
    dir: &DataDir,
    folder: &DataFolder,
    seals: Seals,
) -> Result<(Replica, Disk, Reader), Error> {
    if !is_checked {
        tracing::warn!("waits for its own name to be looked up; check the name servers");
        ports::check_not_running(&host.connector).await?;
    }
    let (host, dir, folder) = (host.clone(), dir.clone(), folder.clone());
    off_main_thread(move || open(&host, &dir, &folder, &seals)).await?
}

/// Loads the log and the store, recovers the replica from them, and starts the disk threads.
fn open(
    host: &Arc<DiskHost>,
    dir: &DataDir,
    folder: &DataFolder,
    seals: &Seals,
) -> Result<(Replica, Disk, Reader), Error> {
    let membership = &host.connector.membership;
    let (host, memory_bytes) = (host.clone() as Arc<dyn Host>, membership.config.memory.as_u64());
    let reserve = dir.reserve();
    let seal = seals.open(membership)?;
    let Loaded { mut log, stored, reader, writer, checkpoint } = skein_disk::load(&host, dir, memory_bytes)?;
    let sealed_epoch = log.attach_seal(seal, &stored);
    let (kept_seals, seal_claim) = (log.seal().kept(), log.seal().claim());
    tracing::info!(id = membership.own().id, data = %folder.path.display(), checkpoint = checkpoint.position.index, blocks = stored.blocks.len(), resumes = sealed_epoch.is_some(), "started");

    let nonce = getrandom::u64().map_err(|error| std::io::Error::other(error.to_string()))?;
    let checkpoint = (checkpoint.position.index > 0).then_some(&checkpoint);
    let required_moves = crate::moves_note::read(dir)?;
    let settings = Settings {
        sealed_epoch,
        kept_seals,
        seal_claim,
        required_moves,
        id_salt: nonce,
        ..settings(membership)
    };
    let time = time_note::read(dir);
    let mut replica = Replica::new(membership.me, settings, stored, checkpoint, nonce, clock::now());
    time.into_iter().for_each(|(origin, reading)| replica.resume_time(origin, reading));
    crate::witness_note::read(dir).into_iter().for_each(|finding| replica.resume_finding(finding));
    let path = Path::new(ForceApply::FILE);
    let force_apply = ForceApply::read(path)
        .map_err(|cause| Error::OperatorFile { path: folder.full_path(path), cause })?;
    let disk = Disk::start(&host, dir, log, reader.clone(), writer, reserve, force_apply)?;
    host.state().store.get_or_init(|| reader.clone());
    Ok((replica, disk, reader))
}

/// One for each polling thread. They exist before their threads do, so that mailboxes can be handed out.
struct Pollers {
    event_loop: Poller,
    io_threads: Vec<Poller>,
}

impl Pollers {
    fn new(io_threads: usize) -> std::io::Result<Self> {
        let io_threads = (0..io_threads).map(|_| Poller::new()).collect::<Result<_, _>>()?;
        Ok(Self { event_loop: Poller::new()?, io_threads })
    }

    /// The poller of each frontend.
    fn of_frontends(&self) -> &[Poller] {
        if self.io_threads.is_empty() { std::slice::from_ref(&self.event_loop) } else { &self.io_threads }
    }
}

/// Starts the I/O threads and the event loop.
fn start_threads(
    host: &DiskHost,
    (replica, time_note): (Replica, TimeNote),
    disk: Disk,
    (store, key_counts): (Reader, Arc<KeyCounts>),
    keys: Option<Arc<Keys>>,
    pollers: Pollers,
    (inboxes, frontend_inboxes): (Inboxes, Vec<Inbox<FrontendMail>>),
) -> std::io::Result<()> {
    let DiskHost { connector, stats, shutdown, .. } = host;
    let spawner = Spawner { batching_delay: Arc::default(), shutdown: shutdown.clone() };
    let prefetcher = disk.start_prefetcher()?;

    let (membership, mut scripts) =
        (connector.membership.clone(), skein_commands::script::ScriptCache::default());
    scripts.hot_keys.prefers_lines = membership.config.delivery == skein_protocol::Order::Total;
    let handles = frontend::Handles {
        host: Arc::new(SessionHost {
            slots: membership.config.slot_map(),
            membership,
            keys,
            stats: stats.clone(),
            replica: host.replica.clone(),
            store,
            scripts: Arc::new(scripts),
            key_counts,
            traffic: host.frontends.traffic.clone(),
            runtime: connector.runtime.clone(),
            wide_pipelines: Arc::default(),
            subscribers: host.frontends.subscribers.clone(),
        }),
        frontends: host.frontends.clone(),
        replica: host.replica.clone(),
        prefetcher: prefetcher.clone(),
    };
    let mut frontends = Vec::new();
    for (number, (poller, inbox)) in pollers.of_frontends().iter().zip(frontend_inboxes).enumerate() {
        frontends.push(Frontend::new(number, handles.clone(), poller.registry()?, inbox));
    }
    let mut frontends = frontends.into_iter();
    let boxed = frontends.by_ref().map(|frontend| Box::new(frontend) as Box<dyn Worker + Send>);
    let mut workers: Vec<_> = pollers.io_threads.into_iter().zip(boxed).collect();

    let handles = event_loop::Handles {
        replica: host.replica.clone(),
        frontends: host.frontends.clone(),
        connector: connector.clone(),
        stats: stats.clone(),
        disk_state: host.state.clone(),
        batching_delay: spawner.batching_delay.clone(),
        time_note,
        shutdown: shutdown.clone(),
    };
    let peers = Peers::new(connector.clone(), pollers.event_loop.registry()?);
    // A request whose keys are not in memory comes back later, as a disk event.
    let prefetch =
        move |peer, message, read_bytes: &mut _| prefetcher.pass_message(peer, message, read_bytes);
    let peers = Links::new(peers, Arc::new(prefetch), &pollers.event_loop, spawner.clone());
    // A frontend is left over only if there are no I/O threads.
    let event_loop = EventLoop::new(handles, replica, disk, peers, inboxes, frontends.next());
    workers.insert(0, (pollers.event_loop, Box::new(event_loop)));
    let names = ["event-loop".into()].into_iter().chain((0..).map(|number| format!("frontend-{number}")));
    spawner.spawn_sharing(names, workers, clock::thread_cpu_us)
}
