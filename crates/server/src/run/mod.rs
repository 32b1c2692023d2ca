//! Starting and stopping a node.

mod ports;
mod stopping;

use std::path::Path;
use std::sync::Arc;

use skein_disk::{Disk, ForceApply, Host};
use skein_protocol::Replica;
use skein_storage::{DataDir, Loaded, Reader};
use skein_trust::Keys;
use tokio::signal::unix::{SignalKind, signal};

use self::ports::listen;
use crate::config::Config;
use crate::disk_host::DiskHost;
use crate::error::Error;
use crate::event_loop::{self, EventLoop};
use crate::folder::DataFolder;
use crate::frontend::{self, Frontend, Frontends, SessionHost};
use crate::machine::Machine;
use crate::membership::Membership;
use crate::monitoring::enrollment::Enrollment;
use crate::monitoring::{Observer, monitor};
use crate::net::connector::Connector;
use crate::net::{LinkTask, Links};
use crate::replica_handle::{Mail, ReplicaHandle};
use crate::security::Security;
use crate::settings::settings;
use crate::shutdown::Shutdown;
use crate::worker::{BatchingDelay, Inbox, Poller, Spawner};
use crate::{clock, http, interrupts};

/// For reads that wait for the disk, snapshots and name lookups. They are started as needed.
const BLOCKING_THREADS: usize = 32;

/// Runs the node `id` on the folder `data`, until it gets SIGTERM or SIGINT or cannot go on. The process must end
/// when this returns: the node's threads stop where they are, as in a crash, which it is built to survive.
///
/// It makes `data` the process's working directory.
pub fn run(config: Config, id: &str, data: &Path, security: Security) -> Result<(), Error> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .max_blocking_threads(BLOCKING_THREADS)
        .build()?;
    let result = runtime.block_on(serve(config, id, data, security));
    runtime.shutdown_background();
    result
}

async fn serve(config: Config, id: &str, data: &Path, security: Security) -> Result<(), Error> {
    let (me, own) = config.find(id)?;
    let keys = security.keys(me, own)?.map(Arc::new);
    let (folder, dir) = DataFolder::enter(data, &config, me)?;
    stopping::ignore_other_signals()?;
    let mut signals = [signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?];

    // The handles through which the threads will reach each other.
    let (memory_bytes, machine) = (config.memory.as_u64(), Machine::of(me, &config));
    let membership = Arc::new(Membership::load(me, config, dir.clone()));
    let enrollment = Enrollment::load(dir.clone());
    let (shutdown, mut ended) = Shutdown::new();
    let poller = Poller::new()?;
    let ((mailbox, inbox), (link_mailbox, link_inbox)) = (poller.mailbox(), poller.mailbox());
    let connector =
        Arc::new(Connector::new(membership.clone(), keys.clone(), link_mailbox, shutdown.clone()));
    let host = Arc::new(DiskHost {
        connector: connector.clone(),
        replica: Arc::new(ReplicaHandle::new(me.shard, mailbox.clone())),
        frontends: Arc::new(Frontends::new(memory_bytes)),
        stats: Arc::default(),
        state: Arc::default(),
        shutdown: shutdown.clone(),
    });

    ports::check_not_running(&connector).await?;
    let own = membership.own();
    let (clients, peers) = (listen("client", &own.client)?, listen("peer", &own.peer)?);
    let http = listen("http", &own.http)?;
    folder.check_place(&membership, enrollment.had_origin, &dir)?;
    membership.check_not_replaced()?;

    let (replica, disk, reader) = tokio::select! {
        biased;
        opened = open(&host, &dir, &folder, machine) => opened?,
        () = stopping::signalled(&mut signals) => return Ok(()),
    };
    let input = LoopInput { poller, inbox, link_inbox };
    start_event_loop(&host, replica, disk, reader.clone(), keys.clone(), machine, input)?;

    let observer = Arc::new(Observer {
        membership: membership.clone(),
        connector: connector.clone(),
        event_loop: mailbox.clone(),
        frontends: host.frontends.clone(),
        stats: host.stats.clone(),
        disk: host.state.clone(),
        shutdown,
        enrollment,
        report: Default::default(),
    });
    let accepting = tokio::spawn(ports::accept_clients(clients, keys.clone(), host.frontends.clone()));
    tokio::spawn(monitor::run(observer.clone(), reader.clone(), folder, dir.quarantine()));
    tokio::spawn(ports::accept_peers(peers, host, reader, observer.clone()));
    if machine.has_spare_cores && knob!("IRQ") != Some(0) {
        tokio::spawn(interrupts::watch(mailbox));
    }
    tokio::spawn(http::serve(observer.clone(), keys, http));
    if own.generation > 0 {
        connector.announce(|_| true);
    }
    tokio::spawn(stopping::on_signal(observer, signals, accepting));
    let result = ended.recv().await.unwrap_or(Ok(()));
    if result.as_ref().is_err_and(Error::is_damage) {
        dir.mark_damaged()?;
    }
    result
}

/// Loads the log and the store, recovers the replica from them, and starts the disk threads.
async fn open(
    host: &Arc<DiskHost>,
    dir: &DataDir,
    folder: &DataFolder,
    machine: Machine,
) -> Result<(Replica, Disk, Reader), Error> {
    let membership = &host.connector.membership;
    let (host, memory_bytes) = (host.clone() as Arc<dyn Host>, membership.config.memory.as_u64());
    let reserve = dir.reserve(memory_bytes);
    let loading = tokio::task::spawn_blocking({
        let (host, dir) = (host.clone(), dir.clone());
        move || skein_disk::load(&host, &dir, memory_bytes)
    });
    let Loaded { log, stored, reader, writer, checkpoint } =
        loading.await.map_err(std::io::Error::from)??;
    tracing::info!(id = membership.own().id, data = %folder.path.display(), checkpoint = checkpoint.position.index, blocks = stored.blocks.len(), "started");

    let nonce = getrandom::u64().map_err(|error| std::io::Error::other(error.to_string()))?;
    let checkpoint = (checkpoint.position.index > 0).then_some(&checkpoint);
    let settings = settings(membership.me, &membership.config, machine);
    let replica = Replica::new(membership.me, settings, stored, checkpoint, nonce, clock::now());
    let path = Path::new(ForceApply::FILE);
    let force_apply = ForceApply::read(path)
        .map_err(|cause| Error::OperatorFile { path: folder.full_path(path), cause })?;
    let disk = Disk::start(&host, dir, log, reader.clone(), writer, reserve, force_apply)?;
    Ok((replica, disk, reader))
}

/// What the event loop waits on.
struct LoopInput {
    poller: Poller,
    inbox: Inbox<Mail>,
    link_inbox: Inbox<LinkTask>,
}

fn start_event_loop(
    host: &DiskHost,
    replica: Replica,
    disk: Disk,
    store: Reader,
    keys: Option<Arc<Keys>>,
    machine: Machine,
    LoopInput { poller, inbox, link_inbox }: LoopInput,
) -> std::io::Result<()> {
    let DiskHost { connector, frontends, stats, shutdown, .. } = host;
    let batching_delay = Arc::new(BatchingDelay::new(machine.is_crowded));
    let spawner = Spawner { batching_delay, shutdown: shutdown.clone() };
    let prefetcher = disk.start_prefetcher()?;
    let link_spawner = (machine.has_spare_cores && knob!("LEND") != Some(0)).then(|| spawner.clone());
    let links =
        Links::new(connector.clone(), link_inbox, prefetcher.clone(), link_spawner, poller.registry()?)?;
    let (membership, scripts) = (connector.membership.clone(), Default::default());
    let handles = frontend::Handles {
        host: Arc::new(SessionHost { membership, keys, stats: stats.clone(), store, scripts }),
        frontends: frontends.clone(),
        replica: host.replica.clone(),
        prefetcher,
        spawner: spawner.clone(),
    };
    let frontend = Frontend::first(handles, &poller)?;
    let handles = event_loop::Handles {
        replica: host.replica.clone(),
        frontends: frontends.clone(),
        connector: connector.clone(),
        stats: stats.clone(),
        disk_state: host.state.clone(),
        shutdown: shutdown.clone(),
    };
    spawner.spawn("event-loop".into(), poller, EventLoop::new(handles, replica, disk, links, frontend, inbox))
}
