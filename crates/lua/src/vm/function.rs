//! Making and calling functions.

use std::collections::BTreeMap;
use std::ffi::{CStr, c_int, c_void};
use std::ptr;
use std::sync::LazyLock;

use mlua_sys as ffi;

use super::context::Context;
use super::stack::{Raise, Result, Slot, Stack};

const CALL_STEPS: u64 = 6;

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

/// A C function, and the one that `pairs` and `ipairs` keep as an upvalue.
type Stock = (ffi::lua_CFunction, Option<ffi::lua_CFunction>);

/// By library and name. They are read from a scratch interpreter, so that the real one holds only the
/// functions that it was given on purpose.
static STOCK: LazyLock<BTreeMap<&str, BTreeMap<String, Stock>>> = LazyLock::new(|| {
    let libraries: [(&str, ffi::lua_CFunction); _] = [
        ("_G", ffi::luaopen_base),
        ("string", ffi::luaopen_string),
        ("table", ffi::luaopen_table),
        ("math", ffi::luaopen_math),
    ];
    let mut functions = BTreeMap::<_, BTreeMap<_, _>>::new();
    // SAFETY: each opener returns its table first, whose keys are strings. Nothing here raises an error.
    unsafe {
        let state = ffi::luaL_newstate();
        assert!(!state.is_null(), "no memory for a Lua interpreter");
        for (library, open) in libraries {
            ffi::lua_pushcfunction(state, open);
            ffi::lua_call(state, 0, 1);
            ffi::lua_pushnil(state);
            while ffi::lua_next(state, 1) != 0 {
                if let Some(function) = ffi::lua_tocfunction(state, 3) {
                    let name = CStr::from_ptr(ffi::lua_tostring(state, 2)).to_string_lossy().into_owned();
                    ffi::lua_getupvalue(state, 3, 1);
                    functions
                        .entry(library)
                        .or_default()
                        .insert(name, (function, ffi::lua_tocfunction(state, 4)));
                }
                ffi::lua_settop(state, 2);
            }
            ffi::lua_settop(state, 0);
        }
        ffi::lua_close(state);
    }
    functions
});

/// `a < b` as a function.
unsafe extern "C-unwind" fn less_than(state: *mut ffi::lua_State) -> c_int {
    // SAFETY: absent arguments compare as false. An error jumps only over this frame and `dispatch`.
    unsafe { ffi::lua_pushboolean(state, ffi::lua_lessthan(state, 1, 2)) };
    1
}

/// `table[key]` as a function.
unsafe extern "C-unwind" fn index(state: *mut ffi::lua_State) -> c_int {
    // SAFETY: both operands exist after `lua_settop`. An error jumps only over this frame.
    unsafe {
        ffi::lua_settop(state, 2);
        ffi::lua_gettable_(state, 1);
    }
    1
}

// SAFETY, for each push: it leaves one value and uses at most one spare slot. `dispatch` gets the
// upvalues that it expects, and a stock function the one that it had.
impl Stack<'_> {
    /// Pushes a function that is implemented in Rust alone.
    pub fn push_function(&self, function: &'static Function) {
        assert!(matches!(function, Function::Native(_) | Function::InPlace(_)));
        self.push_with(|state| unsafe {
            ffi::lua_pushlightuserdata(state, ptr::from_ref(function).cast_mut().cast());
            ffi::lua_pushcclosure(state, dispatch, 1);
        });
    }

    /// Replaces the top value by a `Native` function that can read it with [`Self::push_upvalue`].
    pub fn push_closure(&mut self, function: &'static Function) {
        assert!(matches!(function, Function::Native(_)));
        self.consume(1);
        self.push_with(|state| unsafe {
            ffi::lua_pushlightuserdata(state, ptr::from_ref(function).cast_mut().cast());
            ffi::lua_insert(state, -2);
            ffi::lua_pushcclosure(state, dispatch, 2);
        });
    }

    /// Pushes the value of the running closure, and returns its slot.
    pub fn push_upvalue(&self) -> Slot {
        assert!(self.has_frame(), "only a function has upvalues");
        self.push_with(|state| unsafe { ffi::lua_pushvalue(state, ffi::lua_upvalueindex(2)) });
        self.top()
    }

    /// Pushes `function`. `library` and `name` identify the stock function, if it needs one.
    pub fn push_library_function(&self, library: &str, name: &str, function: &'static Function) {
        if let Function::Native(_) | Function::InPlace(_) = function {
            return self.push_function(function);
        }
        let (stock, upvalue) = STOCK[library][name];
        if let Function::Metered(_) = function {
            assert!(upvalue.is_none(), "{name} needs its own upvalue");
            return self.push_metered(function, stock);
        }
        self.push_with(|state| unsafe {
            upvalue.inspect(|&upvalue| ffi::lua_pushcfunction(state, upvalue));
            ffi::lua_pushcclosure(state, stock, upvalue.is_some().into());
        });
    }

    /// Pushes a `Metered` function that does what the operator `<` does.
    pub fn push_less_than(&self, function: &'static Function) {
        self.push_metered(function, less_than);
    }

    /// Pushes a function that indexes its first argument by its second, with metamethods.
    pub fn push_index_function(&self) {
        self.push_with(|state| unsafe { ffi::lua_pushcfunction(state, index) });
    }

    fn push_metered(&self, function: &'static Function, stock: ffi::lua_CFunction) {
        self.push_with(|state| unsafe {
            ffi::lua_pushlightuserdata(state, ptr::from_ref(function).cast_mut().cast());
            ffi::lua_pushlightuserdata(state, stock as *mut _);
            ffi::lua_pushcclosure(state, dispatch, 2);
        });
    }

    /// Whether the function in `slot` is written in Lua.
    pub fn is_lua_function(&self, slot: Slot) -> bool {
        // SAFETY: the index is valid.
        unsafe { ffi::lua_iscfunction(self.state, self.index(slot)) == 0 }
    }

    /// Calls the value in `function` with those above it, and replaces them all by so many `results`, or by
    /// all that it returns. On an error, they are replaced by what `handler` makes of it, or by the error.
    pub fn call(&mut self, function: Slot, results: Option<u8>, handler: Option<Slot>) -> Result<()> {
        let arguments = self.top() - self.index(function) as usize;
        self.consume(arguments + 1);
        assert!(self.top() + usize::from(results.unwrap_or(1)) <= self.capacity);
        let handler = handler.map_or(0, |handler| self.index(handler));
        self.context.may_throw.set(true);
        // SAFETY: the operands are there, the results fit, and the call catches every error.
        let status = unsafe {
            let status = ffi::lua_pcall(
                self.state,
                arguments as c_int,
                results.map_or(ffi::LUA_MULTRET, c_int::from),
                handler,
            );
            self.top.set(ffi::lua_gettop(self.state) as usize);
            status
        };
        self.context.may_throw.set(false);
        self.charge(8)?;
        if status == ffi::LUA_OK { Ok(()) } else { Err(Raise::Top) }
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
    // SAFETY: the caller's promise. Lua code runs only within `Vm::enter`, so there is a run state.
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
