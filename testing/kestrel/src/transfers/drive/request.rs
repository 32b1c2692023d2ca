//! One request, as an application with a plain Redis client would make it.

use std::io::ErrorKind;
use std::sync::atomic::Ordering::Relaxed;
use std::time::SystemTime;

use skein_client::{Command, Error, Outcome as Ending, Reply};
use tokio::time::{Instant, sleep, timeout_at};

use super::pool::Lease;
use super::{Driver, scripts};
use crate::clock::Micros;
use crate::record::{NEVER, Violation};
use crate::transfers::record::{Cause, End, FailedExchange, Node, Outcome, Read, Request, Write};
use crate::transfers::traffic::{Kind, Operation};
use crate::transfers::workload::MAX_WIDTH;
use crate::transfers::{Guard, Route};
use crate::workload::{BOUND, parse};

/// `ENFILE` and `EMFILE`.
const OUT_OF_FILES: [i32; 2] = [23, 24];

pub(super) async fn perform(driver: &Driver<'_>, due_us: Micros, operation: Operation) {
    let (started_us, plan) = (driver.clock.now(), driver.plan);
    let node = match plan.workload.route {
        Route::Any => fastrand::usize(..driver.nodes.addresses.len()) as Node,
        Route::Leader => driver.nodes.leaders[usize::from(driver.accounts.shard_of(operation.accounts()[0]))],
    };
    let last = driver.clock.start + plan.duration + plan.drain;
    let own =
        plan.workload.patience.give_up.and_then(|after| driver.clock.instant(due_us).checked_add(after));
    let deadline = own.map_or(last, |own| own.min(last)).into();
    let mut client =
        Client { driver, operation, deadline, node, first_node: None, lease: None, is_resend: false };
    let end = match operation.kind {
        Kind::Read => client.read(false).await.map(|_| End::Read),
        Kind::Optimistic if !plan.workload.scripts => client.read_and_overwrite().await,
        Kind::Transfer | Kind::Optimistic => client.transfer().await,
    };
    driver.counters.answered.fetch_add(end.is_ok().into(), Relaxed);
    let (node, end) = (client.first_node.unwrap_or(node), end.unwrap_or_else(|given_up| given_up));
    let was_sent = client.first_node.is_some();
    let request =
        Request { operation, node, was_sent, due_us, started_us, ended_us: driver.clock.now(), end };
    driver.record.borrow_mut().requests.push(request);
}

/// The error is the way in which the request was given up.
type Persisted<T> = Result<T, End>;

struct Client<'a> {
    driver: &'a Driver<'a>,
    operation: Operation,
    /// Nothing is sent again after this.
    deadline: Instant,
    /// Where the next exchange goes.
    node: Node,
    first_node: Option<Node>,
    lease: Option<Lease<'a>>,
    is_resend: bool,
}

impl Client<'_> {
    async fn transfer(&mut self) -> Persisted<End> {
        let (operation, accounts) = (self.operation, self.driver.accounts);
        let require =
            |(account, least)| Command::new("REQUIRE").arg(accounts.key(account)).arg("GE").integer(least);
        let add = |(account, change)| Command::new("ADD").arg(accounts.key(account)).integer(change);
        let steps = match self.driver.plan.workload.scripts {
            true => vec![scripts::transfer(&operation, accounts)],
            false => operation.debits().map(require).chain(operation.changes().map(add)).collect(),
        };
        Ok(match self.write(steps.into_iter(), NEVER).await? {
            Outcome::Committed => End::Committed,
            _ => End::Declined,
        })
    }

    async fn read_and_overwrite(&mut self) -> Persisted<End> {
        let (operation, accounts, watches) = (self.operation, self.driver.accounts, self.watches());
        let mut conflicts = 0;
        while conflicts < self.driver.plan.workload.rounds {
            let Read { balances, sent_us, .. } = self.read(watches).await?;
            let changes = operation.changes().zip(balances);
            if changes.clone().any(|((_, change), balance)| balance + change < 0) {
                return Ok(End::Declined);
            }
            let guards = changes.clone().filter(|_| !watches).map(|((account, _), balance)| {
                Command::new("REQUIRE").arg(accounts.key(account)).arg("EQ").integer(balance)
            });
            let sets = changes.map(|((account, change), balance)| {
                Command::new("SET").arg(accounts.key(account)).integer(balance + change)
            });
            match self.write(guards.chain(sets), sent_us).await? {
                Outcome::Committed => return Ok(End::Committed),
                Outcome::Conflict => conflicts += 1,
                _ => {}
            }
        }
        Ok(End::Conflict)
    }

    fn watches(&self) -> bool {
        let workload = &self.driver.plan.workload;
        self.operation.kind == Kind::Optimistic && workload.guard == Guard::Watch && !workload.scripts
    }

    async fn read(&mut self, watches: bool) -> Persisted<Read> {
        let (driver, operation) = (self.driver, self.operation);
        let keys = || operation.accounts().iter().map(|&account| driver.accounts.key(account));
        let names = if watches { &["WATCH", "MGET"][..] } else { &["MGET"] };
        let commands = match driver.plan.workload.scripts {
            true => vec![scripts::read(&operation, driver.accounts)],
            false => names.iter().map(|name| keys().fold(Command::new(name), Command::arg)).collect(),
        };
        let (sent_us, reply) = self.persist(&commands, watches).await?;
        let values = reply.clone().into_values().unwrap_or_default();
        let values: Vec<i64> = values.iter().filter_map(|value| parse(value.as_ref())).collect();
        if values.len() != operation.accounts().len() {
            return Err(self.wrong(&reply));
        }
        let mut balances = [0; MAX_WIDTH];
        balances[..values.len()].copy_from_slice(&values);
        let read = Read { operation, balances, sent_us, answered_us: driver.clock.now() };
        driver.record.borrow_mut().reads.push(read);
        Ok(read)
    }

    /// Commits `steps` under a new token, and records what became of it even if it is given up.
    async fn write(&mut self, steps: impl Iterator<Item = Command>, read_us: Micros) -> Persisted<Outcome> {
        let (driver, operation) = (self.driver, self.operation);
        self.lease().await?;
        let token = driver.tokens_made.replace(driver.tokens_made.get() + 1) * driver.drivers as u64
            + driver.index as u64;
        let mut write = Write {
            operation,
            token,
            sent_unix_ms: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
            read_us,
            sent_us: driver.clock.now(),
            refused_us: NEVER,
            answered_us: NEVER,
            has_lost_copy: false,
            outcome: Outcome::NotApplied,
        };
        let opening = [Command::new("MULTI"), self.with_token("ONCE", &write)];
        let block = opening.into_iter().chain(steps).chain([Command::new("EXEC")]);
        let ended = self.resolve(&block.collect::<Vec<_>>(), &mut write).await;
        if ended.is_ok() {
            write.answered_us = driver.clock.now();
        }
        driver.record.borrow_mut().writes.push(write);
        ended.map(|()| write.outcome)
    }

    fn with_token(&self, command: &str, write: &Write) -> Command {
        let name = self.driver.accounts.token(self.operation.accounts()[0], write.token);
        Command::new(command).arg(name).arg("SENT").integer(write.sent_unix_ms as i64)
    }

    /// Sends `block` until its outcome is known.
    async fn resolve(&mut self, block: &[Command], write: &mut Write) -> Persisted<()> {
        loop {
            let cause = match self.exchange(block, false).await? {
                Ok((_, reply)) => {
                    write.outcome = self.outcome_of(&reply).unwrap_or(Outcome::Unknown);
                    return if write.outcome == Outcome::Unknown { Err(self.wrong(&reply)) } else { Ok(()) };
                }
                Err(cause) => cause,
            };
            if matches!(cause, Cause::Silence | Cause::Broken) {
                (write.has_lost_copy, write.outcome) = (true, Outcome::Unknown);
            } else if !write.has_lost_copy {
                write.refused_us = write.refused_us.min(self.driver.clock.now());
            }
            self.back_off(cause).await?;
            // The `WATCH` has gone with the connection, and without it the block must not be sent again.
            if self.watches() {
                return if write.has_lost_copy { self.ask_outcome(write).await } else { Ok(()) };
            }
        }
    }

    fn outcome_of(&self, reply: &Reply) -> Option<Outcome> {
        match reply {
            Reply::Array(replies) if replies.iter().all(|reply| *reply == Reply::Ok) => {
                Some(Outcome::Committed)
            }
            Reply::Nil if self.watches() => Some(Outcome::Conflict),
            Reply::Error(text) if !self.watches() => {
                let (kind, is_script) = (self.operation.kind, self.driver.plan.workload.scripts);
                let payer = match Ending::of_decline(text)? {
                    Ending::DeclinedInScript { step: 0, call } if is_script => scripts::payer_of(kind, call)?,
                    Ending::Declined { .. } if !is_script && kind == Kind::Optimistic => {
                        return Some(Outcome::Conflict);
                    }
                    Ending::Declined { step } if !is_script => step,
                    _ => return None,
                };
                self.operation.debits().nth(payer).map(|_| Outcome::Declined(payer as u8))
            }
            _ => None,
        }
    }

    async fn ask_outcome(&mut self, write: &mut Write) -> Persisted<()> {
        write.outcome = match self.persist(&[self.with_token("OUTCOME", write)], false).await?.1 {
            Reply::Status(status) if status == "COMMITTED" => Outcome::Committed,
            Reply::Status(status) if status == "ABORTED" => Outcome::NotApplied,
            other => return Err(self.wrong(&other)),
        };
        Ok(())
    }

    /// Sends `commands` until they are answered. Returns when the copy that was answered was sent, and the answer.
    async fn persist(&mut self, commands: &[Command], watches: bool) -> Persisted<(Micros, Reply)> {
        loop {
            match self.exchange(commands, watches).await? {
                Ok(answer) => return Ok(answer),
                Err(cause) => self.back_off(cause).await?,
            }
        }
    }

    /// Sends `commands` once.
    async fn exchange(
        &mut self,
        commands: &[Command],
        watches: bool,
    ) -> Persisted<Result<(Micros, Reply), Cause>> {
        self.lease().await?;
        let (driver, lease) = (self.driver, self.lease.as_mut().expect("it has just been taken"));
        let sent_us = driver.clock.now();
        let exchange = async {
            if let Err(error) = lease.connect(driver.nodes).await {
                driver.record.borrow_mut().exhausted += u64::from(is_exhaustion(&error));
                return Err(Cause::Unreachable);
            }
            match lease.call(commands, watches).await {
                Ok(reply) => Ok(reply),
                Err(Error::Refused(_)) => Err(Cause::Refused),
                Err(Error::Connection { .. }) => Err(Cause::Broken),
                Err(Error::Rejected(text)) => Ok(Reply::Error(text)),
                Err(other) => Ok(Reply::Error(other.to_string())),
            }
        };
        let timeout = (driver.clock.instant(sent_us) + driver.plan.workload.patience.timeout).into();
        let result = timeout_at(timeout, exchange).await.unwrap_or(Err(Cause::Silence));
        let ended_us = driver.clock.now();
        if result.is_err() || ended_us - sent_us > BOUND {
            let cause = result.as_ref().err().copied().unwrap_or(Cause::Slow);
            let failed_exchange =
                FailedExchange { sent_us, ended_us, node: self.node, is_resend: self.is_resend, cause };
            driver.record.borrow_mut().failed_exchanges.push(failed_exchange);
            driver.counters.failed_exchanges.fetch_add(1, Relaxed);
        }
        Ok(result.map(|reply| (sent_us, reply)))
    }

    /// Takes a connection, unless it has one.
    async fn lease(&mut self) -> Persisted<()> {
        let pool = &self.driver.pool;
        let lease = match self.lease.take().or_else(|| pool.try_lease(self.node)) {
            Some(lease) => lease,
            None => self.in_backlog(pool.lease(self.node)).await?,
        };
        (self.node, self.first_node) = (lease.node, self.first_node.or(Some(lease.node)));
        self.lease = Some(lease);
        Ok(())
    }

    /// Gives back the connection, waits unless the wait was the trouble, and picks another node.
    async fn back_off(&mut self, cause: Cause) -> Persisted<()> {
        let nodes = self.driver.nodes.addresses.len();
        self.node = ((usize::from(self.node) + fastrand::usize(1..nodes.max(2))) % nodes) as Node;
        (self.lease, self.is_resend) = (None, true);
        let factor = if cause == Cause::Silence { 0.0 } else { 1.0 + 4.0 * fastrand::f64() };
        let pause = self.driver.plan.workload.patience.backoff.mul_f64(factor);
        if Instant::now() + pause >= self.deadline {
            Err(End::GivenUp)
        } else if pause.is_zero() {
            Ok(())
        } else {
            self.in_backlog(sleep(pause)).await
        }
    }

    async fn in_backlog<T>(&self, wait: impl Future<Output = T>) -> Persisted<T> {
        let Driver { backlog, plan, drivers, .. } = self.driver;
        if backlog.get() * drivers >= plan.backlog {
            return Err(End::Shed);
        }
        backlog.update(|requests| requests + 1);
        let result = timeout_at(self.deadline, wait).await;
        backlog.update(|requests| requests - 1);
        result.map_err(|_| End::GivenUp)
    }

    fn wrong(&self, reply: &Reply) -> End {
        let detail = || format!("{:?} got {reply:?}", self.operation);
        self.driver.record.borrow_mut().findings.add(Violation::WrongReply, detail);
        End::GivenUp
    }
}

/// Whether a connection failed for want of something on the generator's own side.
fn is_exhaustion(error: &Error) -> bool {
    let Error::Connection { source, .. } = error else { return false };
    source.kind() == ErrorKind::AddrNotAvailable
        || source.raw_os_error().is_some_and(|code| OUT_OF_FILES.contains(&code))
}
