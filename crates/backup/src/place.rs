//! A folder or a bucket, as a store of compressed and checksummed objects.
//!
//! An object is [`MAGIC`], a checksum, and a Zstandard frame. The checksum also covers the object's name, so one that was renamed, or comes
//! from another backup, counts as damaged.

use std::fmt;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutPayload};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::task::spawn_blocking;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

/// Its last byte is the version of the whole format.
const MAGIC: &[u8] = b"skein backup 3";

/// These have the same encodings. Version 1 has other names and no readings. A program of version 2 would take a Unix deadline for one
/// that never passes.
const EARLIER_MAGICS: [&[u8]; 2] = [b"skein backup 1", b"skein backup 2"];

const COMPRESSION_LEVEL: i32 = 1;

/// How many objects are read or deleted at once.
pub(crate) const AT_ONCE: usize = 16;

/// Where backups are kept. Clones are cheap.
#[derive(Clone)]
pub struct Place {
    name: Arc<str>,
    /// Its name for the nodes' metrics.
    pub(crate) id: Arc<str>,
    store: Arc<dyn ObjectStore>,
    /// Its listings end after so many names, and do not say so.
    #[cfg(test)]
    listed: Option<usize>,
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.name)
    }
}

fn checksum(name: &str, bytes: &[u8]) -> [u8; 16] {
    xxh3_128_with_seed(bytes, xxh3_64(name.as_bytes())).to_le_bytes()
}

/// The same however a place is spelt. It ends with a hash that tells it from a folder or a bucket of that name elsewhere.
fn id_of(name: &str) -> String {
    let (name, whereabouts) = match std::fs::canonicalize(name) {
        Ok(path) => {
            let made = path.metadata().and_then(|folder| folder.created()).ok();
            let made = made.and_then(|time| time.duration_since(std::time::UNIX_EPOCH).ok());
            (path.display().to_string(), made.map(|it| it.as_nanos().to_string()))
        }
        Err(_) => {
            let set = |name| std::env::var(name).ok().filter(|value| !value.trim().is_empty());
            (name.trim_end_matches('/').to_owned(), crate::s3::ENDPOINT_VARIABLES.into_iter().find_map(set))
        }
    };
    let hash = xxh3_64([&*name, &whereabouts.unwrap_or_default()].concat().as_bytes());
    format!("{name}#{:08x}", hash as u32)
}

/// The bytes of the object with this name.
pub(crate) async fn pack(name: &str, encoded: Vec<u8>) -> Result<PutPayload> {
    let mut body = spawn_blocking(move || zstd::bulk::compress(&encoded, COMPRESSION_LEVEL)).await??;
    body.shrink_to_fit();
    Ok(PutPayload::from_iter([[MAGIC, &checksum(name, &body)].concat(), body].map(Bytes::from)))
}

impl Place {
    /// A folder that exists, or an `s3://` URL.
    pub fn open(name: &str) -> Result<Self> {
        let open = || match name.split_once("://") {
            Some(("s3", location)) => crate::s3::bucket(location, |name| std::env::var(name).ok()),
            Some(_) => bail!("give a folder or an s3:// URL"),
            None => {
                ensure!(std::fs::metadata(name)?.is_dir(), "it is not a folder");
                let folder = LocalFileSystem::new_with_prefix(name)?;
                Ok(Arc::new(folder.with_fsync(true).with_automatic_cleanup(true)) as _)
            }
        };
        Ok(Self {
            name: name.into(),
            id: id_of(name).into(),
            store: open().with_context(|| format!("cannot open {name}"))?,
            #[cfg(test)]
            listed: None,
        })
    }

    /// The same, but it makes the folder if need be, for its owner alone.
    pub fn create(name: &str) -> Result<Self> {
        if !name.contains("://") {
            let made = skein_trust::durably::create_dirs(name.as_ref(), 0o700);
            made.with_context(|| format!("cannot make the folder {name}"))?;
        }
        Self::open(name)
    }

    #[cfg(test)]
    pub(crate) fn in_memory() -> Self {
        Self {
            name: "memory".into(),
            id: "memory".into(),
            store: Arc::new(object_store::memory::InMemory::new()),
            listed: None,
        }
    }

    #[cfg(test)]
    pub(crate) fn listing_only(self, names: usize) -> Self {
        Self { listed: Some(names), ..self }
    }

    /// Writes an object, atomically and durably.
    pub(crate) async fn put(&self, name: &str, value: &impl Serialize) -> Result<()> {
        self.put_encoded(name, postcard::to_stdvec(value)?).await
    }

    pub(crate) async fn put_encoded(&self, name: &str, encoded: Vec<u8>) -> Result<()> {
        self.write(name, pack(name, encoded).await?).await
    }

    /// Writes an object whose name says everything. It has no bytes, so that a full disk can take it.
    pub(crate) async fn note(&self, name: &str) -> Result<()> {
        self.write(name, PutPayload::new()).await
    }

    /// Writes what has been [packed](pack).
    pub(crate) async fn write(&self, name: &str, payload: PutPayload) -> Result<()> {
        self.store.put(&name.into(), payload).await.with_context(|| format!("cannot write to {self}"))?;
        Ok(())
    }

    /// An object's compressed body, if its checksum holds.
    pub(crate) async fn get_checked(&self, name: &str) -> Result<Bytes> {
        let bytes = match async { self.store.get(&name.into()).await?.bytes().await }.await {
            Err(object_store::Error::NotFound { .. }) => {
                bail!("the backup is incomplete: {self}/{name} is missing")
            }
            read => read.with_context(|| format!("cannot read {self}/{name}"))?,
        };
        let rest = [MAGIC].into_iter().chain(EARLIER_MAGICS).find_map(|magic| bytes.strip_prefix(magic));
        let rest =
            rest.with_context(|| format!("{self}/{name} is damaged, or from a later version of Skein"))?;
        match rest.split_first_chunk() {
            Some((sum, body)) if *sum == checksum(name, body) => Ok(bytes.slice_ref(body)),
            _ => bail!("{self}/{name} is damaged, or belongs elsewhere: its checksum is wrong"),
        }
    }

    /// The values that an object has, one after another.
    pub(crate) async fn get_all<T: DeserializeOwned + Send + 'static>(&self, name: &str) -> Result<Vec<T>> {
        let body = self.get_checked(name).await?;
        let decode = move || -> Result<_> {
            let encoded = zstd::decode_all(&body[..])?;
            let (mut rest, mut values) = (&encoded[..], Vec::new());
            while !rest.is_empty() {
                let value;
                (value, rest) = postcard::take_from_bytes(rest)?;
                values.push(value);
            }
            Ok(values)
        };
        spawn_blocking(decode)
            .await?
            .with_context(|| format!("{self}/{name} is from another version of Skein"))
    }

    pub(crate) async fn get<T: DeserializeOwned + Send + 'static>(&self, name: &str) -> Result<T> {
        self.get_all(name).await?.pop().with_context(|| format!("{self}/{name} is empty"))
    }

    pub(crate) async fn has(&self, name: &str) -> Result<bool> {
        match self.store.head(&name.into()).await {
            Err(object_store::Error::NotFound { .. }) => Ok(false),
            found => found.map(|_| true).with_context(|| format!("cannot read {self}")),
        }
    }

    /// The names of the objects and folders that are directly in `folder`. Some may be missing.
    pub(crate) async fn children(&self, folder: &str) -> Result<Vec<String>> {
        let listed = self.store.list_with_delimiter(Some(&folder.into())).await;
        let listed = listed.with_context(|| format!("cannot list {self}"))?;
        let paths = listed.objects.into_iter().map(|object| object.location).chain(listed.common_prefixes);
        #[cfg(test)]
        let paths = paths.take(self.listed.unwrap_or(usize::MAX));
        Ok(paths.filter_map(|path| path.filename().map(str::to_owned)).collect())
    }

    /// All objects under `folder`.
    pub(crate) async fn objects(&self, folder: &str) -> Result<Vec<ObjectMeta>> {
        self.store
            .list(Some(&folder.into()))
            .try_collect()
            .await
            .with_context(|| format!("cannot list {self}"))
    }

    pub(crate) async fn delete(&self, name: &str) -> Result<()> {
        match self.store.delete(&Path::parse(name)?).await {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            deleted => deleted.with_context(|| format!("cannot delete {self}/{name}")),
        }
    }
}
