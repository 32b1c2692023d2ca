//! A restored cluster cannot know what became of the tokens that its backup lacks, and says so.

use std::thread::sleep;
use std::time::Duration;

use skein_check::unix_ms;
use skein_cluster::Fault;
use skein_cluster::resp::Reply;

use super::Place;
use crate::harness::{Cluster, ok, succeeds, text};

/// A token's name and `SENT`.
type Token<'a> = (&'a str, u64);

fn charge(cluster: &Cluster, (name, sent_ms): Token) -> Reply {
    cluster.ask("s0b", &["MULTI", &format!("ONCE {name} SENT {sent_ms}"), "INCR charges", "EXEC"])
}

fn charged(count: i64) -> Reply {
    Reply::Array(vec![ok(), Reply::Integer(count)])
}

/// An answer is saved, so each name is asked only one way.
#[track_caller]
fn assert_expired(cluster: &Cluster, (name, sent_ms): Token) {
    let outcome = cluster.ask("s0b", &[format!("OUTCOME {name}:asked SENT {sent_ms}")]);
    let resend = charge(cluster, (name, sent_ms));
    assert!(outcome.is_error("EXPIRED") && resend.is_error("EXPIRED"), "{outcome:?} {resend:?}");
}

#[test]
fn a_lost_token_is_expired_after_a_failover_a_move_and_another_restore() {
    let (cluster, [place, next]) = (Cluster::start(1), [(); 2].map(|()| Place::folder()));
    let kept = ("kept", unix_ms());
    assert_eq!(charge(&cluster, kept), charged(1));
    succeeds(&mut place.backup(&cluster, ""));
    let lost_ms = unix_ms();
    assert_eq!(charge(&cluster, ("lost", lost_ms)), charged(2));
    drop(cluster);

    let mut restored = place.restore(1, "");
    assert_expired(&restored, ("lost", lost_ms));
    restored.make_leader("s0a");
    restored.fault(Fault::Restart, "s0a");
    assert_expired(&restored, ("after-a-failover", lost_ms));
    restored.resize("add-shard");
    restored.move_slots("0-16383", 1);
    assert_expired(&restored, ("after-a-move", lost_ms));
    assert_eq!([kept, ("new", unix_ms())].map(|token| charge(&restored, token)), [1, 2].map(charged));

    succeeds(&mut next.backup(&restored, ""));
    let again = next.restore(1, "");
    assert_expired(&again, ("after-another-restore", lost_ms));
    assert_eq!((charge(&again, kept), again.ask("s0a", &["GET charges"])), (charged(1), text(2)));
}

#[test]
fn a_token_that_a_restore_until_a_time_leaves_out_is_expired() {
    let (cluster, place) = (Cluster::start(1), Place::folder());
    succeeds(&mut place.backup(&cluster, ""));
    let until_ms = unix_ms();
    sleep(Duration::from_millis(100));
    let undone = ("undone", unix_ms());
    assert_eq!(charge(&cluster, undone), charged(1));
    succeeds(&mut place.backup(&cluster, ""));
    assert_expired(&place.restore(1, &format!("--until {until_ms}")), undone);
}

#[test]
fn a_restore_outwaits_a_client_whose_clock_is_ahead_and_names_one_that_is_too_far_ahead() {
    const LEAD_MS: u64 = 15_000;
    let (cluster, place) = (Cluster::start(1), Place::folder());
    let kept_ms = unix_ms() + LEAD_MS;
    assert_eq!(
        [("kept", kept_ms), ("far", kept_ms + 7_200_000)].map(|it| charge(&cluster, it)),
        [1, 2].map(charged)
    );
    succeeds(&mut place.backup(&cluster, ""));
    let lost = ("lost", kept_ms + 1);
    assert_eq!(charge(&cluster, lost), charged(3));
    drop(cluster);

    let restored = Cluster::start(1);
    let said = succeeds(&mut place.restore_into(restored.local.dir(), ""));
    assert!(
        said.contains("A client's clock was 2h") || said.contains("A client's clock was 1h 59m"),
        "{said}"
    );
    assert_expired(&restored, lost);
    assert_eq!(charge(&restored, ("new", unix_ms())), charged(3));
}
