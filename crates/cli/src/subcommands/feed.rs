//! `skein feed`

use std::collections::BTreeSet;
use std::io::{ErrorKind, Write};

use anyhow::ensure;
use skein_client::feed::{Cursor, Event, Feed, Source};
use skein_cluster::{NodeId, RemoteCluster};
use skein_data::MAX_PATTERN_BYTES;
use skein_terminal::interrupt::Interrupt;

use crate::options::TargetArgs;

/// A write of up to this size to a pipe is all or nothing, so even a killed feed leaves no part of a short line.
const ATOMIC_WRITE_BYTES: usize = 4096;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: TargetArgs,
    /// Go on after the line that had this cursor, instead of from now
    #[arg(long, value_name = "CURSOR")]
    from: Option<Cursor>,
    /// Show only the keys that match, as in KEYS
    #[arg(long = "match", value_name = "PATTERN")]
    pattern: Option<String>,
    /// Have the nodes report this reader's lag under a name, even after it has stopped
    #[arg(long)]
    name: Option<String>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    ensure!(
        args.pattern.as_ref().is_none_or(|it| it.len() <= MAX_PATTERN_BYTES),
        "--match takes at most {MAX_PATTERN_BYTES} bytes"
    );
    with_source(args.target.find()?.remote(), async |mut source| {
        if let Some(name) = &args.name {
            source = source.named(name)?;
        }
        let (cursor, first) = match args.from {
            Some(cursor) => (cursor, Vec::new()),
            None => {
                let cursor = source.now().await?;
                (cursor.clone(), vec![Event { cursor, flushes: false, edits: Vec::new() }])
            }
        };
        let feed = args.pattern.iter().fold(Feed::new(source.read(cursor)), Feed::matching);
        follow(feed, first).await
    })
}

/// Runs `work` on the cluster's changes.
pub(super) fn with_source<T>(
    cluster: &RemoteCluster,
    work: impl AsyncFnOnce(Source) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let seeds = cluster.config.nodes().map(|(_, node)| &node.http);
    let source = Source::of(cluster.config.cluster.0, seeds, cluster.credentials.clone());
    let result = runtime.block_on(async { work(source.await?).await });
    // Dropping it would wait for name lookups, which have no timeout.
    runtime.shutdown_background();
    result
}

/// Gives the server at `place` the changes that only its peers have.
pub(super) fn hand_down(cluster: &RemoteCluster, place: NodeId) -> anyhow::Result<()> {
    let heir = cluster.config.node(place).http.to_string();
    with_source(cluster, async |source| Ok(source.hand_down(place.shard, &heir).await?))
}

async fn follow(mut feed: Feed, mut events: Vec<Event>) -> anyhow::Result<()> {
    let (interrupt, mut awaited) = (Interrupt::catch()?, BTreeSet::new());
    loop {
        match print(&events) {
            Err(error) if error.kind() == ErrorKind::BrokenPipe => return Ok(()),
            result => result?,
        }
        if interrupt.happened() {
            return Ok(());
        }
        events = feed.next().await?;
        let delays = feed.reader().delays();
        for (shard, reason) in delays.iter().filter(|(shard, _)| !awaited.contains(*shard)) {
            say_err!("Waiting for shard {shard}: {reason}\n");
        }
        awaited = delays.keys().copied().collect();
    }
}

fn print(events: &[Event]) -> std::io::Result<()> {
    let (mut out, mut lines) = (std::io::stdout().lock(), Vec::with_capacity(2 * ATOMIC_WRITE_BYTES));
    for event in events {
        let earlier_bytes = lines.len();
        serde_json::to_writer(&mut lines, event)?;
        lines.push(b'\n');
        if lines.len() > ATOMIC_WRITE_BYTES {
            out.write_all(lines.drain(..earlier_bytes).as_slice())?;
        }
    }
    out.write_all(&lines)?;
    out.flush()
}
