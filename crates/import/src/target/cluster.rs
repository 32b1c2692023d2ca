//! Requests to the cluster that outlast refusals and failovers.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use skein_client::{Client, ClusterMap, Command, Database, Error, Outcome, Reply, Transaction};

use crate::replies::strings;
use crate::time::Clock;

pub(crate) struct Cluster {
    client: Client,
    timeout: Duration,
    pub clock: Clock,
}

impl Cluster {
    pub async fn connect(map: ClusterMap, timeout: Duration) -> Result<Self> {
        let client = Client::new(map);
        let cluster = Self { client, timeout, clock: Clock::starting_at(0) };
        let time = strings(cluster.read(Command::new("TIME")).await?)?;
        let time: Vec<_> = time.iter().filter_map(|part| skein_data::parse_integer(part)).collect();
        let [seconds, microseconds] = time[..] else { bail!("the cluster does not tell its time") };
        Ok(Self { clock: Clock::starting_at(1_000 * seconds + microseconds / 1_000), ..cluster })
    }

    /// Fails in the midst of an upgrade, before the cluster can hold consumer groups.
    pub async fn check_groups(&self) -> Result<()> {
        let help = self.read(Command::new("XGROUP").arg("HELP")).await;
        help.map(drop).context("the source has consumer groups, which --skip consumer-groups would leave out")
    }

    /// The same before it can hold the deadlines of fields.
    pub async fn check_timed_fields(&self) -> Result<()> {
        let ask = Command::new("HPTTL").key("skein-import:none").arg("FIELDS").arg("1").arg("");
        self.read(ask).await.map(drop).context("the source has fields with TTLs")
    }

    /// The same before it has numbered databases.
    pub async fn check_database(&self, database: Database) -> Result<()> {
        let read = self.in_database(database).read(Command::new("EXISTS").key("")).await;
        read.map(drop).with_context(|| format!("the source has keys for database {database}"))
    }

    pub(super) fn in_database(&self, database: Database) -> Self {
        Self { client: self.client.with_database(database), ..*self }
    }

    pub(super) fn map(&self) -> &ClusterMap {
        self.client.map()
    }

    pub(super) async fn read(&self, command: Command) -> Result<Reply> {
        self.insist(async || self.client.read(command.clone()).await).await
    }

    /// Applies the transaction at most once.
    pub(super) async fn commit(&self, transaction: &Transaction) -> Result<Outcome> {
        self.insist(async || self.client.commit(transaction).await).await
    }

    /// The client resends whatever is in doubt under its token. What it calls refused can never be applied, and is tried anew.
    async fn insist<T>(&self, request: impl AsyncFn() -> Result<T, Error>) -> Result<T> {
        let mut reason = "a shard does not answer".to_owned();
        let attempts = async {
            loop {
                match request().await {
                    Err(Error::Refused(text)) => reason = text,
                    answered => return answered,
                }
                tokio::time::sleep(Duration::from_millis(fastrand::u64(50..250))).await;
            }
        };
        match tokio::time::timeout(self.timeout, attempts).await {
            Ok(answered) => Ok(answered?),
            Err(_) => bail!("the cluster has not taken a request for {:?}: {reason}", self.timeout),
        }
    }
}

pub(super) fn is_over_a_limit(error: &Error) -> bool {
    matches!(error, Error::Rejected(text) if text.contains(" is too "))
}
