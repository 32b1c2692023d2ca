//! A buyer with one connection, who sends each order until it has a definite answer.

use std::time::Duration;

use skein_client::{Client, Connection, Outcome, Reply, Token, Transaction};
use tokio::time::{sleep, timeout};

use super::sale::Sale;
use crate::Error;
use crate::clock::{Clock, Micros};

/// After this long a buyer tries another node.
const TIMEOUT: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(20);
const GIVE_UP_US: Micros = 120_000_000;

/// An order that has been answered.
#[derive(Clone, Copy, Debug)]
pub(super) struct Order {
    pub buyer: usize,
    /// Counts the buyer's orders.
    pub number: u32,
    pub sent_us: Micros,
    pub answered_us: Micros,
    pub refusals: u32,
    /// `None` if it was declined.
    pub ticket: Option<i64>,
}

impl Order {
    pub fn name(&self) -> String {
        format!("{}:{}", self.buyer, self.number)
    }
}

pub(super) struct Buyer<'a> {
    number: usize,
    sale: &'a Sale<'a>,
    client: &'a Client,
    /// Which of all the nodes it uses.
    node: usize,
    connection: Option<Connection>,
}

impl<'a> Buyer<'a> {
    pub fn new(number: usize, sale: &'a Sale, client: &'a Client) -> Self {
        Self { number, sale, client, node: number, connection: None }
    }

    /// Buys until the time is up or the event is sold out.
    pub async fn buy(mut self, clock: Clock) -> Result<Vec<Order>, Error> {
        let (mut orders, end_us) = (Vec::new(), self.sale.plan.duration.as_micros() as Micros);
        _ = timeout(TIMEOUT, self.connect()).await;
        clock.reach(0).await;
        while clock.now() < end_us {
            let (number, sent_us) = (orders.len() as u32, clock.now());
            let mut order =
                Order { buyer: self.number, number, sent_us, answered_us: 0, refusals: 0, ticket: None };
            order.ticket = match self.place(&mut order, clock).await? {
                Outcome::DeclinedInScript { .. } => None,
                Outcome::Committed(replies) => match replies[..] {
                    [Reply::Integer(ticket)] => (ticket != 0).then_some(ticket),
                    [Reply::Nil] => break,
                    _ => return Err(skein_client::Error::Unexpected(Reply::Array(replies)).into()),
                },
                other => return Err(skein_client::Error::Rejected(format!("an order got {other:?}")).into()),
            };
            orders.push(Order { answered_us: clock.now(), ..order });
        }
        Ok(orders)
    }

    async fn place(&mut self, order: &mut Order, clock: Clock) -> Result<Outcome, Error> {
        let (mut transaction, token) = self.sale.order(self.number, &order.name());
        loop {
            match timeout(TIMEOUT, self.send(&transaction, &token)).await {
                Ok(Ok(outcome)) => return Ok(outcome),
                Ok(Err(error)) if error.is_no_script() => {
                    transaction = transaction.with_sources();
                    continue;
                }
                Ok(Err(skein_client::Error::Refused(_))) => order.refusals += 1,
                Ok(Err(skein_client::Error::Connection { .. })) | Err(_) => {
                    (self.connection, self.node) = (None, self.node + 1);
                }
                Ok(Err(error)) => return Err(error.into()),
            }
            if clock.now() - order.sent_us > GIVE_UP_US {
                return Err(
                    skein_client::Error::Refused("an order has had no answer for 2 minutes".into()).into()
                );
            }
            sleep(PAUSE).await;
        }
    }

    async fn send(
        &mut self,
        transaction: &Transaction,
        token: &Token,
    ) -> Result<Outcome, skein_client::Error> {
        self.connect().await?.commit(transaction, token).await
    }

    async fn connect(&mut self) -> Result<&mut Connection, skein_client::Error> {
        let connection = match self.connection.take() {
            Some(connection) => connection,
            None => {
                let map = self.client.map();
                let nodes: Vec<_> = (0..map.shards()).flat_map(|shard| map.replicas(shard).iter()).collect();
                Connection::open_as(nodes[self.node % nodes.len()], map.credentials()).await?
            }
        };
        Ok(self.connection.insert(connection))
    }
}
