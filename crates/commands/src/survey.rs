//! What `INFO`, `CLIENT LIST` and `CLIENT KILL` need to know beyond their own connection.

use std::net::SocketAddr;

use skein_data::{Database, ShardId};

/// Something that takes the node a moment to find out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Survey {
    /// Bring the [key counts](Figures::keys) up to date.
    Keys {
        /// After this long the earlier ones will do.
        patience_us: u64,
    },
    /// Find the node's connections that pass the filter.
    Clients(ClientFilter),
}

/// Chooses connections. By default it passes all.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ClientFilter {
    pub(crate) tests: Vec<ClientTest>,
    /// What is done to those that pass.
    pub action: Option<ClientAction>,
}

/// What an operator can do to a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClientAction {
    /// Close it.
    Kill {
        /// This one gets its reply first.
        asker: u64,
    },
    /// [End](crate::Session::unblock) its blocked command. Only a connection for which that works counts as found.
    Unblock {
        /// Otherwise it times out.
        with_error: bool,
    },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum ClientTest {
    /// They are sorted.
    Ids(Vec<u64>),
    OtherThan(u64),
    Address(Option<SocketAddr>),
    LocalAddress(Option<SocketAddr>),
    User(String),
    IsSubscriber(bool),
    OlderThan(u64),
}

/// One line of `CLIENT LIST`.
#[derive(Clone, Debug, Default)]
pub struct ClientRow {
    /// Its own address, and the node's.
    pub addresses: Option<(SocketAddr, SocketAddr)>,
    /// The time since it was opened.
    pub age_s: u64,
    /// The time since its last reply.
    pub idle_s: u64,
    /// What the node holds for it.
    pub memory_bytes: usize,
    /// The rest.
    pub session: SessionRow,
}

/// What a session [says of itself](crate::Session::row).
#[derive(Clone, Debug, Default)]
pub struct SessionRow {
    pub(crate) id: u64,
    pub(crate) name: String,
    pub(crate) database: Database,
    pub(crate) user: String,
    pub(crate) library: [String; 2],
    pub(crate) protocol: u8,
    pub(crate) is_blocked: bool,
    /// Its channels, patterns and shard channels.
    pub(crate) subscriptions: [usize; 3],
    /// The commands in its open block.
    pub(crate) queued: Option<usize>,
    pub(crate) input_bytes: usize,
    pub(crate) output_bytes: usize,
    pub(crate) last_command: &'static str,
}

/// How many keys there are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct KeyCount {
    /// All of them.
    pub keys: u64,
    /// Those that have a lifetime.
    pub expiring: u64,
    /// The sum of what those have left.
    pub left_s: u64,
}

/// What `INFO` says of a node's work. Counts are since its start.
#[derive(Clone, Debug, Default)]
#[expect(missing_docs, reason = "they are Redis's")]
pub struct Figures {
    pub process_id: u32,
    pub tcp_port: u16,
    pub connected_clients: usize,
    pub blocked_clients: usize,
    pub max_clients: usize,
    pub resident_bytes: u64,
    pub system_memory_bytes: u64,
    pub connections_received: u64,
    pub commands_processed: u64,
    pub commands_per_s: u64,
    pub input_bytes: u64,
    pub output_bytes: u64,
    pub evicted_clients: u64,
    /// By shard and database, as of the last [`Survey::Keys`].
    pub keys: Vec<(ShardId, Database, KeyCount)>,
}

impl SessionRow {
    pub(crate) fn is_subscriber(&self) -> bool {
        self.subscriptions != [0; 3]
    }
}

impl ClientFilter {
    /// False if the id alone rules a connection out.
    pub fn may_pass(&self, id: u64) -> bool {
        !self.tests.iter().any(|test| matches!(test, ClientTest::Ids(ids) if ids.binary_search(&id).is_err()))
    }

    /// Whether this connection is chosen.
    pub fn passes(&self, ClientRow { addresses, age_s, session, .. }: &ClientRow) -> bool {
        self.tests.iter().all(|test| match test {
            ClientTest::Ids(ids) => ids.binary_search(&session.id).is_ok(),
            ClientTest::OtherThan(id) => session.id != *id,
            ClientTest::Address(wanted) => addresses.is_some_and(|(address, _)| Some(address) == *wanted),
            ClientTest::LocalAddress(wanted) => addresses.is_some_and(|(_, local)| Some(local) == *wanted),
            ClientTest::User(user) => session.user == *user,
            ClientTest::IsSubscriber(wanted) => session.is_subscriber() == *wanted,
            ClientTest::OlderThan(least_s) => age_s >= least_s,
        })
    }
}
