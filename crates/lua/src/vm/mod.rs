//! A safe interface to the Lua interpreter. All of the crate's unsafe code is in this module.
//!
//! Lua raises errors with `longjmp`, which must not cross a Rust frame that owns anything. Three rules
//! ensure that:
//!
//! 1. [`Stack`] uses only API calls that run no metamethod, and checks their arguments first. What is
//!    left is running out of memory, and the allocator never refuses while Rust code is calling Lua's
//!    API. It marks the run as aborted instead, which the next charge reports.
//! 2. Rust runs and compiles Lua code only through `lua_pcall` and `lua_load`, which catch errors.
//! 3. A library function returns its error as a value. `dispatch` raises it after the function's frames
//!    are gone. The only Rust frames ever jumped over are those of the callbacks that Lua
//!    calls directly, such as `dispatch` and `count_hook`, and they own nothing.

mod call_info;
mod context;
mod function;
mod heap;
mod layout;
mod stack;
mod strings;
mod table;

use std::cell::{Cell, RefCell, UnsafeCell};
use std::ffi::{CStr, c_char, c_void};
use std::ptr;
use std::rc::Rc;

use mlua_sys as ffi;

use self::context::{Context, HOOK_INTERVAL, allocate};
pub use self::function::Function;
use self::heap::{Heap, HeapImage};
pub use self::stack::{Raise, Result, Slot, Stack, Value};
use crate::Budget;
use crate::meter::{Abort, Meter, steps_for_bytes};
use crate::run_state::RunState;

/// The same for a hurried run. Even with small blocks, so many instructions can take all of its time.
const HURRIED_HOOK_INTERVAL: u64 = 32;
/// Keeps tables below the size at which Lua raises "table overflow", which would break rule 1.
const MAX_MEMORY_BYTES: usize = 256 << 20;
/// How much source the compiler gets between two checks of the CPU time.
const SOURCE_PIECE_BYTES: usize = 256;

/// The state of an interpreter at one moment.
pub struct Snapshot {
    image: HeapImage,
    largest_block: usize,
    owner: Rc<Context>,
}

impl Snapshot {
    pub fn size(&self) -> usize {
        self.image.bytes.len()
    }
}

/// An interpreter. It is never closed: it has no finalizers, so dropping its heap is enough.
pub struct Vm {
    context: Rc<Context>,
    empty: Snapshot,
}

impl Vm {
    pub fn new() -> Self {
        let context = Rc::new(Context {
            state: Cell::new(ptr::null_mut()),
            heap: UnsafeCell::new(Heap::new()),
            meter: Meter::default(),
            memory_limit: Cell::new(MAX_MEMORY_BYTES),
            may_throw: Cell::new(false),
            hook_interval: Cell::new(0),
            largest_block: Cell::new(0),
            run_state: Cell::new(ptr::null()),
        });
        // SAFETY: the context outlives every use of the state, and the allocator does not fail here.
        context.state.set(unsafe { ffi::lua_newstate(allocate, Rc::as_ptr(&context).cast_mut().cast()) });
        let image = context.with_heap(|heap| heap.save()).expect("an empty interpreter fits the arena");
        Self { empty: Snapshot { image, largest_block: 0, owner: context.clone() }, context }
    }

    /// Calls `prepare` on the state `from`, or on an empty one, and takes a snapshot of what it leaves.
    /// `budget` limits its memory and its CPU time. Its steps are not counted.
    pub fn prepare<E: From<Abort>>(
        &mut self,
        from: Option<&Snapshot>,
        mut budget: Budget,
        prepare: impl FnOnce(&mut Stack) -> Result<(), E>,
    ) -> Result<Snapshot, E> {
        self.context.with_heap(|heap| heap.is_preparing_image = true);
        self.enter(from.unwrap_or(&self.empty), &mut budget, RunState::default(), |stack| {
            stack.meter().stop_counting();
            prepare(stack)?;
            let image = self.context.with_heap(|heap| heap.save()).ok_or(Abort::OutOfMemory)?;
            Ok(Snapshot {
                image,
                largest_block: self.context.largest_block.get(),
                owner: self.context.clone(),
            })
        })
    }

    /// Calls `run` on the state `from`, and discards what it leaves.
    pub fn run<E: From<Abort>>(
        &mut self,
        from: &Snapshot,
        budget: &mut Budget,
        run_state: RunState,
        run: impl FnOnce(&mut Stack) -> Result<(), E>,
    ) -> Result<(), E> {
        self.context.with_heap(|heap| heap.is_preparing_image = false);
        self.enter(from, budget, run_state, run)
    }

    fn enter<T, E: From<Abort>>(
        &self,
        from: &Snapshot,
        budget: &mut Budget,
        run_state: RunState,
        body: impl FnOnce(&mut Stack) -> Result<T, E>,
    ) -> Result<T, E> {
        let context = &*self.context;
        assert!(Rc::ptr_eq(&from.owner, &self.context), "a snapshot of another interpreter");
        let run_state = RefCell::new(run_state);
        context.with_heap(|heap| heap.restore(&from.image));
        context.run_state.set(ptr::from_ref(&run_state).cast());
        context.memory_limit.set(budget.memory_bytes.min(MAX_MEMORY_BYTES));
        context.meter.start(budget);
        context.largest_block.set(0);
        if budget.is_hurried {
            // A few steps pay only for a short source, whose blocks are small.
            context.set_hook(HURRIED_HOOK_INTERVAL);
        } else {
            context.set_hook(HOOK_INTERVAL);
            context.note_block(from.largest_block);
        }
        _ = context
            .check_memory(0)
            .and(context.meter.charge(HOOK_INTERVAL + steps_for_bytes(from.size()) / 16));
        // SAFETY: the state is at its outermost level, and the run state outlives the stack.
        let result = body(&mut unsafe { Stack::outermost(context) });
        context.with_heap(Heap::clear);
        budget.steps = context.meter.left();
        context.meter.status()?;
        result
    }
}

impl Stack<'_> {
    /// Compiles `source`, and pushes the function or else the error message. Returns whether it compiled.
    /// The garbage collector stays off until [`Self::collect_garbage`].
    pub fn compile(&mut self, source: &[u8], name: &CStr) -> bool {
        unsafe extern "C-unwind" fn read(
            state: *mut ffi::lua_State,
            rest: *mut c_void,
            size: *mut usize,
        ) -> *const c_char {
            // SAFETY: `rest` is the slice below, and `size` is Lua's place for the piece's length.
            unsafe {
                let (meter, rest) = (&Context::of(state).meter, &mut *rest.cast::<&[u8]>());
                meter.check_clock();
                *size = if meter.status().is_ok() { rest.len().min(SOURCE_PIECE_BYTES) } else { 0 };
                rest.split_off(..*size).unwrap_or_default().as_ptr().cast()
            }
        }
        if source.starts_with(&ffi::LUA_SIGNATURE[..1]) {
            // Lua would load it as bytecode, which it does not verify. It is no valid source either.
            _ = self.push_bytes(b"user_script:1: unexpected symbol near 'char(27)'");
            return false;
        }
        let mut rest = source;
        // SAFETY: `lua_load` catches its errors, and pushes one value. The collector is stopped meanwhile,
        // because the parser does not anchor the chunk's name (CVE-2025-49844).
        let status = self.push_with(|state| unsafe {
            ffi::lua_gc(state, ffi::LUA_GCSTOP, 0);
            self.context.may_throw.set(true);
            ffi::lua_load(state, read, ptr::from_mut(&mut rest).cast(), name.as_ptr())
        });
        self.context.may_throw.set(false);
        status == ffi::LUA_OK
    }
}
