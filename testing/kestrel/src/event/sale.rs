//! The keys of one sale, and its script.

use futures_util::future::try_join_all;
use skein_client::{Client, ClusterMap, Command, Script, Token, Transaction};
use skein_data::ShardId;

use super::{Draw, Mortal, Place, Plan};
use crate::Error;
use crate::threads::batches;

pub(super) const FARE: i64 = 3;
pub(super) const KEYS_PER_BATCH: usize = 500;

/// More than one shard's leader can sell.
const SEATS_PER_S: f64 = 50_000.0;
const LIFETIME_S: i64 = 86_400;

/// `KEYS` are the hot key and the order's record. `ARGV` are the wallet, the order, the fare and the second hot key.
fn source(plan: &Plan) -> String {
    let (check, pay) = match plan.reads_wallet {
        true => (
            "if redis.call('GET', ARGV[1]) - ARGV[3] < 0 then return 0 end",
            "redis.call('DECRBY', ARGV[1], ARGV[3])",
        ),
        false => ("", "redis.call('REQUIRE', ARGV[1], 'GE', ARGV[3]) redis.call('ADD', ARGV[1], -ARGV[3])"),
    };
    let draw = match plan.draw {
        Draw::TicketNumber => {
            "redis.call('INCR', KEYS[1]) redis.call('SET', KEYS[1] .. ':' .. ticket, ARGV[2])"
        }
        Draw::BestSeat => "tonumber(redis.call('ZPOPMIN', KEYS[1])[1]) if not ticket then return false end",
        Draw::Outbox => "redis.call('RPUSH', KEYS[1], ARGV[2])",
        Draw::TwoCounters => "redis.call('INCR', KEYS[1]) assert(redis.call('INCR', ARGV[4]) == ticket)",
        Draw::MovedSeat => {
            "tonumber(redis.call('LMOVE', KEYS[1], ARGV[4], 'LEFT', 'RIGHT')) if not ticket then return false end"
        }
    };
    let copies = String::from_iter(plan.copies.iter().map(|place| {
        let (command, owner, words) = match place {
            Place::Key => return "redis.call('SET', ARGV[4] .. ':Key' .. ticket, ARGV[2])\n".into(),
            Place::List => ("RPUSH", 1, "ticket"),
            Place::Hash => ("HSET", 1, "ticket, ARGV[2]"),
            Place::Stream => ("XADD", 4, "'*', ticket, ARGV[2]"),
            Place::SeatMap => ("HSET", 4, "ticket, ARGV[2]"),
        };
        format!("redis.call('{command}', ARGV[{owner}] .. ':{place:?}', {words})\n")
    }));
    format!(
        "{check}\nlocal ticket = {draw}\nredis.call('SET', KEYS[2], ticket)\n{pay}\n{copies}return ticket"
    )
}

pub(super) struct Sale<'a> {
    pub plan: &'a Plan,
    script: Script,
    /// For each shard, a prefix with a hash tag. It has a random name, so that one cluster can serve many runs.
    prefixes: Vec<String>,
}

impl<'a> Sale<'a> {
    pub fn new(plan: &'a Plan, map: &ClusterMap) -> Self {
        let run = fastrand::u32(..);
        let prefix = |shard| {
            let mut names = (0..).map(|salt: u64| format!("{{{run:08x}.{salt}}}"));
            names.find(|name| map.shard_of(name.as_bytes()) == shard)
        };
        Self {
            plan,
            script: Script::new(&source(plan)),
            prefixes: (0..map.shards()).filter_map(prefix).collect(),
        }
    }

    pub fn shards(&self) -> ShardId {
        self.prefixes.len() as ShardId
    }

    pub fn shard_of_wallet(&self, buyer: usize) -> ShardId {
        (1 + buyer % (self.prefixes.len() - 1).max(1)) as ShardId % self.shards()
    }

    pub fn wallet(&self, buyer: usize) -> String {
        format!("{}wallet:{buyer}", self.prefixes[usize::from(self.shard_of_wallet(buyer))])
    }

    /// One buyer in 32 runs out of money after a few tickets.
    pub fn funds(buyer: usize) -> i64 {
        if buyer % 32 == 31 { 5 * FARE + 1 } else { 1_000_000_000 }
    }

    pub fn hot_key(&self) -> String {
        format!("{}tickets", self.prefixes[0])
    }

    pub fn second_hot_key(&self) -> String {
        format!("{}count", self.prefixes[self.prefixes.len() - 1])
    }

    pub fn record(&self, order: &str) -> String {
        format!("{}order:{order}", self.prefixes[0])
    }

    pub fn seats(&self) -> i64 {
        (SEATS_PER_S * self.plan.duration.as_secs_f64()) as i64 + 1
    }

    pub fn order(&self, buyer: usize, name: &str) -> (Transaction, Token) {
        let call = self.script.call(2).key(self.hot_key()).key(self.record(name));
        let call = call.key(self.wallet(buyer)).arg(name).integer(FARE).arg(self.second_hot_key());
        (Transaction::new().command(call), Token::new(self.record(name)))
    }

    pub async fn load(&self, client: &Client) -> Result<(), Error> {
        let (hot_key, has) = (self.hot_key(), |mortal| self.plan.lifetimes.contains(&mortal));
        let set = |key: &str, value, mortal| {
            let set = Command::new("SET").key(key).integer(value);
            client.write(if has(mortal) { set.arg("EX").integer(LIFETIME_S) } else { set })
        };
        for buyers in batches(0..self.plan.buyers, KEYS_PER_BATCH) {
            try_join_all(
                buyers.into_iter().map(|it| set(&self.wallet(it), Self::funds(it), Mortal::Wallets)),
            )
            .await?;
        }
        match self.plan.draw {
            Draw::TicketNumber => _ = set(&hot_key, 0, Mortal::Event).await?,
            Draw::TwoCounters => {
                try_join_all([&hot_key, &self.second_hot_key()].map(|key| set(key, 0, Mortal::Event)))
                    .await?;
            }
            Draw::BestSeat => {
                for seats in batches(1..=self.seats(), 8 * KEYS_PER_BATCH) {
                    let add = |add: Command, seat| add.integer(seat).integer(seat);
                    client.write(seats.into_iter().fold(Command::new("ZADD").key(&hot_key), add)).await?;
                }
            }
            Draw::MovedSeat => {
                for seats in batches(1..=self.seats(), 8 * KEYS_PER_BATCH) {
                    let push = Command::new("RPUSH").key(&hot_key);
                    client.write(seats.into_iter().fold(push, Command::integer)).await?;
                }
            }
            // A list cannot be empty, so the first order gets the number 2.
            Draw::Outbox => _ = client.write(Command::new("RPUSH").key(&hot_key).arg("opened")).await?,
        }
        if has(Mortal::Event) {
            client.write(Command::new("EXPIRE").key(&hot_key).integer(LIFETIME_S)).await?;
        }
        Ok(())
    }
}
