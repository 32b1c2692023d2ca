//! `skein move`

use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use skein_cluster::balance::Transfer;
use skein_cluster::{
    ClusterStatus, Error, MoveOrder, MoveReport, NodeReport, NodeStatus, RemoteCluster, ShardStatus,
};
use skein_data::{Level, MoveId, SLOTS, ShardId};

use crate::options::TargetArgs;
use crate::shared_poll::SharedPoll;

/// It gives up once it has got nowhere for this long.
const PATIENCE: Duration = Duration::from_secs(20);
const PAUSE: Duration = Duration::from_millis(50);

/// Most orders end within a few seconds. After this long it looks whether the source has another leader.
const ORDER_TIMEOUT: Duration = Duration::from_secs(10);

/// It goes on listening for the report meanwhile, since one large slot can take any time.
const REPORT_TIMEOUT: Duration = Duration::from_secs(24 * 3600);

/// A report may come this much later than a status shows its slots to have moved.
const LAST_REPORTS: Duration = Duration::from_secs(2);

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
    #[command(flatten)]
    pace: Pace,
}

#[derive(Clone, Copy, clap::Args)]
pub struct Pace {
    /// The most that one shard copies to another in a second
    #[arg(long, value_name = "BYTES", default_value = "32MB", value_parser = parse_rate)]
    pub rate: u64,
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

pub fn run(Args { target, slots, to, pace }: Args) -> anyhow::Result<()> {
    let mut cluster = target.find()?.remote().refreshed()?;
    let (shards, began) = (cluster.config.shards.len(), Instant::now());
    ensure!(usize::from(to) < shards, "there is no shard {to}; the last is {}", shards - 1);
    let (bytes, took) =
        (transfer(&Followed::new(&mut cluster), std::slice::from_ref(&slots), to, pace)?, began.elapsed());
    wait_for_leftovers(&mut cluster, &slots).context("the slots have moved")?;
    let (first, last) = slots.into_inner();
    say!("Shard {to} has slots {first}-{last}. Copied {} in {:.1} s.", ByteSize(bytes), took.as_secs_f64());
    Ok(())
}

/// A cluster whose servers may be replaced while slots move.
struct Followed<'a> {
    /// For giving orders, which go to the addresses in a status.
    at_start: RemoteCluster,
    latest: Mutex<&'a mut RemoteCluster>,
    /// Fifty polls of 330 nodes at once would all time out.
    polls: SharedPoll<ClusterStatus>,
}

impl<'a> Followed<'a> {
    fn new(cluster: &'a mut RemoteCluster) -> Self {
        Self { at_start: cluster.clone(), latest: cluster.into(), polls: SharedPoll::new() }
    }

    fn status(&self) -> Result<Arc<ClusterStatus>, Error> {
        self.polls.fresh(|| self.latest.lock().expect("no poll panics").follow(ClusterStatus::TIMEOUT))
    }
}

/// A node that has not measured its disk yet also reports 0 bytes, but warns of nothing.
fn has_less_free(node: &NodeStatus, bytes: u64) -> bool {
    let warns = node.warnings.iter().any(|it| it.kind == "disk_full" || it.kind == "disk_filling");
    node.disk_free_bytes < bytes && (node.disk_free_bytes > 0 || warns)
}

/// Fails if the plan would fill a disk of some target, whose own clients would then be refused.
fn check_room(plan: &[Transfer], status: &ClusterStatus) -> anyhow::Result<()> {
    let nodes_of = |shard: ShardId| {
        status.shards.get(shard.into()).into_iter().flat_map(|it| &it.nodes).flat_map(|it| &it.status)
    };
    for target in status.shards.iter().map(|shard| shard.id) {
        let bytes_with = |from, to| {
            plan.iter().filter(|it| (it.from, it.to) == (from, to)).map(|it| it.bytes).sum::<u64>()
        };
        // A plan counts rows before their compression.
        let from = |source| {
            bytes_with(source, target).min(nodes_of(source).map(|it| it.store_bytes).max().unwrap_or(0))
        };
        let needed = ByteSize(status.shards.iter().map(|source| from(source.id)).sum());
        if let Some(node) = nodes_of(target).find(|it| has_less_free(it, needed.0)) {
            bail!(
                "shard {target} would get up to {needed}, and {} has only {} free; add space or a shard, or choose slots with `skein move`",
                node.id,
                ByteSize(node.disk_free_bytes)
            );
        }
    }
    Ok(())
}

/// Makes these moves, which are in order, at once where they have no shard in common. Returns the bytes that were copied.
pub fn carry_out(cluster: &mut RemoteCluster, mut plan: Vec<Transfer>, pace: Pace) -> anyhow::Result<u64> {
    let ((done, ends), mut busy, mut result) = (mpsc::channel(), Vec::new(), Ok(0));
    let cluster = &Followed::new(cluster);
    check_room(&plan, &*cluster.status()?)?;
    std::thread::scope(|scope| {
        loop {
            let is_free = |it: &Transfer| !busy.contains(&it.from) && !busy.contains(&it.to);
            if let Some(at) = plan.iter().position(is_free).filter(|_| result.is_ok()) {
                let (Transfer { from, to, .. }, done) = (plan[at].clone(), done.clone());
                let alike = plan.extract_if(.., |it| (it.from, it.to) == (from, to));
                let slots = Vec::from_iter(alike.map(|it| it.slots));
                busy.extend([from, to]);
                scope.spawn(move || drop(done.send(([from, to], transfer(cluster, &slots, to, pace)))));
            } else if busy.is_empty() {
                return result;
            } else {
                let (shards, copied) = ends.recv()?;
                busy.retain(|shard| !shards.contains(shard));
                result = result.and_then(|bytes| Ok(bytes + copied?));
            }
        }
    })
}

/// Gives these runs of slots, which are in order, to the shard `to`, from wherever they are. Returns the bytes that were copied.
fn transfer(
    cluster: &Followed,
    slots: &[RangeInclusive<u16>],
    to: ShardId,
    pace: Pace,
) -> anyhow::Result<u64> {
    let (mut advanced_at, mut last_seen, mut bytes) = (Instant::now(), None, 0);
    let mut late = Vec::new();
    loop {
        let status = cluster.status()?;
        let target = status.shards.get(to.into()).filter(|shard| !shard.is_leaving);
        let target = target
            .with_context(|| format!("shard {to} is leaving or has been removed, and takes no slots"))?;
        let next = next_order(&status, slots, to, pace);
        let outcome = match next {
            Some((source, order)) => {
                give(&cluster.at_start, source, order, &mut late).map(|report| bytes += report.bytes)
            }
            None if target.is_serving() => return Ok(bytes + bytes_in(&late)),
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
}

enum Failure {
    Passing(String),
    Lasting(String),
}

/// For the first of the `wanted` slots that the shard `to` lacks, and those that follow it on the same shard.
fn next_order<'a>(
    status: &'a ClusterStatus,
    wanted: &[RangeInclusive<u16>],
    to: ShardId,
    pace: Pace,
) -> Option<(&'a ShardStatus, MoveOrder)> {
    let is_wanted = |slot: &u16| {
        wanted.get(wanted.partition_point(|run| run.end() < slot)).is_some_and(|run| run.contains(slot))
    };
    let orders = status.shards.iter().filter(|shard| shard.id != to).filter_map(|shard| {
        let leader = shard.leader().and_then(|it| it.status.as_ref());
        let may_have_gaps = leader.is_some_and(|it| it.levels.active >= Level::DATABASES);
        let mut own = shard.slots.iter().flat_map(|&[first, last]| first..=last);
        let first = own.find(is_wanted)?;
        let following = own
            .zip(first + 1..)
            .take_while(|(slot, next)| is_wanted(slot) && (may_have_gaps || slot == next));
        let last = following.last().map_or(first, |(slot, _)| slot);
        Some((shard, MoveOrder { first, last, to, bytes_per_s: pace.rate }))
    });
    orders.min_by_key(|(_, order)| order.first)
}

/// The move from `source` to the shard `to` that is under way.
fn move_at(source: &ShardStatus, to: ShardId) -> Option<MoveId> {
    let moving = source.moving()?;
    (moving.handover.to == to && !moving.is_sealed).then_some(moving.id).filter(|_| source.is_serving())
}

type Reply = mpsc::Receiver<Result<MoveReport, Failure>>;

fn bytes_in(late: &[Reply]) -> u64 {
    let deadline = Instant::now() + LAST_REPORTS;
    let report = |reply: &Reply| reply.recv_timeout(deadline - Instant::now()).ok()?.ok();
    late.iter().filter_map(report).map(|report| report.bytes).sum()
}

/// The reply to an order that takes long is added to `late`.
fn give(
    cluster: &RemoteCluster,
    source: &ShardStatus,
    order: MoveOrder,
    late: &mut Vec<Reply>,
) -> Result<MoveReport, Failure> {
    let from = source.id;
    let leader = source.leader().ok_or_else(|| Failure::Passing(format!("shard {from} has no leader")))?;
    let ((sender, reply), cluster, leader) = (mpsc::channel(), cluster.clone(), leader.clone());
    std::thread::spawn(move || sender.send(send_order(&cluster, from, &leader, order)).ok());
    reply.recv_timeout(ORDER_TIMEOUT).unwrap_or_else(|_| {
        late.push(reply);
        Err(Failure::Passing(format!("the leader of shard {from} does not answer")))
    })
}

fn send_order(
    cluster: &RemoteCluster,
    from: ShardId,
    leader: &NodeReport,
    order: MoveOrder,
) -> Result<MoveReport, Failure> {
    let report = cluster.move_slots(leader, order, REPORT_TIMEOUT).map_err(|error| match error {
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
pub fn wait_for_leftovers(cluster: &mut RemoteCluster, slots: &RangeInclusive<u16>) -> anyhow::Result<()> {
    let overlaps = |first, last| first <= *slots.end() && *slots.start() <= last;
    loop {
        std::thread::sleep(PAUSE);
        let status = cluster.follow(ClusterStatus::TIMEOUT)?;
        let leaders = status.shards.iter().filter(|shard| shard.is_serving()).filter_map(ShardStatus::leader);
        let mut leftovers = leaders.flat_map(|leader| &leader.status).flat_map(|status| &status.leftovers);
        if !leftovers.any(|left| overlaps(left.first, left.last)) {
            return Ok(());
        }
    }
}

#[test]
fn a_disk_without_a_free_byte_is_not_taken_for_one_that_is_unmeasured() {
    let warnings =
        serde_json::from_str(r#"[{"kind": "disk_full", "text": "", "is_symptom": false}]"#).unwrap();
    let (full, starting) = (NodeStatus { warnings, ..NodeStatus::default() }, NodeStatus::default());
    assert!(has_less_free(&full, 1) && !has_less_free(&full, 0) && !has_less_free(&starting, 1));
}
