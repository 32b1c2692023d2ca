//! A cluster with a full, an incremental and a followed backup, an export, and a cursor of its feed.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use skein_upgrade::{BACKUPS, EXPORT, Expected, LAST_KEY, strings};

use crate::client::Client;
use crate::{LOGGING, Site, workload};

/// Backups and exports keep deadlines as Unix times, so these must outlast the project.
const DEADLINE_S: u64 = 9_000_000_000;

pub fn backed_up(site: &Site) -> Result<(Expected, String)> {
    let (cluster, mut expected) = (site.restart(LOGGING, Duration::ZERO)?, Expected::default());
    let mut client = Client::new(&cluster, "s0a", "")?;
    let mut put_off_deadlines = || {
        let keys = strings(client.ask("KEYS *")?)?;
        keys.iter().try_for_each(|key| client.ask(&format!("EXPIREAT {key} {DEADLINE_S} XX")).map(drop))
    };
    let note_moment = |expected: &mut Expected| {
        workload::record_keys(&cluster, expected)?;
        expected.moments.push((site.reach_ms()?, std::mem::take(&mut expected.keys)));
        anyhow::Ok(())
    };
    for prefix in ["old", "new"] {
        workload::run(&cluster, prefix, &mut expected)?;
        put_off_deadlines()?;
        site.output(&format!("backup --dir . --to {BACKUPS}"))?;
        note_moment(&mut expected)?;
    }

    let (following, _) = site.first_line(&format!("backup --dir . --to {BACKUPS} --follow"))?;
    workload::revise(&cluster, "old", &mut expected)?;
    put_off_deadlines()?;
    let written_ms = UNIX_EPOCH.elapsed()?.as_millis() as u64;
    while site.reach_ms()? < written_ms + 1_000 {
        sleep(Duration::from_millis(100));
    }
    drop(following);
    note_moment(&mut expected)?;

    fs::write(site.dir.join(EXPORT), site.output("export --dir .")?)?;
    let line: serde_json::Value = serde_json::from_str(&site.first_line("feed --dir .")?.1)?;
    expected.cursor = line["cursor"].as_str().context("no cursor")?.to_owned();
    client.ask(&format!("SET {LAST_KEY} 1"))?;
    workload::record_keys(&cluster, &mut expected)?;
    cluster.stop()?;
    Ok((expected, site.output(&format!("verify-backup --from {BACKUPS}"))?))
}

/// It is killed when this is dropped.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

impl Site {
    fn command(&self, words: &str) -> Command {
        let mut command = Command::new(&self.skein);
        command.current_dir(&self.dir).args(words.split(' '));
        command
    }

    fn output(&self, words: &str) -> Result<String> {
        let output = self.command(words).output()?;
        ensure!(output.status.success(), "{words}: {output:?}");
        Ok(String::from_utf8(output.stdout)?)
    }

    fn first_line(&self, words: &str) -> Result<(Running, String)> {
        let mut running = Running(self.command(words).stdout(Stdio::piped()).spawn()?);
        let line = BufReader::new(running.0.stdout.as_mut().expect("it is piped")).lines().next();
        Ok((running, line.with_context(|| format!("{words} has printed nothing"))??))
    }

    /// The last moment that the backups can restore.
    fn reach_ms(&self) -> Result<u64> {
        let said = self.output(&format!("verify-backup --from {BACKUPS}"))?;
        said.split(['(', ')']).filter_map(|ms| ms.parse().ok()).max().context("no moment")
    }
}
