//! Whether a plain `skein bootstrap` may initialize this node.
//!
//! An empty folder looks the same in a new cluster and on a volume that was not mounted. So the first bootstrap has two
//! phases: it **enrolls** every node, durably, and only then initializes any. Once some node has an origin, an empty
//! folder that is not enrolled must therefore have replaced one that was. A node checks that with others before it enrolls.
//!
//! Two attempts may enroll different folders of one node. So the note names the origin with which its attempt begins.

use parking_lot::Mutex;
use skein_monitoring::Origin;
use skein_storage::{DataDir, ORIGIN_NOTE};
use tokio::task::spawn_blocking;

/// What the origin note says until the node has taken part in its shard, which overwrites it.
const ENROLLED: &str = "enrolled";

pub(crate) struct Enrollment {
    dir: DataDir,
    /// The note, if it says that the node is enrolled.
    note: Mutex<Option<String>>,
    /// All attempts that this process has enrolled for. Two may run at once, and the note names only the last.
    attempts: Mutex<Vec<Origin>>,
    /// The folder had taken part in its shard before this start, though its log may be gone.
    pub had_origin: bool,
}

impl Enrollment {
    pub fn load(dir: DataDir) -> Self {
        let note = dir.note(ORIGIN_NOTE);
        let had_origin = note.as_ref().is_some_and(|note| !note.starts_with(ENROLLED));
        Self { dir, note: note.filter(|_| !had_origin).into(), attempts: Mutex::default(), had_origin }
    }

    pub fn is_enrolled(&self) -> bool {
        self.note.lock().is_some()
    }

    /// The origin that it was last enrolled for.
    pub fn origin(&self) -> Option<Origin> {
        self.note.lock().as_ref()?.split_once(' ')?.1.parse().ok()
    }

    /// Whether the attempt that began with this origin has enrolled this very folder, as far as the note can tell.
    pub fn is_for(&self, attempt: Origin) -> bool {
        self.origin().is_none_or(|last| last == attempt) || self.attempts.lock().contains(&attempt)
    }

    /// Durably marks the node as enrolled.
    pub async fn save(&self, origin: Option<Origin>) -> Result<(), skein_storage::Error> {
        let dir = self.dir.clone();
        let note = origin.map_or(ENROLLED.to_owned(), |origin| format!("{ENROLLED} {origin}"));
        let saved = spawn_blocking(move || dir.keep_note(ORIGIN_NOTE, &note).map(|()| note)).await;
        let note = saved.expect("the runtime outlives its tasks")?;
        self.attempts.lock().extend(origin);
        *self.note.lock() = Some(note);
        Ok(())
    }
}
