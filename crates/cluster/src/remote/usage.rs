//! Measuring the size and the load of every slot.

use std::time::Duration;

use hyper::Method;
use skein_data::SLOTS;
use skein_monitoring::SlotLoad;

use super::{ClusterStatus, RemoteCluster, http};
use crate::Error;
use crate::balance::{SlotUsage, Usage};

/// A store on a slow disk may need this long for its sample.
const TIMEOUT: Duration = Duration::from_secs(60);

impl RemoteCluster {
    /// Asks every leader for its slots' sizes, and every node for what its clients ask. Every shard that has slots must serve.
    pub fn usage(&self, status: &ClusterStatus) -> Result<Usage, Error> {
        let Usage { mut slots, shards } = self.load_usage(status)?;
        let owners = Vec::from_iter(status.shards.iter().filter(|shard| !shard.slots.is_empty()));
        let leaders = owners.iter().map(|shard| {
            let leader = shard.leader().filter(|_| shard.is_serving());
            leader.map(|leader| leader.http.clone()).ok_or(Error::ShardUnavailable(shard.id))
        });
        let leaders = leaders.collect::<Result<Vec<_>, _>>()?;
        let bodies = http::call_all(
            leaders.clone(),
            self.credentials.as_ref(),
            Method::POST,
            "/slots/bytes",
            TIMEOUT,
        )?;
        for ((shard, leader), body) in owners.iter().zip(leaders).zip(bodies) {
            let sizes =
                serde_json::from_slice::<Vec<u64>>(&body?).ok().filter(|sizes| sizes.len() == slots.len());
            let sizes = sizes.ok_or(Error::NotSkein(leader))?;
            for slot in shard.slots.iter().flat_map(|&[first, last]| usize::from(first)..=last.into()) {
                slots[slot].bytes = sizes[slot];
            }
        }
        Ok(Usage { slots, shards })
    }

    /// The same without the sizes, which take each leader thousands of reads.
    pub fn load_usage(&self, status: &ClusterStatus) -> Result<Usage, Error> {
        let slots =
            (0..SLOTS).map(|slot| SlotUsage { owner: status.map.owner(slot), ..SlotUsage::default() });
        let mut slots = Vec::from_iter(slots);
        let mut loads = self.query_all("/slots/load", |_, _, load: SlotLoad| load)?.found;
        // The tag is taken from the node that has the most samples.
        loads.sort_by_key(|load| load.samples);
        for SlotLoad { slot, samples, keys_per_s, tag } in loads {
            let usage = &mut slots[usize::from(slot % SLOTS)];
            usage.samples += samples;
            usage.keys_per_s += keys_per_s;
            usage.tag = tag.or(usage.tag.take());
        }
        let shards = status.shards.iter().filter(|shard| shard.is_serving() && !shard.is_leaving);
        Ok(Usage { slots, shards: shards.map(|shard| shard.id).collect() })
    }
}
