//! The reference model has no clock, so it cannot know the ids that a stream takes from the time. The ids of a stream whose last
//! one is far in the future follow from that alone, and are compared exactly.

use skein_data::{Answer, Output, StreamId};

/// No simulated clock gets this far.
pub(crate) const FUTURE_MS: u64 = 1 << 60;

/// The answer without the ids that may have come from a clock.
pub(super) fn without_timed_ids(mut answer: Answer) -> Answer {
    if let Answer::Committed(outputs) = &mut answer {
        outputs.iter_mut().for_each(|(_, output)| hide(output));
    }
    answer
}

fn hide(output: &mut Output) {
    let is_timed =
        |text: &[u8]| text.contains(&b'-') && StreamId::parse(text, 0).is_some_and(|id| id.ms < FUTURE_MS);
    match output {
        Output::Array(items) => items.iter_mut().for_each(hide),
        Output::String(text) if is_timed(text) => *text = "*".into(),
        _ => {}
    }
}
