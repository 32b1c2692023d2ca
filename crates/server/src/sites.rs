//! The links between the [sites](skein_config::Sites) that one machine plays: their delays, and which are cut.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use skein_config::{Config, NodeConfig};

/// This node's end of them.
pub(crate) struct SiteLinks {
    /// One way, by the number of the site.
    pub delays: Vec<Duration>,
    /// A bit for each site that it is cut off from.
    cuts: AtomicU32,
}

impl SiteLinks {
    pub fn new(config: &Config, own: &NodeConfig) -> Self {
        Self { delays: config.delays_from(own.zone.as_ref()), cuts: AtomicU32::new(0) }
    }

    pub fn cuts(&self) -> u32 {
        self.cuts.load(Relaxed)
    }

    pub fn cut(&self, site: usize) {
        self.cuts.fetch_or(1 << site, Relaxed);
    }

    pub fn heal(&self) {
        self.cuts.store(0, Relaxed);
    }

    /// Takes as long as so many round trips to a site, and never ends if that is cut off. Without this a handshake, and so the check
    /// of a silent leader's process, would cross any distance at once.
    pub async fn cross(&self, site: usize, round_trips: u32) {
        if self.cuts() >> site & 1 == 1 {
            std::future::pending().await
        } else if site > 0 && round_trips > 0 {
            tokio::time::sleep(2 * round_trips * self.delays[site]).await
        }
    }
}
