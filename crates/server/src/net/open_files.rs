//! Divides the process's limit on open files between connections and the node's own files.
//!
//! A store or a log that cannot open a file stops the node. So no number of connections may take the last descriptors.

use std::os::fd::AsRawFd;
use std::sync::LazyLock;

use skein_env::fs::{KeptFile, open_files_limit};

const MAX_CLIENTS: usize = 10_000;
const MAX_UNAUTHENTICATED: usize = 1_024;

/// For the log, compactions and the links to other nodes. They get a quarter of a lower limit. The store's tables have [their own share](KeptFile).
const RESERVED_FILES: usize = 2_560;

/// For the pollers of its threads, its listeners and the like. They get at most an eighth of the limit.
const FIXED_FILES: usize = 32;

/// The two ports for clients, the one for peers, and the one for HTTP.
const PORTS: usize = 4;

/// The limits on connections.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Shares {
    /// How many clients there may be, including those that are past the TLS handshake and have yet to log in.
    pub clients: usize,
    /// How many connections to one port may be at each step of authentication.
    pub unauthenticated: usize,
    /// No accepted connection may keep a descriptor with this number or a higher one.
    first_spare: usize,
}

/// This process's shares.
pub(crate) fn shares() -> Shares {
    static SHARES: LazyLock<Shares> = LazyLock::new(|| {
        let limit = open_files_limit();
        let shares = Shares::of(limit);
        if shares.clients < MAX_CLIENTS {
            tracing::info!("the limit of {limit} open files leaves room for {} clients", shares.clients);
        }
        shares
    });
    *SHARES
}

impl Shares {
    fn of(limit: usize) -> Self {
        let left =
            limit - KeptFile::share_of(limit) - RESERVED_FILES.min(limit / 4) - FIXED_FILES.min(limit / 8);
        let unauthenticated = (left / (4 * PORTS)).clamp(1, MAX_UNAUTHENTICATED);
        let clients = left.saturating_sub(PORTS * unauthenticated).min(MAX_CLIENTS);
        Self { clients, unauthenticated, first_spare: limit - limit / 16 }
    }

    /// Whether a new connection has taken one of the last descriptors, as it can once the node's own files have outgrown
    /// their reserve. The kernel always gives out the lowest number that is free.
    pub fn is_spare(self, connection: &impl AsRawFd) -> bool {
        connection.as_raw_fd() as usize >= self.first_spare
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_leave_the_reserve_at_any_limit_and_lose_nothing_at_the_usual_one() {
        for limit in (64..70_000).chain([1 << 30, usize::MAX]) {
            let Shares { clients, unauthenticated, first_spare } = Shares::of(limit);
            let most = clients + PORTS * unauthenticated;
            assert!(clients > unauthenticated && most < first_spare, "{limit}");
            assert!(limit - most >= KeptFile::share_of(limit) + RESERVED_FILES.min(limit / 4), "{limit}");
        }
        let usual = Shares::of(65_536);
        assert_eq!((usual.clients, usual.unauthenticated), (MAX_CLIENTS, MAX_UNAUTHENTICATED));
    }
}
