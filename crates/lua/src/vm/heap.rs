//! The memory of one interpreter, which can be saved and restored as a whole.
//!
//! Small blocks come from an arena at a fixed address, with a free list for each size. Large blocks come
//! from the global allocator, except while a snapshot is being prepared. Lua keeps no state outside its
//! heap, so copying the arena back returns the interpreter to exactly where it was.

use std::alloc::{self, Layout};
use std::ptr;

use foldhash::HashMap;
use rustix::mm::{self, Advice, MapFlags, ProtFlags};

/// The largest block that the free lists hold.
pub const SMALL: usize = 1024;
/// Lua's strictest alignment, that of a `double`.
const GRAIN: usize = 8;
/// Address space only: pages are committed when first touched.
const ARENA_BYTES: usize = 64 << 20;
/// The arena's pages beyond this are returned to the system after a run.
const RESIDENT_BYTES: usize = 2 << 20;
/// Lua hashes a table or function key by the low 32 bits of its address. With this alignment those bits,
/// and so the order of `pairs`, are the same in every thread and process.
const ARENA_ALIGNMENT: usize = 1 << 32;

/// The offset of the first free block of each size, or 0. Each free block starts with the next one's.
type FreeLists = [u32; SMALL / GRAIN + 1];

/// The size of the block that serves a request, in grains. Above 128 bytes there are only four sizes for
/// each doubling, since a free block is of no use to another size.
#[inline]
fn size_class(bytes: usize) -> usize {
    let grains = bytes.div_ceil(GRAIN);
    if (129..=SMALL).contains(&bytes) { grains.next_multiple_of(1 << (grains.ilog2() - 2)) } else { grains }
}

pub struct HeapImage {
    pub bytes: Box<[u8]>,
    free: FreeLists,
}

pub struct Heap {
    arena: *mut u8,
    top: usize,
    free: FreeLists,
    outside: HashMap<*mut u8, Layout>,
    outside_bytes: usize,
    /// Whether large blocks go into the arena too.
    pub is_preparing_image: bool,
}

impl Heap {
    pub fn new() -> Self {
        Self {
            arena: map_arena(),
            top: GRAIN,
            free: [0; _],
            outside: HashMap::default(),
            outside_bytes: 0,
            is_preparing_image: true,
        }
    }

    /// The bytes in use, including free blocks in the arena.
    pub fn size(&self) -> usize {
        self.top + self.outside_bytes
    }

    /// Names a block without revealing where the process is mapped.
    pub fn offset_of(&self, block: *const u8) -> usize {
        block.addr().checked_sub(self.arena.addr()).filter(|&offset| offset < ARENA_BYTES).unwrap_or(0)
    }

    /// Copies the heap, unless it has outgrown the arena.
    pub fn save(&self) -> Option<HeapImage> {
        // SAFETY: `top` is within the mapping, whose bytes all start as zeros.
        let bytes = unsafe { std::slice::from_raw_parts(self.arena, self.top) };
        self.outside.is_empty().then(|| HeapImage { bytes: bytes.into(), free: self.free })
    }

    /// Frees every block.
    pub fn clear(&mut self) {
        if self.outside_bytes > 0 {
            for (block, layout) in std::mem::take(&mut self.outside) {
                // SAFETY: `outside` holds the live blocks of the global allocator, with their layouts.
                unsafe { alloc::dealloc(block, layout) };
            }
        }
        if self.top > RESIDENT_BYTES {
            // SAFETY: the range is within the mapping, and nothing in it is live.
            _ = unsafe {
                mm::madvise(
                    self.arena.add(RESIDENT_BYTES).cast(),
                    self.top - RESIDENT_BYTES,
                    Advice::DontNeed,
                )
            };
        }
        (self.top, self.outside_bytes, self.free) = (GRAIN, 0, [0; _]);
    }

    /// Replaces every block by those of `image`, which must have been saved from this heap.
    pub fn restore(&mut self, image: &HeapImage) {
        if self.top > GRAIN {
            self.clear();
        }
        // SAFETY: an image is never longer than an arena.
        unsafe { ptr::copy_nonoverlapping(image.bytes.as_ptr(), self.arena, image.bytes.len()) };
        (self.top, self.free) = (image.bytes.len(), image.free);
    }

    /// Allocates, resizes or frees, as `lua_Alloc` does. It never fails.
    ///
    /// # Safety
    /// `block` must be a live block of `old` bytes, or null with `old` zero.
    #[inline]
    pub unsafe fn resize(&mut self, block: *mut u8, old: usize, new: usize) -> *mut u8 {
        let moved = if new == 0 { ptr::null_mut() } else { self.allocate(new) };
        if !block.is_null() {
            // SAFETY: both blocks are live, distinct and long enough.
            unsafe {
                if new > 0 {
                    ptr::copy_nonoverlapping(block, moved, old.min(new));
                }
                self.release(block, old);
            }
        }
        moved
    }

    #[inline]
    fn allocate(&mut self, size: usize) -> *mut u8 {
        let class = size_class(size);
        if let Some(head) = self.free.get_mut(class).filter(|head| **head != 0) {
            // SAFETY: the list holds aligned offsets of free blocks in the arena.
            unsafe {
                let block = self.arena.add(*head as usize);
                *head = block.cast::<u32>().read();
                return block;
            }
        }
        if (size <= SMALL || self.is_preparing_image) && class * GRAIN <= ARENA_BYTES - self.top {
            let block = self.arena.wrapping_add(self.top);
            self.top += class * GRAIN;
            return block;
        }
        self.allocate_outside(size)
    }

    #[cold]
    fn allocate_outside(&mut self, size: usize) -> *mut u8 {
        let layout = Layout::from_size_align(size, GRAIN).expect("the memory limit bounds a block's size");
        // SAFETY: the size is not zero.
        let block = unsafe { alloc::alloc(layout) };
        if block.is_null() {
            alloc::handle_alloc_error(layout);
        }
        self.outside.insert(block, layout);
        self.outside_bytes += size;
        block
    }

    /// # Safety
    /// `block` must be a live block of `size` bytes.
    #[inline]
    unsafe fn release(&mut self, block: *mut u8, size: usize) {
        let offset = self.offset_of(block);
        if offset == 0 {
            let layout = self.outside.remove(&block).expect("a live block is in the arena or outside it");
            self.outside_bytes -= size;
            // SAFETY: it was allocated with this layout.
            unsafe { alloc::dealloc(block, layout) };
        } else if let Some(head) = self.free.get_mut(size_class(size)) {
            // SAFETY: every block is aligned and has at least `GRAIN` bytes.
            unsafe { block.cast::<u32>().write(*head) };
            *head = offset as u32;
        }
    }
}

impl Drop for Heap {
    fn drop(&mut self) {
        self.clear();
        // SAFETY: this is the mapping that `map_arena` made, and its interpreter is gone.
        _ = unsafe { mm::munmap(self.arena.cast(), ARENA_BYTES) };
    }
}

/// Maps an arena. It is aligned, unless a limit on address space forbids the brief reservation for that.
fn map_arena() -> *mut u8 {
    // SAFETY: these calls touch only the new mapping, which nothing else knows of.
    unsafe {
        let reserve =
            |bytes| mm::mmap_anonymous(ptr::null_mut(), bytes, ProtFlags::empty(), MapFlags::PRIVATE);
        let arena = match reserve(ARENA_ALIGNMENT + ARENA_BYTES) {
            Ok(start) => {
                let before = start.addr().next_multiple_of(ARENA_ALIGNMENT) - start.addr();
                _ = mm::munmap(start, before);
                _ = mm::munmap(start.byte_add(before + ARENA_BYTES), ARENA_ALIGNMENT - before);
                start.byte_add(before)
            }
            Err(_) => reserve(ARENA_BYTES).expect("no address space for a Lua heap"),
        };
        mm::mprotect(arena, ARENA_BYTES, mm::MprotectFlags::READ | mm::MprotectFlags::WRITE)
            .expect("no memory for a Lua heap");
        arena.cast()
    }
}
