//! Why a round cannot run or ends early, and how long it waits for a stuck cluster.

use std::time::Duration;

/// How long the liveness phase waits for any one condition before the cluster counts as stuck.
pub(crate) const LIVENESS_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) const TICK: Duration = Duration::from_millis(20);

/// Why a round could not be run. What it finds wrong with the cluster is a [`Violation`](crate::Violation) instead.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages are the documentation")]
pub enum Error {
    #[error(transparent)]
    Cluster(#[from] skein_cluster::Error),
    #[error("cannot work on the check's files: {0}; see that the disk has room")]
    Files(#[from] std::io::Error),
}

/// Why a round ended early. Its history is still checked, unless the user interrupted it.
pub(crate) enum Halt {
    Failed(Error),
    Stuck(String),
    Interrupted,
}

impl<E: Into<Error>> From<E> for Halt {
    fn from(error: E) -> Self {
        Self::Failed(error.into())
    }
}
