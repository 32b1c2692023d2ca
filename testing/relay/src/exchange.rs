//! What the shards of one booking tell each other, as one of them sees it.
//!
//! | | Two shards | Three |
//! | --- | --- | --- |
//! | Mesh | 1 part, 2 votes | 2 parts, 2 proposals, 6 votes |
//! | Star | 1 part, 1 vote, 1 outcome | 2 parts, 2 votes, 2 outcomes |

use crate::message::{Booking, Outbox, Step, ToGenerator, ToServer};
use crate::plan::{Topology, WIDEST};

pub struct Exchange {
    booking: Booking,
    topology: Topology,
    me: usize,
    /// The latest step heard from each of the booking's servers. Every step implies its sender's proposal.
    heard: [Option<Step>; WIDEST],
    is_saved: bool,
    has_voted: bool,
}

impl Exchange {
    pub fn new(booking: Booking, topology: Topology, me: usize) -> Self {
        Self { booking, topology, me, heard: [None; WIDEST], is_saved: false, has_voted: false }
    }

    /// This shard's part has entered its log.
    pub fn logged(&self, out: &mut Outbox) {
        if self.is_delegate() {
            self.tell(Step::Part, self.booking.servers(), out);
        } else if self.topology == Topology::Mesh {
            // The delegate gets this proposal with the vote.
            self.tell(Step::Proposal, &self.booking.servers()[1..], out);
        }
    }

    /// A majority of this shard has saved its part.
    pub fn saved(&mut self) {
        self.is_saved = true;
    }

    pub fn hear(&mut self, from: usize, step: Step) {
        let place = self.booking.servers().iter().position(|&server| server == from);
        self.heard[place.expect("only a booking's servers speak of it")] = Some(step);
    }

    /// Sends what has become possible, and returns whether this shard is done with the booking.
    pub fn advance(&mut self, out: &mut Outbox) -> bool {
        if !self.is_saved {
            return false;
        }
        let booking = self.booking;
        let has_all_votes = self.others().all(|step| step == Some(Step::Vote));
        let (vote_goes_to, is_done) = match self.topology {
            Topology::Mesh if self.others().any(|step| step.is_none()) => return false,
            Topology::Mesh => (booking.servers(), has_all_votes),
            Topology::Star if self.is_delegate() => (&[][..], has_all_votes),
            Topology::Star => (&booking.servers()[..1], self.heard[0] == Some(Step::Outcome)),
        };
        if !std::mem::replace(&mut self.has_voted, true) {
            self.tell(Step::Vote, vote_goes_to, out);
        }
        if is_done && self.is_delegate() {
            out.generator(booking.generator, ToGenerator::Booked { id: booking.id });
            if self.topology == Topology::Star {
                self.tell(Step::Outcome, booking.servers(), out);
            }
        }
        is_done
    }

    fn is_delegate(&self) -> bool {
        self.booking.delegate() == self.me
    }

    fn others(&self) -> impl Iterator<Item = Option<Step>> {
        let heard = self.booking.servers().iter().zip(self.heard);
        heard.filter(|&(&server, _)| server != self.me).map(|(_, step)| step)
    }

    fn tell(&self, step: Step, servers: &[usize], out: &mut Outbox) {
        for &server in servers.iter().filter(|&&server| server != self.me) {
            out.server(server, ToServer::Between(step, self.booking));
        }
    }
}
