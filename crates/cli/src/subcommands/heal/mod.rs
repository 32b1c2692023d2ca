//! `skein heal`
//!
//! A healer keeps no state that matters. What it has begun is a [claim](skein_data::Succession) in a shard's log, which any healer can finish,
//! and the shard's leader checks each claim for itself. So healers may be killed, run twice, or be cut off from any servers.

mod balance;
mod changes;
mod limits;
mod notes;
mod shard;
mod view;

use std::path::{Path, PathBuf};
use std::thread::{JoinHandle, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use skein_cluster::{Authority, Config, LocalCluster, RemoteCluster, Spare, Target};
use skein_terminal::interrupt::Interrupt;

use self::balance::Balancer;
use self::changes::Heirs;
use self::limits::Limits;
use self::notes::Notes;
use self::shard::Round;
use self::view::View;
use super::move_slots::Pace;
use crate::options::TargetArgs;

/// The least and the most time between rounds. It is a tenth of `--after`.
const PAUSE: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(3));

#[derive(clap::Args)]
#[command(after_help = "\
Each spare runs `skein spare`. In a cluster on this machine the command starts the nodes itself, and the line `localhost` stands for any free ports.

A server is replaced only while all the others of its shard are sound. The command never confirms, forces or erases anything. It can be
stopped at any point, and several can run at once.")]
pub struct Args {
    #[command(flatten)]
    target: TargetArgs,
    /// A file with a line `HOST[:PORT] [ZONE]` for each spare. It is read again in every round
    #[arg(long, value_name = "FILE", required_unless_present = "balance")]
    spares: Option<PathBuf>,
    /// For how long both this command and the shard's leader must have missed a server. Allow for a reboot
    #[arg(long, value_name = "TIME", default_value = "5m", value_parser = humantime::parse_duration)]
    after: Duration,
    #[command(flatten)]
    limits: Limits,
    /// Only show the spares and whether each is ready, and fail if one is not
    #[arg(long, requires = "spares")]
    check: bool,
    // This tripled the rate of sixteen hot trains that shared a shard, within 30 s. It is off since a move pauses its slots and
    // overrides an operator's placement. Turn it on where load shifts faster than an operator can come. See `journal/balancing-unattended.md`.
    /// Move slots off a shard that stays at 1.5 times the mean load, or that is about to fill 75% of its disks
    #[arg(long)]
    balance: bool,
    /// For how long a shard must have been that busy
    #[arg(long, value_name = "TIME", default_value = "10s", value_parser = humantime::parse_duration, requires = "balance")]
    balance_after: Duration,
    #[command(flatten)]
    pace: Pace,
}

struct Healer {
    args: Args,
    list: PathBuf,
    local: Option<LocalCluster>,
    view: View,
    spares: Vec<Spare>,
    heirs: Heirs,
    notes: Notes,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    ensure!(args.after >= Duration::from_secs(1), "give --after at least 1s, and more than a restart takes");
    ensure!(args.balance_after >= Duration::from_secs(1), "give --balance-after at least 1s");
    let target = args.target.find()?;
    let cluster = target.remote().clone();
    let Some(list) = args.spares.clone() else {
        let interrupt = Interrupt::catch()?;
        View::new(cluster.clone()).find_cluster(&interrupt)?;
        let balancer = start_balancing(&args, cluster);
        while !interrupt.happened() {
            ensure!(!balancer.is_finished(), "balancing has failed");
            sleep(PAUSE.0);
        }
        return Ok(());
    };
    ensure!(
        cluster.config.replicas() > 1,
        "a shard of one replica has no peer to copy from, so it cannot be healed"
    );
    if cluster.credentials.is_some() {
        let dir = args.target.dir.as_ref();
        let dir = dir.context("a locked cluster's new nodes need certificates, so give the folder that `skein init` wrote as --dir")?;
        Authority::at(dir).check_key().context("new nodes need certificates")?;
    }
    let spares = read_spares(&list, &cluster.config)?;
    ensure!(
        !spares.is_empty(),
        "{} lists no spare; write a line `HOST[:PORT] [ZONE]` for each",
        list.display()
    );
    let local = if let Target::Local(local) = target { Some(local) } else { None };
    let (notes, heirs) = (Notes::new(!args.check), Heirs::default());
    let mut healer = Healer { args, list, local, view: View::new(cluster), spares, heirs, notes };
    if healer.args.check {
        let config = healer.view.cluster.config.clone();
        let unused = healer.spares.iter().filter(|spare| !spare.is_used_in(&config)).count();
        ensure!(healer.ready_spares(&config)?.len() == unused, "not every spare is ready");
        return Ok(());
    }
    let (interrupt, pause) = (Interrupt::catch()?, (healer.args.after / 10).clamp(PAUSE.0, PAUSE.1));
    let after = humantime::format_duration(healer.args.after);
    healer.view.find_cluster(&interrupt)?;
    healer.notes.event(&format!("Replacing any server that stays dead for {after}."));
    let balancer = healer.args.balance.then(|| start_balancing(&healer.args, healer.view.cluster.clone()));
    while !interrupt.happened() {
        ensure!(!balancer.as_ref().is_some_and(JoinHandle::is_finished), "balancing has failed");
        let problem = healer.round().err().map(|error| format!("{error:#}"));
        healer.notes.set("this command", problem);
        let ended = Instant::now();
        while ended.elapsed() < pause && !interrupt.happened() {
            sleep(PAUSE.0);
        }
    }
    Ok(())
}

/// On a thread of its own, so that no replacement waits for a move.
fn start_balancing(args: &Args, cluster: RemoteCluster) -> JoinHandle<()> {
    let after = humantime::format_duration(args.balance_after);
    Notes::new(true).event(&format!("Relieving any shard that stays hot for {after}, or fills its disks."));
    let (balancer, target) = (Balancer::new(cluster, args.balance_after, args.pace), args.target.clone());
    std::thread::spawn(move || balancer.run(&target))
}

fn read_spares(list: &Path, config: &Config) -> anyhow::Result<Vec<Spare>> {
    let path = list.display();
    let file = std::fs::read(list).with_context(|| format!("cannot read {path}"))?;
    Spare::parse_list(&file, config).with_context(|| format!("correct {path}"))
}

impl Healer {
    fn round(&mut self) -> anyhow::Result<()> {
        self.view.cluster.credentials = self.args.target.read_credentials()?;
        let (status, dir) = (self.view.refresh()?, self.args.target.dir.clone());
        self.heirs.tend(&self.view.cluster, &status, &mut self.notes);
        let planned = self.view.planned(&status, dir.as_deref())?;
        // A pipe can be read only once.
        if self.list.is_file() {
            let read = read_spares(&self.list, &self.view.cluster.config).map(|spares| self.spares = spares);
            self.notes.set(
                "the list of spares",
                read.err().map(|error| format!("{error:#}; the former list still counts")),
            );
        }
        let mut round = Round {
            ready: self.ready_spares(&planned)?,
            view: &self.view,
            status: &status,
            planned,
            listed: &self.spares,
            dir: dir.as_deref(),
            local: self.local.as_ref(),
            after: self.args.after,
            limits: &self.args.limits,
            open_claims: status.shards.iter().filter(|shard| shard.claimed().is_some()).count(),
        };
        for shard in status.shards.iter() {
            let outcome = round.tend(shard, &self.notes).unwrap_or_else(|error| Some(format!("{error:#}")));
            self.notes.set(&format!("shard {}", shard.id), outcome);
        }
        Ok(())
    }

    /// Those that are not in use and answer. It reports the others now, before they are needed.
    fn ready_spares(&mut self, planned: &Config) -> anyhow::Result<Vec<Spare>> {
        let (used, unused): (Vec<_>, Vec<_>) =
            self.spares.iter().partition(|spare| spare.is_used_in(planned));
        let answers = match self.local {
            Some(_) => unused.iter().map(|_| Ok(())).collect(),
            None => {
                self.view.cluster.probe_spares(&Vec::from_iter(unused.iter().map(|spare| spare.address())))?
            }
        };
        let name = |spare: &Spare| {
            let zone = spare.host.zone.as_ref().map(|zone| {
                match planned.nodes().any(|(_, node)| node.zone.as_ref() == Some(zone)) {
                    true => format!(" in {zone}"),
                    false => format!(" in {zone}, a zone that no node is in"),
                }
            });
            let place = if self.local.is_some() && spare.port.is_none() {
                spare.host.name.clone()
            } else {
                spare.address().to_string()
            };
            format!("spare {place}{}", zone.unwrap_or_default())
        };
        used.into_iter().for_each(|spare| self.notes.set(&name(spare), Some("in use".to_owned())));
        let mut ready = Vec::new();
        for (spare, answer) in unused.into_iter().zip(answers) {
            ready.extend(answer.is_ok().then(|| spare.clone()));
            let state = match answer {
                Ok(()) => "ready".to_owned(),
                Err(skein_cluster::Error::Unreachable { cause, .. }) => {
                    format!("no answer: {cause}; run `skein spare` there")
                }
                Err(error) => error.to_string(),
            };
            self.notes.set(&name(spare), Some(state));
        }
        Ok(ready)
    }
}
