//! A layer of magazines in front of mimalloc, as in Bonwick's allocator.
//!
//! mimalloc reuses a freed block late, when it is cold, and links free blocks through themselves. Here each thread keeps a
//! stack of the small blocks that it has freed, whoever allocated them, and reuses the last one first. A thread that frees more than
//! it allocates leaves **magazines** of blocks in a depot for those that do the opposite. No free block is read or written.
//! See `journal/flat-path.md`.

#![expect(unsafe_code, reason = "an allocator has no safe interface")]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::UnsafeCell;
use std::ptr;

use mimalloc::MiMalloc;
use parking_lot::Mutex;

use skein_data::Warm;

use crate::huge_pages::note;

/// The sizes are mimalloc's own, so rounding up to them wastes nothing more.
const CLASS_BYTES: [usize; CLASSES] = [
    16, 32, 48, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384, 448, 512, 640, 768, 896, 1024, 1280,
    1536, 1792, 2048,
];
const CLASSES: usize = 24;
const MAX_BYTES: usize = CLASS_BYTES[CLASSES - 1];
const ALIGN_BYTES: usize = 16;

const MAGAZINE_BLOCKS: usize = 32;

/// For each class. So the depot holds at most 28 MB, and a thread 0.9.
const DEPOT_MAGAZINES: usize = 64;

/// The class for each size, in units of [`ALIGN_BYTES`].
static CLASS_OF: [u8; MAX_BYTES / ALIGN_BYTES + 1] = {
    let (mut classes, mut units, mut class) = ([0; _], 0, 0);
    while units < classes.len() {
        class += (units * ALIGN_BYTES > CLASS_BYTES[class]) as usize;
        classes[units] = class as u8;
        units += 1;
    }
    classes
};

/// The global allocator of a node.
pub struct Allocator;

/// Free blocks of one class. Each is mimalloc's, with the class's [layout](layout_of).
#[repr(C)]
struct Stack<const CAPACITY: usize> {
    len: usize,
    blocks: [*mut u8; CAPACITY],
}

// SAFETY: it owns its blocks, and mimalloc lets any thread free them.
unsafe impl<const CAPACITY: usize> Send for Stack<CAPACITY> {}

type Local = Stack<{ 2 * MAGAZINE_BLOCKS }>;

struct ThreadCache(UnsafeCell<[Local; CLASSES]>);

thread_local!(static CACHE: ThreadCache = const { ThreadCache(UnsafeCell::new([Stack::EMPTY; CLASSES])) });

/// Nobody waits for these locks, since waiting may allocate.
static DEPOT: [Mutex<Stack<{ DEPOT_MAGAZINES * MAGAZINE_BLOCKS }>>; CLASSES] =
    [const { Mutex::new(Stack::EMPTY) }; CLASSES];

#[inline]
fn class_of(layout: Layout) -> Option<usize> {
    let class =
        CLASS_OF.get(layout.size().div_ceil(ALIGN_BYTES)).filter(|_| layout.align() <= ALIGN_BYTES)?;
    Some(usize::from(*class))
}

#[inline]
fn layout_of(class: usize) -> Layout {
    Layout::from_size_align(CLASS_BYTES[class], ALIGN_BYTES).expect("each class has a valid layout")
}

impl<const CAPACITY: usize> Stack<CAPACITY> {
    const EMPTY: Self = Self { len: 0, blocks: [ptr::null_mut(); CAPACITY] };

    /// Moves a magazine to `other`, if it has one and `other` has room.
    fn give_magazine<const OTHER: usize>(&mut self, other: &mut Stack<OTHER>) {
        if self.len >= MAGAZINE_BLOCKS && other.len + MAGAZINE_BLOCKS <= OTHER {
            self.len -= MAGAZINE_BLOCKS;
            let magazine = &self.blocks[self.len..][..MAGAZINE_BLOCKS];
            other.blocks[other.len..][..MAGAZINE_BLOCKS].copy_from_slice(magazine);
            other.len += MAGAZINE_BLOCKS;
        }
    }

    /// Returns all but `kept` blocks to mimalloc.
    fn release(&mut self, kept: usize, class: usize) {
        while self.len > kept {
            self.len -= 1;
            // SAFETY: the block is mimalloc's, has this layout, and has just left the stack.
            unsafe { MiMalloc.dealloc(self.blocks[self.len], layout_of(class)) };
        }
    }
}

impl Local {
    #[inline]
    fn pop(&mut self, class: usize) -> Option<*mut u8> {
        if self.len == 0 {
            self.refill(class);
        }
        self.len = self.len.checked_sub(1)?;
        if let Some(&next) = self.blocks.get(self.len.wrapping_sub(1)) {
            Warm::ToWrite.range(next, CLASS_BYTES[class]);
        }
        Some(self.blocks[self.len])
    }

    #[inline]
    fn push(&mut self, block: *mut u8, class: usize) {
        if self.len == self.blocks.len() {
            self.spill(class);
        }
        self.blocks[self.len] = block;
        self.len += 1;
    }

    #[cold]
    fn refill(&mut self, class: usize) {
        if let Some(mut depot) = DEPOT[class].try_lock() {
            depot.give_magazine(self);
        }
    }

    /// Parts with its older half.
    #[cold]
    fn spill(&mut self, class: usize) {
        let (older, newer) = self.blocks.split_at_mut(MAGAZINE_BLOCKS);
        older.swap_with_slice(newer);
        if let Some(mut depot) = DEPOT[class].try_lock() {
            self.give_magazine(&mut depot);
        }
        self.release(MAGAZINE_BLOCKS, class);
    }
}

impl Drop for ThreadCache {
    fn drop(&mut self) {
        self.0.get_mut().iter_mut().zip(0..).for_each(|(stack, class)| stack.release(0, class));
    }
}

/// `None` if the thread is ending. `work` must not use the global allocator.
#[inline]
fn with_stack<T>(class: usize, work: impl FnOnce(&mut Local) -> T) -> Option<T> {
    // SAFETY: only this thread reaches its cache, and nothing that `work` does gets here again.
    CACHE.try_with(|cache| work(unsafe { &mut (*cache.0.get())[class] })).ok()
}

/// Returns the depot's blocks to mimalloc, so that it can give their pages back to the system.
pub fn release_shared_blocks() {
    for (class, depot) in DEPOT.iter().enumerate() {
        depot.try_lock().into_iter().for_each(|mut depot| depot.release(0, class));
    }
}

// SAFETY: a layout always has the same class, whose blocks are large and aligned enough for it. A block is on at most one stack,
// from when it is freed until it is handed out again. Everything else is mimalloc's.
unsafe impl GlobalAlloc for Allocator {
    #[inline(never)]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = class_of(layout);
        let cached = class.and_then(|class| with_stack(class, |stack| stack.pop(class))?);
        // SAFETY: neither layout is empty.
        cached.unwrap_or_else(|| {
            note(unsafe { MiMalloc.alloc(class.map_or(layout, layout_of)) }, layout.size())
        })
    }

    #[inline(never)]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = class_of(layout);
        if class.and_then(|class| with_stack(class, |stack| stack.push(block, class))).is_none() {
            // SAFETY: mimalloc has made it with this layout.
            unsafe { MiMalloc.dealloc(block, class.map_or(layout, layout_of)) }
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: neither layout is empty.
        note(unsafe { MiMalloc.alloc_zeroed(class_of(layout).map_or(layout, layout_of)) }, layout.size())
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, new_bytes: usize) -> *mut u8 {
        // SAFETY: the caller promises that this is a valid layout, and that `block` is ours and has the old one.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(new_bytes, layout.align());
            match (class_of(layout), class_of(new_layout)) {
                (None, None) => note(MiMalloc.realloc(block, layout, new_bytes), new_bytes),
                (old, new) if old == new => block,
                _ => {
                    let moved = self.alloc(new_layout);
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(block, layout.size().min(new_bytes));
                        self.dealloc(block, layout);
                    }
                    moved
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::thread;

    use super::*;

    #[test]
    fn each_size_gets_the_least_class_that_holds_it() {
        for bytes in 1..2 * MAX_BYTES {
            let class = class_of(Layout::from_size_align(bytes, 8).unwrap());
            assert_eq!(class, CLASS_BYTES.iter().position(|&room| room >= bytes));
        }
        assert_eq!(class_of(Layout::from_size_align(64, 2 * ALIGN_BYTES).unwrap()), None);
    }

    #[test]
    fn the_last_block_to_be_freed_is_reused_first_and_is_zeroed_on_request() {
        let dirty = || {
            let block = std::hint::black_box(vec![7_u8; 700]);
            block.as_ptr().addr()
        };
        assert_eq!(dirty(), dirty());
        assert_eq!(std::hint::black_box(vec![0_u8; 700]), [0; 700]);
    }

    /// The senders only allocate and the receiver only frees, so blocks go round through the depot.
    #[test]
    fn blocks_keep_their_contents_as_they_grow_and_shrink_and_pass_between_threads() {
        let (sender, receiver) = mpsc::sync_channel::<Vec<(u8, Vec<u8>)>>(8);
        for seed in 0..8_usize {
            let sender = sender.clone();
            let block = move |number: usize| {
                let (byte, bytes) = ((seed + 8 * number) as u8, number * (seed + 37) % (MAX_BYTES + 500) + 1);
                let mut block = vec![byte; number % 300 + 1];
                block.resize(bytes, byte);
                block.shrink_to_fit();
                assert!(bytes < ALIGN_BYTES || block.as_ptr().addr() % ALIGN_BYTES == 0);
                (byte, block)
            };
            thread::spawn(move || (0..8).for_each(|_| sender.send((0..4_000).map(block).collect()).unwrap()));
        }
        drop(sender);
        let mut batches = 0;
        for batch in receiver {
            assert!(batch.iter().all(|(byte, block)| block.iter().all(|other| other == byte)));
            batches += 1;
            if batches % 16 == 0 {
                release_shared_blocks();
            }
        }
        assert_eq!(batches, 64);
    }
}
