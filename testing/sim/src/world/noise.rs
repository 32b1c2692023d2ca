//! A noisy fleet: each node has a virtual machine of its own, on a host that strangers share.
//!
//! The host withholds a share of the machine's time, its **steal**, which changes every few seconds. That makes wake-ups late, and
//! now and then stops the whole machine. The network is a tunnel on the machine's own cores, so each packet costs time and wake-ups
//! at both ends. The constants are fitted to measurements, which `journal/noisy-fleet.md` has.

use skein_data::Map;
use skein_protocol::NodeId;

use crate::rng::Rng;

/// The mean time for which a machine's steal stays the same.
const SPELL_US: u64 = 6_000_000;
const MOST_STEAL: f64 = 0.7;

/// What a wake-up always takes, and the mean of what it takes more if it finds its core taken.
const WAKE_US: u64 = 40;
const CORE_TAKEN_US: u64 = 900;
const WAKES_PER_SAVE: usize = 3;
const WAKES_PER_TUNNEL: usize = 4;

const WIRE_US: u64 = 150;
/// What a packet takes of its sender's tunnel. That includes the price of one received, since there are as many.
const PACKET_US: u64 = 25;
/// So many of a client's requests and replies share a packet.
const REQUESTS_PER_PACKET: u64 = 5;
/// TCP's handshake, and then the nodes' own.
const DELAYS_PER_DIAL: u64 = 4;

/// A disk stalls this often, and for up to this long.
const DISK_STALL_EVERY_US: u64 = 60_000_000;
const LONGEST_STALL_US: u64 = 40_000;

/// How bad a fleet is.
#[derive(Clone, Copy, Debug)]
pub struct Hosts {
    /// The mean steal of all machines.
    pub steal_percent: u64,
    /// The mean time of a sync.
    pub sync_us: u64,
    /// What the tunnel takes for each packet that it sends or receives, clients' included. With 0 it only takes a little for those between nodes.
    pub tunnel_us: u64,
    /// How many such machines the clients have. With 0, they suffer a typical machine's late wake-ups, but no stalls.
    pub generators: u16,
}

pub(crate) struct Noise {
    hosts: Hosts,
    machines: Map<NodeId, NoisyMachine>,
    /// For each link that is open, when its last packet was sent, and when that arrives.
    packets: Map<(NodeId, NodeId), (u64, u64)>,
    /// How many have gone between nodes.
    pub packets_sent: u64,
    /// The machines of the clients, which take the shards in turn.
    generators: Vec<NoisyMachine>,
}

pub(crate) struct NoisyMachine {
    /// Draws the host's behaviour, which is thus the same whatever the node does.
    host: Rng,
    rng: Rng,
    usual_steal: f64,
    steal: f64,
    /// Its host withholds at least this share.
    pub least_steal: f64,
    spell_ends_us: u64,
    stall_us: std::ops::Range<u64>,
    next_disk_stall_us: u64,
    /// Its processor and its disk are this many times slower than others'.
    pub slowdown: u64,
    /// How long its latest save takes.
    pub write_us: u64,
    tunnel_free_us: u64,
    /// How many it has sent to other nodes, or received from them.
    pub packets: u64,
    /// The event loop's batching delay, and the end of the present one.
    nap_us: u64,
    rested_us: u64,
    /// When the loop will get its core, and how late that is.
    waking: Option<(u64, u64)>,
}

impl NoisyMachine {
    /// The first time from `now_us` on at which the machine runs.
    pub fn runs_at_us(&mut self, now_us: u64) -> u64 {
        while self.stall_us.end <= now_us {
            if self.stall_us.end >= self.spell_ends_us {
                self.spell_ends_us += self.host.exponential(SPELL_US);
                self.steal = MOST_STEAL.min(2.0 * self.usual_steal * self.host.fraction());
            }
            self.steal = self.steal.max(self.least_steal);
            let start_us =
                self.stall_us.end + self.host.exponential((1e6 / (5.0 + 50.0 * self.steal)) as u64);
            let length_us = LONGEST_STALL_US.min((1e3 / self.host.fraction().powf(0.4)) as u64);
            self.stall_us = start_us..start_us + length_us;
        }
        if self.stall_us.contains(&now_us) { self.stall_us.end } else { now_us }
    }

    pub fn stolen_permille(&self) -> u16 {
        (1e3 * self.steal) as u16
    }

    fn wakes_us(&mut self, count: usize) -> u64 {
        let mut wake_us = || {
            let is_taken = self.rng.fraction() < self.steal;
            WAKE_US * self.slowdown + if is_taken { self.rng.exponential(CORE_TAKEN_US) } else { 0 }
        };
        (0..count).map(|_| wake_us()).sum()
    }

    /// How long work takes here that takes `usual_us` elsewhere.
    pub fn stretched_us(&self, usual_us: u64) -> u64 {
        ((usual_us * self.slowdown) as f64 / (1.0 - self.steal)) as u64
    }

    /// Queues work for its tunnel, and returns how long it is until that is done.
    fn tunnel_us(&mut self, work_us: u64, now_us: u64) -> u64 {
        if work_us == 0 {
            return 0;
        }
        self.tunnel_free_us = self.tunnel_free_us.max(now_us) + self.stretched_us(work_us);
        self.tunnel_free_us - now_us
    }

    /// The event loop has work. Returns how late it is, or else when it will get its core.
    pub fn wake_loop(&mut self, now_us: u64) -> Result<u64, u64> {
        let (at_us, late_us) = self.waking.take().unwrap_or_else(|| {
            let due_us = now_us.max(self.rested_us);
            let at_us = self.runs_at_us(due_us) + self.wakes_us(1);
            (at_us, at_us - due_us)
        });
        if at_us > now_us {
            self.waking = Some((at_us, late_us));
            return Err(at_us);
        }
        Ok(late_us)
    }

    /// The turn that begins now is followed by no other for this long.
    pub fn nap(&mut self, nap_us: u64, now_us: u64) {
        (self.nap_us, self.rested_us) = (nap_us, now_us + nap_us);
    }

    /// That nap ends now, unless it has already.
    pub fn end_nap(&mut self, now_us: u64) {
        if now_us < self.rested_us {
            (self.rested_us, self.waking) = (now_us, None);
        }
    }
}

impl Noise {
    pub fn new(hosts: Hosts, nodes: impl Iterator<Item = NodeId>, rng: &mut Rng) -> Self {
        let mut machine = || NoisyMachine {
            host: Rng::new(rng.any()),
            rng: Rng::new(rng.any()),
            usual_steal: rng.exponential(hosts.steal_percent * 100) as f64 / 1e4,
            steal: 0.0,
            least_steal: 0.0,
            spell_ends_us: 0,
            stall_us: 0..0,
            next_disk_stall_us: rng.exponential(DISK_STALL_EVERY_US),
            slowdown: 1,
            write_us: 0,
            tunnel_free_us: 0,
            packets: 0,
            nap_us: 0,
            rested_us: 0,
            waking: None,
        };
        Self {
            hosts,
            machines: nodes.map(|node| (node, machine())).collect(),
            packets: Map::default(),
            packets_sent: 0,
            generators: (0..hosts.generators).map(|_| machine()).collect(),
        }
    }

    pub fn machine(&mut self, node: NodeId) -> &mut NoisyMachine {
        self.machines.get_mut(&node).expect("no server of a noisy fleet is replaced")
    }

    pub fn save_us(&mut self, node: NodeId, now_us: u64) -> u64 {
        let (sync_us, machine) = (self.hosts.sync_us, self.machine(node));
        let mut took_us = machine.slowdown * (sync_us * 2 / 3 + machine.rng.exponential(sync_us / 3));
        if now_us >= machine.next_disk_stall_us {
            let mut rng = Rng::new(machine.next_disk_stall_us);
            machine.next_disk_stall_us += 1 + rng.exponential(DISK_STALL_EVERY_US);
            took_us += rng.up_to(LONGEST_STALL_US);
        }
        machine.write_us = took_us + machine.wakes_us(WAKES_PER_SAVE);
        machine.write_us
    }

    /// How long a message takes. Those that are sent over one link at one instant share a packet, and none overtakes another.
    pub fn transit_us(&mut self, from: NodeId, to: NodeId, now_us: u64) -> u64 {
        let last = self.packets.get(&(from, to)).copied();
        if let Some((_, arrives_us)) = last.filter(|&(sent_us, _)| sent_us == now_us) {
            return arrives_us - now_us;
        }
        self.packets_sent += 1;
        [from, to].into_iter().for_each(|node| self.machine(node).packets += 1);
        let tunnel_us = self.hosts.tunnel_us;
        let receiving_us = self.machine(to).tunnel_us(tunnel_us, now_us);
        let sender = self.machine(from);
        let leaves_us = now_us + sender.tunnel_us(tunnel_us.max(PACKET_US), now_us) + receiving_us;
        let sending_us = sender.wakes_us(WAKES_PER_TUNNEL);
        let delay_us = sending_us + WIRE_US + self.machine(to).wakes_us(WAKES_PER_TUNNEL);
        let is_open = last.is_some() || self.packets.contains_key(&(to, from));
        let arrives_us = leaves_us + delay_us * if is_open { 1 } else { 1 + DELAYS_PER_DIAL };
        let arrives_us = arrives_us.max(last.map_or(0, |(_, earlier_us)| earlier_us));
        self.packets.insert((from, to), (now_us, arrives_us));
        arrives_us - now_us
    }

    /// How long a request or a reply takes between a client and the node's event loop.
    pub fn client_transit_us(&mut self, node: NodeId, now_us: u64) -> u64 {
        let clients_us =
            2 * WAKES_PER_TUNNEL as u64 * (WAKE_US + CORE_TAKEN_US * self.hosts.steal_percent / 100);
        let generator = usize::from(node.shard).checked_rem(self.generators.len()).map(|at| {
            let generator = &mut self.generators[at];
            generator.runs_at_us(now_us) - now_us + generator.wakes_us(2 * WAKES_PER_TUNNEL)
        });
        let (share_us, machine) = (self.hosts.tunnel_us / REQUESTS_PER_PACKET, self.machine(node));
        let frontend_us = machine.rng.up_to(machine.nap_us) + machine.wakes_us(1);
        let clients_us = generator.unwrap_or_else(|| machine.rng.exponential(clients_us));
        let tunnel_us = machine.tunnel_us(share_us, now_us) + machine.wakes_us(WAKES_PER_TUNNEL);
        clients_us + WIRE_US + tunnel_us + frontend_us
    }
}
