//! Fitting a request to shards whose disks are full or small.

use std::sync::Arc;

use skein_data::{Part, ShardId};
use smallvec::smallvec;

use super::Job;
use crate::PreparedPart;
use crate::context::Context;
use crate::routing::Directory;

impl Job {
    /// Lets the next attempt have a verdict of `bytes` from `shard`, and a little more, since its data may grow meanwhile.
    pub(super) fn announce_reply(&mut self, shard: ShardId, bytes: u32) {
        let Some((_, part)) = self.parts.iter().find(|(other, _)| *other == shard) else { return };
        let more_bytes = (bytes + bytes / 8).saturating_sub(part.announced.own_bytes);
        for (other, part) in &mut self.parts {
            let announced = &mut Arc::make_mut(part).announced;
            let total_bytes =
                if *other == shard { &mut announced.own_bytes } else { &mut announced.others_bytes };
            *total_bytes = total_bytes.saturating_add(more_bytes);
        }
    }

    /// Fails with a full shard that would reject the request. If its token is on such a shard, it may have been
    /// answered before, so it becomes a read of that token instead.
    pub(super) fn fit_full_shards(&mut self, directory: &Directory, cx: &Context) -> Result<(), ShardId> {
        let full = || self.parts.iter().filter(|(shard, _)| directory.is_full(*shard, cx));
        // Only an attempt shows whether a part that adds no data would fit.
        let may_fit = |part: &PreparedPart| {
            self.is_read() || self.may_be_optimistic(cx) || (self.refusals == 0 && part.adds_no_data())
        };
        let refusing = full().find(|(_, part)| !may_fit(part) && !part.is_allowed_when_full());
        let Some(&(refusing, _)) = refusing else { return Ok(()) };
        if !full().any(|(_, part)| part.token.is_some()) {
            return Err(refusing);
        }
        self.become_read_of_token();
        Ok(())
    }

    /// Returns false, and changes nothing, if it has no token.
    pub(super) fn become_read_of_token(&mut self) -> bool {
        let Some((shard, part)) = self.parts.iter().find(|(_, part)| part.token.is_some()) else {
            return false;
        };
        let lookup = (*shard, Arc::new(Part { token: part.token.clone(), ..Part::default() }.into()));
        (self.parts, self.writes) = (smallvec![lookup], false);
        true
    }
}
