//! Whatever a client sends, its session must not panic or hang, must pass on nothing beyond the limits, and
//! must do and say the same however the bytes are cut into reads.

#![no_main]

#[path = "../../../crates/commands/tests/session/memory.rs"]
mod memory;

libfuzzer_sys::fuzz_target!(|data: &[u8]| {
    let [chunk, shard, input @ ..] = data else { return };
    let chunk_bytes = if *chunk < 128 { usize::from(*chunk) + 2 } else { usize::MAX };
    // Only numbers below 3 name a shard, so mostly none is down.
    memory::assert_arrival_does_not_matter(input, chunk_bytes, Some(u16::from(shard % 8)));
});
