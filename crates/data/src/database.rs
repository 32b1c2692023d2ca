//! Numbered databases. Database 0 is spread over all slots, and each of the others lives in one.
//!
//! A key's database is no part of its name, so no name can be taken for that of another database. Every format writes what belongs to
//! database 0 as it was written before there were others, and marks the rest with values that were impossible then.

use std::fmt;

/// One of the databases that `SELECT` chooses from. All but the first need [their level](crate::Level::DATABASES).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Database(u8);

/// The bits of a `u64` below a [packed](Database::pack) database.
const PACKED_BITS: u32 = u64::BITS - Database::COUNT.ilog2();

impl Database {
    /// How many there are.
    pub const COUNT: usize = 16;
    /// The one that is sharded.
    pub const ZERO: Self = Self(0);

    /// All of them, in order.
    pub const ALL: [Self; Self::COUNT] = {
        let (mut all, mut at) = ([Self::ZERO; _], 0);
        while at < all.len() {
            all[at] = Self(at as u8);
            at += 1;
        }
        all
    };

    /// The database with this number, if there is one.
    pub fn new(number: impl TryInto<u8>) -> Option<Self> {
        number.try_into().ok().filter(|&number| usize::from(number) < Self::COUNT).map(Self)
    }

    /// Goes through them.
    pub fn all() -> impl DoubleEndedIterator<Item = Self> + Clone {
        Self::ALL.into_iter()
    }

    /// All but database 0.
    pub fn numbered() -> impl Iterator<Item = Self> + Clone {
        Self::all().skip(1)
    }

    /// What `SELECT` calls it.
    #[inline]
    pub const fn number(self) -> u8 {
        self.0
    }

    /// Its place in an array of all.
    #[inline]
    pub const fn index(self) -> usize {
        self.0 as usize
    }

    /// Whether it is database 0.
    #[inline]
    pub const fn is_zero(&self) -> bool {
        self.0 == 0
    }

    /// Puts it into the top four bits of a field that never needs those.
    pub fn pack(self, field: u64) -> u64 {
        debug_assert_eq!(field >> PACKED_BITS, 0);
        field | u64::from(self.0) << PACKED_BITS
    }

    /// Undoes [`pack`](Self::pack).
    pub fn unpack(packed: u64) -> (Self, u64) {
        (Self((packed >> PACKED_BITS) as u8), packed & ((1 << PACKED_BITS) - 1))
    }
}

impl fmt::Display for Database {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A set of databases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
pub struct Databases(u16);

impl Databases {
    /// Whether it has none.
    #[inline]
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Whether it has this one.
    #[inline]
    pub fn contains(self, database: Database) -> bool {
        self.0 >> database.0 & 1 == 1
    }

    /// Adds one, and returns whether that is new.
    pub fn insert(&mut self, database: Database) -> bool {
        let is_new = !self.contains(database);
        self.0 |= 1 << database.0;
        is_new
    }

    /// Whether some database is in both.
    pub fn meets(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }

    pub(crate) fn to_bytes(self) -> [u8; 2] {
        self.0.to_le_bytes()
    }

    pub(crate) fn from_bytes(bytes: [u8; 2]) -> Self {
        Self(u16::from_le_bytes(bytes))
    }

    /// In order.
    pub fn iter(self) -> impl Iterator<Item = Database> {
        Database::all().filter(move |&database| self.contains(database))
    }
}

impl std::ops::BitOr for Databases {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl FromIterator<Database> for Databases {
    #[inline]
    fn from_iter<T: IntoIterator<Item = Database>>(all: T) -> Self {
        Self(all.into_iter().fold(0, |bits, database| bits | 1 << database.0))
    }
}
