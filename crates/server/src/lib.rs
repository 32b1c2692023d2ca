//! One Skein node: the protocol's [`Replica`](skein_protocol::Replica), connected to sockets, disks and clocks.
//!
//! ```text
//!  clients ◀──▶ frontend ◀─┐                     ┌─▶ log writer (skein_disk)   one durable write at a time
//!                          ├──▶ event_loop ──────┤
//!  peers ◀────▶ net ◀──────┘  (owns the replica) └─▶ applier (skein_disk)      the store and its checkpoints
//! ```
//!
//! The event loop is the only thread that touches the replica. In each **turn** it takes all available input, advances
//! the replica once, and writes once to each socket that has output. So batches grow with the load, and cost nothing
//! when the node is idle. Other threads do whatever can block, and report back through mailboxes.
//!
//! There is no shared node object. `run` creates the parts and gives each one the handles that it uses. A module imports
//! only from the rows below its own:
//!
//! | Modules | Purpose |
//! | --- | --- |
//! | `run` | Startup, listening and shutdown, on the main thread |
//! | `http` | The operator's port |
//! | `monitoring`, `event_loop`, `disk_host` | Monitoring; the replica's thread; what the disk threads call |
//! | `oversubscription` | What changes where shards outnumber cores |
//! | `frontend`, `settings`, `seals` | Client connections; the replica's timers and limits; where its seal is |
//! | `net`, `replica_handle` | Sockets and peer links; how other threads reach the replica |
//! | `worker`, `stats`, `membership`, `folder`, `security` | Polling threads; published counters; who is in the cluster |
//! | `levels` | Which formats are in use |
//! | `shutdown`, `error`, `clock`, `release` | Basics |

mod audit;
mod clock;
mod disk_host;
mod error;
mod event_loop;
mod folder;
mod frontend;
mod http;
#[cfg(target_os = "linux")]
mod interrupts;
mod key_counts;
mod levels;
mod loop_load;
mod machine_meter;
mod membership;
mod monitoring;
mod moves_note;
mod net;
mod oversubscription;
mod preference;
mod release;
mod replica_handle;
mod run;
mod seals;
mod security;
mod settings;
mod shutdown;
mod sites;
mod spans;
mod stats;
mod steal_meter;
mod switches;
mod time_note;
mod witness_note;
mod worker;

pub use error::Error;
pub use oversubscription::adapt_to_oversubscription;
pub use release::release;
pub use run::{Spare, join, run};
pub use seals::Seals;
pub use security::Security;
pub use skein_protocol::Running;
