//! Checks whole commands and transactions of a [restricted](crate::restriction) user.
//!
//! [`check_words`] comes before any step is made, and sees what a command only names: the channels that it listens to, and the keys that it
//! waits for or might not need. So a denial does not depend on the data, and comes when it would in Redis.

use std::sync::Arc;

use skein_data::{Acl, Level, Op, Permissions, Step};

use super::{Action, Command, Control, find};
use crate::error::{Error, quote};
use crate::family::{channels, scan};
use crate::login::check_role;
use crate::plan::Plan;
use crate::reply::{ReplyFormat, Shape};
use crate::restriction::{check_channel, check_database, check_name, check_pattern, check_steps};
use crate::subscribers::Kind;
use crate::{Args, selection};

/// Checks what a command of the right arity names. Invalid arguments get their own error later.
pub(crate) fn check_words(acl: &Acl, command: &Command, args: Args) -> Result<(), Error> {
    match command.action {
        Action::Publish(_) => check_channel(acl, args[0]),
        Action::Subscribe(Kind::Pattern) => args.iter().try_for_each(|pattern| check_pattern(acl, pattern)),
        Action::Subscribe(_) => args.iter().try_for_each(|name| check_channel(acl, name)),
        Action::Unsubscribe(_) => Ok(()),
        Action::Control(Control::Select) => {
            selection::parse(args[0], Level::NEWEST).map_or(Ok(()), |database| check_database(acl, database))
        }
        // A node may answer it without steps.
        _ if command.name == "pubsub" => {
            let mut plan = Plan::default();
            channels::plan_pubsub(&mut plan, args).map_or(Ok(()), |_| check_steps(acl, plan.steps()))
        }
        _ => {
            let mut keys = command.keys_in(args).unwrap_or_default().into_iter().enumerate();
            keys.try_for_each(|(at, key)| check_name(acl, key, command.writes_key(at)))
        }
    }
}

/// Checks a client's whole transaction. Its scripts take the list along to wherever they run, and its scan shows only what the user may read.
pub(crate) fn confine(acl: &Arc<Acl>, plan: &mut Plan, format: &mut ReplyFormat) -> Result<(), Error> {
    check_steps(acl, plan.steps())?;
    if let Some(token) = &plan.transaction.token {
        check_database(acl, token.key.database)?;
        check_name(acl, &token.key.name, true)?;
    }
    for Step { op, .. } in &mut plan.transaction.steps {
        match (op, &mut *format) {
            (Op::Eval(eval), _) => eval.rights.acl = Some(acl.clone()),
            (Op::Walk(_), _) if acl.allows_all(false) => {}
            (Op::Walk(_), ReplyFormat::Command(Shape::Keys(scan))) => scan.filter.acl = Some(acl.clone()),
            (Op::Walk(walk), format) => *format = ReplyFormat::Command(scan::count_readable(walk, acl)),
            _ => {}
        }
    }
    Ok(())
}

/// `ACL DRYRUN`. It runs nothing, so it cannot see the keys that only a script or a `SORT` would come to.
/// It takes the command to be for the first database that the user may use.
pub fn dry_run(Permissions { role, acl }: &Permissions, words: Args) -> Result<(), Error> {
    let unknown = || Error::Script(format!("ERR Command '{}' not found", quote(words[0])));
    let (command, args) = (find(words[0]).ok_or_else(unknown)?, &words[1..]);
    command.check_arity(words.len())?;
    check_role(*role, command.name, command.needs)?;
    let Some(acl) = acl else { return Ok(()) };
    check_words(acl, command, args)?;
    let mut plan = Plan::boxed(acl.databases.iter().next().unwrap_or_default());
    plan.level = Level::NEWEST;
    match command.action {
        Action::Data(planner) if planner(&mut plan, args).is_ok() => check_steps(acl, plan.steps()),
        _ => Ok(()),
    }
}
