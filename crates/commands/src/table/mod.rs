//! The one table of commands. It drives both their execution and what `COMMAND` says of them.

mod describe;
pub(crate) mod permitted;

use std::sync::LazyLock;

use skein_data::{Level, Rights};

use crate::Args;
use crate::error::Error;
use crate::family::blocking::{self, Forms, WaitParser};
use crate::family::scripts::{self, Call};
use crate::family::{
    Context, acl, algebra, bits, channels, cluster, conditions, connection, copy, dump, expiry, field_expiry,
    groups, hashes, hyperloglog, inspect, keys, lists, scan, server, sets, sort, sorted_sets, stream_info,
    streams, strings,
};
use crate::plan::{Plan, is};
use crate::procedure::ProcedureParser;
use crate::reply::Shape;
use crate::subscribers::Kind;

/// Adds a command's steps to a plan. The arity has been checked.
pub(crate) type Planner = fn(&mut Plan, Args) -> Result<Shape, Error>;
/// Answers a command that needs no shard. The arity has been checked.
pub(crate) type Local = fn(&mut Context, Args) -> Result<(), Error>;

#[derive(Clone, Copy)]
pub(crate) enum Action {
    Data(Planner),
    Procedure(ProcedureParser),
    Script(Call),
    Local(Local),
    Control(Control),
    Publish(Kind),
    Subscribe(Kind),
    Unsubscribe(Kind),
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
    Time,
    Select,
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

/// What a command uses besides its words, the data and the open block.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Uses {
    /// So it can be interpreted long before it runs.
    Nothing,
    /// It reads or changes the state of the node or the connection, and so runs at the front of the pipeline.
    State,
    /// The same for state that later commands use as they are read: subscriptions and scripts.
    EarlyState,
    /// It may change the login or the protocol, on which all other work of the connection rests.
    Login,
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
    FirstTwo,
    AllButFirst,
    AllButLast,
    /// As many as the first argument says, after it.
    CountedFirst,
    /// The first argument, and then as for `Counted`.
    FirstAndCounted,
    /// The one after a subcommand.
    Second,
    /// The first half of the words after `STREAMS`.
    Streams,
}

pub(crate) struct Command {
    pub name: &'static str,
    /// The number of words, name included; if negative, the least number.
    pub arity: i8,
    pub keys: Keys,
    pub writes: bool,
    /// If it only reads some of the keys that it names, the place among those of the one that it writes.
    destination: Option<usize>,
    /// The least rights that it takes. `None` if it may come before logging in.
    pub needs: Option<Rights>,
    /// The level that must be active.
    pub since: Level,
    pub scope: Scope,
    pub uses: Uses,
    pub action: Action,
    /// Only a blocking command has one.
    pub waits: Option<WaitParser>,
    pub summary: &'static str,
}

impl Command {
    const fn new(name: &'static str, arity: i8, action: Action, summary: &'static str) -> Self {
        // The rights follow from the rest of the row, so that a new command cannot be left unguarded.
        let needs = Some(match action {
            Action::Local(_)
            | Action::Control(
                Control::Async | Control::Multi | Control::Discard | Control::Time | Control::Select,
            ) => Rights::Monitor,
            _ => Rights::ReadOnly,
        });
        Self {
            name,
            arity,
            keys: Keys::None,
            writes: false,
            destination: None,
            needs,
            since: Level::OLDEST,
            scope: Scope::Anywhere,
            uses: match action {
                Action::Local(_) => Uses::State,
                Action::Subscribe(_) | Action::Unsubscribe(_) => Uses::EarlyState,
                _ => Uses::Nothing,
            },
            action,
            waits: None,
            summary,
        }
    }

    const fn reads(self, keys: Keys) -> Self {
        Self { keys, ..self }
    }

    const fn writes(self, keys: Keys) -> Self {
        Self { keys, writes: true, needs: Some(Rights::ReadWrite), ..self }
    }

    /// It writes the key at this place among `keys`, and only reads the others.
    const fn stores(self, keys: Keys, destination: usize) -> Self {
        Self { destination: Some(destination), ..self.writes(keys) }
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

    const fn uses(self, uses: Uses) -> Self {
        Self { uses, ..self }
    }

    const fn since(self, since: Level) -> Self {
        Self { since, ..self }
    }

    const fn waits(self, parser: WaitParser) -> Self {
        Self { waits: Some(parser), ..self }
    }

    /// Whether it may write the key at this place among those that it names.
    pub fn writes_key(&self, at: usize) -> bool {
        self.writes && self.destination.is_none_or(|destination| destination == at)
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

/// What takes the place of `PUBSUB`'s row wherever it covers all nodes.
pub(crate) const PUBSUB_OF_ALL: Command = data("pubsub", -2, channels::plan_pubsub, "");

const fn procedure(name: &'static str, arity: i8, parser: ProcedureParser, summary: &'static str) -> Command {
    Command::new(name, arity, Action::Procedure(parser), summary)
}

const fn waiting(name: &'static str, arity: i8, forms: Forms, summary: &'static str) -> Command {
    procedure(name, arity, forms.at_once, summary).waits(forms.waiting)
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
    use {Control::*, Keys::{All, AllButFirst, AllButLast, Counted, CountedFirst, First, FirstAndCounted, FirstTwo, Pairs, Second, Streams}, Scope::*};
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
            procedure("msetnx", -3, strings::msetnx, "Sets several keys if none of them exists.").writes(Pairs),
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
            procedure("bitop", -4, bits::bitop, "Combines strings bit by bit, and stores the result.").stores(AllButFirst, 0),
            data("bitfield", -2, bits::bitfield, "Reads and writes integers inside a string.").writes(First),
            data("bitfield_ro", -2, bits::bitfield_ro, "Reads integers inside a string.").reads(First),
        ]),
        ("hyperloglog", &[
            data("pfadd", -2, hyperloglog::pfadd, "Adds elements to a HyperLogLog.").writes(First).since(Level::DATABASES),
            procedure("pfcount", -2, hyperloglog::pfcount, "Estimates how many elements HyperLogLogs have together.").reads(All).since(Level::DATABASES),
            procedure("pfmerge", -2, hyperloglog::pfmerge, "Adds HyperLogLogs to the first.").stores(All, 0).since(Level::DATABASES),
        ]),
        ("hash", &[
            data("hget", 3, hashes::hget, "Returns a field's value.").reads(First),
            data("hmget", -3, hashes::hmget, "Returns several fields' values.").reads(First),
            data("hexists", 3, hashes::hexists, "Tells whether a field exists.").reads(First),
            data("hlen", 2, hashes::hlen, "Counts the fields.").reads(First),
            data("hgetall", 2, hashes::hgetall, "Returns all fields and their values.").reads(First),
            data("hkeys", 2, hashes::hkeys, "Returns all fields' names.").reads(First),
            data("hvals", 2, hashes::hvals, "Returns all fields' values.").reads(First),
            data("hstrlen", 3, hashes::hstrlen, "Returns the length of a field's value.").reads(First),
            data("hrandfield", -2, hashes::hrandfield, "Returns random fields.").reads(First),
            data("hscan", -3, hashes::hscan, "Returns some fields, and a cursor for more.").reads(First),
            data("hset", -4, hashes::hset, "Sets fields, and counts the new ones.").writes(First),
            data("hmset", -4, hashes::hmset, "Sets fields.").writes(First),
            data("hsetnx", 4, hashes::hsetnx, "Sets a field that does not exist.").writes(First),
            data("hdel", -3, hashes::hdel, "Deletes fields.").writes(First),
            data("hincrbyfloat", 4, hashes::hincrbyfloat, "Adds a floating-point number to a field.").writes(First),
            data("hincrby", 4, hashes::hincrby, "Adds a number to a field and returns the sum.").writes(First),
            data("hexpire", -6, field_expiry::hexpire, "Ends fields after some seconds.").writes(First).since(Level::DATABASES),
            data("hpexpire", -6, field_expiry::hpexpire, "Ends fields after some milliseconds.").writes(First).since(Level::DATABASES),
            data("hexpireat", -6, field_expiry::hexpireat, "Ends fields at a Unix time.").writes(First).since(Level::DATABASES),
            data("hpexpireat", -6, field_expiry::hpexpireat, "Ends fields at a Unix time in ms.").writes(First).since(Level::DATABASES),
            data("httl", -5, field_expiry::httl, "Returns the seconds that fields have left.").reads(First).since(Level::DATABASES),
            data("hpttl", -5, field_expiry::hpttl, "Returns the milliseconds that fields have left.").reads(First).since(Level::DATABASES),
            data("hexpiretime", -5, field_expiry::hexpiretime, "Returns the Unix times at which fields end.").reads(First).since(Level::DATABASES),
            data("hpexpiretime", -5, field_expiry::hpexpiretime, "Returns the Unix times in ms at which fields end.").reads(First).since(Level::DATABASES),
            data("hpersist", -5, field_expiry::hpersist, "Takes fields' deadlines away.").writes(First).since(Level::DATABASES),
            data("hgetex", -5, field_expiry::hgetex, "Returns fields' values and changes their deadlines.").writes(First).since(Level::DATABASES),
            data("hgetdel", -5, field_expiry::hgetdel, "Deletes fields and returns their values.").writes(First).since(Level::DATABASES),
            procedure("hsetex", -6, field_expiry::hsetex, "Sets fields and their deadlines, if an optional condition holds.").writes(First).since(Level::DATABASES),
        ]),
        ("list", &[
            data("llen", 2, lists::llen, "Counts the elements.").reads(First),
            data("lindex", 3, lists::lindex, "Returns the element at an index.").reads(First),
            data("lrange", 4, lists::lrange, "Returns the elements between two indexes.").reads(First),
            data("lpos", -3, lists::lpos, "Returns the indexes of matching elements.").reads(First),
            data("lpush", -3, lists::lpush, "Prepends elements.").writes(First),
            data("rpush", -3, lists::rpush, "Appends elements.").writes(First),
            data("lpushx", -3, lists::lpushx, "Prepends elements to a list that exists.").writes(First),
            data("rpushx", -3, lists::rpushx, "Appends elements to a list that exists.").writes(First),
            data("lpop", -2, lists::lpop, "Removes and returns the first elements.").writes(First),
            data("rpop", -2, lists::rpop, "Removes and returns the last elements.").writes(First),
            data("lset", 4, lists::lset, "Replaces the element at an index.").writes(First),
            data("linsert", 5, lists::linsert, "Inserts an element next to another.").writes(First),
            data("lrem", 4, lists::lrem, "Removes matching elements.").writes(First),
            data("ltrim", 4, lists::ltrim, "Keeps only the elements between two indexes.").writes(First),
            procedure("lmove", 5, lists::lmove, "Moves an element from one list to another.").writes(FirstTwo),
            procedure("rpoplpush", 3, lists::rpoplpush, "Moves a last element to a list's front.").writes(FirstTwo),
            procedure("lmpop", -4, lists::lmpop, "Pops from the first list that has elements.").writes(CountedFirst),
            waiting("blpop", -3, blocking::BLPOP, "Pops a first element, or waits for one.").writes(AllButLast),
            waiting("brpop", -3, blocking::BRPOP, "Pops a last element, or waits for one.").writes(AllButLast),
            waiting("blmove", 6, blocking::BLMOVE, "As LMOVE, but waits for an element.").writes(FirstTwo),
            waiting("brpoplpush", 4, blocking::BRPOPLPUSH, "As RPOPLPUSH, but waits for an element.").writes(FirstTwo),
            waiting("blmpop", -5, blocking::BLMPOP, "As LMPOP, but waits for an element.").writes(Counted),
        ]),
        ("set", &[
            data("scard", 2, sets::scard, "Counts the members.").reads(First),
            data("sismember", 3, sets::sismember, "Tells whether a member exists.").reads(First),
            data("smismember", -3, sets::smismember, "Tells which of several members exist.").reads(First),
            data("smembers", 2, sets::smembers, "Returns all members.").reads(First),
            data("srandmember", -2, sets::srandmember, "Returns random members.").reads(First),
            data("sscan", -3, sets::sscan, "Returns some members, and a cursor for more.").reads(First),
            data("sadd", -3, sets::sadd, "Adds members, and counts the new ones.").writes(First),
            data("srem", -3, sets::srem, "Removes members.").writes(First),
            data("spop", -2, sets::spop, "Removes and returns random members.").writes(First),
            procedure("smove", 4, sets::smove, "Moves a member from one set to another.").writes(FirstTwo),
            procedure("sunion", -2, algebra::sunion, "Returns the union of sets.").reads(All),
            procedure("sinter", -2, algebra::sinter, "Returns the intersection of sets.").reads(All),
            procedure("sdiff", -2, algebra::sdiff, "Returns the difference of sets.").reads(All),
            procedure("sintercard", -3, algebra::sintercard, "Counts the intersection of sets.").reads(CountedFirst),
            procedure("sunionstore", -3, algebra::sunionstore, "Stores the union of sets.").stores(All, 0),
            procedure("sinterstore", -3, algebra::sinterstore, "Stores the intersection of sets.").stores(All, 0),
            procedure("sdiffstore", -3, algebra::sdiffstore, "Stores the difference of sets.").stores(All, 0),
        ]),
        ("sorted-set", &[
            data("zcard", 2, sorted_sets::zcard, "Counts the members.").reads(First),
            data("zcount", 4, sorted_sets::zcount, "Counts the members between two scores.").reads(First),
            data("zlexcount", 4, sorted_sets::zlexcount, "Counts the members between two names.").reads(First),
            data("zscore", 3, sorted_sets::zscore, "Returns a member's score.").reads(First),
            data("zmscore", -3, sorted_sets::zmscore, "Returns several members' scores.").reads(First),
            data("zrank", -3, sorted_sets::zrank, "Returns a member's rank from the lowest.").reads(First),
            data("zrevrank", -3, sorted_sets::zrevrank, "Returns a member's rank from the highest.").reads(First),
            data("zrange", -4, sorted_sets::zrange, "Returns a range by index, score or name.").reads(First),
            data("zrevrange", -4, sorted_sets::zrevrange, "Returns a range by index, highest first.").reads(First),
            data("zrangebyscore", -4, sorted_sets::zrangebyscore, "Returns a range by score.").reads(First),
            data("zrevrangebyscore", -4, sorted_sets::zrevrangebyscore, "Returns scores in reverse.").reads(First),
            data("zrangebylex", -4, sorted_sets::zrangebylex, "Returns a range by name.").reads(First),
            data("zrevrangebylex", -4, sorted_sets::zrevrangebylex, "Returns names in reverse.").reads(First),
            data("zrandmember", -2, sorted_sets::zrandmember, "Returns random members.").reads(First),
            data("zscan", -3, sorted_sets::zscan, "Returns some members, and a cursor for more.").reads(First),
            data("zadd", -4, sorted_sets::zadd, "Adds members, or changes their scores.").writes(First),
            data("zincrby", 4, sorted_sets::zincrby, "Adds a number to a member's score.").writes(First),
            data("zrem", -3, sorted_sets::zrem, "Removes members.").writes(First),
            data("zremrangebyrank", 4, sorted_sets::zremrangebyrank, "Removes a range by index.").writes(First),
            data("zremrangebyscore", 4, sorted_sets::zremrangebyscore, "Removes a range by score.").writes(First),
            data("zremrangebylex", 4, sorted_sets::zremrangebylex, "Removes a range by name.").writes(First),
            data("zpopmin", -2, sorted_sets::zpopmin, "Removes and returns the lowest members.").writes(First),
            data("zpopmax", -2, sorted_sets::zpopmax, "Removes and returns the highest members.").writes(First),
            procedure("zmpop", -4, sorted_sets::zmpop, "Pops from the first key that has members.").writes(CountedFirst),
            waiting("bzpopmin", -3, blocking::BZPOPMIN, "Pops a lowest member, or waits for one.").writes(AllButLast),
            waiting("bzpopmax", -3, blocking::BZPOPMAX, "Pops a highest member, or waits for one.").writes(AllButLast),
            waiting("bzmpop", -5, blocking::BZMPOP, "As ZMPOP, but waits for a member.").writes(Counted),
            procedure("zrangestore", -5, sorted_sets::zrangestore, "Stores a range.").stores(FirstTwo, 0),
            procedure("zunion", -3, algebra::zunion, "Returns the union of sorted sets.").reads(CountedFirst),
            procedure("zinter", -3, algebra::zinter, "Returns the intersection of sorted sets.").reads(CountedFirst),
            procedure("zdiff", -3, algebra::zdiff, "Returns the difference of sorted sets.").reads(CountedFirst),
            procedure("zintercard", -3, algebra::zintercard, "Counts the intersection.").reads(CountedFirst),
            procedure("zunionstore", -4, algebra::zunionstore, "Stores the union.").stores(FirstAndCounted, 0),
            procedure("zinterstore", -4, algebra::zinterstore, "Stores the intersection.").stores(FirstAndCounted, 0),
            procedure("zdiffstore", -4, algebra::zdiffstore, "Stores the difference.").stores(FirstAndCounted, 0),
        ]),
        ("pubsub", &[
            Command::new("publish", 3, Action::Publish(Kind::Channel), "Sends a message to a channel's subscribers.").writes(Keys::None),
            Command::new("spublish", 3, Action::Publish(Kind::Sharded), "As PUBLISH, for a shard channel.").writes(First),
            Command::new("subscribe", -2, Action::Subscribe(Kind::Channel), "Listens to channels.").only(TopLevel),
            Command::new("psubscribe", -2, Action::Subscribe(Kind::Pattern), "Listens to the channels that match patterns.").only(TopLevel),
            Command::new("ssubscribe", -2, Action::Subscribe(Kind::Sharded), "Listens to shard channels.").reads(All).only(TopLevel),
            Command::new("unsubscribe", -1, Action::Unsubscribe(Kind::Channel), "Stops listening to channels.").only(TopLevel),
            Command::new("punsubscribe", -1, Action::Unsubscribe(Kind::Pattern), "Stops listening to patterns.").only(TopLevel),
            Command::new("sunsubscribe", -1, Action::Unsubscribe(Kind::Sharded), "Stops listening to shard channels.").reads(All).only(TopLevel),
            local("pubsub", -2, channels::pubsub, "Counts subscribers, or lists their channels."),
        ]),
        ("stream", &[
            data("xlen", 2, streams::xlen, "Counts the entries.").reads(First),
            data("xrange", -4, streams::xrange, "Returns the entries between two ids.").reads(First),
            data("xrevrange", -4, streams::xrevrange, "Returns the entries between two ids, newest first.").reads(First),
            data("xread", -4, streams::xread, "Returns the entries after an id in each of several streams.").reads(Streams).waits(blocking::xread),
            data("xinfo", -2, stream_info::xinfo, "Describes a stream, its groups or their consumers.").reads(Second),
            data("xadd", -5, streams::xadd, "Appends an entry, and returns its id.").writes(First),
            data("xtrim", -4, streams::xtrim, "Removes the oldest entries.").writes(First),
            data("xdel", -3, streams::xdel, "Removes entries.").writes(First),
            data("xsetid", -3, streams::xsetid, "Sets the id that new entries must exceed.").writes(First),
            data("xgroup", -2, groups::xgroup, "Adds, moves and removes consumer groups and consumers.").writes(Second),
            data("xreadgroup", -7, groups::xreadgroup, "Gives a consumer entries that are new to its group, or its own again.").writes(Streams).waits(blocking::xreadgroup),
            data("xack", -4, groups::xack, "Acknowledges pending entries.").writes(First),
            data("xpending", -3, groups::xpending, "Describes a group's pending entries.").reads(First),
            data("xclaim", -6, groups::xclaim, "Gives pending entries to another consumer.").writes(First),
            data("xautoclaim", -6, groups::xautoclaim, "Finds idle pending entries, and claims them.").writes(First),
        ]),
        ("generic", &[
            procedure("copy", -3, copy::copy, "Copies a key's value and time to live.").stores(FirstTwo, 1),
            procedure("move", 3, copy::move_to, "Moves a key to another database.").writes(First).since(Level::DATABASES),
            procedure("rename", 3, copy::rename, "Moves a value to another key.").writes(FirstTwo),
            procedure("renamenx", 3, copy::renamenx, "Moves a value to a key that does not exist.").writes(FirstTwo),
            procedure("dump", 2, dump::dump, "Returns a key's value in Redis's serialized form.").reads(First),
            procedure("restore", -4, dump::restore, "Creates a key from a serialized value.").writes(First),
            procedure("sort", -2, sort::sort, "Sorts a collection, and returns or stores the result.").stores(First, 1),
            procedure("sort_ro", -2, sort::sort_ro, "Returns a collection's elements, sorted.").reads(First),
            data("del", -2, keys::del, "Deletes keys.").writes(All),
            data("unlink", -2, keys::del, "Deletes keys.").writes(All),
            data("exists", -2, keys::exists, "Counts the keys that exist.").reads(All),
            data("touch", -2, keys::exists, "Counts the keys that exist.").reads(All),
            data("type", 2, keys::type_of, "Names the type of a key's value.").reads(First),
            data("object", -2, inspect::object, "Names the encoding in Redis that is most like a key's.").reads(Second),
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
            local("script", -2, scripts::script, "Loads, finds or forgets this node's scripts.").for_readers().uses(Uses::EarlyState),
        ]),
        ("connection", &[
            control("async", -2, Async, "Lets the next command or transaction be answered out of order."),
            local("witness", 1, connection::witness, "Names the leadership that this node follows."),
            control("reset", 1, Reset, "Makes the connection as new.").only(NotAsync).before_login().uses(Uses::Login),
            control("quit", -1, Quit, "Closes the connection.").only(NotAsync).before_login(),
            local("auth", -2, connection::auth, "Logs in.").only(TopLevel).before_login().uses(Uses::Login),
            local("hello", -1, connection::hello, "Chooses RESP2 or RESP3.").only(TopLevel).before_login().uses(Uses::Login),
            local("client", -2, connection::client, "Names the connection, or lists or closes this node's.").only(TopLevel),
            local("ping", -1, connection::ping, "Returns PONG, or its argument.").uses(Uses::Nothing),
            local("echo", 2, connection::echo, "Returns its argument.").uses(Uses::Nothing),
            control("select", 2, Select, "Selects the database for the commands that follow."),
        ]),
        ("server", &[
            data("dbsize", 1, scan::dbsize, "Counts the database's keys, one by one.").only(OutsideBlock),
            data("flushall", -1, keys::flushall, "Deletes the keys of all databases at one instant.").writes(Keys::None).for_admins(),
            data("flushdb", -1, keys::flushdb, "Deletes the database's keys at one instant.").writes(Keys::None).for_admins(),
            data("memory", -2, inspect::memory, "Estimates the bytes that a key takes.").reads(Second),
            local("acl", -2, |context, args| acl::acl(context, args, permitted::dry_run), "Tells what a user may do."),
            local("info", -1, server::info, "Describes this node."),
            local("slowlog", -2, server::slowlog, "Returns this node's latest slow requests."),
            local("latency", -2, server::latency, "Returns no events: the latency monitor is off.").uses(Uses::Nothing),
            control("time", 1, Time, "Returns this node's wall clock."),
            local("config", -2, server::config, "Returns the settings that Redis's tools ask for.").uses(Uses::Nothing),
            local("command", -1, describe::command, "Describes commands.").uses(Uses::Nothing),
        ]),
        ("cluster", &[
            local("cluster", -2, cluster::cluster, "Tells which nodes hold which keys."),
            local("readonly", 1, connection::accept, "Changes nothing: every node serves fresh reads.").uses(Uses::Nothing),
            local("readwrite", 1, connection::accept, "Changes nothing: every node serves writes.").uses(Uses::Nothing),
        ]),
    ]
};

/// Every command that works, with its group.
pub(crate) fn all() -> impl Iterator<Item = (&'static str, &'static Command)> {
    GROUPS.iter().flat_map(|(group, commands)| commands.iter().map(move |command| (*group, command)))
}

/// The name of the command at this index of the table. The simulator checks as it is compiled that it has a template for each.
pub const fn command_name(mut index: usize) -> Option<&'static str> {
    let mut groups = GROUPS;
    while let [(_, commands), later @ ..] = groups {
        if index < commands.len() {
            return Some(commands[index].name);
        }
        (index, groups) = (index - commands.len(), later);
    }
    None
}

/// The command called `name`, in any case.
pub(crate) fn find(name: &[u8]) -> Option<&'static Command> {
    static BY_HASH: LazyLock<[Option<&Command>; PLACES]> = LazyLock::new(|| {
        let mut table = [None; PLACES];
        for (_, command) in all() {
            let free = places(command.name.as_bytes()).find(|&place| table[place].is_none());
            table[free.expect("most places are free")] = Some(command);
        }
        table
    });
    let table = &*BY_HASH;
    places(name).map_while(|place| table[place]).find(|command| is(name, command.name))
}

const PLACES: usize = 1 << 10;

/// Where a name may be in the hash table, in order. Its length and three of its letters tell nearly all commands apart.
fn places(name: &[u8]) -> impl Iterator<Item = usize> {
    // Upper and lower case differ only in a higher bit.
    let letter = |at: usize| name.get(at).map_or(0, |&letter| usize::from(letter) % 32);
    let first =
        letter(0) * 331 + letter(1) * 97 + letter(name.len().wrapping_sub(1)) * 13 + name.len() % PLACES;
    (first..first + PLACES).map(|place| place % PLACES)
}
