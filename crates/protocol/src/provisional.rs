//! What a scheduler hands straight back to the delegate of its own node.

use std::sync::Arc;

use skein_data::Verdict;

use crate::{Decision, Index, Term};

/// A result that holds once a majority has shown that its leader still leads. Nobody may act on it before.
pub(crate) enum Provisional {
    /// A read that this round of the read index will confirm.
    Read { round: u64, verdict: Verdict },
    /// A read that its client will confirm, by witnesses of this term.
    Witnessed { term: Term, verdict: Verdict },
    /// A transaction of one shard that is delivered in the block `index`.
    Write { index: Index, decision: Arc<Decision> },
}
