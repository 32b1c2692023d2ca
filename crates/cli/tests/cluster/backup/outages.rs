//! A following backup while one shard is down.

use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use skein_check::unix_ms;
use skein_cluster::resp::Reply;
use skein_cluster::{ClusterStatus, Fault, Spec};

use super::moments::reach_ms;
use super::{Place, export};
use crate::harness::{Cluster, dated, eventually, succeeds};

#[test]
fn a_restore_keeps_the_later_writes_that_do_not_depend_on_a_shard_that_is_down() {
    let (cluster, place) =
        (Cluster::start_like(Spec { replicas: Some(1), ..Spec::default() }, 3), Place::folder());
    let [seat, copy, alone, charged] = ["seat", "copy", "alone", "charged"].map(|it| cluster.key(0, it));
    let [told, pair, list] = ["told", "pair", "list"].map(|name| cluster.key(1, name));
    let [wallet, fare] = ["wallet", "fare"].map(|name| cluster.key(2, name));
    let write = |commands: &[String]| {
        let reply = cluster.ask("s0a", commands);
        assert!(!matches!(reply, Reply::Error(_)), "{commands:?}: {reply:?}");
    };
    let block = |commands: &[String]| [&["MULTI".to_owned()], commands, &["EXEC".to_owned()]].concat();
    let verified = || succeeds(&mut place.command("verify-backup --from"));
    write(&[format!("SET {fare} 5")]);
    let following = place.follow(&cluster);
    let backup = Pid::from_child(&following.0);

    // The backup never reads shard 2's parts of the first two.
    kill_process(backup, Signal::STOP).unwrap();
    waitpid(Some(backup), WaitOptions::UNTRACED).unwrap();
    // The node answers the last poll meanwhile.
    std::thread::sleep(std::time::Duration::from_secs(1));
    write(&[format!("MSET {seat} ann {wallet} 0")]);
    write(&block(&[format!("REQUIRE {fare} GE 5"), format!("SET {charged} 5")]));
    // Now the other shards have delivered both.
    write(&block(&[format!("REQUIRE {seat} EQ ann"), format!("GET {charged}"), format!("SET {told} 1")]));
    cluster.fault(Fault::Kill, "s2a");
    kill_process(backup, Signal::CONT).unwrap();
    write(&[format!("EVAL redis.call('SET',KEYS[2],redis.call('GET',KEYS[1])) 2 {told} {copy}")]);
    let slots = skein_data::SlotMap::even(3);
    let cache = skein_data::Database::numbered().find(|it| slots.shard_of(&it.key("page")) == 0).unwrap();
    write(&[format!("SELECT {}", cache.number()), "FLUSHDB".to_owned()]);
    write(&[format!("SET {alone} 1")]);
    let once = block(&[dated(format!("ONCE {pair}")), format!("INCR {alone}"), format!("SET {pair} 1")]);
    write(&once);
    write(&[format!("RPUSH {list} a b")]);

    eventually("the later writes", || verified().contains("that are kept: 4,"));
    let said = verified();
    for words in ["whatever shard 2 did", "is missing: 2\n", "depend on those: 2\n", &seat, &copy] {
        assert!(said.contains(words), "{said}");
    }
    let restored = place.restore(1, "");
    assert!(matches!(restored.ask("s0a", &once), Reply::Array(_)), "its token is kept");
    let keys = export(&restored, "");
    assert!(keys.keys().eq(std::collections::BTreeSet::from([&fare, &alone, &pair, &list])), "{keys:?}");
    assert_eq!(keys[&alone]["value"], "2");
    drop(restored);

    cluster.fault(Fault::Restart, "s2a");
    cluster.wait_until(ClusterStatus::is_serving);
    let back_ms = unix_ms();
    eventually("a whole moment", || reach_ms(&place) > back_ms);
    assert_eq!(export(&place.restore(1, ""), ""), export(&cluster, ""));
}
