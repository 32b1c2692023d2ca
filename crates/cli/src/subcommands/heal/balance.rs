//! `skein heal --balance`: looking at the cluster, and giving the orders of a [`Relief`].
//!
//! Healers do not know of each other. But an order goes only to the shard that the plan takes for the owner, which runs one move at a time, and
//! a plan ends as soon as any slot is not where it expects. So of two healers, one gives up after its first order.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use skein_cluster::balance::{Disk, Disks, Relief, Transfer};
use skein_cluster::{ClusterStatus, Error, MoveOrder, RemoteCluster, ShardStatus};
use skein_data::{SLOTS, ShardId};

use super::notes::Notes;
use super::view::View;
use crate::options::TargetArgs;
use crate::subcommands::move_slots::Pace;

/// The least and the most time between looks. It is a fifth of `--balance-after`.
const PAUSE: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(2));

/// A plan is then made anew. An order that takes so long goes on without this command.
const LONGEST_PLAN: Duration = Duration::from_secs(60);

/// For how long an order is repeated while a shard is still busy with the last.
const PATIENCE: Duration = Duration::from_secs(5);

pub struct Balancer {
    view: View,
    relief: Relief,
    after: Duration,
    pace: Pace,
    notes: Notes,
    started: Instant,
    /// The sizes of slots are not asked for before then, since they have just shown that no move would help.
    next_sizing: Instant,
}

/// `None` unless all its replicas are well, and it is free for a move.
fn fullest_disk(shard: &ShardStatus) -> Option<Disk> {
    let is_free =
        shard.is_serving() && !shard.is_leaving && shard.moving().is_none() && shard.claimed().is_none();
    let statuses = shard
        .nodes
        .iter()
        .map(|node| node.status.as_ref().filter(|it| node.is_active() && it.stall.is_none()));
    let fullest = Option::<Vec<_>>::from_iter(statuses)?.into_iter().min_by_key(|it| it.disk_free_bytes)?;
    is_free.then_some(Disk {
        store_bytes: fullest.store_bytes as f64,
        free_bytes: fullest.disk_free_bytes as f64,
    })
}

fn owners(status: &ClusterStatus) -> Vec<Option<ShardId>> {
    let mut owners = vec![None; SLOTS.into()];
    for shard in status.shards.iter() {
        shard.slots.iter().for_each(|&[first, last]| owners[first.into()..=last.into()].fill(Some(shard.id)));
    }
    owners
}

impl Balancer {
    pub fn new(cluster: RemoteCluster, after: Duration, pace: Pace) -> Self {
        let (relief, started) = (Relief::new(after, pace.rate), Instant::now());
        Self {
            view: View::new(cluster),
            relief,
            after,
            pace,
            notes: Notes::new(true),
            started,
            next_sizing: started,
        }
    }

    /// Never returns. Any move that it has begun ends without it.
    pub fn run(mut self, target: &TargetArgs) {
        loop {
            let outcome = target.read_credentials().and_then(|credentials| {
                self.view.cluster.credentials = credentials;
                self.look()
            });
            self.notes.set("balance", outcome.err().map(|error| format!("{error:#}")));
            sleep((self.after / 5).clamp(PAUSE.0, PAUSE.1));
        }
    }

    fn look(&mut self) -> anyhow::Result<()> {
        let status = self.view.refresh()?;
        let mut usage = self.view.cluster.load_usage(&status)?;
        let disks = Disks::from_iter(status.shards.iter().filter_map(|it| Some((it.id, fullest_disk(it)?))));
        self.relief.observe(self.started.elapsed(), &usage, disks);
        ensure!(status.is_serving(), "nothing moves while a shard is unavailable");
        let (filling, hot) = (Vec::from_iter(self.relief.filling()), Vec::from_iter(self.relief.hot()));
        let may_cool = hot.iter().any(|&shard| !self.relief.cool(shard, &usage).is_empty());
        if (may_cool || !filling.is_empty()) && Instant::now() >= self.next_sizing {
            usage = self.view.cluster.usage(&status)?;
            let for_space =
                filling.iter().map(|&shard| ("is filling its disks", self.relief.make_room(shard, &usage)));
            let for_load = hot.iter().map(|&shard| ("is hot", self.relief.cool(shard, &usage)));
            if let Some((why, plan)) = for_space.chain(for_load).find(|(_, plan)| !plan.is_empty()) {
                let (shard, bytes) = (plan[0].from, ByteSize(plan.iter().map(|it| it.bytes).sum()));
                self.notes.event(&format!(
                    "Shard {shard} {why}. Moving {} ranges of slots, with {bytes}.",
                    plan.len()
                ));
                return self.carry_out(plan, owners(&status));
            }
            self.next_sizing = Instant::now() + self.after;
        }
        if let Some(shard) = filling.first() {
            bail!(
                "shard {shard} may fill its disks, and no move would help now; if that lasts, add space or a shard"
            );
        } else if let Some(shard) = hot.first() {
            bail!(
                "shard {shard} is hot, and no move that may be made now would help much; see `skein rebalance --dry-run`"
            );
        }
        Ok(())
    }

    fn carry_out(&mut self, plan: Vec<Transfer>, mut expected: Vec<Option<ShardId>>) -> anyhow::Result<()> {
        let (began, mut advanced) = (Instant::now(), Instant::now());
        for Transfer { slots, from, to, .. } in plan {
            let (mut first, last) = slots.into_inner();
            while first <= last && began.elapsed() < LONGEST_PLAN {
                let status = self.view.refresh()?;
                ensure!(
                    owners(&status) == expected,
                    "another command is moving slots, so this plan has ended"
                );
                let shard = |id: ShardId| {
                    status.shards.get(id.into()).filter(|it| it.nodes.iter().all(|node| node.is_active()))
                };
                let leader = shard(to).and(shard(from)).and_then(ShardStatus::leader);
                let leader = leader.with_context(|| {
                    format!("shard {from} or {to} has lost a replica, so this plan has ended")
                })?;
                let order = MoveOrder { first, last, to, bytes_per_s: self.pace.rate };
                match self.view.cluster.move_slots(leader, order, LONGEST_PLAN) {
                    Ok(report) => {
                        self.notes.event(&format!(
                            "Moved slots {first}-{} from shard {from} to {to}.",
                            report.last
                        ));
                        expected[first.into()..=report.last.into()].fill(Some(to));
                        (first, advanced) = (report.last + 1, Instant::now());
                    }
                    Err(Error::Unavailable { .. }) if advanced.elapsed() < PATIENCE => sleep(PAUSE.0 / 4),
                    Err(error) => return Err(error).context("this plan has ended"),
                }
            }
        }
        Ok(())
    }
}
