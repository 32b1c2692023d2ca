//! The commands that write a key.

use skein_client::{Command, Transaction};
use skein_data::ValueType;
use skein_rdb::Element;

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
        false => transaction.require_absent(&entry.name),
        // `DEL` would read the old value, and a batch of large ones would cost too much. `SET` reads nothing.
        true if !is_string => transaction
            .set(&entry.name, "")
            .command(Command::new("DEL").key(&entry.name).key(marker_of(&entry.name))),
        true => transaction,
    };
    let transaction = add(transaction, entry, piece);
    match entry.expires_at_ms.filter(|_| !is_string) {
        Some(deadline_ms) => {
            transaction.command(Command::new("PEXPIREAT").key(&entry.name).integer(deadline_ms))
        }
        None => transaction,
    }
}

/// Gives a `SET` the entry's deadline.
pub(super) fn expiring(set: Command, entry: &Entry) -> Command {
    entry.expires_at_ms.into_iter().fold(set, |set, deadline_ms| set.arg("PXAT").integer(deadline_ms))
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
    transaction.command(command)
}

fn add_to_stream(transaction: Transaction, entry: &Entry, piece: &[Element]) -> Transaction {
    let on_key = |name| Command::new(name).key(&entry.name);
    // An empty stream is made by adding an entry that is trimmed at once.
    let empty =
        (entry.count == 1).then(|| ["MAXLEN", "0", "0-1", "", ""].iter().fold(on_key("XADD"), Command::arg));
    let name = |element: &Element| if matches!(element, Element::Counters(_)) { "XSETID" } else { "XADD" };
    let commands = piece.iter().map(|element| with_words(on_key(name(element)), element));
    empty.into_iter().chain(commands).fold(transaction, Transaction::command)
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
