//! The commands that write a key.

use skein_client::{Command, Transaction};
use skein_data::{GroupPosition, PendingEntry, ValueType};
use skein_rdb::{Element, GroupPart};

use super::marker::marker_of;
use crate::staging::Entry;

/// Makes the key from its first piece. Unless it `replaces`, the transaction is declined if the key exists.
pub(super) fn create(
    transaction: Transaction,
    entry: &Entry,
    piece: &[Element],
    replaces: bool,
) -> Transaction {
    let is_string = entry.value_type() == ValueType::String;
    let transaction = match replaces {
        // What an interrupted import had written of it may have ended.
        false if entry.has_timed_fields => {
            transaction.require_absent(&entry.name).command(Command::new("DEL").key(marker_of(&entry.name)))
        }
        false => transaction.require_absent(&entry.name),
        // `DEL` would read the old value, and `SET` does not. Only a new hash table still does, for its seed.
        true if !is_string => transaction
            .set(&entry.name, "")
            .command(Command::new("DEL").key(&entry.name).key(marker_of(&entry.name))),
        true => transaction,
    };
    begin(transaction, entry, piece)
}

/// Adds a piece to a key that may not exist, and gives that its deadline.
pub(super) fn begin(transaction: Transaction, entry: &Entry, piece: &[Element]) -> Transaction {
    let transaction = add(transaction, entry, piece);
    match entry.expires_at_ms.filter(|_| entry.value_type() != ValueType::String) {
        Some(deadline_ms) => {
            transaction.command(Command::new("PEXPIREAT").key(&entry.name).integer(deadline_ms))
        }
        None => transaction,
    }
}

/// Has the key of a `SET` end with the entry.
pub(super) fn expiring(set: Command, entry: &Entry) -> Command {
    entry.ends_at_ms().into_iter().fold(set, |set, deadline_ms| set.arg("PXAT").integer(deadline_ms))
}

pub(super) fn add(transaction: Transaction, entry: &Entry, piece: &[Element]) -> Transaction {
    let all_in = |name| piece.iter().fold(Command::new(name).key(&entry.name), with_words);
    let command = match entry.value_type() {
        ValueType::String => expiring(all_in("SET"), entry),
        ValueType::List => all_in("RPUSH"),
        ValueType::Set => all_in("SADD"),
        ValueType::SortedSet => all_in("ZADD"),
        ValueType::Hash => all_in("HSET"),
        ValueType::Stream => return add_to_stream(transaction, entry, piece),
    };
    let limit = |element: &Element| {
        let Element::TimedField(name, _, deadline_ms) = element else { return None };
        Some(
            Command::new("HPEXPIREAT")
                .key(&entry.name)
                .integer(*deadline_ms)
                .arg("FIELDS")
                .arg("1")
                .arg(name),
        )
    };
    piece.iter().filter_map(limit).fold(transaction.command(command), Transaction::command)
}

fn add_to_stream(transaction: Transaction, entry: &Entry, piece: &[Element]) -> Transaction {
    let on_key = |name| Command::new(name).key(&entry.name);
    // An empty stream is made by adding an entry that is trimmed at once.
    let empty =
        (entry.count == 1).then(|| ["MAXLEN", "0", "0-1", "", ""].iter().fold(on_key("XADD"), Command::arg));
    let name = |element: &Element| if matches!(element, Element::Counters(_)) { "XSETID" } else { "XADD" };
    let command = |run: &[Element]| match &run[0] {
        Element::Group(group, part) => add_to_group(&entry.name, group, part, run),
        element => with_words(on_key(name(element)), element),
    };
    empty
        .into_iter()
        .chain(piece.chunk_by(|_, next| pending(next).is_some()).map(command))
        .fold(transaction, Transaction::command)
}

pub(super) fn pending(element: &Element) -> Option<&PendingEntry> {
    let Element::Group(_, part) = element else { return None };
    if let GroupPart::Pending(_, entry) = &**part { Some(entry) } else { None }
}

/// Writes a `run` of elements: its `first` part, and the pending entries that follow that.
fn add_to_group(key: &[u8], group: &[u8], first: &GroupPart, run: &[Element]) -> Command {
    let on_group = |subcommand| Command::new("XGROUP").arg(subcommand).key(key).arg(group);
    let command = match first {
        GroupPart::Position(GroupPosition { last_id, entries_read }) => {
            let create = on_group("CREATE").arg(last_id.to_string()).arg("MKSTREAM");
            create.arg("ENTRIESREAD").integer(entries_read.map_or(-1, |count| count as i64))
        }
        GroupPart::Consumer { name, seen_ms } => {
            on_group("RESTORE").arg(name).arg("SEEN").integer(*seen_ms as i64)
        }
        GroupPart::Pending(consumer, _) => on_group("RESTORE").arg(consumer),
    };
    run.iter().filter_map(pending).fold(command, |command, entry| {
        command.arg(entry.id.to_string()).integer(entry.delivered_ms as i64).integer(entry.deliveries as i64)
    })
}

fn with_words(command: Command, element: &Element) -> Command {
    let command = match element {
        Element::Scored(_, score) => command.arg(format!("{:e}", score.get())),
        Element::Entry(id, _) => command.arg(id.to_string()),
        Element::Counters(counters) => command
            .arg(counters.last_id.to_string())
            .arg("ENTRIESADDED")
            .arg(counters.entries_added.to_string())
            .arg("MAXDELETEDID")
            .arg(counters.max_deleted_id.to_string()),
        _ => command,
    };
    element.strings().fold(command, Command::arg)
}
