//! The interpreter's own structs, as far as this crate needs them. They begin as those of Lua 5.1.5 do, which is vendored and
//! is the last release of 5.1.

use std::ffi::{c_int, c_void};

/// `lua_State`.
#[repr(C)]
pub struct State {
    _next: *const c_void,
    _type_marks_and_status: [u8; 3],
    _top: *const c_void,
    pub base: *const c_void,
    pub globals: *mut Globals,
    pub call: *const CallInfo,
}

#[repr(C)]
pub struct CallInfo {
    pub base: *const c_void,
    _function_and_top: [*const c_void; 2],
    /// The instruction after the call that it is making.
    pub saved_pc: *const c_void,
    /// How many results the caller takes, or -1 for all.
    pub results: c_int,
    _tail_calls: c_int,
}

/// `global_State`.
#[repr(C)]
pub struct Globals {
    pub chains: *mut *mut StringHeader,
    pub string_count: u32,
    pub chain_count: c_int,
    _allocator_and_its_data: [*const c_void; 2],
    pub white: u8,
    pub collector_state: u8,
}

/// `TString`.
#[repr(C)]
pub struct StringHeader {
    pub next: *mut StringHeader,
    pub kind: u8,
    pub marks: u8,
    pub reserved_word: u8,
    pub hash: u32,
    pub length: usize,
}
