//! Keeps a restricted user to the keys, channels and databases of its [`Acl`].
//!
//! No command checks for itself. Whatever a client or a script does to the data is a step, and [`check_steps`] sees each before it can run.

use skein_data::{Acl, Blob, Database, Glob, Key, Op, Publication, Question, Step, Subject};

use crate::error::{Denied, Error, quote};

const KEY_CHANNELS: &[u8] = b"__keyspace@";

pub(crate) fn check_steps(acl: &Acl, steps: &[Step]) -> Result<(), Error> {
    steps.iter().try_for_each(|Step { key, op, .. }| match op {
        Op::Publish(_) => check_audience(acl, &key.name),
        Op::Headcount(headcount) => match &headcount.question {
            Question::Channels { pattern, is_sharded: true } => check_pattern(acl, pattern),
            Question::Channels { pattern, is_sharded: false } => check_listed_channels(acl, pattern),
            Question::Patterns => Ok(()),
            Question::Receivers { .. } | Question::Subscribers { .. } => check_audience(acl, &key.name),
        },
        // Its own steps are checked when it runs, and it may select another database.
        Op::Eval(eval) if !eval.is_procedure => Ok(()),
        _ if matches!(op.traits().subject, Subject::Script | Subject::Shard) => {
            check_database(acl, key.database)
        }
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

/// A key's own channel is named after it. So who listens there tells of the key.
fn check_audience(acl: &Acl, name: &Blob) -> Result<(), Error> {
    check_channel(acl, name)?;
    deny_unless(key_of_channel(name).is_none_or(|key| acl.shows_row(&key)), Denied::Channel, || quote(name))
}

/// The pattern must match no such channel of a hidden key. To leave those out later would still count them toward the reply's limit.
fn check_listed_channels(acl: &Acl, pattern: &Blob) -> Result<(), Error> {
    check_pattern(acl, pattern)?;
    let prefix = Glob::prefix(pattern);
    let may_name_keys = prefix.starts_with(KEY_CHANNELS)
        || (prefix.len() < pattern.len() && KEY_CHANNELS.starts_with(prefix));
    let is_readable = |Key { database, name, .. }| {
        acl.databases.contains(database) && (acl.keys.covers(&name) || acl.read_keys.covers(&name))
    };
    let is_allowed = !may_name_keys || acl.hides_no_key() || key_of_channel(pattern).is_some_and(is_readable);
    deny_unless(is_allowed, Denied::Channel, || quote(pattern))
}

fn key_of_channel(name: &Blob) -> Option<Key> {
    let publication = || Publication { channel: name.clone(), is_sharded: false, message: Blob::default() };
    name.starts_with(KEY_CHANNELS).then(|| publication().concerned_key())?
}

fn deny_unless(is_allowed: bool, what: Denied, name: impl FnOnce() -> String) -> Result<(), Error> {
    if is_allowed { Ok(()) } else { Err(Error::Denied(what, name())) }
}
