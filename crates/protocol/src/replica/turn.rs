//! One turn of a node's event loop, as both the server and the simulator take it.
//!
//! A host gathers [input](super::Input), calls [`take_turn`], carries out the effects, and sleeps as the [`TurnEnd`] says. It decides
//! nothing itself: which requests are taken up or refused, and when the next turn is due, is settled here. **Put new pacing here,** and
//! the simulator runs it.

use std::ops::DerefMut;

use skein_data::View;

use super::{Command, Input, Replica};
use crate::{Admission, Awaited, Effect, Index, MachineLoad, Now, Refusal};

/// What the host has read as a turn begins.
#[derive(Clone, Copy, Debug)]
pub struct Readings {
    /// Its clocks. Requests are [queued](Admission::push) by the same monotonic one.
    pub now: Now,
    /// How much of that monotonic time the machine has slept, in all.
    pub suspended_us: u64,
    /// How far the store has applied the log, unless the host [says so](Replica::handle_applied) as it happens.
    pub applied: Option<Index>,
    /// How busy the machine has lately been. It need be fresh only while the replica [has batches](TurnEnd::has_batches).
    pub machine: MachineLoad,
}

/// When the host should take the next turn.
#[derive(Clone, Copy, Debug)]
pub struct TurnEnd {
    /// The monotonic time at which it is due if no input or request comes before. That may be now.
    pub wake_us: u64,
    /// How long the host's threads should let pass between the starts of two turns, so that their input gathers.
    pub batching_delay_us: u64,
    /// The input that does not wait for that.
    pub awaited: Awaited,
    /// Whether a majority has just confirmed a round. The answers of this turn are then a batch already, and should wait for no other.
    pub ends_round: bool,
    /// Whether it has more work than a lone client gives, so that waiting could pay.
    pub has_batches: bool,
    /// Whether it is also due as soon as the store has applied more. The host should then hurry the store.
    pub awaits_store: bool,
    /// How many of its clients' requests this turn has taken up.
    pub admitted: usize,
}

/// Takes up one turn's requests behind the other input, lets the replica work, and refuses the requests that have waited too long.
///
/// `admission` lends the queues, which other threads may be filling. They are not held while the replica works.
/// [`has_risen`](crate::Settings::has_risen) is asked after all input is in, since some may have been sent because the node is bound.
pub fn take_turn<A: DerefMut<Target = Admission>>(
    replica: &mut Replica,
    admission: impl Fn() -> A,
    has_risen: impl FnOnce() -> bool,
    Readings { now, suspended_us, applied, machine }: Readings,
    store: &impl View,
) -> TurnEnd {
    applied.into_iter().for_each(|index| replica.handle_applied(index));
    let Replica { delegate, inbox, .. } = replica;
    let others = inbox.len();
    admission().take(
        now.monotonic_us,
        |shard| delegate.is_saturated(shard),
        |ticket, request| inbox.push_back(Input::Submit(ticket, request)),
    );
    let admitted = inbox.len() - others;
    if !replica.cx.settings.has_risen && has_risen() {
        replica.command(Command::Risen);
    }

    replica.cx.pacing.on_machine_load(machine);
    replica.handle_suspended(suspended_us);
    let earlier = confirmed(replica);
    let alarm_us = replica.advance(now, store);
    let ends_round = confirmed(replica) > earlier;
    let Replica { group, cx, .. } = replica;
    let awaited = group.start().map_or(Awaited::ALL, |_| group.leader().awaited(cx));

    let (mut admission, is_saturated) = (admission(), |shard| replica.delegate.is_saturated(shard));
    let (expired, has_more) =
        (admission.expire(is_saturated, now.monotonic_us), admission.has_more(is_saturated));
    drop(admission);
    for ticket in expired {
        replica.cx.emit(Effect::Reply(ticket, Err(Refusal::Overloaded)));
    }
    TurnEnd {
        wake_us: if has_more { now.monotonic_us } else { alarm_us },
        batching_delay_us: replica.cx.pacing.batching_delay_us(),
        awaited,
        ends_round,
        has_batches: replica.cx.pacing.has_batches(),
        awaits_store: replica.awaits_store(),
        admitted,
    }
}

/// If it leads, the last block and the last read index that a majority has confirmed.
fn confirmed(Replica { group, .. }: &mut Replica) -> Option<[u64; 2]> {
    group.start().map(|_| [group.commit(), group.leader().read_index.confirmed])
}
