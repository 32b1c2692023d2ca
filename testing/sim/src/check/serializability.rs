//! Strict serializability: the clients' history must be that of a **reference model**, a single node without shards that
//! runs each request at some instant between its submission and its reply.
//!
//! The checker searches for such an order, and judges it by the clients' history alone. A refused request is left
//! out, so any trace of it is an anomaly; one whose answer was lost may be in or out. The replicas' own knowledge
//! only supplies the names of versions, and says which request to try next. For a healthy protocol the first guess is
//! always right, which keeps the search linear; a wrong guess can cost time, but never let an anomaly pass.

use std::borrow::Cow;

use skein_data::Rejection::{Declined, Failed};
use skein_data::{
    Answer, MapStore, Output, Part, Precision, Records, Step, Timestamp, Transaction, Verdict, Write,
};

use super::deletions::{Deletions, window};
use super::history::{Call, CallRole, Decided, History};
use super::stream_ids::without_timed_ids;
use super::verdicts::Verdicts;
use super::{CheckResult, Invariant, Violation, ensure, hidden, scripts};

/// The search gives up after this many wrong guesses.
const MAX_WRONG_GUESSES: u32 = 20_000;

/// The reference model has no clock, so a key ends there only through an explicit expiry.
type State = Records;

struct Candidate<'a> {
    ticket: usize,
    call: &'a Call,
    whole: Part,
    /// The cost limit is for each shard, so it is the one thing for which the machine must know of them.
    shards: Option<&'a Verdicts>,
    deletions: &'a Deletions<'a>,
    answer: Option<&'a Answer>,
    /// See [`History::applied_steps`].
    applied: Option<&'a [Step]>,
    /// Its answer says that it changed nothing, so it does no harm to place it as early as it fits.
    inert: bool,
}

struct Search<'a> {
    /// The likeliest first.
    candidates: Vec<Candidate<'a>>,
    wrong_guesses: u32,
    /// From the order that got furthest: how many it left unplaced, and the first answer among them.
    best: (usize, usize),
}

pub(crate) fn check(history: &History, shards: &Verdicts) -> CheckResult {
    // Expiries and scans get numbers after the last ticket.
    let walked = hidden::reads_in_walks(&history.calls, &history.mortal);
    let calls = history.calls.iter().chain(&history.expiries).chain(&walked);
    let deletions = Deletions::new(history);
    let mut candidates: Vec<_> =
        calls.enumerate().filter_map(|call| Candidate::of(call, history, &deletions)).collect();
    // A scan reads no values, so no cost limit applies to it.
    let first_scan = history.calls.len() + history.expiries.len();
    candidates.iter_mut().for_each(|one| one.shards = (one.ticket < first_scan).then_some(shards));
    let mut search = Search { candidates, wrong_guesses: 0, best: (usize::MAX, 0) };
    // After a failover, outcomes can become known in another order than they took effect.
    let found = search.guided_by(|decided| decided.instant)
        || (search.wrong_guesses > MAX_WRONG_GUESSES && search.guided_by(|decided| decided.timestamp));
    let (ticket, gave_up) = (search.best.1, search.wrong_guesses > MAX_WRONG_GUESSES);
    let verdict = if gave_up { "no order was found that explains" } else { "no order explains" };
    ensure!(found, Invariant::StrictSerializability, "{verdict} the answer to #{ticket}");
    Ok(())
}

/// For histories too long to search. It tries one order only: each write where the replicas decided it, and whatever
/// changed nothing at the first moment after its asking at which it fits. Each must have its place before its answer.
pub(crate) fn check_without_search(history: &History) -> CheckResult {
    let deletions = Deletions::new(history);
    let candidates: Vec<_> = history
        .calls
        .iter()
        .enumerate()
        .filter_map(|call| Candidate::of(call, history, &deletions))
        .collect();
    let mut triggers = Vec::new();
    for one in &candidates {
        match one.call.decided {
            Some(decided) if !one.inert => triggers.push((decided.instant, one)),
            _ if one.answer.is_some() => triggers.push((one.call.asked, one)),
            _ => {}
        }
    }
    triggers.sort_by_key(|(instant, _)| *instant);
    let (mut state, mut unplaced) = (State::new(), Vec::<&Candidate>::new());
    let unexplained = |one: &Candidate| Violation {
        invariant: Invariant::StrictSerializability,
        evidence: format!("the order of the decisions does not explain the answer to #{}", one.ticket),
    };
    for (instant, next) in triggers {
        if instant == next.call.asked {
            unplaced.extend((!next.fits_without_effect(&state)).then_some(next));
            continue;
        }
        if let Some(late) = unplaced.iter().chain([&next]).find(|one| one.call.answered < instant) {
            return Err(unexplained(late));
        }
        state.write(next.writes(&state).ok_or_else(|| unexplained(next))?);
        unplaced.retain(|one| !one.fits_without_effect(&state));
    }
    unplaced.first().map_or(Ok(()), |one| Err(unexplained(one)))
}

impl<'a> Candidate<'a> {
    fn of((ticket, call): (usize, &'a Call), history: &'a History, deletions: &'a Deletions) -> Option<Self> {
        let answer = match &call.reply {
            _ if call.is_walk() || !call.is_from_client() => return None,
            // The reference model never forgets a token. That these expired in due time is another checker's matter.
            Some(Err(_) | Ok(Answer::TokenExpired | Answer::SentInFuture)) => return None,
            Some(Ok(answer)) => Some(answer),
            None if call.writes() => None,
            None => return None,
        };
        let whole = Part::from(call.transaction.clone());
        let rejected = matches!(answer, Some(Answer::Rejected(_) | Answer::ScriptFailed(_)));
        // A full shard answers for a token by reading it, which fits only where the token is saved already.
        let recalled = whole.token.is_some() && answer.is_some() && call.decided.is_none();
        let applied = history.applied_steps(ticket as u64);
        let has_only_read = call.role == CallRole::Script
            && answer.is_some()
            && (call.decided.is_none() || (whole.token.is_none() && applied.is_some_and(<[_]>::is_empty)));
        let inert = !call.writes() || (rejected && whole.token.is_none()) || recalled || has_only_read;
        Some(Self { ticket, call, whole, shards: None, deletions, answer, applied, inert })
    }

    /// What its transaction or a member of that writes in `state`, if it gets `answer` there.
    fn plain_writes(
        &self,
        transaction: &Transaction,
        whole: &Part,
        answer: Option<&Answer>,
        timestamp: Timestamp,
        state: &State,
    ) -> Option<Vec<Write>> {
        let transaction = self.deletions.as_modelled(self.call, transaction, answer, state);
        let whole = match &transaction {
            Cow::Borrowed(_) => whole,
            Cow::Owned(changed) => &Part::from(changed.clone()),
        };
        let verdicts = self.shards.and_then(|shards| shards.if_too_expensive(&transaction, state));
        let verdicts = verdicts.or_else(|| {
            let verdicts = vec![skein_data::certify(whole, window(), state)];
            let has_run =
                matches!(verdicts[0], Verdict::Yes(_) | Verdict::No(Declined { .. } | Failed { .. }));
            (!has_run || scripts::declines_alike(&whole.steps, &Answer::of(&verdicts), state))
                .then_some(verdicts)
        })?;
        let is_same = |told: &Answer| {
            let [told, modelled] = [told.clone(), Answer::of(&verdicts)]
                .map(|answer| without_times(without_timed_ids(answer), &transaction));
            self.deletions.is_same_answer(self.call, &told, &modelled)
        };
        answer
            .is_none_or(is_same)
            .then(|| skein_data::apply(whole, window(), timestamp, &verdicts, state).writes)
    }

    /// What it writes in `state`, if it fits.
    fn writes(&self, state: &State) -> Option<Vec<Write>> {
        if self.call.role == CallRole::Script {
            return scripts::writes(self.call, self.applied, self.deletions, state);
        }
        let timestamp = self.call.decided.map(|decided| decided.timestamp).unwrap_or_default();
        if self.whole.is_batch() {
            return self.batch_writes(timestamp, state);
        }
        self.plain_writes(&self.call.transaction, &self.whole, self.answer, timestamp, state)
    }

    /// The model knows nothing of batches. It runs the members that were answered one at a time, with nothing in between.
    fn batch_writes(&self, timestamp: Timestamp, state: &State) -> Option<Vec<Write>> {
        let answers = if let Some(Answer::Batch(answers)) = self.answer {
            &answers[..]
        } else {
            &self.call.batch_answers
        };
        let (mut state, mut all_writes) = (state.clone(), Vec::new());
        for (member, answer) in self.call.members().iter().zip(answers) {
            if matches!(answer, Answer::TokenExpired | Answer::SentInFuture) {
                continue;
            }
            let whole = Part::from(member.clone());
            let writes = self.plain_writes(member, &whole, Some(answer), timestamp, &state)?;
            all_writes.extend_from_slice(&writes);
            state.write(writes);
        }
        Some(all_writes)
    }

    /// Whether it fits in `state`, and changes nothing there.
    fn fits_without_effect(&self, state: &State) -> bool {
        self.writes(state).is_some_and(|writes| writes.is_empty())
    }

    /// The state after it, if it fits.
    fn run(&self, state: &State) -> Option<State> {
        let writes = self.writes(state)?;
        let mut state = state.clone();
        state.write(writes);
        Some(state)
    }
}

/// The model's time stands still, so of a lifetime it can only say whether something is left. A `TTL` may round that to 0.
fn without_times(mut answer: Answer, transaction: &Transaction) -> Answer {
    let reads_left = |step: &&Step| step.shows_time() >= Some(Precision::Seconds);
    for step in transaction.steps.iter().filter(reads_left) {
        if let Answer::Committed(outputs) = &mut answer
            && let Some((_, Output::Integer(left_ms))) =
                outputs.iter_mut().find(|(at, _)| *at == step.position)
        {
            *left_ms = (*left_ms).min((step.shows_time() == Some(Precision::Millis)).into());
        }
    }
    answer
}

impl Search<'_> {
    /// Whether some order explains all answers. `rank` says only which orders are tried first.
    fn guided_by<R: Ord>(&mut self, rank: impl Fn(Decided) -> R) -> bool {
        self.candidates.sort_by_key(|one| {
            let rank = one.call.decided.filter(|decided| !decided.expired).map(&rank);
            (rank.is_none(), rank)
        });
        self.wrong_guesses = 0;
        self.extend((0..self.candidates.len()).collect(), &State::new())
    }

    /// The one that was answered first. Nothing asked after that can be placed before it.
    fn most_urgent(&self, unplaced: &[usize]) -> Option<&Candidate<'_>> {
        let answered = unplaced.iter().map(|&at| &self.candidates[at]).filter(|one| one.answer.is_some());
        answered.min_by_key(|one| one.call.answered)
    }

    /// Whether the unplaced requests can follow `state` in some order.
    fn extend(&mut self, mut unplaced: Vec<usize>, state: &State) -> bool {
        let (deadline, ticket) = loop {
            let Some(urgent) = self.most_urgent(&unplaced) else { return true };
            let (deadline, ticket, before) = (urgent.call.answered, urgent.ticket, unplaced.len());
            let fits =
                |one: &Candidate| one.inert && one.call.asked < deadline && one.fits_without_effect(state);
            unplaced.retain(|&at| !fits(&self.candidates[at]));
            if unplaced.len() == before {
                break (deadline, ticket);
            }
        };
        self.best = self.best.min((unplaced.len(), ticket));
        for &next in &unplaced {
            let candidate = &self.candidates[next];
            if candidate.inert || candidate.call.asked > deadline {
                continue;
            }
            let rest = || unplaced.iter().copied().filter(|&at| at != next).collect();
            if candidate.run(state).is_some_and(|state| self.extend(rest(), &state)) {
                return true;
            }
            self.wrong_guesses += 1;
            if self.wrong_guesses > MAX_WRONG_GUESSES {
                break;
            }
        }
        false
    }
}
