//! How far the fullest and the busiest shard are from the mean.

use serde::Serialize;
use skein_data::ShardId;

use crate::NodeStatus;

/// A shard is pointed out from this many times the mean.
const NOTABLE: f64 = 1.25;

/// Below these, differences are of no concern.
const LEAST_BYTES: u64 = 64 << 20;
const LEAST_PER_S: u64 = 500;

/// The shards with the most data and the most transactions.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Imbalance {
    /// That with the largest store.
    pub data: Option<Peak>,
    /// That with the most transactions lately.
    pub load: Option<Peak>,
    /// A sentence for an operator, if either stands out.
    pub advice: Option<String>,
}

/// The shard that has the most of something.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Peak {
    /// Its number.
    pub shard: ShardId,
    /// How much it has.
    pub amount: u64,
    /// That, divided by the shards' mean.
    pub ratio: f64,
}

impl Imbalance {
    /// From the statuses of the shards' leaders.
    pub fn among<'a>(leaders: impl Iterator<Item = &'a NodeStatus>) -> Self {
        let leaders = Vec::from_iter(leaders.filter(|leader| !leader.shards.leaving.contains(&leader.shard)));
        let peak = |measure: fn(&NodeStatus) -> u64| {
            let most =
                leaders.iter().max_by_key(|leader| measure(leader)).filter(|most| measure(most) > 0)?;
            let mean =
                leaders.iter().map(|leader| measure(leader)).sum::<u64>() as f64 / leaders.len() as f64;
            Some(Peak { shard: most.shard, amount: measure(most), ratio: measure(most) as f64 / mean })
        };
        let (data, load) = (peak(|it| it.store_bytes), peak(|it| it.recent.applied_per_s));
        let notable = [(data, LEAST_BYTES, "data"), (load, LEAST_PER_S, "transactions")]
            .into_iter()
            .filter_map(|(peak, least, what)| {
                let Peak { shard, ratio, .. } =
                    peak.filter(|peak| peak.amount >= least && peak.ratio >= NOTABLE)?;
                Some(format!("shard {shard} has {ratio:.1} times the {what} of an average shard"))
            });
        let notable = Vec::from_iter(notable).join(", and ");
        Self {
            data,
            load,
            advice: (!notable.is_empty())
                .then(|| format!("Uneven: {notable}. See `skein rebalance --dry-run`.")),
        }
    }
}

#[test]
fn a_shard_is_pointed_out_only_if_it_has_both_much_and_more_than_the_others() {
    let advice = |sizes: [u64; 2]| {
        let leaders = [0, 1].map(|shard| NodeStatus {
            shard,
            store_bytes: sizes[usize::from(shard)] << 20,
            ..NodeStatus::default()
        });
        Imbalance::among(leaders.iter()).advice
    };
    assert_eq!([[0, 0], [0, 9], [900, 1_000]].map(advice), [None, None, None]);
    assert!(advice([100, 300]).unwrap().contains("shard 1 has 1.5 times the data"));
}
