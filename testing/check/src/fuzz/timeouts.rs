//! The fuzzer's time limits.

use std::time::Duration;

/// How long an attack may go on. Its connections are then closed, whatever they are waiting for.
pub(super) const ATTACK_TIME: Duration = Duration::from_secs(3);

/// How long the cluster may take to answer at all.
pub(super) const PATIENCE: Duration = Duration::from_secs(120);
