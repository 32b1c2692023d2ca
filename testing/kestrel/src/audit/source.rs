//! Where the audit reads the final state: in a Skein cluster, or in a copy of another database's contents.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use skein_client::{Client, Token};

use crate::Error;
use crate::threads::BULK_PATIENCE;
use crate::workload::Name;

const PAUSE_AFTER_REFUSAL: Duration = Duration::from_millis(200);

/// All of a database's values, under the names that they would have in Skein.
pub(crate) type Dump = HashMap<Vec<u8>, Bytes>;

pub(super) trait Source {
    async fn values(&self, keys: impl Iterator<Item = impl AsRef<[u8]>>)
    -> Result<Vec<Option<Bytes>>, Error>;

    /// One value, from a database that may be overloaded still.
    async fn value(&self, key: Name) -> Result<Option<Bytes>, Error>;

    /// Whether this token is known to have committed. If not, it now never will.
    async fn committed(&self, token: Name) -> Result<bool, Error>;
}

impl Source for Client {
    async fn values(
        &self,
        keys: impl Iterator<Item = impl AsRef<[u8]>>,
    ) -> Result<Vec<Option<Bytes>>, Error> {
        Ok(self.mget(keys).await?)
    }

    async fn value(&self, key: Name) -> Result<Option<Bytes>, Error> {
        Ok(insist(|| self.get(&key)).await?)
    }

    async fn committed(&self, token: Name) -> Result<bool, Error> {
        let token = Token::new(token);
        Ok(insist(|| self.settle(&token)).await?)
    }
}

/// The client soon stops retrying at a shard that refuses much, but the audit has to have its answer.
async fn insist<T, F>(request: impl Fn() -> F) -> Result<T, skein_client::Error>
where
    F: Future<Output = Result<T, skein_client::Error>>,
{
    let deadline = Instant::now() + BULK_PATIENCE;
    loop {
        match request().await {
            Err(skein_client::Error::Refused(_)) if Instant::now() < deadline => {
                tokio::time::sleep(PAUSE_AFTER_REFUSAL).await;
            }
            answer => return answer,
        }
    }
}

impl Source for Dump {
    async fn values(
        &self,
        keys: impl Iterator<Item = impl AsRef<[u8]>>,
    ) -> Result<Vec<Option<Bytes>>, Error> {
        Ok(keys.map(|key| self.get(key.as_ref()).cloned()).collect())
    }

    async fn value(&self, key: Name) -> Result<Option<Bytes>, Error> {
        Ok(self.get(key.as_ref()).cloned())
    }

    /// A copy has no tokens.
    async fn committed(&self, _: Name) -> Result<bool, Error> {
        Ok(false)
    }
}
