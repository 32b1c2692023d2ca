//! Where a function was called, and whether its caller takes any result. Lua's API does not tell, so this reads the
//! interpreter's own record of the call.

use super::layout::State;
use super::stack::Stack;

impl Stack<'_> {
    /// Tells the place from which the running function was called from all others in the same script.
    pub fn call_site(&self) -> usize {
        assert!(self.has_frame(), "no function is running");
        // SAFETY: the records of calls are an array, which has one below that of any running function.
        unsafe { (*(*self.state.cast::<State>()).call.sub(1)).saved_pc.addr() }
    }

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
