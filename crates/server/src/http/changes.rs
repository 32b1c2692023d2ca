//! The requests of those who read the shard's changes: feeds and backups. [`skein_changes`] has what they send and get.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Path, RawQuery, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Extension, Router};
use skein_changes::{Directory, ENOUGH_BYTES, Head, Lineage, Want, is_reader_name, restrict};
use skein_data::{Acl, ShardId};
use skein_protocol::{Command, Role, Stretch, Tick};
use skein_storage::ChangeLog;
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::auth::Restriction;
use crate::clock;
use crate::monitoring::Observer;
use crate::replica_handle::Mail;

/// A request for a tick can be lost, and so is repeated this often, for so many times.
const TICK_AGAIN: (Duration, u32) = (Duration::from_millis(250), 60);

/// How often it looks whether its tick has been applied.
const LOOK_EVERY: Duration = Duration::from_millis(5);

const PUBLISH_TIMEOUT: Duration = Duration::from_secs(5);

const MAX_FILE_BYTES: usize = 1 << 30;

type Failure = (StatusCode, &'static str);

pub(super) fn routes() -> Router<Arc<Observer>> {
    Router::new()
        .route("/changes", get(directory_and_doubt))
        .route("/changes/{cluster}/{shard}/tick/{at_least}", post(tick))
        .route("/changes/{cluster}/{shard}/mark/{shards}", post(mark))
        .route("/changes/{cluster}/{shard}/read/{above}/{after}/{at_least}/{reader}/{position}", get(read))
        .route("/changes/{cluster}/{shard}/file/{number}", get(file))
        .route(
            "/inherit/{cluster}/{shard}/{number}",
            post(inherit).layer(DefaultBodyLimit::max(MAX_FILE_BYTES)),
        )
}

fn encoded(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data can be encoded")
}

/// Readers of 0.4.0 pass over what follows the directory.
async fn directory_and_doubt(State(node): State<Arc<Observer>>) -> Vec<u8> {
    encoded(&(directory(&node), node.review_doubt()))
}

fn directory(node: &Observer) -> Directory {
    let (config, mut nodes) = (node.membership.current(), BTreeMap::<_, Vec<_>>::new());
    config
        .nodes()
        .for_each(|(place, server)| nodes.entry(place.shard).or_default().push(server.http.to_string()));
    let stats = node.stats.loop_stats.lock();
    let owners = stats.slots.iter().flat_map(|slots| slots.ranges()).map(|range| range.owner);
    let owners = owners.chain(stats.shard_state.moving.map(|moving| moving.handover.to));
    let mut directory = Directory {
        cluster: config.cluster.0,
        shards: config.shards.len() as ShardId,
        nodes,
        owners: Default::default(),
    };
    directory.owners = owners.filter(|&owner| !directory.is_removed(owner)).collect();
    directory
}

/// The node's change log, if it is the one that the reader means. An address may have gone to another node.
fn log_of(node: &Observer, cluster: u64, shard: ShardId) -> Result<Arc<ChangeLog>, Failure> {
    if (cluster, shard) != (node.membership.config.cluster.0, node.membership.me.shard) {
        return Err((StatusCode::MISDIRECTED_REQUEST, "this node is of another cluster or shard\n"));
    }
    let has_recovered = node.stats.loop_stats.lock().role() != Role::Recovering;
    let log = node.disk.changes.get().filter(|_| has_recovered);
    log.cloned().ok_or((StatusCode::SERVICE_UNAVAILABLE, "this node is recovering\n"))
}

/// The same, or the log that it has inherited from a removed shard.
async fn any_log_of(node: &Observer, cluster: u64, shard: ShardId) -> Result<Arc<ChangeLog>, Failure> {
    let is_removed = || node.membership.current().shards.get(usize::from(shard)).is_some_and(|it| it.removed);
    if shard == node.membership.me.shard || !is_removed() {
        return log_of(node, cluster, shard);
    }
    let own = log_of(node, cluster, node.membership.me.shard)?;
    spawn_blocking(move || own.inherited(shard))
        .await
        .ok()
        .flatten()
        .ok_or((StatusCode::GONE, "they are gone\n"))
}

/// The next file of a log and then its number, or nothing after the last. With a query, it is one of those from before this server's time.
async fn file(
    RawQuery(query): RawQuery,
    State(node): State<Arc<Observer>>,
    Path((cluster, shard, number)): Path<(u64, ShardId, u64)>,
) -> Result<Vec<u8>, Failure> {
    let log = any_log_of(&node, cluster, shard).await?;
    let next = move || {
        let log = if query.is_some() { log.inherited(shard) } else { Some(log) };
        Ok(log.and_then(|log| log.file_from(number)))
    };
    let Some((number, mut contents)) = on_disk(next).await? else {
        return Ok(Vec::new());
    };
    contents.extend(number.to_le_bytes());
    Ok(contents)
}

async fn inherit(
    State(node): State<Arc<Observer>>,
    Path((cluster, shard, number)): Path<(u64, ShardId, u64)>,
    contents: Bytes,
) -> Result<(), Failure> {
    let own = log_of(&node, cluster, node.membership.me.shard)?;
    on_disk(move || own.inherit(shard, number, &contents)).await
}

async fn on_disk<T: Send + 'static>(
    work: impl FnOnce() -> std::io::Result<T> + Send + 'static,
) -> Result<T, Failure> {
    let result = spawn_blocking(work).await.unwrap_or_else(|error| Err(error.into()));
    result
        .inspect_err(|error| tracing::warn!(%error, "cannot copy a change log"))
        .or(Err((StatusCode::SERVICE_UNAVAILABLE, "its disk has failed\n")))
}

/// Answers once a tick that was logged after the request came has been applied here.
async fn tick(
    State(node): State<Arc<Observer>>,
    Path((cluster, shard, at_least)): Path<(u64, ShardId, u64)>,
) -> Result<Vec<u8>, Failure> {
    let log = log_of(&node, cluster, shard)?;
    let nonce = getrandom::u64().or(Err((StatusCode::INTERNAL_SERVER_ERROR, "no random numbers\n")))?;
    let applied = async || loop {
        match log.reached().filter(|stretch| stretch.nonce == nonce) {
            Some(stretch) => return stretch,
            None => sleep(LOOK_EVERY).await,
        }
    };
    for _ in 0..TICK_AGAIN.1 {
        post_tick(&node, at_least, nonce);
        // Only the last nonce shows, so two readers that start together must not stay in step.
        if let Ok(stretch) = timeout(TICK_AGAIN.0 + Duration::from_millis(nonce % 128), applied()).await {
            let lineage = lineage(&node, stretch.to.index, stretch.to.index).await?;
            return Ok([encoded(&(stretch, directory(&node))), lineage].concat());
        }
    }
    Err((StatusCode::SERVICE_UNAVAILABLE, "its shard commits nothing\n"))
}

/// The encoded lineage from the block `since` on, once it covers an `applied` one. The event loop publishes it only every few milliseconds.
async fn lineage(node: &Observer, since: u64, applied: u64) -> Result<Vec<u8>, Failure> {
    let published = async || loop {
        let history = node.stats.loop_stats.lock().status.as_ref().map(|status| status.committed.clone());
        match history.filter(|history| history.end().index >= applied) {
            Some(history) => return Lineage::of(&history, since).encode(),
            None => sleep(LOOK_EVERY).await,
        }
    };
    timeout(PUBLISH_TIMEOUT, published())
        .await
        .or(Err((StatusCode::SERVICE_UNAVAILABLE, "this node is stalled\n")))
}

/// The last block of these frames.
fn last_block(mut frames: &[u8]) -> u64 {
    let mut last = 0;
    while let Some((head, bytes)) = Head::decode(frames) {
        (last, frames) = (head.stretch.to.index, frames.get(bytes as usize..).unwrap_or_default());
    }
    last
}

fn post_tick(node: &Observer, at_least: u64, nonce: u64) {
    let keep_ms = node.membership.config.keep_changes.as_millis() as u64;
    node.event_loop.post(Mail::Command(Command::Tick(Tick { at_least, keep_ms, nonce })));
}

async fn mark(
    State(node): State<Arc<Observer>>,
    Path((cluster, shard, list)): Path<(u64, ShardId, String)>,
) -> Result<Vec<u8>, Failure> {
    log_of(&node, cluster, shard)?;
    let shards: Option<Vec<ShardId>> = list.split(',').map(|shard| shard.parse().ok()).collect();
    let shards = shards.filter(|shards| shards.is_sorted_by(|one, next| one < next));
    let shards = shards.ok_or((StatusCode::BAD_REQUEST, "list the shards in order\n"))?;
    let map = node.stats.loop_stats.lock().slots.clone();
    if map.is_some_and(|map| shards.iter().any(|&shard| shard < map.shards() && !map.is_active(shard))) {
        return Err((StatusCode::GONE, "one of these shards is being removed\n"));
    }
    let (reply, replied) = oneshot::channel();
    node.event_loop.post(Mail::Mark(shards, reply));
    let counter =
        replied.await.or(Err((StatusCode::SERVICE_UNAVAILABLE, "not all shards could be paused\n")))?;
    Ok(encoded(&counter))
}

/// The wanted frames from its own log, or from the earlier one that a successor has been given. If it `skips` gaps, those after the next.
fn frames_of(own: &ChangeLog, shard: ShardId, want: Want, skips: bool) -> Option<Vec<u8>> {
    let earlier = |read: fn(&ChangeLog, Want) -> Result<Vec<u8>, _>| {
        let earlier = own.inherited(shard)?;
        let is_same_history = earlier.reached()?.origin == own.reached()?.origin;
        read(&earlier, want).ok().filter(|frames| is_same_history && !frames.is_empty())
    };
    let later = || earlier(ChangeLog::read_beyond_gap).or_else(|| own.read_beyond_gap(want).ok());
    own.read(want).ok().or_else(|| earlier(ChangeLog::read)).or_else(|| skips.then(later)?)
}

/// What of these frames a user may read, or `None` if the first is damaged.
fn shown(frames: Vec<u8>, acl: Option<&Acl>) -> Option<Vec<u8>> {
    let Some(acl) = acl.filter(|_| !frames.is_empty()) else { return Some(frames) };
    let mut shown = Some(restrict(&frames, acl)).filter(|shown| !shown.is_empty())?;
    // A reader knows by this size that more is waiting, and ignores what follows the last frame.
    if frames.len() as u64 >= ENOUGH_BYTES {
        shown.resize(shown.len().max(ENOUGH_BYTES as usize), 0);
    }
    Some(shown)
}

/// Answers at once. Without news, or with a gap, it sends a frame of no blocks, which still shows the shard's origin. If the query is the
/// number of a block, the lineage since that comes first. With `?skips` it goes on after a gap.
async fn read(
    Extension(Restriction(acl)): Extension<Restriction>,
    RawQuery(query): RawQuery,
    State(node): State<Arc<Observer>>,
    Path((cluster, shard, above, after, at_least, reader, position)): Path<(
        u64,
        ShardId,
        u64,
        u64,
        u64,
        String,
        u64,
    )>,
) -> Result<(StatusCode, Vec<u8>), Failure> {
    let log = any_log_of(&node, cluster, shard).await?;
    if !is_reader_name(&reader) {
        return Err((StatusCode::BAD_REQUEST, "that cannot name a reader\n"));
    }
    let (reached, now_us) = (log.reached(), clock::monotonic_us());
    node.readers.note(reader, position, now_us);
    if shard == node.membership.me.shard
        && node.readers.needs_tick(at_least, reached.map_or(0, |last| last.to.highest), now_us)
    {
        post_tick(&node, at_least, 0);
    }
    let no_blocks = || reached.map(|last| Head::encode(Stretch { from: last.to, ..last }, &[]));
    let (want, skips) = (Want { above, after }, query.as_deref() == Some("skips"));
    let frames = match reached {
        Some(last) if want.is_past(last.to) => Some(Vec::new()),
        _ => {
            let read = move || shown(frames_of(&log, shard, want, skips)?, acl.as_deref());
            spawn_blocking(read).await.ok().flatten()
        }
    };
    let status = if frames.is_some() { StatusCode::OK } else { StatusCode::GONE };
    let body = frames.filter(|frames| !frames.is_empty()).or_else(no_blocks);
    let mut body = body.ok_or((StatusCode::SERVICE_UNAVAILABLE, "it has yet to start recording\n"))?;
    if let Some(since) =
        query.and_then(|text| text.parse().ok()).filter(|_| shard == node.membership.me.shard)
    {
        body = [lineage(&node, since, last_block(&body)).await?, body].concat();
    }
    Ok((status, body))
}
