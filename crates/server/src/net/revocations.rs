//! The keys of cancelled learners. A node is told of each at once, and keeps it in its data folder, since its `revoked.txt` may not be
//! renewed for a long time.

use parking_lot::Mutex;
use skein_storage::{DataDir, Error};
use skein_trust::{Keys, PeerIdentity};

const NOTE: &str = "cancelled";

fn noted(dir: &DataDir) -> Result<Vec<PeerIdentity>, Error> {
    Ok(dir.read_note(NOTE)?.and_then(|text| serde_json::from_str(&text).ok()).unwrap_or_default())
}

/// Revokes those that an earlier process has saved.
pub(crate) fn recall(dir: &DataDir, keys: &Keys) -> Result<(), Error> {
    noted(dir)?.into_iter().for_each(|identity| _ = keys.revoke(identity));
    Ok(())
}

/// Blocks for as long as the disk hangs.
pub(crate) fn save(dir: &DataDir, identity: PeerIdentity) -> Result<(), Error> {
    static SAVING: Mutex<()> = Mutex::new(());
    let _saving = SAVING.lock();
    let all = Vec::from_iter(noted(dir)?.into_iter().filter(|&it| it != identity).chain([identity]));
    dir.keep_note(NOTE, &serde_json::to_string(&all).expect("identities can be encoded"))
}
