//! Random scripts get the same replies from Skein as from a real Redis, and leave the same data. The one allowance
//! is that an error which a script raises undoes the script, and the block that it stands in.

use skein_cluster::resp::Connection;

use super::lua::{INEXACT, Script};
use super::wire::{Frame, Wire, Words, words};
use super::{DATA, Dealer, Redis, back_up, run};
use crate::harness::Cluster;

const ROUNDS: usize = 1_500;
const KEYS: [&str; 9] = ["a", "b", "c", "d", "k1", "k2", "k[3]", "{a}x", "big"];

/// The real Redis, and what has been seen of it.
struct Model {
    /// In RESP2 and in RESP3.
    wires: [Wire; 2],
    control: Connection,
    kept: usize,
    undone: usize,
}

/// Redis adds the place in the script to an error that was raised, and not to one that was returned.
fn has_failed(command: &Words, reply: &Frame) -> bool {
    reply.error().is_some_and(|text| !command[0].starts_with("EVAL") || text.contains(" script: "))
}

fn in_block(commands: &[Words]) -> Vec<Words> {
    [&[words("MULTI")], commands, &[words("EXEC")]].concat()
}

impl Model {
    /// What Skein should answer to a command by itself.
    fn alone(&mut self, protocol: usize, command: &Words) -> Frame {
        let restore = back_up(&mut self.control);
        let reply = self.wires[protocol].call(command);
        self.settle(has_failed(command, &reply), &restore);
        reply
    }

    /// What Skein should answer to `EXEC`, or else the error that undoes the block.
    fn block(&mut self, protocol: usize, commands: &[Words]) -> Result<Frame, String> {
        let restore = back_up(&mut self.control);
        let reply = self.wires[protocol].pipeline(&in_block(commands)).pop().unwrap();
        let Frame::Aggregate(_, replies) = &reply else { panic!("{commands:?} got {reply:?}") };
        let failure = commands.iter().zip(replies).find(|(command, reply)| has_failed(command, reply));
        let failure = failure.and_then(|(_, reply)| reply.error().map(str::to_owned));
        self.settle(failure.is_some(), &restore);
        failure.map_or(Ok(reply), Err)
    }

    fn settle(&mut self, has_failed: bool, restore: &[String]) {
        if has_failed {
            self.control.pipeline(restore).unwrap();
        }
        *(if has_failed { &mut self.undone } else { &mut self.kept }) += 1;
    }
}

/// A call of a new script, by its source or by its digest; or, unless `must_be_script`, now and then a plain command.
fn deal(dealer: &mut Dealer, must_be_script: bool, servers: [&mut Wire; 2]) -> Words {
    if !must_be_script && dealer.rng.u8(..3) == 0 {
        let mut commands = std::iter::repeat_with(|| words(&dealer.command(DATA)));
        return commands.find(|command| !INEXACT.contains(&command[0].as_str())).unwrap();
    }
    let script = Script::random(dealer);
    if dealer.rng.bool() {
        return script.call("EVAL", &script.source);
    }
    let load = vec!["SCRIPT".into(), "LOAD".into(), script.source.clone()];
    match servers.map(|wire| wire.call(&load)) {
        [Frame::Simple('$', ours), Frame::Simple('$', theirs)] if ours == theirs => {
            script.call("EVALSHA", &ours)
        }
        other => panic!("loading {} got {other:?}", script.source),
    }
}

#[test]
fn random_scripts_get_the_replies_that_redis_gives() {
    let cluster = Cluster::start(3);
    let Some((redis, control)) = Redis::start(&cluster) else { return };
    let both = |address| [2, 3].map(|protocol| Wire::open(address, protocol));
    let mut model = Model { wires: both(&redis.address), control, kept: 0, undone: 0 };
    // Whichever key a script reads, some of these lead its shard, some follow, and most are of another shard.
    let mut nodes: Vec<_> =
        cluster.ids().into_iter().map(|id| (id, both(&cluster.node(id).client))).collect();
    let (mut dealer, mut reader) = (Dealer::new(), cluster.connect("s1b"));
    for round in 0..ROUNDS {
        let (node, protocol) = (dealer.rng.usize(..nodes.len()), dealer.rng.usize(..2));
        let (id, skein) = (nodes[node].0, &mut nodes[node].1[protocol]);
        let is_block = dealer.rng.u8(..4) == 0;
        let length = if is_block || dealer.rng.u8(..3) == 0 { dealer.rng.u8(1..5) } else { 1 };
        let commands: Vec<_> =
            (0..length).map(|_| deal(&mut dealer, length == 1, [skein, &mut model.wires[0]])).collect();
        let story = || {
            let shown = commands.iter().map(|command| command.join(" | ")).collect::<Vec<_>>().join("\n\n");
            format!("in round {round}, through {id} in RESP{}:\n{shown}", protocol + 2)
        };
        // What is refused is not applied, so Redis is not sent it. Only an overloaded machine needs that.
        if is_block {
            let ours = skein.pipeline(&in_block(&commands)).pop().unwrap();
            match (!ours.is_error("REFUSED")).then(|| model.block(protocol, &commands)) {
                Some(Ok(theirs)) => assert_eq!(ours, theirs, "{}", story()),
                Some(Err(error)) => assert!(ours.is_error("EXECABORT"), "{ours:?} for {error} {}", story()),
                None => {}
            }
        } else {
            let replies = commands.iter().zip(skein.pipeline(&commands));
            for (command, ours) in replies.filter(|(_, ours)| !ours.is_error("REFUSED")) {
                assert_eq!(ours, model.alone(protocol, command), "{}", story());
            }
        }
        for probe in ["GET", "HGETALL", "TTL"].map(|verb| format!("{verb} {}", KEYS[round % KEYS.len()])) {
            assert_eq!(run(&mut reader, &probe), run(&mut model.control, &probe), "{probe} {}", story());
        }
    }
    assert!(
        model.kept > ROUNDS / 2 && model.undone > ROUNDS / 20,
        "{} kept, {} undone",
        model.kept,
        model.undone
    );
}

/// They share rounds here. Redis gets them one at a time, and without their tokens.
#[test]
fn pipelined_blocks_with_scripts_and_tokens_get_the_replies_that_redis_gives() {
    let cluster = Cluster::start(3);
    let Some((redis, control)) = Redis::start(&cluster) else { return };
    let mut model =
        Model { wires: [2, 3].map(|it| Wire::open(&redis.address, it)), control, kept: 0, undone: 0 };
    let mut nodes =
        Vec::from_iter(cluster.ids().into_iter().map(|id| Wire::open(&cluster.node(id).client, 2)));
    let (mut dealer, mut reader) = (Dealer::new(), cluster.connect("s1b"));
    for round in 0..60 {
        let skein = &mut nodes[dealer.rng.usize(..cluster.ids().len())];
        let mut deal_block = |_| {
            let length = dealer.rng.u8(1..3);
            Vec::from_iter((0..length).map(|_| deal(&mut dealer, false, [skein, &mut model.wires[0]])))
        };
        let blocks = Vec::from_iter((0..12).map(&mut deal_block));
        let with_token = |(order, block): (usize, &Vec<Words>)| {
            let once = words(&format!("ONCE {round}-{order} SENT {}", dealer.began_s * 1_000));
            in_block(&[&[once], &block[..]].concat())
        };
        let mut replies =
            skein.pipeline(&Vec::from_iter(blocks.iter().enumerate().flat_map(with_token))).into_iter();
        for block in &blocks {
            let mut ours = replies.nth(block.len() + 2).unwrap();
            if let Frame::Aggregate(_, replies) = &mut ours {
                replies.remove(0);
            }
            match (!ours.is_error("REFUSED")).then(|| model.block(0, block)) {
                Some(Ok(theirs)) => assert_eq!(ours, theirs, "{block:?} among {blocks:?}"),
                Some(Err(error)) => assert!(ours.is_error("EXECABORT"), "{ours:?} for {error} in {block:?}"),
                None => {}
            }
        }
        for probe in KEYS.iter().flat_map(|key| ["GET", "HGETALL"].map(|verb| format!("{verb} {key}"))) {
            assert_eq!(run(&mut reader, &probe), run(&mut model.control, &probe), "{probe} after {blocks:?}");
        }
    }
    assert!(model.kept > 200 && model.undone > 20, "{} kept, {} undone", model.kept, model.undone);
}
