//! The audit trail tells of every admin command, and whether it was denied.

use skein_commands::{Deed, Session};

use crate::memory::Memory;
use crate::turns::ask;

const USERS: [&str; 6] =
    ["admin", "read-write", "read-only", "admin/s:*/s:*/c/0", "admin/*/*/c/0", "admin/*/*/c/3"];

/// Its replies, and the lines that it leaves.
fn audited(user: &str, pipeline: &str) -> (String, Vec<(Deed, String)>) {
    let (memory, session) = (&mut Memory::default(), &mut Session::locked(1));
    assert_eq!(ask(memory, session, &format!("AUTH {user} secret")), "+OK");
    (ask(memory, session, pipeline), memory.audited.take())
}

#[test]
fn a_command_is_audited_as_denied_if_and_only_if_it_is() {
    let commands = ["FLUSHALL", "FLUSHDB", "SLOWLOG RESET", "SCRIPT FLUSH", "ACL GETUSER monitor"];
    let in_forms = commands.into_iter().flat_map(|it| {
        ["#", "MULTI ; # ; EXEC", "ASYNC 1 ; #", "MULTI ; SELECT 3 ; # ; EXEC"].map(|form| (it, form))
    });
    for (command, form) in in_forms.chain([("CLIENT KILL ID 7", "#"), ("CLIENT UNBLOCK 7", "#")]) {
        for user in USERS.into_iter().filter(|user| !form.contains("SELECT") || !user.ends_with("/0")) {
            let (replies, lines) = audited(user, &form.replace('#', command));
            let deed = if replies.contains("NOPERM") { Deed::Denied } else { Deed::Command };
            assert_eq!(lines, [(deed, command.into())], "{user}: {form}: {replies}");
        }
    }
}
