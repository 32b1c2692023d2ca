//! Ranges, bits and floats, whose values are binary or whose arguments are numbers at the edges; and the commands on all keys.

use super::wire::{Frame, Wire, Words, words};
use super::{Dealer, GRAIN_S, Redis};
use crate::harness::Cluster;

/// `R` is an index, `B` a bit's offset, `Y` a field's type, `I` an integer and `X` a float. See also [`Dealer::word`].
const COMMANDS: &str = "GET K, GET K, DEL K, SET K V, SET K X, SET K L, HSET K f v, APPEND K V, GETRANGE K R R, \
    SUBSTR K R R, SETRANGE K B V, SETRANGE K R L, SETBIT K B 1, SETBIT K B 0, GETBIT K B, BITCOUNT K, BITCOUNT K R R, \
    BITCOUNT K R R BIT, BITCOUNT K R R byte, BITPOS K 0, BITPOS K 1, BITPOS K 0 R, BITPOS K 1 R R, BITPOS K 0 R R, \
    BITPOS K 0 R R BIT, BITPOS K 1 R R bit, BITFIELD K, BITFIELD K Z, BITFIELD K Z Z Z, BITFIELD K Z Z Z Z Z, \
    BITFIELD K SET i64 0 -1 SET i64 64 -1 SET i64 128 -1, BITFIELD_RO K GET Y B GET Y B, \
    BITOP AND K K K, BITOP and K K K K, BITOP OR K K K K, BITOP XOR K K K, BITOP XOR K K, BITOP NOT K K, \
    INCRBYFLOAT K X, INCRBYFLOAT K V, INCRBYFLOAT n X, INCRBYFLOAT n X, INCRBYFLOAT n X, SET n X, TOUCH K K K, \
    GETEX K, GETEX K PERSIST, GETEX K EX E, GETEX K pxat E000000, GETEX K EXAT 1, EXPIRETIME K, PEXPIRETIME K";

/// Each has one error at most, for `s` is always a string.
const MISTAKES: &str = "GETRANGE s x 1, SETRANGE s -1 a, SETBIT s -1 1, SETBIT s 4294967296 1, SETBIT s 1 2, \
    GETBIT s x, GETBIT s 4294967295, BITCOUNT s 1, BITCOUNT s 1 x, BITCOUNT s 1 2 BAD, BITCOUNT s 1 2 BIT 4, BITPOS s 2, \
    BITPOS s x, BITPOS s 1 x, BITPOS s 1 2 3 BAD, BITFIELD s GET u64 0, BITFIELD s GET i0 0, BITFIELD s GET I8 0, \
    BITFIELD s GET u8, BITFIELD s GET u8 -1, BITFIELD s GET u8 #536870912, BITFIELD s SET u8 0 x, BITFIELD s OVERFLOW x, \
    BITFIELD s BAD, BITFIELD_RO s SET u8 0 1, GETEX s EX 0, GETEX s EX x, GETEX s EX, GETEX s EX 1 PERSIST, GETEX s NX, \
    BITOP NOT a s s, BITOP BAD a s, BITOP OR a, KEYS, RANDOMKEY x, TOUCH";

impl Dealer {
    fn string_command(&mut self, templates: &str) -> String {
        let template = self.pick(templates);
        template.split(' ').map(|word| self.string_word(word)).collect::<Vec<_>>().join(" ")
    }

    fn string_word(&mut self, word: &str) -> String {
        match word {
            "R" if self.rng.u8(..9) == 0 => self.pick("0, -1, 1000, -1000"),
            "R" => self.rng.i32(-40..40).to_string(),
            "B" => self.rng.u32(..200).to_string(),
            "Y" => self.pick("u1, u2, u7, u8, u31, u63, i1, i5, i8, i16, i63, i64"),
            "I" => self.pick("0, 1, -1, 3, -100, 127, 128, 70000, -4611686018427387904, 4611686018427387903"),
            "Z" => self.string_command(
                "GET Y B, GET Y #2, SET Y B I, SET Y #1 I, INCRBY Y B I, incrby Y 0 I, OVERFLOW SAT, OVERFLOW fail, OVERFLOW WRAP",
            ),
            "X" => self.float(),
            "E" => (self.rng.i64(10..10_000) * GRAIN_S).to_string(),
            "E000000" => (1_000 * (self.began_s + self.rng.i64(10..10_000) * GRAIN_S)).to_string(),
            word => self.word(word),
        }
    }

    fn float(&mut self) -> String {
        let (whole, fraction) =
            (self.rng.i64(..) >> self.rng.u8(..64), self.rng.u64(..) >> self.rng.u8(..64));
        match self.rng.u8(..4) {
            0 => self.pick(
                "0.1, 0.2, -0.3, -0, +.5, 5., ., 1e, 1E+2, e1, 1_0, 0x1.8p1, 0X, 0xAp, inf, -Infinity, nan, 1e4932, 1.2e4932, \
                 -1e4000, 1e-4940, 1e-4960, 0e99999999999999999999, 1e99999999999999999999, 0.000000000000000005, \
                 -0.000000000000000001, 18446744073709551617, 18446744073709551619, 18446744073709551617.000000001",
            ),
            1 => format!("{whole}e{}", self.rng.i32(-40..10)),
            _ => format!("{}.{fraction}", whole % 1_000),
        }
    }
}

/// Leaves out the order of keys, and the exact time.
fn essence(command: &str, began_s: i64, mut reply: Frame) -> Frame {
    match (command.split(' ').next().unwrap(), &mut reply) {
        ("KEYS", Frame::Aggregate(_, keys)) => keys.sort(),
        (name @ ("EXPIRETIME" | "PEXPIRETIME"), Frame::Simple(':', time)) if !time.starts_with('-') => {
            let time_s = time.parse::<i64>().unwrap() / if name == "EXPIRETIME" { 1 } else { 1_000 };
            *time = ((time_s - began_s + 1_000) / 2_000).to_string();
        }
        _ => {}
    }
    reply
}

fn call(wire: &mut Wire, command: &Words) -> Frame {
    std::iter::repeat_with(|| wire.call(command)).find(|reply| !reply.is_error("REFUSED")).unwrap()
}

#[test]
fn ranges_bits_and_floats_get_the_replies_that_redis_gives() {
    let cluster = Cluster::start(3);
    let Some((redis, _)) = Redis::start(&cluster) else { return };
    let mut wires = [&cluster.node("s0b").client, &redis.address].map(|address| Wire::open(address, 3));
    let (mut dealer, mut story) = (Dealer::new(), Vec::new());
    for round in 0..5_000 {
        let command = match dealer.rng.u8(..20) {
            _ if round == 0 => "SET s some".to_owned(),
            0 => dealer.pick(MISTAKES),
            1 => dealer.command("KEYS P, KEYS {a}?, KEYS {}*, KEYS *{a}*"),
            _ => dealer.string_command(COMMANDS),
        };
        let mut sent = words(&command);
        if COMMANDS.contains(&format!(" {} ", sent[0])) && sent.len() > 1 && dealer.rng.u8(..5) == 0 {
            sent.splice(..0, ["EVAL", "return redis.pcall(unpack(ARGV))", "0"].map(str::to_owned));
        }
        let [ours, theirs] =
            wires.each_mut().map(|wire| essence(&command, dealer.began_s, call(wire, &sent)));
        assert_eq!(ours, theirs, "{sent:?}, after {story:#?}");
        story.push(command);
        story.drain(..story.len().saturating_sub(40));
    }
    random_keys_are_drawn_from_all_keys(&mut wires);
}

fn random_keys_are_drawn_from_all_keys([skein, redis]: &mut [Wire; 2]) {
    let Frame::Aggregate(_, keys) = call(redis, &words("KEYS *")) else {
        panic!("KEYS answers with an array")
    };
    // Deleting whatever is drawn reaches every key, wherever the search begins.
    for _ in &keys {
        let drawn = call(skein, &words("RANDOMKEY"));
        let (true, Frame::Simple(_, name)) = (keys.contains(&drawn), &drawn) else {
            panic!("{drawn:?} is no key")
        };
        assert_eq!(call(skein, &words(&format!("DEL {name}"))), Frame::Simple(':', "1".into()));
    }
    assert_eq!(call(skein, &words("RANDOMKEY")), Frame::Simple('_', String::new()));
}
