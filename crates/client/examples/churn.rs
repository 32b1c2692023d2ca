//! Fills a one-shard cluster with small keys, or keeps changing them, so that a benchmark runs on a dense store.
//!
//! ```sh
//! churn HOST:PORT fill KEYS
//! churn HOST:PORT change KEYS CHANGES_PER_S SECONDS
//! ```
//!
//! Of the changes, half overwrite a key, a quarter delete one, and a quarter make a new key that expires after a minute.
//! Afterwards a sample of all kinds is read back.

use std::collections::HashMap;
use std::error::Error;
use std::time::{Duration, Instant};

use futures_util::{StreamExt, TryStreamExt, stream};
use skein_client::{Client, Command, Connection, Reply};
use tokio::time::{interval, sleep};

type Outcome<T = ()> = Result<T, Box<dyn Error>>;

const KEYS_PER_TAG: u64 = 1_000;
const MAX_LAG_BLOCKS: u64 = 64;
const KEYS_PER_CHANGE: u64 = 10;
const LIFETIME: Duration = Duration::from_secs(60);
const SAMPLE: usize = 5_000;

fn key(number: u64) -> String {
    format!("old:{{{}}}:{}", number / KEYS_PER_TAG, number % KEYS_PER_TAG)
}

/// Bytes that do not compress.
fn value(number: u64, round: u64) -> [u8; 8] {
    fastrand::Rng::with_seed(number ^ round << 40).u64(..).to_le_bytes()
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Outcome {
    let args: Vec<_> = std::env::args().skip(1).collect();
    let [address, verb, numbers @ ..] = &args[..] else { return Err("see the top of churn.rs".into()) };
    let client = Client::connect([address]).await?.with_retry_timeout(Duration::from_secs(300));
    let numbers: Vec<u64> = numbers.iter().map(|number| number.parse()).collect::<Result<_, _>>()?;
    match (verb.as_str(), &numbers[..]) {
        ("fill", &[keys]) => fill(&client, keys).await,
        ("change", &[keys, per_s, seconds]) => change(&client, keys, per_s, seconds).await,
        _ => Err("see the top of churn.rs".into()),
    }
}

async fn fill(client: &Client, keys: u64) -> Outcome {
    let start = Instant::now();
    let pace = async |tag: u64| {
        while tag.is_multiple_of(64) && lag_blocks(client).await > Some(MAX_LAG_BLOCKS) {
            sleep(Duration::from_millis(50)).await;
        }
        if tag.is_multiple_of(10_000) {
            println!("{} keys after {:.0?}", tag * KEYS_PER_TAG, start.elapsed());
        }
        Ok(tag)
    };
    let write = async |tag: u64| {
        let numbers = tag * KEYS_PER_TAG..(tag + 1) * KEYS_PER_TAG;
        let set = |command: Command, number| command.key(key(number)).arg(value(number, 0));
        client.write(numbers.fold(Command::new("MSET"), set)).await.map(drop)
    };
    stream::iter(0..keys / KEYS_PER_TAG).then(pace).try_for_each_concurrent(16, write).await?;
    println!("filled {keys} keys in {:.0?}", start.elapsed());
    Ok(())
}

async fn lag_blocks(client: &Client) -> Option<u64> {
    let info = Connection::open(&client.leader(0))
        .await
        .ok()?
        .call(&[Command::new("INFO").arg("skein")])
        .await
        .ok()?;
    let Reply::String(info) = info else { return None };
    let (_, rest) = str::from_utf8(&info).ok()?.split_once("skein_lag_blocks:")?;
    rest.lines().next()?.parse().ok()
}

/// No key is changed twice, so the order in which the changes take effect does not matter.
async fn change(client: &Client, keys: u64, per_s: u64, seconds: u64) -> Outcome {
    const STRIDE: u64 = 2_654_435_761;
    let (round, first) = (fastrand::u64(1..1 << 20), fastrand::u64(..keys));
    let mut numbers = (0..keys).map(|step| (first + step * STRIDE) % keys);
    let mut expected = HashMap::new();
    let mut commands = (0..per_s * seconds / (4 * KEYS_PER_CHANGE)).flat_map(|_| {
        let (mut set, mut delete, mut expiring) = (Command::new("MSET"), Command::new("DEL"), Vec::new());
        for _ in 0..KEYS_PER_CHANGE {
            let [a, b, c] = [(); 3].map(|()| numbers.next().expect("there are more keys than changes"));
            set = set.key(key(a)).arg(value(a, round)).key(key(b)).arg(value(b, round));
            delete = delete.key(key(c));
            let hold = format!("hold:{round}:{c}");
            let lifetime_s = LIFETIME.as_secs() as i64;
            expiring.push(Command::new("SET").key(&hold).arg(value(c, round)).arg("EX").integer(lifetime_s));
            if expected.len() < SAMPLE {
                expected.extend([(key(a), Some(value(a, round))), (key(c), None), (hold, None)]);
            }
        }
        [set, delete].into_iter().chain(expiring)
    });
    let start = Instant::now();
    let mut ticks =
        interval(Duration::from_secs(4 * KEYS_PER_CHANGE) / (per_s * (2 + KEYS_PER_CHANGE)) as u32);
    let paced = stream::poll_fn(|cx| ticks.poll_tick(cx).map(|_| commands.next().map(Ok)));
    paced.try_for_each_concurrent(1_000, async |command| client.write(command).await.map(drop)).await?;
    println!("made {} changes in {:.0?}", per_s * seconds, start.elapsed());
    sleep((2 * LIFETIME).saturating_sub(start.elapsed())).await;
    let check = async |(key, value): (&String, &Option<[u8; 8]>)| -> Outcome {
        let is_right = client.get(key).await?.as_deref() == value.as_ref().map(|value| &value[..]);
        if is_right { Ok(()) } else { Err(format!("{key} is wrong").into()) }
    };
    stream::iter(&expected).map(Ok).try_for_each_concurrent(16, check).await?;
    println!("read {} keys back, and all were right", expected.len());
    Ok(())
}
