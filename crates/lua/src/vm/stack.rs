//! The Lua stack of one call, with every precondition of Lua's API checked.
//!
//! Methods that remove values take `&mut self`, so a string that was borrowed from the stack stays on it,
//! where the collector leaves it alone. A call's arguments are never removed, and can be borrowed for
//! the whole call. A failed assertion here is a bug in a library function, whatever the script did.

use std::cell::{Cell, RefCell, RefMut};
use std::ffi::{CStr, c_int};
use std::ptr;

use mlua_sys as ffi;

use super::context::Context;
use crate::meter::{Abort, Meter, steps_for_bytes};
use crate::number::truncate;
use crate::run_state::RunState;

/// A position on the stack, from 1. A call's arguments come first.
pub type Slot = usize;

pub type Result<T, E = Raise> = std::result::Result<T, E>;

/// How many values a function may push without [`Stack::reserve`].
const FREE_SLOTS: usize = ffi::LUA_MINSTACK as usize - SPARE_SLOTS;
/// For this module's temporary values.
const SPARE_SLOTS: usize = 2;
/// Formatting a number takes `sprintf` this long.
const FORMAT_STEPS: u64 = 30;

/// An error to raise in the script.
#[derive(Debug)]
pub enum Raise {
    /// The value at the top of the stack.
    Top,
    /// A message, to which the caller's position is added.
    Message(String),
    /// What is wrong with an argument.
    Argument(Slot, String),
    /// The run must end.
    Abort,
}

impl From<Abort> for Raise {
    fn from(_: Abort) -> Self {
        Self::Abort
    }
}

impl From<&str> for Raise {
    fn from(message: &str) -> Self {
        Self::Message(message.to_owned())
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Value<'s> {
    Nil,
    Boolean(bool),
    Number(f64),
    String(&'s [u8]),
    Table,
    Function,
    /// `cjson.null`, the only userdata that a script can get.
    Null,
}

impl Value<'_> {
    pub fn type_name(self) -> &'static str {
        match self {
            Self::Nil => "nil",
            Self::Boolean(_) => "boolean",
            Self::Number(_) => "number",
            Self::String(_) => "string",
            Self::Table => "table",
            Self::Function => "function",
            Self::Null => "userdata",
        }
    }

    pub fn is_true(self) -> bool {
        !matches!(self, Self::Nil | Self::Boolean(false))
    }
}

/// A function on the call stack.
pub struct Frame {
    /// The line being run, if it is a Lua function.
    pub line: Option<u32>,
    /// What its caller called it.
    name: Option<String>,
    is_method: bool,
}

pub struct Stack<'a> {
    pub(super) state: *mut ffi::lua_State,
    pub(super) context: &'a Context,
    arguments: usize,
    pub(super) top: Cell<usize>,
    pub(super) capacity: usize,
}

impl<'a> Stack<'a> {
    /// # Safety
    /// No function may be running, and the context's run state must outlive the stack.
    pub(super) unsafe fn outermost(context: &'a Context) -> Self {
        let state = context.state.get();
        // SAFETY: the state is live. Its outermost level has as many slots as a call.
        let top = unsafe { ffi::lua_gettop(state) } as usize;
        Self { state, context, arguments: 0, top: Cell::new(top), capacity: FREE_SLOTS }
    }

    /// # Safety
    /// Lua must just have called a C function on `state`, and the stack must not outlive that call.
    #[inline]
    pub(super) unsafe fn of_call(state: *mut ffi::lua_State, is_in_place: bool) -> Self {
        // SAFETY: the caller's promise.
        let (context, top) = unsafe { (Context::of(state), ffi::lua_gettop(state) as usize) };
        Self {
            state,
            context,
            arguments: if is_in_place { 0 } else { top },
            top: Cell::new(top),
            capacity: top + FREE_SLOTS,
        }
    }

    /// Ends a call. Returns the number of results, or `None` with the error at the top of the stack.
    #[inline]
    pub(super) fn finish(mut self, result: Result<usize>) -> Option<c_int> {
        match result {
            Ok(results) => {
                assert!(results <= self.top());
                return Some(results as c_int);
            }
            Err(Raise::Top) => assert!(self.top() > 0),
            Err(error) => self.push_error(error),
        }
        None
    }

    #[cold]
    fn push_error(&mut self, error: Raise) {
        self.truncate(self.arguments);
        let message = match error {
            Raise::Top | Raise::Abort => return self.push_nil(),
            Raise::Message(message) => message,
            Raise::Argument(slot, problem) => {
                let (name, is_method) =
                    self.frame(0).map_or((None, false), |frame| (frame.name, frame.is_method));
                match (slot.saturating_sub(is_method.into()), name.as_deref().unwrap_or("?")) {
                    (0, name) if is_method => format!("calling '{name}' on bad self ({problem})"),
                    (slot, name) => format!("bad argument #{slot} to '{name}' ({problem})"),
                }
            }
        };
        let line = self.frame(1).and_then(|frame| frame.line);
        let position = line.map(|line| format!("user_script:{line}: ")).unwrap_or_default();
        if self.push_bytes((position + &message).as_bytes()).is_err() {
            self.push_nil();
        }
    }

    /// Whether a function is running.
    pub(super) fn has_frame(&self) -> bool {
        // SAFETY: all zeros is a valid `lua_Debug`.
        unsafe { ffi::lua_getstack(self.state, 0, &mut std::mem::zeroed()) != 0 }
    }

    /// The running function at level 0, its caller at level 1, and so on.
    pub fn frame(&self, level: u8) -> Option<Frame> {
        // SAFETY: all zeros is a valid `lua_Debug`, and Lua fills it with C strings or null.
        unsafe {
            let mut debug: ffi::lua_Debug = std::mem::zeroed();
            if ffi::lua_getstack(self.state, level.into(), &mut debug) == 0 {
                return None;
            }
            ffi::lua_getinfo(self.state, if level == 0 { c"ln" } else { c"l" }.as_ptr(), &mut debug);
            let text = |text: *const _| {
                (!ptr::eq(text, ptr::null())).then(|| CStr::from_ptr(text).to_string_lossy())
            };
            Some(Frame {
                line: debug.currentline.try_into().ok(),
                name: text(debug.name).map(|name| name.into_owned()),
                is_method: text(debug.namewhat).is_some_and(|kind| kind == "method"),
            })
        }
    }

    #[inline]
    pub fn run_state(&self) -> RefMut<'a, RunState<'a>> {
        // SAFETY: `Vm::enter` keeps the run state alive for longer than any stack.
        unsafe { &*self.context.run_state.get().cast::<RefCell<RunState>>() }.borrow_mut()
    }

    #[inline]
    pub fn meter(&self) -> &'a Meter {
        &self.context.meter
    }

    #[inline]
    pub fn charge(&self, steps: u64) -> Result<()> {
        Ok(self.meter().charge(steps)?)
    }

    /// Aborts the run unless there is memory for `bytes` more, in the heap or in a buffer outside it.
    #[inline]
    pub fn check_memory(&self, bytes: usize) -> Result<()> {
        Ok(self.context.check_memory(bytes)?)
    }

    /// Counts a buffer of `bytes` against the memory limit while `body` runs.
    pub fn holding<T>(&mut self, bytes: usize, body: impl FnOnce(&mut Self) -> T) -> T {
        let limit = self.context.memory_limit.get();
        self.context.memory_limit.set(limit.saturating_sub(bytes));
        let result = body(self);
        self.context.memory_limit.set(limit);
        result
    }

    /// Runs a full garbage collection.
    pub fn collect_garbage(&self) -> Result<()> {
        self.charge(steps_for_bytes(self.context.with_heap(|heap| heap.size())))?;
        // SAFETY: there are no finalizers.
        unsafe { ffi::lua_gc(self.state, ffi::LUA_GCCOLLECT, 0) };
        Ok(())
    }

    /// The bytes that Lua has allocated.
    pub fn heap_bytes(&self) -> usize {
        // SAFETY: these only read a counter.
        let count = |what| unsafe { ffi::lua_gc(self.state, what, 0) } as usize;
        count(ffi::LUA_GCCOUNT) * 1024 + count(ffi::LUA_GCCOUNTB)
    }

    #[inline]
    pub fn arguments(&self) -> usize {
        self.arguments
    }

    #[inline]
    pub fn top(&self) -> Slot {
        self.top.get()
    }

    /// Makes room for `values` more values and a few besides. Lua allows a call about 8,000.
    pub fn reserve(&mut self, values: usize) -> Result<()> {
        let wanted = values.min(1 << 20) + FREE_SLOTS / 2;
        if self.top() + wanted > self.capacity {
            // SAFETY: it reports failure by its result.
            if unsafe { ffi::lua_checkstack(self.state, (wanted + SPARE_SLOTS) as c_int) } == 0 {
                return Err("stack overflow".into());
            }
            self.capacity = self.top() + wanted;
        }
        Ok(())
    }

    /// Makes room for exactly `values` more, up to Lua's very limit. It is for pushes that need no temporary value.
    pub fn reserve_results(&mut self, values: usize) -> Result<()> {
        if self.reserve(values).is_err() {
            // SAFETY: it reports failure by its result. Lua allocates five slots beyond what it grants, which covers the spare ones.
            if unsafe { ffi::lua_checkstack(self.state, values.min(1 << 20) as c_int) } == 0 {
                return Err("stack overflow".into());
            }
            self.capacity = self.capacity.max(self.top() + values);
        }
        Ok(())
    }

    #[inline]
    pub(super) fn index(&self, slot: Slot) -> c_int {
        assert!((1..=self.top()).contains(&slot));
        slot as c_int
    }

    /// Notes that `values` are about to be removed.
    #[inline]
    pub(super) fn consume(&mut self, values: usize) {
        assert!(self.top() >= self.arguments + values);
        self.top.set(self.top() - values);
    }

    /// Calls `push`, which must push one value.
    #[inline]
    pub(super) fn push_with<T>(&self, push: impl FnOnce(*mut ffi::lua_State) -> T) -> T {
        assert!(self.top() < self.capacity);
        self.top.set(self.top() + 1);
        push(self.state)
    }
}

/// Reading values.
impl<'a> Stack<'a> {
    /// The value in `slot`, or nil if that is above the top.
    #[inline]
    pub fn get(&self, slot: Slot) -> Value<'_> {
        // SAFETY: nothing is removed while `self` is borrowed.
        unsafe { self.get_unbounded(slot) }
    }

    /// An argument, or nil if the call has fewer.
    #[inline]
    pub fn argument(&self, slot: Slot) -> Value<'a> {
        // SAFETY: arguments are never removed.
        if slot > self.arguments { Value::Nil } else { unsafe { self.get_unbounded(slot) } }
    }

    /// # Safety
    /// A string must stay on the stack for `'s`.
    #[inline]
    unsafe fn get_unbounded<'s>(&self, slot: Slot) -> Value<'s> {
        if slot > self.top() {
            return Value::Nil;
        }
        let (state, index) = (self.state, self.index(slot));
        // SAFETY: the index is valid, and each value is read as its own type.
        unsafe {
            match ffi::lua_type(state, index) {
                ffi::LUA_TSTRING => {
                    let mut length = 0;
                    let bytes = ffi::lua_tolstring(state, index, &mut length);
                    Value::String(std::slice::from_raw_parts(bytes.cast(), length))
                }
                ffi::LUA_TNUMBER => Value::Number(ffi::lua_tonumber(state, index)),
                ffi::LUA_TNIL => Value::Nil,
                ffi::LUA_TBOOLEAN => Value::Boolean(ffi::lua_toboolean(state, index) != 0),
                ffi::LUA_TTABLE => Value::Table,
                ffi::LUA_TFUNCTION => Value::Function,
                _ => Value::Null,
            }
        }
    }

    /// The error for an argument that is not of type `expected`.
    pub fn type_error(&self, slot: Slot, expected: &str) -> Raise {
        let got = if slot > self.arguments { "no value" } else { self.argument(slot).type_name() };
        Raise::Argument(slot, format!("{expected} expected, got {got}"))
    }

    /// An argument that must be a string, or a number, which is converted.
    #[inline]
    pub fn string_argument(&self, slot: Slot) -> Result<&'a [u8]> {
        if let Value::Number(_) = self.argument(slot) {
            self.charge(FORMAT_STEPS)?;
            // SAFETY: the index is valid. This replaces the number, which nothing borrows.
            unsafe { ffi::lua_tolstring(self.state, self.index(slot), ptr::null_mut()) };
        }
        match self.argument(slot) {
            Value::String(bytes) => Ok(bytes),
            _ => Err(self.type_error(slot, "string")),
        }
    }

    /// An argument that must be a number, or a string that converts to one.
    pub fn number_argument(&self, slot: Slot) -> Result<f64> {
        let number = if slot > self.arguments { None } else { self.to_number(slot)? };
        number.ok_or_else(|| self.type_error(slot, "number"))
    }

    /// The value in `slot`, if it is a number or a string that converts to one.
    #[inline]
    pub fn to_number(&self, slot: Slot) -> Result<Option<f64>> {
        Ok(match self.get(slot) {
            Value::Number(number) => Some(number),
            Value::String(text) => {
                self.charge(FORMAT_STEPS + text.len() as u64)?;
                let (state, index) = (self.state, self.index(slot));
                // SAFETY: the index is valid, and neither call changes the value.
                unsafe { (ffi::lua_isnumber(state, index) != 0).then(|| ffi::lua_tonumber(state, index)) }
            }
            _ => None,
        })
    }

    /// A number argument, truncated. It may be absent or nil if it has a `default`.
    pub fn integer_argument(&self, slot: Slot, default: Option<i64>) -> Result<i64> {
        match (self.argument(slot), default) {
            (Value::Nil, Some(default)) => Ok(default),
            _ => self.number_argument(slot).map(truncate),
        }
    }

    /// Fails unless an argument is a table.
    pub fn table_argument(&self, slot: Slot) -> Result<()> {
        if self.argument(slot) == Value::Table { Ok(()) } else { Err(self.type_error(slot, "table")) }
    }

    /// A number that identifies a table or function, and is the same in every run.
    pub fn identity(&self, slot: Slot) -> usize {
        // SAFETY: the index is valid.
        let pointer = unsafe { ffi::lua_topointer(self.state, self.index(slot)) };
        self.context.with_heap(|heap| heap.offset_of(pointer.cast()))
    }
}

/// Pushing and removing values.
// SAFETY, for each call: `push_with` checks that there is room, and `index` that a slot holds a value.
impl Stack<'_> {
    #[inline]
    pub fn push_nil(&self) {
        self.push_with(|state| unsafe { ffi::lua_pushnil(state) });
    }

    #[inline]
    pub fn push_boolean(&self, value: bool) {
        self.push_with(|state| unsafe { ffi::lua_pushboolean(state, value.into()) });
    }

    #[inline]
    pub fn push_number(&self, value: f64) {
        self.push_with(|state| unsafe { ffi::lua_pushnumber(state, value) });
    }

    /// Pushes `cjson.null`.
    pub fn push_null(&self) {
        self.push_with(|state| unsafe { ffi::lua_pushlightuserdata(state, ptr::null_mut()) });
    }

    #[inline]
    pub fn push_bytes(&self, bytes: &[u8]) -> Result<()> {
        self.check_memory(bytes.len())?;
        self.charge(3 + steps_for_bytes(bytes.len()) / 4)?;
        self.push_with(|state| unsafe { ffi::lua_pushlstring_(state, bytes.as_ptr().cast(), bytes.len()) });
        Ok(())
    }

    /// Pushes a table with room for so many array items and other fields, and returns its slot.
    #[inline]
    pub fn push_table(&self, items: usize, fields: u8) -> Result<Slot> {
        self.check_memory(items.saturating_mul(16))?;
        self.push_with(|state| unsafe { ffi::lua_createtable(state, items as c_int, fields.into()) });
        Ok(self.top())
    }

    #[inline]
    pub fn push_copy(&self, slot: Slot) {
        let index = self.index(slot);
        self.push_with(|state| unsafe { ffi::lua_pushvalue(state, index) });
    }

    /// Pushes a value that is neither a table nor a function.
    #[inline]
    pub fn push_value(&self, value: Value) -> Result<()> {
        match value {
            Value::Nil => self.push_nil(),
            Value::Boolean(value) => self.push_boolean(value),
            Value::Number(number) => self.push_number(number),
            Value::String(bytes) => self.push_bytes(bytes)?,
            Value::Null => self.push_null(),
            Value::Table | Value::Function => unreachable!("such a value exists only on the stack"),
        }
        Ok(())
    }

    /// Moves the top value down into `slot`, which must not be an argument's, and shifts the others up.
    pub fn insert(&mut self, slot: Slot) {
        assert!(slot > self.arguments);
        unsafe { ffi::lua_insert(self.state, self.index(slot)) };
    }

    /// Pops a value in place of an argument. That must not be a string, which might be borrowed.
    pub fn replace_argument(&mut self, slot: Slot) {
        self.consume(1);
        assert!(!matches!(self.get(slot), Value::String(_)));
        unsafe { ffi::lua_replace(self.state, self.index(slot)) };
    }

    /// Removes the values above `top`.
    #[inline]
    pub fn truncate(&mut self, top: Slot) {
        self.consume(self.top() - top);
        unsafe { ffi::lua_settop(self.state, top as c_int) };
    }

    #[inline]
    pub fn pop(&mut self) {
        self.truncate(self.top() - 1);
    }

    /// Pops a value into `slot`, which must not be an argument's.
    pub fn replace(&mut self, slot: Slot) {
        self.consume(1);
        assert!(slot > self.arguments);
        unsafe { ffi::lua_replace(self.state, self.index(slot)) };
    }
}
