//! Input that has been read, and that its session has no room for yet.
//!
//! A node reads on behind a long pipeline, for two reasons. Input that waits in the sender's buffers gets no true
//! [stamp](crate::stamps). And a close comes only after all input before it, so it cannot be seen without reading that.

use std::collections::VecDeque;

use skein_data::Warm;

/// What a chunk takes beside its bytes. A client may send them one at a time.
const CHUNK_OVERHEAD_BYTES: usize = 64;

/// The result of one read.
pub(crate) struct Chunk {
    /// Empty at the end of the stream.
    pub bytes: Box<[u8]>,
    pub stamp_us: u64,
    /// When the injected delay lets it go.
    pub due_us: u64,
}

#[derive(Default)]
pub(crate) struct ReadAhead {
    chunks: VecDeque<Chunk>,
    size_bytes: usize,
}

impl ReadAhead {
    pub fn size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn push(&mut self, chunk: Chunk) {
        self.size_bytes += chunk.bytes.len() + CHUNK_OVERHEAD_BYTES;
        self.chunks.push_back(chunk);
    }

    /// Warms the first chunk or its place, and at a `depth` of 1 its bytes.
    pub fn warm(&self, depth: usize) {
        match (depth, self.chunks.front()) {
            (0, _) => Warm::ToWrite.range(self.chunks.as_slices().0.as_ptr().cast(), size_of::<Chunk>()),
            (_, first) => first.into_iter().for_each(|chunk| Warm::ToWrite.value(&chunk.bytes[..])),
        }
    }

    pub fn has_due(&self, now_us: u64) -> bool {
        self.chunks.front().is_some_and(|chunk| chunk.due_us <= now_us)
    }

    pub fn pop_due(&mut self, now_us: u64) -> Option<Chunk> {
        let chunk = self.chunks.pop_front_if(|chunk| chunk.due_us <= now_us)?;
        self.size_bytes -= chunk.bytes.len() + CHUNK_OVERHEAD_BYTES;
        if self.chunks.is_empty() {
            self.chunks.shrink_to(4);
        }
        Some(chunk)
    }
}
