//! `DUMP` and `RESTORE`, with the payloads of Redis and Valkey.

use skein_data::{Blob, Deadline, ExpireIf, ExpiryOp, Op, Output};
use skein_rdb::Unsupported;
use skein_rdb::payload::{self, PayloadError};

use super::collections::Parsed;
use super::copy::{read_value, write_value};
use crate::Args;
use crate::error::Error;
use crate::plan::{integer, is};
use crate::procedure::Procedure;
use crate::reply::Shape;

pub fn dump(args: Args<'_>) -> Parsed<'_> {
    Ok(Procedure::new(Shape::First, move |data| {
        let Some(value_type) = data.value_type(args[0])? else { return Ok(Output::Nil) };
        let value = read_value(data, value_type, args[0], ExpiryOp::UnixTime)?;
        Ok(Output::String(payload::encode(&value).into()))
    }))
}

/// `RESTORE key ttl payload [REPLACE] [ABSTTL] [IDLETIME seconds | FREQ frequency]`
pub fn restore(args: Args<'_>) -> Parsed<'_> {
    let (key, Options { replaces, is_unix_time }) = (args[0], Options::parse(&args[3..])?);
    let deadline = match u64::try_from(integer(args[1])?) {
        Err(_) => return Err(Error::Invalid("Invalid TTL value, must be >= 0")),
        Ok(0) => None,
        Ok(time_ms) => Some(if is_unix_time { Deadline::At(time_ms) } else { Deadline::In(time_ms) }),
    };
    Ok(Procedure::new(Shape::Ok, move |data| {
        if !replaces && data.read(key, Op::Exists)? == Output::flag(true) {
            return Err(Error::KeyExists);
        }
        // The charges send a large payload to a background thread, and end a script that keeps trying bad ones.
        let value =
            payload::decode(args[2], |bytes| data.charge(work_bytes(bytes)).is_ok()).map_err(reply_to)?;
        let deadline = deadline.map(|deadline| deadline.of_key(data.level));
        // Only the shard knows whether that time has passed. If so, this leaves a missing key untouched, and deletes any other.
        if let Some(Deadline::Until(_)) = deadline {
            data.write(key, ExpiryOp::Set { value: Blob::default(), condition: None, deadline })?;
            if data.read(key, Op::Exists)? == Output::flag(false) {
                return Ok(Output::Nil);
            }
        }
        write_value(data, key, value, Deadline::At)?;
        if let Some(deadline) = deadline {
            data.write(key, ExpiryOp::Limit(deadline, ExpireIf::default()))?;
        }
        Ok(Output::Nil)
    }))
}

/// A payload's bytes are handled up to three times, and the largest must still fit in the cost of one run.
fn work_bytes(handled_bytes: usize) -> u64 {
    handled_bytes.div_ceil(2) as u64
}

fn reply_to(error: PayloadError) -> Error {
    match error {
        PayloadError::Footer => Error::Invalid("DUMP payload version or checksum are wrong"),
        PayloadError::Malformed => Error::Invalid("Bad data format"),
        PayloadError::Unsupported(Unsupported::ValueTooLarge) => Error::ValueTooLarge,
        PayloadError::Unsupported(what) => Error::UnsupportedPayload(what.to_string()),
        PayloadError::TooLarge => Error::ProcedureTooLarge,
        PayloadError::Stopped => Error::TooExpensive,
    }
}

#[derive(Default)]
struct Options {
    replaces: bool,
    is_unix_time: bool,
}

impl Options {
    /// `IDLETIME` and `FREQ` steer Redis's eviction. Skein evicts nothing, so it only checks them.
    fn parse(mut words: Args) -> Result<Self, Error> {
        let (mut options, mut has_idle_time, mut has_frequency) = (Self::default(), false, false);
        while let [option, rest @ ..] = words {
            match rest {
                _ if is(option, "REPLACE") => (options.replaces, words) = (true, rest),
                _ if is(option, "ABSTTL") => (options.is_unix_time, words) = (true, rest),
                [seconds, rest @ ..] if is(option, "IDLETIME") && !has_frequency => match integer(seconds)? {
                    0.. => (has_idle_time, words) = (true, rest),
                    _ => return Err(Error::Invalid("Invalid IDLETIME value, must be >= 0")),
                },
                [frequency, rest @ ..] if is(option, "FREQ") && !has_idle_time => match integer(frequency)? {
                    0..=255 => (has_frequency, words) = (true, rest),
                    _ => return Err(Error::Invalid("Invalid FREQ value, must be >= 0 and <= 255")),
                },
                _ => return Err(Error::Syntax),
            }
        }
        Ok(options)
    }
}
