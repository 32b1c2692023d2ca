//! Where the audit reads the books: in a Skein cluster, or in a copy of another database's contents.

use std::collections::HashMap;

use bytes::Bytes;
use skein_client::{Client, Token};

use crate::Error;
use crate::keys::Name;

/// All of a database's values, under the names that they would have in Skein.
pub(crate) type Dump = HashMap<Vec<u8>, Bytes>;

pub(super) trait Source {
    async fn values(&self, keys: impl Iterator<Item = impl AsRef<[u8]>>)
    -> Result<Vec<Option<Bytes>>, Error>;

    /// Whether the booking with this token and this record committed. The answer is final.
    async fn committed(&self, token: Name, record: Name) -> Result<bool, Error>;
}

impl Source for Client {
    async fn values(
        &self,
        keys: impl Iterator<Item = impl AsRef<[u8]>>,
    ) -> Result<Vec<Option<Bytes>>, Error> {
        Ok(self.mget(keys).await?)
    }

    /// A token that has been forgotten looks aborted, so the record counts too.
    async fn committed(&self, token: Name, record: Name) -> Result<bool, Error> {
        Ok(self.settle(&Token::new(token)).await? || self.get(record).await?.is_some())
    }
}

impl Source for Dump {
    async fn values(
        &self,
        keys: impl Iterator<Item = impl AsRef<[u8]>>,
    ) -> Result<Vec<Option<Bytes>>, Error> {
        Ok(keys.map(|key| self.get(key.as_ref()).cloned()).collect())
    }

    async fn committed(&self, _: Name, record: Name) -> Result<bool, Error> {
        Ok(self.contains_key(record.as_ref()))
    }
}
