//! `skein backup`, `verify-backup`, `prune-backup` and `export`

use std::ffi::OsString;
use std::io::{BufWriter, ErrorKind};
use std::num::NonZeroU64;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytesize::ByteSize;
use humantime::parse_duration;
use skein_backup::{Backup, Place, Progress, Span};
use skein_data::{Glob, MAX_PATTERN_BYTES};

use crate::interrupt::Interrupt;
use crate::options::TargetArgs;

pub const PLACES: &str = "A PLACE is a folder, or s3://BUCKET/PREFIX. S3 needs AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and \
    AWS_SECRET_ACCESS_KEY in the environment, and may need AWS_REGION and AWS_SESSION_TOKEN.";

#[derive(clap::Args)]
#[command(after_help = PLACES)]
pub struct Args {
    #[command(flatten)]
    target: TargetArgs,
    /// Where this cluster's backups are kept. If it still has the changes since the last one, only those are copied
    #[arg(long, value_name = "PLACE")]
    to: String,
    /// Go on archiving every change, until SIGINT or SIGTERM
    #[arg(long)]
    follow: bool,
    /// Copy all data, even if the changes would do
    #[arg(long)]
    full: bool,
    #[command(flatten)]
    rate: RateArgs,
}

#[derive(clap::Args)]
#[command(after_help = PLACES)]
pub struct VerifyArgs {
    /// Where the backups are
    #[arg(long, value_name = "PLACE")]
    from: String,
}

#[derive(clap::Args)]
#[command(after_help = PLACES)]
pub struct PruneArgs {
    /// Where the backups are
    #[arg(long, value_name = "PLACE")]
    from: String,
    /// Keep every moment of this last stretch of time, such as 7d. The latest backup always stays
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    keep: Duration,
}

#[derive(clap::Args)]
#[command(after_help = "A compressed copy of all data is kept in $TMPDIR meanwhile.")]
pub struct ExportArgs {
    #[command(flatten)]
    target: TargetArgs,
    /// Only the keys that match, as for SCAN
    #[arg(long = "match", value_name = "PATTERN")]
    pattern: Option<OsString>,
    #[command(flatten)]
    rate: RateArgs,
}

#[derive(clap::Args)]
pub struct RateArgs {
    /// Copy at most this much of the data a second, before compression, such as 100MB [default: no limit, but 16MB from each busy shard]
    #[arg(long, value_name = "SIZE", value_parser = parse_rate)]
    rate: Option<NonZeroU64>,
}

fn parse_rate(text: &str) -> Result<NonZeroU64, String> {
    let rate = NonZeroU64::new(text.parse::<ByteSize>()?.as_u64());
    rate.filter(|rate| rate.get() >= bytesize::MB).ok_or("give at least 1MB".to_owned())
}

impl RateArgs {
    pub fn progress(&self) -> Progress {
        Progress::new(|line| say_err!("{line}\n"), self.rate)
    }
}

const UNLIMITED: RateArgs = RateArgs { rate: None };

/// Runs `work` on all cores. Unlike a dropped runtime, it does not wait for requests to nodes that hang.
pub fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(work);
    runtime.shutdown_background();
    result
}

async fn interrupted(interrupt: &Interrupt) {
    while !interrupt.happened() {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

fn say_spans(spans: &[Span]) {
    spans.iter().for_each(|span| say!("  It can restore {span}."));
}

pub fn run(Args { target, to, follow, full, rate }: Args) -> Result<()> {
    let target = target.find()?;
    let span = block_on(async {
        let backup = Backup::new(target.remote(), Place::create(&to)?, rate.progress()).await?;
        if !follow {
            return backup.take(full).await;
        }
        let on_restorable = |span| say!("The backup can restore {span}, and is following the cluster.");
        backup.follow(full, on_restorable, interrupted(&Interrupt::catch()?)).await
    })?;
    say!("Backed up to {to}.");
    say_spans(&[span]);
    Ok(())
}

pub fn verify(VerifyArgs { from }: VerifyArgs) -> Result<()> {
    let spans = block_on(async { Place::open(&from)?.verify(&UNLIMITED.progress()).await })?;
    say!("{from} is sound.");
    say_spans(&spans);
    Ok(())
}

pub fn prune(PruneArgs { from, keep }: PruneArgs) -> Result<()> {
    let (deleted, spans) = block_on(async { Place::open(&from)?.prune(keep, &UNLIMITED.progress()).await })?;
    say!("Deleted {deleted} of the backups in {from}.");
    say_spans(&spans);
    Ok(())
}

pub fn export(ExportArgs { target, pattern, rate }: ExportArgs) -> Result<()> {
    let pattern = pattern.map(OsString::into_encoded_bytes);
    ensure!(
        pattern.iter().all(|it| it.len() <= MAX_PATTERN_BYTES),
        "a pattern has at most {MAX_PATTERN_BYTES} bytes"
    );
    let (pattern, target, interrupt) =
        (pattern.map(|it| Glob::new(&it)), target.find()?, Interrupt::catch()?);
    let out = BufWriter::with_capacity(1 << 16, std::io::stdout().lock());
    let result = block_on(async {
        tokio::select! {
            result = skein_backup::export(target.remote(), pattern.as_ref(), out, rate.progress()) => result,
            () = interrupted(&interrupt) => bail!("interrupted; the export is incomplete"),
        }
    });
    match result {
        Err(error) if error.downcast_ref().map(std::io::Error::kind) == Some(ErrorKind::BrokenPipe) => Ok(()),
        result => result,
    }
}
