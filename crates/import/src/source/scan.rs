//! Reads a server with ordinary commands: `SCAN` for the keys, and each value a page at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::RangeInclusive;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use skein_client::{Command, Reply};
use skein_data::limits::MAX_VALUE_BYTES;
use skein_data::{Blob, Database, StreamId, ValueType, slot_of};
use skein_rdb::{Element, GroupPart, KeySink, Unsupported, ValueSink};

use super::connection::{Connection, Connector, info_field};
use super::requests::Requests;
use super::url::Address;
use crate::group_replies::{
    self, GroupInfo, NAMES_PER_PAGE, ask_consumers, ask_groups, ask_pending, ask_some_consumers,
    ask_some_groups, pending_entry,
};
use crate::json::type_named;
use crate::replies::{
    integer, items, pair, parse_score, stream_entry, stream_info, string, strings, unexpected,
};
use crate::report::quoted;
use crate::staging::{BROKEN_VALUE, Intake};

const KEYS_PER_PAGE: i64 = 1_000;
const ELEMENTS_PER_PAGE: i64 = 2_048;
/// How often a key is read that changes so as to spoil the reading.
const MAX_READINGS: usize = 3;
const NO_PAGES: &str = "its groups or consumers are too many to be listed below level 3; import the output of `skein export` instead";
const STOP_ITS_WRITERS: &str = "If it is in use, stop its workers, or add --allow-changes";
const RESTRICTED: &str = "its user may not read every key of every database. Log in as one who may, or import what this one \
    sees of each database, as in --db 3 --into-db 3";
const ONLY_A_SHARE: &str =
    "it shows only one shard's keys, as a port for cluster-mode clients does; give its client port";

pub(super) fn is_skein(info: &str) -> bool {
    info_field(info, "skein_version").is_some()
}

pub(super) fn read(
    connector: &Connector,
    address: &Address,
    allows_changes: bool,
    intake: &mut Intake,
) -> Result<()> {
    let mut connection = connector.connect(address)?;
    let info = connection.text(Command::new("INFO"))?;
    let mut databases = BTreeSet::from([intake.options.database.map_or(0, |(taken, _)| taken)]);
    for (number, keys) in info.lines().filter_map(database_size) {
        intake.pass_over_database(number, keys);
        databases.insert(number);
    }
    // Skein's counts may be late, and leave out a shard that does not answer.
    if is_skein(&info) && intake.options.database.is_none() {
        databases = all_databases(&mut connection)?;
    }
    databases.retain(|&number| intake.options.target_of(number).is_some());
    let read = |database| {
        let server = Requests::new(connector, address, database, is_skein(&info))?;
        read_database(server, (address, &info), allows_changes, intake)
    };
    databases.into_iter().try_for_each(read)
}

/// The databases of a Skein. It fails if the user may not see all their keys.
fn all_databases(skein: &mut Connection) -> Result<BTreeSet<u64>> {
    // Only the pattern for all keys matches the empty name.
    let is_hidden = |reply: &Reply| matches!(reply, Reply::Error(text) if text.starts_with("NOPERM"));
    ensure!(!is_hidden(&skein.call(&Command::new("EXISTS").arg(""))?), RESTRICTED);
    let mut databases = BTreeSet::new();
    for number in 0..Database::COUNT as u64 {
        match skein.call(&Command::new("SELECT").arg(number.to_string()))? {
            Reply::Ok => _ = databases.insert(number),
            Reply::Error(text) if text.contains("needs level") || text.contains("out of range") => break,
            reply if is_hidden(&reply) => bail!(RESTRICTED),
            other => return Err(unexpected(other)),
        }
    }
    Ok(databases)
}

fn read_database(
    mut server: Requests,
    (address, info): (&Address, &str),
    allows_changes: bool,
    intake: &mut Intake,
) -> Result<()> {
    if matches!(server.call(Command::new("FUNCTION").arg("LIST"))?, Reply::Array(all) if !all.is_empty()) {
        intake.unsupported_beside_keys(Unsupported::Functions("see FUNCTION LIST".into()));
    }
    let mut share =
        if is_skein(info) && server.database == 0 { possible_share(&mut server, address)? } else { None };
    let mut scan = Scan {
        has_deadlines: server.knows("PEXPIRETIME")?,
        has_field_deadlines: server.knows("HPEXPIRETIME")? && !is_below_level_4(&mut server)?,
        has_member_deadlines: server.knows("SPEXPIRETIME")?,
        allows_changes,
        server,
        intake,
    };
    let mut cursor = Some(Bytes::from("0"));
    while let Some(from) = cursor {
        let keys;
        (cursor, keys) =
            page(scan.server.call(Command::new("SCAN").arg(from).arg("COUNT").integer(KEYS_PER_PAGE))?)?;
        share = share.filter(|(slots, _)| {
            keys.iter().all(|key| slots.iter().any(|range| range.contains(&slot_of(key).into())))
        });
        keys.chunks(KEYS_PER_PAGE as usize).try_for_each(|keys| scan.keys(keys))?;
    }
    let Some((_, port)) = share else { return Ok(()) };
    bail!("{ONLY_A_SHARE}, {port}")
}

/// Reads `db0:keys=12,…`.
fn database_size(line: &str) -> Option<(u64, u64)> {
    let (number, rest) = line.strip_prefix("db")?.split_once(":keys=")?;
    Some((number.parse().ok()?, rest.split(',').next()?.parse().ok()?))
}

type Share = (Vec<RangeInclusive<i64>>, i64);

/// The slots and the client port of a Skein node, if `address` may lead to its other port, where `SCAN` covers only those slots.
fn possible_share(server: &mut Requests, address: &Address) -> Result<Option<Share>> {
    if let Reply::Array(bounds) = server.call(Command::new("CLUSTER").arg("MYSHARE"))? {
        if bounds != [Reply::Integer(0), Reply::Integer((skein_data::SLOTS - 1).into())] {
            bail!("{ONLY_A_SHARE}");
        }
        return Ok(None);
    }
    // A release without that command cannot move slots.
    let id = server.call(Command::new("CLUSTER").arg("MYID"))?;
    let ranges = items(server.call(Command::new("CLUSTER").arg("SLOTS").arg("STANDALONE"))?)?;
    let own_port = |node: &Reply| match node {
        Reply::Array(node) if node.get(2) == Some(&id) => integer(node[1].clone()).ok(),
        _ => None,
    };
    let (mut slots, mut client_port) = (Vec::new(), None);
    for range in &ranges {
        if let Reply::Array(range) = range
            && let [Reply::Integer(first), Reply::Integer(last), nodes @ ..] = &range[..]
            && let Some(port) = nodes.iter().find_map(own_port)
        {
            slots.push(*first..=*last);
            client_port = Some(port);
        }
    }
    let Some(port) = client_port else {
        bail!("it is not among the nodes that serve its cluster; give another node")
    };
    Ok((ranges.len() > slots.len() && port != i64::from(address.port)).then_some((slots, port)))
}

struct Scan<'s, 'i> {
    server: Requests<'s>,
    intake: &'s mut Intake<'i>,
    allows_changes: bool,
    /// It tells a key's deadline, and not only what is left until then.
    has_deadlines: bool,
    has_field_deadlines: bool,
    has_member_deadlines: bool,
}

impl Scan<'_, '_> {
    /// Asks for the replies that reading these keys begins with in a few pipelines, and then reads them.
    fn keys(&mut self, keys: &[Bytes]) -> Result<()> {
        self.server.prefetch(keys.iter().map(|key| Command::new("TYPE").arg(key)))?;
        let typed =
            |key| Some((key, value_type(self.server.peek(&Command::new("TYPE").arg(key))?).ok()??.ok()?));
        let typed: Vec<_> = keys.iter().filter_map(typed).collect();
        self.server.prefetch(typed.iter().map(|&(key, value_type)| first_page(key, value_type)))?;
        let lifetimes = |&(key, value_type): &(&Bytes, _)| {
            self.inner_deadlines(key, value_type, &[Bytes::new()])?;
            self.inner_deadlines(
                key,
                value_type,
                &page(self.server.peek(&first_page(key, value_type))?).ok()?.1,
            )
        };
        self.server.prefetch(Vec::from_iter(typed.iter().filter_map(lifetimes)))?;
        // What is left of a lifetime must be turned into a deadline at once.
        let ask = |key| Command::new(if self.has_deadlines { "PEXPIRETIME" } else { "PTTL" }).arg(key);
        self.server.prefetch(keys.iter().map(ask))?;
        let mut deadlines = Vec::new();
        for key in keys {
            deadlines.push(match integer(self.server.call(ask(key))?)? {
                -1 => None,
                left_ms @ 0.. if !self.has_deadlines => {
                    Some(self.intake.clock.now_ms().saturating_add(left_ms))
                }
                // For a key that has gone this is -2, which has passed.
                deadline_ms => Some(deadline_ms),
            });
        }
        for (key, deadline_ms) in keys.iter().zip(deadlines) {
            let mut readings = (1..=MAX_READINGS).map(|count| (count, self.key(key, deadline_ms)));
            let last =
                readings.find(|(count, read)| *count == MAX_READINGS || !read.as_ref().is_err_and(is_change));
            last.expect("the last reading is taken")
                .1
                .with_context(|| format!("at the key {}", quoted(key)))?;
        }
        self.server.forget();
        Ok(())
    }

    fn key(&mut self, key: &[u8], deadline_ms: Option<i64>) -> Result<()> {
        self.intake.begin_key(self.server.database, key)?;
        match value_type(self.server.call(Command::new("TYPE").arg(key))?)? {
            None => {}
            Some(Ok(ValueType::String)) => self.string(key)?,
            Some(Ok(ValueType::List)) => self.list(key)?,
            Some(Ok(table @ (ValueType::Hash | ValueType::Set | ValueType::SortedSet))) => {
                self.table(key, table)?
            }
            Some(Ok(ValueType::Stream)) => self.stream(key)?,
            Some(Err(what)) => self.intake.unsupported(what)?,
        }
        Ok(self.intake.end_key(deadline_ms)?)
    }

    fn string(&mut self, key: &[u8]) -> Result<()> {
        let reply = match self.server.call(first_page(key, ValueType::String))? {
            // `GETRANGE` does not tell an empty string from a missing key.
            Reply::String(value) if value.is_empty() => self.server.call(Command::new("GET").arg(key))?,
            other => other,
        };
        if reply != Reply::Nil {
            self.intake.element(Element::String(Blob::new(&string(reply)?)))?;
        }
        Ok(())
    }

    fn list(&mut self, key: &[u8]) -> Result<()> {
        let take = |intake: &mut Intake, start, item| {
            intake.element(Element::Item(Blob::new(&string(item)?)))?;
            Ok(Some(start + 1))
        };
        self.sequence(0, |start, count| list_page(key, start, count), take)
    }

    fn stream(&mut self, key: &[u8]) -> Result<()> {
        let take = |intake: &mut Intake, _, entry| {
            let (id, words) = stream_entry(entry)?;
            intake.element(Element::Entry(id, words))?;
            Ok(id.next())
        };
        self.sequence(StreamId::MIN, |start, count| stream_page(key, start, count), take)?;
        let (counters, has_groups) =
            stream_info(self.server.call(Command::new("XINFO").arg("STREAM").arg(key))?)?;
        if has_groups {
            self.groups(key)?;
        }
        Ok(self.intake.element(Element::of_counters(counters))?)
    }

    fn groups(&mut self, key: &[u8]) -> Result<()> {
        let page = |known: &[GroupInfo]| ask_some_groups(key, known.len() as i64, NAMES_PER_PAGE);
        self.listing(ask_groups(key), page, group_replies::groups)?
            .into_iter()
            .try_for_each(|group| self.group(key, group))
    }

    /// Lists the pending entries of the whole group. Asking for each consumer's would miss those that have none, or change theirs meanwhile.
    fn group(
        &mut self,
        key: &[u8],
        GroupInfo { name: group, position, pending, .. }: GroupInfo,
    ) -> Result<()> {
        let clock = self.intake.clock;
        let page = |known: &[(Blob, u64)]| {
            ask_some_consumers([key, &group], known.last().map(|(name, _)| name), NAMES_PER_PAGE)
        };
        let read = |reply| group_replies::consumers(reply, clock.now_ms());
        let listed = self.listing(ask_consumers(key, &group), page, read)?;
        let mut consumers =
            BTreeMap::from_iter(listed.into_iter().map(|(name, seen_ms)| (name, (seen_ms, Vec::new()))));
        let mut count = 0;
        let take = |_: &mut Intake, _, item| {
            let (consumer, entry) = pending_entry(item, clock.now_ms())?;
            consumers.entry(consumer).or_default().1.push(entry);
            count += 1;
            Ok(entry.id.next())
        };
        self.sequence(StreamId::MIN, |first, count| ask_pending([key, &group], first, count), take)?;
        if count < pending && !self.allows_changes {
            let name = quoted(&group);
            let text = format!(
                "the group {name} has {pending} pending entries, and lists {count}. {STOP_ITS_WRITERS}"
            );
            bail!(io::Error::new(BROKEN_VALUE, text));
        }
        let mut add = |part: GroupPart| self.intake.element(Element::Group(group.clone(), part.into()));
        add(GroupPart::Position(position))?;
        for (name, (seen_ms, entries)) in consumers {
            add(GroupPart::Consumer { name: name.clone(), seen_ms })?;
            entries.into_iter().try_for_each(|entry| add(GroupPart::Pending(name.clone(), entry)))?;
        }
        Ok(())
    }

    /// Lists groups or consumers with one command, or else by a `page` after those that are known.
    fn listing<T>(
        &mut self,
        whole: Command,
        page: impl Fn(&[T]) -> Command,
        read: impl Fn(Reply) -> Result<Vec<T>>,
    ) -> Result<Vec<T>> {
        let reply = self.server.call(whole)?;
        if !is_over_a_limit(&reply) {
            return read(reply);
        }
        let mut all = Vec::new();
        loop {
            let some = read(self.server.call(page(&all))?).map_err(|error| match is_change(&error) {
                true => error,
                false => error.context(NO_PAGES),
            })?;
            let is_last = (some.len() as i64) < NAMES_PER_PAGE;
            all.extend(some);
            if is_last {
                return Ok(all);
            }
        }
    }

    /// Reads the pages of a list, a stream or a group. `take` takes the item at a place, and tells the place after it.
    fn sequence<Place: Copy>(
        &mut self,
        mut start: Place,
        page: impl Fn(Place, i64) -> Command,
        mut take: impl FnMut(&mut Intake, Place, Reply) -> Result<Option<Place>>,
    ) -> Result<()> {
        let mut count = ELEMENTS_PER_PAGE;
        loop {
            let items = match self.server.call(page(start, count))? {
                reply if is_over_a_limit(&reply) && count > 1 => {
                    count /= 2;
                    continue;
                }
                reply => items(reply)?,
            };
            let is_last = (items.len() as i64) < count;
            for item in items {
                let Some(next) = take(self.intake, start, item)? else { return Ok(()) };
                start = next;
            }
            if is_last {
                return Ok(());
            }
        }
    }

    fn table(&mut self, key: &[u8], value_type: ValueType) -> Result<()> {
        let mut cursor = Some(Bytes::from("0"));
        while let Some(from) = cursor {
            let words;
            (cursor, words) = page(self.server.call(table_page(key, value_type, &from))?)?;
            let asked = self.inner_deadlines(key, value_type, &words);
            let times =
                asked.map(|command| items(self.server.call(command)?)).transpose()?.unwrap_or_default();
            for (at, element) in words.chunks(words_per_element(value_type)).enumerate() {
                let deadline_ms = match times.get(at) {
                    // It has gone since the page was read.
                    Some(Reply::Integer(-2)) => continue,
                    Some(&Reply::Integer(time_ms @ 0..)) => Some(time_ms),
                    _ => None,
                };
                if value_type == ValueType::Set && deadline_ms.is_some() {
                    return Ok(self.intake.unsupported(Unsupported::FieldLifetimes)?);
                }
                self.intake.element(match (value_type, element) {
                    (ValueType::Set, [member]) => Element::Member(Blob::new(member)),
                    (ValueType::Hash, [name, value]) => {
                        Element::of_field(Blob::new(name), Blob::new(value), deadline_ms)
                    }
                    (_, [member, score]) => Element::Scored(Blob::new(member), parse_score(score)?),
                    _ => bail!("it gives a name without a value"),
                })?;
            }
        }
        Ok(())
    }

    /// Asks for the deadlines of the fields or members in a page, if they can have any.
    fn inner_deadlines(&self, key: &[u8], value_type: ValueType, words: &[Bytes]) -> Option<Command> {
        let (command, option) = match value_type {
            _ if words.is_empty() => return None,
            ValueType::Hash if self.has_field_deadlines => ("HPEXPIRETIME", "FIELDS"),
            ValueType::Set if self.has_member_deadlines => ("SPEXPIRETIME", "MEMBERS"),
            _ => return None,
        };
        let names = words.iter().step_by(words_per_element(value_type));
        let command = Command::new(command).arg(key).arg(option).integer(names.len() as i64);
        Some(names.fold(command, Command::arg))
    }
}

/// Such a Skein knows the commands for fields' deadlines, and has none.
fn is_below_level_4(server: &mut Requests) -> Result<bool> {
    let ask = ["", "FIELDS", "1", ""].iter().fold(Command::new("HPEXPIRETIME"), Command::arg);
    Ok(matches!(server.call(ask)?, Reply::Error(text) if text.contains("needs level")))
}

/// Skein limits the size and the cost of a read.
fn is_over_a_limit(reply: &Reply) -> bool {
    matches!(reply, Reply::Error(text) if text.contains(" is too "))
}

/// Whether the key has gone or got another type, or a table that was resized has given a member twice.
fn is_change(error: &anyhow::Error) -> bool {
    match error.downcast_ref::<io::Error>() {
        Some(error) => error.kind() == BROKEN_VALUE,
        None => ["WRONGTYPE", "no such key", "NOGROUP"].iter().any(|words| error.to_string().contains(words)),
    }
}

fn words_per_element(value_type: ValueType) -> usize {
    if value_type == ValueType::Set { 1 } else { 2 }
}

fn first_page(key: &[u8], value_type: ValueType) -> Command {
    match value_type {
        // One byte more than Skein can hold is enough to tell.
        ValueType::String => Command::new("GETRANGE").arg(key).integer(0).integer(MAX_VALUE_BYTES as i64),
        ValueType::List => list_page(key, 0, ELEMENTS_PER_PAGE),
        ValueType::Stream => stream_page(key, StreamId::MIN, ELEMENTS_PER_PAGE),
        table => table_page(key, table, b"0"),
    }
}

fn list_page(key: &[u8], start: i64, count: i64) -> Command {
    Command::new("LRANGE").arg(key).integer(start).integer(start + count - 1)
}

fn stream_page(key: &[u8], start: StreamId, count: i64) -> Command {
    Command::new("XRANGE").arg(key).arg(start.to_string()).arg("+").arg("COUNT").integer(count)
}

fn table_page(key: &[u8], value_type: ValueType, cursor: &[u8]) -> Command {
    let name = match value_type {
        ValueType::Hash => "HSCAN",
        ValueType::Set => "SSCAN",
        _ => "ZSCAN",
    };
    Command::new(name).arg(key).arg(cursor).arg("COUNT").integer(ELEMENTS_PER_PAGE)
}

/// Reads the reply to `TYPE`. `None` if the key has gone.
fn value_type(reply: Reply) -> Result<Option<Result<ValueType, Unsupported>>> {
    match reply {
        Reply::Status(name) if name == "none" => Ok(None),
        // The name of a module's type always has nine letters.
        Reply::Status(name) if name.len() == 9 => Ok(Some(Err(Unsupported::Module(name)))),
        Reply::Status(name) => Ok(Some(type_named(&name))),
        other => Err(unexpected(other)),
    }
}

/// Reads the reply to a scan: the next cursor unless it has ended, and the words.
fn page(reply: Reply) -> Result<(Option<Bytes>, Vec<Bytes>)> {
    let [cursor, words] = pair(reply)?;
    Ok((Some(string(cursor)?).filter(|cursor| cursor != "0"), strings(words)?))
}
