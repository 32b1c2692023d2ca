//! The following backups that a node has heard of, by their places.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// One that reaches no further than this long ago is forgotten, so that the alert for a place which is gone ends.
const KEPT_MS: u64 = 7 * 24 * 3_600_000;

const MAX_BACKUPS: usize = 64;
const MAX_PLACE_BYTES: usize = 256;

/// What one has last reported.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Standing {
    /// The Unix time that it reaches.
    pub reach_ms: u64,
    /// It has not been stopped in order. A stop is remembered too, since some nodes may have missed it.
    pub is_following: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Backups(BTreeMap<String, Standing>);

impl Backups {
    /// Returns whether it has started or stopped. Release 0.4.0 names no `place`.
    pub fn note(&mut self, place: &[u8], standing: Standing) -> bool {
        let for_label = |&byte: &u8| match byte {
            b'!'..=b'~' if !b"\"\\".contains(&byte) => char::from(byte),
            _ => '_',
        };
        // The end of a long name has the hash that tells it from others.
        let place: String =
            place[place.len().saturating_sub(MAX_PLACE_BYTES)..].iter().map(for_label).collect();
        // One of 0.4.0 that has died, or whose stop was missed, is most likely this one now. A live one reports again.
        if !self.0.contains_key(&place) {
            self.0.remove("");
        }
        let old = self.0.insert(place, standing);
        if self.0.len() > MAX_BACKUPS {
            let least = self.0.iter().min_by_key(|(_, it)| (it.is_following, it.reach_ms));
            least.map(|(place, _)| place.clone()).inspect(|place| _ = self.0.remove(place));
        }
        old.map(|old| old.is_following) != Some(standing.is_following)
    }

    pub fn at(&self, now_ms: u64) -> Vec<(String, Standing)> {
        let recent = self.0.iter().filter(|(_, it)| now_ms.saturating_sub(it.reach_ms) < KEPT_MS);
        recent.map(|(place, standing)| (place.clone(), *standing)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_place_takes_over_from_a_nameless_backup_unless_that_reports_again() {
        let (mut backups, standing) = (Backups::default(), Standing { reach_ms: 1, is_following: true });
        let mut after = |place: &str| {
            backups.note(place.as_bytes(), standing);
            Vec::from_iter(backups.at(1).into_iter().map(|(place, _)| place)).join(",")
        };
        assert_eq!(["", "far", "", "far"].map(&mut after), ["", "far", ",far", ",far"]);
    }

    #[test]
    fn stopped_backups_make_room_first_and_any_name_is_fit_for_a_label() {
        let (mut backups, dead) = (Backups::default(), Standing { reach_ms: 1, is_following: true });
        assert!(backups.note(b"a \"b\"\\\n\xff", dead));
        for reach_ms in 2..200 {
            backups.note(&vec![b'x'; reach_ms as usize * 2], Standing { reach_ms, is_following: false });
        }
        let kept = backups.at(KEPT_MS);
        assert_eq!((kept.len(), &kept[0]), (MAX_BACKUPS, &("a__b____".to_owned(), dead)));
        assert!(kept.iter().all(|(place, _)| place.len() <= MAX_PLACE_BYTES));
        assert_eq!(backups.at(KEPT_MS + 200), []);
    }
}
