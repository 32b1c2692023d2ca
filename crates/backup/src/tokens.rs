//! The tokens that a restore cannot know.
//!
//! The lost cluster may have answered any token up to its end, which the backup does not know. So every token that the backup lacks is expired if it
//! was sent before the new cluster opens. A client whose clock is ahead gives a later `SENT`, so the opening waits until that has passed too.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, anyhow};
use skein_data::{Key, Record, Space};

use crate::nodes::{Link, Nodes, Patience};

/// One wrong clock must not hold up a recovery for longer.
const MAX_WAIT: Duration = Duration::from_secs(60);

/// How far clients' clocks were ahead, as far as the tokens of one moment show that. No token is dated before its `SENT`.
#[derive(Default)]
pub(crate) struct ClockLeads {
    moment_ms: u64,
    awaited_ms: AtomicU64,
    excessive_ms: AtomicU64,
}

impl ClockLeads {
    pub fn at(moment_ms: u64) -> Self {
        Self { moment_ms, ..Self::default() }
    }

    pub fn note(&self, key: &Key, record: &Record) {
        if let (Space::Token, Some(date_ms)) = (key.space, record.deadline_ms) {
            let lead_ms = date_ms.saturating_sub(self.moment_ms);
            let is_excessive = Duration::from_millis(lead_ms) > MAX_WAIT;
            (if is_excessive { &self.excessive_ms } else { &self.awaited_ms }).fetch_max(lead_ms, Relaxed);
        }
    }

    /// The greatest that a restore waits for.
    pub fn awaited(&self) -> Duration {
        Duration::from_millis(self.awaited_ms.load(Relaxed))
    }

    /// The greatest of the others.
    pub fn excessive(&self) -> Option<Duration> {
        Some(Duration::from_secs(self.excessive_ms.load(Relaxed) / 1_000)).filter(|lead| !lead.is_zero())
    }
}

/// The median of the nodes' wall clocks. The floor under tokens never goes back, so no single machine may set it.
pub(crate) async fn cluster_time_ms(nodes: &Nodes) -> Result<u64> {
    let ask =
        async |mut link: Link| Ok(link.get(&format!("/backup/{}/time", nodes.id())).await?.parse::<u64>()?);
    let mut patience = Patience::default();
    loop {
        let count = nodes.status().await?.nodes().count();
        match median_of_most(nodes.ask_all(ask).await?, count) {
            Some(time_ms) => return Ok(time_ms),
            None => patience.bear(anyhow!("most nodes do not tell their time")).await?,
        }
    }
}

fn median_of_most(mut times: Vec<u64>, nodes: usize) -> Option<u64> {
    times.sort_unstable();
    (times.len() > nodes / 2).then(|| times[times.len() / 2])
}

#[test]
fn the_only_node_that_answers_in_time_does_not_set_the_floor() {
    assert_eq!([vec![9_000], vec![9_000, 5, 6]].map(|times| median_of_most(times, 3)), [None, Some(6)]);
}
