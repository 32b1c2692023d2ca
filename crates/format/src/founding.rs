//! Which data folders may start a shard.
//!
//! Empty disks cannot tell a new shard from one whose volumes were not mounted, so that is written outside them. Formatting
//! gives a folder a random [`FolderId`], and each server's config names one folder for every replica: the shard's [`Founders`].
//! Its [`Origin`] is a hash of them, so no two folders of one replica can begin complete in the same history. A folder gives
//! up its id when it gets its first log, so each founds at most once. Any other folder is an empty disk.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use skein_data::ShardId;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Generation, HardState, Origin};

/// The random id of a data folder that has been formatted, and never used. It is written as five groups of four hexadecimal
/// digits, and the last is a checksum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct FolderId(pub u64);

impl FolderId {
    /// The remainder by a prime changes with any one digit, and when two neighbours are swapped.
    fn checksum(self) -> u16 {
        !(self.0 % 65_521) as u16
    }
}

impl fmt::Display for FolderId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        [48, 32, 16, 0].into_iter().try_for_each(|shift| write!(f, "{:04x}-", (self.0 >> shift) as u16))?;
        write!(f, "{:04x}", self.checksum())
    }
}

impl FromStr for FolderId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let digits = text.replace('-', "");
        let number = u128::from_str_radix(&digits, 16).ok().filter(|_| digits.len() == 20);
        let number = number
            .ok_or("this is not a folder id; `skein format` prints one, as five groups of four digits")?;
        Some(Self((number >> 16) as u64))
            .filter(|id| id.checksum() == number as u16)
            .ok_or("this folder id is mistyped; `skein format` prints it again, until the folder is used")
    }
}

impl TryFrom<String> for FolderId {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<FolderId> for String {
    fn from(id: FolderId) -> Self {
        id.to_string()
    }
}

/// The folders that found one shard.
#[derive(Clone, Copy, Debug)]
pub struct Founders<'a> {
    /// The id of its cluster.
    pub cluster: u64,
    /// The shard.
    pub shard: ShardId,
    /// One for each replica, in order.
    pub folders: &'a [FolderId],
}

impl Founders<'_> {
    /// The history that they start. Configs hold this value, so the hash must never change.
    pub fn origin(&self) -> Origin {
        let words = [self.cluster, self.shard.into()].into_iter().chain(self.folders.iter().map(|id| id.0));
        xxh3_64(&Vec::from_iter(words.flat_map(u64::to_le_bytes)))
    }

    /// The folder with which a server founds the shard. A server that replaces another has none.
    pub fn folder_of(&self, replica: u8, generation: Generation) -> Option<FolderId> {
        self.folders.get(usize::from(replica)).copied().filter(|_| generation == 0)
    }

    /// The hard state that takes the place of a formatted folder's id, when a server first starts on it.
    ///
    /// A founder is complete, but has filled nothing. So it recovers like any disk, and counts as lost if its replica has
    /// filled another meanwhile.
    pub fn first_state(&self, replica: u8, generation: Generation, folder: FolderId) -> HardState {
        if self.folder_of(replica, generation) == Some(folder) {
            HardState { origin: Some(self.origin()), complete: true, ..HardState::default() }
        } else {
            HardState::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_with_a_wrong_digit_or_two_swapped_is_refused() {
        for id in (0..200).map(|n: u64| FolderId(n.wrapping_mul(0x9e37_79b9_7f4a_7c15))) {
            assert_eq!(id.to_string().to_uppercase().parse(), Ok(id));
            let right = Vec::from_iter(id.to_string().replace('-', "").chars());
            let is_taken = |typed: &[char]| String::from_iter(typed).parse::<FolderId>().is_ok();
            for at in 0..right.len() {
                let mut typed = right.clone();
                typed.swap(at, at.saturating_sub(1));
                assert_eq!(is_taken(&typed), typed == right, "{id}");
                for digit in "0123456789abcdefo".chars() {
                    let typed = [&right[..at], &[digit], &right[at + 1..]].concat();
                    assert_eq!(is_taken(&typed), typed == right, "{id}");
                }
            }
        }
    }

    #[test]
    fn what_configs_hold_never_changes() {
        assert_eq!(FolderId(0x9f2c_41d0_7be3_5a68).to_string(), "9f2c-41d0-7be3-5a68-979a");
        assert_eq!(
            Founders { cluster: 1, shard: 2, folders: &[3, 4, 5].map(FolderId) }.origin(),
            12_184_642_811_809_142_191
        );
    }
}
