//! The commands that write a key.

use skein_client::{Command, Transaction};
use skein_data::ValueType;
use skein_rdb::Element;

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
        true if !is_string => transaction.set(&entry.name, "").command(Command::new("DEL").key(&entry.name)),
        true => transaction,
    };
    match entry.expires_at_ms {
        _ if is_string => transaction.command(expiring(add(entry, piece), entry)),
        Some(deadline_ms) => transaction
            .command(add(entry, piece))
            .command(Command::new("PEXPIREAT").key(&entry.name).integer(deadline_ms)),
        None => transaction.command(add(entry, piece)),
    }
}

/// Gives a `SET` the entry's deadline.
pub(super) fn expiring(set: Command, entry: &Entry) -> Command {
    entry.expires_at_ms.into_iter().fold(set, |set, deadline_ms| set.arg("PXAT").integer(deadline_ms))
}

pub(super) fn add(entry: &Entry, piece: &[Element]) -> Command {
    let name = match entry.value_type() {
        ValueType::String => "SET",
        ValueType::List => "RPUSH",
        ValueType::Set => "SADD",
        ValueType::SortedSet => "ZADD",
        ValueType::Hash => "HSET",
        ValueType::Stream => unreachable!("no reader gives a stream"),
    };
    piece.iter().fold(Command::new(name).key(&entry.name), |command, element| match element {
        Element::String(word) | Element::Item(word) | Element::Member(word) => command.arg(word),
        Element::Scored(member, score) => command.arg(format!("{:e}", score.get())).arg(member),
        Element::Field(name, value) => command.arg(name).arg(value),
    })
}
