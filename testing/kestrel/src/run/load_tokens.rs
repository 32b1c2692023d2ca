//! Loading the tokens that earlier bookings at the plan's rate would have left.
//!
//! Only a transaction makes a token. Each adds to a counter of its train, which expires with the first token that it counts.
//! So a later run, or one after an interruption, loads only those that are missing.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use skein_client::{Client, ClusterMap, Command, Outcome, Token, Transaction};
use skein_data::ShardId;

use crate::Error;
use crate::format::count;
use crate::progress::{ProgressSink, ticking};
use crate::threads::on_shards;
use crate::workload::{Keys, Railway, parse};

/// For each shard.
const IN_FLIGHT: usize = 512;

/// Loads those of `shards`, whose cluster keeps a token for `kept`.
pub(super) fn load_tokens(
    railway: &Railway,
    map: &ClusterMap,
    shards: &[ShardId],
    kept: Duration,
    tell: ProgressSink,
) -> Result<(), Error> {
    let wanted = f64::from(railway.plan.rate) * railway.plan.tokens.as_secs_f64();
    let (done, all) = (AtomicU64::new(0), AtomicU64::new(0));
    let line = || format!("loading: {} of {} tokens", count(done.load(Relaxed)), count(all.load(Relaxed)));
    let load_shard = async |client: &Client, shard: ShardId| {
        let trains = &railway.trains[railway.trains_of(shard)];
        let counts = client.mget(trains.iter().map(|train| Keys::token_count(train.tag))).await?;
        let missing = Vec::from_iter(trains.iter().zip(counts).map(|(train, count)| {
            (train.tag, parse(count.as_ref()).unwrap_or(0)..(wanted * train.share).ceil() as u64)
        }));
        all.fetch_add(missing.iter().map(|(_, ids)| ids.end.saturating_sub(ids.start)).sum(), Relaxed);
        let make = async |(tag, id)| {
            make_token(client, tag, Token::new(railway.keys.past_token(tag, id)), kept).await?;
            done.fetch_add(1, Relaxed);
            Ok(())
        };
        let tokens = missing.into_iter().flat_map(|(tag, ids)| ids.map(move |id| (tag, id)));
        stream::iter(tokens).map(Ok).try_for_each_concurrent(IN_FLIGHT, make).await
    };
    ticking(tell, line, || on_shards(map, shards, load_shard)).map(drop)
}

async fn make_token(client: &Client, tag: u32, token: Token, kept: Duration) -> Result<(), Error> {
    let counter = Keys::token_count(tag);
    let expire = Command::new("PEXPIRE").key(&counter).integer(kept.as_millis() as i64).arg("NX");
    match client.commit_as(&Transaction::new().add(&counter, 1).command(expire), &token).await? {
        Outcome::Committed(_) => Ok(()),
        other => Err(skein_client::Error::Rejected(format!("adding to {counter} ended as {other:?}")).into()),
    }
}
