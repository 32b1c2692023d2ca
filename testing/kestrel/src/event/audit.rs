//! Checks the buyers' orders against each other, and against the database.

use skein_client::{Client, Command, Reply};

use super::buyer::Order;
use super::sale::{FARE, KEYS_PER_BATCH, Sale};
use super::{Draw, Place};
use crate::threads::batches;
use crate::{Error, Findings, Violation};

pub(super) async fn audit(sale: &Sale<'_>, orders: &[Order], client: &Client) -> Result<Findings, Error> {
    let mut findings = Findings::default();
    let first = if sale.plan.draw == Draw::Outbox { 2 } else { 1 };
    let sold = check_tickets(orders, first, &mut findings);
    let wallets = check_payments(sale.plan.buyers, orders, &mut findings);
    let mut auditor = Auditor { client, findings };

    let wallets = (0..).zip(wallets).map(|(buyer, left)| (sale.wallet(buyer), Some(left.to_string())));
    auditor.expect(wallets, Violation::WrongBalance).await?;
    let records =
        orders.iter().map(|it| (sale.record(&it.name()), it.ticket.map(|ticket| ticket.to_string())));
    auditor.expect(records, Violation::PartialBooking).await?;

    let (hot_key, count) = (sale.hot_key(), Some(sold.len().to_string()));
    match sale.plan.draw {
        Draw::TicketNumber => {
            let tickets =
                sold.iter().map(|(ticket, order)| (format!("{hot_key}:{ticket}"), Some(order.name())));
            auditor.expect(tickets, Violation::LostBooking).await?;
            auditor.expect([(hot_key, count)].into_iter(), Violation::DoubledBooking).await?;
        }
        Draw::TwoCounters => {
            let counters = [hot_key, sale.second_hot_key()].map(|key| (key, count.clone()));
            auditor.expect(counters.into_iter(), Violation::DoubledBooking).await?;
        }
        Draw::BestSeat => auditor.expect_size("ZCARD", &hot_key, sale.seats() - sold.len() as i64).await?,
        Draw::Outbox => {
            let orders = sold.iter().map(|(_, order)| order.name());
            auditor.expect_list(&hot_key, ["opened".into()].into_iter().chain(orders).collect()).await?;
        }
        Draw::MovedSeat => {
            auditor.expect_size("LLEN", &hot_key, sale.seats() - sold.len() as i64).await?;
            auditor.expect_copies(Place::List, &sale.second_hot_key(), &sold).await?;
        }
    }
    let mut by_buyer = vec![Vec::new(); sale.plan.buyers];
    sold.iter().for_each(|&(ticket, order)| by_buyer[order.buyer].push((ticket, order)));
    for &place in &sale.plan.copies {
        let owners = match place {
            Place::List | Place::Hash => Vec::from_iter((0..).map(|it| sale.wallet(it)).zip(&by_buyer)),
            Place::Stream | Place::SeatMap | Place::Key => vec![(sale.second_hot_key(), &sold)],
        };
        for (owner, sold) in owners {
            auditor.expect_copies(place, &format!("{owner}:{place:?}"), sold).await?;
        }
    }
    Ok(auditor.findings)
}

/// The tickets must count up from `first`, in an order that agrees with real time. Returns them in that order.
fn check_tickets<'a>(orders: &'a [Order], first: i64, findings: &mut Findings) -> Vec<(i64, &'a Order)> {
    let mut sold: Vec<_> = orders.iter().filter_map(|order| Some((order.ticket?, order))).collect();
    sold.sort_by_key(|(ticket, _)| *ticket);
    let (mut next, mut latest_sent_us) = (first, 0);
    for &(ticket, order) in &sold {
        if ticket < next {
            findings.add(Violation::SeatSoldTwice, || format!("ticket {ticket}"));
        } else if ticket > next {
            findings.add(Violation::DoubledBooking, || format!("no buyer got ticket {next}"));
        }
        if order.answered_us < latest_sent_us {
            findings.add(Violation::StaleRead, || {
                format!("ticket {ticket} was sold before a lower one was ordered")
            });
        }
        (next, latest_sent_us) = (ticket + 1, latest_sent_us.max(order.sent_us));
    }
    sold
}

/// An order is declined if and only if its wallet is short. Returns what each wallet must have left.
fn check_payments(buyers: usize, orders: &[Order], findings: &mut Findings) -> Vec<i64> {
    let mut wallets: Vec<_> = (0..buyers).map(Sale::funds).collect();
    for order in orders {
        let left = &mut wallets[order.buyer];
        match (order.ticket, *left >= FARE) {
            (Some(_), true) => *left -= FARE,
            (Some(_), false) => findings.add(Violation::NegativeWallet, || format!("order {}", order.name())),
            (None, true) => findings.add(Violation::FalseDecline, || format!("order {}", order.name())),
            (None, false) => {}
        }
    }
    wallets
}

/// The strings in a reply, however deep.
fn words(reply: Reply) -> Vec<Vec<u8>> {
    match reply {
        Reply::Array(items) => items.into_iter().flat_map(words).collect(),
        Reply::String(word) => vec![word.to_vec()],
        _ => Vec::new(),
    }
}

struct Auditor<'a> {
    client: &'a Client,
    findings: Findings,
}

impl Auditor<'_> {
    async fn expect(
        &mut self,
        values: impl Iterator<Item = (String, Option<String>)>,
        violation: Violation,
    ) -> Result<(), Error> {
        for batch in batches(values, KEYS_PER_BATCH) {
            let found = self.client.mget(batch.iter().map(|(key, _)| key)).await?;
            self.findings.keys_checked += batch.len() as u64;
            for ((key, value), found) in batch.into_iter().zip(found) {
                if found.as_deref() != value.as_ref().map(String::as_bytes) {
                    self.findings.add(violation, || format!("{key} has {found:?}, and not {value:?}"));
                }
            }
        }
        Ok(())
    }

    /// `key` must have the tickets that were `sold` and no others, in their order if it has one.
    async fn expect_copies(&mut self, place: Place, key: &str, sold: &[(i64, &Order)]) -> Result<(), Error> {
        if place == Place::Key {
            let copies = sold.iter().map(|(ticket, order)| (format!("{key}{ticket}"), Some(order.name())));
            let next = (format!("{key}{}", sold.last().map_or(1, |(ticket, _)| ticket + 1)), None);
            return self.expect(copies.chain([next]), Violation::LostBooking).await;
        }
        if place == Place::List {
            return self.expect_list(key, sold.iter().map(|(ticket, _)| ticket.to_string()).collect()).await;
        }
        self.expect_size(if place == Place::Stream { "XLEN" } else { "HLEN" }, key, sold.len() as i64)
            .await?;
        let mut after = b"(0-0".to_vec();
        for page in sold.chunks(KEYS_PER_BATCH) {
            let (tickets, orders) = (page.iter().map(|it| it.0), page.iter().map(|it| it.1.name()));
            if place == Place::Stream {
                let range = Command::new("XRANGE").key(key).arg(&after).arg("+").arg("COUNT");
                let found = words(self.client.read(range.integer(page.len() as i64)).await?);
                // Each entry has an id, a name and a value.
                after = [&b"("[..], found.iter().nth_back(2).map_or(&b"0-0"[..], Vec::as_slice)].concat();
                let found = found.chunks(3).flat_map(|entry| entry[1..].to_vec()).collect();
                self.compare(key, found, tickets.zip(orders).flat_map(|(it, order)| [it.to_string(), order]));
            } else {
                let found = self.client.read(tickets.fold(Command::new("HMGET").key(key), Command::integer));
                self.compare(key, words(found.await?), orders);
            }
        }
        Ok(())
    }

    async fn expect_list(&mut self, key: &str, elements: Vec<String>) -> Result<(), Error> {
        self.expect_size("LLEN", key, elements.len() as i64).await?;
        for (start, page) in (0..).step_by(KEYS_PER_BATCH).zip(elements.chunks(KEYS_PER_BATCH)) {
            let range = Command::new("LRANGE").key(key).integer(start).integer(start + page.len() as i64 - 1);
            let found = self.client.read(range).await?;
            self.compare(key, words(found), page.iter().cloned());
        }
        Ok(())
    }

    fn compare(&mut self, key: &str, found: Vec<Vec<u8>>, expected: impl Iterator<Item = String>) {
        let expected = Vec::from_iter(expected);
        if !found.iter().eq(expected.iter().map(String::as_bytes)) {
            self.findings.add(Violation::LostBooking, || format!("{key} differs from {} on", expected[0]));
        }
    }

    async fn expect_size(&mut self, command: &str, key: &str, size: i64) -> Result<(), Error> {
        let found = self.client.read(Command::new(command).key(key)).await?;
        if found != Reply::Integer(size) {
            self.findings
                .add(Violation::DoubledBooking, || format!("{key} has the size {found:?}, and not {size}"));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn violations(orders: &[(usize, u32, Option<i64>)]) -> Vec<Violation> {
        let order = |&(buyer, sent_us, ticket)| Order {
            buyer,
            number: 0,
            sent_us,
            answered_us: sent_us + 5,
            refusals: 0,
            ticket,
        };
        let (orders, mut findings) = (Vec::from_iter(orders.iter().map(order)), Findings::default());
        check_tickets(&orders, 1, &mut findings);
        check_payments(32, &orders, &mut findings);
        findings.violations.into_keys().collect()
    }

    #[test]
    fn each_wrong_answer_is_found() {
        assert_eq!(violations(&[(0, 0, Some(2)), (1, 3, Some(1))]), []);
        assert_eq!(violations(&[(0, 0, Some(2)), (1, 9, Some(1))]), [Violation::StaleRead]);
        assert_eq!(violations(&[(0, 0, Some(1)), (1, 0, Some(1))]), [Violation::SeatSoldTwice]);
        assert_eq!(violations(&[(0, 0, Some(1)), (1, 0, Some(3))]), [Violation::DoubledBooking]);
        assert_eq!(violations(&[(0, 0, None)]), [Violation::FalseDecline]);
        let spree = Vec::from_iter((1..=6).map(|ticket| (31, 0, Some(ticket))));
        assert_eq!(violations(&spree), [Violation::NegativeWallet]);
    }
}
