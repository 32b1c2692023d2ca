//! Runs beside a history.

use skein_client::Command;
use skein_data::SLOTS;

use super::*;
use crate::HistoryRows;
use crate::threads::{block_on, on_shards};

const SHARDS: usize = 2;

/// The names of the keys that were written by anything but a booking, in order.
type Loaded = Arc<Mutex<Vec<String>>>;

fn with_history(bytes: u64, shards: HistoryShards) -> Plan {
    Plan { history: Some(History { bytes, shards }), ..Plan::new(500, Duration::from_millis(500)) }
}

fn is_past(step: &Step) -> bool {
    step.op.writes() && on(step, ":past")
}

/// A correct cluster, but it gives up on the transaction that would load the past beyond `limit` keys, once.
fn recording(mut limit: Option<usize>) -> (FakeCluster, Loaded) {
    let loaded = Loaded::default();
    let names = loaded.clone();
    let cluster = FakeCluster::start(SHARDS, move |_, store, transaction| {
        let mut names = names.lock().unwrap();
        if limit.take_if(|limit| names.len() > *limit && transaction.steps.iter().any(is_past)).is_some() {
            return Response::Answer(Answer::TokenMisused);
        }
        if !transaction.steps.iter().any(|step| on(step, "sold:")) {
            let writes = transaction.steps.iter().filter(|step| step.op.writes());
            names.extend(writes.map(|step| String::from_utf8(step.key.name.to_vec()).unwrap()));
        }
        correct(store, transaction)
    });
    (cluster.unwrap(), loaded)
}

/// The size of the history that a clean run found, and what it loaded.
fn run_on((cluster, loaded): &(FakeCluster, Loaded), plan: &Plan) -> (u64, Vec<String>) {
    let report = bench(&target(cluster, SHARDS), plan, &Default::default(), &|_| ()).unwrap().unwrap();
    assert!(report.audit == "clean" && report.booked > 0, "{report}");
    (report.setup.history_bytes.unwrap(), std::mem::take(&mut loaded.lock().unwrap()))
}

fn past_bookings(names: &[String]) -> u64 {
    names.iter().filter(|name| name.starts_with("booking:{") && name.ends_with(":past")).count() as u64
}

/// The runs whose `kind` of key is among `names`.
fn runs_of<'a>(kind: &str, names: &'a [String]) -> BTreeSet<&'a str> {
    names.iter().filter(|name| name.starts_with(kind)).map(|name| name.rsplit(':').next().unwrap()).collect()
}

#[test]
fn later_runs_load_only_what_is_missing_and_never_their_own_riders() {
    let cluster = recording(None);
    let (first_bytes, first) = run_on(&cluster, &with_history(1_000_000, HistoryShards::Busiest));
    assert!((1_000_000..1_030_000).contains(&first_bytes));
    assert_eq!(past_bookings(&first) * 256, first_bytes);
    let last_account = first.iter().rposition(|name| name.starts_with("wallet:"));
    assert!(last_account < first.iter().position(|name| name.ends_with(":past")));

    // Another seed has another busiest shard. The half that the first one is due is there already.
    let wider = Plan { seed: 1, ..with_history(1_000_000, HistoryShards::All) };
    let (bytes, second) = run_on(&cluster, &wider);
    assert!((1_500_000..1_560_000).contains(&bytes));
    assert_eq!(past_bookings(&second) * 256, bytes - first_bytes);
    for _ in 0..5 {
        let (same_bytes, later) = run_on(&cluster, &wider);
        assert_eq!((same_bytes, past_bookings(&later)), (bytes, 0));
        let (own, ahead) = (runs_of("fare:", &later), runs_of("wallet:", &later));
        assert!(own.len() == 1 && ahead.len() == 1 && own != ahead);
    }
}

#[test]
fn the_rows_for_a_grown_store_leave_nothing_to_load() {
    let (cluster, plan) = (recording(None), with_history(1_000_000, HistoryShards::All));
    let map = block_on(async { Ok(target(&cluster.0, SHARDS).remote().fetch_map().await?) }).unwrap();
    let shards = Vec::from_iter(0..SHARDS as u16);
    let fill = on_shards(&map, &shards, async |client, shard| {
        let history = HistoryRows::new((shard, SHARDS as u16), 1_000_000, None, 100_000)?;
        for batch in 0..history.batches().count() as u64 {
            let rows = (0..SLOTS).flat_map(|slot| history.rows(batch..batch + 1, slot));
            let set = |command: Command, row| command.key(history.name(row)).arg(&history.value(row)[..]);
            client.write(rows.fold(Command::new("MSET"), set)).await?;
        }
        Ok(())
    });
    fill.unwrap();
    let written = std::mem::take(&mut *cluster.1.lock().unwrap());
    let (bytes, loaded) = run_on(&cluster, &plan);
    assert_eq!((past_bookings(&loaded), runs_of("wallet:", &loaded).len()), (0, 0));
    assert_eq!(past_bookings(&written) * 256, bytes);
    assert_eq!(BTreeSet::from_iter(&written).len(), written.len());
}

#[test]
fn a_run_goes_on_where_an_interrupted_one_was() {
    let (cluster, plan) = (recording(Some(90_000)), with_history(12_000_000, HistoryShards::Busiest));
    assert!(bench(&target(&cluster.0, SHARDS), &plan, &Default::default(), &|_| ()).is_err());
    cluster.1.lock().unwrap().clear();
    let (bytes, loaded) = run_on(&cluster, &plan);
    assert!(bytes >= 12_000_000 && (1..bytes / 2).contains(&(past_bookings(&loaded) * 256)));
    assert!(runs_of("fare:", &loaded).is_disjoint(&runs_of("wallet:", &loaded)));
}

#[test]
fn workers_share_the_loading() {
    let ((cluster, loaded), plan) = (recording(None), with_history(1_000_000, HistoryShards::All));
    let gather = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
    // One of the three has no shard to load.
    each(0..3, |index| {
        let team = Team { worker: Worker { index, count: 3 }, gather: gather.clone() };
        let report = bench(
            &target(&cluster, SHARDS),
            &plan,
            &crate::Conduct { team: Some(team), ..Default::default() },
            &|_| (),
        )
        .unwrap();
        assert_eq!(report.is_some(), index == 0);
        if let Some(report) = report {
            assert_eq!(report.audit, "clean");
            assert_eq!(report.setup.history_bytes, Some(past_bookings(&loaded.lock().unwrap()) * 256));
        }
    });
}

#[test]
fn a_history_that_lacks_rows_is_found() {
    let cases = [
        (":past", Violation::LostBooking),
        ("history:{1}", Violation::LostBooking),
        ("seat:", Violation::PartialBooking),
        ("booking:", Violation::PartialBooking),
    ];
    each(cases, |(kind, violation)| {
        let lost = move |step: &Step| on(step, kind) && (is_past(step) || kind.starts_with("history"));
        let report = run(SHARDS, with_history(100_000, HistoryShards::All), move |store, mut transaction| {
            for step in transaction.steps.iter_mut().filter(|step| step.op.writes() && lost(step)) {
                step.key.name = [&step.key.name[..], b"-astray"].concat().into();
            }
            correct(store, transaction)
        });
        assert_finds(&report, violation);
    });
}

#[test]
fn too_much_history_is_refused_before_anything_is_written() {
    let (cluster, loaded) = recording(None);
    let plan = with_history(u64::MAX, HistoryShards::All);
    assert!(matches!(
        bench(&target(&cluster, SHARDS), &plan, &Default::default(), &|_| ()),
        Err(Error::Plan(_))
    ));
    assert!(loaded.lock().unwrap().is_empty());
}
