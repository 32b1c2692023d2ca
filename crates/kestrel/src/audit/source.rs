//! Where the audit reads the books: in a Skein cluster, or in a copy of another database's contents.

use std::collections::HashMap;

use bytes::Bytes;
use skein_client::Client;

use crate::Error;

/// All of a database's values, under the names that they would have in Skein.
pub(crate) type Dump = HashMap<Vec<u8>, Bytes>;

pub(super) trait Source {
    async fn values(&self, keys: impl Iterator<Item = impl AsRef<[u8]>>)
    -> Result<Vec<Option<Bytes>>, Error>;
}

impl Source for Client {
    async fn values(
        &self,
        keys: impl Iterator<Item = impl AsRef<[u8]>>,
    ) -> Result<Vec<Option<Bytes>>, Error> {
        Ok(self.mget(keys).await?)
    }
}

impl Source for Dump {
    async fn values(
        &self,
        keys: impl Iterator<Item = impl AsRef<[u8]>>,
    ) -> Result<Vec<Option<Bytes>>, Error> {
        Ok(keys.map(|key| self.get(key.as_ref()).cloned()).collect())
    }
}
