//! A leader lets a script's `KEYS` count only if no other key has matched since its search began.

use skein_data::script::Listing;
use skein_data::{Answer, Deadline, End, ExpiryOp, Key, ListOp, Op, Output, Step, Transaction, Walk};
use skein_protocol::Prepared;

use crate::cluster::settings;
use crate::unchecked::{UncheckedCluster, key, nodes};

fn submit(cluster: &mut UncheckedCluster, delegate: (u16, &str), steps: &[(Key, Op)]) -> u64 {
    let steps = (0..).zip(steps.iter().cloned()).map(|(position, (key, op))| Step { position, key, op });
    let transaction = Transaction { steps: steps.collect(), token: None };
    cluster.run(1);
    cluster.submit(nodes(delegate.0, delegate.1)[0], Prepared::new(transaction, &settings(2).slots))
}

fn key_on(shard: u16) -> Key {
    key(&settings(2).slots, shard)
}

/// Has the shards of `scope` watch all names, and returns the step which claims that there are none.
fn watch(cluster: &mut UncheckedCluster, scope: &Key) -> (Key, Op) {
    let ticket =
        submit(cluster, (1, "b"), &[(scope.clone(), Op::Listing(Listing::Watch("*".into()).into()))]);
    let Some(Answer::Committed(outputs)) = cluster.answer(ticket, 1_000) else { panic!("no watch") };
    let (_, Output::Integer(since)) = outputs[0] else { panic!("{outputs:?}") };
    let check = Listing::Check { pattern: "*".into(), since: since as u64, names: Vec::new() };
    (scope.clone(), Op::Listing(check.into()))
}

fn assert_check_after(meanwhile: impl Fn(&mut UncheckedCluster, &Key), expected: Answer) {
    for (scope, delegate) in [(Key::all(), (1, "b")), (key_on(0), (1, "b")), (key_on(0), (0, "a"))] {
        for writes in [0, 1] {
            let mut cluster = UncheckedCluster::new(settings(2));
            let steps = [watch(&mut cluster, &scope), (key_on(0), Op::Set("a".into()))];
            meanwhile(&mut cluster, &scope);
            let ticket = submit(&mut cluster, delegate, &steps[..=writes]);
            assert_eq!(
                cluster.answer(ticket, 1_000).as_ref(),
                Some(&expected),
                "{scope:?} {delegate:?} {writes}"
            );
        }
    }
}

#[test]
fn a_list_holds_while_no_key_is_created() {
    let delete =
        |cluster: &mut UncheckedCluster, _: &_| _ = cluster.ask(nodes(1, "b")[0], &[0], Op::Delete, 1_000);
    assert_check_after(delete, Answer::Committed(Vec::new()));
}

#[test]
fn a_list_is_stale_once_a_key_has_been_created() {
    let create =
        |cluster: &mut UncheckedCluster, _: &_| assert!(cluster.set(nodes(0, "a")[0], &[0], "b", 1_000));
    assert_check_after(create, Answer::Stale(Box::default()));
}

#[test]
fn a_later_watch_of_a_new_leader_does_not_vouch_for_a_list() {
    let meanwhile = |cluster: &mut UncheckedCluster, scope: &Key| {
        assert!(cluster.set(nodes(0, "a")[0], &[0], "b", 1_000));
        cluster.restart(nodes(0, "a")[0]);
        cluster.run(2_000);
        watch(cluster, scope);
    };
    assert_check_after(meanwhile, Answer::Stale(Box::default()));
}

#[test]
fn of_two_scripts_that_find_no_key_and_create_one_only_one_commits() {
    for apart_ms in 0..12 {
        let mut cluster = UncheckedCluster::new(settings(2));
        let check = watch(&mut cluster, &Key::all());
        let tickets = [0, 1].map(|shard| {
            cluster.run(apart_ms);
            submit(&mut cluster, (1, "b"), &[check.clone(), (key_on(shard), Op::Set("a".into()))])
        });
        let answers = tickets.map(|ticket| cluster.answer(ticket, 1_000).unwrap());
        assert!(answers.iter().any(|answer| matches!(answer, Answer::Stale(_))), "{apart_ms} ms apart");
    }
}

#[test]
fn a_write_that_matches_none_of_many_patterns_spoils_no_list() {
    let (mut cluster, pattern) = (UncheckedCluster::new(settings(2)), |user| format!("*:{user}").into());
    let watches =
        Vec::from_iter((0..100).map(|it| (Key::all(), Op::Listing(Listing::Watch(pattern(it)).into()))));
    let ticket = submit(&mut cluster, (1, "b"), &watches);
    let Some(Answer::Committed(outputs)) = cluster.answer(ticket, 1_000) else { panic!("no watch") };
    let (_, Output::Integer(since)) = outputs[0] else { panic!("{outputs:?}") };
    assert!(cluster.set(nodes(0, "a")[0], &[0], "b", 1_000));
    let check = Listing::Check { pattern: pattern(0), since: since as u64, names: Vec::new() };
    let ticket = submit(&mut cluster, (1, "b"), &[(Key::all(), Op::Listing(check.into()))]);
    assert_eq!(cluster.answer(ticket, 1_000), Some(Answer::Committed(Vec::new())));
}

fn set_for(lifetime_ms: u64) -> Op {
    ExpiryOp::Set { value: "a".into(), condition: None, deadline: Some(Deadline::In(lifetime_ms)) }.into()
}

fn commit(cluster: &mut UncheckedCluster, step: (Key, Op)) {
    let ticket = submit(cluster, (1, "b"), &[step]);
    assert!(matches!(cluster.answer(ticket, 1_000), Some(Answer::Committed(_))));
}

/// Creates a key and searches, and returns the step which claims that just this one exists.
fn find_one(cluster: &mut UncheckedCluster, scope: &Key, create: Op) -> (Key, Op) {
    commit(cluster, (key_on(0), create));
    let (_, Op::Listing(check)) = watch(cluster, scope) else { unreachable!() };
    let walk = Walk::all(Some(9)).request().steps.remove(0);
    commit(cluster, (walk.key, walk.op));
    let (since, names) = (*check.checked().expect("it is a check").1, vec![key_on(0).name]);
    (scope.clone(), Op::Listing(Listing::CheckBoth { pattern: "*".into(), since, names }.into()))
}

#[test]
fn an_untested_name_holds_only_until_its_key_goes() {
    let set = || Op::Set("a".into());
    for (create, then, wait_ms, holds) in [
        (set(), set(), 0, true),
        (set_for(500), Op::Get, 0, true),
        (set_for(500), Op::Get, 500, false),
        (set_for(61_000), Op::Get, 61_000, false),
        (set(), set_for(20), 20, false),
        (set(), Op::Delete, 0, false),
        (set(), Op::Flush, 0, false),
    ] {
        for scope in [Key::all(), key_on(0)] {
            let mut cluster = UncheckedCluster::new(settings(2));
            let check = find_one(&mut cluster, &scope, create.clone());
            commit(&mut cluster, (if then == Op::Flush { Key::all() } else { key_on(0) }, then.clone()));
            cluster.run(wait_ms);
            let ticket = submit(&mut cluster, (1, "b"), &[check]);
            let expected = if holds { Answer::Committed(Vec::new()) } else { Answer::Stale(Box::default()) };
            assert_eq!(cluster.answer(ticket, 1_000), Some(expected), "{create:?} {then:?} {scope:?}");
        }
    }
}

#[test]
fn of_two_scripts_that_spoil_each_others_untested_lists_only_one_commits() {
    for apart_ms in 0..12 {
        let mut cluster = UncheckedCluster::new(settings(2));
        let check = find_one(&mut cluster, &Key::all(), Op::Set("a".into()));
        let tickets = [(key_on(0), Op::Delete), (key_on(1), Op::Set("a".into()))].map(|write| {
            cluster.run(apart_ms);
            submit(&mut cluster, (1, "b"), &[check.clone(), write])
        });
        let answers = tickets.map(|ticket| cluster.answer(ticket, 1_000).unwrap());
        assert!(answers.iter().any(|answer| matches!(answer, Answer::Stale(_))), "{apart_ms} ms apart");
    }
}

#[test]
fn a_write_that_cannot_create_its_key_spoils_no_list() {
    for write in [Op::Delete, ListOp::Pop(End::First, 1).into(), ExpiryOp::Persist.into()] {
        let mut cluster = UncheckedCluster::new(settings(2));
        let check = watch(&mut cluster, &Key::all());
        let writes = [0, 1].map(|shard| (key_on(shard), write.clone()));
        for queued in 1..12 {
            (0..queued).for_each(|_| _ = submit(&mut cluster, (1, "c"), &writes));
            let ticket = submit(&mut cluster, (1, "b"), std::slice::from_ref(&check));
            assert_eq!(cluster.answer(ticket, 1_000), Some(Answer::Committed(Vec::new())), "{write:?}");
        }
    }
}

#[test]
fn a_write_to_a_hidden_key_spoils_no_list() {
    for (readable, holds) in [("hides all", true), ("*", false)] {
        let mut cluster = UncheckedCluster::new(settings(2));
        let acl = skein_data::Acl { keys: vec![readable.into()].into(), ..skein_data::Acl::everything() };
        let steps =
            [watch(&mut cluster, &Key::all()), (Key::all(), Op::Listing(Listing::Within(acl.into()).into()))];
        let writes = [0, 1].map(|shard| (key_on(shard), Op::Set("a".into())));
        commit(&mut cluster, writes[0].clone());
        for queued in 0..12 {
            (0..queued).for_each(|_| _ = submit(&mut cluster, (1, "c"), &writes));
            let ticket = submit(&mut cluster, (1, "b"), &steps);
            assert_eq!(cluster.answer(ticket, 1_000) == Some(Answer::Committed(Vec::new())), holds);
        }
    }
}

#[test]
fn a_walk_over_a_long_name_with_a_lifetime_spoils_no_list() {
    let mut cluster = UncheckedCluster::new(settings(2));
    commit(&mut cluster, (Key::data("n".repeat(900)), set_for(50_000)));
    let step = |listing: Listing| (Key::all(), Op::Listing(listing.into()));
    let watches = Vec::from_iter((0..100).map(|user| step(Listing::Watch(format!("*:{user}").into()))));
    let ticket = submit(&mut cluster, (1, "b"), &watches);
    let Some(Answer::Committed(outputs)) = cluster.answer(ticket, 1_000) else { panic!("no watch") };
    let (_, Output::Integer(since)) = outputs[0] else { panic!("{outputs:?}") };
    let walk = Walk::all(Some(9)).request().steps.remove(0);
    commit(&mut cluster, (walk.key, walk.op));
    commit(
        &mut cluster,
        step(Listing::Check { pattern: "*:0".into(), since: since as u64, names: Vec::new() }),
    );
}
