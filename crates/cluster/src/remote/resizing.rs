//! Having the shards agree on a change of their list.

use std::time::{Duration, Instant};

use hyper::Method;
use skein_data::RosterChange;

use super::{ClusterStatus, RemoteCluster, http};
use crate::Error;

/// It gives up after this long.
const PATIENCE: Duration = Duration::from_secs(20);
const PAUSE: Duration = Duration::from_millis(100);

impl RemoteCluster {
    /// Waits out failovers, until every shard that is not leaving serves. It brings this handle up to date.
    pub fn wait_until_serving(&mut self) -> Result<ClusterStatus, Error> {
        let began = Instant::now();
        loop {
            let status = self.follow(ClusterStatus::TIMEOUT)?;
            match status.shards.iter().find(|shard| !shard.is_serving() && !shard.is_leaving) {
                None => return Ok(status),
                Some(down) if began.elapsed() > PATIENCE => return Err(Error::ShardUnavailable(down.id)),
                Some(_) => std::thread::sleep(PAUSE),
            }
        }
    }

    /// Proposes `change` until the list of shards has gone past it, and brings this handle up to date. An addition may have lost to
    /// another, which the config then shows. After an error the change may still commit.
    pub fn resize(&mut self, change: &RosterChange) -> Result<(), Error> {
        let began = Instant::now();
        loop {
            let status = self.follow(ClusterStatus::TIMEOUT)?;
            let (is_done, proposer) = match *change {
                RosterChange::Add(first, _) => (
                    self.config.shards.len() > first.into(),
                    status.shards.iter().find(|shard| shard.is_serving() && !shard.is_leaving),
                ),
                RosterChange::Leave(id) | RosterChange::Remove(id) => {
                    let (shard, is_first_step) =
                        (status.shards.get(id.into()), *change == RosterChange::Leave(id));
                    if shard.is_some_and(|shard| !shard.slots.is_empty()) {
                        return Err(Error::NotResized(format!(
                            "another command has moved slots to shard {id}"
                        )));
                    }
                    (shard.is_none_or(|shard| shard.is_leaving && is_first_step), shard)
                }
            };
            if is_done {
                return Ok(());
            }
            let mut needed = status.shards.iter().filter(|shard| !shard.is_leaving).chain(proposer);
            let problem = match (needed.find(|it| !it.is_serving()), proposer.and_then(|it| it.leader())) {
                (None, Some(leader)) => {
                    let json = serde_json::to_vec(change).expect("a change can be encoded").into();
                    let (to, credentials) = (vec![leader.http.clone()], self.credentials.as_ref());
                    match http::send_all(
                        to,
                        credentials,
                        (Method::POST, json),
                        "/resize",
                        ClusterStatus::TIMEOUT,
                    )?
                    .remove(0)
                    {
                        Ok(_) => "not all of them have agreed in time".to_owned(),
                        Err(error @ Error::Refused { .. }) => return Err(error),
                        Err(error) => error.to_string(),
                    }
                }
                (down, _) => {
                    format!("all must agree, and shard {} is unavailable", down.map_or(0, |it| it.id))
                }
            };
            if began.elapsed() > PATIENCE {
                return Err(Error::NotResized(problem));
            }
            std::thread::sleep(PAUSE);
        }
    }
}
