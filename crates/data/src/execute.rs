//! Certifying and applying a part. Both run the same steps, so they cannot disagree about their meaning.

use crate::draft::Draft;
use crate::planted::{Bug, planted};
use crate::{Answer, Key, Op, Part, Record, Rejection, Stamp, Step, TokenWindow, Verdict};

/// A shard's data at one point in its history.
pub trait View {
    /// What is stored under `key`.
    fn get(&self, key: &Key) -> Option<Record>;
}

/// A key and its new record; `None` removes it. To remove [`Key::all`] is to flush the shard.
pub type Write = (Key, Option<Record>);

/// What came of applying a part.
#[derive(Debug)]
pub struct Applied {
    /// The verdict that the part gets now. It must equal the one that the shard voted.
    pub verdict: Verdict,
    /// The changes to make, in order, at most one for each key.
    pub writes: Vec<Write>,
}

/// Judges a part against `view`, and changes nothing.
pub fn certify(part: &Part, window: TokenWindow, view: &impl View) -> Verdict {
    run(part, window, Stamp::default(), view).verdict
}

/// Works out what a part changes, given its transaction's final stamp and the verdicts of all its shards.
pub fn apply(
    part: &Part,
    window: TokenWindow,
    stamp: Stamp,
    verdicts: &[Verdict],
    view: &impl View,
) -> Applied {
    let mut applied = run(part, window, stamp, view);
    settle(&mut applied.writes, part, window, verdicts);
    applied
}

/// Certifies and applies a part that is a whole transaction, so that its own verdict is the only one.
pub fn apply_alone(part: &Part, window: TokenWindow, stamp: Stamp, view: &impl View) -> Applied {
    let mut applied = run(part, window, stamp, view);
    settle(&mut applied.writes, part, window, std::slice::from_ref(&applied.verdict));
    applied
}

/// Keeps the steps' writes if the transaction commits, and saves its answer under its token.
fn settle(writes: &mut Vec<Write>, part: &Part, window: TokenWindow, verdicts: &[Verdict]) {
    if verdicts.iter().any(|verdict| matches!(verdict, Verdict::Overruled(_))) {
        return writes.clear();
    }
    let answer = Answer::of(verdicts);
    let committed = matches!(answer, Answer::Committed(_));
    if !committed {
        writes.clear();
    }
    if matches!(answer, Answer::Postponed(_)) && !planted(Bug::PostponementSpendsToken) {
        return;
    }
    if let Some(token) = part.token.as_ref().filter(|_| committed || !planted(Bug::TokenSavedOnlyOnCommit)) {
        writes.push((token.key.clone(), Some(token.record(answer, window))));
    }
}

fn run(part: &Part, window: TokenWindow, stamp: Stamp, view: &impl View) -> Applied {
    let without_effect = |verdict| Applied { verdict, writes: Vec::new() };
    if let Some(verdict) = part.token.as_ref().and_then(|token| token.verdict(window, view)) {
        return without_effect(verdict);
    }
    let mut draft = Draft::new(view, stamp, window.now_ms);
    let ran = match part.steps.iter().filter_map(|step| unmet_condition(step, &draft)).min() {
        Some(failure @ Rejection::Failed { .. }) => {
            Err(draft.run(part).err().map_or(failure, |own| own.min(failure)))
        }
        Some(rejection) => Err(rejection),
        None => draft.run(part),
    };
    let mut due = draft.due.into_inner();
    if !due.is_empty() {
        due.sort_unstable();
        due.dedup();
        return without_effect(Verdict::Due(due.into()));
    }
    // Even a failure may be only the fault of a wrong guess.
    if let Some(guesses) = draft.findings.mistakes() {
        return without_effect(Verdict::Mistaken(guesses));
    }
    match ran {
        Err(rejection) => without_effect(Verdict::No(rejection)),
        Ok(outputs) if part.ration_bytes.is_some_and(|ration| draft.output_bytes > ration as usize) => {
            let sizes = outputs.iter().map(|(position, output)| (*position, output.payload_bytes() as u32));
            without_effect(Verdict::Bulky(sizes.collect()))
        }
        Ok(outputs) => Applied { verdict: Verdict::Yes(outputs), writes: draft.written.writes },
    }
}

fn unmet_condition(step: &Step, draft: &Draft<impl View>) -> Option<Rejection> {
    let position = step.position;
    let (condition, rejection) = match &step.op {
        Op::Guard(condition) => (condition, Rejection::Conflict),
        Op::Require(condition) => (condition, Rejection::Declined { position }),
        _ => return None,
    };
    match condition.holds(draft.get_before(&step.key).as_ref()) {
        Ok(holds) => (!holds).then_some(rejection),
        Err(fault) => Some(Rejection::Failed { position, fault }),
    }
}
