//! Huge pages for the heap of a busy process, made ready before it needs them.
//!
//! A booking's time goes to cache misses, and in a virtual machine half of a miss is the walk of the page tables. Huge pages spare most
//! of that. But the first touch of one can take milliseconds, so no thread that serves requests ever gets one by itself. A thread
//! of our own makes them, a little ahead of the highest block that has been handed out. That also spares the others all faults
//! of a growing heap. See `journal/huge-pages.md`.
//!
//! Where the heap has got there first, small pages must be **joined**. Linux then waits for every core, which on a busy machine takes tens of
//! milliseconds. So that is left until nothing else is due, or the thread would never catch up. See `journal/opening.md`.

use std::ffi::{c_int, c_void};
use std::fs;
use std::ops::Range;
use std::sync::atomic::{AtomicU8, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

const PAGE_BYTES: usize = 2 << 20;

/// The allocator's first arena. It fills that from the bottom, so the blocks that are reused most lie there.
const ARENA_BYTES: usize = 1 << 30;

/// The allocator takes new memory in chunks of half this.
const AHEAD_BYTES: usize = 64 << 20;

/// Each can take milliseconds, and the caller has other duties.
const MOST_TIME: Duration = Duration::from_millis(100);

/// Where the arena begins, and how far into it a block has reached.
static START: AtomicUsize = AtomicUsize::new(0);
static REACHED_BYTES: AtomicUsize = AtomicUsize::new(0);

/// Takes note of a block that the allocator has handed out, and returns it.
#[inline]
pub fn note(block: *mut u8, bytes: usize) -> *mut u8 {
    let end = block.addr().wrapping_add(bytes).wrapping_sub(START.load(Relaxed));
    if end > REACHED_BYTES.load(Relaxed) && end <= ARENA_BYTES {
        REACHED_BYTES.fetch_max(end, Relaxed);
    }
    block
}

/// The part of the heap that may have huge pages.
pub struct HugePages {
    range: Range<usize>,
    /// All memory before this has pages.
    next: usize,
    /// Where those may be small ones.
    unjoined: Vec<usize>,
}

impl HugePages {
    /// For at most `most_bytes`. There are none but on Linux, nor if they are turned off there, which `MIMALLOC_ALLOW_THP=0` does for one process.
    pub fn find(most_bytes: u64) -> Option<Self> {
        let modes = fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled").ok()?;
        let page_bytes = fs::read_to_string("/sys/kernel/mm/transparent_hugepage/hpage_pmd_size").ok()?;
        let is_off = modes.contains("[never]")
            || fs::read_to_string("/proc/self/status").ok()?.contains("THP_enabled:\t0");
        if is_off || page_bytes.trim().parse() != Ok(PAGE_BYTES) {
            return None;
        }
        let maps = fs::read_to_string("/proc/self/maps").ok()?;
        let arena = maps.lines().filter_map(range_of).find(|it| it.contains(&maps.as_ptr().addr()))?;
        let start = arena.start.next_multiple_of(PAGE_BYTES);
        START.store(start, Relaxed);
        let bytes = arena.end.saturating_sub(start).min(most_bytes.min(ARENA_BYTES as u64) as usize);
        Some(Self {
            range: start..start + bytes / PAGE_BYTES * PAGE_BYTES,
            next: start,
            unjoined: Vec::new(),
        })
    }

    /// Whether there is anything to [make](Self::make).
    pub fn are_due(&self) -> bool {
        self.next < self.due(REACHED_BYTES.load(Relaxed)) || !self.unjoined.is_empty()
    }

    fn due(&self, reached_bytes: usize) -> usize {
        self.range.end.min(self.range.start + reached_bytes + AHEAD_BYTES)
    }

    /// Makes those that are due, for no longer than about [`MOST_TIME`].
    pub fn make(&mut self) {
        let began = Instant::now();
        while began.elapsed() < MOST_TIME
            && let Some((page, advice)) = self.next_step(REACHED_BYTES.load(Relaxed))
        {
            if advice == COLLAPSE {
                touch_a_free_page();
            }
            // Afterwards no other thread may get one, should this be given back.
            [HUGEPAGE, advice, NOHUGEPAGE].into_iter().for_each(|it| advise(page, it));
        }
    }

    /// The page that is most urgent, and what it needs.
    fn next_step(&mut self, reached_bytes: usize) -> Option<(usize, c_int)> {
        let page = self.next;
        if page >= self.due(reached_bytes) {
            return self.unjoined.pop().map(|page| (page, COLLAPSE));
        }
        self.next += PAGE_BYTES;
        self.unjoined.extend((page < self.range.start + reached_bytes).then_some(page));
        Some((page, POPULATE_WRITE))
    }

    /// Free memory has been given back, which has broken them up.
    pub fn on_given_back(&mut self) {
        self.next = self.range.start;
        self.unjoined.clear();
    }
}

/// The kernel is likely to hand that huge page out next. The host of a virtual machine may have to supply it, and the other threads
/// would wait for that if it happened during a collapse.
fn touch_a_free_page() {
    static ZEROS: [AtomicU8; 2 * PAGE_BYTES] = [const { AtomicU8::new(0) }; _];
    let page = ZEROS.as_ptr().addr().next_multiple_of(PAGE_BYTES);
    [HUGEPAGE, POPULATE_WRITE, DONTNEED].into_iter().for_each(|it| advise(page, it));
}

/// Linux's numbers. An older kernel refuses those that it does not know.
const DONTNEED: c_int = 4;
const HUGEPAGE: c_int = 14;
const NOHUGEPAGE: c_int = 15;
const POPULATE_WRITE: c_int = 23;
const COLLAPSE: c_int = 25;

#[expect(unsafe_code, reason = "there is no safe interface for this")]
fn advise(page: usize, advice: c_int) {
    unsafe extern "C" {
        fn madvise(start: *mut c_void, bytes: usize, advice: c_int) -> c_int;
    }
    // SAFETY: no such advice changes what any address holds, but `DONTNEED`, which is given only for zeros that nobody uses.
    unsafe { madvise(std::ptr::without_provenance_mut(page), PAGE_BYTES, advice) };
}

/// The addresses in a line of `/proc/self/maps`.
fn range_of(line: &str) -> Option<Range<usize>> {
    let (start, end) = line.split(' ').next()?.split_once('-')?;
    Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn none_is_joined_while_the_heap_could_outgrow_its_pages_and_no_fresh_one_ever() {
        const AHEAD: usize = AHEAD_BYTES / PAGE_BYTES;
        let mut pages = HugePages { range: 0..ARENA_BYTES, next: 0, unjoined: Vec::new() };
        let mut steps = |reached: usize, most| {
            let steps = std::iter::from_fn(|| pages.next_step(reached * PAGE_BYTES)).take(most);
            Vec::from_iter(steps.map(|(page, advice)| (page / PAGE_BYTES, advice)))
        };
        let filled = |pages: Range<usize>| pages.map(|page| (page, POPULATE_WRITE));
        assert_eq!(steps(3, AHEAD + 4), Vec::from_iter(filled(0..AHEAD + 3).chain([(2, COLLAPSE)])));
        let then = filled(AHEAD + 3..AHEAD + 9).chain([(1, COLLAPSE), (0, COLLAPSE)]);
        assert_eq!(steps(9, usize::MAX), Vec::from_iter(then));
    }

    #[test]
    fn they_are_made_up_to_the_limit_and_change_no_block() {
        let block = Vec::from_iter(0..PAGE_BYTES as u32);
        let Some(mut pages) = HugePages::find(20 * PAGE_BYTES as u64 + 1) else { return };
        let blocks = Vec::from_iter((0..100_000).map(Box::new));
        while pages.are_due() {
            pages.make();
        }
        pages.make();
        assert!(pages.next - pages.range.start <= 20 * PAGE_BYTES);
        assert!(std::hint::black_box(block).into_iter().eq(0..PAGE_BYTES as u32));
        assert!(std::hint::black_box(blocks).into_iter().map(|it| *it).eq(0..100_000));
    }
}
