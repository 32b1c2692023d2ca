//! Measures a rate limiter on one hot key, and checks that it counts every request exactly once.
//!
//! ```sh
//! rate_limiter HOST:PORT leader|all REQUESTS_PER_S SECONDS
//! ```
//!
//! The clients are plain ones, with one `EVALSHA` in flight on each connection and no token. They connect to the key's
//! leader, or to all nodes in turn. Arrivals are Poisson and open loop, and a wait runs from the arrival. The window
//! outlasts the run, so the counts that come back must be 1 to N, and in an order that real time allows.

use std::error::Error;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use skein_client::{Client, Command, Connection, Reply, Script};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

type Outcome<T = ()> = Result<T, Box<dyn Error + Send + Sync>>;

const LIMITER: &str = "
    local count = redis.call('INCR', KEYS[1])
    if count == 1 then redis.call('PEXPIRE', KEYS[1], ARGV[1]) end
    return {count, redis.call('PTTL', KEYS[1])}";
const WINDOW_MS: i64 = 3_600_000;
/// There is a connection for each request that comes in this time. A request that finds none free waits for one.
const POOLED_S: f64 = 0.1;
const USAGE: &str = "usage: rate_limiter HOST:PORT leader|all REQUESTS_PER_S SECONDS";

/// The connections to one node.
struct Pool {
    free: Semaphore,
    idle: Mutex<Vec<Connection>>,
}

struct Answer {
    count: i64,
    due: Instant,
    sent: Instant,
    answered: Instant,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Outcome {
    let args: Vec<_> = std::env::args().skip(1).collect();
    let [address, route, rate, seconds] = &args[..] else { return Err(USAGE.into()) };
    let (rate, seconds): (f64, f64) = (rate.parse()?, seconds.parse()?);
    let client = Client::connect([address]).await?;
    let key = format!("limit:{:x}", fastrand::u64(..));
    // This also finds the leader.
    client.get(&key).await?;
    let nodes = match route.as_str() {
        "leader" => vec![client.leader(client.map().shard_of(key.as_bytes()))],
        "all" => (0..client.map().shards()).flat_map(|shard| client.map().replicas(shard).to_vec()).collect(),
        _ => return Err(USAGE.into()),
    };
    let mut pools = Vec::new();
    for node in &nodes {
        pools.push(Arc::new(Pool::open(node, (rate * POOLED_S) as usize / nodes.len() + 4).await?));
    }

    let call = Script::new(LIMITER).call(1).key(&key).integer(WINDOW_MS);
    let (start, mut due_s, mut requests) = (Instant::now(), 0.0, JoinSet::new());
    while due_s < seconds {
        let due = start + Duration::from_secs_f64(due_s);
        if due > Instant::now() {
            sleep_until(due).await;
        }
        requests.spawn(pools[requests.len() % pools.len()].clone().request(call.clone(), due));
        due_s -= (1.0 - fastrand::f64()).ln() / rate;
    }
    let ends = requests.join_all().await.into_iter().collect::<Outcome<Vec<_>>>()?;
    let (offered, answers) = (ends.len(), ends.into_iter().flatten().collect::<Vec<_>>());
    report(offered, &answers, start + Duration::from_secs_f64(seconds), seconds);
    let stored = client.get(&key).await?;
    check(answers, str::from_utf8(stored.as_deref().unwrap_or(b"0"))?.parse()?)
}

impl Pool {
    async fn open(node: &str, size: usize) -> Outcome<Self> {
        let mut idle = Vec::new();
        for _ in 0..size {
            idle.push(Connection::open(node).await?);
        }
        idle[0].call(&[Command::new("SCRIPT").arg("LOAD").arg(LIMITER)]).await?;
        Ok(Self { free: Semaphore::new(size), idle: idle.into() })
    }

    /// `None` if it was refused.
    async fn request(self: Arc<Self>, call: Command, due: Instant) -> Outcome<Option<Answer>> {
        let _turn = self.free.acquire().await?;
        let idle = || self.idle.lock().expect("nothing panics under the lock");
        let mut connection = idle().pop().ok_or("no connection is left")?;
        let sent = Instant::now();
        let reply = connection.call(&[call]).await;
        idle().push(connection);
        match reply {
            Err(skein_client::Error::Refused(_)) => Ok(None),
            Ok(Reply::Array(pair)) => match pair[..] {
                [Reply::Integer(count), Reply::Integer(1..=WINDOW_MS)] => {
                    Ok(Some(Answer { count, due, sent, answered: Instant::now() }))
                }
                _ => Err(format!("the limiter answered {pair:?}").into()),
            },
            other => Err(format!("the limiter answered {other:?}").into()),
        }
    }
}

/// A refused request counts as waiting for ever.
fn report(offered: usize, answers: &[Answer], end: Instant, seconds: f64) {
    let mut waits: Vec<_> = answers.iter().map(|answer| answer.answered - answer.due).collect();
    waits.sort_unstable();
    let [median, p99, p999] = [0.5, 0.99, 0.999].map(|share| {
        waits.get((share * offered as f64) as usize).map_or("refused".into(), |it| format!("{it:.1?}"))
    });
    let per_s = answers.iter().filter(|answer| answer.answered <= end).count() as f64 / seconds;
    println!("{offered} offered, {} refused, {per_s:.0} answered a second", offered - answers.len());
    println!("waits: median {median}, p99 {p99}, p99.9 {p999}");
}

fn check(mut answers: Vec<Answer>, stored: usize) -> Outcome {
    answers.sort_unstable_by_key(|answer| answer.count);
    let mut last_sent = None;
    for (expected, answer) in (1..).zip(&answers) {
        if answer.count != expected {
            return Err(format!("the count {} came where {expected} should have", answer.count).into());
        } else if last_sent > Some(answer.answered) {
            return Err(format!("the count {expected} was answered before a lower one was asked for").into());
        }
        last_sent = last_sent.max(Some(answer.sent));
    }
    if stored != answers.len() {
        return Err(format!("the key holds {stored} after {} answers", answers.len()).into());
    }
    println!("clean: the counts are 1 to {stored}, in an order that real time allows");
    Ok(())
}
