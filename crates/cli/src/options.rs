//! The options that several subcommands share.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use skein_cluster::{Address, ClusterStatus, Credentials, Error, LocalCluster, RemoteCluster, Target};

/// How long the node that `--connect` names may take. An overloaded node keeps new connections waiting.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long it may take before it is suspected of having hung.
const PROBE_AFTER: Duration = Duration::from_millis(150);

// Selects the cluster, by folder or by address. A doc comment here would show in `--help`.
#[derive(Clone, clap::Args)]
#[command(group(clap::ArgGroup::new("cluster").required(true).args(["dir", "connect"])))]
pub struct TargetArgs {
    /// The folder of a cluster on this machine, or the one that `skein init` wrote
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// The client address of any node
    #[arg(long, value_name = "HOST:PORT")]
    connect: Option<Address>,
    /// With --connect to a locked cluster: a user's file from `skein init`, such as credentials/admin.toml
    #[arg(long, value_name = "FILE", env = "SKEIN_CREDENTIALS")]
    credentials: Option<PathBuf>,
}

impl TargetArgs {
    pub fn find(&self) -> anyhow::Result<Target> {
        self.find_unless(|_| false)
    }

    /// The credentials as they are now, for a command that outlives a password.
    pub fn read_credentials(&self) -> anyhow::Result<Option<Credentials>> {
        match &self.dir {
            Some(dir) => Ok(RemoteCluster::load(dir)?.credentials),
            None => Ok(self.credentials.as_ref().map(Credentials::load).transpose()?),
        }
    }

    /// The same, but it gives up within a second if the node that `--connect` names has hung.
    pub fn find_promptly(&self) -> anyhow::Result<Target> {
        self.find_unless(http_port_is_silent)
    }

    fn find_unless(&self, has_hung: impl FnOnce(&Address) -> bool) -> anyhow::Result<Target> {
        Ok(match (&self.dir, &self.connect) {
            (Some(dir), _) if LocalCluster::is_in(dir) => Target::Local(LocalCluster::open(dir)?),
            (Some(dir), _) => Target::Remote(RemoteCluster::load(dir)?),
            (None, Some(address)) => {
                let credentials = self.credentials.as_ref().map(Credentials::load).transpose()?;
                Target::Remote(discover(address, credentials, has_hung)?)
            }
            (None, None) => anyhow::bail!("give --dir or --connect"),
        })
    }
}

/// Asks the node that `--connect` names. If that is slow, it is reported early and waited for, unless `has_hung` says otherwise.
fn discover(
    address: &Address,
    credentials: Option<Credentials>,
    has_hung: impl FnOnce(&Address) -> bool,
) -> anyhow::Result<RemoteCluster> {
    let (found, waiting) = mpsc::channel();
    let (asked, started) = (address.clone(), Instant::now());
    let by_http = {
        let (found, asked, credentials) = (found.clone(), asked.clone(), credentials.clone());
        move || {
            RemoteCluster::discover_by_http(&asked, credentials, CONNECT_TIMEOUT)
                .map(|it| drop(found.send(Ok(it))))
        }
    };
    thread::spawn(move || drop(found.send(RemoteCluster::discover(&asked, credentials, CONNECT_TIMEOUT))));
    if let Ok(result) = waiting.recv_timeout(PROBE_AFTER) {
        return Ok(result?);
    }
    thread::spawn(by_http);
    let has_hung = has_hung(address);
    if let Ok(result) = waiting.recv_timeout(ClusterStatus::TIMEOUT.saturating_sub(started.elapsed())) {
        return Ok(result?);
    }
    if has_hung {
        return Err(Error::Unreachable { address: address.clone(), cause: "timed out".into() }.into());
    }
    say_err!("{address} has not answered yet, and may be overloaded or hung. Waiting for it.\n");
    Ok(waiting.recv()??)
}

/// Whether the port at which `init` and `up` put the node's HTTP port neither answers nor refuses. An overloaded node holds back only clients.
fn http_port_is_silent(client: &Address) -> bool {
    let (host, port) = (client.host.clone(), client.port.saturating_add(2));
    let (reacted, waiting) = mpsc::channel();
    thread::spawn(move || {
        // A locked node hangs up, which is a sign of life too.
        let reaction = TcpStream::connect((host, port)).and_then(|mut stream| {
            stream.write_all(b"GET /live HTTP/1.0\r\n\r\n")?;
            stream.read(&mut [0])
        });
        reacted.send(reaction)
    });
    waiting.recv_timeout(ClusterStatus::TIMEOUT).is_err()
}

#[derive(clap::Args)]
pub struct QueryArgs {
    #[command(flatten)]
    pub target: TargetArgs,
    /// Print everything, as JSON
    #[arg(long)]
    pub json: bool,
}

/// Opens a cluster that runs on this machine. The folder of a real deployment is refused.
pub fn open_local(dir: &Path) -> anyhow::Result<LocalCluster> {
    let cluster = LocalCluster::open(dir)?;
    anyhow::ensure!(
        LocalCluster::is_in(dir),
        "the nodes of {} run on other machines; start and stop them there, as with `systemctl`",
        dir.display()
    );
    Ok(cluster)
}
