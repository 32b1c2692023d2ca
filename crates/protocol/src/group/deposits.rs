//! Leaving the [seal](super::sealing) with a peer, so that it outlasts a planned reboot.
//!
//! A process that is about to stop asks its peers for **tickets**. If so few answer that its next start would need an operator, it picks
//! one as its **keeper**. It leaves the group, names the deposit in its last save, erases its own seal, and hands it over. A process
//! that starts on such a disk says nothing to the group until it has **claimed** the seal. If it gets that, it resumes.
//!
//! Two processes must never share an epoch, so there is at most one seal at any time:
//!
//! - It goes to one peer, and only once the machine's own is erased.
//! - A ticket is good for one deposit with one machine, so no repeated message makes another.
//! - It goes back only to a disk from the stop that handed it over. One from a stop that was cut short can have the same ticket.
//! - The keeper has it in its machine's memory, never on a disk, and forgets it before giving it to one claimant.
//!
//! Either process may die at any step, and any message may be lost. So both sides keep their [tickets](KeptSeal) and
//! [claims](SealClaim) in their machines' memory, and their next processes go on from there. A claim by the machine that has erased
//! the seal also hands it over, in case that message has never arrived.

use std::task::Poll;

use skein_format::{Custody, Deposit, KeptSeal, SealClaim};

use super::Group;
use super::sealing::Sealing;
use super::timers::{ANSWER, KEEPER};
use crate::context::Context;
use crate::{BootId, Effect, Health, MAX_REPLICAS, Mark, NodeId, Replicas};

#[derive(Clone, Debug, Default)]
pub(super) struct Deposits {
    own: Own,
    /// When its question is next repeated.
    ask_us: u64,
    kept: [KeptSeal; MAX_REPLICAS],
}

/// What this process is doing about its own seal.
#[derive(Clone, Copy, Debug, Default)]
enum Own {
    #[default]
    Nothing,
    /// Since `enough_us`, those who have offered would be a majority with this replica.
    Asking {
        since_us: Option<u64>,
        enough_us: Option<u64>,
        offers: [Option<u64>; MAX_REPLICAS],
    },
    /// It is about to stop, and no peer is to have the seal.
    Unneeded,
    Saving(Deposit),
    Handing(Deposit),
    Handed(Deposit),
    /// `others` have answered, and since `enough_us` they would be a majority with this replica.
    Claiming {
        deposit: Deposit,
        by: BootId,
        others: Replicas,
        enough_us: Option<u64>,
    },
}

impl Deposits {
    pub fn new(cx: &Context) -> Self {
        Self { kept: cx.settings.kept_seals, ..Self::default() }
    }

    /// Whether the process must neither take part, nor save anything after its deposit.
    pub fn is_frozen(&self) -> bool {
        !matches!(self.own, Own::Nothing | Own::Asking { .. } | Own::Unneeded)
    }

    /// Goes on with the former process's claim to this deposit, or begins one.
    pub fn claim(&mut self, deposit: Deposit, boot_id: BootId, cx: &mut Context) {
        let inherited = cx.settings.seal_claim.filter(|claim| claim.name == deposit.name);
        let by = inherited.map_or(boot_id, |claim| claim.by);
        cx.emit(Effect::ClaimSeal(Some(SealClaim { name: deposit.name, by })));
        self.own = Own::Claiming { deposit, by, others: Replicas::default(), enough_us: None };
    }

    fn ask(&mut self, peers: impl IntoIterator<Item = NodeId>, question: Custody, cx: &mut Context) {
        if cx.now_us >= self.ask_us {
            self.ask_us = cx.now_us + cx.timing.heartbeat_us;
            peers.into_iter().for_each(|peer| cx.send(peer, Health::Custody(question)));
        }
    }

    pub fn wake_us(&self) -> u64 {
        if matches!(self.own, Own::Asking { .. }) { self.ask_us } else { u64::MAX }
    }
}

impl Group {
    /// See [`Replica::deposit_seal`](crate::Replica::deposit_seal).
    pub fn deposit_seal(&mut self, cx: &Context) -> Poll<Option<NodeId>> {
        match self.deposits.own {
            Own::Nothing if cx.settings.rollback_tolerance > 0 => {
                self.deposits.own =
                    Own::Asking { since_us: None, enough_us: None, offers: Default::default() };
                Poll::Pending
            }
            Own::Asking { .. } | Own::Saving(_) | Own::Handing(_) => Poll::Pending,
            Own::Handed(deposit) => Poll::Ready(Some(NodeId { replica: deposit.keeper, ..cx.me })),
            Own::Nothing | Own::Unneeded | Own::Claiming { .. } => Poll::Ready(None),
        }
    }

    pub(super) fn tick_deposit(&mut self, cx: &mut Context) {
        match &mut self.deposits.own {
            Own::Nothing | Own::Unneeded | Own::Handed(_) => {}
            Own::Asking { since_us, enough_us, offers } => {
                let offers =
                    Vec::from_iter((0..).zip(*offers).filter_map(|(keeper, it)| Some((keeper, it?))));
                let asked_us = cx.now_us - *since_us.get_or_insert(cx.now_us);
                // To take a slow peer for dead costs little, unless it is the one that could keep the seal.
                let lacks_keeper = offers.len() + 1 < cx.settings.majority();
                let has_waited = if lacks_keeper {
                    asked_us >= KEEPER.us(cx)
                } else {
                    // Whatever has held up the first offers may hold up the others too.
                    cx.now_us - *enough_us.get_or_insert(cx.now_us) >= cx.timing.election_us
                };
                if has_waited || offers.len() >= cx.settings.majority() {
                    self.choose_keeper(&offers, cx);
                } else {
                    self.deposits.ask(cx.peers(), Custody::Ask, cx);
                }
            }
            &mut Own::Saving(deposit) => {
                if self.saved().lineage.deposit == Some(deposit) && self.sealing == Sealing::Sealed {
                    cx.emit(Effect::ClaimSeal(Some(SealClaim { name: deposit.name, by: deposit.name })));
                    self.forfeit_seal(cx);
                    cx.mark(Mark::SealDeposited);
                    (self.deposits.own, self.deposits.ask_us) = (Own::Handing(deposit), 0);
                    self.tick_deposit(cx);
                }
            }
            &mut Own::Handing(deposit) => {
                self.deposits.ask([NodeId { replica: deposit.keeper, ..cx.me }], Custody::Hand(deposit), cx)
            }
            &mut Own::Claiming { enough_us: Some(enough_us), .. }
                if cx.now_us - enough_us > ANSWER.us(cx) =>
            {
                self.give_up_claim(cx)
            }
            &mut Own::Claiming { deposit, by, .. } => {
                self.deposits.ask(cx.peers(), Custody::Claim(deposit, by), cx)
            }
        }
    }

    /// With more peers a start needs no seal, and with fewer a seal is of no use. The machine's own then depends on no keeper.
    fn choose_keeper(&mut self, offers: &[(u8, u64)], cx: &mut Context) {
        let is_useful = offers.len() + 1 == cx.settings.majority() && self.sealing == Sealing::Sealed;
        // A snapshot would need another save after the last.
        let can_finish = !self.awaiting_snapshot && !self.condition(cx).log_hangs(cx);
        // A server that is being replaced would take the seal with it.
        let keeper =
            offers.iter().find(|(replica, _)| !self.is_being_replaced(NodeId { replica: *replica, ..cx.me }));
        self.deposits.own = match keeper.filter(|_| is_useful && can_finish) {
            None => Own::Unneeded,
            Some(&(keeper, ticket)) => {
                // One that has resumed may still be recovering, and must not pass for a follower.
                if self.incarnation.is_some() {
                    self.step_down(cx);
                }
                Own::Saving(*self.hard.lineage.deposit.insert(Deposit {
                    keeper,
                    ticket,
                    // Never 0, which stands for no seal in the machine's memory.
                    name: self.boot_id.max(1),
                    tail: self.log.tail(),
                }))
            }
        };
    }

    /// If it is claiming a seal, it goes on like any process that has none.
    pub(super) fn give_up_claim(&mut self, cx: &mut Context) {
        if matches!(self.deposits.own, Own::Claiming { .. }) {
            self.deposits.own = Own::Nothing;
            cx.emit(Effect::ClaimSeal(None));
            self.take_epoch_above(self.hard.epochs.of(cx.me), cx);
        }
    }

    pub fn on_custody(&mut self, from: NodeId, step: Custody, cx: &mut Context) {
        match (step, &mut self.deposits.own) {
            (Custody::Offer(ticket), Own::Asking { offers, .. }) => {
                offers[usize::from(from.replica)] = Some(ticket)
            }
            (Custody::Taken(name), &mut Own::Handing(deposit)) if name == deposit.name => {
                self.deposits.own = Own::Handed(deposit)
            }
            (Custody::Returned(to), Own::Claiming { by, .. }) if to == *by => {
                self.deposits.own = Own::Nothing;
                cx.mark(Mark::SealReclaimed);
                cx.emit(Effect::Seal(Some(self.hard.epochs.of(cx.me))));
                cx.emit(Effect::ClaimSeal(None));
                self.resume(cx);
            }
            (Custody::Denied(to), Own::Claiming { deposit, by, others, enough_us }) if to == *by => {
                *others = others.with(from.replica);
                if from.replica == deposit.keeper {
                    self.give_up_claim(cx);
                } else if others.len() + 1 >= cx.settings.majority() {
                    enough_us.get_or_insert(cx.now_us);
                }
            }
            _ => {
                if let Some(answer) = self.act_as_keeper(from, step, cx) {
                    cx.send(from, Health::Custody(answer));
                }
            }
        }
    }

    fn act_as_keeper(&mut self, from: NodeId, step: Custody, cx: &mut Context) -> Option<Custody> {
        let stays = self.incarnation.is_some() && !self.is_outside_group(cx) && !self.handover.is_stopping;
        let is_willing = stays && !self.condition(cx).log_hangs(cx);
        let kept = &mut self.deposits.kept[usize::from(from.replica)];
        let valid = *kept.ticket.get_or_insert(self.boot_id);
        let mut use_ticket = |deposit: Deposit, is_handed: bool| {
            if deposit.ticket == valid {
                kept.ticket = Some(valid.wrapping_add(1));
                kept.name = if is_handed { Some(deposit.name) } else { kept.name };
            }
        };
        let answer = match step {
            Custody::Ask => is_willing.then_some(Custody::Offer(valid)),
            Custody::Hand(deposit) => {
                use_ticket(deposit, true);
                (kept.name == Some(deposit.name)).then_some(Custody::Taken(deposit.name))
            }
            Custody::Claim(deposit, by) => {
                // A deposit that is still on its way must not outlive this answer.
                use_ticket(deposit, by == deposit.name);
                if kept.name == Some(deposit.name) {
                    (kept.name, kept.returned_to) = (None, Some(by));
                }
                Some(if kept.returned_to == Some(by) { Custody::Returned(by) } else { Custody::Denied(by) })
            }
            Custody::Offer(_) | Custody::Taken(_) | Custody::Returned(_) | Custody::Denied(_) => None,
        };
        cx.emit(Effect::KeepSeal(from.replica, *kept));
        answer
    }
}
