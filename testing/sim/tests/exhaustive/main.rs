//! Every course that a small case can take, within stated bounds, checked by stateright on the real replicas.
//!
//! There are two shards of three replicas, with and without clock reservation, and two transactions that conflict on
//! both. Each link keeps its messages in order, and the oldest message comes first. Into that, the search puts every
//! combination of these, each between any two messages:
//!
//! - The second transaction is submitted.
//! - Shard 1's leader is replaced. Either it dies, or it is cut off from its followers and goes on with the rest.
//! - Up to `STALLS` times, a link stalls. With `RESUME_ANYWHERE`, it may resume at any later point.
//!
//! A second search, `no_dated_course`, gives both keys lifetimes, which the transactions read. So each shard must date them.
//!
//! In a third, `no_course_of_scripts`, a script appends to one of the keys, and its first run is stale. So that key's shard decides
//! last. It is either shard, and the second transaction is such a script or a plain one. In a fourth the keys also have lifetimes, so
//! the other shard makes an offer.
//!
//! In `no_revision`, the script writes to the other shard's key too, so the outcome carries that shard's new part.
//! In `no_loan` it reads that key as well, so that shard lends its record. Two such scripts form a chain in both.
//!
//! In `no_course_gives_an_optimistic_read`, the second request only reads both keys, from a node that has watermarks of both leaders.
//!
//! In the last, a client also reads at the doomed leader, and asks a follower as its witness, each at any point. That leader may be cut off
//! from everybody, and there is one stall less.
//!
//! Timers fire when nothing else can happen. All that is held up comes through after [`STORMY_TICKS`] of them, and by
//! [`MAX_TICKS`] both clients must have their answers. Disks take no time, and nobody restarts.
//!
//! `cargo test` allows no stall. The two names above are environment variables that widen the search. A wide one keeps tens of
//! gigabytes until its process ends, so run one test at a time:
//!
//! ```sh
//! STALLS=1 RESUME_ANYWHERE=1 cargo test -p skein-sim --test exhaustive no_course_within -- --nocapture
//! ```

mod facts;
mod node;
mod reader;
mod scripts;

use std::collections::BTreeMap;
use std::sync::Arc;

use skein_data::{Answer, Blob, ExpiryOp, Key, Op, Part, Record, SlotMap, Step, Transaction, Value, Version};
use skein_protocol::{Mark, Message, NodeId, Request, Routing, Settings, Ticket, Timing, TxnId};
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::facts::Facts;
use crate::node::{Input, Kept, Node, Nodes};
use crate::reader::Reader;
use crate::scripts::Script;

const TICK_US: u64 = 10_000;
const STORMY_TICKS: u8 = 2;
const MAX_TICKS: u8 = 30;

/// The nodes are numbered s0a, s0b, s0c, s1a, s1b, s1c.
const DOOMED: usize = 3;
const DELEGATES: [usize; 2] = [1, 0];
/// An optimistic read comes from here, so that its links carry nothing else.
const READER: usize = 2;

/// One on each shard.
const KEYS: [&str; 2] = ["b", "a"];

/// The doomed leader proposes the largest timestamps, and its successors the smallest.
const WALLS_US: [u64; 6] = [500_000, 500_000, 500_000, 900_000, 100_000, 100_000];

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Plain,
    Witnessed,
    Optimistic,
    Dated,
    /// So many of the requests have a script, which reads this shard.
    Scripts {
        count: Ticket,
        decider: usize,
        has_lifetimes: bool,
        script: Script,
    },
}

struct Case {
    nodes: Nodes,
    stalls: u8,
    resumes_anywhere: bool,
    kind: Kind,
    requests: [Transaction; 2],
    submissions: [Kept<Input>; 2],
    tick: Kept<Input>,
    read: Kept<Input>,
    leader_lost: Kept<Input>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    nodes: [Kept<Node>; 6],
    /// The oldest first.
    in_flight: Vec<(Link, Kept<Input>)>,
    stalled: Vec<Link>,
    stalls_left: u8,
    fate: Option<Fate>,
    has_second: bool,
    ticks: u8,
    facts: Facts,
    reader: Reader,
}

/// The numbers of a sender and a receiver.
type Link = [usize; 2];

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Fate {
    Dead,
    CutOff,
    Isolated,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Deliver(usize),
    Stall(Link),
    Resume(Link),
    SubmitSecond,
    Replace(Fate),
    Tick,
    Read,
    AskWitness(usize),
}

fn id(number: usize) -> NodeId {
    NodeId { shard: number as u16 / 3, replica: number as u8 % 3 }
}

/// Whatever queries, probes or lets go does so at every tick. No leader is replaced but by the search.
fn settings(reservation_us: u64) -> Settings {
    let (usual, soon_us, never_us) = (Settings::new(SlotMap::even(2), 3), TICK_US / 2, 1_000 * TICK_US);
    let timing = Timing {
        preferred_leader_us: u64::MAX,
        starved_us: None,
        pace_us: 0,
        linger_us: soon_us,
        heartbeat_us: never_us,
        idle_after_us: never_us,
        idle_heartbeat_us: never_us,
        suspicion_us: never_us,
        check_us: never_us,
        noise_half_life_us: never_us,
        election_us: never_us,
        quorum_us: never_us,
        drain_us: 0,
        probe_us: soon_us,
        retry_us: soon_us,
        patience_us: soon_us,
        refuse_us: never_us,
        sweep_us: soon_us,
        forget_us: never_us,
        active_expiry_us: never_us,
    };
    Settings {
        reservation_us,
        timing,
        trace: true,
        run_scripts: Some(skein_commands::script::rerun),
        ..usual
    }
}

impl State {
    fn is_stormy(&self) -> bool {
        self.ticks < STORMY_TICKS
    }

    fn is_open(&self, link @ [from, to]: Link) -> bool {
        let is_cut = link.contains(&DOOMED)
            && (self.fate == Some(Fate::Isolated) || self.fate == Some(Fate::CutOff) && from / 3 == to / 3);
        !self.is_stormy() || !(is_cut || self.stalled.contains(&link))
    }

    fn is_answered(&self) -> bool {
        self.facts.lengths.iter().all(Option::is_some)
    }

    fn has_marked(&self, mark: Mark) -> bool {
        self.nodes.iter().any(|node| has_marked(node, mark))
    }
}

fn has_marked(node: &Node, mark: Mark) -> bool {
    node.replica().marks().any(|(other, count)| other == mark && count > 0)
}

impl Case {
    fn new(kind: Kind) -> Self {
        let has_lifetimes = kind == Kind::Dated;
        let stalls =
            std::env::var("STALLS").map_or(0, |stalls| stalls.parse().expect("STALLS is a small number"));
        let resumes_anywhere = std::env::var_os("RESUME_ANYWHERE").is_some();
        let request = |ticket| {
            // Each shard is the reference of one request.
            let lefts =
                [0, 1].map(|shard| if shard == ticket { ExpiryOp::Pttl } else { ExpiryOp::Ttl }.into());
            let op = if (kind, ticket) == (Kind::Optimistic, 1) {
                Op::Length
            } else {
                Op::Append("x".to_owned().into())
            };
            let ops = [Some(KEYS.map(|_| op.clone())), has_lifetimes.then_some(lefts)];
            let steps = ops.into_iter().flatten().flat_map(|ops| KEYS.map(Key::data).into_iter().zip(ops));
            let mut steps =
                Vec::from_iter(steps.zip(0..).map(|((key, op), position)| Step { position, key, op }));
            if let Kind::Scripts { count, decider, script, .. } = kind
                && ticket < count
            {
                let keys = [decider, 1 - decider].map(|shard| Key::data(KEYS[shard]));
                steps[decider].op = skein_sim::eval(script.source(), &keys, &[], true);
                steps.retain(|step| script == Script::OneKey || step.key == keys[0]);
            }
            Transaction { steps, token: None }
        };
        let read = Step { position: 0, key: Key::data(KEYS[1]), op: Op::Get };
        let submission = |ticket| Kept::new(Input::Request(ticket, request(ticket), Box::default()));
        let (tick, leader_lost) = (Kept::new(Input::Wait(TICK_US)), Kept::new(Input::PeerLost(id(DOOMED))));
        Self {
            nodes: Nodes::default(),
            stalls,
            resumes_anywhere,
            kind,
            requests: [0, 1].map(request),
            submissions: [0, 1].map(submission),
            tick,
            read: Kept::new(Input::WitnessedRead(Transaction { steps: vec![read], token: None })),
            leader_lost,
        }
    }

    fn give(&self, state: &mut State, to: usize, input: Kept<Input>) {
        if to == DOOMED && state.fate == Some(Fate::Dead) {
            return;
        }
        let reaction = self.nodes.react(state.nodes[to], input);
        state.nodes[to] = reaction.node;
        let link = |next: NodeId| [to, usize::from(next.shard) * 3 + usize::from(next.replica)];
        state.in_flight.extend(reaction.sends.iter().map(|&(next, message)| (link(next), message)));
        reaction.events.iter().for_each(|event| state.facts.on_event(event));
        for &(ticket, ref reply) in &reaction.replies {
            if let Ok(Answer::Stale(snapshots)) = reply {
                let request = self.requests[ticket as usize].clone();
                self.give(state, to, self.nodes.input(Input::Request(ticket, request, snapshots.clone())));
            } else {
                state.facts.on_reply(ticket, reply);
            }
        }
    }

    fn settle(&self, state: &mut State) {
        while !state.in_flight.is_empty() {
            let ([_, to], message) = state.in_flight.remove(0);
            self.give(state, to, message);
        }
    }

    /// A cluster in which all know the leaders, and the first transaction has just been submitted.
    fn boot(&self, reservation_us: u64) -> State {
        let held = Record {
            value: Value::String(Blob::default()),
            version: Version::default(),
            deadline_ms: Some(60_000),
        };
        let keys = KEYS
            .into_iter()
            .filter(|_| matches!(self.kind, Kind::Dated | Kind::Scripts { has_lifetimes: true, .. }));
        let store = BTreeMap::from_iter(keys.map(|name| (Key::data(name), held.clone())));
        let mut state = State {
            nodes: std::array::from_fn(|n| {
                self.nodes.start(id(n), settings(reservation_us), WALLS_US[n], store.clone())
            }),
            in_flight: Vec::new(),
            stalled: Vec::new(),
            stalls_left: self.stalls,
            fate: None,
            has_second: false,
            ticks: 0,
            facts: Facts::default(),
            reader: Reader::default(),
        };
        let who_leads =
            (0..6).map(|node| Kept::new(Input::Message(id(node), Message::Routing(Routing::WhoLeads))));
        // There are no heartbeats. In their place a read's confirmation shows followers that their shard's time runs, so an heir knows its writes' ages.
        let reads = [0, DOOMED].map(|leader| {
            let steps = vec![Step { position: 0, key: Key::data(KEYS[leader / 3]), op: Op::Exists }];
            let part = Part::from(Transaction { steps, token: None });
            let txn = TxnId {
                delegate: id(leader),
                origin: Default::default(),
                incarnation: 0,
                sequence: u64::MAX,
            };
            Kept::new(Input::Message(id(leader), Request::Read(txn, Arc::new(part.into())).into()))
        });
        for input in [self.tick].into_iter().chain(reads).chain([self.tick]).chain(who_leads) {
            (0..6).for_each(|node| self.give(&mut state, node, input));
            self.settle(&mut state);
        }
        if self.kind == Kind::Optimistic {
            self.give(&mut state, READER, self.submissions[1]);
            self.settle(&mut state);
            assert_eq!(state.facts.lengths[1], Some([0, 0]));
            state.facts = Facts::with_reader(id(READER));
        }
        assert!(state.nodes[0].replica().leads() && state.nodes[DOOMED].replica().leads());
        self.give(&mut state, DELEGATES[0], self.submissions[0]);
        state
    }
}

impl Model for Case {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![self.boot(0), self.boot(1_000_000)]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        match state.in_flight.iter().position(|(link, _)| state.is_open(*link)) {
            Some(next) => {
                actions.push(Action::Deliver(next));
                let may_stall = state.is_stormy() && state.stalls_left > 0;
                actions.extend(may_stall.then_some(Action::Stall(state.in_flight[next].0)));
            }
            None if !state.has_second || state.ticks == MAX_TICKS => {}
            None if state.is_answered() && !state.is_stormy() => {}
            None => actions.push(Action::Tick),
        }
        if state.is_stormy() {
            actions
                .extend(state.stalled.iter().copied().filter(|_| self.resumes_anywhere).map(Action::Resume));
            actions.extend((!state.has_second).then_some(Action::SubmitSecond));
        }
        if self.kind == Kind::Witnessed {
            actions.extend(state.reader.found.is_none().then_some(Action::Read));
            actions
                .extend((DOOMED + 1..6).filter(|_| state.reader.testimony.is_none()).map(Action::AskWitness));
        }
        if state.ticks == 0 && state.fate.is_none() {
            let gone = if self.kind == Kind::Witnessed { Fate::Isolated } else { Fate::Dead };
            actions.extend([gone, Fate::CutOff].map(Action::Replace));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Deliver(next) => {
                let ([_, to], message) = state.in_flight.remove(next);
                self.give(&mut state, to, message);
            }
            Action::Stall(link) => {
                state.stalls_left -= 1;
                state.stalled.insert(state.stalled.partition_point(|other| *other < link), link);
            }
            Action::Resume(link) => state.stalled.retain(|other| *other != link),
            Action::SubmitSecond => {
                (state.has_second, state.facts.in_sequence) = (true, state.facts.lengths[0].is_some());
                let delegate = if self.kind == Kind::Optimistic { READER } else { DELEGATES[1] };
                self.give(&mut state, delegate, self.submissions[1]);
            }
            Action::Replace(fate) => {
                state.fate = Some(fate);
                // What a dead leader has sent on a link that is stalled dies with it.
                let stalled = &state.stalled;
                state
                    .in_flight
                    .retain(|(link, _)| fate != Fate::Dead || link[0] != DOOMED || !stalled.contains(link));
                for follower in DOOMED + 1..6 {
                    match fate {
                        // The end of a connection comes after the last message on it.
                        Fate::Dead => state.in_flight.push(([DOOMED, follower], self.leader_lost)),
                        Fate::CutOff | Fate::Isolated => self.give(&mut state, follower, self.leader_lost),
                    }
                }
            }
            // A read that is answered at once leaves nothing behind, so the node's state from before it is kept.
            Action::Read => {
                let (answer, term) = self.nodes.react(state.nodes[DOOMED], self.read).unconfirmed.as_ref()?;
                state.reader.begin(&state.facts);
                state.reader.on_answer(answer, *term);
            }
            Action::AskWitness(follower) => {
                state.reader.begin(&state.facts);
                state.reader.testimony = Some(state.nodes[follower].testimony?);
            }
            Action::Tick => {
                state.ticks += 1;
                if !state.is_stormy() {
                    (state.stalled, state.stalls_left) = (Vec::new(), 0);
                }
                (0..6).for_each(|node| self.give(&mut state, node, self.tick));
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("agreement", |_, state| !state.facts.disagreement),
            Property::<Self>::always("reads of one moment", |case, state| {
                case.kind != Kind::Optimistic || state.facts.is_strictly_serializable()
            }),
            Property::<Self>::always("strict serializability", |case, state| {
                (case.kind == Kind::Optimistic || state.facts.is_strictly_serializable())
                    && !state.nodes.iter().any(|node| node.stores_a_guess())
            }),
            Property::<Self>::always("fresh reads", |_, State { reader, .. }| {
                !(reader.is_confirmed() && reader.has_found_too_little())
            }),
            Property::<Self>::sometimes("a read is confirmed", |case, state| {
                case.kind != Kind::Witnessed || state.reader.is_confirmed()
            }),
            Property::<Self>::sometimes("a deposed leader answers", |case, state| {
                case.kind != Kind::Witnessed || state.reader.has_found_too_little()
            }),
            Property::<Self>::sometimes("a read sees the write without the log", |case, state| {
                case.kind != Kind::Optimistic
                    || state.facts.lengths[1] == Some([1, 1]) && !state.has_marked(Mark::ReadFellBack)
            }),
            Property::<Self>::always("liveness", |_, state| state.ticks < MAX_TICKS || state.is_answered()),
            Property::<Self>::sometimes("the second comes first", |case, state| {
                state.facts.lengths[1] == Some([i64::from(case.kind != Kind::Optimistic); 2])
            }),
            Property::<Self>::sometimes("an attempt is refused", |_, state| state.facts.has_refusal()),
            Property::<Self>::sometimes("a proposal is inherited", |_, state| {
                state.has_marked(Mark::Inherited)
            }),
            // With dates, there is no vote before the timestamp is final.
            Property::<Self>::sometimes(
                "a timestamp changes, a new leader dates, a read falls back, or a shard decides last",
                |case, state| match case.kind {
                    Kind::Plain | Kind::Witnessed => state.has_marked(Mark::Revoted),
                    Kind::Optimistic => state.has_marked(Mark::ReadFellBack),
                    Kind::Scripts { script, count, .. } => state.has_marked(script.mark(count)),
                    Kind::Dated => state.nodes[DOOMED + 1..].iter().any(|node| has_marked(node, Mark::Dated)),
                },
            ),
        ]
    }
}

fn search(case: Case) {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let search = case.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    let (states, depth, Case { nodes, stalls, .. }) =
        (search.unique_state_count(), search.max_depth(), search.model());
    println!(
        "{stalls} stalls: {states} states of the cluster, {} of single nodes, up to {depth} steps",
        nodes.count()
    );
    search.assert_properties();
}

#[test]
fn no_course_within_the_bounds_breaks_an_invariant() {
    search(Case::new(Kind::Plain));
}

#[test]
fn no_course_gives_a_witnessed_read_an_old_value() {
    // A read and a witness at any point multiply the states.
    let case = Case::new(Kind::Witnessed);
    search(Case { stalls: case.stalls.saturating_sub(1), ..case });
}

#[test]
fn no_course_gives_an_optimistic_read_two_moments() {
    search(Case::new(Kind::Optimistic));
}

#[test]
fn no_dated_course_breaks_an_invariant() {
    search(Case::new(Kind::Dated));
}

/// A test for each case, so that a wide search can give each a process of its own.
macro_rules! script_cases {
    ($script:ident, $has_lifetimes:literal) => {
        script_cases!($script, $has_lifetimes: one_on_shard_0 1 0, one_on_shard_1 1 1, two_on_shard_0 2 0, two_on_shard_1 2 1);
    };
    ($script:ident, $has_lifetimes:literal: $($name:ident $count:literal $decider:literal),*) => {$(
        #[test]
        fn $name() {
            let (script, has_lifetimes) = (crate::Script::$script, $has_lifetimes);
            let kind = crate::Kind::Scripts { count: $count, decider: $decider, has_lifetimes, script };
            crate::search(crate::Case::new(kind));
        }
    )*};
}

mod no_course_of_scripts_breaks_an_invariant {
    script_cases!(OneKey, false);
}

/// CI allows this and the next two no stall. With one, a single case outgrows 19 GB.
mod no_revision_breaks_an_invariant {
    script_cases!(Copy, false);
}

mod no_loan_breaks_an_invariant {
    script_cases!(TwoLegs, false);
}

mod no_loan_with_a_lifetime_breaks_an_invariant {
    script_cases!(TwoLegs, true);
}

/// CI allows these no stall. With one, a single case outgrows 34 GiB.
mod no_offer_breaks_an_invariant {
    script_cases!(OneKey, true);
}
