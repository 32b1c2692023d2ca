//! Pub/sub, with the channels on one shard, so that their messages cannot overtake each other.

use super::Dealer;
use super::wire::{Frame, Wire, words};
use crate::harness::Cluster;
use crate::redis::Redis;

const SUBSCRIBER: &str = "SUBSCRIBE {t}a, SUBSCRIBE {t}b {t}a {t}b, PSUBSCRIBE {t}?, SSUBSCRIBE {t}a, UNSUBSCRIBE {t}a, UNSUBSCRIBE {t}b {t}c, \
    PUNSUBSCRIBE, PUNSUBSCRIBE x, SUNSUBSCRIBE, SUBSCRIBE, PING, PING x, PING x y, GET k, NONSENSE, RESET, HELLO 4";
const PUBLISHER: &str = "PUBLISH {t}a 1, PUBLISH {t}b 2, PUBLISH {t}long 3, SPUBLISH {t}a 4, PUBLISH {t}a, PUBSUB NUMSUB {t}a {t}b, PUBSUB NUMSUB, \
    PUBSUB NUMPAT, PUBSUB CHANNELS *a, PUBSUB SHARDCHANNELS, PUBSUB SHARDNUMSUB {t}a, EXISTS {t}a, EVAL return(redis.call('PUBLISH','{t}a',5)) 0";

/// All that comes up to the reply to a `PING`.
fn frames(subscriber: &mut Wire, command: &str) -> Vec<Frame> {
    let mut frames = subscriber.pipeline(&[words(command), words("PING end")]);
    while !format!("{:?}", frames.last()).contains("\"end\"") {
        frames.push(subscriber.receive());
    }
    frames
}

#[test]
fn subscribers_and_publishers_get_what_redis_gives() {
    let cluster = Cluster::start(3);
    let Some((redis, _)) = Redis::start(&cluster) else { return };
    let mut dealer = Dealer::new();
    let addresses = [&redis.address, &cluster.node("s0b").client];
    for protocol in [2, 3].repeat(20) {
        let [theirs, ours] = &mut addresses.map(|address| [(); 2].map(|()| Wire::open(address, protocol)));
        for _ in 0..30 {
            let command = dealer.pick(SUBSCRIBER);
            assert_eq!(frames(&mut ours[0], &command), frames(&mut theirs[0], &command), "{command}");
            let command = words(&dealer.pick(PUBLISHER));
            assert_eq!(ours[1].call(&command), theirs[1].call(&command), "{command:?}");
            let messages = frames(&mut theirs[0], "PING");
            for message in &messages[..messages.len() - 2] {
                assert_eq!(&ours[0].receive(), message, "{command:?}");
            }
        }
        assert_eq!(frames(&mut ours[0], "RESET"), frames(&mut theirs[0], "RESET"));
    }
}
