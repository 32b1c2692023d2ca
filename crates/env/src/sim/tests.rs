use std::sync::Arc;
use std::time::Duration;

use super::*;
use crate::sync::Mutex;
use crate::time::Instant;
use crate::{fs, mpsc, thread};

fn run_out(simulation: &Simulation) {
    while simulation.next_us().is_some() {
        simulation.run_next();
    }
}

/// The order in which some threads get a lock that they hold while they sleep.
fn order_of_threads(seed: u64) -> Vec<u32> {
    let (simulation, order) = (Simulation::new(seed), Arc::new(Mutex::new(Vec::new())));
    let (process, shared) = (simulation.new_process(Disk::new("/disk", seed)), order.clone());
    process.run(move || {
        for number in 0..8 {
            let order = shared.clone();
            let work = move || {
                let mut order = order.lock();
                thread::sleep(Duration::from_secs(1));
                order.push(number);
            };
            thread::Builder::new().spawn(work).unwrap();
        }
    });
    run_out(&simulation);
    order.lock().clone()
}

#[test]
fn the_order_of_threads_follows_from_the_seed() {
    assert_eq!(order_of_threads(1).len(), 8);
    assert_eq!(order_of_threads(1), order_of_threads(1));
    assert_ne!(order_of_threads(1), order_of_threads(2));
}

#[test]
fn a_killed_thread_frees_what_it_holds() {
    let (simulation, held) = (Simulation::new(0), Arc::new(()));
    let (process, clone) = (simulation.new_process(Disk::new("/disk", 0)), held.clone());
    process.run(move || {
        thread::park();
        drop(clone);
    });
    assert_eq!(Arc::strong_count(&held), 2);
    drop(process);
    assert_eq!(Arc::strong_count(&held), 1);
}

#[test]
fn a_write_to_a_hung_disk_returns_when_the_hang_ends() {
    let (simulation, disk, (sender, waits)) = (Simulation::new(0), Disk::new("/disk", 0), mpsc::channel());
    let process = simulation.new_process(disk.clone());
    disk.set_hang(Some(Hang::Writes));
    process.run(move || {
        let began = Instant::now();
        fs::write("/disk/file", "text").unwrap();
        sender.send(began.elapsed().as_secs()).unwrap();
    });
    assert_eq!(simulation.next_us(), None);
    simulation.set_time(60_000_000);
    disk.set_hang(None);
    run_out(&simulation);
    assert_eq!(Vec::from_iter(waits.try_iter()), [60]);
}

#[test]
fn a_full_disk_allows_overwriting_and_gives_freed_room_only_if_nobody_takes_it() {
    let disk = Disk::new("/disk", 0);
    disk.mount();
    for (fill, gives_room) in [(Fill::Leaving(0), true), (Fill::Greedy, false)] {
        disk.set_fill(None);
        fs::write("/disk/old", "text").unwrap();
        disk.set_fill(Some(fill));
        assert_eq!(fs::write("/disk/new", "text").unwrap_err().kind(), std::io::ErrorKind::StorageFull);
        let mut old = fs::File::options().write(true).open("/disk/old").unwrap();
        std::io::Write::write_all(&mut old, b"more text").unwrap();
        fs::remove_file("/disk/old").unwrap();
        assert_eq!(fs::write("/disk/new", "text").is_ok(), gives_room);
    }
}
