//! One driver's connections, each of which carries one request at a time.

use std::cell::{Cell, RefCell};

use skein_client::{Command, Connection, Error, Reply};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::Nodes;
use crate::transfers::record::Node;

pub(super) struct Pool {
    limit: usize,
    vacancies: Semaphore,
    /// For each node.
    idle: RefCell<Vec<Vec<Link>>>,
    idle_count: Cell<usize>,
}

struct Link {
    connection: Connection,
    /// Its last user sent `WATCH` and no `EXEC`.
    is_watching: bool,
}

/// The right to one connection, which is opened if need be and goes back to the pool if it is still sound.
pub(super) struct Lease<'a> {
    pool: &'a Pool,
    pub node: Node,
    link: Option<Link>,
    must_unwatch: bool,
    _vacancy: SemaphorePermit<'a>,
}

impl Pool {
    pub fn new(nodes: usize, limit: usize) -> Self {
        let idle = RefCell::new((0..nodes).map(|_| Vec::new()).collect());
        Self { limit, vacancies: Semaphore::new(limit), idle, idle_count: 0.into() }
    }

    pub fn try_lease(&self, node: Node) -> Option<Lease<'_>> {
        self.vacancies.try_acquire().ok().map(|vacancy| self.lend(node, vacancy))
    }

    pub async fn lease(&self, node: Node) -> Lease<'_> {
        self.lend(node, self.vacancies.acquire().await.expect("the semaphore is never closed"))
    }

    /// A pool that may open no more lends a connection to the next node that has one free, rather than close one to
    /// open another for nearly every request.
    fn lend<'a>(&'a self, wanted: Node, vacancy: SemaphorePermit<'a>) -> Lease<'a> {
        let mut idle = self.idle.borrow_mut();
        let is_full = self.idle_count.get() > self.vacancies.available_permits();
        let mut nodes = (0..idle.len()).map(|step| (usize::from(wanted) + step) % idle.len());
        let node = nodes.find(|&node| !is_full || !idle[node].is_empty()).unwrap_or(wanted.into());
        let link = idle[node].pop();
        self.idle_count.update(|count| count - usize::from(link.is_some()));
        let must_unwatch = link.as_ref().is_some_and(|link| link.is_watching);
        Lease { pool: self, node: node as Node, link, must_unwatch, _vacancy: vacancy }
    }

    pub fn limit(&self) -> usize {
        self.limit
    }

    /// One connection to a node has broken, so the idle ones have too.
    fn discard_idle(&self, node: Node) {
        let closed = self.idle.borrow_mut()[usize::from(node)].drain(..).count();
        self.idle_count.update(|count| count - closed);
    }
}

impl Lease<'_> {
    pub async fn connect(&mut self, nodes: &Nodes) -> Result<(), Error> {
        if self.link.is_none() {
            let address = &nodes.addresses[usize::from(self.node)];
            // Boxed, because a handshake's state would make every request's future several times as large.
            let connection = Box::pin(Connection::open_as(address, nodes.credentials.as_ref())).await?;
            self.link = Some(Link { connection, is_watching: false });
        }
        Ok(())
    }

    /// Sends `commands` on the connection, which is closed if it breaks or if this future is dropped.
    pub async fn call(&mut self, commands: &[Command], watches: bool) -> Result<Reply, Error> {
        let mut connection = self.link.take().expect("the lease is connected").connection;
        let mut reply = if std::mem::take(&mut self.must_unwatch) {
            connection.call(&[&[Command::new("UNWATCH")], commands].concat()).await
        } else {
            connection.call(commands).await
        };
        if reply.as_ref().is_err_and(Error::is_no_script) {
            let in_full: Vec<_> = commands.iter().cloned().map(Command::with_source).collect();
            reply = connection.call(&in_full).await;
        }
        match reply {
            Err(Error::Connection { .. }) => self.pool.discard_idle(self.node),
            _ => self.link = Some(Link { connection, is_watching: watches }),
        }
        reply
    }
}

impl Drop for Lease<'_> {
    fn drop(&mut self) {
        if let Some(link) = self.link.take() {
            self.pool.idle.borrow_mut()[usize::from(self.node)].push(link);
            self.pool.idle_count.update(|count| count + 1);
        }
    }
}
