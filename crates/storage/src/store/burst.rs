//! Prefetching many cache lines at once.
//!
//! A prefetch stays in the processor's window of instructions until its address has been translated, which in a large table
//! takes about as long as the miss itself. So prefetches overlap only if they follow each other closely: 12 ns each in a tight
//! loop, and 56 with a hundred instructions between them. Hence addresses are collected first, and prefetched together.

use skein_data::Warm;

pub(super) const LINE_BYTES: usize = 64;
/// More would not overlap anyway.
const MAX_ADDRESSES: usize = 64;

/// Addresses to prefetch. They are never read, so what lies there may be freed meanwhile.
pub(super) struct Burst {
    addresses: [*const u8; MAX_ADDRESSES],
    len: usize,
}

impl Burst {
    /// Prefetches all that `collect` adds.
    #[inline]
    pub fn of(collect: impl FnOnce(&mut Self)) {
        let mut burst = Self { addresses: [std::ptr::null(); _], len: 0 };
        collect(&mut burst);
        burst.prefetch();
    }

    /// Adds the line in which `items[at]` begins, or would begin.
    #[inline]
    pub fn add<T>(&mut self, items: &[T], at: usize) {
        if self.len >= MAX_ADDRESSES {
            self.prefetch();
        }
        self.addresses[self.len] = items.as_ptr().wrapping_add(at).cast();
        self.len += 1;
    }

    /// Adds the lines of `bytes`, or the first few. The processor follows a longer read by itself.
    #[inline]
    pub fn add_all(&mut self, bytes: &[u8]) {
        let reach = bytes.as_ptr().addr() % LINE_BYTES + bytes.len().min(8 * LINE_BYTES);
        (0..reach).step_by(LINE_BYTES).for_each(|at| self.add(bytes, at));
    }

    #[inline]
    fn prefetch(&mut self) {
        for &address in &self.addresses[..std::mem::take(&mut self.len)] {
            Warm::ToRead.range(address, 1);
        }
    }
}
