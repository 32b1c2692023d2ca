//! A **joint batch** serves the scripts of many connections in one [turn](super::batch_line).
//!
//! A turn takes several message delays, so a line of single scripts moves by only a few hundred a second. A script that would join a line
//! therefore [waits at its node](crate::waiting_scripts), and leaves with all others that have come meanwhile. They are concurrent, so any order will do.
//!
//! Each member gets the answer that its own attempt could have had. One that no batch serves is told that its attempt was stale, and in the end lines up alone.

use skein_data::{Answer, Op, Step, Transaction, WriteDeadline};

use super::answers::is_decline;
use super::run::Run;
use super::{Attempt, Execution, Next, ScriptHost, contention, in_programs_terms};
use crate::waiting_scripts::Departure;

/// A larger attempt lines up alone.
const MAX_MEMBER_BYTES: usize = 8 << 10;

/// A request is sent back once it has been in this many batches that answered nobody. After so many returns it lines up alone.
const MAX_FAILURES: u8 = 3;
const MAX_JOINS: u8 = 2;

/// A batch that has taken this long, and so many round trips, may be stuck. The next does not wait for it.
const PATIENCE_US: u64 = 100_000;
const PATIENCE_ROUND_TRIPS: u64 = 60;

/// See the module.
#[derive(Debug)]
pub struct JointBatch {
    departure: Departure,
    execution: Execution,
    answers: Option<Box<[Answer]>>,
}

impl JointBatch {
    /// The node's next one, or else the monotonic time at which one is due.
    pub fn depart(host: &dyn ScriptHost) -> Result<Self, u64> {
        let hot = host.hot_keys().ok_or(u64::MAX)?;
        let patience_us = PATIENCE_US + PATIENCE_ROUND_TRIPS * host.round_trip_us();
        let departure = hot.waiting.depart(|| hot.next_turn(), patience_us, host.monotonic_us())?;
        let program = Transaction::batch(departure.members.iter().map(|it| &*it.program));
        let mut execution = Execution::new(program, host);
        execution.contention.join_line(departure.key.clone(), departure.members[0].began_us, hot);
        (execution.expects_declines, execution.is_joint) = (departure.expects_declines, true);
        Ok(Self { departure, execution, answers: None })
    }

    /// That of its attempts. No member may land later than it could alone.
    pub fn deadline(&self) -> Option<WriteDeadline> {
        self.departure.members.iter().filter_map(|it| it.deadline).min()
    }

    /// Its next attempt. If there is none, it must be [ended](Self::end).
    pub fn run(&mut self, host: &dyn ScriptHost) -> Option<Attempt> {
        let next = self.answers.is_none().then(|| self.execution.run(host, &mut 0))?;
        if let Next::Commit(attempt) = next { Some(attempt) } else { None }
    }

    /// Takes the answer to that.
    pub fn on_answer(&mut self, answer: Answer) {
        self.answers = match answer {
            Answer::Batch(answers) => Some(answers),
            other => self.execution.on_answer(other).map(|_| Box::default()),
        };
    }

    /// The tickets of the members that leave it, with their answers. The others wait for the next batch.
    pub fn end(self, host: &dyn ScriptHost) -> Vec<(u64, Answer)> {
        let (mut departure, answers) = (self.departure, self.answers.unwrap_or_default().into_vec());
        let (members, answered) = (&mut departure.members, answers.len());
        let leaving = if answers.is_empty() {
            // The first may be one that no batch can have. Or rivals have spoiled the turn, which seldom recurs.
            members[0].failures = MAX_FAILURES;
            members.iter_mut().for_each(|it| it.failures += 1);
            let alone = members.extract_if(.., |it| it.failures >= MAX_FAILURES);
            alone.map(|it| (it.ticket, Answer::Stale(Box::default()))).collect()
        } else {
            departure.expects_declines = answers.iter().any(|it| is_decline(&in_programs_terms(it.clone())));
            members.drain(..answers.len()).map(|it| it.ticket).zip(answers).collect()
        };
        host.hot_keys().expect("its members have waited there").waiting.on_ended(
            departure,
            answered,
            host.monotonic_us(),
        );
        leaving
    }

    /// Ends one whose attempt has no answer. Returns the tickets of all members.
    pub fn disband(mut self, host: &dyn ScriptHost) -> Vec<u64> {
        let tickets = self.departure.members.drain(..).map(|it| it.ticket).collect();
        host.hot_keys().expect("its members have waited there").waiting.on_ended(
            self.departure,
            0,
            host.monotonic_us(),
        );
        tickets
    }
}

impl Execution {
    /// Whether a run that is about to ask for a turn could be a member.
    pub(super) fn may_join(&mut self, run: &Run) -> bool {
        let is_plain = |step: &Step| match &step.op {
            Op::Eval(eval) => !eval.is_procedure,
            op => !op.traits().watches,
        };
        self.times_lined_up = self.times_lined_up.saturating_add(1);
        self.times_lined_up <= MAX_JOINS
            && contention::may_borrow(&self.program)
            && self.may_run_elsewhere(run)
            && self.program.steps.iter().all(is_plain)
            && run.counts.is_empty()
            && !run.expects_time()
            && !run.has_failed()
    }
}

/// Whether a batch has room for a script with these steps.
pub(super) fn fits(steps: &Transaction) -> bool {
    steps.fits_among_runs() && steps.size_bytes() <= MAX_MEMBER_BYTES
}
