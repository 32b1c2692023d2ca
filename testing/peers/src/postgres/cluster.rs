//! Starting a primary and two standbys.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::ensure;

use super::open;
use crate::servers::Servers;

/// A booking logs about a kilobyte, and a log file holds 16 MiB.
const BOOKINGS_PER_LOG_FILE: u64 = 16_000;

/// The isolation level of the bookings.
#[derive(Clone, Copy)]
pub enum Isolation {
    Serializable,
    ReadCommitted,
}

impl Isolation {
    pub fn name(self) -> &'static str {
        match self {
            Self::Serializable => "serializable",
            Self::ReadCommitted => "read committed",
        }
    }
}

/// Starts the primary on `port` and the standbys on the next two, with log files ready for `bookings`.
pub fn start(
    servers: &mut Servers,
    programs: &Path,
    port: u16,
    isolation: Isolation,
    bookings: u64,
) -> anyhow::Result<()> {
    ensure!(
        programs.join("initdb").exists(),
        "{} has no initdb; give --postgres-programs",
        programs.display()
    );
    servers.leave_root_for("postgres")?;
    let init = ["--pgdata=primary", "--username=postgres", "--auth=trust", "--no-locale", "--no-sync"];
    servers.run(programs.join("initdb"), &init)?;
    let mut settings = File::options().append(true).open(servers.path("primary/postgresql.conf"))?;
    settings.write_all(include_bytes!("settings.conf"))?;

    let level = format!("--default_transaction_isolation={}", isolation.name());
    servers.start(programs.join("postgres"), &["-D", "primary", "-p", &port.to_string(), &level])?;
    servers.wait_for(async || Ok(open(port).await.map(drop)?))?;
    for (name, own_port) in [("first", port + 1), ("second", port + 2)] {
        let from = format!("--dbname=host=127.0.0.1 port={port} user=postgres");
        let copy = [&from, "-D", name, "--write-recovery-conf", "--checkpoint=fast", "--no-sync"];
        servers.run(programs.join("pg_basebackup"), &copy)?;
        servers.start(programs.join("postgres"), &["-D", name, "-p", &own_port.to_string()])?;
    }
    servers.wait_for(async || {
        let quorum = "SELECT FROM pg_stat_replication WHERE sync_state = 'quorum' AND state = 'streaming'";
        ensure!(open(port).await?.query(quorum, &[]).await?.len() == 2, "the standbys have not both joined");
        Ok(())
    })?;
    // Making a log file stalls every commit. These are made now, and the first checkpoint frees them for reuse.
    for _ in 0..bookings / BOOKINGS_PER_LOG_FILE {
        let next_file = "SELECT pg_logical_emit_message(false, '', ''), pg_switch_wal()";
        servers.wait_for(async || Ok(open(port).await?.batch_execute(next_file).await?))?;
    }
    Ok(())
}
