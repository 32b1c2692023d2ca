//! A shard's turn to promote a learner, which its servers grant to one command at a time.
//!
//! Each promotion checks that the shard can do without one server. If all went at once, no successor could recover. A
//! lock in the folder cannot prevent that, because operators may each have a copy.

use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use hyper::Method;
use skein_config::Address;
use skein_format::NodeId;

use super::{RemoteCluster, http};
use crate::{Credentials, Error};

const TIMEOUT: Duration = Duration::from_secs(3);

/// One command's claim. The servers let it lapse if it is not renewed, and dropping it ends it.
#[derive(Debug)]
pub struct Turn {
    servers: Vec<Address>,
    credentials: Option<Credentials>,
    command: u64,
}

impl Turn {
    /// A claim, not yet granted, on the turn of the shard of `place`.
    pub fn new(cluster: &RemoteCluster, place: NodeId) -> Self {
        let servers = cluster.config.nodes().filter(|(at, _)| at.shard == place.shard);
        Self {
            servers: servers.map(|(_, node)| node.http.clone()).collect(),
            credentials: cluster.credentials.clone(),
            command: RandomState::new().hash_one(std::process::id()),
        }
    }

    /// Takes or renews it at all servers that answer, and is false if another command has it at one. They are asked in the
    /// order of their places, and a command that fails keeps nothing of what it has just been given. A server that has restarted
    /// grants the turn to whoever asks first, so two commands could otherwise wait for each other.
    pub fn try_take(&self) -> bool {
        let tell = |action: &str, server| {
            let path = format!("/turn/{action}/{}", self.command);
            http::call(server, self.credentials.as_ref(), Method::POST, &path, TIMEOUT)
        };
        let refuses = |server| matches!(tell("take", server), Err(Error::Unavailable { .. }));
        let Some(refuser) = self.servers.iter().position(refuses) else { return true };
        self.servers[..refuser].iter().for_each(|server| drop(tell("end", server)));
        false
    }

    /// Renews it. True if a majority of the servers have granted it, and to no other command since.
    pub fn keep(&self) -> bool {
        self.tell_all("keep") > self.servers.len() / 2
    }

    /// Returns how many agreed.
    fn tell_all(&self, action: &str) -> usize {
        let (servers, path) = (self.servers.clone(), format!("/turn/{action}/{}", self.command));
        let answers = http::call_all(servers, self.credentials.as_ref(), Method::POST, &path, TIMEOUT);
        answers.iter().flatten().flatten().count()
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.tell_all("end");
    }
}
