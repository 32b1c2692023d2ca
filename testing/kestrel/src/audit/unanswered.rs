//! Finds out what became of the bookings that were never answered.
//!
//! Each is a violation in itself. But it may well have committed, and then it rightly holds its seat against
//! other riders and has moved its counters. Taking it for undone would blame the cluster for false declines and
//! doubled bookings; allowing for either would hide real ones. So it is settled first, and then audited as
//! strictly as any other.

use std::borrow::Cow;

use futures_util::{StreamExt, TryStreamExt, future, stream};

use super::Source;
use crate::Error;
use crate::record::{Attempt, End, Findings, NEVER, Place, Sale, TrainRecord, Violation};
use crate::workload::Railway;

/// For each shard. Few, as a cluster that left bookings unanswered is likely to be overloaded still.
const IN_FLIGHT: usize = 32;

fn unanswered(train: &TrainRecord) -> impl Iterator<Item = (Place, &Attempt)> {
    let all = train.attempts.iter().enumerate().map(|(at, attempt)| ((train.train, at), attempt));
    all.filter(|(_, attempt)| attempt.end == End::Unknown)
}

/// Reports every unanswered booking of these trains, and gives those that committed. The others now never will.
pub(super) async fn committed(
    railway: &Railway,
    trains: &[TrainRecord],
    source: &impl Source,
    findings: &mut Findings,
) -> Result<Vec<Sale>, Error> {
    let unanswered = Vec::from_iter(trains.iter().flat_map(unanswered));
    for &((train, _), attempt) in &unanswered {
        let key = railway.keys.booking(railway.trains[train].tag, attempt.booking.id);
        findings.add(Violation::UnknownOutcome, || format!("{key} was never answered: {attempt:?}"));
    }
    let sent = unanswered.into_iter().filter(|(_, attempt)| attempt.read_us != NEVER);
    let settle = async |(place, attempt): (Place, &Attempt)| {
        let (keys, tag, id) = (&railway.keys, railway.trains[place.0].tag, attempt.booking.id);
        let committed = source.committed(keys.token(tag, id, attempt.round)).await?;
        // A token that has been forgotten looks aborted, so the record counts too.
        let receipt = source.value(keys.booking(tag, id)).await?;
        // Only the record tells what a script charged. That fare is then checked like one that a rider was told.
        let charged =
            receipt.as_deref().and_then(Railway::fare_on).filter(|_| railway.plan.style.is_script());
        Ok::<_, Error>((committed || receipt.is_some()).then_some((place, charged.unwrap_or(attempt.fare))))
    };
    stream::iter(sent).map(settle).buffer_unordered(IN_FLIGHT).try_filter_map(future::ok).try_collect().await
}

/// The records of these neighbouring trains, with the true end of each booking. The time of that end stays [`NEVER`], as no rider
/// heard of it.
pub(super) fn settled<'a>(records: &'a [TrainRecord], committed: &[Sale]) -> Vec<Cow<'a, TrainRecord>> {
    let mut trains: Vec<_> = records.iter().map(Cow::Borrowed).collect();
    for ((train, at), _) in records.iter().flat_map(unanswered) {
        trains[train - records[0].train].to_mut().attempts[at].end = End::Refused;
    }
    for &((train, at), fare) in committed {
        let attempt = &mut trains[train - records[0].train].to_mut().attempts[at];
        (attempt.end, attempt.fare) = (End::Booked, fare);
    }
    trains
}
