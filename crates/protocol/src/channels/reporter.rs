//! A node's side of counting: it tells the replicas of each shard that it listens to how many subscribers it has there.
//!
//! Changes go out at once, and a checksum twice a second. A replica that disagrees asks for the whole table, page by page. So nothing is
//! kept for any one replica, and any loss or restart mends itself.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use skein_data::{Level, SLOTS, ShardId, Topic};

use super::table::Table;
use super::{CHECK_US, Listener, SILENCE_US};
use crate::context::Context;
use crate::routing::Directory;
use crate::{Counting, Event, Heard, Leaving, NodeId, Report, ReportId};

/// About the most that one report carries, so that it does not hold up the messages behind it.
const REPORT_BYTES: usize = 8 << 10;

/// What a topic counts for in a report, besides its name.
const TOPIC_BYTES: usize = 16;

/// After a report's worth of changes it pauses for this long.
const PAUSE_US: u64 = 250;

#[derive(Clone, Debug, Default)]
pub(crate) struct Reporter {
    /// That of its last report.
    id: ReportId,
    own: Table,
    homes: BTreeSet<Home>,
    /// The moves that it has been told of, by their sources and ids, and until when they count.
    moves: BTreeMap<(ShardId, u64), (Leaving, u64)>,
    told: BTreeMap<ShardId, Told>,
    /// What it has told differs from what it should only for the topics in here.
    queue: VecDeque<Queued>,
    waiting: Vec<Waiter>,
    paused_until_us: u64,
    due_us: u64,
}

/// A shard that needs the counts of some slots, because it has them or is about to. It needs those of all patterns too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Home {
    shard: ShardId,
    first: u16,
    last: u16,
}

#[derive(Clone, Debug, Default)]
struct Told {
    table: Table,
    /// The numbers of the last report with a change, and of the last that a leader has taken.
    changed: u64,
    taken: u64,
    is_full: bool,
    /// When it next reports without a change.
    due_us: u64,
}

#[derive(Clone, Debug)]
enum Queued {
    Topic(Topic),
    Waiter(Waiter),
}

/// Waits until the leaders of some slots have taken all that was queued before it.
#[derive(Clone, Debug)]
struct Waiter {
    who: Who,
    /// In order.
    slots: Vec<RangeInclusive<u16>>,
    /// The shards, each with the report that it must take.
    awaited: Vec<(ShardId, u64)>,
    until_us: Option<u64>,
}

#[derive(Clone, Copy, Debug)]
enum Who {
    Client(u64),
    Source(NodeId, Leaving),
}

impl Home {
    fn needs(&self, topic: &Topic) -> bool {
        topic.is_pattern() || (self.first..=self.last).contains(&topic.slot)
    }

    fn overlaps(&self, slots: &[RangeInclusive<u16>]) -> bool {
        let next = slots.get(slots.partition_point(|slots| *slots.end() < self.first));
        next.is_some_and(|slots| *slots.start() <= self.last)
    }
}

impl Told {
    fn report(&self, id: ReportId, counts: Vec<(Topic, u32)>, page: Option<[Option<Topic>; 2]>) -> Counting {
        let (checksum, wants_answer) = (self.table.checksum(), self.taken < self.changed);
        Counting::Report(Box::new(Report { id, counts, page, checksum, wants_answer }))
    }
}

impl Reporter {
    /// `nonce` must be random.
    pub fn new(nonce: u64) -> Self {
        Self { id: ReportId { process: nonce, number: 0 }, due_us: u64::MAX, ..Self::default() }
    }

    pub fn wake_us(&self) -> u64 {
        self.due_us
    }

    /// The node's clients have changed their subscriptions to these topics, which now have so many.
    pub fn set_counts(&mut self, counts: Vec<(Topic, u32)>) {
        for (topic, count) in counts {
            if self.own.set(&topic, count) != count {
                self.queue.push_back(Queued::Topic(topic));
                self.due_us = 0;
            }
        }
    }

    /// Whether any of the node's clients asks for keyspace events.
    pub fn wants_key_events(&self) -> bool {
        self.own.get(&Topic::key_events()) > 0
    }

    pub fn await_leaders(&mut self, client: u64, slots: Vec<RangeInclusive<u16>>) {
        self.enqueue(Who::Client(client), slots);
    }

    fn enqueue(&mut self, who: Who, slots: Vec<RangeInclusive<u16>>) {
        self.queue.push_back(Queued::Waiter(Waiter { who, slots, awaited: Vec::new(), until_us: None }));
        self.due_us = 0;
    }

    /// The shard's replicas get a report at once.
    pub fn remind(&mut self, shard: ShardId) {
        if let Some(told) = self.told.get_mut(&shard) {
            (told.due_us, self.due_us) = (0, 0);
        }
    }

    /// The listener has followed slots to another shard, or the level has risen.
    pub fn wake(&mut self) {
        self.due_us = 0;
    }

    pub fn receive(&mut self, from: NodeId, message: Counting, cx: &mut Context) {
        match message {
            Counting::Resend(after) => self.on_resend(from, after.map(|topic| *topic), cx),
            Counting::Taken { id, is_full, leaving } => {
                self.on_taken(from.shard, id, is_full);
                self.on_leaving(from, leaving, cx);
            }
            Counting::Remind(leaving) => {
                self.remind(from.shard);
                self.on_leaving(from, leaving, cx);
            }
            Counting::Report(_) | Counting::Followed(_) => unreachable!("those are for the registry"),
        }
    }

    fn on_resend(&mut self, from: NodeId, after: Option<Topic>, cx: &mut Context) {
        let nothing = Told::default();
        let told = self.told.get(&from.shard).unwrap_or(&nothing);
        let (mut counts, mut bytes) = (Vec::new(), 0);
        for (topic, count) in told.table.after(after.as_ref()) {
            counts.push((topic.clone(), count));
            bytes += TOPIC_BYTES + topic.name.len();
            if bytes >= REPORT_BYTES {
                break;
            }
        }
        let last = counts.last().filter(|_| bytes >= REPORT_BYTES).map(|(topic, _)| topic.clone());
        self.id.number += 1;
        cx.send(from, told.report(self.id, counts, Some([after, last])));
    }

    fn on_taken(&mut self, shard: ShardId, id: ReportId, is_full: bool) {
        let is_news = |told: &&mut Told| id.process == self.id.process && id.number > told.taken;
        if let Some(told) = self.told.get_mut(&shard).filter(is_news) {
            (told.taken, told.is_full, self.due_us) = (id.number, is_full, 0);
        }
    }

    /// The target stays a home for some seconds after the last word of its move, by when the listener has followed the flip.
    fn on_leaving(&mut self, from: NodeId, leaving: Option<Leaving>, cx: &Context) {
        let Some(leaving) = leaving else { return };
        if self.moves.insert((from.shard, leaving.id), (leaving, cx.now_us + SILENCE_US)).is_none() {
            self.enqueue(Who::Source(from, leaving), vec![leaving.handover.slots()]);
        }
    }

    #[inline]
    pub fn advance(&mut self, listener: &Listener, directory: &mut Directory, cx: &mut Context) {
        if cx.now_us < self.due_us {
            return;
        }
        self.find_homes(listener, cx);
        if cx.now_us >= self.paused_until_us {
            self.report_changes(directory, cx);
        }
        self.repeat(cx);
        self.end_waits(directory, cx);
        let reports = self.told.values().map(|told| told.due_us);
        let waits = (!self.waiting.is_empty()).then_some(cx.now_us + cx.timing.sweep_us);
        let pause = (!self.queue.is_empty()).then_some(self.paused_until_us);
        self.due_us = reports.chain(waits).chain(pause).min().unwrap_or(u64::MAX);
    }

    /// Queues the topics whose homes have changed. Those who wait then wait for these too.
    fn find_homes(&mut self, listener: &Listener, cx: &mut Context) {
        self.moves.retain(|_, (_, until_us)| cx.now_us < *until_us);
        // The last subscriber's leaving must still be reported.
        // A node that has risen talks only to those that can read reports. So its subscribers count as soon as any node is at level 4.
        if !listener.is_listening() || (cx.settings.level < Level::DATABASES && !cx.settings.has_risen) {
            return;
        }
        let owners = listener.ranges().map(|it| Home { shard: it.owner, first: it.first, last: it.last });
        let moves = self.moves.values().map(|(leaving, _)| leaving.handover);
        let targets = moves.map(|it| Home { shard: it.to, first: it.first, last: it.last });
        let is_known = |home: &Home| home.shard < cx.settings.slots.shards() && !cx.is_removed(home.shard);
        let homes = BTreeSet::from_iter(owners.chain(targets).filter(is_known));
        if homes == self.homes {
            return;
        }
        let changed = homes.symmetric_difference(&self.homes).map(|home| (home.first, home.last));
        let slots = BTreeSet::from_iter(changed.chain([(SLOTS, SLOTS)]));
        let topics = slots.into_iter().flat_map(|(first, last)| self.own.in_slots(first, last));
        let topics = Vec::from_iter(topics.cloned().map(Queued::Topic));
        cx.count_steps(topics.len());
        let (waiters, earlier): (Vec<_>, Vec<_>) =
            self.queue.drain(..).partition(|queued| matches!(queued, Queued::Waiter(_)));
        let waiters = self.waiting.drain(..).map(Queued::Waiter).chain(waiters);
        self.queue = earlier.into_iter().chain(topics).chain(waiters).collect();
        self.homes = homes;
    }

    fn report_changes(&mut self, directory: &mut Directory, cx: &mut Context) {
        let (mut changes, mut waiters, mut bytes) = (BTreeMap::<_, Vec<_>>::new(), Vec::new(), 0);
        while let Some(queued) = self.queue.pop_front_if(|_| bytes < REPORT_BYTES) {
            cx.count_steps(1);
            let topic = match queued {
                Queued::Topic(topic) => topic,
                Queued::Waiter(waiter) => {
                    waiters.push(waiter);
                    continue;
                }
            };
            let own = self.own.get(&topic);
            let homes = self.homes.iter().filter(|home| own > 0 && home.needs(&topic));
            let homes = BTreeSet::from_iter(homes.map(|home| home.shard));
            homes.iter().for_each(|&shard| _ = self.told.entry(shard).or_default());
            for (shard, told) in &mut self.told {
                let count = if homes.contains(shard) { own } else { 0 };
                if told.table.set(&topic, count) != count {
                    changes.entry(*shard).or_default().push((topic.clone(), count));
                }
            }
            bytes += (TOPIC_BYTES + topic.name.len()) * homes.len().max(1);
        }
        if bytes >= REPORT_BYTES {
            self.paused_until_us = cx.now_us + PAUSE_US;
        }
        for (shard, counts) in changes {
            self.report(shard, counts, cx);
        }
        for mut waiter in waiters {
            let homes = self.homes.iter().filter(|home| home.overlaps(&waiter.slots));
            let shards = BTreeSet::from_iter(homes.map(|home| home.shard));
            let told = shards.into_iter().filter_map(|shard| Some((shard, self.told.get(&shard)?)));
            let behind = told.filter(|(_, told)| told.taken < told.changed);
            waiter.awaited = behind.map(|(shard, told)| (shard, told.changed)).collect();
            waiter.awaited.iter().for_each(|&(shard, _)| directory.expect(shard, cx));
            waiter.until_us.get_or_insert(cx.now_us + CHECK_US);
            self.waiting.push(waiter);
        }
    }

    /// Sends the checksums that are due. An empty table's is its last.
    fn repeat(&mut self, cx: &mut Context) {
        let due = self.told.iter().filter(|(_, told)| cx.now_us >= told.due_us).map(|(shard, _)| *shard);
        for shard in Vec::from_iter(due) {
            self.report(shard, Vec::new(), cx);
            if self.told[&shard].table.is_empty() {
                self.told.remove(&shard);
            }
        }
    }

    fn report(&mut self, shard: ShardId, counts: Vec<(Topic, u32)>, cx: &mut Context) {
        let told = self.told.get_mut(&shard).expect("only a shard with a table gets reports");
        self.id.number += 1;
        told.changed = if counts.is_empty() { told.changed } else { self.id.number };
        told.due_us = cx.now_us + CHECK_US;
        let report = told.report(self.id, counts, None);
        if !cx.is_removed(shard) {
            cx.replicas_of(shard).for_each(|replica| cx.send(replica, report.clone()));
        }
    }

    /// No client waits for a leader that has fallen silent. Its followers were told the same.
    fn end_waits(&mut self, directory: &Directory, cx: &mut Context) {
        cx.count_steps(self.waiting.len());
        self.waiting.retain(|waiter| {
            let mut awaited = waiter.awaited.iter().filter_map(|it| Some((it, self.told.get(&it.0)?)));
            let is_patient = matches!(waiter.who, Who::Source(..));
            let is_behind = awaited.clone().any(|(&(shard, number), told)| {
                told.taken < number && (is_patient || directory.suspected_us(shard, cx).is_none())
            });
            if is_behind && Some(cx.now_us) < waiter.until_us {
                return true;
            }
            match waiter.who {
                Who::Client(client) => {
                    let has_room = !awaited.any(|(_, told)| told.is_full);
                    cx.report(Event::Heard(Heard::Counted { client, has_room }));
                }
                Who::Source(source, leaving) => cx.send(source, Counting::Followed(leaving.id)),
            }
            false
        });
    }
}
