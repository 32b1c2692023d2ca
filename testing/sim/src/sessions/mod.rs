//! Clients that speak RESP to the nodes' real [frontends](skein_frontend), over simulated connections.
//!
//! They stand outside the [`World`], and reach it only through its admission of requests. So a run without them is unchanged.
//!
//! - `tcp` is one connection, with the ways in which a client can leave it.
//! - `frontend` hosts one node's frontend, as a server's thread does.
//! - `workload` draws clients and faults from a seed, `requests` is what they say, and `audit` checks what the clients were told.
//! - `queues` is another workload, whose clients block, and `holds` one in which fields of hashes end. `mix` crosses all commands with all
//!   forms and paths. All have the same `faults`.

mod audit;
mod faults;
mod frontend;
pub(crate) mod holds;
pub(crate) mod mix;
pub(crate) mod queues;
mod requests;
mod tcp;
pub(crate) mod workload;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt;
use std::rc::Rc;

use skein_protocol::NodeId;

use self::frontend::Frontend;
pub use self::tcp::Leaving;
use self::tcp::{NodeSocket, Tcp};
use crate::check::CheckResult;
use crate::world::World;

/// Connections move their bytes, and frontends take their turns, this often.
const TICK_US: u64 = 2_000;

/// In the session runs from this seed on, whole shards fail while pipelines share their transactions.
pub const FIRST_OUTAGE_SEED: u64 = 1_000_000_000;

/// In those from this seed on, the clients use database 1. It moves, and its shard is down for seconds.
pub const FIRST_WAITING_SEED: u64 = 2_000_000_000;

/// In those from this seed on, blocks with scripts and tokens share their transactions. Many sell at one key, through all faults and moves.
pub const FIRST_SALES_SEED: u64 = 3_000_000_000;

type SharedTcp = Rc<RefCell<Tcp>>;

/// Names one client's connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Connection(usize);

/// One reply, as its client has read it.
#[derive(Clone, PartialEq, Eq)]
pub struct Reply {
    /// Its lines with spaces between them, such as `*2 :1 $2 ok`.
    pub text: String,
    /// As it came.
    bytes: Vec<u8>,
    /// When its last byte was read.
    pub at_us: u64,
}

impl fmt::Debug for Reply {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} at {} us", self.text, self.at_us)
    }
}

#[derive(Default)]
struct Client {
    tcp: SharedTcp,
    unparsed: Vec<u8>,
    replies: Vec<Reply>,
}

/// All clients and frontends of one world.
#[derive(Default)]
pub struct Sessions {
    frontends: BTreeMap<NodeId, Frontend>,
    clients: Vec<Client>,
    is_locked: bool,
}

impl Sessions {
    /// Its clients must log in, as `admin`, or as `shop`, who may write `s:*` and read `f:*` in database 0. Any password will do.
    pub fn locked() -> Self {
        Self { is_locked: true, ..Self::default() }
    }

    /// Opens a connection. It has ended already if the node is down.
    pub fn connect(&mut self, world: &World, node: NodeId) -> Connection {
        self.open(world, node, false)
    }

    /// The same, but the node treats it as with `behind_proxy = true`.
    pub fn connect_behind_proxy(&mut self, world: &World, node: NodeId) -> Connection {
        self.open(world, node, true)
    }

    fn open(&mut self, world: &World, node: NodeId, is_behind_proxy: bool) -> Connection {
        let client = Client::default();
        let socket = NodeSocket::new(client.tcp.clone());
        self.follow_processes(world);
        if let Some(frontend) = self.frontends.get_mut(&node) {
            frontend.accept_queue.push((socket, client.tcp.clone(), is_behind_proxy));
        }
        self.clients.push(client);
        Connection(self.clients.len() - 1)
    }

    /// The client writes this.
    pub fn send(&mut self, connection: Connection, input: &str) {
        self.send_bytes(connection, input.as_bytes());
    }

    fn send_bytes(&mut self, connection: Connection, input: &[u8]) {
        self.clients[connection.0].tcp.borrow_mut().unsent_input.extend(input);
    }

    /// From now on the client reads only once it has sent everything, as many libraries do.
    pub fn write_before_reading(&mut self, connection: Connection) {
        self.clients[connection.0].tcp.borrow_mut().writes_first = true;
    }

    /// The client gives up.
    pub fn leave(&mut self, connection: Connection, leaving: Leaving) {
        self.clients[connection.0].tcp.borrow_mut().leaving = Some(leaving);
    }

    /// All that the client has read.
    pub fn replies(&self, connection: Connection) -> &[Reply] {
        &self.clients[connection.0].replies
    }

    /// Whether it has also read the node's close.
    pub fn has_ended(&self, connection: Connection) -> bool {
        self.clients[connection.0].tcp.borrow().has_ended()
    }

    /// Runs the world, the frontends and the connections.
    pub fn run(&mut self, world: &mut World, for_us: u64) -> CheckResult {
        for _ in 0..for_us.div_ceil(TICK_US) {
            world.run_until(world.now_us() + TICK_US)?;
            self.follow_processes(world);
            self.clients.iter_mut().for_each(|client| client.exchange(world.now_us()));
            self.frontends.values_mut().for_each(|frontend| frontend.run(world));
        }
        Ok(())
    }

    /// Gives each running process a frontend, and drops those of the dead.
    fn follow_processes(&mut self, world: &World) {
        self.frontends.retain(|&node, frontend| frontend.process_id == world.process_id(node));
        for node in world.nodes() {
            if !self.frontends.contains_key(&node) {
                self.frontends
                    .extend(Frontend::new(world, node, self.is_locked).map(|frontend| (node, frontend)));
            }
        }
    }
}

impl Client {
    fn exchange(&mut self, at_us: u64) {
        let mut tcp = self.tcp.borrow_mut();
        tcp.exchange(at_us);
        let output = tcp.take_output();
        if output.is_empty() {
            return;
        }
        self.unparsed.extend(output);
        let mut rest = &self.unparsed[..];
        while let Some(after) = skip_reply(rest) {
            let bytes = rest[..rest.len() - after.len()].to_vec();
            let text = String::from_utf8_lossy(&bytes).trim_end().replace("\r\n", " ");
            self.replies.push(Reply { text, bytes, at_us });
            rest = after;
        }
        self.unparsed = rest.to_owned();
    }
}

/// What follows the first RESP2 reply in `output`, if that is complete.
fn skip_reply(output: &[u8]) -> Option<&[u8]> {
    let end = output.windows(2).position(|pair| pair == b"\r\n")?;
    let (line, rest) = (String::from_utf8_lossy(&output[..end]), &output[end + 2..]);
    match (line.get(..1)?, line[1..].parse::<usize>()) {
        ("*", Ok(items)) => (0..items).try_fold(rest, |rest, _| skip_reply(rest)),
        ("$", Ok(bytes)) => rest.get(bytes + 2..),
        _ => Some(rest),
    }
}
