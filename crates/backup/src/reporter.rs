//! Telling the nodes how far a backup reaches, for their metrics, and telling the user why a following one is behind.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use skein_data::ShardId;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::nodes::Nodes;
use crate::place::Place;
use crate::progress::{Progress, Time, now_ms};

/// The alert for a following backup allows for several of these.
const REPORT_EVERY: Duration = Duration::from_secs(5);

const BEHIND_AFTER: Duration = Duration::from_secs(10);

/// How often the user is told while it stays behind.
const REMIND_EVERY: Duration = Duration::from_secs(60);

/// What a report says besides the moment.
#[derive(Clone, Copy)]
pub(crate) enum Following {
    /// Nothing, since a single backup may run beside one that follows.
    Unchanged,
    Yes,
    Stopped,
}

/// Nodes that miss it hear of the next.
pub(crate) async fn report(nodes: &Nodes, place: &Place, to_ms: u64, following: Following) {
    let query = match following {
        Following::Unchanged => "",
        Following::Yes => "?following=true",
        Following::Stopped => "?following=false",
    };
    let path = &format!("/backup/{}/reaches/{to_ms}{query}", nodes.id());
    _ = nodes
        .ask_all(async |mut link| link.post(path, Bytes::copy_from_slice(place.id.as_bytes())).await)
        .await;
}

/// How far the runs of a backup are.
#[derive(Default)]
pub(crate) struct Standing {
    /// The latest moment that can be restored, or 0.
    pub saved_ms: u64,
    /// How far all shards have been read.
    pub read_ms: u64,
    /// The shards that send nothing, each with the reason.
    pub delays: BTreeMap<ShardId, String>,
    /// Its chain has ended, and nothing is saved until it has a new base.
    pub lacks_base: bool,
}

impl Standing {
    /// Why it is behind, if it is.
    fn complaint(&self, now_ms: u64) -> Option<String> {
        let age = |ms| Duration::from_millis(now_ms.saturating_sub(ms));
        let reason = match self.delays.first_key_value() {
            _ if age(self.saved_ms) < BEHIND_AFTER => return None,
            Some((shard, why)) => {
                format!("only the other shards' writes are saved while shard {shard} sends nothing ({why})")
            }
            None if self.lacks_base => "it needs a new base".to_owned(),
            None if self.read_ms > self.saved_ms + BEHIND_AFTER.as_millis() as u64 / 2 => {
                "what it has read is not uploaded yet".to_owned()
            }
            None => {
                "it has a backlog, or a transaction is in doubt, or this machine's clock is ahead".to_owned()
            }
        };
        let (seconds, saved) = (age(self.saved_ms).as_secs(), Time(self.saved_ms));
        Some(format!("The backup is {seconds} s behind, at {saved}: {reason}."))
    }
}

/// Runs beside a following backup, so that nothing which holds that up keeps it quiet.
pub(crate) async fn keep_reporting(
    nodes: &Nodes,
    place: &Place,
    progress: &Progress,
    mut standing: watch::Receiver<Standing>,
) -> ! {
    _ = standing.wait_for(|it| it.saved_ms > 0).await;
    let mut complained = None;
    loop {
        let saved_ms = standing.borrow().saved_ms;
        tokio::join!(report(nodes, place, saved_ms, Following::Yes), sleep(REPORT_EVERY));
        match standing.borrow().complaint(now_ms()) {
            Some(_) if complained.is_some_and(|at: Instant| at.elapsed() < REMIND_EVERY) => {}
            Some(line) => {
                progress.say(&line);
                complained = Some(Instant::now());
            }
            None if complained.take().is_some() => progress.say("The backup has caught up."),
            None => {}
        }
    }
}
