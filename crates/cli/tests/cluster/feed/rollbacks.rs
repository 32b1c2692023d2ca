//! Shards go back to copies that were made after a cursor, so the cursor itself shows nothing wrong.

use super::*;

const SECOND: [&str; 3] = ["s1a", "s1b", "s1c"];

/// The feed from `cursor` must show just these transactions, and then end with the error of a rollback.
#[track_caller]
fn until_it_fails(cluster: &Cluster, cursor: &str, whole: &[Value]) {
    let (mut feed, began, mut shown) = (Lines::resume(cluster, cursor), Instant::now(), Vec::new());
    while let Ok(line) = feed.lines.recv_timeout(TIMEOUT) {
        let line: Value = serde_json::from_str(&line).unwrap();
        line["cursor"].as_str().unwrap().clone_into(&mut feed.cursor);
        shown.extend(Some(line["changes"].clone()).filter(|changes| *changes != json!([])));
        assert!(whole.starts_with(&shown), "the feed should have ended, but shows {shown:?}");
        assert!(began.elapsed() < TIMEOUT, "the feed goes on");
    }
    assert_eq!(shown, whole);
    fails_saying(&mut from(cluster, &feed.cursor), "rolled back");
}

/// Once this returns, the key's shard has committed whatever it did to the key before.
fn overwrite(cluster: &Cluster, key: &str) {
    assert_eq!(cluster.ask("s0a", &[format!("SET {key} last")]), ok());
}

#[test]
fn the_feed_ends_before_a_transaction_that_one_of_its_shards_has_lost() {
    let cluster = Cluster::start(2);
    let (cursor, [seat, wallet]) =
        (Lines::start(&cluster).stop(), [0, 1].map(|shard| cluster.key(shard, "n")));
    let write =
        |value| assert_eq!(cluster.ask("s0a", &[format!("MSET {seat} {value} {wallet} {value}")]), ok());
    write("kept");
    // This one changes nothing on the second shard, which is no loss.
    cluster.ask("s0a", &["MULTI", &format!("GET {wallet}"), &format!("SET {seat} read"), "EXEC"]);
    cluster.roll_back_some_after(&SECOND, || (write("torn"), overwrite(&cluster, &seat)));
    let whole = [json!([set(&seat, "kept"), set(&wallet, "kept")]), json!([set(&seat, "read")])];
    until_it_fails(&cluster, &cursor, &whole);

    let mut anew = Lines::start(&cluster);
    write("later");
    assert_eq!(anew.transaction(), json!([set(&seat, "later"), set(&wallet, "later")]));
}

#[test]
fn the_feed_ends_at_a_move_that_its_source_has_lost() {
    let cluster = Cluster::start(2);
    let (cursor, wallet) = (Lines::start(&cluster).stop(), cluster.key(1, "n"));
    cluster.roll_back_some_after(&SECOND, || {
        (cluster.move_slots("8192-16383", 0), overwrite(&cluster, &wallet))
    });
    until_it_fails(&cluster, &cursor, &[]);
}
