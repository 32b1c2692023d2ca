//! Quotas on the number and the size of a delegate's requests.
//!
//! Requests for a slow or failed shard stay long, and would fill a single shared quota. So they are counted by
//! **route**, the set of shards that a request touches, and a route gets more only while it uses less than is free. One
//! stuck route ends up with half of the quota, two with a third each, and some is always left for the others. Counting
//! by shard would charge a healthy shard for all the requests that it shares with a stuck one.

use skein_data::{Map, ShardId};

use crate::Limits;

/// A request larger than this is **bulky**.
const BULKY_BYTES: usize = 4 << 10;

/// What one request counts as in quotas and windows.
#[derive(Clone, Copy, Debug)]
pub(super) struct Footprint {
    /// Exact for up to four shards. Longer routes that end alike count as one.
    route: u64,
    /// [Sparse](crate::Prepared::mark_sparse) requests count as a route of their own.
    pub is_sparse: bool,
    /// How many shards it touches.
    pub width: usize,
    pub bytes: usize,
}

impl Footprint {
    pub fn new(shards: impl ExactSizeIterator<Item = ShardId>, bytes: usize, is_sparse: bool) -> Self {
        let width = shards.len();
        let route = shards.fold(0, |route, shard| route << 16 | (u64::from(shard) + 1));
        Self { route, is_sparse, width, bytes }
    }

    /// Its size if it is not bulky, else 0.
    pub fn small_bytes(self) -> usize {
        self.bytes - self.bulk_bytes()
    }

    /// Its size if it is bulky, else 0.
    pub fn bulk_bytes(self) -> usize {
        if self.bytes > BULKY_BYTES { self.bytes } else { 0 }
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Used {
    requests: usize,
    bytes: usize,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Quotas {
    all: Used,
    routes: Map<(u64, bool), Used>,
}

impl Quotas {
    pub fn is_full(&self, limits: &Limits) -> bool {
        !self.has_more_free_than(Used::default(), limits)
    }

    pub fn admits(&self, footprint: Footprint, limits: &Limits) -> bool {
        let own = self.used_by(footprint);
        // Bulky requests leave some of their route's room to the others.
        let margin_bytes = if footprint.bulk_bytes() > 0 { limits.request_bytes / 2 } else { 0 };
        self.has_more_free_than(Used { bytes: own.bytes + margin_bytes, ..own }, limits)
    }

    /// How many requests have the same route.
    pub fn requests_like(&self, footprint: Footprint) -> usize {
        self.used_by(footprint).requests
    }

    pub fn enter(&mut self, footprint: Footprint) {
        for used in [&mut self.all, self.routes.entry((footprint.route, footprint.is_sparse)).or_default()] {
            *used = Used { requests: used.requests + 1, bytes: used.bytes + footprint.bytes };
        }
    }

    pub fn leave(&mut self, footprint: Footprint) {
        let key = (footprint.route, footprint.is_sparse);
        let route = self.routes.get_mut(&key).expect("a request leaves the route that it entered");
        for used in [&mut self.all, &mut *route] {
            *used = Used { requests: used.requests - 1, bytes: used.bytes - footprint.bytes };
        }
        if route.requests == 0 {
            self.routes.remove(&key);
        }
    }

    fn used_by(&self, footprint: Footprint) -> Used {
        self.routes.get(&(footprint.route, footprint.is_sparse)).copied().unwrap_or_default()
    }

    fn has_more_free_than(&self, used: Used, limits: &Limits) -> bool {
        self.all.requests + used.requests < limits.requests
            && self.all.bytes + used.bytes < limits.request_bytes
    }
}
