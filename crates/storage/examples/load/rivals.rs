//! The store, and the whole engines that it is measured against. None keeps a log.

use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread;

use lsm_tree::config::{BloomConstructionPolicy, FilterPolicy, FilterPolicyEntry, PinningPolicy};
use lsm_tree::{AbstractTree, AnyTree, SeqNo, SequenceNumberCounter};
use parking_lot::Mutex;
use skein_data::{Key, Map, Record, Write, slot_of};
use skein_protocol::Checkpoint;
use skein_storage::{Reader, Writer};

use crate::Outcome;

pub trait Engine {
    fn get(&self, key: &Key) -> Outcome<Option<Record>>;
    fn write(&mut self, writes: Vec<Write>);
    fn checkpoint(&mut self);
}

pub fn open(
    name: &str,
    path: &Path,
    memory: u64,
    reader: Reader,
    writer: Writer,
) -> Outcome<Box<dyn Engine>> {
    let path = &path.join(name);
    Ok(match name {
        "ours" => Box::new((reader, writer)),
        "tree" | "ingest" => Box::new(Tree::open(path, memory, name == "ingest")?),
        "rocks-leveled" | "rocks-universal" => Box::new(rocks(path, memory, name == "rocks-universal")?),
        _ => return Err("no such engine".into()),
    })
}

impl Engine for (Reader, Writer) {
    fn get(&self, key: &Key) -> Outcome<Option<Record>> {
        Ok(self.0.get(key)?)
    }

    fn write(&mut self, writes: Vec<Write>) {
        self.1.write(writes);
    }

    fn checkpoint(&mut self) {
        self.1.checkpoint(Checkpoint::default());
    }
}

fn encode_key(key: &Key) -> Vec<u8> {
    [&[key.space as u8][..], &slot_of(&key.name).to_be_bytes(), &key.name].concat()
}

fn encode(record: &Option<Record>) -> Vec<u8> {
    postcard::to_stdvec(record).expect("a record can be encoded")
}

fn decode(bytes: Option<&[u8]>) -> Outcome<Option<Record>> {
    Ok(bytes.map(postcard::from_bytes).transpose()?.flatten())
}

type Rows = Map<Key, Option<Record>>;

/// `lsm-tree` whole, with leveled compaction: with its own memtable, or fed by ingestion from a hash map.
struct Tree {
    tree: AnyTree,
    seqno: SequenceNumberCounter,
    active: Option<Rows>,
    frozen: Arc<Mutex<Vec<Arc<Rows>>>>,
    flush: mpsc::SyncSender<()>,
}

impl Tree {
    fn open(path: &Path, memory: u64, ingest: bool) -> Outcome<Self> {
        let seqno = SequenceNumberCounter::new(1);
        let tree = lsm_tree::Config::new(path, seqno.clone(), SequenceNumberCounter::default())
            .use_cache(Arc::new(lsm_tree::Cache::with_capacity_bytes(memory / 2)))
            .filter_policy(FilterPolicy::all(FilterPolicyEntry::Bloom(BloomConstructionPolicy::BitsPerKey(
                12.0,
            ))))
            .filter_block_pinning_policy(PinningPolicy::all(true))
            .filter_block_partitioning_policy(PinningPolicy::all(false))
            .open()?;
        let (flush, flushes) = mpsc::sync_channel(1);
        let (compact, compactions) = mpsc::sync_channel(4);
        let frozen = Arc::<Mutex<Vec<Arc<Rows>>>>::default();
        let (flusher, waiting, now) = (tree.clone(), frozen.clone(), seqno.clone());
        thread::spawn(move || -> Outcome<()> {
            for () in flushes {
                if ingest {
                    let rows = waiting.lock()[0].clone();
                    let mut sorted: Vec<_> =
                        rows.iter().map(|(key, record)| (encode_key(key), record)).collect();
                    sorted.sort_unstable_by(|a, b| a.0.cmp(&b.0));
                    let mut ingestion = flusher.ingestion()?;
                    sorted.into_iter().try_for_each(|(key, record)| ingestion.write(key, encode(record)))?;
                    ingestion.finish()?;
                    waiting.lock().remove(0);
                } else {
                    flusher.flush(&flusher.get_flush_lock(), now.get())?;
                }
                (0..3).for_each(|_| compact.try_send(()).unwrap_or(()));
            }
            Ok(())
        });
        let (compactor, now) = (tree.clone(), seqno.clone());
        let leveled = Arc::new(lsm_tree::compaction::Leveled::default());
        thread::spawn(move || {
            compactions.iter().try_for_each(|()| compactor.compact(leveled.clone(), now.get()))
        });
        Ok(Self { tree, seqno, active: ingest.then(Rows::default), frozen, flush })
    }
}

impl Engine for Tree {
    fn get(&self, key: &Key) -> Outcome<Option<Record>> {
        if let Some(active) = &self.active {
            let frozen = || self.frozen.lock().iter().rev().find_map(|rows| rows.get(key).cloned());
            if let Some(record) = active.get(key).cloned().or_else(frozen) {
                return Ok(record);
            }
        }
        decode(self.tree.get(encode_key(key), SeqNo::MAX)?.as_deref())
    }

    fn write(&mut self, writes: Vec<Write>) {
        if let Some(active) = &mut self.active {
            return active.extend(writes);
        }
        let seqno = self.seqno.next();
        for (key, record) in &writes {
            self.tree.insert(encode_key(key), encode(record), seqno);
        }
    }

    fn checkpoint(&mut self) {
        match &mut self.active {
            Some(active) => self.frozen.lock().push(Arc::new(std::mem::take(active))),
            None => drop(self.tree.rotate_memtable()),
        }
        self.flush.send(()).expect("the flusher lives");
    }
}

fn rocks(path: &Path, memory: u64, universal: bool) -> Outcome<rocksdb::DB> {
    let mut table = rocksdb::BlockBasedOptions::default();
    table.set_block_cache(&rocksdb::Cache::new_hyper_clock_cache(memory as usize / 2, 0));
    table.set_bloom_filter(12.0, false);
    table.set_data_block_index_type(rocksdb::DataBlockIndexType::BinaryAndHash);
    let mut options = rocksdb::Options::default();
    options.create_if_missing(true);
    options.set_block_based_table_factory(&table);
    options.set_compression_type(rocksdb::DBCompressionType::None);
    options.set_write_buffer_size(128 << 20);
    options.set_max_write_buffer_number(4);
    options.set_memtable_whole_key_filtering(true);
    options.set_memtable_prefix_bloom_ratio(0.01);
    options.set_bytes_per_sync(1 << 20);
    options.set_max_background_jobs(4);
    // The pools are shared by all the nodes in this process.
    let mut env = rocksdb::Env::new()?;
    env.set_background_threads(24);
    env.set_high_priority_background_threads(24);
    options.set_env(&env);
    if universal {
        options.set_compaction_style(rocksdb::DBCompactionStyle::Universal);
        options.set_level_zero_file_num_compaction_trigger(10);
    }
    Ok(rocksdb::DB::open(&options, path)?)
}

impl Engine for rocksdb::DB {
    fn get(&self, key: &Key) -> Outcome<Option<Record>> {
        decode(self.get_pinned(encode_key(key))?.as_deref())
    }

    fn write(&mut self, writes: Vec<Write>) {
        let mut batch = rocksdb::WriteBatch::default();
        writes.iter().for_each(|(key, record)| batch.put(encode_key(key), encode(record)));
        self.write_without_wal(batch).expect("a write succeeds");
    }

    fn checkpoint(&mut self) {
        let mut options = rocksdb::FlushOptions::default();
        options.set_wait(false);
        self.flush_opt(&options).expect("a flush starts");
    }
}
