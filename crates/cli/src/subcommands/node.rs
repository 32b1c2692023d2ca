//! `skein node`: one server.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::IsTerminal;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::Context;
use nix::sys::socket::{Shutdown, shutdown};
use skein_cluster::Config;
use skein_server::{Error, Seals, Security};
use tracing_subscriber::EnvFilter;

use crate::log::Log;

/// How long a node that ends waits for its log with its connections open, and then without them.
const QUICK_FLUSH: Duration = Duration::from_millis(100);
const SLOW_FLUSH: Duration = Duration::from_secs(5);

/// The variable in which a node that restarts by itself passes on the folder that it was started in.
const FIRST_FOLDER: &str = "SKEIN_RESTARTED_FROM";

#[derive(clap::Args)]
pub struct Args {
    /// The cluster's config, the same on every node
    #[arg(long, value_name = "cluster.toml")]
    config: PathBuf,
    /// If that file is missing or lacks this node, fetch it from a node with one of these `peer` addresses, and keep it.
    /// A successor must ask a node of its own shard, and a learner needs the file
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    join: Vec<skein_cluster::Address>,
    /// Which of its nodes this is
    #[arg(long, value_name = "NODE")]
    id: String,
    /// The folder for this node's data; made if need be
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Lock the node with the keys in this folder, from `skein init`: ca.pem, users.toml, revoked.txt and node-NODE.pem.
    /// SIGHUP has it read them again. If the option is repeated, the first folder that exists then counts
    #[arg(long, value_name = "DIR", conflicts_with = "insecure")]
    keys: Vec<PathBuf>,
    /// Listen beyond loopback without TLS or passwords. Whoever can reach the node can then do anything
    #[arg(long)]
    insecure: bool,
    /// A folder on a tmpfs that outlives the process, for the seal by which a restart needs no operator; or `off`
    /// [default: /dev/shm/skein-UID]
    #[arg(long, value_name = "DIR", env = "SKEIN_SEALS")]
    seals: Option<Seals>,
    /// Exit for `skein restart`, because a supervisor always starts the node again. Otherwise it runs its program anew by itself
    #[arg(long)]
    supervised: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let filter = EnvFilter::try_from_env("SKEIN_LOG").unwrap_or_else(|_| EnvFilter::new("info"));
    let colour = std::io::stderr().is_terminal();
    let log = Log::start(std::io::stderr())?;
    let lines = tracing_subscriber::fmt().with_env_filter(filter).with_writer(log.clone()).with_ansi(colour);
    // Otherwise a line that cannot be formatted is reported with `eprintln!`, which may block or panic.
    lines.log_internal_errors(false).init();
    // Release builds abort anyway. In other builds a node would keep running without the thread that panicked.
    let panic_log = log.clone();
    std::panic::set_hook(Box::new(move |panic| {
        let (thread, trace) = (std::thread::current(), Backtrace::capture());
        let trace =
            if trace.status() == BacktraceStatus::Captured { trace.to_string() } else { String::new() };
        let running =
            skein_server::Running::current().map(|id| format!("it was running transaction {id:?}\n"));
        let running = running.unwrap_or_default();
        panic_log.write_last(&format!(
            "thread '{}' {panic}\n{running}{trace}",
            thread.name().unwrap_or("<unnamed>")
        ));
        flush_before_end(&panic_log);
        shut_down_sockets();
        std::process::abort()
    }));
    let result = serve(args, &log);
    if let Err(error) = &result {
        log.write_last(&format!("error: {error:#}\n"));
    }
    flush_before_end(&log);
    // `main` would print the error itself, and wait for as long as that takes.
    std::process::exit(result.is_err().into())
}

fn serve(args: Args, log: &Log) -> anyhow::Result<()> {
    if let Some(folder) = std::env::var_os(FIRST_FOLDER) {
        std::env::set_current_dir(folder)
            .context("cannot return to the folder that the node was started in")?;
    }
    let unlocked = if args.insecure { Security::Insecure } else { Security::LoopbackOnly };
    // The server changes directory, and the arguments may be relative to this one.
    let first_folder = std::env::current_dir().unwrap_or_else(|_| "/".into());
    // Asked now, for Linux gives no usable path once an upgrade has replaced the file.
    let program = std::env::current_exe();
    // An upgrade may also switch a link.
    let program =
        std::env::args_os().next().map(PathBuf::from).filter(|path| path.is_absolute()).map_or(program, Ok);
    let security = if args.keys.is_empty() { unlocked } else { Security::Locked(args.keys) };
    if !args.join.is_empty() {
        skein_server::join(&args.config, &args.id, &args.join, &security)?;
    }
    let config = Config::load(&args.config)?;
    skein_server::adapt_to_oversubscription(&config);
    crate::allocator::tend_in_the_background(config.memory.as_u64())?;
    match skein_server::run(
        config,
        &args.config,
        &args.id,
        &args.data,
        security,
        args.seals.unwrap_or_default(),
    ) {
        Err(Error::RestartAsked) if args.supervised => Ok(()),
        // Starting afresh in the same process needs no supervisor, and leaves nothing of the damaged state.
        Err(error) if error.needs_restart() || matches!(error, Error::RestartAsked) => {
            match error {
                Error::RestartAsked => tracing::info!("{error}"),
                _ => tracing::error!("{error}"),
            }
            flush_before_end(log);
            let mut words = std::env::args_os();
            // The other threads still run, and name their files relative to the data folder. So only the new program may leave it.
            let failure = Command::new(program?)
                .arg0(words.next().unwrap_or_default())
                .args(words)
                .env(FIRST_FOLDER, first_folder)
                .exec();
            Err(failure).context("cannot restart; start the node again, and it will catch up with its peers")
        }
        result => Ok(result?),
    }
}

/// Waits a while for the log to be written. The node's other threads still run, so it is cut off first if that is slow.
fn flush_before_end(log: &Log) {
    if !log.flush_within(QUICK_FLUSH) {
        shut_down_sockets();
        log.flush_within(SLOW_FLUSH);
    }
}

/// Peers and clients act on a crash the moment that its connections close. But Linux closes them only after it has dumped
/// the core and freed the memory, which takes the longer the larger the node is.
fn shut_down_sockets() {
    let files = std::fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    // The standard streams may be sockets too, and shared with other processes.
    for file in files.filter_map(|file| file.file_name().to_str()?.parse().ok()).filter(|&file| file > 2) {
        let _ = shutdown(file, Shutdown::Both);
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::net::{TcpListener, TcpStream};

    /// It reaches every socket of the process, so no other test of this binary may use one.
    #[test]
    #[cfg(target_os = "linux")]
    fn connections_end_and_new_ones_are_refused() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let (mut dialled, _accepted) = (TcpStream::connect(address).unwrap(), listener.accept().unwrap());
        super::shut_down_sockets();
        assert!(TcpStream::connect(address).is_err());
        assert_eq!(dialled.read(&mut [0]).unwrap(), 0);
    }
}
