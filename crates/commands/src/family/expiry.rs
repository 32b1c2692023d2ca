//! Commands that set or read a key's expiry.

use skein_data::{Deadline, ExpireIf, ExpiryOp};

use crate::Args;
use crate::error::{Error, quote};
use crate::plan::{Plan, integer, is, value};
use crate::reply::Shape;

type Planned = Result<Shape, Error>;

/// The unit and the base of an expiry time: `EX`, `PX`, `EXAT` or `PXAT`.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct ExpiryFormat {
    unit_ms: i64,
    is_unix_time: bool,
}

pub(super) const EX: ExpiryFormat = ExpiryFormat { unit_ms: 1_000, is_unix_time: false };
pub(super) const PX: ExpiryFormat = ExpiryFormat { unit_ms: 1, is_unix_time: false };
pub(super) const EXAT: ExpiryFormat = ExpiryFormat { unit_ms: 1_000, is_unix_time: true };
pub(super) const PXAT: ExpiryFormat = ExpiryFormat { unit_ms: 1, is_unix_time: true };

impl ExpiryFormat {
    /// The format that an option of `SET` names.
    pub fn named(option: &[u8]) -> Option<Self> {
        let all = [("EX", EX), ("PX", PX), ("EXAT", EXAT), ("PXAT", PXAT)];
        all.into_iter().find_map(|(name, format)| is(option, name).then_some(format))
    }

    /// Reads a deadline for a new value, which must be positive.
    pub fn read_positive(self, word: &[u8], command: &'static str) -> Result<Deadline, Error> {
        if integer(word)? > 0 { self.read(word, command) } else { Err(Error::ExpireTime(command)) }
    }

    pub fn read(self, word: &[u8], command: &'static str) -> Result<Deadline, Error> {
        let time_ms = integer(word)?.checked_mul(self.unit_ms).ok_or(Error::ExpireTime(command))?;
        let time_ms = time_ms.try_into().unwrap_or(0);
        Ok(if self.is_unix_time { Deadline::At(time_ms) } else { Deadline::In(time_ms) })
    }
}

fn set(plan: &mut Plan, args: Args, format: ExpiryFormat, command: &'static str) -> Planned {
    let deadline = Some(format.read_positive(args[1], command)?);
    plan.push(args[0], ExpiryOp::Set { value: value(args[2]), condition: None, deadline }.into())?;
    Ok(Shape::Ok)
}

pub fn setex(plan: &mut Plan, args: Args) -> Planned {
    set(plan, args, EX, "setex")
}

pub fn psetex(plan: &mut Plan, args: Args) -> Planned {
    set(plan, args, PX, "psetex")
}

/// `key time [NX | XX] [GT | LT]`
fn set_expiry(plan: &mut Plan, args: Args, format: ExpiryFormat, command: &'static str) -> Planned {
    const OPTIONS: [&str; 4] = ["NX", "XX", "GT", "LT"];
    if let Some(unknown) = args[2..].iter().find(|word| !OPTIONS.iter().any(|option| is(word, option))) {
        return Err(Error::UnsupportedOption(quote(unknown)));
    }
    let [nx, xx, gt, lt] = OPTIONS.map(|option| args[2..].iter().any(|word| is(word, option)));
    if nx && (xx || gt || lt) {
        return Err(Error::Invalid("NX and XX, GT or LT options at the same time are not compatible"));
    } else if gt && lt {
        return Err(Error::Invalid("GT and LT options at the same time are not compatible"));
    }
    let only = ExpireIf { having: (nx || xx).then_some(xx), later: (gt || lt).then_some(gt) };
    plan.push(args[0], ExpiryOp::Limit(format.read(args[1], command)?.of_key(plan.level), only).into())?;
    Ok(Shape::First)
}

pub fn expire(plan: &mut Plan, args: Args) -> Planned {
    set_expiry(plan, args, EX, "expire")
}

pub fn pexpire(plan: &mut Plan, args: Args) -> Planned {
    set_expiry(plan, args, PX, "pexpire")
}

pub fn expireat(plan: &mut Plan, args: Args) -> Planned {
    set_expiry(plan, args, EXAT, "expireat")
}

pub fn pexpireat(plan: &mut Plan, args: Args) -> Planned {
    set_expiry(plan, args, PXAT, "pexpireat")
}

pub fn ttl(plan: &mut Plan, args: Args) -> Planned {
    plan.push(args[0], ExpiryOp::Ttl.into()).map(|()| Shape::Seconds)
}

pub fn pttl(plan: &mut Plan, args: Args) -> Planned {
    plan.push(args[0], ExpiryOp::Pttl.into()).map(|()| Shape::First)
}

pub fn expiretime(plan: &mut Plan, args: Args) -> Planned {
    pexpiretime(plan, args).map(|_| Shape::Seconds)
}

pub fn pexpiretime(plan: &mut Plan, args: Args) -> Planned {
    plan.push(args[0], ExpiryOp::ExpireTime.into()).map(|()| Shape::First)
}

pub fn persist(plan: &mut Plan, args: Args) -> Planned {
    plan.push(args[0], ExpiryOp::Persist.into()).map(|()| Shape::First)
}
