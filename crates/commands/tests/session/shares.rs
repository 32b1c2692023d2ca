//! What a script lists at a cluster port.

use skein_commands::Session;
use skein_data::{RosterChange, SlotMap};

use crate::memory::Memory;
use crate::turns::ask;

#[test]
fn a_scripts_keys_shows_its_ports_share_and_the_slots_of_its_keys() {
    let (memory, script) = (&mut Memory::default(), "EVAL return(redis.call([[KEYS]],[[*]]))");
    ask(memory, &mut Session::new(1), "MSET a 1 b 1 c 1");
    let all = ask(memory, &mut Session::new(1), &format!("{script} 0"));
    assert!(all.starts_with("*3"), "{all}");
    for shard in 0..3 {
        let session = &mut Session::new(2);
        session.show_only_shard(shard);
        let plain = ask(memory, session, "KEYS *");
        assert!(plain.starts_with("*1"), "{plain}");
        assert_eq!(ask(memory, session, &format!("{script} 0")), plain);
        assert_eq!(ask(memory, session, &format!("{script} 3 {{a}}x {{b}}x {{c}}x")), all);
    }
}

#[test]
fn while_its_ports_shard_leaves_it_is_refused_and_its_token_saves_nothing() {
    let (memory, port, map) = (&mut Memory::default(), &mut Session::new(2), SlotMap::even(3));
    ask(memory, port, "MSET a 1 b 1 c 1");
    memory.moved = Some(map.with_roster(&map.roster_after(&RosterChange::Leave(1)).unwrap().into()));
    port.show_only_shard(1);
    for call in ["call", "pcall"] {
        let script = format!("EVAL return(#redis.{call}([[KEYS]],[[*]]))");
        let block = format!("MULTI\r\nONCE {call} SENT 0\r\n{script} 0\r\nEXEC");
        let refused = ask(memory, port, &block);
        assert!(refused.contains("-CLUSTERDOWN this node's shard is being removed"), "{refused}");
        let resent = ask(memory, &mut Session::new(3), &block);
        assert!(resent.trim_end().ends_with(":3"), "{resent}");
        assert_eq!(ask(memory, port, &format!("{script} 3 a b c")).trim_end(), ":3");
    }
}

#[test]
fn a_node_that_has_not_heard_of_a_removal_shows_no_share() {
    let (memory, port, map) = (&mut Memory::default(), &mut Session::new(2), SlotMap::even(3));
    ask(memory, port, "MSET a 1 b 1 c 1");
    port.show_only_shard(0);
    memory.closed_shards = 1;
    let script = "EVAL return(#redis.call([[KEYS]],[[*]])) 0";
    for command in ["KEYS *", script] {
        let refused = ask(memory, port, command);
        assert!(refused.starts_with("-REFUSED"), "{refused}");
    }
    assert_eq!(ask(memory, &mut Session::new(3), script).trim_end(), ":3");
    memory.moved = Some(map.with_roster(&map.roster_after(&RosterChange::Leave(1)).unwrap().into()));
    assert_eq!(ask(memory, port, script).trim_end(), ":2");
}
