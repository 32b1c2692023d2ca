//! A session run: clients send pipelines and give up in every way, while nodes pause, crash and are cut off.

use skein_protocol::NodeId;

use super::audit::{self, Operation, Outcome};
use super::faults::{Faults, any_node, draw_world, draw_world_of};
use super::requests::{self, Kind, Request};
use super::{Connection, FIRST_OUTAGE_SEED, FIRST_SALES_SEED, FIRST_WAITING_SEED, Leaving, Sessions};
use crate::check::{CheckResult, Invariant, Violation, ensure};
use crate::nemesis::without_databases;
use crate::rng::Rng;
use crate::world::{Topic, World};

const SECOND_US: u64 = 1_000_000;

/// Clients and faults may act this often, in each of so many steps.
const STEP_US: u64 = 100_000;
const STEPS: u64 = 120;

const KEYS: usize = 12;

/// Those of a run with several. The history numbers their keys in this order.
const DATABASES: [u8; 3] = [0, 1, 2];

/// How many clients are connected at once.
const CLIENTS: usize = 4;

/// What lies between a client and its node. A proxy here never passes on the loss of its client.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Route {
    Direct,
    /// A proxy, and the node has `behind_proxy = true`.
    DistrustedProxy,
    /// A proxy, and the node has the default settings.
    HidingProxy,
}

struct Client {
    connection: Connection,
    node: NodeId,
    /// All its requests are `ASYNC` units.
    is_async: bool,
    route: Route,
    /// It has sent a request to a database other than 0.
    has_selected: bool,
    requests: Vec<Request>,
    left_us: Option<u64>,
}

pub(crate) struct Workload {
    rng: Rng,
    sessions: Sessions,
    /// With 0, no client that stays may be refused for its age, unless `behind_proxy` is set.
    fault_percent: u64,
    has_outages: bool,
    has_databases: bool,
    /// All clients keep to database 1, where their requests wait through faults.
    is_patient: bool,
    /// How many keys its clients use, if they sell.
    sales_keys: Option<usize>,
    clients: Vec<Client>,
    history: Vec<Operation>,
    faults: Faults,
}

impl Workload {
    pub fn draw(seed: u64) -> (World, Self) {
        let mut rng = Rng::new(seed);
        let sells = without_databases(seed) >= FIRST_SALES_SEED;
        let is_patient = without_databases(seed) >= FIRST_WAITING_SEED && !sells;
        let has_outages = without_databases(seed) >= FIRST_OUTAGE_SEED && !is_patient && !sells;
        let sales_keys = sells.then(|| rng.pick(&[KEYS, 10 * KEYS, 40 * KEYS]));
        let has_databases = without_databases(seed) != seed || is_patient;
        let (world, fault_percent) = match has_outages {
            true => (draw_world_of(&[3, 4], &mut rng), 7),
            false if is_patient => (draw_world_of(&[2, 3, 4], &mut rng), 3),
            false if sells => (draw_world_of(&[1, 2, 3, 4], &mut rng), rng.pick(&[0, 3, 7])),
            false => (draw_world(&mut rng), rng.pick(&[0, 2, 2, 5])),
        };
        let (sessions, clients, history, faults) = Default::default();
        (
            world,
            Self {
                rng,
                sessions,
                fault_percent,
                has_outages,
                has_databases,
                is_patient,
                sales_keys,
                clients,
                history,
                faults,
            },
        )
    }

    pub fn play(mut self, world: &mut World) -> CheckResult {
        self.sessions.run(world, SECOND_US)?;
        for _ in 0..STEPS {
            if self.rng.percent(self.fault_percent) {
                let inject = match self.has_outages {
                    true => Faults::inject_outage,
                    false if self.is_patient => Faults::inject_at_database,
                    false if self.sales_keys.is_some() => Faults::inject_any,
                    false => Faults::inject,
                };
                inject(&mut self.faults, &mut self.rng, world);
            }
            let present =
                Vec::from_iter((0..self.clients.len()).filter(|&at| self.is_present(&self.clients[at])));
            if present.len() < CLIENTS {
                self.connect(world);
            }
            present.into_iter().for_each(|at| self.act(world, at));
            self.step(world)?;
        }
        let logs = self.settle(world)?;
        for client in &self.clients {
            let replies = self.sessions.replies(client.connection);
            let is_in_contact = client.left_us.is_none()
                && client.route != Route::DistrustedProxy
                && !self.faults.disturbed.contains(&client.node);
            requests::note_outcomes(
                &client.requests,
                (client.is_async, self.is_patient && is_in_contact),
                replies,
                &mut self.history,
            )?;
            if let (Route::HidingProxy, Some(left_us)) = (client.route, client.left_us) {
                let stalled_us = audit::stalled_us(left_us, replies.iter().map(|reply| reply.at_us));
                // While a request of a numbered database waits, the proxy answers keepalives, so no pause counts.
                let stalled_us = if client.has_selected { u64::MAX } else { stalled_us };
                for request in &client.requests {
                    self.history[request.number]
                        .abandoned_us
                        .iter_mut()
                        .for_each(|at_us| *at_us = stalled_us);
                }
            }
            let late = replies.iter().find(|reply| reply.text.contains("without a token"));
            let may_be_late =
                self.fault_percent > 0 || client.route == Route::DistrustedProxy || client.left_us.is_some();
            ensure!(
                late.is_none() || may_be_late,
                Invariant::Liveness,
                "{:?} gets {late:?}",
                client.connection
            );
        }
        audit::check(&self.history, &logs)
    }

    /// With few keys, hardly any unit of a pipeline could be withdrawn without the others.
    fn keys(&self) -> usize {
        self.sales_keys.unwrap_or(if self.has_outages { 10 * KEYS } else { KEYS })
    }

    fn step(&mut self, world: &mut World) -> CheckResult {
        self.faults.restart_due(world);
        self.sessions.run(world, STEP_US)
    }

    fn is_present(&self, client: &Client) -> bool {
        client.left_us.is_none() && !self.sessions.has_ended(client.connection)
    }

    fn is_waiting(&self, client: &Client) -> bool {
        let awaited = client.requests.iter().map(|request| request.replies).sum();
        self.is_present(client) && self.sessions.replies(client.connection).len() < awaited
    }

    fn connect(&mut self, world: &mut World) {
        let node = any_node(&mut self.rng, world);
        let (is_async, is_proxied) = (self.rng.percent(20), self.rng.percent(25));
        let route = match is_proxied {
            false => Route::Direct,
            true if self.clients.len().is_multiple_of(2) => Route::HidingProxy,
            true => Route::DistrustedProxy,
        };
        let connection = match route {
            Route::DistrustedProxy => self.sessions.connect_behind_proxy(world, node),
            _ => self.sessions.connect(world, node),
        };
        if route == Route::HidingProxy {
            self.sessions.send(connection, "PROXY UNKNOWN\r\n");
        }
        self.clients.push(Client {
            connection,
            node,
            is_async,
            route,
            has_selected: false,
            requests: Vec::new(),
            left_us: None,
        });
    }

    /// A client that waits may give up, and seldom sends more.
    fn act(&mut self, world: &mut World, at: usize) {
        let (is_waiting, all_keys) = (self.is_waiting(&self.clients[at]), self.keys());
        let (client, now_us) = (&mut self.clients[at], world.now_us());
        let connection = client.connection;
        if is_waiting && self.rng.percent(4) {
            let direct = [Leaving::Closes, Leaving::HalfCloses, Leaving::ClosesTls, Leaving::LosesLink];
            let leaving =
                if client.route == Route::Direct { self.rng.pick(&direct) } else { Leaving::StaysOpen };
            world.trace(client.node, Topic::Fault, || format!("{connection:?} {leaving:?}"));
            self.sessions.leave(connection, leaving);
            client.left_us = Some(now_us);
            for request in client.requests.iter().filter(|request| !request.has_token()) {
                self.history[request.number].abandoned_us = Some(now_us);
            }
        } else if self.rng.percent(if is_waiting { 3 } else { 60 }) {
            let most = if client.is_async { 8 } else { self.rng.pick(&[0, 3, 20, 200]) };
            let padding_percent = self.rng.pick(&[0, 0, 10]);
            let kinds = if self.has_outages { self.rng.pick(&Kind::SHARING) } else { Kind::ANY };
            let kinds = if self.sales_keys.is_some() { self.rng.pick(&Kind::SELLING) } else { kinds };
            let mut place = None;
            for _ in 0..=self.rng.up_to(most) {
                if self.has_databases && (place.is_none() || self.rng.percent(5)) {
                    place = Some(if self.is_patient { 1 } else { self.rng.index(DATABASES.len()) });
                    client.has_selected |= place > Some(0);
                }
                let mut keys = vec![self.rng.index(all_keys), self.rng.index(all_keys)];
                let (request, text) = Request::draw(
                    &mut self.rng,
                    self.history.len(),
                    &mut keys,
                    (kinds, client.is_async, padding_percent),
                    place.map(|at| DATABASES[at]),
                    now_us,
                );
                keys.iter_mut().for_each(|key| *key += place.unwrap_or(0) * all_keys);
                world.trace(client.node, Topic::Client, || {
                    format!("{connection:?} sends {request:?} for {keys:?}")
                });
                self.sessions.send(connection, &text);
                self.history.push(Operation {
                    keys,
                    writes: request.writes(),
                    sent_us: now_us,
                    outcome: Outcome::Unknown,
                    follows: client.requests.last().filter(|_| !client.is_async).map(|last| last.number),
                    abandoned_us: None,
                });
                client.requests.push(request);
            }
        }
    }

    /// Waits until every client that has stayed has its replies, and then reads all keys.
    fn settle(&mut self, world: &mut World) -> CheckResult<Vec<Vec<usize>>> {
        let mut reader = None;
        for step in 0..1_200 {
            self.step(world)?;
            let reply = reader.and_then(|reader| self.sessions.replies(reader).first());
            if let Some(logs) = reply.and_then(|reply| requests::logs(&reply.text)) {
                return Ok(logs);
            }
            // Those that have left may still be reading, and what they are told must be in the keys too.
            let is_open = |client: &Client| {
                self.sessions
                    .replies(client.connection)
                    .last()
                    .is_some_and(|last| last.at_us + 3 * SECOND_US > world.now_us())
            };
            if step >= 80
                && step % 10 == 0
                && !self.clients.iter().any(|it| self.is_waiting(it) || is_open(it))
            {
                let node = any_node(&mut self.rng, world);
                let connection = *reader.insert(self.sessions.connect(world, node));
                let read = if self.has_databases {
                    requests::read_all_in(&DATABASES, self.keys())
                } else {
                    requests::read_all(self.keys())
                };
                self.sessions.send(connection, &read);
            }
        }
        Err(Violation {
            invariant: Invariant::Liveness,
            evidence: "a client still waits after two minutes".into(),
        })
    }
}
