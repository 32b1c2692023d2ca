//! The hash of a block's commands, by which its resend is known.
//!
//! Fingerprints are saved with tokens and compared by other nodes and later releases, so they must not change. Clients choose
//! the words, so the hash must resist collisions.

use ring::digest::{Context, SHA256, digest};

use crate::Args;

/// Short words are gathered up to this size, because each call of the hash costs as much as a hundred bytes.
const GATHERED_BYTES: usize = 1 << 10;

pub(crate) struct Fingerprint {
    /// Of all that came before `gathered`.
    earlier: Option<Box<Context>>,
    gathered: Vec<u8>,
}

impl Fingerprint {
    pub fn new() -> Self {
        Self { earlier: None, gathered: Vec::with_capacity(GATHERED_BYTES) }
    }

    pub fn add(&mut self, name: &str, args: Args) {
        self.put(&(args.len() as u32).to_le_bytes());
        self.put_word(name.as_bytes());
        args.iter().for_each(|word| self.put_word(word));
    }

    #[inline]
    fn put_word(&mut self, word: &[u8]) {
        self.put(&(word.len() as u32).to_le_bytes());
        self.put(word);
    }

    #[inline]
    fn put(&mut self, bytes: &[u8]) {
        if bytes.len() <= self.gathered.capacity() - self.gathered.len() {
            self.gathered.extend_from_slice(bytes);
        } else {
            self.hash_through(bytes);
        }
    }

    #[cold]
    fn hash_through(&mut self, bytes: &[u8]) {
        let hash = self.earlier.get_or_insert_with(|| Box::new(Context::new(&SHA256)));
        hash.update(&self.gathered);
        hash.update(bytes);
        self.gathered.clear();
    }

    pub fn finish(self) -> u128 {
        let digest = match self.earlier {
            None => digest(&SHA256, &self.gathered),
            Some(mut hash) => {
                hash.update(&self.gathered);
                hash.finish()
            }
        };
        u128::from_be_bytes(*digest.as_ref().first_chunk().expect("it has 32 bytes"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_the_hash_of_the_counted_words_wherever_the_gathering_ends() {
        for length in 0..3 * GATHERED_BYTES {
            let (value, mut fingerprint) = (vec![7; length], Fingerprint::new());
            (0..2).for_each(|_| fingerprint.add("set", &[b"k", &value]));
            let text =
                [b"\x02\0\0\0\x03\0\0\0set\x01\0\0\0k", &(length as u32).to_le_bytes()[..], &value].concat();
            assert_eq!(fingerprint.finish().to_be_bytes(), digest(&SHA256, &text.repeat(2)).as_ref()[..16]);
        }
    }
}
