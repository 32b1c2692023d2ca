//! A job queue whose library puts its keys on any shards, as Dramatiq does without a hash tag.

use std::collections::BTreeSet;

use skein_data::{Key, Step, Transaction};
use skein_protocol::{NodeId, Ticket};

use crate::cluster::{DELAY_US, TestCluster, TestResult, ensure, settings};

/// The core of that library's one script. Its keys are the heartbeats, the queue, the messages, and the jobs that the worker has taken.
const DISPATCH: &str = "redis.call('ZADD', KEYS[1], ARGV[2], KEYS[4])
    if ARGV[1] == 'enqueue' then
      redis.call('HSET', KEYS[3], ARGV[2], ('m'):rep(200))
      redis.call('RPUSH', KEYS[2], ARGV[2])
    elseif ARGV[1] == 'fetch' then
      local job = redis.call('LPOP', KEYS[2])
      if job then
        redis.call('SADD', KEYS[4], job)
        return redis.call('HMGET', KEYS[3], job)[1] and tonumber(job)
      end
    elseif redis.call('SREM', KEYS[4], ARGV[2]) > 0 then
      redis.call('HDEL', KEYS[3], ARGV[2])
    end
    return 0";

const PRODUCERS: usize = 16;
const WORKERS: usize = 32;
const JOBS: i64 = 320;

fn send(
    cluster: &mut TestCluster,
    client: usize,
    messages: &str,
    (verb, job): (&str, i64),
) -> TestResult<Ticket> {
    let names = ["beats0", "queue1", messages, &format!("taken{client}-{}", client % 3)];
    let keys = names.iter().map(|name| cluster.key(name)).collect::<TestResult<Vec<_>>>()?;
    let op = skein_sim::eval(DISPATCH, &keys, &[verb.into(), job.to_string()], true);
    let request = Transaction { steps: vec![Step { position: 0, key: Key::data(""), op }], token: None };
    let delegate = NodeId { shard: (client / 3 % 3) as u16, replica: (client / 2 % 3) as u8 };
    Ok(cluster.world.submit(delegate, request).ok_or("it is down")?)
}

/// Does every job once. Returns how many delays that took, the longest wait, and the refusals.
fn work_off(messages: &str, link_ms: u64) -> TestResult<(u64, u64, u64)> {
    let mut cluster = TestCluster::with_delay(settings(3), link_ms * DELAY_US)?;
    cluster.run(1_000 * DELAY_US)?;
    let (mut open, mut jobs, mut done) = ([None; PRODUCERS + WORKERS], 1..=JOBS, BTreeSet::new());
    let (mut delays, mut longest, mut refused) = (0, 0, 0);
    while done.len() < JOBS as usize && delays < 12_000 {
        for (client, request) in open.iter_mut().enumerate() {
            let mut job = 0;
            if let Some((ticket, sent)) =
                request.take_if(|(ticket, _)| cluster.world.reply(*ticket).is_some())
            {
                job = cluster.number(ticket).unwrap_or_else(|| {
                    refused += 1;
                    0
                });
                longest = longest.max(delays - sent);
                ensure(job == 0 || done.insert(job), ("twice", job))?;
            }
            let next = match job {
                _ if request.is_some() => None,
                _ if client < PRODUCERS => jobs.next().map(|job| ("enqueue", job)),
                0 => Some(("fetch", delays as i64)),
                job => Some(("ack", job)),
            };
            if let Some(next) = next {
                *request = Some((send(&mut cluster, client, messages, next)?, delays));
            }
        }
        cluster.run(link_ms * DELAY_US)?;
        cluster.lines.clear();
        delays += 1;
    }
    Ok((delays, longest, refused))
}

/// A node refuses a write without a token after this long.
const MAX_WAIT_MS: u64 = skein_data::MAX_AGE_US / 1_000;

#[test]
fn a_queue_without_a_tag_is_not_refused() -> TestResult {
    for (messages, link_ms) in [("messages1", 1), ("messages2", 1), ("messages1", 2), ("messages2", 2)] {
        let (delays, longest, refused) = work_off(messages, link_ms)?;
        println!("{messages} on {link_ms} ms links: {delays} delays, and {longest} for the slowest request");
        ensure(delays < 11 * JOBS as u64 && longest * link_ms < MAX_WAIT_MS && refused == 0, refused)?;
    }
    Ok(())
}

/// An open bug: `journal/bugs/long-line-of-scripts-is-refused.md`.
#[test]
#[should_panic(expected = "a script waits in line")]
fn nor_is_it_on_slow_links() {
    let (_, longest, _) = work_off("messages2", 10).unwrap();
    assert!(longest * 10 < MAX_WAIT_MS, "a script waits in line for {longest} delays");
}

/// The same bug, on the fastest links that show it.
#[test]
#[should_panic(expected = "a request is refused")]
fn nor_is_it_on_links_of_four_milliseconds() {
    for messages in ["messages1", "messages2"] {
        let (_, longest, refused) = work_off(messages, 4).unwrap();
        assert!(
            refused == 0 && longest * 4 < MAX_WAIT_MS,
            "a request is refused: {refused}, after {longest} delays"
        );
    }
}
