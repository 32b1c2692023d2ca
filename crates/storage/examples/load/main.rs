//! Gives storage the work of many replicas that share one disk, and reports what it costs. Linux only.
//!
//! ```text
//! cargo run --release -p skein-storage --example load -- --dir /some/folder --nodes 24 --rate 18750 --log
//! ```

mod traffic;

use std::error::Error;
use std::path::{Path, PathBuf};
use std::sync::Barrier;
use std::time::{Duration, Instant};
use std::{fs, thread};

use clap::Parser;
use skein_format::{Ballot, Block, HardState, Position, Save};
use skein_storage::{DataDir, Loaded, Log};

use self::traffic::Shard;

/// As in the server.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

type Outcome<T> = Result<T, Box<dyn Error + Send + Sync>>;

/// What a booking adds to the log.
const BOOKING_BYTES: u64 = 550;
const CHECKPOINT_BYTES: u64 = 32 << 20;
const BATCH: u64 = 50;
const PREFETCHED: u64 = 10;

#[derive(Parser)]
struct Args {
    /// Where to keep the data, which is removed afterwards.
    #[arg(long)]
    dir: PathBuf,
    #[arg(long, default_value_t = 1)]
    nodes: usize,
    /// Bookings a second on each node.
    #[arg(long, default_value_t = 50_000)]
    rate: u64,
    /// Riders on each node; with none, the store is left idle.
    #[arg(long, default_value_t = 5_000_000)]
    riders: u64,
    /// Archive on each node, of which 1,000 records are read a second.
    #[arg(long, default_value_t = 0)]
    archive_mib: u64,
    #[arg(long, default_value_t = 1024)]
    memory_mib: u64,
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    /// Also save to each node's log.
    #[arg(long)]
    log: bool,
    /// The least time from one save to the next.
    #[arg(long, default_value_t = 1000)]
    save_gap_us: u64,
    /// Save by appending to a file and syncing it.
    #[arg(long)]
    append: bool,
    /// Afterwards, time a restart and a snapshot.
    #[arg(long)]
    rebuild: bool,
}

/// How long each of some things took.
#[derive(Default)]
struct Times {
    saves: Vec<Duration>,
    batches: Vec<Duration>,
    archive_reads: Vec<Duration>,
}

fn main() -> Outcome<()> {
    let args = Args::parse();
    let root = args.dir.join(format!("load-{}", std::process::id()));
    let (gate, mut all) = (Barrier::new(args.nodes + 1), Times::default());
    let start = Instant::now();
    thread::scope(|scope| {
        let (args, gate, root) = (&args, &gate, &root);
        let spawn = |at: usize| {
            scope.spawn(move || node(args, &root.join(at.to_string()), gate).expect("a node failed"))
        };
        let nodes: Vec<_> = (0..args.nodes).map(spawn).collect();
        gate.wait();
        let before = usage()?;
        println!("loaded in {:.1?}, writing {} MB", start.elapsed(), before.1 / 1_000_000);
        gate.wait();
        let after = usage()?;
        gate.wait();
        for node in nodes {
            let times = node.join().expect("a node failed");
            all.saves.extend(times.saves);
            all.batches.extend(times.batches);
            all.archive_reads.extend(times.archive_reads);
        }
        let bookings = (all.batches.len() as u64 * BATCH).max(1) as f64;
        let (cpu_us, bytes) = ((after.0 - before.0) as f64, (after.1 - before.1) as f64);
        let peak = field("/proc/self/status", "VmHWM:")? / 1024;
        println!(
            "a booking: {:.1} µs of CPU, {:.0} bytes written; peak {peak} MiB",
            cpu_us / bookings,
            bytes / bookings
        );
        Outcome::Ok(())
    })?;
    report("saves", all.saves, args.seconds);
    report("batches of 50", all.batches, args.seconds);
    report("archive reads", all.archive_reads, args.seconds);
    Ok(fs::remove_dir_all(root)?)
}

fn node(args: &Args, path: &Path, gate: &Barrier) -> Outcome<Times> {
    let Loaded { log, reader, writer, .. } = load(args, path)?;
    let mut shard = Shard::load(reader, writer, args.riders, args.archive_mib << 20)?;
    // Compactions that the loading began should not count against the bookings.
    thread::sleep(Duration::from_secs(if args.riders > 0 { 5 } else { 0 }));
    gate.wait();
    let end = Instant::now() + Duration::from_secs(args.seconds);
    let times = thread::scope(|scope| {
        let saves = scope.spawn(|| if args.log { save(args, path, log, end) } else { Ok(Vec::new()) });
        let mut times = if args.riders > 0 { book(args, &mut shard, end)? } else { Times::default() };
        times.saves = saves.join().expect("a log failed")?;
        Ok(times)
    });
    gate.wait();
    gate.wait();
    if args.rebuild {
        drop(shard);
        rebuild(args, path)?;
    }
    times
}

/// Restarts a node, and copies its store to a new one through a pipe.
fn rebuild(args: &Args, path: &Path) -> Outcome<()> {
    let start = Instant::now();
    let old = load(args, path)?;
    println!("restarted on {} MB in {:.2?}", old.reader.disk_bytes() / 1_000_000, start.elapsed());
    let (mut new, (source, sink), start) = (load(args, &path.join("new"))?, std::io::pipe()?, Instant::now());
    let export = thread::spawn(move || old.reader.export(sink, Default::default(), u64::MAX));
    new.writer.install(new.reader.stage(source, Default::default())?)?;
    export.join().expect("an export failed")?;
    println!("copied in {:.2?}", start.elapsed());
    Ok(())
}

fn load(args: &Args, path: &Path) -> Outcome<Loaded> {
    Ok(DataDir::open(path, "load", 0, "node")?.load(args.memory_mib << 20, |saved| assert!(saved.is_ok()))?)
}

fn book(args: &Args, shard: &mut Shard, end: Instant) -> Outcome<Times> {
    let (mut times, mut due) = (Times::default(), Instant::now());
    let mut logged_bytes = 0;
    let mut reads_owed = 0.0;
    while Instant::now() < end {
        thread::sleep(due.saturating_duration_since(Instant::now()));
        let (start, period) = (Instant::now(), BATCH as f64 / args.rate as f64);
        due += Duration::from_secs_f64(period);
        (0..BATCH / PREFETCHED).try_for_each(|_| shard.book(PREFETCHED))?;
        logged_bytes += BATCH * BOOKING_BYTES;
        if logged_bytes >= CHECKPOINT_BYTES {
            shard.checkpoint();
            logged_bytes = 0;
        }
        times.batches.push(start.elapsed());
        reads_owed += 1000.0 * period;
        while args.archive_mib > 0 && reads_owed >= 1.0 {
            let start = Instant::now();
            shard.read_archive()?;
            times.archive_reads.push(start.elapsed());
            reads_owed -= 1.0;
        }
    }
    Ok(times)
}

/// Saves, as group commit does, whatever has arrived since the last save began.
fn save(args: &Args, path: &Path, mut log: Log, end: Instant) -> Outcome<Vec<Duration>> {
    let position = |index| Position { index, ..Position::default() };
    let payload = bytes::Bytes::from(vec![1; 8 << 20]);
    let (mut times, mut last_start) = (Vec::new(), Instant::now());
    let (mut base, mut next_base, mut trimmed_at_bytes) = (0, 0, 0);
    let mut appended = fs::File::create(path.join("appended"))?;
    while Instant::now() < end {
        thread::sleep(Duration::from_micros(args.save_gap_us).saturating_sub(last_start.elapsed()));
        let bytes = last_start.elapsed().as_secs_f64() * (args.rate * BOOKING_BYTES) as f64;
        let block =
            Block { ballot: Ballot::default(), payload: payload.slice(..payload.len().min(bytes as usize)) };
        let index = times.len() as u64;
        last_start = Instant::now();
        if args.append {
            std::io::Write::write_all(&mut appended, &block.payload)?;
            appended.sync_data()?;
        } else {
            log.save(&Save::new(HardState::default(), position(base), position(index), vec![block], false))?;
        }
        times.push(last_start.elapsed());
        if log.written_bytes() >= trimmed_at_bytes + CHECKPOINT_BYTES {
            (base, next_base, trimmed_at_bytes) = (next_base, index, log.written_bytes());
        }
    }
    Ok(times)
}

/// The process's CPU time in microseconds, and the bytes that it has written.
fn usage() -> Outcome<(u64, u64)> {
    let stat = fs::read_to_string("/proc/self/stat")?;
    let ticks: u64 = stat.split(' ').skip(13).take(2).map(str::parse::<u64>).sum::<Result<_, _>>()?;
    Ok((ticks * 10_000, field("/proc/self/io", "write_bytes:")?))
}

fn field(path: &str, name: &str) -> Outcome<u64> {
    let text = fs::read_to_string(path)?;
    let value = text.lines().find_map(|line| line.strip_prefix(name)?.split_whitespace().next());
    Ok(value.ok_or("no such field")?.parse()?)
}

/// A long wait holds up more bookings than a short one, so percentiles are also given by share of time.
fn report(what: &str, mut times: Vec<Duration>, seconds: u64) {
    times.sort_unstable();
    let Some(most) = times.last() else { return };
    let at = |share: f64| times[(times.len() as f64 * share) as usize];
    let (total, mut sum) = (times.iter().sum::<Duration>(), Duration::ZERO);
    let by_time = times.iter().find(|&&time| {
        sum += time;
        sum >= total.mul_f64(0.99)
    });
    println!(
        "{what}: {}/s, p50 {:.2?}, p99 {:.2?}, p99.9 {:.2?}, max {most:.2?}; p99 by time {:.2?}",
        times.len() as u64 / seconds,
        at(0.5),
        at(0.99),
        at(0.999),
        by_time.unwrap_or(most),
    );
}
