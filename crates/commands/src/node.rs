//! What the door must know of the node behind it, for `AUTH`, `INFO` and `CLUSTER`.

use skein_data::{Rights, ShardId};

use crate::script::{ScriptCache, ScriptHost};

/// One node, as clients reach it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    /// Its name in the cluster's configuration, such as `s0a`.
    pub id: String,
    /// The host of its client address.
    pub host: String,
    /// The port of its client address.
    pub port: u16,
}

/// The node that a session belongs to. None of this is asked for on behalf of a data command.
pub trait NodeInfo: ScriptHost {
    /// This node's name in the cluster's configuration.
    fn id(&self) -> &str;
    /// `leader`, `follower` or `recovering`.
    fn role(&self) -> &str;
    /// The highest ballot that this node has promised.
    fn ballot(&self) -> u64;
    /// This node's HTTP address, as `host:port`.
    fn http_address(&self) -> String;
    /// The scripts that it knows.
    fn scripts(&self) -> &ScriptCache;
    /// A shard's nodes, with the one believed to lead first.
    fn members(&self, shard: ShardId) -> Vec<Member>;
    /// What the user with this password may do, if there is one. Only a locked session asks.
    fn authenticate(&self, _user: &[u8], _password: &[u8]) -> Option<Rights> {
        None
    }
    /// More names and values for the `Skein` section of `INFO`.
    fn extra_info(&self) -> Vec<(&'static str, String)> {
        Vec::new()
    }
}
