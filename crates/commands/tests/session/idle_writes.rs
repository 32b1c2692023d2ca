//! Writes that change nothing, and that Redis does not count for `WATCH`.

use skein_commands::Session;

use crate::memory::Memory;
use crate::turns::ask;

#[test]
#[should_panic(expected = "the watch has failed")]
fn setting_a_bit_that_is_set_fails_no_watch() {
    let (memory, session) = (&mut Memory::default(), &mut Session::new(1));
    ["SETBIT k 0 1", "WATCH k", "SETBIT k 0 1"]
        .into_iter()
        .for_each(|command| _ = ask(memory, session, command));
    let replies = ask(memory, session, "MULTI\r\nEXISTS k\r\nEXEC");
    assert!(replies.contains("+QUEUED"), "{replies}");
    assert!(replies.trim_end().ends_with(":1"), "the watch has failed");
}
