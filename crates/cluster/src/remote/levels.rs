//! Finalizing an upgrade: every server is bound to the newest level, and only then is that activated.

use hyper::Method;
use skein_data::{Level, Levels};

use super::{ClusterStatus, RemoteCluster, TIMEOUT, http};
use crate::Error;

impl ClusterStatus {
    /// The level that finalizing would activate, or what stands in the way.
    pub fn final_level(&self) -> Result<Level, String> {
        let level = self.levels().map(|levels| levels.newest).max().unwrap_or_default();
        for server in self.servers() {
            let (id, problem) = (&server.id, server.problem.as_deref().unwrap_or_default());
            match &server.status {
                None => {
                    return Err(format!(
                        "every node must answer, and {id} does not ({problem}); start or replace it"
                    ));
                }
                Some(status) if status.levels.newest < level => {
                    return Err(format!(
                        "the program of {id} cannot read level {level}; first upgrade every node"
                    ));
                }
                Some(_) => {}
            }
        }
        for shard in self.shards.iter() {
            let copied = shard.nodes.iter().flat_map(|node| &node.status).filter(|it| it.has_successor);
            if copied.count() > shard.learners.len() {
                let advice = "finish that replacement, or give the --dir with which it was begun";
                return Err(format!("shard {} has a learner that is not listed here; {advice}", shard.id));
            }
        }
        Ok(level)
    }

    /// Those of every server that has answered.
    pub fn levels(&self) -> impl Iterator<Item = Levels> {
        self.servers().flat_map(|server| &server.status).map(|status| status.levels)
    }

    /// Fails if the cluster runs below this level. A single node may be behind, if its disk is new.
    pub fn check_level(&self, needed: Level) -> Result<(), Error> {
        match self.levels().map(|levels| levels.active).max() {
            Some(active) if active < needed => Err(Error::RetiredLevel { active, needed }),
            _ => Ok(()),
        }
    }
}

impl RemoteCluster {
    /// Activates the newest level of the nodes' programs, and returns it. After a failure it can be repeated.
    pub fn finalize(&self) -> Result<Level, Error> {
        let mut cluster = self.clone();
        loop {
            // A server that joins later is bound by its first handshake. One that has joined during the last pass shows here.
            let status = cluster.refresh(TIMEOUT)?;
            let level = status.final_level().map_err(Error::NotFinalized)?;
            let pass = match () {
                () if status.levels().any(|levels| levels.bound < level) => "bind",
                () if status.levels().any(|levels| levels.active < level) => "activate",
                () => return Ok(level),
            };
            let servers = cluster.config.servers().map(|(_, server)| server.http.clone()).collect();
            let path = format!("/level/{pass}/{level}");
            let answers =
                http::call_all(servers, cluster.credentials.as_ref(), Method::POST, &path, TIMEOUT)?;
            let advice = match answers.iter().any(Result::is_ok) {
                true => ". Other nodes are bound to the level, so do not roll back, and run this again",
                false => "",
            };
            for ((_, server), answer) in cluster.config.servers().zip(answers) {
                answer.map_err(|error| Error::NotFinalized(format!("{}: {error}{advice}", server.id)))?;
            }
        }
    }
}
