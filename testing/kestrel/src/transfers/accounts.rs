//! The accounts of one run: their names, their shards, and how likely each is to be drawn.

use fastrand::Rng;
use skein_client::{ClusterMap, Command};
use skein_data::ShardId;

use super::Workload;
use crate::Error;
use crate::threads::{batches, on_shards};

pub(super) const KEYS_PER_BATCH: usize = 500;

pub(super) type Account = u32;

pub(super) struct Accounts {
    shards: u16,
    /// Each is a hash tag, and begins with a random name for the run so that one cluster can serve many.
    keys: Vec<String>,
    /// Keeps apart the tokens of runs that share these accounts.
    series: String,
    /// The sum of the weights of the accounts up to each.
    cumulative_weights: Vec<f64>,
}

impl Accounts {
    /// Creates the accounts, each with its opening balance.
    pub fn load(workload: &Workload, map: &ClusterMap) -> Result<Self, Error> {
        let accounts = Self::new(workload, map.shards(), |key| map.shard_of(key.as_bytes()));
        on_shards(map, &Vec::from_iter(0..map.shards()), async |client, shard| {
            for batch in batches(accounts.on(shard), KEYS_PER_BATCH) {
                let open = |set: Command, &account| set.key(accounts.key(account)).integer(workload.balance);
                client.write(batch.iter().fold(Command::new("MSET"), open)).await?;
            }
            Ok(())
        })?;
        Ok(accounts)
    }

    pub fn new(workload: &Workload, shards: u16, shard_of: impl Fn(&str) -> ShardId) -> Self {
        let run = fastrand::u32(..);
        let key = |account: Account| {
            let mut names = (0..).map(|salt: u64| format!("{{{run:08x}.{account}.{salt}}}"));
            names.find(|name| Account::from(shard_of(name)) == account % Account::from(shards))
        };
        let cumulate = |sum: &mut f64, rank: u32| {
            *sum += f64::from(rank).powf(-workload.skew);
            Some(*sum)
        };
        Self {
            shards,
            series: ":".into(),
            keys: (0..workload.accounts).filter_map(key).collect(),
            cumulative_weights: (1..=workload.accounts).scan(0.0, cumulate).collect(),
        }
    }

    pub fn count(&self) -> usize {
        self.keys.len()
    }

    pub fn shards(&self) -> u16 {
        self.shards
    }

    pub fn key(&self, account: Account) -> &str {
        &self.keys[account as usize]
    }

    /// The name of token `number`, which lives beside `account`.
    pub fn token(&self, account: Account, number: u64) -> String {
        [self.key(account), &self.series, itoa::Buffer::new().format(number)].concat()
    }

    /// From now on, every token has a name that it has not had before.
    pub fn renew_tokens(&mut self) {
        self.series.push(':');
    }

    pub fn shard_of(&self, account: Account) -> ShardId {
        (account % Account::from(self.shards)) as ShardId
    }

    pub fn on(&self, shard: ShardId) -> impl Iterator<Item = Account> {
        (shard.into()..self.count() as Account).step_by(self.shards.into())
    }

    pub fn draw(&self, rng: &mut Rng) -> Account {
        let point = rng.f64() * self.cumulative_weights[self.count() - 1];
        self.cumulative_weights.partition_point(|&sum| sum < point) as Account
    }
}
