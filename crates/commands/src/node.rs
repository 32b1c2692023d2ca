//! The interface through which commands such as `AUTH`, `INFO` and `CLUSTER` query the node.

use std::sync::Arc;

use skein_data::{Key, Level, Permissions, Record, ShardId, SlotMap};

use crate::hot_keys::HotKeys;
use crate::script_cache::ScriptCache;
use crate::slow_log::SlowLog;
use crate::survey::Figures;

/// One node, as clients reach it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    /// Its name in the cluster's configuration, such as `s0a`.
    pub id: String,
    /// The host of its client address.
    pub host: String,
    /// The port of its client address.
    pub port: u16,
    /// Its port for cluster-mode clients, if it has one. See [`Session::show_only_shard`](crate::Session::show_only_shard).
    pub cluster_port: Option<u16>,
}

/// One line of the trace of admin commands and failed logins. It holds no password, key or value.
#[derive(Clone, Copy, Debug)]
pub struct Audited<'a> {
    /// What has happened.
    pub deed: Deed,
    /// `None` unless the node has a user of the name that was given. Any other name may be a password in the wrong field.
    pub user: Option<&'a str>,
    /// Where the connection comes from.
    pub address: Option<std::net::SocketAddr>,
    /// The command.
    pub request: &'a str,
}

/// Why something is in the trace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deed {
    /// An admin command was accepted. It may yet fail.
    Command,
    /// Its sender lacks the rights.
    Denied,
    /// The name or the password was wrong.
    FailedLogin,
}

/// What a script needs of the node that runs it.
pub trait ScriptHost {
    /// Which shard owns which slots.
    fn slot_map(&self) -> &SlotMap;
    /// The wall clock.
    fn unix_us(&self) -> u64;
    /// The wall clock, as the first of `count` microseconds that no other script of this node gets.
    fn reserve_unix_us(&self, _count: u64) -> u64 {
        self.unix_us()
    }
    /// Elapsed time, pauses of the process included.
    fn monotonic_us(&self) -> u64;
    /// The round trip to other nodes.
    fn round_trip_us(&self) -> u64 {
        0
    }
    /// The CPU time that the calling thread has used. A host whose time is not real has none.
    fn cpu_us(&self) -> u64 {
        0
    }
    /// What the node's own store has under `key`, if that is its shard's and can be had at once. It may be out of date.
    fn stored(&self, _key: &Key) -> Option<Option<Record>> {
        None
    }
    /// Its clients' subscriptions. A host without them has no subscriber.
    fn subscribers(&self) -> Option<&crate::Subscribers> {
        None
    }
    /// The keys that have lately changed under its scripts. A host without them fetches more, and its scripts take no turns.
    fn hot_keys(&self) -> Option<&HotKeys> {
        None
    }
}

/// The node that a session belongs to. None of this is asked for on behalf of a data command.
pub trait NodeInfo: ScriptHost {
    /// This node's name in the cluster's configuration.
    fn id(&self) -> &str;
    /// `leader`, `follower` or `recovering`.
    fn role(&self) -> &str;
    /// Whether that is `leader`. This is asked in every turn.
    fn leads(&self) -> bool {
        self.role() == "leader"
    }
    /// The highest ballot that this node has promised.
    fn ballot(&self) -> u64;
    /// If it follows a leader: that one's term, its own number within the shard, and the number of replicas. This must never be out of date.
    fn testimony(&self) -> Option<[u64; 3]> {
        None
    }
    /// This node's HTTP address, as `host:port`.
    fn http_address(&self) -> String;
    /// The active level. A node without peers of another release has the newest.
    fn level(&self) -> Level {
        Level::NEWEST
    }
    /// Whether that is the cluster's. A node that has just started may not have heard yet.
    fn knows_level(&self) -> bool {
        true
    }
    /// A Unix time by which the cluster had left level 1. `None` if it has not, or began above that.
    fn left_first_level_ms(&self) -> Option<u64> {
        None
    }
    /// The scripts that it knows.
    fn scripts(&self) -> &ScriptCache;
    /// A shard's nodes, with the one believed to lead first. One that is leaving, or has left, has none.
    fn members(&self, shard: ShardId) -> Vec<Member>;
    /// What the user with this password may do, if there is one. Only a locked session asks.
    fn authenticate(&self, _user: &[u8], _password: &[u8]) -> Option<Permissions> {
        None
    }
    /// A number that no client can guess, whatever others it has learned.
    fn draw_secret(&self) -> u64 {
        std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), ())
    }
    /// Leaves a line in its log.
    fn audit(&self, _line: Audited) {}
    /// What this user may do, if there is one.
    fn permissions_of(&self, _user: &[u8]) -> Option<Permissions> {
        None
    }
    /// Where it counts its users' work.
    fn user_loads(&self) -> Option<&crate::UserLoads> {
        None
    }
    /// Each of the node's connections holds a clone of this while its pipeline is [wide](crate::limits::MAX_WINDOW_UNITS).
    /// Without it none becomes wide.
    fn wide_pipelines(&self) -> Option<&Arc<()>> {
        None
    }
    /// What `INFO` says of its work.
    fn figures(&self) -> Figures {
        Figures::default()
    }
    /// Its slow requests, if it keeps any.
    fn slow_log(&self) -> Option<&SlowLog> {
        None
    }
    /// More names and values for the `Skein` section of `INFO`.
    fn extra_info(&self) -> Vec<(&'static str, String)> {
        Vec::new()
    }
}
