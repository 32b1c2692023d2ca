//! Links that are opened ahead of need.

use super::*;
use crate::net::peers::ahead::{GAP_US, REST_US};

impl Rig {
    /// Lets this much time pass, in which only the nodes that are `up` answer. Returns the shards that were dialled, and the connections.
    fn dials(&mut self, for_us: u64, is_up: impl Fn(u16) -> bool) -> (Vec<u16>, Vec<TcpStream>) {
        let (mut dialled, mut ends) = (Vec::new(), Vec::new());
        for _ in 0..for_us / GAP_US {
            self.now_us += GAP_US;
            self.turn();
            let is_dialled =
                |&shard: &u16| matches!(self.peers.links.get(&node(shard)), Some(Link::Dialling(_)));
            let now = Vec::from_iter((0..SHARDS).filter(is_dialled));
            assert!(now.len() <= 1, "{now:?} are dialled at once");
            for &shard in &now {
                match is_up(shard) {
                    true => ends.push(self.connect(|channel| LinkTask::Dialled(node(shard), Some(channel)))),
                    false => self.peers.run(LinkTask::Dialled(node(shard), None), self.now_us),
                }
            }
            dialled.extend(now);
        }
        (dialled, ends)
    }
}

#[test]
fn every_node_is_dialled_once_and_one_that_is_down_seldom_and_nobody_hears_of_it() {
    let mut rig = Rig::new();
    assert_eq!(rig.dials(2 * REST_US, |_| true).0, [0; 0], "it has not caught up yet");

    let _accepted = rig.main_link(1);
    rig.peers.run(LinkTask::LinkAhead, rig.now_us);
    let (dialled, ends) = rig.dials(u64::from(SHARDS) * GAP_US, |shard| shard != 7);
    assert_eq!(dialled, Vec::from_iter(2..SHARDS));
    assert_eq!(rig.peers.flush(rig.now_us), u64::MAX, "an idle node is not woken");

    // That pass earns a rest of 14 s, and each later one the shortest.
    assert_eq!(rig.dials(4 * REST_US + REST_US / 2, |_| false).0, [7; 2]);
    let (dialled, _end) = rig.dials(10 * REST_US, |_| true);
    assert_eq!(dialled, [7]);
    assert!(rig.events.is_empty() && ends.iter().all(|end| end.peek(&mut [0]).is_err()));
}

#[test]
fn a_link_that_has_broken_is_mended() {
    let mut rig = Rig::new();
    let mut ends = Vec::from_iter((1..SHARDS).map(|shard| rig.main_link(shard)));
    rig.peers.run(LinkTask::LinkAhead, rig.now_us);
    assert_eq!(rig.dials(REST_US / 2, |_| true).0, [0; 0]);
    ends.pop();
    rig.run_until(|rig| !rig.events.is_empty());
    assert_eq!(rig.dials(REST_US, |_| true).0, [SHARDS - 1]);
}

#[tokio::test]
async fn an_idle_link_within_one_machine_sends_no_probes() {
    let tcp = tokio::net::TcpStream::from_std(connection().0.tcp).unwrap();
    let channel = crate::net::connector::ready(skein_trust::Stream::Left(tcp)).unwrap();
    assert!(!socket2::SockRef::from(&channel.tcp).keepalive().unwrap());
}
