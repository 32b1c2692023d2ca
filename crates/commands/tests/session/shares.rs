//! What a script lists at a cluster port.

use skein_commands::Session;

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
