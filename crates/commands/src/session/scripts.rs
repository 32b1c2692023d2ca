//! Schedules the runs of one connection's scripts.

use std::collections::VecDeque;
use std::sync::Arc;

use skein_data::script::Eval;
use skein_data::{Answer, Level, Map, Op, ShardId, Transaction, Warm};

use super::pace::Pace;
use super::{Request, RequestId};
use crate::NodeInfo;
use crate::audit::AdminCommand;
use crate::error::Error;
use crate::limits::{AMPLE_BUDGET_BYTES, MAX_SCRIPT_STEPS, STEPS_PER_US};
use crate::script::{Execution, Legacy, Next, ScriptHost, is_decline};

const LARGE_RESULT_BYTES: usize = 32 << 10;

/// Not `REFUSED`, which would have it sent again.
const NEEDS_TOKEN: Error = Error::Invalid(
    "script took too long to reach a write without a token: the limit is 2 s; nothing was applied; give it a ONCE token",
);

/// A script run that is too long for a frontend thread.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SlowScript {
    execution: Execution,
    result: RunResult,
    follows_long_run: bool,
    /// [`SlowScript::run_briefly`] was enough.
    was_brief: bool,
    ran_away: bool,
    /// What its last run took.
    cpu_us: u64,
}

/// The result of a run, and a permit that is released once the session has consumed it.
#[derive(Clone, Debug, PartialEq, Eq)]
struct RunResult {
    next: Next,
    permit: Option<Arc<()>>,
}

impl SlowScript {
    /// Runs it, for up to about 20 ms. Returns false if it needs [`SlowScript::run`].
    pub fn run_briefly(&mut self, host: &dyn ScriptHost) -> bool {
        let began_us = host.cpu_us();
        self.was_brief = self.execution.run_briefly(host).map(|next| self.result.next = next).is_some();
        self.cpu_us = host.cpu_us().saturating_sub(began_us);
        // None of several merged scripts is answered until all have run, so they are split instead.
        self.was_brief |= is_merged(&self.execution);
        self.was_brief
    }

    /// Whether its connection's last slow run was not a brief one.
    pub fn follows_long_run(&self) -> bool {
        self.follows_long_run
    }

    /// Whether its connection's last long run has used up its steps. After [`SlowScript::run`], that is its own.
    pub fn ran_away(&self) -> bool {
        self.ran_away
    }

    /// The same for all requests with the same scripts.
    pub fn digest(&self) -> [u8; 20] {
        skein_lua::sha1(&Vec::from_iter(self.execution.program().scripts().flat_map(|eval| eval.sha1)))
    }

    /// Runs it, for up to about a second.
    pub fn run(&mut self, host: &dyn ScriptHost) {
        let (began_us, mut steps) = (host.cpu_us(), 0);
        self.result.next = self.execution.run_slow(host, &mut steps);
        self.ran_away = steps >= MAX_SCRIPT_STEPS;
        self.cpu_us = host.cpu_us().saturating_sub(began_us);
    }

    /// If the result is large, holds a clone of `permits` until the session has consumed it. This bounds memory: a
    /// short request can produce megabytes, and faster than a busy session consumes them.
    pub fn take_permit(&mut self, permits: &Arc<()>) {
        let bytes = match &self.result.next {
            Next::Commit(attempt) => attempt.transaction.size_bytes(),
            Next::Answer(answer) => answer.size_bytes(),
            Next::RunSlow | Next::GiveUp => 0,
        };
        self.result.permit = (bytes > LARGE_RESULT_BYTES).then(|| permits.clone());
    }
}

#[derive(Default)]
pub(super) struct Scripts {
    /// The scripts whose transactions the node is working on.
    committing: Map<RequestId, Execution>,
    /// The scripts that are ready to run, or have just come back from a slow run.
    ready: VecDeque<(RequestId, Execution, Option<RunResult>)>,
    /// A connection has one slow run at a time, so that it cannot take all the threads for those.
    slow: Option<RequestId>,
    /// The last slow run was refused, or was not a brief one.
    has_run_long: bool,
    /// See [`SlowScript::ran_away`].
    ran_away: bool,
    waiting_slow: VecDeque<(RequestId, Execution)>,
    /// Of each script that has not been answered.
    paces: Map<RequestId, Pace>,
    /// The size of the records that they have fetched.
    pub fetched_bytes: usize,
    /// The work of their runs that has yet to be charged to their user.
    pub spent_steps: u64,
    /// The denied admin commands of their runs that have yet to be audited.
    pub denied: Vec<AdminCommand>,
    /// Kept only if further scripts start at once.
    pub legacy: Legacy,
    /// A member of the last batch was declined.
    expects_declines: bool,
    /// For how many more batches it expects the rivals that one has met. No answer shows whether leaders have had to run it again.
    rivals_for: u8,
}

/// What a script needs next.
pub(super) enum Need {
    Request(Request),
    Reply(Result<Answer, Error>),
    /// They are merged, and too slow together. Nothing was applied.
    Split,
}

impl Scripts {
    pub fn start(
        &mut self,
        id: RequestId,
        mut program: Transaction,
        (visible_shard, most_exact_clocks): (Option<ShardId>, usize),
        node: &dyn NodeInfo,
    ) {
        // It may have risen since the scripts were queued.
        let (is_known, level) = (node.knows_level(), node.level());
        for step in &mut program.steps {
            if let Op::Eval(eval) = &mut step.op {
                eval.level = level;
            }
        }
        let mut execution = Execution::new(program, node);
        execution.doubts_level = !is_known && level < Level::NEWEST;
        (execution.visible_shard, execution.most_exact_clocks) = (visible_shard, most_exact_clocks);
        (execution.expects_declines, execution.expects_rivals) = (self.expects_declines, self.rivals_for > 0);
        if is_merged(&execution) {
            execution.inherit(std::mem::take(&mut self.legacy));
        }
        self.paces.insert(id, Pace::new(execution.began_monotonic_us()));
        self.ready.push_back((id, execution, None));
    }

    pub fn warm(&self, id: RequestId) {
        self.committing.get(&id).into_iter().for_each(|execution| Warm::ToWrite.value(execution));
        self.paces.get(&id).into_iter().for_each(|pace| Warm::ToWrite.value(pace));
    }

    /// Whether the attempt `id` is that of a script which may write, and has no token.
    pub fn is_tokenless(&self, id: RequestId) -> bool {
        self.committing.get(&id).is_some_and(|execution| execution.program().writes_without_token())
    }

    pub fn began_us(&self, id: RequestId) -> Option<u64> {
        self.paces.get(&id).map(|pace| pace.began_us)
    }

    fn pace(&mut self, id: RequestId) -> &mut Pace {
        self.paces.get_mut(&id).expect("a script has a pace until it ends")
    }

    fn end(&mut self, id: RequestId) -> Option<Pace> {
        super::shrink_if_sparse(&mut self.paces);
        self.paces.remove(&id)
    }

    /// Runs scripts until one needs something, and takes the work from `budget_bytes`.
    pub fn poll(&mut self, node: &dyn NodeInfo, budget_bytes: &mut isize) -> Option<(RequestId, Need)> {
        loop {
            if self.slow.is_none()
                && let Some((id, execution)) = self.waiting_slow.pop_front()
            {
                self.slow = Some(id);
                self.fetched_bytes -= execution.fetched_bytes();
                let slow = Box::new(SlowScript {
                    execution,
                    result: RunResult { next: Next::RunSlow, permit: None },
                    follows_long_run: std::mem::replace(&mut self.has_run_long, true),
                    was_brief: false,
                    ran_away: self.ran_away,
                    cpu_us: 0,
                });
                return Some((id, Need::Request(Request::RunSlow(slow))));
            }
            let (id, mut execution, ran) = self.ready.pop_front_if(|_| *budget_bytes > 0)?;
            let (mut steps, has_run_slowly) = (0, ran.is_some());
            // A run can forget records, as it does after a move.
            self.fetched_bytes -= execution.fetched_bytes();
            let next = ran.map(|ran| ran.next).or_else(|| match *budget_bytes < AMPLE_BUDGET_BYTES {
                true => execution.run_quickly(node, &mut steps),
                false => Some(execution.run(node, &mut steps)),
            });
            self.fetched_bytes += execution.fetched_bytes();
            *budget_bytes -= Eval::work_bytes(steps) as isize;
            self.spent_steps += steps;
            self.denied.append(&mut execution.denied);
            let Some(next) = next else {
                self.ready.push_front((id, execution, None));
                *budget_bytes = (*budget_bytes).min(0);
                return None;
            };
            if let Next::Commit(attempt) = &next {
                let writes = attempt.transaction.writes();
                self.pace(id).on_attempt(writes, || node.round_trip_us(), node.monotonic_us());
            }
            let need = match next {
                Next::RunSlow if has_run_slowly => Need::Split,
                Next::Commit(_) if is_merged(&execution) && self.pace(id).has_been_merged_for_long() => {
                    Need::Split
                }
                Next::RunSlow => {
                    self.waiting_slow.push_back((id, execution));
                    continue;
                }
                Next::Commit(attempt) => {
                    if attempt.transaction.steps.iter().any(|step| step.op.writes())
                        && !execution.program().is_batch()
                    {
                        let new = execution.program().scripts().filter(|eval| !eval.has_written);
                        new.for_each(|eval| node.scripts().note_written(&eval.sha1));
                    }
                    *budget_bytes -= attempt.transaction.size_bytes() as isize;
                    self.committing.insert(id, execution);
                    return Some((id, Need::Request(Request::Run(attempt))));
                }
                Next::Answer(answer) => Need::Reply(Ok(answer)),
                Next::GiveUp if execution.lacks_share => Need::Reply(Err(Error::ShardLeaves)),
                Next::GiveUp if execution.doubts_level => Need::Reply(Err(Error::level_is_unknown())),
                Next::GiveUp => {
                    Need::Reply(Err(Error::Refused("the keys that it reads keep changing".into())))
                }
            };
            self.fetched_bytes -= execution.fetched_bytes();
            self.end(id);
            return Some((id, need));
        }
    }

    pub fn on_slow_run(&mut self, id: RequestId, script: SlowScript) {
        let SlowScript { execution, result, was_brief, ran_away, cpu_us, .. } = script;
        self.pace(id).on_slow_run(cpu_us);
        self.spent_steps += cpu_us * STEPS_PER_US;
        (self.has_run_long, self.ran_away) = (!was_brief, ran_away);
        assert_eq!(self.slow.take(), Some(id), "each slow run comes back once");
        self.fetched_bytes += execution.fetched_bytes();
        self.ready.push_front((id, execution, Some(result)));
    }

    pub fn on_full_shard(&mut self, id: RequestId) {
        if let Some(execution) = self.committing.get_mut(&id) {
            execution.on_full_shard();
        }
    }

    pub fn on_lapsed(&mut self, id: RequestId) {
        self.committing.get_mut(&id).into_iter().for_each(Execution::on_lapsed);
    }

    pub fn on_late(&mut self, id: RequestId) {
        self.paces.get_mut(&id).into_iter().for_each(Pace::on_late);
    }

    /// Takes the answer to any request, and returns it unless a script is to run again.
    pub fn on_answer(
        &mut self,
        id: RequestId,
        answer: Result<Answer, Error>,
    ) -> Option<Result<Answer, Error>> {
        self.slow.take_if(|slow| *slow == id);
        let answer = self.unless_run_again(id, answer)?;
        Some(if self.end(id).is_some_and(|pace| pace.needs_token()) { Err(NEEDS_TOKEN) } else { answer })
    }

    fn unless_run_again(
        &mut self,
        id: RequestId,
        answer: Result<Answer, Error>,
    ) -> Option<Result<Answer, Error>> {
        let Some(mut execution) = self.committing.remove(&id) else { return Some(answer) };
        super::shrink_if_sparse(&mut self.committing);
        self.fetched_bytes -= execution.fetched_bytes();
        let answer = match answer {
            Ok(answer) => {
                let answer = execution.on_answer(answer);
                if answer.is_none() && execution.has_only_fetched() {
                    self.pace(id).on_fetched();
                }
                answer.map(Ok)
            }
            Err(Error::Refused(_)) if execution.retries_refusal() => None,
            Err(error) => Some(Err(error)),
        };
        if answer.is_none() {
            self.fetched_bytes += execution.fetched_bytes();
            self.ready.push_back((id, execution, None));
        } else if matches!(answer, Some(Ok(Answer::Committed(_)))) {
            self.legacy = execution.into_legacy();
        } else if let Some(Ok(Answer::Batch(answers))) = &answer
            && !answers.is_empty()
        {
            self.expects_declines = answers.iter().any(is_decline);
            self.rivals_for =
                if execution.has_met_rivals(answers) { u8::MAX } else { self.rivals_for.saturating_sub(1) };
            self.legacy = execution.into_legacy_of_batch(answers);
        }
        answer
    }
}

/// Whether it has several units of a pipeline.
fn is_merged(execution: &Execution) -> bool {
    execution.program().is_batch() || execution.program().scripts().next().is_some_and(|eval| eval.is_merged)
}
