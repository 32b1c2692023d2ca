//! Something about each shard of a cluster, whose numbers may have gaps.

use std::ops::{Index, IndexMut};

use serde::{Serialize, Serializer};

/// A value for each shard that has not been removed. It is indexed by the shards' numbers.
#[derive(Clone, Debug)]
pub struct Shards<T>(Vec<Option<T>>);

impl<T> Shards<T> {
    /// That of the shard with this number.
    pub fn get(&self, shard: usize) -> Option<&T> {
        self.0.get(shard)?.as_ref()
    }

    /// All, in order.
    pub fn iter(&self) -> <&Self as IntoIterator>::IntoIter {
        self.0.iter().flatten()
    }

    /// The same, to be changed.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.0.iter_mut().flatten()
    }

    /// How many shards there are.
    #[expect(clippy::len_without_is_empty, reason = "a cluster has a shard")]
    pub fn len(&self) -> usize {
        self.iter().count()
    }
}

impl<T> FromIterator<Option<T>> for Shards<T> {
    fn from_iter<I: IntoIterator<Item = Option<T>>>(values: I) -> Self {
        Self(Vec::from_iter(values))
    }
}

impl<'a, T> IntoIterator for &'a Shards<T> {
    type Item = &'a T;
    type IntoIter = std::iter::Flatten<std::slice::Iter<'a, Option<T>>>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl<T> Index<usize> for Shards<T> {
    type Output = T;

    fn index(&self, shard: usize) -> &T {
        self.get(shard).expect("the cluster has this shard")
    }
}

impl<T> IndexMut<usize> for Shards<T> {
    fn index_mut(&mut self, shard: usize) -> &mut T {
        self.0[shard].as_mut().expect("the cluster has this shard")
    }
}

impl<T: Serialize> Serialize for Shards<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self)
    }
}
