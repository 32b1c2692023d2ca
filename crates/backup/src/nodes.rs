//! Requests to a cluster's nodes, and patience with their failures.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use futures_util::future::join_all;
use http_body_util::BodyExt;
use hyper::Method;
use hyper::body::Incoming;
use skein_client::HttpConnection;
use skein_client::feed::Source;
use skein_cluster::{ClusterStatus, Error, NodeConfig, NodeReport, RemoteCluster};
use skein_data::Level;
use skein_format::PieceFrame;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

/// How long a command goes on while nothing succeeds.
pub(crate) const PATIENCE: Duration = Duration::from_secs(60);

const MAX_RENEWALS: u32 = 10;

/// How long one node may be silent.
const SILENCE: Duration = Duration::from_secs(20);

/// How long to wait after a failure, and how old a status may be.
pub(crate) const PAUSE: Duration = Duration::from_millis(200);

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// A cluster, and the last status of it. Clones share that.
#[derive(Clone)]
pub(crate) struct Nodes {
    pub cluster: Arc<RemoteCluster>,
    known: Arc<Mutex<Known>>,
}

struct Known {
    cluster: RemoteCluster,
    status: Option<(Instant, Arc<ClusterStatus>)>,
    /// From the first status on. It keeps track of the cluster even if all servers are replaced before the next.
    source: Option<Source>,
}

impl Nodes {
    pub fn new(cluster: &RemoteCluster) -> Self {
        Self {
            cluster: cluster.clone().into(),
            known: Arc::new(Known { cluster: cluster.clone(), status: None, source: None }.into()),
        }
    }

    pub fn id(&self) -> u64 {
        self.cluster.config.cluster.0
    }

    pub async fn status(&self) -> Result<Arc<ClusterStatus>> {
        self.status_within(PAUSE).await
    }

    /// A status that is younger than `age`.
    pub async fn status_within(&self, age: Duration) -> Result<Arc<ClusterStatus>> {
        let mut known = self.known.lock().await;
        if let Some((_, status)) = known.status.as_ref().filter(|(taken, _)| taken.elapsed() < age) {
            return Ok(status.clone());
        }
        let mut cluster = known.cluster.clone();
        let heard_of = known.source.as_ref().map(Source::addresses).unwrap_or_default();
        let ask = move || {
            learn_of(&mut cluster, &heard_of);
            cluster.follow(STATUS_TIMEOUT).map(|status| (cluster, Arc::new(status)))
        };
        let (cluster, status) = tokio::task::spawn_blocking(ask).await??;
        if known.source.is_none() {
            let answering =
                status.nodes().filter(|node| node.status.is_some()).map(|node| node.http.to_string());
            known.source = Source::at(Vec::from_iter(answering), cluster.credentials.clone()).await.ok();
        }
        (known.cluster, known.status) = (cluster, Some((Instant::now(), status.clone())));
        Ok(status)
    }

    pub async fn source(&self) -> Result<Source> {
        let seeds = self.cluster.config.nodes().map(|(_, node)| &node.http);
        Ok(Source::of(self.id(), seeds, self.cluster.credentials.clone()).await?)
    }

    pub async fn link(&self, node: &NodeReport) -> Result<Link> {
        let address = node.http.to_string();
        let connection =
            from(node, HttpConnection::open(&address, self.cluster.credentials.as_ref())).await?;
        Ok(Link { node: node.clone(), connection })
    }

    /// The answers of the nodes that are up. Those have just given their status, and get twice as long as that may take.
    pub async fn ask_all<T>(&self, ask: impl AsyncFn(Link) -> Result<T>) -> Result<Vec<T>> {
        let (status, ask, mut answers) = (self.status().await?, &ask, Vec::new());
        for node in status.nodes().filter(|node| node.status.is_some()) {
            answers.push(timeout(2 * STATUS_TIMEOUT, async move { ask(self.link(node).await?).await }));
        }
        Ok(join_all(answers).await.into_iter().flatten().flatten().collect())
    }

    /// Asks for a piece that begins with the first of `slots`, and has all changes up to the counter `resolved`. One that `yields`
    /// comes slowly while its shard is busy.
    pub async fn piece(
        &self,
        node: &NodeReport,
        [first, last]: [u16; 2],
        resolved: u64,
        yields: bool,
    ) -> Result<PieceStream> {
        // A node of 0.4.0 would not yield if the query said more.
        let is_old = node.status.as_ref().is_some_and(|status| status.levels.newest < Level::FIXES);
        let words = [(!is_old).then(|| format!("reads={}", Level::NEWEST)), yields.then(|| "yields".into())];
        let query = Vec::from_iter(words.into_iter().flatten()).join("&");
        let (mut link, path) = (
            self.link(node).await?,
            format!("/backup/{}/piece/{first}/{last}/{resolved}?{query}", self.id()),
        );
        Ok(PieceStream {
            body: link.send(Method::GET, &path, Bytes::new()).await?,
            link,
            received: Vec::new(),
        })
    }
}

/// Takes in the config of each server at these HTTP addresses that `cluster` lacks.
fn learn_of(cluster: &mut RemoteCluster, addresses: &[String]) {
    for http in addresses.iter().filter_map(|address| address.parse().ok()) {
        let any = cluster.config.nodes().next().expect("a cluster has a node").1.clone();
        if cluster.config.nodes().all(|(_, node)| node.http != http)
            && let Ok(told) = cluster.config_of(&NodeConfig { http, ..any }, STATUS_TIMEOUT)
            && told.cluster == cluster.config.cluster
        {
            cluster.config.learn_from(&told);
        }
    }
}

/// Waits for a node, and names it in any error.
async fn from<T, E: Into<anyhow::Error>>(
    node: &NodeReport,
    work: impl Future<Output = Result<T, E>>,
) -> Result<T> {
    let result =
        timeout(SILENCE, work).await.map_or_else(|_| Err(anyhow!("timed out")), |it| it.map_err(Into::into));
    result.with_context(|| format!("{} at {}", node.id, node.http))
}

pub(crate) struct Link {
    node: NodeReport,
    connection: HttpConnection,
}

impl Link {
    async fn send(&mut self, method: Method, path: &str, body: Bytes) -> Result<Incoming> {
        let (head, body) = from(&self.node, self.connection.send(method, path, body)).await?.into_parts();
        if head.status.is_success() {
            return Ok(body);
        }
        let (address, reason) = (self.node.http.clone(), self.text(body).await?);
        bail!(match head.status.is_client_error() {
            true => Error::Refused { address, reason: format!("{reason} ({})", head.status) },
            false => Error::Unavailable { address, reason },
        })
    }

    async fn text(&self, body: Incoming) -> Result<String> {
        Ok(String::from_utf8_lossy(&from(&self.node, body.collect()).await?.to_bytes()).trim().to_owned())
    }

    pub async fn get(&mut self, path: &str) -> Result<String> {
        let body = self.send(Method::GET, path, Bytes::new()).await?;
        self.text(body).await
    }

    pub async fn post(&mut self, path: &str, body: Bytes) -> Result<String> {
        let body = self.send(Method::POST, path, body).await?;
        self.text(body).await
    }
}

pub(crate) struct PieceStream {
    link: Link,
    body: Incoming,
    received: Vec<u8>,
}

impl PieceStream {
    pub async fn next(&mut self) -> Result<PieceFrame> {
        loop {
            if let Some(frame) = PieceFrame::take(&mut self.received) {
                return Ok(frame?);
            }
            let more =
                async { anyhow::Ok(self.body.frame().await.context("it stopped sending; see its log")??) };
            self.received
                .extend_from_slice(&from(&self.link.node, more).await?.into_data().unwrap_or_default());
        }
    }
}

/// Since when something has kept failing.
#[derive(Default)]
pub(crate) struct Patience {
    since: Option<Instant>,
    renewals: u32,
}

impl Patience {
    /// Notes that an attempt has worked for a while, so that its failure is a new one. A fault that comes at the same place in every
    /// attempt must end the command too.
    pub fn renew(&mut self) {
        self.renewals += 1;
        self.since.take_if(|_| self.renewals <= MAX_RENEWALS);
    }

    /// Pauses before the next attempt, unless the error is final or has lasted too long.
    pub async fn bear(&mut self, error: anyhow::Error) -> Result<()> {
        if matches!(error.downcast_ref(), Some(Error::Refused { .. })) {
            return Err(error);
        } else if self.since.get_or_insert_with(Instant::now).elapsed() > PATIENCE {
            return Err(error.context(format!("gave up after {} s", PATIENCE.as_secs())));
        }
        sleep(PAUSE).await;
        Ok(())
    }
}

#[tokio::test]
async fn faults_that_are_far_apart_do_not_pass_for_one_that_lasts() {
    let mut patience = Patience::default();
    for fault in 0..=MAX_RENEWALS {
        patience.since = Some(Instant::now() - 2 * PATIENCE);
        patience.renew();
        assert_eq!(patience.bear(anyhow!("killed")).await.is_ok(), fault < MAX_RENEWALS);
    }
}
