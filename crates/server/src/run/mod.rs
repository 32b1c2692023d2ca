//! Starting and stopping a node.

mod folder;
mod ports;
mod stopping;

use std::path::Path;
use std::sync::Arc;

use skein_disk::{Disk, ForceApply, Host};
use skein_protocol::Replica;
use skein_storage::{DataDir, Loaded};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc::unbounded_channel;

pub(crate) use self::folder::DataFolder;
use self::ports::listen;
use crate::event_loop::EventLoop;
use crate::monitoring::monitor;
use crate::node::{Node, membership};
use crate::turns::Poller;
use crate::{Config, Error, Security, http, interrupts};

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
    let (place, own) = config.find(id)?;
    let keys = security.keys(place, own)?;
    let (folder, dir) = DataFolder::enter(data, &config, place)?;
    stopping::ignore_other_signals()?;
    let mut signals = [signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?];

    let poller = Poller::new()?;
    let (mailbox, inbox) = poller.mailbox();
    let (ending, mut ended) = unbounded_channel();
    let node = Arc::new(Node::new(config, place, &dir, keys, mailbox, ending));

    ports::check_not_running(&node).await?;
    let own = node.own();
    let (clients, peers) = (listen("client", &own.client)?, listen("peer", &own.peer)?);
    let http = listen("http", &own.http)?;
    folder.check_place(&node, &dir)?;
    membership::check_own_place(&node)?;

    let reserve = dir.reserve(node.config.memory.as_u64());
    let Loaded { log, stored, reader, writer, checkpoint } = tokio::select! {
        biased;
        loaded = load(&dir, &node) => loaded?,
        () = stopping::signalled(&mut signals) => return Ok(()),
    };
    tracing::info!(id, data = %folder.path.display(), checkpoint = checkpoint.position.index, blocks = stored.blocks.len(), "started");
    let nonce = getrandom::u64().map_err(|error| std::io::Error::other(error.to_string()))?;
    let checkpoint = (checkpoint.position.index > 0).then_some(&checkpoint);
    let replica = Replica::new(node.me, node.settings(), stored, checkpoint, nonce, node.clock.now());
    let path = Path::new(ForceApply::FILE);
    let force_apply = ForceApply::read(path)
        .map_err(|cause| Error::OperatorFile { path: folder.full_path(path), cause })?;
    let disk = Disk::start(
        &(node.clone() as Arc<dyn Host>),
        &dir,
        log,
        reader.clone(),
        writer,
        reserve,
        force_apply,
    )?;
    node.store.get_or_init(|| reader.clone());
    EventLoop::start(&node, replica, disk, poller, inbox)?;

    let accepting = tokio::spawn(ports::accept_clients(node.clone(), clients));
    tokio::spawn(monitor::run(node.clone(), reader.clone(), folder, dir.quarantine()));
    tokio::spawn(ports::accept_peers(node.clone(), peers, reader));
    tokio::spawn(interrupts::watch(node.clone()));
    tokio::spawn(http::serve(node.clone(), http));
    if node.own().generation > 0 {
        membership::announce(&node, |_| true);
    }
    tokio::spawn(stopping::on_signal(node, signals, accepting));
    let result = ended.recv().await.unwrap_or(Ok(()));
    if result.as_ref().is_err_and(Error::is_damage) {
        dir.mark_damaged()?;
    }
    result
}

async fn load(dir: &DataDir, node: &Arc<Node>) -> Result<Loaded, Error> {
    let (host, dir, memory_bytes) = (node.clone() as Arc<dyn Host>, dir.clone(), node.config.memory.as_u64());
    let loading = tokio::task::spawn_blocking(move || skein_disk::load(&host, &dir, memory_bytes));
    Ok(loading.await.map_err(std::io::Error::from)??)
}
