//! The one table of commands. It drives both their execution and what `COMMAND` says of them.

mod describe;

use std::sync::LazyLock;

use skein_data::Rights;

use crate::Args;
use crate::error::Error;
use crate::family::scripts::{self, Call};
use crate::family::{
    Context, bits, cluster, conditions, connection, expiry, hashes, keys, scan, server, strings,
};
use crate::plan::{Plan, is};
use crate::reply::Shape;

/// Adds a command's steps to a plan. The arity has been checked.
pub(crate) type Planner = fn(&mut Plan, Args) -> Result<Shape, Error>;
/// Answers a command that needs no shard. The arity has been checked.
pub(crate) type Local = fn(&mut Context, Args) -> Result<(), Error>;

#[derive(Clone, Copy)]
pub(crate) enum Action {
    Data(Planner),
    Script(Call),
    Local(Local),
    Control(Control),
}

/// The commands that change how others are run.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Control {
    Async,
    Multi,
    Exec,
    Discard,
    Watch,
    Unwatch,
    Once,
    Outcome,
    Reset,
    Quit,
}

/// Where a command is allowed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Scope {
    Anywhere,
    InBlock,
    OutsideBlock,
    /// Not under `ASYNC`, because it changes the connection.
    NotAsync,
    /// Neither in a block nor under `ASYNC`.
    TopLevel,
}

/// Which words are keys, counting the name as 0.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Keys {
    None,
    First,
    All,
    /// The first of each pair.
    Pairs,
    /// As many as the second argument says, after it.
    Counted,
}

pub(crate) struct Command {
    pub name: &'static str,
    /// The number of words, name included; if negative, the least number.
    pub arity: i8,
    pub keys: Keys,
    pub writes: bool,
    /// The least rights that it takes. `None` if it may come before logging in.
    pub needs: Option<Rights>,
    pub scope: Scope,
    pub action: Action,
    pub summary: &'static str,
}

impl Command {
    const fn new(name: &'static str, arity: i8, action: Action, summary: &'static str) -> Self {
        // The rights follow from the rest of the row, so that a new command cannot be left unguarded.
        let needs = Some(match action {
            Action::Local(_) | Action::Control(Control::Async | Control::Multi | Control::Discard) => {
                Rights::Monitor
            }
            _ => Rights::ReadOnly,
        });
        Self { name, arity, keys: Keys::None, writes: false, needs, scope: Scope::Anywhere, action, summary }
    }

    const fn reads(self, keys: Keys) -> Self {
        Self { keys, ..self }
    }

    const fn writes(self, keys: Keys) -> Self {
        Self { keys, writes: true, needs: Some(Rights::ReadWrite), ..self }
    }

    const fn for_readers(self) -> Self {
        Self { needs: Some(Rights::ReadOnly), ..self }
    }

    const fn for_admins(self) -> Self {
        Self { needs: Some(Rights::Admin), ..self }
    }

    const fn before_login(self) -> Self {
        Self { needs: None, ..self }
    }

    const fn only(self, scope: Scope) -> Self {
        Self { scope, ..self }
    }

    pub fn check_arity(&self, words: usize) -> Result<(), Error> {
        let wanted = usize::from(self.arity.unsigned_abs());
        if words == wanted || (self.arity < 0 && words > wanted) {
            Ok(())
        } else {
            Err(Error::Arity(self.name))
        }
    }
}

const fn data(name: &'static str, arity: i8, planner: Planner, summary: &'static str) -> Command {
    Command::new(name, arity, Action::Data(planner), summary)
}

const fn local(name: &'static str, arity: i8, local: Local, summary: &'static str) -> Command {
    Command::new(name, arity, Action::Local(local), summary)
}

const fn script(name: &'static str, by_sha1: bool, is_read_only: bool, summary: &'static str) -> Command {
    // Each command that it calls is checked against its user's rights.
    Command::new(name, -3, Action::Script(Call { by_sha1, is_read_only }), summary).reads(Keys::Counted)
}

const fn control(name: &'static str, arity: i8, control: Control, summary: &'static str) -> Command {
    Command::new(name, arity, Action::Control(control), summary)
}

/// Commands in the groups of Redis's documentation.
#[rustfmt::skip]
pub(crate) static GROUPS: &[(&str, &[Command])] = {
    use {Control::*, Keys::{All, First, Pairs}, Scope::*};
    &[
        ("string", &[
            data("get", 2, strings::get, "Returns a key's value.").reads(First),
            data("mget", -2, strings::mget, "Returns several keys' values at one instant.").reads(All),
            data("strlen", 2, strings::strlen, "Returns the length of a key's value.").reads(First),
            data("set", -3, strings::set, "Sets a key, if an optional condition holds.").writes(First),
            data("setnx", 3, strings::setnx, "Sets a key that does not exist.").writes(First),
            data("setex", 4, expiry::setex, "Sets a key that ends after some seconds.").writes(First),
            data("psetex", 4, expiry::psetex, "Sets a key that ends after some milliseconds.").writes(First),
            data("getset", 3, strings::getset, "Sets a key and returns its old value.").writes(First),
            data("getdel", 2, strings::getdel, "Deletes a key and returns its value.").writes(First),
            data("getex", -2, strings::getex, "Returns a key's value and changes its expiry.").writes(First),
            data("getrange", 4, strings::getrange, "Returns a part of a key's value.").reads(First),
            data("substr", 4, strings::getrange, "Returns a part of a key's value.").reads(First),
            data("setrange", 4, strings::setrange, "Overwrites a part of a key's value.").writes(First),
            data("mset", -3, strings::mset, "Sets several keys at one instant.").writes(Pairs),
            data("msetnx", -3, strings::msetnx, "Sets several keys if none of them exists.").writes(Pairs),
            data("append", 3, strings::append, "Appends to a key's value.").writes(First),
            data("incr", 2, strings::incr, "Adds one and returns the sum.").writes(First),
            data("decr", 2, strings::decr, "Subtracts one and returns the rest.").writes(First),
            data("incrby", 3, strings::incrby, "Adds a number and returns the sum.").writes(First),
            data("decrby", 3, strings::decrby, "Subtracts a number and returns the rest.").writes(First),
            data("incrbyfloat", 3, strings::incrbyfloat, "Adds a floating-point number.").writes(First),
            data("add", 3, strings::add, "Adds a number without waiting for other adds.").writes(First),
        ]),
        ("bitmap", &[
            data("getbit", 3, bits::getbit, "Returns one bit.").reads(First),
            data("setbit", 4, bits::setbit, "Sets one bit and returns its old value.").writes(First),
            data("bitcount", -2, bits::bitcount, "Counts the bits that are set.").reads(First),
            data("bitpos", -3, bits::bitpos, "Finds the first bit that is set, or clear.").reads(First),
            data("bitfield", -2, bits::bitfield, "Reads and writes integers inside a string.").writes(First),
            data("bitfield_ro", -2, bits::bitfield_ro, "Reads integers inside a string.").reads(First),
        ]),
        ("hash", &[
            data("hget", 3, hashes::hget, "Returns a field's value.").reads(First),
            data("hmget", -3, hashes::hmget, "Returns several fields' values.").reads(First),
            data("hexists", 3, hashes::hexists, "Tells whether a field exists.").reads(First),
            data("hlen", 2, hashes::hlen, "Counts the fields.").reads(First),
            data("hgetall", 2, hashes::hgetall, "Returns all fields and their values.").reads(First),
            data("hkeys", 2, hashes::hkeys, "Returns all fields' names.").reads(First),
            data("hvals", 2, hashes::hvals, "Returns all fields' values.").reads(First),
            data("hscan", -3, hashes::hscan, "Returns some fields, and a cursor for more.").reads(First),
            data("hset", -4, hashes::hset, "Sets fields, and counts the new ones.").writes(First),
            data("hmset", -4, hashes::hmset, "Sets fields.").writes(First),
            data("hsetnx", 4, hashes::hsetnx, "Sets a field that does not exist.").writes(First),
            data("hdel", -3, hashes::hdel, "Deletes fields.").writes(First),
            data("hincrby", 4, hashes::hincrby, "Adds a number to a field and returns the sum.").writes(First),
        ]),
        ("generic", &[
            data("del", -2, keys::del, "Deletes keys.").writes(All),
            data("unlink", -2, keys::del, "Deletes keys.").writes(All),
            data("exists", -2, keys::exists, "Counts the keys that exist.").reads(All),
            data("touch", -2, keys::exists, "Counts the keys that exist.").reads(All),
            data("type", 2, keys::type_of, "Names the type of a key's value.").reads(First),
            data("expire", -3, expiry::expire, "Ends a key after some seconds.").writes(First),
            data("pexpire", -3, expiry::pexpire, "Ends a key after some milliseconds.").writes(First),
            data("expireat", -3, expiry::expireat, "Ends a key at a Unix time.").writes(First),
            data("pexpireat", -3, expiry::pexpireat, "Ends a key at a Unix time in ms.").writes(First),
            data("ttl", 2, expiry::ttl, "Returns the seconds that a key has left.").reads(First),
            data("pttl", 2, expiry::pttl, "Returns the milliseconds that a key has left.").reads(First),
            data("expiretime", 2, expiry::expiretime, "Returns the Unix time at which a key ends.").reads(First),
            data("pexpiretime", 2, expiry::pexpiretime, "Returns the Unix time in ms at which a key ends.").reads(First),
            data("persist", 2, expiry::persist, "Takes a key's deadline away.").writes(First),
            data("keys", 2, scan::keys, "Returns all keys that match a pattern.").only(OutsideBlock),
            data("randomkey", 1, scan::randomkey, "Returns some key.").only(OutsideBlock),
            data("scan", -2, scan::scan, "Returns some keys, and a cursor for more.").only(OutsideBlock),
        ]),
        ("transactions", &[
            control("multi", 1, Multi, "Starts a transaction."),
            control("exec", -1, Exec, "Commits a transaction, if optional conditions hold."),
            control("discard", 1, Discard, "Drops a transaction."),
            control("watch", -2, Watch, "Fails the next EXEC if these keys change.").reads(All).only(NotAsync),
            control("unwatch", 1, Unwatch, "Forgets the watched keys.").only(NotAsync),
            data("require", -3, conditions::require, "Declines unless a test holds.").reads(First).only(InBlock),
            control("once", -2, Once, "Makes a transaction safe to resend.").writes(First).only(InBlock),
            control("outcome", -2, Outcome, "Settles how a token ended.").writes(First).only(OutsideBlock),
        ]),
        ("scripting", &[
            script("eval", false, false, "Runs a Lua script as one transaction."),
            script("evalsha", true, false, "Runs a script that this node knows by its SHA-1."),
            script("eval_ro", false, true, "Runs a Lua script that may not write."),
            script("evalsha_ro", true, true, "Runs a known script that may not write."),
            local("script", -2, scripts::script, "Loads, finds or forgets this node's scripts.").for_readers(),
        ]),
        ("connection", &[
            control("async", 2, Async, "Lets the next command or transaction be answered out of order."),
            control("reset", 1, Reset, "Makes the connection as new.").only(NotAsync).before_login(),
            control("quit", -1, Quit, "Closes the connection.").only(NotAsync).before_login(),
            local("auth", -2, connection::auth, "Logs in.").only(TopLevel).before_login(),
            local("hello", -1, connection::hello, "Chooses RESP2 or RESP3.").only(TopLevel).before_login(),
            local("client", -2, connection::client, "Names or describes the connection.").only(TopLevel),
            local("ping", -1, connection::ping, "Returns PONG, or its argument."),
            local("echo", 2, connection::echo, "Returns its argument."),
            local("select", 2, connection::select, "Selects database 0, the only one."),
        ]),
        ("server", &[
            data("dbsize", 1, scan::dbsize, "Counts all keys, one by one.").only(OutsideBlock),
            data("flushall", -1, keys::flush, "Deletes all keys at one instant.").writes(Keys::None).for_admins(),
            data("flushdb", -1, keys::flush, "Deletes all keys at one instant.").writes(Keys::None).for_admins(),
            local("info", -1, server::info, "Describes this node."),
            local("time", 1, server::time, "Returns this node's wall clock."),
            local("config", -2, server::config, "Returns the settings that Redis's tools ask for."),
            local("command", -1, describe::command, "Describes commands."),
        ]),
        ("cluster", &[
            local("cluster", -2, cluster::cluster, "Tells which nodes hold which keys."),
            local("readonly", 1, connection::accept, "Changes nothing: every node serves fresh reads."),
            local("readwrite", 1, connection::accept, "Changes nothing: every node serves writes."),
        ]),
    ]
};

/// Every command that works, with its group.
pub(crate) fn all() -> impl Iterator<Item = (&'static str, &'static Command)> {
    GROUPS.iter().flat_map(|(group, commands)| commands.iter().map(move |command| (*group, command)))
}

/// The command called `name`, in any case.
pub(crate) fn find(name: &[u8]) -> Option<&'static Command> {
    // A few comparisons of lengths and letters take less time than hashing the name.
    static BY_INITIAL: LazyLock<[Vec<&Command>; INITIALS]> = LazyLock::new(|| {
        let mut lists = [const { Vec::new() }; INITIALS];
        for command in all().map(|(_, command)| command) {
            lists[initial(command.name.as_bytes())].push(command);
        }
        lists
    });
    BY_INITIAL[initial(name)].iter().copied().find(|command| is(name, command.name))
}

/// Upper and lower case are this far apart in ASCII, so both give the same remainder.
const INITIALS: usize = 32;

fn initial(name: &[u8]) -> usize {
    name.first().map_or(0, |&letter| usize::from(letter) % INITIALS)
}
