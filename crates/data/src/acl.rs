//! Which keys, channels and databases a restricted user may use. See `journal/rights-by-key.md`.

use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};

use crate::{Blob, Database, Databases, Glob, Key, Rights, Space};

/// An access control list. It only narrows what its user's [role](Rights) allows.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Acl {
    /// The keys and tokens that it may read and write.
    pub keys: Patterns,
    /// Further keys that it may only read.
    pub read_keys: Patterns,
    /// The channels on which it may publish and listen.
    pub channels: Patterns,
    /// Where it may use those keys.
    pub databases: Databases,
}

impl Acl {
    /// The one that denies nothing.
    pub fn everything() -> Self {
        let all = || Patterns::from(vec!["*".into()]);
        Self {
            keys: all(),
            read_keys: Vec::new().into(),
            channels: all(),
            databases: Database::all().collect(),
        }
    }

    /// Whether it may read, or also write, a key of this name in any of its databases.
    pub fn allows(&self, name: &[u8], writes: bool) -> bool {
        self.keys.matches(name) || (!writes && self.read_keys.matches(name))
    }

    /// The same for all names.
    pub fn allows_all(&self, writes: bool) -> bool {
        self.keys.covers(b"*") || (!writes && self.read_keys.covers(b"*"))
    }

    /// Whether it may read every key of every database.
    pub fn hides_no_key(&self) -> bool {
        self.allows_all(false) && self.databases.iter().eq(Database::all())
    }

    pub(crate) fn size_bytes(&self) -> usize {
        let patterns = [&self.keys, &self.read_keys, &self.channels].into_iter().flat_map(Patterns::iter);
        patterns.map(|pattern| pattern.len()).sum()
    }

    /// Whether a feed or an export may have this row of a store. Neither shows tokens.
    pub fn shows_row(&self, row: &Key) -> bool {
        match row.owning_key() {
            Some(key) => self.databases.contains(key.database) && self.allows(&key.name, false),
            None => row.space == Space::All,
        }
    }
}

/// A list of Redis's patterns.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<Blob>", into = "Vec<Blob>")]
pub struct Patterns(Vec<(Blob, OnceLock<Box<Glob>>)>);

impl Patterns {
    /// Each of them.
    pub fn iter(&self) -> impl Iterator<Item = &Blob> {
        self.0.iter().map(|(pattern, _)| pattern)
    }

    /// Whether any matches. A leader gets them anew with each script, so the usual `prefix*` is not compiled.
    pub fn matches(&self, name: &[u8]) -> bool {
        self.0.iter().any(|(pattern, glob)| {
            let (prefix, rest) = pattern.split_at(Glob::prefix(pattern).len());
            name.starts_with(prefix)
                && (rest == b"*" || glob.get_or_init(|| Glob::new(pattern).into()).matches(name))
        })
    }

    /// Whether it is plain that they match all that `other` does.
    pub fn covers(&self, other: &[u8]) -> bool {
        let is_wider = |pattern: &[u8]| {
            let (prefix, rest) = pattern.split_at(Glob::prefix(pattern).len());
            rest == b"*" && Glob::prefix(other).starts_with(prefix)
        };
        self.iter().any(|pattern| **pattern == *other || is_wider(pattern))
    }
}

impl From<Vec<Blob>> for Patterns {
    fn from(patterns: Vec<Blob>) -> Self {
        Self(patterns.into_iter().map(|pattern| (pattern, OnceLock::new())).collect())
    }
}

impl From<Patterns> for Vec<Blob> {
    fn from(patterns: Patterns) -> Self {
        patterns.iter().cloned().collect()
    }
}

impl PartialEq for Patterns {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for Patterns {}

impl std::hash::Hash for Patterns {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.iter().for_each(|pattern| pattern.hash(state));
    }
}

/// All that a user may do.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Encoded", into = "Encoded")]
pub struct Permissions {
    /// Which commands.
    pub role: Rights,
    /// `None` if the user is not restricted. To send one takes level 4.
    pub acl: Option<Arc<Acl>>,
}

impl From<Rights> for Permissions {
    fn from(role: Rights) -> Self {
        Self { role, acl: None }
    }
}

/// Without an [`Acl`] it is encoded as the role alone, which is all that release 0.3.0 knows.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Rights", rename_all = "kebab-case")]
enum Encoded {
    Monitor,
    ReadOnly,
    ReadWrite,
    Admin,
    Backup,
    Restricted(Box<Encoded>, Arc<Acl>),
}

impl From<Permissions> for Encoded {
    fn from(Permissions { role, acl }: Permissions) -> Self {
        let role = match role {
            Rights::Monitor => Self::Monitor,
            Rights::ReadOnly => Self::ReadOnly,
            Rights::ReadWrite => Self::ReadWrite,
            Rights::Admin => Self::Admin,
            Rights::Backup => Self::Backup,
        };
        match acl {
            Some(acl) => Self::Restricted(role.into(), acl),
            None => role,
        }
    }
}

impl From<Encoded> for Permissions {
    fn from(encoded: Encoded) -> Self {
        Self::from(match encoded {
            Encoded::Monitor => Rights::Monitor,
            Encoded::ReadOnly => Rights::ReadOnly,
            Encoded::ReadWrite => Rights::ReadWrite,
            Encoded::Admin => Rights::Admin,
            Encoded::Backup => Rights::Backup,
            Encoded::Restricted(role, acl) => return Self { acl: Some(acl), ..Self::from(*role) },
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]
        #[test]
        fn the_shortcuts_agree_with_the_automaton(
            pattern in r"[ab*?\[\]\\]{0,4}",
            other in r"[ab*?\[\]\\]{0,4}",
            name in r"[ab*\\]{0,3}",
        ) {
            let patterns = Patterns::from(vec![Blob::from(&pattern[..])]);
            let matches = |pattern: &str| Glob::new(pattern.as_bytes()).matches(name.as_bytes());
            prop_assert_eq!(patterns.matches(name.as_bytes()), matches(&pattern));
            prop_assert!(!patterns.covers(other.as_bytes()) || !matches(&other) || matches(&pattern));
        }
    }

    #[test]
    fn permissions_arrive_as_they_were_sent() {
        for role in Rights::ALL {
            assert_eq!(postcard::to_stdvec(&Permissions::from(role)), postcard::to_stdvec(&role));
            for acl in [None, Some(Acl::everything().into())] {
                let sent = Permissions { role, acl };
                assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&sent).unwrap()), Ok(sent));
            }
        }
    }
}
