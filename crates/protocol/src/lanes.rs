//! A queue in which [sparse](crate::Prepared::mark_sparse) requests pass a flood.
//!
//! Two lanes are served alternately, and a sparse item joins the second if that is shorter. So neither lane starves,
//! and only a sparse item can overtake an earlier one.

use std::collections::VecDeque;

use crate::warming::pop_rewinding;

#[derive(Clone, Debug)]
pub(crate) struct Lanes<T> {
    common: VecDeque<T>,
    passing: VecDeque<T>,
    is_passing_next: bool,
}

impl<T> Lanes<T> {
    pub fn new() -> Self {
        Self { common: VecDeque::new(), passing: VecDeque::new(), is_passing_next: false }
    }

    pub fn len(&self) -> usize {
        self.common.len() + self.passing.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn push(&mut self, item: T, is_sparse: bool) {
        let passes = is_sparse && self.passing.len() < self.common.len();
        if passes { self.passing.push_back(item) } else { self.common.push_back(item) }
    }

    /// Puts `item` at the very front.
    pub fn push_front(&mut self, item: T) {
        self.common.push_front(item);
        self.is_passing_next = false;
    }

    /// The item of the common lane that has `at` others before it.
    pub fn peek(&self, at: usize) -> Option<&T> {
        self.common.get(at)
    }

    pub fn pop(&mut self) -> Option<T> {
        let passes = !self.passing.is_empty() && (self.is_passing_next || self.common.is_empty());
        self.is_passing_next = !passes;
        pop_rewinding(if passes { &mut self.passing } else { &mut self.common })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sparse_item_passes_a_flood() {
        let mut lanes = Lanes::new();
        (0..1_000).for_each(|item| lanes.push(item, item == 999));
        assert!(std::iter::from_fn(|| lanes.pop()).take(4).eq([0, 999, 1, 2]));
    }

    /// A status query that overtook its part would get the transaction refused.
    #[test]
    fn no_other_item_passes_any() {
        for mut choices in 0..3_u32.pow(11) {
            let (mut lanes, mut waiting) = (Lanes::new(), Vec::new());
            for item in 0..22 {
                // Once the choices are used up, it is emptied.
                if choices % 3 > 0 {
                    lanes.push((item, choices % 3 == 2), choices % 3 == 2);
                    waiting.push(item);
                } else if let Some((item, is_sparse)) = lanes.pop() {
                    assert!(is_sparse || item == waiting[0]);
                    waiting.retain(|&other| other != item);
                }
                choices /= 3;
            }
            assert!(waiting.is_empty());
        }
    }
}
