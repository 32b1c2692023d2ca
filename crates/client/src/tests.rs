//! The client against a fake cluster that fails on cue. With two shards, `{b}` lives on shard 0 and `{a}` on 1.

use std::io::ErrorKind::TimedOut;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::fake_cluster::{FakeCluster, Health, Response, Store};
use crate::*;

const PATIENCE: Duration = Duration::from_secs(60);

fn correct(_: usize, store: &mut Store, transaction: skein_data::Transaction) -> Response {
    Response::Answer(store.run(&transaction))
}

/// Patient enough that no slow machine makes it give up.
pub(crate) async fn connect(cluster: &FakeCluster) -> Client {
    let began = Instant::now();
    loop {
        match Client::connect([cluster.address(0)]).await {
            Err(Error::Connection { source, .. })
                if source.kind() == TimedOut && began.elapsed() < PATIENCE => {}
            connected => return connected.unwrap().with_retry_timeout(PATIENCE),
        }
    }
}

async fn count(client: &Client, key: &str) -> Result<Reply, Error> {
    client.write(Command::new("INCR").key(key)).await
}

/// Starts `times` increments, and returns once they are on their way.
async fn count_many(client: &Client, times: usize) -> JoinSet<Reply> {
    let tasks =
        (0..times).map(|_| client.clone()).map(|client| async move { count(&client, "{b}").await.unwrap() });
    let tasks = tasks.collect();
    sleep(Duration::from_millis(50)).await;
    tasks
}

#[tokio::test]
async fn typed_requests_mean_what_they_say() {
    let cluster = FakeCluster::start(2, correct).unwrap();
    let client = connect(&cluster).await;
    client.set("wallet:{a}", "100").await.unwrap();
    let booking = |seat| {
        let guarded = Transaction::new().require_absent(seat).require_at_least("wallet:{a}", 80);
        guarded.set(seat, "ada").command(Command::new("DECRBY").key("wallet:{a}").integer(80))
    };
    let replies = vec![Reply::Ok, Reply::Ok, Reply::Ok, Reply::Integer(20)];
    assert_eq!(client.commit(&booking("{b}1")).await.unwrap(), Outcome::Committed(replies));
    assert_eq!(client.commit(&booking("{b}1")).await.unwrap(), Outcome::Declined { step: 0 });
    assert_eq!(client.commit(&booking("{b}2")).await.unwrap(), Outcome::Declined { step: 1 });
    assert_eq!(client.mget(["{b}1", "{b}2"]).await.unwrap(), [Some("ada".into()), None]);
    assert!(matches!(count(&client, "{b}1").await, Err(Error::Rejected(_))));
    let rest = Transaction::new().require_exists("{b}1").require_equal("{b}1", "ada");
    let rest = rest.require_different("{b}1", "bob").require_at_most("wallet:{a}", 19);
    assert_eq!(client.commit(&rest).await.unwrap(), Outcome::Declined { step: 3 });
}

#[tokio::test]
async fn settling_a_token_tells_its_outcome_for_good() {
    let cluster = FakeCluster::start(1, correct).unwrap();
    let client = connect(&cluster).await;
    let (used, unused, add) = (Token::new("used"), Token::new("unused"), Transaction::new().add("n", 1));
    for _ in 0..2 {
        assert_eq!(client.commit_as(&add, &used).await.unwrap(), Outcome::Committed(vec![Reply::Ok]));
    }
    assert!(client.settle(&used).await.unwrap());
    assert!(!client.settle(&unused).await.unwrap());
    assert_eq!(client.commit_as(&add, &unused).await.unwrap(), Outcome::Conflict);
    assert_eq!(client.get("n").await.unwrap().unwrap(), "1");
}

#[tokio::test]
async fn a_write_in_doubt_is_never_called_refused() {
    let mut attempts = 0;
    let cluster = FakeCluster::start(1, move |_, store, transaction| {
        attempts += 1;
        match attempts {
            2..6 => Response::Refuse,
            1 => (store.run(&transaction), Response::HangUp).1,
            _ => Response::Answer(store.run(&transaction)),
        }
    });
    let cluster = cluster.unwrap();
    let client = connect(&cluster).await;
    // The link is made first, or the zero timeout could refuse the write before it is ever sent.
    client.read(Command::new("PING")).await.unwrap();
    assert_eq!(count(&client.with_retry_timeout(Duration::ZERO), "n").await.unwrap(), Reply::Integer(1));
}

#[tokio::test]
async fn a_token_that_an_earlier_call_may_have_applied_is_never_called_refused() {
    for is_restored in [false, true] {
        let (mut attempts, applied) = (0, Arc::new(Notify::new()));
        let notify = applied.clone();
        let cluster = FakeCluster::start(1, move |node, store, transaction| {
            attempts += 1;
            match attempts {
                1 => (store.run(&transaction), notify.notify_one(), Response::Withhold).2,
                2..5 => Response::Refuse,
                _ => correct(node, store, transaction),
            }
        });
        let cluster = cluster.unwrap();
        let client = connect(&cluster).await;
        let (add, token) = (Transaction::new().add("n", 1), Token::new("order"));
        let copy = if is_restored { Token::restore(token.name(), token.sent_ms()) } else { token.clone() };
        tokio::select! {
            ended = client.commit_as(&add, &token) => panic!("{ended:?}"),
            () = applied.notified() => {}
        }
        let again = client.with_retry_timeout(Duration::ZERO).commit_as(&add, &copy).await;
        assert_eq!(again.unwrap(), Outcome::Committed(vec![Reply::Ok]));
    }
}

#[tokio::test]
async fn a_write_in_doubt_is_not_called_rejected_by_a_node_that_denies_its_user() {
    let cluster = FakeCluster::start(1, |node, store, transaction| match node {
        0 => (store.run(&transaction), Response::HangUp).1,
        _ => correct(node, store, transaction),
    });
    let cluster = cluster.unwrap();
    let client = connect(&cluster).await;
    client.read(Command::new("PING")).await.unwrap();
    cluster.set(0, Health::ReadOnly);
    // A write of which no other copy exists is told at once.
    let denied = count(&connect(&cluster).await, "n").await;
    assert!(matches!(&denied, Err(Error::Rejected(text)) if text.contains("NOPERM")), "{denied:?}");

    let mut counting = std::pin::pin!(count(&client, "n"));
    let early = timeout(Duration::from_millis(500), &mut counting).await;
    assert!(early.is_err(), "{early:?}");
    cluster.set(0, Health::Dead);
    cluster.set(1, Health::Leading(2));
    assert_eq!(counting.await.unwrap(), Reply::Integer(1));
}

#[tokio::test]
async fn a_write_in_doubt_is_not_called_rejected_by_a_leader_with_a_wrong_clock() {
    let (mut attempts, mut delayed) = (0, None);
    let cluster = FakeCluster::start(1, move |node, store, transaction| {
        attempts += 1;
        match attempts {
            2 => (delayed = Some(transaction), Response::HangUp).1,
            1 | 3 => Response::Answer(skein_data::Answer::SentInFuture),
            _ => {
                if let Some(first) = delayed.take() {
                    store.run(&first);
                }
                correct(node, store, transaction)
            }
        }
    });
    let cluster = cluster.unwrap();
    let client = connect(&cluster).await;
    assert!(matches!(count(&client, "n").await, Err(Error::Rejected(_))));
    let ended = count(&client, "n").await;
    assert_eq!(client.get("n").await.unwrap().unwrap(), "1");
    assert_eq!(ended.unwrap(), Reply::Integer(1));
}

/// The first copy is delayed at the only node that has the script, which the caller names by its SHA-1.
#[tokio::test]
async fn a_write_in_doubt_is_called_rejected_only_once_it_cannot_commit() {
    const SOURCE: &str = "return redis.call('INCR', 'n')";
    // It arrives just before this transaction of the next leader, or else after the client has ended.
    for arrives_before in [1, 2, 3, usize::MAX] {
        let (mut attempts, mut delayed, sent) = (0, None, Arc::new(Notify::new()));
        let notify = sent.clone();
        let cluster = FakeCluster::start(1, move |node, store, transaction| {
            if node == 0 && transaction.token.is_some() {
                // A run that has seen a missing key.
                if let skein_data::Answer::Committed(_) = Store::default().run(&transaction) {
                    return (delayed = Some(transaction), notify.notify_one(), Response::Withhold).2;
                }
            } else if node == 1 {
                attempts += 1;
                if let Some(first) =
                    delayed.take_if(|_| attempts == arrives_before || transaction.token.is_none())
                {
                    store.run(&first);
                }
            }
            correct(node, store, transaction)
        });
        let cluster = cluster.unwrap();
        [1, 2].into_iter().for_each(|follower| cluster.set(follower, Health::Dead));
        let client = connect(&cluster).await;
        let sha1 = client.read(Command::new("SCRIPT").arg("LOAD").arg(SOURCE)).await.unwrap();
        let call = Command::new("EVALSHA").arg(sha1.into_value().unwrap().unwrap()).integer(0);
        let fail_over = async {
            sent.notified().await;
            cluster.set(0, Health::Dead);
            cluster.set(1, Health::Leading(2));
        };
        match (tokio::join!(client.write(call), fail_over).0, client.get("n").await.unwrap()) {
            (Ok(Reply::Integer(1)), Some(n)) if n == "1" && arrives_before < usize::MAX => {}
            (Err(error), None) if error.is_no_script() && arrives_before == usize::MAX => {}
            other => panic!("{arrives_before}: {other:?}"),
        }
    }
}

#[tokio::test]
async fn an_invalid_write_in_doubt_still_ends() {
    let cluster = FakeCluster::start(1, correct).unwrap();
    let client = connect(&cluster).await;
    let (add, restored) = (|amount| Transaction::new().add("n", amount), |name| Token::restore(name, 1));
    assert!(matches!(client.commit_as(&add(1), &restored("used")).await, Ok(Outcome::Committed(_))));
    let invalid = [
        (add(2), restored("used")),
        (add(i64::MAX), restored("failed")),
        (Transaction::new().command(Command::new("NONSENSE")), restored("unused")),
        (add(1), Token::restore([b'x'; 5_000], 1)),
        (add(1), Token::restore("late", u64::MAX)),
    ];
    for (transaction, token) in invalid {
        let ended = timeout(Duration::from_secs(60), client.commit_as(&transaction, &token)).await;
        assert!(matches!(ended, Ok(Err(Error::Rejected(_)))), "{ended:?}");
    }
}

#[tokio::test]
async fn an_invalid_write_under_a_committed_token_ends_and_is_not_called_unapplied() {
    let cluster = FakeCluster::start(1, correct).unwrap();
    let (client, token) = (connect(&cluster).await, Token::new("order"));
    let set = |bytes| Transaction::new().set("n", vec![0; bytes]);
    assert!(matches!(client.commit_as(&set(1), &token).await, Ok(Outcome::Committed(_))));
    for invalid in [set(2 << 20), Transaction::new().command(Command::new("NONSENSE"))] {
        for token in [token.clone(), Token::restore(token.name(), token.sent_ms())] {
            let ended = timeout(Duration::from_secs(30), client.commit_as(&invalid, &token)).await.unwrap();
            let error = ended.unwrap_err();
            assert!(
                matches!(error, Error::Unexpected(_)) && error.to_string().contains("COMMITTED"),
                "{error}"
            );
        }
    }
}

#[tokio::test]
async fn no_command_changes_the_connection_for_other_requests() {
    let cluster = FakeCluster::start(1, correct).unwrap();
    let client = connect(&cluster).await;
    let commands = "SELECT 1, select -1, SELECT x, SELECT, SELECT 0 0, SELECT 00, SELECT 0, HELLO 3, RESET, QUIT, AUTH a b, WATCH n, \
        SUBSCRIBE c, PSUBSCRIBE *, SSUBSCRIBE c, UNSUBSCRIBE, CLIENT REPLY OFF, MONITOR, READONLY";
    for text in commands.split(", ") {
        let mut words = text.split(' ');
        let name = Command::new(words.next().unwrap());
        let command = words.fold(name, Command::arg);
        for is_read in [true, false] {
            _ = if is_read {
                client.read(command.clone()).await
            } else {
                client.write(command.clone()).await
            };
            let counted = count(&client, "n").await;
            assert!(matches!(counted, Ok(Reply::Integer(_))), "after {text}: {counted:?}");
        }
    }
}

#[tokio::test]
async fn a_token_that_has_only_been_refused_can_be_refused_again() {
    let cluster = FakeCluster::start(1, |_, _, _| Response::Refuse).unwrap();
    let client = connect(&cluster).await.with_retry_timeout(Duration::ZERO);
    let (add, token) = (Transaction::new().add("n", 1), Token::new("order"));
    for _ in 0..3 {
        let ended = timeout(Duration::from_secs(30), client.commit_as(&add, &token)).await;
        assert!(matches!(ended, Ok(Err(Error::Refused(_)))), "{ended:?}");
    }
}

#[tokio::test]
async fn a_command_that_would_break_every_link_is_rejected_unsent() {
    let cluster = FakeCluster::start(1, correct).unwrap();
    let client = connect(&cluster).await;
    let long = (0..1_100_000).fold(Command::new("SADD").key("set"), Command::integer);
    for command in [long, Command::new("multi"), Command::new("ASYNC").integer(1), Command::new("POST")] {
        let both = async { [client.read(command.clone()).await, client.write(command).await] };
        let both = timeout(Duration::from_secs(30), both).await.unwrap();
        assert!(both.iter().all(|ended| matches!(ended, Err(Error::Rejected(_)))), "{both:?}");
    }
    assert!(client.read(Command::new("REQUIRE").key("n").arg("ABSENT")).await.is_err());
    assert_eq!(count(&client, "n").await.unwrap(), Reply::Integer(1));
}

#[tokio::test]
async fn scripts_are_sent_in_full_to_a_node_that_lacks_them() {
    let cluster = FakeCluster::start(2, correct).unwrap();
    let client = connect(&cluster).await;
    let pay = Script::new("redis.call('GET', KEYS[1]) redis.call('REQUIRE', KEYS[1], 'GE', 1) return 'paid'");
    let echo = Script::new("return ARGV[1]");
    let both =
        Transaction::new().command(echo.call(0).arg("one")).add("{b}", 1).command(pay.call(1).key("{a}"));
    assert_eq!(client.commit(&both).await.unwrap(), Outcome::DeclinedInScript { step: 2, call: 1 });
    client.set("{a}", "1").await.unwrap();
    let replies = vec![Reply::String("one".into()), Reply::Ok, Reply::String("paid".into())];
    assert_eq!(client.commit(&both).await.unwrap(), Outcome::Committed(replies));

    let run = Script::read_only("return redis.call(ARGV[1], KEYS[1])");
    assert_eq!(client.read(run.call(1).key("{b}").arg("GET")).await.unwrap(), Reply::String("1".into()));
    assert!(matches!(client.read(run.call(1).key("{b}").arg("DEL")).await, Err(Error::Rejected(_))));

    let (mut plain, token) = (Connection::open(&cluster.address(1)).await.unwrap(), Token::new("plain"));
    assert!(plain.commit(&both, &token).await.unwrap_err().is_no_script());
    assert!(matches!(plain.commit(&both.with_sources(), &token).await, Ok(Outcome::Committed(_))));
}

#[tokio::test]
async fn a_script_in_doubt_stays_so_after_noscript() {
    let mut attempts = 0;
    let cluster = FakeCluster::start(1, move |node, store, transaction| {
        attempts += 1;
        match attempts {
            // The second is the resend by digest, and the next ones have the source.
            1 => Response::HangUp,
            3..6 => Response::Refuse,
            _ => correct(node, store, transaction),
        }
    });
    let cluster = cluster.unwrap();
    let client = connect(&cluster).await;
    client.read(Command::new("PING")).await.unwrap();
    let call = Script::new("return redis.call('INCR', KEYS[1])").call(1).key("n");
    assert_eq!(client.with_retry_timeout(Duration::ZERO).write(call).await.unwrap(), Reply::Integer(1));
}

#[tokio::test]
async fn requests_follow_a_failover_and_apply_once() {
    for fate in [Health::Dead, Health::Paused] {
        let cluster = FakeCluster::start(1, correct).unwrap();
        let client = connect(&cluster).await;
        client.set("{b}", "0").await.unwrap();
        cluster.set(0, Health::Paused);
        let counting = count_many(&client, 1_000).await;
        cluster.set(0, fate);
        cluster.set(2, Health::Leading(2));
        counting.join_all().await;
        // A paused node now runs the copies that it was sent.
        cluster.set(0, Health::Following);
        sleep(Duration::from_millis(100)).await;
        assert_eq!(client.get("{b}").await.unwrap().unwrap(), "1000");
        assert!(cluster.accepted(1) + cluster.accepted(2) < 20, "a thousand requests share one search");
    }
}

#[tokio::test]
async fn a_leader_that_is_cut_off_is_left_for_a_higher_ballot_only() {
    let cut_off = |node, store: &mut Store, transaction| match node {
        2 => correct(node, store, transaction),
        _ => Response::Refuse,
    };
    let cluster = FakeCluster::start(1, cut_off).unwrap();
    cluster.set(0, Health::Leading(5));
    let client = connect(&cluster).await;
    client.read(Command::new("PING")).await.unwrap();
    let counting = count_many(&client, 1).await;
    cluster.set(1, Health::Leading(4));
    sleep(Duration::from_millis(300)).await;
    assert_eq!(client.leader(0), cluster.address(0));
    cluster.set(2, Health::Leading(6));
    assert_eq!(counting.join_all().await, [Reply::Integer(1)]);
}

#[tokio::test]
async fn a_deposed_leader_is_left_although_it_still_serves() {
    let cluster = FakeCluster::start(1, correct).unwrap();
    let client = connect(&cluster).await;
    client.get("n").await.unwrap();
    cluster.set(0, Health::Following);
    cluster.set(1, Health::Leading(2));
    let moved = async {
        while client.leader(0) != cluster.address(1) {
            client.get("n").await.unwrap();
        }
    };
    timeout(Duration::from_secs(30), moved).await.unwrap();
}

#[tokio::test]
async fn a_dead_shard_is_refused_and_holds_up_no_other() {
    let cluster = FakeCluster::start(2, correct).unwrap();
    let client = connect(&cluster).await;
    (0..3).for_each(|node| cluster.set(node, Health::Dead));
    let stuck = count_many(&client, 100).await;
    assert_eq!(count(&client, "{a}").await.unwrap(), Reply::Integer(1));
    let hasty = client.with_retry_timeout(Duration::from_millis(50));
    assert!(matches!(count(&hasty, "{b}").await, Err(Error::Refused(_))));
    // Any replica will do when no leader can be reached.
    cluster.set(1, Health::Following);
    stuck.join_all().await;
    assert_eq!(client.get("{b}").await.unwrap().unwrap(), "100");
}

#[tokio::test]
async fn an_overloaded_cluster_gets_few_retries() {
    let attempts = Arc::new(AtomicUsize::new(0));
    let seen = attempts.clone();
    let cluster =
        FakeCluster::start(1, move |_, _, _| (seen.fetch_add(1, Relaxed), Response::Refuse).1).unwrap();
    let client = connect(&cluster).await;
    let reads: JoinSet<_> =
        (0..20_000).map(|_| client.clone()).map(|c| async move { c.get("n").await }).collect();
    assert!(reads.join_all().await.iter().all(|read| matches!(read, Err(Error::Refused(_)))));
    assert!(attempts.load(Relaxed) <= 25_000, "{attempts:?} attempts");
}

/// A client that is slow to reach its shard rightly asks the others about it. So only a request that was quicker can be judged.
#[tokio::test]
async fn shards_that_are_not_used_get_no_connection() {
    let began = Instant::now();
    while began.elapsed() < PATIENCE {
        let cluster = FakeCluster::start(2, correct).unwrap();
        let (client, asked) = (connect(&cluster).await, Instant::now());
        client.mget(["{b}", "{a}"]).await.unwrap();
        if asked.elapsed() < map::REMOVAL_SUSPECTED_AFTER {
            return assert_eq!((3..6).map(|node| cluster.accepted(node)).sum::<usize>(), 0);
        }
    }
    panic!("no request was quick enough");
}
