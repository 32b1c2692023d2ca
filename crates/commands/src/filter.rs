//! The `MATCH` and `TYPE` of a scan. They are applied as the reply is written, so no shard knows of them.

use skein_data::{Blob, Kind};

use crate::glob;

/// Which of the names that a scan finds the client wants.
#[derive(Default)]
pub(crate) struct Filter {
    pub pattern: Option<Blob>,
    pub kind: Option<Blob>,
}

impl Filter {
    pub fn passes(&self, name: &[u8], kind: Kind) -> bool {
        self.kind.as_ref().is_none_or(|wanted| wanted.eq_ignore_ascii_case(kind_name(kind).as_bytes()))
            && self.pattern.as_ref().is_none_or(|pattern| glob::matches(pattern, name))
    }
}

pub(crate) fn kind_name(kind: Kind) -> &'static str {
    match kind {
        Kind::String => "string",
        Kind::Hash => "hash",
    }
}
