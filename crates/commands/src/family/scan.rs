//! `SCAN`, `KEYS`, `RANDOMKEY` and `DBSIZE`, which walk over the keys of a database.

use std::sync::Arc;

use skein_data::{Acl, Blob, KeySource, MAX_PATTERN_BYTES, Op, SLOTS, ValueType, Walk, cursor_at};

use crate::Args;
use crate::error::Error;
use crate::filter::Filter;
use crate::key_scan::{KEYS_PER_PAGE, KeyScan};
use crate::plan::{Plan, integer, is, value};
use crate::reply::Shape;
use crate::shares::share;

/// A larger `COUNT` counts as this.
const MAX_COUNT: i64 = 2_000;

/// `SCAN` looks at this many keys for each that `COUNT` asks for. A call takes three round trips, where Redis takes one.
const KEYS_PER_COUNT: u32 = 4;
/// A client that asks for a second page usually wants all, and would spend most of its time on those round trips.
const LATER_PAGE_KEYS: u32 = 4_000;

pub(super) struct ScanOptions {
    pub cursor: u64,
    pub count: u32,
    pub filter: Filter,
}

impl ScanOptions {
    /// `cursor [MATCH pattern] [COUNT count]`, and `[TYPE type]` if the scan is `of_keys`.
    pub fn parse(args: Args, of_keys: bool) -> Result<Self, Error> {
        let cursor = std::str::from_utf8(args[0]).ok().and_then(|cursor| cursor.parse().ok());
        let cursor = cursor.ok_or(Error::Invalid("invalid cursor"))?;
        let mut options = Self { cursor, count: 10, filter: Filter::default() };
        for pair in args[1..].chunks(2) {
            match *pair {
                [option, count] if is(option, "COUNT") => match integer(count)? {
                    ..=0 => return Err(Error::Syntax),
                    count => options.count = count.min(MAX_COUNT) as u32,
                },
                [option, word] if is(option, "MATCH") => options.filter.pattern = Some(pattern(word)?),
                [option, kind] if is(option, "TYPE") && of_keys => options.filter.kind = Some(value(kind)),
                _ => return Err(Error::Syntax),
            }
        }
        Ok(options)
    }

    /// Parses `key cursor [MATCH pattern] [COUNT count]`. Returns the cursor, the count and the reply's shape.
    pub fn of_collection(args: Args, value_type: ValueType) -> Result<(u32, u32, Shape), Error> {
        let Self { cursor, count, filter } = Self::parse(&args[1..], false)?;
        Ok((cursor.try_into().unwrap_or(u32::MAX), count, Shape::Scan(value_type, Box::new(filter))))
    }
}

pub fn scan(plan: &mut Plan, args: Args) -> Result<Shape, Error> {
    let ScanOptions { cursor, count, filter } = ScanOptions::parse(args, true)?;
    let least_keys = if cursor == 0 { 0 } else { LATER_PAGE_KEYS };
    let walk = narrow(plan, &filter, Some(least_keys.max(KEYS_PER_COUNT * count)))?;
    start(
        plan,
        KeyScan::page(
            Walk { cursor: walk.visible_from(cursor.clamp(walk.cursor, walk.end)), ..walk },
            filter,
        ),
    )
}

pub fn keys(plan: &mut Plan, args: Args) -> Result<Shape, Error> {
    let filter = Filter { pattern: Some(pattern(args[0])?), ..Filter::default() };
    start(plan, KeyScan::all(narrow(plan, &filter, Some(KEYS_PER_PAGE))?.at_one_instant(), filter))
}

pub fn randomkey(plan: &mut Plan, _: Args) -> Result<Shape, Error> {
    start(plan, KeyScan::random(narrow(plan, &Filter::default(), Some(KEYS_PER_PAGE))?))
}

pub fn dbsize(plan: &mut Plan, _: Args) -> Result<Shape, Error> {
    let walk = narrow(plan, &Filter::default(), None)?.at_one_instant();
    plan.push_key(plan.database().all_keys(), Op::Walk(Box::new(walk))).map(|()| Shape::First)
}

/// Turns the walk of a `DBSIZE` into one that finds names, and counts only the keys that `acl` lets its user read.
pub(crate) fn count_readable(walk: &mut Walk, acl: &Arc<Acl>) -> Shape {
    walk.names_wanted = Some(KEYS_PER_PAGE);
    Shape::Keys(Box::new(KeyScan::count(
        walk.clone(),
        Filter { acl: Some(acl.clone()), ..Filter::default() },
    )))
}

fn start(plan: &mut Plan, scan: KeyScan) -> Result<Shape, Error> {
    plan.push_key(plan.database().all_keys(), Op::Walk(Box::new(scan.walk().clone())))
        .map(|()| Shape::Keys(Box::new(scan)))
}

/// The walk over the slots that the connection sees and in which `filter` can match a key. There may be none.
fn narrow(plan: &Plan, filter: &Filter, names_wanted: Option<u32>) -> Result<Walk, Error> {
    if plan.visible_shard.as_ref().is_some_and(|(shard, slots)| slots.roster().is_closed(*shard)) {
        return Err(Error::ShardLeaves);
    }
    let visible: Option<Arc<[_]>> =
        plan.visible_shard.as_ref().map(|(shard, slots)| share(slots, *shard).into());
    let ranges = visible.as_deref().unwrap_or(std::slice::from_ref(&(0..=SLOTS - 1)));
    let first = ranges.first().map_or(0, |slots| *slots.start());
    let (start, end) = match plan.database().slot().or_else(|| filter.only_slot()) {
        None => (first, ranges.last().map_or(0, |slots| slots.end() + 1)),
        Some(slot) if ranges.iter().any(|slots| slots.contains(&slot)) => (slot, slot + 1),
        Some(_) => (first, first),
    };
    let pattern = filter.pattern.clone();
    Ok(Walk {
        database: plan.database(),
        cursor: cursor_at(start),
        end: cursor_at(end),
        names_wanted,
        source: KeySource::Store,
        pattern,
        visible,
        closed_shards: plan.visible_shard.as_ref().map_or(0, |(_, slots)| slots.roster().closed()),
    })
}

pub(crate) fn pattern(word: &[u8]) -> Result<Blob, Error> {
    if word.len() > MAX_PATTERN_BYTES {
        return Err(Error::Invalid("pattern is too large: the limit is 256 bytes"));
    }
    Ok(value(word))
}
