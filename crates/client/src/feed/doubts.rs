//! Asking whether a shard may have lost a move since a cursor, so that its target cannot be taken for a shard without slots.
//!
//! That takes a rollback of most replicas' folders. A replica cannot see one, but it knows whether it has recovered only from peers that
//! had restarted as it had, with nothing to vouch for their disks. A majority of the replicas then knows that.

use bytes::Bytes;
use futures_util::future::join_all;
use hyper::Method;
use skein_changes::Directory;

use super::nodes::Nodes;
use super::replicas::STALLED_AFTER;
use super::request::call;

/// The greatest counter after which a shard with slots may have lost transactions, or 0. `None` while too few of one's replicas can tell.
pub(super) async fn latest_doubt(nodes: &Nodes) -> Option<u64> {
    let directory = nodes.directory();
    let ask = async |address: &String| {
        let (node, request) =
            ((address.as_str(), nodes.credentials.as_ref()), (Method::GET, "/changes", Bytes::new()));
        let (_, body) = call(&mut None, node, request, STALLED_AFTER).await.ok()?;
        match postcard::take_from_bytes::<Directory>(&body)
            .ok()
            .filter(|(it, _)| it.cluster == directory.cluster)?
        {
            // Release 0.4.0 does not say.
            (_, []) => Some(0),
            (_, rest) => postcard::from_bytes::<Option<u64>>(rest).ok()?,
        }
    };
    let of_shard = async |replicas: &[String]| {
        let answers = Vec::from_iter(join_all(replicas.iter().map(ask)).await.into_iter().flatten());
        answers.iter().copied().max().filter(|_| answers.len() > replicas.len() / 2)
    };
    let doubts = join_all(directory.owners.iter().map(|&shard| of_shard(directory.holders(shard)))).await;
    doubts.into_iter().try_fold(0, |latest, doubt| Some(doubt?.max(latest)))
}
