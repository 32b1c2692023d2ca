//! The audit trail tells of every admin command, and whether it was denied.

use skein_commands::script::{self, ScriptHost};
use skein_commands::{Deed, Request, Session};
use skein_data::script::Source;
use skein_data::{Key, Record, ShardTime, SlotMap};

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

#[test]
fn a_scripts_denied_call_is_audited_even_if_it_is_caught() {
    let forms =
        ["#", "MULTI ; # ; EXEC", "SET s:a 1 ; # ; #", "MULTI ; ONCE s:t SENT 0 ; # ; EXEC ; # ; GET s:a"];
    for (command, form) in
        ["FLUSHALL", "FLUSHDB", "CLIENT KILL"].into_iter().flat_map(|it| forms.map(|form| (it, form)))
    {
        for call in ["call", "pcall"] {
            let script =
                format!("EVAL \"redis.{call}(unpack(ARGV)) return redis.call('INCR', 's:n')\" 0 {command}");
            for user in ["read-write", "admin/s:*/s:*/c/0"] {
                let (replies, lines) = audited(user, &form.replace('#', &script));
                let line = (Deed::Denied, format!("{command} in a script"));
                let is_whole = lines.len() >= form.matches('#').count() && lines.iter().all(|it| *it == line);
                assert!(is_whole, "{user}: {form}: {replies}: {lines:?}");
            }
        }
    }
}

#[test]
fn a_leader_leaves_a_denied_call_to_the_clients_node() {
    let (memory, session) = (&mut Memory::default(), &mut Session::locked(1));
    ask(memory, session, "AUTH read-write secret ; SET k 1");
    crate::turns::send(session, "EVAL \"if redis.call('INCR', 'k') > 1 then redis.pcall('FLUSHALL') end\" 0");
    let Some((_, Request::Run(attempt))) = session.poll_request(memory) else { panic!("no attempt") };
    assert_eq!(memory.audited.take(), []);
    let rerun = |memory: &Memory| {
        script::rerun(attempt.program.as_ref().unwrap(), &AtLeader(memory), 0, u64::MAX).steps
    };
    assert!(rerun(&Memory::default()).is_some() && rerun(memory).is_none());
}

struct AtLeader<'a>(&'a Memory);

impl Source for AtLeader<'_> {
    fn lookup(&self, key: &Key) -> Option<Option<Record>> {
        Some(self.0.records.get(key).cloned())
    }

    fn slots(&self) -> &SlotMap {
        self.0.slot_map()
    }

    fn time(&self, _: &Key) -> Option<ShardTime> {
        Some(self.0.window.time())
    }
}
