//! Which hosts hold which shards.
//!
//! Replicas are assigned round-robin across zones, so that no host or zone holds a shard's majority and the
//! hosts fill evenly. Then the first leaders are spread, as a leader works much harder than a follower.

use super::Host;
use crate::Error;

/// For each shard, its replicas' positions in `hosts`, with the first leader first.
pub(super) fn place(hosts: &[Host], shards: usize, replicas: usize) -> Result<Vec<Vec<usize>>, Error> {
    if hosts.len() < replicas {
        return Err(Error::TooFewHosts { hosts: hosts.len(), replicas });
    }
    let in_zone_of = |host: usize, members: &[usize]| {
        members.iter().filter(|&&member| hosts[member].zone == hosts[host].zone).count()
    };
    let has_zones = hosts.iter().any(|host| host.zone != hosts[0].zone);
    let (order, mut load) = (zones_in_turn(hosts), vec![0; hosts.len()]);
    let mut layout = vec![Vec::new(); shards];
    for members in &mut layout {
        for _ in 0..replicas {
            let free = order.iter().copied().filter(|host| !members.contains(host));
            let best = free.min_by_key(|&host| (in_zone_of(host, members), load[host]));
            let host = best.expect("there are as many hosts as replicas");
            members.push(host);
            load[host] += 1;
            if has_zones && in_zone_of(host, members) > (replicas / 2).max(1) {
                return Err(Error::TooFewZones { replicas });
            }
        }
    }
    spread_leaders(&mut layout, hosts.len());
    Ok(layout)
}

/// Every zone's first host, then every zone's second, and so on.
fn zones_in_turn(hosts: &[Host]) -> Vec<usize> {
    let mut order: Vec<_> = (0..hosts.len()).collect();
    order.sort_by_cached_key(|&at| hosts[..at].iter().filter(|host| host.zone == hosts[at].zone).count());
    order
}

/// Puts each shard's leader first, so that the host with the most leaders has as few as can be.
fn spread_leaders(layout: &mut [Vec<usize>], hosts: usize) {
    let (mut led, mut most) = (vec![Vec::new(); hosts], 1);
    for shard in 0..layout.len() {
        // Otherwise the first zone would be preferred every time.
        let turn = shard % layout[shard].len();
        layout[shard].rotate_left(turn);
        while !find_leader(shard, layout, &mut led, most, &mut vec![false; hosts]) {
            most += 1;
        }
    }
    for (host, shards) in led.into_iter().enumerate() {
        shards.into_iter().for_each(|shard| layout[shard].sort_by_key(|&member| member != host));
    }
}

/// Gives `shard` to a host that leads fewer than `most`, moving other shards' leaders aside if that makes room.
fn find_leader(
    shard: usize,
    layout: &[Vec<usize>],
    led: &mut [Vec<usize>],
    most: usize,
    seen: &mut [bool],
) -> bool {
    if let Some(&host) = layout[shard].iter().find(|&&host| led[host].len() < most) {
        led[host].push(shard);
        return true;
    }
    for &host in &layout[shard] {
        if !std::mem::replace(&mut seen[host], true)
            && let Some(at) = (0..most).find(|&at| find_leader(led[host][at], layout, led, most, seen))
        {
            led[host][at] = shard;
            return true;
        }
    }
    false
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    /// Listed zone by zone, as people do.
    fn hosts(zones: usize, each: usize) -> Vec<Host> {
        (0..zones * each)
            .map(|at| Host { name: format!("h{at}"), zone: format!("z{}", at / each).parse().ok() })
            .collect()
    }

    fn spread(hosts: usize, chosen: impl Iterator<Item = usize>) -> usize {
        let mut counts = vec![0; hosts];
        chosen.for_each(|host| counts[host] += 1);
        counts.iter().max().unwrap() - counts.iter().min().unwrap()
    }

    #[test]
    fn replicas_are_apart_and_leaders_and_nodes_are_spread_evenly() {
        let shapes = [(1, 5), (1, 7), (1, 180), (3, 2), (3, 8), (3, 60), (4, 3), (4, 45), (5, 4), (6, 1)];
        for (zones, each) in shapes {
            for (shards, replicas) in
                [1, 2, 7, 8, 36, 60].into_iter().flat_map(|shards| [(shards, 3), (shards, 5)])
            {
                let (hosts, case) = (hosts(zones, each), format!("{zones} × {each}, {shards} × {replicas}"));
                let layout = place(&hosts, shards, replicas).unwrap();
                for members in &layout {
                    assert_eq!(HashSet::<_>::from_iter(members).len(), replicas, "{case}");
                    let used: HashSet<_> = members.iter().map(|&at| &hosts[at].zone).collect();
                    assert_eq!(used.len(), zones.min(replicas), "{case}");
                }
                assert!(spread(hosts.len(), layout.iter().map(|members| members[0])) <= 1, "{case}");
                assert!(spread(hosts.len(), layout.concat().into_iter()) <= 1, "{case}");
            }
        }
    }

    #[test]
    fn a_layout_that_one_failure_would_stop_is_refused() {
        assert!(matches!(place(&hosts(1, 2), 1, 3), Err(Error::TooFewHosts { .. })));
        assert!(matches!(place(&hosts(2, 3), 1, 3), Err(Error::TooFewZones { .. })));
    }
}
