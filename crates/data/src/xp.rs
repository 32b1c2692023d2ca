//! Throwaway switches.
#![allow(missing_docs, clippy::unwrap_used)]
use std::sync::{OnceLock, RwLock};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
pub const NAMES: [&str; 10] = ["pace", "ppace", "pone", "standby", "lazy", "ctick", "nap", "qack", "rest", "full"];
pub const PACE: usize = 0; pub const PPACE: usize = 1; pub const PONE: usize = 2; pub const STANDBY: usize = 3; pub const LAZY: usize = 4;
pub const CTICK: usize = 5; pub const NAP: usize = 6; pub const QACK: usize = 7; pub const REST: usize = 8; pub const FULL: usize = 9;
static NOW: [AtomicU64; 10] = [const { AtomicU64::new(0) }; 10];
pub static START_MS: AtomicU64 = AtomicU64::new(0);
static V: RwLock<Vec<String>> = RwLock::new(Vec::new());
pub fn variants() -> Vec<String> { V.read().unwrap().clone() }
pub fn wall_ms() -> u64 { std::time::SystemTime::now().duration_since(std::time::UNIX_EPOCH).unwrap().as_millis() as u64 }
pub const SLICE: u64 = 700;
pub fn index(ms: u64, n: usize) -> usize {
    let s = ms / SLICE; let (block, at) = (s / n as u64, (s % n as u64) as usize);
    let mut o: Vec<u64> = (0..n as u64).collect();
    o.sort_by_key(|i| { let mut x = (block * 64 + i).wrapping_mul(0x9E3779B97F4A7C15); x ^= x >> 31; x = x.wrapping_mul(0xBF58476D1CE4E5B9); x ^ (x >> 29) });
    o[at] as usize
}
pub fn start() {
    static O: OnceLock<()> = OnceLock::new();
    O.get_or_init(|| { std::thread::spawn(|| loop {
        let v: Vec<String> = std::fs::read_to_string("/tmp/xp").unwrap_or_default().split_whitespace().map(String::from).collect();
        if !v.is_empty() {
            let mut now = [0; 10];
            for kv in v[index(wall_ms(), v.len())].split(',') { if let Some((k, x)) = kv.split_once('=') { now[NAMES.iter().position(|n| *n == k).unwrap()] = x.parse().unwrap(); } }
            for (a, x) in NOW.iter().zip(now) { a.store(x, Relaxed) }
        }
        *V.write().unwrap() = v;
        std::thread::sleep(std::time::Duration::from_millis(SLICE - wall_ms() % SLICE + 1));
    }); });
}
pub fn get(i: usize) -> u64 { NOW[i].load(Relaxed) }
pub fn or(i: usize, d: u64) -> u64 { match get(i) { 0 => d, x => x } }
