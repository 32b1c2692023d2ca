//! The snapshots of keys that the replica has asked for. The applier takes them, and the scanner reads them.

use std::collections::BTreeMap;
use std::sync::Arc;

use skein_data::Database;
use skein_env::sync::Mutex;
use skein_protocol::TxnId;
use skein_storage::{KeySnapshot, Reader};

/// Each is `None` until its transaction has been applied.
#[derive(Clone, Default)]
pub(crate) struct KeySnapshots(Arc<Mutex<BTreeMap<TxnId, Option<Arc<KeySnapshot>>>>>);

impl KeySnapshots {
    pub fn keep(&self, ids: Vec<TxnId>) {
        let mut snapshots = self.0.lock();
        let kept = ids.into_iter().map(|id| (id, snapshots.remove(&id).flatten())).collect();
        let _dropped = std::mem::replace(&mut *snapshots, kept);
        drop(snapshots);
    }

    /// Takes the snapshot of a transaction that is being applied, if it is wanted.
    pub fn take(&self, id: TxnId, database: Database, reader: &Reader) {
        if self.0.lock().contains_key(&id) {
            let snapshot = Arc::new(reader.key_snapshot(database));
            self.0.lock().entry(id).and_modify(|wanted| *wanted = Some(snapshot.clone()));
        }
    }

    pub fn get(&self, id: TxnId) -> Option<Arc<KeySnapshot>> {
        self.0.lock().get(&id).cloned().flatten()
    }
}
