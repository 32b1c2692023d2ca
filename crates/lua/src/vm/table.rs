//! Tables, without their metamethods.

use std::ffi::c_int;

use mlua_sys as ffi;

use super::stack::{Result, Slot, Stack, Value};

// SAFETY, for each call: `table_index` checks the table, and `consume` that the operands are there.
impl Stack<'_> {
    #[inline]
    fn table_index(&self, slot: Slot) -> c_int {
        let index = self.index(slot);
        // SAFETY: the index is valid.
        assert!(unsafe { ffi::lua_type(self.state, index) } == ffi::LUA_TTABLE);
        index
    }

    /// Aborts the run if a table may not have so many keys outside its array. The allocator enforces that
    /// for Lua code, but cannot stop [`Self::set`].
    pub fn check_key_count(&self, keys: usize) -> Result<()> {
        Ok(self.context.check_hash_slots(keys.next_power_of_two())?)
    }

    pub fn length(&self, table: Slot) -> usize {
        unsafe { ffi::lua_objlen(self.state, self.table_index(table)) }
    }

    /// Pushes `table[position]`, and returns its slot.
    #[inline]
    pub fn push_item(&self, table: Slot, position: i32) -> Slot {
        let table = self.table_index(table);
        self.push_with(|state| unsafe { ffi::lua_rawgeti_(state, table, position) });
        self.top()
    }

    /// Replaces the key at the top by its value in `table`.
    #[inline]
    pub fn look_up(&mut self, table: Slot) -> Value<'_> {
        self.consume(1);
        let table = self.table_index(table);
        self.push_with(|state| unsafe { ffi::lua_rawget_(state, table) });
        self.get(self.top())
    }

    /// Pushes `table[name]`.
    #[inline]
    pub fn push_field(&mut self, table: Slot, name: &str) -> Result<Value<'_>> {
        self.push_bytes(name.as_bytes())?;
        Ok(self.look_up(table))
    }

    /// Pops a value into `table[position]`.
    #[inline]
    pub fn set_item(&mut self, table: Slot, position: i32) {
        self.consume(1);
        unsafe { ffi::lua_rawseti_(self.state, self.table_index(table), position) };
    }

    /// Pops a value and the key below it into `table`.
    #[inline]
    pub fn set(&mut self, table: Slot) -> Result<()> {
        match self.get(self.top() - 1) {
            Value::Nil => return Err("table index is nil".into()),
            Value::Number(key) if key.is_nan() => return Err("table index is NaN".into()),
            _ => self.consume(2),
        }
        unsafe { ffi::lua_rawset(self.state, self.table_index(table)) };
        Ok(())
    }

    /// Calls `visit` with the slots of each key and value, until it returns false. What it pushes is
    /// removed. It must not add keys to the table or replace the key, since Lua would raise an error.
    pub fn for_each(
        &mut self,
        table: Slot,
        mut visit: impl FnMut(&mut Self, Slot, Slot) -> Result<bool>,
    ) -> Result<()> {
        self.reserve(2)?;
        let (table, key) = (self.table_index(table), self.top() + 1);
        self.push_nil();
        while unsafe { ffi::lua_next(self.state, table) } != 0 {
            self.top.set(key + 1);
            self.charge(4)?;
            if !visit(self, key, key + 1)? {
                self.truncate(key - 1);
                return Ok(());
            }
            self.truncate(key);
        }
        self.top.set(key - 1);
        self.charge(4)
    }

    pub fn count_entries(&mut self, table: Slot) -> Result<u32> {
        let mut count = 0;
        self.for_each(table, |_, _, _| {
            count += 1;
            Ok(true)
        })?;
        Ok(count)
    }

    /// Pushes the metatable of a value, if it has one, and returns its slot.
    pub fn push_metatable(&self, slot: Slot) -> Option<Slot> {
        let index = self.index(slot);
        if self.push_with(|state| unsafe { ffi::lua_getmetatable(state, index) }) == 0 {
            self.top.set(self.top() - 1);
            return None;
        }
        Some(self.top())
    }

    /// Pops a table, and makes it the metatable of a value.
    pub fn set_metatable(&mut self, slot: Slot) {
        self.table_index(self.top());
        self.consume(1);
        unsafe { ffi::lua_setmetatable(self.state, self.index(slot)) };
    }

    /// Pops a table, and makes it the global environment of what is compiled from now on.
    pub fn set_globals(&mut self) {
        self.table_index(self.top());
        self.consume(1);
        unsafe { ffi::lua_replace(self.state, ffi::LUA_GLOBALSINDEX) };
    }
}
