use skein_data::{SLOTS, SlotMap};

use super::*;

const SHARD_BYTES: u64 = 1_000_000_000;

/// `founding` shards with even data, and empty ones up to `shards`. Each of `samples` draws its slot.
fn measured(
    founding: u16,
    shards: u16,
    samples: u32,
    mut draw: impl FnMut(&mut fastrand::Rng) -> u16,
) -> Usage {
    let (map, mut rng) = (SlotMap::even(founding), fastrand::Rng::with_seed(1));
    let bytes = SHARD_BYTES * u64::from(founding) / u64::from(SLOTS);
    let mut slots = Vec::from_iter((0..SLOTS).map(|slot| SlotUsage {
        owner: map.owner(slot),
        bytes,
        ..SlotUsage::default()
    }));
    for _ in 0..samples {
        let slot = &mut slots[usize::from(draw(&mut rng))];
        (slot.samples, slot.keys_per_s) = (slot.samples + 1, slot.keys_per_s + 3.2);
    }
    Usage { slots, shards: (0..shards).collect() }
}

fn anywhere(rng: &mut fastrand::Rng) -> u16 {
    rng.u16(..SLOTS)
}

/// The most data, the least data and the most load of any shard, as parts of the mean.
fn extremes(usage: &Usage) -> [f64; 3] {
    let all = Vec::from_iter(usage.shards.iter().map(|&shard| usage.of(shard)).filter(|it| it.0 > 0));
    let parts = |values: Vec<f64>| {
        let mean = values.iter().sum::<f64>() / values.len() as f64;
        values.into_iter().map(move |value| value / mean)
    };
    let data = || parts(all.iter().map(|it| it.1 as f64).collect());
    [
        data().fold(0.0, f64::max),
        data().fold(9.0, f64::min),
        parts(all.iter().map(|it| it.2).collect()).fold(0.0, f64::max),
    ]
}

/// Checks that the plan evens the shards out for good, and returns its moves and the shards' worth of data that it copies.
#[track_caller]
fn evened(usage: &Usage) -> (usize, f64) {
    let plan = usage.rebalance();
    let after = usage.after(&plan);
    let [most, least, load] = extremes(&after);
    assert!(most < 1.1 && least > 0.9 && load < 1.15, "{most} {least} {load}");
    assert!(after.shards.iter().all(|&shard| after.of(shard).0 > 0));
    assert_eq!(after.rebalance(), []);
    (plan.len(), plan.iter().map(|it| it.bytes).sum::<u64>() as f64 / SHARD_BYTES as f64)
}

#[test]
fn an_even_cluster_is_left_alone_however_few_its_samples() {
    for samples in [0, 50, 1_000, 5_000, 100_000] {
        assert_eq!(measured(8, 8, samples, anywhere).rebalance(), []);
    }
}

#[test]
fn new_shards_are_filled_by_few_moves_of_little_more_than_they_need() {
    for (founding, shards, samples) in
        [(1, 2, 0), (8, 12, 0), (8, 12, 50_000), (60, 61, 300_000), (60, 110, 300_000)]
    {
        let (moves, copied) = evened(&measured(founding, shards, samples, anywhere));
        let needed = f64::from(founding) * f64::from(shards - founding) / f64::from(shards);
        println!("{founding} to {shards}: {moves} moves, {:.3} of the least", copied / needed);
        assert!(moves <= 2 * usize::from(shards) && copied < 1.05 * needed, "{moves} moves of {copied}");
    }
}

#[test]
fn busy_tags_on_one_shard_are_spread_without_its_other_data() {
    let usage = measured(8, 8, 50_000, |rng| if rng.bool() { 31 * rng.u16(..64) } else { anywhere(rng) });
    let (moves, copied) = evened(&usage);
    println!("{moves} moves of {copied:.3}");
    assert!(moves < 100 && copied < 0.2 && usage.hot_spots().is_empty(), "{moves} moves of {copied}");
}

#[test]
fn a_lone_hot_slot_is_named_and_not_passed_around() {
    let usage = measured(4, 4, 50_000, |_| 77);
    assert_eq!((usage.hot_spots(), usage.rebalance()), (vec![(77, 1.0)], vec![]));

    let usage = measured(4, 4, 50_000, |rng| if rng.bool() { 77 } else { anywhere(rng) });
    let after = usage.after(&usage.rebalance());
    assert!(after.slots[77].owner == 0 && after.of(0).2 < usage.of(0).2 && after.hot_spots().len() == 1);
    assert_eq!(after.rebalance(), []);
}

#[test]
fn a_drained_shard_fills_the_lightest_others_and_nothing_else_moves() {
    for (shards, targets) in [(5, vec![0, 1, 3, 4]), (6, vec![5])] {
        let usage = measured(5, shards, 0, anywhere);
        let plan = usage.drain(2);
        let mut takers = Vec::from_iter(plan.iter().filter(|it| it.slots.len() > 1).map(|it| it.to));
        takers.sort_unstable();
        let after = usage.after(&plan);
        assert!(takers == targets && plan.iter().all(|it| it.from == 2), "{plan:?}");
        assert!(after.of(2).0 == 0 && extremes(&after)[0] < 1.01);
    }
}

#[test]
fn a_slot_with_a_shards_worth_of_load_makes_no_crumbs_of_the_others() {
    let mut usage = measured(8, 12, 50_000, |rng| match rng.u8(..12) {
        0 => 1_584,
        1..4 => 127 * rng.u16(..16),
        4..9 => 127 * rng.u16(..128),
        _ => anywhere(rng),
    });
    let mut rng = fastrand::Rng::with_seed(1);
    usage.slots.iter_mut().for_each(|slot| slot.bytes *= rng.u64(..3));
    let plan = usage.rebalance();
    let [most, least, load] = extremes(&usage.after(&plan));
    assert!(
        plan.len() < 80 && most < 1.1 && least > 0.8 && load < 1.3,
        "{} moves: {most} {least} {load}",
        plan.len()
    );
}

const NEVER: [u32; 0] = [];
const SECOND: std::time::Duration = std::time::Duration::from_secs(1);

/// Each shard's store has `SHARD_BYTES`, and so many times that free.
fn disks(free: &[f64]) -> Disks {
    let store_bytes = SHARD_BYTES as f64;
    (0..).zip(free.iter().map(|free| Disk { store_bytes, free_bytes: free * store_bytes })).collect()
}

/// Looks once a second, and makes every move. Returns the seconds at which any was made, and the usage in the end.
fn heal(for_s: u32, disks: impl Fn(u32) -> Disks, mut load: impl FnMut(u32) -> Usage) -> (Vec<u32>, Usage) {
    let (mut relief, mut made, mut at_s, mut usage) =
        (Relief::new(10 * SECOND, 32_000_000), Vec::new(), Vec::new(), None);
    for second in 0..for_s {
        let now = load(second).after(&made);
        relief.observe(second * SECOND, &now, disks(second));
        let for_space = relief.filling().map(|shard| relief.make_room(shard, &now));
        let plan =
            for_space.chain(relief.hot().map(|shard| relief.cool(shard, &now))).find(|it| !it.is_empty());
        at_s.extend(plan.is_some().then_some(second));
        made.extend(plan.into_iter().flatten());
        usage = Some(now.after(&made));
    }
    (at_s, usage.unwrap())
}

/// Nine tenths of the load are on so many slots, from `first` on.
fn hot_tags(first: u16, tags: u16) -> Usage {
    measured(4, 4, 20_000, |rng| if rng.u8(..10) == 0 { anywhere(rng) } else { first + 7 * rng.u16(..tags) })
}

#[test]
fn a_healer_spreads_several_hot_tags_at_one_go_and_leaves_a_single_one() {
    for (tags, most) in [(2, 2.0), (3, 1.4), (16, 1.25), (500, 1.25)] {
        let (at_s, usage) = heal(40, |_| disks(&[9.0; 4]), |_| hot_tags(0, tags));
        assert!(at_s == [10] && extremes(&usage)[2] < most, "{tags}: {at_s:?} {:?}", extremes(&usage));
    }
    assert_eq!(heal(40, |_| disks(&[9.0; 4]), |_| hot_tags(0, 1)).0, NEVER);
    let (_, usage) = heal(40, |_| disks(&[9.0; 4]), |_| measured(4, 4, 20_000, |rng| rng.u16(..SLOTS / 4)));
    let ranges = usage.slots.chunk_by(|a, b| a.owner == b.owner).count();
    assert!(extremes(&usage)[2] < 1.25 && ranges < 30, "{:?} in {ranges}", extremes(&usage));
}

#[test]
fn a_healer_moves_nothing_for_an_even_load_a_light_one_or_short_bursts() {
    let mut rng = fastrand::Rng::with_seed(2);
    let even = |second| measured(4, 4, [300, 700, 5_000][second as usize / 200], |_| anywhere(&mut rng));
    assert_eq!(heal(600, |_| disks(&[9.0; 4]), even).0, NEVER);
    assert_eq!(heal(30, |_| disks(&[9.0; 4]), |_| measured(4, 4, 150, |rng| rng.u16(..16))).0, NEVER);
    let bursts = |second| if second % 10 == 9 { measured(4, 4, 5_000, anywhere) } else { hot_tags(0, 16) };
    assert_eq!(heal(60, |_| disks(&[9.0; 4]), bursts).0, NEVER);
}

#[test]
fn a_healer_gives_nothing_to_a_shard_that_is_full_or_unsound_and_moves_no_slot_twice() {
    let without_last = |_| disks(&[9.0, 0.3334, 9.0]);
    let (_, usage) = heal(30, without_last, |_| hot_tags(0, 16));
    assert_eq!([1, 3].map(|shard| usage.of(shard).0), [4_096; 2]);
    assert!(usage.of(2).0 > 4_096);

    // All hot slots are put on shard 0 at the fifth second.
    let gathered = |second| {
        let all = Transfer { slots: 4_096..=4_300, from: 1, to: 0, bytes: 0, keys_per_s: 0.0 };
        hot_tags(4_096, 16).after(&[all][..usize::from(second >= 5)])
    };
    assert_eq!(heal(620, |_| disks(&[9.0; 4]), gathered).0, [605]);
}

#[test]
fn a_healer_relieves_a_filling_shard_early_if_it_grows_and_not_if_the_others_are_no_emptier() {
    let idle = |_| measured(4, 4, 0, anywhere);
    let (at_s, usage) = heal(20, |_| disks(&[0.3, 1.0, 9.0, 1.0]), idle);
    assert!(at_s == [0] && (1_500..2_100).contains(&(usage.of(2).0 - 4_096)), "{at_s:?} {:?}", usage.of(2));
    assert_eq!(heal(20, |_| disks(&[0.3; 4]), idle).0, NEVER);
    assert_eq!(heal(20, |_| disks(&[0.6, 9.0, 9.0, 9.0]), idle).0, NEVER);
    let growing = |second: u32| {
        let mut disks = disks(&[0.6, 9.0, 9.0, 9.0]);
        disks.entry(0).and_modify(|disk| disk.store_bytes += 1e7 * f64::from(second));
        disks
    };
    assert!(matches!(heal(8, growing, idle).0[..], [3..=6]));
}
