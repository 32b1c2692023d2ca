//! An immutable byte string that is cheap to make and to copy.
//!
//! Nearly all keys, and most values that transactions look at, are a few dozen bytes, and each is copied several
//! times on its way through a node. Keeping those inline spares an allocation and a shared counter for every copy.

use std::borrow::Borrow;
use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Deref;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

/// With its length and tag, this makes a blob five words long.
const INLINE_BYTES: usize = 38;

/// A key's name, or a value.
#[derive(Clone)]
pub struct Blob(Repr);

#[derive(Clone)]
enum Repr {
    Inline(u8, [u8; INLINE_BYTES]),
    Shared(Arc<[u8]>),
    /// It has been appended to, and may have room for more.
    Growing(Arc<Vec<u8>>),
}

impl Blob {
    /// Copies `bytes`.
    #[inline]
    pub fn new(bytes: &[u8]) -> Self {
        let mut inline = [0; INLINE_BYTES];
        match inline.get_mut(..bytes.len()) {
            Some(room) => {
                room.copy_from_slice(bytes);
                Self(Repr::Inline(bytes.len() as u8, inline))
            }
            None => Self(Repr::Shared(bytes.into())),
        }
    }

    /// Copies `head` and `tail`.
    #[inline]
    pub(crate) fn joined(head: &[u8], tail: &[u8]) -> Self {
        let (mut inline, length) = ([0; INLINE_BYTES], head.len() + tail.len());
        if length > INLINE_BYTES {
            return Self(Repr::Shared([head, tail].concat().into()));
        }
        inline[..head.len()].copy_from_slice(head);
        inline[head.len()..length].copy_from_slice(tail);
        Self(Repr::Inline(length as u8, inline))
    }

    /// Appends `tail`. A run of appends copies the head only once, unless the blob is cloned in between.
    pub(crate) fn append(&mut self, tail: &[u8]) {
        match &mut self.0 {
            Repr::Growing(bytes) => Arc::make_mut(bytes).extend_from_slice(tail),
            _ => match [self, tail].concat() {
                bytes if bytes.len() <= INLINE_BYTES => *self = bytes.into(),
                bytes => self.0 = Repr::Growing(Arc::new(bytes)),
            },
        }
    }

    /// Pads it with zeros to at least `length`, and returns its bytes for editing. It copies them only if they are shared.
    pub(crate) fn padded_to(&mut self, length: usize) -> &mut [u8] {
        if !matches!(self.0, Repr::Growing(_)) {
            self.0 = Repr::Growing(Arc::new(self.to_vec()));
        }
        let Repr::Growing(bytes) = &mut self.0 else { unreachable!("it has just been converted") };
        let bytes = Arc::make_mut(bytes);
        bytes.resize(length.max(bytes.len()), 0);
        bytes
    }
}

impl Deref for Blob {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match &self.0 {
            Repr::Inline(length, bytes) => &bytes[..usize::from(*length)],
            Repr::Shared(bytes) => bytes,
            Repr::Growing(bytes) => bytes,
        }
    }
}

impl Borrow<[u8]> for Blob {
    fn borrow(&self) -> &[u8] {
        self
    }
}

impl AsRef<[u8]> for Blob {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

macro_rules! copy_from {
    ($($source:ty),*) => {$(
        impl From<$source> for Blob {
            fn from(bytes: $source) -> Self {
                Self::new(bytes.as_ref())
            }
        }
    )*};
}

copy_from!(&[u8], &str, Vec<u8>, String);

impl Default for Blob {
    fn default() -> Self {
        Self::new(&[])
    }
}

impl PartialEq for Blob {
    #[inline]
    fn eq(&self, other: &Self) -> bool {
        match (&self.0, &other.0) {
            // The unused bytes are zero, and comparing a fixed length needs no call.
            (Repr::Inline(length, bytes), Repr::Inline(other_length, other)) => {
                length == other_length && bytes == other
            }
            _ => **self == **other,
        }
    }
}

impl Eq for Blob {}

impl PartialOrd for Blob {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for Blob {
    fn cmp(&self, other: &Self) -> Ordering {
        (**self).cmp(other)
    }
}

impl Hash for Blob {
    #[inline]
    fn hash<H: Hasher>(&self, state: &mut H) {
        (**self).hash(state);
    }
}

impl fmt::Debug for Blob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "b\"{}\"", self.escape_ascii())
    }
}

impl Serialize for Blob {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self)
    }
}

impl<'de> Deserialize<'de> for Blob {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Visitor;

        impl de::Visitor<'_> for Visitor {
            type Value = Blob;

            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("bytes")
            }

            fn visit_bytes<E>(self, bytes: &[u8]) -> Result<Blob, E> {
                Ok(Blob::new(bytes))
            }
        }

        deserializer.deserialize_bytes(Visitor)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_blob_behaves_as_its_bytes_on_both_sides_of_the_inline_limit() {
        let strings: Vec<_> =
            (0..2 * INLINE_BYTES).flat_map(|length| [vec![0; length], vec![7; length]]).collect();
        for a in &strings {
            assert_eq!(&*Blob::new(a), a);
            for b in &strings {
                assert_eq!(
                    (Blob::new(a) == Blob::new(b), Blob::new(a).cmp(&Blob::new(b))),
                    (a == b, a.cmp(b))
                );
            }
        }
    }
}
