//! The `MATCH` and `TYPE` of a scan. They are applied as the reply is written, so no shard knows of them.

use std::sync::Arc;

use skein_data::{Acl, Blob, Glob, ValueType, slot_of};

/// The `MATCH` and `TYPE` options of a scan.
#[derive(Default)]
pub(crate) struct Filter {
    pub pattern: Option<Blob>,
    pub kind: Option<Blob>,
    /// Only what this lets its user read passes.
    pub acl: Option<Arc<Acl>>,
}

impl Filter {
    /// Returns a predicate on a name and its type.
    pub fn compile(&self) -> impl Fn(&[u8], ValueType) -> bool {
        let glob = self.pattern.as_deref().map(Glob::new);
        move |name, kind| {
            self.kind.as_ref().is_none_or(|wanted| wanted.eq_ignore_ascii_case(kind_name(kind).as_bytes()))
                && glob.as_ref().is_none_or(|glob| glob.matches(name))
                && self.acl.as_ref().is_none_or(|acl| acl.allows(name, false))
        }
    }

    /// The slot of all keys that can match, if the pattern has a whole `{tag}` before its first special character. After
    /// a wildcard it would not be enough, because only the first braces in a key count.
    pub fn only_slot(&self) -> Option<u16> {
        let literal = Glob::prefix(self.pattern.as_ref()?);
        let after_brace = literal.splitn(2, |&byte| byte == b'{').nth(1)?;
        let has_tag = after_brace.iter().position(|&byte| byte == b'}')? > 0;
        has_tag.then(|| slot_of(literal))
    }

    pub fn size_bytes(&self) -> usize {
        [&self.pattern, &self.kind].into_iter().flatten().map(|word| word.len()).sum()
    }
}

pub(crate) fn kind_name(kind: ValueType) -> &'static str {
    match kind {
        ValueType::String => "string",
        ValueType::Hash => "hash",
        ValueType::Set => "set",
        ValueType::SortedSet => "zset",
        ValueType::List => "list",
        ValueType::Stream => "stream",
    }
}
