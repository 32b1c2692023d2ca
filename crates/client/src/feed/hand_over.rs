//! Saving the changes of a shard that is being removed.

use bytes::Bytes;
use hyper::Method;
use skein_data::ShardId;

use super::error::FeedError;
use super::replicas::{Miss, call};
use super::source::{START_TIMEOUT, Source};

impl Source {
    /// Copies the change logs of a shard that has given its slots away to the nodes where readers will look once it is removed. Each
    /// replica's go to another node, so it fails only if no such pair is up. This needs the role `admin`.
    pub async fn hand_over(&self, shard: ShardId) -> Result<(), FeedError> {
        let before = self.nodes.directory();
        let mut after = (*before).clone();
        after.nodes.remove(&shard);
        let held =
            Vec::from_iter((0..before.shards).filter(|&log| before.holders(log) == before.holders(shard)));
        let mut result = Err(FeedError::Unreachable(format!("no node of shard {shard} is known")));
        for (from, to) in before.holders(shard).iter().zip(after.holders(shard)) {
            result = match self.copy_logs(&held, from, to).await {
                Ok(()) => Ok(()),
                Err(Miss::Fatal(error)) => return Err(error),
                Err(Miss::Passing(reason)) => result.or(Err(FeedError::Unreachable(reason))),
                Err(Miss::Gap) => result,
            };
        }
        result
    }

    async fn copy_logs(&self, shards: &[ShardId], from: &str, to: &str) -> Result<(), Miss> {
        let ask = async |address, method, path: String, body| {
            call(
                &mut None,
                (address, self.nodes.credentials.as_ref()),
                (method, &path, body),
                3 * START_TIMEOUT,
            )
            .await
        };
        for shard in shards {
            let (log, mut next) = (format!("{}/{shard}", self.nodes.directory().cluster), 0);
            while let (status, file) =
                ask(from, Method::GET, format!("/changes/{log}/file/{next}"), Bytes::new()).await?
                && let Some((contents, number)) = file.split_last_chunk().filter(|_| status.is_success())
            {
                let number = u64::from_le_bytes(*number);
                ask(to, Method::POST, format!("/inherit/{log}/{number}"), file.slice_ref(contents)).await?;
                next = number.saturating_add(1);
            }
        }
        Ok(())
    }
}
