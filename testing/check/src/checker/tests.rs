//! Each test here changes one thing in a valid history, as a broken cluster might, and expects the checkers to report it.

use skein_cluster::resp::Reply;
use skein_data::SlotMap;

use super::{check, check_log};
use crate::history::{Exchange, Operation};
use crate::scripts::ListScript;
use crate::workload::{Booking, Intent, QueueOp, SEATS, Step, Workload};
use crate::{FaultKind, InjectedFault};

/// A record in which each exchange ends before the next begins.
struct HistoryBuilder {
    workload: Workload,
    operations: Vec<Operation>,
    now_us: u64,
}

fn status(text: &str) -> Reply {
    Reply::Status(text.into())
}

fn error(text: &str) -> Reply {
    Reply::Error(text.into())
}

fn values(texts: &[&str]) -> Reply {
    Reply::Array(
        texts
            .iter()
            .map(|&text| if text.is_empty() { Reply::Null } else { Reply::Text(text.into()) })
            .collect(),
    )
}

fn committed(commands: usize) -> Reply {
    Reply::Array(vec![status("OK"); commands + 1])
}

impl HistoryBuilder {
    /// Lists 0 and 1 hold `1,2,` and `3,`. Operation 3 has seat 0, and has spent 200 from wallet 0.
    fn honest() -> Self {
        let mut history =
            Self { workload: Workload::new(SlotMap::even(3)), operations: Vec::new(), now_us: 0 };
        history.append(&[(0, 1)]).exec(committed(1));
        history.append(&[(0, 2), (1, 3)]).exec(committed(2));
        history.read("1,2,", "3,");
        history.book(0, 200).exec(committed(6));
        history
    }

    fn begin(&mut self, intent: Intent) -> &mut Self {
        let id = self.workload.next_id();
        self.operations.push(Operation { id, client: id as usize, intent, exchanges: Vec::new() });
        self
    }

    fn last(&mut self) -> &mut Operation {
        self.operations.last_mut().unwrap()
    }

    fn exchange(&mut self, sent: Vec<String>, last: Reply) -> &mut Self {
        let mut got = vec![status("QUEUED"); sent.len()];
        got[0] = status("OK");
        got[sent.len() - 1] = last;
        self.now_us += 10;
        let (began_us, ended_us) = (self.now_us, self.now_us + 5);
        self.last().exchanges.push(Exchange { node: "s0a".into(), began_us, ended_us, sent, got });
        self
    }

    fn found(&mut self, reply: Reply) -> &mut Self {
        let intent = self.last().intent.clone();
        self.exchange(self.workload.reads(&intent), reply)
    }

    fn exec(&mut self, reply: Reply) -> &mut Self {
        let Operation { id, intent, .. } = self.last().clone();
        self.exchange(self.workload.block(id, &intent, "", 0).unwrap(), reply)
    }

    fn exec_unanswered(&mut self) -> &mut Self {
        self.exec(Reply::Null).last().exchanges.last_mut().unwrap().got.pop();
        self
    }

    fn outcome(&mut self, answer: &str) -> &mut Self {
        self.exchange(vec!["OUTCOME token SENT 0".into()], status(answer))
    }

    /// Makes the last operation begin before all others.
    fn began_long_ago(&mut self) -> &mut Self {
        self.last().exchanges[0].began_us = 1;
        self
    }

    fn append(&mut self, elements: &[(u64, u64)]) -> &mut Self {
        let steps = elements.iter().map(|&(list, element)| Step::Append { list, element }).collect();
        self.begin(Intent::Transact { steps })
    }

    fn read(&mut self, first: &str, second: &str) -> &mut Self {
        self.begin(Intent::Read { lists: vec![0, 1] }).found(values(&[first, second]))
    }

    fn book(&mut self, seat: usize, fare: i64) -> &mut Self {
        self.begin(Intent::Book(Booking { departure: 0, seat, wallet: 0, fare, is_script: false }))
    }

    /// Takes the offer that it has read, and its `DEL` finds this many keys.
    fn take(&mut self, offer: &str, deleted: i64) -> &mut Self {
        let intent = Intent::Take { ticket: 0 };
        self.begin(intent.clone()).found(Reply::Text(offer.into()));
        let block = self.workload.block(0, &intent, offer, 0).unwrap();
        self.exchange(block, Reply::Array(vec![status("OK"), Reply::Integer(deleted)]))
    }

    fn ledger(&mut self, seats: [&str; 2], [wallet, points, sold]: [&str; 3]) -> &mut Self {
        let all = [&seats[..], &[""; SEATS - 2], &[wallet, "", "", points, sold]].concat();
        self.begin(Intent::Ledger { departure: 0 }).found(values(&all))
    }

    #[track_caller]
    fn is_caught_as(&self, kind: &str) {
        let violations = check(&self.operations);
        assert!(violations.iter().any(|found| found.kind.starts_with(kind)), "{violations:#?}");
    }
}

#[test]
fn an_honest_record_passes() {
    let mut history = HistoryBuilder::honest();
    history.append(&[(0, 4)]).exec(error("REFUSED busy"));
    history.append(&[(0, 5)]).exec_unanswered().outcome("ABORTED").exec(Reply::Null);
    history.append(&[(0, 6)]).exec_unanswered().outcome("COMMITTED").exec(committed(1));
    history.begin(Intent::Rewrite { lists: vec![1], element: 7 }).found(values(&["3,"])).exec(committed(1));
    history.read("1,2,6,", "3,7,");
    history.read("1,", "").began_long_ago();
    history.book(0, 20).exec(error("DECLINED 1 taken"));
    history.book(1, 251).exec(error("DECLINED 2 too little"));
    history.ledger(["3", ""], ["-200", "200", "1"]);
    history.ledger(["", ""], ["", "", ""]).began_long_ago();
    assert!(check(&history.operations).is_empty(), "{:#?}", check(&history.operations));
}

#[test]
fn a_stale_read_is_caught_though_it_is_serializable() {
    HistoryBuilder::honest().read("1,", "").is_caught_as("G-single-item-realtime");
}

#[test]
fn a_lost_write_that_nobody_ever_saw_is_caught() {
    HistoryBuilder::honest().append(&[(0, 4)]).exec(committed(1)).read("1,2,", "3,").is_caught_as("G-single");
}

#[test]
fn half_a_transaction_is_caught() {
    HistoryBuilder::honest().read("1,2,", "").began_long_ago().is_caught_as("G-single-item");
}

#[test]
fn shards_that_disagree_on_the_order_are_caught() {
    let mut history = HistoryBuilder::honest();
    history.append(&[(0, 4), (1, 5)]).exec(committed(2));
    history.append(&[(0, 6), (1, 7)]).exec(committed(2)).began_long_ago();
    history.read("1,2,4,6,", "3,7,5,").is_caught_as("G0");
}

#[test]
fn a_refused_or_aborted_write_that_lands_is_caught() {
    HistoryBuilder::honest()
        .append(&[(0, 4)])
        .exec(error("REFUSED busy"))
        .read("1,2,4,", "3,")
        .is_caught_as("G1a");
    HistoryBuilder::honest()
        .append(&[(0, 4)])
        .exec_unanswered()
        .outcome("ABORTED")
        .read("1,2,4,", "3,")
        .is_caught_as("G1a");
}

#[test]
fn a_resend_that_runs_twice_is_caught() {
    let mut history = HistoryBuilder::honest();
    history
        .append(&[(0, 4)])
        .exec_unanswered()
        .exec(committed(1))
        .read("1,2,4,4,", "3,")
        .is_caught_as("duplicate");
}

#[test]
fn a_watch_that_misses_a_ticket_coming_and_going_is_caught() {
    HistoryBuilder::honest().take("7", 1).take("8", 1).take("7", 1).is_caught_as("ticket taken twice");
    HistoryBuilder::honest().take("7", 0).is_caught_as("watched key changed");
}

#[test]
fn a_value_that_nobody_wrote_is_caught() {
    HistoryBuilder::honest().read("1,2,9,", "3,").is_caught_as("garbage");
    HistoryBuilder::honest().read("1,2,\u{7}", "3,").is_caught_as("garbage");
}

#[test]
fn a_watch_that_misses_a_change_is_caught() {
    let mut history = HistoryBuilder::honest();
    history.begin(Intent::Rewrite { lists: vec![1, 0], element: 4 }).found(values(&["3,", "1,"]));
    history.exec(committed(1)).began_long_ago().is_caught_as("G-single-item");
}

#[test]
fn an_indefinite_or_changing_answer_is_caught() {
    HistoryBuilder::honest()
        .book(1, 20)
        .exec_unanswered()
        .exec(error("REFUSED busy"))
        .is_caught_as("unknown outcome");
    HistoryBuilder::honest().book(1, 20).exec(committed(6)).outcome("ABORTED").is_caught_as("changed answer");
    HistoryBuilder::honest()
        .book(0, 20)
        .exec(error("DECLINED 1 taken"))
        .exec(Reply::Null)
        .is_caught_as("changed answer");
    HistoryBuilder::honest().book(1, 20).exec(Reply::Null).is_caught_as("conflict with nothing");
    HistoryBuilder::honest().book(1, 20).exec(error("ERR oops")).is_caught_as("unexpected reply");
}

#[test]
fn a_condition_that_is_ignored_or_invented_is_caught() {
    HistoryBuilder::honest().book(0, 20).exec(committed(6)).is_caught_as("seat sold twice");
    HistoryBuilder::honest().book(1, 251).exec(committed(6)).is_caught_as("overdrawn wallet");
    HistoryBuilder::honest().book(1, 20).exec(error("DECLINED 1 taken")).is_caught_as("false decline");
    HistoryBuilder::honest().book(1, 250).exec(error("DECLINED 2 too little")).is_caught_as("false decline");
    HistoryBuilder::honest().book(0, 251).exec(error("DECLINED 2 too little")).is_caught_as("false decline");
}

#[test]
fn a_ledger_that_does_not_add_up_is_caught() {
    HistoryBuilder::honest().ledger(["", ""], ["", "", ""]).is_caught_as("lost booking");
    HistoryBuilder::honest().ledger(["3", ""], ["", "200", "1"]).is_caught_as("partial or doubled");
    HistoryBuilder::honest().ledger(["3", ""], ["-400", "400", "2"]).is_caught_as("partial or doubled");
    let mut history = HistoryBuilder::honest();
    history.book(1, 20).exec(error("REFUSED busy"));
    history.ledger(["3", "4"], ["-220", "220", "2"]).is_caught_as("booking from nowhere");
    let mut history = HistoryBuilder::honest();
    history.book(1, 20).exec(committed(6));
    history.ledger(["", "4"], ["-20", "20", "1"]).began_long_ago().is_caught_as("bookings out of order");
}

#[test]
fn a_node_that_panics_or_ruins_its_own_disk_is_caught() {
    let flip = [InjectedFault {
        node: "s0a".into(),
        kind: FaultKind::Corrupt,
        detail: String::new(),
        from_us: 0,
        until_us: 1,
    }];
    let complaint =
        "INFO run: started id=s0a\nERROR store is damaged (a checksum)\nERROR s0a is damaged (a checksum)\n";
    assert!(check_log("s0a", complaint, &flip).is_empty());
    assert_eq!(check_log("s0a", &complaint.repeat(2), &flip)[0].kind, "damage from nowhere");
    let table = |name| format!("INFO run: started id=s0a\nERROR store/{name}.table is damaged (block 1)\n");
    assert!(check_log("s0a", &table("1").repeat(2), &flip).is_empty());
    assert_eq!(check_log("s0a", &(table("1") + &table("2")), &flip)[0].kind, "damage from nowhere");
    assert_eq!(check_log("s0b", "thread 'main' panicked at a.rs", &flip)[0].kind, "panic");
}

/// Operation 4 holds a seat, and operations 5 and 6 have signed a hash.
fn with_hold_and_hash() -> HistoryBuilder {
    let mut history = HistoryBuilder::honest();
    history.begin(Intent::Hold { seat: 0 }).exec(committed(2));
    history.sign(1).sign(2);
    history
}

impl HistoryBuilder {
    fn sign(&mut self, length: i64) -> &mut Self {
        let replies = vec![status("OK"), Reply::Integer(1), Reply::Integer(length)];
        self.begin(Intent::AddField { hash: 0 }).exec(Reply::Array(replies))
    }

    fn call(&mut self, names: &[&str]) -> &mut Self {
        self.begin(Intent::ListFields { hash: 0 }).found(values(names))
    }

    fn look(&mut self, holder: Option<&str>) -> &mut Self {
        self.begin(Intent::Look { seat: 0 }).found(holder.map_or(Reply::Null, |id| Reply::Text(id.into())))
    }

    fn much_later(&mut self) -> &mut Self {
        self.now_us += 1_000_000;
        self
    }
}

#[test]
fn a_hold_ends_once_and_not_early() {
    let mut honest = with_hold_and_hash();
    honest.look(Some("4")).begin(Intent::Hold { seat: 0 }).exec(error("DECLINED 1 held"));
    honest.much_later().look(None).begin(Intent::Hold { seat: 0 }).exec(committed(2)).call(&["5", "6"]);
    assert!(check(&honest.operations).is_empty(), "{:#?}", check(&honest.operations));

    with_hold_and_hash().look(None).is_caught_as("hold ended early");
    with_hold_and_hash().look(Some("9")).is_caught_as("hold from nowhere");
    with_hold_and_hash().much_later().look(None).look(Some("4")).is_caught_as("hold came back");
    with_hold_and_hash().begin(Intent::Hold { seat: 0 }).exec(committed(2)).is_caught_as("seat held twice");
    HistoryBuilder::honest()
        .begin(Intent::Hold { seat: 0 })
        .exec(error("DECLINED 1 held"))
        .is_caught_as("false decline");
}

/// Operations 4 and 5 have pushed, and the first element has been moved.
fn with_queue() -> HistoryBuilder {
    let mut history = HistoryBuilder::honest();
    history
        .on_queue(QueueOp::Push, vec![Reply::Integer(1); 3])
        .on_queue(QueueOp::Push, vec![Reply::Integer(1); 3]);
    history.on_queue(QueueOp::Move, vec![Reply::Text("4".into())]);
    history
}

impl HistoryBuilder {
    fn on_queue(&mut self, op: QueueOp, replies: Vec<Reply>) -> &mut Self {
        self.begin(Intent::Queue { queue: 0, op }).exec(Reply::Array([vec![status("OK")], replies].concat()))
    }

    /// Each digit is an element.
    fn read_queue(&mut self, keys: [&str; 4]) -> &mut Self {
        let elements =
            |digits: &str| Reply::Array(digits.chars().map(|digit| Reply::Text(digit.into())).collect());
        self.on_queue(QueueOp::Read, keys.map(elements).into())
    }
}

#[test]
fn a_queue_has_each_element_once_and_in_order() {
    let mut honest = with_queue();
    honest.read_queue(["4", "5", "54", "45"]).read_queue(["", "4", "4", "4"]).began_long_ago();
    assert!(check(&honest.operations).is_empty(), "{:#?}", check(&honest.operations));

    with_queue().read_queue(["4", "45", "45", "45"]).is_caught_as("element from nowhere");
    with_queue().read_queue(["", "5", "45", "45"]).is_caught_as("lost element");
    with_queue().read_queue(["4", "5", "4", "45"]).is_caught_as("partial push");
    with_queue().read_queue(["4", "5", "45", "54"]).is_caught_as("partial push");
    with_queue().read_queue(["5", "4", "45", "45"]).is_caught_as("elements out of order");
    with_queue().read_queue(["45", "", "45", "45"]).is_caught_as("lost or doubled move");
    with_queue().read_queue(["", "45", "45", "45"]).is_caught_as("lost or doubled move");
    with_queue().on_queue(QueueOp::Move, vec![Reply::Null]).is_caught_as("queue wrongly empty");
    with_queue().on_queue(QueueOp::Move, vec![Reply::Text("4".into())]).is_caught_as("wrong element moved");
}

#[test]
fn a_hash_has_exactly_the_fields_that_were_added() {
    with_hold_and_hash().call(&["5"]).is_caught_as("lost field");
    with_hold_and_hash().call(&["5", "6", "9"]).is_caught_as("field from nowhere");
    with_hold_and_hash().sign(2).is_caught_as("fields miscounted");
    let mut history = with_hold_and_hash();
    history.call(&["6"]).began_long_ago().is_caught_as("fields out of order");
}

impl HistoryBuilder {
    /// A script on lists 0 and 1.
    fn script(&mut self, elements: &[u64], raises: bool, has_token: bool) -> &mut Self {
        self.begin(Intent::Script(ListScript {
            lists: vec![0, 1],
            elements: elements.into(),
            raises,
            has_token,
        }))
    }

    fn book_by_script(&mut self, seat: usize, fare: i64) -> &mut Self {
        self.begin(Intent::Book(Booking { departure: 0, seat, wallet: 0, fare, is_script: true }))
    }
}

fn returned(lists: &[&str]) -> Reply {
    Reply::Array(vec![status("OK"), values(lists)])
}

fn raised(lists: &str) -> Reply {
    error(&format!("ERR user_script:1: saw<{lists}> script: 0, on @user_script:1."))
}

fn declined_in_call(call: usize) -> Reply {
    error(&format!("DECLINED 1 the requirement in call {call} of the script is not met"))
}

#[test]
fn honest_scripts_pass() {
    let mut history = HistoryBuilder::honest();
    history.script(&[4], false, true).exec_unanswered().exec(returned(&["1,2,", "3,"]));
    history.script(&[5, 6], false, false).found(values(&["1,2,4,", "3,"]));
    history.script(&[7], true, true).exec(raised("1,2,4,5,|3,6,")).outcome("ABORTED");
    history.script(&[], true, false).found(raised("1,|")).began_long_ago();
    history.script(&[], false, false).found(values(&[""])).began_long_ago();
    history.script(&[8], false, false).found(Reply::Null).last().exchanges[0].got.clear();
    history.script(&[], false, false).found(values(&["1,2,4,5,8,", "3,6,"]));
    history.book_by_script(0, 20).exec(declined_in_call(1));
    history.book_by_script(1, 251).exec(declined_in_call(2));
    history.book_by_script(1, 20).exec(committed(1));
    assert!(check(&history.operations).is_empty(), "{:#?}", check(&history.operations));
}

#[test]
fn a_script_that_commits_a_stale_run_is_caught() {
    let mut history = HistoryBuilder::honest();
    history
        .script(&[4], false, true)
        .exec(returned(&["1,2,", ""]))
        .began_long_ago()
        .is_caught_as("G-single-item");
    let mut history = HistoryBuilder::honest();
    history.script(&[4], false, false).found(values(&["1,2,", "3,"]));
    history
        .script(&[5], false, false)
        .found(values(&["1,2,", "3,"]))
        .began_long_ago()
        .is_caught_as("lost-update");
}

#[test]
fn a_stale_or_torn_read_by_a_script_is_caught_in_its_reply_and_in_its_error() {
    HistoryBuilder::honest()
        .script(&[], false, false)
        .found(values(&[""]))
        .is_caught_as("G-single-item-realtime");
    HistoryBuilder::honest()
        .script(&[], true, false)
        .found(raised("1,|"))
        .is_caught_as("G-single-item-realtime");
    HistoryBuilder::honest()
        .script(&[4], true, true)
        .exec(raised("1,|"))
        .is_caught_as("G-single-item-realtime");
    let mut history = HistoryBuilder::honest();
    history
        .script(&[], false, false)
        .found(values(&["1,", "3,"]))
        .began_long_ago()
        .is_caught_as("G-single-item");
    HistoryBuilder::honest()
        .script(&[], true, false)
        .found(raised("1,2,|"))
        .began_long_ago()
        .is_caught_as("G-single-item");
}

#[test]
fn a_script_that_failed_or_was_refused_and_still_wrote_is_caught() {
    HistoryBuilder::honest()
        .script(&[4], true, true)
        .exec(raised("1,2,|3,"))
        .read("1,2,4,", "3,")
        .is_caught_as("garbage");
    let mut history = HistoryBuilder::honest();
    history.script(&[4], false, false).found(error("REFUSED busy")).read("1,2,4,", "3,").is_caught_as("G1a");
}

#[test]
fn a_script_whose_answer_changes_or_cannot_be_is_caught() {
    let mut history = HistoryBuilder::honest();
    history
        .script(&[4], true, true)
        .exec(raised("1,2,|3,"))
        .exec(raised("1,|"))
        .is_caught_as("changed answer");
    HistoryBuilder::honest().script(&[4], false, true).exec_unanswered().is_caught_as("unknown outcome");
    HistoryBuilder::honest()
        .script(&[4], true, true)
        .exec(returned(&["1,2,", "3,"]))
        .is_caught_as("unexpected reply");
    HistoryBuilder::honest()
        .script(&[4], false, true)
        .exec(raised("1,2,|3,"))
        .is_caught_as("unexpected reply");
    HistoryBuilder::honest()
        .script(&[], false, false)
        .found(values(&["1,2,"]))
        .is_caught_as("unexpected reply");
    HistoryBuilder::honest().book_by_script(1, 20).exec(declined_in_call(3)).is_caught_as("false decline");
    HistoryBuilder::honest().book_by_script(0, 20).exec(committed(1)).is_caught_as("seat sold twice");
}
