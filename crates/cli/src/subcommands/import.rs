//! `skein import`

use std::cell::{Cell, RefCell};
use std::ffi::OsString;
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use humantime::parse_duration;
use indicatif::{HumanBytes, HumanCount, ProgressBar, ProgressStyle};
use skein_data::Database;
use skein_import::{Existing, Options, Progress, ServerOptions, Skip, Source, Stage};

use crate::options::TargetArgs;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: TargetArgs,
    /// An RDB file of Redis or Valkey, a file of JSON lines, - for standard input, or a running server as
    /// redis[s]://[[USER]:PASSWORD@]HOST[:PORT][/DB]
    #[arg(value_name = "FILE|URL")]
    source: OsString,
    /// Import only this database of the source, into database 0 or that of --into-db [default: all, each into its own]
    #[arg(long, value_name = "N")]
    db: Option<u64>,
    /// The database for the one that --db or the URL names
    #[arg(long, value_name = "N", value_parser = parse_database)]
    into_db: Option<Database>,
    /// Leave out these kinds of data, which Skein cannot hold. Without this they are named, and nothing is written
    #[arg(long, value_name = "KINDS", value_delimiter = ',')]
    skip: Vec<Skip>,
    /// Overwrite keys that exist. By default, those with another value or lifetime are named, and nothing is written
    #[arg(long)]
    replace: bool,
    /// Leave keys that exist as they are
    #[arg(long, conflicts_with = "replace")]
    keep_existing: bool,
    /// Write at most this many strings and elements of collections a second. Each KiB counts as one more [default: no limit]
    #[arg(long, value_name = "N")]
    rate: Option<NonZeroU64>,
    /// Give up if the source or a shard does not answer for this long
    #[arg(long, value_name = "TIME", value_parser = parse_duration, default_value = "60s")]
    timeout: Duration,
    /// Where to keep an uncompressed copy of the source meanwhile [default: $TMPDIR, or /tmp]
    #[arg(long, value_name = "DIR")]
    temp_dir: Option<PathBuf>,
    /// The source's password, if its URL has none
    #[arg(long, value_name = "PASSWORD", env = "SKEIN_SOURCE_PASSWORD", hide_env_values = true)]
    source_password: Option<String>,
    /// With rediss://, the certificate of the source's authority [default: the system's authorities]
    #[arg(long, value_name = "FILE.pem")]
    source_ca: Option<PathBuf>,
    /// Read a server key by key, and do not have it fork for a snapshot
    #[arg(long)]
    scan: bool,
    /// Go on if a server that is read key by key changes meanwhile. The copy is then not of one moment
    #[arg(long)]
    allow_changes: bool,
}

fn parse_database(text: &str) -> Result<Database, &'static str> {
    text.parse::<u8>().ok().and_then(Database::new).ok_or("the databases are 0 to 15")
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let Args { source_password: password, source_ca: ca, skip, rate, timeout, .. } = args;
    let reading = ServerOptions { password, ca, scans: args.scan, allows_changes: args.allow_changes };
    let source = Source::parse(&args.source, reading)?;
    let database = args.db.or(source.database());
    ensure!(source.database().or(database) == database, "--db and the URL name different databases");
    ensure!(database.is_some() || args.into_db.is_none(), "--into-db needs --db");
    let database = database.map(|taken| (taken, args.into_db.unwrap_or_default()));
    ensure!(!timeout.is_zero(), "--timeout must be more than 0");
    let existing = match (args.replace, args.keep_existing) {
        (true, _) => Existing::Replace,
        (_, true) => Existing::Keep,
        _ => Existing::Fail,
    };
    let temp_dir = args.temp_dir.unwrap_or_else(std::env::temp_dir);
    let options = Options { database, skip, existing, rate, timeout, temp_dir };

    let target = args.target.find()?;
    let fetch_map = async || Ok(target.remote().fetch_map().await?);
    let display =
        Display { bar: ProgressBar::hidden().into(), stage: Stage::ReadingFile.into(), lines: 0.into() };
    let summary = skein_import::import(&source, fetch_map, &options, &display);
    display.bar.borrow().finish_and_clear();
    say!("{}", summary?);
    Ok(())
}

/// A terminal gets a bar for each stage. A log gets a line at its start, and one every few seconds.
struct Display {
    bar: RefCell<ProgressBar>,
    stage: Cell<Stage>,
    /// How many lines the stage has had.
    lines: Cell<u32>,
}

impl Progress for Display {
    fn begin(&self, stage: Stage, total: Option<u64>) {
        let (title, amount) = match stage {
            Stage::ReadingFile => ("Reading and checking the source", "{bytes}"),
            Stage::ReadingServer => ("Reading and checking the source", "{human_pos} values"),
            Stage::Rereading => ("Checking that the source has not changed", "{human_pos} values"),
            Stage::Comparing => ("Looking for keys that exist", "{human_pos} values"),
            Stage::Writing => ("Writing", "{human_pos} values"),
        };
        let gauge = if total.is_some() { "{wide_bar} {percent}%, {eta} left" } else { "{spinner}" };
        let style =
            ProgressStyle::with_template(&format!("{{msg}}: {amount} {gauge}")).expect("it is well formed");
        let bar =
            total.map_or_else(ProgressBar::no_length, ProgressBar::new).with_style(style).with_message(title);
        self.bar.replace(bar.clone()).finish_and_clear();
        self.stage.set(stage);
        self.lines.set(1);
        if bar.is_hidden() {
            say_err!("{title}\n")
        } else {
            bar.enable_steady_tick(Duration::from_millis(200))
        }
    }

    fn advance(&self, amount: u64) {
        const LINE_EVERY: Duration = Duration::from_secs(5);
        let bar = self.bar.borrow();
        bar.inc(amount);
        if bar.elapsed() >= LINE_EVERY * self.lines.get() && bar.is_hidden() {
            self.lines.set(bar.elapsed().div_duration_f32(LINE_EVERY) as u32 + 1);
            let text = |amount| match self.stage.get() {
                Stage::ReadingFile => HumanBytes(amount).to_string(),
                _ => format!("{} values", HumanCount(amount)),
            };
            let total = bar.length().map(|total| format!(" of {}", text(total))).unwrap_or_default();
            say_err!("{}: {}{total}\n", bar.message(), text(bar.position()));
        }
    }

    fn note(&self, text: &str) {
        self.bar.borrow().suspend(|| say_err!("{text}\n"));
    }
}
