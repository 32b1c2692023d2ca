//! Having a leader give slots to another shard.

use std::time::Duration;

use hyper::Method;
use skein_format::{MoveOrder, MoveReport};

use super::{NodeReport, RemoteCluster, http};
use crate::Error;

impl RemoteCluster {
    /// Moves the order's first slot, and perhaps more. After [`Error::Unavailable`] the same order may succeed. After
    /// [`Error::Unreachable`] it may still be under way.
    pub fn move_slots(
        &self,
        leader: &NodeReport,
        order: MoveOrder,
        timeout: Duration,
    ) -> Result<MoveReport, Error> {
        let MoveOrder { first, last, to, bytes_per_s } = order;
        let path = format!("/move/{first}/{last}/{to}/{bytes_per_s}");
        let body = http::call(&leader.http, self.credentials.as_ref(), Method::POST, &path, timeout)?;
        serde_json::from_slice(&body).map_err(|_| Error::NotSkein(leader.http.clone()))
    }
}
