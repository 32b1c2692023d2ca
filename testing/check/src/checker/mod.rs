//! Checks a history against the promises. Each checker is a pure function of the history.

mod answers;
mod bookings;
mod hashes;
mod holds;
mod lists;
mod logs;
mod queues;
#[cfg(test)]
mod tests;
mod tickets;
mod violation;

pub use self::violation::Violation;
use crate::history::Operation;
pub use lists::elle_history;
pub use logs::check_log;

pub fn check(operations: &[Operation]) -> Vec<Violation> {
    [
        answers::check,
        lists::check,
        bookings::check,
        holds::check,
        hashes::check,
        queues::check,
        tickets::check,
    ]
    .iter()
    .flat_map(|check| check(operations))
    .collect()
}
