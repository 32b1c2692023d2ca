//! The buyers who share one connection. Each order is sent until it has a definite answer.

use std::mem::take;
use std::ops::Range;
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

    /// `None` if the event is sold out.
    fn answered(self, outcome: Outcome, answered_us: Micros) -> Result<Option<Self>, skein_client::Error> {
        let ticket = match outcome {
            Outcome::DeclinedInScript { .. } => None,
            Outcome::Committed(replies) => match replies[..] {
                [Reply::Integer(ticket)] => (ticket != 0).then_some(ticket),
                [Reply::Nil] => return Ok(None),
                _ => return Err(skein_client::Error::Unexpected(Reply::Array(replies))),
            },
            other => return Err(skein_client::Error::Rejected(format!("an order got {other:?}"))),
        };
        Ok(Some(Self { ticket, answered_us, ..self }))
    }
}

pub(super) struct Buyers<'a> {
    numbers: Range<usize>,
    sale: &'a Sale<'a>,
    client: &'a Client,
    /// Which of all the nodes they use.
    node: usize,
    connection: Option<Connection>,
}

impl<'a> Buyers<'a> {
    /// Those of the connection with this number.
    pub fn new(number: usize, sale: &'a Sale, client: &'a Client) -> Self {
        let numbers = number * sale.plan.pipeline..sale.plan.buyers.min((number + 1) * sale.plan.pipeline);
        Self { numbers, sale, client, node: number, connection: None }
    }

    /// Buys until the time is up or the event is sold out.
    pub async fn buy(mut self, clock: Clock) -> Result<Vec<Order>, Error> {
        let (mut orders, end_us) = (Vec::new(), self.sale.plan.duration.as_micros() as Micros);
        _ = timeout(TIMEOUT, self.connect()).await;
        clock.reach(0).await;
        for number in (0..).take_while(|_| clock.now() < end_us) {
            let (sent_us, before) = (clock.now(), orders.len());
            let order = |buyer| Order { buyer, number, sent_us, answered_us: 0, refusals: 0, ticket: None };
            self.place(self.numbers.clone().map(order).collect(), &mut orders, clock).await?;
            if orders.len() < before + self.numbers.len() {
                break;
            }
        }
        Ok(orders)
    }

    /// Adds the `open` orders to the `answered` ones, unless they find the event sold out.
    async fn place(
        &mut self,
        mut open: Vec<Order>,
        answered: &mut Vec<Order>,
        clock: Clock,
    ) -> Result<(), Error> {
        let mut blocks = Vec::from_iter(open.iter().map(|order| self.sale.order(order.buyer, &order.name())));
        while let Some(&Order { sent_us, .. }) = open.first() {
            if clock.now() - sent_us > GIVE_UP_US {
                return Err(
                    skein_client::Error::Refused("an order has had no answer for 2 minutes".into()).into()
                );
            }
            let outcomes = match timeout(TIMEOUT, self.send(&blocks)).await {
                Ok(Ok(outcomes)) => outcomes,
                Ok(Err(skein_client::Error::Refused(why))) => {
                    open.iter().map(|_| Err(skein_client::Error::Refused(why.clone()))).collect()
                }
                Ok(Err(skein_client::Error::Connection { .. })) | Err(_) => {
                    (self.connection, self.node) = (None, self.node + 1);
                    sleep(PAUSE).await;
                    continue;
                }
                Ok(Err(error)) => return Err(error.into()),
            };
            let (sent, mut is_refused) = (take(&mut open).into_iter().zip(take(&mut blocks)), false);
            for ((mut order, (mut transaction, token)), outcome) in sent.zip(outcomes) {
                match outcome {
                    Ok(outcome) => {
                        answered.extend(order.answered(outcome, clock.now())?);
                        continue;
                    }
                    Err(error) if error.is_no_script() => transaction = transaction.with_sources(),
                    Err(skein_client::Error::Refused(_)) => {
                        (order.refusals, is_refused) = (order.refusals + 1, true)
                    }
                    Err(error) => return Err(error.into()),
                }
                open.push(order);
                blocks.push((transaction, token));
            }
            if is_refused {
                sleep(PAUSE).await;
            }
        }
        Ok(())
    }

    async fn send(
        &mut self,
        blocks: &[(Transaction, Token)],
    ) -> Result<Vec<Result<Outcome, skein_client::Error>>, skein_client::Error> {
        self.connect().await?.commit_all(blocks).await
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
