//! Keeps the [`Finding`] on which the replica has given up its disk.

use skein_protocol::Finding;
use skein_storage::DataDir;

use crate::net::connector::Connector;

const NAME: &str = "witnesses";

pub(crate) fn read(dir: &DataDir) -> Option<Finding> {
    serde_json::from_str(&dir.note(NAME)?).ok()
}

/// Does not wait for the disk.
pub(crate) fn write(connector: &Connector, finding: Option<Finding>) {
    let dir = connector.membership.dir.clone();
    connector.runtime.spawn_blocking(move || {
        let text = serde_json::to_string(&finding).expect("a finding can be encoded");
        if let Err(error) = dir.keep_note(NAME, &text) {
            tracing::warn!(
                "cannot save why its disk counts as lost, so a restart will make that final: {error}"
            );
        }
    });
}
