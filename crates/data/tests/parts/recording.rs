//! A recorder keeps the steps that its script asked for, with true expectations, however a step ends.

use skein_data::script::{Expected, Recorder, Source};
use skein_data::{ExpireIf, ShardTime, StepError};

use super::*;

struct Timed(Database);

impl Source for Timed {
    fn lookup(&self, key: &Key) -> Option<Option<Record>> {
        self.0.lookup(key)
    }

    fn slots(&self) -> &SlotMap {
        self.0.slots()
    }

    fn time(&self, _: &Key) -> Option<ShardTime> {
        Some(self.0.window.time())
    }
}

fn on_field(op: ExpiryOp) -> Step {
    Step { position: 0, key: Key::data("a"), op: op.on_field("f".into()) }
}

#[test]
fn a_run_that_exceeds_its_budget_expects_nothing_false() {
    let mut database = Database::default();
    let limit = ExpiryOp::Limit(Deadline::In(90_000), ExpireIf::default()).on_field("f".into());
    database.run(transaction([("a", HashOp::Set("f".into(), "1".into()).into()), ("a", limit)]));
    let timed = Timed(database.clone());
    let (source, mut results): (&dyn Source, _) = (&timed, Vec::new());
    for limit_bytes in (0..20_000).step_by(16) {
        let mut recorder = Recorder::new(&source, 0, limit_bytes);
        results.push(recorder.read(on_field(ExpiryOp::Left)).is_ok());
        let answer = database.run(Transaction { steps: recorder.finish(), token: None });
        assert!(!matches!(answer, Answer::Stale(_)), "with {limit_bytes} bytes");
    }
    assert!(results.contains(&false) && results.contains(&true));
}

#[test]
fn a_ttl_that_fails_is_kept_in_seconds() {
    let mut database = Database::default();
    database.run(transaction([("a", set(1))]));
    let timed = Timed(database);
    let source: &dyn Source = &timed;
    let mut recorder = Recorder::new(&source, 0, Recorder::MAX_COST_BYTES);
    assert_eq!(recorder.show(on_field(ExpiryOp::Ttl)), Err(StepError::WrongType));
    let ops = Vec::from_iter(recorder.finish().into_iter().map(|step| step.op));
    assert_eq!(ops, [on_field(ExpiryOp::Ttl).op, Op::Expect(Expected::StepError(StepError::WrongType))]);
}
