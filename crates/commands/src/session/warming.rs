//! [Warming](Warm) what a session is about to use.

use skein_data::Warm;

use super::entry::Entry;
use super::{AsyncUnit, Awaited, RequestId, Session};
use crate::reply::ReplyFormat;

/// About what a stock client sends at once, and what it gets.
const USUAL_INPUT_BYTES: usize = 768;
const USUAL_OUTPUT_BYTES: usize = 192;

impl Session {
    /// Warms what [`receive`](Self::receive) and the next poll will use.
    pub fn warm_for_input(&self) {
        self.reader.warm(USUAL_INPUT_BYTES);
        // The place of the next entry, if none waits.
        Warm::ToWrite.range(self.pipeline.queue.as_slices().0.as_ptr().cast(), size_of::<Entry>());
        self.output.warm(USUAL_OUTPUT_BYTES);
    }

    /// Warms what [`complete`](Self::complete) will use, `depth` pointers away from the session, up to 1.
    pub fn warm_for_answer(&self, id: RequestId, depth: usize) {
        let format = match (self.pipeline_request == Some(id), depth) {
            (true, 0) => return self.pipeline.warm(),
            (true, _) => self.pipeline.first_format(),
            (false, _) => match self.async_units.get(&id) {
                Some(unit) if depth == 0 => return Warm::ToWrite.value(unit),
                Some(AsyncUnit { awaited: Awaited::Answer(format), .. }) => Some(format),
                _ => None,
            },
        };
        if let Some(ReplyFormat::Block(queued)) = format {
            Warm::ToWrite.value(&queued[..]);
        }
        self.output.warm(USUAL_OUTPUT_BYTES);
        self.scripts.warm(id);
    }
}
