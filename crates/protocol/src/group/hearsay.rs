//! What a replica that lags believes of the [epochs](super::epochs) of others.
//!
//! A folder from [another history](super::divergence) names processes and successors that never ran in this one. A log that ends before the
//! fork contradicts neither history. So a replica without a commit since its start treats such news as **hearsay**, if it comes from a peer
//! that knows of more commits and has raised no fence. It first compares that peer's history with another's.
//!
//! - From a **question** it takes only the asker's own epoch. The asker might as well have had an empty disk.
//! - The news in an **answer** is held back while that is the only one. It is taken before another is recorded, and before the round ends,
//!   so no answer counts without its epochs. An answer that another peer contradicts is set aside, like any that shows two histories.
//! - If such a peer says that **this process** has been superseded, it takes no part, and asks the others. It stops unless one soon contradicts
//!   that peer. A leader stops at once.
//!
//! To the other rules, all this is as if some messages had come later, or not at all.

use super::timers::SAVES_PER_PROMISE;
use super::{Group, Phase};
use crate::context::Context;
use crate::{Epochs, GroupMessage, History, MAX_REPLICAS, NodeId, Recover, Trust};

#[derive(Clone, Debug, Default)]
pub(super) struct Hearsay {
    /// The committed log that each peer has last shown, and when.
    histories: [Option<(History, u64)>; MAX_REPLICAS],
    held: Option<Held>,
    /// When it was first and last told that it is superseded.
    accused_us: Option<(u64, u64)>,
    /// When it may next ask the others.
    ask_us: u64,
    /// Whether another peer contradicts the answer that is being handled.
    pub is_disputed: bool,
}

/// What came with the only answer so far.
#[derive(Clone, Debug)]
struct Held {
    from: NodeId,
    epochs: Epochs,
    history: History,
}

impl Hearsay {
    pub fn is_held(&self) -> bool {
        self.held.is_some()
    }

    /// Answers can come out of order, even from a former process.
    fn hold(&mut self, from: NodeId, mut epochs: Epochs, history: &History, cx: &Context) {
        if let Some(held) =
            self.held.take().filter(|it| it.from == from && it.epochs.of(from) >= epochs.of(from))
        {
            epochs =
                cx.peers().fold(epochs, |all, peer| all.with(peer, all.of(peer).max(held.epochs.of(peer))));
        }
        self.held = Some(Held { from, epochs, history: history.clone() });
    }

    /// Whether any other peer has lately contradicted this one.
    fn is_contradicted(&self, peer: NodeId, cx: &Context) -> bool {
        let mut all = cx.peers().flat_map(|other| self.history_of(other, cx));
        self.history_of(peer, cx).is_some_and(|its| all.any(|other| other.has_forked_from(its)))
    }

    fn history_of(&self, peer: NodeId, cx: &Context) -> Option<&History> {
        let (history, at_us) = self.histories[usize::from(peer.replica)].as_ref()?;
        is_recent(*at_us, cx).then_some(history)
    }

    fn accused_since_us(&self, cx: &Context) -> Option<u64> {
        self.accused_us.filter(|&(_, last_us)| is_recent(last_us, cx)).map(|(first_us, _)| first_us)
    }
}

fn is_recent(at_us: u64, cx: &Context) -> bool {
    cx.now_us - at_us <= SAVES_PER_PROMISE * cx.timing.quorum_us
}

impl Group {
    /// The epochs to take from a message, or `None` to drop it.
    #[inline]
    pub(super) fn weigh(
        &mut self,
        from: NodeId,
        theirs: Epochs,
        message: &GroupMessage,
        cx: &mut Context,
    ) -> Option<Epochs> {
        match message.recovery_history() {
            Some(history) => self.hear(from, history, cx),
            None if matches!(message, GroupMessage::Superseded) => {}
            None => return self.hearsay.accused_since_us(cx).is_none().then_some(theirs),
        }
        let own = self.committed_history();
        let is_ahead = |its: &History| its.end().index > own.end().index && !own.has_forked_from(its);
        if !self.may_lag() || !self.hearsay.history_of(from, cx).is_some_and(is_ahead) {
            return Some(theirs);
        }
        let (known, is_contradicted) = (self.hard.epochs, self.hearsay.is_contradicted(from, cx));
        let others = cx.peers().filter(|&peer| peer != from);
        let first_hand =
            others.fold(theirs, |epochs, peer| epochs.with(peer, known.of(peer).min(theirs.of(peer))));
        let is_probing = matches!(&self.phase, Phase::Recovering(recovery) if recovery.is_probing());
        let is_superseded =
            theirs.of(cx.me) > known.of(cx.me) && theirs.of(cx.me).generation == cx.settings.generation;
        match message {
            GroupMessage::Recover(Recover { fence: Some(_), .. }) => Some(theirs),
            GroupMessage::RecoverReply { state, .. }
                if state.trust == Trust::Recovered || state.hard.origin != self.hard.origin =>
            {
                Some(theirs)
            }
            _ if is_superseded && self.has_fence() => {
                self.believes_accuser(from, is_contradicted, cx).then_some(theirs)
            }
            GroupMessage::RecoverReply { history, .. } if first_hand != theirs => {
                match () {
                    () if is_contradicted => self.hearsay.is_disputed = true,
                    () if is_probing && !self.has_answer_besides(from) => {
                        self.hearsay.hold(from, theirs, history, cx)
                    }
                    () => return Some(theirs),
                }
                Some(first_hand)
            }
            _ => Some(first_hand),
        }
    }

    fn may_lag(&self) -> bool {
        !matches!(self.phase, Phase::Leader(_))
            && self.incarnation.is_none_or(|round| self.committed().ballot.round < round)
    }

    fn has_fence(&self) -> bool {
        !matches!(&self.phase, Phase::Recovering(recovery) if recovery.fence().is_none())
    }

    fn has_answer_besides(&self, peer: NodeId) -> bool {
        matches!(&self.phase, Phase::Recovering(it) if it.answered().any(|replica| replica != peer.replica))
    }

    /// Notes a peer's history. If that contradicts the held answer, this goes.
    fn hear(&mut self, from: NodeId, history: &History, cx: &Context) {
        let Hearsay { histories, held, is_disputed, .. } = &mut self.hearsay;
        *is_disputed = false;
        if let Phase::Recovering(recovery) = &mut self.phase
            && let Some(held) = held.take_if(|held| held.history.has_forked_from(history))
        {
            recovery.discard_answer_of(held.from, cx);
        }
        histories[usize::from(from.replica)] = Some((history.clone(), cx.now_us));
    }

    /// Takes the epochs of the held answer, if that still stands.
    pub(super) fn take_hearsay(&mut self, cx: &mut Context) {
        let Some(Held { from, epochs, .. }) = self.hearsay.held.take() else { return };
        let stands = matches!(&self.phase, Phase::Recovering(it) if it.answered().any(|replica| replica == from.replica));
        if stands && epochs.of(from) == self.hard.epochs.of(from) {
            self.learn_epochs(epochs, cx);
        }
    }

    /// The same, unless the answer is that of `from`.
    pub(super) fn take_others_hearsay(&mut self, from: NodeId, cx: &mut Context) {
        if self.hearsay.held.as_ref().is_some_and(|held| held.from != from) {
            self.take_hearsay(cx);
        }
    }

    /// The accuser repeats itself, so this needs no timer.
    fn believes_accuser(&mut self, accuser: NodeId, is_contradicted: bool, cx: &mut Context) -> bool {
        let since_us = self.hearsay.accused_since_us(cx).unwrap_or(cx.now_us);
        self.hearsay.accused_us = (!is_contradicted).then_some((since_us, cx.now_us));
        if is_contradicted || cx.now_us - since_us > cx.timing.quorum_us {
            return !is_contradicted;
        }
        // Another peer may answer with the same accusation.
        if cx.now_us < self.hearsay.ask_us {
            return false;
        }
        self.hearsay.ask_us = cx.now_us + cx.timing.heartbeat_us;
        // The rounds of its own recovery count up from its boot id.
        let nonce = self.boot_id.wrapping_sub(1);
        let question = Recover { nonce, fence: None, filler: None, committed: self.committed_history() };
        for peer in cx.peers().filter(|&peer| peer != accuser) {
            cx.send(peer, GroupMessage::Recover(question.clone()));
        }
        false
    }
}
