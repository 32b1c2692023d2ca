//! Keeps a restricted user to the keys, channels and databases of its [`Acl`].
//!
//! No command checks for itself. Whatever a client or a script does to the data is a step, and [`check_steps`] sees each before it can run.

use skein_data::{Acl, Database, Op, Question, Step};

use crate::error::{Denied, Error, quote};

pub(crate) fn check_steps(acl: &Acl, steps: &[Step]) -> Result<(), Error> {
    steps.iter().try_for_each(|Step { key, op, .. }| match op {
        Op::Publish(_) => check_channel(acl, &key.name),
        Op::Headcount(headcount) => match &headcount.question {
            Question::Channels { pattern, .. } => check_pattern(acl, pattern),
            Question::Patterns => Ok(()),
            Question::Receivers { .. } | Question::Subscribers { .. } => check_channel(acl, &key.name),
        },
        // Its own steps are checked when it runs, and it may select another database.
        Op::Eval(eval) if !eval.is_procedure => Ok(()),
        Op::Eval(_) | Op::Walk(_) => check_database(acl, key.database),
        _ if op.flushes() && !acl.allows_all(true) => Err(Error::Denied(Denied::Key, "*".into())),
        _ => check_database(acl, key.database).and_then(|()| check_name(acl, &key.name, op.writes())),
    })
}

pub(crate) fn check_database(acl: &Acl, database: Database) -> Result<(), Error> {
    deny_unless(acl.databases.contains(database), Denied::Database, || database.to_string())
}

pub(crate) fn check_name(acl: &Acl, name: &[u8], writes: bool) -> Result<(), Error> {
    deny_unless(acl.allows(name, writes), Denied::Key, || quote(name))
}

pub(crate) fn check_channel(acl: &Acl, name: &[u8]) -> Result<(), Error> {
    deny_unless(acl.channels.matches(name), Denied::Channel, || quote(name))
}

pub(crate) fn check_pattern(acl: &Acl, pattern: &[u8]) -> Result<(), Error> {
    deny_unless(acl.channels.covers(pattern), Denied::Channel, || quote(pattern))
}

fn deny_unless(is_allowed: bool, what: Denied, name: impl FnOnce() -> String) -> Result<(), Error> {
    if is_allowed { Ok(()) } else { Err(Error::Denied(what, name())) }
}
