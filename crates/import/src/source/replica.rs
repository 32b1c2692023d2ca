//! Makes sure that a source which is a replica has its master's data.

use std::thread::sleep;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use skein_client::Command;

use super::connection::{Connector, LOOK_EVERY, info_field};
use super::url::Address;
use crate::progress::Progress;
use crate::replies::strings;

/// What a server says of its replication.
struct Replication {
    /// Unless it is a master.
    master: Option<Address>,
    is_linked: bool,
    /// The stream of writes that it has, and how many bytes of that.
    stream: Option<(String, u64)>,
}

impl Replication {
    fn of(connector: &Connector, node: &Address) -> Result<Self> {
        let info = connector.connect(node)?.text(Command::new("INFO"))?;
        let field = |name| info_field(&info, name);
        let master = field("master_host").zip(field("master_port"));
        Ok(Self {
            master: master
                .map(|(host, port)| port.parse().map(|port| Address::new(host, port)))
                .transpose()?,
            is_linked: field("master_link_status") == Some("up"),
            stream: field("master_replid")
                .map(str::to_owned)
                .zip(field("master_repl_offset").and_then(|it| it.parse().ok())),
        })
    }
}

/// Waits until a replica has all that its master has now. It cannot tell that itself: its link counts as up while it is far behind, for a
/// minute after the master has fallen silent, and for good if the master is a replica that has lost its own.
pub(super) fn check(connector: &Connector, node: &Address, progress: &dyn Progress) -> Result<()> {
    let Some(master) = Replication::of(connector, node)?.master else { return Ok(()) };
    progress.note(&format!("{node} is a replica. Comparing its progress with its master's."));
    catch_up(connector, node).with_context(|| {
        format!(
            "it is a replica of {master}, and its data may be old. Import from the master, or if that is lost for good, first send the \
             replica REPLICAOF NO ONE"
        )
    })
}

/// Whether a replica says that the port by which it names its master has no TLS.
fn replicates_in_the_clear(connector: &Connector, replica: &Address) -> Result<bool> {
    let reply =
        connector.connect(replica)?.call(&Command::new("CONFIG").arg("GET").arg("tls-replication"))?;
    Ok(strings(reply).is_ok_and(|setting| setting.last().is_some_and(|value| value == "no")))
}

fn catch_up(connector: &Connector, node: &Address) -> Result<()> {
    // The login was given for TLS, so it is not sent in the clear.
    let clear = Connector { tls: None, login: &[], timeout: connector.timeout };
    let (mut top, began) = (Replication::of(connector, node)?, Instant::now());
    let mut asked = (connector, node.clone());
    while let Some(master) = top.master {
        ensure!(top.is_linked && began.elapsed() < connector.timeout, "the link to {master} is down");
        let (way, how) = match connector.tls.is_some() && replicates_in_the_clear(asked.0, &asked.1)? {
            true => (&clear, ", which has no TLS there and so gets no password"),
            false => (connector, ""),
        };
        top = Replication::of(way, &master).with_context(|| format!("cannot ask {master}{how}"))?;
        asked = (way, master);
    }
    let (id, goal) = top.stream.context("the master does not tell its progress")?;
    while Replication::of(connector, node)?.stream.is_none_or(|(own, offset)| own != id || offset < goal) {
        ensure!(began.elapsed() < connector.timeout, "it has not caught up within --timeout");
        sleep(LOOK_EVERY);
    }
    Ok(())
}
