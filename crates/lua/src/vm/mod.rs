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

mod function;
mod heap;
mod stack;
mod table;

use std::cell::{Cell, RefCell, UnsafeCell};
use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr;
use std::rc::Rc;

use mlua_sys as ffi;

use self::heap::{Heap, HeapImage};
pub use self::stack::{Raise, Result, Slot, Stack, Value};
use crate::Budget;
use crate::library::RunState;
use crate::meter::{Abort, Meter, steps_for_bytes};

/// The most VM instructions between two calls of the hook.
const HOOK_INTERVAL: u64 = 128;
/// The same for a hurried run. Even with small blocks, so many instructions can take all of its time.
const HURRIED_HOOK_INTERVAL: u64 = 32;
/// What one instruction can take for each byte of the largest block, with a margin.
const WORST_NANOS_PER_BYTE: u64 = 12;
/// The size of a slot in a table's hash part.
const HASH_SLOT_BYTES: usize = 40;
/// What passing one slot in a collision chain takes.
const NANOS_PER_PROBE: u64 = 3;
const HOOK_STEPS: u64 = 4;
const ALLOCATION_STEPS: u64 = 4;
const CALL_STEPS: u64 = 6;
/// Keeps tables below the size at which Lua raises "table overflow", which would break rule 1.
const MAX_MEMORY_BYTES: usize = 256 << 20;
/// How much source the compiler gets between two checks of the CPU time.
const SOURCE_PIECE_BYTES: usize = 256;

/// How a library function is implemented.
#[derive(Clone, Copy)]
pub enum Function {
    /// In Rust. It returns how many values at the top of the stack are its results.
    Native(fn(&mut Stack) -> Result<usize>),
    /// As `Native`, but it may move its arguments, so it gets them as ordinary values. It charges for itself.
    InPlace(fn(&mut Stack) -> Result<usize>),
    /// By Lua's own function of that name, which takes constant time.
    Stock,
    /// By Lua's own function, after this one has checked the arguments and charged for the work.
    Metered(fn(&mut Stack) -> Result<()>),
}

/// What Lua's callbacks need. They find it through the allocator's user data.
struct Context {
    state: Cell<*mut ffi::lua_State>,
    /// Borrowed only for single calls of its methods, which do not call back.
    heap: UnsafeCell<Heap>,
    meter: Meter,
    memory_limit: Cell<usize>,
    /// Whether C code is running under `lua_pcall`, with no Rust frame in between that owns anything.
    may_throw: Cell<bool>,
    hook_interval: Cell<u64>,
    largest_block: Cell<usize>,
    /// The `RefCell<RunState>` of the current call of [`Vm::enter`].
    run_state: Cell<*const c_void>,
}

impl Context {
    /// # Safety
    /// `state` must belong to a live [`Vm`].
    #[inline]
    unsafe fn of<'a>(state: *mut ffi::lua_State) -> &'a Self {
        let mut context = ptr::null_mut();
        // SAFETY: `Vm::new` gave every state a context as its user data.
        unsafe {
            ffi::lua_getallocf(state, &mut context);
            &*context.cast()
        }
    }

    #[inline]
    fn with_heap<T>(&self, access: impl FnOnce(&mut Heap) -> T) -> T {
        // SAFETY: no caller's `access` reaches the context again.
        access(unsafe { &mut *self.heap.get() })
    }

    /// Fails, and aborts the run, unless the heap may grow by `bytes`.
    #[inline]
    fn check_memory(&self, bytes: usize) -> Result<(), Abort> {
        if self.with_heap(|heap| heap.size()).saturating_add(bytes) > self.memory_limit.get() {
            return Err(self.meter.abort(Abort::OutOfMemory));
        }
        Ok(())
    }

    /// Has the hook called every `interval` instructions. It charges for the next ones in advance.
    fn set_hook(&self, interval: u64) {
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
    fn check_hash_slots(&self, slots: usize) -> Result<(), Abort> {
        let probes = (slots as u64).saturating_pow(2) / 8;
        if probes * NANOS_PER_PROBE > self.meter.cpu_limit_nanos() {
            return Err(self.meter.abort(Abort::OutOfSteps));
        }
        Ok(())
    }

    /// One instruction can take time for each byte of a string or table, as in `a < b`. Checks the CPU time
    /// often enough that such instructions cannot overrun its limit by much.
    #[inline]
    fn note_block(&self, bytes: usize) {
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
        // SAFETY: the state is at its outermost level, and the run_state outlives the stack.
        let result = body(&mut unsafe { Stack::outermost(context) });
        context.with_heap(Heap::clear);
        budget.steps = context.meter.left();
        context.meter.status()?;
        result
    }
}

unsafe extern "C" fn allocate(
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

unsafe extern "C-unwind" fn count_hook(state: *mut ffi::lua_State, _: *mut ffi::lua_Debug) {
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

/// The C function behind every function but the `Stock` ones. Its first upvalue points to the [`Function`].
/// The second points to a `Metered` function's stock function, or is a closure's own value.
unsafe extern "C-unwind" fn dispatch(state: *mut ffi::lua_State) -> c_int {
    // SAFETY: The `function` module set the upvalues, and scripts cannot reach them. This frame owns
    // nothing when it calls a stock function or raises an error.
    unsafe {
        let function = *ffi::lua_touserdata(state, ffi::lua_upvalueindex(1)).cast::<Function>();
        match (call_function(state, function), function) {
            (None, _) => ffi::lua_error(state),
            (Some(results), Function::Native(_) | Function::InPlace(_)) => results,
            (Some(_), _) => {
                let stock = ffi::lua_touserdata(state, ffi::lua_upvalueindex(2));
                std::mem::transmute::<*mut c_void, ffi::lua_CFunction>(stock)(state)
            }
        }
    }
}

/// Returns the number of results, or `None` with an error at the top of the stack.
///
/// # Safety
/// Lua must just have called a C function on `state`.
#[inline(never)]
unsafe fn call_function(state: *mut ffi::lua_State, function: Function) -> Option<c_int> {
    // SAFETY: the caller's promise. Lua code runs only within `Vm::enter`, so there is a run_state.
    let (context, mut stack) =
        unsafe { (Context::of(state), Stack::of_call(state, matches!(function, Function::InPlace(_)))) };
    context.may_throw.set(false);
    let result = match function {
        Function::Native(native) => stack.charge(CALL_STEPS).and_then(|()| native(&mut stack)),
        Function::InPlace(native) => native(&mut stack),
        Function::Metered(check) => stack.charge(CALL_STEPS).and_then(|()| check(&mut stack)).map(|()| 0),
        Function::Stock => Ok(0),
    };
    let results = stack.finish(result);
    context.may_throw.set(true);
    results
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
