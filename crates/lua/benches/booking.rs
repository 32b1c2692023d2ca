//! What a run of a booking script costs, with a host that does nothing: `cargo bench -p skein-lua`.

use std::hint::black_box;
use std::time::Instant;

use skein_lua::{Budget, Host, Invocation, Stop};

const BOOKING: &str = "
local train, rider = KEYS[1], KEYS[2]
local fare = redis.call('GET', train .. ':fare')
if not fare then return redis.error_reply('NOTRAIN no such train') end
if redis.call('GET', train .. ':state') ~= '125' then return 0 end
redis.call('REQUIRE', train .. ':seats', '>=', ARGV[1])
redis.call('ADD', train .. ':seats', ARGV[2])
redis.call('REQUIRE', rider, '>=', fare)
redis.call('ADD', rider, '-' .. fare)
redis.call('ADD', ARGV[3], fare)
redis.call('SET', ARGV[4] .. ':' .. ARGV[5], ARGV[8])
redis.call('SET', ARGV[6], ARGV[7])
return fare";

struct Canned;

impl Host for Canned {
    fn call(&mut self, words: &[&[u8]], _: bool, reply: &mut Vec<u8>) -> Result<(), Stop> {
        reply.extend_from_slice(if black_box(words)[0] == b"GET" { b"$3\r\n125\r\n" } else { b"+OK\r\n" });
        Ok(())
    }
}

fn main() {
    const RUNS: u32 = 20_000;
    let inputs: Vec<Vec<String>> = (0..1000)
        .map(|n| {
            let words =
                format!("train:{{{n}}} rider:{n}7 1 -1 takings:{n} ticket:{n} {n}9 last:{n} {n}3 {n:0200}");
            words.split(' ').map(String::from).collect()
        })
        .collect();
    for (name, source) in [("empty", "return 1"), ("booking", BOOKING)] {
        let (source, sha1) = (source.as_bytes(), &skein_lua::sha1(source.as_bytes()));
        let (mut reply, mut steps) = (Vec::new(), 0);
        let mut times = [(); 21].map(|()| {
            let start = Instant::now();
            for words in inputs.iter().cycle().take(RUNS as usize) {
                let invocation =
                    Invocation { sha1, source, keys: &words[..2], args: &words[2..], random_seed: 0 };
                let mut budget = Budget { steps: 100_000, memory_bytes: 1 << 20, is_hurried: false };
                reply.clear();
                skein_lua::run(&invocation, &mut Canned, &mut budget, &mut reply).expect("the script runs");
                steps = 100_000 - budget.steps;
            }
            start.elapsed() / RUNS
        });
        times.sort();
        println!(
            "{name}: median {:?}, best {:?}, {steps} steps, {}",
            times[10],
            times[0],
            reply.escape_ascii()
        );
    }
}
