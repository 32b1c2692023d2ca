//! A map of keys that moves to a temporary file when it grows large. One slot can hold all the data of a shard.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use redb::backends::FileBackend;
use redb::{Database, ReadableTable, Table, TableDefinition, WriteTransaction};
use serde::Serialize;
use serde::de::DeserializeOwned;
use skein_data::Key;

/// About how much memory one takes at most, also as the cache of its file.
const MEMORY_BYTES: usize = if cfg!(test) { 32 << 10 } else { 16 << 20 };

/// What an entry takes in memory, besides its encoding.
const ENTRY_BYTES: usize = if cfg!(test) { 8 << 10 } else { 256 };

const TABLE: TableDefinition<&[u8], &[u8]> = TableDefinition::new("map");

/// The context of any error of a temporary file.
pub(crate) fn trouble() -> String {
    format!(
        "cannot keep a temporary file in {}; TMPDIR can name another folder",
        std::env::temp_dir().display()
    )
}

pub(crate) enum BigMap<V> {
    InMemory { map: BTreeMap<Key, V>, bytes: usize },
    InFile(Box<MapFile>),
}

/// A database whose only transaction never commits.
pub(crate) struct MapFile {
    transaction: WriteTransaction,
    _database: Database,
}

impl MapFile {
    fn new() -> Result<Self> {
        let file = FileBackend::new(tempfile::tempfile()?);
        let database = Database::builder().set_cache_size(MEMORY_BYTES).create_with_backend(file)?;
        Ok(Self { transaction: database.begin_write()?, _database: database })
    }

    fn with<T>(&self, work: impl FnOnce(&mut Table<&'static [u8], &'static [u8]>) -> Result<T>) -> Result<T> {
        let table = self.transaction.open_table(TABLE).map_err(Into::into);
        table.and_then(|mut table| work(&mut table)).with_context(trouble)
    }
}

fn encoded(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    skein_format::encode(value, &mut bytes);
    bytes
}

fn entry_bytes(key: &Key, value: &impl Serialize) -> Result<usize> {
    Ok(ENTRY_BYTES + postcard::serialize_with_flavor(&(key, value), postcard::ser_flavors::Size::default())?)
}

impl<V> Default for BigMap<V> {
    fn default() -> Self {
        Self::InMemory { map: BTreeMap::new(), bytes: 0 }
    }
}

impl<V: Clone + Serialize + DeserializeOwned> BigMap<V> {
    pub fn get(&self, key: &Key) -> Result<Option<V>> {
        match self {
            Self::InMemory { map, .. } => Ok(map.get(key).cloned()),
            Self::InFile(file) => file.with(|table| {
                Ok(table
                    .get(&encoded(key)[..])?
                    .map(|value| postcard::from_bytes(value.value()))
                    .transpose()?)
            }),
        }
    }

    /// The key must be new.
    pub fn insert(&mut self, key: Key, value: V) -> Result<()> {
        match self {
            Self::InMemory { map, bytes } => {
                *bytes += entry_bytes(&key, &value)?;
                map.insert(key, value);
                if *bytes > MEMORY_BYTES {
                    let map = std::mem::take(map);
                    *self = Self::InFile(MapFile::new().with_context(trouble)?.into());
                    map.into_iter().try_for_each(|(key, value)| self.insert(key, value))?;
                }
                Ok(())
            }
            Self::InFile(file) => {
                file.with(|table| Ok(table.insert(&encoded(&key)[..], &encoded(&value)[..]).map(drop)?))
            }
        }
    }

    pub fn remove(&mut self, key: &Key) -> Result<Option<V>> {
        match self {
            Self::InMemory { map, bytes } => {
                let Some(value) = map.remove(key) else { return Ok(None) };
                *bytes -= entry_bytes(key, &value)?;
                Ok(Some(value))
            }
            Self::InFile(file) => file.with(|table| {
                Ok(table
                    .remove(&encoded(key)[..])?
                    .map(|value| postcard::from_bytes(value.value()))
                    .transpose()?)
            }),
        }
    }

    /// Takes any entry out of a map that is to get no more.
    pub fn pop(&mut self) -> Result<Option<(Key, V)>> {
        let entry = match self {
            Self::InMemory { map, .. } => map.pop_first(),
            Self::InFile(file) => file.with(|table| {
                let Some((key, value)) = table.pop_first()? else { return Ok(None) };
                Ok(Some((postcard::from_bytes(key.value())?, postcard::from_bytes(value.value())?)))
            })?,
        };
        if entry.is_none() {
            *self = Self::default();
        }
        Ok(entry)
    }
}
