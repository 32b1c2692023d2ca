//! Replacing a replica's server by another, which takes the same place under a higher **generation**.
//!
//! To its shard a successor is a replica that has lost its disk, and [`recovery`](super::recovery) makes that safe
//! on one condition: the former process is dead. A predecessor may be alive, or come back. So it is made deaf:
//!
//! - Every message within the group carries the generations that its sender knows. It is heeded only if it comes
//!   from the latest generation of its sender, and is meant for the receiver's own.
//! - Generations are saved with the hard state, and so before any answer to a successor's questions.
//! - A replica that learns of a successor while it recovers starts over, for an answer may be the predecessor's.
//!
//! Once a peer has answered, the predecessor gets neither a promise nor a block from it, and whoever that peer helps
//! to elect hears of the successor too. Every majority includes a peer that has answered. So the predecessor can
//! ack only under ballots that those had promised by that time, and the successor's fence lies above them. Its
//! acks, like its ids as a delegate, are thus worth what a dead process's late messages are, so nobody outside the
//! shard needs to know of generations.

use skein_data::planted::{Bug, planted};

use super::{Group, Phase};
use crate::context::Context;
use crate::{Generations, Mark, NodeId};

impl Group {
    /// Takes in the generations that came with a message, and returns whether that is to be heeded.
    pub fn meet(&mut self, from: NodeId, theirs: Generations, cx: &mut Context) -> bool {
        let (meant_for, own) = (theirs.of(cx.me), cx.settings.generation);
        if meant_for > own && !planted(Bug::PredecessorListens) {
            cx.mark(Mark::WrongGeneration);
            return false;
        }
        let known = self.hard.generations.merged(theirs);
        if known != self.hard.generations {
            (self.hard.generations, cx.header.generations) = (known, known);
            cx.mark(Mark::SuccessorMet);
            if let Phase::Recovering(recovery) = &mut self.phase {
                recovery.next_round(None, cx);
            }
        }
        // A message for its predecessor is not heeded, but its generations count: two successors that have not heard
        // of each other would otherwise never do so.
        let is_heeded =
            theirs.of(from) == known.of(from) && (meant_for == own || planted(Bug::PredecessorListens));
        if !is_heeded {
            cx.mark(Mark::WrongGeneration);
        }
        is_heeded
    }
}
