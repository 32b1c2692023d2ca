//! Neither a table's filter nor its fences may hide a key. These tests run the real log and store.

use skein_data::{Answer, Output, SLOTS, Walk, cursor_at, slot_of};
use skein_protocol::NodeId;
use skein_sim::world::World;

use crate::cluster::{TestCluster, TestResult, ensure, node, settings};

const MS: u64 = 1_000;
/// A node with little memory has room for their filter, and not for their hash index.
const KEYS: usize = 98;

fn on_every_key(command: impl Fn(usize) -> String) -> String {
    Vec::from_iter((0..KEYS).map(command)).join(", ")
}

/// Saves the keys in tables, restarts all nodes after the `harm`, and reads the keys.
fn expect_every_key_after(harm: fn(&mut World, NodeId)) -> TestResult {
    // Each node draws its memory, and the seed of its key hash.
    (0..24).try_for_each(|seed| {
        let mut cluster = TestCluster::with_storage(settings(1), seed)?;
        let nodes = [node("s0a")?, node("s0b")?, node("s0c")?];
        cluster.ask("s0a", &on_every_key(|number| format!("set a{number}-0 v")))?;
        cluster.run(200 * MS)?;
        nodes.iter().for_each(|&node| cluster.world.request_checkpoint(node));
        cluster.run(200 * MS)?;
        for node in nodes {
            cluster.world.crash(node, 0);
            harm(&mut cluster.world, node);
        }
        nodes.iter().for_each(|&node| cluster.world.start(node));
        cluster.run(3_000 * MS)?;
        let ticket = cluster.ask("s0a", &on_every_key(|number| format!("get a{number}-0")))?;
        cluster.run(1_000 * MS)?;
        let reply = cluster.world.reply(ticket);
        let Some(Ok(Answer::Committed(outputs))) = reply else { return Err(format!("{reply:?}").into()) };
        let found = outputs.iter().filter(|(_, output)| *output == Output::String("v".into())).count();
        ensure(found == KEYS, found)?;
        cluster.run(30_000 * MS)?;
        ensure(nodes.iter().all(|&node| cluster.world.has_sound_tables(node)), "some damage is left")
    })
}

#[test]
fn a_filter_passes_every_key_of_its_table() -> TestResult {
    expect_every_key_after(|_, _| ())
}

#[test]
fn a_damaged_filter_hides_no_key_and_is_repaired() -> TestResult {
    expect_every_key_after(World::damage_filters)
}

#[test]
fn a_walk_that_begins_between_two_fences_misses_no_key() -> TestResult {
    let mut cluster = TestCluster::with_storage(settings(1), 0)?;
    // Each tag has enough keys for a few blocks.
    let names = Vec::from_iter((0..900).map(|number| format!("{{{}}}{number}-0", number % 30)));
    cluster.ask("s0a", &Vec::from_iter(names.iter().map(|name| format!("set {name} v"))).join(", "))?;
    cluster.run(200 * MS)?;
    cluster.world.request_checkpoint(node("s0a")?);
    cluster.run(200 * MS)?;
    for slot in (0..SLOTS).step_by(1_000) {
        let ticket = cluster.walk("s0a", Walk { cursor: cursor_at(slot), ..Walk::all(None) })?;
        cluster.run(200 * MS)?;
        let (outputs, expected) =
            (cluster.outputs(ticket), names.iter().filter(|it| slot_of(it.as_bytes()) >= slot));
        let count = expected.count() as u64;
        ensure(
            matches!(outputs.as_deref(), Some([Output::Walked(it)]) if it.count == count),
            (slot, &outputs),
        )?;
    }
    Ok(())
}
