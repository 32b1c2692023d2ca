//! Whether a plain `skein bootstrap` may initialize this node.
//!
//! An empty folder looks the same in a new cluster and on a volume that was not mounted. So the first bootstrap has two
//! phases: it **enrolls** every node, durably, and only then initializes any. Once some node has an origin, an empty
//! folder that is not enrolled must therefore have replaced one that was. A node checks that with others before it enrolls.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use skein_storage::{DataDir, ORIGIN_NOTE};
use tokio::task::spawn_blocking;

/// What the origin note says until the node has taken part in its shard, which overwrites it.
const ENROLLED: &str = "enrolled";

pub(crate) struct Enrollment {
    dir: DataDir,
    is_enrolled: AtomicBool,
    /// The folder had taken part in its shard before this start, though its log may be gone.
    pub had_origin: bool,
}

impl Enrollment {
    pub fn load(dir: DataDir) -> Self {
        let note = dir.note(ORIGIN_NOTE);
        let is_enrolled = note.as_deref() == Some(ENROLLED);
        Self { dir, is_enrolled: is_enrolled.into(), had_origin: note.is_some() && !is_enrolled }
    }

    pub fn is_enrolled(&self) -> bool {
        self.is_enrolled.load(Relaxed)
    }

    /// Durably marks the node as enrolled.
    pub async fn save(&self) -> Result<(), skein_storage::Error> {
        let dir = self.dir.clone();
        let saved = spawn_blocking(move || dir.keep_note(ORIGIN_NOTE, ENROLLED)).await;
        saved.expect("the runtime outlives its tasks")?;
        self.is_enrolled.store(true, Relaxed);
        Ok(())
    }
}
