//! Estimates which keys a node's clients request most.
//!
//! Frontends record a random sample of the keys in requests. They are counted only when an operator asks.

use std::collections::{HashMap, VecDeque};

use parking_lot::{Mutex, MutexGuard};
use serde::{Deserialize, Serialize};
use skein_data::{InSlot, Key, ShardId, SlotMap, Space, Transaction, tag_of};

/// One use of a key in this many is sampled.
const ONE_IN: u32 = 32;

/// Samples are dropped when they are this old, or this many.
const WINDOW_US: u64 = 10_000_000;
const MAX_SAMPLES: usize = 8_192;

const MAX_NAME_BYTES: usize = 200;

/// A key needs this many samples to be listed, since any key can get one or two by chance.
const MIN_SAMPLES: u32 = 3;
const MAX_SHOWN: usize = 100;

/// A frequently requested key, with its estimated rates.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HotKey {
    /// Its name, escaped, and cut short if it is long.
    pub key: String,
    /// The shard that has it.
    pub shard: ShardId,
    /// Requests that only read it.
    pub reads_per_s: f64,
    /// Requests that may change it.
    pub writes_per_s: f64,
}

/// How much one node's clients ask for one slot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SlotLoad {
    /// The slot.
    pub slot: u16,
    /// How many samples the estimate rests on.
    pub samples: u32,
    /// The uses of its keys. A request counts once for each.
    pub keys_per_s: f64,
    /// Its most used tag, escaped and cut short, if that has several samples.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tag: Option<String>,
}

/// The keys of the recently sampled requests.
#[derive(Default)]
pub struct Samples(Mutex<VecDeque<Sample>>);

struct Sample {
    at_us: u64,
    name: Box<[u8]>,
    shard: ShardId,
    /// A walk or a flush has none.
    slot: Option<u16>,
    writes: bool,
}

/// Picks uses at random intervals. A fixed interval would be biased: a client may alternate reads and writes.
#[derive(Default)]
pub struct Sampler {
    skips: u32,
}

impl Sampler {
    fn picks(&mut self) -> bool {
        let picks = self.skips == 0;
        self.skips = if picks { fastrand::u32(..2 * ONE_IN - 1) } else { self.skips - 1 };
        picks
    }
}

/// The name of a key of a numbered database is shown behind a tag, since the database decides its slot as a tag would.
fn shortened(key: &Key) -> Vec<u8> {
    let tag = if key.database.is_zero() { String::new() } else { format!("{{database {}}} ", key.database) };
    [tag.as_bytes(), &key.name[..key.name.len().min(MAX_NAME_BYTES)]].concat()
}

/// A key's name as it is shown to an operator.
pub fn show(key: &Key) -> String {
    shortened(key).escape_ascii().to_string()
}

impl Samples {
    /// Records the steps that `sampler` picks. Each has the same chance, since one transaction may be a whole pipeline.
    pub fn note(&self, sampler: &mut Sampler, transaction: &Transaction, slots: &SlotMap, at_us: u64) {
        let uses = transaction.steps.chunk_by(|a, b| a.position == b.position && a.key == b.key);
        for steps in uses.filter(|_| sampler.picks()) {
            let (key, writes) = (&steps[0].key, steps.iter().any(|step| step.op.writes()));
            let (name, shard) = (shortened(key).into(), slots.shard_of(key));
            let slot = (key.space != Space::All).then(|| key.slot());
            let mut samples = self.0.lock();
            if samples.len() == MAX_SAMPLES {
                samples.pop_front();
            }
            samples.push_back(Sample { at_us, name, shard, slot, writes });
        }
    }

    /// The recent samples, and the rate that each stands for.
    fn recent(&self, now_us: u64) -> (MutexGuard<'_, VecDeque<Sample>>, f64) {
        let mut samples = self.0.lock();
        while samples.pop_front_if(|sample| sample.at_us + WINDOW_US < now_us).is_some() {}
        let span_us = samples.front().map_or(0, |first| now_us.saturating_sub(first.at_us));
        (samples, f64::from(ONE_IN) * 1e6 / span_us.max(100_000) as f64)
    }

    /// The load on each slot that has a sample.
    pub fn by_slot(&self, now_us: u64) -> Vec<SlotLoad> {
        let (samples, weight) = self.recent(now_us);
        let mut tags =
            Vec::from_iter(samples.iter().filter_map(|it| Some((it.slot?, tag_of(&it.name).to_vec()))));
        drop(samples);
        tags.sort_unstable();
        let load = |same_slot: &[(u16, Vec<u8>)]| {
            let most = same_slot.chunk_by(|a, b| a == b).max_by_key(|same| same.len());
            let tag = most
                .filter(|most| most.len() >= MIN_SAMPLES as usize)
                .map(|most| most[0].1.escape_ascii().to_string());
            let (slot, samples) = (same_slot[0].0, same_slot.len() as u32);
            SlotLoad { slot, samples, keys_per_s: f64::from(samples) * weight, tag }
        };
        tags.chunk_by(|a, b| a.0 == b.0).map(load).collect()
    }

    /// The hot keys, the hottest first.
    pub fn hottest(&self, now_us: u64) -> Vec<HotKey> {
        let (samples, weight) = self.recent(now_us);
        let mut counts = HashMap::<_, [u32; 2]>::new();
        for Sample { name, shard, writes, .. } in samples.iter() {
            counts.entry((name, *shard)).or_default()[usize::from(*writes)] += 1;
        }
        let mut counts: Vec<_> =
            counts.into_iter().filter(|(_, [reads, writes])| reads + writes >= MIN_SAMPLES).collect();
        counts.sort_unstable_by_key(|(_, [reads, writes])| std::cmp::Reverse(reads + writes));
        let hot = counts.into_iter().take(MAX_SHOWN).map(|((name, shard), [reads, writes])| HotKey {
            key: name.escape_ascii().to_string(),
            shard,
            reads_per_s: f64::from(reads) * weight,
            writes_per_s: f64::from(writes) * weight,
        });
        hot.collect()
    }
}

#[cfg(test)]
mod tests {
    use skein_data::{Op, Step};

    use super::*;

    #[test]
    fn a_key_in_every_other_request_is_found_at_about_its_rate_and_then_forgotten() {
        fastrand::seed(1);
        let (samples, mut sampler) = (Samples::default(), Sampler::default());
        for at_us in (0..1_000_000).step_by(10) {
            let name = if at_us % 20 == 0 { "hot".to_owned() } else { format!("cold:{at_us}") };
            let step = Step { position: 0, key: Key::data(name.as_bytes()), op: Op::Get };
            samples.note(
                &mut sampler,
                &Transaction { steps: vec![step.clone(), step], token: None },
                &SlotMap::even(1),
                at_us,
            );
        }
        let [hot] = &samples.hottest(1_000_000)[..] else { panic!("only one key is hot") };
        assert!(hot.key == "hot" && (45_000.0..55_000.0).contains(&hot.reads_per_s), "{hot:?}");
        assert_eq!(samples.hottest(1_000_000 + WINDOW_US), []);
    }

    #[test]
    fn each_command_of_a_pipeline_counts() {
        fastrand::seed(1);
        let (samples, mut sampler) = (Samples::default(), Sampler::default());
        let key = |position| Key::data(if position < 20 { "first" } else { "hot" });
        let steps = (0..200).map(|position| Step { position, key: key(position), op: Op::Get }).collect();
        let pipeline = Transaction { steps, token: None };
        for at_us in (0..1_000_000).step_by(2_000) {
            samples.note(&mut sampler, &pipeline, &SlotMap::even(1), at_us);
        }
        let hot = &samples.hottest(1_000_000)[0];
        assert!(hot.key == "hot" && (81_000.0..99_000.0).contains(&hot.reads_per_s), "{hot:?}");
    }
}
