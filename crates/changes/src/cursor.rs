//! A place in the order of a cluster's transactions, and its form as text.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use base64::display::Base64Display;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use serde::{Deserialize, Serialize};
use skein_data::{ShardId, Timestamp};
use skein_format::{Edge, OriginTag, Position, encode};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::lineage::Resolver;

/// Its letter keeps a cursor from looking like an option, and its digit is the version.
const PREFIX: &str = "c1";

/// It stands in the place of a block's shard, which is never this.
const RESOLVERS: ShardId = ShardId::MAX;

/// A place in the order of one cluster's transactions, from which reading can be resumed. Save it as text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub(crate) scope: Arc<Scope>,
    pub(crate) timestamp: Timestamp,
    /// If it lies within a batch, the last member behind it.
    pub(crate) member: Option<u16>,
    /// Unless it is a transaction's, how far the shards' logs are known to have got.
    pub(crate) seen: BTreeMap<ShardId, Edge>,
    /// Blocks that the logs must have: those at the edges, or one of its transaction. In the text they follow the rest, if there are any.
    #[serde(skip)]
    pub(crate) blocks: SmallVec<[(ShardId, Position); 1]>,
    /// If it is a transaction's, who has resolved that at each of its shards. In the text they come last, after [`RESOLVERS`].
    #[serde(skip)]
    pub(crate) resolvers: Arc<[Resolver]>,
}

/// The logs that a reader needs from some place on.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Scope {
    pub cluster: u64,
    /// A bit for each shard that may own slots there.
    shards: Vec<u8>,
    /// A hash of those shards' origins.
    origins: [u8; 4],
}

/// The text is not one that a [`Cursor`] was written as.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("that is not a cursor; give one exactly as the feed printed it")]
pub struct BadCursor;

fn checksum(bytes: &[u8]) -> [u8; 4] {
    (xxh3_64(bytes) as u32).to_le_bytes()
}

impl Scope {
    /// The shards must come in order.
    pub fn new(cluster: u64, origins: &[(ShardId, OriginTag)]) -> Self {
        let mut shards = vec![0; origins.last().map_or(0, |&(last, _)| usize::from(last / 8) + 1)];
        origins.iter().for_each(|&(shard, _)| shards[usize::from(shard / 8)] |= 1 << (shard % 8));
        let mut encoded = Vec::new();
        encode(&origins, &mut encoded);
        Self { cluster, shards, origins: checksum(&encoded) }
    }
}

impl Cursor {
    /// The place after all timestamps with this counter. `origins` has every shard that may own slots there, in order.
    pub fn new(cluster: u64, origins: &[(ShardId, OriginTag)], counter: u64) -> Self {
        let scope = Arc::new(Scope::new(cluster, origins));
        Self {
            scope,
            timestamp: Self::end_of(counter),
            member: None,
            seen: BTreeMap::new(),
            blocks: SmallVec::new(),
            resolvers: Arc::default(),
        }
    }

    /// The same place, but only in logs that have these edges.
    #[must_use]
    pub fn having_seen(self, edges: impl IntoIterator<Item = (ShardId, Edge)>) -> Self {
        Self { seen: edges.into_iter().collect(), ..self }
    }

    /// The same place, but only in logs that have these blocks.
    #[must_use]
    pub fn having_blocks(self, blocks: impl IntoIterator<Item = (ShardId, Position)>) -> Self {
        Self { blocks: blocks.into_iter().collect(), ..self }
    }

    /// The last timestamp with this counter.
    pub fn end_of(counter: u64) -> Timestamp {
        Timestamp { counter, shard: ShardId::MAX }
    }

    /// The id of its cluster.
    pub fn cluster(&self) -> u64 {
        self.scope.cluster
    }

    /// The shards that may own slots there.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        let bits = self.scope.shards.iter().flat_map(|byte| (0..8).map(move |bit| byte >> bit & 1 == 1));
        (0..=ShardId::MAX).zip(bits).filter_map(|(shard, is_set)| is_set.then_some(shard))
    }

    /// The transactions up to this one are behind it.
    pub fn timestamp(&self) -> Timestamp {
        self.timestamp
    }

    /// The place after this member of the last batch that is behind it.
    pub fn after_member(&self, member: u16) -> Self {
        Self { member: Some(member), ..self.clone() }
    }

    /// The largest counter that is wholly behind it.
    pub(crate) fn passed(&self) -> u64 {
        self.timestamp.counter.saturating_sub((self.timestamp.shard != ShardId::MAX).into())
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = Vec::with_capacity(64 + size_of_val(&*self.resolvers));
        encode(self, &mut bytes);
        self.blocks.iter().for_each(|block| encode(block, &mut bytes));
        if !self.resolvers.is_empty() {
            encode(&(RESOLVERS, &self.resolvers), &mut bytes);
        }
        bytes.extend(checksum(&bytes));
        write!(f, "{PREFIX}{}", Base64Display::new(&bytes, &BASE64_URL_SAFE_NO_PAD))
    }
}

impl FromStr for Cursor {
    type Err = BadCursor;

    fn from_str(text: &str) -> Result<Self, BadCursor> {
        // A reader keeps it in a file, which an editor may have saved.
        let text = text.trim_matches(|c: char| c.is_whitespace() || c == '\u{feff}');
        let bytes =
            BASE64_URL_SAFE_NO_PAD.decode(text.strip_prefix(PREFIX).ok_or(BadCursor)?).or(Err(BadCursor))?;
        let (encoded, _) =
            bytes.split_last_chunk().filter(|(encoded, sum)| checksum(encoded) == **sum).ok_or(BadCursor)?;
        let (mut cursor, mut rest) = postcard::take_from_bytes::<Self>(encoded).or(Err(BadCursor))?;
        while !rest.is_empty() {
            if let Ok((RESOLVERS, resolvers)) = postcard::take_from_bytes(rest) {
                cursor.resolvers = postcard::from_bytes(resolvers).or(Err(BadCursor))?;
                break;
            }
            let block;
            (block, rest) = postcard::take_from_bytes(rest).or(Err(BadCursor))?;
            cursor.blocks.push(block);
        }
        if cursor.shards().next().is_some() { Ok(cursor) } else { Err(BadCursor) }
    }
}
