//! The settings of `cjson`, which a script can change for the rest of its run.

/// The default limit on nesting. A script may lower it. A higher one has no effect, to protect the stack.
pub const MAX_DEPTH: i32 = 1000;

#[derive(Clone, Copy, PartialEq)]
pub enum Switch {
    Off,
    On,
    /// Encodes NaN and infinity as `null`.
    Null,
}

/// They last for one run. In Redis they last until the server restarts, and affect everyone's scripts.
#[derive(Clone, Copy)]
pub struct Settings {
    pub decode_invalid_numbers: Switch,
    pub decode_max_depth: i32,
    pub encode_invalid_numbers: Switch,
    pub encode_keep_buffer: Switch,
    pub encode_max_depth: i32,
    pub precision: i32,
    pub sparse_as_object: Switch,
    pub sparse_ratio: i32,
    pub sparse_safe: i32,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            decode_invalid_numbers: Switch::On,
            decode_max_depth: MAX_DEPTH,
            encode_invalid_numbers: Switch::Off,
            encode_keep_buffer: Switch::On,
            encode_max_depth: MAX_DEPTH,
            precision: 14,
            sparse_as_object: Switch::Off,
            sparse_ratio: 2,
            sparse_safe: 10,
        }
    }
}
