//! `INFO skein FOLLOW`: a client that sends its requests to a shard's leader wants to hear at once when that changes.

use super::{Phase, Session};
use crate::NodeInfo;
use crate::family::server::skein_section;
use crate::limits::PAUSE_OUTPUT_BYTES;
use crate::resp::Writer;

/// The node has begun or ceased to lead. Returns whether the session has more output now. One that reads nothing gets none.
pub fn tell_of_lead(session: &mut Session, node: &impl NodeInfo) -> bool {
    let is_told = session.interpreter.follows_lead()
        && session.phase == Phase::Open
        && session.output().len() < PAUSE_OUTPUT_BYTES;
    if is_told {
        let mut out = Writer { protocol: session.interpreter.protocol(), bytes: session.output.tail() };
        out.tag_news().verbatim(&skein_section(node));
        session.has_answer = true;
    }
    is_told
}
