//! Certifying the steps of a script's run.

use std::cell::Cell;

use skein_data::script::{Expected, Recorder, Source};
use skein_data::{
    Answer, Blob, End, Key, ListOp, Op, Output, Record, Records, Rejection, Sample, SetOp, ShardTime, Step,
    StepError, Transaction, Verdict, View, certify,
};
use xxhash_rust::xxh3::xxh3_128;

use crate::{Database, transaction};

impl Source for Database {
    fn lookup(&self, key: &Key) -> Option<Option<Record>> {
        Some(self.records.get(key).cloned())
    }

    fn slots(&self) -> &skein_data::SlotMap {
        static SLOTS: std::sync::LazyLock<skein_data::SlotMap> =
            std::sync::LazyLock::new(|| skein_data::SlotMap::even(1));
        &SLOTS
    }

    fn time(&self, _: &Key) -> Option<ShardTime> {
        None
    }
}

impl Database {
    /// The transaction of a script that has run `op` on the key `a`.
    fn observe(&self, op: Op) -> Transaction {
        let source: &dyn Source = self;
        let mut recorder = Recorder::new(&source, 0, Recorder::MAX_COST_BYTES);
        _ = recorder.observe(Step { position: 0, key: Key::data("a"), op });
        Transaction { steps: recorder.finish(), token: None }
    }
}

/// Counts the reads of the key `a`.
struct Counting<'a>(&'a Records, Cell<usize>);

impl View for Counting<'_> {
    fn get(&self, key: &Key) -> Option<Record> {
        self.1.update(|reads| reads + usize::from(*key == Key::data("a")));
        self.0.get(key).cloned()
    }
}

#[test]
fn a_value_that_collides_in_a_fast_hash_makes_a_run_stale() {
    // XXH3 multiplies the first two words, each XORed with a public constant, and adds them. Swapping the factors keeps both.
    const MASK: u64 = 0xbe4b_a423_396c_feb8 ^ 0x1cad_21f7_2c81_017c;
    let [old, new] = [0, !MASK]
        .map(|word| Blob::from([&word.to_le_bytes()[..], &(!word).to_le_bytes(), &[b'.'; 48]].concat()));
    assert!(old != new && xxh3_128(&old) == xxh3_128(&new));
    let mut database = Database::default();
    database.run(transaction([("a", Op::Set(old))]));
    let run = database.observe(Op::Get);
    assert!(matches!(database.run(run.clone()), Answer::Committed(_)));
    database.run(transaction([("a", Op::Set(new))]));
    assert!(matches!(database.run(run), Answer::Stale(_)));
}

/// A database with a small set under `a`, and an operation that outputs its member this often.
fn repeated_member(count: u64) -> (Database, Op) {
    let mut database = Database::default();
    database.run(transaction([("a", SetOp::Add(vec![vec![b'x'; 100].into()]).into())]));
    (database, SetOp::Random(Sample { count, repeats: true, seed: 0 }).into())
}

#[test]
fn after_a_failure_only_the_reads_that_a_script_saw_are_run() {
    let (database, large_read) = repeated_member(40_000);
    let verdict_if_seen = |exists| {
        let seen = [("b", Op::Exists), ("b", Op::Expect(Expected::Output(Output::Integer(exists))))];
        let part = transaction(vec![("a", large_read.clone()); 100].into_iter().chain(seen)).into();
        let view = Counting(&database.records, Cell::new(0));
        let verdict = certify(&part, database.window, &view);
        assert_eq!(view.1.get(), 2);
        verdict
    };
    assert_eq!(
        verdict_if_seen(0),
        Verdict::No(Rejection::Failed { position: 1, error: StepError::OutputTooLarge })
    );
    assert!(matches!(verdict_if_seen(1), Verdict::Stale(_)));
}

#[test]
fn outputs_that_are_too_large_count_toward_the_cost_even_if_a_script_catches_the_error() {
    let (database, too_large_read) = repeated_member(80_000);
    let caught = Op::Expect(Expected::StepError(StepError::OutputTooLarge));
    let part = transaction(vec![[("a", too_large_read), ("a", caught)]; 100].concat()).into();
    let view = Counting(&database.records, Cell::new(0));
    certify(&part, database.window, &view);
    assert!(view.1.get() < 10, "{} reads", view.1.get());
}

#[test]
fn after_a_failure_the_outputs_of_writes_count_toward_the_cost() {
    let mut database = Database::default();
    for _ in 0..9 {
        let elements = vec![Blob::from(vec![b'x'; 1_000_000])];
        database.run(transaction([("a", ListOp::Push { end: End::Last, elements, creates: true }.into())]));
    }
    let seen = [("b", Op::Exists), ("b", Op::Expect(Expected::Output(Output::Integer(0))))];
    let pops = vec![("a", Op::from(ListOp::Pop(End::First, 9))); 100];
    let view = Counting(&database.records, Cell::new(0));
    let verdict = certify(&transaction(seen.into_iter().chain(pops)).into(), database.window, &view);
    assert_eq!(verdict, Verdict::No(Rejection::Failed { position: 2, error: StepError::OutputTooLarge }));
    assert!(view.1.get() < 10, "{} reads", view.1.get());
}
