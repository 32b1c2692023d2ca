//! The **marker** of a large collection: a key that exists while the collection is only partly written.
//!
//! The transaction of each piece requires the value that the last one gave the marker, and gives it a new one. The last piece
//! deletes it. So a later import knows that the part is not an application's data. And of two that run at once, or one and the
//! late request of another that was killed, only one adds each piece.
//!
//! A collection that replaces the key deletes the marker too, or another import would add its remaining pieces to it.

use std::sync::LazyLock;

use skein_data::{SLOTS, slot_of};
use xxhash_rust::xxh3::xxh3_128;

/// The marker of the key `name`. It is in the same slot.
pub(super) fn marker_of(name: &[u8]) -> String {
    static TAGS: LazyLock<Vec<u32>> = LazyLock::new(|| {
        let mut tags = vec![0; SLOTS.into()];
        // These numbers reach every slot.
        (0..110_000).for_each(|tag: u32| tags[usize::from(slot_of(tag.to_string().as_bytes()))] = tag);
        tags
    });
    format!("skein-import:{{{}}}:{:032x}", TAGS[usize::from(slot_of(name))], xxh3_128(name))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_marker_is_in_the_slot_of_its_key() {
        for name in (0..400_000).map(|number| format!("a}}{number}")) {
            assert_eq!(slot_of(marker_of(name.as_bytes()).as_bytes()), slot_of(name.as_bytes()));
        }
    }
}
