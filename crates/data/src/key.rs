//! Keys, and which slot each one is in.

use std::fmt;
use std::hash::{Hash, Hasher};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{Blob, Database, Databases};

/// The number of slots that keys are hashed into, as in Redis Cluster.
pub const SLOTS: u16 = 16_384;

/// A shard's number, from 0.
pub type ShardId = u16;

/// Names in different spaces never collide. The order of the variants is a stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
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
    /// Has no records, and one key that stands for all that a shard has of its database.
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
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    /// The kind of thing named.
    pub space: Space,
    /// Its database.
    pub database: Database,
    /// The name that the client gave.
    pub name: Blob,
}

/// A key of database 0 does not pay for the others.
impl Hash for Key {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.space.hash(state);
        if !self.database.is_zero() {
            self.database.hash(state);
        }
        self.name.hash(state);
    }
}

impl Key {
    /// An ordinary key of database 0.
    pub fn data(name: impl Into<Blob>) -> Self {
        Database::ZERO.key(name)
    }

    /// The key under which a token's answer is saved in database 0.
    pub fn token(name: impl Into<Blob>) -> Self {
        Section::from(Space::Token).key(name)
    }

    /// Its space in its database.
    #[inline]
    pub fn section(&self) -> Section {
        self.space.of(self.database)
    }

    /// The ordinary key that has the name of its [owner](Self::owner), and so its slot.
    pub fn to_data(&self) -> Self {
        self.database.key(if self.space == Space::Page { self.owner().into() } else { self.name.clone() })
    }

    /// The key of one element of the ordered collection `owner`. Those of one owner sort as their elements do.
    pub fn element(owner: &[u8], element: &[u8]) -> Self {
        Section::from(Space::Element).key([&(owner.len() as u32).to_be_bytes(), owner, element].concat())
    }

    /// The owner and the element in the name of an [`element`](Self::element)'s key.
    pub fn in_element_name(name: &[u8]) -> (&[u8], &[u8]) {
        let (length, rest) = name.split_first_chunk().expect("an element's name begins with a length");
        rest.split_at(u32::from_be_bytes(*length) as usize)
    }

    /// The key of the record of this key's last deletion. For [all keys](Database::all_keys) that is the last flush, and has an empty name.
    pub fn deletion(&self) -> Self {
        let name = if self.space == Space::All { Vec::new() } else { [b"-", &self.name[..]].concat() };
        Space::Deletion.of(self.database).key(name)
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
        Some(self.database.key(match self.space {
            Space::Data | Space::Page => self.owner(),
            Space::Deadline => &self.name[size_of::<u64>()..],
            Space::Element => Self::in_element_name(&self.name).0,
            Space::Deletion if !self.name.is_empty() => Self::in_deletion_name(&self.name),
            Space::Deletion | Space::Token | Space::All => return None,
        }))
    }

    /// The slot with which its record goes to another shard. The expiry index is rebuilt there, and every shard has the last flush of database 0.
    pub fn moves_with(&self) -> Option<u16> {
        if let Some(slot) = self.database.slot() {
            return (!matches!(self.space, Space::Deadline | Space::All)).then_some(slot);
        }
        Some(slot_of(match self.space {
            Space::Data | Space::Token | Space::Page => self.owner(),
            Space::Element => Self::in_element_name(&self.name).0,
            Space::Deletion if !self.name.is_empty() => Self::in_deletion_name(&self.name),
            Space::Deletion | Space::Deadline | Space::All => return None,
        }))
    }

    /// The key of the steps that concern all keys of database 0, or a whole shard.
    pub fn all() -> Self {
        Database::ZERO.all_keys()
    }
}

/// A key or a token, or the name of one in database 0.
///
/// A [`Blob`] is left out on purpose: a key's name does not tell its slot, and must not be passed for the key.
pub trait InSlot {
    /// Its slot.
    fn slot(&self) -> u16;
}

impl InSlot for Key {
    #[inline]
    fn slot(&self) -> u16 {
        self.database.slot().unwrap_or_else(|| slot_of(self.owner()))
    }
}

impl InSlot for [u8] {
    #[inline]
    fn slot(&self) -> u16 {
        slot_of(self)
    }
}

impl<const N: usize> InSlot for [u8; N] {
    fn slot(&self) -> u16 {
        slot_of(self)
    }
}

#[derive(Serialize, Deserialize)]
#[serde(rename = "Key")]
struct EncodedKey<N> {
    space: Section,
    name: N,
}

impl Serialize for Key {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        EncodedKey { space: self.section(), name: &self.name }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Key {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        EncodedKey::<Blob>::deserialize(deserializer).map(|EncodedKey { space, name }| space.key(name))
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
        write!(f, "{prefix}{}", self.name.escape_ascii())?;
        if self.database.is_zero() { Ok(()) } else { write!(f, " in database {}", self.database) }
    }
}

/// The slot of a channel, or of a key or token of database 0.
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

impl Database {
    /// The slot of all its keys and tokens, unless it is database 0. This is a stored format.
    ///
    /// Each lies in the middle of a sixteenth of the slots. Their order halves the largest gap each time, so the low numbers, which
    /// are used most, fall on different shards of a small cluster too.
    #[inline]
    pub fn slot(self) -> Option<u16> {
        const WIDTH: u16 = SLOTS / Database::COUNT as u16;
        (!self.is_zero()).then(|| u16::from(self.number().reverse_bits() >> 4) * WIDTH + WIDTH / 2)
    }

    /// Its ordinary key with this name.
    #[inline]
    pub fn key(self, name: impl Into<Blob>) -> Key {
        Key { space: Space::Data, database: self, name: name.into() }
    }

    /// The key of the steps that concern all its keys.
    pub fn all_keys(self) -> Key {
        Key { space: Space::All, database: self, name: Blob::default() }
    }
}

impl Databases {
    /// Those that a transaction's writes flush. Such writes come first.
    #[inline]
    pub fn flushed_by<T>(writes: &[(Key, T)]) -> Self {
        Self::from_iter(writes.iter().map_while(|(key, _)| (key.space == Space::All).then_some(key.database)))
    }

    /// Whether a flush of them empties this section.
    #[inline]
    pub fn empties(self, section: Section) -> bool {
        self.contains(section.database) && section.space.is_flushed()
    }
}

/// One space of one database. Names in different sections never collide, and a store keeps each in files of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Section {
    /// The space.
    pub space: Space,
    /// The database.
    pub database: Database,
}

impl Section {
    /// The key with this name there.
    #[inline]
    pub fn key(self, name: impl Into<Blob>) -> Key {
        Key { space: self.space, database: self.database, name: name.into() }
    }
}

impl Space {
    /// Its section in a database.
    #[inline]
    pub const fn of(self, database: Database) -> Section {
        Section { space: self, database }
    }
}

impl From<Space> for Section {
    /// That of database 0.
    #[inline]
    fn from(space: Space) -> Self {
        space.of(Database::ZERO)
    }
}

/// A section is written as a variant of an enum. The first are the spaces of database 0, and each further database begins so much later.
const VARIANTS_PER_DATABASE: u32 = 8;
const SPACES: [Space; 7] =
    [Space::Data, Space::Token, Space::Page, Space::Deadline, Space::Element, Space::Deletion, Space::All];
const NAMES: [&str; SPACES.len()] = ["Data", "Token", "Page", "Deadline", "Element", "Deletion", "All"];

impl Serialize for Section {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let variant = u32::from(self.database.number()) * VARIANTS_PER_DATABASE + self.space as u32;
        serializer.serialize_unit_variant("Space", variant, NAMES[self.space as usize])
    }
}

impl<'de> Deserialize<'de> for Section {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Visitor;

        impl<'de> de::Visitor<'de> for Visitor {
            type Value = Section;

            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("a space of a database")
            }

            #[inline]
            fn visit_enum<A: de::EnumAccess<'de>>(self, encoded: A) -> Result<Section, A::Error> {
                let (variant, fields) = encoded.variant::<u32>()?;
                de::VariantAccess::unit_variant(fields)?;
                let space = SPACES.get((variant % VARIANTS_PER_DATABASE) as usize);
                let found = space.zip(Database::new(variant / VARIANTS_PER_DATABASE));
                found
                    .map(|(space, database)| space.of(database))
                    .ok_or_else(|| de::Error::custom("no such space"))
            }
        }

        deserializer.deserialize_enum("Space", &NAMES, Visitor)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::SlotMap;

    #[test]
    fn slots_match_redis_cluster() {
        assert_eq!(slot_of(b"foo"), 12_182);
        assert_eq!(slot_of(b"a{foo}b{bar}"), 12_182);
        assert_ne!(slot_of(b"{}{foo}"), 12_182);
        assert_eq!(slot_of(b"x{{bar}}"), slot_of(b"{bar"));
    }

    #[test]
    fn the_first_databases_fall_on_different_shards() {
        for shards in [2, 3, 4, 8, 16, 17, 64, 333] {
            let first = Database::numbered().take(shards.into());
            let owners =
                BTreeSet::from_iter(first.clone().map(|it| SlotMap::even(shards).shard_of(&it.key("k"))));
            assert_eq!(owners.len(), first.count(), "on {shards} shards");
        }
    }

    #[test]
    fn no_name_gives_a_key_the_encoding_of_another_database() {
        let encode = |key: &Key| postcard::to_stdvec(key).unwrap();
        assert_eq!(
            [0, 1, 15].map(|it| encode(&Database::ALL[it].key("k"))),
            [b"\x00\x01k", b"\x08\x01k", b"\x78\x01k"]
        );
        assert_eq!([1, 2, 15].map(|it| Database::ALL[it].slot()), [8_704, 4_608, 15_872].map(Some));
        for key in Database::all().flat_map(|database| SPACES.map(|space| space.of(database).key("k"))) {
            assert_eq!(postcard::from_bytes(&encode(&key)), Ok(key));
        }
        assert!(
            [&b"\x07\x01k"[..], b"\x80\x01\x01k"].iter().all(|it| postcard::from_bytes::<Key>(it).is_err())
        );
    }
}
