//! The state that Lua's callbacks share, and the callbacks that meter memory and instructions.

use super::heap::{self, Heap};
use crate::meter::{Abort, Meter, steps_for_bytes};
use mlua_sys as ffi;
use std::cell::{Cell, UnsafeCell};
use std::ffi::{c_int, c_void};
use std::ptr;

/// The most VM instructions between two calls of the hook.
pub(super) const HOOK_INTERVAL: u64 = 128;

/// What one instruction can take for each byte of the largest block, with a margin.
pub(super) const WORST_NANOS_PER_BYTE: u64 = 12;

/// The size of a slot in a table's hash part.
pub(super) const HASH_SLOT_BYTES: usize = 40;

/// What passing one slot in a collision chain takes.
pub(super) const NANOS_PER_PROBE: u64 = 3;

pub(super) const HOOK_STEPS: u64 = 4;

pub(super) const ALLOCATION_STEPS: u64 = 4;

/// What Lua's callbacks need. They find it through the allocator's user data.
pub(super) struct Context {
    pub state: Cell<*mut ffi::lua_State>,
    /// Borrowed only for single calls of its methods, which do not call back.
    pub heap: UnsafeCell<Heap>,
    pub meter: Meter,
    pub memory_limit: Cell<usize>,
    /// Whether C code is running under `lua_pcall`, with no Rust frame in between that owns anything.
    pub may_throw: Cell<bool>,
    pub hook_interval: Cell<u64>,
    pub largest_block: Cell<usize>,
    /// The `RefCell<RunState>` of the current call of [`Vm::enter`].
    pub run_state: Cell<*const c_void>,
}

impl Context {
    /// # Safety
    /// `state` must belong to a live [`Vm`].
    #[inline]
    pub(super) unsafe fn of<'a>(state: *mut ffi::lua_State) -> &'a Self {
        let mut context = ptr::null_mut();
        // SAFETY: `Vm::new` gave every state a context as its user data.
        unsafe {
            ffi::lua_getallocf(state, &mut context);
            &*context.cast()
        }
    }

    #[inline]
    pub(super) fn with_heap<T>(&self, access: impl FnOnce(&mut Heap) -> T) -> T {
        // SAFETY: no caller's `access` reaches the context again.
        access(unsafe { &mut *self.heap.get() })
    }

    /// Fails, and aborts the run, unless the heap may grow by `bytes`.
    #[inline]
    pub(super) fn check_memory(&self, bytes: usize) -> Result<(), Abort> {
        if self.with_heap(|heap| heap.size()).saturating_add(bytes) > self.memory_limit.get() {
            return Err(self.meter.abort(Abort::OutOfMemory));
        }
        Ok(())
    }

    /// Has the hook called every `interval` instructions. It charges for the next ones in advance.
    pub(super) fn set_hook(&self, interval: u64) {
        self.hook_interval.set(interval);
        self.meter.check_clock_every(4 * interval);
        // SAFETY: this only stores its arguments, and may be called at any point.
        unsafe {
            ffi::lua_sethook(self.state.get(), Some(count_hook), ffi::LUA_MASKCOUNT, interval as c_int)
        };
    }

    /// Fails, and aborts the run, if a table's hash part may not have so many slots.
    ///
    /// Lua's hash of a number is fixed, so keys can be chosen that collide only once their table has
    /// doubled. One insertion then rehashes half as many keys as there are slots in quadratic time, and
    /// nothing can interrupt it.
    pub(super) fn check_hash_slots(&self, slots: usize) -> Result<(), Abort> {
        let probes = (slots as u64).saturating_pow(2) / 8;
        if probes * NANOS_PER_PROBE > self.meter.cpu_limit_nanos() {
            return Err(self.meter.abort(Abort::OutOfSteps));
        }
        Ok(())
    }

    /// One instruction can take time for each byte of a string or table, as in `a < b`. Checks the CPU time
    /// often enough that such instructions cannot overrun its limit by much.
    #[inline]
    pub(super) fn note_block(&self, bytes: usize) {
        if bytes > self.largest_block.get() {
            self.largest_block.set(bytes);
            let interval = (self.meter.cpu_limit_nanos() / WORST_NANOS_PER_BYTE / bytes as u64).max(1);
            if interval < self.hook_interval.get() {
                self.set_hook(1 << interval.ilog2());
                self.meter.check_clock();
            }
        }
    }
}

pub(super) unsafe extern "C" fn allocate(
    context: *mut c_void,
    block: *mut c_void,
    old: usize,
    new: usize,
) -> *mut c_void {
    // SAFETY: the user data is the context.
    let context = unsafe { &*context.cast::<Context>() };
    if new > old {
        _ = context
            .check_memory(new - old)
            .and(context.meter.charge(ALLOCATION_STEPS + steps_for_bytes(new)));
        // Small blocks are never refused, because Lua needs some to report an error. The hook ends the run.
        if new > heap::SMALL {
            // Lua does not say what a block is for, so a string of exactly such a size is limited too.
            if old == 0 && new.is_multiple_of(HASH_SLOT_BYTES) && (new / HASH_SLOT_BYTES).is_power_of_two() {
                _ = context.check_hash_slots(new / HASH_SLOT_BYTES);
            }
            if context.meter.status().is_err() && context.may_throw.get() {
                return ptr::null_mut();
            }
            context.note_block(new);
        }
    }
    // SAFETY: Lua passes a block with its size.
    context.with_heap(|heap| unsafe { heap.resize(block.cast(), old, new).cast() })
}

pub(super) unsafe extern "C-unwind" fn count_hook(state: *mut ffi::lua_State, _: *mut ffi::lua_Debug) {
    // SAFETY: a hook has free stack slots and may raise an error. This frame owns nothing.
    unsafe {
        let context = Context::of(state);
        let interval = context.hook_interval.get();
        if interval < HOOK_INTERVAL {
            context.meter.check_clock();
        }
        if context.meter.charge(interval + HOOK_STEPS).is_err() {
            ffi::lua_pushnil(state);
            ffi::lua_error(state);
        }
    }
}
