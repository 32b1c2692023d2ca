//! Keeping a history in the database: what is there, and which run comes next.
//!
//! Runs with a history have consecutive names, so each can load the riders' accounts of those that follow it. A sale's
//! accounts are thus fresh, and yet old enough to be cold: they lie beneath the history, or beneath several other sales.

use std::time::Duration;

use skein_client::{Client, ClusterMap, Command, Outcome, Transaction};
use skein_data::ShardId;

use crate::Error;
use crate::threads::block_on;
use crate::workload::{Keys, Name, Past, Railway, parse};

/// Holds the name of the last run.
pub(crate) const LAST_RUN: &str = "history:run";
/// A run loads the accounts of this many later ones.
pub(crate) const RUNS_AHEAD: u32 = 4;
const PATIENCE: Duration = Duration::from_secs(30);

/// A run, and how many of its riders have their accounts. Those have the lowest numbers.
pub(crate) type Intake = (u32, u32);

fn client(map: &ClusterMap) -> Client {
    Client::new(map.clone()).with_retry_timeout(PATIENCE)
}

pub(crate) fn riders_mark(run: u32) -> String {
    format!("history:{{riders}}:{run:08x}")
}

/// Takes the next name. Gives the intake of that run first, and then those of the runs that it loads accounts for.
pub(crate) fn begin_run(map: &ClusterMap) -> Result<Vec<Intake>, Error> {
    let client = client(map);
    block_on(async {
        let run = loop {
            let last = client.get(LAST_RUN).await?;
            // The first name is random, because tokens outlive a FLUSHALL.
            let run = parse(last.as_ref()).map_or_else(|| fastrand::u32(..), |it: u32| it.wrapping_add(1));
            let unchanged = match last {
                Some(last) => Transaction::new().require_equal(LAST_RUN, last),
                None => Transaction::new().require_absent(LAST_RUN),
            };
            if let Outcome::Committed(_) = client.commit(&unchanged.set(LAST_RUN, Name::of(run))).await? {
                break run;
            }
        };
        let runs = (0..=RUNS_AHEAD).map(|ahead| run.wrapping_add(ahead));
        let marks = client.mget(runs.clone().map(riders_mark)).await?;
        Ok(runs.zip(marks).map(|(run, mark)| (run, parse(mark.as_ref()).unwrap_or(0))).collect())
    })
}

/// Once every shard has them: notes that these runs have the accounts of `riders` riders.
pub(crate) fn mark_riders(map: &ClusterMap, intakes: &[Intake], riders: u32) -> Result<(), Error> {
    let marks = intakes.iter().fold(Command::new("MSET"), |command, &(run, before)| {
        command.key(riders_mark(run)).integer(before.max(riders).into())
    });
    block_on(async { Ok(client(map).write(marks).await.map(drop)?) })
}

/// The past of each of a shard's trains. Each has a mark of its own, which stays true when slots move.
pub(crate) async fn survey(railway: &Railway, client: &Client, shard: ShardId) -> Result<Vec<Past>, Error> {
    let trains = Past::planned(railway, shard);
    let marks = client.mget(trains.iter().map(|past| Keys::past_mark(past.tag))).await?;
    let found = trains.into_iter().zip(marks);
    Ok(found.map(|(past, mark)| Past { loaded: parse(mark.as_ref()).unwrap_or(0), ..past }).collect())
}
