//! Which of a sender's latest parcels have arrived.

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Arrivals {
    highest: u32,
    /// One bit for that number, and for each of those before it.
    seen: u128,
}

impl Arrivals {
    /// Returns false if it is known to have arrived before.
    pub fn insert(&mut self, number: u32) -> bool {
        let behind = self.highest.wrapping_sub(number);
        let Some(bit) = 1u128.checked_shl(behind) else {
            // It is ahead, or so far behind that its sender has most likely restarted.
            let seen = self.seen.checked_shl(behind.wrapping_neg()).unwrap_or(0);
            *self = Self { highest: number, seen: seen | 1 };
            return true;
        };
        let is_first = self.seen & bit == 0;
        self.seen |= bit;
        is_first
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_are_recognized_out_of_order_and_across_the_wrap_and_a_restart_starts_afresh() {
        let mut arrivals = Arrivals::default();
        let numbers = [u32::MAX - 1, 1, u32::MAX, u32::MAX - 1, 1, 500, 400, 400, 1, 2, 1];
        let firsts = [true, true, true, false, false, true, true, false, true, true, false];
        assert_eq!(numbers.map(|number| arrivals.insert(number)), firsts);
    }
}
