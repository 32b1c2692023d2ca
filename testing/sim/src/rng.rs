//! The only source of randomness in a run.

/// A seeded generator. Every draw is of 64 bits, so a seed means the same on every platform.
#[derive(Clone, Debug)]
pub(crate) struct Rng(fastrand::Rng);

impl Rng {
    pub fn new(seed: u64) -> Self {
        Self(fastrand::Rng::with_seed(seed))
    }

    pub fn any(&mut self) -> u64 {
        self.0.u64(..)
    }

    /// A number from 0 to `most`, both included.
    pub fn up_to(&mut self, most: u64) -> u64 {
        self.0.u64(..=most)
    }

    pub fn index(&mut self, length: usize) -> usize {
        self.0.u64(..length as u64) as usize
    }

    pub fn percent(&mut self, chance: u64) -> bool {
        chance > 0 && self.0.u64(..100) < chance
    }

    /// A number above 0, and up to 1.
    pub fn fraction(&mut self) -> f64 {
        1.0 - self.0.f64()
    }

    /// A draw from the exponential distribution. Platforms may round it differently.
    pub fn exponential(&mut self, mean: u64) -> u64 {
        (-self.fraction().ln() * mean as f64) as u64
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.index(choices.len())]
    }

    /// A weighted list to [`pick`](Self::pick) from, in which most `choices` are missing and a few are common. This is swarm
    /// testing: leaving kinds of fault out finds more bugs, because one kind often masks another.
    pub fn mix<T: Copy>(&mut self, choices: &[T]) -> Vec<T> {
        let mut bag = vec![self.pick(choices); 2];
        for &choice in choices {
            bag.extend(std::iter::repeat_n(choice, self.pick(&[0, 0, 0, 1, 4])));
        }
        bag
    }
}
