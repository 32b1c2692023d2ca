//! Every node's status in one answer, for the dashboard.
//!
//! A browser may be able to reach only this node, and has a password only for this one. So this node polls the others,
//! on their peer ports. It polls only while a dashboard is open, and all open dashboards share the results.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde_json::{Value, json};
use skein_data::ShardId;
use skein_protocol::{NodeId, Role};
use skein_trust::{Pass, Stream};
use tokio::io::AsyncReadExt;
use tokio::time::{Instant, sleep, timeout};

use super::observer::Observer;
use crate::net::connector::Purpose;
use crate::net::length_prefix;
use crate::stats::latency::LatencyHistogram;
use skein_monitoring::{Imbalance, NodeStatus};

const INTERVAL: Duration = Duration::from_millis(400);

/// A node that takes longer to answer is shown as down.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(1);

/// Polling stops this long after the last request from a dashboard.
const LINGER: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Overview(Mutex<Watch>);

#[derive(Default)]
struct Watch {
    looked: Option<Instant>,
    /// One entry for each node that is being polled.
    last_heard: HashMap<NodeId, LastHeard>,
}

enum LastHeard {
    Awaited,
    Down,
    Up(Box<NodeStatus>),
}

impl Overview {
    pub fn is_watched(&self) -> bool {
        !self.0.lock().last_heard.is_empty()
    }
}

pub(crate) async fn look(node: &Arc<Observer>, overview: &Arc<Overview>) -> Value {
    let began = Instant::now();
    keep_polling(node, overview);
    let is_awaited = |heard: &LastHeard| matches!(heard, LastHeard::Awaited);
    while began.elapsed() < TIMEOUT && overview.0.lock().last_heard.values().any(is_awaited) {
        sleep(Duration::from_millis(10)).await;
    }
    describe(node, overview)
}

fn keep_polling(node: &Arc<Observer>, overview: &Arc<Overview>) {
    let mut watch = overview.0.lock();
    watch.looked = Some(Instant::now());
    for other in node.membership.current().nodes().map(|(place, _)| place) {
        watch.last_heard.entry(other).or_insert_with(|| {
            tokio::spawn(follow(node.clone(), overview.clone(), other));
            LastHeard::Awaited
        });
    }
}

async fn follow(node: Arc<Observer>, overview: Arc<Overview>, other: NodeId) {
    let mut connection = None;
    loop {
        let answer = timeout(TIMEOUT, ask(&node, other, &mut connection)).await;
        let heard = answer.ok().and_then(Result::ok).map_or(LastHeard::Down, |it| LastHeard::Up(it.into()));
        {
            let mut watch = overview.0.lock();
            if watch.looked.is_none_or(|looked| looked.elapsed() > LINGER) || !node.membership.contains(other)
            {
                return drop(watch.last_heard.remove(&other));
            }
            watch.last_heard.insert(other, heard);
        }
        sleep(INTERVAL).await;
    }
}

/// What a status is asked for.
#[derive(Clone, Copy)]
pub(crate) enum Question {
    Plain,
    /// See [`Observer::status_with_links`]. Earlier releases answer it like the other.
    WithLinks,
    /// See [`Observer::count_reached`].
    Reach(ShardId),
}

impl Question {
    async fn put_to(self, node: &Observer) -> NodeStatus {
        match self {
            Self::Plain => node.status(),
            Self::WithLinks => node.status_with_links().await,
            Self::Reach(shard) => {
                NodeStatus { reached: Some(node.count_reached(shard).await), ..node.status().brief() }
            }
        }
    }

    fn encode(self) -> Vec<u8> {
        match self {
            Self::Plain => vec![0],
            Self::WithLinks => vec![1],
            Self::Reach(shard) => [&[2][..], &shard.to_be_bytes()].concat(),
        }
    }

    async fn read(stream: &mut Stream) -> io::Result<Self> {
        Ok(match stream.read_u8().await? {
            1 => Self::WithLinks,
            2 => Self::Reach(stream.read_u16().await?),
            _ => Self::Plain,
        })
    }
}

pub(crate) async fn ask(
    node: &Arc<Observer>,
    other: NodeId,
    kept: &mut Option<Stream>,
) -> io::Result<NodeStatus> {
    ask_for(Question::Plain, node, other, kept).await
}

/// The connection is kept only if the node that should be at its end has answered.
pub(crate) async fn ask_for(
    question: Question,
    node: &Arc<Observer>,
    other: NodeId,
    kept: &mut Option<Stream>,
) -> io::Result<NodeStatus> {
    if other == node.membership.me {
        return Ok(question.put_to(node).await);
    }
    let mut stream = match kept.take() {
        Some(stream) => stream,
        None => node.connector.open(other, Purpose::Status).await?,
    };
    node.connector.pass(other, &stream)?;
    length_prefix::send(&mut stream, &question.encode()).await?;
    let status: NodeStatus = serde_json::from_slice(&length_prefix::read_frame(&mut stream).await?)?;
    if status.id != node.membership.config_of(other).id {
        return Err(io::Error::other("it has been replaced"));
    }
    *kept = Some(stream);
    Ok(status)
}

/// The polled node's side: answers each question with this node's status.
pub(crate) async fn answer(node: Arc<Observer>, pass: Pass, mut stream: Stream) -> io::Result<()> {
    loop {
        let question = timeout(2 * LINGER, Question::read(&mut stream)).await??;
        pass.check()?;
        let frame = length_prefix::frame(&serde_json::to_vec(&question.put_to(&node).await)?);
        timeout(2 * LINGER, length_prefix::send(&mut stream, &frame)).await??;
    }
}

fn describe(node: &Observer, overview: &Overview) -> Value {
    let (config, watch) = (node.membership.current(), overview.0.lock());
    let map = node.stats.loop_stats.lock().slots.clone();
    let status_of = |shard, replica| match watch.last_heard.get(&NodeId { shard, replica }) {
        Some(LastHeard::Up(status)) => Some(status),
        _ => None,
    };
    let latency_of = |shard| -> LatencyHistogram {
        let statuses = (0..config.replicas() as u8).filter_map(|replica| status_of(shard, replica));
        statuses.map(|status| status.recent.latency).sum()
    };
    let quantiles = |latency: LatencyHistogram| json!({ "p50_us": latency.quantile_us(0.5), "p99_us": latency.quantile_us(0.99) });
    let shards = (0..).zip(&config.shards).filter(|(_, members)| !members.removed).map(|(shard, members)| {
        let nodes = (0..).zip(&members.nodes).map(|(replica, member)| {
            json!({ "id": member.id, "client": member.client, "status": status_of(shard, replica) })
        });
        let slots: usize = map.iter().flat_map(|map| map.slots(shard)).map(|slots| slots.len()).sum();
        json!({ "id": shard, "slots": slots, "nodes": Vec::from_iter(nodes), "latency": quantiles(latency_of(shard)) })
    });
    let leaders = config.shard_ids().filter_map(|shard| {
        let statuses = (0..config.replicas() as u8).filter_map(|replica| status_of(shard, replica));
        statuses.filter(|status| status.role == Role::Leader).max_by_key(|status| status.ballot)
    });
    json!({
        "imbalance": Imbalance::among(leaders.map(Box::as_ref)),
        "cluster": config.cluster,
        "viewer": node.membership.own().id,
        "latency": quantiles((0..config.shards.len() as u16).map(latency_of).sum()),
        "shards": shards.collect::<Vec<_>>(),
    })
}
