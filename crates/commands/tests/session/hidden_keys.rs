//! A restricted user gets the same replies, whatever keys others have.

use std::collections::BTreeSet;
use std::ops::Range;

use skein_commands::{Request, Session};
use skein_data::script::Listing;
use skein_data::{Level, Op, Step};

use crate::memory::Memory;
use crate::turns::ask;

fn log_in(memory: &mut Memory, user: &str) -> Session {
    let mut session = Session::locked(1);
    assert_eq!(ask(memory, &mut session, &format!("AUTH {user} secret")), "+OK");
    session
}

fn fill(memory: &mut Memory, prefix: &str, numbers: Range<u32>) {
    let session = &mut log_in(memory, "admin");
    let sets = Vec::from_iter(numbers.map(|number| format!("SET {prefix}{number} 1")));
    sets.chunks(100).for_each(|sets| _ = ask(memory, session, &sets.join(" ; ")));
}

/// A store whose pages have about 500 keys, and the user who has 6,000 of them.
fn shop_beside(hidden: u32, own_prefix: &str) -> (Memory, Session) {
    let slots_per_page = Some((500 * 16_384 / (6_000 + hidden)) as u16);
    let mut memory = Memory { slots_per_page, ..Memory::default() };
    fill(&mut memory, own_prefix, 0..6_000);
    fill(&mut memory, "w:", 0..hidden);
    let session = log_in(&mut memory, "read-write/s:*/s:*/*/0");
    (memory, session)
}

#[test]
fn a_scans_pages_and_cursors_depend_only_on_readable_keys() {
    for own_prefix in ["s:", "s:{tag}"] {
        let [alone, among_others] = [0, 20_000].map(|hidden| {
            let ((mut memory, mut session), mut pages) = (shop_beside(hidden, own_prefix), Vec::new());
            let mut cursor = String::from("0");
            while pages.is_empty() || cursor != "0" {
                let page = ask(&mut memory, &mut session, &format!("SCAN {cursor}"));
                cursor = page.split(' ').nth(2).unwrap().into();
                pages.push(page);
            }
            pages
        });
        assert!(alone == among_others && alone.len() > 1, "{} and {} pages", alone.len(), among_others.len());
        let names = Vec::from_iter(alone.iter().flat_map(|page| page.split(" s:").skip(1)));
        let numbers = names.iter().map(|name| name.split(" $").next());
        assert_eq!((names.len(), BTreeSet::from_iter(numbers).len()), (6_000, 6_000));
    }
}

#[test]
fn a_random_key_depends_only_on_readable_keys() {
    let [alone, among_others] = [0, 100_000].map(|hidden| {
        let (mut memory, mut session) = shop_beside(hidden, "s:");
        fastrand::seed(1);
        Vec::from_iter((0..8).map(|_| ask(&mut memory, &mut session, "RANDOMKEY")))
    });
    assert_eq!(alone, among_others);
}

#[test]
fn nobody_is_told_who_listens_to_a_hidden_key() {
    let memory = &mut Memory::default();
    let listener = &mut log_in(memory, "admin");
    ask(memory, listener, "SUBSCRIBE __keyspace@0__:w:secret __keyspace@0__:s:own news");
    let shop = &mut log_in(memory, "read-write/s:*/s:*/*/0");
    for (command, is_denied) in [
        ("PUBSUB CHANNELS", true),
        ("PUBSUB CHANNELS _*", true),
        ("PUBSUB CHANNELS __keyspace@0__:*", true),
        ("PUBSUB CHANNELS __keyspace@1__:s:*", true),
        ("PUBSUB NUMSUB __keyspace@0__:w:secret", true),
        ("PUBLISH __keyspace@0__:w:secret del", true),
        ("PUBSUB CHANNELS __keyspace@0__:s:*", false),
        ("PUBSUB CHANNELS n*", false),
        ("PUBSUB NUMSUB __keyspace@0__:s:own", false),
    ] {
        let script = format!("EVAL \"return redis.pcall(unpack(ARGV))\" 0 {command}");
        for reply in [command, &script].map(|it| ask(memory, shop, it)) {
            assert_eq!(reply.starts_with("-NOPERM"), is_denied, "{command}: {reply}");
        }
    }
}

#[test]
fn info_counts_only_the_databases_that_are_wholly_readable() {
    let memory = &mut Memory { counted_keys: 3, ..Memory::default() };
    for (user, is_shown) in
        [("admin", true), ("admin/*/*/c/0", true), ("admin/s:*/s:*/c/0", false), ("admin/*/*/c/3", false)]
    {
        let session = &mut log_in(memory, user);
        assert_eq!(ask(memory, session, "INFO keyspace").contains("db0:keys=3"), is_shown, "{user}");
    }
}

#[test]
fn no_hidden_key_counts_toward_a_scripts_limits() {
    let memory = &mut Memory::default();
    fill(memory, "w:", 0..12_000);
    fill(memory, &"w".repeat(4_000), 0..2_500);
    let shop = &mut log_in(memory, "read-write/s:*/s:*/*/0");
    let script = "for i = 1, ARGV[1] + 0 do redis.call('SET', 's:{t}' .. i, '') end \
        return redis.error_reply('FOUND ' .. #redis.call('KEYS', ARGV[2]))";
    for (own, patterns) in [(0, ["none", "*"]), (9_990, ["none", "w:1?"]), (9_998, ["none", "w:1"])] {
        let [plain, probing] =
            patterns.map(|it| ask(memory, shop, &format!("EVAL \"{script}\" 0 {own} {it}")));
        assert!(plain == probing && plain.contains("FOUND 0"), "{plain}; {probing}");
    }
}

#[test]
fn a_script_tells_leaders_which_keys_to_pass_over_once_they_can() {
    for level in [Level::DATABASES, Level::FIXES] {
        let memory = &mut Memory { level: Some(level), ..Memory::default() };
        let (mut shop, mut has_told) = (log_in(memory, "read-write/s:*/s:*/*/0"), false);
        crate::turns::send(&mut shop, "EVAL \"return redis.call('KEYS', '*')\" 0");
        while let Some((id, request)) = shop.poll_request(memory) {
            let tells =
                |step: &Step| matches!(&step.op, Op::Listing(it) if matches!(**it, Listing::Within(_)));
            has_told |= matches!(&request, Request::Run(it) if it.transaction.steps.iter().any(tells));
            memory.answer(&mut shop, id, request);
        }
        assert_eq!((shop.output(), has_told), (&b"*0\r\n"[..], level == Level::FIXES));
    }
}
