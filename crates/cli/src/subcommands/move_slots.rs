//! `skein move`

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use skein_cluster::{ClusterStatus, Error, MoveOrder, MoveReport, RemoteCluster, ShardStatus};
use skein_data::{MoveId, SLOTS, ShardId};

use crate::options::TargetArgs;

/// It gives up once it has got nowhere for this long.
const PATIENCE: Duration = Duration::from_secs(20);
const PAUSE: Duration = Duration::from_millis(50);

/// Most orders end within a few seconds. After this long it looks whether the source has another leader.
const ORDER_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: TargetArgs,
    /// The slots from A to B, both included, or one slot. They may belong to several shards
    #[arg(long, value_name = "A-B", value_parser = parse_slots)]
    slots: RangeInclusive<u16>,
    /// The shard that is to have them
    #[arg(long, value_name = "SHARD")]
    to: ShardId,
    /// The most that is copied in a second
    #[arg(long, value_name = "BYTES", default_value = "32MB", value_parser = parse_rate)]
    rate: u64,
}

fn parse_slots(text: &str) -> Result<RangeInclusive<u16>, String> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    let slots = first.parse().ok().zip(last.parse().ok()).map(|(first, last)| first..=last);
    slots
        .filter(|slots| !slots.is_empty() && *slots.end() < SLOTS)
        .ok_or_else(|| format!("give the first and the last slot, from 0 to {}, as in 100-199", SLOTS - 1))
}

fn parse_rate(text: &str) -> Result<u64, String> {
    let rate = text.parse::<ByteSize>().ok().filter(|&rate| rate >= ByteSize::mb(1));
    rate.map(|rate| rate.0).ok_or_else(|| "give a size of at least 1MB".to_owned())
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let target = args.target.find()?;
    let (cluster, to) = (&target.remote().refreshed()?, args.to);
    let shards = cluster.config.shards.len();
    ensure!(usize::from(to) < shards, "there is no shard {to}; the last is {}", shards - 1);
    let (began, mut bytes) = (Instant::now(), 0);
    let (mut advanced_at, mut last_seen) = (began, None);
    loop {
        let status = cluster.status(ClusterStatus::TIMEOUT)?;
        let next = next_order(&status, &args);
        let outcome = match next {
            Some((source, order)) => give(cluster, source, order).map(|report| bytes += report.bytes),
            None if status.shards[usize::from(to)].is_serving() => break,
            // Without it, nobody may know that the slots have since gone elsewhere.
            None => Err(Failure::Passing(format!("shard {to} is unavailable"))),
        };
        // A slot that takes long is copied under one id all along, and a piece may have moved although its answer was lost.
        let seen = next.map(|(source, order)| (order.first, move_at(source, to)));
        let is_copying = seen.is_some_and(|(_, id)| id.is_some()) && seen == last_seen;
        let has_moved =
            seen.map(|(first, _)| first) > std::mem::replace(&mut last_seen, seen).map(|(first, _)| first);
        if outcome.is_ok() || is_copying || has_moved {
            advanced_at = Instant::now();
        }
        match outcome {
            Ok(()) => {}
            Err(Failure::Passing(_)) if advanced_at.elapsed() < PATIENCE => std::thread::sleep(PAUSE),
            Err(Failure::Passing(why) | Failure::Lasting(why)) => {
                bail!("not all slots have moved: {why}. Each has one owner, and the command can be repeated")
            }
        }
    }
    let (took, (first, last)) = (began.elapsed(), args.slots.clone().into_inner());
    wait_for_leftovers(cluster, &args.slots).context("the slots have moved")?;
    say!("Shard {to} has slots {first}-{last}. Copied {} in {:.1} s.", ByteSize(bytes), took.as_secs_f64());
    Ok(())
}

enum Failure {
    Passing(String),
    Lasting(String),
}

/// For the first of the slots that the target lacks, and those that follow it on the same shard.
fn next_order<'a>(status: &'a ClusterStatus, args: &Args) -> Option<(&'a ShardStatus, MoveOrder)> {
    let sources = status.shards.iter().filter(|shard| shard.id != args.to);
    let orders = sources.flat_map(|shard| {
        shard.slots.iter().map(move |&[first, last]| {
            let (first, last) = (first.max(*args.slots.start()), last.min(*args.slots.end()));
            (shard, MoveOrder { first, last, to: args.to, bytes_per_s: args.rate })
        })
    });
    orders.filter(|(_, order)| order.first <= order.last).min_by_key(|(_, order)| order.first)
}

/// The move from `source` to the shard `to` that is under way.
fn move_at(source: &ShardStatus, to: ShardId) -> Option<MoveId> {
    let moving = source.leader()?.status.as_ref()?.moving?;
    (moving.handover.to == to && !moving.is_sealed).then_some(moving.id).filter(|_| source.is_serving())
}

fn give(cluster: &RemoteCluster, source: &ShardStatus, order: MoveOrder) -> Result<MoveReport, Failure> {
    let from = source.id;
    let leader = source.leader().ok_or_else(|| Failure::Passing(format!("shard {from} has no leader")))?;
    let report = cluster.move_slots(leader, order, ORDER_TIMEOUT).map_err(|error| match error {
        Error::Unavailable { reason, .. } => Failure::Passing(reason),
        Error::Unreachable { .. } => Failure::Passing(error.to_string()),
        Error::Refused { reason, .. } => Failure::Lasting(reason),
        _ => Failure::Lasting(error.to_string()),
    })?;
    say_err!(
        "Moved slots {}-{} from shard {from} to {}: {} rows, {}, with a pause of {:.1} ms.\n",
        order.first,
        report.last,
        order.to,
        report.rows,
        ByteSize(report.bytes),
        report.pause_us as f64 / 1e3
    );
    Ok(report)
}

/// Waits until the former owners have deleted their copies, unless they are unavailable. They would go on by themselves.
fn wait_for_leftovers(cluster: &RemoteCluster, slots: &RangeInclusive<u16>) -> anyhow::Result<()> {
    let overlaps = |first, last| first <= *slots.end() && *slots.start() <= last;
    loop {
        std::thread::sleep(PAUSE);
        let status = cluster.status(ClusterStatus::TIMEOUT)?;
        let leaders = status.shards.iter().filter(|shard| shard.is_serving()).filter_map(ShardStatus::leader);
        let mut leftovers = leaders.flat_map(|leader| &leader.status).flat_map(|status| &status.leftovers);
        if !leftovers.any(|left| overlaps(left.first, left.last)) {
            return Ok(());
        }
    }
}
