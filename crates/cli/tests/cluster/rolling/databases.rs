//! Numbered databases, which the fourth level adds.

use skein_cluster::resp::Reply;

use super::*;
use crate::harness::text;

#[test]
fn databases_begin_empty_once_their_level_is_finalized() {
    let (cluster, old) = of_release(Level::OLDEST, Spec::default(), 2);
    // These would be in database 1 if a prefix, or a tag of its slot, named it.
    let slot = skein_data::Database::ALL[1].slot();
    let tag = (0..).map(|n| format!("{{{n}}}")).find(|tag| Some(skein_data::slot_of(tag.as_bytes())) == slot);
    let names = ["k".into(), "\x01k".into(), "\x08\x01k".into(), format!("{}k", tag.unwrap())];
    names.iter().for_each(|name: &String| assert_eq!(cluster.ask("s0a", &[format!("SET {name} old")]), ok()));
    succeeds(&mut cluster.tool("restart"));
    for command in ["SELECT 1", "MOVE k 1", "COPY k k DB 1", "EVAL return(redis.call('SELECT',1)) 0"] {
        let reply = cluster.ask("s0a", &[command]);
        assert!(matches!(&reply, Reply::Error(why) if why.contains("skein upgrade --finalize")), "{reply:?}");
    }
    succeeds(cluster.tool("restart").arg("--binary").arg(old));
    succeeds(&mut cluster.tool("restart"));
    succeeds(&mut cluster.tool("upgrade --finalize"));

    assert_eq!(cluster.ask("s1b", &["SELECT 1", "DBSIZE"]), Reply::Integer(0));
    assert_eq!(cluster.ask("s1b", &["SELECT 1", "SET k new", "FLUSHDB", "SET k newer"]), ok());
    assert_eq!(cluster.ask("s0c", &["DBSIZE"]), Reply::Integer(4));
    names.iter().for_each(|name| assert_eq!(cluster.ask("s0a", &[format!("GET {name}")]), text("old")));
}
