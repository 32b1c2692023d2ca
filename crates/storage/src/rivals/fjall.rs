//! `lsm-tree`, which is fjall without its write-ahead log. It cannot tell whether a read would wait, so all do.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use lsm_tree::config::{
    BloomConstructionPolicy, CompressionPolicy, FilterPolicy, FilterPolicyEntry, PinningPolicy,
};
use lsm_tree::{AbstractTree, AnyTree, CompressionType, Guard, SeqNo, SequenceNumberCounter};

use super::{ABSENT, Engine};

const COMPACTORS: usize = 3;
const MAX_L0_RUNS: usize = 32;
const PAUSE: Duration = Duration::from_millis(20);

pub(super) struct Tree(AnyTree);

impl Engine for Tree {
    fn open(folder: &Path, memory_bytes: u64) -> io::Result<Self> {
        let seqno = SequenceNumberCounter::new(1);
        let bloom = FilterPolicyEntry::Bloom(BloomConstructionPolicy::BitsPerKey(12.0));
        let tree = lsm_tree::Config::new(folder, seqno.clone(), SequenceNumberCounter::default())
            .use_cache(Arc::new(lsm_tree::Cache::with_capacity_bytes(memory_bytes / 8 * 5)))
            .use_descriptor_table(None)
            .filter_policy(FilterPolicy::all(bloom))
            .filter_block_pinning_policy(PinningPolicy::all(true))
            .filter_block_partitioning_policy(PinningPolicy::all(false))
            .index_block_pinning_policy(PinningPolicy::all(true))
            .index_block_partitioning_policy(PinningPolicy::all(false))
            .data_block_compression_policy(CompressionPolicy::all(CompressionType::Lz4))
            .open()
            .map_err(io::Error::other)?;
        seqno.set(tree.get_highest_seqno().map_or(1, |highest| highest + 1));
        let leveled = Arc::new(lsm_tree::compaction::Leveled::default().with_l0_threshold(8));
        for _ in 0..COMPACTORS {
            let (tree, leveled, seqno) = (tree.clone(), leveled.clone(), seqno.clone());
            thread::Builder::new().name("store-merge".into()).spawn(move || {
                loop {
                    tree.compact(leveled.clone(), seqno.get()).expect("a compaction succeeds");
                    thread::sleep(PAUSE);
                }
            })?;
        }
        Ok(Self(tree))
    }

    fn get<T>(&self, key: &[u8], _may_wait: bool, read: impl FnOnce(&[u8]) -> T) -> io::Result<Option<T>> {
        let found = self.0.get(key, SeqNo::MAX).map_err(io::Error::other)?;
        Ok(Some(read(found.as_deref().unwrap_or(ABSENT))))
    }

    fn scan(&self, from: &[u8], end: &[u8], mut visit: impl FnMut(&[u8]) -> bool) -> io::Result<()> {
        for row in self.0.range(from..end, SeqNo::MAX, None) {
            if !visit(&row.key().map_err(io::Error::other)?) {
                break;
            }
        }
        Ok(())
    }

    fn ingest(&self, rows: &[(Vec<u8>, &[u8])]) -> io::Result<()> {
        while self.0.l0_run_count() >= MAX_L0_RUNS {
            thread::sleep(PAUSE);
        }
        let ingest = || {
            let mut file = self.0.ingestion()?;
            for (key, value) in rows {
                if *value == ABSENT { file.write_tombstone(&key[..]) } else { file.write(&key[..], *value) }?;
            }
            file.finish()
        };
        ingest().map_err(io::Error::other)
    }
}
