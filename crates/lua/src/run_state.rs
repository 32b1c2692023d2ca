//! What a run keeps outside the Lua heap.

use crate::Host;
use crate::json_settings::Settings;
use crate::random::Random;

/// A larger buffer is freed after a run.
const KEPT_BUFFER_BYTES: usize = 64 << 10;

/// Kept from run to run, so that a command allocates nothing. Each use clears them first.
#[derive(Default)]
pub struct Buffers {
    /// A command's number arguments as text, each followed by a space.
    pub numbers: Vec<u8>,
    pub reply: Vec<u8>,
}

impl Buffers {
    pub fn shrink(&mut self) {
        if self.numbers.capacity() + self.reply.capacity() > KEPT_BUFFER_BYTES {
            *self = Self::default();
        }
    }
}

#[derive(Default)]
pub struct RunState<'a> {
    /// Absent while compiling.
    pub host: Option<(&'a mut dyn Host, &'a mut Buffers)>,
    pub random: Random,
    pub json: Settings,
    /// Those of the copies that `cjson.new` has made.
    pub json_copies: Vec<Settings>,
    pub resp3: bool,
    /// Where the error that ended the script was raised.
    pub error_line: Option<u32>,
}

impl<'a> RunState<'a> {
    pub fn new(host: &'a mut dyn Host, buffers: &'a mut Buffers, random_seed: u64) -> Self {
        Self { host: Some((host, buffers)), random: Random::new(random_seed), ..Self::default() }
    }
}
