//! `skein rebalance`

use std::time::{Duration, Instant};

use anyhow::ensure;
use bytesize::ByteSize;
use skein_cluster::balance::{Transfer, Usage};
use skein_cluster::{ClusterStatus, RemoteCluster, ShardStatus};
use skein_data::SLOTS;

use super::move_slots::{Pace, carry_out, wait_for_leftovers};
use crate::options::TargetArgs;
use crate::table::table;

/// A command that is still running begins its next piece within this time.
const BETWEEN_PIECES: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: TargetArgs,
    /// Only show what would move
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    pace: Pace,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let mut cluster = args.target.find()?.remote().clone();
    if !args.dry_run {
        wait_for_rest(&mut cluster)?;
    }
    let status = cluster.wait_until_serving()?;
    let usage = cluster.usage(&status)?;
    let plan = usage.rebalance();
    say!("{}", overview(&usage, &plan));
    for (slot, part) in usage.hot_spots() {
        let hot = &usage.slots[usize::from(slot)];
        let name = hot
            .tag
            .as_ref()
            .map_or(format!("Slot {slot}"), |tag| format!("The tag {{{tag}}}, in slot {slot},"));
        say!(
            "{name} is a hot spot on shard {}, with {:.0}% of all the load. It cannot be split; only giving its keys several tags would help.",
            hot.owner,
            100.0 * part
        );
    }
    let (moves, began) = (plan.len(), Instant::now());
    if plan.is_empty() {
        say!(
            "Nothing to move: the shards are within about 10% of their mean, or as even as whole slots allow."
        );
    } else if args.dry_run {
        for Transfer { slots, from, to, bytes, keys_per_s } in &plan {
            let (first, last) = (slots.start(), slots.end());
            say!(
                "Would move slots {first}-{last} from shard {from} to {to}: {}, {keys_per_s:.0} keys/s.",
                ByteSize(*bytes)
            );
        }
        say!("That is {} in all. Nothing has been moved.", ByteSize(plan.iter().map(|it| it.bytes).sum()));
    } else {
        let (bytes, took) = (carry_out(&mut cluster, plan, args.pace)?, began.elapsed());
        wait_for_leftovers(&mut cluster, &(0..=SLOTS - 1))?;
        say!("Moved {moves} ranges of slots. Copied {} in {:.1} s.", ByteSize(bytes), took.as_secs_f64());
    }
    Ok(())
}

/// Waits for the pieces that an interrupted command has left under way. Fails if any other begins, since two plans would undo each other.
fn wait_for_rest(cluster: &mut RemoteCluster) -> anyhow::Result<()> {
    let moves = |status: &ClusterStatus| {
        Vec::from_iter(status.shards.iter().filter_map(ShardStatus::moving).map(|it| it.id))
    };
    let mut status = cluster.follow(ClusterStatus::TIMEOUT)?;
    let (left, mut seen_at) = (moves(&status), Instant::now());
    if !left.is_empty() {
        say_err!("Waiting for the moves that are under way.\n");
    }
    while !left.is_empty() && seen_at.elapsed() < BETWEEN_PIECES {
        std::thread::sleep(BETWEEN_PIECES / 20);
        status = cluster.follow(ClusterStatus::TIMEOUT)?;
        for id in moves(&status) {
            ensure!(
                left.contains(&id),
                "another command is moving slots; wait for it to end, and repeat this one"
            );
            seen_at = Instant::now();
        }
    }
    Ok(())
}

fn overview(usage: &Usage, plan: &[Transfer]) -> String {
    let after = usage.after(plan);
    let rows = usage.shards.iter().map(|&shard| {
        let cells = |(slots, bytes, load): (usize, u64, f64)| {
            [slots.to_string(), ByteSize(bytes).to_string(), format!("{load:.0}")]
        };
        let (now, then) = (cells(usage.of(shard)), cells(after.of(shard)));
        let change = |at: usize| {
            if now[at] == then[at] { now[at].clone() } else { format!("{} -> {}", now[at], then[at]) }
        };
        [shard.to_string(), change(0), change(1), change(2)]
    });
    table(["SHARD", "SLOTS", "DATA", "KEYS/S"], rows).to_string()
}
