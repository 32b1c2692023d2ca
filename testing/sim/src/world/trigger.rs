//! The instants at which a fault, or another request, is most likely to find a bug.

use skein_protocol::{Effect, Event, Evidence, Mark, Message, Request};

use crate::enum_with_all::enum_with_all;

enum_with_all! {
    /// A step on a replica's normal path.
    pub(crate) enum Milestone {
        Multicast,
        Proposed,
        /// Its disk has taken new blocks, and it is about to ack them.
        SavedBlocks,
        /// Its disk has taken a higher clock.
        SavedClock,
        Voted,
        Final,
        Delivered,
        Answered,
        /// It has told somebody that a transaction is over.
        ToldOutcome,
        Released,
        Recovered,
        AskedForSnapshot,
    }
}

/// Something that a replica has just done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Trigger {
    Milestone(Milestone),
    /// It has taken a rare branch.
    Mark(Mark),
}

impl Trigger {
    pub fn all() -> impl Iterator<Item = Self> {
        Milestone::ALL.iter().copied().map(Self::Milestone).chain(Mark::ALL.iter().copied().map(Self::Mark))
    }

    /// Its place in [`Trigger::all`].
    pub fn number(self) -> usize {
        match self {
            Self::Milestone(step) => step as usize,
            Self::Mark(mark) => Milestone::ALL.len() + mark as usize,
        }
    }
}

impl Milestone {
    pub(super) fn of(effect: &Effect) -> Option<Self> {
        Some(match effect {
            Effect::Send(_, Message::Evidence(Evidence::Proposal(_))) => Self::Proposed,
            Effect::Send(_, Message::Evidence(Evidence::Vote(_))) => Self::Voted,
            Effect::Send(_, Message::Evidence(Evidence::Outcome(..))) => Self::ToldOutcome,
            Effect::Send(_, Message::Request(Request::Release(_))) => Self::Released,
            Effect::FetchSnapshot { .. } => Self::AskedForSnapshot,
            Effect::Reply(..) => Self::Answered,
            Effect::Report(Event::Multicast(..)) => Self::Multicast,
            Effect::Report(Event::Final(..)) => Self::Final,
            Effect::Report(Event::Delivered(..)) => Self::Delivered,
            Effect::Report(Event::Recovered) => Self::Recovered,
            _ => return None,
        })
    }
}
