//! `PUBSUB CHANNELS` and `SHARDCHANNELS`. A node can have too many names to match in one go, so that is done before the command runs.

use skein_data::{Blob, Glob};

use super::scan::pattern;
use crate::error::Error;
use crate::limits::PAUSE_OUTPUT_BYTES;
use crate::plan::is;
use crate::resp::Writer;
use crate::subscribers::{Kind, MATCH_BYTES};
use crate::{Args, NodeInfo};

/// The channels of one instant, on their way through the filter.
pub(crate) struct ChannelList {
    args: Box<[Blob]>,
    filter: Result<Glob, Error>,
    names: Vec<Blob>,
    /// The first `passed` names are those of the first `tried` that match.
    tried: usize,
    passed: usize,
}

impl ChannelList {
    /// `None` if these arguments of `PUBSUB` ask for something else.
    pub fn begin(args: Args, node: &dyn NodeInfo) -> Option<Self> {
        let (verb, filter) = args.split_first()?;
        let kind = match filter {
            [] | [_] if is(verb, "CHANNELS") => Kind::Channel,
            [] | [_] if is(verb, "SHARDCHANNELS") => Kind::Sharded,
            _ => return None,
        };
        let filter = pattern(filter.first().copied().unwrap_or(b"*")).map(|it| Glob::new(&it));
        let names = node.subscribers().map(|all| all.names(kind)).unwrap_or_default();
        Some(Self {
            args: args.iter().map(|word| Blob::new(word)).collect(),
            filter,
            names,
            tried: 0,
            passed: 0,
        })
    }

    pub fn is_for(&self, args: Args) -> bool {
        self.args.iter().map(|word| &word[..]).eq(args.iter().copied())
    }

    pub fn size_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&self.names[..])
    }

    /// Tries the remaining names. Returns false if the budget runs out first.
    pub fn filter(&mut self, budget_bytes: &mut isize) -> bool {
        let Ok(filter) = &self.filter else { return true };
        while let Some(name) = self.names.get(self.tried).filter(|_| *budget_bytes > 0) {
            *budget_bytes -= (MATCH_BYTES + name.len()) as isize;
            if filter.matches(name) {
                self.names.swap(self.passed, self.tried);
                self.passed += 1;
            }
            self.tried += 1;
        }
        self.tried == self.names.len()
    }

    pub fn write(self, out: &mut Writer) -> Result<(), Error> {
        self.filter?;
        let names = &self.names[..self.passed];
        if names.iter().map(|name| name.len()).sum::<usize>() > PAUSE_OUTPUT_BYTES {
            return Err(Error::Invalid(
                "too many channels match: the limit is 32 MiB of names; give a narrower pattern",
            ));
        }
        names.iter().fold(out.array(names.len()), |out, name| out.bulk(name));
        Ok(())
    }
}
