//! What nodes ask each other about their subscribers, and what they answer. Both are sent as bytes, so their encodings must not change.

mod answering;
mod listing;
mod tally;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use skein_data::Blob;

pub use self::answering::Answering;
pub(crate) use self::listing::NameListing;
pub(crate) use self::tally::Tally;
use crate::subscribers::{Excerpt, Kind};

/// A channel's name, and whether it is a shard channel.
pub type ChannelId = (Blob, bool);

/// A question or an answer takes no further name once it has this much.
const PAGE_BYTES: usize = 16 << 10;

/// What a name counts for besides its length.
const NAME_BYTES: usize = 8;

#[derive(Serialize, Deserialize)]
enum Query {
    /// The number of subscriptions to each channel, and an excerpt for each of the first few.
    Counts { channels: Vec<ChannelId>, with_patterns: bool, excerpts: usize },
    /// The next names that pass the filter.
    Names { kind: Kind, filter: Blob, from: Blob },
}

#[derive(Default, Serialize, Deserialize)]
struct Found {
    counts: Vec<u32>,
    excerpts: Vec<Option<Excerpt>>,
    names: Vec<Blob>,
    /// The first name that was not tried.
    next: Option<Blob>,
}

fn encode(value: &impl Serialize) -> Blob {
    postcard::to_stdvec(value).expect("a vector has room").into()
}

fn decode<T: DeserializeOwned>(bytes: &Blob) -> Option<T> {
    postcard::from_bytes(bytes).ok()
}

#[test]
fn the_encodings_are_those_of_level_3() {
    let name = || Blob::new(b"a");
    let counts = Query::Counts { channels: vec![(name(), true)], with_patterns: false, excerpts: 4 };
    let names = Query::Names { kind: Kind::Sharded, filter: name(), from: Blob::default() };
    let excerpts = vec![Some(Excerpt::empty(true, 5..=6))];
    let found = Found { counts: vec![7], excerpts, names: vec![name()], next: None };
    assert_eq!(&encode(&counts)[..], b"\0\x01\x01a\x01\0\x04");
    assert_eq!(&encode(&names)[..], b"\x01\x02\x01a\0");
    assert_eq!(&encode(&found)[..], b"\x01\x07\x01\x01\0\x01\x05\x06\0\x01\x01a\0");
}
