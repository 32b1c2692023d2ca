//! The requests of `skein backup`, besides those for [changes](super::changes), and of `skein restore`.

use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::extract::{DefaultBodyLimit, Path, RawQuery, State};
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Extension, Router};
use futures_util::{FutureExt, StreamExt};
use skein_data::{Acl, Control, Export, Level, Rows, SLOTS};
use skein_protocol::{PieceFrame, PieceSource, TxnTable};
use skein_storage::Pinned;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc, oneshot};

use super::auth::Restriction;
use crate::frontend::lower_priority;
use crate::monitoring::Observer;
use crate::monitoring::following::Standing;
use crate::replica_handle::Mail;

const FRAME_BYTES: usize = 4 << 20;

/// The rows of the largest fill, and the few numbers around them.
const MAX_STEP_BYTES: usize = Rows::MAX_FILL_BYTES + (1 << 10);

/// A piece ends with the slot that takes it to this many frames. So no checkpoint is pinned for long, and a failure loses little.
const PIECE_FRAMES: usize = 8;

/// A piece that yields is sent at this rate once its shard has so many transactions a second, and faster in proportion while it has fewer.
const BUSY_BYTES_PER_S: f64 = 16e6;
const BUSY_TRANSACTIONS_PER_S: f64 = 1e3;

/// How often it looks for the checkpoint that it has asked for, and how many times.
const LOOK_AGAIN: (Duration, u32) = (Duration::from_millis(20), 750);

/// It asks for another after this many looks, since a follower may have been behind.
const LOOKS_PER_CHECKPOINT: u32 = 25;

/// A backup that takes no frame for this long loses its piece, whose pin holds disk space.
const SEND_TIMEOUT: Duration = Duration::from_secs(120);

/// Each piece on its way takes a thread, and a few frames of memory.
static SENDERS: Semaphore = Semaphore::const_new(4);

type Failure = (StatusCode, &'static str);

pub(super) fn routes() -> Router<Arc<Observer>> {
    Router::new()
        .route("/backup/{cluster}/piece/{first}/{last}/{resolved}", get(piece))
        .route("/backup/{cluster}/reaches/{unix_ms}", post(note_backup))
        .route("/backup/{cluster}/time", get(time))
        .route("/restore/{cluster}", post(restore).layer(DefaultBodyLimit::max(MAX_STEP_BYTES)))
}

fn unavailable(reason: &'static str) -> Failure {
    (StatusCode::SERVICE_UNAVAILABLE, reason)
}

/// An address may have gone to another cluster's node.
fn check_cluster(node: &Observer, cluster: u64) -> Result<(), Failure> {
    (node.membership.config.cluster.0 == cluster)
        .then_some(())
        .ok_or(unavailable("it is a node of another cluster"))
}

/// Sends the slot `first`, and perhaps more up to `last`, with all changes up to the counter `resolved`. With `?yields` it goes slowly while the shard is busy.
/// With `reads=N` the tool names the newest level that it can read.
async fn piece(
    Extension(Restriction(acl)): Extension<Restriction>,
    State(node): State<Arc<Observer>>,
    Path((cluster, first, last, resolved)): Path<(u64, u16, u16, u64)>,
    RawQuery(query): RawQuery,
) -> Result<Body, Failure> {
    check_cluster(&node, cluster)?;
    if first > last || last >= SLOTS {
        return Err((StatusCode::BAD_REQUEST, "there are no such slots"));
    }
    let words = query.as_deref().unwrap_or_default().split('&');
    // The tools of 0.4.0 name none, and would take a Unix deadline for one that never passes.
    let reads = words.clone().find_map(|word| word.strip_prefix("reads=")?.parse().ok().map(Level));
    if reads.unwrap_or(Level::DATABASES) < node.membership.levels.get().active {
        return Err((
            StatusCode::CONFLICT,
            "this tool cannot read the cluster's level; use the nodes' version of skein",
        ));
    }
    let yields = words.into_iter().any(|word| word == "yields");
    let permit = SENDERS.try_acquire().or(Err(unavailable("it is busy with other backups")))?;
    let (pinned, table) = checkpoint(&node, resolved).await?;
    let shard = node.membership.me.shard;
    let range =
        *skein_data::Ownership::new(shard, &node.membership.config.slot_map(), (*table.shard_state).clone())
            .map()
            .range_of(first);
    if range.owner != shard {
        // The slots may have come since.
        node.event_loop.post(Mail::Disk(skein_disk::Event::CheckpointWanted));
        return Err(unavailable("its checkpoint does not have those slots"));
    }
    let source = PieceSource {
        shard,
        epoch: range.epoch,
        index: table.position.index,
        highest: table.highest,
        offset_ms: table.window.offset_ms,
        token_floor_ms: table.window.floor_ms.max(table.shard_state.token_floor_ms),
    };
    let ((sender, mut frames), runtime) = (mpsc::channel(1), Handle::current());
    let work = move || {
        let _permit = permit;
        lower_priority();
        let send =
            |frame: PieceFrame| runtime.block_on(sender.send_timeout(frame.to_bytes(), SEND_TIMEOUT)).is_ok();
        if let Err(error) = send_piece(&pinned, first..=last.min(range.last), (source, acl.as_deref()), send)
        {
            tracing::warn!("cannot send rows to a backup: {error}");
        }
    };
    std::thread::Builder::new()
        .name("backup".into())
        .spawn(work)
        .or(Err(unavailable("it cannot start a thread")))?;
    let frames = futures_util::stream::poll_fn(move |cx| frames.poll_recv(cx));
    Ok(Body::from_stream(frames.then(move |frame| {
        let transactions_per_s = if yields { node.report.lock().recent.applied_per_s } else { 0 };
        tokio::time::sleep(pause_before(frame.len(), transactions_per_s)).map(|()| Ok::<_, Infallible>(frame))
    })))
}

/// It varies, or the frames of all shards would reach the backup's disk at once.
fn pause_before(bytes: usize, transactions_per_s: u64) -> Duration {
    let busy = (transactions_per_s as f64 / BUSY_TRANSACTIONS_PER_S).min(1.0);
    Duration::from_secs_f64(bytes as f64 / BUSY_BYTES_PER_S * busy * (0.5 + fastrand::f64()))
}

async fn checkpoint(node: &Observer, resolved: u64) -> Result<(Pinned, TxnTable), Failure> {
    let store = node.disk.store.get().ok_or(unavailable("it is starting"))?;
    let mut seen = None;
    for look in 0..LOOK_AGAIN.1 {
        let pinned = store.pin();
        if seen.replace(pinned.checkpoint().position) != seen && pinned.checkpoint().position.index > 0 {
            let table = TxnTable::from_checkpoint(pinned.checkpoint());
            if table.resolved() >= resolved {
                return Ok((pinned, table));
            }
        }
        if look % LOOKS_PER_CHECKPOINT == 0 {
            node.event_loop.post(Mail::Disk(skein_disk::Event::CheckpointWanted));
        }
        tokio::time::sleep(LOOK_AGAIN.0).await;
    }
    Err(unavailable("it is behind its shard"))
}

/// Stops as soon as `send` returns false.
fn send_piece(
    pinned: &Pinned,
    slots: RangeInclusive<u16>,
    (source, acl): (PieceSource, Option<&Acl>),
    send: impl Fn(PieceFrame) -> bool,
) -> Result<(), skein_storage::Error> {
    let mut export = Export { slots, after: None, enough_bytes: FRAME_BYTES, has_records: true };
    for frames in 1.. {
        let exported = pinned.export(&export)?;
        // Even with no rows left, a frame shows that the node is still at work.
        let has_rows = !exported.rows.is_empty();
        if has_rows && !send(PieceFrame::Rows(exported.rows.shown_by(acl))) {
            return Ok(());
        }
        let Some(key) = exported.last else { break };
        if let Some(slot) = key.moves_with().filter(|_| frames == PIECE_FRAMES) {
            export.slots = slot..=slot;
        }
        export.after = Some(key);
    }
    send(PieceFrame::End { last: *export.slots.end(), source });
    Ok(())
}

/// The body names a following backup's place. Nodes of 0.4.0 would not understand a longer query.
async fn note_backup(
    State(node): State<Arc<Observer>>,
    Path((cluster, unix_ms)): Path<(u64, u64)>,
    RawQuery(query): RawQuery,
    place: Bytes,
) -> Result<(), Failure> {
    check_cluster(&node, cluster)?;
    node.stats.backup_ms.store(unix_ms, Relaxed);
    if let Some(is_following) = query.and_then(|query| query.strip_prefix("following=")?.parse().ok()) {
        node.readers.note_backup(&place, Standing { reach_ms: unix_ms, is_following });
    }
    Ok(())
}

/// Its wall clock, in Unix milliseconds.
async fn time(State(node): State<Arc<Observer>>, Path(cluster): Path<u64>) -> Result<String, Failure> {
    check_cluster(&node, cluster).map(|()| (crate::clock::unix_us() / 1_000).to_string())
}

/// Runs one step of a restore, and answers with the counter of its timestamp.
async fn restore(
    State(node): State<Arc<Observer>>,
    Path(cluster): Path<u64>,
    body: Bytes,
) -> Result<String, Failure> {
    check_cluster(&node, cluster)?;
    // A backup may hold whatever this program can read, and no node that cannot read it may be left.
    let levels = node.membership.levels.get();
    if levels.active < levels.newest {
        return Err((
            StatusCode::CONFLICT,
            "a restore needs the newest level; first run `skein upgrade --finalize`",
        ));
    }
    let decode = move || postcard::from_bytes(&body).ok().filter(Control::is_sound_restore);
    let control = tokio::task::spawn_blocking(decode).await.ok().flatten();
    let control = control
        .ok_or((StatusCode::BAD_REQUEST, "that is no step of a restore; use the nodes' version of skein"))?;
    let (reply, replied) = oneshot::channel();
    node.event_loop.post(Mail::ForTool(Box::new(control), reply));
    replied.await.map(|counter| counter.to_string()).or(Err(unavailable("the step has not committed")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_piece_is_slowed_as_far_as_its_shard_is_busy() {
        for (transactions_per_s, pause_ms) in [(0, 0..=0), (100, 49..=150), (1_000_000, 500..=1_500)] {
            assert!(pause_ms.contains(&pause_before(16_000_000, transactions_per_s).as_millis()));
        }
    }
}
