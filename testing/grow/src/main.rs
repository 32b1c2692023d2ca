//! `skein-grow`: writes what `skein bench --history` would load straight into a node's tables. See `journal/growing-a-store.md`.

use std::ops::Range;
use std::path::PathBuf;

use bytesize::ByteSize;
use clap::Parser;
use skein_config::Config;
use skein_data::Value;
use skein_kestrel::{HistoryRow, HistoryRows};
use skein_storage::{DataDir, FlushSize, Growth, Upbringing};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A node flushes whenever its log has grown by this part of its memory, as a divisor, or by the most.
const FLUSH_SHARE: u64 = 32;
const MOST_FLUSH_BYTES: u64 = 32 << 20;
/// About how many flushes pass between two compactions.
const CYCLE: usize = 52;

/// Gives a node the history of `skein bench --history`, several times as fast as that loads it.
///
/// Start a new cluster, stop it once it is healthy, and run this for every node with the same options. Nothing checks that you did.
///
/// The rows are not in the log. So wipe or replace no node until the log has been trimmed, for it would replay that and lack them.
#[derive(Parser)]
#[command(name = "skein-grow", version)]
struct Args {
    /// The cluster's config
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The node
    #[arg(long)]
    id: String,
    /// Its folder
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Size of the history of all shards together
    #[arg(long, value_name = "SIZE")]
    history: ByteSize,
    /// Number of rider accounts [default: in proportion to the --history]
    #[arg(long, value_name = "N")]
    riders: Option<u32>,
    /// Leave the large merges undone, so that one begins when the node starts
    #[arg(long)]
    merge_due: bool,
}

struct Rows(HistoryRows);

impl Growth for Rows {
    type Row = HistoryRow;

    fn flushes(&self) -> Vec<FlushSize> {
        self.0.batches().map(|(keys, bytes)| FlushSize { keys, bytes }).collect()
    }

    fn rows(&self, flushes: Range<usize>, slot: u16) -> impl Iterator<Item = HistoryRow> {
        self.0.rows(flushes.start as u64..flushes.end as u64, slot)
    }

    fn name(&self, row: HistoryRow) -> impl AsRef<[u8]> {
        self.0.name(row)
    }

    fn value(&self, row: HistoryRow) -> Value {
        Value::String(self.0.value(row))
    }
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    // Opening a folder that is only formatted would use up its right to found the cluster.
    anyhow::ensure!(
        args.data.join("log").is_dir(),
        "no node has run in {}; start the cluster once",
        args.data.display()
    );
    let config = Config::load(&args.config)?;
    let (shard, shards) = (config.find(&args.id)?.0.shard, config.shards.len());
    let memory_bytes = config.memory.as_u64();
    let flush_bytes = MOST_FLUSH_BYTES.min(memory_bytes / FLUSH_SHARE);
    let rows = HistoryRows::new((shard, shards as u16), args.history.as_u64(), args.riders, flush_bytes)?;
    // Shards that have grown for years do not all compact at the same time.
    let upbringing =
        Upbringing { head_start: usize::from(shard) * CYCLE / shards, is_overdue: args.merge_due };
    let folder = DataDir::open(&args.data, &config.cluster.to_string(), shard, &args.id)?;
    Ok(folder.grow(memory_bytes, Rows(rows), upbringing)?)
}
