//! Having the shards agree on a change of their list.

use std::time::{Duration, Instant};

use hyper::Method;
use skein_data::{Level, RosterChange, ShardId};

use super::{ClusterStatus, RemoteCluster, ShardStatus, http};
use crate::Error;

/// It gives up after this long.
const PATIENCE: Duration = Duration::from_secs(20);
/// No failover takes this long.
const GONE_AFTER: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(100);

const STILL_NEEDED: &str = "a move or a transaction may still need a shard that is down. If that lasts, start its nodes, \
    if only on empty disks with `skein bootstrap --lost-shard`";

const ONE_AT_A_TIME: &str = "every leader runs release 0.3.0, which cannot add several shards safely; add one at a time, or upgrade first";

/// Whether its leader's addition of several shards names the roster that it replaces.
fn can_add_several(shard: &ShardStatus) -> bool {
    shard.leader().and_then(|it| it.status.as_ref()).is_some_and(|it| it.levels.newest >= Level::DATABASES)
}

impl RemoteCluster {
    /// Waits out failovers, until every shard that is not leaving serves. It brings this handle up to date.
    pub fn wait_until_serving(&mut self) -> Result<ClusterStatus, Error> {
        self.wait_until_serving_or_gone(&[])
    }

    /// The same, but those of the shards `unwanted` that have no slots may stay down.
    pub fn wait_until_serving_or_gone(&mut self, unwanted: &[ShardId]) -> Result<ClusterStatus, Error> {
        let began = Instant::now();
        loop {
            let status = self.follow(ClusterStatus::TIMEOUT)?;
            let is_awaited = |shard: &ShardStatus| match unwanted.contains(&shard.id) {
                true => !shard.slots.is_empty() || began.elapsed() < GONE_AFTER,
                false => !shard.is_leaving,
            };
            match status.shards.iter().find(|shard| !shard.is_serving() && is_awaited(shard)) {
                None => return Ok(status),
                Some(_) if began.elapsed() <= PATIENCE => std::thread::sleep(PAUSE),
                Some(down) if down.slots.is_empty() => return Err(Error::EmptyShardUnavailable(down.id)),
                Some(down) => return Err(Error::ShardUnavailable(down.id)),
            }
        }
    }

    /// Proposes `change` until the list of shards has gone past it, and brings this handle up to date. An addition may have lost to
    /// another, which the config then shows. After an error the change may still commit.
    pub fn resize(&mut self, change: &RosterChange) -> Result<(), Error> {
        let gone = if let RosterChange::Evict(shards) = change { &shards[..] } else { &[] };
        let began = Instant::now();
        loop {
            let status = self.follow(ClusterStatus::TIMEOUT)?;
            let voters =
                || status.shards.iter().filter(|shard| !shard.is_leaving && !gone.contains(&shard.id));
            let any = voters().find(|shard| shard.is_serving());
            let (is_done, proposer) = match *change {
                RosterChange::Add(first, _) if self.config.shards.len() > first.into() => (true, None),
                RosterChange::Add(_, ref added) if added.len() > 1 && voters().all(|it| it.is_serving()) => {
                    let upgraded = voters().find(|shard| can_add_several(shard));
                    (false, Some(upgraded.ok_or_else(|| Error::NotResized(ONE_AT_A_TIME.to_owned()))?))
                }
                RosterChange::Add(..) => (false, any),
                RosterChange::Evict(_) => {
                    (gone.iter().all(|&id| status.shards.get(id.into()).is_none()), any)
                }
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
            let mut needed = voters().chain(proposer);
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
                        Ok(_) if !gone.is_empty() => STILL_NEEDED.to_owned(),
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
