//! A restricted user gets `NOPERM` for the same commands as in Redis, alone and from a script.

use skein_cluster::resp::{Connection, Reply};
use skein_cluster::{Authority, Credentials, PasswordChange, Spec};
use skein_data::Rights;
use skein_trust::Restrictions;

use super::collections::{LISTS, OTHERS, SETS, SORTED_SETS};
use super::{DATA, Dealer, exchange};
use crate::harness::{Cluster, TIMEOUT, ok};
use crate::redis::Redis;

const KEYS: [&str; 3] = ["*1", "[ab]", "{?}*"];
const READ_KEYS: [&str; 3] = ["?2", "[ch]", "big"];

/// A `BITFIELD` that only reads is left out: Redis lets it use a read-only key, and Skein does not.
const MORE: &str = "BITOP OR K K K, BITFIELD K SET u8 0 1, BITFIELD_RO K GET u8 0, GETEX K, SETRANGE K 0 V, BLPOP K K 0.001, BLMOVE K K LEFT LEFT 0.001, \
    BZMPOP 0.001 2 K K MIN, XADD K * f V, XREAD STREAMS K K 0 0, XGROUP CREATE K g 0, XINFO STREAM K, DUMP K, OBJECT ENCODING K, \
    MEMORY USAGE K, SORT_RO K ALPHA, TOUCH K K, PUBLISH K V, SPUBLISH K V";

#[test]
fn the_same_commands_are_denied() {
    let Some(redis) = Redis::start_with(&[]) else { return };
    let cluster = Cluster::start_after(Spec { locked: true, ..Spec::default() }, 2, |local, _| {
        let [keys, read_keys, channels] =
            [KEYS, READ_KEYS, KEYS].map(|all| Some(all.map(String::from).into()));
        let rights = (Some(Rights::ReadWrite), &Restrictions { keys, read_keys, channels, databases: None });
        Authority::at(local.dir()).change_user("shop", rights, PasswordChange::Replace).unwrap();
        local
    });
    let rules =
        [("~", KEYS), ("%R~", READ_KEYS), ("&", KEYS)].map(|(mark, all)| all.map(|it| format!("{mark}{it}")));
    let mut redis = redis.connect();
    assert_eq!(redis.call(&format!("ACL SETUSER shop on +@all {}", rules.concat().join(" "))).unwrap(), ok());
    let shop = Credentials::load(Authority::at(cluster.local.dir()).credentials_path("shop")).unwrap();
    let mut skein = Connection::open_as(&cluster.node("s0b").client, Some(&shop), TIMEOUT).unwrap();
    let (mut dealer, mut denials) = (Dealer::new(), 0);
    for round in 0..1_500 {
        let command = match [DATA, MORE, LISTS, SETS, SORTED_SETS, OTHERS][round % 6] {
            templates if round % 6 < 2 => dealer.command(templates),
            templates => dealer.collection_command(templates),
        };
        let [theirs, ours] =
            [&mut redis, &mut skein].map(|it| it.call(&format!("ACL DRYRUN shop {command}")).unwrap());
        let is_denied = matches!(theirs, Reply::Text(_)) && theirs != ok();
        assert_eq!(
            matches!(ours, Reply::Text(_)) && ours != ok(),
            is_denied,
            "{command}: {ours:?} {theirs:?}"
        );
        for form in [command.clone(), format!("EVAL return(redis.call(unpack(ARGV))) 0 {command}")] {
            let reply = exchange(&mut skein, std::slice::from_ref(&form));
            assert_eq!(reply.is_error("NOPERM"), is_denied, "{form}: {reply:?}");
        }
        denials += usize::from(is_denied);
    }
    assert!((300..1_200).contains(&denials), "{denials}");
}
