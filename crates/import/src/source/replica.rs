//! Makes sure that a source which is a replica has its master's data.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use skein_client::Command;

use super::connection::{Connector, info_field};
use super::url::Address;
use crate::progress::Progress;

const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Waits until a replica gets anything from its master, which pings every 10 s. Its link's status would not do: that stays up for a minute
/// after the master has fallen silent, and for good if the master is itself a replica that has lost its own.
pub(super) fn check(connector: &Connector, node: &Address, progress: &dyn Progress) -> Result<()> {
    let (mut connection, began, mut first_offset) = (connector.connect(node)?, Instant::now(), None);
    loop {
        let info = connection.text(Command::new("INFO").arg("replication"))?;
        let field = |name| info_field(&info, name);
        let Some((host, port)) = field("master_host").zip(field("master_port")) else { return Ok(()) };
        ensure!(
            field("master_link_status") == Some("up") && began.elapsed() < connector.timeout,
            "it is a replica that gets nothing from its master {host}:{port}, so its data may be old. Import from the master, or if \
             that is lost for good, first send the replica REPLICAOF NO ONE"
        );
        let Some(offset) = field("slave_repl_offset") else { return Ok(()) };
        let first = first_offset.get_or_insert_with(|| {
            progress.note(&format!("{node} is a replica. Waiting until it hears from its master."));
            offset.to_owned()
        });
        if first != offset {
            return Ok(());
        }
        sleep(LOOK_EVERY);
    }
}
