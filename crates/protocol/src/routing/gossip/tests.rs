//! Whole clusters of gossip alone, on a network with one millisecond of delay.

use skein_data::SlotMap;

use super::*;
use crate::{Effect, Message, Settings};

const MS: u64 = 1_000;
const REPLICAS: u8 = 3;
const SIZES: [u16; 5] = [1, 2, 8, 60, 333];

struct Cluster {
    nodes: Vec<(Gossip, Context)>,
    now: Now,
    in_flight: Vec<(NodeId, NodeId, Arc<LeaderMap>)>,
    down: Vec<NodeId>,
    /// For each node: whom it has sent to, and how much.
    sent: Vec<(BTreeSet<NodeId>, usize)>,
}

fn index(node: NodeId) -> usize {
    usize::from(node.shard) * usize::from(REPLICAS) + usize::from(node.replica)
}

fn replicas(shard: ShardId) -> impl Iterator<Item = NodeId> {
    (0..REPLICAS).map(move |replica| NodeId { shard, replica })
}

impl Cluster {
    /// Every shard has a leader that only its own replicas know.
    fn new(shards: u16) -> Self {
        let now = Now { monotonic_us: 0, wall_us: 1_000 * WAVE_US };
        let settings = Settings::new(SlotMap::even(shards), REPLICAS);
        let start = |node| (Gossip::new(shards), Context::new(node, settings.clone(), now));
        let nodes: Vec<_> = (0..shards).flat_map(replicas).map(start).collect();
        let sent = vec![Default::default(); nodes.len()];
        let mut cluster = Self { nodes, now, in_flight: Vec::new(), down: Vec::new(), sent };
        (0..shards)
            .for_each(|shard| cluster.elect(shard, Ballot { round: 1, owner: Some(1), ..Ballot::default() }));
        cluster
    }

    fn elect(&mut self, shard: ShardId, ballot: Ballot) {
        for node in replicas(shard).filter(|node| !self.down.contains(node)) {
            let (gossip, cx) = &mut self.nodes[index(node)];
            gossip.set_own_leader(Some(ballot), cx);
        }
    }

    fn ask(&mut self, node: usize) -> u64 {
        let (gossip, cx) = &mut self.nodes[node];
        gossip.ask(self.now, cx)
    }

    fn run_until(&mut self, end_us: u64) {
        while self.now.monotonic_us < end_us {
            self.now = Now { monotonic_us: self.now.monotonic_us + MS, wall_us: self.now.wall_us + MS };
            for (from, to, map) in self.in_flight.drain(..).filter(|(_, to, _)| !self.down.contains(to)) {
                let (gossip, cx) = &mut self.nodes[index(to)];
                gossip.receive(from, &map, cx);
            }
            for ((gossip, cx), (links, messages)) in self.nodes.iter_mut().zip(&mut self.sent) {
                (cx.now_us, cx.monotonic_us) = (self.now.monotonic_us, self.now.monotonic_us);
                gossip.flush(cx);
                while let Some(Effect::Send(to, Message::Routing(Routing::Gossip(map)))) = cx.effects.pop() {
                    self.in_flight.push((cx.me, to, map));
                    links.insert(to);
                    *messages += 1;
                }
            }
        }
    }

    fn run(&mut self, span_us: u64) {
        self.run_until(self.now.monotonic_us + span_us);
    }

    fn most_messages(&mut self) -> usize {
        self.sent.iter_mut().map(|(_, messages)| std::mem::take(messages)).max().unwrap()
    }

    fn all_know(&self, shard: ShardId, ballot: Ballot) -> bool {
        self.nodes.iter().all(|(gossip, cx)| gossip.ballot(shard) == ballot || self.down.contains(&cx.me))
    }
}

#[test]
fn the_cost_to_a_node_does_not_grow_with_the_cluster_though_every_node_is_asked() {
    for shards in SIZES {
        let mut cluster = Cluster::new(shards);
        let ask_all_for = |cluster: &mut Cluster, span_us: u64| {
            for turn in 0..span_us / MS {
                (turn as usize % 50..cluster.nodes.len()).step_by(50).for_each(|node| _ = cluster.ask(node));
                cluster.run(MS);
            }
        };
        ask_all_for(&mut cluster, WAVE_US / 2);
        cluster.most_messages();
        ask_all_for(&mut cluster, 3 * WAVE_US);
        assert!(cluster.most_messages() <= 3 * 6, "one message to each neighbour for each wave");
        assert!(cluster.sent.iter().all(|(links, _)| links.len() <= 6));
    }
}

#[test]
fn the_first_to_ask_has_every_leader_in_time_and_then_the_gossip_dies_down() {
    for shards in SIZES {
        let mut cluster = Cluster::new(shards);
        cluster.run(10 * MS);
        assert_eq!(cluster.most_messages(), 0);

        let ready_us = cluster.ask(0);
        cluster.run_until(ready_us);
        assert!((0..shards).all(|shard| cluster.nodes[0].0.ballot(shard).owner == Some(1)));
        assert!(cluster.ask(0) <= cluster.now.monotonic_us);

        cluster.run(ACTIVE_US);
        cluster.most_messages();
        cluster.elect(0, Ballot { round: 2, owner: Some(2), ..Ballot::default() });
        cluster.run(10 * MS);
        assert_eq!(cluster.most_messages(), 0);
        assert!(cluster.ask(0) > cluster.now.monotonic_us);
    }
}

#[test]
fn a_failover_spreads_at_once_and_the_next_wave_repairs_what_was_lost() {
    let mut cluster = Cluster::new(333);
    cluster.ask(500);
    cluster.run(200 * MS);
    let (successor, deaf) =
        (Ballot { round: 2, owner: Some(0), ..Ballot::default() }, NodeId { shard: 200, replica: 1 });
    cluster.down = replicas(14).chain([NodeId { shard: 7, replica: 1 }, deaf]).collect();
    cluster.elect(7, successor);
    cluster.run(15 * MS);
    assert!(cluster.all_know(7, successor));

    cluster.down.clear();
    cluster.run(WAVE_US);
    assert!(!cluster.all_know(7, successor));
    cluster.ask(0);
    cluster.run(30 * MS);
    assert!(cluster.all_know(7, successor));
}

#[test]
fn a_node_that_restarts_with_a_slow_clock_catches_up_from_its_neighbours() {
    let mut cluster = Cluster::new(8);
    cluster.ask(0);
    cluster.run(100 * MS);
    let (gossip, cx) = &mut cluster.nodes[5];
    *gossip = Gossip::new(8);
    let ready_us = gossip.ask(Now { wall_us: 0, ..cluster.now }, cx);
    cluster.run_until(ready_us);
    assert!(cluster.nodes.iter().all(|(gossip, _)| gossip.map == cluster.nodes[0].0.map));
}

#[test]
fn the_loss_of_a_whole_shard_never_cuts_the_others_apart() {
    for (shards, lost) in (2..=40).chain([60, 64, 333]).flat_map(|n| (0..n).map(move |lost| (n, lost))) {
        let first = NodeId { shard: (lost + 1) % shards, replica: 0 };
        let (mut reached, mut frontier) = (BTreeSet::from([first]), vec![first]);
        while let Some(node) = frontier.pop() {
            for next in neighbours(node, shards, 1).into_iter().filter(|next| next.shard != lost) {
                assert!(neighbours(next, shards, 1).contains(&node));
                frontier.extend(reached.insert(next).then_some(next));
            }
        }
        assert_eq!(reached.len() + 1, shards.into(), "{shards} shards without {lost}");
    }
}
