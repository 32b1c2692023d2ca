//! Lifetimes of a hash's fields. They are compared with Valkey, but its errors are worded otherwise than those of Redis and Skein.

use skein_cluster::resp::Reply;

use super::{Dealer, GRAIN_S, Redis, run};
use crate::harness::Cluster;

const COMMANDS: &str = "HSET K F V F V, HSET K F V, HSETNX K F V, HDEL K F, HINCRBY K F N, HGETALL K, HLEN K, DEL K, EXISTS K, SET K V, \
    HEXPIRE K S FIELDS 2 F F, HEXPIRE K S C FIELDS 1 F, HPEXPIRE K M C FIELDS 1 F, HEXPIREAT K U FIELDS 1 F, HPEXPIREAT K W C FIELDS 1 F, \
    HTTL K FIELDS 3 F F F, HPTTL K FIELDS 2 F F, HEXPIRETIME K FIELDS 2 F F, HPEXPIRETIME K FIELDS 1 F, HPERSIST K FIELDS 2 F F, \
    HSETEX K EX S FIELDS 2 F V F V, HSETEX K FNX PX M FIELDS 2 f V g V, HSETEX K FXX PXAT W FIELDS 1 F V, HSETEX K KEEPTTL FIELDS 1 F V, \
    HSETEX K FIELDS 1 F V, HSETEX K FXX FIELDS 1 F V, HGETEX K EX S FIELDS 2 f g, HGETEX K PERSIST FIELDS 1 F, HGETEX K FIELDS 2 F F, \
    HGETDEL K FIELDS 2 F F, HTTL K FIELDS 2 F, HEXPIRE K 1 FIELDS 0 F, EXPIRE K S C, TTL K, PERSIST K, RENAME K K, COPY K K REPLACE";

fn essence(command: &str, reply: Reply, began_s: i64) -> Reply {
    let name = command.split(' ').next().unwrap();
    let (per_second, from_s) =
        (if name.starts_with("HP") { 1_000 } else { 1 }, if name.ends_with("TIME") { began_s } else { 0 });
    let grains = |item| match item {
        Reply::Integer(time @ 0..) => Reply::Integer((time / per_second - from_s + GRAIN_S / 2) / GRAIN_S),
        other => other,
    };
    match reply {
        Reply::Error(_) => Reply::Error(String::new()),
        Reply::Array(items) if name.ends_with("TTL") || name.ends_with("TIME") => {
            Reply::Array(items.into_iter().map(grains).collect())
        }
        other => other,
    }
}

#[test]
fn fields_lifetimes_get_the_replies_that_redis_gives() {
    let cluster = Cluster::start(3);
    let Some(valkey) = Redis::start_valkey(&[]) else { return };
    let mut redis = valkey.connect();
    let (mut skein, mut dealer, mut story) = (cluster.connect("s0b"), Dealer::new(), Vec::new());
    for round in 0..4_000 {
        let command = dealer.command(COMMANDS);
        let is_in_script =
            round % 3 == 0 && !["TTL", "PTTL", "HGETALL"].iter().any(|name| command.starts_with(name));
        let sent = if is_in_script {
            format!("EVAL return(redis.call(unpack(ARGV))) 0 {command}")
        } else {
            command.clone()
        };
        let ours = run(&mut skein, &sent);
        // Like Redis and unlike Valkey, it refuses a deadline that is thousands of years away.
        if matches!(&ours, Reply::Error(error) if error.contains("invalid expire time")) {
            continue;
        }
        let [ours, theirs] =
            [ours, run(&mut redis, &sent)].map(|reply| essence(&command, reply, dealer.began_s));
        assert_eq!(ours, theirs, "{sent}, after {:#?}", &story[story.len().saturating_sub(40)..]);
        story.push(sent);
    }
}
