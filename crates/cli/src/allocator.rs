//! The allocator, set up for even waits.
//!
//! In a virtual machine the first touch of a page can cost several microseconds, and of a huge page several
//! milliseconds, in whichever thread happens to make it. So the allocator asks for no huge pages (see `Cargo.toml`), and a thread of our own
//! [makes them](crate::huge_pages) for a busy process. Memory that one checkpoint frees is kept for the next.
//!
//! Left to itself, the allocator gives that memory back in whichever thread frees something once its time is up, which
//! held up the event loop for 30 to 60 ms. So that time is never up, and that thread gives it back once the node is quiet. A busy
//! node would only have to touch it again. So would one that gets busy all at once, and therefore a quiet node keeps its heap **ready**, while that
//! is within its budget and the machine has plenty.
//!
//! What is kept is not always reused: buffers that grow, in several threads, leave gaps of the wrong sizes, and a flood of
//! them can leave a gigabyte in seconds. So that thread also watches the resident set, and above a ceiling nothing is kept.

use std::time::{Duration, Instant};
use std::{fs, io, thread};

use crate::huge_pages::HugePages;

#[global_allocator]
static ALLOCATOR: crate::magazines::Allocator = crate::magazines::Allocator;

/// `mi_option_purge_delay`, which the bindings do not name.
const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
const KEEP_FREED_MS: std::ffi::c_long = 2_000_000_000;
const GIVE_BACK_EVERY: Duration = Duration::from_secs(30);
/// A node is quiet if it has used less than one part in this many of a core.
const QUIET_SHARE: u32 = 10;

/// The ceiling is twice the budget for caches and this much, which ordinary load stays under.
const CEILING_MARGIN_BYTES: u64 = 512 << 20;
/// About the fastest that a node grows. The further it is from the ceiling, the less often it is looked at.
const GROWTH_BYTES_PER_MS: u64 = 2 << 20;
const LEAST_PAUSE_MS: u64 = 10;
const BUSY_PAUSE: Duration = Duration::from_millis(200);
const QUIET_PAUSE: Duration = Duration::from_secs(1);

/// A smaller process gets no huge pages, since they would multiply its size.
const LEAST_HUGE_BYTES: u64 = 48 << 20;

/// Must be called before any other thread is started.
#[expect(unsafe_code, reason = "the allocator's options have no safe interface")]
pub fn keep_freed_memory() {
    // SAFETY: this only stores a number, and no other thread can be reading it yet.
    unsafe { libmimalloc_sys::mi_option_set_default(PURGE_DELAY, KEEP_FREED_MS) }
}

/// Starts the thread that makes huge pages and gives freed memory back to the system, for a process with this budget for caches.
pub fn tend_in_the_background(memory_bytes: u64) -> io::Result<()> {
    let ceiling_bytes = memory_bytes.saturating_mul(2).saturating_add(CEILING_MARGIN_BYTES);
    let tend = move || {
        let mut huge_pages = HugePages::find(memory_bytes);
        let (mut round, mut look) = (Span::begin(), Span::begin());
        loop {
            let resident_bytes = resident_bytes().unwrap_or(0);
            let room_bytes = ceiling_bytes.saturating_sub(resident_bytes);
            let is_roomy = (LEAST_HUGE_BYTES..memory_bytes).contains(&resident_bytes);
            let stays_ready =
                || is_roomy && fs::read_to_string("/proc/meminfo").is_ok_and(|it| has_plenty(&it));
            let rests = round.began.elapsed() >= GIVE_BACK_EVERY && round.ends_quiet() && !stays_ready();
            if room_bytes == 0 || rests {
                give_back();
                huge_pages.iter_mut().filter(|_| rests).for_each(HugePages::on_given_back);
            }
            let is_busy = !look.ends_quiet();
            if let Some(pages) = huge_pages.as_mut().filter(|it| is_roomy && it.are_due())
                && (is_busy || stays_ready())
            {
                pages.make();
                look = Span::begin();
            }
            let pause = Duration::from_millis(LEAST_PAUSE_MS.max(room_bytes / GROWTH_BYTES_PER_MS));
            thread::sleep(pause.min(if is_busy { BUSY_PAUSE } else { QUIET_PAUSE }));
        }
    };
    thread::Builder::new().name("memory".into()).spawn(tend).map(drop)
}

/// Whether over half of the machine's memory is available, by this text of `/proc/meminfo`.
fn has_plenty(meminfo: &str) -> bool {
    let kib = |name| meminfo.split_once(name)?.1.split_whitespace().next()?.parse::<u64>().ok();
    kib("MemAvailable:").zip(kib("MemTotal:")).is_some_and(|(available, total)| available > total / 2)
}

/// A time over which the process's use of the processor is judged.
struct Span {
    began: Instant,
    used: Duration,
}

impl Span {
    fn begin() -> Self {
        Self { began: Instant::now(), used: cpu_time() }
    }

    /// Ends it, begins the next, and returns whether it was quiet.
    fn ends_quiet(&mut self) -> bool {
        let old = std::mem::replace(self, Self::begin());
        self.used - old.used < (self.began - old.began) / QUIET_SHARE
    }
}

#[expect(unsafe_code, reason = "the allocator has no safe interface for this")]
fn give_back() {
    crate::magazines::release_shared_blocks();
    // SAFETY: any thread may call these at any time, and they touch only memory that is free.
    unsafe {
        // The allocator ignores a thread that it has never served, and the magazines may have served all that this one has asked for.
        libmimalloc_sys::mi_thread_init();
        libmimalloc_sys::mi_collect(true)
    }
}

fn cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

/// Only Linux says.
fn resident_bytes() -> Option<u64> {
    let pages: u64 = fs::read_to_string("/proc/self/statm").ok()?.split(' ').nth(1)?.parse().ok()?;
    Some(pages * rustix::param::page_size() as u64)
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use super::*;

    /// It runs in a process of its own, whose resident set no other test changes.
    #[test]
    fn a_thread_that_only_the_magazines_have_served_can_give_memory_back() {
        const ALONE: &str = "SKEIN_TEST_IS_ALONE";
        if std::env::var_os(ALONE).is_none() {
            let mut again = std::process::Command::new(std::env::current_exe().unwrap());
            let output = again.arg("only_the_magazines_have_served").env(ALONE, "").output().unwrap();
            let said = String::from_utf8_lossy(&output.stdout);
            return assert!(said.contains("ok. 1 passed"), "{said}");
        }
        keep_freed_memory();
        let small: Vec<_> = (0..64 * 256).map(|number| vec![1_u8; 8 * (1 + number % 256)]).collect();
        let large: Vec<_> = (0..100).map(|_| vec![1_u8; 5 << 18]).collect();
        drop(std::hint::black_box((small, large)));
        let kept_bytes = resident_bytes().unwrap();
        thread::spawn(give_back).join().unwrap();
        assert!(resident_bytes().unwrap() + (50 << 20) < kept_bytes);
    }

    #[test]
    fn a_machine_has_plenty_only_if_it_says_that_over_half_is_available() {
        let says = |kib| format!("MemTotal:       1000 kB\nMemFree:   1 kB\nMemAvailable:    {kib} kB\n");
        assert_eq!([says(501), says(500), String::new()].map(|it| has_plenty(&it)), [true, false, false]);
    }

    #[test]
    fn freed_memory_is_not_kept_above_the_ceiling() {
        let started = Instant::now();
        tend_in_the_background(0).unwrap();
        let buffers: Vec<_> = (0..CEILING_MARGIN_BYTES >> 20).map(|_| vec![1_u8; 5 << 18]).collect();
        assert!(resident_bytes().unwrap() > CEILING_MARGIN_BYTES);
        let filled = started.elapsed();
        drop(std::hint::black_box(buffers));
        while resident_bytes().unwrap() > CEILING_MARGIN_BYTES {
            assert!(started.elapsed() < filled + GIVE_BACK_EVERY / 2, "it waits for the periodic round");
            thread::sleep(Duration::from_millis(LEAST_PAUSE_MS));
        }
    }
}
