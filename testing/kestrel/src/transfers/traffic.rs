//! The requests, and when they arrive.

use fastrand::Rng;

use super::accounts::{Account, Accounts};
use super::workload::{MAX_WIDTH, Stream, stream};
use super::{Plan, Workload};
use crate::clock::Micros;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    /// One `MGET`.
    Read,
    /// `REQUIRE … GE` for each payer, and an `ADD` for each account.
    Transfer,
    /// An `MGET`, and then a guarded `SET` for each account.
    Optimistic,
}

/// What one request is to do.
#[derive(Clone, Copy, Debug)]
pub(super) struct Operation {
    pub kind: Kind,
    pub amount: u8,
    width: u8,
    accounts: [Account; MAX_WIDTH],
}

impl Operation {
    pub fn new(kind: Kind, accounts: &[Account], amount: u8) -> Self {
        let mut operation = Self { kind, amount, width: accounts.len() as u8, accounts: [0; MAX_WIDTH] };
        operation.accounts[..accounts.len()].copy_from_slice(accounts);
        operation
    }

    fn draw(workload: &Workload, accounts: &Accounts, rng: &mut Rng) -> Self {
        let (mut chosen, mut width) = ([0; MAX_WIDTH], 0);
        while width < workload.width.into() {
            chosen[width] = accounts.draw(rng);
            width += usize::from(!chosen[..width].contains(&chosen[width]));
        }
        let kind = match (rng.f64() < workload.reads, rng.f64() < workload.optimistic) {
            (true, _) => Kind::Read,
            (_, true) => Kind::Optimistic,
            _ => Kind::Transfer,
        };
        Self::new(kind, &chosen[..width], rng.u8(1..=10))
    }

    /// They are all different.
    pub fn accounts(&self) -> &[Account] {
        &self.accounts[..self.width.into()]
    }

    /// What a transfer adds to each account. The first half pay the amount, and the rest get it. If that leaves one
    /// more to be paid, the first pays twice.
    pub fn changes(&self) -> impl Iterator<Item = (Account, i64)> + Clone {
        let (width, amount) = (i64::from(self.width), i64::from(self.amount));
        self.accounts().iter().zip(0..).map(move |(&account, position)| match position {
            0 => (account, -amount * (1 + width % 2)),
            _ if position < width / 2 => (account, -amount),
            _ => (account, amount),
        })
    }

    /// The payers, and what each must have.
    pub fn debits(&self) -> impl Iterator<Item = (Account, i64)> {
        self.changes().filter(|&(_, change)| change < 0).map(|(account, change)| (account, -change))
    }
}

/// One driver's Poisson arrivals, of `drivers` that share the rate.
pub(super) fn arrivals<'a>(
    plan: &'a Plan,
    accounts: &'a Accounts,
    driver: usize,
    drivers: usize,
) -> impl Iterator<Item = (Micros, Operation)> + 'a {
    let (mut rng, mut due_us) = (stream(plan.seed, Stream::Driver(driver)), 0.0);
    let surge_us = plan.surge().map_or(0..0, |fault| fault.span_us());
    std::iter::from_fn(move || {
        let rate = if surge_us.contains(&(due_us as Micros)) { plan.peak_rate() } else { plan.rate.into() };
        due_us -= (1.0 - rng.f64()).ln() * 1e6 * drivers as f64 / rate;
        let is_in_run = due_us < plan.duration_us().into();
        is_in_run.then(|| (due_us as Micros, Operation::draw(&plan.workload, accounts, &mut rng)))
    })
}
