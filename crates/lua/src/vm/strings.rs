//! Lua's table of strings, in place of its `lstring.c`.
//!
//! Stock Lua 5.1 hashes at most 32 bytes of a string. Strings that differ only elsewhere share one chain, so making each takes
//! as long as comparing it with all the others. This module hashes every byte. It defines all three symbols of that file, so
//! the linker leaves the file out.
//!
//! Allocating may raise an error, so no frame here owns anything.

use std::ffi::{c_int, c_void};
use std::{ptr, slice};

use mlua_sys as ffi;
use xxhash_rust::xxh3::xxh3_64;

use super::layout::{Globals, State, StringHeader};

/// Up to this length the hash is that of Redis, so that `pairs` visits such keys in the same order. It takes several cycles a byte.
const SHORT_BYTES: usize = 128;

/// The collector's two marks for unvisited objects. The one that is not current means dead.
const WHITES: u8 = 0b11;
/// The collector's state while it walks the chains.
const SWEEPING_STRINGS: u8 = 2;

unsafe extern "C-unwind" {
    fn luaM_realloc_(state: *mut State, block: *mut c_void, old_bytes: usize, bytes: usize) -> *mut c_void;
}

fn hash(bytes: &[u8]) -> u32 {
    if bytes.len() > SHORT_BYTES {
        return xxh3_64(bytes) as u32;
    }
    let mix = |hash: u32, &byte: &u8| hash ^ (hash << 5).wrapping_add(hash >> 2).wrapping_add(byte.into());
    bytes.iter().rfold(bytes.len() as u32, mix)
}

/// The head of the chain for `hash`, in a table whose size is a power of two.
unsafe fn chain(chains: *mut *mut StringHeader, size: c_int, hash: u32) -> *mut *mut StringHeader {
    // SAFETY: the caller's table has `size` chains.
    unsafe { chains.add((hash & (size as u32 - 1)) as usize) }
}

/// Room for a `T` and `bytes` more. Lua raises an error if there is none.
unsafe fn allocate<T>(state: *mut State, bytes: usize) -> *mut T {
    // SAFETY: the caller's state is live.
    unsafe { luaM_realloc_(state, ptr::null_mut(), 0, size_of::<T>().saturating_add(bytes)).cast() }
}

#[unsafe(export_name = "luaS_resize")]
unsafe extern "C-unwind" fn resize(state: *mut State, size: c_int) {
    // SAFETY: Lua passes a live state and a power of two. Every link of a chain is a live string.
    unsafe {
        let Globals { chains: old, chain_count: old_size, collector_state, .. } = *(*state).globals;
        if collector_state == SWEEPING_STRINGS {
            return;
        }
        let bytes = |size: c_int| size as usize * size_of::<*mut StringHeader>();
        let chains = allocate::<()>(state, bytes(size)).cast::<*mut StringHeader>();
        chains.write_bytes(0, size as usize);
        for at in 0..old_size as usize {
            let mut string = *old.add(at);
            while !string.is_null() {
                let earlier = chain(chains, size, (*string).hash).replace(string);
                string = ptr::replace(&raw mut (*string).next, earlier);
            }
        }
        luaM_realloc_(state, old.cast(), bytes(old_size), 0);
        ((*(*state).globals).chains, (*(*state).globals).chain_count) = (chains, size);
    }
}

#[unsafe(export_name = "luaS_newlstr")]
unsafe extern "C-unwind" fn intern(state: *mut State, start: *const u8, length: usize) -> *mut StringHeader {
    // SAFETY: Lua passes a live state and `length` readable bytes. A string's bytes follow its header.
    unsafe {
        let (globals, bytes) =
            ((*state).globals, if length == 0 { &[] } else { slice::from_raw_parts(start, length) });
        let hash = hash(bytes);
        let head = chain((*globals).chains, (*globals).chain_count, hash);
        let mut string = *head;
        while !string.is_null() {
            if (*string).hash == hash
                && slice::from_raw_parts(string.add(1).cast::<u8>(), (*string).length) == bytes
            {
                if (*string).marks & !(*globals).white & WHITES != 0 {
                    (*string).marks ^= WHITES;
                }
                return string;
            }
            string = (*string).next;
        }

        // Allocating runs no collector, so the chain stays as it is.
        let (string, marks) = (allocate::<StringHeader>(state, length + 1), (*globals).white & WHITES);
        let (next, kind) = (head.replace(string), ffi::LUA_TSTRING as u8);
        string.write(StringHeader { next, kind, marks, reserved_word: 0, hash, length });
        let text = string.add(1).cast::<u8>();
        text.copy_from_nonoverlapping(bytes.as_ptr(), length);
        text.add(length).write(0);
        (*globals).string_count += 1;
        if (*globals).string_count > (*globals).chain_count as u32 && (*globals).chain_count <= c_int::MAX / 2
        {
            resize(state, 2 * (*globals).chain_count);
        }
        string
    }
}

/// Only `newproxy` and the libraries for files and modules make full userdata, and the sandbox has none of them.
#[unsafe(export_name = "luaS_newudata")]
extern "C" fn new_userdata(_: *mut State, _: usize, _: *mut c_void) -> *mut c_void {
    unreachable!("the sandbox has no full userdata")
}
