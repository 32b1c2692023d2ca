//! Takes in the keys of any source: checks them, cuts them into pieces, and spools those that are to be written.

use std::io;

use anyhow::{Context, Result, ensure};
use skein_data::limits::{MAX_FIELD_TIME_MS, MAX_KEY_BYTES, MAX_VALUE_BYTES};
use skein_data::{Blob, StreamCounters};
use skein_rdb::{Element, GroupPart, KeySink, StreamCheck, Unsupported, ValueSink};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::copies::{Copies, Digests, REREAD};
use super::entry::{Entry, GATE, MAX_WEIGHT, weight_of_listing};
use super::groups::Groups;
use super::spool::Spool;
use crate::options::{Options, Skip};
use crate::progress::{Progress, Stage};
use crate::report::Summary;
use crate::time::Clock;

/// The kind of the error for a collection that has a member or a field twice, or a stream whose ids are out of order.
pub(crate) const BROKEN_VALUE: io::ErrorKind = io::ErrorKind::InvalidInput;

pub(crate) struct Intake<'a> {
    pub options: &'a Options,
    pub clock: Clock,
    pub progress: &'a dyn Progress,
    stage: Stage,
    summary: Summary,
    spool: Spool,
    copies: Copies<'a>,
    key: OpenKey,
    /// The names in the open key's collection, each with its element's digest, and its deadline or 0.
    members: Groups<'a, 2>,
}

/// The key that is being read.
#[derive(Default)]
struct OpenKey {
    entry: Entry,
    /// Set unless it is in a database that is imported.
    other_database: Option<u64>,
    unsupported: Option<Unsupported>,
    has_consumer_groups: bool,
    stream: StreamCheck,
    /// The names of its consumer groups so far.
    groups: GroupList,
    digests: Digests,
}

/// A stream keeps the names of its groups in one record.
#[derive(Default)]
struct GroupList {
    count: usize,
    names_bytes: usize,
    weight: usize,
}

impl GroupList {
    /// Returns whether that record can hold them all.
    fn add(&mut self, name: &Blob) -> bool {
        let mut encoded = Vec::new();
        skein_data::encode(name, &mut encoded);
        self.names_bytes += encoded.drain(..).len();
        (self.count, self.weight) = (self.count + 1, self.weight + weight_of_listing(name));
        skein_data::encode(&self.count, &mut encoded);
        self.names_bytes + encoded.len() <= MAX_VALUE_BYTES
    }
}

/// The name of the group that this element begins.
fn new_group(element: &Element) -> Option<&Blob> {
    let Element::Group(name, part) = element else { return None };
    matches!(**part, GroupPart::Position(_)).then_some(name)
}

impl<'a> Intake<'a> {
    pub fn new(options: &'a Options, clock: Clock, progress: &'a dyn Progress) -> Result<Self> {
        Ok(Self {
            options,
            clock,
            progress,
            stage: Stage::ReadingFile,
            summary: Summary::default(),
            spool: Spool::new(&options.temp_dir).map_err(|error| in_temp_dir(options, error))?,
            copies: Copies::new(&options.temp_dir),
            key: OpenKey::default(),
            members: Groups::new(&options.temp_dir),
        })
    }

    /// The keys of [`Stage::Rereading`] must be the same as those before it.
    pub fn begin(&mut self, stage: Stage, total: Option<u64>) {
        self.stage = stage;
        self.progress.begin(stage, total);
    }

    /// Notes a database whose keys the source does not go through.
    pub fn pass_over_database(&mut self, number: u64, keys: u64) {
        if self.options.target_of(number).is_none() && keys > 0 && self.stage != Stage::Rereading {
            self.summary.other_databases.entry(number).or_default().count += keys;
        }
    }

    /// Fails unless all that the source has is in the spool, or may be left out.
    pub fn finish(mut self) -> Result<(Spool, Summary)> {
        self.summary.check_source(self.options)?;
        let is_reread = self.stage == Stage::Rereading;
        let differing = (self.spool.flush())
            .and_then(|()| self.copies.compare(&self.spool, is_reread, self.clock))
            .context("cannot use the temporary files")?;
        ensure!(
            differing.count == 0 || !is_reread,
            "the source changed while it was read, in {differing}\nIt gives no snapshot. Stop its writers, or add \
             --allow-changes to accept a copy that is not of one moment."
        );
        ensure!(differing.count == 0, "the source has more than one value for {differing}");
        Ok((self.spool, self.summary))
    }

    fn add_element(&mut self, element: Element) -> io::Result<()> {
        let OpenKey { entry, groups, digests, .. } = &mut self.key;
        // A stream that has all its entries must be complete, for its counters may look right before they are set.
        if entry.last_weight >= MAX_WEIGHT && !matches!(element, Element::Counters(_)) {
            if self.stage != Stage::Rereading {
                entry.earlier_pieces.push(self.spool.add_piece(&entry.last_piece)?);
            }
            entry.last_piece.clear();
            entry.last_weight = 0;
        }
        let details = match element {
            Element::Item(_) => [entry.count, 0],
            Element::Scored(_, score) => [score.get().to_bits(), 0],
            Element::Entry(id, _) | Element::Counters(StreamCounters { last_id: id, .. }) => {
                [id.ms, id.sequence]
            }
            Element::Group(_, ref part) => {
                let mut bytes = Vec::new();
                skein_data::encode(&part.timeless(), &mut bytes);
                [xxh3_64_with_seed(&bytes, 0), 0]
            }
            _ => [0, 0],
        };
        let seed =
            xxh3_64_with_seed(details.map(u64::to_le_bytes).as_flattened(), element.value_type() as u64);
        let hash = element.strings().fold(seed, |seed, string| xxh3_64_with_seed(string, seed));
        let deadline_ms = if let Element::TimedField(.., ms) = element { ms as u64 } else { 0 };
        digests.all = digests.all.wrapping_add(hash);
        if deadline_ms == 0 {
            digests.lasting = digests.lasting.wrapping_add(hash);
        }
        if let Some(name) = element.unique_name() {
            self.members.add(name, [hash, deadline_ms])?;
        } else if let Element::Group(_, part) = &element {
            let mut name = groups.count.to_le_bytes().to_vec();
            match &**part {
                GroupPart::Position(_) => {}
                GroupPart::Consumer { name: consumer, .. } => {
                    skein_data::encode(&(false, consumer), &mut name)
                }
                GroupPart::Pending(_, entry) => skein_data::encode(&(true, entry.id), &mut name),
            }
            self.members.add(&name, [0, 0])?;
        }
        entry.last_end = entry.last_end.with(&element);
        entry.last_weight += entry.weight_of(&element) + new_group(&element).map_or(0, |_| groups.weight);
        entry.count += 1;
        entry.last_piece.push(element);
        Ok(())
    }

    /// Returns false, and does not add the key, if that has a member twice.
    fn add_key(&mut self) -> io::Result<bool> {
        let (OpenKey { entry, digests, .. }, mut are_distinct) = (&self.key, true);
        let offset = if self.stage == Stage::Rereading { REREAD } else { self.spool.next_offset() };
        self.members.drain(&mut |copies| {
            are_distinct &= copies.len() == 1;
            // A file is read only once.
            match copies[0] {
                field @ (_, [_, ends]) if ends != 0 && self.stage != Stage::ReadingFile => {
                    self.copies.add_field(entry, offset, field)
                }
                _ => Ok(()),
            }
        })?;
        if are_distinct {
            if offset != REREAD {
                self.spool.add_entry(entry)?;
            }
            self.copies.add_key(entry, offset, *digests)?;
        }
        Ok(are_distinct)
    }
}

fn in_temp_dir(options: &Options, error: io::Error) -> io::Error {
    let folder = options.temp_dir.display();
    io::Error::other(format!("cannot keep a copy of the source in {folder}; try --temp-dir: {error}"))
}

impl ValueSink for Intake<'_> {
    fn element(&mut self, mut element: Element) -> io::Result<()> {
        if self.stage != Stage::ReadingFile {
            self.progress.advance(1);
        }
        if matches!(element, Element::Group(..)) {
            self.key.has_consumer_groups = true;
            if self.options.skip.contains(&Skip::ConsumerGroups) {
                return Ok(());
            }
        }
        if !element.fits() || new_group(&element).is_some_and(|name| !self.key.groups.add(name)) {
            self.unsupported(Unsupported::ValueTooLarge)?;
        }
        let mut has_ended = false;
        if let Element::TimedField(.., deadline_ms) = &mut element {
            *deadline_ms = (*deadline_ms).min(MAX_FIELD_TIME_MS as i64);
            (has_ended, self.key.entry.has_timed_fields) = (self.clock.has_passed(Some(*deadline_ms)), true);
        }
        if has_ended || self.key.other_database.is_some() || self.key.unsupported.is_some() {
            return Ok(());
        } else if !self.key.stream.admits(&element) {
            let name = self.key.entry.quoted();
            let text = format!(
                "the stream {name} needs ascending ids, a value for each name, counters that fit, and \
                 no group, consumer or pending id twice"
            );
            return Err(io::Error::new(BROKEN_VALUE, text));
        }
        self.add_element(element).map_err(|error| in_temp_dir(self.options, error))
    }

    fn unsupported(&mut self, what: Unsupported) -> io::Result<()> {
        self.key.unsupported.get_or_insert(what);
        Ok(())
    }
}

impl KeySink for Intake<'_> {
    /// A key that was begun and not ended is dropped.
    fn begin_key(&mut self, database: u64, name: &[u8]) -> io::Result<()> {
        self.members.clear();
        self.key = OpenKey {
            entry: Entry::new(name),
            unsupported: (name.len() > MAX_KEY_BYTES).then_some(Unsupported::KeyTooLarge),
            stream: StreamCheck::ignoring_repeats(),
            ..OpenKey::default()
        };
        self.correct_database(database)
    }

    fn correct_database(&mut self, database: u64) -> io::Result<()> {
        let target = self.options.target_of(database);
        if self.key.other_database.is_some() && target.is_some() {
            return Err(io::Error::other(r#"with --db, a key's "db" must come before its "value""#));
        }
        self.key.entry.set_database(target.unwrap_or_default());
        self.key.other_database = target.is_none().then_some(database);
        Ok(())
    }

    fn end_key(&mut self, expires_at_ms: Option<i64>) -> io::Result<()> {
        let OpenKey { entry, other_database, unsupported, has_consumer_groups, digests, .. } = &mut self.key;
        let summary =
            if self.stage == Stage::Rereading { &mut Summary::default() } else { &mut self.summary };
        entry.expires_at_ms = expires_at_ms;
        if entry.name[..] == *GATE.as_bytes() {
            // An import into the source has left it.
        } else if self.clock.has_passed(expires_at_ms)
            || (entry.has_timed_fields && entry.count == 0 && unsupported.is_none())
        {
            summary.expired += u64::from(other_database.is_none());
        } else if let Some(number) = *other_database {
            summary.other_databases.entry(number).or_default().add(|| entry.quoted());
        } else if let Some(what) = unsupported.take() {
            summary.unsupported.entry(what).or_default().add(|| entry.quoted());
        } else if entry.count == 0 {
            summary.empty.add(|| entry.quoted());
        } else {
            summary.databases.insert(entry.database());
            summary.has_timed_fields |= digests.lasting != digests.all;
            match *has_consumer_groups {
                true if self.options.skip.contains(&Skip::ConsumerGroups) => {
                    summary.skipped_groups.add(|| entry.quoted())
                }
                has_groups => summary.has_groups |= has_groups,
            }
            if !self.add_key().map_err(|error| in_temp_dir(self.options, error))? {
                let what =
                    if self.key.has_consumer_groups { "consumer or pending id" } else { "member or field" };
                let text = format!("the key {} has the same {what} twice", self.key.entry.quoted());
                return Err(io::Error::new(BROKEN_VALUE, text));
            }
        }
        Ok(())
    }

    fn unsupported_beside_keys(&mut self, what: Unsupported) {
        self.summary.unsupported.entry(what).or_default();
    }
}
