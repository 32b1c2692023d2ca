//! The subscribers of all nodes on one shard's channels, and the answers that follow from them.

use std::collections::BTreeMap;
use std::ops::Bound::{self, Excluded, Included, Unbounded};

use skein_data::limits::ELEMENT_OVERHEAD_BYTES;
use skein_data::{Blob, Glob, Output, Question, Topic};

/// The work of looking at a topic, besides reading a name.
pub(crate) const LOOK_BYTES: usize = 64;

#[derive(Clone, Debug, Default)]
pub(crate) struct Totals {
    channels: BTreeMap<Topic, u64>,
    patterns: BTreeMap<Blob, (u64, Box<Glob>)>,
    /// The nodes whose clients ask for keyspace events.
    key_events: u64,
}

/// An answer in the making. There can be too many patterns or channels for one go, so the work is taken from a budget.
#[derive(Clone, Debug, Default)]
pub(crate) struct Progress {
    /// The last topic that has been looked at.
    after: Option<Topic>,
    count: u64,
    names: Vec<Output>,
    name_bytes: usize,
}

impl Totals {
    pub fn is_empty(&self) -> bool {
        self.channels.is_empty() && self.patterns.is_empty()
    }

    pub fn wants_key_events(&self) -> bool {
        self.key_events > 0
    }

    pub fn compiled_bytes(&self) -> u64 {
        (self.patterns.len() * size_of::<Glob>()) as u64
    }

    /// One node's count has changed.
    pub fn change(&mut self, topic: &Topic, old: u32, new: u32) {
        if *topic == Topic::key_events() {
            self.key_events = self.key_events + u64::from(new) - u64::from(old);
            return;
        }
        let total = match topic.is_pattern() {
            true => {
                let compiled = || (0, Box::new(Glob::new(&topic.name)));
                &mut self.patterns.entry(topic.name.clone()).or_insert_with(compiled).0
            }
            false => self.channels.entry(topic.clone()).or_default(),
        };
        *total = *total + u64::from(new) - u64::from(old);
        match (*total, topic.is_pattern()) {
            (0, true) => _ = self.patterns.remove(&topic.name),
            (0, false) => _ = self.channels.remove(topic),
            _ => {}
        }
    }

    /// Goes on with a question about `channel`. Returns `None` if the budget runs out first, and else the answer, unless that is
    /// larger than `room_bytes`.
    pub fn answer(
        &self,
        (channel, question): (&Blob, &Question),
        room_bytes: usize,
        progress: &mut Progress,
        budget_bytes: &mut isize,
    ) -> Option<Option<Output>> {
        let named =
            |is_sharded| self.channels.get(&Topic::channel(channel.clone(), is_sharded)).map_or(0, |it| *it);
        if *budget_bytes <= 0 {
            return None;
        }
        *budget_bytes -= (LOOK_BYTES + channel.len()) as isize;
        let count = match *question {
            Question::Receivers { is_sharded: false } => {
                self.match_patterns(channel, progress, budget_bytes)? + named(false)
            }
            Question::Receivers { is_sharded } | Question::Subscribers { is_sharded } => named(is_sharded),
            Question::Patterns => self.patterns.len() as u64,
            Question::Channels { is_sharded, ref pattern } => {
                return self.list((is_sharded, pattern), room_bytes, progress, budget_bytes);
            }
        };
        Some(Some(Output::Integer(count as i64)))
    }

    fn match_patterns(
        &self,
        channel: &Blob,
        progress: &mut Progress,
        budget_bytes: &mut isize,
    ) -> Option<u64> {
        let mut from = progress.after.take().map_or(Unbounded, |last| Excluded(last.name));
        while let Some((pattern, (count, glob))) = self.patterns.range((from, Unbounded)).next() {
            *budget_bytes -= (LOOK_BYTES + channel.len()) as isize;
            let Some(next) = next_candidate(pattern, channel) else { break };
            if matches!(next, Excluded(_)) && glob.matches(channel) {
                progress.count += count;
            }
            if *budget_bytes <= 0 {
                progress.after = Some(Topic::pattern(pattern.clone()));
                return None;
            }
            from = next;
        }
        Some(progress.count)
    }

    fn list(
        &self,
        (is_sharded, pattern): (bool, &Blob),
        room_bytes: usize,
        progress: &mut Progress,
        budget_bytes: &mut isize,
    ) -> Option<Option<Output>> {
        let (glob, from) = (Glob::new(pattern), progress.after.take().map_or(Unbounded, Excluded));
        *budget_bytes -= size_of::<Glob>() as isize;
        for (topic, _) in self.channels.range((from, Unbounded)) {
            if topic.is_sharded == is_sharded && glob.matches(&topic.name) {
                progress.names.push(Output::String(topic.name.clone()));
                progress.name_bytes += ELEMENT_OVERHEAD_BYTES + topic.name.len();
            }
            *budget_bytes -= (LOOK_BYTES + topic.name.len()) as isize;
            if progress.name_bytes > room_bytes {
                return Some(None);
            } else if *budget_bytes <= 0 {
                progress.after = Some(topic.clone());
                return None;
            }
        }
        Some(Some(Output::Array(std::mem::take(&mut progress.names))))
    }
}

/// Where to go on after `pattern`. If its fixed beginning rules `channel` out, that is after all patterns which begin alike. So patterns
/// such as `user:17:*` cost a channel next to nothing, however many there are.
fn next_candidate(pattern: &Blob, channel: &[u8]) -> Option<Bound<Blob>> {
    let fixed = Glob::prefix(pattern);
    let Some(differs) = (0..fixed.len()).find(|&at| channel.get(at) != Some(&fixed[at])) else {
        return Some(Excluded(pattern.clone()));
    };
    let raised = fixed[..=differs].iter().rposition(|&byte| byte < u8::MAX)?;
    Some(Included([&fixed[..raised], &[fixed[raised] + 1]].concat().into()))
}

#[test]
fn skipping_patterns_and_pausing_change_no_count() {
    let words = |letters: &'static [u8]| {
        let longer = move |word: Vec<u8>| letters.iter().map(move |&letter| [&word[..], &[letter]].concat());
        let lengths = std::iter::successors(Some(vec![Vec::new()]), move |words| {
            Some(words.iter().cloned().flat_map(longer).collect())
        });
        Vec::from_iter(lengths.take(5).flatten().map(Blob::from))
    };
    let (mut totals, patterns) = (Totals::default(), words(b"!a*?\\\xff"));
    patterns.iter().for_each(|pattern| totals.change(&Topic::pattern(pattern.clone()), 0, 2));
    for channel in words(b"!a*\xff") {
        let expected = totals.patterns.values().filter(|(_, glob)| glob.matches(&channel)).count() as i64;
        for budget_bytes in [1, isize::MAX] {
            let (asked, mut progress) =
                ((&channel, &Question::Receivers { is_sharded: false }), Progress::default());
            let tries =
                std::iter::repeat_with(|| totals.answer(asked, 0, &mut progress, &mut { budget_bytes }));
            assert_eq!(tries.flatten().next(), Some(Some(Output::Integer(2 * expected))), "{channel:?}");
        }
    }
}
