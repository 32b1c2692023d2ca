//! The folders that release 0.4.0 leaves when a hot sale with a `PUBLISH` has stopped a shard. No later release stops so.

use std::time::Duration;

use anyhow::{Result, ensure};
use skein_cluster::resp::Reply;
use skein_cluster::{Fault, LocalCluster};
use skein_upgrade::{Dump, Expected};

use crate::client::Client;

const SALE: &str = "MULTI; EVAL local~seat=redis.call('INCR',KEYS[1])~redis.call('SET',KEYS[2],seat)~return~seat \
                    2 @0sold @1ticket:ID; PUBLISH @1news sold; EXEC";
const SHARD_1: [&str; 3] = ["s1a", "s1b", "s1c"];

/// The keys are the tickets of the sales that were acknowledged.
pub fn sell_until_stopped(cluster: &LocalCluster) -> Result<(Expected, String)> {
    let is_serving = || SHARD_1.iter().filter(|id| cluster.pid(id).is_some()).count() > 1;
    let buy = |(buyer, node): (usize, &str), sales: usize| {
        let (mut client, mut tickets) = (Client::new(cluster, node, "sale")?, Vec::new());
        for id in (0..).take(sales).take_while(|_| is_serving()).map(|sale| format!("{buyer}-{sales}-{sale}"))
        {
            let Ok(mut replies) = client.connection.pipeline(&client.commands(&SALE.replace("ID", &id)))
            else {
                break;
            };
            if let Some(Reply::Array(reply)) = replies.pop()
                && let [Reply::Integer(seat), _] = reply[..]
            {
                let dump =
                    Dump { value: vec![seat.to_string()], left_ms: -1, fields_left_ms: Default::default() };
                tickets.push((client.expand(&format!("@1ticket:{id}")), dump));
            }
        }
        anyhow::Ok(tickets)
    };
    let mut expected = Expected::default();
    let mut rush = |sales| {
        std::thread::scope(|scope| {
            let buyers = ["s0a", "s0b", "s2a", "s2b"].repeat(4).into_iter().enumerate();
            let buyers = Vec::from_iter(buyers.map(|buyer| scope.spawn(move || buy(buyer, sales))));
            buyers
                .into_iter()
                .try_for_each(|it| it.join().expect("no buyer panics").map(|it| expected.keys.extend(it)))
        })
    };
    rush(5)?;
    let mut subscriber = Client::new(cluster, "s2c", "sale")?;
    subscriber.ask("SUBSCRIBE @1news")?;
    rush(1_000)?;
    std::thread::sleep(Duration::from_secs(1));
    ensure!(!is_serving(), "shard 1 has not stopped");
    cluster.config().nodes().try_for_each(|(_, node)| cluster.fault(Fault::Kill, &node.id))?;
    let contents = format!(
        "Shard 1 has stopped at a verdict mismatch, after {} acknowledged sales.\n",
        expected.keys.len()
    );
    Ok((expected, contents))
}
