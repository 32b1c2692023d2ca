//! A part that no shard can run fails its request, and no node.

use std::cell::RefCell;
use std::sync::Arc;

use skein_data::{Key, Op, Part, Step, Transaction};
use skein_protocol::{Input, Message, Prepared, PreparedPart, Request};

use crate::cluster::settings;
use crate::unchecked::{UncheckedCluster, key, nodes};

thread_local!(static INTERCEPTED: RefCell<Vec<Request>> = const { RefCell::new(Vec::new()) });

/// No store can look up the key that stands for all.
fn unrunnable() -> Step {
    Step { position: 9, key: Key::all(), op: Op::Exists }
}

fn requests() -> impl Iterator<Item = Transaction> {
    let request = |(op, shards): (Op, u16)| {
        let step =
            |shard| Step { position: shard as u32, key: key(&settings(2).slots, shard), op: op.clone() };
        Transaction { steps: (0..shards).map(step).collect(), token: None }
    };
    [Op::Get, Op::Set("new".into())].into_iter().flat_map(|op| [(op.clone(), 1), (op, 2)]).map(request)
}

fn assert_unharmed(cluster: &mut UncheckedCluster) {
    for shard in 0..2 {
        assert_eq!(cluster.reads(nodes(shard, "c")[0], "new"), Some(false));
    }
    assert!(cluster.set(nodes(1, "b")[0], &[0, 1], "later", 100));
}

#[test]
fn its_own_node_refuses_it_at_once() {
    for mut request in requests() {
        let mut cluster = UncheckedCluster::new(settings(2));
        request.steps.push(unrunnable());
        let ticket = cluster.submit(nodes(1, "b")[0], Prepared::new(request, &settings(2).slots));
        cluster.run(1);
        assert!(cluster.is_refused(ticket));
        assert_unharmed(&mut cluster);
    }
}

/// Release 0.4.0 checks nothing, and sends such parts for some scripts.
#[test]
fn a_leader_that_is_sent_one_has_it_refused() {
    let (delegate, leader) = (nodes(1, "b")[0], nodes(0, "a")[0]);
    for request in requests() {
        let mut cluster = UncheckedCluster::new(settings(2));
        cluster.loses = |message| match message {
            Message::Request(request) if request.part().is_some_and(|part| part.steps[0].position == 0) => {
                INTERCEPTED.with_borrow_mut(|all| all.push(request.clone()));
                true
            }
            _ => false,
        };
        let ticket = cluster.submit(delegate, Prepared::new(request, &settings(2).slots));
        let is_refused = (0..10_000).any(|_| {
            for mut request in INTERCEPTED.take() {
                if let Request::Part { part, .. }
                | Request::Read(_, part)
                | Request::OptimisticRead(_, part, _) = &mut request
                {
                    let steps = vec![part.steps[0].clone(), unrunnable()];
                    *part = Arc::new(PreparedPart::from(Part { steps, ..Part::clone(part) }).as_received());
                }
                cluster.replica(leader).handle(Input::Message(delegate, request.into()));
            }
            cluster.run(1);
            cluster.is_refused(ticket)
        });
        assert!(is_refused);
        cluster.loses = |_| false;
        INTERCEPTED.take();
        assert_unharmed(&mut cluster);
    }
}
