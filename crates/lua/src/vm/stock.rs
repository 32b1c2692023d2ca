//! Lua's own library functions, and how functions are put on the stack.

use std::collections::BTreeMap;
use std::ffi::CStr;
use std::ptr;
use std::sync::LazyLock;

use mlua_sys as ffi;

use super::{Function, Stack, dispatch};

/// A C function, and the one that `pairs` and `ipairs` keep as an upvalue.
type Stock = (ffi::lua_CFunction, Option<ffi::lua_CFunction>);

/// By library and name. They are read from a scratch interpreter, so that the real one holds only the
/// functions that it was given on purpose.
static STOCK: LazyLock<BTreeMap<(&str, String), Stock>> = LazyLock::new(|| {
    let libraries: [(&str, ffi::lua_CFunction); _] = [
        ("_G", ffi::luaopen_base),
        ("string", ffi::luaopen_string),
        ("table", ffi::luaopen_table),
        ("math", ffi::luaopen_math),
    ];
    let mut functions = BTreeMap::new();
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
                    functions.insert((library, name), (function, ffi::lua_tocfunction(state, 4)));
                }
                ffi::lua_settop(state, 2);
            }
            ffi::lua_settop(state, 0);
        }
        ffi::lua_close(state);
    }
    functions
});

impl Stack<'_> {
    /// Pushes `function`. `library` and `name` identify the stock function, if it needs one.
    pub fn push_function(&self, library: &'static str, name: &str, function: &'static Function) {
        let stock = || STOCK[&(library, name.to_owned())];
        let pointer = ptr::from_ref(function).cast_mut().cast();
        // SAFETY: each arm leaves one value, and uses at most one spare slot. `dispatch` gets the upvalues
        // that it expects, and a stock function the one that it had.
        self.push_with(|state| unsafe {
            match function {
                Function::Native(_) => {
                    ffi::lua_pushlightuserdata(state, pointer);
                    ffi::lua_pushcclosure(state, dispatch, 1);
                }
                Function::Metered(_) => {
                    assert!(stock().1.is_none(), "{name} needs its own upvalue");
                    ffi::lua_pushlightuserdata(state, pointer);
                    ffi::lua_pushlightuserdata(state, stock().0 as *mut _);
                    ffi::lua_pushcclosure(state, dispatch, 2);
                }
                Function::Stock => {
                    let (function, upvalue) = stock();
                    upvalue.inspect(|&upvalue| ffi::lua_pushcfunction(state, upvalue));
                    ffi::lua_pushcclosure(state, function, upvalue.is_some().into());
                }
            }
        });
    }
}
