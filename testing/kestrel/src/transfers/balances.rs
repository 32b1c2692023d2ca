//! What an account can have held at some moment of a request, by the clients' record of the committed transfers.
//!
//! A transfer that was answered before the request was sent must show, one that was sent after it was answered must
//! not, and any other is *concurrent*: it may show or not, but on all of its accounts or on none.

use std::ops::RangeInclusive;

use super::accounts::Account;
use super::record::{Outcome, Read, Write};
use crate::clock::Micros;

/// Every subset of a read's concurrent transfers is tried, if there are no more than this.
const MAX_CONCURRENT: usize = 8;
/// How many of an account's transfers are looked through to find those.
const MAX_SCANNED: usize = 64;

type Span = RangeInclusive<Micros>;

pub(super) struct Balances<'a> {
    opening: i64,
    writes: &'a [Write],
    accounts: Vec<History>,
}

/// One account's committed transfers, in the order in which they were sent, and in which they were answered.
#[derive(Default)]
struct History {
    sent: Vec<Entry>,
    answered: Vec<Entry>,
}

struct Entry {
    at_us: Micros,
    write: u32,
    /// Of this transfer and those before it.
    sums: Sums,
}

#[derive(Clone, Copy, Default)]
struct Sums {
    credits: i64,
    debits: i64,
    count: usize,
}

fn sums(entries: &[Entry], is_early: impl Fn(Micros) -> bool) -> Sums {
    entries[..entries.partition_point(|entry| is_early(entry.at_us))]
        .last()
        .map_or_else(Sums::default, |last| last.sums)
}

impl<'a> Balances<'a> {
    pub fn new(opening: i64, accounts: usize, writes: &'a [Write]) -> Self {
        let mut accounts: Vec<_> = (0..accounts).map(|_| History::default()).collect();
        for (index, write) in (0..).zip(writes).filter(|(_, write)| write.outcome == Outcome::Committed) {
            for (account, change) in write.operation.changes() {
                let sums = Sums { credits: change.max(0), debits: (-change).max(0), count: 1 };
                let History { sent, answered } = &mut accounts[account as usize];
                sent.push(Entry { at_us: write.sent_us, write: index, sums });
                answered.push(Entry { at_us: write.answered_us, write: index, sums });
            }
        }
        for entries in accounts.iter_mut().flat_map(|history| [&mut history.sent, &mut history.answered]) {
            entries.sort_unstable_by_key(|entry| entry.at_us);
            let mut total = Sums::default();
            for Entry { sums, .. } in entries {
                total.credits += sums.credits;
                total.debits += sums.debits;
                total.count += 1;
                *sums = total;
            }
        }
        Self { opening, writes, accounts }
    }

    /// The transfers that must show, and those that may.
    fn around(&self, account: Account, span: &Span) -> (Sums, Sums) {
        let History { sent, answered } = &self.accounts[account as usize];
        (sums(answered, |at_us| at_us < *span.start()), sums(sent, |at_us| at_us <= *span.end()))
    }

    pub fn closing(&self, account: Account) -> i64 {
        let all = sums(&self.accounts[account as usize].sent, |_| true);
        self.opening + all.credits - all.debits
    }

    pub fn possible(&self, account: Account, span: &Span) -> RangeInclusive<i64> {
        let (must, may) = self.around(account, span);
        self.opening + must.credits - may.debits..=self.opening + may.credits - must.debits
    }

    pub fn can_have_changed(&self, account: Account, span: &Span) -> bool {
        let (must, may) = self.around(account, span);
        may.count > must.count
    }

    /// Whether some of the concurrent transfers, each taken whole, give exactly what `read` saw. `None` if there are
    /// too many to try.
    pub fn explain(&self, read: &Read) -> Option<bool> {
        let (span, accounts) = (read.sent_us..=read.answered_us, read.operation.accounts());
        let (mut concurrent, mut unexplained) = (Vec::new(), read.balances);
        for (&account, rest) in accounts.iter().zip(&mut unexplained) {
            let (must, may) = self.around(account, &span);
            let count = Some(may.count - must.count).filter(|&count| count <= MAX_CONCURRENT)?;
            let latest = self.accounts[account as usize].sent[..may.count].iter().rev().take(MAX_SCANNED);
            let open = latest.filter(|entry| self.writes[entry.write as usize].answered_us >= read.sent_us);
            let before = concurrent.len();
            concurrent.extend(open.take(count).map(|entry| entry.write));
            if concurrent.len() < before + count {
                return None;
            }
            *rest -= self.opening + must.credits - must.debits;
        }
        concurrent.sort_unstable();
        concurrent.dedup();
        let rest = &mut unexplained[..accounts.len()];
        (concurrent.len() <= MAX_CONCURRENT).then(|| self.subset_gives(&concurrent, accounts, rest))
    }

    fn subset_gives(&self, writes: &[u32], accounts: &[Account], rest: &mut [i64]) -> bool {
        let Some((&first, others)) = writes.split_first() else { return rest.iter().all(|&rest| rest == 0) };
        let shift = |rest: &mut [i64], sign: i64| {
            for (account, change) in self.writes[first as usize].operation.changes() {
                if let Some(position) = accounts.iter().position(|&read| read == account) {
                    rest[position] += sign * change;
                }
            }
        };
        if self.subset_gives(others, accounts, rest) {
            return true;
        }
        shift(rest, -1);
        let found = self.subset_gives(others, accounts, rest);
        shift(rest, 1);
        found
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::NEVER;
    use crate::transfers::traffic::{Kind, Operation};

    #[test]
    fn a_concurrent_transfer_shows_on_both_accounts_or_on_neither() {
        let transfer = |amount, sent_us, answered_us| Write {
            operation: Operation::new(Kind::Transfer, &[0, 1], amount),
            token: 0,
            sent_unix_ms: 0,
            read_us: NEVER,
            sent_us,
            refused_us: NEVER,
            answered_us,
            has_lost_copy: false,
            outcome: Outcome::Committed,
        };
        let writes = [transfer(5, 0, 25), transfer(1, 1, 9), transfer(2, 21, 30)];
        let balances = Balances::new(100, 2, &writes);
        assert_eq!(
            (balances.possible(0, &(10..=20)), balances.possible(1, &(10..=20))),
            (94..=99, 101..=106)
        );

        let operation = Operation::new(Kind::Read, &[0, 1], 0);
        let explain = |payer, payee| {
            let seen = [payer, payee, 0, 0, 0, 0, 0, 0];
            balances.explain(&Read { operation, balances: seen, sent_us: 10, answered_us: 20 })
        };
        assert_eq!([explain(99, 101), explain(94, 106)], [Some(true); 2]);
        assert_eq!([explain(94, 101), explain(99, 106), explain(97, 103)], [Some(false); 3]);
    }
}
