//! The nodes by which a client can find its cluster again, however many servers have been replaced since it connected.
//!
//! The client port does not tell which of two lists of servers is newer. So a list only ever adds to what is known.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use tokio::time::{sleep, timeout};

use crate::Connection;
use crate::dialer::Dialer;
use crate::listing::Listing;
use crate::search::ASK_TIMEOUT;
use crate::stagger::first_success;

/// Replacing all servers of a shard takes far longer.
const ASK_EVERY: Duration = Duration::from_secs(1);

/// Client addresses, those that were named last first.
#[derive(Debug, Default)]
pub(crate) struct Contacts(Mutex<Vec<String>>);

impl Contacts {
    /// Their order is random, so that clients spread out, and none keeps asking a node that is out of date.
    pub fn note<'a>(&self, named: impl IntoIterator<Item = &'a String>) {
        let mut named = Vec::from_iter(named.into_iter().cloned());
        fastrand::shuffle(&mut named);
        let mut known = self.0.lock().expect("nothing panics with this lock");
        known.retain(|address| !named.contains(address));
        known.splice(..0, named);
    }

    pub fn all(&self) -> Vec<String> {
        self.0.lock().expect("nothing panics with this lock").clone()
    }

    /// Follows the servers of one shard, by asking one of them. The others can be found from there once they are needed. It takes in all
    /// servers whenever slots have moved, since that shard may be about to leave.
    ///
    /// A cluster that has just those servers is the client's, whatever its id. So a client follows one that is rebuilt in place.
    pub async fn keep_in_touch(
        self: Arc<Self>,
        first: Connection,
        mut followed: Option<Arc<[String]>>,
        dialer: Dialer,
    ) {
        let (mut kept, mut owners) = (Some(first), None);
        loop {
            sleep(ASK_EVERY).await;
            let mut answer = None;
            if let Some(connection) = kept.take() {
                let address = connection.address().to_owned();
                answer = timeout(ASK_TIMEOUT, dialer.ask(&address, Some(connection))).await.ok().flatten();
            }
            if answer.is_none() {
                let ask = |address: String| {
                    let (dialer, followed) = (dialer.clone(), followed.clone());
                    async move {
                        let answer = dialer.ask_any(&address, None).await;
                        answer.filter(|(_, node)| dialer.knows(node) || node.replicas == followed).ok_or(())
                    }
                };
                answer = first_success(self.all().into_iter().map(ask).collect(), ASK_TIMEOUT, |()| false)
                    .await
                    .ok();
            }
            let Some((mut connection, status)) = answer else { continue };
            dialer.adopt(&status);
            followed = status.replicas.inspect(|replicas| self.note(replicas.iter()));
            if status.owners != owners {
                let Ok(Ok(listing)) = timeout(ASK_TIMEOUT, Listing::ask(&mut connection)).await else {
                    continue;
                };
                self.note(listing.servers());
                owners = status.owners;
            }
            kept = Some(connection);
        }
    }
}
