//! The consumer groups of streams.

use skein_data::limits::{MAX_KEY_BYTES, MAX_OUTPUT_BYTES};
use skein_data::{Blob, ClaimOptions, Claimant, GroupAction, GroupStart, PendingEntry, StreamId, StreamOp};

use super::Subcommands;
use super::collections::{Planned, at_least};
use super::streams::{Read, bound, first_bound, id, last_bound};
use crate::Args;
use crate::error::{Error, quote};
use crate::group_reply::{Form, GroupShape};
use crate::plan::{Plan, integer, is, name, value};
use crate::reply::Shape;

/// How many entries `XAUTOCLAIM` claims, unless it has a `COUNT`.
const DEFAULT_CLAIM_COUNT: u64 = 100;
/// Redis takes no greater `COUNT` there.
const MAX_CLAIM_COUNT: u64 = i64::MAX as u64 / 16;
/// `XREADGROUP` leaves further new entries for the next call. An error would come again and again, for as long as they are there.
const MAX_READ_BYTES: usize = MAX_OUTPUT_BYTES - (1 << 20);

const XGROUP: Subcommands = Subcommands {
    parent: "XGROUP",
    usages: &[
        ("xgroup|create", "<key> <group> <id|$> [MKSTREAM] [ENTRIESREAD <count>]"),
        ("xgroup|setid", "<key> <group> <id|$> [ENTRIESREAD <count>]"),
        ("xgroup|destroy", "<key> <group>"),
        ("xgroup|createconsumer", "<key> <group> <consumer>"),
        ("xgroup|delconsumer", "<key> <group> <consumer>"),
        ("xgroup|restore", "<key> <group> <consumer> [SEEN <unix-ms>] [<id> <unix-ms> <deliveries> ...]"),
    ],
};

/// The name of a group or a consumer.
pub(super) fn label(word: &[u8]) -> Result<Blob, Error> {
    if word.len() > MAX_KEY_BYTES { Err(Error::GroupNameTooLarge) } else { Ok(value(word)) }
}

/// Plans an action on the group that the first two arguments name.
pub(super) fn on_group(plan: &mut Plan, args: Args, action: GroupAction, form: Form) -> Planned {
    let (keys, group) = (vec![(name(args[0])?, false)], label(args[1])?);
    plan.push(args[0], StreamOp::on_group(group.clone(), action).into())?;
    Ok(Shape::Group(Box::new(GroupShape { form, group, keys })))
}

/// An integer, or `None` if it is negative.
fn unless_negative(word: &[u8], complaint: Error) -> Result<Option<u64>, Error> {
    Ok(integer(word).or(Err(complaint))?.try_into().ok())
}

pub fn xgroup(plan: &mut Plan, args: Args) -> Planned {
    let action = match (&args[0].to_ascii_lowercase()[..], &args[1..]) {
        (b"create", [_, _, after, options @ ..]) => {
            let (entries_read, creates_stream) = start_options(args[0], options, 3)?;
            let after = (*after != b"$").then(|| id(after)).transpose()?;
            GroupAction::Create { start: GroupStart { after, entries_read }, creates_stream }
        }
        (b"setid", [_, _, after, options @ ..]) => {
            let (entries_read, _) = start_options(args[0], options, 2)?;
            let after = (*after != b"$").then(|| bound(after, 0)).transpose()?;
            GroupAction::Move(GroupStart { after, entries_read })
        }
        (b"destroy", [_, _]) => GroupAction::Destroy,
        (b"createconsumer", [_, _, consumer]) => GroupAction::AddConsumer(label(consumer)?),
        (b"delconsumer", [_, _, consumer]) => GroupAction::RemoveConsumer(label(consumer)?),
        (b"restore", [_, _, consumer, words @ ..]) => restore(label(consumer)?, words)?,
        (b"help", [_, ..]) => return Err(Error::Arity("xgroup|help")),
        _ => return XGROUP.plan_fall_back(args[0]),
    };
    on_group(plan, &args[1..], action, Form::Manage)
}

/// `[MKSTREAM] [ENTRIESREAD count]`
fn start_options(
    subcommand: &[u8],
    mut options: Args,
    max_words: usize,
) -> Result<(Option<u64>, bool), Error> {
    let (mut entries_read, mut creates_stream, is_short) = (None, false, options.len() <= max_words);
    loop {
        options = match options {
            [] if is_short => return Ok((entries_read, creates_stream)),
            [option, rest @ ..] if is(option, "MKSTREAM") && is(subcommand, "CREATE") => {
                creates_stream = true;
                rest
            }
            [option, count, rest @ ..] if is(option, "ENTRIESREAD") => {
                entries_read = match integer(count)? {
                    ..-1 => return Err(Error::Invalid("value for ENTRIESREAD must be positive or -1")),
                    count => count.try_into().ok(),
                };
                rest
            }
            _ => return Err(Error::SubcommandSyntax { parent: "XGROUP", name: quote(subcommand) }),
        };
    }
}

/// `[SEEN unix-ms] [id unix-ms deliveries ...]`
fn restore(consumer: Blob, words: Args) -> Result<GroupAction, Error> {
    let number = |word| at_least(0, word, "value is out of range, must be positive");
    let (seen_ms, words) = match words {
        [option, time, rest @ ..] if is(option, "SEEN") => (Some(number(time)?), rest),
        _ => (None, words),
    };
    let entry = |words: &[_]| match *words {
        [word, time, count] => {
            Ok(PendingEntry { id: id(word)?, delivered_ms: number(time)?, deliveries: number(count)? })
        }
        _ => Err(Error::Syntax),
    };
    Ok(GroupAction::Restore {
        consumer,
        seen_ms,
        pending: words.chunks(3).map(entry).collect::<Result<_, _>>()?,
    })
}

/// `XREADGROUP GROUP group consumer [COUNT count] [BLOCK ms] [NOACK] STREAMS key [key ...] id [id ...]`
pub fn xreadgroup(plan: &mut Plan, args: Args) -> Planned {
    let Read { keys, ids, limit, reader, needs_ack, .. } = Read::parse(args, true)?;
    let [group, consumer] = reader.ok_or(Error::Invalid("Missing GROUP option for XREADGROUP"))?.map(label);
    let (group, consumer, max_bytes) = (group?, consumer?, (MAX_READ_BYTES / keys.len()) as u32);
    let mut push = |key, action| plan.push(key, StreamOp::on_group(group.clone(), action).into());
    // A script may catch an error, so no stream may be read unless all have the group.
    if keys.len() > 1 {
        keys.iter().try_for_each(|key| push(key, GroupAction::Check))?;
    }
    let read = |(&key, &after): (&_, &&[u8])| {
        let consumer = consumer.clone();
        let action = match after {
            b">" => GroupAction::ReadNew { consumer, limit, max_bytes, needs_ack },
            b"$" => {
                return Err(Error::Invalid(
                    "The $ ID is meaningless in the context of XREADGROUP: you want to read the history of this \
                 consumer by specifying a proper ID, or use the > ID to get new messages. The $ ID would just \
                 return an empty result set.",
                ));
            }
            _ => GroupAction::ReadAgain { consumer, after: id(after)?, limit },
        };
        push(key, action).map(|()| (value(key), after != b">"))
    };
    let keys = keys.iter().zip(ids).map(read).collect::<Result<_, _>>()?;
    Ok(Shape::Group(Box::new(GroupShape { form: Form::Read, group, keys })))
}

pub fn xack(plan: &mut Plan, args: Args) -> Planned {
    let ids = args[2..].iter().map(|word| id(word)).collect::<Result<_, _>>()?;
    plan.push(args[0], StreamOp::on_group(label(args[1])?, GroupAction::Acknowledge(ids)).into())
        .map(|()| Shape::First)
}

/// `XPENDING key group [[IDLE ms] start end count [consumer]]`
pub fn xpending(plan: &mut Plan, args: Args) -> Planned {
    let (min_idle_ms, range) = match &args[2..] {
        [] => return on_group(plan, args, GroupAction::Summary, Form::Summary),
        words if !(3..=6).contains(&words.len()) => return Err(Error::Syntax),
        [option, ms, range @ ..] if is(option, "IDLE") => (integer(ms)?.max(0) as u64, range),
        range => (0, range),
    };
    let [start, end, count, rest @ ..] = range else { return Err(Error::Syntax) };
    let (limit, first, last) = (integer(count)?.max(0) as u64, first_bound(start)?, last_bound(end)?);
    let consumer = rest.first().map(|word| label(word)).transpose()?;
    on_group(plan, args, GroupAction::Pending { first, last, limit, min_idle_ms, consumer }, Form::Plain)
}

/// `key group consumer min-idle-ms`
fn claimant(args: Args, complaint: &'static str) -> Result<Claimant, Error> {
    let min_idle_ms = unless_negative(args[3], Error::Invalid(complaint))?.unwrap_or(0);
    Ok(Claimant { consumer: label(args[2])?, min_idle_ms, only_ids: false })
}

/// `XCLAIM key group consumer min-idle-ms id [id ...] [IDLE ms] [TIME unix-ms] [RETRYCOUNT count] [FORCE] [JUSTID] [LASTID id]`
pub fn xclaim(plan: &mut Plan, args: Args) -> Planned {
    let mut by = claimant(args, "Invalid min-idle-time argument for XCLAIM")?;
    let ids = Vec::from_iter(args[4..].iter().map_while(|word| StreamId::parse(word, 0)));
    let (mut options, mut words) = (ClaimOptions::default(), args[4 + ids.len()..].iter().copied());
    while let Some(option) = words.next() {
        let unknown = || Error::UnknownClaimOption(quote(option));
        let mut number =
            |complaint| unless_negative(words.next().ok_or_else(unknown)?, Error::Invalid(complaint));
        match &option.to_ascii_lowercase()[..] {
            b"force" => options.forces = true,
            b"justid" => by.only_ids = true,
            b"idle" => {
                options.idle_ms = number("Invalid IDLE option argument for XCLAIM")?.unwrap_or(0);
                options.delivered_ms = None;
            }
            b"time" => {
                (options.idle_ms, options.delivered_ms) =
                    (0, number("Invalid TIME option argument for XCLAIM")?)
            }
            b"retrycount" => options.deliveries = number("Invalid RETRYCOUNT option argument for XCLAIM")?,
            b"lastid" => options.last_id = id(words.next().ok_or_else(unknown)?)?,
            _ => return Err(unknown()),
        }
    }
    on_group(plan, args, GroupAction::Claim { by, ids, options }, Form::Plain)
}

/// `XAUTOCLAIM key group consumer min-idle-ms start [COUNT count] [JUSTID]`
pub fn xautoclaim(plan: &mut Plan, args: Args) -> Planned {
    let mut by = claimant(args, "Invalid min-idle-time argument for XAUTOCLAIM")?;
    let (first, mut limit, mut words) = (first_bound(args[4])?, DEFAULT_CLAIM_COUNT, &args[5..]);
    while let [option, rest @ ..] = words {
        match rest {
            _ if is(option, "JUSTID") => (by.only_ids, words) = (true, rest),
            [count, rest @ ..] if is(option, "COUNT") => match integer(count).map(|count| count as u64) {
                Ok(count @ 1..=MAX_CLAIM_COUNT) => (limit, words) = (count, rest),
                _ => return Err(Error::Invalid("COUNT must be > 0")),
            },
            _ => return Err(Error::Syntax),
        }
    }
    on_group(plan, args, GroupAction::ClaimFrom { by, first, limit }, Form::Plain)
}
