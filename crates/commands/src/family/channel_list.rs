//! What `PUBSUB` finds out before it runs. A node can have too many names to match in one go, and must wait for those of the others.

use skein_data::limits::MAX_KEY_BYTES;
use skein_data::{Blob, Glob, Question};

use super::scan::pattern;
use crate::census::{NameListing, Tally};
use crate::error::Error;
use crate::resp::Writer;
use crate::subscribers::{Kind, MATCH_BYTES};
use crate::{Args, NodeInfo, RequestId};

pub(crate) struct ChannelList {
    args: Box<[Blob]>,
    kind: Kind,
    goal: Result<Goal, Error>,
    /// This node's names at one instant, as far as they have yet to be tried.
    untried: Vec<Blob>,
    others: Others,
}

enum Goal {
    Names(Box<Glob>, NameListing),
    Counts(Tally),
}

/// Where it stands with the other nodes.
enum Others {
    Unasked,
    Due(Question),
    Asked(RequestId),
    Done,
}

impl ChannelList {
    /// `None` if these arguments of `PUBSUB` ask for something else.
    pub fn begin(args: Args, node: &dyn NodeInfo) -> Option<Self> {
        let verb = args.first()?.to_ascii_lowercase();
        let kind =
            if verb == b"numpat" { Kind::Pattern } else { Kind::of_channel(verb.starts_with(b"shard")) };
        let mut untried = Vec::new();
        let goal = match (&verb[..], &args[1..]) {
            (b"channels" | b"shardchannels", [] | [_]) | (b"numpat", []) => {
                untried.extend(node.subscribers().into_iter().flat_map(|all| all.names(kind)));
                let filter = pattern(args.get(1).copied().unwrap_or(b"*"));
                filter.map(|filter| Goal::Names(Box::new(Glob::new(&filter)), NameListing::new(kind, filter)))
            }
            (b"numsub" | b"shardnumsub", names) => {
                let valid = names.iter().filter(|name| name.len() <= MAX_KEY_BYTES);
                Ok(Goal::Counts(Tally::new(
                    valid.map(|name| (Blob::new(name), kind == Kind::Sharded)),
                    false,
                )))
            }
            _ => return None,
        };
        let others = if node.can_ask_others() { Others::Unasked } else { Others::Done };
        Some(Self { args: args.iter().map(|word| Blob::new(word)).collect(), kind, goal, untried, others })
    }

    pub fn is_for(&self, args: Args) -> bool {
        self.args.iter().map(|word| &word[..]).eq(args.iter().copied())
    }

    pub fn size_bytes(&self) -> usize {
        let found_bytes = match &self.goal {
            Ok(Goal::Names(_, listing)) => size_of::<Glob>() + listing.size_bytes(),
            Ok(Goal::Counts(tally)) => tally.size_bytes,
            Err(_) => 0,
        };
        size_of::<Self>() + size_of_val(&self.untried[..]) + found_bytes
    }

    /// Tries this node's remaining names. Returns false if the budget runs out first.
    pub fn filter(&mut self, budget_bytes: &mut isize) -> bool {
        let Ok(Goal::Names(filter, listing)) = &mut self.goal else { return true };
        while let Some(name) = self.untried.pop_if(|_| *budget_bytes > 0) {
            *budget_bytes -= (MATCH_BYTES + name.len()) as isize;
            if filter.matches(&name) {
                listing.add(name);
            }
        }
        self.untried.is_empty()
    }

    /// Returns whether it has all from the other nodes. If not, it [waits](Self::waits).
    pub fn consult(&mut self) -> bool {
        if matches!(self.others, Others::Unasked) {
            let question = match &mut self.goal {
                Ok(Goal::Names(_, listing)) => listing.question(),
                Ok(Goal::Counts(tally)) => tally.question(),
                Err(_) => None,
            };
            self.others = question.map_or(Others::Done, Others::Due);
        }
        !self.waits()
    }

    pub fn waits(&self) -> bool {
        matches!(self.others, Others::Due(_) | Others::Asked(_))
    }

    /// The question that is due, if any. It is asked under this id.
    pub fn take_question(&mut self, id: RequestId) -> Option<Question> {
        let Others::Due(question) = &self.others else { return None };
        let question = question.clone();
        self.others = Others::Asked(id);
        Some(question)
    }

    pub fn on_answers(&mut self, id: RequestId, answers: Result<Vec<Blob>, Error>) {
        if matches!(self.others, Others::Asked(own) if own == id) {
            self.others = Others::Unasked;
            match (&mut self.goal, answers) {
                (Ok(Goal::Names(_, listing)), Ok(answers)) => listing.on_answers(&answers),
                (Ok(Goal::Counts(tally)), Ok(answers)) => tally.on_answers(&answers),
                (goal, Err(refusal)) => *goal = Err(refusal),
                (Err(_), _) => {}
            }
        }
    }

    pub fn write(self, node: &dyn NodeInfo, out: &mut Writer) -> Result<(), Error> {
        match self.goal? {
            Goal::Names(_, listing) if listing.is_too_large() => {
                return Err(Error::Invalid(match self.kind {
                    Kind::Pattern => "too many patterns to count: the limit is 32 MiB of them",
                    _ => "too many channels match: the limit is 32 MiB of names; give a narrower pattern",
                }));
            }
            Goal::Names(_, listing) if self.kind == Kind::Pattern => out.integer(listing.names.len()),
            Goal::Names(_, NameListing { names, .. }) => {
                names.iter().fold(out.array(names.len()), |out, name| out.bulk(name))
            }
            Goal::Counts(tally) => {
                self.args[1..].iter().fold(out.array(2 * (self.args.len() - 1)), |out, name| {
                    let own = node.subscribers().map_or(0, |all| all.count(self.kind, name));
                    let others = tally.counts.get(&(name.clone(), self.kind == Kind::Sharded));
                    out.bulk(name).integer(own + others.map_or(0, |&count| count as usize))
                })
            }
        };
        Ok(())
    }
}
