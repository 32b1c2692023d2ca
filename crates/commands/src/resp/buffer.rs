//! A queue of bytes that can be seen as one slice.

use skein_data::Warm;

/// More room than this is given back whenever the buffer is mostly empty, so that idle connections stay small.
const KEPT_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(crate) struct Buffer {
    bytes: Vec<u8>,
    consumed: usize,
}

impl Buffer {
    pub fn unread(&self) -> &[u8] {
        &self.bytes[self.consumed..]
    }

    /// The room that it has beside the unread bytes, beyond what any buffer may keep.
    pub fn spare_bytes(&self) -> usize {
        self.bytes.capacity().saturating_sub(KEPT_BYTES.max(self.unread().len()))
    }

    /// Warms the room for this many more bytes.
    pub fn warm(&self, bytes: usize) {
        let room_bytes = self.bytes.capacity() - self.bytes.len();
        Warm::ToWrite.range(self.bytes.as_ptr_range().end, bytes.min(room_bytes));
    }

    /// The vector to append to.
    pub fn tail(&mut self) -> &mut Vec<u8> {
        // Moving no more bytes than were consumed keeps the cost linear.
        if self.consumed > 0 && self.consumed >= self.unread().len() {
            self.bytes.drain(..self.consumed);
            self.consumed = 0;
        }
        &mut self.bytes
    }

    pub fn consume(&mut self, count: usize) {
        assert!(count <= self.unread().len(), "consumed more bytes than there are");
        self.consumed += count;
        if self.bytes.capacity() > KEPT_BYTES && self.unread().len() < self.bytes.capacity() / 4 {
            *self = Self { bytes: self.unread().to_vec(), consumed: 0 };
        } else if self.unread().is_empty() {
            self.consumed = 0;
            self.bytes.clear();
        }
    }
}
