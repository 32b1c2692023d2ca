//! Whether a function's caller takes any result. Lua's API does not tell, so this reads the interpreter's own record of the call.
//!
//! The two structs begin as `lua_State` and `CallInfo` do in Lua 5.1.5, which is vendored and is the last release of 5.1.

use std::ffi::{c_int, c_void};

use super::stack::Stack;

#[repr(C)]
struct State {
    _next: *const c_void,
    _type_marks_and_status: [u8; 3],
    _top: *const c_void,
    base: *const c_void,
    _globals: *const c_void,
    call: *const CallInfo,
}

#[repr(C)]
struct CallInfo {
    base: *const c_void,
    _function_top_and_saved_pc: [*const c_void; 3],
    /// How many results the caller takes, or -1 for all.
    results: c_int,
}

impl Stack<'_> {
    /// Whether the running function was called as a statement. Lua then drops its results, and only an error can show.
    pub fn is_statement(&self) -> bool {
        // SAFETY: the state is live, always has a current call, and is not changed while these are borrowed.
        let (state, call) = unsafe {
            let state = &*self.state.cast::<State>();
            (state, &*state.call)
        };
        assert!(self.has_frame() && call.base == state.base, "this is not the layout of Lua 5.1");
        call.results == 0
    }
}
