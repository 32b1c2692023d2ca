//! Injecting the planned fault into a local cluster, and ending it.

use std::ops::Range;

use skein_cluster::Fault::{Cut, Heal, Kill, Pause, Restart, Resume};
use skein_cluster::{LocalCluster, Target};

use super::record::Node;
use super::{Fault, FaultKind, Plan};
use crate::Error;
use crate::clock::{Clock, Micros};
use crate::progress::ProgressSink;
use crate::results::Criterion;
use crate::run::faults::FaultRun;

/// A fault as it really happened.
#[derive(Clone, Debug)]
pub(super) struct Outage {
    /// From just before it was injected, until its end was set in motion.
    pub span_us: Range<Micros>,
    /// By when it had surely taken effect.
    pub surely_us: Micros,
    /// The nodes that it struck.
    pub nodes: Vec<Node>,
}

pub(super) struct Injector<'a> {
    /// Overload needs none.
    cluster: Option<&'a LocalCluster>,
    fault: Fault,
}

impl<'a> Injector<'a> {
    pub fn new(target: &'a Target, plan: &Plan) -> Result<Option<Self>, Error> {
        let Some(fault) = plan.fault else { return Ok(None) };
        match (fault.kind, target) {
            (FaultKind::Overload, _) => Ok(Some(Self { cluster: None, fault })),
            (_, Target::Local(cluster)) => Ok(Some(Self { cluster: Some(cluster), fault })),
            _ => Err(Error::Plan("this fault can be injected only with --dir; or give --fault none".into())),
        }
    }

    pub fn inject(self, clock: Clock, tell: ProgressSink) -> Result<Outage, Error> {
        let (Range { start: from_us, end: to_us }, shard) = (self.fault.span_us(), self.fault.shard);
        let Some(cluster) = self.cluster else {
            return Ok(Outage { span_us: from_us..to_us, surely_us: from_us, nodes: Vec::new() });
        };
        let scene = FaultRun { cluster, shard, clock, tell };
        let [one, all] = [Some(shard), None].map(|shard| scene.all_of(shard, Criterion::Nothing));
        let (victim, action, verb) = match self.fault.kind {
            FaultKind::ShardDown => (&one, Kill, "killed"),
            FaultKind::Cut => (&scene.aim(true, from_us)?, Cut, "cut off"),
            FaultKind::PauseAll => (&all, Pause, "paused"),
            _ => (&one, Pause, "paused"),
        };
        let began = scene.blow(from_us, victim, &[action], verb)?;
        let ended = match self.fault.kind {
            FaultKind::ShardDown => scene.blow(to_us, victim, &[Restart], "restarted")?,
            FaultKind::Cut => scene.blow(to_us, victim, &[Heal], "reconnected")?,
            FaultKind::CrashAll => {
                scene.blow(to_us, &all, &[Kill], "killed")?;
                scene.blow(to_us, &all, &[Restart], "restarted")?
            }
            _ => scene.blow(to_us, victim, &[Resume], "resumed")?,
        };
        let nodes =
            (0..).zip(cluster.config().nodes()).filter(|(_, (_, node))| victim.nodes.contains(&node.id));
        let nodes = nodes.map(|(position, _)| position).collect();
        Ok(Outage { span_us: began.at_us..ended.at_us, surely_us: began.surely_us, nodes })
    }
}
