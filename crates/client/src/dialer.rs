//! Connecting to nodes of one cluster only. A retired server's address may have gone to another cluster.

use std::sync::{Arc, Mutex};

use crate::{Command, Connection, Credentials, Error, Reply};

/// A node's role and ballot, from `INFO`.
#[derive(Clone, Debug)]
pub(crate) struct NodeStatus {
    pub leads: bool,
    pub recovering: bool,
    pub wants_witnesses: bool,
    pub ballot: u64,
    /// The leader that it is or follows, or to which it has just given way.
    pub leader: Option<String>,
    cluster: Option<String>,
    /// The servers of its shard, some of which may have replaced those that the map names.
    pub replicas: Option<Arc<[String]>>,
    /// The owners of all slots, if any has moved.
    pub owners: Option<String>,
}

impl NodeStatus {
    pub async fn ask(connection: &mut Connection) -> Result<Self, Error> {
        let info = connection.call(&[Command::new("INFO").arg("skein")]).await?;
        Self::of(&info).ok_or(Error::Unexpected(info))
    }

    /// Reads the reply to `INFO`.
    pub fn of(info: &Reply) -> Option<Self> {
        let Reply::String(info) = info else { return None };
        let field = |name| str::from_utf8(info).ok()?.lines().find_map(|line| line.strip_prefix(name));
        let role = field("skein_role:")?;
        let ballot = field("skein_ballot:")?.parse().ok()?;
        let replicas = field("skein_replicas:").map(|list| list.split(',').map(str::to_owned).collect());
        Some(Self {
            leads: role == "leader",
            recovering: role == "recovering",
            wants_witnesses: field("skein_wants_witnesses:") == Some("1"),
            ballot,
            leader: field("skein_leader:").filter(|it| !it.is_empty()).map(str::to_owned),
            cluster: field("skein_cluster:").map(str::to_owned),
            replicas,
            owners: field("skein_slots:").map(str::to_owned),
        })
    }
}

/// Clones share what they know of the cluster.
#[derive(Clone, Debug, Default)]
pub(crate) struct Dialer {
    pub credentials: Option<Credentials>,
    /// The cluster's id. A node of release 0.2 names none.
    cluster: Arc<Mutex<Option<String>>>,
    /// No cluster but this one is ever adopted.
    only: Option<Arc<str>>,
}

impl Dialer {
    pub fn new(credentials: Option<Credentials>, only: Option<&str>) -> Self {
        Self { credentials, cluster: Arc::default(), only: only.map(Into::into) }
    }

    pub fn may_adopt(&self, node: &NodeStatus) -> bool {
        self.only.as_deref().zip(node.cluster.as_deref()).is_none_or(|(only, named)| only == named)
    }

    /// From now on the cluster is that of this node.
    pub fn adopt(&self, node: &NodeStatus) {
        self.cluster.lock().expect("nothing panics with this lock").clone_from(&node.cluster);
    }

    /// Whether the node names the cluster just as the adopted one did.
    pub fn knows(&self, node: &NodeStatus) -> bool {
        self.cluster() == node.cluster
    }

    fn cluster(&self) -> Option<String> {
        self.cluster.lock().expect("nothing panics with this lock").clone()
    }

    /// Asks a node for its status, and drops it if it names another cluster.
    pub async fn ask(&self, address: &str, kept: Option<Connection>) -> Option<(Connection, NodeStatus)> {
        let (connection, node) = self.ask_any(address, kept).await?;
        let may_be_own = node.cluster.is_none() || self.cluster().is_none() || self.knows(&node);
        may_be_own.then_some((connection, node))
    }

    pub async fn ask_any(&self, address: &str, kept: Option<Connection>) -> Option<(Connection, NodeStatus)> {
        let mut connection = match kept {
            Some(connection) => connection,
            None => Connection::open_as(address, self.credentials.as_ref()).await.ok()?,
        };
        let status = NodeStatus::ask(&mut connection).await.ok()?;
        self.may_adopt(&status).then_some((connection, status))
    }
}
