//! The host of one node's real frontend.

use std::cell::RefCell;
use std::io;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use skein_commands::script::{Attempt, HotKeys, ScriptCache, ScriptHost};
use skein_commands::{Member, NodeInfo, Session, SlowScript, Subscribers, Survey};
use skein_data::{Acl, Database, Map, Permissions, Rights, ShardId, SlotMap, Walk};
use skein_frontend::{Accepted, ClientMemory, Clients, Completion, Host, Permit, Settings, WaitChange};
use skein_protocol::{NodeId, Now, Status, Ticket};

use super::SharedTcp;
use super::tcp::NodeSocket;
use crate::world::World;

/// What a frontend sees of its node in one turn, and what it has asked of it.
struct Node {
    id: String,
    slots: SlotMap,
    level: skein_data::Level,
    now: Now,
    status: Status,
    scripts: ScriptCache,
    wide_pipelines: Arc<()>,
    /// Each shard's nodes, the leader first.
    members: Vec<Vec<Member>>,
    attempts: Rc<RefCell<Map<Ticket, Attempt>>>,
    slow_scripts: Vec<(Ticket, Box<SlowScript>)>,
    stopped_walks: Vec<Walk>,
    waits: Vec<WaitChange>,
    surveys: Vec<(Ticket, Survey)>,
    subscribers: Subscribers,
    recounts: Vec<Option<(u64, Vec<RangeInclusive<u16>>)>>,
    joins: Vec<(u64, Vec<RangeInclusive<u16>>)>,
    wants_leaders: bool,
    wants_check: bool,
}

/// It lives as long as its node's process.
pub(super) struct Frontend {
    node: NodeId,
    pub process_id: u32,
    is_locked: bool,
    clients: Clients<Node>,
    /// Its connections, with their keys.
    accepted: Vec<(usize, SharedTcp)>,
    /// Each with whether `behind_proxy` holds for it.
    pub accept_queue: Vec<(NodeSocket, SharedTcp, bool)>,
    /// The requests at the replica, with the frontend's ticket and the world's.
    submitted: Vec<(Ticket, Ticket)>,
    polled_us: u64,
    wake_us: u64,
}

impl Frontend {
    /// `None` if the node is down.
    pub fn new(world: &World, node: NodeId, is_locked: bool) -> Option<Self> {
        let host = Node {
            id: format!("{node:?}"),
            slots: world.settings.slots.clone(),
            now: Now::default(),
            status: world.status(node)?,
            scripts: ScriptCache::default(),
            wide_pipelines: Arc::default(),
            members: Vec::new(),
            attempts: Default::default(),
            slow_scripts: Vec::new(),
            stopped_walks: Vec::new(),
            waits: Vec::new(),
            surveys: Vec::new(),
            subscribers: Subscribers::default(),
            recounts: Vec::new(),
            level: world.level(node),
            joins: Vec::new(),
            wants_leaders: false,
            wants_check: false,
        };
        let settings =
            Settings { delays: vec![Duration::ZERO], max_unauthenticated: 100, memory: ClientMemory::new(0) };
        Some(Self {
            node,
            process_id: world.process_id(node),
            is_locked,
            clients: Clients::new(host, settings),
            accepted: Vec::new(),
            accept_queue: Vec::new(),
            submitted: Vec::new(),
            polled_us: world.now_us(),
            wake_us: 0,
        })
    }

    /// Polls and takes a turn, if a server's thread would have woken by now.
    pub fn run(&mut self, world: &mut World) {
        let Some(now) = world.clocks_if_awake(self.node) else { return };
        let ready = self.accepted.iter().filter(|(_, tcp)| tcp.borrow_mut().take_event());
        let ready = Vec::from_iter(ready.map(|&(key, _)| key));
        let (woken, heard) = (world.take_woken(self.node), world.take_heard(self.node));
        let has_reply = !woken.is_empty()
            || !heard.is_empty()
            || self.submitted.iter().any(|&(_, call)| world.reply(call).is_some());
        let now_us = now.monotonic_us;
        if ready.is_empty() && self.accept_queue.is_empty() && !has_reply && now_us < self.wake_us {
            return;
        }
        let host = self.clients.host();
        (host.now, host.status) = (now, world.status(self.node).expect("it is awake"));
        (host.slots, host.level) = (world.slot_map(self.node).clone(), world.level(self.node));
        ready.into_iter().for_each(|key| self.clients.on_ready(key, NodeSocket::on_ready));
        self.clients.on_polled(now_us);
        self.accept(now_us);
        self.report(world, now_us);
        woken.into_iter().for_each(|waiter| self.clients.on_woken(waiter));
        if !heard.is_empty() && self.clients.host().subscribers.is_empty() {
            world.stop_listening(self.node);
        }
        heard.into_iter().for_each(|heard| self.clients.on_heard(heard));

        let attempts = self.clients.host().attempts.clone();
        self.wake_us = self.clients.turn(
            || now_us,
            |requests, _| {
                let mut refused = Vec::new();
                for (ticket, request) in requests {
                    let attempt = attempts.borrow_mut().remove(&ticket).expect("each request is observed");
                    match world.submit_prepared(self.node, &attempt, request) {
                        Some(call) => self.submitted.push((ticket, call)),
                        None => refused.push(ticket),
                    }
                }
                refused
            },
        );
        let host = self.clients.host();
        host.stopped_walks.drain(..).for_each(|rest| world.stop_walk(self.node, rest));
        host.joins.drain(..).for_each(|(client, slots)| world.listen(self.node, client, slots));
        for waiting in host.recounts.drain(..) {
            world.count_subscribers(self.node, host.subscribers.take_changes(), waiting);
        }
        host.waits.drain(..).for_each(|change| world.wait(self.node, change));
        if std::mem::take(&mut host.wants_check) {
            world.check_shards(self.node);
        }
        if host.wants_leaders || !host.surveys.is_empty() || !host.slow_scripts.is_empty() {
            self.wake_us = now_us;
        }
    }

    fn accept(&mut self, now_us: u64) {
        let opened_us = std::mem::replace(&mut self.polled_us, now_us);
        for (mut socket, tcp, is_behind_proxy) in self.accept_queue.drain(..) {
            self.accepted.push((self.clients.vacant_key(), tcp));
            socket.on_ready();
            let (serial, (permit, counted)) = (self.accepted.len() as u64, Default::default());
            let session = if self.is_locked { Session::locked(serial) } else { Session::new(serial) };
            self.clients.adopt(
                Accepted { socket, session, serial, opened_us, is_behind_proxy, permit, counted },
                now_us,
            );
        }
    }

    /// Tells the frontend what a server's gets by mail.
    fn report(&mut self, world: &World, now_us: u64) {
        let clients = &mut self.clients;
        self.submitted.retain(|&(ticket, call)| {
            world.reply(call).map(|reply| clients.reply(ticket, reply.clone(), now_us)).is_none()
        });
        for (ticket, mut script) in std::mem::take(&mut clients.host().slow_scripts) {
            if !script.run_briefly(clients.host()) {
                script.run(clients.host());
            }
            clients.finish(ticket, Completion::SlowScriptRan(script), now_us);
        }
        for (ticket, survey) in std::mem::take(&mut clients.host().surveys) {
            let found = if let Survey::Clients(filter) = survey {
                clients.survey(&filter, now_us)
            } else {
                Vec::new()
            };
            clients.finish(ticket, Completion::Surveyed(found), now_us);
        }
        if std::mem::take(&mut clients.host().wants_leaders) {
            clients.host().members =
                (0..world.settings.slots.shards()).map(|it| members(world, it)).collect();
            clients.on_leaders_found();
        }
        clients.on_failed(world.failed_shards(self.node));
        if clients.host().status.is_cut_off {
            clients.on_not_ready(now_us);
        }
    }
}

fn members(world: &World, shard: ShardId) -> Vec<Member> {
    let mut nodes = Vec::from_iter(world.replicas_of(shard));
    nodes.sort_by_key(|&node| Some(node) != world.leader(shard));
    let member =
        |node| Member { id: format!("{node:?}"), host: format!("{node:?}"), port: 6379, cluster_port: None };
    nodes.into_iter().map(member).collect()
}

impl ScriptHost for Node {
    fn slot_map(&self) -> &SlotMap {
        &self.slots
    }

    fn subscribers(&self) -> Option<&Subscribers> {
        Some(&self.subscribers)
    }

    fn hot_keys(&self) -> Option<&HotKeys> {
        Some(&self.scripts.hot_keys)
    }

    fn unix_us(&self) -> u64 {
        self.now.wall_us
    }

    fn monotonic_us(&self) -> u64 {
        self.now.monotonic_us
    }

    fn round_trip_us(&self) -> u64 {
        self.status.round_trip_us
    }
}

impl NodeInfo for Node {
    fn level(&self) -> skein_data::Level {
        self.level
    }

    fn draw_secret(&self) -> u64 {
        self.now.monotonic_us
    }

    fn id(&self) -> &str {
        &self.id
    }

    fn role(&self) -> &str {
        if self.status.role == skein_protocol::Role::Leader { "leader" } else { "follower" }
    }

    fn ballot(&self) -> u64 {
        self.status.ballot.number()
    }

    fn http_address(&self) -> String {
        format!("{}:6381", self.id)
    }

    fn authenticate(&self, user: &[u8], _: &[u8]) -> Option<Permissions> {
        let [keys, read_keys, channels] = ["s:*", "f:*", "__key*"].map(|pattern| vec![pattern.into()].into());
        let acl = Acl { keys, read_keys, channels, databases: [Database::ZERO].into_iter().collect() };
        Some(Permissions { role: Rights::Admin, acl: (user == b"shop").then(|| acl.into()) })
    }

    fn scripts(&self) -> &ScriptCache {
        &self.scripts
    }

    fn members(&self, shard: ShardId) -> Vec<Member> {
        self.members.get(usize::from(shard)).cloned().unwrap_or_default()
    }

    fn wide_pipelines(&self) -> Option<&Arc<()>> {
        Some(&self.wide_pipelines)
    }
}

impl Host for Node {
    type Socket = NodeSocket;

    fn node(&self) -> &impl NodeInfo {
        self
    }

    /// No run has a crowd, or keeps new connections waiting.
    fn connections(&self) -> usize {
        1
    }

    fn permit(&self) -> Permit {
        Permit::default()
    }

    fn note_overload(&mut self, _: u64) {}

    fn observe(&mut self, ticket: Ticket, attempt: &Attempt, _: u64) {
        self.attempts.borrow_mut().insert(ticket, attempt.clone());
    }

    fn run_slow(&mut self, ticket: Ticket, script: Box<SlowScript>) {
        self.slow_scripts.push((ticket, script));
    }

    fn find_leaders(&mut self) {
        self.wants_leaders = true;
    }

    fn check_shards(&mut self) {
        self.wants_check = true;
    }

    fn survey(&mut self, ticket: Ticket, survey: Survey) {
        self.surveys.push((ticket, survey));
    }

    fn stop_walk(&mut self, rest: Walk) {
        self.stopped_walks.push(rest);
    }

    fn wait(&mut self, changes: Vec<WaitChange>) {
        self.waits.extend(changes);
    }

    fn listen(&mut self, serial: u64, slots: Vec<RangeInclusive<u16>>) {
        self.joins.push((serial, slots));
    }

    fn count_subscribers(&mut self, waiting: Option<(u64, Vec<RangeInclusive<u16>>)>) {
        self.recounts.push(waiting);
    }

    fn shut_down(&mut self, socket: &mut NodeSocket) -> io::Result<()> {
        socket.shut_down();
        Ok(())
    }
}
