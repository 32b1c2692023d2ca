//! A shard withdraws by the spans of the node's run, while the decider may run the scripts again. The keys `b` and `c` lie on shards 0 and 1.

use skein_data::script::Expected;
use skein_data::{Answer, Key, Op, Output, Step, Transaction};
use skein_protocol::{Evidence, Mark, Message, Prepared};
use skein_sim::sessions::Sessions;

use crate::cluster::{TestCluster, TestResult, ensure, node, settings};
use crate::unchecked::{UncheckedCluster, key, nodes};

/// It reads a fare on shard 1, and writes on shard 0 unless the train is sold out.
const SELL: &str = "EVAL \"local fare = redis.call('GET', 'c') \
    if tonumber(redis.call('GET', 'b')) <= 0 then return 0 end \
    redis.call('DECR', 'b') redis.call('SADD', '{b}sold', ARGV[1]) return 1\" 0";
const PIPELINE: usize = 6;

/// Sells in pipelines while seats are released, and pauses the train's shard after `pause_ms`. Checks that exactly the acknowledged
/// sales are applied. Returns whether the train's shard has decided last, and whether the other has withdrawn.
fn sell_through_a_pause(pause_ms: usize) -> TestResult<[bool; 2]> {
    let (mut cluster, mut sessions) = (TestCluster::with_delay(settings(3), 1_000)?, Sessions::default());
    let [buyer, rival, seller] =
        [node("s2a")?, node("s2a")?, node("s0a")?].map(|it| sessions.connect(&cluster.world, it));
    sessions.send(seller, "MSET c 50 b 0\r\n");
    sessions.run(&mut cluster.world, 50_000)?;
    let mut orders = [(buyer, "a", 0), (rival, "b", 0)];
    for ms in 0..pause_ms {
        if ms % 3 == 0 {
            sessions.send(seller, &format!("SET b {}\r\n", 1 + ms / 3 % (PIPELINE - 1)));
        }
        for (client, name, sent) in
            orders.iter_mut().filter(|it| sessions.replies(it.0).len() == it.2).collect::<Vec<_>>()
        {
            sessions.send(
                *client,
                &String::from_iter((*sent..*sent + PIPELINE).map(|at| format!("{SELL} {name}{at}\r\n"))),
            );
            *sent += PIPELINE;
        }
        sessions.run(&mut cluster.world, 1_000)?;
    }
    for name in ["s0a", "s0b", "s0c"] {
        cluster.world.pause(node(name)?, 700_000);
    }
    sessions.run(&mut cluster.world, 4_000_000)?;
    let auditor = sessions.connect(&cluster.world, node("s2b")?);
    sessions.send(auditor, "SMEMBERS {b}sold\r\n");
    sessions.run(&mut cluster.world, 200_000)?;
    let sold = Vec::from_iter(sessions.replies(auditor).iter().flat_map(|reply| reply.text.split(' ')));
    for (client, name, sent) in orders {
        ensure(sessions.replies(client).len() == sent, "a sale has no reply")?;
        for (at, reply) in sessions.replies(client).iter().enumerate() {
            ensure(
                sold.contains(&&*format!("{name}{at}")) == (reply.text == ":1"),
                (pause_ms, name, at, &reply.text),
            )?;
        }
    }
    cluster.run(0)?;
    let shows = |text: &str| cluster.lines.iter().any(|line| line.text.contains(text));
    Ok([shows(&format!("({:?})", Mark::DecidedLast)), shows("healthy: [1")])
}

#[test]
fn a_sale_whose_read_is_withdrawn_does_not_write_in_the_deciders_run() -> TestResult {
    let seen = (0..40).map(sell_through_a_pause).collect::<TestResult<Vec<_>>>()?;
    ensure(seen.contains(&[true, true]), seen)
}

/// Shard 0 votes stale on a script that also writes on shard 1, so nothing of it can be dropped. It withdraws all the same if shard 1
/// `fails`, and releases its key. A script that is answered from both shards' records must not get those.
fn stale_answer(fails: bool) -> Option<Answer> {
    let mut cluster = UncheckedCluster::new(settings(3));
    let (slots, delegate) = (settings(3).slots, nodes(2, "a")[0]);
    assert!(cluster.set(delegate, &[0, 1], "new", 3_000));
    let steps = [
        (0, key(&slots, 0), Op::Get),
        (0, key(&slots, 0), Op::Expect(Expected::Output(Output::Nil))),
        (1, key(&slots, 1), Op::Set("sold".into())),
        (9, Key::data("{c}other"), Op::Set("sold".into())),
    ];
    let steps = Vec::from(steps.map(|(position, key, op)| Step { position, key, op }));
    let mut request = Prepared::new(Transaction { steps, token: None }, &slots);
    request.mark_shared(|| Some(vec![0, 9]));
    let ticket = cluster.submit(delegate, request);
    if fails {
        cluster.loses = |message| match message {
            Message::Evidence(Evidence::Vote(vote)) => vote.verdict.staleness().is_none(),
            other => matches!(other, Message::Evidence(Evidence::Outcome(..))),
        };
        cluster.run(20);
        cluster.isolated.extend(nodes(1, "abc"));
        cluster.run(2_000);
        cluster.loses = |_| false;
        assert!(cluster.set(delegate, &[0], "newer", 1_000), "its key is not released");
        cluster.isolated.clear();
    }
    cluster.answer(ticket, 10_000)
}

#[test]
fn records_from_before_a_withdrawal_answer_no_script() {
    assert!(matches!(stale_answer(false), Some(Answer::Stale(snapshots)) if !snapshots.is_empty()));
    assert_eq!(stale_answer(true), Some(Answer::Stale(Box::default())));
}
