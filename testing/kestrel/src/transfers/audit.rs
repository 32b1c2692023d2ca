//! Checking the clients' record against itself and against the database.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use serde::Serialize;
use skein_client::{Client, ClusterMap, Error as ClientError, Token};
use tokio::time::{Instant, sleep, timeout_at};

use super::Plan;
use super::accounts::{Account, Accounts, KEYS_PER_BATCH};
use super::balances::Balances;
use super::record::{Outcome, Read, Record, Write};
use crate::Error;
use crate::record::{Findings, Violation};
use crate::threads::{batches, block_on};
use crate::workload::parse;

/// Of the tokens whose outcome the clients know, this many that had a lost copy are asked about again, and as many others.
const SAMPLED_TOKENS: usize = 5_000;
const QUESTIONS_IN_FLIGHT: usize = 512;

/// How much the audit looked at, and what it found.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Checked {
    /// The violations, and the number of accounts that were read back.
    #[serde(flatten)]
    pub findings: Findings,
    /// Tokens that were given up without an outcome, and settled with `OUTCOME`.
    pub tokens_settled: u64,
    /// Tokens whose known outcome was compared with what `OUTCOME` says.
    pub tokens_compared: u64,
    /// Reads that were held to the least and the most that each account can have had.
    pub reads_bounded: u64,
    /// Those of them that had so few concurrent transfers that they were checked exactly.
    pub reads_exact: u64,
}

/// Also fills in the outcomes that the clients did not wait for.
pub(super) fn audit(
    plan: &Plan,
    accounts: &Accounts,
    map: &ClusterMap,
    record: &mut Record,
) -> Result<Checked, Error> {
    let mut checked = Checked { findings: std::mem::take(&mut record.findings), ..Checked::default() };
    let closing = block_on(async {
        let client = Client::new(map.clone());
        let is_settled = check_tokens(&client, accounts, &mut record.writes, plan.drain, &mut checked).await;
        Ok(if is_settled { read_back(&client, accounts, plan.drain).await } else { None })
    })?;
    let Some(closing) = closing else {
        // Without every outcome, nothing can be said of any balance.
        let detail = || format!("the cluster did not answer the audit for {:?}", plan.drain);
        checked.findings.add(Violation::UnknownOutcome, detail);
        return Ok(checked);
    };
    let balances = Balances::new(plan.workload.balance, accounts.count(), &record.writes);
    check_closing(plan, &balances, &closing, &mut checked.findings);
    record.reads.iter().for_each(|read| check_read(&balances, read, &mut checked));
    record.writes.iter().for_each(|write| check_write(&balances, write, &mut checked.findings));
    Ok(checked)
}

/// Repeats a request until it gets something other than a refusal, or `patience` has passed.
async fn insist<T>(patience: Duration, request: impl AsyncFn() -> Result<T, ClientError>) -> Option<T> {
    let deadline = Instant::now() + patience;
    loop {
        match timeout_at(deadline, request()).await.ok()? {
            Err(ClientError::Refused(_)) if Instant::now() < deadline => {
                sleep(Duration::from_millis(50)).await
            }
            result => return result.ok(),
        }
    }
}

/// Settles every token without an outcome, and asks about a sample of the others. Returns whether all were answered.
async fn check_tokens(
    client: &Client,
    accounts: &Accounts,
    writes: &mut [Write],
    patience: Duration,
    checked: &mut Checked,
) -> bool {
    let stride = |has_lost_copy| {
        writes.iter().filter(|write| write.has_lost_copy == has_lost_copy).count().div_ceil(SAMPLED_TOKENS)
    };
    let (strides, mut seen) = ([stride(false), stride(true)], [0, 0]);
    let is_asked = |write: &&mut Write| {
        let class = usize::from(write.has_lost_copy);
        seen[class] += 1;
        write.outcome == Outcome::Unknown || seen[class] % strides[class] == 0
    };
    let ask = async |write: &mut Write| {
        let token =
            Token::restore(accounts.token(write.operation.accounts()[0], write.token), write.sent_unix_ms);
        let (before, has_committed) = (*write, insist(patience, async || client.settle(&token).await).await?);
        if before.outcome == Outcome::Unknown {
            write.outcome = if has_committed { Outcome::Committed } else { Outcome::NotApplied };
        }
        Some((before, has_committed))
    };
    let mut answers =
        stream::iter(writes.iter_mut().filter(is_asked)).map(ask).buffer_unordered(QUESTIONS_IN_FLIGHT);
    while let Some(answer) = answers.next().await {
        let Some((write, has_committed)) = answer else { return false };
        if write.outcome == Outcome::Unknown {
            checked.tokens_settled += 1;
            continue;
        }
        checked.tokens_compared += 1;
        if has_committed != (write.outcome == Outcome::Committed) {
            checked.findings.add(Violation::ChangedOutcome, || format!("OUTCOME contradicts {write:?}"));
        }
    }
    true
}

/// Every account, with its balance if it has one.
async fn read_back(
    client: &Client,
    accounts: &Accounts,
    patience: Duration,
) -> Option<Vec<(Account, Option<i64>)>> {
    let mut closing = Vec::with_capacity(accounts.count());
    let all = (0..accounts.shards()).flat_map(|shard| batches(accounts.on(shard), KEYS_PER_BATCH));
    let read = async |batch: Vec<Account>| {
        let keys = || batch.iter().map(|&account| accounts.key(account));
        let values = insist(patience, async || client.mget(keys()).await).await?;
        Some(batch.into_iter().zip(values.into_iter().map(|value| parse(value.as_ref()))))
    };
    let mut answers = stream::iter(all).map(read).buffer_unordered(accounts.shards().into());
    while let Some(answer) = answers.next().await {
        closing.extend(answer?);
    }
    Some(closing)
}

fn check_closing(
    plan: &Plan,
    balances: &Balances,
    closing: &[(Account, Option<i64>)],
    findings: &mut Findings,
) {
    findings.keys_checked = closing.len() as u64;
    for &(account, found) in closing {
        let expected = balances.closing(account);
        let detail =
            || format!("account {account} holds {found:?}, and its committed transfers give {expected}");
        if found != Some(expected) {
            findings.add(Violation::WrongBalance, detail);
        }
        if found.is_some_and(|found| found < 0) {
            findings.add(Violation::NegativeBalance, detail);
        }
    }
    let total: i128 = closing.iter().filter_map(|&(_, found)| found).map(i128::from).sum();
    let opening = i128::from(plan.workload.balance) * i128::from(plan.workload.accounts);
    if total != opening {
        findings.add(Violation::MoneyNotConserved, || {
            format!("the accounts opened with {opening}, and hold {total}")
        });
    }
}

fn check_read(balances: &Balances, read: &Read, checked: &mut Checked) {
    checked.reads_bounded += 1;
    for (&account, balance) in read.operation.accounts().iter().zip(read.balances) {
        let possible = balances.possible(account, &(read.sent_us..=read.answered_us));
        let detail = || format!("account {account} can have had {possible:?} during {read:?}");
        if balance < 0 {
            return checked.findings.add(Violation::NegativeBalance, detail);
        } else if !possible.contains(&balance) {
            return checked.findings.add(Violation::StaleRead, detail);
        }
    }
    let is_explained = balances.explain(read);
    checked.reads_exact += u64::from(is_explained.is_some());
    if is_explained == Some(false) {
        checked.findings.add(Violation::TornRead, || format!("no set of whole transfers gives {read:?}"));
    }
}

/// Checks that a decline or a conflict can have been true, and that a commit can have been covered.
fn check_write(balances: &Balances, write: &Write, findings: &mut Findings) {
    let Write { operation, read_us, sent_us, answered_us, .. } = *write;
    let possible = |account| balances.possible(account, &(sent_us..=answered_us));
    let has_changed = |&account: &Account| balances.can_have_changed(account, &(read_us..=answered_us));
    let violation = match write.outcome {
        Outcome::Declined(payer) => {
            let is_false = |(account, least)| *possible(account).start() >= least;
            operation.debits().nth(payer.into()).is_some_and(is_false).then_some(Violation::FalseDecline)
        }
        Outcome::Conflict => {
            (!operation.accounts().iter().any(has_changed)).then_some(Violation::FalseDecline)
        }
        Outcome::Committed => {
            let is_overdrawn = |(account, least)| *possible(account).end() < least;
            operation.debits().any(is_overdrawn).then_some(Violation::NegativeBalance)
        }
        Outcome::NotApplied | Outcome::Unknown => None,
    };
    if let Some(violation) = violation {
        findings.add(violation, || format!("the other transfers cannot explain {write:?}"));
    }
}
