//! Prefetching into the processor's cache. It changes nothing that a program can see.
//!
//! A request is in flight for milliseconds, and is passed between cores. So nearly every line that it uses has left the
//! cache, and waiting for those takes longer than the work. The waits overlap if a whole batch is warmed before any of it is used.

use crate::{Op, Step, Transaction};

const LINE_BYTES: usize = 64;

/// The hardware notices a longer run by itself.
const MAX_BYTES: usize = 1 << 10;

/// What memory is warmed for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Warm {
    /// Other cores keep their copies.
    ToRead,
    /// Or to free it. Other cores lose their copies.
    ToWrite,
}

impl Warm {
    /// Starts to load the first kilobyte of `value`, but nothing that it points to.
    #[inline(always)]
    pub fn value<T: ?Sized>(self, value: &T) {
        self.range(std::ptr::from_ref(value).cast(), size_of_val(value));
    }

    /// The same for all of a record whose fields are used in no order.
    #[inline(always)]
    pub fn whole<T>(self, value: &T) {
        let start = std::ptr::from_ref(value).cast::<u8>();
        for at in (0..size_of::<T>()).step_by(MAX_BYTES) {
            self.range(start.wrapping_add(at), size_of::<T>() - at);
        }
    }

    /// Warms the counts of the `Arc` that `value` is in.
    #[inline(always)]
    pub fn counts<T: ?Sized>(self, value: &T) {
        const COUNTS_BYTES: usize = 2 * size_of::<usize>();
        self.line(std::ptr::from_ref(value).cast::<u8>().wrapping_sub(COUNTS_BYTES));
    }

    /// As [`value`](Self::value), for any addresses.
    #[inline(always)]
    pub fn range(self, start: *const u8, bytes: usize) {
        let skew = start.addr() % LINE_BYTES;
        let (mut at, end) = (0, if bytes == 0 { 0 } else { skew + bytes.min(MAX_BYTES) });
        while at < end {
            self.line(start.wrapping_sub(skew).wrapping_add(at));
            at += LINE_BYTES;
        }
    }

    /// Warms what is `depth` pointers away from a request with scripts, up to 3. The pass for each depth must follow that for the
    /// one before.
    #[inline]
    pub fn program(self, program: &Transaction, depth: usize) {
        match depth {
            0 => {
                self.counts(program);
                self.value(program);
            }
            1 => self.value(&program.steps[..]),
            _ => match (program.steps.first(), depth) {
                (Some(Step { op: Op::Eval(eval), .. }), 2) => self.value(&**eval),
                (Some(Step { op: Op::Eval(eval), .. }), 3) => self.value(&eval.words[..]),
                _ => {}
            },
        }
    }

    #[inline(always)]
    #[allow(unsafe_code, reason = "there is no safe interface for a prefetch of any address")]
    fn line(self, _line: *const u8) {
        #[allow(unused_macros, reason = "other processors get no hints")]
        macro_rules! hint {
            ($instruction:literal) => {
                // SAFETY: a prefetch accesses nothing, and never faults.
                unsafe { std::arch::asm!($instruction, in(reg) _line, options(nostack, readonly, preserves_flags)) }
            };
        }
        #[cfg(all(target_arch = "x86_64", not(miri)))]
        if self == Self::ToWrite {
            hint!("prefetchw [{}]")
        } else {
            hint!("prefetcht0 [{}]")
        }
        #[cfg(all(target_arch = "aarch64", not(miri)))]
        if self == Self::ToWrite { hint!("prfm pstl1keep, [{}]") } else { hint!("prfm pldl1keep, [{}]") }
    }
}
