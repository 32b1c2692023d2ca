//! A logged verdict stands, whatever passes its transaction.

use std::thread::sleep;
use std::time::Duration;

use skein_cluster::Spec;
use skein_cluster::resp::Reply;
use skein_data::limits::MAX_VALUE_BYTES;

use crate::harness::{Cluster, ok, text};
use crate::limits::restart_all;

/// Long enough for a command to reach the leader between another's vote and its delivery.
const DELAY: Duration = Duration::from_millis(20);

/// Tests and adds to `counter`, and reads 31 large keys and `filler`.
fn large_block(counter: &str) -> Vec<String> {
    let first = ["MULTI".into(), format!("REQUIRE {counter} GE 0"), format!("ADD {counter} 1")];
    let reads = (0..31).map(|number| format!("EXISTS k{number}"));
    first.into_iter().chain(reads).chain(["EXISTS filler".into(), "EXEC".into()]).collect()
}

fn commits(reply: &Reply) -> bool {
    let is_too_expensive = matches!(reply, Reply::Error(text) if text.contains("too expensive"));
    assert!(is_too_expensive || matches!(reply, Reply::Array(_)), "{reply:?}");
    !is_too_expensive
}

#[test]
fn an_add_that_passes_a_block_at_the_cost_limit_does_not_change_its_verdict() {
    let cluster = Cluster::start_like(Spec { delay: Some(DELAY), ..Spec::default() }, 1);
    let [leader, follower, _] = cluster.replicas(0);
    let set = |key: &str, bytes| {
        assert_eq!(cluster.ask(&leader, &[format!("SET {key} {}", "x".repeat(bytes))]), ok());
    };
    let counter = |number: u32| format!("{number:04000}");
    (0..31).for_each(|number| set(&format!("k{number}"), MAX_VALUE_BYTES));

    // The largest filler with which the block commits, to within 1,000 bytes, on a counter that exists.
    assert_eq!(cluster.ask(&leader, &[format!("ADD {} 1", counter(0))]), ok());
    let (mut fits, mut too_large) = (0, MAX_VALUE_BYTES);
    while too_large - fits > 1_000 {
        let bytes = fits.midpoint(too_large);
        set("filler", bytes);
        let reply = cluster.ask(&leader, &large_block(&counter(0)));
        *if commits(&reply) { &mut fits } else { &mut too_large } = bytes;
    }

    let mut results = Vec::new();
    for (number, bytes) in (1..).zip([fits, too_large].repeat(4)) {
        set("filler", bytes);
        let reply = std::thread::scope(|scope| {
            let block = scope.spawn(|| cluster.ask(&follower, &large_block(&counter(number))));
            sleep(DELAY * (3 + number / 2) / 2);
            assert_eq!(cluster.ask(&leader, &[format!("ADD {} 1", counter(number))]), ok());
            block.join().unwrap()
        });
        results.push((number, bytes, commits(&reply)));
    }
    restart_all(&cluster);
    for (number, bytes, committed) in results {
        assert_eq!(committed, bytes == fits);
        let sum = cluster.ask(&follower, &[format!("GET {}", counter(number))]);
        assert_eq!(sum, text(1 + u8::from(committed)));
    }
}
