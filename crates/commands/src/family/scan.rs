//! `SCAN` and `DBSIZE`, which walk over all keys.

use skein_data::{Key, Op, Walk};

use crate::Args;
use crate::error::Error;
use crate::filter::Filter;
use crate::glob::MAX_PATTERN_BYTES;
use crate::plan::{Plan, integer, is, value};
use crate::reply::Shape;

/// A larger `COUNT` counts as this.
const MAX_COUNT: i64 = 2_000;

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
                [option, pattern] if is(option, "MATCH") && pattern.len() > MAX_PATTERN_BYTES => {
                    return Err(Error::Invalid("pattern is too large: the limit is 256 bytes"));
                }
                [option, pattern] if is(option, "MATCH") => options.filter.pattern = Some(value(pattern)),
                [option, kind] if is(option, "TYPE") && of_keys => options.filter.kind = Some(value(kind)),
                _ => return Err(Error::Syntax),
            }
        }
        Ok(options)
    }
}

pub fn scan(plan: &mut Plan, args: Args) -> Result<Shape, Error> {
    let ScanOptions { cursor, count, filter } = ScanOptions::parse(args, true)?;
    plan.push_key(Key::all(), Op::Walk(Box::new(Walk { cursor, names_wanted: Some(count) })))?;
    Ok(Shape::Scan(Box::new(filter)))
}

pub fn dbsize(plan: &mut Plan, _: Args) -> Result<Shape, Error> {
    plan.push_key(Key::all(), Op::Walk(Box::default())).map(|()| Shape::First)
}
