//! Keys, and which slot each one is in.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Blob;

/// The number of slots that keys are hashed into, as in Redis Cluster.
pub const SLOTS: u16 = 16_384;

/// A shard's number, from 0.
pub type ShardId = u16;

/// Names in different spaces never collide.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Space {
    /// The keys that clients read and write.
    Data,
    /// `ONCE` tokens.
    Token,
    /// The pages and slots of large collections.
    Page,
    /// The expiry index: an entry for each deadline that a key was given.
    Deadline,
    /// The elements of ordered collections. A store keeps those of one key in the order of their bytes.
    Element,
    /// When keys were last deleted, for `WATCH`.
    Deletion,
    /// Has no records, and one key that stands for a whole shard.
    All,
}

impl Space {
    /// Whether a flush empties it. Tokens stay, so that a resend does not run again.
    pub fn is_flushed(self) -> bool {
        self != Self::Token
    }

    /// Whether its records have dates, and are forgotten from the oldest on instead of being deleted.
    pub fn is_dated(self) -> bool {
        matches!(self, Self::Token | Self::Deletion)
    }
}

/// The address of one [`Record`](crate::Record).
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Key {
    /// The kind of thing named.
    pub space: Space,
    /// The name that the client gave.
    pub name: Blob,
}

impl Key {
    /// An ordinary key.
    pub fn data(name: impl Into<Blob>) -> Self {
        Self { space: Space::Data, name: name.into() }
    }

    /// The key under which a token's answer is saved.
    pub fn token(name: impl Into<Blob>) -> Self {
        Self { space: Space::Token, name: name.into() }
    }

    /// The key of one element of the ordered collection `owner`. Those of one owner sort as their elements do.
    pub fn element(owner: &[u8], element: &[u8]) -> Self {
        Self {
            space: Space::Element,
            name: [&(owner.len() as u32).to_be_bytes(), owner, element].concat().into(),
        }
    }

    /// The owner and the element in the name of an [`element`](Self::element)'s key.
    pub fn in_element_name(name: &[u8]) -> (&[u8], &[u8]) {
        let (length, rest) = name.split_first_chunk().expect("an element's name begins with a length");
        rest.split_at(u32::from_be_bytes(*length) as usize)
    }

    /// The key of the record of this key's last deletion. For [`Key::all`] that is the last flush, and has an empty name.
    pub fn deletion(&self) -> Self {
        let name = if self.space == Space::All { Vec::new() } else { [b"-", &self.name[..]].concat() };
        Self { space: Space::Deletion, name: name.into() }
    }

    /// The deleted key's name in the name of a [`deletion`](Self::deletion).
    pub fn in_deletion_name(name: &[u8]) -> &[u8] {
        name.get(1..).unwrap_or_default()
    }

    /// The name of the client's key that it belongs to, if it is that or one of its pages.
    pub fn owner(&self) -> &[u8] {
        if self.space == Space::Page { &self.name[..self.name.len() - size_of::<u32>()] } else { &self.name }
    }

    /// The ordinary key whose steps write this record. Tokens and the record of the last flush have none.
    pub fn owning_key(&self) -> Option<Self> {
        Some(Self::data(match self.space {
            Space::Data | Space::Page => self.owner(),
            Space::Deadline => &self.name[size_of::<u64>()..],
            Space::Element => Self::in_element_name(&self.name).0,
            Space::Deletion if !self.name.is_empty() => Self::in_deletion_name(&self.name),
            Space::Deletion | Space::Token | Space::All => return None,
        }))
    }

    /// The slot with which its record goes to another shard. The expiry index is rebuilt there, and every shard has the last flush.
    pub fn moves_with(&self) -> Option<u16> {
        Some(slot_of(match self.space {
            Space::Data | Space::Token | Space::Page => self.owner(),
            Space::Element => Self::in_element_name(&self.name).0,
            Space::Deletion if !self.name.is_empty() => Self::in_deletion_name(&self.name),
            Space::Deletion | Space::Deadline | Space::All => return None,
        }))
    }

    /// The key of the steps that concern all keys.
    pub fn all() -> Self {
        Self { space: Space::All, name: Blob::default() }
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let prefix = match self.space {
            Space::Data => "",
            Space::Token => "token ",
            Space::Page => "page ",
            Space::Deadline => "deadline ",
            Space::Element => "element ",
            Space::Deletion => "deletion ",
            Space::All => "all keys",
        };
        write!(f, "{prefix}{}", self.name.escape_ascii())
    }
}

/// The slot of a key or token.
pub fn slot_of(name: &[u8]) -> u16 {
    crc16::State::<crc16::XMODEM>::calculate(tag_of(name)) % SLOTS
}

/// The part of a name that decides its slot: what is in the first `{tag}`, if there is one and it is not empty, or else all.
#[inline]
pub fn tag_of(name: &[u8]) -> &[u8] {
    let tag = name.iter().position(|&byte| byte == b'{').and_then(|open| {
        let rest = &name[open + 1..];
        rest.iter().position(|&byte| byte == b'}').filter(|&length| length > 0).map(|length| &rest[..length])
    });
    tag.unwrap_or(name)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slots_match_redis_cluster() {
        assert_eq!(slot_of(b"foo"), 12_182);
        assert_eq!(slot_of(b"a{foo}b{bar}"), 12_182);
        assert_ne!(slot_of(b"{}{foo}"), 12_182);
        assert_eq!(slot_of(b"x{{bar}}"), slot_of(b"{bar"));
    }
}
