//! RocksDB. `SKEIN_ROCKSDB=universal` chooses universal compaction instead of leveled.

use std::io;
use std::path::{Path, PathBuf};

use rocksdb::{BlockBasedOptions, DB, DBCompressionType, ErrorKind, Options, ReadOptions, ReadTier};

use super::{ABSENT, Engine};

pub(super) struct Tree {
    db: DB,
    /// For the files that are ingested.
    options: Options,
    draft: PathBuf,
}

thread_local! {
    static READS: [ReadOptions; 2] = [ReadTier::BlockCache, ReadTier::All].map(|tier| {
        let mut options = ReadOptions::default();
        options.set_read_tier(tier);
        options
    });
}

impl Engine for Tree {
    fn open(folder: &Path, memory_bytes: u64) -> io::Result<Self> {
        // Filters and indexes are held outside the cache, and take the rest of the budget.
        let mut table = BlockBasedOptions::default();
        table.set_block_cache(&rocksdb::Cache::new_hyper_clock_cache(memory_bytes as usize / 8 * 5, 0));
        table.set_bloom_filter(12.0, false);
        table.set_data_block_index_type(rocksdb::DataBlockIndexType::BinaryAndHash);
        let mut options = Options::default();
        options.create_if_missing(true);
        options.set_block_based_table_factory(&table);
        options.set_compression_type(DBCompressionType::Lz4);
        options.set_bytes_per_sync(1 << 20);
        options.set_max_background_jobs(4);
        options.set_max_subcompactions(2);
        options.set_max_bytes_for_level_base(512 << 20);
        options.set_level_zero_file_num_compaction_trigger(8);
        options.set_level_zero_slowdown_writes_trigger(32);
        options.set_level_zero_stop_writes_trigger(48);
        if std::env::var("SKEIN_ROCKSDB").is_ok_and(|style| style == "universal") {
            options.set_compaction_style(rocksdb::DBCompactionStyle::Universal);
            options.set_level_zero_file_num_compaction_trigger(12);
        }
        let mut env = rocksdb::Env::new().map_err(io::Error::other)?;
        env.lower_thread_pool_io_priority();
        options.set_env(&env);
        let db = DB::open(&options, folder).map_err(io::Error::other)?;
        Ok(Self { db, options, draft: folder.join("draft") })
    }

    fn get<T>(&self, key: &[u8], may_wait: bool, read: impl FnOnce(&[u8]) -> T) -> io::Result<Option<T>> {
        match READS.with(|options| self.db.get_pinned_opt(key, &options[usize::from(may_wait)])) {
            Ok(found) => Ok(Some(read(found.as_deref().unwrap_or(ABSENT)))),
            Err(error) if error.kind() == ErrorKind::Incomplete => Ok(None),
            Err(error) => Err(io::Error::other(error)),
        }
    }

    fn scan(&self, from: &[u8], end: &[u8], mut visit: impl FnMut(&[u8]) -> bool) -> io::Result<()> {
        let mut options = ReadOptions::default();
        options.set_iterate_upper_bound(end);
        let mut cursor = self.db.raw_iterator_opt(options);
        cursor.seek(from);
        while cursor.key().is_some_and(&mut visit) {
            cursor.next();
        }
        cursor.status().map_err(io::Error::other)
    }

    fn ingest(&self, rows: &[(Vec<u8>, &[u8])]) -> io::Result<()> {
        let ingest = || {
            let mut file = rocksdb::SstFileWriter::create(&self.options);
            file.open(&self.draft)?;
            for (key, value) in rows {
                if *value == ABSENT { file.delete(key) } else { file.put(key, value) }?;
            }
            file.finish()?;
            let mut options = rocksdb::IngestExternalFileOptions::default();
            options.set_move_files(true);
            self.db.ingest_external_file_opts(&options, vec![&self.draft])
        };
        ingest().map_err(io::Error::other)
    }
}
