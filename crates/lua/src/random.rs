//! The generator behind `math.random`.

/// POSIX's `lrand48`, so that `math.randomseed` gives the sequence that it gives in Redis.
#[derive(Default)]
pub struct Random(pub u64);

impl Random {
    /// Scrambles `seed`, since nearby states of this generator give nearby first numbers.
    pub fn new(seed: u64) -> Self {
        Self((seed ^ (seed >> 32)).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16)
    }

    /// A number from 0 to just under 1.
    pub fn next(&mut self) -> f64 {
        self.0 = self.0.wrapping_mul(0x5_deec_e66d).wrapping_add(11) % (1 << 48);
        f64::from((self.0 >> 17) as i32 % i32::MAX) / f64::from(i32::MAX)
    }
}
