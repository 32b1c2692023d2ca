//! The client's typed requests, and the retry loop behind them.

use std::io::Write;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use skein_data::limits::MAX_TRANSACTION_BYTES;
use skein_data::{Database, ShardId, slot_of};
use smallvec::SmallVec;

use crate::budget::RetryBudget;
use crate::by_shard::ByShard;
use crate::route::{Request, Route};
use crate::script::ScriptEncoding;
use crate::{ClusterMap, Command, Credentials, Error, Outcome, Reply, Token, Transaction};

/// How long a client keeps trying a request that is being refused: several failovers' worth, yet short
/// enough that work for a dead shard is turned away within a second.
pub const DEFAULT_RETRY_TIMEOUT: Duration = Duration::from_millis(800);

const FIRST_BACKOFF: Duration = Duration::from_millis(4);
const LONGEST_BACKOFF: Duration = Duration::from_millis(256);

/// Far more than a node takes, yet less than what makes it close the connection.
const MAX_REQUEST_BYTES: usize = 8 * MAX_TRANSACTION_BYTES;

/// A handle on a cluster. Clones share their connections: one to each shard that has been used, and one to each follower of a shard
/// that has been read.
///
/// A write that may have reached the cluster is pursued until its outcome is known, however long the shard
/// is down. To stop waiting, use [`commit_as`](Self::commit_as), drop the future, and
/// [`settle`](Self::settle) the token later.
#[derive(Clone, Debug)]
pub struct Client {
    shared: Arc<Shared>,
    retry_timeout: Duration,
    has_witnesses: bool,
    database: Database,
    token_prefix: Arc<str>,
}

#[derive(Debug)]
struct Shared {
    map: ClusterMap,
    shards: ByShard<Shard>,
    /// Random, so that no two clients make up the same token.
    name: u128,
    tokens_made: AtomicU64,
}

#[derive(Debug)]
struct Shard {
    route: OnceLock<Route>,
    budget: RetryBudget,
}

impl Default for Shard {
    fn default() -> Self {
        Self { route: OnceLock::new(), budget: RetryBudget::full() }
    }
}

impl Client {
    /// Fetches the slot map from the first of `seeds` (client ports, as `host:port`) that answers.
    pub async fn connect(seeds: impl IntoIterator<Item = impl AsRef<str>>) -> Result<Self, Error> {
        ClusterMap::fetch(seeds).await.map(Self::new)
    }

    /// As [`connect`](Self::connect), to a locked cluster.
    pub async fn connect_as(
        seeds: impl IntoIterator<Item = impl AsRef<str>>,
        credentials: &Credentials,
    ) -> Result<Self, Error> {
        ClusterMap::fetch_as(seeds, Some(credentials)).await.map(Self::new)
    }

    /// A client with connections of its own, opened on the runtime that first needs them.
    pub fn new(map: ClusterMap) -> Self {
        // The standard hasher's keys come from the system, whereas `fastrand` starts from the clock.
        let random = || u128::from(std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), 0));
        let name = random() << 64 | random();
        let shared = Shared { shards: ByShard::default(), map, name, tokens_made: AtomicU64::new(0) };
        Self {
            shared: Arc::new(shared),
            retry_timeout: DEFAULT_RETRY_TIMEOUT,
            has_witnesses: true,
            database: Database::ZERO,
            token_prefix: Arc::default(),
        }
    }

    /// A handle on the same connections that tries for `retry_timeout` before it gives [`Error::Refused`].
    #[must_use]
    pub fn with_retry_timeout(&self, retry_timeout: Duration) -> Self {
        Self { retry_timeout, ..self.clone() }
    }

    /// A handle on the same connections whose reads the leaders confirm. They take a round trip longer, but need no connections to followers.
    #[must_use]
    pub fn without_witnesses(&self) -> Self {
        Self { has_witnesses: false, ..self.clone() }
    }

    /// A handle on the same connections whose keys and tokens are those of `database`.
    #[must_use]
    pub fn with_database(&self, database: Database) -> Self {
        Self { database, ..self.clone() }
    }

    /// A handle on the same connections whose own tokens begin with `prefix`. A restricted user's tokens must match its keys' patterns.
    #[must_use]
    pub fn with_token_prefix(&self, prefix: &str) -> Self {
        Self { token_prefix: prefix.into(), ..self.clone() }
    }

    /// The cluster's map.
    pub fn map(&self) -> &ClusterMap {
        &self.shared.map
    }

    /// The node that `shard`'s requests go to now: the best place for a [`Connection`](crate::Connection).
    pub fn leader(&self, shard: ShardId) -> String {
        self.shard(shard).route.get().map_or_else(|| self.map().replicas(shard)[0].clone(), Route::linked)
    }

    /// The value of `key`.
    pub async fn get(&self, key: impl AsRef<[u8]>) -> Result<Option<Bytes>, Error> {
        self.read(Command::new("GET").key(key)).await?.into_value()
    }

    /// The values of `keys`, all at one instant.
    pub async fn mget(
        &self,
        keys: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<Vec<Option<Bytes>>, Error> {
        let command = keys.into_iter().fold(Command::new("MGET"), Command::key);
        self.read(command).await?.into_values()
    }

    /// Stores `value` under `key`.
    pub async fn set(&self, key: impl AsRef<[u8]>, value: impl AsRef<[u8]>) -> Result<(), Error> {
        self.write(Command::new("SET").key(key).arg(value)).await.map(drop)
    }

    /// Runs a command that changes nothing, and so may be sent twice without a token.
    pub async fn read(&self, command: Command) -> Result<Reply, Error> {
        if let Some(flaw) = command.flaw(false) {
            return Err(Error::Rejected(flaw.into()));
        }
        let slots = command.key_slots.slots.iter().copied();
        match self.request(|encoding, output| command.encode(encoding, output), None, slots).await {
            error @ Reply::Error(_) => Err(Error::of(error)),
            reply => Ok(reply),
        }
    }

    /// Runs any command that is allowed in a transaction, exactly once.
    pub async fn write(&self, command: Command) -> Result<Reply, Error> {
        match self.commit(&Transaction::new().command(command)).await? {
            Outcome::Committed(mut replies) if replies.len() == 1 => Ok(replies.remove(0)),
            other => Err(Error::Rejected(format!("the command ended as {other:?}"))),
        }
    }

    /// Runs `transaction` exactly once, under a token of the client's making.
    pub async fn commit(&self, transaction: &Transaction) -> Result<Outcome, Error> {
        let (mut name, tag) = (Vec::with_capacity(64), transaction.key_slots.tag());
        let number = self.shared.tokens_made.fetch_add(1, Ordering::Relaxed);
        name.extend_from_slice(self.token_prefix.as_bytes());
        write!(name, "{{{tag}}}{:x}-{number:x}", self.shared.name).expect("a Vec takes any write");
        self.commit_as(transaction, &Token::new(name)).await
    }

    /// Runs `transaction` unless `token` has been used, in which case it gives the first use's outcome.
    ///
    /// It gives [`Error::Refused`] or [`Error::Rejected`] only if no copy of the transaction, from this call or another, can be
    /// applied under the token. To be sure of a rejection it may [`settle`](Self::settle) the token, so use a new one after that.
    /// If an earlier call has committed under the token, and the node finds this transaction invalid, it gives [`Error::Unexpected`].
    pub async fn commit_as(&self, transaction: &Transaction, token: &Token) -> Result<Outcome, Error> {
        if let Some(flaw) = transaction.flaw.or(token.flaw()) {
            return Err(Error::Rejected(flaw.into()));
        }
        let encode = |encoding, output: &mut _| transaction.encode(token, encoding, output);
        let slots = transaction.key_slots.slots.iter().copied().chain([slot_of(token.name())]);
        Outcome::of(self.request(encode, Some(token), slots).await)
    }

    /// Whether the transaction under `token` committed. If it has not, it now never will. An error tells nothing of it.
    pub async fn settle(&self, token: &Token) -> Result<bool, Error> {
        let encode = |_, output: &mut _| token.encode(b"OUTCOME", output);
        match self.request(encode, None, [slot_of(token.name())].into_iter()).await {
            Reply::Status(status) if status == "COMMITTED" => Ok(true),
            Reply::Status(status) if status == "ABORTED" => Ok(false),
            other => Err(Error::of(other)),
        }
    }

    fn shard(&self, shard: ShardId) -> &Shard {
        self.shared.shards.get(shard)
    }

    /// The distinct owners of `slots`, the first slot's first; that of slot 0 if there are none.
    fn shards_of(&self, slots: impl IntoIterator<Item = u16>) -> SmallVec<[ShardId; 8]> {
        let mut shards = SmallVec::new();
        for shard in slots.into_iter().map(|slot| self.map().owner(slot)) {
            if !shards.contains(&shard) {
                shards.push(shard);
            }
        }
        if shards.is_empty() {
            shards.push(self.map().owner(0));
        }
        shards
    }

    /// Sends a request by way of the first slot's shard until it is answered, or may truthfully be called refused or rejected. One that
    /// writes has a `token`.
    async fn request(
        &self,
        encode: impl Fn(ScriptEncoding, &mut Vec<u8>),
        token: Option<&Token>,
        slots: impl Iterator<Item = u16> + Clone,
    ) -> Reply {
        let encode = |encoding| {
            let mut output = Vec::new();
            encode(encoding, &mut output);
            Bytes::from(output)
        };
        let (mut encoding, mut encoded) = (ScriptEncoding::Digest, encode(ScriptEncoding::Digest));
        if encoded.len() > MAX_REQUEST_BYTES {
            return Reply::Error("ERR the request is too large".into());
        }
        let writes = token.inspect(|token| token.begin_call()).is_some();
        let database = self.database;
        let slots = database.slot().into_iter().chain(slots.filter(|_| database.is_zero()));
        let slot = slots.clone().next().unwrap_or(0);
        let deadline = Instant::now() + self.retry_timeout;
        let (mut in_doubt, mut has_committed) = (false, false);
        let mut backoff = FIRST_BACKOFF;
        loop {
            let shards = self.shards_of(slots.clone());
            let takes_witnesses = self.has_witnesses && !writes && shards.len() == 1;
            let spawn = || Route::spawn(self.map(), shards[0]);
            let route = self.shard(shards[0]).route.get_or_init(spawn);
            let budgets = || shards.iter().map(|&shard| &self.shard(shard).budget);
            let send =
                |encoded| route.send(Request { encoded, slot, writes, takes_witnesses, database, deadline });
            let response = send(encoded.clone()).await;
            // Once a copy has been lost track of, only the token can say what happened: keep asking.
            in_doubt |= writes && response.resent;
            if response.has_moved {
                continue;
            }
            if encoding == ScriptEncoding::Digest && response.reply.is_no_script() {
                (encoding, encoded) = (ScriptEncoding::Source, encode(ScriptEncoding::Source));
                continue;
            }
            let is_refusal = response.reply.is_refusal();
            if !is_refusal {
                budgets().for_each(RetryBudget::earn);
                if !writes || response.reply.is_from_token() {
                    return response.reply;
                }
            }
            let pause = backoff.mul_f32(0.5 + fastrand::f32() / 2.0);
            let goes_on =
                in_doubt || is_refusal && Instant::now() + pause < deadline && RetryBudget::spend(budgets());
            if !goes_on && token.is_none_or(Token::end_sole_call) {
                return response.reply;
            }
            if let Some(token) = token.filter(|_| !is_refusal) {
                // If it was this call that committed, its commands are valid, and some node will take them again.
                if let Reply::Error(reason) = &response.reply
                    && has_committed
                    && token.has_other_calls()
                {
                    return Reply::Status(format!(
                        "COMMITTED by an earlier call, whose replies are withheld: {reason}"
                    ));
                }
                // Another copy may have committed, or may yet. If it has, a resend gets its replies.
                let mut outcome = Vec::new();
                token.encode(b"OUTCOME", &mut outcome);
                match send(outcome.into()).await.reply {
                    Reply::Status(status) if status == "ABORTED" => return response.reply,
                    Reply::Status(status) if status == "COMMITTED" => has_committed = true,
                    Reply::Error(text) if text.starts_with("EXPIRED ") => return Reply::Error(text),
                    _ => {}
                }
            }
            tokio::time::sleep(pause).await;
            backoff = (backoff * 2).min(LONGEST_BACKOFF);
        }
    }
}
